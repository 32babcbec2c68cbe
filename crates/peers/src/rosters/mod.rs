//! The previous, the active and the pending rosters, and the height at which each applies.

mod height_estimate;
mod witness_limits;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use witness_commitment::PublicKey;
use witness_primitives::{SECOND_US, Timestamp};

use self::height_estimate::HeightEstimate;
pub use self::height_estimate::WitnessHeight;
use crate::limits::PENDING_ROSTERS_MAX;
use crate::{Roster, RosterError, RosterNode, StoredAddresses};

/// A node counts as one without headers once its validator has reported no new height for this long.
const REPORTED_HEIGHT_LIFETIME_US: u64 = 300 * SECOND_US;

/// The limit on `witness_len` from each height on. Height 0 has an entry.
pub type WitnessLimitMap = BTreeMap<u64, u64>;

/// Returns true if `newer` cancels `older`, provided that it comes before `older` takes effect. A
/// roster without an `effective_height` takes effect at once, so nothing cancels it.
fn may_cancel(newer: &Roster, older: &Roster) -> bool {
    older.effective_height >= newer.effective_height.max(1)
}

/// Returns true if the two rosters alone show that `older` was in effect until `newer`.
fn is_predecessor(older: &Roster, newer: &Roster) -> bool {
    newer.version - older.version == 1 && !may_cancel(newer, older)
}

/// A limit that a roster has lowered. The chain may have passed the roster's `effective_height`
/// before the roster was issued, so the blocks until then may have larger witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplacedLimit {
    pub witness_len_max: u64,
    /// The height of the first live witness after the roster arrived. `None` until there is one.
    pub last_height: Option<u64>,
}

/// What a node without headers takes as the finalized height, for admission only.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct EstimatedFinality {
    height: u64,
    /// The chain view's finality at the time. Another one discards the estimate, and so corrects a wrong one.
    reported_height: Option<u64>,
}

/// Everything that decides which roster applies. It survives a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredRosters {
    /// By ascending version: at most one previous roster, the active one, and the pending ones.
    rosters: Vec<Arc<Roster>>,
    /// The rosters whose `effective_height` is at most this have taken effect.
    next_height: u64,
    /// The highest version that has expired. Neither it nor a lower one is admitted again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expired_version: Option<u64>,
    /// The highest `max_witness_mib` of the expired rosters, including those that only peers had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expired_witness_mib: Option<u64>,
    /// A roster file that was older than all stored rosters, and may have expired long ago. It
    /// applies until the next one does, and does not become the previous roster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    provisional_version: Option<u64>,
    /// The highest version that was active before a rollback.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rolled_back_version: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    estimated_finality: Option<EstimatedFinality>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replaced_limit: Option<ReplacedLimit>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    addresses: Option<Arc<StoredAddresses>>,
}

/// Reads the record of store format 1, which holds only the latest roster.
impl From<Arc<Roster>> for StoredRosters {
    fn from(roster: Arc<Roster>) -> Self {
        Self { rosters: vec![roster], ..Self::default() }
    }
}

impl StoredRosters {
    /// Returns the error that applying `roster`, which is valid, would cause.
    pub fn check_roster(&self, roster: &Arc<Roster>) -> Result<(), RosterError> {
        self.clone().insert_roster(roster.clone()).map(drop)
    }

    /// Returns true if a higher version is stored, and `roster` is stored too or can never apply.
    /// Its signatures then do not matter, and may be those of former authorities.
    pub fn is_outdated(&self, roster: &Arc<Roster>) -> bool {
        self.get_latest().is_some_and(|latest| roster.version < latest.version)
            && (self.rosters.iter().any(|it| it.get_hash() == roster.get_hash())
                || self.clone().insert_roster(roster.clone()) == Ok(false))
    }

    /// Returns the roster with the highest version.
    pub fn get_latest(&self) -> Option<&Arc<Roster>> {
        self.rosters.last()
    }

    pub fn get_active(&self) -> Option<&Arc<Roster>> {
        self.get_roster_at(self.next_height)
    }

