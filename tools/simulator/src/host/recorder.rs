//! Turns what happens at one host into history records.
//!
//! The recorder compares every chunk that the relay sends to another node with the commitment that
//! it names.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use witness_checker::{Content, Event, Record};
use witness_commitment::{Commitment, CommitmentId};
use witness_protocol::{ChunkScheme, Counters, Evidence, Message, StoredState, Timeline};
use witness_scenario::ProducerFault::Equivocate;

use super::flood_meter::FloodMeter;
use super::relay::Relay;
use super::{Context, Host};
use crate::setup::Setup;
use crate::symbolic::{Chunk, SymbolicChunks};
use crate::time::{MICROSECOND, Nanos};

const TRACE_LINE_LEN_MAX: usize = 1200;

/// The core's timeline of one block, for diagnostics.
pub struct BlockTimeline {
    pub block: usize,
    /// The history time at which the timeline's clock was 0.
    pub clock_origin_us: i64,
    pub timeline: Timeline,
}

/// The chunks that the current process has sent under one commitment.
struct ServedChunks {
    /// `None` if the node has not recorded the commitment, and so must not serve it.
    commitment: Option<Commitment>,
    first_sent_at: Option<Nanos>,
    matching_count: u32,
    mismatching_count: u32,
}

pub struct Recorder {
    setup: Arc<Setup>,
    node: usize,
    pub records: Vec<Record>,
    pub timelines: Vec<BlockTimeline>,
    /// `None` unless this node is traced.
    pub trace: Option<Vec<String>>,
    /// The counters of the processes that have ended.
    retired_counters: Vec<Counters>,
    served: BTreeMap<CommitmentId, ServedChunks>,
    /// For each peer, the last recorded penalty count and invalid or useless byte count.
    peer_samples: BTreeMap<usize, (u64, u64)>,
    /// The sum of the counters that a peer sample depends on, at the last sample.
    sampled_total: u64,
    pub(super) flood_meter: FloodMeter,
}

impl Recorder {
    pub fn new(setup: Arc<Setup>, node: usize) -> Self {
        Self {
            trace: (setup.options.traced_node == Some(node)).then(Vec::new),
            setup,
            node,
            records: Vec::new(),
            timelines: Vec::new(),
            retired_counters: Vec::new(),
            served: BTreeMap::new(),
            peer_samples: BTreeMap::new(),
            sampled_total: 0,
            flood_meter: FloodMeter::default(),
        }
    }

    pub(super) fn record_event(&mut self, time: Nanos, event: Event) {
        self.records.push(Record {
            time_us: self.setup.to_history_us(time),
            node: self.node,
            event,
        });
    }

    /// `get_peer` returns the other end of the connection that `item` concerns.
    pub(super) fn trace_item(
        &mut self,
        now: Nanos,
        item: &dyn Debug,
        get_peer: impl FnOnce() -> Option<usize>,
    ) {
        if let Some(trace) = &mut self.trace {
            let time_ms = self.setup.to_history_us(now) as f64 / 1e3;
            let peer = get_peer().map_or(String::new(), |peer| format!("peer {peer} "));
            trace.push(format!("{time_ms:.3} {peer}{:.TRACE_LINE_LEN_MAX$}", format!("{item:?}")));
        }
    }

    pub(super) fn record_start(&mut self, now: Nanos, stored: &StoredState) {
        self.record_event(now, Event::ProcessStarted);
        (self.served, self.peer_samples, self.sampled_total, self.flood_meter) = Default::default();
        stored.store.commitments.values().for_each(|it| self.add_commitment(it.commitment));
    }

    /// Notes a commitment that is on disk, which the node may therefore serve.
    pub(super) fn add_commitment(&mut self, commitment: Commitment) {
        self.get_served(commitment.compute_id()).commitment = Some(commitment);
    }

