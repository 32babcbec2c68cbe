//! Which witnesses a node transfers, and at what priority.
//!
//! A live announcement opens a transfer at once. Every other missing body waits in a queue and is
//! fetched in the background, between live blocks. A download that finds no source is closed and
//! tried again with backoff.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{CommitmentId, PublicKey};

use super::blame::Usefulness;
use super::{ACTIVE_TICK_US, Node, TransferIndex};
use crate::ledger::Acceptance;
use crate::limits::*;
use crate::peer::Slot;
use crate::token_bucket::TokenBucket;
use crate::transfer::{Priority, Transfer};
use crate::*;

/// A transfer is live for this time, plus its length at `LIVE_BYTES_PER_S`.
const LIVE_US: u64 = 3 * SECOND_US / 2;
const LIVE_BYTES_PER_S: u64 = 50 * MIB;
/// A background transfer without progress or use for this long is closed.
const CLOSE_US: u64 = 2 * SECOND_US;
const RETRY_US: u64 = SECOND_US / 2;
const RETRY_DOUBLING_COUNT_MAX: u32 = 6;
/// Two keep the link busy while one of them waits for its last chunks.
const BACKGROUND_DOWNLOADS_MAX: usize = 2;
/// Without a header, a reconciled commitment is fetched only this close to the highest one.
const RECENT_BODY_COUNT: u64 = 8;
/// A body is fetched on behalf of peers at most once in this time.
const PROXY_INTERVAL_US: u64 = 30 * SECOND_US;
/// A client's demand is the first to be fetched for this long.
const DEMAND_US: u64 = 5 * SECOND_US;

#[derive(Debug, Default)]
struct Fetch {
    retry_at: Timestamp,
    attempted_at: Timestamp,
    failure_count: u32,
    demanded_until: Timestamp,
    /// Only a peer needs the body, so one attempt is made.
    is_proxy: bool,
    /// The peers that served an invalid chunk. Later attempts skip them: otherwise the retries for
    /// one bogus block would exhaust its producer's budgets.
    corrupt_servers: BTreeSet<PublicKey>,
}

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    /// The bodies that this node needs and does not hold.
    queue: BTreeMap<CommitmentKey, Fetch>,
    headerless_budget: TokenBucket<HEADERLESS_BURST_BYTES, HEADERLESS_BYTES_PER_S>,
}

impl Fetcher {
    pub fn cancel_fetch(&mut self, key: &CommitmentKey) {
        self.queue.remove(key);
    }

    pub fn has_failed(&self, key: &CommitmentKey) -> bool {
        self.queue.get(key).is_some_and(|fetch| fetch.failure_count > 0)
    }

    pub fn add_corrupt_server(&mut self, key: &CommitmentKey, identity: PublicKey) {
        if let Some(fetch) = self.queue.get_mut(key) {
            fetch.corrupt_servers.insert(identity);
        }
    }

    pub fn is_corrupt_server(&self, key: &CommitmentKey, identity: &PublicKey) -> bool {
        self.queue.get(key).is_some_and(|fetch| fetch.corrupt_servers.contains(identity))
    }
}

impl<S: ChunkScheme> Node<S> {
    pub(super) fn holds_body(&self, key: &CommitmentKey) -> bool {
        self.ledger.entries.get(key).is_some_and(|entry| {
            let body = entry.choice.and_then(|(id, _)| self.cache.get(&id));
            entry.is_stored || body.is_some_and(|body| body.is_complete())
        })
    }

    pub(super) fn get_priority(&self, key: &CommitmentKey, is_live: bool) -> Priority {
        // A publish call needs no header. Replies for the previous block must not precede its chunks.
        let is_own = self.config.producers.contains(&key.producer);
        Priority {
            is_background: !is_live,
            tip_distance: self.ledger.get_tip_distance(key.height),
            lacks_header: !self.ledger.has_header(key) && !is_own,
            height: Reverse(key.height),
        }
    }

