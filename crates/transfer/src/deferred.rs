//! Verified chunks that wait briefly for the reply of a server with little credit.
//!
//! A duplicate is charged to its sender. A peer that sends each chunk just before the requested reply
//! could therefore exhaust the credit of every honest server. Deferring its chunk makes that one the
//! duplicate. If the reply does not come, the deferred chunk is used.

use std::collections::BTreeMap;

use witness_commitment::{CHUNK_LEN, CommitmentId, PublicKey};
use witness_link::{REQUEST_RESERVE_COUNT, Timing};
use witness_primitives::{KIB, PeerKey, Timestamp, TokenBucket};
use witness_wire::Delivery;

/// The chunks that are deferred for one identity, less those that it has then supplied. At zero,
/// none is deferred, which bounds the memory and the delays that a withholding server can cause.
const DEFERRAL_BURST_BYTES: u64 = REQUEST_RESERVE_COUNT as u64 * CHUNK_LEN as u64;
const DEFERRAL_BYTES_PER_S: u64 = 4 * KIB;
/// A chunk is deferred for at most one part in this many of the deadline, whatever round trip the
/// server claims.
const DEADLINE_DIVISOR: u64 = 5;

/// A verified chunk that this node lacked when it arrived.
pub(crate) struct NewChunk<V> {
    pub sender: PeerKey,
    pub delivery: Delivery,
    pub id: CommitmentId,
    pub index: u32,
    pub chunk: V,
}

struct Deferral<V> {
    chunk: NewChunk<V>,
    server: PeerKey,
    expires_at: Timestamp,
}

pub(crate) struct DeferredChunks<V> {
    /// At most one for each chunk.
    deferrals: Vec<Deferral<V>>,
    /// By identity, so that a reconnect does not renew them.
    budgets: BTreeMap<PublicKey, TokenBucket<DEFERRAL_BURST_BYTES, DEFERRAL_BYTES_PER_S>>,
}

impl<V> DeferredChunks<V> {
    pub fn new() -> Self {
        Self { deferrals: Vec::new(), budgets: BTreeMap::new() }
    }

    /// Returns the server whose reply a deferred chunk `index` of `id` waits for.
    pub fn find_server(&self, id: CommitmentId, index: u32) -> Option<PeerKey> {
        let mut deferrals = self.deferrals.iter();
        deferrals.find(|it| it.chunk.index == index && it.chunk.id == id).map(|it| it.server)
    }

    /// Returns true if one more chunk may be deferred for the server with `identity`.
    pub fn try_charge_server(&mut self, now: Timestamp, identity: PublicKey) -> bool {
        self.budgets.retain(|_, budget| budget.get_refill_time(0) > now);
        self.budgets.entry(identity).or_default().try_charge(now, CHUNK_LEN as u64)
    }

    /// Notes that the server with `identity` has supplied a deferred chunk.
    pub fn refund_server(&mut self, identity: &PublicKey) {
        self.budgets.get_mut(identity).into_iter().for_each(|it| it.refund(CHUNK_LEN as u64));
    }

    pub fn defer_chunk(
        &mut self,
        now: Timestamp,
        chunk: NewChunk<V>,
        server: PeerKey,
        timing: &Timing,
    ) {
        let expires_at = now + timing.deadline_us / DEADLINE_DIVISOR;
        self.deferrals.push(Deferral { chunk, server, expires_at });
    }

    /// Removes and returns the chunks whose deferral has expired, or for whose server `is_awaited`
    /// returns false.
    pub fn take_due_chunks(
        &mut self,
        now: Timestamp,
        is_awaited: impl Fn(PeerKey, CommitmentId, u32) -> bool,
    ) -> Vec<NewChunk<V>> {
        let is_due = |it: &mut Deferral<V>| {
            now >= it.expires_at || !is_awaited(it.server, it.chunk.id, it.chunk.index)
        };
        self.deferrals.extract_if(.., is_due).map(|it| it.chunk).collect()
    }
}
