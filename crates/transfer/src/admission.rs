//! Which witnesses this node downloads, and in which order among equals.
//!
//! It downloads a new witness that peers announce as live, one that it has missed, one that its own
//! clients wait for, and one for which a peer has no other source. No signer and no peer can make it
//! download without end.

mod fetch_requests;

use std::collections::BTreeMap;

use fetch_requests::FetchRequests;
use witness_commitment::{Commitment, CommitmentId, PublicKey};
use witness_commitment_store::BlockId;
use witness_link::Timing;
use witness_primitives::{MILLISECOND_US, PeerKey, SECOND_US, Timestamp};

use crate::fair_clock::FairClock;
use crate::missed::{LATEST_COUNT, MissedWitnesses};

/// A client repeats its demand within this time while it waits.
const DEMAND_US: u64 = 5 * SECOND_US;
/// Bounds each of the sets below. The highest demand and the oldest commitment give way.
const ENTRIES_MAX: usize = 1024;
/// One signer's witnesses, or those fetched for peers, are entitled to one part in this many of the link.
const LINK_SHARE_DIVISOR: f64 = 2.0;
/// A search costs about 300 bytes of control frames on every link. At this interval, those for
/// private peers take half of each neighbor's budget. A further query is ignored.
const PRIVATE_SEARCH_INTERVAL_US: u64 = 25 * MILLISECOND_US;
const PRIVATE_SEARCH_BURST_COUNT: u64 = 512;
/// A speculative witness costs up to 1,600 bytes of control frames on every link. At this interval,
/// those of all signers take at most half of each neighbor's budget. A further one is not live.
const SPECULATIVE_INTERVAL_US: u64 = 250 * MILLISECOND_US;
const SPECULATIVE_BURST_COUNT: u64 = 64;
/// Without headers, a signer with an incomplete witness is speculative once all signers have this many.
/// It is twice the number of live transfers, so an honest chain stays below it.
const INCOMPLETE_WITNESSES_MAX: usize = 128;
/// An incomplete witness counts for this long. Meanwhile the shared rate bounds their number.
const INCOMPLETE_WITNESS_US: u64 = 60 * SECOND_US;
/// One peer's queries for unknown commitments. Beyond it, the highest is forgotten.
const DEFERRED_QUERIES_MAX: usize = 64;

/// Why a transfer was closed, if that permits another search for its witness.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SearchOutcome {
    Completed,
    EvictedWithSource,
    /// It was evicted while no peer supplied its missing chunks.
    EvictedWithoutSource,
}

#[derive(Debug)]
struct Search {
    started_at: Timestamp,
    /// Its download was evicted, and may reopen until the search would have become idle.
    is_evicted: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Admission {
    pub missed: MissedWitnesses,
    pub fetch_requests: FetchRequests,
    /// When each recent commitment became known. Any other is live only after a repeated publish.
    recent: BTreeMap<CommitmentId, Timestamp>,
    /// When each demand expires, and whether a client reads that block.
    demands: BTreeMap<BlockId, (Timestamp, bool)>,
    /// When each signer's witnesses would end at its share of the link.
    signer_clocks: BTreeMap<PublicKey, Timestamp>,
    /// The same for all witnesses that are fetched for peers.
    proxy_clock: FairClock,
    /// The latest search for each of those. The pause before the next keeps searches from sustaining each other.
    searches: BTreeMap<CommitmentId, Search>,
    private_search_clock: FairClock,
    /// When each peer asked this node to fetch a witness whose commitment it did not have.
    deferred_queries: BTreeMap<PeerKey, BTreeMap<CommitmentId, Timestamp>>,
    /// Those whose commitments have since arrived.
    answerable_queries: Vec<(PeerKey, CommitmentId)>,
    /// Any peer can claim that a witness was published again.
    repeat_clock: FairClock,
    /// For the speculative witnesses of all signers.
    speculative_clock: FairClock,
    /// Each signer's charges to that clock that no header has refunded, and the time of the latest.
    speculative_charges: BTreeMap<PublicKey, (u64, Timestamp)>,
    /// The signer and the admission time of each witness that became live while this node had no
    /// header, and has not been completed.
    incomplete_witnesses: BTreeMap<CommitmentId, (PublicKey, Timestamp)>,
}

/// The limit keeps a moment of a slow link from being charged long after its end.
fn get_share_us(commitment: &Commitment, bytes_per_us: f64, timing: &Timing) -> u64 {
    let share_us = commitment.witness_len as f64 / bytes_per_us * LINK_SHARE_DIVISOR;
    (share_us as u64).min(timing.deadline_us)
}

/// A transfer costs control frames on every link, however small its witness is.
fn get_speculative_cost_us(timing: &Timing) -> u64 {
    timing.deadline_us / 4
}

impl Admission {
    pub fn add_commitment(&mut self, now: Timestamp, id: CommitmentId) {
        // An order by height would let one signer's future heights displace the next block.
        if self.recent.len() >= ENTRIES_MAX
            && !self.recent.contains_key(&id)
            && let Some((&oldest_id, _)) = self.recent.iter().min_by_key(|(_, known_at)| **known_at)
        {
            self.recent.remove(&oldest_id);
        }
        self.recent.insert(id, now);
        self.missed.add_commitment(now, id);
        for (peer, queries) in &mut self.deferred_queries {
            self.answerable_queries.extend(queries.remove(&id).map(|_| (*peer, id)));
        }
    }

