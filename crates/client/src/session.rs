//! A validator's view of its relay, which survives restarts of that relay.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use tokio::time::{Instant, sleep};

use crate::connection::{RESPONSE_TIMEOUT, apply_timeout};
use crate::delivery::{Delivery, Stage};
use crate::event_follower::EventFollower;
use crate::types::*;
use crate::validator_state::Update;
use crate::withheld_turns::find_conflict_height;
use crate::{Client, Error, Result, Witness};

/// Short against the block interval, so that a restarted relay soon has its headers again.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The relay ends a wait at `timeout`. This leaves time for its answer, which says what is missing.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(500);
/// The longest wait in one request: less than the 60 s after which common proxies give up.
const REQUEST_WAIT_MAX: Duration = Duration::from_secs(30);
const SCHEDULE_WITHHELD_CODE: &str = "schedule_withheld";

/// Remembers what the validator has said, and sends it again when `Relay-Instance` changes.
///
/// A schedule, roster, header, verdict or finality is remembered unless the relay rejects it. If its
/// call fails with a retryable error or is cancelled, a later call delivers it. Such a call takes at
/// most 30 s, and one with a `timeout` ends at most 0.5 s after that. Clones share their state.
///
/// A `finality reset` withdraws what was said before it, above its height: the schedule versions and
/// finality are forgotten, and a header is sent again only when [`Session::wait_for_witness`] is called
/// for its block. A turn that the reset relay never got from this session may be of the new branch, as
/// when a standby is reset late. If that relay has another producer there, the calls that depend on the
/// turn fail retryably with the code `schedule_withheld`, until [`Session::put_schedule`] sends it again.
/// A lower version replaces the turn only if it is sent after a call has returned that error.
#[derive(Clone)]
pub struct Session {
    delivery: Arc<Delivery>,
}

impl Session {
    pub fn new(client: Client) -> Self {
        Self { delivery: Arc::new(Delivery::new(client)) }
    }

    /// Returns the underlying client, for calls that carry no state.
    pub fn client(&self) -> &Client {
        &self.delivery.client
    }

    pub async fn put_schedule(&self, schedule: &ScheduleUpdate) -> Result<()> {
        self.submit_update(Update::Schedule(schedule.clone()), Stage::Inputs).await
    }

    pub async fn put_roster(&self, roster: &Roster) -> Result<()> {
        self.submit_update(Update::Roster(roster.clone()), Stage::Inputs).await
    }

    pub async fn post_headers(&self, headers: &[Header]) -> Result<()> {
        self.delivery.lock_state().add_headers(headers);
        self.deliver_state(Stage::Inputs).await?;
        // This delivery may have found a reset, which withdraws only the calls that have ended.
        let is_suspended =
            |it: &Header| self.delivery.lock_state().is_header_suspended(it.height, it.block_hash);
        if !headers.iter().any(is_suspended) {
            return Ok(());
        }
        self.delivery.lock_state().add_headers(headers);
        self.deliver_state(Stage::Inputs).await
    }

    /// Declares finality, and discards the headers at or below `height`. The last 4,096 final turns
    /// are kept for a relay that loses them.
    ///
    /// It is not sent again to a relay that restarts with a lower one, as after `finality reset`.
    /// It fails retryably while an `invalid` verdict at or below `height` waits for the relay's
    /// catch-up, or for 30 s for its commitment.
    pub async fn put_finalized(&self, height: u64) -> Result<()> {
        self.submit_update(Update::Finalized(height), Stage::Results).await
    }

    /// Publishes `witness`, and retries with the same bytes. `timeout` includes the uploads.
    pub async fn publish_witness(
        &self,
        height: u64,
        block_hash: Hash,
        witness: Bytes,
        timeout: Duration,
    ) -> Result<CommitmentBody> {
        let witness = &witness;
        self.retry_call(timeout, |_| async move {
            self.check_withheld_turns(height, height).await?;
            self.client().publish_witness(height, block_hash, witness.clone()).await
        })
        .await
    }

    /// Waits up to `timeout` for the whole witness, across restarts of the relay.
    ///
    /// Post the block's header first. An error's [`crate::Error::state`] says what is missing.
    /// A `finality reset` below `height` during the wait ends it with a retryable error: call it again
    /// only if the block is on the new branch.
    pub async fn wait_for_witness(
        &self,
        height: u64,
        block_hash: Hash,
        timeout: Duration,
    ) -> Result<Witness> {
        let has_attempt = &AtomicBool::new(false);
        let read = self.retry_call(timeout, |remaining_time| async move {
            // A read from before the reset does not show that its block is on the new branch.
            if has_attempt.swap(true, Ordering::Relaxed)
                && self.delivery.lock_state().is_header_suspended(height, block_hash)
            {
                return Ok(None);
            }
            if self.delivery.lock_state().resume_header(height, block_hash) {
                self.deliver_state(Stage::Inputs).await?;
            }
            let wait = remaining_time.min(REQUEST_WAIT_MAX);
            match self.client().stream_witness(height, block_hash, wait).await {
                Ok(stream) => stream.read_all().await.map(Some),
                Err(error)
                    if error.state() == Some(WitnessState::HeaderMismatch)
                        && self.delivery.lock_state().has_withheld_producer(height, block_hash) =>
                {
                    Err(describe_withheld_turn(height))
                }
                Err(error) => Err(error),
            }
        });
        let witness = read.await?.ok_or_else(|| describe_suspended_header(height))?;
        self.delivery.lock_state().record_read(height, block_hash, witness.witness_root);
        Ok(witness)
    }