    pub(super) fn count_served_chunk(&mut self, now: Nanos, id: &CommitmentId, chunk: &Chunk) {
        let served = self.get_served(*id);
        served.first_sent_at.get_or_insert(now);
        match &served.commitment {
            Some(commitment) if chunk.matches_commitment(commitment) => served.matching_count += 1,
            _ => served.mismatching_count += 1,
        }
    }

    pub(super) fn record_read_frame(&mut self, now: Nanos, peer: usize, message: &Message<Chunk>) {
        // A chunk can arrive before its commitment is on disk.
        let is_valid = |id: &CommitmentId, chunk: &Chunk| match self
            .served
            .get(id)
            .and_then(|it| it.commitment.as_ref())
        {
            Some(commitment) => chunk.matches_commitment(commitment),
            None => !chunk.is_tampered(),
        };
        if let Some(byte_count) = self.flood_meter.count_read_frame(peer, message, is_valid) {
            self.record_event(now, Event::FloodObserved { peer, byte_count });
        }
    }

    pub(super) fn record_acceptance(&mut self, now: Nanos, commitment: Commitment) {
        if let Some(block) = self.setup.find_block_sequence(&commitment.block_hash) {
            let signer = self.setup.keys.find_owner(&commitment.producer);
            self.record_event(now, Event::from_commitment(block, &commitment, signer));
        }
    }

    pub(super) fn record_completion(&mut self, now: Nanos, commitment: &Commitment, relay: &Relay) {
        let Some(block) = self.setup.find_block_sequence(&commitment.block_hash) else { return };
        self.record_event(now, Event::WitnessHeld { block });
        if self.setup.options.has_diagnostics {
            let clock_origin_us = self.setup.to_history_us(relay.started_at);
            let timelines = relay.engine.get_node().list_timelines(commitment.height).into_iter();
            let timelines = timelines.filter(|it| it.block_hash == commitment.block_hash);
            self.timelines.extend(timelines.map(|timeline| BlockTimeline {
                block,
                clock_origin_us,
                timeline,
            }));
        }
    }

    pub(super) fn record_evidence(&mut self, now: Nanos, evidence: &Evidence) {
        let offender = self.setup.keys.find_owner(&evidence.offender);
        self.record_event(now, Event::from_evidence(&self.setup.plan, evidence, offender));
    }

    /// Records a chunk from `get_sender()` if that node produced its block and is planned to crash.
    pub(super) fn record_upload(
        &mut self,
        now: Nanos,
        id: &CommitmentId,
        chunk: &Chunk,
        get_sender: impl FnOnce() -> Option<usize>,
    ) {
        let Some((block, commitment)) = self.setup.interrupted_blocks.get(id) else { return };
        let planned = &self.setup.plan.blocks[*block];
        if get_sender() == Some(planned.producer) && chunk.matches_commitment(commitment) {
            let chunk_index = SymbolicChunks::get_index(chunk);
            self.record_event(now, Event::ChunkUploaded { block: *block, chunk_index });
        }
    }

    fn get_served(&mut self, id: CommitmentId) -> &mut ServedChunks {
        self.served.entry(id).or_insert(ServedChunks {
            commitment: None,
            first_sent_at: None,
            matching_count: 0,
            mismatching_count: 0,
        })
    }

    fn record_served_chunks(&mut self) {
        for (id, served) in std::mem::take(&mut self.served) {
            let ServedChunks { commitment, first_sent_at, matching_count, mismatching_count } =
                served;
            let block = match &commitment {
                Some(commitment) => self.setup.find_block_sequence(&commitment.block_hash),
                // Only the second side of an equivocation is served without a record.
                None => (self.setup.plan.blocks.iter().filter(|it| it.height == id.height))
                    .min_by_key(|it| (it.producer != self.node, it.fault != Some(Equivocate)))
                    .map(|it| it.sequence),
            };
            let content =
                commitment.as_ref().map_or(Content { len: 0, root: [0; 32] }, Content::from);
            if let (Some(time), Some(block)) = (first_sent_at, block) {
                self.record_event(
                    time,
                    Event::ChunksServed { block, content, matching_count, mismatching_count },
                );
            }
        }
    }
}

