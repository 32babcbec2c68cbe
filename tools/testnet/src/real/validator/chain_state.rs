//! What the validator knows of the chain, and how much of that its relay has been given.
//!
//! [`witness_client::Session`] does the same for a real validator. The mock validator makes each call
//! itself, because the history must have the time of every call, the repeated ones included.

use std::collections::BTreeSet;
use std::sync::MutexGuard;

use tokio::time::{Instant, sleep};
use witness_checker::Event;
use witness_client::types::Header;
use witness_scenario::{Block, ScheduleUpdate};

use super::RETRY_DELAY;
use crate::real::relay::Relay;
use crate::real::run::Run;

pub struct ChainState<'a> {
    run: &'a Run,
    relay: &'a Relay,
    known: std::sync::Mutex<Items>,
    /// What the process with this start count has accepted. Held during the calls.
    submitted: tokio::sync::Mutex<(u32, Items)>,
}

#[derive(Default)]
struct Items {
    schedule_versions: BTreeSet<u64>,
    roster_indexes: BTreeSet<usize>,
    /// Block sequences above the finalized height.
    headers: BTreeSet<usize>,
    finalized_height: u64,
}

impl<'a> ChainState<'a> {
    pub fn new(run: &'a Run, relay: &'a Relay) -> Self {
        Self { run, relay, known: Default::default(), submitted: Default::default() }
    }

    pub fn add_schedule_update(&self, update: &ScheduleUpdate) {
        self.lock_known().schedule_versions.insert(update.version);
    }

    pub fn add_roster(&self, roster_index: usize) {
        self.lock_known().roster_indexes.insert(roster_index);
    }

    pub fn add_header(&self, block: &Block) {
        self.lock_known().headers.insert(block.sequence);
    }

    /// Returns when the relay is running and has accepted everything that the validator knows.
    pub async fn submit_with_retries(&self) {
        loop {
            self.relay.wait_for_incarnation(|incarnation| incarnation.is_running).await;
            if self.submit_missing_items().await.is_ok() {
                return;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn submit_missing_items(&self) -> witness_client::Result<()> {
        let Self { run, relay, .. } = self;
        let (plan, keys) = (&run.testnet.plan, &run.testnet.keys);
        let (start_count, submitted) = &mut *self.submitted.lock().await;
        if *start_count != relay.get_incarnation().start_count {
            (*start_count, *submitted) = (relay.get_incarnation().start_count, Items::default());
        }
        let missing = self.list_missing_items(submitted);
        let record_at = |time, event| run.testnet.recorder.record_at(time, relay.index, event);

        // Headers go first: they are not durable, so a full disk does not refuse them.
        if !missing.headers.is_empty() {
            let build_header = |&sequence: &usize| keys.build_header(&plan.blocks[sequence]);
            let headers: Vec<Header> = missing.headers.iter().map(build_header).collect();
            let call_time = Instant::now();
            relay.client.post_headers(&headers).await?;
            for &block in &missing.headers {
                record_at(call_time, Event::HeaderSubmitted { block });
            }
            submitted.headers.extend(missing.headers);
        }
        for version in missing.schedule_versions {
            let update = keys.build_schedule_update(&plan.schedule_updates[version as usize - 1]);
            let call_time = Instant::now();
            relay.client.put_schedule(&update).await?;
            record_at(call_time, Event::ScheduleSubmitted { version });
            submitted.schedule_versions.insert(version);
        }
        for index in missing.roster_indexes {
            relay.client.put_roster(&run.testnet.build_roster(index)).await?;
            relay.record_event(Event::RosterSubmitted { version: index as u64 + 1 });
            submitted.roster_indexes.insert(index);
        }
        if missing.finalized_height > submitted.finalized_height {
            relay.client.put_finalized(missing.finalized_height).await?;
            submitted.finalized_height = missing.finalized_height;
        }
        Ok(())
    }

    /// Also advances finality.
    fn list_missing_items(&self, submitted: &mut Items) -> Items {
        let plan = &self.run.testnet.plan;
        let final_height = self.run.get_finalized_height(self.relay);
        let mut known = self.lock_known();
        let finalized_height = known.finalized_height.max(final_height);
        known.finalized_height = finalized_height;
        for headers in [&mut known.headers, &mut submitted.headers] {
            headers.retain(|&sequence| plan.blocks[sequence].height > finalized_height);
        }
        Items {
            schedule_versions: &known.schedule_versions - &submitted.schedule_versions,
            roster_indexes: &known.roster_indexes - &submitted.roster_indexes,
            headers: &known.headers - &submitted.headers,
            finalized_height,
        }
    }

    fn lock_known(&self) -> MutexGuard<'_, Items> {
        self.known.lock().expect("no holder panics")
    }
}
