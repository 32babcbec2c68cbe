//! The validator's calls about the chain, which go through the shipped [`Session`], and their records.
//!
//! Reads bypass the session. It would buffer each witness, and its resent roots would hide the faults
//! of catch-up from the checker.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result};
use tokio::time::sleep;
use witness_checker::Event;
use witness_client::Session;
use witness_scenario::{Block, ScheduleUpdate};

use super::RETRY_DELAY;
use crate::real::relay::Relay;
use crate::real::run::Run;

pub struct ChainState<'a> {
    run: &'a Run,
    relay: &'a Relay,
    session: Session,
    finalized_height: AtomicU64,
    /// The finalities whose calls have failed retryably, until their retries end.
    retried_heights: Mutex<BTreeSet<u64>>,
}

impl<'a> ChainState<'a> {
    pub fn new(run: &'a Run, relay: &'a Relay) -> Self {
        let session = Session::new(relay.client.clone());
        Self {
            run,
            relay,
            session,
            finalized_height: AtomicU64::new(0),
            retried_heights: Mutex::default(),
        }
    }

    pub async fn submit_schedule(&self, update: &ScheduleUpdate) -> Result<()> {
        let update = self.run.testnet.keys.build_schedule_update(update);
        self.record_call(Event::ScheduleSubmitted { version: update.version }).await;
        self.retry_call(|| self.session.put_schedule(&update)).await.context("PUT /v1/chain")
    }

    pub async fn submit_roster(&self, index: usize) -> Result<()> {
        let roster = self.run.testnet.build_roster(self.relay.index, index);
        self.retry_call(|| self.session.put_roster(&roster)).await.context("PUT /v1/roster")?;
        self.relay.record_event(Event::RosterSubmitted { version: index as u64 + 1 });
        Ok(())
    }

    /// Skips a block that the validator has finalized, as a run that continues does.
    pub async fn submit_header(&self, block: &Block) -> Result<()> {
        if block.height <= self.run.get_finalized_height(self.relay) {
            return Ok(());
        }
        let headers = [self.run.testnet.keys.build_header(block)];
        self.record_call(Event::HeaderSubmitted { block: block.sequence }).await;
        self.retry_call(|| self.session.post_headers(&headers)).await.context("POST /v1/headers")
    }

    pub async fn advance_finality(&self) -> Result<()> {
        let height = self.run.get_finalized_height(self.relay);
        if self.finalized_height.fetch_max(height, Ordering::Relaxed) >= height {
            return Ok(());
        }
        let put_finalized = || async {
            let result = self.session.put_finalized(height).await;
            if result.as_ref().is_err_and(|error| error.is_retryable()) {
                self.lock_retried_heights().insert(height);
            }
            result
        };
        let result = self.retry_call(put_finalized).await;
        self.lock_retried_heights().remove(&height);
        match result {
            // The schedule is delayed. A later block then supplies finality.
            Err(error) if error.code() == Some("finality_above_schedule") => Ok(()),
            result => result.context("PUT /v1/finalized"),
        }
    }

    /// Returns when the running process has everything that the validator has said.
    pub async fn synchronize_state(&self) -> Result<()> {
        loop {
            match self.retry_call(|| self.session.synchronize_state()).await {
                // One for each pending retry of `advance_finality`, which gets its own answer.
                Err(error)
                    if error.code() == Some("finality_above_schedule")
                        && self.lock_retried_heights().pop_last().is_some() => {}
                result => return result.context("the replay"),
            }
        }
    }

    fn lock_retried_heights(&self) -> MutexGuard<'_, BTreeSet<u64>> {
        self.retried_heights.lock().expect("no holder panics")
    }

    /// Records `event` before its call, because any later call of the session may deliver it.
    async fn record_call(&self, event: Event) {
        self.relay.wait_for_incarnation(|incarnation| incarnation.is_running).await;
        self.relay.record_event(event);
    }

    async fn retry_call<F>(&self, call: impl Fn() -> F) -> witness_client::Result<()>
    where
        F: Future<Output = witness_client::Result<()>>,
    {
        loop {
            self.relay.wait_for_incarnation(|incarnation| incarnation.is_running).await;
            match call().await {
                Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }
}
