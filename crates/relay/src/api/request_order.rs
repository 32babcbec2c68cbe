//! `Request-Sequence`: keeps a request that its client has abandoned from undoing a later one.
//!
//! A kernel or a proxy can deliver such a request at any time, and its body even later than its head.
//! So the sequence is compared at each poll of the handler, and not only at its start.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use tokio::time::Instant;
use witness_client::types::{RequestSequence, SEQUENCE_HEADER};

use super::{ApiError, Cause};

/// A session has two queues. Beyond this count, the one with the oldest request is forgotten.
const QUEUE_COUNT_MAX: usize = 4096;

struct Queue {
    /// Locked during each poll of a handler of this queue.
    highest_number: Arc<Mutex<u64>>,
    used_at: Instant,
}

#[derive(Default)]
pub(super) struct RequestOrder(Mutex<HashMap<u64, Queue>>);

impl RequestOrder {
    /// Runs the handler of `request` until it ends, or a higher number of its queue has arrived.
    pub(super) async fn serve_request(
        &self,
        request: Request,
        next: Next,
    ) -> Result<Response, ApiError> {
        let Some(value) = request.headers().get(SEQUENCE_HEADER) else {
            return Ok(next.run(request).await);
        };
        let sequence = String::from_utf8_lossy(value.as_bytes()).parse();
        let RequestSequence { queue_id, number } = sequence.map_err(ApiError::invalid_request)?;
        let (highest_number, mut handler) = (self.open_queue(queue_id), pin!(next.run(request)));
        poll_fn(|context| {
            let mut highest_number = highest_number.lock();
            if number < *highest_number {
                let message = format!(
                    "request {highest_number} of this queue has overtaken request {number}"
                );
                return Poll::Ready(Err(ApiError::new(Cause::Overtaken, message)));
            }
            *highest_number = number;
            handler.as_mut().poll(context).map(Ok)
        })
        .await
    }

    fn open_queue(&self, queue_id: u64) -> Arc<Mutex<u64>> {
        let (mut queues, used_at) = (self.0.lock(), Instant::now());
        if queues.len() >= QUEUE_COUNT_MAX && !queues.contains_key(&queue_id) {
            let oldest_id = queues.iter().min_by_key(|(_, it)| it.used_at).map(|(id, _)| *id);
            oldest_id.and_then(|id| queues.remove(&id));
        }
        let create_queue = || Queue { highest_number: Arc::default(), used_at };
        let queue = queues.entry(queue_id).or_insert_with(create_queue);
        queue.used_at = used_at;
        queue.highest_number.clone()
    }
}
