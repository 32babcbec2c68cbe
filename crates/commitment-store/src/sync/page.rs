//! The commitments in one reply, from the highest block down.
//!
//! A reply for catch-up lists the producers of the turns that the request names, and is truncated only if
//! it is full. One for repair lists those of this node's schedule.

use std::collections::BTreeMap;

use witness_commitment::Announcement;
use witness_wire::{SyncReply, SyncRequest};

use super::{
    ANNOUNCEMENT_COST, DIGEST_COST, FRAME_COST, SyncState, count_signatures, find_named_producer,
};
use crate::chain::Chain;
use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::limits::*;
use crate::unscheduled::Unscheduled;
use crate::{CommitmentKey, Equivocation, VersionedTurn};

/// What a reply is charged for each bucket, entry, turn or range that it passes without listing it.
pub(super) const OMISSION_COST: u64 = 8;
/// The turns of this node that one comparison with the requested turns examines. It covers a bucket.
const COMPARED_TURNS_MAX: usize = 4 * SEGMENT_TURNS_MAX;

#[derive(Default)]
pub(crate) struct Page {
    pub reply: SyncReply,
    /// Where it omits an entry, or lists one that this node's schedule excludes.
    pub unlisted_heights: HeightSet,
    /// The restored choices that it omits for an invalid signature.
    pub invalid_keys: Vec<CommitmentKey>,
    pub cost: u64,
    /// The stored signatures that it is the first to need since the start.
    pub verification_count: usize,
    items: BTreeMap<CommitmentKey, (Option<Equivocation>, Vec<Announcement>)>,
}

impl Page {
    pub fn build(
        request: &SyncRequest,
        state: &mut SyncState,
        unscheduled: &mut Unscheduled,
    ) -> Self {
        let mut page = Self::default();
        let count_max = if request.catch_up.is_some() {
            SEGMENT_PAGE_SIGNATURES
        } else {
            SYNC_PAGE_SIGNATURES_MAX
        };
        page.add_entries(request, count_max, state);

        let is_requested = |key: &CommitmentKey| {
            let is_on_page = key.height >= request.first_height
                && key.get_block() <= request.last_block
                && Some(key.get_block()) > page.reply.next_block;
            is_on_page && is_named(request, key)
        };
        // A key has at most two, so at least one key is left over if the list is incomplete.
        let mut announcements = Vec::new();
        if request.catch_up.as_ref().is_some_and(|it| it.needs_unscheduled) {
            page.cost += unscheduled.count_announcements() as u64;
            announcements = unscheduled.list_verified(state.chain_id, is_requested, count_max + 3);
        }
        for announcement in announcements {
            let (_, sides) = page.items.entry((&announcement.commitment).into()).or_default();
            if sides.iter().all(|side| side.commitment != announcement.commitment) {
                sides.push(announcement);
            }
        }
        for (key, (proof, sides)) in std::mem::take(&mut page.items).into_iter().rev() {
            if count_signatures(&page.reply) >= count_max {
                page.reply.next_block = Some(key.get_block());
                break;
            }
            page.reply.equivocations.extend(proof);
            page.reply.announcements.extend(sides);
        }
        page.cost += FRAME_COST + count_signatures(&page.reply) as u64 * ANNOUNCEMENT_COST;
        page
    }

    /// Returns the part of `heights` at which the requested producer is the one in this node's schedule.
    /// Beyond `COMPARED_TURNS_MAX`, it omits the lower heights of each requested turn.
    pub fn find_shared_heights(
        &mut self,
        request: &SyncRequest,
        chain: &Chain,
        heights: Heights,
    ) -> HeightSet {
        let get_heights = |turn: &VersionedTurn| Heights::new(turn.first_height, turn.last_height);
        let turns = request.get_turns();
        let turns = turns[turns.partition_point(|it| it.last_height < heights.first)..].iter();
        let named = turns.map_while(|it| Some((get_heights(it).intersect(heights)?, it.producer)));
        let (mut shared, mut turn_count) = (HeightSet::default(), 0);
        for (heights, producer) in named {
            let count_max = COMPARED_TURNS_MAX.saturating_sub(turn_count).max(3);
            let own_turns = chain.list_turns(chain.limit_turn_count(heights, count_max));
            turn_count += own_turns.len();
            let matches = own_turns.iter().filter(|turn| turn.producer == producer);
            matches.for_each(|turn| shared.insert(get_heights(turn)));
        }
        self.cost += turn_count as u64 * OMISSION_COST;
        shared
    }

