//! Which bodies get memory. A body gives way to a higher [`Priority`], the lowest body first.
//!
//! An eviction discards all progress, and live witnesses keep arriving. So one old body has a reservation
//! beside the cache, which no live witness takes.

use std::cmp::Reverse;

use witness_commitment::{Commitment, CommitmentId};
use witness_commitment_store::CommitmentStore;
use witness_link::Timing;
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkScheme;

use crate::availability::Exchange;
use crate::bodies::{Body, get_cost_bytes};
use crate::outbox::{Outbox, Output};
use crate::priority::{Class, Priority, is_below_limit};
use crate::table::Table;
use crate::transfer::Transfer;

/// Two large witnesses keep the link busy while one of them waits for its last chunks.
const BACKGROUND_DOWNLOADS_MAX: u32 = 2;
/// Concurrent downloads of old witnesses take one part in this many of the cache. More would evict each
/// other, and the live witnesses before the validator has read them.
const BACKGROUND_MEMORY_DIVISOR: u64 = 2;
/// Large bodies that were fetched for one peer, and that it has yet to take. Its further downloads
/// wait, because they would evict those.
const UNSERVED_BODIES_MAX: u32 = 2;

/// Returns true if the peer for which the transfer exists was sent the witness, and no other takes it.
fn is_served(transfer: &Transfer) -> bool {
    let Some(client) = transfer.lifecycle.get_client() else { return false };
    let is_other_receiver = |(peer, exchange): (PeerKey, &Exchange)| {
        peer != client && !exchange.is_complete() && exchange.get_offered_count() > 0
    };
    !transfer.is_unserved(client)
        && !transfer.queue.has_open_requests()
        && !transfer.availability.list_exchanges().any(is_other_receiver)
}

