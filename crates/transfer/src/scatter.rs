//! How a witness enters the network: its origin gives each chunk to one peer, which pushes it on.
//!
//! The origin's uplink is idle after one copy. It then repeats the chunks that its peers' offers show
//! to be missing, the rarest first. No peer's claim can make it skip a chunk for the others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use witness_commitment::PublicKey;
use witness_link::{Link, Links, ServiceClass, Timing};
use witness_primitives::{PeerKey, PeerMap, Timestamp, record_visits};
use witness_wire::Delivery;

use crate::availability::{Availability, Exchange};
use crate::send_queue::SendQueue;

/// The part of a recipient's delay that is forgotten in one deadline.
const DELAY_DECAY: f64 = 0.25;
/// A chunk of a healthy recipient spreads within this multiple of `queue_us`.
const NORMAL_DELAY_QUEUES: f64 = 5.0;
/// A recipient's turn is postponed by this multiple of its excess delay.
const DELAY_WEIGHT: f64 = 5.0;
/// A chunk for a distant peer reaches the last node this part of a round trip later.
const DETOUR_RTT_SHARE: f64 = 0.6;
/// A chunk that a larger part of the peers offers is not repeated.
const REPEAT_SHARE_MAX: f64 = 0.75;
/// Among the chunks to repeat, each send that the offers cannot show yet counts as this part of the peers.
const SHARE_PER_SEND: f64 = 0.15;
/// A peer with a smaller part of the upper quartile's chunks is behind.
const PROGRESS_SHARE_MIN: f64 = 0.9;
/// The hops from a recipient to the origin's other peers, as a multiple of `queue_us`.
const SPREAD_QUEUES: f64 = 3.0;

/// A chunk has spread once this many more peers offer it than when it was sent.
const CONFIRMATION_COUNT: usize = 3;
/// The lowest delay of this many acknowledgements is taken for the queue in the origin's own link.
const ACKNOWLEDGEMENT_SAMPLE_COUNT: usize = 8;
/// Each queued copy of a chunk doubles the time until its next repeat, at most this many times.
const BACKOFF_STEPS_MAX: u32 = 5;
/// The chunks that one selection considers. It bounds the work for each chunk sent.
const CANDIDATES_MAX: usize = 64;
/// A peer's next turn is at most this far ahead in the uplink, so a fast origin keeps to near peers.
const TURN_BYTES_MAX: f64 = (72 * witness_commitment::CHUNK_LEN) as f64;

/// A chunk that was given to a peer and is not known to have spread.
#[derive(Clone, Copy, Debug)]
struct Assignment {
    index: u32,
    sent_at: Timestamp,
    /// The chunk has spread at this holder count.
    holder_count: u16,
    is_acknowledged: bool,
}

/// What the origin remembers of its peers from one witness to the next.
#[derive(Debug, Default)]
pub(crate) struct Recipients {
    /// When each peer last got a chunk, and how long its chunks take to spread beyond the round trip.
    records: PeerMap<(Timestamp, f64)>,
}

impl Recipients {
    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.records.remove(peer);
    }

    /// Lets the delays fade, so that a peer which has recovered is tried again.
    pub fn decay_delays(&mut self, elapsed_us: u64, timing: &Timing) {
        let weight = (elapsed_us as f64 / timing.deadline_us as f64 * DELAY_DECAY).min(1.0);
        self.records.values_mut().for_each(|(_, delay_us)| *delay_us *= 1.0 - weight);
    }

    fn get_record(&mut self, peer: PeerKey) -> &mut (Timestamp, f64) {
        self.records.entry(peer).expect("peer is connected").or_default()
    }
}

/// What a scatter reads to choose a chunk and a peer.
pub(crate) struct ScatterContext<'a> {
    pub availability: &'a Availability,
    pub queue: &'a SendQueue,
    pub links: &'a Links,
    pub timing: &'a Timing,
}

