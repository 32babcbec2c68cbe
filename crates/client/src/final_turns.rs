//! The turns below finality. A relay that has lost them can neither serve nor pass on their witnesses.

use std::collections::{BTreeMap, VecDeque};

use crate::turns::{sort_turns, subtract_turns};
use crate::types::{ScheduleUpdate, Turn, VersionedTurn};

/// Eight days of three-minute turns. The lowest are dropped first.
const TURN_COUNT_MAX: usize = 4096;

/// Disjoint turns in ascending order. Each height has the producer of its highest version.
#[derive(Default)]
pub(crate) struct FinalTurns {
    turns: VecDeque<VersionedTurn>,
}

fn strip_version(
    &VersionedTurn { first_height, last_height, producer, .. }: &VersionedTurn,
) -> Turn {
    Turn { first_height, last_height, producer }
}

impl FinalTurns {
    pub fn add_schedule(&mut self, schedule: &ScheduleUpdate) {
        let is_higher = |_: &Turn, old: &VersionedTurn| old.version > schedule.version;
        let turns = subtract_turns(&schedule.turns, self.turns.make_contiguous(), is_higher);
        for turn in sort_turns(&ScheduleUpdate { version: schedule.version, turns }) {
            self.insert_turn(turn);
        }
        self.turns.drain(..self.turns.len().saturating_sub(TURN_COUNT_MAX));
    }

    /// Replaces the heights of `turn`, and joins it with an equal turn that it continues.
    fn insert_turn(&mut self, turn: VersionedTurn) {
        let mut upper = self.remove_from(turn.first_height);
        match self.turns.back_mut() {
            Some(last)
                if (last.producer, last.version) == (turn.producer, turn.version)
                    && last.last_height + 1 == turn.first_height =>
            {
                last.last_height = turn.last_height;
            }
            _ => self.turns.push_back(turn),
        }
        upper.retain(|it| it.last_height > turn.last_height);
        if let Some(next) = upper.front_mut() {
            next.first_height = next.first_height.max(turn.last_height + 1);
        }
        self.turns.append(&mut upper);
    }

    /// Removes the heights from `first_height`. Returns the whole turns that had any of them.
    pub fn remove_from(&mut self, first_height: u64) -> VecDeque<VersionedTurn> {
        let index = self.turns.partition_point(|turn| turn.last_height < first_height);
        let upper = self.turns.split_off(index);
        if let Some(turn) = upper.front().filter(|turn| turn.first_height < first_height) {
            self.turns.push_back(VersionedTurn { last_height: first_height - 1, ..*turn });
        }
        upper
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Returns the heights up to `finalized_height` for which `stored_turns` name no producer, highest
    /// version first. A stored turn always stays: its version may come from a reset.
    pub fn list_missing(
        &self,
        stored_turns: &[VersionedTurn],
        finalized_height: u64,
    ) -> Vec<ScheduleUpdate> {
        let mut by_version = BTreeMap::<_, Vec<_>>::new();
        for turn in self.turns.iter().filter(|turn| turn.first_height <= finalized_height) {
            let last_height = turn.last_height.min(finalized_height);
            let final_part = Turn { last_height, ..strip_version(turn) };
            let missing = subtract_turns(&[final_part], stored_turns, |_, _| true);
            by_version.entry(turn.version).or_default().extend(missing);
        }
        let updates = by_version.into_iter().rev().filter(|(_, turns)| !turns.is_empty());
        updates.map(|(version, turns)| ScheduleUpdate { version, turns }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::PublicKey;

    fn build_update(version: u64, first_height: u64, last_height: u64) -> ScheduleUpdate {
        let producer = PublicKey([version as u8; 32]);
        ScheduleUpdate { version, turns: vec![Turn { first_height, last_height, producer }] }
    }

    #[test]
    fn lists_the_highest_version_of_each_missing_final_height() {
        let mut turns = FinalTurns::default();
        for (version, first, last) in
            [(1, 0, 9), (1, 10, 39), (3, 20, 29), (2, 15, 49), (4, 60, 69)]
        {
            turns.add_schedule(&build_update(version, first, last));
        }
        turns.remove_from(65);
        let list_ranges = |stored_turns: &[VersionedTurn], finalized_height| {
            let updates = turns.list_missing(stored_turns, finalized_height);
            let missing = updates.iter().flat_map(sort_turns);
            Vec::from_iter(missing.map(|it| (it.version, it.first_height, it.last_height)))
        };
        let expected = [(4, 60, 64), (3, 20, 29), (2, 15, 19), (2, 30, 49), (1, 0, 14)];
        assert_eq!(list_ranges(&[], 100), expected);
        let stored_turns = sort_turns(&build_update(0, 5, 24));
        assert_eq!(list_ranges(&stored_turns, 27), [(3, 25, 27), (1, 0, 4)]);
    }
}
