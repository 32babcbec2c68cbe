//! The difference between two lists of turns.

use crate::types::{ScheduleUpdate, Turn, VersionedTurn};

pub(crate) fn sort_turns(schedule: &ScheduleUpdate) -> Vec<VersionedTurn> {
    let add_version = |&Turn { first_height, last_height, producer }| VersionedTurn {
        first_height,
        last_height,
        producer,
        version: schedule.version,
    };
    let mut turns: Vec<_> = schedule.turns.iter().map(add_version).collect();
    turns.sort_by_key(|turn| turn.first_height);
    turns
}

/// Returns `turns` without the heights that they share with a selected one of `sorted_turns`.
pub(crate) fn subtract_turns(
    turns: &[Turn],
    sorted_turns: &[VersionedTurn],
    is_selected: impl Fn(&Turn, &VersionedTurn) -> bool,
) -> Vec<Turn> {
    let mut remainder = Vec::new();
    'turns: for mut turn in turns.iter().copied() {
        let index = sorted_turns.partition_point(|other| other.first_height <= turn.first_height);
        for other in &sorted_turns[index.saturating_sub(1)..] {
            if other.first_height > turn.last_height {
                break;
            } else if other.last_height < turn.first_height || !is_selected(&turn, other) {
                continue;
            }
            if turn.first_height < other.first_height {
                remainder.push(Turn { last_height: other.first_height - 1, ..turn });
            }
            if turn.last_height <= other.last_height {
                continue 'turns;
            }
            turn.first_height = other.last_height + 1;
        }
        remainder.push(turn);
    }
    remainder
}

/// Returns the part of `schedule` that `sorted_turns` do not cover with at least its version.
pub(crate) fn list_uncovered_turns(
    schedule: &ScheduleUpdate,
    sorted_turns: &[VersionedTurn],
) -> Vec<Turn> {
    subtract_turns(&schedule.turns, sorted_turns, |_, other| other.version >= schedule.version)
}

/// Removes the heights from `first_height` from `schedule`, and returns that part.
pub(crate) fn split_schedule(schedule: &mut ScheduleUpdate, first_height: u64) -> ScheduleUpdate {
    let upper_turns = (schedule.turns.iter().filter(|turn| turn.last_height >= first_height))
        .map(|turn| Turn { first_height: turn.first_height.max(first_height), ..*turn });
    let upper = ScheduleUpdate { version: schedule.version, turns: upper_turns.collect() };
    schedule.turns = subtract_turns(&schedule.turns, &sort_turns(&upper), |_, _| true);
    upper
}

/// Returns turns in which each height has the producer of its highest version among `schedules`.
pub(crate) fn merge_schedules(mut schedules: Vec<ScheduleUpdate>) -> Vec<Turn> {
    schedules.sort_by_key(|schedule| schedule.version);
    let mut turns = Vec::new();
    for schedule in schedules {
        turns = subtract_turns(&turns, &sort_turns(&schedule), |_, _| true);
        turns.extend(schedule.turns);
    }
    turns
}
