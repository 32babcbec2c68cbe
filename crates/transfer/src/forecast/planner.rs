//! One round of requests ahead of the data: each chunk goes to a peer that can deliver it early.

use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkSet;

use super::PeerForecast;
use super::source::PlannedRequest;
use crate::link::Links;
use crate::scheduler::Scheduler;
use crate::timing::Timing;
use crate::transfer::Transfer;

/// The open requests at a peer that claims the whole witness and has delivered nothing since.
const UNPROVEN_REQUESTS_MAX: usize = 4;

/// The request by which a chunk is expected.
#[derive(Clone, Copy, Debug)]
pub(super) struct Due {
    pub peer: PeerKey,
    pub arrives_at: f64,
    /// The arrival may be forecast to other peers.
    pub is_credible: bool,
    /// Another peer is asked only if it can deliver before this time.
    replace_before: f64,
}

/// What one round has decided for one peer.
#[derive(Debug, Default)]
pub(super) struct Changes {
    pub requested_indexes: Vec<u32>,
    pub cancelled_indexes: Vec<u32>,
}

/// The peers that could supply one chunk.
#[derive(Clone, Copy, Debug)]
struct Choice {
    /// A peer counts less the longer its queue is.
    supplier_count: f64,
    /// The earliest time at which one of them would deliver it, after its other candidates.
    best_at: f64,
}

/// One peer during one round.
struct Supplier<'a> {
    peer: PeerKey,
    forecast: &'a PeerForecast,
    rtt_us: f64,
    /// The expected wait of a new request, once the peer has the chunk.
    queue_us: f64,
    /// The time between two requests.
    interval_us: f64,
    service_us: f64,
    /// The chunks that it could supply.
    candidates: Vec<u32>,
    open: ChunkSet,
    is_credible: bool,
    /// How many more requests the peer may get.
    request_count_max: usize,
    changes: Changes,
}

impl Supplier<'_> {
    fn get_arrival_time(&self, now: f64, index: u32) -> f64 {
        self.forecast.ready_at[index as usize].max(now + self.rtt_us) + self.queue_us
    }
}

pub(super) struct Planner<'a> {
    now: f64,
    period_us: f64,
    transfer: &'a Transfer,
    links: &'a Links,
    timing: &'a Timing,
    suppliers: Vec<Supplier<'a>>,
    /// By chunk index.
    due: Vec<Option<Due>>,
}

impl<'a> Planner<'a> {
    /// Estimates when each open request will be answered.
    pub fn new(
        now: Timestamp,
        period_us: u64,
        transfer: &'a Transfer,
        peers: &[PeerKey],
        scheduler: &mut Scheduler,
        links: &'a Links,
        timing: &'a Timing,
    ) -> Self {
        let due = vec![None; transfer.availability.get_chunk_count() as usize];
        let (now, period_us) = (now as f64, period_us as f64);
        let mut planner =
            Self { now, period_us, transfer, links, timing, suppliers: Vec::new(), due };
        peers.iter().for_each(|peer| planner.add_supplier(*peer, scheduler));
        planner
    }

    fn add_supplier(&mut self, peer: PeerKey, scheduler: &mut Scheduler) {
        let Self { now, transfer, links, timing, .. } = *self;
        let (state, unit_us) = (&transfer.forecasts.peers[peer], timing.queue_us as f64);
        let exchange = transfer.availability.find_exchange(peer).expect("peer was listed");
        // A second request must gain this much. In a congested downlink it would only queue too.
        let margin_us = match scheduler.has_duplicate_budget() && !links.is_downlink_congested() {
            true => 5.0 * unit_us,
            false => timing.deadline_us as f64 / 4.0,
        };
        // A reply may be waiting in this node's own downlink.
        let inbound_us = (now - unit_us - links.get_reply_clock() as f64).max(0.0);
        let margin_us = margin_us + 3.0 * inbound_us;
        let (source, rtt_us) = (scheduler.get_source(peer), links[peer].get_rtt_us() as f64);
        for request in source.requests.iter_mut().filter(|it| it.id == transfer.id) {
            request.ready_at = state.ready_at[request.index as usize].max(request.earliest_at);
            let silent_from =
                if exchange.has_chunk(request.index) { 0 } else { links[peer].get_heard_time() };
            request.started_at = request.ready_at.max(silent_from as f64);
        }
        source.requests.sort_by(|first, second| first.ready_at.total_cmp(&second.ready_at));
        let service_us = source.get_service_us(now);
        let is_credible = state.claimed_at.is_none_or(|it| source.has_delivered_since(it))
            || transfer.availability.list_exchanges().count() == 1;
        let is_withholding = !is_credible && source.get_wait_us(now) > 2.0 * unit_us + inbound_us;
        let open_count = source.list_indexes(transfer.id).count();
        let open_count_max = match (is_credible, is_withholding) {
            // A peer that must fill the whole downlink needs more than its allowance on a long path.
            (true, _) if links[peer].get_policy().downlink_share >= 1.0 => usize::MAX,
            (true, _) => links[peer].get_allowance_count(),
            (false, false) => UNPROVEN_REQUESTS_MAX,
            (false, true) => 1,
        };
        let (mut arrives_at, mut waiting_us) = (now, service_us);
        for request in &source.requests {
            waiting_us += if request.started_at < now && request.started_at == request.ready_at {
                service_us
            } else {
                0.0
            };
            if request.is_replaced || is_withholding {
                continue;
            }
            arrives_at = arrives_at.max(request.ready_at) + service_us;
            if request.id == transfer.id && !transfer.availability.is_held(request.index) {
                // A peer that keeps postponing a chunk cannot keep its request.
                let late_us = (now - request.planned_at).max(0.0) / 2.0;
                let replace_before = arrives_at + late_us - margin_us;
                self.due[request.index as usize] =
                    Some(Due { peer, arrives_at, is_credible, replace_before });
            }
        }
        let backlog_us = state.backlog.0 - (now - state.backlog.1 as f64);
        let queue_us = waiting_us.max(backlog_us);
        // The report of a queue takes a round trip, so a distant peer is loaded more cautiously.
        let share = (0.7 / (1.0 + rtt_us / (5.0 * unit_us)))
            .max(links[peer].get_policy().downlink_share.powf(1.5));
        let open = source.requests.iter().filter(|it| it.id == transfer.id).map(|it| it.index);
        self.suppliers.push(Supplier {
            peer,
            forecast: state,
            rtt_us,
            queue_us,
            interval_us: links.get_download_chunk_us() / share,
            service_us,
            candidates: Vec::new(),
            open: open.collect(),
            is_credible,
            request_count_max: open_count_max.saturating_sub(open_count),
            changes: Changes::default(),
        });
    }

