//! One round of requests ahead of the data. Each chunk goes to the peer with the lowest cost: the
//! expected arrival, plus a price for load, plus a penalty for risk.
//!
//! Constants that end in `QUEUES` are multiples of `queue_us`.

use witness_link::{INBOUND, Links, Timing};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkSet;

use super::peer::{ERROR_QUEUES_MAX, PeerForecast};
use super::source::{PlannedRequest, Source, has_open_window};
use super::timeline::{INTERVAL_COUNT, Series, Timeline};
use super::{Arrival, FRAME_CHUNKS_MAX, RoundInput, Sources};
use crate::transfer::Transfer;

/// The open requests at a peer that claims the whole witness and has delivered nothing since.
const UNPROVEN_REQUESTS_MAX: usize = 4;
/// The allowance of a peer that has sent no useful chunk yet.
const UNEARNED_CREDIT_COUNT: usize = 128;
/// The price of a peer is this factor times the square of its share of the downlink, up to a limit.
const PRICE_QUEUES: f64 = 70.0;
const PRICE_QUEUES_MAX: f64 = 15.0;
/// The penalties: for each unit of service time, and for each unit of an unexplained silence.
const SERVICE_WEIGHT: f64 = 6.6;
const SILENCE_WEIGHT: f64 = 3.7;
/// A peer that has delivered nothing gets this part of the download's age as a penalty.
const UNTESTED_WEIGHT: f64 = 0.24;
const UNPROVEN_QUEUES: f64 = 11.0;
/// After its first copies, an origin's uplink is for the chunks that no other node has.
const ORIGIN_QUEUES: f64 = 9.0;
/// The penalty of a forecast against an offer. It doubles for a second request.
const FORECAST_QUEUES: f64 = 0.8;
/// A forecast that has passed without an offer is expected to slip by this multiple of its age.
const SLIP_WEIGHT: f64 = 1.7;
/// What a second request must gain: normally, and for the last chunks.
const MARGIN_QUEUES: f64 = 6.6;
const LAST_MARGIN_QUEUES: f64 = 1.5;
/// The margin grows by this multiple of the wait in this node's own downlink.
const INBOUND_WEIGHT: f64 = 6.0;
/// The estimate of a slow downlink probes upward, and can be too high by this factor.
const SLOW_RATE_ERROR: f64 = 3.0;
/// The part of a witness that counts as its last chunks.
const LAST_CHUNKS_SHARE: f64 = 0.11;
/// The margin falls by this part of the time for which the request is overdue.
const OVERDUE_WEIGHT: f64 = 0.3;
/// It falls faster if the peer still lacks the chunk.
const PARKED_OVERDUE_WEIGHT: f64 = 1.3;
/// With fewer missing chunks, after this part of the deadline, a replaced request is not cancelled.
const HEDGED_CHUNKS_MAX: u32 = 64;
const HEDGING_DEADLINE_SHARE: f64 = 0.2;
/// A request's timer starts no later than this after its planned arrival, if the peer has the chunk.
const GRACE_QUEUES: f64 = 12.0;
/// A reply has missed its forecast after this multiple of the path's delay and `queue_us`. It is then
/// expected to take as long again.
const MISSED_DELAY_COUNT: f64 = 2.0;
/// The extra weight of the time by which a chunk would prolong the download.
const LATENESS_WEIGHT: f64 = 1.3;
/// The part of the penalty by which a request is postponed.
const POSTPONED_PENALTY_SHARE: f64 = 0.16;
/// The part of the price by which the request for an offered chunk is postponed.
const HELD_PRICE_SHARE: f64 = 0.069;
/// The least lead time beyond a round trip.
const LEAD_QUEUES_MIN: f64 = 3.0;
/// A chunk is planned this much later for each peer that could supply it at about the same time.
const SUPPLIER_QUEUES: f64 = 0.95;
/// The queue that the expected chunks may cause in the downlink.
const DOWNLINK_QUEUES: f64 = 0.63;

/// Orders chunks of equal rank, so that nodes which lack the same chunks begin with different ones.
pub(super) fn hash_index(index: u32, opened_at: f64) -> u32 {
    // A direct cast of a Unix time to `u32` would saturate.
    (index ^ opened_at as u64 as u32).wrapping_mul(0x9e37_79b9)
}