impl Host {
    /// Returns the counters of every process that this host has run.
    pub fn list_counters(&self) -> impl Iterator<Item = Counters> {
        let current = self.relay.as_ref().map(|relay| relay.engine.get_node().get_counters());
        self.recorder.retired_counters.iter().copied().chain(current)
    }

    pub fn list_connected_peers(&self) -> Vec<usize> {
        let Some(relay) = &self.relay else { return Vec::new() };
        let peers = relay.engine.get_node().list_peers();
        let peers = peers.iter().filter(|peer| peer.connected);
        peers.filter_map(|peer| self.setup.keys.find_owner(&peer.identity)).collect()
    }

    pub fn finish_run(&mut self, context: &Context) {
        self.retire_process(context.now);
        for (identity, count) in self.fault_handle.iter().flat_map(|it| it.list_flood_counts()) {
            if let Some(target) = self.setup.keys.find_owner(&identity) {
                let (byte_count, connection_count) = (count.byte_count, count.connection_count);
                self.recorder.record_event(
                    context.now,
                    Event::FloodSent { target, byte_count, connection_count },
                );
            }
        }
        self.recorder.record_event(context.now, Event::RunFinished);
    }

    /// Takes the last samples of the relay process, and drops it.
    pub(super) fn retire_process(&mut self, now: Nanos) {
        self.finish_probe(now);
        self.record_peer_samples(now);
        self.record_traffic(now);
        self.record_timelines();
        self.recorder.record_served_chunks();
        let counters = self.relay.take().map(|relay| relay.engine.get_node().get_counters());
        self.recorder.retired_counters.extend(counters);
    }

    pub(super) fn record_timelines(&mut self) {
        let Some(relay) = self.relay.as_ref().filter(|_| self.setup.options.has_timelines) else {
            return;
        };
        for block in &self.setup.plan.blocks {
            let timelines = relay.engine.get_node().list_timelines(block.height);
            if let Some(timeline) = timelines.iter().find(|it| it.block_hash.0 == block.block_hash)
            {
                let to_time = |timestamp| relay.started_at + timestamp * MICROSECOND;
                let time = to_time(timeline.announced_at);
                let end = timeline.get_end_time().map(to_time);
                let usage = end.and_then(|end| self.usage_log.find_usage(time, end));
                self.recorder
                    .record_event(time, Event::from_timeline(block.sequence, timeline, usage));
            }
        }
    }

    pub(super) fn record_traffic(&mut self, now: Nanos) {
        let Some(relay) = &self.relay else { return };
        let counters = relay.engine.get_node().get_counters();
        self.recorder.record_event(now, Event::TrafficSampled(counters.into()));
    }

    /// Records the penalties and the invalid or useless bytes that have changed since the last call.
    pub(super) fn record_peer_samples(&mut self, now: Nanos) {
        let (recorder, Some(relay)) = (&mut self.recorder, &self.relay) else { return };
        let node = relay.engine.get_node();
        let counters = node.get_counters();
        let total =
            counters.penalties + counters.invalid_bytes_received + counters.useless_bytes_received;
        if std::mem::replace(&mut recorder.sampled_total, total) == total {
            return;
        }
        for info in node.list_peers() {
            let Some(peer) = self.setup.keys.find_owner(&info.identity) else { continue };
            let penalty_count = info.penalty_count;
            let byte_count = info.invalid_bytes_received + info.useless_bytes_received;
            let previous = recorder.peer_samples.insert(peer, (penalty_count, byte_count));
            let (previous_penalty_count, previous_byte_count) = previous.unwrap_or_default();
            if penalty_count > previous_penalty_count {
                recorder
                    .record_event(now, Event::PeerPenalized { peer: Some(peer), penalty_count });
            }
            if byte_count != previous_byte_count {
                recorder.record_event(now, Event::FloodRead { peer, byte_count });
            }
        }
    }
}
