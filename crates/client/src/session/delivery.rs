//! Sends a session's state to its relay.
//!
//! Each delivery is a task of its own, so a caller that is cancelled or no longer polled holds no
//! lock. There are two queues: the inputs that reads and publishes depend on (rosters, the view,
//! headers), and the results (verdicts, finality), which they never wait for. Every request names the
//! relay instance and the epoch that it is meant for, so a delivery with nothing to send makes none.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::oneshot;

use super::state::{State, Update};
use crate::connection::{RESPONSE_TIMEOUT, apply_timeout};
use crate::types::{PostedHeader, RequestSequence};
use crate::{Client, Error, Result};

/// One block.
const HEDGE_INTERVAL: Duration = Duration::from_secs(2);

/// A request with headers gets this much longer for each, so that its copies do not slow it down.
const HEDGE_INTERVAL_PER_HEADER: Duration = Duration::from_micros(250);

/// The part of a delivery that its caller waits for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Inputs,
    /// The inputs, and then the results.
    Results,
}

/// One relay instance in one epoch.
#[derive(Clone)]
pub(crate) struct Target {
    pub client: Client,
    pub generation: u64,
    /// The instance has the inputs of the calls up to this one.
    pub last_call_id: u64,
}

/// Lets one task at a time send requests, and numbers them for `Request-Sequence`.
struct Queue {
    lock: tokio::sync::Mutex<()>,
    id: u64,
    next_number: AtomicU64,
}

impl Queue {
    fn new() -> Self {
        Self { lock: Default::default(), id: rand::random(), next_number: Default::default() }
    }

    /// Returns the client for the next request, and for its copies.
    fn number_request(&self, target: &Target) -> Client {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        target.client.with_sequence(RequestSequence { queue_id: self.id, number })
    }
}

pub(crate) struct Delivery {
    pub(super) client: Client,
    state: Mutex<State>,
    inputs: Queue,
    results: Queue,
}

impl Delivery {
    pub(super) fn new(client: Client) -> Self {
        Self { client, state: Default::default(), inputs: Queue::new(), results: Queue::new() }
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Fails if the instance or the epoch is no longer that of `target`.
    fn lock_target_state(&self, target: &Target) -> Result<MutexGuard<'_, State>> {
        Some(self.lock_state())
            .filter(|state| state.generation == target.generation)
            .ok_or_else(|| Error::create_retry("the relay or the epoch changed during the call"))
    }

    /// Returns when the relay answers, however long its host was absent.
    pub(super) async fn probe_relay(&self) -> Result<()> {
        hedge_request(0, || self.client.check_health()).await
    }

    /// Sends what the relay lacks, and waits for `stage`. The refusal of one update is no error here.
    pub(super) async fn deliver_state(self: &Arc<Self>, stage: Stage) -> Result<Target> {
        let attempts = async {
            loop {
                let (reply, result) = oneshot::channel();
                tokio::spawn(self.clone().run_delivery(stage, reply));
                match result.await.map_err(Error::connection)? {
                    Err(error) if error.status() == Some(412) => {}
                    result => return result,
                }
            }
        };
        apply_timeout(RESPONSE_TIMEOUT, attempts).await?
    }

    async fn run_delivery(self: Arc<Self>, stage: Stage, mut reply: Reply) {
        let Some(guard) = acquire_lock(&self.inputs.lock, &mut reply).await else { return };
        let result = self.send_inputs().await;
        drop(guard);
        let Ok(target) = result.clone() else { return drop(reply.send(result)) };
        if stage == Stage::Inputs {
            let _ = reply.send(result);
            if let Ok(_guard) = self.results.lock.try_lock() {
                // What fails is left for the next delivery.
                let _ = self.send_results(&target).await;
            }
        } else if let Some(_guard) = acquire_lock(&self.results.lock, &mut reply).await {
            let _ = reply.send(self.send_results(&target).await.and(result));
        }
    }

