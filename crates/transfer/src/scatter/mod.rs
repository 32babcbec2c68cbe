//! How a witness enters the network: its origin gives each chunk to one recipient, which pushes it on.
//!
//! The origin's uplink is idle after one copy. It then repeats the chunks that the recipients' offers
//! show to be missing, the rarest first. No peer's claim can make it skip a chunk for the others.
//!
//! Only the offers of recipients count. Most of those may be faulty too, so a *quorum* of an eighth
//! suffices to have a chunk repeated, or to end the scatter. Either takes a limited time.
//!
//! The recipients are scanned once in a round, and never for a chunk or a frame.

mod history;
mod pace;
mod recipients;
mod repeats;
mod turns;

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::PublicKey;
use witness_link::{Link, Links, Timing};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::{ChunkSet, Delivery};

pub(crate) use history::RecipientHistory;
pub(crate) use pace::compute_scatter_rate;
pub use recipients::RECIPIENT_COUNT_MAX;
use recipients::{Recipients, Target};
use repeats::{Need, Repeats, list_absent_chunks};
use turns::{Pass, Turns};

use crate::availability::{Availability, Exchange};
use crate::send_queue::SendQueue;

/// A chunk that a larger part of the peers offers is not repeated.
const REPEAT_SHARE_MAX: f64 = 0.75;
/// The hops from a recipient to the other recipients, as a multiple of `queue_us`.
const SPREAD_QUEUES: f64 = 3.0;
/// A chunk has spread once this many more peers offer it than when it was sent.
const CONFIRMATION_COUNT: usize = 3;
/// A quorum is one in this many recipients.
const QUORUM_DIVISOR: usize = 8;
/// A deadline after the last first copy, offers prolong the scatter only if they add one chunk in this
/// many for each recipient.
const TRICKLE_DIVISOR: usize = 16;
/// The chunks that one selection considers. It bounds the work for each chunk sent.
const CANDIDATES_MAX: usize = 64;

/// What a scatter reads to choose a chunk and a peer.
#[derive(Clone, Copy)]
pub(crate) struct ScatterContext<'a> {
    pub availability: &'a Availability,
    pub queue: &'a SendQueue,
    pub links: &'a Links,
    pub timing: &'a Timing,
}

impl ScatterContext<'_> {
    /// Returns the time that a chunk needs from its recipient to the other recipients.
    fn get_margin_us(&self) -> u64 {
        (SPREAD_QUEUES * self.timing.queue_us as f64) as u64 + self.links.get_loop_delay_us()
    }

    /// Returns the holder count below which a chunk is rare: hardly any peer offers it, besides those
    /// that claim every chunk. While these are at most half, their claims may be false.
    fn compute_holder_count_min(&self) -> u16 {
        let reporters = || self.availability.list_reporters();
        let complete_count = reporters().filter(|it| it.is_complete()).count();
        (complete_count.min(reporters().count() / 2) + CONFIRMATION_COUNT) as u16
    }

    /// Returns the size of a quorum. So many recipients are honest in all but about one draw in 10^5,
    /// even if half of the sample is faulty.
    fn compute_quorum(&self) -> usize {
        let recipient_count = self.availability.list_reporters().count().min(RECIPIENT_COUNT_MAX);
        (recipient_count / QUORUM_DIVISOR).max(CONFIRMATION_COUNT)
    }

    fn is_lacking(&self, peer: PeerKey, exchange: &Exchange, index: u32) -> bool {
        !exchange.has_chunk(index) && !self.queue.is_assigned(peer, index)
    }

    /// Like [`Self::is_lacking`], for 64 chunks. Bits beyond the witness are set.
    fn get_lacking_word(&self, target: &Target, word_index: usize) -> u64 {
        !(target.exchange.get_offered_word(word_index)
            | self.queue.get_assigned_word(target.peer, word_index))
    }

    /// Returns the chunks that a target lacks, unless it is suspended.
    fn list_needed_chunks(&self, recipients: &Recipients) -> ChunkSet {
        let mut needed = ChunkSet::default();
        for target in recipients.list_usable(self) {
            for word_index in 0..self.availability.get_chunk_count().div_ceil(64) as usize {
                needed.insert_word(word_index, self.get_lacking_word(&target, word_index));
            }
        }
        needed
    }
}

