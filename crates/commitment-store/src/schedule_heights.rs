//! The heights of a schedule, as sets and ranges.

use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::{BlockId, Schedule, VersionedTurn};

pub(crate) trait ScheduleHeights {
    /// Returns the turns that have one of `heights`.
    fn get_turns_within(&self, heights: Heights) -> &[VersionedTurn];
    /// Returns the heights of `turns` that this schedule gives to the same producer.
    fn find_matching_heights(&self, turns: &[VersionedTurn]) -> HeightSet;
    /// Returns the highest block up to `block` whose height is scheduled.
    fn find_last_scheduled_block(&self, block: BlockId) -> Option<BlockId>;
}

impl ScheduleHeights for Schedule {
    fn get_turns_within(&self, heights: Heights) -> &[VersionedTurn] {
        let turns = self.get_turns();
        let turns = &turns[..turns.partition_point(|turn| turn.first_height <= heights.last)];
        &turns[turns.partition_point(|turn| turn.last_height < heights.first)..]
    }

    fn find_matching_heights(&self, turns: &[VersionedTurn]) -> HeightSet {
        let list_matches = |&VersionedTurn { first_height, last_height, producer, .. }| {
            (self.get_turns_within(Heights::new(first_height, last_height)).iter())
                .filter(move |own| own.producer == producer)
                .map(move |own| {
                    own.first_height.max(first_height)..=own.last_height.min(last_height)
                })
        };
        turns.iter().flat_map(list_matches).collect()
    }

    fn find_last_scheduled_block(&self, block: BlockId) -> Option<BlockId> {
        let turn = self.get_turns_within(Heights::new(0, block.height)).last()?;
        Some(block.min(BlockId::build_last(turn.last_height)))
    }
}