    pub fn has_taken_effect(&self, roster: &Roster) -> bool {
        roster.effective_height <= self.next_height
    }

    pub fn get_addresses(&self) -> Option<&StoredAddresses> {
        self.addresses.as_deref()
    }

    /// Takes `height` as the chain's last after a rollback. Returns true if the known one was higher.
    pub fn lower_height(&mut self, height: u64) -> bool {
        let next_height = height.saturating_add(1);
        let estimate = self.estimated_finality.as_mut().filter(|it| it.height > height);
        let is_estimate_lowered = estimate.map(|it| it.height = height).is_some();
        if next_height >= self.next_height {
            return is_estimate_lowered;
        }
        let active_version = self.get_roster_at(self.next_height).map(|roster| roster.version);
        self.rolled_back_version = self.rolled_back_version.max(active_version);
        self.next_height = next_height;
        true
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
        if self.get_latest().is_some_and(|it| it.is_follower_group() != roster.is_follower_group())
        {
            return Err(RosterError::OtherNetwork(roster.version));
        }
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
        // A roster that arrives after its successor still replaces an older previous one, if it
        // certainly took effect.
        let is_previous = index > 0
            && applies_from == self.next_height
            && !newer.iter().any(|it| may_cancel(it, &roster));
        if Some(roster.version) <= self.expired_version
            || (!is_previous && newer.iter().any(|it| it.effective_height <= applies_from))
        {
            return Ok(false);
        }
        // A pending roster that the new one overtakes would never take effect.
        let started_count = self.find_effective(self.next_height).map_or(0, |index| index + 1);
        let (started, pending) = older.split_at(index.min(started_count));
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
        let is_provisional = |it: &Arc<Roster>| Some(it.version) <= self.provisional_version;
        let has_previous =
            self.rosters[..active_index].last().is_some_and(|it| !is_provisional(it));
        self.remove_oldest(active_index - usize::from(has_previous));
    }

    fn remove_oldest(&mut self, count: usize) {
        for roster in self.rosters.drain(..count) {
            self.expired_version = Some(roster.version);
            self.expired_witness_mib = self.expired_witness_mib.max(roster.max_witness_mib);
        }
    }
}

/// The stored rosters. [`Peers`](crate::Peers) owns and updates them.
#[derive(Debug)]
pub struct Rosters {
    stored: StoredRosters,
    default_max_witness_bytes: u64,
    height_estimate: HeightEstimate,
    height_reported_at: Option<Timestamp>,
    finalized_height: Option<u64>,
    /// What a private node's peers report. Unless it is empty, it replaces the rosters' limits.
    reported_limits: WitnessLimitMap,
    /// What chosen peers report, by the first height of each of `list_uncertain_heights`.
    inferred_limits: WitnessLimitMap,
    /// What peers report of a roster that this node may never have had.
    inferred_replaced_limit: Option<ReplacedLimit>,
}

impl Rosters {
    pub(crate) fn new(stored: StoredRosters, default_max_witness_bytes: u64) -> Self {
        Self {
            stored,
            default_max_witness_bytes,
            height_estimate: HeightEstimate::default(),
            height_reported_at: None,
            finalized_height: None,
            reported_limits: WitnessLimitMap::new(),
            inferred_limits: WitnessLimitMap::new(),
            inferred_replaced_limit: None,
        }
    }

    pub fn get_stored(&self) -> &StoredRosters {
        &self.stored
    }

    pub fn get_stored_addresses(&self) -> Option<&Arc<StoredAddresses>> {
        self.stored.addresses.as_ref()
    }

    /// Returns true if `addresses` differ from the stored ones.
    pub(crate) fn set_stored_addresses(&mut self, addresses: StoredAddresses) -> bool {
        let addresses = (addresses != StoredAddresses::default()).then(|| Arc::new(addresses));
        std::mem::replace(&mut self.stored.addresses, addresses) != self.stored.addresses
    }

