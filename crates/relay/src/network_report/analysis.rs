//! Turns the members' claims into the times of a report.
//!
//! The reporting relay names the blocks, and each figure of a block is an order statistic. So a
//! false claim changes its own member's times, and moves any other figure by one rank at most.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use witness_client::network_report::*;
use witness_commitment::ChainId;
use witness_primitives::Timestamp;
use witness_protocol::wire::BlockSummary;
use witness_protocol::{RecentBlock, Roster, RosterNode};
use witness_transport::HandshakeError;

use super::findings::list_findings;
use crate::delay_cause::HOST_CAUSES;
use crate::query::QueryError;
use crate::query::summary::{ACCUSATIONS_MAX, TimedSummary};

/// Two clocks are assumed to diverge by 100 ppm at most.
const DRIFT_DIVISOR: u64 = 10_000;
/// The characters that are kept of a member's text.
const CLAIMED_TEXT_LEN_MAX: usize = 32;

/// What a report is computed from. Times are on the reporting relay's wall clock.
pub(super) struct Survey {
    pub chain_id: ChainId,
    pub created_at: Timestamp,
    pub roster: Arc<Roster>,
    /// The reporting relay's index in `roster`.
    pub own_index: usize,
    pub deadline_us: u64,
    pub blocks: Vec<RecentBlock>,
    /// One for each node of `roster`.
    pub answers: Vec<Answer>,
}

pub(super) struct Answer {
    pub address: String,
    pub result: Result<TimedSummary, QueryError>,
}

/// A time on the local clock, with the bounds that the comparison of the clocks allows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Interval {
    estimate: Timestamp,
    earliest: Timestamp,
    latest: Timestamp,
}

impl Interval {
    fn from_exact(time: Timestamp) -> Self {
        Self { estimate: time, earliest: time, latest: time }
    }

    /// Converts `claimed_at` from the clock of `member`. A time after the reply counts as the reply's.
    fn from_claim(member: &TimedSummary, claimed_at: u64) -> Self {
        let age_us = member.summary.replied_at.saturating_sub(claimed_at).min(member.replied_at);
        let estimate = member.replied_at - age_us;
        let error_us = member.uncertainty_us + age_us / DRIFT_DIVISOR;
        Self { estimate, earliest: estimate.saturating_sub(error_us), latest: estimate + error_us }
    }

    /// Returns the item with `rank` earlier ones, with the bounds on that order statistic.
    fn select_rank(intervals: &[Self], rank: usize) -> Option<Self> {
        let select = |get_time: fn(&Self) -> Timestamp| {
            let mut times: Vec<_> = intervals.iter().map(get_time).collect();
            (rank < times.len()).then(|| *times.select_nth_unstable(rank).1)
        };
        Some(Self {
            estimate: select(|it| it.estimate)?,
            earliest: select(|it| it.earliest)?,
            latest: select(|it| it.latest)?,
        })
    }

    fn measure_from(self, start: Self) -> MeasuredTime {
        let time_us = self.estimate.saturating_sub(start.estimate);
        let shortest_us = self.earliest.saturating_sub(start.latest);
        let longest_us = self.latest.saturating_sub(start.earliest);
        MeasuredTime { time_us, uncertainty_us: (time_us - shortest_us).max(longest_us - time_us) }
    }
}

pub(super) fn analyze_survey(survey: &Survey) -> NetworkReport {
    let starts: Vec<_> = survey.blocks.iter().map(|block| find_start(survey, block)).collect();
    let blocks: Vec<_> = survey.blocks.iter().zip(starts).collect();
    let members: Vec<_> = (survey.roster.nodes.iter().zip(&survey.answers))
        .map(|(node, answer)| describe_member(node, answer, &blocks))
        .collect();
    let mut report = NetworkReport {
        chain_id: survey.chain_id.clone(),
        reported_by: survey.roster.nodes[survey.own_index].identity,
        created_at: survey.created_at,
        roster_version: survey.roster.version,
        deadline_us: survey.deadline_us,
        findings: Vec::new(),
        blocks: blocks.iter().map(|(block, start)| describe_block(survey, block, *start)).collect(),
        regions: list_regions(survey, &members),
        accusations: list_accusations(survey),
        members,
    };
    report.findings = list_findings(&report, &survey.roster, &survey.blocks);
    report
}

fn iter_summaries(survey: &Survey) -> impl Iterator<Item = &TimedSummary> {
    survey.answers.iter().filter_map(|answer| answer.result.as_ref().ok())
}