    pub fn defer_query(&mut self, now: Timestamp, peer: PeerKey, id: CommitmentId) {
        let queries = self.deferred_queries.entry(peer).or_default();
        queries.insert(id, now);
        if queries.len() > DEFERRED_QUERIES_MAX {
            queries.pop_last();
        }
    }

    pub fn take_answerable_queries(&mut self) -> Vec<(PeerKey, CommitmentId)> {
        std::mem::take(&mut self.answerable_queries)
    }

    /// A witness that was complete once has not been missed, also if it is evicted.
    pub fn record_completion(&mut self, id: &CommitmentId) {
        self.recent.remove(id);
        self.missed.remove_witness(id);
        self.incomplete_witnesses.remove(id);
    }

    pub fn add_incomplete_witness(&mut self, now: Timestamp, id: CommitmentId, signer: PublicKey) {
        self.incomplete_witnesses.insert(id, (signer, now));
    }

    /// Returns true if too many live witnesses were never completed, and one of them is of `signer`.
    pub fn is_withholding(&self, signer: &PublicKey) -> bool {
        self.incomplete_witnesses.len() >= INCOMPLETE_WITNESSES_MAX
            && self.incomplete_witnesses.values().any(|(other, _)| other == signer)
    }

    pub fn is_recent(&self, id: &CommitmentId) -> bool {
        self.recent.contains_key(id)
    }

    pub fn add_demand(&mut self, now: Timestamp, block: BlockId, is_read: bool) {
        let demand = self.demands.entry(block).or_default();
        *demand = (now + DEMAND_US, demand.1 || is_read);
        if self.demands.len() > ENTRIES_MAX {
            self.demands.pop_last();
        }
    }

    pub fn remove_demand(&mut self, block: &BlockId) {
        self.demands.remove(block);
    }

    pub fn is_demanded(&self, commitment: &Commitment) -> bool {
        self.demands.contains_key(&commitment.into())
    }

    /// Returns true if a client waits for the witness. A header alone gives it no higher class than
    /// the older missed witnesses, which a validator needs first.
    pub fn is_read(&self, commitment: &Commitment) -> bool {
        self.demands.get(&commitment.into()).is_some_and(|(_, is_read)| *is_read)
    }

    /// Returns the blocks that are read or among the latest, by height.
    pub fn list_demands(&self, header_height: u64) -> Vec<BlockId> {
        let mut blocks: Vec<_> = self.demands.keys().copied().collect();
        blocks.retain(|it| {
            header_height.saturating_sub(it.height) < LATEST_COUNT as u64 || self.demands[it].1
        });
        blocks
    }

    /// Returns the position of a live witness among those of its class. One signer's keep their
    /// order, and a signer beyond its share goes after the others. With `is_speculative`, such a
    /// signer's witness is refused instead.
    pub fn admit_live(
        &mut self,
        now: Timestamp,
        commitment: &Commitment,
        is_speculative: bool,
        bytes_per_us: f64,
        timing: &Timing,
    ) -> Option<Timestamp> {
        let clock = self.signer_clocks.entry(commitment.producer).or_default();
        let order_max = now + timing.get_idle_us();
        if is_speculative && *clock > order_max {
            return None;
        }
        let order = (*clock).clamp(now, order_max);
        let cost_us_min = if is_speculative { get_speculative_cost_us(timing) } else { 0 };
        *clock = order + get_share_us(commitment, bytes_per_us, timing).max(cost_us_min);
        Some(order)
    }

    /// A header confirms one block of `producer`, which therefore was no flood.
    pub fn refund_signer(&mut self, producer: &PublicKey, timing: &Timing) {
        if let Some(clock) = self.signer_clocks.get_mut(producer) {
            *clock = clock.saturating_sub(get_speculative_cost_us(timing));
        }
        if let Some((count @ 1.., _)) = self.speculative_charges.get_mut(producer) {
            *count -= 1;
            self.speculative_clock.refund_charge(SPECULATIVE_INTERVAL_US);
        }
    }

