//! Which chunks an origin sends again: those that its recipients' offers show to be missing.

use witness_primitives::Timestamp;
use witness_wire::{ChunkSet, iterate_word};

use super::recipients::{Recipients, Target};
use super::{CANDIDATES_MAX, REPEAT_SHARE_MAX, ScatterContext};

/// Among the chunks to repeat, each send that the offers cannot show yet counts as this part of the peers.
const SHARE_PER_SEND: f64 = 0.15;
/// A peer with a smaller part of the upper quartile's chunks is behind.
const PROGRESS_SHARE_MIN: f64 = 0.9;
/// Each queued copy of a chunk doubles the time until its next repeat, at most this many times.
const BACKOFF_STEPS_MAX: u32 = 5;

#[derive(Clone, Copy, Debug, Default)]
struct ChunkRecord {
    sent_at: Timestamp,
    /// The latest sends, whose effect the offers cannot show before `settled_at`.
    open_send_count: u8,
    settled_at: Timestamp,
    /// When the first recipient's own offer was due. `None` until the chunk may be repeated.
    acknowledged_at: Option<Timestamp>,
}

impl ChunkRecord {
    fn count_open_sends(&self, now: Timestamp) -> u8 {
        if now < self.settled_at { self.open_send_count } else { 0 }
    }
}

/// Why a chunk is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    /// It has not spread at all, so its recipient must push it on.
    Lost,
    /// A quorum has long lacked it, so the others' offers may be false, and its recipient pushes it on.
    /// The quorum may also be slow or lie, so only an idle uplink sends it, and no recipient fails for it.
    Absent,
    /// It has spread, and is missing only around its recipient.
    Local,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Repeat {
    pub index: u32,
    pub need: Need,
}

#[derive(Debug)]
pub(super) struct Repeats {
    chunks: Vec<ChunkRecord>,
    /// The chunks that may be repeated, the most urgent first.
    candidates: Vec<Repeat>,
    /// The chunks with `Need::Absent`, the least recently sent first. It has no limit, because the
    /// chunks that liars deny must not displace those that honest peers lack.
    absent_indexes: Vec<u32>,
    /// A peer that offers fewer chunks is behind.
    offered_count_min: f64,
}

impl Repeats {
    pub fn new(chunk_count: u32) -> Self {
        let chunks = vec![ChunkRecord::default(); chunk_count as usize];
        Self { chunks, candidates: Vec::new(), absent_indexes: Vec::new(), offered_count_min: 0.0 }
    }

    /// Lets chunk `index` be repeated if the offers that are due at `acknowledged_at` lack it.
    pub fn allow_repeat(&mut self, index: u32, acknowledged_at: Timestamp) {
        self.chunks[index as usize].acknowledged_at.get_or_insert(acknowledged_at);
    }

    /// Notes that the origin's plan for a fixed mesh has sent chunk `index`.
    pub fn record_planned_send(&mut self, now: Timestamp, index: u32) {
        let chunk = &mut self.chunks[index as usize];
        (chunk.sent_at, chunk.acknowledged_at) = (now, Some(now));
    }

    pub fn record_send(
        &mut self,
        now: Timestamp,
        index: u32,
        rtt_us: u64,
        context: &ScatterContext,
    ) {
        self.candidates.retain(|other| other.index != index);
        self.absent_indexes.retain(|other| *other != index);
        self.allow_repeat(index, now + rtt_us);
        let chunk = &mut self.chunks[index as usize];
        chunk.open_send_count = chunk.count_open_sends(now).saturating_add(1);
        (chunk.sent_at, chunk.settled_at) = (now, now + rtt_us + 2 * context.get_margin_us());
    }

    /// Returns true if a chunk may be repeated. Unless `is_uplink_idle`, only a lost one may.
    pub fn has_candidate(&self, is_uplink_idle: bool) -> bool {
        self.candidates.iter().any(|repeat| is_uplink_idle || repeat.need == Need::Lost)
            || (is_uplink_idle && !self.absent_indexes.is_empty())
    }