/// Returns true if an origin scatters to `link`. Any other peer requests chunks as usual.
pub(crate) fn is_target(link: &Link) -> bool {
    link.get_policy().is_scatter_target && link.has_push_credit() && !link.exchanges_forecasts()
}

/// What [`Scatter::start_round`] asks of its transfer.
pub(crate) struct RecipientChanges {
    pub added_peers: Vec<PeerKey>,
    /// The standby peers may not suffice, so the strategy should dial further nodes.
    pub needs_connections: bool,
}

#[derive(Debug)]
pub(crate) struct Scatter {
    unsent: VecDeque<u32>,
    recipients: Recipients,
    repeats: Repeats,
    /// The turns of this round, built when first needed: for first copies, lost chunks and all repeats.
    turns: [Option<Turns>; 3],
    /// `skip_widespread_chunks` has run in this round.
    has_skipped_widespread: bool,
    /// `repeats` has the candidates of this round.
    has_listed_repeats: bool,
    /// When a chunk was last added or first sent, or recipients last offered new ones. Repeats that
    /// gain no holder do not prolong the scatter.
    active_at: Timestamp,
    /// The most chunks that each recipient has offered. Offers that start over are no activity.
    offered_counts: BTreeMap<PublicKey, u32>,
    /// The growth of `offered_counts` since it last renewed `active_at`.
    new_offer_count: usize,
    /// When `unsent` last became nonempty, or one of its chunks was sent.
    advanced_at: Timestamp,
    /// When a chunk was last sent or repeated.
    sent_at: Option<Timestamp>,
}

impl Scatter {
    /// With `is_repeat`, the witness is published again, and every peer that lacks it is a recipient.
    pub fn new(now: Timestamp, chunk_count: u32, is_repeat: bool) -> Self {
        Self {
            unsent: VecDeque::new(),
            recipients: Recipients::new(now, chunk_count, is_repeat),
            repeats: Repeats::new(chunk_count),
            turns: Default::default(),
            // No recipient is drawn before the first round.
            has_skipped_widespread: true,
            has_listed_repeats: false,
            active_at: now,
            offered_counts: BTreeMap::new(),
            new_offer_count: 0,
            advanced_at: now,
            sent_at: None,
        }
    }

    pub fn has_recipient(&self, peer: PeerKey) -> bool {
        self.recipients.contains_peer(peer)
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.recipients.remove_peer(peer);
    }

    pub fn add_chunk(&mut self, now: Timestamp, index: u32) {
        if self.unsent.is_empty() {
            self.advanced_at = now;
        }
        self.unsent.push_back(index);
        self.active_at = now;
    }

    /// Notes a chunk of another origin's share. It is repeated if it does not spread, because its
    /// other holders may have failed, and no peer requests it from this node.
    pub fn add_foreign_chunk(&mut self, now: Timestamp, index: u32, timing: &Timing) {
        self.repeats.allow_repeat(index, now + timing.deadline_us / 8);
    }

    /// Takes new offers of `peer`, which acknowledge the chunks that it was given.
    pub fn record_offers(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        exchange: &Exchange,
        link: &Link,
    ) {
        if !self.has_recipient(peer) {
            return;
        }
        let offered_count = self.offered_counts.entry(link.get_identity()).or_default();
        self.new_offer_count +=
            exchange.get_offered_count().saturating_sub(*offered_count) as usize;
        *offered_count = exchange.get_offered_count().max(*offered_count);
        self.recipients.record_offers(now, peer, exchange, link);
    }

    /// Takes the `Withdraw` of `peer`. A recipient that has given up the witness has failed.
    pub fn record_withdrawal(&mut self, peer: PeerKey) {
        self.recipients.record_withdrawal(peer);
    }

    /// Counts the new offers as activity, unless they are a trickle.
    fn renew_activity(&mut self, now: Timestamp, context: &ScatterContext) {
        let chunk_count = context.availability.get_chunk_count() as usize;
        let offer_count_min = match now < self.advanced_at + context.timing.deadline_us {
            true => 0,
            false => chunk_count * context.availability.list_reporters().count() / TRICKLE_DIVISOR,
        };
        if self.new_offer_count > offer_count_min {
            (self.active_at, self.new_offer_count) = (now, 0);
        }
    }