    /// Requests chunks from each peer, beginning with the one that answers soonest.
    pub fn select_requests(&mut self, scheduler: &mut Scheduler) {
        let choices = self.list_candidates(&scheduler.list_unplanned(self.transfer.id));
        let mut downlink = DownlinkPlan::new(self.now, self.links, self.timing);
        for due in self.due.iter().flatten() {
            downlink.reserve_chunk(due.arrives_at);
        }
        // The forecast must reach the farthest peer in time for that peer's own request.
        let rtt_us_max = self.suppliers.iter().map(|it| it.rtt_us).fold(0.0, f64::max);
        let mut horizon_at = self.now + rtt_us_max + 4.0 * self.timing.queue_us as f64;
        // A small witness builds no queue, so a later choice of peers would be no better.
        let chunk_count = f64::from(self.transfer.availability.get_chunk_count());
        if chunk_count * self.links.get_download_chunk_us() < self.timing.queue_us as f64 {
            horizon_at += self.timing.deadline_us as f64;
        }
        self.suppliers.sort_by(|a, b| (a.rtt_us + a.queue_us).total_cmp(&(b.rtt_us + b.queue_us)));
        for position in 0..self.suppliers.len() {
            let indexes = self.rank_candidates(&self.suppliers[position], &choices, horizon_at);
            self.request_chunks(position, indexes, &mut downlink, scheduler);
        }
    }

    /// Finds the chunks that each peer could supply, other than `excluded`, and its request rate.
    fn list_candidates(&mut self, excluded: &ChunkSet) -> Vec<Choice> {
        let Self { now, transfer: Transfer { availability, forecasts, .. }, links, timing, .. } =
            *self;
        let missing: Vec<_> = (0..availability.get_chunk_count())
            .filter(|index| !availability.is_held(*index) && !excluded.contains(*index))
            .collect();
        let mut choices =
            vec![Choice { supplier_count: 0.0, best_at: f64::INFINITY }; self.due.len()];
        for supplier in self.suppliers.iter_mut().filter(|it| links[it.peer].has_allowance()) {
            let exchange = availability.find_exchange(supplier.peer).expect("peer was listed");
            let is_candidate = |&index: &u32| {
                let limit = self.due[index as usize].map_or(f64::INFINITY, |it| it.replace_before);
                // A forecast that precedes all of this node's own cannot depend on them, so
                // requests form no cycle. Babel calls this the feasibility condition.
                let is_feasible = supplier.forecast.ready_at[index as usize]
                    - supplier.rtt_us / 2.0
                    < forecasts.promised_at[index as usize];
                supplier.get_arrival_time(now, index) < limit
                    && (is_feasible || exchange.has_chunk(index))
                    && !supplier.open.contains(index)
                    && !supplier.forecast.rejected.contains(index)
            };
            supplier.candidates = missing.iter().copied().filter(is_candidate).collect();
            let candidate_count = supplier.candidates.len() as f64;
            // A peer whose chunks nobody else supplies may fill the whole downlink.
            let idle_interval_us =
                (supplier.interval_us.min(timing.deadline_us as f64 / 3.0 / candidate_count))
                    .max(links.get_download_chunk_us());
            let pressure =
                supplier.queue_us / (2.0 * timing.queue_us as f64 + supplier.rtt_us / 5.0);
            supplier.interval_us =
                (idle_interval_us * (1.0 + pressure * pressure)).max(supplier.service_us / 2.0);
            let wait_us = candidate_count * supplier.interval_us / 2.0;
            for &index in supplier.candidates.iter().filter(|_| supplier.is_credible) {
                let choice = &mut choices[index as usize];
                choice.supplier_count += idle_interval_us / supplier.interval_us;
                choice.best_at =
                    choice.best_at.min(supplier.get_arrival_time(now, index) + wait_us);
            }
        }
        choices
    }

