//! What a node reports after each round. A peer as a client learns when it can have each chunk. As a
//! server it learns how far its chunks travel on, and how fast it may send them.

use witness_commitment::{CHUNK_LEN, CommitmentId};
use witness_link::{Links, Timing};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::{ChunkScheme, ChunkSet, Forecast, Message};

use super::Sources;
use super::planner::Due;
use super::schedule::{Job, Schedule};
use super::{Arrival, FRAME_CHUNKS_MAX};
use crate::outbox::Outbox;
use crate::transfer::Transfer;

/// A hop adds this part of its round trip, and this multiple of `queue_us`, to a downstream delay.
const HOP_RTT_SHARE: f64 = 0.35;
const HOP_QUEUES: f64 = 3.0;
/// The downlink is shared by the replies due within this part of a round trip and multiple of `queue_us`.
const HORIZON_RTT_SHARE: f64 = 0.45;
const HORIZON_QUEUES: f64 = 8.0;
/// Until a new rate reaches them, the peers may together exceed their shares by this multiple of `queue_us`.
const SPARE_QUEUES: f64 = 10.0;
/// A new rate takes effect after a round trip and this multiple of `queue_us`.
const REACTION_QUEUES: f64 = 2.6;
/// Every peer may fill this part of the downlink.
const DOWNLINK_SHARE_MIN: f64 = 0.013;
/// It exceeds any difference between two priorities.
const FIRST_COPY_PRIORITY_US: f64 = 1e12;

/// The result of one round, from which the reports to all peers are made.
pub(super) struct Outlook {
    /// By chunk index.
    dues: Vec<Option<Due>>,
    downstream_delays_us: Vec<f64>,
    schedule: Schedule,
}

impl Outlook {
    pub fn compute(
        now: f64,
        transfer: &Transfer,
        dues: Vec<Option<Due>>,
        links: &Links,
        timing: &Timing,
    ) -> Self {
        let Transfer { queue, availability, .. } = transfer;
        let (mut jobs, mut downstream_delays_us) = (Vec::new(), vec![0.0_f64; dues.len()]);
        for (peer, index) in queue.list_pending_chunks(links) {
            let priority = queue.find_priority(peer);
            let delay_us = &mut downstream_delays_us[index as usize];
            *delay_us = delay_us.max(
                priority.map_or(0.0, |it| it.get_downstream_delay_us(index))
                    + HOP_RTT_SHARE * links[peer].get_rtt_us() as f64
                    + HOP_QUEUES * timing.queue_us as f64,
            );
            let priority_us = priority.map_or(f64::INFINITY, |it| it.get_priority_us(index));
            jobs.push(Job { peer: Some(peer), index, priority_us });
        }
        // The most urgent request for a first copy precedes all others.
        jobs.sort_by_key(|job| std::cmp::Reverse(job.priority_us as i64));
        let mut promoted = ChunkSet::default();
        for job in jobs.iter_mut().filter(|it| queue.is_first_copy(it.index)) {
            job.priority_us += f64::from(promoted.insert(job.index)) * FIRST_COPY_PRIORITY_US;
        }
        // A further request is assumed to come from the median peer.
        let incomplete = availability.list_exchanges().filter(|(_, it)| !it.is_complete());
        let mut priorities: Vec<_> =
            incomplete.filter_map(|(peer, _)| queue.find_priority(peer)).collect();
        priorities.sort_by(|first, second| first.get_base_us(0).total_cmp(&second.get_base_us(0)));
        if let Some(median) = priorities.get(priorities.len().saturating_sub(1) / 2) {
            let build_job = |index| {
                let is_first = queue.is_first_copy(index) && !promoted.contains(index);
                let priority_us =
                    median.get_base_us(index) + f64::from(is_first) * FIRST_COPY_PRIORITY_US;
                Job { peer: None, index, priority_us }
            };
            jobs.extend((0..availability.get_chunk_count()).map(build_job));
        }
        let get_ready_time = |(index, due): (u32, &Option<Due>)| match availability.is_held(index) {
            true => now,
            false => due.map_or(f64::INFINITY, |it| it.arrival.time),
        };
        let ready_times: Vec<_> = (0..).zip(&dues).map(get_ready_time).collect();
        let chunk_us = CHUNK_LEN as f64 / links.get_uplink_bytes_per_us();
        let schedule = Schedule::compute(now, jobs, &ready_times, chunk_us, timing);
        Self { dues, downstream_delays_us, schedule }
    }
}

