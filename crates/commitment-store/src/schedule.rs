//! Which producer may sign at each height.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use witness_commitment::PublicKey;

use crate::VersionedTurn;
use crate::heights::Heights;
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

/// The merge of all updates: disjoint turns in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    turns: Vec<VersionedTurn>,
    /// Covers the turns to which a reset has given version 0. There, version 0 also replaces itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reset_heights: Option<RangeInclusive<u64>>,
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

    fn find_turn(&self, height: u64) -> Option<&VersionedTurn> {
        self.list_turns_from(height).next().filter(|turn| turn.first_height <= height)
    }

    /// Returns this schedule with `update` applied, without the turns that end below
    /// `retained_height`.
    pub fn merge_update(
        &self,
        update: &ScheduleUpdate,
        retained_height: u64,
    ) -> Result<Self, ScheduleError> {
        self.merge_schedule(&Self::from_turns(update.list_versioned_turns())?, retained_height)
    }

    /// Lets an update of any version replace the turns from `first_height`, because their versions
    /// may be those of an abandoned branch. The producers stay. Returns true if anything has changed.
    pub fn reset_versions(&mut self, first_height: u64) -> bool {
        self.reset_versions_up_to(first_height, u64::MAX)
    }

    /// Like [`Self::reset_versions`], but a turn with a version above `max_version` keeps it.
    pub(crate) fn reset_versions_up_to(&mut self, first_height: u64, max_version: u64) -> bool {
        let Some(last_height) = self.get_last_height().filter(|it| *it >= first_height) else {
            return false;
        };
        let lowest_height =
            self.reset_heights.as_ref().map_or(first_height, |it| first_height.min(*it.start()));
        let mut reset =
            Self { turns: Vec::new(), reset_heights: Some(lowest_height..=last_height) };
        for &turn in &self.turns {
            let lower_part = (turn.first_height < first_height).then(|| VersionedTurn {
                last_height: turn.last_height.min(first_height - 1),
                ..turn
            });
            let upper_part = (turn.last_height >= first_height).then(|| VersionedTurn {
                first_height: turn.first_height.max(first_height),
                version: if turn.version > max_version { turn.version } else { 0 },
                ..turn
            });
            for part in lower_part.into_iter().chain(upper_part) {
                reset.append_turn(part).expect("the turns are disjoint");
            }
        }
        std::mem::replace(self, reset) != *self
    }

    pub(crate) fn merge_schedule(
        &self,
        added: &Self,
        retained_height: u64,
    ) -> Result<Self, ScheduleError> {
        // Between two consecutive boundaries, neither schedule changes its turn.
        let mut boundaries: Vec<u64> = (self.turns.iter().chain(&added.turns))
            .flat_map(|turn| [Some(turn.first_height), turn.last_height.checked_add(1)])
            .flatten()
            .collect();
        boundaries.sort_unstable();
        boundaries.dedup();
        let mut merged = Self { turns: Vec::new(), reset_heights: self.reset_heights.clone() };
        for (index, &first_height) in boundaries.iter().enumerate() {
            let candidates = [self.find_turn(first_height), added.find_turn(first_height)];
            if let [Some(old), Some(new)] = candidates
                && old.version == new.version
                && old.producer != new.producer
                && !(old.version == 0
                    && self.reset_heights.as_ref().is_some_and(|it| it.contains(&first_height)))
            {
                return Err(ScheduleError::Conflict { version: new.version, height: first_height });
            }
            if let Some(turn) = candidates.into_iter().flatten().max_by_key(|turn| turn.version) {
                let last_height = boundaries.get(index + 1).map_or(u64::MAX, |next| next - 1);
                merged.append_turn(VersionedTurn { first_height, last_height, ..*turn })?;
            }
        }
        merged.turns.retain(|turn| turn.last_height >= retained_height);
        Ok(merged)
    }

    /// Removes the oldest turns for which `is_unused` holds, until `SCHEDULE_TURNS_MAX` are left.
    pub(crate) fn remove_excess_turns(
        &mut self,
        is_unused: impl Fn(&VersionedTurn) -> bool,
    ) -> Result<(), ScheduleError> {
        let excess_count = self.turns.len().saturating_sub(SCHEDULE_TURNS_MAX);
        self.turns.extract_if(.., |turn| is_unused(turn)).take(excess_count).for_each(drop);
        match self.turns.len() {
            ..=SCHEDULE_TURNS_MAX => Ok(()),
            turn_count => Err(ScheduleError::TooManyTurns { turn_count }),
        }
    }

    pub(crate) fn from_turns(mut turns: Vec<VersionedTurn>) -> Result<Self, ScheduleError> {
        turns.sort_by_key(|turn| turn.first_height);
        let mut schedule = Self::default();
        for turn @ VersionedTurn { first_height, last_height, .. } in turns {
            if first_height > last_height {
                return Err(ScheduleError::EmptyTurn { first_height, last_height });
            }
            schedule.append_turn(turn)?;
        }
        Ok(schedule)
    }

    /// Appends a turn that starts no earlier than the last one, joining the two if they are equal.
    fn append_turn(&mut self, turn: VersionedTurn) -> Result<(), ScheduleError> {
        match self.turns.last_mut() {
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
            _ => self.turns.push(turn),
        }
        Ok(())
    }

    /// Returns the parts of this schedule that override `added`: they have a higher version and
    /// another producer.
    pub(crate) fn list_overriding_turns(&self, added: Self) -> Vec<VersionedTurn> {
        let list_overlaps = |new: VersionedTurn| {
            (self.list_turns_from(new.first_height))
                .take_while(move |turn| turn.first_height <= new.last_height)
                .filter(move |turn| turn.version > new.version && turn.producer != new.producer)
                .map(move |turn| VersionedTurn {
                    first_height: turn.first_height.max(new.first_height),
                    last_height: turn.last_height.min(new.last_height),
                    ..*turn
                })
        };
        added.turns.into_iter().flat_map(list_overlaps).collect()
    }

    /// Returns the smallest range that holds every height whose producer differs from `previous`.
    pub(crate) fn find_changed_heights(&self, previous: &Self) -> Option<Heights> {
        let mut changed = self.turns.iter().filter(|turn| {
            !previous.find_turn(turn.first_height).is_some_and(|old| {
                old.producer == turn.producer && old.last_height >= turn.last_height
            })
        });
        let first = changed.next()?;
        Some(Heights::new(first.first_height, changed.next_back().unwrap_or(first).last_height))
    }
}