    pub fn record_activity(&mut self, now: Timestamp) {
        self.active_at = now;
    }

    pub fn list_unsent(&self) -> impl Iterator<Item = u32> {
        self.unsent.iter().copied()
    }

    /// Notes that the origin's plan for a fixed mesh has sent chunk `index`.
    pub fn record_first_copy(&mut self, now: Timestamp, index: u32) {
        self.unsent.retain(|other| *other != index);
        self.repeats.record_planned_send(now, index);
        (self.active_at, self.advanced_at) = (now, now);
    }

    pub fn count_unsent_chunks(&self) -> u32 {
        self.unsent.len() as u32
    }

    pub fn count_usable_recipients(&self, context: &ScatterContext) -> usize {
        self.recipients.list_usable(context).count()
    }

    pub fn has_unsent_chunks(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Returns true if the scatter takes the uplink before later ones, also with repeats.
    pub fn is_using_uplink(&self, now: Timestamp, timing: &Timing) -> bool {
        self.has_unsent_chunks() || self.sent_at.is_some_and(|it| now < it + timing.queue_us)
    }

    /// Returns true if nothing more can be gained, so that peers should request what they still lack.
    pub fn is_finished(&self, now: Timestamp, context: &ScatterContext) -> bool {
        let ScatterContext { availability, timing, .. } = *context;
        let has_spread = || {
            let completions = availability.list_completions(|_| true);
            let get_elapsed_us = |completed_at: Option<Timestamp>| {
                completed_at.map_or(0, |it| now.saturating_sub(it.max(self.advanced_at)))
            };
            let majority_us = get_elapsed_us(completions.find_majority_time());
            let quorum_us = get_elapsed_us(completions.find_time(context.compute_quorum()));
            // Any recipient can deny chunks, so repeats have time limits, also those for a majority.
            quorum_us > timing.deadline_us * 2 / 3
                || majority_us > timing.deadline_us / 2
                || (majority_us > timing.deadline_us / 8
                    && !self.has_rare_chunk(context)
                    && list_absent_chunks(&self.recipients, context, |_, _| true).is_empty())
        };
        (self.unsent.is_empty()
            && has_spread()
            && !self.recipients.awaits_other_offers(now, context))
            || now > self.active_at + timing.get_stall_us()
    }

    /// Returns true if a target that is not suspended lacks a rare chunk.
    fn has_rare_chunk(&self, context: &ScatterContext) -> bool {
        let (holder_count_min, needed) =
            (context.compute_holder_count_min(), context.list_needed_chunks(&self.recipients));
        (0..context.availability.get_chunk_count()).any(|index| {
            context.availability.get_holder_count(index) < holder_count_min
                && needed.contains(index)
        })
    }

    /// Returns true if chunks are unsent and no peer has recently accepted one.
    pub fn is_blocked(&self, now: Timestamp, timing: &Timing) -> bool {
        self.has_unsent_chunks() && now > self.advanced_at + 2 * timing.queue_us
    }

    /// Replaces the recipients that have failed, and discards the turns of the previous round.
    pub fn start_round(
        &mut self,
        now: Timestamp,
        context: &ScatterContext,
        history: &mut RecipientHistory,
    ) -> RecipientChanges {
        self.renew_activity(now, context);
        let first_pass_end = if self.has_unsent_chunks() { now } else { self.advanced_at };
        self.recipients.update_members(now, first_pass_end, context, history);
        let added_peers = self.recipients.draw_members(now, context, history);
        self.recipients.remove_replaced();
        // Later, the recipients are few because they have finished.
        let needs_connections = now < first_pass_end + context.timing.get_stall_us()
            && self.recipients.take_dial_request(now, context);
        (self.turns, self.has_skipped_widespread, self.has_listed_repeats) = Default::default();
        RecipientChanges { added_peers, needs_connections }
    }

    fn skip_widespread_chunks(&mut self, now: Timestamp, context: &ScatterContext) {
        while let Some(&index) = self.unsent.front()
            && !self.recipients.awaits_other_offers(now, context)
            && self.is_widespread(index, context)
        {
            self.unsent.pop_front();
            self.repeats.allow_repeat(index, now);
        }
    }

    /// Returns true if an unsent chunk needs no first copy. Suspended targets do not count: a chunk
    /// that only they lack would stay unsent, and hold up all repeats.
    fn is_widespread(&self, index: u32, context: &ScatterContext) -> bool {
        if self.recipients.list_targets(context).next().is_none() {
            // Without a target, a chunk counts as sent once every recipient has requested it.
            let exchanges = context.availability.list_exchanges();
            let mut exchanges =
                exchanges.filter(|(_, it)| !it.is_origin() && !it.is_muted()).peekable();
            return exchanges.peek().is_some()
                && exchanges.all(|(peer, exchange)| !context.is_lacking(peer, exchange, index));
        }
        let targets = || self.recipients.list_usable(context);
        let holders = targets().filter(|it| !context.is_lacking(it.peer, it.exchange, index));
        context.availability.get_holder_count(index) > 0
            && holders.count() as f64 > REPEAT_SHARE_MAX * targets().count() as f64
    }

    /// Returns the next chunk and its recipient. `get_chunk` may start a disk read and return `None`.
    /// Unless `is_uplink_idle`, a chunk is repeated only if it has not spread at all.
    pub fn select_chunk<V>(
        &mut self,
        now: Timestamp,
        context: &ScatterContext,
        history: &mut RecipientHistory,
        is_uplink_idle: bool,
        mut get_chunk: impl FnMut(u32) -> Option<V>,
    ) -> Option<(PeerKey, u32, Delivery, V)> {
        if !std::mem::replace(&mut self.has_skipped_widespread, true) {
            self.skip_widespread_chunks(now, context);
        }
        let Self { unsent, recipients, repeats, turns, .. } = self;
        // Optional repeats would delay the chunks that a sentry has yet to receive.
        let is_uplink_idle = is_uplink_idle && context.availability.get_missing_count() == 0;
        let (pass, turns) = if unsent.is_empty() {
            if !std::mem::replace(&mut self.has_listed_repeats, true) {
                repeats.update_candidates(now, recipients, context);
            }
            if !repeats.has_candidate(is_uplink_idle) {
                return None;
            }
            (Pass::Repeats(repeats), &mut turns[1 + usize::from(is_uplink_idle)])
        } else {
            (Pass::First(unsent.len()), &mut turns[0])
        };
        let turns =
            turns.get_or_insert_with(|| Turns::new(now, pass, recipients, context, history));
        let mut blocked_turns = Vec::new();
        // A peer that needs none of the chunks has no further turn in this round.
        let selected = std::iter::from_fn(|| turns.pop_turn()).find_map(|turn| {
            let target = recipients.find_target(turn.peer, context)?;
            if target.link.is_blocked() {
                blocked_turns.push(turn);
                return None;
            }
            let mut load_chunk = |index, need| Some((turn, index, need, get_chunk(index)?));
            match pass {
                Pass::First(_) => (unsent.iter().take(CANDIDATES_MAX))
                    .filter(|index| context.is_lacking(turn.peer, target.exchange, **index))
                    .find_map(|index| load_chunk(*index, Need::Lost)),
                Pass::Repeats(repeats) => {
                    (repeats.list_overdue(now, &target, is_uplink_idle, context))
                        .find_map(|repeat| load_chunk(repeat.index, repeat.need))
                }
            }
        });
        blocked_turns.into_iter().for_each(|turn| turns.restore_turn(turn));
        let (turn, index, need, chunk) = selected?;
        turns.advance_turn(now, turn, context, history);
        if let Some(position) = unsent.iter().position(|other| *other == index) {
            unsent.remove(position);
            (self.advanced_at, self.active_at) = (now, now);
        }
        repeats.record_send(now, index, context.links[turn.peer].get_rtt_us(), context);
        recipients.add_assignment(now, (turn.peer, index), need == Need::Lost, context);
        self.sent_at = Some(now);
        Some((
            turn.peer,
            index,
            if need == Need::Local { Delivery::Push } else { Delivery::Scatter },
            chunk,
        ))
    }
}

#[cfg(test)]
mod tests;
