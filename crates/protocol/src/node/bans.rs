//! The operator's bans, and the names by which the operator refers to peers.

use std::collections::BTreeSet;

use witness_commitment::PublicKey;

use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Bans `identity`, or ends its ban. A repeated call changes nothing.
    pub fn set_banned(
        &mut self,
        now: Timestamp,
        identity: PublicKey,
        is_banned: bool,
    ) -> Result<(), BanError> {
        let was_banned = self.get_bans().contains(&identity);
        match is_banned {
            true => self.peers.ban_identity(identity)?,
            false => self.peers.unban_identity(&identity),
        }
        if was_banned != is_banned {
            self.actions.push_back(Action::Persist(Record::Bans(self.get_bans().clone())));
            self.route_outputs(now);
            if is_banned {
                self.store.remove_votes(identity);
            }
        }
        Ok(())
    }

    pub fn get_bans(&self) -> &BTreeSet<PublicKey> {
        self.peers.get_bans()
    }

    /// Lists the banned identities that catch-up counts, although they cannot reply.
    pub fn list_banned_voters(&self) -> Vec<PublicKey> {
        let mut voters = self.topology.list_neighbors(&self.config);
        voters.extend(self.topology.get_pending_neighbors());
        voters.extend(&self.config.private_peers);
        voters.intersection(self.get_bans()).copied().collect()
    }

    /// Takes the name from the newest roster that lists `identity`.
    pub fn get_label(&self, identity: PublicKey) -> PeerLabel {
        let mut rosters = self.peers.get_rosters().iter_rosters().rev();
        let entry = rosters.find_map(|roster| roster.find_node(&identity));
        PeerLabel { identity, name: entry.and_then(|entry| entry.name.clone()) }
    }
}
