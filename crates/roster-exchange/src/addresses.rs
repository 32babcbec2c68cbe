//! The newest address announcement of each roster node.
//!
//! They are stored with the rosters. A node also learns all announcements from its peers, its own
//! too, and signs one with a higher sequence number if its own is outdated. No clock is involved.

use std::collections::BTreeMap;

use witness_commitment::{ChainId, DocumentKind, DocumentSignature, Hash, PublicKey, SecretKey};
use witness_peers::{
    AdvertisedAddress, Peers, StoredAddresses, StoredAnnouncement, is_valid_address,
};
use witness_primitives::{Timestamp, TokenBucket};
use witness_wire::{AddressAnnouncement, AddressChange};

use crate::RosterOffense;

/// Each write repeats the rosters, so after a burst of eight, changes are stored every 10 s.
const WRITE_INTERVAL_S: u64 = 10;

#[derive(Debug, Default)]
pub(crate) struct AddressBook {
    /// By revision, which is a local counter of insertions.
    announcements: BTreeMap<u64, AddressAnnouncement>,
    revisions: BTreeMap<PublicKey, u64>,
    last_revision: u64,
    advertised: Option<AdvertisedAddress>,
    has_unstored_changes: bool,
    write_budget: TokenBucket<{ 8 * WRITE_INTERVAL_S }, 1>,
}

/// Returns true if peers accept `change`. A stored roster may list an address that is not valid.
fn is_valid_change(change: &AddressChange) -> bool {
    change.listed_address.len() <= witness_peers::ADDRESS_LEN_MAX
        && is_valid_address(&change.address)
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
    /// Applies the stored announcements that are valid.
    pub fn load_addresses(peers: &mut Peers, chain_id: &ChainId) -> Self {
        let stored = peers.get_rosters().get_stored_addresses().cloned().unwrap_or_default();
        let mut book = Self { advertised: stored.advertised.clone(), ..Self::default() };
        for item in stored.announcements.iter().cloned() {
            let StoredAnnouncement { sequence_number, listed_address, address, signature } = item;
            let change = AddressChange { sequence_number, listed_address, address };
            // Peers supply a damaged one again.
            let _ = book.handle_announcement(
                peers,
                chain_id,
                AddressAnnouncement { change, signature },
            );
        }
        book
    }

    pub fn store_changes(&mut self, now: Timestamp, peers: &mut Peers) {
        if !(self.has_unstored_changes && self.write_budget.try_charge(now, WRITE_INTERVAL_S)) {
            return;
        }
        self.has_unstored_changes = false;
        let build_item = |AddressAnnouncement { change, signature }| {
            let AddressChange { sequence_number, listed_address, address } = change;
            StoredAnnouncement { sequence_number, listed_address, address, signature }
        };
        let announcements = self.announcements.values().cloned().map(build_item).collect();
        peers.store_addresses(StoredAddresses {
            announcements,
            advertised: self.advertised.clone(),
        });
    }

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
            || !is_valid_change(change)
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
        self.has_unstored_changes = true;
        if let Some(old) = self.revisions.insert(announcement.signature.signer, self.last_revision)
        {
            self.announcements.remove(&old);
        }
        self.announcements.insert(self.last_revision, announcement);
    }

    /// Signs an announcement if peers would dial this node at another address than
    /// `advertised_address`, or than its roster entry's if that is `None` or older than the entry.
    pub fn announce_own_address(
        &mut self,
        peers: &mut Peers,
        chain_id: &ChainId,
        key: &SecretKey,
        advertised_address: Option<&str>,
    ) {
        let identity = key.get_public_key();
        let Some(node) = peers.get_rosters().find_node(&identity) else { return };
        let known = self.find_announcement(&identity).map(|it| it.change.clone());
        let applied = known.as_ref().filter(|it| it.listed_address == node.address);
        let overrides_entry = |it: &&AdvertisedAddress| it.listed_addresses.contains(&node.address);
        let is_edited = self.advertised.as_ref().map(|it| &*it.address) != advertised_address;
        // After a lost disk, peers show that this node advertised the address for its present entry.
        let is_restored = self.advertised.as_ref().is_some_and(|advertised| {
            !overrides_entry(&advertised)
                && !advertised.replaced_addresses.contains(&node.address)
                && applied.is_some_and(|it| it.address == advertised.address)
        });
        let is_provisional = is_edited || self.is_provisional();
        let rosters = peers.get_rosters();
        let active_version = rosters.get_active().map(|roster| roster.version);
        let listed_addresses: Vec<_> = (rosters.iter_rosters())
            .filter(|roster| Some(roster.version) > active_version)
            .filter_map(|roster| roster.find_node(&identity))
            .chain([node])
            .map(|node| node.address.clone())
            .collect();
        if is_provisional || is_restored {
            let advertised = advertised_address.map(|address| AdvertisedAddress {
                address: address.to_owned(),
                listed_addresses,
                replaced_addresses: Vec::new(),
                is_provisional,
            });
            self.has_unstored_changes |= advertised != self.advertised;
            self.advertised = advertised;
        } else if let Some(advertised) = &mut self.advertised {
            let is_overridden = !advertised.listed_addresses.contains(&node.address);
            let is_replaced = |it: &mut String| is_overridden || !listed_addresses.contains(it);
            for address in advertised.listed_addresses.extract_if(.., is_replaced) {
                advertised.replaced_addresses.push(address);
                self.has_unstored_changes = true;
            }
        }
        let address = self
            .advertised
            .as_ref()
            .filter(overrides_entry)
            .map_or(&node.address, |it| &it.address);
        if applied.map_or(&node.address, |it| &it.address) != address {
            let change = AddressChange {
                sequence_number: known.map_or(0, |it| it.sequence_number.saturating_add(1)),
                listed_address: node.address.clone(),
                address: address.to_owned(),
            };
            if is_valid_change(&change) {
                let signature =
                    DocumentSignature::sign(DocumentKind::Address, chain_id, &change.encode(), key);
                self.insert_announcement(peers, AddressAnnouncement { change, signature });
            }
        }
    }

    /// Returns true if `advertised_address` also overrides the rosters that have yet to arrive.
    pub fn is_provisional(&self) -> bool {
        self.advertised.as_ref().is_some_and(|it| it.is_provisional)
    }

    /// Lets each further roster that changes this node's address override `advertised_address`.
    pub fn confirm_listed_addresses(&mut self) {
        self.advertised.iter_mut().for_each(|it| it.is_provisional = false);
        self.has_unstored_changes = true;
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
