//! The verified chunks in memory, and what the core knows of the disk cache below them.
//!
//! Bytes leave only for a [`Servable`] or a [`Deliverable`], and a chunk from disk is verified again.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{Commitment, CommitmentId};
use witness_commitment_store::{Deliverable, Servable};
use witness_link::Timing;
use witness_primitives::{KIB, SECOND_US, Timestamp};
use witness_wire::ChunkScheme;

/// What a body costs at least, which bounds the number of tiny ones.
const BODY_COST_BYTES_MIN: u64 = 128 * KIB;
/// Chunks that are being read from disk or wait to be sent. Further requests wait.
const DISK_READS_MAX: usize = 64;
/// A chunk from disk that nobody has taken within this time is dropped.
const LOADED_CHUNK_LIFETIME_US: u64 = SECOND_US / 4;

#[derive(Debug)]
pub(crate) struct Body<V> {
    commitment: Commitment,
    chunks: Vec<Option<V>>,
    /// The chunks below this index are present.
    prefix_count: usize,
    used_at: Timestamp,
    /// This node published the body, and its write has not ended. It cannot be fetched again.
    is_pinned: bool,
    /// Nobody on this host still needs the body: its validator has read it, or only a peer asked.
    is_consumed: Cell<bool>,
    /// A peer asked for the body, and no client of this node has done so since.
    is_for_peer: bool,
}

impl<V: Clone> Body<V> {
    pub fn get_commitment(&self) -> &Commitment {
        &self.commitment
    }

    pub fn is_complete(&self) -> bool {
        self.prefix_count == self.chunks.len()
    }

    pub fn is_pinned(&self) -> bool {
        self.is_pinned
    }

    pub fn is_consumed(&self) -> bool {
        self.is_consumed.get()
    }

    pub fn is_for_peer(&self) -> bool {
        self.is_for_peer
    }

    pub fn get_use_time(&self) -> Timestamp {
        self.used_at
    }

    pub fn is_recent(&self, now: Timestamp, timing: &Timing) -> bool {
        now < self.used_at + timing.get_stall_us()
    }

    pub fn get_cost_bytes(&self) -> u64 {
        get_cost_bytes(&self.commitment)
    }
}

pub(crate) fn get_cost_bytes(commitment: &Commitment) -> u64 {
    commitment.witness_len.max(BODY_COST_BYTES_MIN)
}

/// `None` until the read ends, and then the chunk with the time of its arrival.
type DiskRead<V> = Option<(Timestamp, V)>;

/// The result of [`Bodies::get_chunk`].
pub(crate) enum ChunkLookup<V> {
    Ready(V),
    /// The caller must start a read from disk.
    MustLoad,
    Unavailable,
}

#[derive(Debug)]
pub(crate) struct Bodies<S: ChunkScheme> {
    bodies: BTreeMap<CommitmentId, Body<S::Verified>>,
    capacity_bytes: u64,
    used_bytes: u64,
    stored: BTreeSet<CommitmentId>,
    disk_reads: BTreeMap<(CommitmentId, u32), DiskRead<S::Verified>>,
}

