//! Where the time of a run went, from the relays' timelines. It is a measurement, and no check.
//!
//! It covers the due nodes of each block, or the connected ones if the links are too slow for the
//! deadline. A step that a node never reached has infinite latency, written as `null`.

mod journey;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::journey::{Journey, Parts};
use crate::due::Obligation;
use crate::run::Run;
use crate::{BlockSequence, Event, Exemption, NodeIndex, TimelineSample};

/// Milliseconds by name.
type Times = BTreeMap<String, f64>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    pub block_count: usize,
    /// The median over the blocks.
    pub floor_ms: f64,
    /// Pairs of a block and a receiver, and those of them without a timeline.
    pub delivery_count: usize,
    pub unsampled_count: usize,
    pub phases: Vec<Phase>,
    pub producers: Shares,
    /// The first 90% of each block's receivers to read it, and the others.
    pub majority: Shares,
    pub tail: Shares,
    /// The last receiver of each block, and every other one that missed the deadline.
    pub laggards: Vec<Laggard>,
}

/// When nodes finished one step, after the start of the publish call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    /// Medians over the blocks of each block's percentile.
    pub p50_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    pub last_ms: Option<f64>,
    /// The last node of the worst block.
    pub worst_ms: Option<f64>,
}

/// Means for one block at one node, over those that have a timeline.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shares {
    /// The parts of the time from the publish call to the read. Empty for producers.
    pub delivery_ms: Times,
    /// The parts of the download's time, or the first copy's, by what the upload waited for.
    pub upload_ms: Times,
    /// The kernel's figures for about the same time.
    pub host_ms: Times,
    pub frame_count: f64,
    /// The bytes sent in that time, in witnesses.
    pub sent_copies: f64,
    /// The lowest rate estimates of any of these nodes.
    pub uplink_min_mbit: Option<u64>,
    pub downlink_min_mbit: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Laggard {
    pub block_index: usize,
    pub node: NodeIndex,
    pub region: String,
    pub read_ms: Option<f64>,
    /// The block's 90th percentile.
    pub p90_ms: Option<f64>,
    /// The part of `shares.delivery_ms` that most exceeds its mean in the block's majority, and by how much.
    /// If the majority is late too, it is the largest part.
    pub excess: Option<(String, f64)>,
    pub stall_count: usize,
    pub shares: Shares,
}

type Step = fn(&Journey) -> Option<u64>;

const PRODUCER_STEPS: [(&str, Step); 3] = [
    ("producer: received, hashed and signed", |it| it.get_step_us(|_| Some(0))),
    ("producer: commitment on disk", |it| it.get_step_us(|it| it.persisted_us)),
    ("producer: first copy sent", |it| it.get_step_us(|it| it.ended_us)),
];
const RECEIVER_STEPS: [(&str, Step); 4] = [
    ("announcement", |it| it.get_step_us(|_| Some(0))),
    ("commitment on disk", |it| it.get_step_us(|it| it.persisted_us)),
    ("first chunk", |it| it.get_step_us(|it| it.first_chunk_us)),
    ("last chunk", |it| it.get_step_us(|it| it.ended_us)),
];

struct BlockJourneys<'a> {
    floor_ms: f64,
    producer: Journey<'a>,
    /// In the order of their reads.
    receivers: Vec<Journey<'a>>,
}

impl<'a> BlockJourneys<'a> {
    fn split_receivers(&self) -> (&[Journey<'a>], &[Journey<'a>]) {
        self.receivers.split_at((self.receivers.len() * 9).div_ceil(10))
    }
}

pub(crate) struct BreakdownBuilder<'a> {
    run: &'a Run<'a>,
    /// With the times of their announcements.
    samples: BTreeMap<(BlockSequence, NodeIndex), (i64, &'a TimelineSample)>,
    blocks: Vec<BlockJourneys<'a>>,
}