/// The request by which a chunk is expected.
#[derive(Clone, Copy, Debug)]
pub(super) struct Due {
    pub peer: PeerKey,
    pub arrival: Arrival,
    /// The arrival may be forecast to other peers.
    pub is_credible: bool,
    /// It rests on a forecast of a peer whose forecasts have failed.
    pub is_suspect: bool,
    /// False for a forecast that keeps slipping, which would otherwise block all further requests.
    reserves_downlink: bool,
    /// Another peer is asked only if its cost is below this time.
    replace_before: f64,
}

/// What one round has decided for one peer.
#[derive(Debug, Default)]
pub(super) struct Changes {
    pub requested_indexes: Vec<u32>,
    pub cancelled_indexes: Vec<u32>,
}

/// What a new request at the supplier at `position` would achieve.
#[derive(Clone, Copy, Debug)]
struct Bid {
    position: usize,
    ready_at: f64,
    arrives_at: f64,
    price_us: f64,
    cost: f64,
}

/// One peer during one round.
struct Supplier<'a> {
    peer: PeerKey,
    forecast: &'a PeerForecast,
    rtt_us: f64,
    heard_at: f64,
    delay_us: f64,
    service_us: f64,
    penalty_us: f64,
    /// This node's requests by the time at which they are ready, and what follows from them.
    timeline: Timeline,
    waits_us: Series,
    prices_us: Series,
    /// The chunks with an open request, and how many of all open requests are not replaced.
    open: ChunkSet,
    open_count: usize,
    open_count_max: usize,
    is_credible: bool,
    has_credible_forecasts: bool,
    changes: Changes,
}

impl Supplier<'_> {
    fn update_prices(&mut self, links: &Links, timing: &Timing) {
        let chunk_us = links.get_download_chunk_us();
        self.waits_us = self.timeline.compute_backlogs_us(self.service_us);
        self.prices_us = self.timeline.compute_shares(chunk_us).map(|share| {
            let in_flight_count = (share * self.rtt_us / 2.0 / chunk_us) as u32;
            (PRICE_QUEUES * share * share).min(PRICE_QUEUES_MAX) * timing.queue_us as f64
                + links[self.peer].get_slow_start_us(INBOUND, in_flight_count + 1)
        });
    }

    /// Returns when the reply to a request of `now` could arrive without a retransmission.
    fn get_earliest_time(&self, now: f64) -> f64 {
        now + self.rtt_us + self.delay_us / 2.0
    }

    /// Returns true if chunk `index` has only a forecast, from a peer whose forecasts have failed.
    fn is_forecast_suspect(&self, index: u32) -> bool {
        !self.has_credible_forecasts && !self.forecast.is_held(index)
    }

    /// Returns by how much chunk `index` is likely to miss `ready_at`.
    fn get_slip_us(&self, index: u32, ready_at: f64) -> f64 {
        let age_us = if self.forecast.is_held(index) { 0.0 } else { self.heard_at - ready_at };
        SLIP_WEIGHT * age_us.max(0.0)
    }
}

pub(super) struct Planner<'a> {
    now: f64,
    queue_us: f64,
    transfer: &'a Transfer,
    links: &'a Links,
    timing: &'a Timing,
    suppliers: Vec<Supplier<'a>>,
    /// By chunk index.
    dues: Vec<Option<Due>>,
    /// The connections with an open window cannot fill the downlink, as after a restart of this node.
    needs_slow_start: bool,
}

impl<'a> Planner<'a> {
    /// Estimates when each open request will be answered.
    pub fn new(
        now: Timestamp,
        transfer: &'a Transfer,
        peers: &[PeerKey],
        input: &RoundInput,
        sources: &mut Sources,
        links: &'a Links,
        timing: &'a Timing,
    ) -> Self {
        let dues = vec![None; transfer.availability.get_chunk_count() as usize];
        let (now, queue_us, suppliers) = (now as f64, timing.queue_us as f64, Vec::new());
        let open = peers.iter().map(|peer| &links[*peer]).filter(|it| has_open_window(it, links));
        let needs_slow_start = open.map(|it| it.get_policy().downlink_share).sum::<f64>() < 0.99;
        let mut planner =
            Self { now, queue_us, transfer, links, timing, suppliers, dues, needs_slow_start };
        let margin_us = planner.get_margin_us(input.has_duplicate_budget);
        for &peer in peers {
            let source = sources.get_source(peer);
            let mut supplier = planner.build_supplier(peer, source);
            planner.estimate_arrivals(&mut supplier, source, margin_us);
            supplier.update_prices(links, timing);
            planner.suppliers.push(supplier);
        }
        planner
    }

