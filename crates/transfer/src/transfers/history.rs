//! The downloads and bodies of a range of old witnesses.

use std::ops::RangeInclusive;

use witness_commitment::{CHUNK_LEN, CommitmentId};
use witness_commitment_store::{BlockId, CommitmentStore};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::{ChunkScheme, ChunkSummary, LinkReport, Progress};

use super::Transfers;
use crate::outbox::{Outbox, Output, ReleaseReason};
use crate::table::Table;
use crate::transfer::Transfer;

/// The part of `queue_us` that the requests of a prefetch may wait at their holders. About that long
/// passes between a live block's announcement and its first chunks.
const PREFETCH_QUEUE_SHARE: f64 = 0.25;

/// Returns the part of the request window that `transfer` may fill. A new live block waits for all replies
/// that are open, so those of a prefetch cover only the round trip and a short queue.
pub(crate) fn compute_window_share<S: ChunkScheme>(transfer: &Transfer, outbox: &Outbox<S>) -> f64 {
    if !transfer.lifecycle.is_prefetch {
        return 1.0;
    }
    let Outbox { links, timing, .. } = outbox;
    // The window counts each request as a whole chunk.
    let chunk_share = transfer.get_commitment().witness_len as f64
        / (f64::from(transfer.get_chunk_count()) * CHUNK_LEN as f64);
    let queue_us = timing.queue_us as f64 * PREFETCH_QUEUE_SHARE;
    let get_share = |peer| {
        let period_us = (links[peer].get_rtt_us() + links.get_loop_delay_us()) as f64 + queue_us;
        let request_count = period_us / (links.get_download_chunk_us() * chunk_share);
        request_count * links.get_request_load(&links[peer], timing)
    };
    transfer.availability.list_suppliers().map(get_share).fold(0.0, f64::max).min(1.0)
}

/// Returns true if a prefetch requests nothing now, because the only live download can fill the downlink
/// and is within its deadline. Otherwise it gets the share of any other old witness, so it never starves.
pub(crate) fn is_prefetch_paused<S: ChunkScheme>(
    now: Timestamp,
    live_ids: &[CommitmentId],
    table: &Table<S>,
    outbox: &Outbox<S>,
) -> bool {
    let [id] = live_ids else { return false };
    table.find_transfer(id).is_some_and(|live| live.needs_whole_link(now, outbox))
}

/// Lets `holder` count as having offered the whole witness.
fn assume_offers<S: ChunkScheme>(
    now: Timestamp,
    holder: PeerKey,
    transfer: &mut Transfer,
    outbox: &mut Outbox<S>,
) {
    let chunks = ChunkSummary::build_full(transfer.get_chunk_count());
    let progress =
        Progress { link: LinkReport::default(), id: transfer.id, chunks, is_origin: false };
    transfer.receive_progress(now, holder, &progress, outbox);
}

impl<S: ChunkScheme> Transfers<S> {
    /// Opens the download of `block` as a demanded one, and returns false if there is no room. Each of
    /// `holders` counts as having offered the whole witness, and the neighbors are queried only after a
    /// stall. Without `holders`, they are queried at once. Call [`Self::update_priorities`] next.
    pub fn open_prefetch(
        &mut self,
        now: Timestamp,
        block: BlockId,
        holders: &[PeerKey],
        store: &CommitmentStore,
    ) -> bool {
        let Some((id, announcement)) = store.find_choice(block) else { return false };
        let commitment = &announcement.commitment;
        if !self.build_selection(store).has_room_for_missed(now, commitment, &[])
            || (holders.is_empty() && !self.admission.missed.try_charge_query(now))
        {
            return false;
        }
        let Self { table, outbox, admission, .. } = self;
        let Some(transfer) = table.open_transfer(now, (id, announcement), None, store, outbox)
        else {
            return false;
        };
        admission.add_demand(now, block, true);
        transfer.lifecycle.is_prefetch = true;
        holders.iter().for_each(|peer| assume_offers(now, *peer, transfer, outbox));
        transfer.lifecycle.skips_query = !holders.is_empty();
        transfer.has_invited_peers = !holders.is_empty();
        transfer.invite_peers_once(now, outbox);
        true
    }