fn find_claim<'a>(member: &'a TimedSummary, block: &RecentBlock) -> Option<&'a BlockSummary> {
    member.summary.blocks.iter().find(|claim| claim.block == block.id)
}

/// Returns the first announcement of `block`, without the earliest claim and one more for each 100
/// members. It is never after the reporting relay's own announcement.
fn find_start(survey: &Survey, block: &RecentBlock) -> Interval {
    let announcements: Vec<_> = iter_summaries(survey)
        .filter_map(|it| Some(Interval::from_claim(it, find_claim(it, block)?.announced_at)))
        .collect();
    let own = Interval::from_exact(block.seen_at);
    match Interval::select_rank(&announcements, 1 + survey.answers.len() / 100) {
        None => own,
        // The relay has only the header, which may precede the publish.
        Some(claimed) if block.witness_len.is_none() => claimed,
        Some(claimed) => Interval::select_rank(&[claimed, own], 0).unwrap_or(own),
    }
}

fn describe_block(survey: &Survey, block: &RecentBlock, start: Interval) -> BlockReport {
    let find_completion = |member| {
        let time = Interval::from_claim(member, find_claim(member, block)?.completed_at?);
        Some((time, member.signed.signature.signer))
    };
    let completions: Vec<_> = iter_summaries(survey).filter_map(find_completion).collect();
    let times: Vec<_> = completions.iter().map(|(time, _)| *time).collect();
    let slowest = (completions.iter().max())
        .map(|&(time, identity)| SlowestMember { identity, time: time.measure_from(start) });
    let unknown_count =
        iter_summaries(survey).filter(|it| has_lost_timeline(it, block, start)).count();
    let member_count = survey.answers.len();
    let two_thirds_count = (2 * member_count).div_ceil(3);
    let on_time_count =
        times.iter().filter(|it| it.measure_from(start).time_us <= survey.deadline_us).count();
    let is_undecided = |count, count_min| count < count_min && count_min <= count + unknown_count;
    // Alerts skip such a block, so it is false for one that is late whatever the unknown members did.
    let is_two_thirds_unknown = is_undecided(on_time_count, two_thirds_count);
    BlockReport {
        height: block.id.height,
        block_hash: block.id.block_hash,
        producer: block.producer,
        witness_len: block.witness_len,
        started_at: start.estimate,
        two_thirds: Interval::select_rank(&times, two_thirds_count.saturating_sub(1))
            .filter(|_| !is_two_thirds_unknown)
            .map(|time| time.measure_from(start)),
        is_two_thirds_unknown,
        is_last_unknown: is_undecided(times.len(), member_count),
        last: slowest.filter(|_| times.len() == member_count).map(|member| member.time),
        slowest,
        on_time_count,
        late_count: times.len() - on_time_count,
        missing_count: iter_summaries(survey).count() - times.len() - unknown_count,
        unknown_count,
    }
}

fn has_restarted(member: &TimedSummary, start: Interval) -> bool {
    Interval::from_claim(member, member.summary.started_at).estimate > start.estimate
}

/// Returns true if `member` cannot know whether it held the witness of `block` in time.
fn has_lost_timeline(member: &TimedSummary, block: &RecentBlock, start: Interval) -> bool {
    find_claim(member, block).is_none() && has_restarted(member, start)
}

fn describe_member(
    node: &RosterNode,
    Answer { address, result }: &Answer,
    blocks: &[(&RecentBlock, Interval)],
) -> MemberReport {
    let status = match result {
        Ok(_) => MemberStatus::Answered,
        Err(QueryError::Handshake(HandshakeError::QueriesUnsupported)) => MemberStatus::Unsupported,
        Err(QueryError::Refused(_)) => MemberStatus::Refused,
        Err(QueryError::InvalidReply) => MemberStatus::InvalidReply,
        Err(_) => MemberStatus::Unreachable,
    };
    let describe_answer = |member: &TimedSummary| MemberAnswer {
        release: sanitize_text(&member.summary.release),
        is_ready: member.summary.is_ready,
        clock_offset_us: member.get_clock_offset_us(),
        clock_uncertainty_us: member.uncertainty_us,
        deliveries: blocks.iter().map(|it| describe_delivery(member, it.0, it.1)).collect(),
        signed_content: hex::encode(&member.signed.content),
        signature: member.signed.signature.signature,
    };
    MemberReport {
        identity: node.identity,
        name: node.name.clone(),
        region: node.region.to_ascii_lowercase(),
        address: address.clone(),
        status,
        error: result.as_ref().err().map(ToString::to_string),
        answer: result.as_ref().ok().map(describe_answer),
    }
}