    /// Returns the chunks that no other peer would deliver much earlier than `supplier`. Rare ones
    /// go first, and then those that the peer has first.
    fn rank_candidates(
        &self,
        supplier: &Supplier,
        choices: &[Choice],
        horizon_at: f64,
    ) -> Vec<u32> {
        let (now, unit_us) = (self.now, self.timing.queue_us as f64);
        let is_timely = |&index: &u32| {
            supplier.forecast.ready_at[index as usize] <= horizon_at
                && supplier.get_arrival_time(now, index)
                    <= choices[index as usize].best_at + unit_us
        };
        let mut indexes: Vec<_> = supplier.candidates.iter().copied().filter(is_timely).collect();
        indexes.sort_by_cached_key(|&index| {
            let penalty_us = choices[index as usize].supplier_count * 8.0 * unit_us;
            (supplier.forecast.ready_at[index as usize] + penalty_us) as u64
        });
        indexes.truncate(super::FRAME_CHUNKS_MAX.div_ceil(self.suppliers.len()));
        indexes
    }

    /// Requests as many of `indexes` as the rate of the supplier at `position` and the downlink allow.
    fn request_chunks(
        &mut self,
        position: usize,
        indexes: Vec<u32>,
        downlink: &mut DownlinkPlan,
        scheduler: &mut Scheduler,
    ) {
        let (now, id) = (self.now, self.transfer.id);
        let Supplier {
            peer, interval_us, rtt_us, forecast, is_credible, request_count_max, ..
        } = self.suppliers[position];
        let mut paced_at =
            scheduler.get_source(peer).paced_at.max(now - interval_us - 1.5 * self.period_us);
        for index in indexes {
            let request_count = self.suppliers[position].changes.requested_indexes.len();
            if paced_at + interval_us > now + self.period_us || request_count >= request_count_max {
                break;
            }
            let arrives_at = self.suppliers[position].get_arrival_time(now, index);
            let due = &mut self.due[index as usize];
            if due.is_some_and(|it| arrives_at >= it.replace_before)
                || !downlink.reserve_chunk(arrives_at)
            {
                continue;
            }
            if let Some(previous) =
                due.replace(Due { peer, arrives_at, is_credible, replace_before: 0.0 })
            {
                scheduler.get_source(previous.peer).replace_request(id, index);
                let replaced = self.suppliers.iter_mut().filter(|it| it.peer == previous.peer);
                replaced.for_each(|it| it.changes.cancelled_indexes.push(index));
            }
            paced_at += interval_us;
            let (source, earliest_at) = (scheduler.get_source(peer), now + rtt_us);
            source.paced_at = paced_at;
            source.requests.push(PlannedRequest {
                id,
                index,
                earliest_at,
                ready_at: forecast.ready_at[index as usize].max(earliest_at),
                started_at: arrives_at,
                planned_at: arrives_at,
                is_replaced: false,
            });
            self.suppliers[position].changes.requested_indexes.push(index);
        }
    }

    /// Returns the expected arrivals by chunk index, and what each peer must be sent.
    pub fn finish_round(self) -> (Vec<Option<Due>>, Vec<(PeerKey, Changes)>) {
        (self.due, self.suppliers.into_iter().map(|it| (it.peer, it.changes)).collect())
    }
}

/// How much of each future interval the downlink needs for the chunks that are expected in it.
struct DownlinkPlan {
    now: f64,
    interval_us: f64,
    chunk_us: f64,
    loads_us: Vec<f64>,
}

impl DownlinkPlan {
    /// Some chunks come later than expected, so an interval takes this multiple of its capacity.
    const OVERBOOKING_FACTOR: f64 = 1.1;

    fn new(now: f64, links: &Links, timing: &Timing) -> Self {
        let interval_us = 2 * timing.queue_us;
        let loads_us = vec![0.0; (timing.deadline_us / interval_us) as usize + 1];
        Self {
            now,
            interval_us: interval_us as f64,
            chunk_us: links.get_download_chunk_us(),
            loads_us,
        }
    }

    /// Returns false if the downlink has no room for one more chunk at `arrives_at`.
    fn reserve_chunk(&mut self, arrives_at: f64) -> bool {
        let position =
            (((arrives_at - self.now) / self.interval_us) as usize).min(self.loads_us.len() - 1);
        let has_room = self.loads_us[position] <= self.interval_us * Self::OVERBOOKING_FACTOR;
        self.loads_us[position] += self.chunk_us;
        has_room
    }
}
