//! One round of requests ahead of the data: each chunk goes to a peer that can deliver it early.

use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkSet;

use super::source::PlannedRequest;
use crate::link::Links;
use crate::scheduler::Scheduler;
use crate::timing::Timing;
use crate::transfer::Transfer;

/// The request by which a chunk is expected.
#[derive(Clone, Copy, Debug)]
pub(super) struct Due {
    pub peer: PeerKey,
    pub arrives_at: f64,
    /// Another peer is asked only if it can deliver before this time.
    replace_before: f64,
}

/// One peer during one round.
struct Supplier<'a> {
    peer: PeerKey,
    ready_at: &'a [f64],
    rtt_us: f64,
    /// The expected wait of a new request, once the peer has the chunk.
    queue_us: f64,
    /// The time between two requests.
    interval_us: f64,
    /// The factor by which the queue lengthens that time.
    slowdown: f64,
    service_us: f64,
    /// The chunks that it could supply.
    candidates: Vec<u32>,
    open: ChunkSet,
    requested_indexes: Vec<u32>,
    cancelled_indexes: Vec<u32>,
}

impl Supplier<'_> {
    fn get_arrival_time(&self, now: f64, index: u32) -> f64 {
        self.ready_at[index as usize].max(now + self.rtt_us) + self.queue_us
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
        let margin_us = match scheduler.has_duplicate_budget() {
            true => unit_us * tune!("F_MARGIN", 6),
            false => timing.deadline_us as f64 / 4.0,
        };
        let (source, rtt_us) = (scheduler.get_source(peer), links[peer].get_rtt_us() as f64);
        for request in source.requests.iter_mut().filter(|it| it.id == transfer.id) {
            request.ready_at = state.ready_at[request.index as usize].max(request.earliest_at);
            let silent_from =
                if exchange.has_chunk(request.index) { 0 } else { links[peer].get_heard_time() };
            request.started_at = request.ready_at.max(silent_from as f64);
        }
        source.requests.sort_by(|first, second| first.ready_at.total_cmp(&second.ready_at));
        let service_us = source.get_service_us(now);
        let (mut arrives_at, mut waiting_us) = (now, service_us);
        for request in &source.requests {
            waiting_us += if request.started_at < now && request.started_at == request.ready_at {
                service_us
            } else {
                0.0
            };
            if request.is_replaced {
                continue;
            }
            arrives_at = arrives_at.max(request.ready_at) + service_us;
            if request.id == transfer.id && !transfer.availability.is_held(request.index) {
                // A peer that keeps postponing a chunk cannot keep its request.
                let late_us = (now - request.planned_at).max(0.0) * tune!("F_LATE", 0.5);
                let replace_before = arrives_at + late_us - margin_us;
                self.due[request.index as usize] = Some(Due { peer, arrives_at, replace_before });
            }
        }
        let backlog_us = state.backlog.0 - (now - state.backlog.1 as f64);
        let queue_us = waiting_us.max(backlog_us);
        // The report of a queue takes a round trip, so a distant peer is loaded more cautiously.
        let share = (0.7 / (1.0 + rtt_us / (5.0 * unit_us)))
            .max(links[peer].get_policy().downlink_share.powf(1.5));
        let pressure = queue_us / (2.0 * unit_us + rtt_us / 5.0);
        let open = source.requests.iter().filter(|it| it.id == transfer.id).map(|it| it.index);
        self.suppliers.push(Supplier {
            peer,
            ready_at: &state.ready_at,
            rtt_us,
            queue_us,
            interval_us: links.get_download_chunk_us() / share,
            slowdown: 1.0 + pressure * pressure,
            service_us,
            candidates: Vec::new(),
            open: open.collect(),
            requested_indexes: Vec::new(),
            cancelled_indexes: Vec::new(),
        });
    }

    pub fn select_requests(&mut self, scheduler: &mut Scheduler) {
        let Self { now, transfer, links, timing, .. } = *self;
        let Transfer { id, availability, forecasts, .. } = transfer;
        let (unit_us, chunk_us) = (timing.queue_us as f64, links.get_download_chunk_us());
        let pending = scheduler.list_unplanned(*id);
        let missing: Vec<_> = (0..availability.get_chunk_count())
            .filter(|index| !availability.is_held(*index) && !pending.contains(*index))
            .collect();
        // For each chunk, the number of its suppliers and the earliest time that one would deliver it.
        let mut options = vec![(0.0, f64::INFINITY); self.due.len()];
        for supplier in self.suppliers.iter_mut().filter(|it| links[it.peer].has_allowance()) {
            let exchange = availability.find_exchange(supplier.peer).expect("peer was listed");
            let is_candidate = |index: &u32| {
                let limit = self.due[*index as usize].map_or(f64::INFINITY, |it| it.replace_before);
                supplier.get_arrival_time(now, *index) < limit
                    && supplier.ready_at[*index as usize] >= 0.0
                    && !supplier.open.contains(*index)
                    && (exchange.has_chunk(*index)
                        || supplier.ready_at[*index as usize]
                            - supplier.rtt_us * tune!("F_FEASR", 0.5)
                            < forecasts.promised_at[*index as usize] + unit_us * tune!("F_FEAS", 0))
            };
            supplier.candidates = missing.iter().copied().filter(is_candidate).collect();
            // A peer whose chunks nobody else supplies may fill the whole downlink.
            let drain_us =
                timing.deadline_us as f64 / tune!("F_DRAIN", 3) / supplier.candidates.len() as f64;
            supplier.interval_us = (supplier.interval_us.min(drain_us).max(chunk_us)
                * supplier.slowdown)
                .max(supplier.service_us / 2.0);
            let wait_us =
                supplier.candidates.len() as f64 * supplier.interval_us * tune!("F_WAIT", 0.5);
            for &index in &supplier.candidates {
                let (count, best_at) = &mut options[index as usize];
                *count += 1.0;
                *best_at = best_at.min(supplier.get_arrival_time(now, index) + wait_us);
            }
        }
        // The downlink's load in each interval of the future.
        let slot_us = unit_us * tune!("F_SLOT", 2);
        let rtt_us_max = self.suppliers.iter().map(|it| it.rtt_us).fold(0.0, f64::max);
        let horizon_us = rtt_us_max + unit_us * tune!("F_HORIZON", 4);
        let mut loads_us = vec![0.0; (timing.deadline_us as f64 / slot_us) as usize + 1];
        let last_slot = loads_us.len() - 1;
        let get_slot = |arrives_at: f64| (((arrives_at - now) / slot_us) as usize).min(last_slot);
        self.due.iter().flatten().for_each(|due| loads_us[get_slot(due.arrives_at)] += chunk_us);
        self.suppliers.sort_by(|a, b| (a.rtt_us + a.queue_us).total_cmp(&(b.rtt_us + b.queue_us)));
        for position in 0..self.suppliers.len() {
            let supplier = &mut self.suppliers[position];
            let (peer, interval_us) = (supplier.peer, supplier.interval_us);
            let mut candidates = std::mem::take(&mut supplier.candidates);
            candidates.retain(|&index| {
                supplier.ready_at[index as usize] <= now + horizon_us
                    && supplier.get_arrival_time(now, index)
                        <= options[index as usize].1 + unit_us * tune!("F_SLACK", 1)
            });
            candidates.sort_by_cached_key(|&index| {
                (options[index as usize].0 * unit_us * tune!("F_RARE", 4)
                    + f64::from(index) * chunk_us * tune!("F_INDEX", 0.3)
                    + (supplier.ready_at[index as usize] - now) * tune!("F_LAG", 0.7)
                    + (supplier.get_arrival_time(now, index) - now) * tune!("F_ARR", 1))
                    as i64
            });
            let mut requested_at = scheduler
                .get_source(peer)
                .next_request_at
                .max(now - interval_us - self.period_us * tune!("F_BURST", 1.5));
            for index in
                candidates.into_iter().take(super::FRAME_CHUNKS_MAX.div_ceil(self.suppliers.len()))
            {
                if requested_at + interval_us > now + self.period_us {
                    break;
                }
                let supplier = &mut self.suppliers[position];
                let (arrives_at, previous) =
                    (supplier.get_arrival_time(now, index), self.due[index as usize]);
                let load_us = &mut loads_us[get_slot(arrives_at)];
                if previous.is_some_and(|it| arrives_at >= it.replace_before)
                    || *load_us > slot_us * tune!("F_DOWN", 1.1)
                {
                    continue;
                }
                *load_us += chunk_us;
                requested_at += interval_us;
                let (source, earliest_at) = (scheduler.get_source(peer), now + supplier.rtt_us);
                source.next_request_at = requested_at;
                source.requests.push(PlannedRequest {
                    id: *id,
                    index,
                    earliest_at,
                    ready_at: supplier.ready_at[index as usize].max(earliest_at),
                    started_at: arrives_at,
                    planned_at: arrives_at,
                    is_replaced: false,
                });
                supplier.requested_indexes.push(index);
                self.due[index as usize] = Some(Due { peer, arrives_at, replace_before: 0.0 });
                if let Some(previous) = previous {
                    let requests = scheduler.get_source(previous.peer).requests.iter_mut();
                    requests
                        .filter(|it| it.index == index && it.id == *id)
                        .for_each(|it| it.is_replaced = true);
                    let suppliers = self
                        .suppliers
                        .iter_mut()
                        .filter(|it| it.peer == previous.peer && tune!("F_CANCEL", 1) > 0.0);
                    suppliers.for_each(|it| it.cancelled_indexes.push(index));
                }
            }
        }
    }

    /// Returns the expected arrivals, and for each peer the chunks to request and to cancel.
    pub fn finish(self) -> (Vec<Option<Due>>, Vec<(PeerKey, Vec<u32>, Vec<u32>)>) {
        let changes = self
            .suppliers
            .into_iter()
            .map(|it| (it.peer, it.requested_indexes, it.cancelled_indexes));
        (self.due, changes.collect())
    }
}