    /// Returns the previous roster if it may have been cancelled, or replaced by a version that this
    /// node lacks.
    pub fn find_unconfirmed_previous(&self) -> Option<&Arc<Roster>> {
        let [previous, active, ..] = &self.stored.rosters[..] else { return None };
        let has_started = active.effective_height <= self.stored.next_height;
        (has_started && !is_predecessor(previous, active)).then_some(previous)
    }

    /// Returns true if there was such a roster.
    pub(crate) fn remove_unconfirmed_previous(&mut self) -> bool {
        let is_found = self.find_unconfirmed_previous().is_some();
        self.stored.remove_oldest(usize::from(is_found));
        is_found
    }

    /// Returns true if the rosters changed.
    pub(crate) fn insert_roster(&mut self, roster: Arc<Roster>) -> Result<bool, RosterError> {
        // Nothing precedes a first roster with version 1.
        let has_predecessor = roster.version > 1 || self.get_latest().is_some();
        let (mut previous_limits, height) = (self.list_own_limits(), roster.effective_height);
        previous_limits.insert(height, self.get_own_limit(height));
        let is_changed = self.stored.insert_roster(roster)?;
        let lowered_limit = (previous_limits.range(height..))
            .filter(|(height, limit)| self.get_own_limit(**height) < **limit)
            .map(|(_, limit)| *limit)
            .max();
        if let Some(limit) = lowered_limit.filter(|_| has_predecessor) {
            let earlier_limit = self.stored.replaced_limit.map_or(0, |it| it.witness_len_max);
            let witness_len_max = limit.max(earlier_limit);
            self.stored.replaced_limit = Some(ReplacedLimit { witness_len_max, last_height: None });
        }
        Ok(is_changed)
    }

    /// Inserts the roster of the configuration. Returns true if the rosters changed.
    pub(crate) fn insert_roster_file(&mut self, roster: Arc<Roster>) -> bool {
        let version = roster.version;
        let is_provisional = (self.stored.rosters.first())
            .is_some_and(|oldest| version < oldest.version && !is_predecessor(&roster, oldest));
        let is_changed = self.insert_roster(roster) == Ok(true);
        if is_changed && is_provisional {
            self.stored.provisional_version = self.stored.provisional_version.max(Some(version));
        }
        is_changed
    }

    /// Returns true if another roster took effect.
    pub(crate) fn set_height(&mut self, now: Timestamp, height: u64) -> bool {
        let next_height = height.saturating_add(1);
        if next_height > self.stored.next_height {
            (self.height_reported_at, self.height_estimate) =
                (Some(now), HeightEstimate::default());
        }
        self.stored.advance_height(next_height)
    }

    /// Returns true if that changes which rosters admit their nodes.
    pub(crate) fn set_finalized_height(&mut self, height: Option<u64>) -> bool {
        let previous_count = self.list_admitting().len();
        if std::mem::replace(&mut self.finalized_height, height) != height {
            self.height_estimate = HeightEstimate::default();
        }
        self.list_admitting().len() != previous_count
    }

    /// Returns true if there was an estimate from before the finalized height became `height`.
    pub(crate) fn discard_estimated_finality(&mut self, height: Option<u64>) -> bool {
        self.stored.estimated_finality.take_if(|it| it.reported_height != height).is_some()
    }

    fn get_estimated_final_height(&self) -> Option<u64> {
        self.stored.estimated_finality.map(|it| it.height)
    }

    /// Lists the rosters from the one that applies at the finalized height. An earlier one stays
    /// stored, because a rollback makes it apply again.
    fn list_admitting(&self) -> &[Arc<Roster>] {
        let height = self.finalized_height.max(self.get_estimated_final_height());
        let index = height.and_then(|height| self.stored.find_effective(height));
        &self.stored.rosters[index.unwrap_or(0)..]
    }

    /// Returns true if a roster lists `identity`, and no removal of it is final.
    pub fn is_admitted(&self, identity: &PublicKey) -> bool {
        self.list_admitting().iter().any(|roster| roster.find_node(identity).is_some())
    }

