//! Which bodies a node downloads.
//!
//! A live announcement opens a transfer at once. Every other missing body waits in a queue and is
//! fetched in the background, between live blocks. A download that finds no source is closed and
//! tried again with backoff.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{CommitmentId, PublicKey};

use super::search::HOLDER_WAIT_US;
use super::transfers::CLOSE_US;
use crate::limits::*;
use crate::node::Node;
use crate::node::peers::offers::queue_offers;
use crate::peer::Slot;
use crate::token_bucket::TokenBucket;
use crate::*;

const RETRY_US: u64 = SECOND_US / 2;
const RETRY_DOUBLING_COUNT_MAX: u32 = 6;
/// Two keep the link busy while one of them waits for its last chunks.
const BACKGROUND_DOWNLOADS_MAX: usize = 2;
/// Further below the highest commitment, a body is fetched only for a new header or on demand.
const RECENT_BODY_COUNT: u64 = 8;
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
pub(crate) struct Fetcher {
    /// The bodies that this node needs and does not hold.
    queue: BTreeMap<CommitmentKey, Fetch>,
    headerless_budget: TokenBucket<HEADERLESS_BURST_BYTES, HEADERLESS_BYTES_PER_S>,
    pub(super) search_budget: TokenBucket<SEARCH_BURST_BODIES, SEARCH_BODIES_PER_S>,
}

impl Fetcher {
    /// Queues a body for a peer, unless this node needs it anyway.
    pub(super) fn queue_relay(&mut self, key: CommitmentKey) {
        self.queue.entry(key).or_insert(Fetch { is_proxy: true, ..Fetch::default() });
    }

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
    pub(crate) fn holds_body(&self, key: &CommitmentKey) -> bool {
        self.ledger.entries.get(key).is_some_and(|entry| {
            let body = entry.choice.and_then(|(id, _)| self.cache.get(&id));
            entry.is_stored || body.is_some_and(|body| body.is_complete())
        })
    }

    /// Queues the body of a new commitment or header, and begins at once if it is live.
    pub(crate) fn start_fetch(&mut self, now: Timestamp, key: CommitmentKey, is_live: bool) {
        let Some((id, _)) = self.ledger.get_choice(&key) else { return };
        let highest = self.ledger.entries.last_key_value().map_or(0, |(key, _)| key.height);
        let is_recent = highest - key.height < RECENT_BODY_COUNT;
        // After a restart the validator repeats the headers of witnesses that it has long executed.
        let is_restored = self.ledger.entries.get(&key).is_some_and(|entry| entry.is_restored);
        let has_new_header = self.ledger.has_header(&key) && !is_restored;
        if self.holds_body(&key) || !(is_live || is_recent || has_new_header) {
            return;
        }
        let fetch = self.fetcher.queue.entry(key).or_default();
        (fetch.retry_at, fetch.is_proxy) = (now, false);
        if is_live {
            match self.find_transfer(&id).filter(|index| !self.is_search(*index)) {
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
        if is_live && let Some(search_index) = self.find_transfer(&id) {
            self.close_transfer(search_index, true);
        }
        if (is_metered && self.fetcher.headerless_budget.get_debt_end() > now)
            || (self.find_transfer(&id).is_none() && !self.reserve_transfer(priority))
        {
            return false;
        }
        if self.cache.get(&id).is_none_or(|body| body.is_search()) {
            let was_available = self.ledger.entries.get(&key).is_some_and(|it| it.was_available);
            let is_catch_up = !(is_live || is_proxy || was_available || priority.lacks_header);
            if !self.reserve_memory(now, witness_len, priority, is_catch_up) {
                return false;
            }
        }
        self.cache.reserve_body(now, id, &announcement.commitment).is_proxy = is_proxy;
        if is_metered {
            self.fetcher.headerless_budget.charge(now, witness_len);
        }
        self.fetcher.queue.entry(key).or_default().attempted_at = now;
        if let Some(search_index) = self.find_transfer(&id) {
            let transfer = &mut self.transfers[search_index];
            (transfer.is_stalled, transfer.progressed_at) = (false, now);
            transfer.initial_held_count = transfer.held_count;
            for (slot, _) in self.peers.iter() {
                queue_offers(now, transfer, slot, None, false);
            }
        } else if is_live {
            self.open_transfer(now, key, true);
        } else {
            self.open_background_transfer(now, key, id);
        }
        self.send_due_statuses(now);
        self.report_state(key.get_block());
        true
    }

    pub(super) fn open_background_transfer(
        &mut self,
        now: Timestamp,
        key: CommitmentKey,
        id: CommitmentId,
    ) {
        // A peer that remembers this node's offer of an evicted copy would not offer its own.
        self.broadcast_message(None, &Message::Decline { id });
        if let Some(transfer_index) = self.open_transfer(now, key, false) {
            let is_search = self.is_search(transfer_index);
            let transfer = &mut self.transfers[transfer_index];
            transfer.is_stalled = is_search;
            transfer.next_hedge_at = now + HOLDER_WAIT_US;
        }
    }

    /// Handles a `Have` for a body that this node neither holds nor is downloading.
    ///
    /// A stalled peer makes this node search for the body. A flooder does not: it is stalled on every
    /// block for as long as it floods.
    pub(crate) fn reconsider_fetch(&mut self, now: Timestamp, slot: Slot, have: &Have) {
        let Some(&key) = self.ledger.keys.get(&have.id) else { return };
        if let Some(fetch) = self.fetcher.queue.get_mut(&key) {
            let held = self.cache.get(&have.id).map(|body| body.chunks.iter().flatten().count());
            if have.chunks.count_chunks() > held.unwrap_or(0) as u64 {
                fetch.retry_at = fetch.retry_at.min(fetch.attempted_at + CLOSE_US + RETRY_US);
            }
        } else if have.is_stalled
            && !self.peers[slot].is_flooding(now)
            && !self.holds_body(&key)
            && self.ledger.is_scheduled(&key)
        {
            self.start_search(now, key);
        }
    }

    pub(crate) fn fail_fetch(&mut self, now: Timestamp, key: CommitmentKey) {
        let Some(fetch) = self.fetcher.queue.get_mut(&key) else { return };
        fetch.retry_at = now + (RETRY_US << fetch.failure_count.min(RETRY_DOUBLING_COUNT_MAX));
        fetch.failure_count += 1;
        if fetch.is_proxy {
            self.fetcher.cancel_fetch(&key);
        }
    }

    /// Starts the most urgent queued downloads: those that a client awaits, then the lowest.
    pub(crate) fn open_background_downloads(&mut self, now: Timestamp) {
        let ledger = &self.ledger;
        self.fetcher.queue.retain(|key, fetch| {
            // Each attempt evicts a body. A header of its own queues a superseded block again.
            let is_needed = !ledger.is_finalized(key.height) && !ledger.is_superseded(key);
            ledger.is_scheduled(key) && (fetch.is_proxy || is_needed)
        });
        loop {
            let is_open = |key| {
                let transfer_index = self.transfers.iter().position(|it| it.get_key() == key);
                transfer_index.is_some_and(|transfer_index| !self.is_search(transfer_index))
            };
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
