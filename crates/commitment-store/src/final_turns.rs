//! The turns that an archive keeps after they have left its view.
//!
//! The view is rewritten whole with each new turn, is limited to `SCHEDULE_TURNS_MAX`, and is replaced by a
//! rollback. Each of these turns is written once, and stays.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveMap;
use witness_commitment::PublicKey;

use crate::VersionedTurn;
use crate::height_set::HeightSet;
use crate::heights::Heights;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Assignment {
    /// The epoch and the version. The highest applies.
    priority: (u64, u64),
    producer: PublicKey,
}

#[derive(Debug, Default)]
pub(crate) struct FinalTurns(RangeInclusiveMap<u64, Assignment>);

impl FinalTurns {
    /// Adds `turn` where no turn has the same or a higher `epoch` and version. Returns those parts of it.
    pub fn add_turn(&mut self, epoch: u64, turn: VersionedTurn) -> Vec<VersionedTurn> {
        let assignment = Assignment { priority: (epoch, turn.version), producer: turn.producer };
        let range = turn.first_height..=turn.last_height;
        let prevailing = (self.0.overlapping(&range))
            .filter(|(_, it)| it.priority >= assignment.priority)
            .map(|(heights, _)| heights.clone());
        let added = HeightSet::from_iter([range.clone()]).difference(&prevailing.collect());
        self.0.extend(added.to_ranges().into_iter().map(|heights| (heights, assignment)));
        added.to_ranges().iter().map(|heights| build_turn(heights, &assignment)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the producer at `height`, unless a turn with `priority` would prevail.
    pub fn find_producer(&self, height: u64, priority: Option<(u64, u64)>) -> Option<PublicKey> {
        self.0.get(&height).filter(|it| Some(it.priority) > priority).map(|it| it.producer)
    }

    /// Iterates over the parts of the turns within `heights`, each with its epoch.
    pub fn list_turns(
        &self,
        heights: Heights,
    ) -> impl DoubleEndedIterator<Item = (u64, VersionedTurn)> {
        self.0.overlapping(heights.first..=heights.last).map(move |(range, assignment)| {
            let range = heights.first.max(*range.start())..=heights.last.min(*range.end());
            (assignment.priority.0, build_turn(&range, assignment))
        })
    }
}

/// The result does not depend on the order of the turns, unless two with equal priority conflict.
impl FromIterator<(u64, VersionedTurn)> for FinalTurns {
    fn from_iter<T: IntoIterator<Item = (u64, VersionedTurn)>>(items: T) -> Self {
        let mut turns = Self::default();
        items.into_iter().for_each(|(epoch, turn)| _ = turns.add_turn(epoch, turn));
        turns
    }
}

fn build_turn(heights: &RangeInclusive<u64>, assignment: &Assignment) -> VersionedTurn {
    let Assignment { priority: (_, version), producer } = *assignment;
    VersionedTurn { first_height: *heights.start(), last_height: *heights.end(), producer, version }
}
