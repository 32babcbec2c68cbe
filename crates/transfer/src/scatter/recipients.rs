//! The peers that get the chunks of one witness, and report what has spread.
//!
//! They are drawn at random for each witness, and their count does not depend on the roster. One whose
//! chunks do not spread is replaced by a standby peer. If many fail, the strategy dials further nodes.

use std::collections::{BTreeSet, VecDeque};

use rand::Rng;
use witness_link::{INBOUND, Link};
use witness_primitives::{PeerKey, PeerMap, SECOND_US, Timestamp};

use super::history::RecipientHistory;
use super::{CONFIRMATION_COUNT, ScatterContext, is_target};
use crate::availability::Exchange;

/// The recipients of a large witness. Fewer would need too much of their uplinks for pushes.
pub const RECIPIENT_COUNT_MAX: usize = 48;
/// Half of them may fail, and the others still show which chunks have spread.
const RECIPIENT_COUNT_MIN: usize = 24;
/// Each recipient costs the origin its offers, so a small witness has one for this many chunks.
const CHUNKS_PER_RECIPIENT: usize = 8;
/// Once this many recipients have failed or stalled, the standby peers may have too.
pub(super) const MASS_FAILURE_COUNT: usize = 16;
/// The origin's own queue lengthens each round trip of TCP. A chunk may wait this many for a congestion window.
const BACKLOG_ROUND_TRIPS: u64 = 2;
/// A peer that has failed is drawn last for this many deadlines.
const FAILURE_MEMORY_DEADLINES: u64 = 20;
/// A running peer sends some frame within this time.
const SILENCE_US: u64 = SECOND_US;
/// The weight of a new sample in a peer's delay.
const SAMPLE_WEIGHT: f64 = 0.4;
/// This many delays show what is common to all recipients, such as the origin's own queue.
const DELAY_SAMPLE_COUNT: usize = 8;

/// A chunk that was given to a peer and is not known to have spread.
#[derive(Clone, Copy, Debug)]
pub(super) struct Assignment {
    pub index: u32,
    pub sent_at: Timestamp,
    /// `Recipients::paused_us` at `sent_at`.
    paused_us: u64,
    /// The chunk has spread at this holder count.
    pub holder_count: u16,
    /// The recipient was asked to push the chunk on.
    pub needs_push: bool,
    acknowledged_at: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Working,
    /// A standby peer that replaced a failed one at this time. None of its chunks has spread yet.
    Unproven(Timestamp),
    /// It stays a recipient only until another peer can replace it.
    Failed,
}

#[derive(Debug)]
pub(super) struct Recipient {
    pub assignments: VecDeque<Assignment>,
    /// It is silent, or its acknowledgement is overdue, so a chunk for it would take the uplink from the others.
    pub is_suspended: bool,
    /// It has stopped sending offers while it owes an acknowledgement. A backlog in the origin's own
    /// host delays acknowledgements, but not the offers of other chunks.
    is_silent: bool,
    /// A chunk that it has acknowledged has not spread in time.
    is_withholding: bool,
    /// One of its chunks has spread.
    has_forwarded: bool,
    /// It has sent `Withdraw` since the previous round.
    has_withdrawn: bool,
    state: State,
}

impl Recipient {
    /// Returns true if it is a replacement whose first chunk has yet to spread. It may have failed
    /// together with its predecessor.
    pub fn awaits_proof(&self) -> bool {
        matches!(self.state, State::Unproven(_)) && !self.assignments.is_empty()
    }

    /// Returns true if it has not failed yet, but probably will. Unlike a failure, that can end.
    fn is_stalled(&self) -> bool {
        self.state != State::Failed && (self.is_silent || self.is_withholding)
    }

    pub fn is_working(&self) -> bool {
        self.state == State::Working
    }

    /// Returns true if it became a replacement before `time`, and has sent nothing since.
    pub fn is_unheard(&self, time: Timestamp, link: &Link) -> bool {
        matches!(self.state, State::Unproven(added_at)
            if added_at <= time && link.get_heard_time() < added_at)
    }
}

/// Returns how much longer `link` counts as new. Its peer may have just started, with all its
/// connections in slow start.
pub(super) fn get_startup_us(now: Timestamp, link: &Link, context: &ScatterContext) -> u64 {
    match link.get_policy().is_extra_target {
        true => 0,
        false => (link.get_open_time() + context.timing.deadline_us).saturating_sub(now),
    }
}

