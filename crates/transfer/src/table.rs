//! The open transfers in the order of their priority, and which of them get memory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{Commitment, CommitmentId, VerifiedAnnouncement};
use witness_commitment_store::CommitmentStore;
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkScheme;

use crate::admission::SearchOutcome;
use crate::availability::{Availability, Exchange};
use crate::bodies::{Bodies, Body};
use crate::forecast::Forecasts;
use crate::lifecycle::{Class, Lifecycle, Priority};
use crate::outbox::{Outbox, Output};
use crate::precedence::{Precedence, is_below_limit};
use crate::send_queue::SendQueue;
use crate::transfer::Transfer;

/// Transfers of witnesses that are spreading. See [`Table::make_room_for_live`].
const LIVE_TRANSFERS_MAX: usize = 64;
/// A further transfer replaces one that is not live, and if possible one that nobody waits for.
const TRANSFERS_MAX: usize = 3 * LIVE_TRANSFERS_MAX;
/// Transfers of large witnesses that exist only for one peer. A further one replaces one of them.
pub(crate) const TRANSFERS_PER_CLIENT_MAX: u32 = 8;
/// Two large witnesses keep the link busy while one of them waits for its last chunks.
const BACKGROUND_DOWNLOADS_MAX: u32 = 2;
/// Large bodies that were fetched for one peer, and that it has yet to take. Its further downloads
/// wait, because they would evict those.
const UNSERVED_BODIES_MAX: u32 = 2;
/// Beyond it, the lowest abandoned download is forgotten.
const ABANDONED_DOWNLOADS_MAX: usize = 1024;

/// Bodies are evicted in this order, and within one rank the least recently used first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EvictionRank {
    Unneeded,
    /// Being downloaded, but neither live nor awaited by a client of this node.
    BackgroundDownload,
    /// The only local copy of a body that the validator has not read.
    Unread,
    /// The first `BackgroundDownload`, unless `has_reader`. It would evict an `Unread` body to start over.
    FirstBackgroundDownload,
    /// Being read, or still requested by peers as a live witness.
    InUse,
    /// Being downloaded or scattered, at a lower precedence.
    InProgress(Reverse<Precedence>),
}

fn is_spare(transfer: &Transfer) -> bool {
    match transfer.is_complete() {
        true => !transfer.has_unsent_chunks(),
        false => {
            transfer.lifecycle.get_priority().0 == Class::Background && transfer.scatter.is_none()
        }
    }
}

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

