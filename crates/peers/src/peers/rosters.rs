//! Changes of the rosters and of the height, and their effect on admission.

use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_primitives::Timestamp;

use crate::*;

impl Peers {
    pub fn get_rosters(&self) -> &Rosters {
        &self.rosters
    }

    /// Returns true if this node has rosters and none lists it, so that roster nodes refuse it.
    pub fn is_omitted_from_rosters(&self) -> bool {
        self.rosters.get_latest().is_some() && self.rosters.find_node(&self.identity).is_none()
    }

    /// Applies a roster. One that a roster with a higher version supersedes is ignored.
    pub fn update_roster(&mut self, roster: Arc<Roster>) -> Result<(), RosterError> {
        roster.validate()?;
        if self.rosters.insert_roster(roster)? {
            self.apply_rosters();
        }
        Ok(())
    }

    /// Reports the height of a header, or the finalized height. A lower height is ignored.
    pub fn set_height(&mut self, now: Timestamp, height: u64) {
        if self.rosters.set_height(now, height) {
            self.apply_rosters();
        }
    }

    /// Reports the chain view's finality, which a rollback lowers. A node that a roster removes at or
    /// below `height` is not admitted.
    pub fn set_finalized_height(&mut self, height: Option<u64>) {
        let is_changed = self.rosters.set_finalized_height(height);
        if self.rosters.discard_estimated_finality(height) {
            self.apply_rosters();
        } else if is_changed {
            self.apply_roles();
        }
    }

    /// Reports a rollback to `height`, which makes the later rosters pending again.
    pub fn lower_height(&mut self, now: Timestamp, height: u64) {
        if self.rosters.lower_height(now, height) {
            self.apply_rosters();
        }
    }

    /// Stops admitting the result of [`Rosters::find_unconfirmed_previous`].
    pub fn remove_unconfirmed_previous(&mut self) {
        if self.rosters.remove_unconfirmed_previous() {
            self.apply_rosters();
        }
    }

    /// Applies the limits that a private node's peers report, until the next call.
    pub fn set_reported_limits(&mut self, limits: WitnessLimitMap) {
        if self.rosters.set_reported_limits(limits) {
            self.outputs.push_back(Output::RosterChanged);
        }
    }

    /// Raises the limit at each of [`Rosters::list_uncertain_heights`] to the value of its first
    /// height in `limits`, until the next call.
    pub fn set_inferred_limits(&mut self, limits: WitnessLimitMap) {
        if self.rosters.set_inferred_limits(limits) {
            self.outputs.push_back(Output::RosterChanged);
        }
    }

    /// Stores `witness_len_max` as the limit of an expired roster, if it raises the limit below the
    /// oldest roster.
    pub fn raise_expired_limit(&mut self, witness_len_max: u64) {
        if self.rosters.raise_expired_limit(witness_len_max) {
            self.outputs.push_back(Output::Persist(self.rosters.get_stored().clone()));
            self.outputs.push_back(Output::RosterChanged);
        }
    }

    /// Admits earlier witnesses up to `limit` too, until the next call.
    pub fn set_inferred_replaced_limit(&mut self, limit: Option<ReplacedLimit>) {
        if self.rosters.set_inferred_replaced_limit(limit) {
            self.outputs.push_back(Output::RosterChanged);
        }
    }

    /// Admits earlier witnesses up to `limit` too, and stores that.
    pub fn raise_replaced_limit(&mut self, limit: ReplacedLimit) {
        if self.rosters.raise_replaced_limit(limit) {
            self.outputs.push_back(Output::Persist(self.rosters.get_stored().clone()));
            self.outputs.push_back(Output::RosterChanged);
        }
    }

    pub fn store_addresses(&mut self, addresses: StoredAddresses) {
        if self.rosters.set_stored_addresses(addresses) {
            self.outputs.push_back(Output::Persist(self.rosters.get_stored().clone()));
        }
    }

    /// Reports the height of a new, live witness of a scheduled producer. A node without headers
    /// follows roster changes by these heights.
    pub fn record_witness_height(&mut self, now: Timestamp, witness: WitnessHeight) {
        if self.rosters.record_witness_height(now, witness) {
            self.apply_rosters();
        }
    }

    /// Reports the height of a witness that was published after all known rosters were issued. Above
    /// it, the limits that those rosters have lowered no longer apply.
    pub fn end_replaced_limit(&mut self, height: u64) {
        if self.rosters.end_replaced_limit(height) {
            self.apply_rosters();
        }
    }

    fn apply_rosters(&mut self) {
        self.outputs.push_back(Output::Persist(self.rosters.get_stored().clone()));
        self.apply_roles();
        self.outputs.push_back(Output::RosterChanged);
    }

    /// Removes the targets and closes the connections whose role has changed.
    fn apply_roles(&mut self) {
        let targets = self.dialer.iter_targets();
        for identity in targets.filter(|it| !self.may_dial(it)).collect::<Vec<_>>() {
            self.dialer.remove_target(&identity);
        }
        for peer in self.iter_peers().collect::<Vec<_>>() {
            match (self.get_role(peer), self.find_role(&self.get_identity(peer))) {
                (old, new) if old == new => {}
                (PeerRole::Observer, _) => self.close_connection(peer, CloseReason::Replaced),
                _ => self.close_connection(peer, CloseReason::NotAdmitted),
            }
        }
        let is_unlisted = |it: &PublicKey| {
            self.find_role(it) == PeerRole::Observer && self.find_identity(it).is_none()
        };
        for identity in self.accounts.iter_identities().filter(is_unlisted).collect::<Vec<_>>() {
            self.accounts.release_account(identity);
        }
    }

    pub(super) fn find_role(&self, identity: &PublicKey) -> PeerRole {
        self.admission.get_role(&self.rosters, identity)
    }
}
