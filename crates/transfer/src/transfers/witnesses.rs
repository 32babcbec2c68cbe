//! The events that start a transfer, or change its priority or its body.

use std::collections::BTreeSet;

use witness_commitment::{CommitmentId, PublicKey, VerifiedAnnouncement};
use witness_commitment_store::{BlockId, CommitmentStore};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::{Announce, ChunkScheme};

use super::Transfers;
use crate::outbox::{Output, ReleaseReason};
use crate::priority::{Class, Priority};
use crate::selection::Selection;
use crate::transfer::build_announce;

impl<S: ChunkScheme> Transfers<S> {
    /// Pauses the downloads of old witnesses until the publish, for at most a third of the deadline.
    /// Uploads that end in no publish pause them for at most a quarter of the time.
    pub fn begin_upload(&mut self, now: Timestamp) {
        let deadline_us = self.outbox.timing.deadline_us;
        if self.outbox.upload_ends_at.is_none_or(|ends_at| now > ends_at + deadline_us) {
            self.outbox.upload_ends_at = Some(now + deadline_us / 3);
        }
    }

    /// Notes a commitment that the store has just reserved. Only such a one can become live.
    pub fn add_commitment(&mut self, now: Timestamp, id: CommitmentId) {
        self.finish_searches();
        self.admission.add_commitment(now, id);
    }

    /// Records the transfers that have closed. Call it before a witness is needed anew, because its
    /// earlier completion would cancel that.
    pub(super) fn finish_searches(&mut self) {
        for (id, outcome) in self.table.take_search_outcomes() {
            self.admission.finish_search(id, outcome);
        }
    }

    /// Fetches a witness whose announcement this node could not use when it arrived.
    pub fn require_witness(&mut self, now: Timestamp, id: CommitmentId) {
        self.finish_searches();
        self.admission.missed.require_witness(now, id);
    }

    /// Starts the download of an announced witness if it is live, and then announces it to all
    /// neighbors. Returns true if it has done so.
    pub fn receive_announce(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        id: CommitmentId,
        announce: &Announce,
        store: &CommitmentStore,
    ) -> bool {
        let wait_us = self.outbox.links[peer].get_wait_us(now, announce.sent_at_us);
        let age_us = u64::from(announce.age_us) + wait_us;
        let transfer = self.table.find_transfer_mut(&id);
        transfer.into_iter().for_each(|transfer| transfer.availability.repeat_offers(peer));
        if !self.build_selection(store).open_for_announce(now, peer, id, age_us) {
            return false;
        }
        let transfer = self.table.find_transfer_mut(&id).expect("the transfer is open");
        transfer.spread_announcement(now, Some(peer), &mut self.outbox);
        // A single chunk needs no plan: it follows the announcement, at one one-way delay for each hop.
        let link = &self.outbox.links[peer];
        if transfer.is_single_chunk()
            && link.get_policy().accepts_forecasts
            && link.has_allowance()
            && !link.is_allowance_strict()
            && self.scheduler.can_park_request(peer)
            && !self.scheduler.has_open_request(peer, id)
        {
            self.scheduler.add_parked_request(now, peer, id);
            transfer.send_request(now, peer, vec![0], &mut self.outbox);
        }
        self.update_priorities(now, store);
        true
    }

    /// Asks every peer for its offers of `id`, if that transfer is open.
    pub fn query_peers(&mut self, now: Timestamp, id: &CommitmentId) {
        let Some(transfer) = self.table.find_transfer_mut(id) else { return };
        for peer in Vec::from_iter(self.outbox.links.list_links().map(|(peer, _)| peer)) {
            transfer.send_offer(now, peer, true, &mut self.outbox);
        }
    }

    /// Announces a commitment that is not live to all neighbors other than `source`.
    pub fn forward_announcement(
        &mut self,
        now: Timestamp,
        announcement: &VerifiedAnnouncement,
        source: Option<PeerKey>,
    ) {
        let neighbors = self
            .outbox
            .links
            .list_links()
            .filter(|(peer, link)| link.get_policy().is_neighbor && Some(*peer) != source);
        for peer in neighbors.map(|(peer, _)| peer).collect::<Vec<_>>() {
            self.outbox.send_message(now, peer, build_announce(now, announcement, None));
        }
    }