impl<'a> BreakdownBuilder<'a> {
    pub fn new(run: &'a Run<'a>) -> Self {
        let mut samples = BTreeMap::<_, (i64, &TimelineSample)>::new();
        // A restarted relay may fetch the block again. The first process to end it counts.
        let get_progress = |it: &TimelineSample| it.activity.map(|it| it.duration_us);
        for record in run.records {
            let Event::TimelineSampled(sample) = &record.event else { continue };
            let kept =
                samples.entry((sample.block, record.node)).or_insert((record.time_us, sample));
            if kept.1.ended_us.is_none()
                && (sample.ended_us.is_some() || get_progress(sample) >= get_progress(kept.1))
            {
                *kept = (record.time_us, sample);
            }
        }
        Self { run, samples, blocks: Vec::new() }
    }

    pub fn add_block(&mut self, obligation: &Obligation) {
        let Obligation { block, publish_us, floor_ms, .. } = *obligation;
        let get_offset_us = |time_us: i64| time_us.saturating_sub(publish_us).max(0) as u64;
        let build_journey = |node: NodeIndex| {
            let delivery = self.run.blocks[block.sequence].deliveries[node];
            let sample = self.samples.get(&(block.sequence, node));
            Journey {
                block: block.sequence,
                node,
                timeline: sample.map(|(time_us, sample)| (get_offset_us(*time_us), *sample)),
                header_us: delivery.header_us.map(get_offset_us),
                read_us: delivery.read_us.map(get_offset_us),
            }
        };
        let mut receivers: Vec<_> =
            obligation.receivers.iter().copied().map(build_journey).collect();
        receivers.sort_by_key(|it| it.read_us.unwrap_or(u64::MAX));
        if matches!(obligation.exemption, None | Some(Exemption::LinksTooSlow))
            && !receivers.is_empty()
        {
            let producer = build_journey(block.producer);
            self.blocks.push(BlockJourneys { floor_ms, producer, receivers });
        }
    }

    pub fn finish(self) -> Option<Breakdown> {
        let blocks = &self.blocks;
        let receivers = || blocks.iter().flat_map(|it| &it.receivers);
        receivers().find(|it| it.timeline.is_some())?;
        let mut floors_ms: Vec<_> = blocks.iter().map(|it| it.floor_ms).collect();
        floors_ms.sort_by(f64::total_cmp);

        let list_sampled = |journeys: &[Journey<'a>]| -> Vec<_> {
            journeys.iter().filter(|it| it.timeline.is_some()).copied().collect()
        };
        let producers: Vec<_> = blocks.iter().map(|it| list_sampled(&[it.producer])).collect();
        let sampled: Vec<_> = blocks.iter().map(|it| list_sampled(&it.receivers)).collect();
        let all: Vec<_> = blocks.iter().map(|it| it.receivers.clone()).collect();
        let phases = (PRODUCER_STEPS.iter().map(|step| measure_phase(step, &producers)))
            .chain(RECEIVER_STEPS.iter().map(|step| measure_phase(step, &sampled)))
            .chain([measure_phase(&("read by the validator", |it| it.read_us), &all)]);
        let producers = self.measure_shares(producers.iter().flatten());
        Some(Breakdown {
            block_count: blocks.len(),
            floor_ms: floors_ms[floors_ms.len() / 2],
            delivery_count: receivers().count(),
            unsampled_count: receivers().filter(|it| it.timeline.is_none()).count(),
            phases: phases.flatten().collect(),
            producers: Shares { delivery_ms: Times::new(), ..producers },
            majority: self.measure_shares(blocks.iter().flat_map(|it| it.split_receivers().0)),
            tail: self.measure_shares(blocks.iter().flat_map(|it| it.split_receivers().1)),
            laggards: blocks.iter().flat_map(|it| self.list_laggards(it)).collect(),
        })
    }

