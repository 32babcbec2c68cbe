//! Swarm pull: requesting offered chunks.
//!
//! Outside the plan, and in the background, a node requests a chunk as soon as a peer offers it. In
//! a cell it waits until the offer is older than a push should take. If no member has the chunk,
//! the members take turns, in an order that each computes alone, to import it for all.

use rand::Rng;
use witness_commitment::PublicKey;

use super::requests::get_request_window;
use crate::chunk_set::iterate_word;
use crate::delay::get_quantile;
use crate::limits::MILLISECOND_US;
use crate::node::mesh::shortcuts::ParentWaits;
use crate::node::sentries::sentry::get_load_penalty_us;
use crate::node::upload::load::SATURATED_DOWNLINK_US;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::transfer::{Exchange, Offer, OpenRequest, ServerKind};
use crate::{ChunkScheme, Timestamp};

/// An offered chunk is overdue after this time, plus the current lag of the cell.
const OVERDUE_US: u64 = 45 * MILLISECOND_US;
/// How long an overdue offer is believed if its member has sent no chunk of this witness.
const UNPROVEN_OFFER_US: u64 = 30 * MILLISECOND_US;
/// In a cell with few members replies fill the downlink, and the request windows keep the queue below this.
const FEW_MEMBERS_QUEUE_US_MAX: u64 = 80 * MILLISECOND_US;
const LAG_PERCENTILE: usize = 75;
/// If the members at this percentile are far ahead, they can repair what the others owe. The cell's lag
/// is then at most a multiple of theirs, plus the margin, whatever the others claim.
const FAST_LAG_PERCENTILE: usize = 20;
const LAG_FACTOR_MAX: u64 = 3;
const LAG_MARGIN_US: u64 = 100 * MILLISECOND_US;
const CELL_LAG_US_MAX: u64 = 1500 * MILLISECOND_US;
/// Each importer in turn gets this time, plus the round trip to the source.
const IMPORT_TURN_US: u64 = 60 * MILLISECOND_US;
/// Members later in the order request the chunk only for themselves.
const IMPORTER_COUNT: u64 = 3;
/// Requests to one peer in one pass within a cell, which spreads repair over the members.
const REPAIR_BATCH_CHUNKS: usize = 4;
/// Few members share this many instead, which still fill the link.
const REPAIR_PASS_CHUNKS: usize = 40;
/// A cell that lacks more chunks is not about to complete.
const BEHIND_CHUNK_COUNT: u64 = 32;

/// Returns false if the peer's offers must not keep this node from asking others. A member is
/// expected to push, so one that has long offered missing chunks and never sent any may withhold.
pub(crate) fn is_credible(now: Timestamp, peer: &Peer, exchange: &Exchange) -> bool {
    let is_stale = |offer: &Offer| {
        now > offer.offered_at + OVERDUE_US + peer.delay.get_rtt_us() + UNPROVEN_OFFER_US
    };
    let is_unproven = peer.is_cell_member() && exchange.useful_bytes == 0;
    peer.is_reliable(now) && !(is_unproven && exchange.offers.front().is_some_and(is_stale))
}