    /// Adds `peer` to the holders of the prefetches that have opened without a query, if it `has_height`.
    /// Otherwise the peer that answers first would be their only source.
    pub fn add_holder(&mut self, now: Timestamp, peer: PeerKey, has_height: impl Fn(u64) -> bool) {
        for transfer in self.table.list_transfers_mut().0 {
            if transfer.lifecycle.skips_query
                && !transfer.is_complete()
                && transfer.availability.find_exchange(peer).is_none()
                && has_height(transfer.id.height)
            {
                assume_offers(now, peer, transfer, &mut self.outbox);
            }
        }
    }

    /// Keeps the body or the download of `block` from giving way. Returns false if it has neither.
    pub fn renew_prefetch(&mut self, now: Timestamp, block: BlockId, id: &CommitmentId) -> bool {
        if self.table.bodies.is_held(id) {
            self.table.bodies.record_use(now, id);
        } else if self.table.find_transfer(id).is_some() {
            self.admission.add_demand(now, block, true);
        } else {
            return false;
        }
        true
    }

    /// Frees the memory of a complete body, unless it has been live or a peer is requesting it.
    pub fn release_prefetch(&mut self, now: Timestamp, block: BlockId, id: &CommitmentId) {
        self.admission.remove_demand(&block);
        let is_used = (self.table.find_transfer(id))
            .is_some_and(|it| it.lifecycle.has_been_live() || it.queue.has_open_requests());
        if !is_used && self.table.bodies.find_body(id).is_some_and(|it| !it.is_pinned()) {
            // The holders ignore this node's offers, so they get no `Withdraw`.
            if let Some(transfer) = self.table.find_transfer_mut(id) {
                let exchanges = transfer.availability.list_exchanges();
                let holders = exchanges.filter(|(_, it)| it.is_complete()).map(|(peer, _)| peer);
                Vec::from_iter(holders).into_iter().for_each(|peer| transfer.remove_peer(peer));
            }
            self.table.close_transfer(now, id, &mut self.outbox);
            self.table.remove_body(now, id, &mut self.outbox);
        }
    }

    /// Removes an expired body from the disk. A copy in memory stays.
    pub fn delete_stored(&mut self, now: Timestamp, id: CommitmentId) {
        self.outbox.push_output(Output::ReleaseBody(id, ReleaseReason::Expired));
        self.table.set_stored(now, id, false, &mut self.outbox);
    }

    pub fn is_only_on_disk(&self, id: &CommitmentId) -> bool {
        self.table.bodies.is_stored(id) && self.table.bodies.find_body(id).is_none()
    }

    /// Returns true if `id` has a transfer that has not stalled.
    pub fn is_downloading(&self, id: &CommitmentId) -> bool {
        self.table.find_transfer(id).is_some_and(|transfer| transfer.is_downloading())
    }

    pub fn has_been_live(&self, id: &CommitmentId) -> bool {
        self.table.find_transfer(id).is_some_and(|transfer| transfer.lifecycle.has_been_live())
    }

    /// Iterates over the blocks whose transfers are or have been live.
    pub fn list_live_blocks(&self) -> impl Iterator<Item = BlockId> {
        let transfers = self.table.list_transfers().iter();
        transfers.filter(|it| it.lifecycle.has_been_live()).map(|it| it.get_commitment().into())
    }

    /// Iterates over the bodies at `heights` that are on disk, in ascending order.
    pub fn list_stored_at(
        &self,
        heights: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = CommitmentId> {
        let first = CommitmentId { height: *heights.start(), digest: [0; 24] };
        let last = CommitmentId { height: *heights.end(), digest: [u8::MAX; 24] };
        self.table.bodies.get_stored().range(first..=last).copied()
    }

    /// Iterates over the complete bodies in memory, in ascending order.
    pub fn list_cached(&self) -> impl Iterator<Item = CommitmentId> {
        self.table.bodies.list_bodies().filter(|(_, body)| body.is_complete()).map(|(id, _)| *id)
    }

    pub fn count_stored(&self) -> usize {
        self.table.bodies.get_stored().len()
    }
}
