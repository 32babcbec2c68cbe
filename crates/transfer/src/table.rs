//! The open transfers in the order of their priority, and which of them give way to a new one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{Commitment, CommitmentId, VerifiedAnnouncement};
use witness_commitment_store::CommitmentStore;
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkScheme;

use crate::admission::SearchOutcome;
use crate::availability::Availability;
use crate::bodies::Bodies;
use crate::forecast::Forecasts;
use crate::lifecycle::Lifecycle;
use crate::outbox::{Outbox, Output};
use crate::priority::{Class, is_below_limit};
use crate::send_queue::SendQueue;
use crate::transfer::Transfer;

/// Transfers of witnesses that are spreading. See [`Table::make_room_for_live`].
const LIVE_TRANSFERS_MAX: usize = 64;
/// A further transfer replaces one that is not live, and if possible one that nobody waits for.
const TRANSFERS_MAX: usize = 3 * LIVE_TRANSFERS_MAX;
/// Transfers of large witnesses that exist only for one peer. A further one replaces one of them.
pub(crate) const TRANSFERS_PER_CLIENT_MAX: u32 = 8;
/// Beyond it, the lowest abandoned download is forgotten.
const ABANDONED_DOWNLOADS_MAX: usize = 1024;

fn is_spare(transfer: &Transfer) -> bool {
    match transfer.is_complete() {
        true => !transfer.has_unsent_chunks(),
        false => transfer.lifecycle.get_class() == Class::Background && transfer.scatter.is_none(),
    }
}

fn count_keys<K: Ord>(keys: impl Iterator<Item = K>) -> BTreeMap<K, usize> {
    let mut counts = BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

pub(crate) struct Table<S: ChunkScheme> {
    transfers: Vec<Transfer>,
    /// The position of each transfer in `transfers`.
    positions: BTreeMap<CommitmentId, usize>,
    /// The downloads that had stalled when they were closed.
    abandoned_ids: BTreeSet<CommitmentId>,
    /// The transfers that were closed since `take_search_outcomes`, and may be searched for again.
    search_outcomes: Vec<(CommitmentId, SearchOutcome)>,
    pub bodies: Bodies<S>,
    /// Whether a body that leaves memory before the validator has read it goes to disk.
    pub stores_unread_bodies: bool,
    /// A client has demanded a witness since the start.
    pub has_reader: bool,
}

impl<S: ChunkScheme> Table<S> {
    pub fn new(bodies: Bodies<S>, stores_unread_bodies: bool) -> Self {
        Self {
            transfers: Vec::new(),
            positions: BTreeMap::new(),
            abandoned_ids: BTreeSet::new(),
            search_outcomes: Vec::new(),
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
        self.positions.get(id).map(|position| &self.transfers[*position])
    }

    pub fn find_transfer_mut(&mut self, id: &CommitmentId) -> Option<&mut Transfer> {
        self.positions.get(id).map(|position| &mut self.transfers[*position])
    }

    pub fn is_abandoned(&self, id: &CommitmentId) -> bool {
        self.abandoned_ids.contains(id)
    }

    pub fn sort_transfers(&mut self) {
        if !self.transfers.is_sorted_by_key(|it| it.lifecycle.get_priority()) {
            self.transfers.sort_by_key(|it| it.lifecycle.get_priority());
            self.update_positions(0);
        }
    }

    fn update_positions(&mut self, first_position: usize) {
        let ids = self.transfers[first_position..].iter().map(|transfer| transfer.id);
        self.positions.extend(ids.zip(first_position..));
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
        let get_class = |it: &Transfer| it.lifecycle.get_class();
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
            self.positions.insert(id, self.transfers.len());
            self.transfers.push(Transfer {
                id,
                announcement,
                servable: store.get_servable(&id),
                lifecycle: Lifecycle::new(now, id.height, client),
                availability: Availability::new(
                    chunk_count,
                    self.bodies.list_held_indexes(&id, chunk_count),
                ),
                queue: SendQueue::default(),
                forecasts: Forecasts::default(),
                scatter: None,
                is_held_back: false,
                has_invited_peers: false,
                queried_peers: None,
                discarded_senders: BTreeSet::new(),
                granted_byte_counts: BTreeMap::new(),
            });
            outbox.push_output(Output::BodyChanged(id));
        }
        self.find_transfer_mut(&id)
    }

    pub fn close_transfer(&mut self, now: Timestamp, id: &CommitmentId, outbox: &mut Outbox<S>) {
        if let Some(position) = self.positions.remove(id) {
            let transfer = self.transfers.remove(position);
            self.update_positions(position);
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

    /// Lets an incomplete download reopen.
    pub fn record_evicted_download(&mut self, id: CommitmentId) {
        let download = self.find_transfer(&id).filter(|it| !it.is_complete());
        let Some(transfer) = download else { return };
        let has_source = transfer.is_downloading()
            || transfer.availability.list_exchanges().any(|(_, it)| it.is_complete());
        let outcome = if has_source {
            SearchOutcome::EvictedWithSource
        } else {
            SearchOutcome::EvictedWithoutSource
        };
        self.search_outcomes.push((id, outcome));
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
