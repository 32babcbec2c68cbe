//! An origin in a fixed mesh chooses each chunk's recipient ahead of time, and forecasts the chunk
//! to that peer. It regularly requests a chunk back from each peer. Such a *probe* shows whether the
//! peer still uploads, and up to which chunk it has done so.
//!
//! Constants that end in `QUEUES` are multiples of `queue_us`.

use witness_commitment::{CHUNK_LEN, CommitmentId};
use witness_link::{INBOUND, Link, Links, OUTBOUND, Timing};
use witness_primitives::{PeerKey, PeerMap, Timestamp};
use witness_wire::{ChunkScheme, Delivery};

use super::peer::PeerForecast;
use super::source::Source;
use super::{Arrival, Forecasts, Sources};
use crate::outbox::Outbox;
use crate::scatter::{self, Scatter};
use crate::send_queue::SendQueue;
use crate::transfer::Transfer;

/// The last of a peer's first this many chunks is the first probe.
const PROBE_CHUNK_COUNT: u32 = 4;
/// The time between the sends of two probes to one peer.
const PROBE_INTERVAL_QUEUES: f64 = 5.0;
/// A smaller witness has been sent before a probe returns.
const PROBED_WITNESS_CHUNKS_MIN: usize = 64;
/// The reply counts as wasted, so a probe must leave the peer this many chunks of its allowance.
const RESERVED_ALLOWANCE_COUNT: usize = 96;
/// A later probe must leave this many, so that each witness of a long turn has its first probe.
const LATER_RESERVED_ALLOWANCE_COUNT: usize = 112;
/// A probe is overdue this long after the peer has offered the chunk.
const PROBE_QUEUES: f64 = 2.1;
/// An origin plans this much further ahead than other nodes.
const EXTRA_LEAD_QUEUES: f64 = 1.1;
/// A witness is small if a copy for every peer takes no longer than this.
const SMALL_WITNESS_QUEUES: f64 = 3.0;
/// A recipient passes a chunk on within this time.
const FORWARD_QUEUES: f64 = 2.0;
/// A chunk that is unsent this long after its planned time gets a new recipient.
const OVERDUE_QUEUES: f64 = 3.7;
/// A chunk that is planned less far ahead is pushed on, because requests for it would be late.
const PUSH_QUEUES: f64 = 7.4;
/// The cost of a recipient: the copies that it uploads of each of its chunks, a part of its queue, a
/// part of its round trip with the delay of retransmissions, and a penalty while it is blocked.
const COPY_COUNT: f64 = 7.3;
const BACKLOG_WEIGHT: f64 = 0.52;
const RTT_WEIGHT: f64 = 0.13;
const DELAY_WEIGHT: f64 = 0.37;
const BLOCKED_QUEUES: f64 = 5.9;

#[derive(Clone, Copy, Debug)]
struct Assignment {
    peer: PeerKey,
    planned_at: f64,
    /// When the chunk is expected to be sent, or when it was.
    send_at: f64,
    is_sent: bool,
    needs_push: bool,
}

#[derive(Debug, Default)]
struct Recipient {
    assigned_count: u32,
    /// The chunks that were requested back, until they arrive.
    probe_indexes: Vec<u32>,
    /// The chunk that is sent at this time is the next probe.
    next_probe_at: f64,
    /// When the latest probe was sent that has returned in time.
    verified_at: f64,
}

#[derive(Debug, Default)]
pub(super) struct OriginPlan {
    /// By chunk index: the present assignment, and how many there have been.
    assignments: Vec<Option<Assignment>>,
    generations: Vec<u8>,
    recipients: PeerMap<Recipient>,
    has_recipient: bool,
    /// When the first copies end, if the witness is so small that every peer may request all of it.
    second_copies_at: Option<f64>,
    /// An earlier witness goes first.
    is_waiting: bool,
}

fn is_recipient(link: &Link) -> bool {
    scatter::is_target(link) || (link.exchanges_forecasts() && link.get_policy().is_scatter_target)
}

