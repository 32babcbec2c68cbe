//! Fills the window with requests for one witness.

use std::cmp::Reverse;

use rand::seq::SliceRandom;
use witness_commitment::CommitmentId;
use witness_link::{INBOUND, Links, ServiceClass, Timing};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkSet;

use super::Scheduler;
use super::batch::compute_batch_len;
use super::expiry::get_load_max;
use super::holders::{Holder, PendingChunks, drop_distant_holders, select_holder};
use super::server::{OpenRequest, RequestClass, RequestKind};
use crate::availability::Availability;

/// The part of the window that background downloads get beside live ones.
const BACKGROUND_WINDOW_SHARE: f64 = 0.1;
/// The part of a very wide window that must be free before it is refilled.
const REFILL_SHARE: f64 = 0.2;
/// The last chunks of a witness are requested again after this part of the timeout.
const TIMEOUT_SHARE_MIN: f64 = 0.25;
/// At most this part of a witness counts as its last chunks, which bounds the duplicates of a small one.
const LAST_CHUNKS_SHARE_MAX: f64 = 0.125;
/// The multiple of the usual queue that a starved node may build at one peer.
const STARVED_QUEUE_FACTOR: f64 = 2.0;
/// The chunks of one peer that one round compares. It bounds the work of a round.
const CANDIDATES_MAX: usize = 256;

/// One witness for which chunks are requested.
pub(crate) struct Download<'a> {
    pub id: CommitmentId,
    pub availability: &'a Availability,
    pub is_live: bool,
    /// The part of the window that it may fill while no download is live.
    pub window_share: f64,
}

impl Scheduler {
    /// Returns the room in the window. Background downloads get a tenth beside live ones.
    fn get_room(&self, download: &Download) -> f64 {
        let [live_load, background_load] = self.loads;
        match (download.is_live, self.has_live_download) {
            (true, _) => 1.0 - live_load,
            (false, true) => BACKGROUND_WINDOW_SHARE - background_load,
            (false, false) => download.window_share - live_load - background_load,
        }
    }

    pub fn is_window_full(&self) -> bool {
        self.loads.iter().sum::<f64>() >= 1.0
    }

    /// Returns the chunks of `download` that an open request still covers.
    fn list_pending(&self, download: &Download, links: &Links, timing: &Timing) -> PendingChunks {
        let Download { id, availability, is_live, .. } = *download;
        // For the last chunks the downlink is idle, and every delay adds to the witness's own.
        let window_count = (timing.queue_us as f64 / links.get_download_chunk_us())
            .min(f64::from(availability.get_chunk_count()) * LAST_CHUNKS_SHARE_MAX);
        let missing_count = f64::from(availability.get_missing_count());
        let urgency = if !self.can_hedge {
            1.0
        } else {
            (missing_count / (window_count * 1.33)).clamp(TIMEOUT_SHARE_MIN, 1.0)
        };
        let overdue_at = links.get_reply_clock() as f64 - timing.deadline_us as f64 / 8.0;
        let planned = self.sources.list_timely(id, overdue_at).filter(|_| is_live);
        let mut pending =
            PendingChunks { reserved: planned.collect(), tentative: ChunkSet::default() };
        for (peer, server) in self.list_busy_servers() {
            let Some(oldest) = server.list_active().next() else { continue };
            let link = &links[peer];
            // A peer can claim any round trip, and must not reserve a chunk for that long.
            let rtt_us = link.get_rtt_us().min(timing.deadline_us / 5) as f64
                * if link.get_policy().is_fallback { urgency } else { 1.0 };
            let lifetime_us = (rtt_us + self.get_timeout_us(link, links, timing) * urgency) as u64;
            // Clients are served in turns, so a first reply does not wait for the peer's whole queue.
            let first_reply_us = self.compute_reply_bound_us(urgency, link, links, timing)
                + link.get_slow_start_us(INBOUND, 1);
            let is_silent = self.can_hedge
                && !server.is_proven
                && links.get_reply_clock()
                    > oldest.sent_at + link.get_rtt_us() + first_reply_us as u64;
            if is_silent || availability.find_exchange(peer).is_none_or(|it| it.is_excluded()) {
                continue;
            }
            for request in server.list_awaited().filter(|request| request.id == id) {
                if links.get_reply_clock() <= request.sent_at + lifetime_us {
                    pending.insert_chunk(request.index, request.kind);
                }
            }
        }
        pending
    }

    /// Returns the peers that offer a missing chunk of `download`, and may be asked for it.
    fn list_askable_peers(&self, download: &Download, links: &Links) -> Vec<PeerKey> {
        let is_askable = |peer: &PeerKey| {
            links[*peer].has_allowance()
                && !(download.is_live && links[*peer].exchanges_forecasts())
                && self.servers[*peer].can_take_request(download.id)
        };
        download.availability.list_suppliers().filter(is_askable).collect()
    }