fn describe_delivery(member: &TimedSummary, block: &RecentBlock, start: Interval) -> Delivery {
    let get_offset_us =
        |time| Interval::from_claim(member, time).estimate as i64 - start.estimate as i64;
    let get_duration_us = |time| get_offset_us(time).max(0) as u64;
    let Some(claim) = find_claim(member, block) else {
        let is_unknown = has_lost_timeline(member, block, start);
        // A later first timeline does not show that this one has expired, so that is not unknown.
        let cause = match member.summary.first_height {
            _ if is_unknown => "restart",
            Some(first_height) if first_height > block.id.height => "no_record",
            _ => "announcement",
        };
        return Delivery { cause: Some(cause.to_owned()), is_unknown, ..Delivery::default() };
    };
    let first_cause = if has_restarted(member, start) { "restart" } else { "announcement" };
    let first_wait = (first_cause, get_duration_us(claim.announced_at));
    let waits = claim.waits.iter().map(|wait| (wait.cause.as_str(), wait.duration_us));
    // The time that the host withholds also appears as a wait for the event loop or the announcement.
    let wait = (waits.chain([first_wait])).filter(|(_, wait_us)| *wait_us > 0).max_by_key(
        |(cause, us)| us.saturating_mul(if HOST_CAUSES.contains(cause) { 2 } else { 1 }),
    );
    Delivery {
        announced_us: Some(get_offset_us(claim.announced_at)),
        completed_us: claim.completed_at.map(get_duration_us),
        cause: wait.map(|(cause, _)| sanitize_text(cause)),
        cause_us: wait.map(|(_, wait_us)| wait_us),
        estimate_mbit: Some(claim.estimate_mbit).filter(|mbit| *mbit > 0),
        is_published_here: claim.is_published_here,
        first_copy_sent_us: claim.first_copy_sent_at.map(get_duration_us),
        is_unknown: false,
    }
}

fn list_regions(survey: &Survey, members: &[MemberReport]) -> Vec<RegionReport> {
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    members.iter().for_each(|member| regions.entry(&member.region).or_default().push(member));
    let describe_region = |(region, members): (&String, Vec<&MemberReport>)| {
        let mut times_us: Vec<_> = (members.iter())
            .flat_map(|it| {
                (0..survey.blocks.len()).filter_map(|index| it.find_completion_us(index))
            })
            .collect();
        times_us.sort_unstable();
        let answers = members.iter().filter_map(|member| member.answer.as_ref());
        let unknown_count =
            answers.flat_map(|it| &it.deliveries).filter(|it| it.is_unknown).count();
        let sample_count = members.len() * survey.blocks.len() - unknown_count;
        RegionReport {
            region: region.clone(),
            member_count: members.len(),
            answered_count: members.iter().filter(|member| member.answer.is_some()).count(),
            median_us: times_us.get(sample_count / 2).copied(),
            unknown_count,
            on_time_count: times_us.partition_point(|time_us| *time_us <= survey.deadline_us),
        }
    };
    regions.into_iter().map(describe_region).collect()
}

fn list_accusations(survey: &Survey) -> Vec<AccusationReport> {
    let mut accusers = BTreeMap::<_, BTreeSet<_>>::new();
    for member in iter_summaries(survey) {
        for accusation in member.summary.accusations.iter().take(ACCUSATIONS_MAX) {
            let key = (accusation.offender, sanitize_text(&accusation.kind));
            accusers.entry(key).or_default().insert(member.signed.signature.signer);
        }
    }
    let mut accusations: Vec<_> = (accusers.into_iter())
        .map(|((offender, kind), it)| AccusationReport {
            offender,
            kind,
            accusers: Vec::from_iter(it),
        })
        .collect();
    accusations.sort_by_key(|accusation| Reverse(accusation.accusers.len()));
    accusations
}

/// Keeps only what a release or a cause consists of, so that `text` is inert in any output.
fn sanitize_text(text: &str) -> String {
    let is_allowed = |it: char| it.is_ascii_alphanumeric() || " ._+-()".contains(it);
    text.chars()
        .take(CLAIMED_TEXT_LEN_MAX)
        .map(|it| if is_allowed(it) { it } else { '?' })
        .collect()
}
