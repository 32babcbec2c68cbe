//! What ends a session's call: its timeout, or a rollback.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::delivery::{Delivery, Stage, Target};
use super::state::describe_rollback;
use crate::Result;
use crate::connection::apply_timeout;
use crate::types::{Commitment, PostedHeader};

/// Short against the block interval, so that a restarted relay soon has the view again.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The relay ends a wait at `timeout`. This leaves time for its answer, which says what is missing.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(500);
/// The longest wait in one request: less than the 60 s after which common proxies give up.
const REQUEST_WAIT_MAX: Duration = Duration::from_secs(30);

/// Returns how long the relay may wait in a request of a call that began at `start`.
pub(crate) fn compute_wait(timeout: Duration, start: Instant) -> Duration {
    timeout.saturating_sub(start.elapsed()).min(REQUEST_WAIT_MAX)
}

impl Delivery {
    /// Runs `call` for as long as the session is in `epoch`.
    pub(super) async fn run_in_epoch<T>(
        &self,
        epoch: u64,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut rollbacks = {
            let state = self.lock_state();
            state.check_epoch(epoch)?;
            state.rollbacks.subscribe()
        };
        tokio::select! {
            biased;
            _ = rollbacks.changed() => Err(describe_rollback()),
            result = call => result,
        }
    }

    /// Repeats `attempt` until it succeeds, fails permanently, `timeout` passes or `epoch` ends.
    pub(super) async fn retry_attempt<T, F: Future<Output = Result<T>>>(
        &self,
        epoch: u64,
        timeout: Duration,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let (start, attempt) = (Instant::now(), &attempt);
        let run_attempt = |is_retry| async move {
            if is_retry {
                self.probe_relay().await?;
            }
            attempt().await
        };
        let attempts = async {
            let mut is_retry = false;
            loop {
                match run_attempt(std::mem::replace(&mut is_retry, true)).await {
                    // This is no answer to the call, so it is repeated even after `timeout`.
                    Err(error) if error.status() == Some(412) => {}
                    Err(error)
                        if error.is_retryable() && start.elapsed() + RETRY_INTERVAL < timeout =>
                    {
                        sleep(RETRY_INTERVAL).await;
                    }
                    result => return result,
                }
            }
        };
        let timeout = timeout.saturating_add(TIMEOUT_MARGIN);
        self.run_in_epoch(epoch, async { apply_timeout(timeout, attempts).await? }).await
    }

    /// Returns a relay process that has the inputs. Fails if those are of another epoch than the call.
    pub(super) async fn prepare_target(self: &Arc<Self>, epoch: u64) -> Result<Target> {
        let target = self.deliver_state(Stage::Inputs).await?;
        self.lock_state().check_epoch(epoch).map(|()| target)
    }
}

/// A session's part of a range.
pub(crate) struct RangeCall {
    delivery: Arc<Delivery>,
    epoch: u64,
    call_id: u64,
}

impl Drop for RangeCall {
    fn drop(&mut self) {
        self.delivery.lock_state().open_ranges.remove(&self.call_id);
    }
}

impl RangeCall {
    /// By default, `epoch` is the session's present one.
    pub fn new(delivery: Arc<Delivery>, epoch: Option<u64>, heights: RangeInclusive<u64>) -> Self {
        let mut state = delivery.lock_state();
        let (epoch, call_id) = (epoch.unwrap_or(state.view.epoch), state.create_call_id());
        state.open_ranges.insert(call_id, heights);
        drop(state);
        Self { delivery, epoch, call_id }
    }

    pub async fn retry_attempt<T, F: Future<Output = Result<T>>>(
        &self,
        timeout: Duration,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        self.delivery.retry_attempt(self.epoch, timeout, attempt).await
    }

    /// Delivers `headers` like all others, so that none overtakes a correction. Returns them with their
    /// corrections and roots.
    pub async fn post_headers(
        &self,
        headers: &[PostedHeader],
    ) -> Result<(Target, Vec<PostedHeader>)> {
        let headers = {
            let mut state = self.delivery.lock_state();
            state.check_epoch(self.epoch)?;
            state.blocks.add_range_headers(headers, self.call_id)
        };
        Ok((self.delivery.prepare_target(self.epoch).await?, headers))
    }

    pub fn record_read(&self, generation: u64, commitment: &Commitment) -> Result<()> {
        let Commitment { height, block_hash, producer, witness_root, .. } = *commitment;
        let mut state = self.delivery.lock_state();
        state.record_read(generation, (height, block_hash), producer, witness_root)?;
        state.check_epoch(self.epoch)
    }
}