impl<S: ChunkScheme> Bodies<S> {
    pub fn new(capacity_bytes: u64, stored: BTreeSet<CommitmentId>) -> Self {
        Self {
            bodies: BTreeMap::new(),
            capacity_bytes,
            used_bytes: 0,
            stored,
            disk_reads: BTreeMap::new(),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Returns the previous capacity.
    pub fn replace_capacity(&mut self, capacity_bytes: u64) -> u64 {
        std::mem::replace(&mut self.capacity_bytes, capacity_bytes)
    }

    /// Returns the bytes that must be evicted before the body of `commitment` can be reserved.
    /// It always fits beside any one other body, so that it does not evict the one being read.
    pub fn get_excess_bytes(&self, commitment: &Commitment) -> u64 {
        let cost_bytes = get_cost_bytes(commitment);
        let needed_bytes = self.used_bytes + cost_bytes;
        if needed_bytes <= self.capacity_bytes {
            return 0;
        }
        let other_bytes = self.bodies.values().map(Body::get_cost_bytes).fold(cost_bytes, u64::max);
        needed_bytes.saturating_sub(self.capacity_bytes.max(cost_bytes + other_bytes))
    }

    /// Returns the least recently used body, if several bodies together exceed the capacity.
    pub fn find_excess_body(&self) -> Option<(&CommitmentId, &Body<S::Verified>)> {
        if self.bodies.len() < 2 || self.used_bytes <= self.capacity_bytes {
            return None;
        }
        self.bodies.iter().filter(|(_, it)| !it.is_pinned).min_by_key(|(_, it)| it.used_at)
    }

    pub fn is_over_capacity(&self, commitment: &Commitment) -> bool {
        self.bodies.len() > 2
            && self.used_bytes > self.capacity_bytes.max(2 * get_cost_bytes(commitment))
    }

    pub fn find_body(&self, id: &CommitmentId) -> Option<&Body<S::Verified>> {
        self.bodies.get(id)
    }

    pub fn list_bodies(&self) -> impl Iterator<Item = (&CommitmentId, &Body<S::Verified>)> {
        self.bodies.iter()
    }

    pub fn is_stored(&self, id: &CommitmentId) -> bool {
        self.stored.contains(id)
    }

    pub fn get_stored(&self) -> &BTreeSet<CommitmentId> {
        &self.stored
    }

    /// Returns true if the whole body is in memory or on disk.
    pub fn is_held(&self, id: &CommitmentId) -> bool {
        self.is_stored(id) || self.bodies.get(id).is_some_and(Body::is_complete)
    }

    pub fn list_held_indexes(
        &self,
        id: &CommitmentId,
        chunk_count: u32,
    ) -> impl Iterator<Item = u32> {
        let (is_stored, body) = (self.is_stored(id), self.bodies.get(id));
        (0..chunk_count).filter(move |index| {
            is_stored || body.is_some_and(|it| it.chunks[*index as usize].is_some())
        })
    }

    /// Counts the whole length of an empty body. `is_for_peer` says that only a peer needs it.
    pub fn reserve_body(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        commitment: Commitment,
        is_for_peer: bool,
    ) {
        self.remove_body(&id);
        self.used_bytes += get_cost_bytes(&commitment);
        let chunks = vec![None; commitment.get_chunk_count() as usize];
        let is_consumed = Cell::new(is_for_peer);
        self.bodies.insert(
            id,
            Body {
                commitment,
                chunks,
                prefix_count: 0,
                used_at: now,
                is_pinned: false,
                is_consumed,
                is_for_peer,
            },
        );
    }

    /// Keeps a body that this node has published until [`Self::set_stored`].
    pub fn insert_published(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        commitment: Commitment,
        chunks: Vec<S::Verified>,
    ) {
        assert_eq!(chunks.len(), commitment.get_chunk_count() as usize, "the body must be whole");
        self.reserve_body(now, id, commitment, false);
        let is_pinned = !self.is_stored(&id);
        let body = self.bodies.get_mut(&id).expect("the body was just reserved");
        (body.prefix_count, body.is_pinned) = (chunks.len(), is_pinned);
        body.is_consumed.set(true);
        body.chunks = chunks.into_iter().map(Some).collect();
    }

    /// Adds a chunk to a reserved body. Returns true if the prefix grew.
    pub fn insert_chunk(
        &mut self,
        now: Timestamp,
        id: &CommitmentId,
        index: u32,
        chunk: S::Verified,
    ) -> bool {
        let body = self.bodies.get_mut(id).expect("the body is reserved");
        (body.chunks[index as usize], body.used_at) = (Some(chunk), now);
        let added_count =
            body.chunks[body.prefix_count..].iter().take_while(|it| it.is_some()).count();
        body.prefix_count += added_count;
        added_count > 0
    }

    /// Notes that a client reads the body. Returns true if only a peer had asked for it before.
    pub fn record_demand(&mut self, id: &CommitmentId) -> bool {
        self.bodies.get_mut(id).is_some_and(|body| std::mem::take(&mut body.is_for_peer))
    }

    pub fn record_use(&mut self, now: Timestamp, id: &CommitmentId) {
        self.bodies.entry(*id).and_modify(|body| body.used_at = now);
    }

    pub fn remove_body(&mut self, id: &CommitmentId) {
        self.used_bytes -= self.bodies.remove(id).map_or(0, |body| body.get_cost_bytes());
    }

    /// Returns true if the body was in the disk cache before.
    pub fn set_stored(&mut self, id: CommitmentId, is_stored: bool) -> bool {
        self.bodies.entry(id).and_modify(|body| body.is_pinned = false);
        if is_stored { !self.stored.insert(id) } else { self.stored.remove(&id) }
    }

    /// Returns the chunks of a complete body that is not yet on its way to disk.
    pub fn list_chunks_to_store(&self, servable: &Servable) -> Option<Vec<S::Verified>> {
        let id = servable.get_id();
        let body = self
            .bodies
            .get(&id)
            .filter(|it| it.is_complete() && !it.is_pinned && !self.is_stored(&id))?;
        Some(body.chunks.iter().flatten().cloned().collect())
    }

    /// Returns up to `count_max` consecutive chunks for the validator.
    pub fn read_chunks(
        &self,
        deliverable: &Deliverable,
        first_index: u32,
        count_max: usize,
    ) -> Vec<S::Verified> {
        let Some(body) = self.bodies.get(&deliverable.get_id()) else { return Vec::new() };
        let rest = body.chunks.get(first_index as usize..).unwrap_or_default();
        let chunks: Vec<_> = rest.iter().take(count_max).map_while(Clone::clone).collect();
        body.is_consumed.set(body.is_consumed() || chunks.len() == rest.len());
        chunks
    }

    /// Returns a chunk for a peer.
    pub fn get_chunk(&mut self, servable: &Servable, index: u32) -> ChunkLookup<S::Verified> {
        let id = servable.get_id();
        if let Some(chunk) =
            self.bodies.get(&id).and_then(|body| body.chunks[index as usize].clone())
        {
            return ChunkLookup::Ready(chunk);
        }
        match self.disk_reads.get(&(id, index)) {
            Some(Some(_)) => self
                .disk_reads
                .remove(&(id, index))
                .flatten()
                .map_or(ChunkLookup::Unavailable, |(_, chunk)| ChunkLookup::Ready(chunk)),
            None if self.is_stored(&id) && self.disk_reads.len() < DISK_READS_MAX => {
                self.disk_reads.insert((id, index), None);
                ChunkLookup::MustLoad
            }
            _ => ChunkLookup::Unavailable,
        }
    }

    /// Verifies a chunk from disk. Returns false if it is absent or damaged.
    pub fn finish_disk_read(
        &mut self,
        now: Timestamp,
        (id, index): (CommitmentId, u32),
        commitment: Option<&Commitment>,
        chunk: Option<S::Raw>,
    ) -> bool {
        self.disk_reads.remove(&(id, index));
        let Some(commitment) = commitment else { return true };
        let chunk = chunk.filter(|chunk| S::get_index(chunk) == index);
        let Some(verified) = chunk.and_then(|chunk| S::verify_chunk(commitment, chunk).ok()) else {
            return false;
        };
        self.disk_reads.insert((id, index), Some((now, verified)));
        true
    }

    pub fn expire_disk_reads(&mut self, now: Timestamp) {
        self.disk_reads.retain(|_, read| {
            read.as_ref().is_none_or(|(loaded_at, _)| now < loaded_at + LOADED_CHUNK_LIFETIME_US)
        });
    }
}
