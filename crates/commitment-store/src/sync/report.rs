//! The votes and the fence in a reply, which are lists of ranges of heights.

use witness_commitment::{Hash, PublicKey};
use witness_primitives::SECOND_US;
use witness_wire::{CatchUpReport, SyncReply, SyncRequest, SyncStage};

use super::page::{OMISSION_COST, Page};
use super::vote::Role;
use super::{CatchUp, SyncState};
use crate::height_set::{HEIGHT_RANGES_MAX, HeightSet};
use crate::heights::Heights;
use crate::unscheduled::Unscheduled;

/// For this long after its start, a node passes the fences of its peers on to public peers, which
/// may have been restored with it. The limit keeps a false fence from outliving every restart.
const FENCE_FORWARDING_US: u64 = 600 * SECOND_US;
const PEERS_DIGEST_CONTEXT: &str = "witness-relay catch-up peers v1";

/// Sets the fields of the page's reply that describe this node.
///
/// Peers can split this node's sets into many ranges, so it reads only a bounded part of each: a subset
/// where that permits something, and otherwise a superset.
pub(super) fn add_report(
    page: &mut Page,
    requester: &PublicKey,
    request: &SyncRequest,
    SyncState { chain, catch_up, .. }: &SyncState,
    unscheduled: &Unscheduled,
) {
    let (first, last) = (request.first_height, request.last_block.height);
    let (bounds, count_max) =
        ((first <= last).then(|| Heights::new(first, last)), get_range_limit(request));
    let mut range_count = 0;
    let mut read_set =
        |heights: &HeightSet, select: fn(&HeightSet, Heights, usize) -> HeightSet| {
            let part = bounds.map(|it| select(heights, it, 2 * count_max)).unwrap_or_default();
            range_count += part.count_ranges() as u64;
            part
        };
    let CatchUp { summary, recovery, .. } = &**catch_up;
    let [unconfirmed, fenced, unfetched] =
        [&catch_up.unconfirmed_heights, &summary.fenced_heights, &recovery.unfetched_heights]
            .map(|it| read_set(it, HeightSet::select_superset));
    let [majority, forced, peer_forced] =
        [&summary.majority_heights, &catch_up.forced_heights, &summary.peer_forced_heights]
            .map(|it| read_set(it, HeightSet::select_subset));
    page.cost += range_count * OMISSION_COST;

    let (reply, is_private) = (&mut page.reply, catch_up.is_private(requester));
    let requested = HeightSet::from_iter([first..=last]);
    // It is no source where it has just found a damaged choice, or is removed. No roster lists a private peer.
    let removal_height = catch_up.own_removal_height.filter(|_| !is_private);
    let excluded = (page.invalid_keys.iter().map(|key| key.height..=key.height))
        .chain(removal_height.map(|height| height..=u64::MAX));
    let valid = requested.difference(&excluded.collect());
    let ready = valid.difference(&unconfirmed);
    let majority = valid.intersection(&majority).difference(&ready);
    let ready_end = ready.find_range_end(request.first_height).filter(|_| catch_up.is_ready());
    (reply.stage, reply.last_stage_height) =
        match (ready_end, majority.union(&ready).find_range_end(request.first_height)) {
            (Some(height), _) => (SyncStage::Ready, height),
            (None, Some(height)) => (SyncStage::HeardMajority, height),
            (None, None) => (SyncStage::CatchingUp, u64::MAX),
        };
    reply.last_scheduled_height = chain.get_last_scheduled_height();
    let lost = unscheduled.get_lost_heights().union(catch_up.get_dropped_heights());
    let seen = unscheduled.get_seen_heights().union(&lost).union(&page.unlisted_heights);
    let seen = seen.intersection(&requested);
    reply.is_lagging = seen.get_bounds().is_some_and(|it| it.last > reply.last_scheduled_height);
    if request.catch_up.is_none() {
        return;
    }

    let mut forwarded = HeightSet::default();
    if is_private || catch_up.tallies.timer.clock < FENCE_FORWARDING_US {
        forwarded = fenced;
    }
    let lost = lost.union(&forwarded.intersection(&HeightSet::from_turns(request.get_turns())));
    let mut lost = lost.intersection(&requested);
    if let Some(heights) = lost.get_bounds() {
        lost = lost.difference(&page.find_shared_heights(request, chain, heights));
    }
    // The operator's command cannot make an empty disk a source for other nodes.
    let forced = if recovery.has_history { forced } else { forced.intersection(&peer_forced) };
    let final_heights = ready.union(&majority).difference(&chain.get_open_heights().into());
    let forced = forced.union(&unfetched.intersection(&ready)).union(&final_heights);
    let mut report = CatchUpReport {
        is_ready: catch_up.is_ready(),
        ready_heights: ready.difference(&unfetched).to_ranges(),
        majority_heights: majority.difference(&unfetched).to_ranges(),
        unlisted_heights: seen.union(&forwarded).to_ranges(),
        lost_heights: lost.to_ranges(),
        private_wait_hop_limit: catch_up.summary.hop_limit,
        // The digest takes time in proportion to the peers, and a ready peer is a quorum alone.
        peers_digest: (ready != requested)
            .then(|| compute_peers_digest(catch_up, requester))
            .flatten(),
        forced_heights: forced.intersection(&valid).to_ranges(),
        missed_heights: Vec::new(),
    };
    limit_report(&mut report, count_max);
    page.reply.catch_up = Some(report);
}

/// Returns the report of `reply` within its limits, or the equivalent of its stage if it has none.
pub(super) fn read_report(reply: &SyncReply, request: &SyncRequest) -> CatchUpReport {
    let list_heights =
        |stage| Vec::from_iter((reply.stage == stage).then_some(0..=reply.last_stage_height));
    let mut report = reply.catch_up.clone().unwrap_or_else(|| CatchUpReport {
        is_ready: reply.stage == SyncStage::Ready,
        ready_heights: list_heights(SyncStage::Ready),
        majority_heights: list_heights(SyncStage::HeardMajority),
        ..CatchUpReport::default()
    });
    limit_report(&mut report, get_range_limit(request));
    report
}

/// Returns the number of ranges in each list of the report for `request`.
fn get_range_limit(request: &SyncRequest) -> usize {
    HEIGHT_RANGES_MAX + request.get_turns().len()
}

/// At the limit, a stage applies to fewer heights, and a report of commitments to more.
pub(super) fn limit_report(report: &mut CatchUpReport, count_max: usize) {
    for ranges in
        [&mut report.ready_heights, &mut report.majority_heights, &mut report.forced_heights]
    {
        ranges.truncate(count_max);
    }
    for ranges in [&mut report.unlisted_heights, &mut report.lost_heights] {
        let mut heights = HeightSet::from_iter(ranges.drain(..));
        heights.merge_ranges(count_max);
        *ranges = heights.to_ranges();
    }
}

/// Hashes the known peers other than `identity`. Two nodes that have chosen each other get the
/// same result if they have the same other peers.
pub(super) fn compute_peers_digest(catch_up: &CatchUp, identity: &PublicKey) -> Option<Hash> {
    let peers = catch_up.tallies.get_peers();
    peers.get(identity).filter(|it| catch_up.recovery.has_history && it.role == Role::Known)?;
    let mut hasher = blake3::Hasher::new_derive_key(PEERS_DIGEST_CONTEXT);
    let others =
        peers.iter().filter(|(other, peer)| *other != identity && peer.role == Role::Known);
    others.for_each(|(other, _)| _ = hasher.update(&other.0));
    Some(Hash(hasher.finalize().into()))
}
