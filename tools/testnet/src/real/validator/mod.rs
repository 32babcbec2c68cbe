//! The mock validator. It reaches its relay only through the public API.
//!
//! For each block it posts the header, reads the witness as a stream, "executes" it and posts the
//! verdict. It publishes in its node's turns, and gives a restarted relay its state again.

mod buffer_pool;
mod chain_state;
mod publisher;
mod readers;
mod sync;
mod witness;

use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::{join, try_join_all};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};
use witness_checker::{Client, Content, Event};
use witness_client::types::{Hash, Verdict, VerdictBody};
use witness_scenario::{Block, REREAD_BLOCK_COUNT, ScheduleUpdate};

pub use self::buffer_pool::BufferPool;
use self::chain_state::ChainState;
pub use self::readers::audit_witnesses;
use self::witness::WitnessChecker;
pub use self::witness::is_published_chunk;
use super::clock::to_duration;
use super::relay::Relay;
use super::run::Run;

const RETRY_DELAY: Duration = Duration::from_millis(50);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A block whose producer may never supply it is abandoned this long after its header.
const FAULTY_BLOCK_TIMEOUT: Duration = Duration::from_secs(4);
/// A read that starts this long after its header is catching up, and shares a few slots.
const LIVE_READ_AGE_MAX: Duration = Duration::from_secs(3);
const CATCH_UP_READ_COUNT: usize = 4;

struct Validator<'a> {
    run: &'a Run,
    relay: &'a Relay,
    read_client: witness_client::Client,
    chain: ChainState<'a>,
    catch_up_slots: Semaphore,
}

/// Runs the mock validator of `relay`. Returns only with an error.
pub async fn run_validator(run: &Run, relay: &Relay) -> Result<()> {
    let plan = &run.testnet.plan;
    let chain = ChainState::new(run, relay);
    let read_client = match run.testnet.has_shared_memory {
        true => relay.client.with_shared_memory(),
        false => relay.client.clone(),
    };
    let validator = Validator {
        run,
        relay,
        read_client,
        chain,
        catch_up_slots: Semaphore::new(CATCH_UP_READ_COUNT),
    };
    let updates = plan.schedule_updates.iter().map(|update| validator.follow_schedule(update));
    let blocks = plan.blocks.iter().map(|block| validator.follow_block(block));
    let readers = join(readers::run_readers(run, relay), sync::run_sync(run, relay)).map(Ok);
    let (rosters, restarts) = (validator.follow_rosters(), validator.follow_restarts());
    tokio::try_join!(try_join_all(updates), rosters, try_join_all(blocks), readers, restarts)
        .map(drop)
}

/// Returns the relay's `state`, or else the error.
fn describe_failure(error: &witness_client::Error) -> String {
    error.state().map_or_else(|| error.to_string(), |state| state.to_string())
}

