//! The commitments and headers that a node knows, and the state of the chain around them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use witness_commitment::{CommitmentId, Hash, PublicKey, VerifiedAnnouncement};

use crate::limits::*;
use crate::token_bucket::TokenBucket;
use crate::{BlockId, CommitmentKey, Equivocation, Schedule, Timestamp};

/// With no new header for this long, the tip follows completed bodies.
const HEADER_STALE_US: u64 = 3 * SECOND_US;
/// Completed bodies move the tip by at most this many heights in this time.
const TIP_STEP_HEIGHTS: u64 = 3;
const TIP_STEP_US: u64 = SECOND_US / 2;
/// A tip that could have moved for this long and has not may be ahead of the chain.
const TIP_STALE_US: u64 = 10 * SECOND_US;
/// Heights around the tip that are admitted even if the ledger is full, and at any rate.
const NEAR_HEIGHT_COUNT: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Acceptance {
    /// Seen before the node caught up. A conflict discards it.
    #[default]
    Tentative,
    /// This node's final choice, on its way to disk.
    Reserved,
    Accepted,
}

#[derive(Debug, Default)]
pub(crate) struct Entry {
    /// `None` if the producer equivocated and this node has chosen neither side.
    pub choice: Option<(CommitmentId, VerifiedAnnouncement)>,
    pub acceptance: Acceptance,
    pub equivocation: Option<Box<Equivocation>>,
    /// A root that the validator pinned and that no known commitment has.
    pub pinned_root: Option<Hash>,
    /// The commitment arrived in a live announcement, and its body was never complete.
    pub is_awaited_live: bool,
    pub is_stored: bool,
    /// The validator could read the witness at some time since the start.
    pub was_available: bool,
    /// The commitment was read from disk, so the validator has probably had the witness before.
    pub is_restored: bool,
    /// When a search last began on behalf of a peer.
    pub searched_at: Option<Timestamp>,
}

#[derive(Debug, Default)]
pub(crate) struct Ledger {
    pub schedule: Schedule,
    pub finalized_height: Option<u64>,
    pub entries: BTreeMap<CommitmentKey, Entry>,
    /// The keys of the chosen commitments.
    pub keys: BTreeMap<CommitmentId, CommitmentKey>,
    /// The producer that each header names, and when it arrived.
    pub headers: BTreeMap<BlockId, (PublicKey, Timestamp)>,
    pub header_height: Option<u64>,
    /// The estimate of the chain's height, on which priorities depend.
    pub tip_height: u64,
    /// A completed body does not move the tip before this time.
    tip_held_until: Timestamp,
    /// Until then, a recent live announcement shows that the tip is that of the chain.
    tip_confirmed_until: Timestamp,
    /// By signer. Only a scheduled one gets an entry.
    distant_budgets:
        BTreeMap<PublicKey, TokenBucket<DISTANT_BURST_COMMITMENTS, DISTANT_COMMITMENTS_PER_S>>,
}

pub(crate) fn get_key_range(first_height: u64, last_height: u64) -> RangeInclusive<CommitmentKey> {
    let build_key = |height, byte| CommitmentKey {
        height,
        block_hash: Hash([byte; 32]),
        producer: PublicKey([byte; 32]),
    };
    build_key(first_height, 0)..=build_key(last_height, u8::MAX)
}

impl Ledger {
    pub fn is_finalized(&self, height: u64) -> bool {
        self.finalized_height.is_some_and(|finalized| height <= finalized)
    }

    pub fn get_first_open_height(&self) -> u64 {
        self.finalized_height.map_or(0, |height| height.saturating_add(1))
    }

    pub fn is_scheduled(&self, key: &CommitmentKey) -> bool {
        self.schedule.get_producer(key.height) == Some(key.producer)
    }

    /// Returns the key of the commitment that `block` means in the validator API.
    pub fn get_scheduled_key(&self, block: BlockId) -> Option<CommitmentKey> {
        let producer = self.schedule.get_producer(block.height)?;
        Some(CommitmentKey { height: block.height, block_hash: block.block_hash, producer })
    }

    pub fn has_header(&self, key: &CommitmentKey) -> bool {
        self.headers.get(&key.get_block()).is_some_and(|(producer, _)| *producer == key.producer)
    }