impl ScatterContext<'_> {
    fn list_targets(&self) -> impl Iterator<Item = (PeerKey, &Link, &Exchange)> {
        let exchanges = self
            .availability
            .list_exchanges()
            .map(|(peer, exchange)| (peer, &self.links[peer], exchange));
        exchanges.filter(|(peer, link, exchange)| {
            is_target(link) && !exchange.is_excluded() && !self.queue.has_excess_chunks(*peer)
        })
    }

    /// Returns the count of offered chunks below which a target is behind. Up to half may be faulty.
    fn compute_progress_min(&self) -> f64 {
        let incomplete = self.list_targets().filter(|(_, _, it)| !it.is_complete());
        let mut counts: Vec<_> = incomplete.map(|(_, _, it)| it.get_offered_count()).collect();
        counts.sort_unstable();
        let count = counts.get(counts.len() * 3 / 4).copied().unwrap_or(0);
        PROGRESS_SHARE_MIN * f64::from(count)
    }

    /// Returns the holder count below which a chunk is rare: hardly any peer offers it, besides those
    /// that claim every chunk. While these are at most half, their claims may be false.
    fn compute_holder_count_min(&self) -> u16 {
        let exchanges = || self.availability.list_exchanges();
        let complete_count = exchanges().filter(|(_, it)| it.is_complete()).count();
        (complete_count.min(exchanges().count() / 2) + CONFIRMATION_COUNT) as u16
    }

    /// Returns the duration of the turns that `link` skips after each chunk, so that its pushes take
    /// the same part of its uplink as those of a typical peer.
    fn compute_skipped_us(&self, link: &Link) -> u64 {
        (link.get_policy().excess_chunk_us * self.list_targets().count() as u64)
            .min(self.timing.deadline_us / 2)
    }

    fn is_lacking(&self, peer: PeerKey, exchange: &Exchange, index: u32) -> bool {
        !exchange.has_chunk(index) && !self.queue.is_assigned(peer, index)
    }
}

/// Returns true if an origin scatters to `link`. Any other peer requests chunks as usual.
pub(crate) fn is_target(link: &Link) -> bool {
    link.get_policy().is_scatter_target && link.has_push_credit() && !link.exchanges_forecasts()
}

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

#[derive(Debug)]
pub(crate) struct Scatter {
    unsent: VecDeque<u32>,
    chunks: Vec<ChunkRecord>,
    assignments: PeerMap<VecDeque<Assignment>>,
    /// The chunks that may be repeated, the most urgent first, and when that list was made.
    repeats: (Timestamp, Vec<u32>),
    /// How long the latest acknowledgements took beyond their round trips.
    acknowledgement_delays_us: VecDeque<u64>,
    /// The latest `sent_at` of an acknowledged chunk. The origin's own link has drained up to then.
    drained_at: Timestamp,
    /// When a chunk was last added or sent, or a peer last offered a new one.
    active_at: Timestamp,
    /// The most chunks that each identity has offered. Offers that start over are no activity.
    offered_counts: BTreeMap<PublicKey, u32>,
    /// When `unsent` last became nonempty, or one of its chunks was sent.
    advanced_at: Timestamp,
    /// When a chunk was last sent or repeated.
    sent_at: Option<Timestamp>,
}

impl Scatter {
    pub fn new(now: Timestamp, chunk_count: u32) -> Self {
        Self {
            unsent: VecDeque::new(),
            chunks: vec![ChunkRecord::default(); chunk_count as usize],
            assignments: PeerMap::new(),
            repeats: (0, Vec::new()),
            acknowledgement_delays_us: VecDeque::new(),
            drained_at: 0,
            active_at: now,
            offered_counts: BTreeMap::new(),
            advanced_at: now,
            sent_at: None,
        }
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
        self.chunks[index as usize].acknowledged_at.get_or_insert(now + timing.deadline_us / 8);
    }

