//! Combines lists of turns height by height.

use super::Schedule;
use crate::VersionedTurn;

/// Splits the heights wherever a turn starts or ends, and yields each list's turn for each range, in
/// ascending order. Each list must be disjoint and ascending.
pub(super) fn list_segments<const N: usize>(
    lists: [&[VersionedTurn]; N],
) -> impl Iterator<Item = [Option<VersionedTurn>; N]> {
    let mut boundaries: Vec<u64> = (lists.into_iter().flatten())
        .flat_map(|turn| [Some(turn.first_height), turn.last_height.checked_add(1)])
        .flatten()
        .collect();
    boundaries.sort_unstable();
    boundaries.dedup();
    (0..boundaries.len()).map(move |index| {
        let first_height = boundaries[index];
        let last_height = boundaries.get(index + 1).map_or(u64::MAX, |next| next - 1);
        lists.map(|turns| {
            let turn = turns.get(turns.partition_point(|it| it.last_height < first_height))?;
            let segment = VersionedTurn { first_height, last_height, ..*turn };
            (turn.first_height <= first_height).then_some(segment)
        })
    })
}

/// Returns the turns that `select_turn` takes from the segments of `lists`, with equal neighbors joined.
pub(super) fn combine_turns<const N: usize>(
    lists: [&[VersionedTurn]; N],
    select_turn: impl FnMut([Option<VersionedTurn>; N]) -> Option<VersionedTurn>,
) -> Vec<VersionedTurn> {
    let mut combined = Schedule::default();
    for turn in list_segments(lists).filter_map(select_turn) {
        combined.append_turn(turn).expect("the segments are disjoint");
    }
    combined.turns
}
