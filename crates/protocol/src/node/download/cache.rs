//! The memory cache of bodies, and what the core knows of the disk cache below it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use witness_commitment::{Commitment, CommitmentId, Hash};

use crate::chunk_set::ChunkSet;
use crate::ledger::Acceptance;
use crate::limits::SECOND_US;
use crate::node::Node;
use crate::transfer::Priority;
use crate::{Action, BlockId, ChunkScheme, Timestamp};

/// A body that a client asked for within this time is evicted only for a live block.
const READER_PROTECTION_US: u64 = SECOND_US;
/// So is one whose height has no header yet, for this long after its download began and after the
/// latest header.
const HEADER_PROTECTION_US: u64 = 15 * SECOND_US;
/// What a body costs at least, which bounds the number of tiny ones.
const BODY_COST_BYTES_MIN: u64 = 128 << 10;

/// Bodies are evicted in ascending order, and within one rank the least recently used first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct EvictionRank {
    is_in_use: bool,
    /// In use, and neither stored nor superseded.
    is_needed: bool,
    /// The only copy, and its header has not arrived.
    is_awaited: bool,
    busy_priority: Option<Reverse<Priority>>,
    is_at_tip: bool,
}

#[derive(Debug)]
pub(crate) struct Body<V> {
    pub chunks: Vec<Option<V>>,
    /// The chunks below this index are present.
    pub prefix_count: u32,
    /// A download reserves the whole length from its start. A search reserves nothing.
    cost_bytes: u64,
    used_at: Timestamp,
    protected_until: Timestamp,
    /// This node published the body and its write has not ended. It cannot be fetched again.
    pub is_pinned: bool,
    /// Only a peer needs the body, so it must not displace others from the disk cache.
    pub is_proxy: bool,
}

impl<V> Body<V> {
    pub fn is_complete(&self) -> bool {
        self.prefix_count as usize == self.chunks.len()
    }

    pub fn is_search(&self) -> bool {
        self.cost_bytes == 0
    }

    /// Returns true if `prefix_count` grew.
    pub fn insert_chunk(&mut self, index: u32, chunk: V) -> bool {
        self.chunks[index as usize] = Some(chunk);
        let rest = &self.chunks[self.prefix_count as usize..];
        let added_count = rest.iter().take_while(|chunk| chunk.is_some()).count();
        self.prefix_count += added_count as u32;
        added_count > 0
    }

    pub fn list_chunks(&self) -> ChunkSet {
        (0..).zip(&self.chunks).filter(|(_, chunk)| chunk.is_some()).map(|(i, _)| i).collect()
    }

    pub fn protect_for_reader(&mut self, now: Timestamp) {
        (self.used_at, self.protected_until) = (now, now + READER_PROTECTION_US);
    }
}

#[derive(Debug)]
pub(crate) struct Cache<V> {
    bodies: BTreeMap<CommitmentId, Body<V>>,
    pub used_bytes: u64,
    /// `LoadChunk` actions that the driver has not answered.
    pub disk_read_count: usize,
}

impl<V> Default for Cache<V> {
    fn default() -> Self {
        Self { bodies: BTreeMap::new(), used_bytes: 0, disk_read_count: 0 }
    }
}

impl<V> Cache<V> {
    pub fn get(&self, id: &CommitmentId) -> Option<&Body<V>> {
        self.bodies.get(id)
    }

    pub fn get_mut(&mut self, id: &CommitmentId) -> Option<&mut Body<V>> {
        self.bodies.get_mut(id)
    }

    /// Inserts an empty body for a search, which holds at most one chunk.
    pub fn insert_unreserved(&mut self, now: Timestamp, id: CommitmentId, commitment: &Commitment) {
        let chunk_count = commitment.get_chunk_count() as usize;
        let body = Body {
            chunks: std::iter::repeat_with(|| None).take(chunk_count).collect(),
            prefix_count: 0,
            cost_bytes: 0,
            used_at: now,
            protected_until: 0,
            is_pinned: false,
            is_proxy: true,
        };
        self.remove(&id);
        self.bodies.insert(id, body);
    }

