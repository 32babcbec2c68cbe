//! Records what a relay reports about itself, and what the kernel reports about it.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use witness_checker::Event;
use witness_client::types::{Evidence, PeerInfo, PublicKey, TimelineBody};

use super::relay::Relay;
use super::run::Run;

const SAMPLE_INTERVAL_MS_MIN: i64 = 1000;
/// Samples are taken this long before a publish, when the network is idle.
const SAMPLE_LEAD_MS: i64 = 200;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);
/// An unfinished timeline is asked for until its block is this old.
const TIMELINE_QUERY_AGE_MS_MAX: i64 = 20_000;
const EVIDENCE_PAGE_LEN: usize = 100;
/// Every honest peer sends a few useless bytes. Recording only this much growth keeps histories
/// small, and is far below the cap.
const FLOOD_GROWTH_BYTES_MIN: u64 = 512 * 1024;

#[derive(Default)]
pub struct Sampler {
    state: Mutex<NodeSamples>,
    served_bytes: AtomicU64,
}

/// What is already in the history.
#[derive(Default)]
struct NodeSamples {
    held_blocks: BTreeSet<usize>,
    /// The blocks whose timelines have ended.
    ended_blocks: BTreeSet<usize>,
    evidence: Vec<Event>,
    process: ProcessSamples,
}

/// The part that starts again with each process.
#[derive(Default)]
struct ProcessSamples {
    start_count: u32,
    sent_bytes: u64,
    last_evidence_id: u64,
    penalty_counts: HashMap<PublicKey, u64>,
    flood_bytes: HashMap<PublicKey, u64>,
}

impl Sampler {
    /// Returns the chunk bytes that all processes of the node had sent at their last samples.
    pub fn get_served_bytes(&self) -> u64 {
        self.served_bytes.load(Ordering::Relaxed)
    }

    pub async fn sample_periodically(&self, run: &Run, relay: &Relay) {
        let block_interval_ms = run.testnet.plan.scenario.chain.block_interval_ms;
        let block_count = (SAMPLE_INTERVAL_MS_MIN + block_interval_ms - 1) / block_interval_ms;
        let interval_ms = block_count * block_interval_ms;
        loop {
            let next_index = (run.clock.get_time_ms() + SAMPLE_LEAD_MS).div_euclid(interval_ms) + 1;
            run.clock.sleep_until(next_index.max(0) * interval_ms - SAMPLE_LEAD_MS).await;
            self.take_sample(run, relay).await;
        }
    }

    pub async fn take_sample(&self, run: &Run, relay: &Relay) {
        if let Some(status) = relay.poll_exit().await {
            print_progress!("warning: node {} exited: {status}", relay.index);
        }
        if let Some(resources) = relay.measure_resources(run.testnet.relays.len()).await {
            relay.record_event(Event::ResourcesSampled(resources));
        }
        if run.is_responsive(relay) {
            // A relay that is killed or paused meanwhile is sampled again when it returns.
            let _ = timeout(SAMPLE_TIMEOUT, self.query_relay(run, relay)).await;
        }
    }

    async fn query_relay(&self, run: &Run, relay: &Relay) -> witness_client::Result<()> {
        let recorded = &mut *self.state.lock().await;
        let start_count = relay.get_incarnation().start_count;
        if recorded.process.start_count != start_count {
            recorded.process = ProcessSamples { start_count, ..Default::default() };
        }

        let counters = relay.client.get_status().await?.counters;
        let previous =
            std::mem::replace(&mut recorded.process.sent_bytes, counters.chunk_bytes_sent);
        let added_bytes = counters.chunk_bytes_sent.saturating_sub(previous);
        self.served_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        relay.record_event(Event::TrafficSampled(counters.into()));
        for peer in relay.client.list_peers().await? {
            recorded.process.record_peer(run, relay, &peer);
        }
        loop {
            let after_id = recorded.process.last_evidence_id;
            let page = relay.client.list_evidence(after_id, EVIDENCE_PAGE_LEN).await?;
            page.iter().for_each(|evidence| recorded.record_evidence(run, relay, evidence));
            if recorded.process.last_evidence_id == after_id {
                break;
            }
        }
        recorded.record_timelines(run, relay).await
    }
}

impl ProcessSamples {
    fn record_peer(&mut self, run: &Run, relay: &Relay, info: &PeerInfo) {
        let peer = run.testnet.keys.find_owner(&info.identity);
        let recorded_count = self.penalty_counts.entry(info.identity).or_default();
        if info.penalty_count > *recorded_count {
            *recorded_count = info.penalty_count;
            relay.record_event(Event::PeerPenalized { peer, penalty_count: info.penalty_count });
        }
        let byte_count = info.invalid_bytes_received + info.useless_bytes_received;
        let recorded_bytes = self.flood_bytes.entry(info.identity).or_default();
        if let Some(peer) =
            peer.filter(|_| byte_count.abs_diff(*recorded_bytes) >= FLOOD_GROWTH_BYTES_MIN)
        {
            *recorded_bytes = byte_count;
            relay.record_event(Event::FloodRead { peer, byte_count });
        }
    }
}

impl NodeSamples {
    fn record_evidence(&mut self, run: &Run, relay: &Relay, evidence: &Evidence) {
        self.process.last_evidence_id = self.process.last_evidence_id.max(evidence.id);
        let offender = run.testnet.keys.find_owner(&evidence.offender);
        let event = Event::from_evidence(&run.testnet.plan, evidence, offender);
        if !self.evidence.contains(&event) {
            self.evidence.push(event.clone());
            relay.record_event(event);
        }
    }

    async fn record_timelines(&mut self, run: &Run, relay: &Relay) -> witness_client::Result<()> {
        let plan = &run.testnet.plan;
        let now_ms = run.clock.get_time_ms();
        let age_ms_max = TIMELINE_QUERY_AGE_MS_MAX.max(2 * plan.scenario.chain.block_interval_ms);
        let published = plan.blocks.iter().take_while(|block| block.publish_ms <= now_ms);
        for block in published.skip_while(|block| block.publish_ms < now_ms - age_ms_max) {
            if self.ended_blocks.contains(&block.sequence) {
                continue;
            }
            let mut bodies = relay.client.get_timelines(block.height).await?.into_iter();
            let body = bodies.find(|body| body.timeline.block_hash.0 == block.block_hash);
            let Some(TimelineBody { timeline, host, .. }) = body else { continue };
            let record_event = |unix_us: u64, event| {
                let time_us = unix_us as i64 - run.clock.origin_unix_ms * 1000;
                run.record_at_us(time_us, relay.index, event);
            };
            record_event(
                timeline.announced_at,
                Event::from_timeline(block.sequence, &timeline, host),
            );
            if let Some(completed_at) = timeline.completed_at
                && self.held_blocks.insert(block.sequence)
            {
                record_event(completed_at, Event::WitnessHeld { block: block.sequence });
            }
            if timeline.get_end_time().is_some() {
                self.ended_blocks.insert(block.sequence);
            }
        }
        Ok(())
    }
}
