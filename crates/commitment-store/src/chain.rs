//! What the validator has said about the chain: its view and its headers.

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::{Hash, PublicKey, VerifiedAnnouncement};
use witness_primitives::{SECOND_US, Timestamp};

use crate::heights::Heights;
use crate::limits::NEAR_HEIGHT_COUNT;
use crate::{BlockId, ChainView, CommitmentKey, PostedHeader, Relevance, Schedule};

/// The headers, in order of arrival, whose blocks are current.
const RECENT_HEADER_COUNT: usize = 4;
/// Without a new header for this long, the validator may be down while the chain continues.
const HEADER_STALE_US: u64 = 10 * SECOND_US;

#[derive(Debug)]
struct HeaderEntry {
    producer: PublicKey,
    witness_root: Option<Hash>,
    /// A commitment of `producer` for the block that has another root.
    rejected: Option<Box<VerifiedAnnouncement>>,
    /// Read from disk, and not posted since the start. It says nothing about the chain's height.
    is_restored: bool,
}

impl HeaderEntry {
    fn new(PostedHeader { producer, witness_root, .. }: PostedHeader, is_restored: bool) -> Self {
        Self { producer, witness_root, rejected: None, is_restored }
    }
}

#[derive(Debug)]
pub(crate) struct Chain {
    view: ChainView<Schedule>,
    headers: BTreeMap<BlockId, HeaderEntry>,
    header_count_max: usize,
    /// Newest first. Arrival decides, not height, so a reorg of any depth takes effect at once.
    recent_headers: VecDeque<CommitmentKey>,
    /// `None` while headers are stale or absent.
    fresh_until: Option<Timestamp>,
}

impl Chain {
    pub fn new(view: ChainView<Schedule>, header_count_max: usize) -> Self {
        let (headers, recent_headers) = Default::default();
        Self { view, headers, header_count_max, recent_headers, fresh_until: None }
    }

    pub fn get_schedule(&self) -> &Schedule {
        &self.view.turns
    }

    /// Returns 0 without a schedule.
    pub fn get_last_scheduled_height(&self) -> u64 {
        self.view.turns.get_last_height().unwrap_or(0)
    }

    pub fn get_view(&self) -> &ChainView<Schedule> {
        &self.view
    }

    /// Returns the previous view.
    pub fn replace_view(&mut self, view: ChainView<Schedule>) -> ChainView<Schedule> {
        std::mem::replace(&mut self.view, view)
    }

    pub fn is_scheduled(&self, key: &CommitmentKey) -> bool {
        self.view.turns.get_producer(key.height) == Some(key.producer)
    }

    /// Returns the key of the commitment that `block` means in the validator API.
    pub fn get_scheduled_key(&self, block: BlockId) -> Option<CommitmentKey> {
        Some(CommitmentKey::new(block, self.view.turns.get_producer(block.height)?))
    }

    pub fn get_finalized_height(&self) -> Option<u64> {
        self.view.finalized_height
    }

    pub fn is_finalized(&self, height: u64) -> bool {
        Some(height) <= self.view.finalized_height
    }

    /// Returns the heights above finality.
    pub fn get_open_heights(&self) -> Heights {
        Heights::new(
            self.view.finalized_height.map_or(0, |height| height.saturating_add(1)),
            u64::MAX,
        )
    }

    pub fn with_restored_headers(mut self, headers: BTreeMap<BlockId, PostedHeader>) -> Self {
        let entries = headers.into_iter().map(|(block, it)| (block, HeaderEntry::new(it, true)));
        self.headers = entries.collect();
        self
    }

    /// Returns the lowest header, if another block's would exceed `header_count_max`.
    pub fn find_header_to_evict(&self) -> Option<BlockId> {
        self.headers.keys().next().copied().filter(|_| self.headers.len() >= self.header_count_max)
    }

    /// Returns false for a repeat since the start, which can only add or replace the root.
    pub fn add_header(&mut self, now: Timestamp, header: PostedHeader) -> bool {
        let key = CommitmentKey::from(header.get_header());
        if let Some(entry) = self.get_header_entry_mut(&key) {
            entry.witness_root = header.witness_root.or(entry.witness_root);
            if !std::mem::take(&mut entry.is_restored) {
                return false;
            }
        } else {
            self.headers.insert(key.get_block(), HeaderEntry::new(header, false));
        }
        self.recent_headers.push_front(key);
        self.recent_headers.truncate(RECENT_HEADER_COUNT);
        self.fresh_until = Some(now + HEADER_STALE_US);
        true
    }