    /// Returns true if the sum over all signers permits one more speculative witness of `producer`.
    pub fn admit_speculative(&mut self, now: Timestamp, producer: PublicKey) -> bool {
        let burst_us = SPECULATIVE_BURST_COUNT * SPECULATIVE_INTERVAL_US;
        let is_admitted =
            self.speculative_clock.try_charge(now, producer, SPECULATIVE_INTERVAL_US, burst_us);
        if is_admitted {
            let charges = self.speculative_charges.entry(producer).or_default();
            *charges = (charges.0 + 1, now);
        }
        is_admitted
    }

    /// Returns true if a missed witness may be fetched. Such downloads leave half of their signer's
    /// burst to its live witnesses.
    pub fn admit_missed(
        &mut self,
        now: Timestamp,
        (id, commitment): (CommitmentId, &Commitment),
        bytes_per_us: f64,
        timing: &Timing,
    ) -> bool {
        let clock = self.signer_clocks.get(&commitment.producer).copied().unwrap_or(0);
        if self.missed.contains_witness(&id)
            && !self.missed.is_admitted(&id)
            && clock <= now + timing.get_idle_us() / 2
        {
            self.admit_live(now, commitment, true, bytes_per_us, timing);
            self.missed.mark_admitted(id);
        }
        self.missed.is_admitted(&id)
    }

    /// Returns true if a witness may become live again on the announcement of `identity`.
    pub fn admit_repeat(&mut self, now: Timestamp, identity: PublicKey, timing: &Timing) -> bool {
        let cost_us = get_speculative_cost_us(timing);
        self.repeat_clock.try_charge(now, identity, cost_us, timing.get_idle_us())
    }

    /// Returns true if a witness may be fetched for the private peer `identity`, whatever its length.
    pub fn admit_private_search(&mut self, now: Timestamp, identity: PublicKey) -> bool {
        let burst_us = PRIVATE_SEARCH_BURST_COUNT * PRIVATE_SEARCH_INTERVAL_US;
        self.private_search_clock.try_charge(now, identity, PRIVATE_SEARCH_INTERVAL_US, burst_us)
    }

    /// Returns true if the witness may be fetched for the peer `identity`.
    pub fn admit_proxy(
        &mut self,
        now: Timestamp,
        identity: PublicKey,
        (id, commitment): (CommitmentId, &Commitment),
        bytes_per_us: f64,
        timing: &Timing,
    ) -> bool {
        let cost_us = get_share_us(commitment, bytes_per_us, timing).max(timing.deadline_us / 16);
        let can_resume = |it: &Search| it.is_evicted && now < it.started_at + timing.get_idle_us();
        let is_admitted = self.searches.get(&id).is_none_or(can_resume)
            && self.proxy_clock.try_charge(now, identity, cost_us, timing.get_idle_us());
        if is_admitted {
            let started_at = self.searches.get(&id).map_or(now, |it| it.started_at);
            self.searches.insert(id, Search { started_at, is_evicted: false });
        }
        is_admitted
    }

    /// Lets a witness be fetched for a peer again. Without a source the search keeps its start time,
    /// because nodes that hold the same part of a witness would restart each other without end.
    pub fn finish_search(&mut self, id: CommitmentId, outcome: SearchOutcome) {
        match outcome {
            SearchOutcome::Completed => {
                self.searches.remove(&id);
                self.record_completion(&id);
            }
            SearchOutcome::EvictedWithSource => drop(self.searches.remove(&id)),
            SearchOutcome::EvictedWithoutSource => {
                self.searches.entry(id).and_modify(|it| it.is_evicted = true);
            }
        }
    }

    pub fn expire_entries(&mut self, now: Timestamp, timing: &Timing) {
        self.recent.retain(|_, known_at| now < *known_at + timing.get_idle_us());
        self.missed.expire_latest(now, timing);
        self.fetch_requests.expire_requests(now, timing);
        self.deferred_queries.retain(|_, queries| {
            queries.retain(|_, queried_at| now < *queried_at + timing.get_idle_us());
            !queries.is_empty()
        });
        self.demands.retain(|_, (until, _)| now < *until);
        self.speculative_charges
            .retain(|_, (_, charged_at)| now < *charged_at + timing.get_idle_us());
        self.incomplete_witnesses
            .retain(|_, (_, admitted_at)| now < *admitted_at + INCOMPLETE_WITNESS_US);
        self.signer_clocks.retain(|_, clock| now < *clock);
        self.searches.retain(|_, it| now < it.started_at + 2 * timing.get_idle_us());
    }
}