impl Validator<'_> {
    async fn follow_schedule(&self, update: &ScheduleUpdate) -> Result<()> {
        let Self { run, relay, .. } = self;
        if update.version > 1 {
            run.wait_for_selections(update.at_ms).await;
            let time_ms =
                run.testnet.plan.get_schedule_ms(relay.index, update, &run.selections.borrow());
            run.clock.sleep_until(time_ms).await;
        }
        self.chain.submit_schedule(update).await
    }

    async fn follow_rosters(&self) -> Result<()> {
        for (roster_index, at_ms) in self.run.testnet.plan.list_roster_updates(self.relay.index) {
            self.run.clock.sleep_until(at_ms).await;
            self.chain.submit_roster(roster_index).await?;
        }
        Ok(())
    }

    async fn follow_block(&self, block: &Block) -> Result<()> {
        let Self { run, relay, .. } = self;
        let plan = &run.testnet.plan;
        if !plan.has_header(relay.index, block) {
            return publisher::publish_if_producer(run, relay, block).await;
        }
        let receive_header = async {
            run.wait_for_selections(plan.get_header_ms(relay.index, block, &[])).await;
            let time_ms = plan.get_header_ms(relay.index, block, &run.selections.borrow());
            run.clock.sleep_until(time_ms).await;
            let header_time = Instant::now();
            self.chain.submit_header(block).await?;
            Ok(header_time)
        };
        let publish = publisher::publish_if_producer(run, relay, block);
        let (header_time, ()) = tokio::try_join!(receive_header, publish)?;

        let state = run.get_node_state(relay);
        if !state.lock_unfinished_blocks().contains(&block.sequence) {
            return Ok(());
        }
        if let Some((witness_root, content, is_valid)) =
            self.read_with_retries(block, header_time).await
        {
            self.execute_block(block, witness_root, content, is_valid).await;
        }
        state.lock_unfinished_blocks().remove(&block.sequence);
        self.chain.advance_finality().await?;
        Ok(())
    }

    /// Returns what was read and whether it is valid, or `None` if the block is abandoned.
    async fn read_with_retries(
        &self,
        block: &Block,
        header_time: Instant,
    ) -> Option<(Hash, Content, bool)> {
        let timeout = if block.is_deliverable() { READ_TIMEOUT } else { FAULTY_BLOCK_TIMEOUT };
        let mut last_reason = String::new();
        loop {
            self.relay.wait_for_incarnation(|incarnation| incarnation.is_running).await;
            let _slot = match header_time.elapsed() > LIVE_READ_AGE_MAX {
                true => self.catch_up_slots.acquire().await.ok(),
                false => None,
            };
            let error = match self.read_witness(block, timeout).await {
                Ok(result) => return Some(result),
                Err(error) => error,
            };
            let reason = describe_failure(&error);
            if reason != last_reason {
                last_reason.clone_from(&reason);
                let (block, client) = (block.sequence, Client::Validator);
                self.relay.record_event(Event::ReadFailed { block, client, reason });
            }
            let is_terminal = error.state().is_some_and(|state| state.is_terminal());
            if !block.is_deliverable() && (is_terminal || header_time.elapsed() >= timeout) {
                return None;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn read_witness(
        &self,
        block: &Block,
        timeout: Duration,
    ) -> witness_client::Result<(Hash, Content, bool)> {
        let call = self.read_client.stream_witness(block.height, Hash(block.block_hash), timeout);
        let testnet = &self.run.testnet;
        let mut stream = match testnet.namespaces.as_ref().filter(|_| testnet.has_shared_memory) {
            Some(namespaces) => namespaces.run_future_inside(self.relay.index, call).await?,
            None => call.await?,
        };
        let mut checker = Box::new(WitnessChecker::new(block, stream.witness_len));
        while let Some(bytes) = stream.read_bytes().await? {
            checker.append_bytes(&bytes);
        }
        let (content, is_valid) = checker.finish_witness();
        Ok((stream.witness_root, content, is_valid))
    }

    /// Call this right after the last byte: its start is the time of the read.
    async fn execute_block(
        &self,
        block: &Block,
        witness_root: Hash,
        content: Content,
        is_valid: bool,
    ) {
        let read_time = Instant::now();
        let execution_time = to_duration(self.run.testnet.plan.scenario.chain.execution_ms);
        let event =
            Event::WitnessRead { block: block.sequence, client: Client::Validator, content };
        self.run.testnet.recorder.record_at(read_time, self.relay.index, event);
        sleep_until(read_time + execution_time).await;

        // A relay that is down or catching up takes no verdict; then none is recorded.
        let result = if is_valid { Verdict::Valid } else { Verdict::Invalid };
        let verdict = VerdictBody { result, witness_root: Some(witness_root) };
        let call = self.relay.client.submit_verdict(block.height, Hash(block.block_hash), verdict);
        if call.await.is_ok() {
            self.relay.record_event(Event::VerdictSubmitted { block: block.sequence, is_valid });
        }
        self.read_commitment(block).await;
    }

    async fn read_commitment(&self, block: &Block) {
        let call = self.relay.client.get_commitment(block.height, Hash(block.block_hash));
        if let Ok(body) = call.await {
            let commitment = body.announcement.commitment;
            let signer = self.run.testnet.keys.find_owner(&commitment.producer);
            self.relay.record_event(Event::from_commitment(block.sequence, &commitment, signer));
        }
    }

    /// Gives each new process the chain's state, and asks it again for what it had delivered.
    async fn follow_restarts(&self) -> Result<()> {
        let Self { run, relay, .. } = self;
        let mut seen_count = u32::from(run.previous_records.is_empty());
        loop {
            relay.wait_for_incarnation(|incarnation| incarnation.start_count > seen_count).await;
            seen_count = relay.get_incarnation().start_count;
            let executed: Vec<&Block> = {
                let unfinished = run.get_node_state(relay).lock_unfinished_blocks();
                let blocks = run.testnet.plan.blocks.iter().rev();
                let blocks = blocks.filter(|block| run.testnet.plan.has_header(relay.index, block));
                let blocks = blocks.filter(|block| !unfinished.contains(&block.sequence));
                blocks.take(REREAD_BLOCK_COUNT).collect()
            };
            self.chain.synchronize_state().await?;
            self.chain.advance_finality().await?;
            for block in executed {
                readers::read_witness_once(relay, block).await;
                self.read_commitment(block).await;
            }
        }
    }
}