    /// Returns true if headers name other blocks at the height of `key`, and none names its own.
    pub fn is_superseded(&self, key: &CommitmentKey) -> bool {
        let first_block = BlockId { height: key.height, block_hash: Hash([0; 32]) };
        let next_header = self.headers.range(first_block..).next();
        next_header.is_some_and(|(block, _)| block.height == key.height) && !self.has_header(key)
    }

    pub fn get_choice(&self, key: &CommitmentKey) -> Option<(CommitmentId, VerifiedAnnouncement)> {
        self.entries.get(key)?.choice
    }

    pub fn find_entry(&self, id: &CommitmentId) -> Option<&Entry> {
        self.entries.get(self.keys.get(id)?)
    }

    pub fn find_entry_mut(&mut self, id: &CommitmentId) -> Option<(CommitmentKey, &mut Entry)> {
        let key = *self.keys.get(id)?;
        Some((key, self.entries.get_mut(&key)?))
    }

    /// Iterates over the entries of the signer of `key` at its height.
    pub fn list_siblings(&self, key: &CommitmentKey) -> impl Iterator<Item = &Entry> {
        (self.entries.range(get_key_range(key.height, key.height)))
            .filter(|(sibling, _)| sibling.producer == key.producer)
            .map(|(_, entry)| entry)
    }

    /// Returns true if an entry exists or may be created for `key`.
    pub fn has_room(&self, key: &CommitmentKey) -> bool {
        self.entries.contains_key(key)
            || self.has_header(key)
            || (self.list_siblings(key).count() < BLOCKS_PER_HEIGHT_MAX
                && (self.entries.len() < COMMITMENTS_MAX || !self.is_distant(key)))
    }

    fn is_distant(&self, key: &CommitmentKey) -> bool {
        key.height.abs_diff(self.tip_height) > NEAR_HEIGHT_COUNT && !self.has_header(key)
    }

    /// Returns true if `key` is far from the tip, and its signer's budget or the ledger has no room for those.
    pub fn exceeds_rate(&self, now: Timestamp, key: &CommitmentKey) -> bool {
        let budget = self.distant_budgets.get(&key.producer);
        let is_full = now < self.tip_confirmed_until
            && self.entries.len() >= DISTANT_COMMITMENTS_MAX
            && key.height > self.tip_height;
        (is_full || budget.is_some_and(|budget| budget.get_debt_end() > now))
            && self.is_distant(key)
    }

    pub fn observe_live_announcement(&mut self, now: Timestamp, height: u64) {
        if height.abs_diff(self.tip_height) <= TIP_STEP_HEIGHTS {
            self.tip_confirmed_until = now + TIP_STALE_US;
        }
    }

    /// Counts a new commitment or proof for `key`. Returns false if it exceeds the signer's rate.
    pub fn try_charge_rate(&mut self, now: Timestamp, key: &CommitmentKey) -> bool {
        !self.is_distant(key)
            || self.distant_budgets.entry(key.producer).or_default().try_charge(now, 1)
    }

    /// Returns 0 for the tip and the next height, and the number of heights beyond those otherwise.
    pub fn get_tip_distance(&self, height: u64) -> u64 {
        height.abs_diff(self.tip_height) - u64::from(height > self.tip_height)
    }

    pub fn observe_header(&mut self, now: Timestamp, height: u64) {
        if self.header_height < Some(height) {
            (self.header_height, self.tip_height) = (Some(height), height);
            self.tip_held_until = now + HEADER_STALE_US;
        }
    }

    /// Lets the tip follow the chain while no headers arrive. Its rate is limited, so a producer that
    /// announces future heights cannot move it far. Unused steps add up, which closes the gap after
    /// an outage, and a stale tip may also move back.
    pub fn observe_completion(&mut self, now: Timestamp, height: u64) {
        let is_first = self.header_height.is_none() && self.tip_held_until == 0;
        let can_move = now.checked_sub(self.tip_held_until).is_some_and(|idle_us| {
            let is_stale = idle_us >= TIP_STALE_US && Some(height) > self.header_height;
            (height > self.tip_height || is_stale)
                && height.abs_diff(self.tip_height)
                    <= TIP_STEP_HEIGHTS * (1 + idle_us / TIP_STEP_US)
        });
        if is_first || can_move {
            self.tip_height = height;
            self.tip_held_until = now + TIP_STEP_US;
        }
    }
}
