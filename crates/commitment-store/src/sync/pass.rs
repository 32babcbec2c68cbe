//! One pass over a range of heights: its requests, and the heights that each reply covers.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use witness_commitment::{Announcement, PublicKey};
use witness_wire::{BUCKET_HEIGHT_COUNT, CatchUpRequest, SyncReply, SyncRequest};

use super::client::get_blocks_below;
use super::probe::has_many_blocks;
use super::vote::{Page, Progress};
use super::{CatchUp, HeightSet, REQUEST_TURNS_MAX};
use crate::chain::Chain;
use crate::heights::Heights;
use crate::limits::SYNC_DIGESTS_MAX;
use crate::table::Table;
use crate::tombstones::Tombstones;
use crate::{BlockId, CommitmentKey, VersionedTurn};

/// The lowest turns that a request names before the peer has reported where it needs them.
const DEFAULT_TURN_COUNT: usize = 4;
/// After this many pages of a pass, a request that follows a full page has at most `LONG_PASS_DIGESTS_MAX`
/// digests. The peer would otherwise delay its replies, for the budget of the requests.
const LONG_PASS_PAGE_COUNT: usize = 32;
const LONG_PASS_DIGESTS_MAX: usize = 8;

const _: () = assert!(BUCKET_HEIGHT_COUNT.is_power_of_two());

/// Distinct keys on a page.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct KeyCount {
    pub key_count: usize,
    /// Their signatures beyond one for each key, which belong to proofs.
    extra_signature_count: usize,
}

impl KeyCount {
    /// Returns the signatures of `charged_count` keys. Proofs count only if no key has exceeded its limit.
    pub fn count_signatures(self, charged_count: usize) -> usize {
        charged_count + if charged_count == self.key_count { self.extra_signature_count } else { 0 }
    }
}

#[derive(Debug)]
pub(super) struct Pass {
    first_height: u64,
    /// The highest block that is not covered yet.
    pub last_block: BlockId,
    pub is_catch_up: bool,
    /// See [`super::probe`].
    pub is_probe: bool,
    /// The replies so far.
    pub page_count: usize,
    /// Otherwise the pass ends at finality.
    pub covers_final_heights: bool,
    /// Where the admissible items have changed since the first request.
    stale_heights: HeightSet,
    /// The `first_height` of the latest request.
    requested_height: u64,
    /// The scheduled heights of that request for which it did not ask for unscheduled commitments.
    unnamed_heights: HeightSet,
    /// The next request also names the turns with which its page starts, so that the peer omits other signers there.
    pub names_highest_turns: bool,
    /// A page has added to the peer's `heard_heights`, or was the first to report a height of an unnamed turn.
    pub has_new_heights: bool,
    /// The last reply ended above the `first_height` of its request.
    pub was_page_full: bool,
}

impl Pass {
    pub fn new(heights: Heights, is_catch_up: bool) -> Self {
        Self {
            first_height: heights.first,
            last_block: BlockId::build_last(heights.last),
            is_catch_up,
            is_probe: false,
            page_count: 0,
            covers_final_heights: false,
            stale_heights: HeightSet::default(),
            requested_height: heights.first,
            unnamed_heights: HeightSet::default(),
            names_highest_turns: false,
            has_new_heights: false,
            was_page_full: false,
        }
    }

    /// Returns the heights that are not covered yet.
    pub fn get_heights(&self) -> Heights {
        Heights::new(self.first_height, self.last_block.height)
    }

    pub fn invalidate_heights(&mut self, heights: Heights) {
        self.stale_heights.insert_bounded(&heights.into());
    }

    /// Returns true if another pass for `needed` would only repeat this one.
    pub fn has_requested(&self, needed: &HeightSet) -> bool {
        !needed.is_empty() && !self.has_stale_heights(needed)
    }

    pub fn has_stale_heights(&self, heights: &HeightSet) -> bool {
        !heights.intersection(&self.stale_heights).is_empty()
    }

    pub fn build_comparison(heights: Heights) -> Self {
        Self { covers_final_heights: true, ..Self::new(heights, false) }
    }

    pub fn build_probe(height: u64) -> Self {
        Self { is_probe: true, ..Self::new(Heights::from_height(height), true) }
    }

    pub fn build_request(
        &mut self,
        identity: &PublicKey,
        latest_heights: &HeightSet,
        (chain, table, tombstones, catch_up): (&Chain, &mut Table, &Tombstones, &CatchUp),
    ) -> SyncRequest {
        let height_min = if self.covers_final_heights { 0 } else { chain.get_open_heights().first };
        self.first_height = self.first_height.max(height_min).min(self.last_block.height);
        let mut request = SyncRequest::new(self.first_height, self.last_block);
        let tombstones = self.is_catch_up.then_some(tombstones);
        let mut rest = Some(BlockId::build_first(self.first_height)..=self.last_block);
        let is_long = self.was_page_full && self.page_count >= LONG_PASS_PAGE_COUNT;
        let digest_count_max = if is_long { LONG_PASS_DIGESTS_MAX } else { SYNC_DIGESTS_MAX };
        while let Some(blocks) = rest
            && let Some((digest, covered)) =
                table.compute_last_digest(chain, tombstones, blocks.clone())
        {
            if request.digests.len() == digest_count_max {
                request.first_height = (digest.index + 1) * BUCKET_HEIGHT_COUNT;
                break;
            }
            request.digests.push(digest);
            rest = get_blocks_below(&blocks, &covered);
        }
        self.requested_height = request.first_height;
        if self.is_catch_up {
            request.catch_up =
                Some(Box::new(self.select_turns(identity, latest_heights, chain, catch_up)));
        }
        request
    }