    /// Returns what a second request must gain, if the first one may still be answered.
    fn get_margin_us(&self, has_duplicate_budget: bool) -> f64 {
        let Self { now, queue_us, transfer, links, timing, .. } = *self;
        // A reply may be waiting in this node's own downlink, where a second one would queue too.
        let inbound_us =
            INBOUND_WEIGHT * (now - queue_us - links.get_reply_clock() as f64).max(0.0);
        let missing_count = f64::from(transfer.availability.get_missing_count());
        if links.is_downlink_congested() {
            // A second reply gains nothing before a slow downlink has carried the other chunks.
            let remaining_us = SLOW_RATE_ERROR * missing_count * links.get_download_chunk_us();
            return (timing.deadline_us as f64 / 4.0).max(remaining_us) + inbound_us;
        }
        if !has_duplicate_budget {
            return timing.deadline_us as f64 / 4.0 + inbound_us;
        }
        let share = missing_count / (LAST_CHUNKS_SHARE * self.dues.len() as f64);
        (share * MARGIN_QUEUES).clamp(LAST_MARGIN_QUEUES, MARGIN_QUEUES) * queue_us + inbound_us
    }

    /// Updates the timers of the requests at `peer`, and its estimates.
    fn build_supplier(&self, peer: PeerKey, source: &mut Source) -> Supplier<'a> {
        let Self { now, queue_us, transfer, links, timing, .. } = *self;
        let (forecast, link) = (&transfer.forecasts.peers[peer], &links[peer]);
        let (mut open, mut replaced_count, mut missed_count) = (ChunkSet::default(), 0, 0);
        let missed_before = link.get_heard_time() as f64 - ERROR_QUEUES_MAX * queue_us;
        for request in source.requests.iter_mut().filter(|it| it.id == transfer.id) {
            request.ready_at = forecast.get_arrival(request.index).time.max(request.earliest_at);
            request.started_at = if forecast.is_held(request.index) {
                // A peer that holds the chunk cannot postpone its timer for long.
                let offered_at = request.started_at.min(link.get_heard_time() as f64);
                request.ready_at.min(offered_at.max(request.planned_at + GRACE_QUEUES * queue_us))
            } else {
                f64::INFINITY
            };
            open.insert(request.index);
            replaced_count += usize::from(request.is_replaced);
            if request.planned_at < missed_before
                && !request.is_replaced
                && !forecast.is_held(request.index)
            {
                missed_count +=
                    u32::from(!std::mem::replace(&mut request.has_missed_forecast, true));
            }
        }
        source.record_missed_forecasts(missed_count);
        source.requests.sort_by(|first, second| first.ready_at.total_cmp(&second.ready_at));
        let (heard_at, opened_at) = (link.get_heard_time() as f64, transfer.forecasts.opened_at);
        source.measure_service(heard_at, timing);
        let open_count = source.requests.iter().filter(|it| !it.is_replaced).count();
        let is_only_peer = transfer.availability.list_exchanges().count() == 1;
        let is_credible =
            forecast.claimed_at.is_none_or(|it| source.has_delivered_since(it)) || is_only_peer;
        // Early in a download, a peer without requests is worth a test.
        let is_untested = !source.has_delivered_since(opened_at)
            && (open_count > 0 || now - opened_at > timing.deadline_us as f64 / 4.0);
        // A chunk can wait a round trip in a connection in slow start, so one that is not needed is avoided.
        let (service_us, is_avoided) = match self.needs_slow_start {
            true => (source.predict_service_us(now, link, links, timing), false),
            false => (source.get_service_us(), !has_open_window(link, links)),
        };
        let penalty_us = SERVICE_WEIGHT * service_us
            + f64::from(is_avoided) * link.get_rtt_us() as f64
            + SILENCE_WEIGHT * source.get_silence_us(now, opened_at, link, links, timing)
            + f64::from(is_untested) * UNTESTED_WEIGHT * (now - opened_at)
            + f64::from(!is_credible) * UNPROVEN_QUEUES * queue_us
            + f64::from(forecast.was_origin && !forecast.is_origin) * ORIGIN_QUEUES * queue_us;
        // A replaced request is credit until the peer answers it, whatever its witness.
        let credit_count =
            link.get_allowance_count().saturating_sub(source.requests.len() - open_count);
        let open_count_max = match is_credible {
            false => UNPROVEN_REQUESTS_MAX.saturating_sub(replaced_count).min(credit_count),
            true if link.is_allowance_strict() => credit_count,
            // A peer that must fill the whole downlink needs more than its allowance on a long path.
            true if link.get_policy().downlink_share >= 1.0 && credit_count > 0 => {
                let total_count =
                    credit_count.min(UNEARNED_CREDIT_COUNT) + source.earned_count as usize;
                credit_count.max(total_count.saturating_sub(source.requests.len() - open_count))
            }
            true => credit_count,
        };
        Supplier {
            peer,
            forecast,
            rtt_us: link.get_rtt_us() as f64,
            heard_at,
            delay_us: source.get_delay_us(),
            service_us,
            penalty_us,
            timeline: Timeline::new(now, timing),
            waits_us: [0.0; INTERVAL_COUNT],
            prices_us: [0.0; INTERVAL_COUNT],
            open,
            open_count,
            open_count_max,
            is_credible,
            has_credible_forecasts: source.has_credible_forecasts() || is_only_peer,
            changes: Changes::default(),
        }
    }

    fn estimate_arrivals(&mut self, supplier: &mut Supplier, source: &mut Source, margin_us: f64) {
        let Self { now, queue_us, transfer, links, timing, .. } = *self;
        let Supplier { peer, forecast, rtt_us, delay_us, is_credible, .. } = *supplier;
        let requests = source.requests.iter().filter(|it| it.id == transfer.id);
        let asked_at = requests.map(|it| it.earliest_at).fold(now, f64::min);
        let silence_us = source.get_silence_us(now, asked_at, &links[peer], links, timing);
        let is_delivering = source.has_delivered_since(now - ERROR_QUEUES_MAX * queue_us);
        let mut served_at = supplier.heard_at.max(now - delay_us - queue_us);
        for request in source.requests.iter_mut().filter(|it| !it.is_replaced) {
            let PlannedRequest { id, index, ready_at, planned_at, .. } = *request;
            served_at = served_at.max(ready_at) + supplier.service_us;
            supplier.timeline.add_chunk(ready_at);
            if id != transfer.id || transfer.availability.is_held(index) {
                continue;
            }
            let queued_at = ready_at + supplier.get_slip_us(index, ready_at);
            let time = (served_at.max(queued_at) + delay_us).max(now) + SILENCE_WEIGHT * silence_us;
            request.due_at = time;
            // A cancel that arrives before the peer has the chunk causes no duplicate.
            let can_cancel = ready_at > now + rtt_us + delay_us + queue_us;
            let margin_us = if can_cancel { MARGIN_QUEUES * queue_us } else { margin_us };
            // A peer that keeps postponing a chunk cannot keep its request.
            let missed_us = (links.get_reply_clock() as f64
                - ready_at
                - MISSED_DELAY_COUNT * (delay_us + queue_us))
                .max(0.0);
            let is_parked = !forecast.is_held(index) && !links.has_inbound_queue();
            let overdue_weight = if is_parked { PARKED_OVERDUE_WEIGHT } else { OVERDUE_WEIGHT };
            let is_suspect = supplier.is_forecast_suspect(index);
            let is_slipping =
                request.has_missed_forecast && !forecast.is_held(index) && !is_delivering;
            let reserves_downlink = !is_suspect && !is_slipping;
            let replace_before = time + self.get_lateness_cost_us(time) + missed_us - margin_us
                + overdue_weight * (now - planned_at).max(0.0)
                + f64::from(is_suspect) * UNPROVEN_QUEUES * queue_us;
            let is_credible = is_credible && !is_suspect;
            let arrival = Arrival { time, generation: self.get_generation(forecast, index) };
            self.dues[index as usize] = Some(Due {
                peer,
                arrival,
                is_credible,
                is_suspect,
                reserves_downlink,
                replace_before,
            });
        }
    }

    /// Returns the extra cost of an arrival at `time`, if the downlink could finish before that.
    fn get_lateness_cost_us(&self, time: f64) -> f64 {
        // In a full downlink, the reply of any other peer would wait as long.
        if self.links.has_inbound_queue() {
            return 0.0;
        }
        let missing_count = f64::from(self.transfer.availability.get_missing_count());
        LATENESS_WEIGHT
            * (time - self.now - missing_count * self.links.get_download_chunk_us()).max(0.0)
    }

    /// Returns the generation of a request. One at a holder of the chunk may have any.
    fn get_generation(&self, forecast: &PeerForecast, index: u32) -> u8 {
        let advertised_generation =
            self.transfer.forecasts.advertised_arrivals[index as usize].generation;
        forecast
            .get_arrival(index)
            .generation
            .max(advertised_generation * u8::from(forecast.is_held(index)))
    }

    /// Returns `None` if the supplier cannot be asked for chunk `index`, or costs `limit` or more.
    fn compute_bid(&self, position: usize, index: u32, limit: f64) -> Option<Bid> {
        let supplier = &self.suppliers[position];
        let Supplier { forecast, rtt_us, penalty_us, .. } = *supplier;
        let arrival = forecast.get_arrival(index);
        let ready_at = arrival.time.max(supplier.get_earliest_time(self.now));
        if ready_at + penalty_us >= limit
            || supplier.open_count >= supplier.open_count_max
            || supplier.open.contains(index)
            || forecast.is_rejected(index)
        {
            return None;
        }
        let mut cost = penalty_us + supplier.get_slip_us(index, arrival.time);
        if supplier.is_forecast_suspect(index) {
            if supplier.open_count >= UNPROVEN_REQUESTS_MAX {
                return None;
            }
            cost += UNPROVEN_QUEUES * self.queue_us;
        }
        if !forecast.is_held(index) {
            // A forecast that precedes all of this node's own cannot depend on them, so requests
            // form no cycle. Babel calls this the feasibility condition.
            let at_peer = Arrival { time: arrival.time - rtt_us / 2.0, ..arrival };
            if !at_peer.precedes(self.transfer.forecasts.advertised_arrivals[index as usize]) {
                return None;
            }
            let request_count = 1.0 + f64::from(self.dues[index as usize].is_some());
            cost += request_count * FORECAST_QUEUES * self.queue_us;
        }
        let interval = supplier.timeline.get_position(ready_at);
        let wait_us = supplier.waits_us[interval];
        let arrives_at = ready_at + wait_us + supplier.service_us + supplier.delay_us;
        cost += self.get_lateness_cost_us(arrives_at);
        let price_us = if forecast.is_origin { 0.0 } else { supplier.prices_us[interval] };
        let bid =
            Bid { position, ready_at, arrives_at, price_us, cost: cost + arrives_at + price_us };
        (bid.cost < limit).then_some(bid)
    }

    /// Returns the cheapest request that would improve on the present one.
    fn select_bid(&self, index: u32) -> Option<Bid> {
        let limit = self.dues[index as usize].map_or(f64::INFINITY, |it| it.replace_before);
        (0..self.suppliers.len())
            .filter_map(|position| self.compute_bid(position, index, limit))
            .min_by(|first, second| first.cost.total_cmp(&second.cost))
    }

    /// Returns the chunks that have a bid, other than `excluded`. Early and rare ones go first.
    fn list_candidates(&self, excluded: &ChunkSet) -> Vec<u32> {
        let Transfer { availability, forecasts, .. } = self.transfer;
        let rank_chunk = |index: u32| {
            let ready_at = self.select_bid(index)?.ready_at;
            let is_alternative = |it: &&Supplier| {
                it.is_credible
                    && it.forecast.get_arrival(index).time < ready_at + 3.0 * self.queue_us
            };
            let supplier_count = self.suppliers.iter().filter(is_alternative).count() as f64;
            let hash = hash_index(index, forecasts.opened_at);
            Some((
                (ready_at + supplier_count * SUPPLIER_QUEUES * self.queue_us) as u64,
                hash,
                index,
            ))
        };
        let mut ranked: Vec<_> = (0..availability.get_chunk_count())
            .filter(|index| !availability.is_held(*index) && !excluded.contains(*index))
            .filter_map(rank_chunk)
            .collect();
        ranked.sort_unstable();
        ranked.into_iter().take(FRAME_CHUNKS_MAX).map(|(.., index)| index).collect()
    }

    /// Returns false while there is time to wait for the forecast of a cheaper peer.
    fn is_bid_due(&self, index: u32, bid: Bid) -> bool {
        let supplier = &self.suppliers[bid.position];
        let lead_us_min =
            supplier.rtt_us + 2.0 * supplier.delay_us + LEAD_QUEUES_MIN * self.queue_us;
        let lead_us = self.transfer.forecasts.get_lead_us(self.now, self.timing).max(lead_us_min);
        let price_us =
            bid.price_us * if supplier.forecast.is_held(index) { HELD_PRICE_SHARE } else { 1.0 };
        let is_only_choice = self.links[supplier.peer].get_policy().downlink_share >= 1.0;
        let due_at = match is_only_choice || supplier.open_count == 0 {
            true => bid.ready_at,
            false => bid.arrives_at + price_us + POSTPONED_PENALTY_SHARE * supplier.penalty_us,
        };
        due_at <= self.now + lead_us || supplier.forecast.is_origin
    }

    /// Requests the chunks whose bids are due.
    pub fn select_requests(&mut self, unplanned: &ChunkSet, sources: &mut Sources) {
        let chunk_us = self.links.get_download_chunk_us();
        let mut downlink = Timeline::new(self.now, self.timing);
        self.dues
            .iter()
            .flatten()
            .filter(|due| due.reserves_downlink)
            .for_each(|due| downlink.add_chunk(due.arrival.time));
        let mut backlogs_us = downlink.compute_backlogs_us(chunk_us);
        for index in self.list_candidates(unplanned) {
            let Some(bid) = self.select_bid(index).filter(|bid| self.is_bid_due(index, *bid))
            else {
                continue;
            };
            if backlogs_us[downlink.get_position(bid.arrives_at)] > DOWNLINK_QUEUES * self.queue_us
            {
                continue;
            }
            self.request_chunk(index, bid, sources);
            downlink.add_chunk(bid.arrives_at);
            backlogs_us = downlink.compute_backlogs_us(chunk_us);
        }
    }

    /// Returns true if the download waits for its last chunks, and the downlink has room for both replies.
    fn is_hedging(&self) -> bool {
        let age_us = self.now - self.transfer.forecasts.opened_at;
        self.transfer.availability.get_missing_count() < HEDGED_CHUNKS_MAX
            && !self.links.has_inbound_queue()
            && age_us > HEDGING_DEADLINE_SHARE * self.timing.deadline_us as f64
    }

    fn request_chunk(&mut self, index: u32, bid: Bid, sources: &mut Sources) {
        let Supplier { peer, forecast, is_credible, .. } = self.suppliers[bid.position];
        // A repair from a holder depends on no forecast, so every peer may build on it.
        let is_repair = forecast.is_held(index)
            && self.transfer.forecasts.advertised_arrivals[index as usize].time.is_finite();
        let generation = self.get_generation(forecast, index).saturating_add(is_repair.into());
        let (supplier, id) = (&mut self.suppliers[bid.position], self.transfer.id);
        sources.get_source(peer).requests.push(PlannedRequest {
            id,
            index,
            earliest_at: supplier.get_earliest_time(self.now),
            ready_at: bid.ready_at,
            started_at: f64::INFINITY,
            planned_at: bid.arrives_at,
            due_at: bid.arrives_at,
            is_replaced: false,
            has_missed_forecast: false,
        });
        supplier.changes.requested_indexes.push(index);
        supplier.open_count += 1;
        supplier.timeline.add_chunk(bid.ready_at);
        supplier.update_prices(self.links, self.timing);
        let arrival = Arrival { time: bid.arrives_at, generation };
        let is_suspect = supplier.is_forecast_suspect(index);
        let is_credible = is_credible && !is_suspect;
        let due = Due {
            peer,
            arrival,
            is_credible,
            is_suspect,
            reserves_downlink: true,
            replace_before: 0.0,
        };
        if let Some(previous) = self.dues[index as usize].replace(due) {
            sources.get_source(previous.peer).replace_request(id, index);
            if self.is_hedging() {
                return;
            }
            let replaced = self.suppliers.iter_mut().filter(|it| it.peer == previous.peer);
            replaced.for_each(|it| it.changes.cancelled_indexes.push(index));
        }
    }

    /// Returns the expected arrivals by chunk index, and what each peer must be sent.
    pub fn finish_round(self) -> (Vec<Option<Due>>, Vec<(PeerKey, Changes)>) {
        (self.dues, self.suppliers.into_iter().map(|it| (it.peer, it.changes)).collect())
    }
}