/// The position of a member in the order of importers of a chunk: rendezvous hashing.
pub(crate) fn score_importer(identity: &PublicKey, index: u32) -> u64 {
    let prefix = *identity.0.first_chunk().expect("a key has 32 bytes");
    let mixed = (u64::from_le_bytes(prefix) ^ u64::from(index)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

/// What one scan of the offers needs to know about the other peers.
pub(crate) struct OfferScan {
    /// `None` if offers are requested at once.
    overdue_us: Option<u64>,
    /// Bitmaps of the chunks that reliable members offer, and that any reliable peer offers.
    pub offered_in_cell: Vec<u64>,
    offered_reliably: Vec<u64>,
    /// The members that can import.
    pub reliable_members: Vec<PublicKey>,
    parent_waits: Option<ParentWaits>,
}

/// How the offers of one peer are treated in one scan.
struct Server {
    slot: Slot,
    kind: ServerKind,
    /// Its chunks come from outside the cell, so the members request them in turns.
    is_import: bool,
    /// It is a private peer that supplies bypassed chunks.
    is_supplier: bool,
    /// The age at which an offer is overdue, and at which its first importer requests it.
    wait_us: u64,
    first_wait_us: u64,
    request_count_max: usize,
}

struct Candidate {
    index: u32,
    /// This node will push the chunk to its cell.
    has_duty: bool,
}

impl OfferScan {
    pub fn is_offered_in_cell(&self, index: u32) -> bool {
        self.offered_in_cell[index as usize / 64] >> (index % 64) & 1 == 1
    }

    /// Returns how many members import the chunk before `identity`, up to `IMPORTER_COUNT`.
    pub fn rank_importer(&self, identity: &PublicKey, index: u32) -> u64 {
        let own_score = score_importer(identity, index);
        let earlier =
            self.reliable_members.iter().filter(|member| score_importer(member, index) < own_score);
        earlier.take(IMPORTER_COUNT as usize).count() as u64
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Returns true if the chunks of this transfer normally arrive without a request.
    pub(crate) fn waits_for_pushes(&self, transfer_index: TransferIndex) -> bool {
        let transfer = &self.transfers[transfer_index];
        self.topology.has_cell() && transfer.is_live() && !transfer.is_detached
    }

    /// Returns the lag that most members stay within.
    pub(crate) fn get_cell_lag_us(&self, now: Timestamp, transfer_index: TransferIndex) -> u64 {
        // A member that offers nothing may wait for its disk, and then its queue never drains.
        let exchanges = &self.transfers[transfer_index].exchanges;
        let lags: Vec<_> = (self.peers.iter())
            .filter(|(slot, peer)| {
                peer.is_cell_member() && peer.is_reliable(now) && exchanges[*slot].summary_count > 0
            })
            .map(|(_, peer)| peer.get_lag_us() + peer.delay.get_rtt_us())
            .collect();
        let get_lag_us = |percent| get_quantile(lags.clone(), percent).unwrap_or(0);
        let lag_us_max = LAG_MARGIN_US + LAG_FACTOR_MAX * get_lag_us(FAST_LAG_PERCENTILE);
        get_lag_us(LAG_PERCENTILE).min(lag_us_max).min(CELL_LAG_US_MAX)
    }

    pub(crate) fn request_chunks(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        if self.transfers[transfer_index].is_complete()
            || self.is_link_slow(now)
            || self.is_preempted(transfer_index)
            || self.downlink.get_request_allowance(now) == 0
            || !self.begin_offer_search(now, transfer_index)
        {
            return;
        }
        let waits = self.waits_for_pushes(transfer_index);
        // Until its commitment is on disk a member can offer nothing, so its requests are never cancelled.
        let is_offering = self.transfers[transfer_index].is_accepted;
        let queue_us_max =
            if self.has_few_members() { FEW_MEMBERS_QUEUE_US_MAX } else { SATURATED_DOWNLINK_US };
        let has_many_servers = waits || self.transfers[transfer_index].is_detached;
        if has_many_servers && (!is_offering || self.get_downlink_queue_us(now) > queue_us_max) {
            return;
        }
        let overdue_us = waits.then(|| {
            OVERDUE_US + self.cell_load.slack_us + self.get_cell_lag_us(now, transfer_index)
        });
        let has_cell = self.topology.has_cell();
        if has_cell {
            self.update_cell_progress(now, transfer_index);
        }
        let servers = self.rank_servers(now, transfer_index, overdue_us);
        if servers.is_empty() {
            return;
        }
        let needs_offers =
            has_cell || servers.last().is_some_and(|&(is_last_resort, ..)| is_last_resort);
        let scan = self.scan_offers(now, transfer_index, overdue_us, needs_offers);
        for (_, _, slot) in servers {
            self.request_from_peer(now, transfer_index, slot, &scan);
        }
    }

    fn update_cell_progress(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &mut self.transfers[transfer_index];

        let members = self.peers.iter_live_members(now);
        let counts =
            members.map(|(slot, _)| transfer.exchanges[slot].summary_count.into()).collect();
        let count = get_quantile(counts, 49).unwrap_or(0).max(transfer.held_count.into());
        transfer.is_cell_behind = count + BEHIND_CHUNK_COUNT < u64::from(transfer.chunk_count);
    }

    /// Returns the peers that have a due offer and room in their window, the best first. Each item
    /// has whether the peer is a last resort, its expected delay in microseconds, and its slot.
    fn rank_servers(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        overdue_us: Option<u64>,
    ) -> Vec<(bool, u64, Slot)> {
        let has_few_members = self.has_few_members();
        let transfer = &mut self.transfers[transfer_index];
        let mut servers = Vec::new();
        for (slot, peer) in self.peers.iter() {
            let Exchange { offers, open_requests, .. } = &mut transfer.exchanges[slot];
            while offers
                .pop_front_if(|offer| offer.bits & !transfer.held.get_word(offer.word_index) == 0)
                .is_some()
            {}
            let is_due = offers.front().is_some_and(|offer| {
                now >= offer.offered_at + overdue_us.unwrap_or(0)
                    || self.bypass.is_supplier(peer)
                    || self.feeder.is_feeding(peer)
                    || (has_few_members && !peer.is_cell_member())
            });
            if is_due && peer.is_live(now) && open_requests.len() < get_request_window(now, peer) {
                let jitter_us = self.random.random_range(0..4 * MILLISECOND_US);
                let delay_us = peer.get_reply_time_us(now)
                    + peer.get_lag_us()
                    + jitter_us
                    + get_load_penalty_us(peer.private_percent);
                servers.push((!is_credible(now, peer, &transfer.exchanges[slot]), delay_us, slot));
            }
        }
        servers.sort_unstable();
        servers
    }

    pub(crate) fn scan_offers(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        overdue_us: Option<u64>,
        needs_offers: bool,
    ) -> OfferScan {
        let transfer = &self.transfers[transfer_index];
        let is_background = transfer.priority.is_background;
        let word_count = if needs_offers { transfer.get_word_count() } else { 0 };
        let mut scan = OfferScan {
            overdue_us,
            offered_in_cell: vec![0; word_count],
            offered_reliably: vec![0; word_count],
            reliable_members: Vec::new(),
            parent_waits: self.estimate_parent_waits(now, transfer_index),
        };
        for (slot, peer) in self.peers.iter().filter(|_| needs_offers) {
            let exchange = &transfer.exchanges[slot];
            // In the background no member pushes, so one that has sent nothing is not suspect.
            if !(is_credible(now, peer, exchange) || (is_background && peer.is_reliable(now))) {
                continue;
            }
            let is_member = peer.is_cell_member() && !transfer.is_source(slot);
            for offer in &exchange.offers {
                scan.offered_reliably[offer.word_index] |= offer.bits;
                if is_member && !peer.bypass.contains_word(offer.word_index) {
                    scan.offered_in_cell[offer.word_index] |= offer.bits;
                }
            }
            let is_receiving = exchange.summary_count > 0
                || ((transfer.held_count == 0 || is_background) && exchange.summary.is_some());
            if is_member && is_receiving && !exchange.is_searching && !peer.is_recovering(now) {
                scan.reliable_members.push(peer.identity);
            }
        }
        scan
    }

    /// Decides how the offers of the peer in `slot` are treated.
    fn assess_server(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        scan: &OfferScan,
    ) -> Server {
        let (peer, transfer) = (&self.peers[slot], &self.transfers[transfer_index]);
        let exchange = &transfer.exchanges[slot];
        let is_import = self.topology.has_cell()
            && !transfer.is_detached
            && (!peer.is_cell_member() || transfer.is_source(slot));
        let is_last_resort = !is_credible(now, peer, exchange);
        let is_supplier = is_import && !is_last_resort && self.bypass.is_supplier(peer);
        let is_near = match scan.overdue_us {
            Some(_) => is_supplier || !is_import,
            None => transfer.is_detached && self.is_final_server(transfer_index, slot),
        };
        let kind = if is_last_resort {
            ServerKind::LastResort
        } else if is_near {
            ServerKind::Near
        } else if is_import && transfer.is_live() && exchange.useful_bytes == 0 {
            ServerKind::Unproven
        } else {
            ServerKind::Proven
        };
        // A peer off the tree is ahead of this cell by design, and a demoted one may offer falsely.
        let is_timely = !is_last_resort && self.is_tree_neighbor(transfer.tree, peer.cell);
        let extra_us = if is_timely { 0 } else { OVERDUE_US + peer.delay.get_rtt_us() / 2 };
        let wait_us = scan.overdue_us.map_or(0, |overdue_us| overdue_us + extra_us);
        // The first importer does not wait at a feeder. The others keep their turns.
        let is_feeder = self.is_feeder(peer) && !is_last_resort;
        let first_wait_us = if is_feeder || is_supplier { 0 } else { wait_us };
        let mut request_count_max = (get_request_window(now, peer))
            .saturating_sub(exchange.open_requests.len())
            .min(self.downlink.get_request_allowance(now));
        if !transfer.is_live() {
            request_count_max = request_count_max.min(self.get_background_allowance());
        }

        if scan.overdue_us.is_some() && !is_import {
            let share = REPAIR_PASS_CHUNKS / (scan.reliable_members.len() + 1);
            let batch_len =
                if self.is_downlink_full() { 0 } else { REPAIR_BATCH_CHUNKS.max(share) };
            request_count_max = request_count_max.min(batch_len);
        }
        Server { slot, kind, is_import, is_supplier, wait_us, first_wait_us, request_count_max }
    }

    /// Lists the chunks that may be requested from `server` now, the most urgent first.
    fn list_candidates(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        server: &Server,
        scan: &OfferScan,
    ) -> Vec<Candidate> {
        let (peer, transfer) = (&self.peers[server.slot], &self.transfers[transfer_index]);
        let exchange = &transfer.exchanges[server.slot];
        let expected = (scan.parent_waits.as_ref())
            .map(|waits| self.find_expected_chunks(now, transfer_index, server.slot, waits));
        // Nodes that take no turns start at different chunks of a holder, and then supply each other.
        let start = if transfer.priority.is_background || transfer.is_detached {
            (score_importer(&self.config.identity, 0) >> 32) as usize % exchange.offers.len().max(1)
        } else {
            0
        };
        let offers = exchange.offers.range(start..).chain(exchange.offers.range(..start));
        // Once nothing arrives, a duplicate costs less than the wait for a bypassed chunk.
        let is_idle = now > transfer.progressed_at + OVERDUE_US;
        let has_skew = scan.overdue_us.is_some() && !is_idle;
        // A chunk that another request may yet bring waits for those that nobody has requested.
        let (mut first, mut repeated) = (Vec::new(), Vec::new());
        for offer in offers.take_while(|offer| now >= offer.offered_at + server.first_wait_us) {
            if first.len() >= server.request_count_max {
                break;
            }
            let (word, age_us) = (offer.word_index, now - offer.offered_at);
            let is_bypassed = server.is_supplier && self.bypass.words.contains_word(word);
            let is_import = server.is_import && !is_bypassed;
            let skew_us = if has_skew { self.bypass.get_skew_us(peer, word) } else { 0 };
            if !is_bypassed
                && (server.is_supplier || skew_us > 0)
                && age_us < server.wait_us + skew_us
            {
                continue;
            }
            let mut excluded = self.get_excluded_word(now, transfer_index, server, scan, offer);
            excluded |= expected.as_ref().map_or(0, |expected| expected.get_word(word));
            // In the background whole bodies are offered, so turns pass only while nothing arrives.
            let idle_us =
                if transfer.is_live() { age_us } else { age_us.min(now - transfer.progressed_at) };
            let turn =
                idle_us.saturating_sub(server.wait_us) / (IMPORT_TURN_US + peer.delay.get_rtt_us());
            if is_import && (transfer.is_live() || turn < IMPORTER_COUNT) {
                excluded |= scan.offered_in_cell[word];
            }
            for index in iterate_word(word, offer.bits & !excluded) {
                // Other members have no link to a peer outside the plan, so this node is first.
                let rank = if is_import && peer.cell.is_some() {
                    scan.rank_importer(&self.config.identity, index)
                } else {
                    0
                };
                let is_pending = transfer.pending.iter().any(|pending| pending.contains(index));
                let candidate = Candidate { index, has_duty: is_import && rank < IMPORTER_COUNT };
                match rank {
                    0 if !is_pending => first.push(candidate),
                    _ if rank <= turn => repeated.push(candidate),
                    _ => {}
                }
            }
        }
        // The other request, or the earlier importer, reaches the newest offers last.
        first.extend(repeated.into_iter().rev());
        first.truncate(server.request_count_max);
        first
    }

    /// Returns the chunks in the word of `offer` that are held, requested, or left to a better server.
    fn get_excluded_word(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        server: &Server,
        scan: &OfferScan,
        offer: &Offer,
    ) -> u64 {
        let (peer, transfer) = (&self.peers[server.slot], &self.transfers[transfer_index]);
        let exchange = &transfer.exchanges[server.slot];
        let (word, age_us) = (offer.word_index, now - offer.offered_at);
        let mut excluded = transfer.held.get_word(word) | exchange.requested.get_word(word);
        for pending in &transfer.pending[..=server.kind as usize] {
            excluded |= pending.get_word(word);
        }
        // A private or detached node has few servers, and the reliable ones may be the slower.
        let is_fallback = (peer.is_sentry || transfer.is_detached) && age_us > OVERDUE_US;
        if !peer.is_reliable(now) && !is_fallback {
            excluded |= scan.offered_reliably[word];
        }
        if age_us < server.wait_us {
            excluded |= transfer.importing.get_word(word);
        }
        excluded
    }

    fn request_from_peer(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        scan: &OfferScan,
    ) {
        let server = self.assess_server(now, transfer_index, slot, scan);
        let candidates = self.list_candidates(now, transfer_index, &server, scan);
        let transfer = &mut self.transfers[transfer_index];
        let exchange = &mut transfer.exchanges[slot];
        let mut indexes = Vec::new();
        for Candidate { index, has_duty } in candidates {
            if !exchange.requested.insert(index) {
                continue;
            }
            if has_duty && transfer.importing.insert(index) {
                self.counters.chunks_imported += 1;
            }
            transfer.pending[server.kind as usize].insert(index);
            exchange.open_requests.push_back(OpenRequest {
                index,
                requested_at: now,
                server_kind: server.kind,
                earlier_reply_count: exchange.reply_count,
                is_expired: false,
            });
            indexes.push(index);
        }
        if !indexes.is_empty() {
            self.downlink.record_requests(now, indexes.len());
            let id = transfer.id;
            self.send_request(slot, id, &indexes);
        }
    }
}