    /// See [`StoredRosters::lower_height`].
    pub(crate) fn lower_height(&mut self, now: Timestamp, height: u64) -> bool {
        // Witnesses of the abandoned branch must not yield an estimate.
        self.height_reported_at = Some(now);
        self.height_estimate = HeightEstimate::default();
        self.stored.lower_height(height)
    }

    /// Returns true if another roster took effect, or one stopped admitting its nodes.
    pub(crate) fn record_witness_height(&mut self, now: Timestamp, witness: WitnessHeight) -> bool {
        if self.height_reported_at.is_some_and(|at| now < at + REPORTED_HEIGHT_LIFETIME_US) {
            return false;
        }
        let Some(height) = self.height_estimate.record_witness(now, witness) else { return false };
        let next_height = height.saturating_add(1);
        // An estimate starts only the next roster, so that a wrong one cannot start later ones.
        let mut heights = self.stored.rosters.iter().map(|roster| roster.effective_height);
        let pending_height = heights.find(|height| *height > self.stored.next_height);
        let has_advanced =
            pending_height.is_some_and(|it| it <= next_height && self.stored.advance_height(it));
        // No validator reports a finality to this node, so a removal would otherwise never be final.
        let previous_count = self.list_admitting().len();
        let height =
            height.min(self.stored.next_height).max(self.get_estimated_final_height().unwrap_or(0));
        self.stored.estimated_finality =
            Some(EstimatedFinality { height, reported_height: self.finalized_height });
        has_advanced || self.list_admitting().len() != previous_count
    }

    /// Returns the roster that applies to the next block.
    pub fn get_active(&self) -> Option<&Arc<Roster>> {
        self.stored.get_active()
    }

    /// Returns the roster that determines neighbors and addresses: the active one, or a newer one
    /// that was active before a rollback. A rollback restarts no removed node and moves no host.
    pub fn get_deployed(&self) -> Option<&Arc<Roster>> {
        let version_min = self.stored.rolled_back_version.max(Some(self.get_active()?.version));
        self.iter_rosters().find(|roster| Some(roster.version) >= version_min)
    }

    /// Returns the roster with the highest version, which may be pending.
    pub fn get_latest(&self) -> Option<&Arc<Roster>> {
        self.stored.get_latest()
    }

    /// Returns the height from which `identity` is no member, or `None` if there is no roster or the
    /// latest one lists it. It is 0 for a past removal that an unknown roster may have made.
    pub fn find_removal_height(&self, identity: &PublicKey) -> Option<u64> {
        let StoredRosters { rosters, next_height, .. } = &self.stored;
        let Some(index) = rosters.iter().rposition(|it| it.find_node(identity).is_some()) else {
            return rosters.last().map(|_| 0);
        };
        let next = rosters.get(index + 1)?;
        let is_height_known =
            next.effective_height > *next_height || is_predecessor(&rosters[index], next);
        Some(if is_height_known { next.effective_height } else { 0 })
    }

    pub fn is_active_or_pending(&self, version: u64) -> bool {
        self.get_active().is_none_or(|active| active.version <= version)
            && self.stored.rosters.iter().any(|roster| roster.version == version)
    }

    /// Iterates over the stored rosters by ascending version.
    pub fn iter_rosters(&self) -> impl DoubleEndedIterator<Item = &Arc<Roster>> {
        self.stored.rosters.iter()
    }

    /// Returns true if `version` is unknown, and is not older than all rosters that took effect.
    pub fn lacks_version(&self, version: u64) -> bool {
        let StoredRosters { rosters, next_height, .. } = &self.stored;
        match rosters.binary_search_by_key(&version, |roster| roster.version) {
            Err(0) => self.stored.find_effective(*next_height).is_none(),
            result => result.is_err(),
        }
    }

    /// Returns the entry of `identity` in the deployed roster, or else in the newest that lists it.
    pub fn find_node(&self, identity: &PublicKey) -> Option<&RosterNode> {
        let mut rosters = self.get_deployed().into_iter().chain(self.iter_rosters().rev());
        rosters.find_map(|roster| roster.find_node(identity))
    }
}
