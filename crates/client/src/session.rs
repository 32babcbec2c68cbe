//! A validator's view of its relay, which survives restarts of that relay.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use tokio::time::{Instant, sleep};

use crate::event_follower::EventFollower;
use crate::types::*;
use crate::{Client, Result, Witness};

/// Short against the block interval, so that a restarted relay soon has its headers again.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds memory while finality stalls: 36 hours of blocks. The lowest heights are dropped first.
const HEADER_COUNT_MAX: usize = 65_536;
/// Keeps one request near 200 KiB.
const HEADER_BATCH_COUNT_MAX: usize = 1024;

/// Remembers what the validator has sent, and sends it again when `Relay-Instance` changes.
///
/// A call that fails with a retryable error is remembered too, and a later call delivers it.
/// Clones share their state.
#[derive(Clone)]
pub struct Session {
    client: Client,
    state: Arc<Mutex<ValidatorState>>,
    /// The relay instance that has received all of `state`. The lock serializes resending.
    synchronized_instance: Arc<tokio::sync::Mutex<Option<String>>>,
}

/// Everything above finality that a relay with an empty data directory needs.
#[derive(Clone, Default)]
struct ValidatorState {
    schedules: Vec<ScheduleUpdate>,
    roster: Option<Roster>,
    finalized_height: Option<u64>,
    headers: BTreeMap<(u64, Hash), Header>,
}

impl Session {
    pub fn new(client: Client) -> Self {
        Self { client, state: Arc::default(), synchronized_instance: Arc::default() }
    }

    /// Returns the underlying client, for calls that carry no state.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub async fn put_schedule(&self, schedule: &ScheduleUpdate) -> Result<()> {
        let result = self.client.put_schedule(schedule).await;
        self.record_update(result, |state| {
            if !state.schedules.contains(schedule) {
                state.schedules.push(schedule.clone());
            }
        })
        .await
    }

    pub async fn put_roster(&self, roster: &Roster) -> Result<()> {
        let result = self.client.put_roster(roster).await;
        self.record_update(result, |state| {
            if state.roster.as_ref().is_none_or(|known| known.version < roster.version) {
                state.roster = Some(roster.clone());
            }
        })
        .await
    }

    pub async fn post_headers(&self, headers: &[Header]) -> Result<()> {
        let result = self.client.post_headers(headers).await;
        self.record_update(result, |state| {
            for header in headers {
                state.headers.insert((header.height, header.block_hash), *header);
            }
            while state.headers.len() > HEADER_COUNT_MAX {
                state.headers.pop_first();
            }
        })
        .await
    }

    /// Declares finality, and discards the headers and schedules that end at or below `height`.
    pub async fn put_finalized(&self, height: u64) -> Result<()> {
        let result = self.client.put_finalized(height).await;
        self.record_update(result, |state| {
            state.finalized_height = state.finalized_height.max(Some(height));
            state.headers.retain(|_, header| header.height > height);
            let is_needed = |schedule: &ScheduleUpdate| {
                schedule.turns.iter().any(|turn| turn.last_height > height)
            };
            state.schedules.retain(is_needed);
        })
        .await
    }

    /// Publishes `witness`, and retries with the same bytes for up to `timeout`.
    pub async fn publish_witness(
        &self,
        height: u64,
        block_hash: Hash,
        witness: Bytes,
        timeout: Duration,
    ) -> Result<CommitmentBody> {
        self.retry_call(timeout, |_| {
            self.client.publish_witness(height, block_hash, witness.clone())
        })
        .await
    }

    /// Waits up to `timeout` for the whole witness, across restarts of the relay.
    ///
    /// Post the block's header first. An error's [`crate::Error::state`] says what is missing.
    pub async fn wait_for_witness(
        &self,
        height: u64,
        block_hash: Hash,
        timeout: Duration,
    ) -> Result<Witness> {
        self.retry_call(timeout, |remaining_time| async move {
            self.client.stream_witness(height, block_hash, remaining_time).await?.read_all().await
        })
        .await
    }

    /// Reports the result of execution.
    pub async fn post_verdict(&self, height: u64, block_hash: Hash, result: Verdict) -> Result<()> {
        self.synchronize_state().await?;
        self.client.post_verdict(height, block_hash, result).await
    }

    /// Follows the relay's events, and reconnects after any retryable error.
    ///
    /// While the stream is polled, a restarted relay gets its state at once, without another call.
    pub fn follow_events(&self) -> impl Stream<Item = Result<RelayEvent>> + Send + use<> {
        let follower = EventFollower::new(self.clone());
        futures_util::stream::unfold(follower, |mut follower| async move {
            Some((follower.read_event().await, follower))
        })
    }

    /// Asks the relay for its instance, and sends the state again if the relay has restarted.
    pub async fn synchronize_state(&self) -> Result<()> {
        self.client.check_health().await?;
        self.resend_state_if_stale().await
    }

    /// Calls `call` with the remaining time until it succeeds, fails permanently or `timeout` passes.
    async fn retry_call<T, F>(&self, timeout: Duration, call: impl Fn(Duration) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let start = Instant::now();
        loop {
            // Without this, a wait at a restarted relay would last until its timeout for a header.
            let result = match self.synchronize_state().await {
                Ok(()) => call(timeout.saturating_sub(start.elapsed())).await,
                Err(error) => Err(error),
            };
            match result {
                Err(error)
                    if error.is_retryable() && start.elapsed() + RETRY_INTERVAL < timeout =>
                {
                    sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    /// Applies `update` to the state unless `result` is a final rejection.
    async fn record_update(
        &self,
        result: Result<()>,
        update: impl FnOnce(&mut ValidatorState),
    ) -> Result<()> {
        match &result {
            Ok(()) => {
                update(&mut self.lock_state());
                return self.resend_state_if_stale().await;
            }
            Err(error) if error.is_retryable() => {
                update(&mut self.lock_state());
                *self.synchronized_instance.lock().await = None;
            }
            Err(_) => {}
        }
        result
    }

    pub(crate) async fn resend_state_if_stale(&self) -> Result<()> {
        let mut synchronized_instance = self.synchronized_instance.lock().await;
        // A relay that restarts during the loop changes the instance again.
        while *synchronized_instance != self.client.get_instance() {
            let instance = self.client.get_instance();
            self.resend_state().await?;
            *synchronized_instance = instance;
        }
        Ok(())
    }

    async fn resend_state(&self) -> Result<()> {
        let state = self.lock_state().clone();
        if let Some(roster) = &state.roster {
            ignore_conflict(self.client.put_roster(roster).await)?;
        }
        for schedule in &state.schedules {
            ignore_conflict(self.client.put_schedule(schedule).await)?;
        }
        if let Some(height) = state.finalized_height {
            self.client.put_finalized(height).await?;
        }
        let headers: Vec<Header> = state.headers.into_values().collect();
        for batch in headers.chunks(HEADER_BATCH_COUNT_MAX) {
            self.client.post_headers(batch).await?;
        }
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, ValidatorState> {
        self.state.lock().expect("no holder panics")
    }
}

/// An update that was remembered while the relay was down may conflict with the relay's own record.
/// That must not keep the rest of the state from being sent.
fn ignore_conflict(result: Result<()>) -> Result<()> {
    result.or_else(
        |error| if matches!(error.status(), Some(400 | 409)) { Ok(()) } else { Err(error) },
    )
}
