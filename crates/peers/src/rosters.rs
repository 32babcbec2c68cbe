//! The previous, the active and the pending rosters, and the height at which each applies.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use witness_commitment::PublicKey;
use witness_primitives::{MIB, SECOND_US, Timestamp};

use crate::limits::{DEFAULT_DEADLINE_MS, PENDING_ROSTERS_MAX, WITNESS_MIB_MAX};
use crate::{Roster, RosterError, RosterNode};

/// A node without headers takes the lowest new witness of this period as the chain's height.
const HEIGHT_WINDOW_US: u64 = 10 * SECOND_US;
/// A node counts as one without headers once its validator has reported no new height for this long.
const REPORTED_HEIGHT_LIFETIME_US: u64 = 300 * SECOND_US;

/// Everything that decides which roster applies. It survives a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredRosters {
    /// By ascending version: at most one previous roster, the active one, and the pending ones.
    rosters: Vec<Arc<Roster>>,
    /// The rosters whose `effective_height` is at most this have taken effect.
    next_height: u64,
}

/// Reads the record of store format 1, which holds only the latest roster.
impl From<Arc<Roster>> for StoredRosters {
    fn from(roster: Arc<Roster>) -> Self {
        Self { rosters: vec![roster], next_height: 0 }
    }
}

impl StoredRosters {
    /// Returns the error that applying `roster`, which is valid, would cause.
    pub fn check_roster(&self, roster: &Arc<Roster>) -> Result<(), RosterError> {
        self.clone().insert_roster(roster.clone()).map(drop)
    }

    /// Returns the index of the newest roster whose `effective_height` is at most `height`.
    fn find_effective(&self, height: u64) -> Option<usize> {
        self.rosters.iter().rposition(|roster| roster.effective_height <= height)
    }

    /// Returns the roster that applies at `height`. The oldest one also covers all lower heights.
    fn get_roster_at(&self, height: u64) -> Option<&Arc<Roster>> {
        self.rosters.get(self.find_effective(height).unwrap_or(0))
    }

    /// Returns true if the rosters changed. One that a higher version supersedes is ignored, and a
    /// known one is replaced if it has new signatures.
    fn insert_roster(&mut self, roster: Arc<Roster>) -> Result<bool, RosterError> {
        let index = match self.rosters.binary_search_by_key(&roster.version, |it| it.version) {
            Ok(index) if self.rosters[index].get_hash() == roster.get_hash() => {
                let known = &mut self.rosters[index];
                let is_changed = !roster.signatures.iter().all(|it| known.signatures.contains(it));
                if is_changed {
                    *known = roster;
                }
                return Ok(is_changed);
            }
            Ok(_) => return Err(RosterError::Conflict(roster.version)),
            Err(index) => index,
        };
        let (older, newer) = self.rosters.split_at(index);
        let applies_from = roster.effective_height.max(self.next_height);
        // A roster that arrives after its successor still replaces an older previous one.
        let is_previous = index > 0 && applies_from == self.next_height;
        if !is_previous && newer.iter().any(|it| it.effective_height <= applies_from) {
            return Ok(false);
        }
        // A pending roster that the new one overtakes would never take effect.
        let active_index = self.find_effective(self.next_height).unwrap_or(0);
        let (started, pending) = older.split_at(index.min(active_index + 1));
        let pending = pending.iter().filter(|it| it.effective_height < roster.effective_height);
        let rosters: Vec<_> =
            started.iter().chain(pending).chain([&roster]).chain(newer).cloned().collect();
        let is_pending = |it: &&Arc<Roster>| it.effective_height > self.next_height;
        if rosters.iter().filter(is_pending).count() > PENDING_ROSTERS_MAX {
            return Err(RosterError::TooManyPending);
        }
        self.rosters = rosters;
        self.remove_expired();
        Ok(true)
    }

    /// Returns true if another roster took effect.
    fn advance_height(&mut self, next_height: u64) -> bool {
        let active_index = self.find_effective(self.next_height);
        self.next_height = self.next_height.max(next_height);
        let is_changed = self.find_effective(self.next_height) != active_index;
        self.remove_expired();
        is_changed
    }