impl Recipient {
    /// Ends the probes of witness `id` that have returned, and sets `source.has_failed_probe`.
    fn check_probes(
        &mut self,
        (id, assignments): (CommitmentId, &[Option<Assignment>]),
        forecast: &PeerForecast,
        source: &mut Source,
        link: &Link,
        timing: &Timing,
    ) {
        let queue_us = timing.queue_us as f64;
        self.probe_indexes.retain(|&index| {
            if !forecast.is_held(index) {
                return true;
            }
            let due_at =
                forecast.get_arrival(index).time + PROBE_QUEUES * queue_us + source.get_delay_us();
            let overdue_us = link.get_heard_time() as f64 - due_at;
            if source.requests.iter().any(|it| it.id == id && it.index == index) {
                source.has_failed_probe |= overdue_us > 0.0;
                return true;
            }
            source.has_failed_probe = overdue_us > 2.0 * queue_us;
            if let Some(assignment) = assignments[index as usize]
                && assignment.is_sent
                && !source.has_failed_probe
            {
                self.verified_at = assignment.send_at;
            }
            false
        });
    }
}

impl OriginPlan {
    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.recipients.remove(peer);
    }

    pub fn get_forecast(&self, peer: PeerKey, index: u32) -> Arrival {
        let assignment = self.assignments.get(index as usize).copied().flatten();
        let time = assignment
            .and_then(|it| if it.peer == peer { Some(it.send_at) } else { self.second_copies_at });
        time.map_or(Arrival::UNKNOWN, |time| Arrival {
            time,
            generation: self.generations[index as usize],
        })
    }
}

impl Forecasts {
    /// Returns true if the plan sends the first copies, and not `scatter`.
    pub fn plans_first_copies(&self, scatter: &Scatter) -> bool {
        self.origin.has_recipient && scatter.has_unsent_chunks()
    }

    /// Sets whether the first copies wait for those of an earlier witness.
    pub fn set_waiting(&mut self, is_waiting: bool) {
        self.origin.is_waiting = is_waiting;
    }

    /// Returns the first unsent chunk that its recipient can take.
    pub fn select_first_copy<V>(
        &mut self,
        now: Timestamp,
        scatter: &mut Scatter,
        queue: &mut SendQueue,
        links: &Links,
        mut get_chunk: impl FnMut(u32) -> Option<V>,
    ) -> Option<(PeerKey, Delivery, V)> {
        let can_send = |&(index, Assignment { peer, .. }): &(u32, Assignment)| {
            links.find_link(peer).is_some_and(|link| {
                !link.is_blocked()
                    && !queue.was_sent(peer, index)
                    && (link.has_push_credit() || queue.is_assigned(peer, index))
            })
        };
        let (index, Assignment { peer, needs_push, .. }) = (scatter.list_unsent())
            .filter_map(|index| Some((index, self.origin.assignments[index as usize]?)))
            .find(can_send)?;
        let chunk = get_chunk(index)?;
        let delivery = match queue.remove_requests(peer, &[index]).is_empty() {
            false => Delivery::Reply,
            true if needs_push => Delivery::Scatter,
            true => Delivery::Push,
        };
        queue.assign_chunk(peer, index);
        scatter.record_first_copy(now, index);
        let assignment = self.origin.assignments[index as usize].as_mut()?;
        (assignment.is_sent, assignment.send_at) = (true, now as f64);
        Some((peer, delivery, chunk))
    }
}