    /// Returns the body, with its whole length counted. It is inserted if necessary.
    pub fn reserve_body(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        commitment: &Commitment,
    ) -> &mut Body<V> {
        if !self.bodies.contains_key(&id) {
            self.insert_unreserved(now, id, commitment);
        }
        let body = self.bodies.get_mut(&id).expect("the body was just inserted");
        if body.is_search() {
            body.cost_bytes = commitment.witness_len.max(BODY_COST_BYTES_MIN);
            body.used_at = now;
            self.used_bytes += body.cost_bytes;
        }
        body
    }

    pub fn remove(&mut self, id: &CommitmentId) {
        self.used_bytes -= self.bodies.remove(id).map_or(0, |body| body.cost_bytes);
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Evicts bodies until one of `witness_len` bytes fits. Evicts nothing and returns false if
    /// that would displace something more important than `priority`. `is_catch_up` marks a body that
    /// the validator has never had, and needs before any whose header has not come.
    pub(crate) fn reserve_memory(
        &mut self,
        now: Timestamp,
        witness_len: u64,
        priority: Priority,
        is_catch_up: bool,
    ) -> bool {
        // Two bodies always fit, so that the next block does not evict the one being read.
        let capacity = self.config.memory_cache_bytes.max(2 * witness_len);
        let needed = self.cache.used_bytes + witness_len.max(BODY_COST_BYTES_MIN);
        let mut excess_bytes = needed.saturating_sub(capacity.max(2 * BODY_COST_BYTES_MIN));
        if excess_bytes == 0 {
            return true;
        }
        let mut candidates: Vec<_> = (self.cache.bodies.iter())
            .filter(|(id, body)| !(body.is_pinned || body.is_search() || self.is_entering(id)))
            .filter_map(|(id, body)| {
                let rank = self.rank_eviction(now, id, body, priority, is_catch_up)?;
                Some((rank, body.used_at, *id, body.cost_bytes))
            })
            .collect();
        if candidates.iter().map(|candidate| candidate.3).sum::<u64>() < excess_bytes {
            return false;
        }
        candidates.sort_unstable();
        for (_, _, id, cost_bytes) in candidates {
            self.counters.bodies_evicted += 1;
            // Without a backoff, stalled downloads would evict each other for ever.
            let transfer = self.transfers.iter().find(|it| it.id == id && it.is_stalled);
            if let Some(key) = transfer.map(|transfer| transfer.get_key()) {
                self.fail_fetch(now, key);
            }
            self.remove_body(id);
            excess_bytes = excess_bytes.saturating_sub(cost_bytes);
            if excess_bytes == 0 {
                break;
            }
        }
        true
    }

    /// Returns true if this is the one witness that the node is pushing into the network. Served from
    /// disk, its first chunks would go to every peer before its last ones to any.
    fn is_entering(&self, id: &CommitmentId) -> bool {
        let first = self.transfers.iter().find(|transfer| transfer.origin.is_some());
        first.is_some_and(|transfer| transfer.id == *id)
    }

    /// Returns `None` if the body must not be evicted for a transfer with `priority`.
    fn rank_eviction(
        &self,
        now: Timestamp,
        id: &CommitmentId,
        body: &Body<S::Verified>,
        priority: Priority,
        is_catch_up: bool,
    ) -> Option<EvictionRank> {
        let transfer = self.find_transfer(id).map(|index| &self.transfers[index]);
        let busy = transfer.filter(|transfer| {
            transfer.is_downloading() || (transfer.is_live() && transfer.is_complete())
        });
        let is_awaited = !is_catch_up && self.is_awaiting_header(now, id, body);
        let is_in_use = busy.is_some() || now < body.protected_until || is_awaited;
        // A stored or superseded body gives way, so a small cache starves no fetch.
        let is_redundant = now >= body.protected_until
            && !is_awaited
            && body.is_complete()
            && self.ledger.find_entry(id).is_some_and(|entry| {
                entry.is_stored || self.ledger.get_tip_distance(id.height) > 0
            });
        let outranks =
            is_redundant || (!priority.is_background && busy.is_none_or(|t| priority < t.priority));
        let is_at_tip = body.is_complete() && self.ledger.get_tip_distance(id.height) == 0;
        (!is_in_use || outranks).then_some(EvictionRank {
            is_in_use,
            is_needed: is_in_use && !is_redundant,
            is_awaited,
            busy_priority: busy.map(|transfer| Reverse(transfer.priority)),
            is_at_tip,
        })
    }

    /// Returns true if the validator may still ask for the only copy of a body, once its header comes.
    fn is_awaiting_header(
        &self,
        now: Timestamp,
        id: &CommitmentId,
        body: &Body<S::Verified>,
    ) -> bool {
        let ledger = &self.ledger;
        let first_block = BlockId { height: id.height, block_hash: Hash([0; 32]) };
        let next_header = ledger.headers.range(first_block..).next();
        let latest_header = ledger.headers.last_key_value();
        let entry = ledger.find_entry(id);
        body.is_complete()
            && now < body.used_at + HEADER_PROTECTION_US
            && latest_header.is_some_and(|(_, (_, added_at))| now < added_at + HEADER_PROTECTION_US)
            && next_header.is_none_or(|(block, _)| block.height != id.height)
            && entry.is_some_and(|entry| !entry.is_stored)
    }

    /// Removes a body from memory. Its transfer ends unless the disk cache can serve it.
    pub(crate) fn remove_body(&mut self, id: CommitmentId) {
        self.cache.remove(&id);
        let entry = self.ledger.find_entry_mut(&id).map(|(key, entry)| (key, entry.is_stored));
        if let Some(transfer_index) = self.find_transfer(&id) {
            let transfer = &mut self.transfers[transfer_index];
            if transfer.is_complete() && entry.is_some_and(|(_, is_stored)| is_stored) {
                transfer.origin = None;
            } else {
                self.close_transfer(transfer_index, true);
            }
        }
        if let Some((key, _)) = entry {
            self.report_state(key.get_block());
        }
    }

    /// Offers a body to the disk cache once it is both complete and accepted.
    pub(crate) fn store_body(&mut self, id: CommitmentId) {
        if let Some((_, entry)) = self.ledger.find_entry_mut(&id)
            && let Some((_, announcement)) = entry.choice
            && let Some(body) = self.cache.get(&id)
            && body.is_complete()
            && entry.acceptance == Acceptance::Accepted
            && !(entry.is_stored || body.is_pinned || body.is_proxy)
        {
            let chunks = body.chunks.iter().flatten().cloned().collect();
            let commitment = announcement.commitment;
            self.actions.push_back(Action::StoreBody { commitment, chunks });
        }
    }

    pub(crate) fn set_body_stored(&mut self, id: CommitmentId, is_stored: bool) {
        let Some((key, entry)) = self.ledger.find_entry_mut(&id) else {
            self.catch_up.unclaimed_bodies.remove(&id);
            return self.actions.extend(is_stored.then_some(Action::DeleteBody(id)));
        };
        entry.is_stored = is_stored;
        // A published body that found no room stays in memory only until its write ends. One that is still
        // being pushed leaves when the next body needs room.
        let (used_bytes, is_entering) = (self.cache.used_bytes, self.is_entering(&id));
        let must_evict = self.cache.get_mut(&id).is_none_or(|body| {
            let capacity = self.config.memory_cache_bytes.max(2 * body.cost_bytes);
            std::mem::take(&mut body.is_pinned) && used_bytes > capacity && !is_entering
        });
        if must_evict {
            self.remove_body(id);
        }
        self.report_state(key.get_block());
    }
}
