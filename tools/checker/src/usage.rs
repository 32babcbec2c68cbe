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
    /// Bytes sent to observers, per gateway and published byte.
    #[serde(default)]
    pub gateway_ratio: Option<f64>,
    pub max_rss_mib: Option<f64>,
    /// The mean over nodes, from the first publish call on.
    pub cpu_ms_per_block: Option<f64>,
    /// The same for the validator stand-ins.
    pub validator_cpu_ms_per_block: Option<f64>,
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
    observed: Counter,
    padding: Counter,
    cpu_ms: Counter,
    validator_cpu_ms: Counter,
    /// The part of `sent` that went to the checker's probing peer.
    probed_bytes: u64,
}

impl NodeCounters {
    fn get_uploaded_bytes(&self) -> u64 {
        self.sent.total.saturating_sub(self.probed_bytes)
    }
}

/// The samples of the honest nodes.
struct Samples {
    /// By node index.
    counters: Vec<NodeCounters>,
    /// In time order.
    resources: Vec<(i64, Resources)>,
    max_flood_read_bytes: u64,
}

impl Samples {
    fn collect(run: &Run) -> Self {
        let counters = vec![NodeCounters::default(); run.nodes.len()];
        let mut samples = Self { counters, resources: Vec::new(), max_flood_read_bytes: 0 };
        let records = run.records.iter().filter(|record| is_honest(run, record.node));
        records.for_each(|record| samples.add_record(record));
        samples
    }

    fn add_record(&mut self, record: &Record) {
        let NodeCounters {
            received,
            sent,
            observed,
            padding,
            cpu_ms,
            validator_cpu_ms,
            probed_bytes,
        } = &mut self.counters[record.node];
        match record.event {
            Event::ProcessStarted => {
                for counter in [received, sent, observed, padding, cpu_ms] {
                    counter.last_sample = 0;
                }
            }
            Event::TrafficSampled(traffic) => {
                received.add_sample(traffic.payload_received_bytes);
                sent.add_sample(traffic.payload_sent_bytes);
                observed.add_sample(traffic.observer_sent_bytes);
                padding.add_sample(traffic.padding_received_bytes);
            }
            Event::ResourcesSampled(sample) => {
                cpu_ms.add_sample(sample.cpu_ms);
                validator_cpu_ms.add_sample(sample.validator_cpu_ms);
                if record.time_us <= 0 {
                    (cpu_ms.total, validator_cpu_ms.total) = (0, 0);
                }
                self.resources.push((record.time_us, sample));
            }
            Event::ProbeFinished { payload_bytes } => *probed_bytes += payload_bytes,
            Event::FloodRead { byte_count, .. } => {
                self.max_flood_read_bytes = self.max_flood_read_bytes.max(byte_count);
            }
            _ => {}
        }
    }
}

impl Usage {
    pub(crate) fn measure(run: &Run) -> Self {
        let Samples { counters, resources, max_flood_read_bytes } = Samples::collect(run);
        let sum = |select: fn(&NodeCounters) -> Counter| {
            counters.iter().map(|node| select(node).total).fold(0, u64::saturating_add)
        };
        let divide =
            |total: u64, divisor: u64| (divisor > 0).then(|| total as f64 / divisor as f64);
        let has_traffic = sum(|node| node.received) > 0;
        let held_bytes = count_held_bytes(run);
        let published_bytes: u64 = run.plan.blocks.iter().map(|block| block.witness_len).sum();
        let busiest_node = (0..counters.len())
            .max_by_key(|&node| counters[node].get_uploaded_bytes())
            .filter(|_| has_traffic);
        let honest_count = (0..run.nodes.len()).filter(|&node| is_honest(run, node)).count();
        let node_block_count = (honest_count * run.blocks.len()) as u64;
        let gateway_count = run.plan.nodes.iter().filter(|node| node.is_gateway()).count() as u64;
        let peak_rss_kib = resources.iter().map(|(_, it)| it.peak_rss_kib.max(it.rss_kib)).max();

        Self {
            download_ratio: divide(sum(|node| node.received), held_bytes).filter(|_| has_traffic),
            padding_ratio: divide(sum(|node| node.padding), held_bytes).filter(|_| has_traffic),
            max_upload_ratio: busiest_node
                .and_then(|node| divide(counters[node].get_uploaded_bytes(), published_bytes)),
            busiest_node,
            gateway_ratio: divide(sum(|node| node.observed), gateway_count * published_bytes),
            max_rss_mib: peak_rss_kib.map(convert_to_mib),
            cpu_ms_per_block: divide(sum(|node| node.cpu_ms), node_block_count)
                .filter(|_| !resources.is_empty()),
            validator_cpu_ms_per_block: divide(sum(|node| node.validator_cpu_ms), node_block_count)
                .filter(|cpu_ms| *cpu_ms > 0.0),
            max_flood_read_bytes,
            resource_trend: compute_trend(&resources),
        }
    }
}

fn is_honest(run: &Run, node: NodeIndex) -> bool {
    run.nodes[node].adversary.is_none()
}

/// Sums the witnesses that honest nodes came to hold, other than their own.
fn count_held_bytes(run: &Run) -> u64 {
    let blocks = run.plan.blocks.iter().zip(&run.blocks);
    let held_bytes = blocks.map(|(block, timeline)| {
        let holders = (0..run.nodes.len()).filter(|&node| {
            node != block.producer
                && is_honest(run, node)
                && timeline.deliveries[node].held_us.is_some()
        });
        holders.count() as u64 * block.witness_len
    });
    held_bytes.sum()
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