    /// Takes the whole body that this node's producer has signed, and scatters it. With `is_repeat`,
    /// the commitment was known before, and only the peers that lack the body get it.
    pub fn publish_body(
        &mut self,
        now: Timestamp,
        announcement: VerifiedAnnouncement,
        chunks: Vec<S::Verified>,
        is_repeat: bool,
        store: &CommitmentStore,
    ) {
        let (commitment, id) = (announcement.commitment, announcement.commitment.compute_id());
        let is_in_memory = self.table.bodies.find_body(&id).is_some_and(|body| body.is_complete());
        let is_spreading = self.table.find_transfer(&id).is_some_and(|it| {
            let mut exchanges = it.availability.list_exchanges();
            it.scatter.is_some()
                || (it.lifecycle.is_live() && exchanges.any(|(_, it)| it.get_offered_count() > 0))
        });
        self.outbox.upload_ends_at = None;
        if is_in_memory && is_spreading {
            return;
        }
        self.table.close_transfer(now, &id, &mut self.outbox);
        if !is_in_memory {
            self.table.bodies.remove_body(&id);
            // The body is in memory already and cannot be fetched, so it is kept even without room.
            let priority = Priority { class: Class::Current, order: now };
            self.table.evict_bodies(now, &commitment, priority, store, &mut self.outbox);
            self.table.bodies.insert_published(now, id, commitment, chunks);
            self.outbox.push_output(Output::ChunksReadable(commitment));
            self.outbox.push_output(Output::BodyCompleted(commitment));
        }
        if !self.table.make_room_for_live(now, (id, &commitment), true, &mut self.outbox) {
            return self.forward_announcement(now, &announcement, None);
        }
        let Some(transfer) =
            self.table.open_transfer(now, (id, announcement), None, store, &mut self.outbox)
        else {
            return self.forward_announcement(now, &announcement, None);
        };
        match is_repeat {
            true => transfer.lifecycle.mark_repeated(now, now, &self.outbox.timing),
            false => transfer.lifecycle.mark_spreading(now, now, now),
        }
        transfer.queried_peers = is_repeat.then(BTreeSet::new);
        transfer.lifecycle.record_completion(now);
        self.outbox.links.record_publish();
        transfer.start_scatter(now, 0..commitment.get_chunk_count(), &mut self.outbox);
        transfer.update_recipients(now, self.uplink.get_recipients_mut(), &mut self.outbox);
        self.update_priorities(now, store);
        crate::uplink::finish_scatters(now, self.table.list_transfers_mut().0, &self.outbox);
    }

    /// Notes a new header that names `producer`.
    pub fn record_header(&mut self, producer: &PublicKey) {
        self.admission.refund_signer(producer, &self.outbox.timing);
    }

    /// Takes a header, a schedule or an accepted commitment into account.
    pub fn update_priorities(&mut self, now: Timestamp, store: &CommitmentStore) {
        self.build_selection(store).update_priorities(now);
        if self.is_active(now) {
            self.activate(now);
        }
    }

    /// Fetches a witness of one of the latest headers that this node has only just learned of.
    pub fn fetch_if_missed(&mut self, now: Timestamp, block: BlockId, store: &CommitmentStore) {
        self.build_selection(store).fetch_if_missed(now, block);
    }

    pub(super) fn build_selection<'a>(
        &'a mut self,
        store: &'a CommitmentStore,
    ) -> Selection<'a, S> {
        let Self { admission, table, outbox, .. } = self;
        Selection { admission, table, outbox, store }
    }

    /// Notes that a client waits for `block`, so that a missing body is fetched.
    pub fn demand_witness(&mut self, now: Timestamp, block: BlockId, store: &CommitmentStore) {
        self.table.store_unread_bodies();
        self.admission.add_demand(now, block, true);
        if let Some((id, _)) = store.find_choice(block)
            && self.table.bodies.record_demand(&id)
        {
            self.outbox.push_output(Output::BodyDemanded(id));
        }
        self.build_selection(store).open_demanded(now, block);
        self.update_priorities(now, store);
    }

    /// Drops a body whose commitment is no longer on record.
    pub fn discard_body(&mut self, now: Timestamp, id: CommitmentId) {
        if self.table.bodies.set_stored(id, false) {
            self.outbox.push_output(Output::ReleaseBody(id, ReleaseReason::CommitmentRemoved));
        }
        self.discard_from_memory(now, id);
    }

    /// Like [`Self::discard_body`], but a stored body stays, for when its commitment returns.
    pub fn discard_from_memory(&mut self, now: Timestamp, id: CommitmentId) {
        self.table.bodies.remove_body(&id);
        self.table.close_transfer(now, &id, &mut self.outbox);
    }

    /// Offers a complete body to the disk cache, unless only a peer has needed it.
    pub fn store_body(&mut self, id: &CommitmentId, store: &CommitmentStore) {
        let is_for_peer = self.table.bodies.find_body(id).is_some_and(|body| body.is_for_peer())
            && self.table.find_transfer(id).is_some_and(|it| it.lifecycle.get_client().is_some());
        if !is_for_peer {
            self.table.store_body(id, store, &mut self.outbox);
        }
    }

    pub fn resize_cache(&mut self, now: Timestamp, capacity_bytes: u64, store: &CommitmentStore) {
        self.table.resize_cache(now, capacity_bytes, store, &mut self.outbox);
    }

    pub fn set_body_stored(&mut self, now: Timestamp, id: CommitmentId, is_stored: bool) {
        self.table.set_stored(now, id, is_stored, &mut self.outbox);
    }

    pub fn finish_disk_read(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        index: u32,
        chunk: Option<S::Raw>,
    ) {
        let commitment = self.table.find_transfer(&id).map(|transfer| *transfer.get_commitment());
        if !self.table.bodies.finish_disk_read(now, (id, index), commitment.as_ref(), chunk) {
            self.outbox.push_output(Output::ReleaseBody(id, ReleaseReason::ReadFailed));
            self.table.set_stored(now, id, false, &mut self.outbox);
        }
        self.uplink.wake(now);
    }
}
