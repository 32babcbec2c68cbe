//! The turns that preceded a reset, and that the reset relay has not itself revoked.
//!
//! They belong to the abandoned branch, or the relay was reset after the new branch had begun. Only
//! the validator knows which, so a call fails if its result depends on that.

use crate::turns::{list_uncovered_turns, sort_turns, subtract_turns};
use crate::types::{Header, ScheduleUpdate, VersionedTurn};

/// Both lists have the original versions, and each height at most once.
#[derive(Default)]
pub(crate) struct WithheldTurns {
    /// The turns that no schedule with at least their version has replaced.
    schedules: Vec<ScheduleUpdate>,
    /// The part of `schedules` for which the validator has sent no schedule since `reported_sequence`.
    unanswered_schedules: Vec<ScheduleUpdate>,
    /// The sequence number of the last call before the validator first got `schedule_withheld`.
    reported_sequence: Option<u64>,
}

impl WithheldTurns {
    pub fn add_schedule(&mut self, schedule: &ScheduleUpdate) {
        self.reported_sequence.take_if(|_| !schedule.turns.is_empty());
        for schedules in [&mut self.schedules, &mut self.unanswered_schedules] {
            remove_covered_turns(schedules, &sort_turns(schedule));
            let turns = schedules.iter().fold(schedule.turns.clone(), |turns, higher| {
                subtract_turns(&turns, &sort_turns(higher), |_, _| true)
            });
            schedules.push(ScheduleUpdate { version: schedule.version, turns });
        }
    }

    /// Records that a call has returned `schedule_withheld` after the call `last_sequence`.
    pub fn mark_reported(&mut self, last_sequence: u64) {
        self.reported_sequence.get_or_insert(last_sequence);
    }

    /// Records the first confirmation of a schedule that the validator has sent after the reset. A
    /// lower version replaces a turn only if its call, `sequence`, has followed the error.
    pub fn record_schedule(&mut self, sorted_turns: &[VersionedTurn], sequence: u64) {
        remove_covered_turns(&mut self.schedules, sorted_turns);
        if self.reported_sequence.is_none_or(|reported| sequence <= reported) {
            return remove_covered_turns(&mut self.unanswered_schedules, sorted_turns);
        }
        self.unanswered_schedules.retain_mut(|schedule| {
            schedule.turns = subtract_turns(&schedule.turns, sorted_turns, |_, _| true);
            !schedule.turns.is_empty()
        });
    }

    pub fn prune_finalized(&mut self, finalized_height: u64) {
        for schedules in [&mut self.schedules, &mut self.unanswered_schedules] {
            schedules.retain_mut(|schedule| {
                schedule.turns.retain(|turn| turn.last_height > finalized_height);
                for turn in &mut schedule.turns {
                    turn.first_height = turn.first_height.max(finalized_height + 1);
                }
                !schedule.turns.is_empty()
            });
        }
    }

    /// Returns true if a withheld turn names the producer of `header`.
    pub fn has_producer(&self, header: &Header) -> bool {
        self.schedules.iter().flat_map(|schedule| &schedule.turns).any(|turn| {
            turn.producer == header.producer
                && (turn.first_height..=turn.last_height).contains(&header.height)
        })
    }

    /// Returns the unanswered turns, limited to the heights `first_height..=last_height`.
    pub fn list_unanswered(&self, first_height: u64, last_height: u64) -> Vec<VersionedTurn> {
        let limit_turn = |turn: VersionedTurn| VersionedTurn {
            first_height: turn.first_height.max(first_height),
            last_height: turn.last_height.min(last_height),
            ..turn
        };
        let turns = self.unanswered_schedules.iter().flat_map(sort_turns).map(limit_turn);
        turns.filter(|turn| turn.first_height <= turn.last_height).collect()
    }
}

fn remove_covered_turns(schedules: &mut Vec<ScheduleUpdate>, sorted_turns: &[VersionedTurn]) {
    schedules.retain_mut(|schedule| {
        schedule.turns = list_uncovered_turns(schedule, sorted_turns);
        !schedule.turns.is_empty()
    });
}

/// Returns the lowest height at which `withheld_turns` contradict `stored_turns` and are not
/// superseded by a higher version.
pub(crate) fn find_conflict_height(
    withheld_turns: &[VersionedTurn],
    stored_turns: &[VersionedTurn],
) -> Option<u64> {
    let pairs = withheld_turns.iter().flat_map(|it| stored_turns.iter().map(move |to| (it, to)));
    let conflicts = pairs.filter_map(|(withheld, stored)| {
        let height = withheld.first_height.max(stored.first_height);
        (height <= withheld.last_height.min(stored.last_height)
            && withheld.producer != stored.producer
            && withheld.version >= stored.version)
            .then_some(height)
    });
    conflicts.min()
}
