//! Which bodies a node downloads.
//!
//! A live announcement opens a transfer at once. Every other missing body waits in a queue and is
//! fetched in the background, between live blocks. A download that finds no source is closed and
//! tried again with backoff.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::PublicKey;

use super::transfers::CLOSE_US;
use crate::limits::*;
use crate::node::Node;
use crate::peer::Slot;
use crate::token_bucket::TokenBucket;
use crate::*;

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
pub(crate) struct Fetcher {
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
        if !is_live {
            // A peer that remembers this node's offer of an evicted copy would not offer its own.
            self.broadcast_message(None, &Message::Decline { id });
        }
        self.open_transfer(now, key, is_live);
        self.send_due_statuses(now);
        self.report_state(key.get_block());
        true
    }

    /// Handles a `Have` for a body that this node neither holds nor is downloading.
    ///
    /// A stalled peer makes this node fetch the body on its behalf. A flooder does not: it is stalled
    /// on every block for as long as it floods, and would keep all of them circulating.
    pub(crate) fn reconsider_fetch(&mut self, now: Timestamp, slot: Slot, have: &Have) {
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