    /// Queues the body of a new commitment or header, and begins at once if it is live.
    pub(super) fn start_fetch(&mut self, now: Timestamp, key: CommitmentKey, is_live: bool) {
        let Some((id, _)) = self.ledger.get_choice(&key) else { return };
        let highest = self.ledger.entries.last_key_value().map_or(0, |(key, _)| key.height);
        let is_recent = highest - key.height < RECENT_BODY_COUNT;
        if self.holds_body(&key) || !(is_live || is_recent || self.ledger.has_header(&key)) {
            return;
        }
        let fetch = self.fetcher.queue.entry(key).or_default();
        (fetch.retry_at, fetch.is_proxy) = (now, false);
        if is_live {
            match self.find_transfer(&id) {
                Some(transfer_index) => self.mark_live(now, transfer_index),
                None => drop(self.open_download(now, key, true)),
            }
        }
    }

    /// Tells the node that a client is reading `block`, so that an evicted body is fetched again.
    /// Call it at the start of each read, and every few seconds while waiting.
    pub fn demand_witness(&mut self, now: Timestamp, block: BlockId) {
        let Some(key) = self.ledger.get_scheduled_key(block) else { return };
        let Some((id, _)) = self.ledger.get_choice(&key) else { return };
        if let Some(body) = self.cache.get_mut(&id) {
            body.protect_for_reader(now);
        }
        if !self.holds_body(&key) && !self.ledger.is_finalized(key.height) {
            let fetch = self.fetcher.queue.entry(key).or_default();
            (fetch.demanded_until, fetch.is_proxy) = (now + DEMAND_US, false);
            fetch.retry_at = fetch.retry_at.min(fetch.attempted_at + 2 * CLOSE_US);
            self.open_background_downloads(now);
        }
    }

    fn open_download(&mut self, now: Timestamp, key: CommitmentKey, is_live: bool) -> bool {
        let Some((id, announcement)) = self.ledger.get_choice(&key) else { return false };
        let priority = self.get_priority(&key, is_live);
        let witness_len = announcement.commitment.witness_len;
        let is_proxy = self.fetcher.queue.get(&key).is_some_and(|fetch| fetch.is_proxy);
        let is_metered = is_proxy || (priority.lacks_header && priority.tip_distance > 0);
        if (is_metered && self.fetcher.headerless_budget.get_debt_end() > now)
            || !self.reserve_transfer(priority)
        {
            return false;
        }
        if self.cache.get(&id).is_none() {
            let was_available = self.ledger.entries.get(&key).is_some_and(|it| it.was_available);
            let is_catch_up = !(is_live || is_proxy || was_available || priority.lacks_header);
            if !self.reserve_memory(now, witness_len, priority, is_catch_up) {
                return false;
            }
            self.cache.insert_empty(now, id, &announcement.commitment);
        }
        if let Some(body) = self.cache.get_mut(&id) {
            body.is_proxy = is_proxy;
        }
        if is_metered {
            self.fetcher.headerless_budget.charge(now, witness_len);
        }
        self.fetcher.queue.entry(key).or_default().attempted_at = now;
        self.open_transfer(now, key, is_live);
        self.send_due_statuses(now);
        self.report_state(key.get_block());
        true
    }

    /// Opens a transfer over whatever part of the body is in memory or on disk.
    pub(super) fn open_transfer(
        &mut self,
        now: Timestamp,
        key: CommitmentKey,
        is_live: bool,
    ) -> Option<TransferIndex> {
        let entry = self.ledger.entries.get(&key)?;
        let choice @ (id, announcement) = entry.choice?;
        let held = match self.cache.get(&id) {
            Some(body) => body.list_chunks(),
            None if entry.is_stored => (0..announcement.commitment.get_chunk_count()).collect(),
            None => return None,
        };
        let priority = self.get_priority(&key, is_live);
        let mut transfer = Transfer::new(now, choice, priority, held, self.peers.get_slot_count());
        transfer.is_accepted = entry.acceptance == Acceptance::Accepted;
        for (slot, peer) in self.peers.iter() {
            transfer.exchanges[slot].is_corrupt =
                self.fetcher.is_corrupt_server(&key, &peer.identity);
        }
        let transfer_index = self.transfers.partition_point(|other| other.priority <= priority);
        self.transfers.insert(transfer_index, transfer);
        if is_live {
            self.mark_live(now, transfer_index);
        }
        self.next_tick_at = self.next_tick_at.min(now + ACTIVE_TICK_US);
        Some(transfer_index)
    }

