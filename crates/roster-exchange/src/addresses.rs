//! The newest address announcement of each roster node.
//!
//! Nothing here is stored. After a restart a node learns all announcements from its peers, its own
//! too, and signs one with a higher sequence number if its own is outdated. No clock is involved.

use std::collections::BTreeMap;

use witness_commitment::{ChainId, DocumentKind, DocumentSignature, Hash, PublicKey, SecretKey};
use witness_peers::{Peers, is_valid_address};
use witness_wire::{AddressAnnouncement, AddressChange};

use crate::RosterOffense;

#[derive(Debug, Default)]
pub(crate) struct AddressBook {
    /// By revision, which is a local counter of insertions.
    announcements: BTreeMap<u64, AddressAnnouncement>,
    revisions: BTreeMap<PublicKey, u64>,
    last_revision: u64,
}

/// Returns true if an admitted roster has the entry that the announcement changes.
fn is_listed(peers: &Peers, announcement: &AddressAnnouncement) -> bool {
    let rosters = peers.get_rosters().iter_rosters();
    let mut nodes = rosters.filter_map(|roster| roster.find_node(&announcement.signature.signer));
    nodes.any(|node| node.address == announcement.change.listed_address)
}

fn apply_announcement(peers: &mut Peers, announcement: &AddressAnnouncement) {
    let (identity, change) = (announcement.signature.signer, &announcement.change);
    let node = peers.get_rosters().find_node(&identity);
    let applies = node.is_some_and(|node| node.address == change.listed_address);
    peers.set_announced_address(identity, applies.then_some(change.address.as_str()));
}

impl AddressBook {
    fn find_announcement(&self, identity: &PublicKey) -> Option<&AddressAnnouncement> {
        self.announcements.get(self.revisions.get(identity)?)
    }

    /// Stores and applies an announcement from a peer, unless it is outdated or names no entry.
    pub fn handle_announcement(
        &mut self,
        peers: &mut Peers,
        chain_id: &ChainId,
        announcement: AddressAnnouncement,
    ) -> Result<(), RosterOffense> {
        let get_order = |it: &AddressAnnouncement| (it.change.sequence_number, it.signature);
        let AddressAnnouncement { change, signature } = &announcement;
        let known = self.find_announcement(&signature.signer);
        if known.is_some_and(|known| get_order(known) >= get_order(&announcement))
            || !is_listed(peers, &announcement)
            || !is_valid_address(&change.address)
        {
            return Ok(());
        }
        if !signature.is_valid(DocumentKind::Address, chain_id, &change.encode()) {
            return Err(RosterOffense::AddressSignature(signature.signer));
        }
        self.insert_announcement(peers, announcement);
        Ok(())
    }

    fn insert_announcement(&mut self, peers: &mut Peers, announcement: AddressAnnouncement) {
        apply_announcement(peers, &announcement);
        self.last_revision += 1;
        if let Some(old) = self.revisions.insert(announcement.signature.signer, self.last_revision)
        {
            self.announcements.remove(&old);
        }
        self.announcements.insert(self.last_revision, announcement);
    }

    /// Signs an announcement if peers would dial this node at another address than
    /// `advertised_address`, or than its roster entry's if that is `None`.
    pub fn announce_own_address(
        &mut self,
        peers: &mut Peers,
        chain_id: &ChainId,
        key: &SecretKey,
        advertised_address: Option<&str>,
    ) {
        let identity = key.get_public_key();
        let Some(node) = peers.get_rosters().find_node(&identity) else { return };
        let address = advertised_address.unwrap_or(&node.address);
        let known = self.find_announcement(&identity).map(|it| &it.change);
        let applied = known.filter(|it| it.listed_address == node.address);
        if applied.map_or(&node.address, |it| &it.address) != address {
            let change = AddressChange {
                sequence_number: known.map_or(0, |it| it.sequence_number.saturating_add(1)),
                listed_address: node.address.clone(),
                address: address.to_owned(),
            };
            let signature =
                DocumentSignature::sign(DocumentKind::Address, chain_id, &change.encode(), key);
            self.insert_announcement(peers, AddressAnnouncement { change, signature });
        }
    }

    /// Applies the announcements to changed rosters, and removes those that name no entry.
    pub fn apply_rosters(&mut self, peers: &mut Peers) {
        self.announcements.retain(|_, announcement| {
            apply_announcement(peers, announcement);
            is_listed(peers, announcement)
        });
        self.revisions.retain(|_, revision| self.announcements.contains_key(revision));
    }

    pub fn get_last_revision(&self) -> u64 {
        self.last_revision
    }

    /// Iterates over the announcements that were inserted after `revision`, with their revisions.
    pub fn iter_after(&self, revision: u64) -> impl Iterator<Item = (&u64, &AddressAnnouncement)> {
        self.announcements.range(revision + 1..)
    }

    /// Two nodes with equal digests have the same announcements.
    pub fn compute_digest(&self) -> Hash {
        let signatures = self.announcements.values().map(|it| it.signature.signature.0);
        Hash(
            signatures.fold([0; 32], |sum, it| std::array::from_fn(|index| sum[index] ^ it[index])),
        )
    }
}