fn count_keys<K: Ord>(keys: impl Iterator<Item = K>) -> BTreeMap<K, usize> {
    let mut counts = BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

pub(crate) struct Table<S: ChunkScheme> {
    transfers: Vec<Transfer>,
    /// The downloads that had stalled when they were closed.
    abandoned_ids: BTreeSet<CommitmentId>,
    /// The transfers that were closed since `take_search_outcomes`, and may be searched for again.
    search_outcomes: Vec<(CommitmentId, SearchOutcome)>,
    /// For this node's own evicted downloads, the time of the eviction and the order before it.
    evicted_orders: BTreeMap<CommitmentId, (Timestamp, Timestamp)>,
    pub bodies: Bodies<S>,
    /// Whether a body that leaves memory before the validator has read it goes to disk.
    stores_unread_bodies: bool,
    /// A client has demanded a witness since the start.
    has_reader: bool,
}

impl<S: ChunkScheme> Table<S> {
    pub fn new(bodies: Bodies<S>, stores_unread_bodies: bool) -> Self {
        Self {
            transfers: Vec::new(),
            abandoned_ids: BTreeSet::new(),
            search_outcomes: Vec::new(),
            evicted_orders: BTreeMap::new(),
            bodies,
            stores_unread_bodies,
            has_reader: false,
        }
    }

    pub fn store_unread_bodies(&mut self) {
        (self.stores_unread_bodies, self.has_reader) = (true, true);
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

    /// Among equal transfers that are not live, the lowest height goes first, also if it was reopened.
    pub fn sort_transfers(&mut self) {
        self.transfers.sort_by_key(|it| {
            (it.lifecycle.get_priority(), (!it.lifecycle.is_live()).then_some(it.id.height))
        });
    }

    /// Returns true if one more transfer would replace no download that this node needs.
    pub fn has_spare_slot(&self) -> bool {
        self.transfers.len() < TRANSFERS_MAX || self.transfers.iter().any(is_spare)
    }

    /// Returns true if the witness `id` may become live. `is_current` says that the headers expect it.
    /// It replaces a spare transfer, else the last download of a signer that has more than its own,
    /// else a download that the headers do not expect.
    pub fn make_room_for_live(
        &mut self,
        now: Timestamp,
        (id, commitment): (CommitmentId, &Commitment),
        is_current: bool,
        outbox: &mut Outbox<S>,
    ) -> bool {
        let is_counted = |it: &&Transfer| it.lifecycle.get_publish_time().is_some() && it.id != id;
        let live = || self.transfers.iter().filter(is_counted);
        if live().count() < LIVE_TRANSFERS_MAX {
            return true;
        }
        let counts = count_keys(live().map(|it| it.get_commitment().producer));
        let get_count = |it: &Transfer| counts[&it.get_commitment().producer];
        let own_count = counts.get(&commitment.producer).copied().unwrap_or(0);
        let get_class = |it: &Transfer| it.lifecycle.get_priority().0;
        let get_rank = |it: &&Transfer| (Reverse(get_class(it)), it.lifecycle.get_use_time());
        let is_beyond_share = |it: &&Transfer| {
            !it.is_complete()
                && get_count(it) > own_count + 1
                && (is_current || own_count == 0 || get_class(it) != Class::Current)
        };
        let is_unexpected =
            |it: &&Transfer| get_class(it) != Class::Current && it.scatter.is_none();
        let replaced = (live().filter(|it| is_spare(it)).min_by_key(get_rank))
            .or_else(|| {
                let candidates = live().filter(is_beyond_share);
                candidates.max_by_key(|it| (get_count(it), it.lifecycle.get_priority()))
            })
            .or_else(|| live().filter(is_unexpected).min_by_key(get_rank));
        replaced.map(|it| it.id).inspect(|id| self.close_transfer(now, id, outbox)).is_some()
    }

    /// Closes the transfers that one more for `client` replaces. Returns `None` if there is no room.
    fn make_room(
        &mut self,
        now: Timestamp,
        client: Option<PeerKey>,
        outbox: &mut Outbox<S>,
    ) -> Option<()> {
        let is_same_client =
            |it: &&Transfer| client.is_some() && it.lifecycle.get_client() == client;
        loop {
            let own = self.transfers.iter().filter(is_same_client);
            let is_client_full =
                !is_below_limit(own.map(Transfer::get_chunk_count), TRANSFERS_PER_CLIENT_MAX);
            if !is_client_full && self.transfers.len() < TRANSFERS_MAX {
                return Some(());
            }
            let is_replaceable = |it: &&Transfer| match client {
                _ if is_client_full => is_same_client(it),
                Some(_) if !it.is_complete() => it.lifecycle.get_client().is_some(),
                _ => !it.lifecycle.is_live() && (it.scatter.is_none() || client.is_none()),
            };
            let counts =
                count_keys(self.transfers.iter().filter_map(|it| it.lifecycle.get_client()));
            let get_rank = |it: &&Transfer| {
                let is_awaited = !is_spare(it)
                    || it.is_downloading()
                    || it.queue.has_open_requests()
                    || client.is_some_and(|peer| it.is_unserved(peer));
                let client_count = it.lifecycle.get_client().map_or(0, |client| counts[&client]);
                (is_awaited, !it.is_complete(), Reverse(client_count), it.lifecycle.get_use_time())
            };
            let replaced_id = self.transfers.iter().filter(is_replaceable).min_by_key(get_rank)?.id;
            self.close_transfer(now, &replaced_id, outbox);
        }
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
            self.make_room(now, client, outbox)?;
            self.abandoned_ids.remove(&id);
            let chunk_count = announcement.commitment.get_chunk_count();
            let evicted = self.evicted_orders.remove(&id).filter(|_| client.is_none());
            let order = evicted.map_or(now, |(_, order)| order);
            self.transfers.push(Transfer {
                id,
                announcement,
                servable: store.get_servable(&id),
                lifecycle: Lifecycle::new(now, order, client),
                availability: Availability::new(
                    chunk_count,
                    self.bodies.list_held_indexes(&id, chunk_count),
                ),
                queue: SendQueue::default(),
                forecasts: Forecasts::default(),
                scatter: None,
                has_invited_peers: false,
                queried_peers: None,
                discarded_senders: BTreeSet::new(),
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
            let outcome = transfer.is_complete().then_some((*id, SearchOutcome::Completed));
            self.search_outcomes.extend(outcome);
            transfer.close(now, self.bodies.is_held(id), outbox);
        }
        outbox.push_output(Output::BodyChanged(*id));
    }

    pub fn take_search_outcomes(&mut self) -> Vec<(CommitmentId, SearchOutcome)> {
        std::mem::take(&mut self.search_outcomes)
    }

    pub fn close_idle_transfers(&mut self, now: Timestamp, outbox: &mut Outbox<S>) {
        let is_idle = |it: &&Transfer| {
            it.scatter.is_none() && it.lifecycle.is_idle(now, it.is_complete(), &outbox.timing)
        };
        let ids: Vec<_> =
            self.transfers.iter().filter(is_idle).map(|transfer| transfer.id).collect();
        ids.iter().for_each(|id| self.close_transfer(now, id, outbox));
        let idle_us = outbox.timing.get_idle_us();
        self.evicted_orders.retain(|_, (evicted_at, _)| now < *evicted_at + idle_us);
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
        let client = transfer.lifecycle.get_client();
        let is_unserved = |it: &&Transfer| client.is_some_and(|peer| it.is_unserved(peer));
        let unserved = self.transfers.iter().filter(is_unserved).map(Transfer::get_chunk_count);
        let is_ahead = |it: &&Transfer| {
            it.downloads_before(now, &commitment.producer, &outbox.timing)
                && !it.lifecycle.is_live()
                && it.lifecycle.get_priority().0 <= priority.0
                && self.bodies.find_body(&it.id).is_some()
        };
        let chunk_counts = self.transfers.iter().filter(is_ahead).map(Transfer::get_chunk_count);
        let is_admitted = is_below_limit(chunk_counts, BACKGROUND_DOWNLOADS_MAX)
            && is_below_limit(unserved, UNSERVED_BODIES_MAX)
            && self.evict_bodies(now, &commitment, priority, store, outbox);
        if is_admitted {
            self.bodies.reserve_body(now, *id, commitment, client.is_some());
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
        if self.bodies.get_excess_bytes(commitment, 0) == 0 {
            return true;
        }
        let signer = &commitment.producer;
        let precedence =
            Precedence::compute(now, signer, priority, &self.transfers, &outbox.timing);
        // The first transfer keeps its memory, so that an overloaded node completes it. One live body
        // of its signer, or one of another signer, always fits beside it.
        let first = (self.transfers.iter())
            .filter(|it| it.is_in_progress() && it.lifecycle.get_priority() <= priority)
            .find_map(|it| Some((it, self.bodies.find_body(&it.id)?.get_cost_bytes())));
        let retained_bytes = first
            .filter(|(it, _)| match it.has_signer(signer) {
                true => priority.0.is_live(),
                false => precedence.is_needed_first(),
            })
            .map_or(0, |(_, cost_bytes)| cost_bytes);
        let mut candidates: Vec<_> = (self.bodies.list_bodies())
            .filter(|(id, _)| first.is_none_or(|(it, _)| it.id != **id))
            .filter_map(|(id, body)| {
                Some((
                    self.rank_eviction(now, id, body, (priority, precedence), outbox)?,
                    body.get_use_time(),
                    *id,
                    body.get_cost_bytes(),
                ))
            })
            .collect();
        candidates.sort_unstable();
        // The latest body in use fits beside a live one, even if it is the larger of the two.
        let is_in_use = |(id, body): &(&CommitmentId, &Body<S::Verified>)| {
            priority.0.is_live()
                && body.is_complete()
                && (now < body.get_use_time() + outbox.timing.get_stall_us()
                    || self.find_transfer(id).is_some_and(|it| it.lifecycle.is_live()))
        };
        let retained_bytes = (self.bodies.list_bodies().filter(is_in_use))
            .max_by_key(|(_, body)| body.get_use_time())
            .map_or(retained_bytes, |(_, body)| retained_bytes.max(body.get_cost_bytes()));
        if candidates.iter().map(|(.., cost_bytes)| cost_bytes).sum::<u64>()
            < self.bodies.get_excess_bytes(commitment, retained_bytes)
        {
            return false;
        }
        for (_, _, id, _) in candidates {
            if self.bodies.get_excess_bytes(commitment, retained_bytes) == 0 {
                break;
            }
            // A live download that has no chunk yet loses only its reservation.
            if self.find_transfer(&id).is_some_and(|it| {
                it.lifecycle.is_live()
                    && it.availability.get_missing_count() == it.get_chunk_count()
            }) {
                self.bodies.remove_body(&id);
                continue;
            }
            if self.stores_unread_bodies
                && self.bodies.find_body(&id).is_some_and(|body| !body.is_consumed())
            {
                self.store_body(&id, store, outbox);
            }
            outbox.push_output(Output::BodyEvicted);
            self.record_evicted_download(now, id);
            self.remove_body(now, &id, outbox);
        }
        true
    }

    /// Lets an incomplete download reopen, and this node's own with its order.
    fn record_evicted_download(&mut self, now: Timestamp, id: CommitmentId) {
        let download = self.transfers.iter().find(|it| it.id == id && !it.is_complete());
        let Some(transfer) = download else { return };
        if transfer.lifecycle.get_client().is_none() {
            self.evicted_orders.insert(id, (now, transfer.lifecycle.get_order()));
        }
        let has_source = transfer.is_downloading()
            || transfer.availability.list_exchanges().any(|(_, it)| it.is_complete());
        let outcome = if has_source {
            SearchOutcome::EvictedWithSource
        } else {
            SearchOutcome::EvictedWithoutSource
        };
        self.search_outcomes.push((id, outcome));
    }

    /// Returns `None` if `body` must not be evicted for a transfer with `priority`.
    fn rank_eviction(
        &self,
        now: Timestamp,
        id: &CommitmentId,
        body: &Body<S::Verified>,
        (priority, precedence): (Priority, Precedence),
        outbox: &Outbox<S>,
    ) -> Option<EvictionRank> {
        let transfer = self.find_transfer(id);
        let is_recent = now < body.get_use_time() + outbox.timing.get_stall_us();
        if body.is_pinned() {
            None
        } else if let Some(transfer) = transfer.filter(|it| it.is_in_progress()) {
            let (signer, priority) =
                (&transfer.get_commitment().producer, transfer.lifecycle.get_priority());
            let other = Precedence::compute(now, signer, priority, &self.transfers, &outbox.timing);
            precedence.can_displace(other).then_some(match is_spare(transfer) {
                true if !self.has_reader && self.is_first_background_download(id) => {
                    EvictionRank::FirstBackgroundDownload
                }
                true => EvictionRank::BackgroundDownload,
                false => EvictionRank::InProgress(Reverse(other)),
            })
        } else if !body.is_complete() || (body.is_for_peer() && transfer.is_some_and(is_served)) {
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
                // So does a fetch for a peer, but not at the expense of this node's validator.
                Class::Background => {
                    let has_no_reader = !self.stores_unread_bodies
                        && transfer.is_none_or(|it| !it.queue.has_open_requests());
                    !is_recent
                        && (body.is_consumed() || self.bodies.is_stored(id) || has_no_reader)
                        && self.has_only_live_bodies()
                }
            };
            is_evictable.then_some(EvictionRank::InUse)
        } else if body.is_consumed() || self.bodies.is_stored(id) {
            Some(EvictionRank::Unneeded)
        } else {
            // A download that nobody waits for takes the memory of another one when that ends.
            let can_wait = priority.0 == Class::Background
                && now < body.get_use_time() + outbox.timing.get_idle_us()
                && (self.transfers.iter())
                    .any(|it| it.is_downloading() && self.bodies.find_body(&it.id).is_some());
            (!can_wait).then_some(EvictionRank::Unread)
        }
    }

    fn is_first_background_download(&self, id: &CommitmentId) -> bool {
        let is_active = |it: &&Transfer| {
            it.is_downloading() && is_spare(it) && self.bodies.find_body(&it.id).is_some()
        };
        self.transfers.iter().find(is_active).is_some_and(|it| it.id == *id)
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
