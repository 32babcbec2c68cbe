//! The open transfers in the order of their priority, and which of them get memory.

use std::collections::BTreeSet;

use witness_commitment::{Commitment, CommitmentId, VerifiedAnnouncement};
use witness_commitment_store::CommitmentStore;
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkScheme;

use crate::availability::Availability;
use crate::bodies::{Bodies, Body};
use crate::forecast::Forecasts;
use crate::lifecycle::{Class, Lifecycle, Priority};
use crate::outbox::{Outbox, Output};
use crate::send_queue::SendQueue;
use crate::transfer::Transfer;

/// A further transfer replaces the least recently used one that is complete or not live.
const TRANSFERS_MAX: usize = 64;
/// Transfers that exist only for one peer. A further one replaces that peer's least recently used.
const TRANSFERS_PER_CLIENT_MAX: usize = 8;
/// Two keep the link busy while one of them waits for its last chunks. Single chunks do not count.
const BACKGROUND_DOWNLOADS_MAX: usize = 2;
/// Beyond it, the lowest abandoned download is forgotten.
const ABANDONED_DOWNLOADS_MAX: usize = 1024;

/// Bodies are evicted in this order, and within one rank the least recently used first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EvictionRank {
    Unneeded,
    /// The only local copy of a body that the validator has not read.
    Unread,
    /// Being read, or still requested by peers as a live witness.
    InUse,
    /// Being downloaded or scattered, at a lower priority.
    InProgress,
}

fn is_spare(transfer: &Transfer) -> bool {
    match transfer.is_complete() {
        true => !transfer.has_unsent_chunks(),
        false => {
            transfer.lifecycle.get_priority().0 == Class::Background && transfer.scatter.is_none()
        }
    }
}

pub(crate) struct Table<S: ChunkScheme> {
    transfers: Vec<Transfer>,
    /// The downloads that had stalled when they were closed.
    abandoned_ids: BTreeSet<CommitmentId>,
    pub bodies: Bodies<S>,
    /// Whether a body that leaves memory before the validator has read it goes to disk.
    stores_unread_bodies: bool,
}

impl<S: ChunkScheme> Table<S> {
    pub fn new(bodies: Bodies<S>, stores_unread_bodies: bool) -> Self {
        Self { transfers: Vec::new(), abandoned_ids: BTreeSet::new(), bodies, stores_unread_bodies }
    }

    pub fn store_unread_bodies(&mut self) {
        self.stores_unread_bodies = true;
    }

    pub fn list_transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    pub fn list_transfers_mut(&mut self) -> (&mut [Transfer], &mut Bodies<S>) {
        (&mut self.transfers, &mut self.bodies)
    }

    pub fn find_transfer(&self, id: &CommitmentId) -> Option<&Transfer> {
        self.transfers.iter().find(|transfer| transfer.id == *id)
    }

    pub fn find_transfer_mut(&mut self, id: &CommitmentId) -> Option<&mut Transfer> {
        self.transfers.iter_mut().find(|transfer| transfer.id == *id)
    }

    pub fn is_abandoned(&self, id: &CommitmentId) -> bool {
        self.abandoned_ids.contains(id)
    }

    pub fn sort_transfers(&mut self) {
        self.transfers.sort_by_key(|transfer| transfer.lifecycle.get_priority());
    }

    /// Returns true if one more transfer would replace no download that this node needs.
    pub fn has_spare_slot(&self) -> bool {
        self.transfers.len() < TRANSFERS_MAX || self.transfers.iter().any(is_spare)
    }