/// The latest delays of all recipients, beyond their round trips.
#[derive(Debug, Default)]
struct RecentDelays(VecDeque<u64>);

impl RecentDelays {
    fn add_delay(&mut self, delay_us: u64) {
        self.0.push_front(delay_us);
        self.0.truncate(DELAY_SAMPLE_COUNT);
    }

    fn find_median_us(&self) -> Option<u64> {
        let mut delays_us = Vec::from_iter(self.0.iter().copied());
        delays_us.sort_unstable();
        delays_us.get(delays_us.len() / 2).copied()
    }

    fn find_lowest_us(&self) -> Option<u64> {
        self.0.iter().copied().min()
    }
}

/// One recipient that can be sent chunks.
#[derive(Clone, Copy)]
pub(super) struct Target<'a> {
    pub peer: PeerKey,
    pub recipient: &'a Recipient,
    pub link: &'a Link,
    pub exchange: &'a Exchange,
}

#[derive(Debug)]
pub(super) struct Recipients {
    members: PeerMap<Recipient>,
    /// `None` if every peer is a recipient, and none fails.
    count_max: Option<usize>,
    /// How often each chunk has been sent.
    send_counts: Vec<u16>,
    /// The former members.
    replaced_peers: BTreeSet<PeerKey>,
    failure_count: usize,
    /// A peer has claimed every chunk before that was possible.
    has_false_claim: bool,
    /// When further connections were first and last requested.
    dial_times: Option<(Timestamp, Timestamp)>,
    acknowledgement_delays: RecentDelays,
    spread_delays: RecentDelays,
    /// The latest `sent_at` of an acknowledged chunk. The origin's own link has drained up to then.
    drained_at: Timestamp,
    /// The total time in which this node did not run. It does not count against a recipient.
    paused_us: u64,
    updated_at: Timestamp,
}

impl Recipients {
    /// With `includes_all`, every target is a recipient. Most hold a witness that is published again.
    pub fn new(now: Timestamp, chunk_count: u32, includes_all: bool) -> Self {
        let count = (chunk_count as usize / CHUNKS_PER_RECIPIENT)
            .clamp(RECIPIENT_COUNT_MIN, RECIPIENT_COUNT_MAX);
        Self {
            members: PeerMap::new(),
            count_max: (!includes_all).then_some(count),
            send_counts: vec![0; chunk_count as usize],
            replaced_peers: BTreeSet::new(),
            failure_count: 0,
            has_false_claim: false,
            dial_times: None,
            acknowledgement_delays: RecentDelays::default(),
            spread_delays: RecentDelays::default(),
            drained_at: 0,
            paused_us: 0,
            updated_at: now,
        }
    }

    pub fn contains_peer(&self, peer: PeerKey) -> bool {
        self.members.contains_key(peer)
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        let recipient = self.members.remove(peer);
        self.failure_count += usize::from(recipient.is_some_and(|it| it.state != State::Failed));
        self.replaced_peers.remove(&peer);
    }

    pub fn record_withdrawal(&mut self, peer: PeerKey) {
        self.members.get_mut(peer).into_iter().for_each(|it| it.has_withdrawn = true);
    }