    /// Takes new offers of `peer`, which acknowledge the chunks that it was given.
    pub fn record_offers(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        exchange: &Exchange,
        link: &Link,
    ) {
        let offered_count = self.offered_counts.entry(link.get_identity()).or_default();
        if exchange.get_offered_count() > *offered_count
            && link.get_policy().service_class != ServiceClass::Spare
        {
            (*offered_count, self.active_at) = (exchange.get_offered_count(), now);
        }
        for assignment in self.assignments.get_mut(peer).into_iter().flatten() {
            if !assignment.is_acknowledged && exchange.has_chunk(assignment.index) {
                assignment.is_acknowledged = true;
                self.drained_at = self.drained_at.max(assignment.sent_at);
                let delays_us = &mut self.acknowledgement_delays_us;
                delays_us.push_front((now - assignment.sent_at).saturating_sub(link.get_rtt_us()));
                delays_us.truncate(ACKNOWLEDGEMENT_SAMPLE_COUNT);
            }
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
        let chunk = &mut self.chunks[index as usize];
        (chunk.sent_at, chunk.acknowledged_at) = (now, Some(now));
        (self.active_at, self.advanced_at) = (now, now);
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
        // One peer can keep a chunk rare, so repeats for a minority have a time limit.
        let has_spread = self.unsent.is_empty()
            && availability.get_majority_completion().is_some_and(|completed_at| {
                let elapsed_us = now.saturating_sub(completed_at.max(self.advanced_at));
                elapsed_us > timing.deadline_us / 2
                    || (elapsed_us > timing.deadline_us / 8 && !self.has_rare_chunk(now, context))
            });
        has_spread || now > self.active_at + timing.get_stall_us()
    }

    /// Returns true if a target that is not suspended lacks a rare chunk.
    fn has_rare_chunk(&self, now: Timestamp, context: &ScatterContext) -> bool {
        let holder_count_min = context.compute_holder_count_min();
        let suspended_peers = self.list_suspended_peers(now, context);
        let targets =
            || context.list_targets().filter(|(peer, ..)| !suspended_peers.contains(peer));
        (0..context.availability.get_chunk_count())
            .filter(|index| context.availability.get_holder_count(*index) < holder_count_min)
            .any(|index| targets().any(|(peer, _, it)| context.is_lacking(peer, it, index)))
    }

    /// Returns true if chunks are unsent and no peer has recently accepted one.
    pub fn is_blocked(&self, now: Timestamp, timing: &Timing) -> bool {
        self.has_unsent_chunks() && now > self.advanced_at + 2 * timing.queue_us
    }

    /// Returns the peers that can take a chunk, each with the time of its turn. A peer's turn comes
    /// later if its chunks spread slowly, or if its distance would delay the end of the witness.
    fn list_turns(
        &mut self,
        now: Timestamp,
        context: &ScatterContext,
        recipients: &mut Recipients,
    ) -> Vec<(f64, PeerKey)> {
        let ScatterContext { availability, links, timing, .. } = *context;
        let chunk_us = witness_commitment::CHUNK_LEN as f64 / links.get_uplink_bytes_per_us();
        // A sentry has yet to receive most of what it will scatter.
        let remaining_count = self.unsent.len() + availability.get_missing_count() as usize;
        let remaining_us = remaining_count as f64 * chunk_us;
        let mut turns = Vec::new();
        for (peer, link, exchange) in context.list_targets() {
            let (turn_at, delay_us) = recipients.get_record(peer);
            let get_age_us = |assignment: &Assignment| {
                (now - assignment.sent_at).saturating_sub(link.get_rtt_us()) as f64
            };
            let mut bound_us = 0.0;
            if let Some(assignments) = self.assignments.get_mut(peer) {
                let has_spread = |it: &mut Assignment| {
                    exchange.has_chunk(it.index)
                        && availability.get_holder_count(it.index) >= it.holder_count
                };
                while let Some(assignment) = assignments.pop_front_if(has_spread) {
                    *delay_us +=
                        (get_age_us(&assignment).min(timing.deadline_us as f64) - *delay_us) * 0.4;
                }
                bound_us = assignments.front().map_or(0.0, get_age_us);
            }
            if !link.is_blocked() && !exchange.is_complete() {
                let excess_us = (delay_us.max(bound_us)
                    - NORMAL_DELAY_QUEUES * timing.queue_us as f64)
                    .max(0.0);
                // A repeat also waits for its confirmation, which takes the whole round trip.
                let rtt_share = if self.unsent.is_empty() { 1.0 } else { DETOUR_RTT_SHARE };
                let distance_us = (link.get_rtt_us() as f64 * rtt_share - remaining_us).max(0.0);
                // A peer that has just connected may have just started, with all its connections in slow start.
                let startup_us =
                    (link.get_open_time() + timing.deadline_us).saturating_sub(now) as f64;
                // A starved peer would push the chunk on late, and delay its own download.
                let starved_us = if link.has_forwarding_credit() { 0 } else { timing.deadline_us };
                // A turn left from an earlier witness must not outweigh the distance.
                let is_delaying = distance_us > 0.0 && !self.unsent.is_empty();
                let turn_at = if is_delaying { now.max(*turn_at) } else { *turn_at };
                turns.push((
                    (turn_at + starved_us) as f64
                        + DELAY_WEIGHT * excess_us
                        + distance_us
                        + startup_us,
                    peer,
                ));
            }
        }
        let suspended_peers = self.list_suspended_peers(now, context);
        turns.retain(|(_, peer)| !suspended_peers.contains(peer));
        // A flooder cannot pass a chunk on, because its peers have paused their reads.
        if context.list_targets().any(|(peer, link, exchange)| {
            link.is_in_good_standing()
                && (self.unsent.is_empty() || !exchange.is_complete())
                && !suspended_peers.contains(&peer)
        }) {
            turns.retain(|(_, peer)| links[*peer].is_in_good_standing());
        }
        turns
    }

    /// Returns the targets whose acknowledgement is overdue. A chunk for one of them would take the
    /// uplink from the others. If they are the majority, the origin's own link may be the cause, so
    /// only the time until `drained_at` counts.
    fn list_suspended_peers(&self, now: Timestamp, context: &ScatterContext) -> BTreeSet<PeerKey> {
        let targets = || context.list_targets().filter(|(_, _, exchange)| !exchange.is_complete());
        let list_overdue = |time: Timestamp| -> BTreeSet<_> {
            let is_overdue = |&(peer, link, exchange): &(PeerKey, &Link, &Exchange)| {
                let timeout_us = link.get_rtt_us() + 2 * get_margin_us(context);
                let mut assignments = self.assignments.get(peer).into_iter().flatten();
                let unacknowledged = assignments.find(|it| !exchange.has_chunk(it.index));
                unacknowledged.is_some_and(|it| time > it.sent_at + timeout_us)
            };
            targets().filter(is_overdue).map(|(peer, ..)| peer).collect()
        };
        let peers = list_overdue(now);
        if 2 * peers.len() <= targets().count() { peers } else { list_overdue(self.drained_at) }
    }

    /// Counts for each chunk the copies that may still wait in the origin's own link. A recipient
    /// that has offered nothing is more likely to have failed.
    fn count_queued_copies(&self, context: &ScatterContext) -> Vec<u32> {
        let mut counts = vec![0; self.chunks.len()];
        for (peer, _) in
            context.availability.list_exchanges().filter(|(_, it)| it.get_offered_count() > 0)
        {
            let latest_first = self.assignments.get(peer).into_iter().flatten().rev();
            for assignment in latest_first.take_while(|it| it.sent_at > self.drained_at) {
                counts[assignment.index as usize] += 1;
            }
        }
        counts
    }

    /// Lists the chunks that many peers lack, the rarest and least repeated first.
    fn list_repeats(&self, now: Timestamp, context: &ScatterContext) -> Vec<u32> {
        let peer_count = context.availability.list_exchanges().count() as f64;
        let get_share =
            |index: u32| f64::from(context.availability.get_holder_count(index)) / peer_count;
        // A chunk that waits in this node's own link is not lost, and a repeat would lengthen the queue.
        let queue_us = self.acknowledgement_delays_us.iter().copied().min().unwrap_or(0);
        let offer_us = context.timing.offer_us;
        let interval_us = offer_us.max(2 * queue_us.saturating_sub(offer_us));
        let queued_counts = self.count_queued_copies(context);
        let is_candidate = |&(index, chunk): &(u32, &ChunkRecord)| {
            now > chunk.sent_at
                + interval_us.max(offer_us << queued_counts[index as usize].min(BACKOFF_STEPS_MAX))
                && chunk.acknowledged_at.is_some_and(|it| now > it + get_margin_us(context))
                && get_share(index) <= REPEAT_SHARE_MAX
        };
        let get_rank = |(index, chunk): (u32, &ChunkRecord)| {
            (get_share(index) + SHARE_PER_SEND * f64::from(chunk.count_open_sends(now)), index)
        };
        let mut ranked: Vec<_> =
            (0..).zip(&self.chunks).filter(is_candidate).map(get_rank).collect();
        ranked.sort_by(|first, second| first.0.total_cmp(&second.0));
        let suspended_peers = self.list_suspended_peers(now, context);
        let is_needed = |index: &u32| {
            context.list_targets().any(|(peer, _, exchange)| {
                context.is_lacking(peer, exchange, *index) && !suspended_peers.contains(&peer)
            })
        };
        ranked.into_iter().map(|(_, index)| index).filter(is_needed).take(CANDIDATES_MAX).collect()
    }

    /// Returns true if an unsent chunk needs no first copy. Suspended targets do not count: a chunk
    /// that only they lack would stay unsent, and hold up all repeats.
    fn is_widespread(&self, now: Timestamp, index: u32, context: &ScatterContext) -> bool {
        if context.list_targets().next().is_none() {
            // Without a target, a chunk counts as sent once every peer has requested it.
            let mut exchanges =
                context.availability.list_exchanges().filter(|(_, it)| !it.is_origin()).peekable();
            return exchanges.peek().is_some()
                && exchanges.all(|(peer, exchange)| !context.is_lacking(peer, exchange, index));
        }
        if context.availability.get_holder_count(index) == 0 {
            return false;
        }
        let suspended_peers = self.list_suspended_peers(now, context);
        let targets =
            || context.list_targets().filter(|(peer, ..)| !suspended_peers.contains(peer));
        let holders = targets().filter(|(peer, _, it)| !context.is_lacking(*peer, it, index));
        holders.count() as f64 > REPEAT_SHARE_MAX * targets().count() as f64
    }

    /// Returns the next chunk and its recipient. `get_chunk` may start a disk read and return `None`.
    /// Unless `is_uplink_idle`, a chunk is repeated only if it has not spread at all.
    pub fn select_chunk<V>(
        &mut self,
        now: Timestamp,
        context: &ScatterContext,
        recipients: &mut Recipients,
        is_uplink_idle: bool,
        mut get_chunk: impl FnMut(u32) -> Option<V>,
    ) -> Option<(PeerKey, u32, Delivery, V)> {
        while let Some(&index) = self.unsent.front()
            && self.is_widespread(now, index, context)
        {
            self.unsent.pop_front();
            self.chunks[index as usize].acknowledged_at.get_or_insert(now);
        }
        let is_first_pass = !self.unsent.is_empty();
        if !is_first_pass && now >= self.repeats.0 + context.timing.tick_us {
            self.repeats = (now, self.list_repeats(now, context));
        }
        if !is_first_pass && self.repeats.1.is_empty() {
            return None;
        }
        // Optional repeats would delay the chunks that a sentry has yet to receive.
        let is_uplink_idle = is_uplink_idle && context.availability.get_missing_count() == 0;
        let mut turns = self.list_turns(now, context, recipients);
        let lost: Vec<u32> = match is_first_pass {
            true => Vec::new(),
            false => self
                .assignments
                .values()
                .flatten()
                .filter(|it| context.availability.get_holder_count(it.index) < it.holder_count)
                .map(|it| it.index)
                .filter(|index| self.repeats.1.contains(index))
                .collect(),
        };
        let holder_count_min = if is_first_pass { 0 } else { context.compute_holder_count_min() };
        let is_lost = |index: u32| {
            context.availability.get_holder_count(index) < holder_count_min || lost.contains(&index)
        };
        // A peer that is far behind the others has enough to request, or is excluded by them.
        let progress_min = if is_first_pass { 0.0 } else { context.compute_progress_min() };
        let is_behind = |it: &Exchange| f64::from(it.get_offered_count()) < progress_min;
        for (turn_at, peer) in &mut turns {
            // Another origin needs its uplink for its own share.
            if context
                .availability
                .find_exchange(*peer)
                .is_some_and(|it| is_behind(it) || it.is_origin())
            {
                *turn_at += context.timing.deadline_us as f64;
            }
        }
        while let Some(position) =
            (0..turns.len()).min_by(|&a, &b| turns[a].0.total_cmp(&turns[b].0))
        {
            // One comparison takes a quarter of the time of a visit.
            record_visits(turns.len() / 4);
            let peer = turns.swap_remove(position).1;
            let (link, exchange) =
                (&context.links[peer], context.availability.find_exchange(peer)?);
            let is_lacking = |index: &u32| context.is_lacking(peer, exchange, *index);
            // The peer's latest offer is so recent that it would show the chunk, had that spread.
            let is_overdue = |index: &u32| {
                let due_at = self.chunks[*index as usize].acknowledged_at.unwrap_or(now)
                    + get_margin_us(context);
                // A peer reports each new chunk to an origin, so its silence is a report too.
                let silent_at = now.saturating_sub(get_margin_us(context));
                due_at + link.get_rtt_us() < link.get_heard_time().max(silent_at)
                    && ((is_uplink_idle && !is_behind(exchange)) || is_lost(*index))
                    && link.get_backlog_us(now) < context.timing.queue_us
            };
            let mut load_chunk = |index| Some((index, get_chunk(index)?));
            let selected = match is_first_pass {
                true => self
                    .unsent
                    .iter()
                    .copied()
                    .take(CANDIDATES_MAX)
                    .filter(is_lacking)
                    .find_map(&mut load_chunk),
                false => self
                    .repeats
                    .1
                    .iter()
                    .copied()
                    .filter(is_lacking)
                    .filter(is_overdue)
                    .find_map(&mut load_chunk),
            };
            if let Some((index, chunk)) = selected {
                self.record_send(now, peer, index, context);
                let turn_us = TURN_BYTES_MAX / context.links.get_uplink_bytes_per_us();
                let turn_at = &mut recipients.get_record(peer).0;
                *turn_at = ((*turn_at).max(now) + context.timing.queue_us.min(turn_us as u64))
                    .min(now + context.timing.deadline_us / 4)
                    + context.compute_skipped_us(link);
                // A chunk that has spread is missing only around this peer.
                let delivery = if is_first_pass || is_lost(index) {
                    Delivery::Scatter
                } else {
                    Delivery::Push
                };
                return Some((peer, index, delivery, chunk));
            }
        }
        None
    }

    fn record_send(&mut self, now: Timestamp, peer: PeerKey, index: u32, context: &ScatterContext) {
        if let Some(position) = self.unsent.iter().position(|other| *other == index) {
            self.unsent.remove(position);
            self.advanced_at = now;
        }
        self.sent_at = Some(now);
        self.repeats.1.retain(|other| *other != index);
        let chunk = &mut self.chunks[index as usize];
        chunk.acknowledged_at.get_or_insert(now + context.links[peer].get_rtt_us());
        chunk.open_send_count = chunk.count_open_sends(now).saturating_add(1);
        chunk.settled_at = now + context.links[peer].get_rtt_us() + 2 * get_margin_us(context);
        (chunk.sent_at, self.active_at) = (now, now);
        let lacking = context.list_targets().filter(|(_, _, it)| !it.has_chunk(index));
        let added_count = lacking.take(CONFIRMATION_COUNT).count() as u16;
        let holder_count = context.availability.get_holder_count(index) + added_count;
        let assignments = self.assignments.entry(peer).expect("peer is connected").or_default();
        assignments.push_back(Assignment {
            index,
            sent_at: now,
            holder_count,
            is_acknowledged: false,
        });
    }
}

/// Returns the time that a chunk needs from its recipient to the origin's other peers.
fn get_margin_us(context: &ScatterContext) -> u64 {
    (SPREAD_QUEUES * context.timing.queue_us as f64) as u64 + context.links.get_loop_delay_us()
}