    /// A peer that is far behind the others has enough to request, or is excluded by them.
    /// While chunks are absent, the others' lead may be false.
    pub fn is_behind(&self, target: &Target) -> bool {
        self.absent_indexes.is_empty()
            && f64::from(target.exchange.get_offered_count()) < self.offered_count_min
    }

    /// Iterates over the candidates that `target` lacks, although its offers would show them by now.
    pub fn list_overdue(
        &self,
        now: Timestamp,
        target: &Target,
        is_uplink_idle: bool,
        context: &ScatterContext,
    ) -> impl Iterator<Item = Repeat> {
        let (link, margin_us) = (target.link, context.get_margin_us());
        let reported_at = get_report_time(now, target, context);
        let takes_any_chunk = is_uplink_idle && !self.is_behind(target);
        let has_backlog = link.get_backlog_us(now) >= context.timing.queue_us;
        let absent = self.absent_indexes.iter().map(|&index| Repeat { index, need: Need::Absent });
        // The rank would have a chunk sent again while its repeat spreads, and others have had none.
        let lost_count = self.candidates.iter().take_while(|it| it.need == Need::Lost).count();
        let (lost, others) = self.candidates.split_at(lost_count);
        lost.iter().copied().chain(absent).chain(others.iter().copied()).filter(
            move |&Repeat { index, need }| {
                let is_accepted = match need {
                    Need::Lost => true,
                    Need::Absent => is_uplink_idle,
                    Need::Local => takes_any_chunk,
                };
                let acknowledged_at = self.chunks[index as usize].acknowledged_at.unwrap_or(now);
                !has_backlog
                    && is_accepted
                    && acknowledged_at + margin_us + link.get_rtt_us() < reported_at
                    && context.is_lacking(target.peer, target.exchange, index)
            },
        )
    }

    /// Lists the chunks that many peers lack, the rarest and least repeated first.
    pub fn update_candidates(
        &mut self,
        now: Timestamp,
        recipients: &Recipients,
        context: &ScatterContext,
    ) {
        let availability = context.availability;
        let absent = self.update_absent_chunks(now, recipients, context);
        let peer_count = availability.list_reporters().count() as f64;
        let get_share = |index: u32| f64::from(availability.get_holder_count(index)) / peer_count;
        // A chunk that waits in this node's own link is not lost, and a repeat would lengthen the queue.
        let offer_us = context.timing.offer_us;
        let interval_us = offer_us.max(2 * recipients.get_queue_us().saturating_sub(offer_us));
        let queued_counts = count_queued_copies(recipients, context);
        let is_candidate = |&(index, chunk): &(u32, &ChunkRecord)| {
            let backoff_us = offer_us << queued_counts[index as usize].min(BACKOFF_STEPS_MAX);
            now > chunk.sent_at + interval_us.max(backoff_us)
                && chunk.acknowledged_at.is_some_and(|it| now > it + context.get_margin_us())
                && get_share(index) <= REPEAT_SHARE_MAX
        };
        let get_rank = |(index, chunk): (u32, &ChunkRecord)| {
            (get_share(index) + SHARE_PER_SEND * f64::from(chunk.count_open_sends(now)), index)
        };
        let mut ranked: Vec<_> =
            (0..).zip(&self.chunks).filter(is_candidate).map(get_rank).collect();
        ranked.sort_by(|first, second| first.0.total_cmp(&second.0));
        self.candidates.clear();
        if ranked.is_empty() {
            return;
        }
        let assignments = recipients.list_members().flat_map(|(_, it)| &it.assignments);
        // An optional repeat may never be confirmed, so it must not make its chunk a lost one.
        let unconfirmed: ChunkSet = assignments
            .filter(|it| it.needs_push && availability.get_holder_count(it.index) < it.holder_count)
            .map(|it| it.index)
            .collect();
        let (needed, holder_count_min) =
            (context.list_needed_chunks(recipients), context.compute_holder_count_min());
        let build_repeat = |index| {
            let is_lost = availability.get_holder_count(index) < holder_count_min
                || unconfirmed.contains(index);
            let need = match (is_lost, absent.contains(index)) {
                (true, _) => Need::Lost,
                (false, true) => Need::Absent,
                (false, false) => Need::Local,
            };
            Repeat { index, need }
        };
        let indexes = ranked.into_iter().map(|(_, index)| index).filter(|it| needed.contains(*it));
        self.candidates.extend(indexes.take(CANDIDATES_MAX).map(build_repeat));
        self.offered_count_min = compute_offered_count_min(recipients, context);
    }