    /// Returns the transfer of `announcement`, which is opened if necessary and if there is room.
    pub fn open_transfer(
        &mut self,
        now: Timestamp,
        (id, announcement): (CommitmentId, VerifiedAnnouncement),
        client: Option<PeerKey>,
        store: &CommitmentStore,
        outbox: &mut Outbox<S>,
    ) -> Option<&mut Transfer> {
        if self.find_transfer(&id).is_none() {
            let is_same_client =
                |it: &&Transfer| client.is_some() && it.lifecycle.get_client() == client;
            let is_client_full =
                self.transfers.iter().filter(is_same_client).count() >= TRANSFERS_PER_CLIENT_MAX;
            if is_client_full || self.transfers.len() >= TRANSFERS_MAX {
                let is_replaceable = |it: &&Transfer| match client {
                    _ if is_client_full => is_same_client(it),
                    Some(_) if it.is_complete() && !it.lifecycle.is_live() => it.scatter.is_none(),
                    Some(_) => it.lifecycle.get_client().is_some(),
                    None if it.is_complete() => !it.has_unsent_chunks(),
                    None => it.lifecycle.get_priority().0 != Class::Current && it.scatter.is_none(),
                };
                let get_rank = |it: &&Transfer| {
                    let class = it.lifecycle.get_priority().0;
                    (!is_spare(it), std::cmp::Reverse(class), it.lifecycle.get_use_time())
                };
                let replaced_id =
                    self.transfers.iter().filter(is_replaceable).min_by_key(get_rank)?.id;
                self.close_transfer(now, &replaced_id, outbox);
            }
            self.abandoned_ids.remove(&id);
            let chunk_count = announcement.commitment.get_chunk_count();
            self.transfers.push(Transfer {
                id,
                announcement,
                servable: store.get_servable(&id),
                lifecycle: Lifecycle::new(now, client),
                availability: Availability::new(
                    chunk_count,
                    self.bodies.list_held_indexes(&id, chunk_count),
                ),
                queue: SendQueue::default(),
                forecasts: Forecasts::default(),
                scatter: None,
                has_invited_peers: false,
            });
            outbox.push_output(Output::BodyChanged(id));
        }
        self.find_transfer_mut(&id)
    }

    pub fn close_transfer(&mut self, now: Timestamp, id: &CommitmentId, outbox: &mut Outbox<S>) {
        if let Some(position) = self.transfers.iter().position(|transfer| transfer.id == *id) {
            let transfer = self.transfers.remove(position);
            self.abandoned_ids.extend(transfer.lifecycle.is_stalled().then_some(*id));
            if self.abandoned_ids.len() > ABANDONED_DOWNLOADS_MAX {
                self.abandoned_ids.pop_first();
            }
            transfer.close(now, self.bodies.is_held(id), outbox);
        }
        outbox.push_output(Output::BodyChanged(*id));
    }

    /// Returns the closed transfers that were complete.
    pub fn close_idle_transfers(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox<S>,
    ) -> Vec<CommitmentId> {
        let is_idle = |it: &&Transfer| {
            it.scatter.is_none() && it.lifecycle.is_idle(now, it.is_complete(), &outbox.timing)
        };
        let mut ids: Vec<_> =
            self.transfers.iter().filter(is_idle).map(|transfer| transfer.id).collect();
        ids.iter().for_each(|id| self.close_transfer(now, id, outbox));
        ids.retain(|id| self.bodies.is_held(id));
        ids
    }

    pub fn set_stored(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        is_stored: bool,
        outbox: &mut Outbox<S>,
    ) {
        self.bodies.set_stored(id, is_stored);
        // A published body that found no room stays in memory only until its write ends.
        let first_scatter = self.transfers.iter().find(|it| it.has_unsent_chunks());
        let must_leave = self.bodies.find_body(&id).is_none_or(|body| {
            is_stored
                && self.bodies.is_over_capacity(body.get_commitment())
                && first_scatter.is_none_or(|it| it.id != id)
        });
        if must_leave {
            self.remove_body(now, &id, outbox);
        }
        outbox.push_output(Output::BodyChanged(id));
    }

    /// Reserves the whole body of a download, if that displaces nothing more important.
    pub fn reserve_memory(
        &mut self,
        now: Timestamp,
        id: &CommitmentId,
        store: &CommitmentStore,
        outbox: &mut Outbox<S>,
    ) -> bool {
        if self.bodies.find_body(id).is_some() {
            return true;
        }
        let Some(transfer) = self.find_transfer(id) else { return false };
        let (commitment, priority) =
            (*transfer.get_commitment(), transfer.lifecycle.get_priority());
        let is_for_peer = transfer.lifecycle.get_client().is_some();
        let is_ahead = |it: &&Transfer| {
            it.is_downloading()
                && !it.is_single_chunk()
                && !it.lifecycle.is_live()
                && it.lifecycle.get_priority().0 <= priority.0
                && self.bodies.find_body(&it.id).is_some()
        };
        let is_admitted = self.transfers.iter().filter(is_ahead).count() < BACKGROUND_DOWNLOADS_MAX
            && self.evict_bodies(now, &commitment, priority, store, outbox);
        if is_admitted {
            self.bodies.reserve_body(now, *id, commitment, is_for_peer);
        }
        is_admitted
    }