impl<S: ChunkScheme> Table<S> {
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
        let client = transfer.lifecycle.get_client();
        let is_unserved = |it: &&Transfer| client.is_some_and(|peer| it.is_unserved(peer));
        let unserved = self.list_transfers().iter().filter(is_unserved);
        let is_ahead = |it: &&Transfer| {
            it.downloads_before(now, &commitment.producer, &outbox.timing)
                && !it.lifecycle.is_live()
                && it.lifecycle.get_class() <= priority.class
        };
        let ahead = || self.list_transfers_in_memory().filter(is_ahead);
        let progressing = ahead().filter(|it| !it.lifecycle.needs_sources());
        let ahead_bytes: u64 = progressing.map(|it| it.get_commitment().witness_len).sum();
        let bytes_max = outbox.memory_cache_bytes / BACKGROUND_MEMORY_DIVISOR;
        let is_admitted = (ahead_bytes == 0 || ahead_bytes + commitment.witness_len <= bytes_max)
            && is_below_limit(ahead().map(Transfer::get_chunk_count), BACKGROUND_DOWNLOADS_MAX)
            && is_below_limit(unserved.map(Transfer::get_chunk_count), UNSERVED_BODIES_MAX)
            && self.evict_bodies(now, &commitment, priority, store, outbox);
        if is_admitted {
            self.bodies.reserve_body(now, *id, commitment, client.is_some());
        }
        is_admitted
    }

    fn list_transfers_in_memory(&self) -> impl Iterator<Item = &Transfer> {
        self.list_transfers().iter().filter(|it| self.bodies.find_body(&it.id).is_some())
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
        let mut excess_bytes = self.bodies.get_excess_bytes(commitment);
        if excess_bytes == 0 {
            return true;
        }
        let timing = &outbox.timing;
        let claim =
            priority.apply_signer_share(now, &commitment.producer, self.list_transfers(), timing);
        // The first transfer keeps its memory, so that an overloaded node completes it.
        let first = (self.list_transfers_in_memory())
            .find(|it| it.is_in_progress() && it.lifecycle.get_priority() <= priority);
        let (reserved_id, is_live) = (self.find_reserved_id(now, timing), claim.class.is_live());
        let mut candidates: Vec<_> = (self.bodies.list_bodies())
            .filter(|(id, body)| !body.is_pinned() && first.is_none_or(|it| it.id != **id))
            .filter_map(|(id, body)| {
                let (mut held, mut freed_bytes) =
                    (self.rank_body(now, id, body, timing), body.get_cost_bytes());
                let is_reserved = reserved_id == Some(*id);
                if is_reserved {
                    // A live claim moves it out of the cache, and any other takes over its reservation.
                    if held.class >= if is_live { Class::InUse } else { Class::Background } {
                        held = Priority { class: Class::Background, order: 0 };
                    }
                    freed_bytes += if is_live { 0 } else { get_cost_bytes(commitment) };
                }
                (is_reserved && is_live || self.can_evict(now, claim, (id, body, held), timing))
                    .then_some((Reverse(held), *id, freed_bytes))
            })
            .collect();
        if candidates.iter().map(|(.., cost_bytes)| cost_bytes).sum::<u64>() < excess_bytes {
            return false;
        }
        candidates.sort_unstable();
        for (_, id, cost_bytes) in candidates {
            if !is_live || reserved_id != Some(id) {
                self.evict_body(now, id, store, outbox);
            }
            excess_bytes = excess_bytes.saturating_sub(cost_bytes);
            if excess_bytes == 0 {
                break;
            }
        }
        true
    }

    /// Returns the old body that has the reservation: of those that a client or a peer waits for, the one
    /// whose eviction would discard the most chunks. Its source may pause for each live witness.
    fn find_reserved_id(&self, now: Timestamp, timing: &Timing) -> Option<CommitmentId> {
        let is_awaited = |it: &&Transfer| {
            let body = self.bodies.find_body(&it.id);
            !it.lifecycle.is_live()
                && it.availability.get_held_count() > 0
                && body.is_some_and(|body| now < body.get_use_time() + timing.get_idle_us())
                && (!it.is_complete() || it.lifecycle.get_client().is_some() && !is_served(it))
        };
        let awaited = self.list_transfers().iter().filter(is_awaited);
        awaited.min_by_key(|it| Reverse(it.availability.get_held_count())).map(|it| it.id)
    }

    /// Any two bodies fit, and so does a published one. This evicts the excess once the disk can serve it.
    pub fn evict_excess_bodies(
        &mut self,
        now: Timestamp,
        store: &CommitmentStore,
        outbox: &mut Outbox<S>,
    ) {
        while let Some((&id, body)) = self.bodies.find_excess_body()
            && self.bodies.is_stored(&id)
            && self.rank_body(now, &id, body, &outbox.timing).class == Class::Unneeded
        {
            self.evict_body(now, id, store, outbox);
        }
    }

    /// Changes the capacity. A lower one evicts the bodies that are not in use, down to two.
    pub fn resize_cache(
        &mut self,
        now: Timestamp,
        capacity_bytes: u64,
        store: &CommitmentStore,
        outbox: &mut Outbox<S>,
    ) {
        if self.bodies.replace_capacity(capacity_bytes) <= capacity_bytes {
            return;
        }
        let reserved_id = self.find_reserved_id(now, &outbox.timing);
        let mut candidates: Vec<_> = (self.bodies.list_bodies())
            .filter(|(id, body)| !body.is_pinned() && reserved_id != Some(**id))
            .map(|(id, body)| (self.rank_body(now, id, body, &outbox.timing), *id))
            .filter(|(held, _)| held.class > Class::InUse)
            .collect();
        candidates.sort_unstable();
        while self.bodies.get_used_bytes() > capacity_bytes
            && self.bodies.list_bodies().count() > 2
            && let Some((_, id)) = candidates.pop()
        {
            self.evict_body(now, id, store, outbox);
        }
    }

    /// Returns the priority at which `body` holds its memory.
    fn rank_body(
        &self,
        now: Timestamp,
        id: &CommitmentId,
        body: &Body<S::Verified>,
        timing: &Timing,
    ) -> Priority {
        let transfer = self.find_transfer(id);
        let class = match transfer {
            Some(transfer) if transfer.is_in_progress() => {
                let (signer, lifecycle) = (&body.get_commitment().producer, &transfer.lifecycle);
                let transfers = self.list_transfers();
                return lifecycle.get_priority().apply_signer_share(now, signer, transfers, timing);
            }
            _ if !body.is_complete() => Class::Unneeded,
            Some(transfer) if body.is_for_peer() && is_served(transfer) => Class::Unneeded,
            Some(transfer) if transfer.lifecycle.is_live() => Class::InUse,
            _ if body.is_recent(now, timing) => Class::InUse,
            _ if self.has_reader && self.is_unread(id, body) => Class::Unread,
            _ => Class::Unneeded,
        };
        Priority::from_use_time(class, body.get_use_time())
    }

    fn is_unread(&self, id: &CommitmentId, body: &Body<S::Verified>) -> bool {
        !body.is_consumed() && !self.bodies.is_stored(id)
    }

    /// Returns true if `body`, at the priority `held`, gives way to `claim`. Old witnesses get the
    /// memory of one body, also of a higher one, however fast live blocks arrive.
    fn can_evict(
        &self,
        now: Timestamp,
        claim: Priority,
        (id, body, held): (&CommitmentId, &Body<S::Verified>, Priority),
        timing: &Timing,
    ) -> bool {
        let (transfer, is_recent) = (self.find_transfer(id), body.is_recent(now, timing));
        let has_only_live_bodies = || {
            let live = self.list_transfers_in_memory().filter(|it| it.lifecycle.is_live());
            live.count() == self.bodies.list_bodies().count()
        };
        match (claim.class, held.class) {
            (Class::Unconfirmed, Class::InUse) => {
                !is_recent || transfer.is_none_or(|it| it.lifecycle.get_class() != Class::Current)
            }
            (Class::Demanded | Class::Queued, Class::InUse) => {
                (!is_recent || self.bodies.is_stored(id)) && has_only_live_bodies()
            }
            (Class::Background, Class::InUse) => {
                let has_no_reader = !self.stores_unread_bodies
                    && transfer.is_none_or(|it| !it.queue.has_open_requests());
                !is_recent && (!self.is_unread(id, body) || has_no_reader) && has_only_live_bodies()
            }
            // It takes the memory of another download when that ends.
            (Class::Background, Class::Unread) => {
                now >= body.get_use_time() + timing.get_idle_us()
                    || !self.list_transfers_in_memory().any(Transfer::is_downloading)
            }
            _ => claim.can_displace(held),
        }
    }

    fn evict_body(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        store: &CommitmentStore,
        outbox: &mut Outbox<S>,
    ) {
        // A live download that has no chunk yet loses only its reservation.
        let transfer = self.find_transfer(&id);
        if transfer
            .is_some_and(|it| it.lifecycle.is_live() && it.availability.get_held_count() == 0)
        {
            return self.bodies.remove_body(&id);
        }
        if self.stores_unread_bodies
            && self.bodies.find_body(&id).is_some_and(|body| !body.is_consumed())
        {
            self.store_body(&id, store, outbox);
        }
        outbox.push_output(Output::BodyEvicted);
        self.record_evicted_download(id);
        self.remove_body(now, &id, outbox);
    }
}
