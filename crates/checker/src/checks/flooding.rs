//! P5: a node reads at most 16 MiB of invalid or useless bytes from one peer in the first minute,
//! and 64 KiB/s after that, reconnects included.

use std::collections::BTreeMap;

use witness_scenario::{Block, ProducerFault};

use crate::run::Run;
use crate::violation::Violations;
use crate::{Event, NodeIndex, Record, Rule};

const FIRST_MINUTE_US: i64 = 60_000_000;
const FIRST_MINUTE_BYTES_MAX: u64 = 16 << 20;
const SUSTAINED_BYTES_PER_S_MAX: u64 = 64 << 10;
/// Frames are read whole, so a window can hold up to one frame more at each end.
const WINDOW_SLACK_BYTES: u64 = 2 * (66 << 10);
/// What a flooder can write to one connection that nobody reads: a send and a receive buffer of
/// 4 MiB, which Linux doubles.
const SOCKET_BUFFER_BYTES: u64 = 16 << 20;

/// The samples of one node's process about one peer.
#[derive(Default)]
struct Series {
    start_us: i64,
    last_sample_bytes: u64,
    /// The bytes that were counted before the relay last reset its count.
    reset_bytes: u64,
    /// The first sample since the peer became an adversary.
    flood_start_us: Option<i64>,
    /// The first sample at least a minute after that: an upper bound on that minute.
    first_minute_bytes: Option<u64>,
}

pub(crate) fn check_flooding(run: &Run, violations: &mut Violations) {
    let mut details = BTreeMap::new();
    check_bytes_read(run, &mut details);
    check_bytes_written(run, &mut details);
    details.into_values().for_each(|detail| violations.add(Rule::FloodCapExceeded, detail));
}

/// Checks the readers' own counts. `details` keeps one violation per reader and sender.
fn check_bytes_read(run: &Run, details: &mut BTreeMap<(NodeIndex, NodeIndex), String>) {
    let mut series_by_node: Vec<BTreeMap<NodeIndex, Series>> =
        run.nodes.iter().map(|_| BTreeMap::new()).collect();
    for &Record { time_us, node, ref event } in run.records {
        if *event == Event::ProcessStarted {
            series_by_node[node].clear();
        }
        let Event::FloodRead { peer, byte_count: sample_bytes @ 1.. } = *event else { continue };
        let new_series = Series { start_us: time_us, ..Series::default() };
        let series = series_by_node[node].entry(peer).or_insert(new_series);
        // A count that falls was reset, by a reconnect for instance, and the cap is not.
        if sample_bytes < series.last_sample_bytes {
            series.reset_bytes = series.reset_bytes.saturating_add(series.last_sample_bytes);
        }
        series.last_sample_bytes = sample_bytes;
        let byte_count = series.reset_bytes.saturating_add(sample_bytes);
        let elapsed_us = time_us - series.start_us;
        let mut cap_bytes = compute_cap_bytes(elapsed_us);
        // What a flooder's first minute left unused is not available later. An honest peer has
        // no such minute: its few useless bytes may come in a burst at any time.
        if run.nodes[peer].is_adversary_at(time_us)
            && let later_us @ 0.. =
                time_us - *series.flood_start_us.get_or_insert(time_us) - FIRST_MINUTE_US
        {
            let from_bytes = *series.first_minute_bytes.get_or_insert(byte_count);
            let window_bytes = compute_sustained_bytes(later_us) + WINDOW_SLACK_BYTES;
            cap_bytes = cap_bytes.min(from_bytes.saturating_add(window_bytes));
        }
        if byte_count > cap_bytes && !run.nodes[node].is_adversary_at(time_us) {
            let elapsed_s = elapsed_us as f64 / 1e6;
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
        let buffered_bytes = connection_count.saturating_mul(SOCKET_BUFFER_BYTES);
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
    FIRST_MINUTE_BYTES_MAX + compute_sustained_bytes(elapsed_us - FIRST_MINUTE_US)
}

fn compute_sustained_bytes(duration_us: i64) -> u64 {
    (duration_us.max(0) as u64).saturating_mul(SUSTAINED_BYTES_PER_S_MAX) / 1_000_000
}