impl Transfer {
    /// Assigns the chunks that will be sent within the lead time, and probes their recipients.
    pub(super) fn plan_first_copies<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        sources: &mut Sources,
        outbox: &mut Outbox<S>,
    ) {
        let Outbox { links, timing, .. } = &*outbox;
        let chunk_count = self.availability.get_chunk_count() as usize;
        self.forecasts.origin.assignments.resize(chunk_count, None);
        self.forecasts.origin.generations.resize(chunk_count, 0);
        let peers = self.list_responsive(now as f64, sources, links, timing);
        self.forecasts.origin.has_recipient = !peers.is_empty();
        self.revoke_assignments(now, &peers, sources, links, timing);
        for (peer, index, is_first) in self.assign_chunks(now, &peers, sources, links, timing) {
            let (source, link) = (sources.get_source(peer), &outbox.links[peer]);
            let reserved_count =
                if is_first { RESERVED_ALLOWANCE_COUNT } else { LATER_RESERVED_ALLOWANCE_COUNT };
            // In slow start, the reply would hold up the peer's requests for several round trips.
            // So would its retransmission, which many probes on a lossy path make likely.
            if link.exchanges_forecasts()
                && (is_first || !outbox.links.has_packet_loss())
                && chunk_count >= PROBED_WITNESS_CHUNKS_MIN
                && link.get_slow_start_us(INBOUND, 1) == 0.0
                && link.get_allowance_count() > reserved_count + source.requests.len()
            {
                source.add_probe(self.id, index);
                self.forecasts.origin.recipients[peer].probe_indexes.push(index);
                self.send_request(now, peer, vec![index], outbox);
            }
        }
    }

    /// Returns the recipients that may get chunks. It is all of them if none is responsive.
    fn list_responsive(
        &mut self,
        now: f64,
        sources: &mut Sources,
        links: &Links,
        timing: &Timing,
    ) -> Vec<PeerKey> {
        let (queue_us, mut peers, mut responsive) =
            (timing.queue_us as f64, Vec::new(), Vec::new());
        for (peer, exchange) in self.availability.list_exchanges() {
            let (link, source) = (&links[peer], sources.get_source(peer));
            if !is_recipient(link) || exchange.is_excluded() || exchange.is_complete() {
                continue;
            }
            let recipient = self.forecasts.origin.recipients.entry(peer);
            let recipient = recipient.expect("peer is connected").or_default();
            if let Some(forecast) = self.forecasts.peers.get(peer) {
                let assignments = &self.forecasts.origin.assignments;
                recipient.check_probes((self.id, assignments), forecast, source, link, timing);
            }
            let asked_at = self.forecasts.opened_at + link.get_rtt_us() as f64;
            peers.push(peer);
            if source.get_silence_us(now, asked_at, link, links, timing) <= queue_us
                && link.is_in_good_standing()
                && (!source.has_failed_probe || recipient.assigned_count < PROBE_CHUNK_COUNT)
            {
                responsive.push(peer);
            }
        }
        if responsive.is_empty() { peers } else { responsive }
    }

    /// Frees the chunks of recipients that are not among `peers`, and those that are overdue.
    fn revoke_assignments(
        &mut self,
        now: Timestamp,
        peers: &[PeerKey],
        sources: &mut Sources,
        links: &Links,
        timing: &Timing,
    ) {
        let Self { scatter: Some(scatter), forecasts, availability, .. } = self else { return };
        let (plan, queue_us) = (&mut forecasts.origin, timing.queue_us as f64);
        for (index, slot) in (0..).zip(&mut plan.assignments) {
            let Some(Assignment { peer, planned_at, send_at, is_sent, .. }) = *slot else {
                continue;
            };
            let recipient = plan.recipients.get(peer);
            let is_probe = recipient.is_some_and(|it| it.probe_indexes.contains(&index));
            let is_overdue = !is_sent && now as f64 > planned_at + OVERDUE_QUEUES * queue_us;
            let is_valid = peers.contains(&peer) || (is_probe && !is_sent);
            if is_valid && (!is_overdue || peers == [peer]) {
                continue;
            }
            *slot = None;
            // A peer that has only fallen silent has passed on what it got some time before.
            let was_forwarded = links.find_link(peer).is_some_and(|link| {
                let exchange = availability.find_exchange(peer);
                let forwarded_at = send_at + link.get_rtt_us() as f64 + FORWARD_QUEUES * queue_us;
                !sources.get_source(peer).has_failed_probe
                    && exchange.is_some_and(|it| !it.is_excluded() && !it.is_complete())
                    && forwarded_at < link.get_heard_time() as f64
            });
            // So has any peer before a probe that it returned.
            let is_verified =
                recipient.is_some_and(|it| send_at + FORWARD_QUEUES * queue_us < it.verified_at);
            let mut exchanges = peers.iter().filter_map(|it| availability.find_exchange(*it));
            if is_sent && !was_forwarded && !is_verified && !exchanges.any(|it| it.has_chunk(index))
            {
                scatter.add_chunk(now, index);
            }
        }
    }

    /// Updates the send times, and gives each free chunk within the lead time to the cheapest of
    /// `peers`. Returns the chunks that are to be requested back, and whether each is its peer's first.
    fn assign_chunks(
        &mut self,
        now: Timestamp,
        peers: &[PeerKey],
        sources: &mut Sources,
        links: &Links,
        timing: &Timing,
    ) -> Vec<(PeerKey, u32, bool)> {
        let Self { scatter: Some(scatter), forecasts, availability, queue, .. } = self else {
            return Vec::new();
        };
        let (queue_us, chunk_us) =
            (timing.queue_us as f64, CHUNK_LEN as f64 / links.get_uplink_bytes_per_us());
        let lead_us = forecasts.get_lead_us(now as f64, timing) + EXTRA_LEAD_QUEUES * queue_us;
        let (plan, mut probes, mut wait_us) = (&mut forecasts.origin, Vec::new(), 0.0);
        for index in scatter.list_unsent().collect::<Vec<_>>() {
            // A recipient may have requested the chunk, or has it from another origin.
            let has_chunk = |peer: &PeerKey| {
                availability.find_exchange(*peer).is_some_and(|it| it.has_chunk(index))
                    || queue.was_sent(*peer, index)
            };
            let (slot, send_at) = (&mut plan.assignments[index as usize], now as f64 + wait_us);
            if peers.iter().any(has_chunk) {
                scatter.record_first_copy(now, index);
                slot.iter_mut().for_each(|assignment| assignment.is_sent = true);
                continue;
            }
            wait_us += chunk_us;
            slot.iter_mut().for_each(|assignment| assignment.send_at = send_at);
            if slot.is_some() || wait_us > lead_us.max(chunk_us) || plan.is_waiting {
                continue;
            }
            let compute_cost = |&peer: &PeerKey| {
                let (link, source) = (&links[peer], sources.get_source(peer));
                let count = plan.recipients[peer].assigned_count;
                let backlog_us = forecasts.peers.get(peer).map_or(0.0, |it| it.backlog_us);
                // A peer that has just connected may have all its connections in slow start.
                let startup_us =
                    (link.get_open_time() + 2 * timing.deadline_us).saturating_sub(now);
                let is_suspect = source.has_failed_probe && count >= PROBE_CHUNK_COUNT;
                let cost_us = f64::from(count) * COPY_COUNT * chunk_us
                    + BACKLOG_WEIGHT * backlog_us
                    + RTT_WEIGHT * link.get_rtt_us() as f64
                    + DELAY_WEIGHT * source.get_delay_us()
                    + link.get_slow_start_us(OUTBOUND, 1 + count / 4)
                    + f64::from(link.is_blocked()) * BLOCKED_QUEUES * queue_us;
                (is_suspect, cost_us as u64 + startup_us, peer)
            };
            let Some((.., peer)) = peers.iter().map(compute_cost).min() else { break };
            let needs_push = !links[peer].exchanges_forecasts() || wait_us < PUSH_QUEUES * queue_us;
            *slot =
                Some(Assignment { peer, planned_at: send_at, send_at, is_sent: false, needs_push });
            plan.generations[index as usize] = plan.generations[index as usize].saturating_add(1);
            let recipient = &mut plan.recipients[peer];
            recipient.assigned_count += 1;
            if recipient.assigned_count >= PROBE_CHUNK_COUNT && send_at >= recipient.next_probe_at {
                recipient.next_probe_at = send_at + PROBE_INTERVAL_QUEUES * queue_us;
                probes.push((peer, index, recipient.assigned_count == PROBE_CHUNK_COUNT));
            }
        }
        let copies_us =
            (plan.assignments.len() * plan.recipients.values().count()) as f64 * chunk_us;
        plan.second_copies_at =
            (copies_us <= SMALL_WITNESS_QUEUES * queue_us).then_some(now as f64 + wait_us);
        probes
    }
}