    fn remove_expired(&mut self) {
        let active_index = self.find_effective(self.next_height).unwrap_or(0);
        self.rosters.drain(..active_index.saturating_sub(1));
    }
}

/// The admitted rosters. [`Peers`](crate::Peers) owns and updates them.
#[derive(Debug)]
pub struct Rosters {
    stored: StoredRosters,
    default_max_witness_bytes: u64,
    /// The start of the current period, and its lowest witness height.
    height_window: Option<(Timestamp, u64)>,
    height_reported_at: Option<Timestamp>,
}

impl Rosters {
    pub(crate) fn new(stored: StoredRosters, default_max_witness_bytes: u64) -> Self {
        Self { stored, default_max_witness_bytes, height_window: None, height_reported_at: None }
    }

    pub(crate) fn get_stored(&self) -> &StoredRosters {
        &self.stored
    }

    /// Returns true if the rosters changed.
    pub(crate) fn insert_roster(&mut self, roster: Arc<Roster>) -> Result<bool, RosterError> {
        self.stored.insert_roster(roster)
    }

    /// Returns true if another roster took effect.
    pub(crate) fn set_height(&mut self, now: Timestamp, height: u64) -> bool {
        let next_height = height.saturating_add(1);
        if next_height > self.stored.next_height {
            (self.height_reported_at, self.height_window) = (Some(now), None);
        }
        self.stored.advance_height(next_height)
    }

    /// Returns true if another roster took effect. The lowest height of a whole period counts, so
    /// that a signer of future heights cannot move it while the current producer publishes.
    pub(crate) fn record_witness_height(&mut self, now: Timestamp, height: u64) -> bool {
        if self.height_reported_at.is_some_and(|at| now < at + REPORTED_HEIGHT_LIFETIME_US) {
            return false;
        }
        let (started_at, lowest) = self.height_window.get_or_insert((now, height));
        *lowest = height.min(*lowest);
        if now < *started_at + HEIGHT_WINDOW_US {
            return false;
        }
        let next_height = lowest.saturating_add(1);
        self.height_window = Some((now, height));
        // An estimate starts only the next roster, so that a wrong one cannot start later ones.
        let mut heights = self.stored.rosters.iter().map(|roster| roster.effective_height);
        let pending_height = heights.find(|height| *height > self.stored.next_height);
        pending_height.is_some_and(|it| it <= next_height && self.stored.advance_height(it))
    }

    /// Returns the roster that applies to the next block.
    pub fn get_active(&self) -> Option<&Arc<Roster>> {
        self.stored.get_roster_at(self.stored.next_height)
    }

    /// Returns the roster with the highest version, which may be pending.
    pub fn get_latest(&self) -> Option<&Arc<Roster>> {
        self.stored.rosters.last()
    }

    /// Iterates over the admitted rosters by ascending version.
    pub fn iter_rosters(&self) -> impl DoubleEndedIterator<Item = &Arc<Roster>> {
        self.stored.rosters.iter()
    }

    /// Returns true if `version` is unknown, and is not older than all rosters that took effect.
    pub fn lacks_version(&self, version: u64) -> bool {
        let StoredRosters { rosters, next_height } = &self.stored;
        match rosters.binary_search_by_key(&version, |roster| roster.version) {
            Err(0) => self.stored.find_effective(*next_height).is_none(),
            result => result.is_err(),
        }
    }

    /// Returns the limit on `witness_len` for a block at `height`.
    pub fn get_max_witness_len(&self, height: u64) -> u64 {
        let limit_mib = self.stored.get_roster_at(height).and_then(|it| it.max_witness_mib);
        limit_mib.map_or(self.default_max_witness_bytes, |mib| mib.min(WITNESS_MIB_MAX) * MIB)
    }

    /// Returns the delivery deadline of the active roster, or the default without one.
    pub fn get_deadline_ms(&self) -> u32 {
        self.get_active().map_or(DEFAULT_DEADLINE_MS, |roster| roster.get_deadline_ms())
    }

    /// Returns the entry of `identity` in the active roster, or else in the newest that lists it.
    pub fn find_node(&self, identity: &PublicKey) -> Option<&RosterNode> {
        let mut rosters = self.get_active().into_iter().chain(self.iter_rosters().rev());
        rosters.find_map(|roster| roster.find_node(identity))
    }
}
