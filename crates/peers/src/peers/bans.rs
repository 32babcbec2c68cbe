//! The identities that the operator has banned.
//!
//! A ban changes no role and no target. To the topology and to catch-up, the peer is one that is
//! down: a neighbor gets a substitute, and no quorum becomes smaller.

use std::collections::BTreeSet;

use witness_commitment::PublicKey;
use witness_primitives::Timestamp;

use crate::*;

impl Peers {
    /// Closes the connection of `identity`, and neither dials nor admits it until
    /// [`Self::unban_identity`]. The caller stores [`Self::get_bans`].
    pub fn ban_identity(&mut self, identity: PublicKey) -> Result<(), BanError> {
        if identity == self.identity {
            return Err(BanError::OwnIdentity);
        }
        if self.bans.len() >= BANS_MAX && !self.bans.contains(&identity) {
            return Err(BanError::TooManyBans);
        }
        self.bans.insert(identity);
        if let Some(peer) = self.find_identity(&identity) {
            self.close_connection(peer, CloseReason::BannedByOperator);
        }
        Ok(())
    }

    /// Ends the operator's ban. A temporary ban for offenses still runs to its end.
    pub fn unban_identity(&mut self, identity: &PublicKey) {
        if self.bans.remove(identity) {
            self.dialer.clear_attempts(identity);
        }
    }

    pub fn get_bans(&self) -> &BTreeSet<PublicKey> {
        &self.bans
    }

    /// Returns the end of the latest ban for offenses, or 0.
    pub(super) fn get_temporary_ban_end(&self, identity: &PublicKey) -> Timestamp {
        self.accounts.find_account(identity).map_or(0, |account| account.get_ban_end())
    }
}