    /// Returns the chunks other than `pending` that `peer` can supply, the best last.
    fn list_candidates(
        &mut self,
        peer: PeerKey,
        download: &Download,
        pending: &ChunkSet,
        links: &Links,
    ) -> Vec<u32> {
        let Download { id, availability, is_live, .. } = *download;
        let (link, server) = (&links[peer], &self.servers[peer]);
        let exchange = availability.find_exchange(peer).expect("a supplier has an exchange");
        let chunk_count = availability.get_chunk_count();
        // An origin that does not scatter must get requests for other chunks from each peer.
        let may_be_origin = exchange.was_origin() || !link.supports_push();
        let first_index = match !is_live || (exchange.is_complete() && may_be_origin) {
            true => (self.background_offset * f64::from(chunk_count)) as u32,
            false => 0,
        };
        let obtainable = availability.list_obtainable(exchange, pending, first_index as usize / 64);
        let is_unrequested = |index: &u32| !server.list_awaited().any(|it| it.is_for(id, *index));
        let mut candidates: Vec<_> =
            obtainable.take(CANDIDATES_MAX).filter(is_unrequested).collect();
        // A private node can be the only source for all of its sentries.
        let is_private = link.get_policy().service_class == ServiceClass::Preferred;
        let is_shared_source = (is_live && !link.supports_push())
            || (is_private && (!is_live || exchange.was_origin()));
        // So can the upstream peers for all gateways of a group.
        if (exchange.is_complete() && is_shared_source) || link.get_policy().is_upstream {
            // In index order, peers that reach the same index would repeat each other from there on.
            candidates.shuffle(&mut self.random);
            candidates.sort_by_key(|index| Reverse(availability.get_holder_count(*index)));
        } else {
            candidates
                .sort_unstable_by_key(|it| Reverse((it + chunk_count - first_index) % chunk_count));
        }
        candidates
    }

    fn build_holder<'a>(
        &self,
        now: Timestamp,
        (peer, candidates): (PeerKey, Vec<u32>),
        download: &Download,
        links: &'a Links,
        timing: &Timing,
    ) -> Holder<'a> {
        let Download { availability, is_live, .. } = *download;
        let (link, server) = (&links[peer], &self.servers[peer]);
        let competing =
            || server.list_awaited().filter(|it| it.class == RequestClass::Live || !is_live);
        let bound_us =
            competing().next().map_or(0.0, |it| it.get_service_bound_us(now, link, links, timing));
        let used_count = server.count_active()
            + if link.is_allowance_strict() { server.count_abandoned() } else { 0 };
        let is_private = link.get_policy().service_class == ServiceClass::Preferred;
        Holder {
            peer,
            link,
            is_urgent: is_live
                || 4 * availability.get_missing_count() < availability.get_chunk_count(),
            is_proven: server.is_proven,
            // Another sentry can request the same chunk for as long as a request is queued.
            downlink_share: match is_private && !is_live {
                true => 0.0,
                false => link.get_policy().downlink_share,
            },
            service_us: server.get_service_us(link, links, timing).max(bound_us),
            open_count: competing().count() as u32,
            credit_count: link.count_further_requests(used_count),
            candidates,
            selected: Vec::new(),
        }
    }

    /// Fills the window with requests for `download`, and returns them by peer.
    pub fn select_requests(
        &mut self,
        now: Timestamp,
        download: &Download,
        links: &Links,
        timing: &Timing,
    ) -> Vec<(PeerKey, Vec<u32>)> {
        let Download { id, availability, is_live, .. } = *download;
        let missing_count = f64::from(availability.get_missing_count());
        // The replies to a starved node wait for its own cores, and not at its peers.
        let is_starved = links.is_starved() && !links.is_downlink_congested();
        let queue_factor = if is_starved { STARVED_QUEUE_FACTOR } else { 1.0 };
        // A full uplink serves its clients in turns, so in a backlog each request goes to another peer.
        let batched_count = if self.has_backlog { 0 } else { availability.get_missing_count() };
        let batch_len = compute_batch_len(batched_count, links);
        let room_min = REFILL_SHARE * (1.0 - 1.0 / queue_factor);
        if self.get_room(download) <= if is_live { room_min } else { 0.0 } {
            return Vec::new();
        }
        let peers = self.list_askable_peers(download, links);
        if peers.is_empty() {
            return Vec::new();
        }
        let (mut pending, mut holders) = (self.list_pending(download, links, timing), Vec::new());
        for peer in peers {
            let candidates = self.list_candidates(peer, download, &pending.reserved, links);
            if !candidates.is_empty() {
                holders.push(self.build_holder(now, (peer, candidates), download, links, timing));
            }
        }
        if links.is_starved() {
            drop_distant_holders(&mut holders, links.get_download_chunk_us());
        }
        holders.shuffle(&mut self.random);
        let queue_us_max = (timing.queue_us as f64 * 1.5)
            .max((self.reply_delay_us * 1.5).min(timing.deadline_us as f64 / 50.0))
            * queue_factor;
        let remaining_us = missing_count * links.get_download_chunk_us() + queue_us_max;
        let class = if is_live { RequestClass::Live } else { RequestClass::Background };
        while self.get_room(download) > 0.0
            && let Some(holder) = select_holder(&mut holders, batch_len, queue_us_max, remaining_us)
        {
            let needs_second_peer = self.can_hedge && !holder.is_proven;
            let get_kind = |index| match needs_second_peer && availability.was_requested(index) {
                true => RequestKind::Tentative,
                false => RequestKind::Regular,
            };
            let reserve_chunk = |index: &u32| pending.insert_chunk(*index, get_kind(*index));
            let Some(index) = std::iter::from_fn(|| holder.candidates.pop()).find(reserve_chunk)
            else {
                continue;
            };
            let load = links.get_request_load(holder.link, timing);
            let unused_load =
                get_load_max(holder.service_us, links) - load * f64::from(holder.open_count);
            self.loads[class as usize] += unused_load.clamp(0.0, load);
            holder.selected.push(index);
            holder.open_count += 1;
            let (depth, kind) = (holder.open_count, get_kind(index));
            let request = OpenRequest { id, index, sent_at: now, depth, kind, class };
            self.add_request(holder.peer, request);
        }
        holders.retain(|holder| !holder.selected.is_empty());
        holders.into_iter().map(|holder| (holder.peer, holder.selected)).collect()
    }
}
