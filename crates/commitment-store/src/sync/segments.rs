//! The requests of catch-up to one peer, and what their replies cover.
//!
//! A *segment* is a part of one turn. Each live segment gets a request of its own, so no other
//! producer's commitments can delay it. The other heights share requests.

use std::collections::BTreeSet;

use witness_commitment::{Announcement, PublicKey};
use witness_wire::{BUCKET_HEIGHT_COUNT, CatchUpRequest, SyncReply, SyncRequest, SyncStage};

use super::report::{compute_peers_digest, limit_report, read_report};
use super::session::OpenRequest;
use super::vote::Vote;
use super::{SyncState, find_named_producer};
use crate::chain::Chain;
use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::limits::*;
use crate::schedule_heights::ScheduleHeights;
use crate::{BlockId, CommitmentKey, Offense, VersionedTurn, verify_equivocation};

/// The lowest turns that a request names before the peer's fence shows which ones are needed.
const DEFAULT_TURN_COUNT: usize = 16;

/// Lists the segments in the buckets within `NEAR_HEIGHT_COUNT` of `height`, with those from `height` first.
pub(super) fn list_live_segments(chain: &Chain, height: u64) -> Vec<Heights> {
    let near = Heights::new(
        height.saturating_sub(NEAR_HEIGHT_COUNT),
        height.saturating_add(NEAR_HEIGHT_COUNT),
    );
    let buckets = Heights::new(
        near.first & !(BUCKET_HEIGHT_COUNT - 1),
        near.last | (BUCKET_HEIGHT_COUNT - 1),
    );
    let mut segments: Vec<_> = (chain.get_schedule().get_turns_within(near).iter())
        .filter_map(|turn| Heights::new(turn.first_height, turn.last_height).intersect(buckets))
        .collect();
    segments.sort_by_key(|segment| height.saturating_sub(segment.last));
    segments
}

/// Returns the open heights at which a further reply of `identity` could permit accepting or signing.
/// Outside of `live_heights`, a ready peer is not polled for a rollback of its finality, and one with
/// fragmented votes is not polled at all.
pub(super) fn find_needed_heights(
    SyncState { chain, catch_up, .. }: &SyncState,
    identity: &PublicKey,
    live_heights: &HeightSet,
) -> HeightSet {
    let (peer, scheduled) =
        (&catch_up.tallies.get_peers()[identity], &catch_up.tallies.scheduled_heights);
    let refused = catch_up.recovery.refused_heights.intersection(scheduled);
    let mut needed =
        catch_up.unconfirmed_heights.union(&refused).intersect_range(chain.get_open_heights());
    if needed.is_empty() {
        return needed;
    }
    if peer.is_fragmented {
        let unheard = peer.find_heights(|vote| vote.stage.is_none() && !peer.is_stalling);
        needed = needed.intersection(&unheard.union(live_heights));
    }
    let polled =
        peer.find_heights(|vote| vote.is_final).intersection(&refused).intersection(live_heights);
    // The arrival of their turns repeats the request.
    let fenced = peer
        .find_heights(|it| it.is_fenced && it.stage >= Some(SyncStage::CatchingUp))
        .difference(scheduled);
    needed.difference(&peer.find_heights(Vote::is_complete)).difference(&fenced).union(&polled)
}

/// Builds the request for the highest of `heights`, with up to `item_limit` digests and turns. It removes
/// the others from `heights`.
pub(super) fn build_request(
    heights: &mut HeightSet,
    identity: &PublicKey,
    item_limit: usize,
    state: &mut SyncState,
) -> Option<SyncRequest> {
    let Heights { first, last } = heights.get_bounds()?;
    let peer = &state.catch_up.tallies.get_peers()[identity];
    let last_block = peer.next_blocks.get(&last).copied().unwrap_or(BlockId::build_last(last));
    let mut request = state.table.build_request(
        state.chain,
        Some(state.tombstones),
        (first, last_block),
        item_limit,
    );
    let schedule = state.chain.get_schedule();
    *heights = heights.intersect_range(Heights::new(request.first_height, last));
    let list_turns = |heights: HeightSet| {
        let turns =
            heights.get_bounds().map_or(&[][..], |bounds| schedule.get_turns_within(bounds));
        turns
            .iter()
            .filter(move |turn| heights.overlaps(Heights::new(turn.first_height, turn.last_height)))
    };
    let turn_limit = item_limit.min(SEGMENT_TURNS_MAX);
    // A limit shows that the peer has just truncated a page, and may hold something in each further turn.
    let is_limited = item_limit < SYNC_DIGESTS_MAX;
    let fenced = heights.intersection(&peer.find_heights(|vote| vote.is_fenced || is_limited));
    let mut turns: Vec<VersionedTurn> =
        list_turns(fenced).rev().take(turn_limit).copied().collect();
    turns.reverse();
    if turns.len() == turn_limit {
        request.first_height = request.first_height.max(turns[0].first_height);
        *heights = heights.intersect_range(Heights::new(request.first_height, last));
    } else {
        turns.extend(
            list_turns(heights.clone()).take(DEFAULT_TURN_COUNT.min(turn_limit - turns.len())),
        );
        turns.sort_by_key(|turn| turn.first_height);
        turns.dedup();
    }
    let unheard = heights.intersection(&peer.find_heights(|vote| vote.stage.is_none()));
    request.catch_up =
        Some(Box::new(CatchUpRequest { needs_unscheduled: !unheard.is_empty(), turns }));
    Some(request)
}

