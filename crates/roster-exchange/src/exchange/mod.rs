//! The state of the exchange with each peer.

mod limit_reports;
mod offers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use witness_commitment::{ChainId, PublicKey, SecretKey};
use witness_peers::{PeerRole, Peers, ROSTER_SIGNATURES_MAX, WitnessLimitMap};
use witness_primitives::{FrameClass, PeerKey, PeerMap, Timestamp};
use witness_wire::{AddressAnnouncement, RosterMessage, RosterOffer, RosterStatus};

use crate::Authorities;
use crate::addresses::AddressBook;
use crate::authorities::build_offer;
use crate::download::Download;
use crate::limits::{OFFERS_MAX, get_status_len};
use crate::neighbor::Neighbor;
use crate::upload::Uploads;
use crate::witness_limits::decode_limits;

#[derive(Clone, Debug, Default)]
pub struct ExchangeConfig {
    pub authorities: Authorities,
    /// Signs this node's address. Without it, the node announces none.
    pub identity_key: Option<SecretKey>,
    /// Where peers are to dial this node. `None`: at the address in its roster entry.
    pub advertised_address: Option<String>,
    /// The node has configured peers and no listener. It dials only those, whatever a roster says
    /// of it, and takes the witness limits from them.
    pub is_private: bool,
}

/// A frame that no honest node sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterOffense {
    #[error("a roster page has the wrong length {0}")]
    PageLength(usize),
    #[error("the content of roster version {0} does not match its signed hash")]
    ContentMismatch(u64),
    #[error("the address announcement of {0} has an invalid signature")]
    AddressSignature(PublicKey),
}

/// How the latest rosters that peers report compare with this node's. Observers are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RosterAgreement {
    /// Peers that have reported a roster.
    pub peer_count: usize,
    pub newer_count: usize,
    /// Peers with this node's version and another hash.
    pub conflicting_count: usize,
}

/// Call [`handle_timeout`](Self::handle_timeout) every 50 ms. After any call, drain
/// [`poll_message`](Self::poll_message) and the outputs of [`Peers`].
#[derive(Debug)]
pub struct RosterExchange {
    chain_id: ChainId,
    config: ExchangeConfig,
    neighbors: PeerMap<Neighbor>,
    addresses: AddressBook,
    download: Option<Download>,
    /// The downloads that have ended without a roster since the last `handle_timeout`.
    failed_downloads: Vec<Download>,
    /// When each identity with a recent failed download may be asked again.
    retry_times: BTreeMap<PublicKey, Timestamp>,
    /// The rosters that got `TooManyPending`. They are fetched again after the next roster change.
    deferred_versions: BTreeSet<u64>,
    uploads: Uploads,
    /// The authentic rosters that were downloaded. One that did not apply is not fetched again.
    downloaded_versions: BTreeSet<u64>,
    /// The last witness limits of each configured peer of a private node, connected or not.
    last_reports: BTreeMap<PublicKey, WitnessLimitMap>,
    /// The highest limit above its own that a private node takes from one of several peers.
    unconfirmed_len_max: u64,
    /// The node that this node dials to learn a roster that lists it, and since when.
    bootstrap_target: Option<(PublicKey, Timestamp)>,
    messages: VecDeque<(PeerKey, RosterMessage)>,
    random: ChaCha8Rng,
}

impl RosterExchange {
    pub fn new(
        chain_id: ChainId,
        config: ExchangeConfig,
        memory_cache_bytes: u64,
        seed: [u8; 32],
        peers: &mut Peers,
    ) -> Self {
        let mut exchange = Self {
            addresses: AddressBook::load_addresses(peers, &chain_id),
            chain_id,
            config,
            neighbors: PeerMap::new(),
            download: None,
            failed_downloads: Vec::new(),
            retry_times: BTreeMap::new(),
            deferred_versions: BTreeSet::new(),
            uploads: Uploads::default(),
            downloaded_versions: BTreeSet::new(),
            last_reports: BTreeMap::new(),
            unconfirmed_len_max: memory_cache_bytes,
            bootstrap_target: None,
            messages: VecDeque::new(),
            random: ChaCha8Rng::from_seed(seed),
        };
        exchange.announce_own_address(peers);
        exchange
    }

