//! What a reply tells a peer's catch-up, besides the commitments.

use witness_commitment::PublicKey;
use witness_wire::{CatchUpReport, SyncReply, SyncRequest, SyncStage};

use super::{CatchUp, HEIGHT_RANGES_MAX, HeightSet};
use crate::VersionedTurn;
use crate::chain::Chain;
use crate::unscheduled::Unscheduled;

/// Sets the fields of `reply` that describe this node. It reports no stage at `invalid_heights`, where it has
/// just found that it has lost a choice.
pub(super) fn add_report(
    reply: &mut SyncReply,
    (requester, request): (&PublicKey, &SyncRequest),
    (chain, catch_up, unscheduled): (&Chain, &CatchUp, &Unscheduled),
    descheduled_heights: &HeightSet,
    invalid_heights: &HeightSet,
) {
    let requested = HeightSet::from_iter([request.first_height..=request.last_block.height]);
    let removed = catch_up.get_own_removed_heights(requester).union(invalid_heights);
    let ready = catch_up.get_ready_heights().difference(&removed);
    let majority = catch_up.get_majority_heights().difference(&removed);
    let ready_end = ready.find_range_end(request.first_height).filter(|_| catch_up.is_ready());
    (reply.stage, reply.last_stage_height) =
        match (ready_end, majority.union(&ready).find_range_end(request.first_height)) {
            (Some(height), _) => (SyncStage::Ready, height),
            (None, Some(height)) => (SyncStage::HeardMajority, height),
            (None, None) => (SyncStage::CatchingUp, u64::MAX),
        };
    reply.last_scheduled_height = chain.get_last_scheduled_height();
    let lost = unscheduled.get_lost_heights().union(catch_up.get_dropped_heights());
    let seen = unscheduled
        .get_seen_heights()
        .union(&lost)
        .union(descheduled_heights)
        .intersection(&requested);
    reply.is_lagging = seen.get_bounds().is_some_and(|it| it.last > reply.last_scheduled_height);

    let Some(catch_up_request) = &request.catch_up else { return };
    let reported = catch_up.get_reported_heights(requester);
    let other_turns = find_other_turns(chain, &catch_up_request.turns);
    let lost = (lost.difference(catch_up.get_scheduled_heights()))
        .union(&lost.union(&reported).intersection(&other_turns));
    // At the limit, a stage applies to fewer heights, and a report of commitments to more.
    let encode_subset = |heights: HeightSet| {
        heights.intersection(&requested).to_ranges().into_iter().take(HEIGHT_RANGES_MAX).collect()
    };
    let encode_superset = |heights: HeightSet| {
        let mut heights = heights.intersection(&requested);
        heights.merge_ranges(HEIGHT_RANGES_MAX);
        heights.to_ranges()
    };
    let final_heights = ready.union(&majority).difference(&chain.get_open_heights().into());
    let forced =
        catch_up.compute_reported_forced_heights().difference(&removed).union(&final_heights);
    let unfetched = catch_up.compute_unfetched_heights();
    reply.catch_up = Some(CatchUpReport {
        is_ready: catch_up.is_ready(),
        ready_heights: encode_subset(ready.difference(&unfetched)),
        majority_heights: encode_subset(majority.difference(&unfetched)),
        unlisted_heights: encode_superset(seen.union(&reported)),
        lost_heights: encode_superset(lost),
        private_wait_hop_limit: catch_up.get_private_wait_hop_limit(chain),
        peers_digest: catch_up.compute_peers_digest(requester),
        forced_heights: encode_subset(forced),
    });
}

/// Returns the heights of `turns` for which this node's schedule has no producer or another one.
fn find_other_turns(chain: &Chain, turns: &[VersionedTurn]) -> HeightSet {
    let list_matches = |turn: &VersionedTurn| {
        let VersionedTurn { first_height, last_height, producer, .. } = *turn;
        (chain.get_schedule().list_turns_from(first_height))
            .take_while(move |own| own.first_height <= last_height)
            .filter(move |own| own.producer == producer)
            .map(move |own| own.first_height.max(first_height)..=own.last_height.min(last_height))
    };
    let named: HeightSet = turns.iter().map(|turn| turn.first_height..=turn.last_height).collect();
    named.difference(&turns.iter().flat_map(list_matches).collect())
}
