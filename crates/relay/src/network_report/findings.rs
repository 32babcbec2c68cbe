//! Attributes each late delivery to the widest cause: its producer or the network, its region, or its host.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use witness_client::network_report::*;
use witness_commitment::PublicKey;
use witness_protocol::{RecentBlock, Roster};

use super::{format_count, format_milliseconds};
use crate::delay_cause::explain_cause;

/// Receivers wait for these if the witness does not leave its producer.
const PRODUCER_CAUSES: [&str; 3] = ["announcement", "offers", "peers"];
/// The members that are named as the publishers of one producer's blocks.
const PUBLISHERS_MAX: usize = 3;

/// One block at a member that has answered.
#[derive(Clone, Copy)]
struct Sample<'a> {
    block: &'a BlockReport,
    member: &'a MemberReport,
    delivery: &'a Delivery,
}

impl Sample<'_> {
    fn get_time_us(&self) -> u64 {
        self.delivery.completed_us.unwrap_or(u64::MAX)
    }
}

fn iter_samples(report: &NetworkReport, block_index: usize) -> impl Iterator<Item = Sample<'_>> {
    let block = &report.blocks[block_index];
    (report.members.iter()).filter_map(move |member| {
        let delivery = member.find_delivery(block_index).filter(|it| !it.is_unknown)?;
        Some(Sample { block, member, delivery })
    })
}

/// Returns the findings by kind, and within a kind those with the most late deliveries first.
pub(super) fn list_findings<'a>(
    report: &'a NetworkReport,
    roster: &Roster,
    recent_blocks: &[RecentBlock],
) -> Vec<Finding> {
    let is_late = |sample: &Sample| sample.get_time_us() > report.deadline_us;
    // One member alone is a slow host, whatever it claims.
    let is_majority_late = |samples: &[Sample]| {
        samples.iter().copied().filter(is_late).count() > (samples.len() / 2).max(1)
    };
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (block_index, block) in report.blocks.iter().enumerate() {
        let mut add_group = |kind, subject: String, samples: &[Sample<'a>]| {
            groups
                .entry((kind, subject))
                .or_default()
                .extend(samples.iter().copied().filter(is_late));
        };
        let mut samples: Vec<_> = iter_samples(report, block_index).collect();
        samples.retain(|sample| !sample.delivery.is_published_here || is_late(sample));
        if is_majority_late(&samples) {
            samples.retain(is_late);
            let kind =
                match find_common_cause(&samples).is_some_and(|it| PRODUCER_CAUSES.contains(&it)) {
                    true => FindingKind::Producer,
                    false => FindingKind::Network,
                };
            add_group(kind, block.producer.to_string(), &samples);
            continue;
        }
        samples.sort_by_key(|sample| &sample.member.region);
        for region in samples.chunk_by(|first, second| first.member.region == second.member.region)
        {
            if is_majority_late(region) {
                add_group(FindingKind::Region, region[0].member.region.clone(), region);
            } else {
                for sample in region.iter().copied().filter(is_late) {
                    add_group(FindingKind::Host, sample.member.identity.to_string(), &[sample]);
                }
            }
        }
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|((kind, _), samples)| (*kind, Reverse(samples.len())));
    let describe = |(key, samples): (_, Vec<_>)| describe_group(report, roster, key, &samples);
    let mut findings: Vec<_> = groups.into_iter().map(describe).collect();
    findings.extend(report.members.iter().filter_map(|it| find_late_announcements(report, it)));
    findings.extend(list_announcements_after_headers(report, recent_blocks));
    findings.sort_by_key(|finding| finding.kind);
    findings
}

/// No member sees the outage of a private producer, but the reporting relay has the block's header
/// meanwhile. Lists each producer whose blocks miss the deadline if the times count from the header.
fn list_announcements_after_headers(
    report: &NetworkReport,
    recent_blocks: &[RecentBlock],
) -> Vec<Finding> {
    let mut delays = BTreeMap::<_, (Vec<_>, u64)>::new();
    for (block, recent_block) in report.blocks.iter().zip(recent_blocks) {
        let delay_us = recent_block.header_at.map_or(0, |it| block.started_at.saturating_sub(it));
        let spread_us = block.two_thirds.map_or(0, |it| it.time_us);
        if delay_us > report.deadline_us / 10 && delay_us + spread_us > report.deadline_us {
            let (heights, longest_us) = delays.entry(block.producer).or_default();
            heights.push(block.height);
            *longest_us = delay_us.max(*longest_us);
        }
    }
    let describe = |(producer, (heights, longest_us)): (PublicKey, (Vec<_>, _))| {
        let description = format!(
            "Late announcement: {} of producer {producer:.16} reached the roster up to {} after this \
             relay had the header. The times do not include that.",
            format_count(heights.len(), "block"),
            format_milliseconds(Some(longest_us)),
        );
        let (kind, subject) = (FindingKind::Announcement, producer.to_string());
        Finding { kind, subject, heights, cause: None, description }
    };
    delays.into_iter().map(describe).collect()
}