/// Returns the least time between the replies of `peer` for `id`. Parked requests can all become ready
/// at once, and a downlink that overflows costs the distant peers a retransmission.
/// A peer may always use its share of the `missing_count` chunks, so the last server gets the whole link.
pub(super) fn compute_reply_interval_us(
    now: f64,
    peer: PeerKey,
    (id, missing_count): (CommitmentId, u32),
    sources: &mut Sources,
    links: &Links,
    timing: &Timing,
) -> f64 {
    let (rtt_us, queue_us) = (links[peer].get_rtt_us() as f64, timing.queue_us as f64);
    let horizon_us = HORIZON_RTT_SHARE * rtt_us
        + HORIZON_QUEUES * queue_us
        + 2.0 * sources.get_source(peer).get_delay_us();
    let (mut own_count, mut total_count) = (0.0, 0.0_f64);
    for (server, source) in sources.list_sources() {
        for request in source.requests.iter().filter(|it| it.is_due_before(now + horizon_us)) {
            own_count += f64::from(server == peer && request.id == id);
            total_count += 1.0;
        }
    }
    let capacity_count = total_count.max(horizon_us / links.get_download_chunk_us());
    let spare_share = links[peer].get_policy().downlink_share * SPARE_QUEUES * queue_us
        / (rtt_us + REACTION_QUEUES * queue_us);
    let share = (own_count + spare_share * (capacity_count - total_count)) / capacity_count;
    let open_count = sources.get_source(peer).list_indexes(id).count() as f64;
    let missing_share = (open_count / f64::from(missing_count.max(1))).min(1.0);
    links.get_download_chunk_us() / (share + DOWNLINK_SHARE_MIN).max(missing_share)
}

impl Transfer {
    /// Sends `peer` a forecast, if one has changed or a keepalive is due.
    pub(super) fn send_report<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        (mut cancelled_indexes, reply_interval_us): (Vec<u32>, f64),
        Outlook { dues, downstream_delays_us, schedule }: &Outlook,
        outbox: &mut Outbox<S>,
    ) {
        let (timing, is_scattering) = (&outbox.timing, self.is_scattering());
        let exchange = self.availability.find_exchange(peer).expect("peer was listed");
        let list_requested =
            || (0..).zip(dues).filter(|(_, it)| it.is_some_and(|it| it.peer == peer));
        // Regular frames let the peer tell a slow upload from a failure.
        let needs_keepalive = (exchange.is_origin() || !exchange.is_complete())
            && (now < self.get_deadline_time(timing) || self.queue.list_clients().contains(&peer));
        let state = &self.forecasts.peers[peer];
        let is_frame_due = now >= state.get_send_time() + timing.queue_us
            && (needs_keepalive
                || (state.has_interval_changed(reply_interval_us)
                    && list_requested().next().is_some()));
        let has_news = self.servable.is_some() && !exchange.is_complete();
        let super::Forecasts { peers, origin, .. } = &mut self.forecasts;
        let get_arrival = |(index, due): (u32, &Option<Due>)| {
            let time = schedule.get_send_time(peer, index);
            match due {
                _ if is_scattering => (index, origin.get_forecast(peer, index), false),
                _ if self.availability.is_held(index) => {
                    (index, Arrival { time, generation: 0 }, true)
                }
                Some(due) if due.peer != peer && due.is_credible => {
                    (index, Arrival { time, ..due.arrival }, false)
                }
                _ => (index, Arrival::UNKNOWN, false),
            }
        };
        let lacking = (0..).zip(dues).filter(|(index, _)| has_news && !exchange.has_chunk(*index));
        let chunks = peers[peer].take_reports(now as f64, lacking.map(get_arrival), timing);
        let delays =
            list_requested().map(|(index, _)| (index, downstream_delays_us[index as usize]));
        let downstream_delays = peers[peer].take_downstream_delays(delays, timing);
        let report_count = chunks.len() + downstream_delays.len() + cancelled_indexes.len();
        // Without the budget, many small live witnesses would make the peer pause its reads.
        let mut try_charge_frame =
            || peers[peer].has_frame_allowance() || outbox.links[peer].try_charge_keepalive(now);
        if report_count > 0 || (is_frame_due && try_charge_frame()) {
            peers[peer].record_send(now, report_count, reply_interval_us);
            let further_indexes =
                cancelled_indexes.split_off(cancelled_indexes.len().min(FRAME_CHUNKS_MAX));
            let forecast = Forecast {
                offer: self.build_offer(now, peer, false, outbox),
                backlog_us: schedule.backlog_us as u32,
                reply_interval_us: reply_interval_us as u32,
                chunks,
                downstream_delays,
                cancelled_indexes,
            };
            outbox.send_message(now, peer, Message::Forecast(forecast));
            self.send_cancellations(now, peer, &further_indexes, outbox);
        }
    }

    /// Cancels the requests at a peer that no longer exchanges forecasts of this witness.
    pub(super) fn cancel_planned_requests<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        sources: &mut Sources,
        outbox: &mut Outbox<S>,
    ) {
        let source = sources.get_source(peer);
        let cancelled_indexes: Vec<_> = source.list_indexes(self.id).collect();
        source.abandon_requests(self.id);
        if !self.lifecycle.is_live() && !self.lifecycle.is_stalled() {
            self.send_cancellations(now, peer, &cancelled_indexes, outbox);
        }
    }

    /// Cancels the requests for `indexes`, in as many frames as the limit on their length requires.
    fn send_cancellations<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        indexes: &[u32],
        outbox: &mut Outbox<S>,
    ) {
        for cancelled_indexes in indexes.chunks(FRAME_CHUNKS_MAX).map(Vec::from) {
            let forecast = Forecast {
                offer: self.build_offer(now, peer, false, outbox),
                backlog_us: 0,
                reply_interval_us: 0,
                chunks: Vec::new(),
                downstream_delays: Vec::new(),
                cancelled_indexes,
            };
            outbox.send_message(now, peer, Message::Forecast(forecast));
        }
    }
}