    async fn send_inputs(&self) -> Result<Target> {
        if self.client.get_instance().is_none() {
            self.probe_relay().await?;
        }
        let target = self.lock_state().select_target(&self.client);
        self.send_updates(&self.inputs, &target, |_, it| matches!(it, Update::Roster(_))).await?;
        self.send_updates(&self.inputs, &target, |_, it| matches!(it, Update::View(_))).await?;
        self.lock_target_state(&target)?.check_view()?;
        let headers = self.lock_target_state(&target)?.blocks.list_unsent_headers();
        // 1,024 headers are about 250 KiB.
        for batch in headers.chunks(1024) {
            let client = self.inputs.number_request(&target);
            match hedge_request(batch.len(), || client.post_headers_with_roots(batch)).await {
                Err(error) if error.status() != Some(507) => return Err(error),
                // After a 507 this instance has the headers, and the next one gets them anyway.
                _ => self.lock_target_state(&target)?.blocks.mark_sent(batch),
            }
        }
        self.lock_state().trim_blocks();
        Ok(target)
    }

    async fn send_results(&self, target: &Target) -> Result<()> {
        self.send_updates(&self.results, target, |_, it| matches!(it, Update::Verdict(..))).await?;
        // A later finality would overtake the turns and headers that were given before it.
        let is_due =
            |id, it: &Update| id <= target.last_call_id && matches!(it, Update::Finalized(_));
        self.send_updates(&self.results, target, is_due).await
    }

    async fn send_updates(
        &self,
        queue: &Queue,
        target: &Target,
        is_selected: impl Fn(u64, &Update) -> bool + Copy,
    ) -> Result<()> {
        let mut last_id = 0;
        loop {
            let next = self.lock_target_state(target)?.prepare_update(last_id, is_selected);
            let Some((id, update)) = next else { return Ok(()) };
            let answer = match update {
                Ok(update) => {
                    let headers = match update {
                        Update::View(_) => {
                            self.lock_target_state(target)?.blocks.list_view_headers()
                        }
                        _ => Vec::new(),
                    };
                    let client = queue.number_request(target);
                    let request = || send_update(&client, &update, &headers);
                    let answer = hedge_request(headers.len(), request).await;
                    if answer.is_ok() {
                        self.lock_target_state(target)?.blocks.mark_sent(&headers);
                    }
                    answer
                }
                Err(error) => Err(error),
            };
            match answer {
                // These errors say nothing about the update.
                Err(error) if matches!(error.status(), None | Some(401 | 403 | 412)) => {
                    return Err(error);
                }
                answer => self.lock_target_state(target)?.record_answer(id, answer),
            }
            last_id = id;
        }
    }
}

async fn send_update(client: &Client, update: &Update, headers: &[PostedHeader]) -> Result<()> {
    match update {
        Update::View(view) => {
            client.put_chain_with_headers(view.clone().into(), headers.to_vec()).await.map(drop)
        }
        Update::Roster(roster) => client.put_roster(roster).await,
        Update::Verdict((height, hash), body) => client.submit_verdict(*height, *hash, *body).await,
        Update::Finalized(height) => client.put_finalized(*height).await,
    }
}

type Reply = oneshot::Sender<Result<Target>>;

/// Starts `request` again at each `HEDGE_INTERVAL`, and returns the first result. TCP's backoff would
/// otherwise delay every call for as long again as the relay's host was absent.
async fn hedge_request<F: Future>(header_count: usize, request: impl Fn() -> F) -> F::Output {
    let interval = HEDGE_INTERVAL + HEDGE_INTERVAL_PER_HEADER * header_count as u32;
    let mut requests = FuturesUnordered::new();
    loop {
        requests.push(request());
        if let Ok(Some(result)) = tokio::time::timeout(interval, requests.next()).await {
            return result;
        }
    }
}

/// Returns `None` if the caller ends first, so that no tasks accumulate while the relay is silent.
async fn acquire_lock<'a>(
    lock: &'a tokio::sync::Mutex<()>,
    reply: &mut Reply,
) -> Option<tokio::sync::MutexGuard<'a, ()>> {
    tokio::select! {
        biased;
        guard = lock.lock() => Some(guard),
        () = reply.closed() => None,
    }
}
