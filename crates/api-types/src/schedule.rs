//! Which producer may sign at each height.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use witness_commitment::PublicKey;

use crate::VersionedTurn;
use crate::limits::SCHEDULE_TURNS_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Turn {
    pub first_height: u64,
    pub last_height: u64,
    pub producer: PublicKey,
}

/// The body of `PUT /v1/schedule`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduleUpdate {
    pub version: u64,
    pub turns: Vec<Turn>,
}

impl ScheduleUpdate {
    pub fn list_versioned_turns(&self) -> Vec<VersionedTurn> {
        let add_version = |&Turn { first_height, last_height, producer }| VersionedTurn {
            first_height,
            last_height,
            producer,
            version: self.version,
        };
        self.turns.iter().map(add_version).collect()
    }

    /// Returns one update for each version among `turns`.
    pub fn group_turns(turns: impl IntoIterator<Item = VersionedTurn>) -> Vec<Self> {
        let mut by_version = BTreeMap::<_, Vec<_>>::new();
        for VersionedTurn { first_height, last_height, producer, version } in turns {
            by_version.entry(version).or_default().push(Turn {
                first_height,
                last_height,
                producer,
            });
        }
        by_version.into_iter().map(|(version, turns)| Self { version, turns }).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    #[error("first_height {first_height} is above last_height {last_height}")]
    EmptyTurn { first_height: u64, last_height: u64 },
    #[error("version {version} names two producers for height {height}")]
    Conflict { version: u64, height: u64 },
    #[error(
        "version {version} names another producer for height {height} than version {prevailing_version}, which prevails"
    )]
    Overridden { version: u64, height: u64, prevailing_version: u64 },
    #[error("the schedule would have {turn_count} turns; the limit is {SCHEDULE_TURNS_MAX}")]
    TooManyTurns { turn_count: usize },
}

/// The merge of all updates: disjoint turns in ascending order. Clones share the turns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<VersionedTurn>", into = "Vec<VersionedTurn>")]
pub struct Schedule {
    turns: Arc<Vec<VersionedTurn>>,
}

impl TryFrom<Vec<VersionedTurn>> for Schedule {
    type Error = ScheduleError;

    /// `turns` may have any order. Where they overlap, the highest version applies.
    fn try_from(mut turns: Vec<VersionedTurn>) -> Result<Self, ScheduleError> {
        if let Some(&VersionedTurn { first_height, last_height, .. }) =
            turns.iter().find(|turn| turn.first_height > turn.last_height)
        {
            return Err(ScheduleError::EmptyTurn { first_height, last_height });
        }
        turns.sort_by_key(|turn| (turn.version, turn.first_height));
        let mut schedules = Vec::new();
        for turns_of_version in turns.chunk_by(|first, second| first.version == second.version) {
            let mut joined = Vec::new();
            turns_of_version.iter().try_for_each(|turn| append_turn(&mut joined, *turn))?;
            schedules.push(Self { turns: joined.into() });
        }
        Self::merge_schedules(&schedules)
    }
}

impl From<Schedule> for Vec<VersionedTurn> {
    fn from(schedule: Schedule) -> Self {
        Arc::unwrap_or_clone(schedule.turns)
    }
}

/// Appends a turn that starts no earlier than the last one, joining the two if they are equal.
fn append_turn(turns: &mut Vec<VersionedTurn>, turn: VersionedTurn) -> Result<(), ScheduleError> {
    match turns.last_mut() {
        Some(last)
            if (last.producer, last.version) == (turn.producer, turn.version)
                && turn.first_height <= last.last_height.saturating_add(1) =>
        {
            last.last_height = last.last_height.max(turn.last_height);
        }
        Some(last) if turn.first_height <= last.last_height => {
            let (version, height) = (turn.version, turn.first_height);
            return Err(ScheduleError::Conflict { version, height });
        }
        _ => turns.push(turn),
    }
    Ok(())
}

impl Schedule {
    pub fn get_turns(&self) -> &[VersionedTurn] {
        &self.turns
    }

    /// Iterates over the turns that end at `height` or later.
    pub fn list_turns_from(&self, height: u64) -> impl Iterator<Item = &VersionedTurn> {
        self.turns[self.turns.partition_point(|turn| turn.last_height < height)..].iter()
    }

    pub fn get_producer(&self, height: u64) -> Option<PublicKey> {
        self.find_turn(height).map(|turn| turn.producer)
    }

    pub fn get_last_height(&self) -> Option<u64> {
        self.turns.last().map(|turn| turn.last_height)
    }

