//! The targets, their addresses, and their dials.

use witness_commitment::PublicKey;
use witness_primitives::Timestamp;

use crate::connection::Liveness;
use crate::*;

impl Peers {
    /// Keeps this node connected to a roster node, until `remove_target`. Its connection is never
    /// evicted. A private node, which has configured peers and is in no roster, has no such targets.
    pub fn add_target(&mut self, now: Timestamp, identity: PublicKey) {
        if self.may_dial(&identity) {
            let connection = self.find_open(&identity);
            let is_connected = connection.is_some_and(|it| it.get_liveness() != Liveness::Broken);
            self.dialer.add_target(identity, false, is_connected);
            self.dial_target(now, identity);
        }
    }

    /// Stops dialing a roster node. Its connection stays open until `release_connection`.
    pub fn remove_target(&mut self, identity: &PublicKey) {
        self.dialer.remove_target(identity);
    }

    pub fn is_target(&self, identity: &PublicKey) -> bool {
        self.dialer.is_target(identity)
    }

    pub fn count_targets(&self) -> usize {
        self.dialer.iter_targets().count()
    }

    pub fn handle_dial_failure(&mut self, now: Timestamp, identity: PublicKey) {
        self.dialer.finish_dial(now, &identity);
        self.dialer.clear_stalls(&identity);
        let connection = self.find_open(&identity);
        if connection.is_none_or(|it| it.get_liveness() == Liveness::Broken) {
            self.report_unreachable(identity);
        }
    }

    pub(super) fn report_unreachable(&mut self, identity: PublicKey) {
        self.dialer.record_failure(&identity);
        if self.dialer.is_target(&identity) {
            self.outputs.push_back(Output::TargetUnreachable(identity));
        }
    }

    pub(super) fn may_dial(&self, identity: &PublicKey) -> bool {
        *identity != self.identity
            && self.find_role(identity) == PeerRole::Roster
            && !(self.is_omitted_from_rosters() && self.has_configured_peers())
    }

    pub fn count_configured_peers(&self) -> usize {
        self.admission.iter_configured().count()
    }

    pub fn has_configured_peers(&self) -> bool {
        self.admission.iter_configured().next().is_some()
    }

    /// Dials a roster node at `address` from now on, or with `None` at its entry's address.
    pub fn set_announced_address(&mut self, identity: PublicKey, address: Option<&str>) {
        let previous = match address {
            Some(address) => self.announced_addresses.insert(identity, address.to_owned()),
            None => self.announced_addresses.remove(&identity),
        };
        if previous.as_deref() != address {
            self.dialer.clear_attempts(&identity);
        }
    }

    /// Returns the address at which this node would dial `identity`.
    pub fn find_address(&self, identity: &PublicKey) -> Option<&str> {
        (self.admission.find_configured_address(identity))
            .or_else(|| self.announced_addresses.get(identity).map(String::as_str))
            .or_else(|| Some(&self.rosters.find_node(identity)?.address))
    }

    pub(super) fn dial_targets(&mut self, now: Timestamp) {
        for identity in self.dialer.list_unconnected() {
            self.dial_target(now, identity);
        }
    }

    pub(super) fn dial_target(&mut self, now: Timestamp, identity: PublicKey) {
        if now < self.get_temporary_ban_end(&identity) || !self.dialer.try_start_dial(now, identity)
        {
            return;
        }
        if self.bans.contains(&identity) {
            self.handle_dial_failure(now, identity);
        } else {
            let address = self.find_address(&identity).expect("every target has an address");
            let uses_small_segments = self.dialer.needs_small_segments(&identity);
            self.outputs.push_back(Output::Dial {
                identity,
                address: address.to_owned(),
                uses_small_segments,
            });
        }
    }
}