    pub fn poll_message(&mut self) -> Option<(PeerKey, RosterMessage)> {
        self.messages.pop_front()
    }

    /// Starts the exchange with a peer whose `Hello` lists the extension.
    pub fn add_peer(&mut self, peers: &Peers, peer: PeerKey) {
        if !self.neighbors.contains_key(peer) {
            self.neighbors.insert(peer, Neighbor::default());
            self.send_limits(peers, peer);
            self.messages.push_back((peer, RosterMessage::Status(self.build_status(peers))));
        }
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.neighbors.remove(peer);
        self.uploads.remove_peer(peer);
        self.failed_downloads.extend(self.download.take_if(|it| it.get_peer() == peer));
        self.messages.retain(|(receiver, _)| *receiver != peer);
    }

    /// Handles `Output::RosterChanged`.
    pub fn handle_roster_change(&mut self, peers: &mut Peers) {
        self.addresses.apply_rosters(peers);
        self.announce_own_address(peers);
        self.uploads.reset_page_counts();
        self.deferred_versions.clear();
        for peer in self.neighbors.keys().collect::<Vec<_>>() {
            self.neighbors[peer].needs_status = true;
            self.send_limits(peers, peer);
        }
        self.apply_reported_limits(peers);
    }

    fn send_statuses(&mut self, now: Timestamp, peers: &Peers) {
        if !self.neighbors.values().any(|neighbor| neighbor.needs_status) {
            return;
        }
        let status = self.build_status(peers);
        let signature_count = status.offers.iter().map(|offer| offer.signatures.len()).sum();
        for (peer, neighbor) in &mut self.neighbors {
            if neighbor.needs_status
                && neighbor.sent_statuses.try_charge(now, get_status_len(signature_count))
            {
                neighbor.needs_status = false;
                self.messages.push_back((peer, RosterMessage::Status(status.clone())));
            }
        }
    }

    fn build_status(&self, peers: &Peers) -> RosterStatus {
        let offers = peers.get_rosters().iter_rosters().map(|it| build_offer(it)).collect();
        RosterStatus { offers, address_digest: self.addresses.compute_digest() }
    }

    fn announce_own_address(&mut self, peers: &mut Peers) {
        if let Some(key) = &self.config.identity_key {
            let address = self.config.advertised_address.as_deref();
            self.addresses.announce_own_address(peers, &self.chain_id, key, address);
        }
    }

