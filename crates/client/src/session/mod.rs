//! A validator's view of the chain, which survives restarts and replacements of its relay.

mod blocks;
mod call;
mod delivery;
mod event_follower;
mod state;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::time::Instant;
use witness_api_types::ChainError;

pub(crate) use self::call::{RangeCall, compute_wait};
pub(crate) use self::delivery::Delivery;
use self::delivery::{Stage, Target};
use self::event_follower::EventFollower;
use self::state::Update;
use crate::connection::{RESPONSE_TIMEOUT, apply_timeout};
use crate::history::WitnessRange;
use crate::types::*;
use crate::{Client, Error, Result, Witness};

/// Remembers what the validator has said and read, and gives it to each new relay process.
///
/// A view, schedule, roster, header, verdict or finality is remembered unless the relay rejects it. If
/// its call fails with a retryable error or is cancelled, a later call delivers it. Such a call takes
/// at most 30 s, and one with a `timeout` ends at most 0.5 s after that. A rollback ends the other calls
/// with `stale_epoch`. Clones share their state.
#[derive(Clone)]
pub struct Session {
    delivery: Arc<Delivery>,
    client: Client,
}

impl Session {
    /// Starts in epoch 0. If the chain has had a rollback, call [`Session::put_chain`] first.
    pub fn new(client: Client) -> Self {
        let delivery = Arc::new(Delivery::new(client.with_session(None)));
        Self { client: client.with_session(Some(delivery.clone())), delivery }
    }

    /// Returns the underlying client, for calls that carry no state. Its ranges are the session's.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Merges `view`. A higher `epoch` is a rollback, also while the relay is down: it replaces the whole
    /// view, and discards the headers above its finality.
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
        self.put_chain(&ChainView::from_schedule(self.get_epoch(), schedule)).await
    }

    pub async fn put_roster(&self, roster: &Roster) -> Result<()> {
        self.submit_update(Update::Roster(roster.clone()), &[], Stage::Inputs).await
    }

    pub async fn post_headers(&self, headers: &[Header]) -> Result<()> {
        self.post_headers_with_roots(&Vec::from_iter(headers.iter().map(|&it| it.into()))).await
    }

    /// Like [`Session::post_headers`], with roots that the chain states or the validator has persisted.
    pub async fn post_headers_with_roots(&self, headers: &[PostedHeader]) -> Result<()> {
        let epoch = {
            let mut state = self.delivery.lock_state();
            state.add_headers(headers);
            state.view.epoch
        };
        self.delivery.run_in_epoch(epoch, self.delivery.prepare_target(epoch)).await.map(drop)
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
        let (block, epoch) = ((height, block_hash), self.get_epoch());
        let attempt = || async {
            let Target { client, generation, .. } = self.delivery.prepare_target(epoch).await?;
            let (producer, signed_root) = {
                let state = self.delivery.lock_state();
                let producer = state.view.turns.get_producer(height);
                (producer, producer.and_then(|key| state.blocks.find_root(block, key)))
            };
            // A relay whose disk is a snapshot learns the root only with the header.
            if let Some(root) = signed_root.filter(|root| blake3::hash(&witness) != root.0) {
                return Err(Error::create_publish_conflict(root));
            }
            let client = producer.map(|key| client.with_producer(key)).unwrap_or(client);
            self.delivery.lock_state().blocks.count_publish(block, 1);
            let result = client.publish_witness(height, block_hash, witness.clone()).await;
            let mut state = self.delivery.lock_state();
            match result {
                Ok(body) => {
                    let Commitment { producer, witness_root, .. } = body.announcement.commitment;
                    let is_replayed = state.generation != generation;
                    state.blocks.record_root(block, producer, witness_root, is_replayed);
                    Ok(body)
                }
                Err(Error::Api { status, mut body }) if body.signed != Some(true) => {
                    // The answer does not cover an attempt that the relay has yet to see, or has forgotten.
                    let may_be_signed = state.blocks.count_publish(block, -1) > 0;
                    body.signed = body.signed.map(|_| may_be_signed || signed_root.is_some());
                    Err(Error::Api { status, body })
                }
                Err(error) => Err(error),
            }
        };
        self.delivery.retry_attempt(epoch, timeout, attempt).await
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
        let (block, epoch, start) = ((height, block_hash), self.get_epoch(), Instant::now());
        let attempt = || async {
            let Target { client, generation, .. } = self.delivery.prepare_target(epoch).await?;
            let wait = compute_wait(timeout, start);
            let stream = client.stream_witness(height, block_hash, wait).await?;
            let (producer, witness) = (stream.producer, stream.read_all().await?);
            let mut state = self.delivery.lock_state();
            state.record_read(generation, block, producer, witness.witness_root)?;
            state.check_epoch(epoch).map(|()| witness)
        };
        self.delivery.retry_attempt(epoch, timeout, attempt).await
    }

    /// Reads the witnesses at `heights`, final or not, which the relay fetches ahead of the reader. Each is
    /// read as by [`Session::wait_for_witness`]. `headers` must have one item for each height. They are
    /// posted, and select the blocks.
    pub fn sync_witnesses(
        &self,
        heights: RangeInclusive<u64>,
        headers: Vec<PostedHeader>,
        timeout: Duration,
    ) -> WitnessRange {
        self.client.sync_witnesses(heights, headers, timeout)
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
    /// If the relay has rejected an update since its own call ended, or has lacked the commitment of an
    /// `invalid` verdict for 30 s, one call fails for each such update, and not retryably.
    pub async fn synchronize_state(&self) -> Result<()> {
        let epoch = self.get_epoch();
        self.delivery.lock_state().mark_refused_unsent();
        // The answer to the view confirms the process, the token and each write.
        self.put_chain(&ChainView { epoch, ..ChainView::default() }).await?;
        self.delivery.run_in_epoch(epoch, self.delivery.deliver_state(Stage::Results)).await?;
        self.delivery.lock_state().take_error().map_or(Ok(()), Err)
    }

    fn get_epoch(&self) -> u64 {
        self.delivery.lock_state().view.epoch
    }

    /// Returns the relay's answer to `update` or to its replacement, or else the delivery's error.
    async fn submit_update(
        &self,
        update: Update,
        headers: &[PostedHeader],
        stage: Stage,
    ) -> Result<()> {
        let (mut answer, epoch) = {
            let mut state = self.delivery.lock_state();
            (state.add_update(update).inspect(|_| state.add_headers(headers))?, state.view.epoch)
        };
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        loop {
            let timeout = deadline.saturating_duration_since(Instant::now());
            let delivery =
                async { apply_timeout(timeout, self.delivery.deliver_state(stage)).await? };
            let result = self.delivery.run_in_epoch(epoch, delivery).await.map(drop);
            match answer.try_recv() {
                // The update that has replaced this one during the delivery has yet to be sent.
                Err(TryRecvError::Empty) if result.is_ok() => {}
                // The view's answer says nothing about the headers that follow it.
                Ok(Ok(())) if !headers.is_empty() => return result,
                answer => return answer.unwrap_or(result),
            }
        }
    }
}
