//! A validator's view of the chain, which survives restarts and replacements of its relay.

mod blocks;
mod delivery;
mod event_follower;
mod state;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use tokio::time::{Instant, sleep};
use witness_api_types::ChainError;

use self::delivery::{Delivery, Stage, Target};
use self::event_follower::EventFollower;
use self::state::{Update, describe_rollback};
use crate::connection::apply_timeout;
use crate::types::*;
use crate::{Client, Error, Result, Witness};

/// Short against the block interval, so that a restarted relay soon has the view again.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The relay ends a wait at `timeout`. This leaves time for its answer, which says what is missing.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(500);
/// The longest wait in one request: less than the 60 s after which common proxies give up.
const REQUEST_WAIT_MAX: Duration = Duration::from_secs(30);

/// Remembers what the validator has said and read, and gives it to each new relay process.
///
/// A view, schedule, roster, header, verdict or finality is remembered unless the relay rejects it. If
/// its call fails with a retryable error or is cancelled, a later call delivers it. Such a call takes
/// at most 30 s, and one with a `timeout` ends at most 0.5 s after that. Clones share their state.
#[derive(Clone)]
pub struct Session {
    delivery: Arc<Delivery>,
}

impl Session {
    /// Starts in epoch 0. If the chain has had a rollback, call [`Session::put_chain`] first.
    pub fn new(client: Client) -> Self {
        Self { delivery: Arc::new(Delivery::new(client)) }
    }

    /// Returns the underlying client, for calls that carry no state.
    pub fn client(&self) -> &Client {
        &self.delivery.client
    }

    /// Merges `view`. A higher `epoch` is a rollback, also while the relay is down: it replaces the turns
    /// and finality, discards the headers above that, and ends reads and publishes with `stale_epoch`.
    pub async fn put_chain(&self, view: &ChainView) -> Result<()> {
        self.put_chain_with_headers(view, &[]).await
    }

    /// Like [`Session::put_chain`], with the unfinalized headers and the roots that a restarted validator
    /// has persisted. A relay that has lost its disk gets them before it can accept another witness.
    pub async fn put_chain_with_headers(
        &self,
        view: &ChainView,
        headers: &[PostedHeader],
    ) -> Result<()> {
        let turns = view.turns.clone().try_into().map_err(ChainError::Schedule)?;
        self.submit_update(Update::View(view.with_turns(turns)), headers, Stage::Inputs).await
    }

    /// Merges `schedule` in the present epoch.
    pub async fn put_schedule(&self, schedule: &ScheduleUpdate) -> Result<()> {
        let epoch = self.delivery.lock_state().view.epoch;
        self.put_chain(&ChainView::from_schedule(epoch, schedule)).await
    }

    pub async fn put_roster(&self, roster: &Roster) -> Result<()> {
        self.submit_update(Update::Roster(roster.clone()), &[], Stage::Inputs).await
    }

    pub async fn post_headers(&self, headers: &[Header]) -> Result<()> {
        self.post_headers_with_roots(&Vec::from_iter(headers.iter().map(|&it| it.into()))).await
    }

    /// Like [`Session::post_headers`], with roots that the chain states or the validator has persisted.
    pub async fn post_headers_with_roots(&self, headers: &[PostedHeader]) -> Result<()> {
        self.delivery.lock_state().add_headers(headers);
        self.delivery.deliver_state(Stage::Inputs).await.map(drop)
    }

    /// Declares finality. It fails retryably while an `invalid` verdict at or below `height` waits for
    /// the relay's catch-up, or for 30 s for its commitment.
    pub async fn put_finalized(&self, height: u64) -> Result<()> {
        self.submit_update(Update::Finalized(height), &[], Stage::Results).await
    }