    fn mark_live(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &mut self.transfers[transfer_index];
        let witness_len = transfer.announcement.commitment.witness_len;
        transfer.live_until = now + LIVE_US + witness_len * SECOND_US / LIVE_BYTES_PER_S;
    }

    fn reserve_transfer(&mut self, priority: Priority) -> bool {
        if self.transfers.len() >= TRANSFERS_MAX {
            let is_replaceable = |transfer: &Transfer<_>| {
                priority < transfer.priority
                    || (transfer.is_complete() && transfer.origin.is_none())
            };
            match self.transfers.iter().rposition(is_replaceable) {
                Some(transfer_index) => self.close_transfer(transfer_index, false),
                None => return false,
            }
        }
        true
    }

    /// Finds the transfer, or opens one to serve the peer in `slot` from a cache.
    pub(super) fn open_upload(
        &mut self,
        now: Timestamp,
        slot: Slot,
        id: CommitmentId,
    ) -> Option<TransferIndex> {
        if let Some(transfer_index) = self.find_transfer(&id) {
            return Some(transfer_index);
        }
        let key = *self.ledger.keys.get(&id)?;
        if !self.holds_body(&key) || !self.ledger.is_scheduled(&key) {
            return None;
        }
        let owned = self.transfers.iter().enumerate().filter(|(_, t)| t.opened_for == Some(slot));
        if owned.clone().count() >= TRANSFERS_PER_PEER_MAX {
            let (oldest, _) = owned.min_by_key(|(_, transfer)| transfer.used_at)?;
            self.close_transfer(oldest, false);
        } else if self.transfers.len() >= TRANSFERS_MAX * 3 / 4 {
            let uploads = self.transfers.iter().enumerate().filter(|(_, t)| t.is_complete());
            let (oldest, _) = uploads.min_by_key(|(_, t)| (t.origin.is_some(), t.used_at))?;
            self.close_transfer(oldest, false);
        }
        let transfer_index = self.open_transfer(now, key, false)?;
        self.transfers[transfer_index].opened_for = Some(slot);
        Some(transfer_index)
    }

    /// Handles a `Have` for a body that this node neither holds nor is downloading.
    ///
    /// A stalled peer makes this node fetch the body on its behalf. A flooder does not: it is stalled
    /// on every block for as long as it floods, and would keep all of them circulating.
    pub(super) fn reconsider_fetch(&mut self, now: Timestamp, slot: Slot, have: &Have) {
        let Some((key, entry)) = self.ledger.find_entry_mut(&have.id) else { return };
        if let Some(fetch) = self.fetcher.queue.get_mut(&key) {
            let held = self.cache.get(&have.id).map(|body| body.chunks.iter().flatten().count());
            if have.chunks.count_chunks() > held.unwrap_or(0) as u64 {
                fetch.retry_at = fetch.retry_at.min(fetch.attempted_at + CLOSE_US + RETRY_US);
            }
        } else if have.is_stalled
            && !self.peers[slot].is_flooding(now)
            && entry.proxied_at.is_none_or(|at| now > at + PROXY_INTERVAL_US)
        {
            entry.proxied_at = Some(now);
            self.fetcher.queue.insert(key, Fetch { is_proxy: true, ..Fetch::default() });
        }
    }

    /// Ends a transfer. Unless `is_body_gone`, a complete body stays on offer, and a later request
    /// opens the transfer again.
    pub(super) fn close_transfer(&mut self, transfer_index: TransferIndex, is_body_gone: bool) {
        self.record_all_sources(transfer_index);
        let transfer = self.transfers.remove(transfer_index);
        for slot in self.peers.list_slots() {
            let exchange = &transfer.exchanges[slot];
            let is_waiting = !exchange.servable.is_empty()
                || transfer.disk_reads.iter().any(|read| read.slot == slot);
            let is_offer_void = !transfer.is_complete()
                || (is_body_gone && exchange.summary_count < transfer.chunk_count);
            if is_waiting || (is_offer_void && exchange.sent_version.is_some()) {
                self.send(slot, Message::Decline { id: transfer.id });
            }
        }
    }