    /// Names the lowest turns in which the peer may hold what its own schedule excludes, but those of
    /// `latest_heights` first. See also `names_highest_turns`.
    fn select_turns(
        &mut self,
        identity: &PublicKey,
        latest_heights: &HeightSet,
        chain: &Chain,
        catch_up: &CatchUp,
    ) -> CatchUpRequest {
        let requested = Heights::new(self.requested_height, self.last_block.height);
        let scheduled = catch_up.get_scheduled_heights().intersect_range(requested);
        let needed = catch_up.get_needed_heights(identity).intersection(&scheduled);
        let vote = catch_up.get_vote(identity);
        let reported = needed.intersection(&vote.dropped_heights);
        let mut turns = match reported.is_empty() {
            true => list_turns(chain, &needed, DEFAULT_TURN_COUNT),
            false => list_turns(chain, &reported, REQUEST_TURNS_MAX + 1),
        };
        if turns.len() > REQUEST_TURNS_MAX {
            // A peer that is not ready stays needed in the turns that it has covered.
            let unheard = reported.difference(&vote.heard_heights);
            let heights = if unheard.is_empty() { &reported } else { &unheard };
            turns = list_turns(chain, &heights.intersection(latest_heights), REQUEST_TURNS_MAX);
            let mut lowest = list_turns(chain, heights, REQUEST_TURNS_MAX);
            lowest.retain(|turn| !turns.contains(turn));
            turns.extend(lowest);
            turns.truncate(REQUEST_TURNS_MAX);
            turns.sort_by_key(|turn| turn.first_height);
        }
        if self.names_highest_turns {
            add_highest_turns(&mut turns, chain, requested);
        }
        let named: HeightSet = turns.iter().map(|turn| add_adjacent_gaps(chain, turn)).collect();
        // A height that is split between pages is named only if all of their requests name it.
        let height = self.last_block.height;
        let is_partly_unnamed =
            self.last_block != BlockId::build_last(height) && self.unnamed_heights.contains(height);
        self.unnamed_heights = scheduled.difference(&named);
        if is_partly_unnamed {
            self.unnamed_heights.insert(Heights::from_height(height));
        }
        let unheard = scheduled.intersection(&named).difference(&vote.heard_heights);
        CatchUpRequest { needs_unscheduled: !unheard.is_empty(), turns }
    }

    /// Returns the block with which the pass continues after `reply`.
    pub fn find_next_block(&self, reply: &SyncReply) -> Option<BlockId> {
        let requested = BlockId::build_first(self.requested_height)..self.last_block;
        let below_request = self.requested_height.checked_sub(1).map(BlockId::build_last);
        let next_block = reply.next_block.filter(|it| requested.contains(it)).or(below_request);
        next_block.filter(|block| block.height >= self.first_height)
    }

    /// Counts the scheduled keys on the page that ends above `next_block`: those at heights where this node
    /// drops siblings, and the others that have an entry. An honest peer sends both wherever a digest differs.
    pub fn count_page_keys(
        &self,
        reply: &SyncReply,
        next_block: Option<BlockId>,
        (chain, table, catch_up): (&Chain, &Table, &CatchUp),
    ) -> [KeyCount; 2] {
        let build_keys = |announcements: &mut dyn Iterator<Item = &Announcement>| {
            (announcements.map(|it| CommitmentKey::from(&it.commitment)))
                .filter(|key| {
                    Some(key.get_block()) > next_block && key.get_block() <= self.last_block
                })
                .filter(|key| key.height >= self.requested_height && chain.is_scheduled(key))
                .collect::<BTreeSet<_>>()
        };
        let choices = build_keys(&mut reply.announcements.iter());
        let proofs = build_keys(&mut reply.equivocations.iter().map(|proof| &proof.first));
        let [mut overflow, mut known] = [KeyCount::default(); 2];
        for key in choices.union(&proofs) {
            let (count, has_proof) = match table.get_entry(key) {
                _ if drops_siblings((chain, table, catch_up), key.height) => {
                    (&mut overflow, proofs.contains(key))
                }
                Some(entry) => (&mut known, proofs.contains(key) && entry.conflict.is_some()),
                None => continue,
            };
            count.key_count += 1;
            if has_proof {
                count.extra_signature_count += 1 + usize::from(choices.contains(key));
            }
        }
        [overflow, known]
    }

    /// Returns true if this node has an entry on the page that ends above `next_block`.
    pub fn has_entry_above(&self, table: &Table, next_block: BlockId) -> bool {
        (table.list_entries(next_block..=self.last_block)).any(|it| it.0.get_block() > next_block)
    }