    /// Reports the result of executing the witness that [`Session::wait_for_witness`] returned.
    pub async fn post_verdict(&self, height: u64, block_hash: Hash, result: Verdict) -> Result<()> {
        let witness_root = self.delivery.lock_state().record_verdict(height, block_hash);
        self.submit_verdict(height, block_hash, VerdictBody { result, witness_root }).await
    }

    /// Like [`Session::post_verdict`], also where two producers' witnesses of the block were read
    /// with no verdict in between.
    pub async fn submit_verdict(
        &self,
        height: u64,
        block_hash: Hash,
        body: VerdictBody,
    ) -> Result<()> {
        self.submit_update(Update::Verdict { height, block_hash, body }, Stage::Results).await
    }

    /// Follows the relay's events, and reconnects after any error. It yields the errors that are not
    /// retryable, and [`RelayEvent::Gap`] wherever events may be missing.
    ///
    /// While the stream is polled, a restarted relay gets its state at once, without another call.
    pub fn follow_events(&self) -> impl Stream<Item = Result<RelayEvent>> + Send + use<> {
        let follower = EventFollower::new(self.clone());
        futures_util::stream::unfold(follower, |mut follower| async move {
            Some((follower.read_event().await, follower))
        })
    }

    /// Sends whatever the relay lacks. Succeeds if the relay has stored all of it.
    ///
    /// If an `invalid` verdict has been discarded since its own call ended, one call fails with that
    /// error, which is not retryable.
    pub async fn synchronize_state(&self) -> Result<()> {
        self.delivery.lock_state().mark_refused_unsent();
        self.deliver_state(Stage::Results).await?;
        let error = {
            let mut state = self.delivery.lock_state();
            state.take_blame_error().or_else(|| state.find_refusal())
        };
        error.map_or(Ok(()), Err)?;
        let result =
            apply_timeout(RESPONSE_TIMEOUT, self.check_withheld_turns(0, u64::MAX)).await?;
        result.inspect_err(|error| self.record_returned_error(error))
    }

    /// Call it with an error that the validator gets, and not with one that is retried.
    fn record_returned_error(&self, error: &Error) {
        if matches!(error, Error::Api { body, .. } if body.code == SCHEDULE_WITHHELD_CODE) {
            self.delivery.lock_state().mark_withheld_turns_reported();
        }
    }

    /// Fails if the relay contradicts a withheld turn in `first_height..=last_height`.
    async fn check_withheld_turns(&self, first_height: u64, last_height: u64) -> Result<()> {
        let turns =
            self.delivery.lock_state().withheld_turns.list_unanswered(first_height, last_height);
        if turns.is_empty() {
            return Ok(());
        }
        let stored = self.client().get_schedule().await?;
        find_conflict_height(&turns, &stored.turns).map(describe_withheld_turn).map_or(Ok(()), Err)
    }

    /// Calls `call` with the remaining time until it succeeds, fails permanently or `timeout` passes.
    async fn retry_call<T, F>(&self, timeout: Duration, call: impl Fn(Duration) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let start = Instant::now();
        let attempts = async {
            loop {
                // Without this, a wait at a restarted relay would last until its timeout for a header.
                let result = match self.deliver_state(Stage::Inputs).await {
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
        };
        let result = apply_timeout(timeout.saturating_add(TIMEOUT_MARGIN), attempts).await?;
        result.inspect_err(|error| self.record_returned_error(error))
    }

    /// Returns the relay's answer to `update`, or else the result of the delivery.
    async fn submit_update(&self, update: Update, stage: Stage) -> Result<()> {
        let mut answer = self.delivery.lock_state().add_update(update);
        let result = self.deliver_state(stage).await;
        answer.try_recv().unwrap_or(result)
    }

    pub(crate) async fn deliver_state(&self, stage: Stage) -> Result<()> {
        apply_timeout(RESPONSE_TIMEOUT, self.delivery.deliver_state(stage)).await?
    }
}

fn describe_withheld_turn(height: u64) -> Error {
    let body = ErrorBody {
        code: SCHEDULE_WITHHELD_CODE.to_owned(),
        message: format!(
            "the session's turn for height {height} preceded a `finality reset` of the relay, which \
             has another producer there: call `put_schedule` with the current branch's schedule and \
             each of its failovers"
        ),
        retryable: true,
        state: None,
        signed: None,
        waiting_for: None,
        epoch: None,
    };
    Error::Api { status: 409, body }
}

/// Returns the relay's answer to a read without a header, with the reason why it has none.
fn describe_suspended_header(height: u64) -> Error {
    let body = ErrorBody {
        code: "witness_not_available".to_owned(),
        message: format!(
            "a `finality reset` below height {height} has discarded the header: read again if the \
             block is on the new branch"
        ),
        retryable: true,
        state: Some(WitnessState::AwaitingHeader),
        signed: None,
        waiting_for: None,
        epoch: None,
    };
    Error::Api { status: 404, body }
}
