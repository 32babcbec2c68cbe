//! The schedule after `finality reset`, whose versions may be those of an abandoned branch.
//!
//! A reset turn stays in force with version 0 until any update replaces it. Its former version orders
//! it among the reset turns of trusted peers, and identifies the copy that a sentry has.

use witness_commitment::PublicKey;

use super::Schedule;
use super::segments::combine_turns;
use crate::VersionedTurn;

/// Returns true if `turn` is in force only because no update has replaced `reset_turn`.
pub(super) fn is_reset(turn: &VersionedTurn, reset_turn: Option<VersionedTurn>) -> bool {
    turn.version == 0 && reset_turn.is_some_and(|it| it.producer == turn.producer)
}

/// Returns the turn with the higher version, or `first` if the versions are equal.
fn select_higher([first, second]: [Option<VersionedTurn>; 2]) -> Option<VersionedTurn> {
    second.into_iter().chain(first).max_by_key(|turn| turn.version)
}

fn clear_version(turn: VersionedTurn) -> VersionedTurn {
    VersionedTurn { version: 0, ..turn }
}

/// Returns a list that covers the heights from `first_height`, to split other lists there.
fn build_mask(first_height: Option<u64>) -> Vec<VersionedTurn> {
    let (last_height, producer) = (u64::MAX, PublicKey([0; 32]));
    Vec::from_iter(first_height.map(|first_height| VersionedTurn {
        first_height,
        last_height,
        producer,
        version: 0,
    }))
}

impl Schedule {
    /// Lets an update of any version replace the turns from `first_height`. The producers stay.
    /// Returns true if anything has changed.
    pub fn reset_versions(&mut self, first_height: u64) -> bool {
        self.reset_versions_up_to(first_height, u64::MAX)
    }

    /// Like [`Self::reset_versions`], but a turn with a version above `max_version` keeps it.
    pub(crate) fn reset_versions_up_to(&mut self, first_height: u64, max_version: u64) -> bool {
        let mask = build_mask(Some(first_height));
        let revoked =
            combine_turns([&self.turns, &self.reset_turns, &mask], |[turn, reset, mask]| {
                mask.and(turn).filter(|turn| turn.version <= max_version && !is_reset(turn, reset))
            });
        self.reset_turns = combine_turns([&revoked, &self.reset_turns], |[new, old]| new.or(old));
        self.turns = combine_turns([&revoked, &self.turns], |[revoked, turn]| {
            revoked.map(clear_version).or(turn)
        });
        !revoked.is_empty()
    }

    /// Returns this schedule after a trusted peer has revoked `revoked`. Where it has the same turn or
    /// a reset one, the highest reset turn applies, unless one of `sources` has a current turn.
    /// At or below `finalized_height`, only missing turns are added.
    pub(crate) fn merge_reset_turns<'a>(
        &self,
        revoked: &[VersionedTurn],
        sources: impl Iterator<Item = &'a TurnSource>,
        finalized_height: Option<u64>,
    ) -> Self {
        let mask = build_mask(finalized_height.map_or(Some(0), |height| height.checked_add(1)));
        let revoked = combine_turns([revoked, &self.turns, &mask], |[revoked, turn, mask]| {
            revoked.filter(|_| mask.is_some() || turn.is_none())
        });
        let reset_turns = combine_turns([&self.reset_turns, &revoked], select_higher);
        let remaining =
            combine_turns([&self.turns, &self.reset_turns, &revoked], |[turn, reset, revoked]| {
                turn.filter(|turn| Some(*turn) != revoked && !is_reset(turn, reset))
            });
        let current = sources.fold(remaining, |current, source| {
            combine_turns([&current, &source.turns, &mask], |[turn, added, mask]| {
                select_higher([turn, mask.and(added)])
            })
        });
        let turns = combine_turns([&current, &reset_turns], |[turn, reset]| {
            turn.or(reset.map(clear_version))
        });
        Self { turns, reset_turns }
    }
}

/// The turns that a sentry's validator or one connection of a trusted peer has sent. They apply again
/// when another peer revokes a turn that had overridden or repeated them.
#[derive(Debug, Default)]
pub struct TurnSource {
    /// Without the reset turns, and without those that were final at the last update.
    turns: Vec<VersionedTurn>,
    reset_turns: Vec<VersionedTurn>,
}

impl TurnSource {
    /// Records one update, and returns the parts of `turns` that are not reset turns. A peer sends
    /// all of its turns again after its `reset_turns`.
    pub fn record_update(
        &mut self,
        turns: &[VersionedTurn],
        reset_turns: &[VersionedTurn],
        finalized_height: Option<u64>,
    ) -> Vec<VersionedTurn> {
        if !reset_turns.is_empty()
            && let Ok(added) = Schedule::from_turns(reset_turns.to_vec())
        {
            self.reset_turns =
                combine_turns([&added.turns, &self.reset_turns], |[new, old]| new.or(old));
            self.turns.clear();
        }
        // The merge into the schedule reports an invalid list.
        let Ok(added) = Schedule::from_turns(turns.to_vec()) else { return turns.to_vec() };
        let current = combine_turns([&added.turns, &self.reset_turns], |[turn, reset]| {
            turn.filter(|turn| !is_reset(turn, reset))
        });
        self.turns = combine_turns([&current, &self.turns], select_higher);
        self.turns.retain(|turn| Some(turn.last_height) > finalized_height);
        current
    }
}
