//! Which transfers are open besides the live ones, and the priority of all of them.

use witness_commitment::{CommitmentId, VerifiedAnnouncement};
use witness_commitment_store::{BlockId, CommitmentStore, Relevance};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::{ChunkScheme, Offer};

use crate::admission::Admission;
use crate::lifecycle::Standing;
use crate::link::ServiceClass;
use crate::outbox::Outbox;
use crate::table::Table;
use crate::transfer::Transfer;

/// Demanded witnesses of several chunks that are open and not stalled. Further demands wait.
const DEMANDED_TRANSFERS_MAX: usize = 4;
/// All open demanded witnesses. Each sends queries, and more would replace each other in the table.
const SEARCHES_MAX: usize = 16;

/// The components that one decision reads and changes.
pub(crate) struct Selection<'a, S: ChunkScheme> {
    pub admission: &'a mut Admission,
    pub table: &'a mut Table<S>,
    pub outbox: &'a mut Outbox<S>,
    pub store: &'a CommitmentStore,
}

impl<S: ChunkScheme> Selection<'_, S> {
    /// Opens a transfer to serve the sender of `offer`, to fetch the body for it, or to take what it
    /// offers of a witness that this node has missed.
    pub fn open_for_offer(&mut self, now: Timestamp, peer: PeerKey, offer: &Offer) -> bool {
        let id = offer.progress.id;
        let Some(announcement) = self.store.find_announcement(&id) else { return false };
        let (commitment, links) = (&announcement.commitment, &self.outbox.links);
        let class = links[peer].get_service_class();
        let is_asked = (offer.is_stalled && class != ServiceClass::Spare)
            || (offer.is_query && class == ServiceClass::Preferred);
        let is_missed = !offer.progress.chunks.is_empty() && self.admission.is_recent(&id);
        let is_needed = match self.table.bodies.is_held(&id) {
            true => offer.is_query || offer.is_stalled,
            false => {
                let is_trusted = class == ServiceClass::Preferred && !offer.is_stalled;
                (is_asked && is_trusted)
                    || ((is_asked || is_missed)
                        && self.admission.admit_proxy(
                            now,
                            id,
                            commitment,
                            links.get_uplink_bytes_per_us(),
                            &self.outbox.timing,
                        ))
            }
        };
        let client = Some(peer).filter(|_| !is_missed);
        is_needed
            && self
                .table
                .open_transfer(now, (id, announcement), client, self.store, self.outbox)
                .is_some()
    }

    /// Takes a header, a schedule or an accepted commitment into account.
    pub fn update_priorities(&mut self, now: Timestamp) {
        let open_times = self.outbox.links.list_links().map(|(_, link)| link.get_open_time());
        let connected_at = open_times.min().unwrap_or(now);
        for transfer in self.table.list_transfers_mut().0 {
            let commitment = transfer.get_commitment();
            let standing = Standing {
                relevance: self.store.get_relevance(commitment),
                has_header: self.store.has_header(commitment.into()),
                is_demanded: !transfer.is_complete() && self.admission.is_demanded(commitment),
                is_origin: transfer.scatter.is_some(),
                connected_at,
                majority_completed_at: transfer.availability.get_majority_completion(),
            };
            transfer.servable = self.store.get_servable(&transfer.id);
            transfer.lifecycle.update_class(now, standing, &self.outbox.timing);
        }
        let is_void = |transfer: &&Transfer| self.store.find_announcement(&transfer.id).is_none();
        for id in
            self.table.list_transfers().iter().filter(is_void).map(|it| it.id).collect::<Vec<_>>()
        {
            self.table.close_transfer(now, &id, self.outbox);
        }
        self.table.sort_transfers();
    }

    /// Fetches a witness of one of the latest headers that this node has only just learned of.
    pub fn fetch_if_missed(&mut self, now: Timestamp, block: BlockId) {
        let is_missed = |(id, announcement): (CommitmentId, VerifiedAnnouncement)| {
            self.admission.is_recent(&id)
                && self.store.get_relevance(&announcement.commitment) < Relevance::Superseded
        };
        if self.store.has_header(block) && self.store.find_choice(block).is_some_and(is_missed) {
            self.admission.add_demand(now, block);
        }
    }

    pub fn open_all_demanded(&mut self, now: Timestamp) {
        let mut demands = self.admission.list_demands();
        // Demands take turns, so that witnesses which nobody holds cannot block the others.
        if self.list_searches().count() >= SEARCHES_MAX {
            let first_index = (now / self.outbox.timing.deadline_us) as usize * SEARCHES_MAX
                % demands.len().max(1);
            demands.rotate_left(first_index);
        }
        for block in demands {
            self.open_demanded(now, block);
        }
    }

    pub fn open_demanded(&mut self, now: Timestamp, block: BlockId) {
        let Some((id, announcement)) = self.store.find_choice(block) else { return };
        if self.table.bodies.is_held(&id) {
            self.table.bodies.record_use(now, &id);
            return self.admission.remove_demand(&block);
        }
        let has_room =
            self.list_searches().filter(|it| it.is_downloading() && !it.is_single_chunk()).count()
                < DEMANDED_TRANSFERS_MAX;
        let is_new = self.table.find_transfer(&id).is_none();
        if has_room
            && (!is_new || self.make_room_for_search(now))
            && let Some(transfer) =
                self.table.open_transfer(now, (id, announcement), None, self.store, self.outbox)
        {
            transfer.invite_peers_once(now, self.outbox);
            if is_new {
                self.update_priorities(now);
            }
        }
    }

    /// Iterates over the incomplete transfers that are open only for a client of this node.
    fn list_searches(&self) -> impl Iterator<Item = &Transfer> {
        self.table.list_transfers().iter().filter(|it| {
            !it.is_complete()
                && !it.lifecycle.is_live()
                && self.admission.is_demanded(it.get_commitment())
        })
    }

    /// Returns true if one more may open. One that has stalled for a whole deadline gives way.
    fn make_room_for_search(&mut self, now: Timestamp) -> bool {
        if self.list_searches().count() < SEARCHES_MAX && self.table.has_spare_slot() {
            return true;
        }
        let stalled_us_min = self.outbox.timing.deadline_us;
        let stalled =
            self.list_searches().find(|it| it.lifecycle.get_stalled_us(now) > stalled_us_min);
        let Some(id) = stalled.map(|transfer| transfer.id) else { return false };
        self.table.close_transfer(now, &id, self.outbox);
        true
    }
}