    /// Returns the first heights from `height` on that have no producer, and precede a turn.
    pub fn find_gap(&self, mut height: u64) -> Option<RangeInclusive<u64>> {
        for turn in self.list_turns_from(height) {
            if turn.first_height > height {
                return Some(height..=turn.first_height - 1);
            }
            height = turn.last_height.checked_add(1)?;
        }
        None
    }

    pub fn find_turn(&self, height: u64) -> Option<&VersionedTurn> {
        self.list_turns_from(height).next().filter(|turn| turn.first_height <= height)
    }

    /// Returns this schedule with `update` applied, without the turns that end below
    /// `retained_height`.
    pub fn merge_update(
        &self,
        update: &ScheduleUpdate,
        retained_height: u64,
    ) -> Result<Self, ScheduleError> {
        let mut merged = self.merge_schedule(&update.list_versioned_turns().try_into()?)?;
        merged.remove_turns_below(retained_height);
        Ok(merged)
    }

    /// Returns the schedule in which each height has its highest version.
    pub fn merge_schedule(&self, added: &Self) -> Result<Self, ScheduleError> {
        if added.turns.is_empty() {
            return Ok(self.clone());
        }
        let mut boundaries: Vec<u64> = (self.turns.iter().chain(added.get_turns()))
            .flat_map(|turn| [Some(turn.first_height), turn.last_height.checked_add(1)])
            .flatten()
            .collect();
        boundaries.sort_unstable();
        boundaries.dedup();
        let mut turns = Vec::new();
        for (index, &first_height) in boundaries.iter().enumerate() {
            let last_height = boundaries.get(index + 1).map_or(u64::MAX, |next| next - 1);
            let (old, new) = (self.find_turn(first_height), added.find_turn(first_height));
            if let Some((old, new)) = old.zip(new)
                && old.version == new.version
                && old.producer != new.producer
            {
                return Err(ScheduleError::Conflict { version: new.version, height: first_height });
            }
            if let Some(turn) = old.into_iter().chain(new).max_by_key(|turn| turn.version) {
                append_turn(&mut turns, VersionedTurn { first_height, last_height, ..*turn })?;
            }
        }
        Ok(Self { turns: turns.into() })
    }

    /// Merges by halves, so that a view with one version for each turn takes no quadratic time.
    fn merge_schedules(schedules: &[Self]) -> Result<Self, ScheduleError> {
        match schedules {
            [] => Ok(Self::default()),
            [schedule] => Ok(schedule.clone()),
            _ => {
                let (first, second) = schedules.split_at(schedules.len() / 2);
                Self::merge_schedules(first)?.merge_schedule(&Self::merge_schedules(second)?)
            }
        }
    }

    /// Removes the turns that end below `height`.
    pub fn remove_turns_below(&mut self, height: u64) {
        Arc::make_mut(&mut self.turns).retain(|turn| turn.last_height >= height);
    }

    /// Removes the oldest turns for which `is_unused` holds, until `SCHEDULE_TURNS_MAX` are left.
    pub fn remove_excess_turns(
        &mut self,
        is_unused: impl Fn(&VersionedTurn) -> bool,
    ) -> Result<(), ScheduleError> {
        let excess_count = self.turns.len().saturating_sub(SCHEDULE_TURNS_MAX);
        let unused = Arc::make_mut(&mut self.turns).extract_if(.., |turn| is_unused(turn));
        unused.take(excess_count).for_each(drop);
        match self.turns.len() {
            ..=SCHEDULE_TURNS_MAX => Ok(()),
            turn_count => Err(ScheduleError::TooManyTurns { turn_count }),
        }
    }

    /// Lists the parts of this schedule that name another producer than `turn` at its heights.
    pub fn list_differing_turns(&self, turn: VersionedTurn) -> impl Iterator<Item = VersionedTurn> {
        (self.list_turns_from(turn.first_height))
            .take_while(move |own| own.first_height <= turn.last_height)
            .filter(move |own| own.producer != turn.producer)
            .map(move |own| VersionedTurn {
                first_height: own.first_height.max(turn.first_height),
                last_height: own.last_height.min(turn.last_height),
                ..*own
            })
    }

    /// Returns the parts of this schedule that override `added`: they have a higher version and
    /// another producer.
    pub fn list_overriding_turns(&self, added: &Self) -> Vec<VersionedTurn> {
        let list_overlaps = |turn: VersionedTurn| {
            self.list_differing_turns(turn).filter(move |own| own.version > turn.version)
        };
        added.turns.iter().copied().flat_map(list_overlaps).collect()
    }
}