    /// Updates `absent_indexes`, and returns them together with those that were sent too recently.
    fn update_absent_chunks(
        &mut self,
        now: Timestamp,
        recipients: &Recipients,
        context: &ScatterContext,
    ) -> ChunkSet {
        let timeout_us = (context.timing.deadline_us / 8).max(3 * context.get_margin_us());
        let absent_indexes = list_absent_chunks(recipients, context, |target, index| {
            self.chunks[index as usize].acknowledged_at.is_some_and(|it| {
                it + timeout_us + target.link.get_rtt_us() < get_report_time(now, target, context)
            })
        });
        let absent = absent_indexes.iter().copied().collect();
        self.absent_indexes = absent_indexes;
        let get_send_time = |index: &u32| self.chunks[*index as usize].sent_at;
        self.absent_indexes.retain(|index| now > get_send_time(index) + context.get_margin_us());
        self.absent_indexes.sort_by_key(get_send_time);
        absent
    }
}

/// Returns the time up to which the offers of `target` are known. A peer reports each new chunk to an
/// origin, so its silence is a report too, unless its offers may be waiting in this node's downlink.
fn get_report_time(now: Timestamp, target: &Target, context: &ScatterContext) -> Timestamp {
    let silent_at =
        now.saturating_sub(context.get_margin_us()).min(context.links.get_reply_clock());
    target.link.get_heard_time().max(silent_at)
}

/// Lists the chunks that a quorum of responsive targets lack although `is_overdue`, whatever the others
/// claim. A target that has declared itself slow or starved is expected to lag.
pub(super) fn list_absent_chunks(
    recipients: &Recipients,
    context: &ScatterContext,
    is_overdue: impl Fn(&Target, u32) -> bool,
) -> Vec<u32> {
    let chunk_count = context.availability.get_chunk_count();
    let is_counted = |it: &Target| {
        (1..chunk_count).contains(&it.exchange.get_offered_count())
            && !it.recipient.is_unheard(Timestamp::MAX, it.link)
            && it.link.has_forwarding_credit()
            && it.link.get_policy().excess_chunk_us == 0
    };
    let mut lacking_counts = vec![0; chunk_count as usize];
    for target in recipients.list_usable(context).filter(is_counted) {
        for word_index in 0..chunk_count.div_ceil(64) as usize {
            let lacking = iterate_word(word_index, context.get_lacking_word(&target, word_index));
            for index in lacking.filter(|it| *it < chunk_count && is_overdue(&target, *it)) {
                lacking_counts[index as usize] += 1;
            }
        }
    }
    let quorum = context.compute_quorum();
    (0..chunk_count).filter(|index| lacking_counts[*index as usize] >= quorum).collect()
}

/// Returns the count of offered chunks below which a target is behind. Up to half may be faulty.
fn compute_offered_count_min(recipients: &Recipients, context: &ScatterContext) -> f64 {
    let incomplete = recipients.list_targets(context).filter(|it| !it.exchange.is_complete());
    let mut counts: Vec<_> = incomplete.map(|it| it.exchange.get_offered_count()).collect();
    counts.sort_unstable();
    PROGRESS_SHARE_MIN * f64::from(counts.get(counts.len() * 3 / 4).copied().unwrap_or(0))
}

/// Counts for each chunk the copies that may still wait in the origin's own link. A recipient
/// that has offered nothing is more likely to have failed.
fn count_queued_copies(recipients: &Recipients, context: &ScatterContext) -> Vec<u32> {
    let mut counts = vec![0; context.availability.get_chunk_count() as usize];
    for (peer, recipient) in recipients.list_members() {
        if context.availability.find_exchange(peer).is_some_and(|it| it.get_offered_count() > 0) {
            let latest_first = recipient.assignments.iter().rev();
            for assignment in
                latest_first.take_while(|it| it.sent_at > recipients.get_drained_time())
            {
                counts[assignment.index as usize] += 1;
            }
        }
    }
    counts
}