    pub fn find_target<'a>(
        &'a self,
        peer: PeerKey,
        context: &ScatterContext<'a>,
    ) -> Option<Target<'a>> {
        let (recipient, link) = (self.members.get(peer)?, &context.links[peer]);
        let exchange = context.availability.find_exchange(peer)?;
        (is_target(link) && !exchange.is_excluded() && !context.queue.has_excess_chunks(peer))
            .then_some(Target { peer, recipient, link, exchange })
    }

    pub fn list_targets<'a>(
        &'a self,
        context: &ScatterContext<'a>,
    ) -> impl Iterator<Item = Target<'a>> {
        self.members.keys().filter_map(|peer| self.find_target(peer, context))
    }

    /// Iterates over the targets that are not suspended.
    pub fn list_usable<'a>(
        &'a self,
        context: &ScatterContext<'a>,
    ) -> impl Iterator<Item = Target<'a>> {
        self.list_targets(context).filter(|target| !target.recipient.is_suspended)
    }

    pub fn list_members(&self) -> impl Iterator<Item = (PeerKey, &Recipient)> {
        self.members.iter()
    }

    pub fn get_drained_time(&self) -> Timestamp {
        self.drained_at
    }

    /// Returns the queueing delay of the origin's own link.
    pub fn get_queue_us(&self) -> u64 {
        self.acknowledgement_delays.find_lowest_us().unwrap_or(0)
    }

    /// Returns true if `link` was dialed for this witness.
    fn is_dialed(&self, link: &Link) -> bool {
        link.get_policy().is_extra_target
            && self.dial_times.is_some_and(|(first_at, _)| link.get_open_time() > first_at)
    }

    /// Returns true while the offers may all be false, and those of further peers are awaited.
    pub fn awaits_other_offers(&self, now: Timestamp, context: &ScatterContext) -> bool {
        self.has_false_claim
            && self.failure_count >= MASS_FAILURE_COUNT
            && self.dial_times.is_some_and(|(it, _)| now < it + context.timing.get_stall_us())
    }

    pub fn add_assignment(
        &mut self,
        now: Timestamp,
        (peer, index): (PeerKey, u32),
        needs_push: bool,
        context: &ScatterContext,
    ) {
        let lacking = self.list_targets(context).filter(|it| !it.exchange.has_chunk(index));
        let added_count = lacking.take(CONFIRMATION_COUNT).count() as u16;
        let send_count = &mut self.send_counts[index as usize];
        *send_count = send_count.saturating_add(1);
        self.members[peer].assignments.push_back(Assignment {
            index,
            sent_at: now,
            paused_us: self.paused_us,
            holder_count: context.availability.get_holder_count(index) + added_count,
            needs_push,
            acknowledged_at: None,
        });
    }

    /// Takes new offers of `peer`, which acknowledge the chunks that it was given.
    pub fn record_offers(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        exchange: &Exchange,
        link: &Link,
    ) {
        let Some(recipient) = self.members.get_mut(peer) else { return };
        for assignment in &mut recipient.assignments {
            if assignment.acknowledged_at.is_none() && exchange.has_chunk(assignment.index) {
                assignment.acknowledged_at = Some(now);
                self.drained_at = self.drained_at.max(assignment.sent_at);
                let delay_us = (now - assignment.sent_at).saturating_sub(link.get_rtt_us());
                self.acknowledgement_delays.add_delay(delay_us);
            }
        }
    }

    /// Ends the assignments that have spread, and finds the members that have failed or are overdue.
    /// No peer can have had every chunk before `first_pass_end`.
    pub fn update_members(
        &mut self,
        now: Timestamp,
        first_pass_end: Timestamp,
        context: &ScatterContext,
        history: &mut RecipientHistory,
    ) {
        let ScatterContext { availability, links, timing, .. } = *context;
        let elapsed_us = now - std::mem::replace(&mut self.updated_at, now);
        self.paused_us += elapsed_us.saturating_sub(timing.queue_us / 2);
        let margin_us = context.get_margin_us();
        let usual_us = self.spread_delays.find_median_us().unwrap_or(margin_us);
        let timeout_us = (margin_us + usual_us) * 3 / 2;
        // After many false claims, only a new connection that has forwarded a chunk is believed.
        let doubted_before = (self.dial_times.map(|(first_at, _)| first_at))
            .filter(|_| self.has_false_claim && self.failure_count >= MASS_FAILURE_COUNT);
        let mut doubted_peers = Vec::new();
        let backlog_us = BACKLOG_ROUND_TRIPS * self.get_queue_us();
        let empty_exchange = Exchange::default();
        let majority_count = self.members.len() / 2;
        for (peer, recipient) in &mut self.members {
            let (link, record) = (&links[peer], history.get_record(peer));
            let exchange = availability.find_exchange(peer).unwrap_or(&empty_exchange);
            let get_age_us = |it: &Assignment| (now - it.sent_at).saturating_sub(link.get_rtt_us());
            let has_spread = |it: &mut Assignment| {
                let holder_count = availability.get_holder_count(it.index);
                // The holders that have the chunk from this node's own repeats show no forwarding.
                let send_count = usize::from(self.send_counts[it.index as usize]);
                let count_min = (send_count + CONFIRMATION_COUNT - 1).min(majority_count);
                exchange.has_chunk(it.index)
                    && holder_count >= it.holder_count
                    && usize::from(holder_count) >= count_min
            };
            let get_pause_us = |it: &Assignment| self.paused_us - it.paused_us;
            let unacknowledged =
                recipient.assignments.iter().find(|it| !exchange.has_chunk(it.index));
            // A peer offers nothing until the commitment is on its disk.
            recipient.is_silent = exchange.get_offered_count() > 0
                && unacknowledged.is_some_and(|it| {
                    let received_at = link.get_heard_time() + link.get_queue_delay_us(INBOUND);
                    let expected_at = received_at.max(it.sent_at + link.get_rtt_us());
                    now > expected_at + margin_us + get_pause_us(it)
                });
            while let Some(assignment) = recipient.assignments.pop_front_if(has_spread) {
                let age_us = get_age_us(&assignment).min(timing.deadline_us);
                record.delay_us += (age_us as f64 - record.delay_us) * SAMPLE_WEIGHT;
                // If only new recipients could confirm the chunk, `age_us` is the length of the outage.
                if assignment.needs_push && !recipient.is_silent {
                    self.spread_delays.add_delay(age_us);
                    (recipient.state, recipient.has_forwarded) = (State::Working, true);
                }
            }
            // `timeout_us` is no limit for this: while most recipients trickle, it follows their delays.
            recipient.is_withholding = recipient.assignments.iter().any(|it| {
                let is_overdue = |time| now > time + 2 * margin_us + get_pause_us(it);
                it.needs_push
                    && it.acknowledged_at.is_some_and(is_overdue)
                    && availability.get_holder_count(it.index) < it.holder_count
            });
            let timeout_us = timeout_us + if recipient.is_silent { 0 } else { backlog_us };
            let is_late = (recipient.assignments.front())
                .is_some_and(|it| it.needs_push && get_age_us(it) > timeout_us + get_pause_us(it));
            let is_false_claim = (exchange.get_completion_time())
                .is_some_and(|it| it < first_pass_end.saturating_add(link.get_rtt_us() * 3 / 4));
            let is_doubted = exchange.is_complete()
                && doubted_before
                    .is_some_and(|it| link.get_open_time() < it || !recipient.has_forwarded);
            // Its claim must not count, even if no other peer can replace it.
            doubted_peers.extend(is_doubted.then_some(peer));
            let is_unheard =
                recipient.is_unheard(now.saturating_sub(link.get_rtt_us() + timeout_us), link);
            let has_failed = std::mem::take(&mut recipient.has_withdrawn)
                || is_late
                || is_unheard
                || is_false_claim
                || exchange.is_excluded();
            if (has_failed || is_doubted)
                && recipient.state != State::Failed
                && self.count_max.is_some()
            {
                recipient.state = State::Failed;
                record.failed_at = has_failed.then_some(now).or(record.failed_at);
                self.has_false_claim |= is_false_claim;
                self.failure_count += 1;
            }
        }
        doubted_peers.into_iter().for_each(|peer| self.retire_member(peer));
        self.suspend_overdue(now, context);
    }

    fn retire_member(&mut self, peer: PeerKey) {
        self.members.remove(peer);
        self.replaced_peers.insert(peer);
    }

    /// If the overdue targets are the majority, the origin's own link may be the cause, so only the
    /// time until `drained_at` counts.
    fn suspend_overdue(&mut self, now: Timestamp, context: &ScatterContext) {
        let get_due_time = |Target { peer, recipient, link, exchange }| {
            let unacknowledged =
                recipient.assignments.iter().find(|it| !exchange.has_chunk(it.index));
            let timeout_us = link.get_rtt_us() + 2 * context.get_margin_us();
            (peer, unacknowledged.map_or(Timestamp::MAX, |it| it.sent_at + timeout_us))
        };
        let incomplete = self.list_targets(context).filter(|it| !it.exchange.is_complete());
        let due_times: Vec<_> = incomplete.map(get_due_time).collect();
        let overdue_count = due_times.iter().filter(|(_, due_at)| now > *due_at).count();
        let time = if 2 * overdue_count <= due_times.len() { now } else { self.drained_at };
        self.members.values_mut().for_each(|recipient| recipient.is_suspended = false);
        for (peer, due_at) in due_times {
            self.members[peer].is_suspended = time > due_at || self.members[peer].is_silent;
        }
    }

    /// Counts the members that have not failed, and those of them that are neither unproven nor stalled.
    fn count_members(&self, context: &ScatterContext) -> (usize, usize) {
        let members = self.members.iter().filter(|(peer, _)| is_target(&context.links[*peer]));
        members.fold((0, 0), |(count, working_count), (_, it)| {
            (
                count + usize::from(it.state != State::Failed),
                working_count + usize::from(it.is_working() && !it.is_stalled()),
            )
        })
    }

    /// Draws members until there are `count_max`, in place of the failed ones. Returns the new ones.
    pub fn draw_members(
        &mut self,
        now: Timestamp,
        context: &ScatterContext,
        history: &mut RecipientHistory,
    ) -> Vec<PeerKey> {
        let count_max = self.count_max.unwrap_or(usize::MAX);
        let (mut count, mut working_count) = self.count_members(context);
        if count >= count_max && (working_count >= count_max || self.dial_times.is_none()) {
            return Vec::new();
        }
        let deadline_us = context.timing.deadline_us;
        let mut candidates = Vec::new();
        for (peer, link) in context.links.list_links() {
            let is_tried = self.contains_peer(peer) || self.replaced_peers.contains(&peer);
            // The first reports of a new connection bring its push credit.
            let is_pending = self.is_dialed(link) && link.get_measured_rtt_us().is_none();
            if !link.get_policy().is_scatter_target || is_tried || is_pending {
                continue;
            }
            let is_unusable = !is_target(link)
                || !link.is_in_good_standing()
                || now > link.get_heard_time() + link.get_rtt_us() + SILENCE_US;
            let failed_at = history.get_record(peer).failed_at;
            let is_impaired = failed_at
                .is_some_and(|it| now < it + FAILURE_MEMORY_DEADLINES * deadline_us)
                || get_startup_us(now, link, context) > 0
                || !link.has_forwarding_credit();
            // A peer can lower its own rank, and cannot raise it by dialing this node.
            let is_slow = link.get_policy().excess_chunk_us > 0;
            let rank = (is_unusable, link.get_policy().is_unsolicited, is_impaired, is_slow);
            candidates.push((rank, history.random.random::<u64>(), peer));
        }
        candidates.sort_unstable();
        let mut added_peers = Vec::new();
        for (.., peer) in candidates {
            let link = &context.links[peer];
            // A new connection does not wait until the standby peers have failed too.
            let is_dialed = self.is_dialed(link);
            if count >= count_max && (working_count >= count_max || !is_dialed) {
                continue;
            }
            let is_working = self.failure_count == 0 || is_dialed;
            let state = if is_working { State::Working } else { State::Unproven(now) };
            let recipient = Recipient {
                assignments: VecDeque::new(),
                is_suspended: false,
                is_silent: false,
                is_withholding: false,
                has_forwarded: false,
                has_withdrawn: false,
                state,
            };
            self.members.insert(peer, recipient);
            count += usize::from(is_target(link));
            working_count += usize::from(is_target(link) && is_working);
            added_peers.push(peer);
        }
        added_peers
    }

    /// Removes the failed members that are beyond `count_max`.
    pub fn remove_replaced(&mut self) {
        let excess_count = self.members.len().saturating_sub(self.count_max.unwrap_or(usize::MAX));
        let failed = self.members.iter().filter(|(_, it)| it.state == State::Failed);
        for peer in failed.take(excess_count).map(|(peer, _)| peer).collect::<Vec<_>>() {
            self.retire_member(peer);
        }
    }

    /// Returns true if the strategy should now dial further nodes.
    pub fn take_dial_request(&mut self, now: Timestamp, context: &ScatterContext) -> bool {
        let Some(count_max) = self.count_max else { return false };
        let (count, working_count) = self.count_members(context);
        let is_due = match self.dial_times {
            None => {
                let stalled_count = self.members.values().filter(|it| it.is_stalled()).count();
                self.failure_count + stalled_count >= MASS_FAILURE_COUNT
                    || 2 * count.saturating_sub(stalled_count) < count_max
            }
            // After a mass failure, the standby peers that replace the members have probably failed too.
            Some((_, last_at)) => {
                now > last_at + context.timing.deadline_us / 4 && 2 * working_count < count_max
            }
        };
        if is_due {
            self.dial_times.get_or_insert((now, now)).1 = now;
        }
        is_due
    }
}