    fn add_entries(&mut self, request: &SyncRequest, count_max: usize, state: &mut SyncState) {
        let SyncState { chain_id, chain, table, tombstones, .. } = state;
        // Only catch-up covers the choices that were removed below finality.
        let tombstones = request.catch_up.is_some().then_some(*tombstones);
        let is_catch_up = tombstones.is_some();
        let (mut step_count, mut signature_count) = (0, 0);
        let is_shared = |key: &CommitmentKey| {
            chain.is_scheduled(key)
                && (!is_catch_up || find_named_producer(request, key.height) == Some(key.producer))
        };
        let list_removed =
            |blocks: &_| tombstones.map(|it| it.list_removed(blocks)).unwrap_or_default();
        // A height that is split between pages is reported with the last of them.
        let top_blocks = Heights::from_height(request.last_block.height).to_blocks();
        if request.last_block < *top_blocks.end()
            && !table
                .merge_keys(top_blocks.clone(), &list_removed(&top_blocks))
                .iter()
                .all(is_shared)
        {
            self.unlisted_heights.insert(Heights::from_height(request.last_block.height));
        }
        let mut rest = Some(request.get_blocks());
        while let Some((digest, covered)) = table.pop_last_digest(chain, tombstones, &mut rest) {
            (step_count, self.cost) = (step_count + 1, self.cost + OMISSION_COST);
            // Digests cover scheduled signers only.
            let is_equal = request.digests.contains(&digest);
            if !is_catch_up || !table.may_have_descheduled(digest.index) {
                let heights = Heights::new(covered.start().height, covered.end().height);
                if is_equal {
                    continue;
                } else if is_catch_up
                    && self.find_shared_heights(request, chain, heights).is_empty()
                {
                    self.unlisted_heights.insert(heights);
                    continue;
                }
            }
            let removed = list_removed(&covered);
            for key in table.merge_keys(covered, &removed).into_iter().rev() {
                let is_full = signature_count >= count_max
                    || (!is_catch_up && step_count >= SYNC_PAGE_STEPS_MAX);
                if is_full && key.get_block() < request.last_block {
                    self.reply.next_block = Some(key.get_block());
                    return;
                }
                step_count += 1;
                if !is_shared(&key) {
                    self.unlisted_heights.insert(Heights::from_height(key.height));
                }
                let is_listed = if is_shared(&key) { !is_equal } else { is_named(request, &key) };
                if !is_listed {
                    self.cost += OMISSION_COST;
                    continue;
                }
                let removed = removed.get(&key);
                let choice = table.get_choice_mut(&key).and_then(|choice| {
                    self.verification_count += usize::from(!choice.announcement.is_verified());
                    let verified = choice.announcement.verify_once(chain_id);
                    self.invalid_keys.extend(verified.is_none().then_some(key));
                    Some(*verified?)
                });
                self.verification_count += removed.map_or(0, |it| it.count_unverified());
                let removed = removed.filter(|it| it.verify_signatures(chain_id));
                let proof = table.get_entry(&key).and_then(|it| Some(it.conflict.as_ref()?.proof));
                let proof = proof.or_else(|| removed?.proof.as_deref().copied());
                let sides = Vec::from_iter(choice.or(removed.map(|it| it.announcement)));
                signature_count += 2 * usize::from(proof.is_some()) + sides.len();
                self.items.insert(key, (proof, sides));
                self.cost += DIGEST_COST;
            }
        }
    }
}

/// Returns true if `request` asks for `key` also where this node's schedule excludes it.
fn is_named(request: &SyncRequest, key: &CommitmentKey) -> bool {
    request.catch_up.as_ref().is_some_and(|it| it.needs_unscheduled)
        && find_named_producer(request, key.height) == Some(key.producer)
}