/// A publisher or its sentry that is cut off announces late. Only it can know that, so its claim moves no time.
fn find_late_announcements(report: &NetworkReport, member: &MemberReport) -> Option<Finding> {
    let answer = member.answer.as_ref()?;
    let (heights, delays_us): (Vec<_>, Vec<_>) = (report.blocks.iter().zip(&answer.deliveries))
        .filter_map(|(block, it)| Some((block.height, it.announced_us?.min(0).unsigned_abs())))
        .filter(|(_, delay_us)| *delay_us > report.deadline_us / 10 + answer.clock_uncertainty_us)
        .unzip();
    let description = format!(
        "Late announcement: {} in {} claims to have known {} up to {} before the others. \
         The times do not include that.",
        member.format_label(),
        member.region,
        format_count(heights.len(), "block"),
        format_milliseconds(Some(delays_us.into_iter().max()?)),
    );
    let (kind, subject) = (FindingKind::Announcement, member.identity.to_string());
    Some(Finding { kind, subject, heights, cause: None, description })
}

fn find_common_cause<'a>(samples: &[Sample<'a>]) -> Option<&'a str> {
    let mut counts = BTreeMap::<_, usize>::new();
    for cause in samples.iter().filter_map(|sample| sample.delivery.cause.as_deref()) {
        *counts.entry(cause).or_default() += 1;
    }
    counts.into_iter().max_by_key(|(_, count)| *count).map(|(cause, _)| cause)
}

/// `samples` has the late deliveries of one finding, and is not empty.
fn describe_group(
    report: &NetworkReport,
    roster: &Roster,
    (kind, subject): (FindingKind, String),
    samples: &[Sample],
) -> Finding {
    let heights: BTreeSet<_> = samples.iter().map(|sample| sample.block.height).collect();
    let members: BTreeSet<_> = samples.iter().map(|sample| sample.member.identity).collect();
    let (blocks, members) =
        (format_count(heights.len(), "block"), format_count(members.len(), "member"));
    let median = format_milliseconds(
        select_median(samples.iter().map(Sample::get_time_us)).filter(|us| *us < u64::MAX),
    );
    let (member, producer) = (samples[0].member, samples[0].block.producer);
    let mut description = match kind {
        FindingKind::Producer => {
            format!("Slow producer {producer:.16}: {blocks} late at {members}")
        }
        FindingKind::Network => {
            format!("Slow network: {blocks} of producer {producer:.16} late at {members}")
        }
        FindingKind::Region => format!("Slow region {subject}: {blocks} late at {members}"),
        FindingKind::Host | FindingKind::Announcement => {
            format!("Slow host {} in {}: {blocks} late", member.format_label(), member.region)
        }
    };
    description += &format!(", median {median}.");
    description.extend(describe_wait(
        if kind == FindingKind::Host { "It" } else { "They" },
        samples,
        false,
    ));
    if kind <= FindingKind::Network {
        description.extend(describe_publishers(report, roster, producer, &heights));
    }
    let cause = find_common_cause(samples).map(str::to_owned);
    Finding { kind, subject, heights: Vec::from_iter(heights), cause, description }
}

/// Describes the members that claim to have published the blocks of `producer` at `heights`. If the
/// roster lists `producer`, only those entries count, and are named even without that claim.
fn describe_publishers(
    report: &NetworkReport,
    roster: &Roster,
    producer: PublicKey,
    heights: &BTreeSet<u64>,
) -> Vec<String> {
    let is_listed = roster.nodes.iter().any(|node| node.producers.contains(&producer));
    let describe_publisher = |member: &MemberReport| {
        let samples: Vec<_> = (report.blocks.iter().enumerate())
            .filter(|(_, block)| block.producer == producer && heights.contains(&block.height))
            .filter_map(|(index, block)| {
                Some(Sample { block, member, delivery: member.find_delivery(index)? })
            })
            .filter(|sample| sample.delivery.is_published_here)
            .collect();
        let label = member.format_label();
        let list_times_us =
            samples.iter().map(|it| it.delivery.first_copy_sent_us.unwrap_or(u64::MAX));
        let first_copy = match select_median(list_times_us) {
            None => {
                return is_listed.then(|| format!(" The roster lists the producer at {label}."));
            }
            Some(u64::MAX) => "has not sent every chunk".to_owned(),
            time_us => format!("had sent one copy after {}", format_milliseconds(time_us)),
        };
        let wait = describe_wait("It", &samples, true).unwrap_or_default();
        Some(format!(" The publisher {label} in {} {first_copy}.{wait}", member.region))
    };
    (report.members.iter().zip(&roster.nodes))
        .filter(|(_, node)| !is_listed || node.producers.contains(&producer))
        .filter_map(|(member, _)| describe_publisher(member))
        .take(PUBLISHERS_MAX)
        .collect()
}

/// Returns a sentence about the most common cause in `samples`, with its median duration.
fn describe_wait(pronoun: &str, samples: &[Sample], is_upload: bool) -> Option<String> {
    let cause = find_common_cause(samples)?;
    let deliveries =
        samples.iter().map(|it| it.delivery).filter(|it| it.cause.as_deref() == Some(cause));
    let estimate_mbit = select_median(deliveries.clone().filter_map(|it| it.estimate_mbit));
    let explanation = match cause {
        "announcement" => "no peer had announced the witness".to_owned(),
        "restart" => "the relay started after the publish".to_owned(),
        _ => explain_cause(cause, is_upload, &format!("{} Mbit/s", estimate_mbit.unwrap_or(0))),
    };
    let duration = select_median(deliveries.filter_map(|it| it.cause_us))
        .map_or(String::new(), |wait_us| format!(", {}", format_milliseconds(Some(wait_us))));
    Some(format!(" {pronoun} waited for {cause}{duration}: {explanation}."))
}

/// Returns the lower of two middle values, so that one claim cannot raise the result.
fn select_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().checked_sub(1)? / 2).copied()
}