    pub(super) fn receive_decline(&mut self, slot: Slot, id: CommitmentId) -> Usefulness {
        if let Some(transfer_index) = self.find_transfer(&id) {
            let transfer = &mut self.transfers[transfer_index];
            if !transfer.exchanges[slot].has_declined {
                transfer.cancel_exchange(slot);
                transfer.exchanges[slot].has_declined = true;
            }
        }
        Usefulness::Routine
    }

    /// Returns true if a download must leave the downlink to a more important one.
    pub(super) fn is_preempted(&self, transfer_index: TransferIndex) -> bool {
        let priority = self.transfers[transfer_index].priority;
        self.transfers[..transfer_index].iter().any(|other| {
            let is_far = priority.tip_distance > other.priority.tip_distance.saturating_add(1);
            other.is_live() && other.is_downloading() && (priority.is_background || is_far)
        })
    }

    pub(super) fn update_priorities(&mut self, now: Timestamp) {
        for transfer_index in 0..self.transfers.len() {
            let transfer = &self.transfers[transfer_index];
            let priority = self.get_priority(&transfer.get_key(), now < transfer.live_until);
            self.transfers[transfer_index].priority = priority;
        }
        self.transfers.sort_by_key(|transfer| transfer.priority);
    }

    pub(super) fn maintain_transfers(&mut self, now: Timestamp) {
        self.update_priorities(now);
        for transfer_index in (0..self.transfers.len()).rev() {
            let is_preempted = self.is_preempted(transfer_index);
            let transfer = &mut self.transfers[transfer_index];
            if is_preempted && !transfer.is_stalled && transfer.held_count > 0 {
                transfer.progressed_at = now;
            }
            let key = transfer.get_key();
            let has_timed_out = transfer.has_timed_out(now);
            let is_changed =
                std::mem::replace(&mut transfer.is_stalled, has_timed_out) != has_timed_out;
            let active_at =
                if transfer.is_complete() { transfer.used_at } else { transfer.progressed_at };
            if !transfer.is_live() && now > active_at + CLOSE_US {
                self.fail_fetch(now, key);
                self.close_transfer(transfer_index, false);
            } else if is_changed {
                if has_timed_out && transfer.is_live() && transfer.priority.tip_distance == 0 {
                    self.add_entry_peer(now, &key.producer);
                    self.add_extra_peers(now, 1);
                }
                self.report_state(key.get_block());
            }
        }
        self.open_background_downloads(now);
        if self.ledger.entries.len() >= COMMITMENTS_MAX {
            self.prune_ledger(now);
        }
    }

    fn fail_fetch(&mut self, now: Timestamp, key: CommitmentKey) {
        let Some(fetch) = self.fetcher.queue.get_mut(&key) else { return };
        fetch.retry_at = now + (RETRY_US << fetch.failure_count.min(RETRY_DOUBLING_COUNT_MAX));
        fetch.failure_count += 1;
        if fetch.is_proxy {
            self.fetcher.cancel_fetch(&key);
        }
    }

    /// Starts the most urgent queued downloads: those that a client awaits, then the lowest.
    pub(super) fn open_background_downloads(&mut self, now: Timestamp) {
        let ledger = &self.ledger;
        self.fetcher.queue.retain(|key, fetch| {
            ledger.is_scheduled(key) && (fetch.is_proxy || !ledger.is_finalized(key.height))
        });
        loop {
            let is_open = |key| self.transfers.iter().any(|transfer| transfer.get_key() == key);
            let next = (self.fetcher.queue.iter())
                .filter(|(key, fetch)| now >= fetch.retry_at && !is_open(**key))
                .min_by_key(|(_, fetch)| (now >= fetch.demanded_until, fetch.failure_count));
            let Some((&key, fetch)) = next else { return };
            let active = self.transfers.iter().filter(|t| !t.is_live() && t.is_downloading());
            if active.count() >= BACKGROUND_DOWNLOADS_MAX + usize::from(now < fetch.demanded_until)
            {
                return;
            }
            if self.holds_body(&key) {
                self.fetcher.cancel_fetch(&key);
            } else if !self.open_download(now, key, false) {
                let fetch = self.fetcher.queue.entry(key).or_default();
                fetch.retry_at = now + RETRY_US / 4;
                return;
            }
        }
    }
}