    pub fn remove_header(&mut self, block: BlockId) {
        self.headers.remove(&block);
    }

    /// After a new epoch, no header above finality shows the chain's height.
    pub fn remove_open_recent_headers(&mut self) {
        self.recent_headers.retain(|key| Some(key.height) <= self.view.finalized_height);
        self.fresh_until = None;
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.fresh_until.take_if(|until| now >= *until);
    }

    pub fn has_header(&self, key: &CommitmentKey) -> bool {
        self.get_header_producer(key.get_block()) == Some(key.producer)
    }

    pub fn get_header_producer(&self, block: BlockId) -> Option<PublicKey> {
        self.headers.get(&block).map(|entry| entry.producer)
    }

    pub fn get_header(&self, block: BlockId) -> Option<PostedHeader> {
        let HeaderEntry { producer, witness_root, .. } = *self.headers.get(&block)?;
        Some(PostedHeader::new(CommitmentKey::new(block, producer).into(), witness_root))
    }

    fn get_header_entry(&self, key: &CommitmentKey) -> Option<&HeaderEntry> {
        self.headers.get(&key.get_block()).filter(|entry| entry.producer == key.producer)
    }

    fn get_header_entry_mut(&mut self, key: &CommitmentKey) -> Option<&mut HeaderEntry> {
        self.headers.get_mut(&key.get_block()).filter(|entry| entry.producer == key.producer)
    }

    pub fn get_header_root(&self, key: &CommitmentKey) -> Option<Hash> {
        self.get_header_entry(key)?.witness_root
    }

    pub fn get_rejected(&self, key: &CommitmentKey) -> Option<VerifiedAnnouncement> {
        self.get_header_entry(key)?.rejected.as_deref().copied()
    }

    /// Keeps `announcement` beside its header, whose root it does not have.
    pub fn set_rejected(&mut self, announcement: VerifiedAnnouncement) {
        if let Some(entry) = self.get_header_entry_mut(&(&announcement.commitment).into()) {
            entry.rejected = Some(Box::new(announcement));
        }
    }

    /// Forgets `announcement`, if it is the rejected one of its header.
    pub fn remove_rejected(&mut self, announcement: &VerifiedAnnouncement) {
        if let Some(entry) = self.get_header_entry_mut(&(&announcement.commitment).into()) {
            entry.rejected.take_if(|rejected| **rejected == *announcement);
        }
    }

    pub fn list_headers(&self, heights: Heights) -> impl DoubleEndedIterator<Item = CommitmentKey> {
        let headers = self.headers.range(heights.to_blocks());
        headers.map(|(block, entry)| CommitmentKey::new(*block, entry.producer))
    }

    /// Returns the height of the header that arrived last.
    pub fn get_header_height(&self) -> Option<u64> {
        self.recent_headers.front().map(|key| key.height)
    }

    pub fn get_fresh_header_height(&self) -> Option<u64> {
        self.fresh_until.and(self.get_header_height())
    }

    /// Returns true if a header names `key`, or its height is close to the latest header's.
    pub fn is_near_header(&self, key: &CommitmentKey) -> bool {
        let is_near = |latest: u64| latest.abs_diff(key.height) <= NEAR_HEIGHT_COUNT;
        self.has_header(key) || self.get_header_height().is_some_and(is_near)
    }

    pub fn get_relevance(&self, key: &CommitmentKey) -> Relevance {
        if self.is_finalized(key.height) || !self.is_scheduled(key) {
            return Relevance::Old;
        }
        let Some(latest) = self.get_header_height() else { return Relevance::Unconfirmed };
        let (is_fresh, has_header) = (self.fresh_until.is_some(), self.has_header(key));
        if is_fresh
            && (self.recent_headers.contains(key) || key.height.checked_sub(1) == Some(latest))
        {
            return Relevance::Current;
        }
        // Headers above the latest one belong to a branch that a reorg has replaced.
        let mut siblings = self.list_headers(Heights::from_height(key.height));
        let is_superseded = !has_header
            && key.height <= latest
            && siblings.any(|sibling| sibling.producer == key.producer);
        let is_far_below = latest.saturating_sub(key.height) > NEAR_HEIGHT_COUNT;
        // Stale headers cannot rule out a deep reorg.
        let is_old = if is_far_below { is_fresh || has_header } else { is_superseded };
        if is_old { Relevance::Superseded } else { Relevance::Unconfirmed }
    }
}
