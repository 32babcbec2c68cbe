//! The witness limits that a node takes from its peers, for lack of a roster.

use std::collections::BTreeSet;
use std::ops::Range;

use witness_peers::{PENDING_ROSTERS_MAX, ReplacedLimit, WITNESS_MIB_MAX, WitnessLimitMap};
use witness_primitives::MIB;
use witness_wire::WitnessLimit;

/// The previous, the active and the pending rosters, and the heights below them.
const LIMITS_MAX: usize = PENDING_ROSTERS_MAX + 3;

pub(crate) fn encode_limits(limits: WitnessLimitMap) -> Vec<WitnessLimit> {
    let build_limit =
        |(first_height, witness_len_max)| WitnessLimit { first_height, witness_len_max };
    limits.into_iter().map(build_limit).collect()
}

/// Returns `None` unless `limits` cover every height with values that a roster can have.
pub(crate) fn decode_limits(limits: &[WitnessLimit]) -> Option<WitnessLimitMap> {
    let is_valid = limits.len() <= LIMITS_MAX
        && limits.iter().any(|it| it.first_height == 0)
        && limits.iter().all(|it| (MIB..=WITNESS_MIB_MAX * MIB).contains(&it.witness_len_max));
    is_valid.then(|| limits.iter().map(|it| (it.first_height, it.witness_len_max)).collect())
}

/// Returns the highest of `reports` at each height, so that one faulty peer cannot stop delivery.
pub(crate) fn merge_limits(reports: &[&WitnessLimitMap]) -> WitnessLimitMap {
    let find_highest = |height: &u64| {
        let limits = reports.iter().filter_map(|report| report.range(..=height).next_back());
        Some((*height, limits.map(|(_, limit)| *limit).max()?))
    };
    reports.iter().flat_map(|report| report.keys()).filter_map(find_highest).collect()
}

/// Lowers `limits` wherever they exceed both `cap` and what `quorum_size` of `reports` reach.
pub(crate) fn cap_limits(
    limits: &WitnessLimitMap,
    cap: &WitnessLimitMap,
    reports: &[&WitnessLimitMap],
    quorum_size: usize,
) -> WitnessLimitMap {
    let mut capped = WitnessLimitMap::new();
    let maps = reports.iter().copied().chain([limits, cap]);
    for height in maps.flat_map(|map| map.keys().copied()).collect::<BTreeSet<_>>() {
        let get_limit = |map: &WitnessLimitMap| map.range(..=height).next_back().map(|it| *it.1);
        let mut reported: Vec<_> = reports.iter().map(|report| get_limit(report)).collect();
        reported.sort_unstable();
        let confirmed = reported.into_iter().rev().nth(quorum_size - 1).flatten();
        if let Some(limit) = get_limit(limits).min(get_limit(cap).max(confirmed))
            && (limits.contains_key(&height) || get_limit(&capped) != Some(limit))
        {
            capped.insert(height, limit);
        }
    }
    capped
}

/// Returns the highest limit that `quorum_size` of `reports` reach somewhere in `heights`, or 0.
pub(crate) fn find_quorum_limit(
    reports: &[Option<&WitnessLimitMap>],
    heights: Range<u64>,
    quorum_size: usize,
) -> u64 {
    let find_highest = |report: &WitnessLimitMap| {
        let first = report.range(..=heights.start).next_back();
        report.range(heights.clone()).chain(first).map(|(_, limit)| *limit).max()
    };
    let mut limits: Vec<_> = reports.iter().map(|it| it.and_then(find_highest)).collect();
    limits.sort_unstable();
    limits.into_iter().rev().nth(quorum_size - 1).flatten().unwrap_or(0)
}

pub(crate) fn encode_replaced_limit(limit: ReplacedLimit) -> witness_wire::ReplacedLimit {
    let ReplacedLimit { witness_len_max, last_height } = limit;
    witness_wire::ReplacedLimit { witness_len_max, last_height: last_height.unwrap_or(u64::MAX) }
}

/// Returns the highest limit that `quorum_size` of `reports` reach, up to the height that they reach with it.
pub(crate) fn find_quorum_replaced_limit(
    reports: &[witness_wire::ReplacedLimit],
    quorum_size: usize,
) -> Option<ReplacedLimit> {
    let select_value = |mut values: Vec<u64>| {
        values.sort_unstable();
        values.into_iter().rev().nth(quorum_size - 1)
    };
    let limit = select_value(reports.iter().map(|it| it.witness_len_max).collect())?;
    let supporters = reports.iter().filter(|it| it.witness_len_max >= limit);
    let last_height = select_value(supporters.map(|it| it.last_height).collect())?;
    Some(ReplacedLimit {
        witness_len_max: limit.min(WITNESS_MIB_MAX * MIB),
        last_height: Some(last_height).filter(|height| *height < u64::MAX),
    })
}
