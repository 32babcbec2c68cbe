//! Traffic and resource use of the nodes that never were adversaries.

use serde::{Deserialize, Serialize};

use crate::run::Run;
use crate::{Event, NodeIndex, Record, Resources};

const TREND_PERIOD_COUNT: i64 = 10;

/// Ratios count payload over the whole run. A figure without samples is `null`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Bytes received per byte of the witnesses that the nodes came to hold.
    pub download_ratio: Option<f64>,
    /// Padding received, on the same basis.
    pub padding_ratio: Option<f64>,
    /// Bytes that the busiest node sent to other nodes, per published byte.
    pub max_upload_ratio: Option<f64>,
    pub busiest_node: Option<NodeIndex>,
    pub max_rss_mib: Option<f64>,
    /// The mean over nodes, from the first publish call on.
    pub cpu_ms_per_block: Option<f64>,
    /// The most invalid or useless bytes that one relay process read from one peer.
    pub max_flood_read_bytes: u64,
    /// The run in equal periods, to show whether resource use is flat.
    pub resource_trend: Vec<ResourcePeriod>,
}

/// The highest sample of any node within one period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResourcePeriod {
    pub end_s: f64,
    pub max_rss_mib: f64,
    pub max_disk_mib: f64,
    pub max_descriptor_count: u64,
}

/// Sums a counter that restarts at 0 with each process.
#[derive(Clone, Copy, Default)]
struct Counter {
    total: u64,
    last_sample: u64,
}

impl Counter {
    fn add_sample(&mut self, sample: u64) {
        self.total = self.total.saturating_add(sample.saturating_sub(self.last_sample));
        self.last_sample = sample;
    }
}

#[derive(Clone, Copy, Default)]
struct NodeCounters {
    received: Counter,
    sent: Counter,
    padding: Counter,
    cpu_ms: Counter,
}

impl Usage {
    pub(crate) fn measure(run: &Run) -> Self {
        let is_honest = |node: NodeIndex| run.nodes[node].adversary.is_none();
        let mut counters = vec![NodeCounters::default(); run.nodes.len()];
        let mut probed_bytes = vec![0; run.nodes.len()];
        let mut resources = Vec::new();
        let mut max_flood_read_bytes = 0;
        for &Record { time_us, node, ref event } in
            run.records.iter().filter(|it| is_honest(it.node))
        {
            let NodeCounters { received, sent, padding, cpu_ms } = &mut counters[node];
            match *event {
                Event::ProcessStarted => {
                    for counter in [received, sent, padding, cpu_ms] {
                        counter.last_sample = 0;
                    }
                }
                Event::TrafficSampled(traffic) => {
                    received.add_sample(traffic.payload_received_bytes);
                    sent.add_sample(traffic.payload_sent_bytes);
                    padding.add_sample(traffic.padding_received_bytes);
                }
                Event::ResourcesSampled(sample) => {
                    cpu_ms.add_sample(sample.cpu_ms);
                    if time_us <= 0 {
                        cpu_ms.total = 0;
                    }
                    resources.push((time_us, sample));
                }
                Event::ProbeFinished { payload_bytes } => probed_bytes[node] += payload_bytes,
                Event::FloodRead { byte_count, .. } => {
                    max_flood_read_bytes = max_flood_read_bytes.max(byte_count);
                }
                _ => {}
            }
        }

        for (node, probed_bytes) in counters.iter_mut().zip(probed_bytes) {
            node.sent.total = node.sent.total.saturating_sub(probed_bytes);
        }

        let (mut published_bytes, mut held_bytes) = (0, 0);
        for (block, timeline) in run.plan.blocks.iter().zip(&run.blocks) {
            let holders = (0..run.nodes.len()).filter(|&node| {
                node != block.producer
                    && is_honest(node)
                    && timeline.deliveries[node].held_us.is_some()
            });
            held_bytes += holders.count() as u64 * block.witness_len;
            published_bytes += block.witness_len;
        }
        let sum = |select: fn(&NodeCounters) -> Counter| {
            counters.iter().map(|node| select(node).total).fold(0, u64::saturating_add)
        };
        let has_traffic = sum(|node| node.received) > 0;
        let divide =
            |total: u64, divisor: u64| (divisor > 0).then(|| total as f64 / divisor as f64);
        let busiest_node = (0..counters.len())
            .max_by_key(|&node| counters[node].sent.total)
            .filter(|_| has_traffic);
        let honest_count = (0..run.nodes.len()).filter(|&node| is_honest(node)).count();
        let peak_rss_kib = resources.iter().map(|(_, it)| it.peak_rss_kib.max(it.rss_kib)).max();

        Self {
            download_ratio: divide(sum(|node| node.received), held_bytes).filter(|_| has_traffic),
            padding_ratio: divide(sum(|node| node.padding), held_bytes).filter(|_| has_traffic),
            max_upload_ratio: busiest_node
                .and_then(|node| divide(counters[node].sent.total, published_bytes)),
            busiest_node,
            max_rss_mib: peak_rss_kib.map(convert_to_mib),
            cpu_ms_per_block: divide(
                sum(|node| node.cpu_ms),
                (honest_count * run.blocks.len()) as u64,
            )
            .filter(|_| !resources.is_empty()),
            max_flood_read_bytes,
            resource_trend: compute_trend(&resources),
        }
    }
}

/// `samples` are in time order. Periods without a sample are omitted.
fn compute_trend(samples: &[(i64, Resources)]) -> Vec<ResourcePeriod> {
    let end_us = samples.last().map_or(0, |&(time_us, _)| time_us.max(0));
    let period_us = end_us / TREND_PERIOD_COUNT + 1;
    let get_period_index = |time_us: i64| time_us.max(0) / period_us;
    let summarize = |period: &[(i64, Resources)]| {
        let find_max = |select: fn(&Resources) -> u64| {
            period.iter().map(|(_, sample)| select(sample)).max().unwrap_or(0)
        };
        ResourcePeriod {
            end_s: ((get_period_index(period[0].0) + 1) * period_us) as f64 / 1e6,
            max_rss_mib: convert_to_mib(find_max(|sample| sample.rss_kib)),
            max_disk_mib: convert_to_mib(find_max(|sample| sample.disk_kib)),
            max_descriptor_count: find_max(|sample| sample.descriptor_count),
        }
    };
    samples
        .chunk_by(|first, second| get_period_index(first.0) == get_period_index(second.0))
        .map(summarize)
        .collect()
}

fn convert_to_mib(size_kib: u64) -> f64 {
    size_kib as f64 / 1024.0
}
