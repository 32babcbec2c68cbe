//! P5: a node reads at most 16 MiB of invalid or useless bytes from one peer in the first minute,
//! and 64 KiB/s after that, reconnects included.
//!
//! Any moment can be the start of a flood, so the cap applies to every period of the run.

use std::collections::{BTreeMap, VecDeque};

use witness_scenario::{Block, ProducerFault};

use crate::run::Run;
use crate::violation::Violations;
use crate::{Event, NodeIndex, Record, Rule};

const FIRST_MINUTE_US: i64 = 60_000_000;
const FIRST_MINUTE_BYTES_MAX: u64 = 16 << 20;
const SUSTAINED_BYTES_PER_S_MAX: u64 = 64 << 10;
/// What a flooder can write to one connection that nobody reads: a send and a receive buffer of
/// 4 MiB, which Linux doubles.
const SOCKET_BUFFER_BYTES: u64 = 16 << 20;
/// In a fixed mesh the receive buffer can be 20 MiB, and hold 40. Only the connection that empties a
/// relay's budget can fill it: the relay reduces the buffer of every later one at once.
const MESH_EXTRA_BUFFER_BYTES: u64 = 24 << 20;

/// The bytes that a node had read from a peer by some time.
#[derive(Clone, Copy)]
struct Sample {
    time_us: i64,
    byte_count: u64,
}

impl Sample {
    /// Returns the highest count at `time_us` that the period since this sample allows.
    fn compute_limit(&self, time_us: i64) -> u64 {
        self.byte_count.saturating_add(compute_cap_bytes(time_us - self.time_us))
    }
}

/// The samples of one node's process about one peer.
#[derive(Default)]
struct Series {
    reported_bytes: u64,
    /// The bytes that were counted before the relay last reset its count.
    reset_bytes: u64,
    /// The samples of the last minute, oldest first.
    recent: VecDeque<Sample>,
    /// Of the older samples, the one with the lowest limit. Their limits all grow at one rate.
    tightest_older: Option<Sample>,
}

impl Series {
    /// Adds a reported count. Returns it as a sample, and the earlier sample that limits it most.
    fn add_report(&mut self, time_us: i64, reported_bytes: u64) -> (Sample, Sample) {
        // A count that falls was reset, by a reconnect for instance, and the cap is not.
        if reported_bytes < self.reported_bytes {
            self.reset_bytes = self.reset_bytes.saturating_add(self.reported_bytes);
        }
        self.reported_bytes = reported_bytes;
        let select_tightest = |samples: [Option<Sample>; 2]| {
            samples.into_iter().flatten().min_by_key(|sample| sample.compute_limit(time_us))
        };
        while let Some(older) =
            self.recent.pop_front_if(|it| time_us - it.time_us >= FIRST_MINUTE_US)
        {
            self.tightest_older = select_tightest([self.tightest_older, Some(older)]);
        }
        let start = select_tightest([self.tightest_older, self.recent.front().copied()])
            .unwrap_or_else(|| {
                let origin = Sample { time_us, byte_count: 0 };
                self.recent.push_back(origin);
                origin
            });
        let sample =
            Sample { time_us, byte_count: self.reset_bytes.saturating_add(reported_bytes) };
        self.recent.push_back(sample);
        (sample, start)
    }
}

pub(crate) fn check_flooding(run: &Run, violations: &mut Violations) {
    let mut details = BTreeMap::new();
    check_bytes_read(run, &mut details);
    check_bytes_written(run, &mut details);
    details
        .into_values()
        .for_each(|detail| violations.add_violation(Rule::FloodCapExceeded, detail));
}

/// Checks the readers' own counts, and apart from them the observed ones. `details` keeps one violation
/// per reader and sender.
fn check_bytes_read(run: &Run, details: &mut BTreeMap<(NodeIndex, NodeIndex), String>) {
    let mut series_by_node: Vec<BTreeMap<(NodeIndex, bool), Series>> =
        run.nodes.iter().map(|_| BTreeMap::new()).collect();
    for &Record { time_us, node, ref event } in run.records {
        if *event == Event::ProcessStarted {
            series_by_node[node].clear();
        }
        let (Event::FloodRead { peer, byte_count } | Event::FloodObserved { peer, byte_count }) =
            *event
        else {
            continue;
        };
        let key = (peer, matches!(event, Event::FloodObserved { .. }));
        let (sample, start) =
            series_by_node[node].entry(key).or_default().add_report(time_us, byte_count);
        if sample.byte_count > start.compute_limit(time_us)
            && !run.nodes[node].is_adversary_at(time_us)
        {
            let (byte_count, elapsed_us) =
                (sample.byte_count - start.byte_count, time_us - start.time_us);
            let (elapsed_s, cap_bytes) = (elapsed_us as f64 / 1e6, compute_cap_bytes(elapsed_us));
            let detail = format!(
                "node {node} read {byte_count} invalid or useless bytes from node {peer} in \
                 {elapsed_s:.1} s; the cap is {cap_bytes}"
            );
            details.insert((node, peer), detail);
        }
    }
}

/// Checks the flooders' counts, which need no trust in the relay but include unread bytes.
fn check_bytes_written(run: &Run, details: &mut BTreeMap<(NodeIndex, NodeIndex), String>) {
    for &Record { time_us, node, ref event } in run.records {
        let Event::FloodSent { target, byte_count, connection_count } = *event else { continue };
        let Some((_, start_us)) = run.nodes[node].adversary else { continue };
        let process_count = 1 + run.nodes[target].count_restarts_during(&(start_us..time_us));
        let cap_bytes = compute_cap_bytes(time_us - start_us) * process_count as u64;
        let extra_bytes = if run.plan.is_managed() { 0 } else { MESH_EXTRA_BUFFER_BYTES };
        let buffered_bytes = (connection_count.saturating_mul(SOCKET_BUFFER_BYTES))
            .saturating_add(extra_bytes * process_count as u64);
        let is_exceeded = byte_count.saturating_sub(buffered_bytes) > cap_bytes;
        if is_exceeded && !is_altered(run, target, time_us) {
            let elapsed_s = (time_us - start_us) as f64 / 1e6;
            let detail = format!(
                "node {node} wrote {byte_count} invalid or useless bytes to node {target} in \
                 {elapsed_s:.1} s; the cap is {cap_bytes}, and {connection_count} connections \
                 buffer at most {buffered_bytes}"
            );
            details.insert((target, node), detail);
        }
    }
}

/// An equivocating producer discards some frames before its relay can charge them.
fn is_altered(run: &Run, node: NodeIndex, time_us: i64) -> bool {
    let is_equivocation =
        |block: &Block| block.producer == node && block.fault == Some(ProducerFault::Equivocate);
    run.nodes[node].is_adversary_at(time_us) || run.plan.blocks.iter().any(is_equivocation)
}

fn compute_cap_bytes(elapsed_us: i64) -> u64 {
    let later_us = (elapsed_us - FIRST_MINUTE_US).max(0) as u64;
    FIRST_MINUTE_BYTES_MAX + later_us.saturating_mul(SUSTAINED_BYTES_PER_S_MAX) / 1_000_000
}