/// Returns true if `reply`, which ends above `next_block`, has enough valid and distinct signatures of
/// the requested producers. Only they can make a peer need another request.
pub(super) fn check_full_page(
    request: &SyncRequest,
    reply: &SyncReply,
    next_block: BlockId,
    SyncState { chain_id, chain, table, .. }: &SyncState,
) -> Result<bool, Box<Offense>> {
    let is_requested = |announcement: &Announcement| {
        let key = CommitmentKey::from(&announcement.commitment);
        let producer = find_named_producer(request, key.height)
            .or(chain.get_schedule().get_producer(key.height));
        key.get_block() > next_block
            && key.get_block() <= request.last_block
            && producer == Some(key.producer)
    };
    let (mut ids, mut proof_keys) = (BTreeSet::new(), BTreeSet::new());
    for announcement in reply.announcements.iter().filter(|it| is_requested(it)) {
        let id = announcement.commitment.compute_id();
        if ids.insert(id) && table.find_key(&id).is_none() && announcement.verify(chain_id).is_err()
        {
            return Err(Box::new(Offense::InvalidSignature { commitment: *announcement }));
        }
    }
    for proof in reply.equivocations.iter().filter(|proof| is_requested(&proof.first)) {
        let is_known = table.get_entry(&proof.into()).is_some_and(|it| it.conflict.is_some());
        if proof_keys.insert(CommitmentKey::from(proof)) && !is_known {
            verify_equivocation(proof, chain_id).map_err(Offense::from)?;
        }
    }
    Ok(ids.len() + 2 * proof_keys.len() >= SEGMENT_PAGE_SIGNATURES)
}

/// Records the votes in the reply to `open`, and returns the heights that need no further request.
pub(super) fn record_reply(
    open: &OpenRequest,
    reply: &SyncReply,
    truncation: Option<(BlockId, bool)>,
    identity: PublicKey,
    state: &mut SyncState,
) -> HeightSet {
    let request = &open.request;
    let next_block = truncation.and_then(|(block, _)| find_next_block(block, request, state));
    let covered =
        open.heights.difference(&HeightSet::from_last_height(next_block.map(|it| it.height)));
    let SyncState { chain, catch_up, .. } = state;
    let unnamed = (covered.intersection(&catch_up.tallies.scheduled_heights))
        .difference(&HeightSet::from_turns(request.get_turns()));
    let mut report = read_report(reply, request);
    let has_same_peers = report.peers_digest.is_some()
        && report.peers_digest == compute_peers_digest(catch_up, &identity);
    catch_up.tallies.update_peer(identity, |peer| {
        peer.has_same_peers = has_same_peers;
        if let Some(block) = next_block
            .filter(|it| open.heights.contains(it.height) && *it != BlockId::build_last(it.height))
        {
            peer.next_blocks.insert(block.height, block);
        }
        peer.is_stalling |= matches!(truncation, Some((_, false)));
        // Catch-up admits nothing at final heights.
        let final_heights = HeightSet::from_last_height(chain.get_finalized_height());
        peer.edit_votes(&final_heights, |vote| {
            *vote = Vote { stage: Some(SyncStage::CatchingUp), ..Vote::default() }
        });
        let previous_votes = peer.votes.clone();
        let heard = peer.record_votes(reply, &report, &covered, &unnamed);
        peer.is_fragmented = peer.has_too_many_ranges(chain.get_schedule());
        if !peer.is_fragmented {
            return heard;
        }
        peer.votes = previous_votes;
        limit_report(&mut report, 1);
        let heard = peer.record_votes(reply, &report, &covered, &unnamed);
        // Each short page could add ranges.
        if peer.is_stalling { Heights::ALL.into() } else { heard }
    })
}

/// Returns the block with which to continue after a page that ends above `block`. It skips the heights
/// without a turn and the siblings that this node would drop, which bounds the pages for one height.
fn find_next_block(
    block: BlockId,
    request: &SyncRequest,
    state: &mut SyncState,
) -> Option<BlockId> {
    let (SyncState { chain, table, catch_up, .. }, height) = (state, block.height);
    let entries = table.list_entries(Heights::from_height(height).to_blocks()).map(|(key, _)| key);
    let keys = Vec::from_iter(entries.filter(|key| chain.is_scheduled(key)));
    let next_block = if catch_up.has_overflow(height) && keys.len() >= BLOCKS_PER_HEIGHT_MAX {
        let keys = keys.into_iter().chain(chain.list_headers(Heights::from_height(height)));
        let keys = keys.chain(chain.publish_keys.iter().copied().filter(|it| it.height == height));
        let admissible = keys.map(|key| key.get_block()).filter(|it| *it <= block).max();
        admissible.or(height.checked_sub(1).map(BlockId::build_last))
    } else if height < request.last_block.height {
        // A vote applies to a whole height, so one page should have all of its blocks.
        chain.get_schedule().find_last_scheduled_block(BlockId::build_last(height))
    } else {
        chain.get_schedule().find_last_scheduled_block(block)
    };
    if next_block < Some(block) {
        let first_height = next_block.map_or(0, |it| it.height.saturating_add(1));
        catch_up
            .mark_dropped(Heights::new(first_height.max(request.first_height).min(height), height));
    }
    next_block
}
