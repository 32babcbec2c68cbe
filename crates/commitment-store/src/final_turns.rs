//! The final turns that a node keeps after they have left its view.
//!
//! The view is rewritten whole with each new turn, is limited to `SCHEDULE_TURNS_MAX`, and is replaced by a
//! rollback. Each of these turns is written once, and stays for as long as a commitment may need it.

use std::collections::BTreeMap;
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
pub(crate) struct FinalTurns {
    assignments: RangeInclusiveMap<u64, Assignment>,
    /// The turn and the epoch of each record, by its `last_height`.
    records: BTreeMap<u64, Vec<(u64, VersionedTurn)>>,
}

impl FinalTurns {
    pub fn from_records(records: Vec<(u64, VersionedTurn)>) -> Self {
        let mut turns = Self::from_iter(records.iter().copied());
        turns.index_records(records);
        turns
    }

    /// Like [`Self::assign_heights`]. Each returned turn must get a record.
    pub fn add_turn(&mut self, epoch: u64, turn: VersionedTurn) -> Vec<VersionedTurn> {
        let added = self.assign_heights(epoch, turn);
        self.index_records(added.iter().map(|turn| (epoch, *turn)));
        added
    }

    /// Removes the turns that end below `height`, and returns their records.
    pub fn remove_turns_below(&mut self, height: u64) -> Vec<(u64, VersionedTurn)> {
        let removed =
            Vec::from_iter(self.records.extract_if(..height, |_, _| true).flat_map(|it| it.1));
        if let Some((_, turn)) = removed.last() {
            self.assignments.remove(0..=turn.last_height);
        }
        removed
    }

    fn index_records(&mut self, records: impl IntoIterator<Item = (u64, VersionedTurn)>) {
        for record in records {
            self.records
                .entry(record.1.last_height)
                .or_insert_with(|| Vec::with_capacity(1))
                .push(record);
        }
    }

    /// Adds `turn` where no turn has the same or a higher `epoch` and version. Returns those parts of it.
    fn assign_heights(&mut self, epoch: u64, turn: VersionedTurn) -> Vec<VersionedTurn> {
        let assignment = Assignment { priority: (epoch, turn.version), producer: turn.producer };
        let range = turn.first_height..=turn.last_height;
        let prevailing = (self.assignments.overlapping(&range))
            .filter(|(_, it)| it.priority >= assignment.priority)
            .map(|(heights, _)| heights.clone());
        let added = HeightSet::from_iter([range.clone()]).difference(&prevailing.collect());
        self.assignments.extend(added.to_ranges().into_iter().map(|heights| (heights, assignment)));
        added.to_ranges().iter().map(|heights| build_turn(heights, &assignment)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.assignments.is_empty()
    }

    /// Returns the producer at `height`, unless a turn with `priority` would prevail.
    pub fn find_producer(&self, height: u64, priority: Option<(u64, u64)>) -> Option<PublicKey> {
        self.assignments
            .get(&height)
            .filter(|it| Some(it.priority) > priority)
            .map(|it| it.producer)
    }

    /// Iterates over the parts of the turns within `heights`, each with its epoch.
    pub fn list_turns(
        &self,
        heights: Heights,
    ) -> impl DoubleEndedIterator<Item = (u64, VersionedTurn)> {
        self.assignments.overlapping(heights.first..=heights.last).map(
            move |(range, assignment)| {
                let range = heights.first.max(*range.start())..=heights.last.min(*range.end());
                (assignment.priority.0, build_turn(&range, assignment))
            },
        )
    }
}

/// The result does not depend on the order of the turns, unless two with equal priority conflict.
impl FromIterator<(u64, VersionedTurn)> for FinalTurns {
    fn from_iter<T: IntoIterator<Item = (u64, VersionedTurn)>>(items: T) -> Self {
        let mut turns = Self::default();
        items.into_iter().for_each(|(epoch, turn)| _ = turns.assign_heights(epoch, turn));
        turns
    }
}

fn build_turn(heights: &RangeInclusive<u64>, assignment: &Assignment) -> VersionedTurn {
    let Assignment { priority: (_, version), producer } = *assignment;
    VersionedTurn { first_height: *heights.start(), last_height: *heights.end(), producer, version }
}