    /// Makes room for the body of `commitment`. Evicts nothing and returns false if that is impossible.
    pub fn evict_bodies(
        &mut self,
        now: Timestamp,
        commitment: &Commitment,
        priority: Priority,
        store: &CommitmentStore,
        outbox: &mut Outbox<S>,
    ) -> bool {
        let mut candidates: Vec<_> = (self.bodies.list_bodies())
            .filter_map(|(id, body)| {
                Some((
                    self.rank_eviction(now, id, body, priority, outbox)?,
                    body.get_use_time(),
                    *id,
                    body.get_cost_bytes(),
                ))
            })
            .collect();
        if candidates.iter().map(|(.., cost_bytes)| cost_bytes).sum::<u64>()
            < self.bodies.get_excess_bytes(commitment)
        {
            return false;
        }
        candidates.sort_unstable();
        for (_, _, id, _) in candidates {
            if self.bodies.get_excess_bytes(commitment) == 0 {
                break;
            }
            if self.stores_unread_bodies
                && self.bodies.find_body(&id).is_some_and(|body| !body.is_consumed())
            {
                self.store_body(&id, store, outbox);
            }
            outbox.push_output(Output::BodyEvicted);
            self.remove_body(now, &id, outbox);
        }
        true
    }

    /// Returns `None` if `body` must not be evicted for a transfer with `priority`.
    fn rank_eviction(
        &self,
        now: Timestamp,
        id: &CommitmentId,
        body: &Body<S::Verified>,
        priority: Priority,
        outbox: &Outbox<S>,
    ) -> Option<EvictionRank> {
        let transfer = self.find_transfer(id);
        let is_recent = now < body.get_use_time() + outbox.timing.get_stall_us();
        if body.is_pinned() {
            None
        } else if let Some(transfer) =
            transfer.filter(|it| it.is_downloading() || it.has_unsent_chunks())
        {
            let other = transfer.lifecycle.get_priority();
            (priority < other && (priority.0.is_live() || priority.0 < other.0))
                .then_some(EvictionRank::InProgress)
        } else if !body.is_complete() {
            Some(EvictionRank::Unneeded)
        } else if is_recent || transfer.is_some_and(|it| it.lifecycle.is_live()) {
            let other_class =
                transfer.map_or(Class::Background, |it| it.lifecycle.get_priority().0);
            let is_evictable = match priority.0 {
                Class::Current | Class::Unconfirmed => priority.0 <= other_class || !is_recent,
                // Reads of old blocks get the memory of one body, however fast live blocks arrive.
                Class::Demanded => {
                    (!is_recent || self.bodies.is_stored(id)) && self.has_only_live_bodies()
                }
                Class::Background => false,
            };
            is_evictable.then_some(EvictionRank::InUse)
        } else if body.is_consumed() || self.bodies.is_stored(id) {
            Some(EvictionRank::Unneeded)
        } else {
            Some(EvictionRank::Unread)
        }
    }

    fn has_only_live_bodies(&self) -> bool {
        let is_live = |id| self.find_transfer(id).is_some_and(|it| it.lifecycle.is_live());
        self.bodies.list_bodies().all(|(id, _)| is_live(id))
    }

    /// Removes a body from memory. Its transfer ends unless the disk cache can serve it.
    pub fn remove_body(&mut self, now: Timestamp, id: &CommitmentId, outbox: &mut Outbox<S>) {
        self.bodies.remove_body(id);
        if !self.bodies.is_stored(id) || self.find_transfer(id).is_some_and(|it| !it.is_complete())
        {
            self.close_transfer(now, id, outbox);
        }
    }

    /// Offers a body to the disk cache, if it is complete and its commitment is accepted.
    pub fn store_body(&self, id: &CommitmentId, store: &CommitmentStore, outbox: &mut Outbox<S>) {
        let chunks =
            store.get_servable(id).and_then(|servable| self.bodies.list_chunks_to_store(&servable));
        if let Some((chunks, body)) = chunks.zip(self.bodies.find_body(id)) {
            outbox.push_output(Output::StoreBody { commitment: *body.get_commitment(), chunks });
        }
    }
}