    /// Returns the budget that pays for the frame.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        peers: &mut Peers,
        peer: PeerKey,
        message: RosterMessage,
    ) -> Result<FrameClass, RosterOffense> {
        let Some(neighbor) = self.neighbors.get_mut(peer) else { return Ok(FrameClass::Useless) };
        match message {
            RosterMessage::Status(RosterStatus { offers, address_digest }) => {
                let offers = offers.iter().rev().take(OFFERS_MAX).rev();
                let offers = offers.filter(|it| it.signatures.len() <= ROSTER_SIGNATURES_MAX);
                neighbor.offers = offers.cloned().collect();
                // The peer does not answer a request for a roster that it has dropped.
                let is_withdrawn = |it: &mut Download| {
                    it.get_peer() == peer && !it.is_among_offers(&neighbor.offers)
                };
                self.failed_downloads.extend(self.download.take_if(is_withdrawn));
                let is_equal = address_digest == self.addresses.compute_digest();
                neighbor.address_revision =
                    Some(if is_equal { self.addresses.get_last_revision() } else { 0 });
                self.apply_reported_limits(peers);
            }
            RosterMessage::Limits(limits) => {
                neighbor.limits = decode_limits(&limits);
                self.apply_reported_limits(peers);
            }
            RosterMessage::ReplacedLimit(limit) => neighbor.replaced_limit = Some(limit),
            RosterMessage::Request(request) => {
                self.uploads.queue_request(peer, request);
                self.send_pages(now, peers);
            }
            RosterMessage::Page(page) => return self.handle_page(now, peers, peer, &page),
            RosterMessage::Addresses(items) => {
                return self.handle_addresses(now, peers, peer, items);
            }
        }
        Ok(FrameClass::Control)
    }

    fn handle_addresses(
        &mut self,
        now: Timestamp,
        peers: &mut Peers,
        peer: PeerKey,
        announcements: Vec<AddressAnnouncement>,
    ) -> Result<FrameClass, RosterOffense> {
        if peers.get_role(peer) == PeerRole::Observer {
            return Ok(FrameClass::Control);
        }
        for announcement in announcements {
            if !self.neighbors[peer].received_addresses.try_charge(now, 1) {
                return Ok(FrameClass::Useless);
            }
            self.addresses.handle_announcement(peers, &self.chain_id, announcement)?;
            self.announce_own_address(peers);
        }
        Ok(FrameClass::Control)
    }

    pub fn handle_timeout(&mut self, now: Timestamp, peers: &mut Peers) {
        self.failed_downloads.extend(self.download.take_if(|it| it.is_expired(now)));
        self.charge_failed_downloads(now, peers);
        if !self.config.authorities.is_empty() {
            self.start_download(now, peers);
            self.merge_signatures(peers);
            self.rotate_bootstrap_target(now, peers);
        }
        // A member's download may supply the right previous roster, which needs one to replace.
        if !self.is_downloading_from_member(peers) {
            self.check_previous_roster(peers);
        }
        self.infer_missed_limits(peers);
        self.infer_replaced_limit(peers);
        self.apply_reported_limits(peers);
        if self.addresses.is_provisional() && self.is_latest_roster_confirmed(peers) {
            self.announce_own_address(peers);
            self.addresses.confirm_listed_addresses();
        }
        self.addresses.store_changes(now, peers);
        self.send_statuses(now, peers);
        self.send_pages(now, peers);
        self.send_addresses(now);
    }

    fn send_pages(&mut self, now: Timestamp, peers: &Peers) {
        while let Some((peer, page)) = self.uploads.poll_page(now, peers) {
            self.messages.push_back((peer, RosterMessage::Page(page)));
        }
    }

    fn send_addresses(&mut self, now: Timestamp) {
        if self.addresses.get_last_revision() == 0 {
            return;
        }
        for (peer, neighbor) in &mut self.neighbors {
            let Some(sent_revision) = &mut neighbor.address_revision else { continue };
            let mut announcements = Vec::new();
            for (revision, announcement) in self.addresses.iter_after(*sent_revision) {
                if !neighbor.sent_addresses.try_charge(now, 1) {
                    break;
                }
                *sent_revision = *revision;
                announcements.push(announcement.clone());
            }
            if !announcements.is_empty() {
                self.messages.push_back((peer, RosterMessage::Addresses(announcements)));
            }
        }
    }

    /// Returns the latest roster that `peer` reports. Nothing in it is verified.
    pub fn find_latest_offer(&self, peer: PeerKey) -> Option<&RosterOffer> {
        self.neighbors.get(peer)?.offers.last()
    }

    pub fn compare_rosters(&self, peers: &Peers) -> RosterAgreement {
        let own = peers.get_rosters().get_latest();
        let mut agreement = RosterAgreement::default();
        let others = peers.iter_peers().filter(|peer| peers.get_role(*peer) != PeerRole::Observer);
        for digest in others.filter_map(|peer| Some(self.find_latest_offer(peer)?.digest)) {
            agreement.peer_count += 1;
            agreement.newer_count += usize::from(own.is_some_and(|it| it.version < digest.version));
            agreement.conflicting_count += usize::from(own.is_some_and(|it| {
                it.version == digest.version && it.get_hash() != digest.content_hash
            }));
        }
        agreement
    }
}