    /// Returns true if the page that ends above `next_block` may be short because of signers that this
    /// node's schedule excludes. It lists one, or reports heights that were unnamed or reached the limit on omissions.
    pub fn is_cut_by_other_signers(
        &self,
        chain: &Chain,
        reply: &SyncReply,
        next_block: BlockId,
    ) -> bool {
        let is_reported =
            reply.catch_up.iter().flat_map(|it| &it.unlisted_heights).any(|heights| {
                *heights.start() <= self.last_block.height && *heights.end() >= next_block.height
            });
        let ends_with_bucket =
            next_block == BlockId::build_last(next_block.height | (BUCKET_HEIGHT_COUNT - 1));
        has_excluded_signer(chain, reply)
            || (is_reported && (ends_with_bucket || !self.unnamed_heights.is_empty()))
    }

    pub fn build_page<'a>(
        &self,
        chain: &Chain,
        reply: &'a SyncReply,
        next_block: Option<BlockId>,
        progress: Progress,
    ) -> Page<'a> {
        let first_height = match next_block {
            Some(block) => block.height.checked_add(1),
            // Catch-up admits nothing at final heights.
            None if self.first_height <= chain.get_open_heights().first => Some(0),
            None => Some(self.first_height),
        };
        let heights = HeightSet::from_iter(first_height.map(|it| it..=self.last_block.height));
        let unnamed_heights = self.unnamed_heights.clone();
        let heights = heights.difference(&self.stale_heights);
        let probe = self.is_probe.then_some((self.first_height, next_block.is_none()));
        Page { reply, heights, unnamed_heights, progress, probe }
    }
}

/// Returns true if `height` admits only blocks with an entry or a header. A new header repeats catch-up there.
fn drops_siblings((chain, table, catch_up): (&Chain, &Table, &CatchUp), height: u64) -> bool {
    catch_up.has_overflow(height) && has_many_blocks(chain, table, height)
}

/// Returns the highest block up to `block` that is no sibling which this node would drop. That bounds the
/// pages for one height.
pub(super) fn skip_dropped_siblings(
    (chain, table, catch_up): (&Chain, &Table, &CatchUp),
    block: BlockId,
) -> Option<BlockId> {
    let height = block.height;
    if !drops_siblings((chain, table, catch_up), height) {
        return Some(block);
    }
    let entries = table.list_entries(BlockId::build_first(height)..=block).map(|(key, _)| key);
    (entries.chain(chain.list_headers(Heights::from_height(height))))
        .map(|key| key.get_block())
        .filter(|it| *it <= block)
        .max()
        .or(height.checked_sub(1).map(BlockId::build_last))
}

pub(super) fn has_excluded_signer(chain: &Chain, reply: &SyncReply) -> bool {
    let proofs = reply.equivocations.iter().map(|proof| &proof.first);
    reply.announcements.iter().chain(proofs).any(|it| !chain.is_scheduled(&(&it.commitment).into()))
}

/// Fills the ascending `turns` up to `REQUEST_TURNS_MAX` with the highest ones that have one of `heights`.
fn add_highest_turns(turns: &mut Vec<VersionedTurn>, chain: &Chain, heights: Heights) {
    let schedule = chain.get_schedule().get_turns();
    let end_index = schedule.partition_point(|turn| turn.first_height <= heights.last);
    let highest: Vec<_> = (schedule[..end_index].iter().rev())
        .take_while(|turn| turn.last_height >= heights.first)
        .filter(|turn| !turns.contains(turn))
        .take(REQUEST_TURNS_MAX - turns.len())
        .collect();
    turns.extend(highest);
    turns.sort_by_key(|turn| turn.first_height);
}

/// Returns the heights between the turns that precede and follow `turn`. Catch-up may count a gap as
/// scheduled, and it has no producer to name.
fn add_adjacent_gaps(chain: &Chain, turn: &VersionedTurn) -> RangeInclusive<u64> {
    let turns = chain.get_schedule().get_turns();
    let index = turns.partition_point(|it| it.first_height < turn.first_height);
    let first_height = turns[..index].last().map_or(turn.first_height, |it| it.last_height + 1);
    first_height..=turns.get(index + 1).map_or(turn.last_height, |it| it.first_height - 1)
}

/// Returns the lowest `count_max` turns that have one of `heights`, or follow a range of them that is in a gap.
fn list_turns(chain: &Chain, heights: &HeightSet, count_max: usize) -> Vec<VersionedTurn> {
    let list_overlaps = |heights: Heights| {
        let turns = chain.get_schedule().list_turns_from(heights.first);
        let turns = turns.enumerate();
        (turns.take_while(move |(index, turn)| *index == 0 || turn.first_height <= heights.last))
            .map(|(_, turn)| turn)
            .take(count_max)
    };
    let mut turns: Vec<_> = heights.list_ranges().flat_map(list_overlaps).copied().collect();
    turns.dedup();
    turns.truncate(count_max);
    turns
}
