//! The state of the exchange with each peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use rand::SeedableRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use witness_commitment::{ChainId, PublicKey, SecretKey};
use witness_peers::{PeerRole, Peers, ROSTER_SIGNATURES_MAX, Roster, RosterError, WitnessLimitMap};
use witness_primitives::{FrameClass, PeerKey, PeerMap, SECOND_US, Timestamp};
use witness_wire::{AddressAnnouncement, RosterMessage, RosterOffer, RosterPage, RosterStatus};

use crate::Authorities;
use crate::addresses::AddressBook;
use crate::authorities::build_offer;
use crate::download::Download;
use crate::limits::{OFFERS_MAX, get_status_len};
use crate::neighbor::Neighbor;
use crate::upload::Uploads;
use crate::witness_limits::{
    cap_limits, decode_limits, encode_limits, find_quorum_limit, merge_limits,
};

/// A peer that failed to supply a roster is asked again after this time.
const RETRY_DELAY_US: u64 = 30 * SECOND_US;
/// A node that no roster lists dials another roster node after this time.
const BOOTSTRAP_INTERVAL_US: u64 = 2 * SECOND_US;
/// The number of peers that must report a limit, so that one faulty peer cannot raise it.
const LIMIT_QUORUM_MIN: usize = 2;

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
        self.download.take_if(|download| download.get_peer() == peer);
        self.messages.retain(|(receiver, _)| *receiver != peer);
    }

    /// Handles `Output::RosterChanged`.
    pub fn handle_roster_change(&mut self, peers: &mut Peers) {
        self.addresses.apply_rosters(peers);
        self.announce_own_address(peers);
        self.uploads.reset_page_counts();
        for peer in self.neighbors.keys().collect::<Vec<_>>() {
            self.neighbors[peer].needs_status = true;
            self.send_limits(peers, peer);
        }
        self.apply_reported_limits(peers);
    }

    /// Sends the rosters' witness limits, if they are new, to a peer that may have no roster, or may
    /// have missed an expired one.
    fn send_limits(&mut self, peers: &Peers, peer: PeerKey) {
        let rosters = peers.get_rosters();
        let Some(oldest) = rosters.iter_rosters().next() else { return };
        let is_needed = peers.get_role(peer) != PeerRole::Roster
            || oldest.version > 1
            || !self.neighbors[peer].sent_limits.is_empty();
        if is_needed {
            // Nodes that infer limits from each other would keep an outdated one forever.
            let limits = encode_limits(match peers.get_role(peer) {
                PeerRole::Private | PeerRole::Observer => rosters.list_own_limits(),
                _ => rosters.list_stored_limits(),
            });
            if std::mem::replace(&mut self.neighbors[peer].sent_limits, limits.clone()) != limits {
                self.messages.push_back((peer, RosterMessage::Limits(limits)));
            }
        }
    }

    /// Gives a private node the limits of its configured peers. One that reports none, or has no
    /// newer roster, counts with this node's own. Without any peer, the last result stays.
    /// A body is reserved whole, so a limit above the memory cache needs a second peer, if the
    /// configuration has one.
    fn apply_reported_limits(&mut self, peers: &mut Peers) {
        if !self.config.is_private {
            return;
        }
        let rosters = peers.get_rosters();
        let (own_limits, own_version) =
            (rosters.list_own_limits(), rosters.get_latest().map(|it| it.version));
        let reports: Vec<_> = (self.neighbors.iter())
            .filter(|(peer, it)| it.has_status() && peers.get_role(*peer) == PeerRole::Configured)
            .map(|(peer, it)| {
                let is_newer = it.offers.last().map(|offer| offer.digest.version) > own_version;
                let report = it.limits.as_ref().filter(|_| is_newer).unwrap_or(&own_limits);
                self.last_reports.insert(peers.get_identity(peer), report.clone());
                report
            })
            .collect();
        let limits = cap_limits(
            &merge_limits(&reports),
            &merge_limits(&[&own_limits, &[(0, self.unconfirmed_len_max)].into()]),
            &Vec::from_iter(self.last_reports.values()),
            peers.count_configured_peers().clamp(1, LIMIT_QUORUM_MIN),
        );
        if !limits.is_empty() && limits != rosters.list_witness_limits() {
            peers.set_reported_limits(limits);
        }
    }

    /// Takes the limits of rosters that this node may have missed from the peers that it has chosen.
    /// Faulty nodes can be the majority of the others. With too few peers, the last result stays.
    fn infer_missed_limits(&self, peers: &mut Peers) {
        let rosters = peers.get_rosters();
        let uncertain_heights = rosters.list_uncertain_heights();
        let Some(latest) = rosters.get_latest().filter(|_| !uncertain_heights.is_empty()) else {
            return;
        };
        let chosen: Vec<_> = (self.neighbors.iter())
            .filter(|(peer, it)| it.has_status() && peers.is_target(&peers.get_identity(*peer)))
            .map(|(_, it)| it)
            .collect();
        // The first peer to connect does not decide alone, unless there is no second.
        if chosen.len() < latest.nodes.len().saturating_sub(1).clamp(1, LIMIT_QUORUM_MIN) {
            return;
        }
        let reports: Vec<_> = chosen.iter().map(|it| it.limits.as_ref()).collect();
        let majority_size = chosen.len() / 2 + 1;
        let find_limit = |heights: Range<u64>| {
            // Once the rosters of `heights` have expired, a lower report only shows that its sender
            // has missed one too. Until then, `heights` may include the next block.
            let next = rosters.iter_rosters().find(|it| it.effective_height == heights.end);
            let expired_count = (chosen.iter())
                .filter_map(|it| it.offers.first().zip(next))
                .filter(|(oldest, next)| oldest.digest.version >= next.version)
                .count();
            let is_expired = 2 * expired_count >= chosen.len();
            let quorum_size =
                if is_expired { majority_size.min(LIMIT_QUORUM_MIN) } else { majority_size };
            (heights.start, find_quorum_limit(&reports, heights, quorum_size))
        };
        let inferred_limits = uncertain_heights.into_iter().map(find_limit).collect();
        // A stored limit is permanent and is reported to peers, so unconnected targets count too.
        let quorum_size = (peers.count_targets() / 2 + 1).max(LIMIT_QUORUM_MIN);
        let expired_limit = (rosters.iter_rosters().next())
            .filter(|oldest| oldest.effective_height > 0)
            .map(|oldest| find_quorum_limit(&reports, 0..oldest.effective_height, quorum_size));
        peers.set_inferred_limits(inferred_limits);
        if let Some(limit) = expired_limit {
            peers.raise_expired_limit(limit);
        }
    }

    /// Ends a previous roster that this node cannot confirm itself, if most of the members that
    /// have the active one lack it. Peers can thereby only end an admission, never grant one.
    /// A member that has joined with the active roster, and has no older one, outvotes nobody.
    fn check_previous_roster(&self, peers: &mut Peers) {
        let rosters = peers.get_rosters();
        let Some((previous, active)) =
            rosters.find_unconfirmed_previous().zip(rosters.get_active())
        else {
            return;
        };
        let (mut confirming_count, mut lacking_count, mut joiner_count) = (0, 0, 0);
        for (peer, neighbor) in &self.neighbors {
            let identity = peers.get_identity(peer);
            if neighbor.has_roster(active) && active.find_node(&identity).is_some() {
                let is_joiner = previous.find_node(&identity).is_none()
                    && neighbor.offers.iter().all(|it| it.digest.version >= active.version);
                match neighbor.has_roster(previous) {
                    true => confirming_count += 1,
                    false if is_joiner => joiner_count += 1,
                    false => lacking_count += 1,
                }
            }
        }
        // The first peer to connect does not decide alone, unless there is no second.
        let lacking_count_min = active.nodes.len().saturating_sub(1).min(2);
        if lacking_count > confirming_count && lacking_count + joiner_count >= lacking_count_min {
            peers.remove_unconfirmed_previous();
        }
    }

    /// Verifies one offer that has further signatures for a known roster, and adds those.
    fn merge_signatures(&mut self, peers: &mut Peers) {
        let rosters = peers.get_rosters();
        let candidates = (self.neighbors.iter_mut())
            .filter_map(|(peer, it)| Some((peer, it.find_new_signatures(rosters)?)))
            .filter(|(peer, _)| peers.get_role(*peer) != PeerRole::Observer);
        let Some((_, (roster, offer))) = candidates.choose(&mut self.random) else { return };
        let result =
            self.config.authorities.verify_offer(&self.chain_id, offer, &roster.signatures);
        offer.signatures.clear();
        if let Ok(signatures) = result
            && !signatures.iter().all(|it| roster.signatures.contains(it))
        {
            let roster = Roster { signatures, ..Roster::clone(roster) };
            // Only a stored roster that this release finds invalid is refused. It stays as it is.
            let _ = peers.update_roster(Arc::new(roster));
        }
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
                let is_equal = address_digest == self.addresses.compute_digest();
                neighbor.address_revision =
                    Some(if is_equal { self.addresses.get_last_revision() } else { 0 });
                self.apply_reported_limits(peers);
            }
            RosterMessage::Limits(limits) => {
                neighbor.limits = decode_limits(&limits);
                self.apply_reported_limits(peers);
            }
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

    fn handle_page(
        &mut self,
        now: Timestamp,
        peers: &mut Peers,
        peer: PeerKey,
        page: &RosterPage,
    ) -> Result<FrameClass, RosterOffense> {
        let is_requested =
            |it: &mut Download| it.get_peer() == peer && it.get_request() == page.request;
        let Some(mut download) = self.download.take_if(is_requested) else {
            return Ok(FrameClass::Useless);
        };
        if download.append_page(now, page)? {
            let roster = download.decode_roster()?;
            // If the roster does not apply, `compare_rosters` keeps reporting the peers as newer.
            let result = roster.map(|roster| peers.update_roster(Arc::new(roster)));
            if result != Some(Err(RosterError::TooManyPending)) {
                self.downloaded_versions.insert(page.request.version);
                self.neighbors[peer].retry_at = now;
            }
        } else {
            self.request_page(download);
        }
        Ok(FrameClass::Useful)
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
        if let Some(download) = self.download.take_if(|download| download.is_expired(now)) {
            let (peer, len) = (download.get_peer(), download.get_received_len());
            peers.charge_frame(now, peer, len, FrameClass::Wasted);
        }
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

    /// Returns true if the latest roster is also that of a node which it lists, or lists no other,
    /// and only observers offer a higher signed version. Until then it may have expired long ago.
    fn is_latest_roster_confirmed(&self, peers: &Peers) -> bool {
        let Some(latest) = peers.get_rosters().get_latest() else { return false };
        let mut is_confirmed = latest.nodes.len() == 1 && !peers.is_omitted_from_rosters();
        for (peer, neighbor) in &self.neighbors {
            let is_newer =
                |it: &RosterOffer| it.digest.version > latest.version && !it.signatures.is_empty();
            if peers.get_role(peer) != PeerRole::Observer && neighbor.offers.iter().any(is_newer) {
                return false;
            }
            is_confirmed = is_confirmed
                || (neighbor.offers.iter().any(|it| it.digest.version == latest.version)
                    && latest.find_node(&peers.get_identity(peer)).is_some());
        }
        is_confirmed
    }

    fn is_downloading_from_member(&self, peers: &Peers) -> bool {
        self.download.as_ref().is_some_and(|it| peers.get_role(it.get_peer()) != PeerRole::Observer)
    }

    /// Verifies one offer of a random peer, and requests its first page. The oldest missing roster
    /// comes first, so that a node that was offline ends up with the same rosters as its peers.
    /// An observer, which a new roster may list, is asked only while no other peer has an offer, and
    /// only for a version above that of the members: a lower one may list it and have expired.
    fn start_download(&mut self, now: Timestamp, peers: &Peers) {
        if self.is_downloading_from_member(peers) {
            return;
        }
        let rosters = peers.get_rosters();
        let is_missing = |offer: &&RosterOffer| {
            let version = offer.digest.version;
            !offer.signatures.is_empty()
                && rosters.lacks_version(version)
                && !self.downloaded_versions.contains(&version)
        };
        let may_supply = |peer, offer: &RosterOffer| {
            peers.get_role(peer) != PeerRole::Observer
                || (rosters.get_latest().is_some_and(|it| it.version < offer.digest.version)
                    && self.is_latest_roster_confirmed(peers))
        };
        let (observers, members): (Vec<_>, Vec<_>) = (self.neighbors.iter())
            .filter(|(_, it)| now >= it.retry_at)
            .filter_map(|(peer, it)| {
                Some((peer, it.offers.iter().filter(is_missing).find(|it| may_supply(peer, it))?))
            })
            .partition(|(peer, _)| peers.get_role(*peer) == PeerRole::Observer);
        let candidates =
            if members.is_empty() && self.download.is_none() { observers } else { members };
        let Some(&(peer, offer)) = candidates.choose(&mut self.random) else { return };
        let (digest, result) =
            (offer.digest, self.config.authorities.verify_offer(&self.chain_id, offer, &[]));
        match result {
            Ok(signatures) => {
                self.neighbors[peer].retry_at = now + RETRY_DELAY_US;
                self.request_page(Download::new(now, peer, digest, signatures));
            }
            // The peer may have other authorities, so this is no offense.
            Err(_) => {
                let offers = self.neighbors[peer].offers.iter_mut();
                offers.filter(|it| it.digest == digest).for_each(|it| it.signatures.clear());
            }
        }
    }

    fn request_page(&mut self, download: Download) {
        let message = RosterMessage::Request(download.get_request());
        self.messages.push_back((download.get_peer(), message));
        self.download = Some(download);
    }

    /// A joining node may have only a roster that omits it. It dials that roster's nodes in turn,
    /// until one that has the newer roster admits it.
    fn rotate_bootstrap_target(&mut self, now: Timestamp, peers: &mut Peers) {
        let is_needed = peers.is_omitted_from_rosters() && !peers.has_configured_peers();
        let is_over = |(_, since): &mut (PublicKey, Timestamp)| {
            !is_needed || now >= *since + BOOTSTRAP_INTERVAL_US
        };
        if let Some((identity, _)) = self.bootstrap_target.take_if(is_over)
            // Once this node is listed, its strategy may have chosen the same target.
            && (is_needed || peers.find_identity(&identity).is_none())
        {
            peers.remove_target(&identity);
        }
        if is_needed
            && self.bootstrap_target.is_none()
            && self.download.is_none()
            && let Some(roster) = peers.get_rosters().get_latest()
            && let Some(identity) = roster.nodes.choose(&mut self.random).map(|node| node.identity)
        {
            peers.add_target(now, identity);
            self.bootstrap_target = Some((identity, now));
        }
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