    /// Publishes `witness`, and retries with the same bytes. `timeout` includes the uploads.
    ///
    /// If the session has a turn for `height`, only its producer signs. Once the session knows that
    /// producer's root for the block, other bytes are the error `witness_conflict`.
    pub async fn publish_witness(
        &self,
        height: u64,
        block_hash: Hash,
        witness: Bytes,
        timeout: Duration,
    ) -> Result<CommitmentBody> {
        let (block, witness) = ((height, block_hash), &witness);
        self.retry_call(timeout, |Target { client, generation }, _| async move {
            let (producer, signed_root) = {
                let state = self.delivery.lock_state();
                let producer = state.view.turns.get_producer(height);
                (producer, producer.and_then(|key| state.blocks.get_signed_root(block, key)))
            };
            // A relay whose disk is a snapshot learns the root only with the header.
            if let Some(root) = signed_root.filter(|root| blake3::hash(witness) != root.0) {
                return Err(Error::create_publish_conflict(root));
            }
            let client = producer.map(|key| client.with_producer(key)).unwrap_or(client);
            let body = client.publish_witness(height, block_hash, witness.clone()).await?;
            let (signed, mut state) = (body.announcement.commitment, self.delivery.lock_state());
            let is_replayed = state.generation != generation;
            state.blocks.record_publish(block, signed.producer, signed.witness_root, is_replayed);
            Ok(body)
        })
        .await
    }

    /// Waits up to `timeout` for the whole witness, across restarts of the relay.
    ///
    /// Post the block's header first. An error's [`Error::state`] says what is missing. Once it has
    /// returned a root for a block and its producer, any other is the error `witness_conflict`.
    pub async fn wait_for_witness(
        &self,
        height: u64,
        block_hash: Hash,
        timeout: Duration,
    ) -> Result<Witness> {
        self.retry_call(timeout, |target, remaining_time| async move {
            let (block, wait) = ((height, block_hash), remaining_time.min(REQUEST_WAIT_MAX));
            let producer = self.delivery.lock_target_state(&target)?.get_producer(block);
            let stream = target.client.stream_witness(height, block_hash, wait).await?;
            let witness = stream.read_all().await?;
            let mut state = self.delivery.lock_state();
            if state.get_producer(block) != producer {
                return Err(Error::create_retry("the block's producer changed during the read"));
            }
            let is_replayed = state.generation != target.generation;
            state.blocks.record_read(block, producer, witness.witness_root, is_replayed)?;
            Ok(witness)
        })
        .await
    }

    /// Reports the result of executing the witness that [`Session::wait_for_witness`] returned.
    pub async fn post_verdict(&self, height: u64, block_hash: Hash, result: Verdict) -> Result<()> {
        let witness_root = self.delivery.lock_state().blocks.record_verdict((height, block_hash));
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
        self.submit_update(Update::Verdict((height, block_hash), body), &[], Stage::Results).await
    }

    /// Follows the relay's events, and reconnects after any error. It yields the errors that are not
    /// retryable, and [`RelayEvent::Gap`] wherever events may be missing.
    ///
    /// While the stream is polled, a restarted relay gets its state at once, without another call.
    pub fn follow_events(&self) -> impl Stream<Item = Result<RelayEvent>> + Send + use<> {
        let follower = EventFollower::new(self.delivery.clone());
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
        self.put_schedule(&ScheduleUpdate { version: 0, turns: Vec::new() }).await?;
        self.delivery.deliver_state(Stage::Results).await?;
        self.delivery.lock_state().take_error().map_or(Ok(()), Err)
    }

    /// Calls `call` with a relay process that has the state, and with the remaining time, until it
    /// succeeds, fails permanently, `timeout` passes or the epoch rises.
    async fn retry_call<T, F: Future<Output = Result<T>>>(
        &self,
        timeout: Duration,
        call: impl Fn(Target, Duration) -> F,
    ) -> Result<T> {
        let (start, mut rollbacks) =
            (Instant::now(), self.delivery.lock_state().rollbacks.subscribe());
        let call = &call;
        let run_attempt = |is_retry| async move {
            if is_retry {
                self.delivery.probe_relay().await?;
            }
            let target = self.delivery.deliver_state(Stage::Inputs).await?;
            call(target, timeout.saturating_sub(start.elapsed())).await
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
        tokio::select! {
            biased;
            _ = rollbacks.changed() => Err(describe_rollback()),
            result = apply_timeout(timeout.saturating_add(TIMEOUT_MARGIN), attempts) => result?,
        }
    }

    /// Returns the relay's answer to `update`, or else the result of the delivery.
    async fn submit_update(
        &self,
        update: Update,
        headers: &[PostedHeader],
        stage: Stage,
    ) -> Result<()> {
        let mut answer = {
            let mut state = self.delivery.lock_state();
            state.add_update(update).inspect(|_| state.add_headers(headers))?
        };
        let result = self.delivery.deliver_state(stage).await;
        answer.try_recv().unwrap_or(result.map(drop))
    }
}
