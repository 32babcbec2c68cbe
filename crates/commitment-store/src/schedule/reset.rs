//! The schedule after `finality reset`, whose versions may be those of an abandoned branch.
//!
//! A reset turn stays in force with version 0 until any update replaces it. Its former version orders
//! it among the reset turns of trusted peers, and identifies the copy that a sentry has.

use serde::{Deserialize, Serialize};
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

/// What a sentry needs of a trusted peer's reset after that peer has disconnected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PeerReset {
    reset_turns: Vec<VersionedTurn>,
    /// The `reset_turns` that the new branch has repeated. Another peer's copy does not revoke them.
    repeated_turns: Vec<VersionedTurn>,
}

impl PeerReset {
    /// Removes the turns that end below `first_height`. Returns true if any are left.
    pub fn retain_heights(&mut self, first_height: u64) -> bool {
        self.reset_turns.retain(|turn| turn.last_height >= first_height);
        self.repeated_turns.retain(|turn| turn.last_height >= first_height);
        !self.reset_turns.is_empty()
    }
}

impl Schedule {
    /// Lets an update of any version replace the turns from `first_height`. The producers stay.
    /// Returns true if anything has changed.
    pub fn reset_versions(&mut self, first_height: u64) -> bool {
        let had_repeats = self.peer_resets.values().any(|reset| !reset.repeated_turns.is_empty());
        self.peer_resets.values_mut().for_each(|reset| reset.repeated_turns.clear());
        self.reset_versions_up_to(first_height, u64::MAX) || had_repeats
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

    /// Returns this schedule with the turns that the trusted peer `identity` has repeated since its
    /// reset, or `None` if they are unchanged.
    pub(crate) fn record_repeated_turns(
        &self,
        identity: PublicKey,
        source: &TurnSource,
    ) -> Option<Self> {
        let repeated_turns =
            combine_turns([&source.turns, &source.reset_turns], |[turn, reset]| {
                turn.filter(|turn| Some(*turn) == reset)
            });
        let previous = self.peer_resets.get(&identity).map_or(&[][..], |it| &it.repeated_turns);
        (repeated_turns != previous).then(|| {
            let mut schedule = self.clone();
            schedule.peer_resets.entry(identity).or_default().repeated_turns = repeated_turns;
            schedule
        })
    }

    /// Returns this schedule after the trusted peer `identity` has revoked `revoked`. Where it has the same turn or
    /// a reset one, the highest reset turn applies, unless one of `sources` has a current turn.
    /// At or below `finalized_height`, only missing turns are added.
    pub(crate) fn merge_reset_turns<'a>(
        &self,
        identity: PublicKey,
        revoked: &[VersionedTurn],
        sources: impl Iterator<Item = &'a TurnSource>,
        finalized_height: Option<u64>,
    ) -> Self {
        let mask = build_mask(finalized_height.map_or(Some(0), |height| height.checked_add(1)));
        let mut peer_resets = self.peer_resets.clone();
        let previous = &mut peer_resets.entry(identity).or_default().reset_turns;
        // A reset turn that the peer has replaced belongs to an earlier rollback.
        let retained = combine_turns([&self.reset_turns, previous, revoked], |[own, old, new]| {
            own.filter(|_| own != old || new.is_none())
        });
        *previous = combine_turns([revoked, previous], |[new, old]| new.or(old));
        let revoked = combine_turns([revoked, &self.turns, &mask], |[revoked, turn, mask]| {
            revoked.filter(|_| mask.is_some() || turn.is_none())
        });
        let reset_turns =
            combine_turns([&retained, &revoked, &self.reset_turns], |[retained, revoked, own]| {
                select_higher([retained, revoked]).or(own)
            });
        let remaining =
            combine_turns([&self.turns, &self.reset_turns, &revoked], |[turn, reset, revoked]| {
                turn.filter(|turn| Some(*turn) != revoked && !is_reset(turn, reset))
            });
        let repeated = self.peer_resets.values().map(|reset| &reset.repeated_turns);
        let add_turns = |current: Vec<_>, turns: &Vec<_>| {
            combine_turns([&current, turns, &mask], |[turn, added, mask]| {
                select_higher([turn, mask.and(added)])
            })
        };
        let current = sources.map(|source| &source.turns).fold(remaining, add_turns);
        let current = repeated.fold(current, add_turns);
        let turns = combine_turns([&current, &reset_turns], |[turn, reset]| {
            turn.or(reset.map(clear_version))
        });
        Self { turns, reset_turns, peer_resets }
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
