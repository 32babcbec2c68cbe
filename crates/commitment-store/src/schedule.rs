//! Which producer may sign at each height.

mod reset;
mod segments;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use witness_commitment::PublicKey;

pub use self::reset::TurnSource;
use self::reset::{PeerReset, is_reset};
use self::segments::list_segments;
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
    /// The turns that a reset has revoked, with their former versions: disjoint and ascending. Until an
    /// update replaces one, it is also in `turns`, with version 0.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    reset_turns: Vec<VersionedTurn>,
    /// On a sentry, by the identity of each trusted peer that has reset turns.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    peer_resets: BTreeMap<PublicKey, PeerReset>,
}

impl Schedule {
    pub fn get_turns(&self) -> &[VersionedTurn] {
        &self.turns
    }

    pub fn get_reset_turns(&self) -> &[VersionedTurn] {
        &self.reset_turns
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

    pub(crate) fn merge_schedule(
        &self,
        added: &Self,
        retained_height: u64,
    ) -> Result<Self, ScheduleError> {
        let mut merged = Self {
            turns: Vec::new(),
            reset_turns: self.reset_turns.clone(),
            peer_resets: self.peer_resets.clone(),
        };
        for [old, new, reset] in list_segments([&self.turns, &added.turns, &self.reset_turns]) {
            if let (Some(old), Some(new)) = (old, new)
                && old.version == new.version
                && old.producer != new.producer
                && !is_reset(&old, reset)
            {
                let (version, height) = (new.version, new.first_height);
                return Err(ScheduleError::Conflict { version, height });
            }
            if let Some(turn) = old.into_iter().chain(new).max_by_key(|turn| turn.version) {
                merged.append_turn(turn)?;
            }
        }
        merged.turns.retain(|turn| turn.last_height >= retained_height);
        merged.reset_turns.retain(|turn| turn.last_height >= retained_height);
        merged.peer_resets.retain(|_, reset| reset.retain_heights(retained_height));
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
