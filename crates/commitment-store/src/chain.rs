//! What the validator has said about the chain: its view and its headers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use witness_commitment::{Hash, PublicKey, VerifiedAnnouncement};
use witness_primitives::{SECOND_US, Timestamp};

use crate::final_turns::FinalTurns;
use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::limits::NEAR_HEIGHT_COUNT;
use crate::schedule_heights::ScheduleHeights;
use crate::{BlockId, ChainView, CommitmentKey, PostedHeader, Relevance, Schedule, VersionedTurn};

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
    /// `witness_root` was read from disk, and has not been posted since the start.
    is_root_restored: bool,
    /// Its key in `Chain::evictable_blocks`, if it is there.
    sequence: u64,
    /// The number of its latest post since the start, or 0.
    post_number: u64,
}

impl HeaderEntry {
    fn new(PostedHeader { producer, witness_root, .. }: PostedHeader, is_restored: bool) -> Self {
        Self {
            producer,
            witness_root,
            rejected: None,
            is_restored,
            is_root_restored: is_restored,
            sequence: 0,
            post_number: 0,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Chain {
    view: ChainView<Schedule>,
    pub final_turns: FinalTurns,
    /// The keys that the validator has tried to publish at a flooded height. Catch-up drops none of them.
    pub publish_keys: BTreeSet<CommitmentKey>,
    headers: BTreeMap<BlockId, HeaderEntry>,
    /// The headers that count toward `header_count_max`, in the order of their latest posts.
    evictable_blocks: BTreeMap<u64, BlockId>,
    last_sequence: u64,
    post_count: u64,
    header_count_max: usize,
    /// Newest first. Arrival decides, not height, so a reorg of any depth takes effect at once.
    recent_headers: VecDeque<CommitmentKey>,
    /// `None` while headers are stale or absent.
    fresh_until: Option<Timestamp>,
    /// The recent announcements near the latest header, each with its expiry.
    announced_until: BTreeMap<CommitmentKey, Timestamp>,
    /// The height and the expiry of the last block whose header and announcement arrived together.
    live_block: Option<(u64, Timestamp)>,
}

impl Chain {
    pub fn new(view: ChainView<Schedule>, header_count_max: usize) -> Self {
        let (final_turns, headers, evictable_blocks, recent_headers) = Default::default();
        Self {
            view,
            final_turns,
            publish_keys: BTreeSet::new(),
            headers,
            evictable_blocks,
            last_sequence: 0,
            post_count: 0,
            header_count_max,
            recent_headers,
            fresh_until: None,
            announced_until: BTreeMap::new(),
            live_block: None,
        }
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

    /// Returns the producer in the view, or at a final height in a prevailing turn that has left it.
    pub fn get_producer(&self, height: u64) -> Option<PublicKey> {
        let turn = self.view.turns.find_turn(height);
        let priority = turn.map(|turn| (self.view.epoch, turn.version));
        let producer = self.final_turns.find_producer(height, priority);
        producer.filter(|_| self.is_finalized(height)).or(turn.map(|turn| turn.producer))
    }

    /// Lists the turns of [`Self::get_producer`] within `heights`, in ascending order.
    pub fn list_turns(&self, heights: Heights) -> Vec<VersionedTurn> {
        let final_heights = Heights::between(None, self.view.finalized_height);
        let final_heights = final_heights.and_then(|it| it.intersect(heights));
        let current = self.view.turns.get_turns_within(heights).iter();
        let turns = (current.map(|turn| (self.view.epoch, *turn)))
            .chain(final_heights.into_iter().flat_map(|it| self.final_turns.list_turns(it)));
        FinalTurns::from_iter(turns).list_turns(heights).map(|(_, turn)| turn).collect()
    }

    /// Returns an upper part of `heights` that has at most `count_max` turns, which must be at least 3.
    pub fn limit_turn_count(&self, heights: Heights, count_max: usize) -> Heights {
        // Each turn of one kind can split a turn of the other.
        let index = count_max / 3 - 1;
        let current = self.view.turns.get_turns_within(heights).iter().nth_back(index).copied();
        let retained = self.final_turns.list_turns(heights).nth_back(index).map(|(_, turn)| turn);
        let first_heights = current.into_iter().chain(retained).map(|turn| turn.first_height);
        Heights::new(first_heights.fold(heights.first, u64::max), heights.last)
    }

    /// Returns the heights of `turns` at which [`Self::get_producer`] returns the same producer.
    pub fn find_matching_heights(&self, turns: &[VersionedTurn]) -> HeightSet {
        if self.final_turns.is_empty() {
            return self.view.turns.find_matching_heights(turns);
        }
        let list_matches = |turn: &VersionedTurn| {
            let mut own = self.list_turns(Heights::new(turn.first_height, turn.last_height));
            own.retain(|it| it.producer == turn.producer);
            own.into_iter().map(|it| it.first_height..=it.last_height)
        };
        turns.iter().flat_map(list_matches).collect()
    }

    pub fn is_scheduled(&self, key: &CommitmentKey) -> bool {
        self.get_producer(key.height) == Some(key.producer)
    }

    /// Returns the key of the commitment that `block` means in the validator API.
    pub fn get_scheduled_key(&self, block: BlockId) -> Option<CommitmentKey> {
        Some(CommitmentKey::new(block, self.get_producer(block.height)?))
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

    pub fn with_restored(
        mut self,
        headers: BTreeMap<BlockId, PostedHeader>,
        final_turns: FinalTurns,
    ) -> Self {
        self.final_turns = final_turns;
        for (block, header) in headers {
            self.headers.insert(block, HeaderEntry::new(header, true));
            self.set_header_evictable(block, true);
        }
        self
    }

    /// Returns the header with the oldest post, if there are more than `header_count_max` evictable ones.
    pub fn find_header_to_evict(&self) -> Option<BlockId> {
        let is_full = self.evictable_blocks.len() > self.header_count_max;
        self.evictable_blocks.values().next().copied().filter(|_| is_full)
    }

    /// With `is_evictable`, the header of `block` is evicted after all present ones.
    pub fn set_header_evictable(&mut self, block: BlockId, is_evictable: bool) {
        let Some(entry) = self.headers.get_mut(&block) else { return };
        self.evictable_blocks.remove(&entry.sequence);
        if is_evictable {
            self.last_sequence += 1;
            entry.sequence = self.last_sequence;
            self.evictable_blocks.insert(entry.sequence, block);
        }
    }

    /// Returns false for a repeat since the start, which can only add or replace the root.
    pub fn add_header(&mut self, now: Timestamp, header: PostedHeader) -> bool {
        let key = CommitmentKey::from(header.get_header());
        self.post_count += 1;
        let post_number = self.post_count;
        if let Some(entry) = self.get_header_entry_mut(&key) {
            entry.post_number = post_number;
            entry.witness_root = header.witness_root.or(entry.witness_root);
            entry.is_root_restored &= header.witness_root.is_none();
            if !std::mem::take(&mut entry.is_restored) {
                return false;
            }
        } else {
            self.remove_header(key.get_block());
            let entry = HeaderEntry { post_number, ..HeaderEntry::new(header, false) };
            self.headers.insert(key.get_block(), entry);
        }
        self.recent_headers.push_front(key);
        self.recent_headers.truncate(RECENT_HEADER_COUNT);
        self.fresh_until = Some(now + HEADER_STALE_US);
        self.update_live_block(now, &key);
        true
    }

    /// Records a new commitment that was announced or published, and not requested.
    pub fn record_announcement(&mut self, now: Timestamp, key: CommitmentKey) {
        if self.is_near_header(&key) {
            self.announced_until.insert(key, now + HEADER_STALE_US);
            self.update_live_block(now, &key);
        }
    }

    fn update_live_block(&mut self, now: Timestamp, key: &CommitmentKey) {
        if self.recent_headers.contains(key) && self.announced_until.remove(key).is_some() {
            self.live_block = Some((key.height, now + HEADER_STALE_US));
        }
    }

    pub fn remove_header(&mut self, block: BlockId) {
        self.set_header_evictable(block, false);
        self.headers.remove(&block);
    }

    /// After a new epoch, no header above finality shows the chain's height.
    pub fn remove_open_recent_headers(&mut self) {
        self.recent_headers.retain(|key| Some(key.height) <= self.view.finalized_height);
        self.fresh_until = None;
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.fresh_until.take_if(|until| now >= *until);
        self.live_block.take_if(|(_, until)| now >= *until);
        self.announced_until.retain(|_, until| now < *until);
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

    pub fn is_header_restored(&self, key: &CommitmentKey) -> bool {
        self.get_header_entry(key).is_some_and(|entry| entry.is_restored)
    }

    /// Returns the header at `height` whose post is the latest since the start.
    pub fn find_latest_header(&self, height: u64) -> Option<CommitmentKey> {
        let headers = self.headers.range(Heights::from_height(height).to_blocks());
        let posted = headers.filter(|(_, entry)| !entry.is_restored);
        let (block, entry) = posted.max_by_key(|(_, entry)| entry.post_number)?;
        Some(CommitmentKey::new(*block, entry.producer))
    }

    pub fn is_root_restored(&self, key: &CommitmentKey) -> bool {
        self.get_header_entry(key).is_some_and(|entry| entry.is_root_restored)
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

    /// Returns the chain's height, if the headers show it. Those of a validator that replays the chain are
    /// fresh too, but arrive long after their announcements.
    pub fn get_tip_height(&self) -> Option<u64> {
        Some(self.get_fresh_header_height()?.max(self.live_block?.0))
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