    fn measure_shares<'b>(&self, journeys: impl Iterator<Item = &'b Journey<'b>>) -> Shares {
        let journeys: Vec<_> = journeys.filter(|it| it.timeline.is_some()).collect();
        let compute_means = |divide: fn(&Journey<'b>) -> Parts| {
            let parts = journeys.iter().map(|it| divide(it)).filter(|it| !it.is_empty());
            let (mut times, mut count) = (Times::new(), 0.0);
            for (name, time_us) in parts.inspect(|_| count += 1.0).flatten() {
                *times.entry(name).or_default() += time_us as f64 / 1000.0;
            }
            times
                .into_iter()
                .map(|(name, total_ms)| (name, round_to_hundredths(total_ms / count)))
                .collect()
        };
        let activities =
            || journeys.iter().filter_map(|it| Some((it.block, it.timeline?.1.activity?)));
        let count = activities().count().max(1) as f64;
        let sent_copies = activities().map(|(block, activity)| {
            activity.upload.byte_count as f64
                / self.run.plan.blocks[block].witness_len.max(1) as f64
        });
        let find_min_mbit = |index: usize| {
            let estimates =
                activities().map(|(_, it)| [it.upload, it.download][index].estimate_min_mbit);
            estimates.filter(|mbit| *mbit > 0).min()
        };
        Shares {
            delivery_ms: compute_means(Journey::divide_delivery),
            upload_ms: compute_means(Journey::divide_upload),
            host_ms: compute_means(Journey::list_host_times),
            frame_count: round_to_hundredths(
                activities().map(|(_, it)| it.frame_count as f64).sum::<f64>() / count,
            ),
            sent_copies: round_to_hundredths(sent_copies.sum::<f64>() / count),
            uplink_min_mbit: find_min_mbit(0),
            downlink_min_mbit: find_min_mbit(1),
        }
    }

    fn list_laggards(&self, block: &BlockJourneys) -> Vec<Laggard> {
        let (plan, majority) = (self.run.plan, block.split_receivers().0);
        let deadline_us = self.run.get_deadline_duration_us() as u64;
        let timely_count =
            block.receivers.partition_point(|it| it.read_us.is_some_and(|us| us <= deadline_us));
        let timely_majority = if timely_count >= majority.len() { majority } else { &[] };
        let typical_ms = self.measure_shares(timely_majority.iter()).delivery_ms;
        let describe = |journey: &Journey| {
            let shares = self.measure_shares([journey].into_iter());
            let excesses = (shares.delivery_ms.iter()).map(|(name, ms)| {
                (name.clone(), round_to_hundredths(ms - typical_ms.get(name).unwrap_or(&0.0)))
            });
            Laggard {
                block_index: plan.blocks[journey.block].index,
                node: journey.node,
                region: plan.regions[plan.nodes[journey.node].region_index].clone(),
                read_ms: journey.read_us.map(convert_to_ms),
                p90_ms: majority.last().and_then(|it| it.read_us).map(convert_to_ms),
                excess: excesses.max_by(|first, second| first.1.total_cmp(&second.1)),
                stall_count: journey.timeline.map_or(0, |(_, sample)| sample.stall_count),
                shares,
            }
        };
        block.receivers[timely_count.min(block.receivers.len() - 1)..]
            .iter()
            .map(describe)
            .collect()
    }
}

/// Takes the journeys of each block. Returns `None` if there are none.
fn measure_phase((name, get_time_us): &(&str, Step), blocks: &[Vec<Journey>]) -> Option<Phase> {
    let find_percentile = |mut times_us: Vec<u64>, percent: usize| {
        times_us.sort_unstable();
        // Of two middle values this takes the higher, as the key number does.
        let rank = if percent == 50 {
            times_us.len() / 2 + 1
        } else {
            (times_us.len() * percent).div_ceil(100)
        };
        times_us.get(rank.checked_sub(1)?).copied()
    };
    let summarize = |node_percent, block_percent| {
        let times_us = blocks.iter().filter_map(|journeys| {
            let times_us = journeys.iter().map(|it| get_time_us(it).unwrap_or(u64::MAX));
            find_percentile(times_us.collect(), node_percent)
        });
        let time_us = find_percentile(times_us.collect(), block_percent)?;
        Some((time_us < u64::MAX).then(|| convert_to_ms(time_us)))
    };
    Some(Phase {
        name: (*name).to_owned(),
        p50_ms: summarize(50, 50)?,
        p90_ms: summarize(90, 50)?,
        last_ms: summarize(100, 50)?,
        worst_ms: summarize(100, 100)?,
    })
}

fn convert_to_ms(time_us: u64) -> f64 {
    time_us as f64 / 1000.0
}

/// Keeps `report.json` short.
fn round_to_hundredths(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
