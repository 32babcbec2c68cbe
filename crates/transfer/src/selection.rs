//! Which transfers are open, and their priorities.

use witness_commitment::{Commitment, CommitmentId, VerifiedAnnouncement};
use witness_commitment_store::{BlockId, CommitmentStore, Relevance};
use witness_link::{LinkPolicy, ServiceClass};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::{ChunkScheme, ChunkSummary, LinkReport, Message, Offer, Progress};

use crate::admission::Admission;
use crate::lifecycle::Standing;
use crate::missed::LATEST_COUNT;
use crate::outbox::Outbox;
use crate::priority::is_below_limit;
use crate::table::{TRANSFERS_PER_CLIENT_MAX, Table};
use crate::transfer::Transfer;

/// A live witness this far above the latest header is fetched only within its signer's share.
const SPECULATIVE_HEIGHT_COUNT: u64 = 16;
/// Large demanded witnesses that are open and not stalled. Further demands wait.
const DEMANDED_TRANSFERS_MAX: u32 = 4;
/// All open demanded witnesses. Each sends queries, and more would replace each other in the table.
const SEARCHES_MAX: usize = 64;
/// At most this many stalled searches give way to new ones in one deadline, which bounds their frames.
const REPLACED_SEARCHES_MAX: usize = 16;

fn build_query(link: LinkReport, id: CommitmentId) -> Offer {
    let progress = Progress { link, id, chunks: ChunkSummary::default(), is_origin: false };
    Offer { progress, is_query: true, is_stalled: false }
}

fn count_chunks(chunks: &ChunkSummary, chunk_count: u32) -> u32 {
    chunks.list_words(chunk_count).map(|(_, word)| word.count_ones()).sum()
}

/// Returns true if the peer may supply witnesses, and roster members cannot dial it.
fn is_outside_source(policy: &LinkPolicy) -> bool {
    policy.is_queried() && !policy.is_member && policy.service_class != ServiceClass::Spare
}

/// The components that one decision reads and changes.
pub(crate) struct Selection<'a, S: ChunkScheme> {
    pub admission: &'a mut Admission,
    pub table: &'a mut Table<S>,
    pub outbox: &'a mut Outbox<S>,
    pub store: &'a CommitmentStore,
}

impl<S: ChunkScheme> Selection<'_, S> {
    /// Makes a witness live that `peer` announces as published `age_us` ago. Returns false if that
    /// publish is old, known already, or beyond a limit.
    pub fn open_for_announce(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        id: CommitmentId,
        age_us: u64,
    ) -> bool {
        let Self { admission, table, outbox, store } = self;
        let (timing, link) = (outbox.timing, &outbox.links[peer]);
        let lifecycle = table.find_transfer(&id).map(|it| &it.lifecycle);
        let previous = lifecycle.filter(|it| it.has_been_live());
        let is_known = previous
            .is_some_and(|it| it.is_live() || it.get_age_us(now) < age_us + timing.get_stall_us());
        if is_known || age_us > timing.deadline_us || table.bodies.is_held(&id) {
            return false;
        }
        let Some(announcement) = store.find_announcement(&id) else { return false };
        let commitment = &announcement.commitment;
        let relevance = store.get_relevance(commitment);
        let is_private = link.get_service_class() == ServiceClass::Preferred;
        let is_repeat = previous.is_some() || !admission.is_recent(&id);
        let mut order = None;
        if is_repeat {
            let is_needed = is_private
                || admission.missed.contains_witness(&id)
                || admission.is_demanded(commitment);
            if !is_needed
                || relevance == Relevance::Old
                || !admission.admit_repeat(now, link.get_identity(), &timing)
            {
                return false;
            }
        } else {
            let header_height = store.get_header_height();
            let is_speculative = relevance >= Relevance::Superseded
                || match header_height {
                    Some(height) => {
                        commitment.height > height.saturating_add(SPECULATIVE_HEIGHT_COUNT)
                    }
                    None => admission.is_withholding(&commitment.producer),
                };
            let bytes_per_us = outbox.links.get_uplink_bytes_per_us();
            order = admission.admit_live(now, commitment, is_speculative, bytes_per_us, &timing);
            if order.is_none()
                || (is_speculative && !admission.admit_speculative(now, commitment.producer))
            {
                return false;
            }
            admission.missed.require_witness(now, id);
            admission.missed.mark_admitted(id);
            if header_height.is_none() {
                admission.add_incomplete_witness(now, id, commitment.producer);
            }
        }
        let is_current = relevance == Relevance::Current || store.has_header(commitment.into());
        if !table.make_room_for_live(now, (id, commitment), is_current && !is_repeat, outbox) {
            return false;
        }
        let Some(transfer) = table.open_transfer(now, (id, announcement), None, store, outbox)
        else {
            return false;
        };
        let published_at = now.saturating_sub(age_us);
        match order {
            Some(order) => transfer.lifecycle.mark_spreading(now, published_at, order),
            None => transfer.lifecycle.mark_repeated(now, published_at, &timing),
        }
        transfer.queried_peers = (is_repeat && is_private).then(Default::default);
        true
    }

    /// Opens a transfer to serve the sender of `offer`, to fetch the body for it, or to take what it
    /// offers of a witness that this node has missed.
    pub fn open_for_offer(&mut self, now: Timestamp, peer: PeerKey, offer: &Offer) -> bool {
        let id = offer.progress.id;
        let link = &self.outbox.links[peer];
        let (class, identity) = (link.get_service_class(), link.get_identity());
        let is_private_query = offer.is_query && class == ServiceClass::Preferred;
        let is_asked = is_private_query || (offer.is_stalled && class != ServiceClass::Spare);
        let Some(announcement) = self.store.find_announcement(&id) else {
            if is_asked {
                self.admission.defer_query(now, peer, id);
            }
            return false;
        };
        let commitment = &announcement.commitment;
        let is_held = self.table.bodies.is_held(&id);
        let offered_count = count_chunks(&offer.progress.chunks, commitment.get_chunk_count());
        let is_whole = offered_count == commitment.get_chunk_count();
        // Nodes that hold the same part of a witness would otherwise restart each other without end.
        let is_admitted = !is_held
            && self.admission.missed.has_attempt(&id, &identity)
            && is_whole
            && self.admit_missed(now, id, commitment);
        let is_missed = is_admitted || (offered_count > 0 && self.admission.is_recent(&id));
        let (mut client, mut is_search) = (peer, false);
        let is_needed = if is_held {
            offer.is_query || offer.is_stalled
        } else if is_admitted {
            let has_room = self.has_room_for_missed(now, commitment, &[]);
            match has_room {
                true => self.admission.missed.record_attempt(id, identity),
                false => self.admission.missed.repeat_query(now, id),
            }
            has_room
        } else {
            let clients = if is_missed {
                vec![peer]
            } else if self.outbox.links[peer].get_policy().is_member {
                is_search = self.receive_fetch_request(now, peer, offer, offered_count);
                Vec::from_iter(is_search.then_some(peer))
            } else if is_asked {
                vec![peer]
            } else if is_whole && is_outside_source(self.outbox.links[peer].get_policy()) {
                self.list_requesters(id)
            } else {
                Vec::new()
            };
            let is_fetched_for = |client: &PeerKey| {
                (is_missed || self.has_room_for_proxy(now, *client))
                    && self.admit_fetch(
                        now,
                        *client,
                        (id, commitment),
                        is_private_query && *client == peer,
                    )
            };
            clients.into_iter().find(is_fetched_for).inspect(|it| client = *it).is_some()
        };
        // The query can precede `query_missed`, and a body that only a peer needs is not stored.
        let is_missed =
            is_missed || (is_needed && !is_held && self.admit_missed(now, id, commitment));
        let client = Some(client).filter(|_| !is_missed && !self.admission.missed.is_admitted(&id));
        if !is_needed {
            return false;
        }
        let requesters = self.list_requesters(id);
        let Self { admission, table, outbox, store } = self;
        let Some(transfer) = table.open_transfer(now, (id, announcement), client, store, outbox)
        else {
            return false;
        };
        if is_search {
            transfer.lifecycle.propagates_search =
                admission.fetch_requests.record_search(now, (peer, id), &outbox.timing);
        }
        for member in requesters {
            admission.fetch_requests.remove_request(member, &id);
            // A neighbor gets an invitation, but a member that has dialed this node for a search does not.
            if !outbox.links[member].get_policy().is_queried() {
                transfer.availability.add_peer(member);
            }
        }
        true
    }

    /// Takes an offer of the roster member `peer` for a witness that this node lacks. Returns true if
    /// this node is to search all of its peers for it.
    fn receive_fetch_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        offer: &Offer,
        offered_count: u32,
    ) -> bool {
        let (id, link) = (offer.progress.id, &self.outbox.links[peer]);
        let requests = &mut self.admission.fetch_requests;
        if !offer.is_stalled || link.get_service_class() == ServiceClass::Spare {
            if offered_count > 0 {
                requests.remove_request(peer, &id);
            }
            return false;
        }
        let is_search = requests.add_request(now, (peer, id), offered_count, &self.outbox.timing)
            || (offered_count == 0
                && requests.check_recent_success(now, peer, |it| self.table.bodies.is_held(it)));
        if !is_search && offer.is_query && requests.try_charge_query(now, link.get_identity()) {
            self.send_queries(now, id, true, is_outside_source);
        }
        is_search
    }

    /// Lists the connected roster members that have asked this node to fetch the witness `id`.
    fn list_requesters(&self, id: CommitmentId) -> Vec<PeerKey> {
        let members = self.admission.fetch_requests.list_members(id);
        members.filter(|member| self.outbox.links.find_link(*member).is_some()).collect()
    }

    /// Returns true if the rates permit a download because of `client`.
    fn admit_fetch(
        &mut self,
        now: Timestamp,
        client: PeerKey,
        witness: (CommitmentId, &Commitment),
        is_private_query: bool,
    ) -> bool {
        let Outbox { links, timing, .. } = &*self.outbox;
        let (identity, bytes_per_us) =
            (links[client].get_identity(), links.get_uplink_bytes_per_us());
        match is_private_query {
            true => self.admission.admit_private_search(now, identity),
            false => self.admission.admit_proxy(now, identity, witness, bytes_per_us, timing),
        }
    }

    /// Returns how long one of `search_count` searches must have stalled before it gives way.
    fn get_replacement_us(&self, search_count: usize) -> u64 {
        self.outbox.timing.deadline_us * search_count as u64 / REPLACED_SEARCHES_MAX as u64
    }

    /// Returns true if one more download for `client` would replace none that may still succeed.
    /// The replies to a replaced download would be charged to the peers that sent them.
    fn has_room_for_proxy(&self, now: Timestamp, client: PeerKey) -> bool {
        let is_proxy = |it: &&Transfer| {
            it.lifecycle.get_client() == Some(client)
                && (!it.is_complete() || it.is_unserved(client))
        };
        let proxies = || self.table.list_transfers().iter().filter(is_proxy);
        let stalled_us_min = self.get_replacement_us(proxies().count());
        let active = proxies().filter(|it| it.lifecycle.get_stalled_us(now) <= stalled_us_min);
        is_below_limit(active.map(Transfer::get_chunk_count), TRANSFERS_PER_CLIENT_MAX)
    }

    /// Returns true if the witness is missed, may be on the chain, and is within its signer's share.
    fn admit_missed(&mut self, now: Timestamp, id: CommitmentId, commitment: &Commitment) -> bool {
        let Outbox { links, timing, .. } = &*self.outbox;
        let bytes_per_us = links.get_uplink_bytes_per_us();
        let is_relevant = match self.store.get_relevance(commitment) {
            Relevance::Current | Relevance::Unconfirmed => true,
            Relevance::Superseded => self.store.has_header(commitment.into()),
            Relevance::Old => false,
        };
        is_relevant && self.admission.admit_missed(now, (id, commitment), bytes_per_us, timing)
    }

    /// Returns true if the download of a missed witness may start, beside the open ones and those
    /// with `queried_chunk_counts`.
    pub fn has_room_for_missed(
        &self,
        now: Timestamp,
        commitment: &Commitment,
        queried_chunk_counts: &[u32],
    ) -> bool {
        let is_own = |it: &&Transfer| {
            !it.is_complete() && !it.lifecycle.is_live() && it.lifecycle.get_client().is_none()
        };
        let own = || self.table.list_transfers().iter().filter(is_own);
        let chunk_counts = own()
            .filter(|it| it.downloads_before(now, &commitment.producer, &self.outbox.timing))
            .map(Transfer::get_chunk_count)
            .chain(queried_chunk_counts.iter().copied());
        own().count() < SEARCHES_MAX
            && is_below_limit(chunk_counts, DEMANDED_TRANSFERS_MAX)
            && self.table.has_spare_slot()
    }

    /// Asks the neighbors for the missed witnesses that have no transfer. A holder's answer opens one.
    pub fn query_missed(&mut self, now: Timestamp) {
        let mut queried_chunk_counts = Vec::new();
        for id in self.admission.missed.list_due(now) {
            let is_obsolete = self.table.bodies.is_held(&id)
                || Some(id.height) <= self.store.get_finalized_height();
            let Some(announcement) = self.store.find_announcement(&id).filter(|_| !is_obsolete)
            else {
                self.admission.missed.remove_witness(&id);
                continue;
            };
            let commitment = &announcement.commitment;
            if self.table.find_transfer(&id).is_none() && self.admit_missed(now, id, commitment) {
                if !self.has_room_for_missed(now, commitment, &queried_chunk_counts) {
                    continue;
                }
                if !self.admission.missed.try_charge_query(now) {
                    return;
                }
                queried_chunk_counts.push(commitment.get_chunk_count());
                self.query_neighbors(now, id);
            }
            self.admission.missed.postpone_query(now, id, &self.outbox.timing);
        }
    }

    fn query_neighbors(&mut self, now: Timestamp, id: CommitmentId) {
        self.send_queries(now, id, false, LinkPolicy::is_queried);
    }

    fn send_queries(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        is_stalled: bool,
        is_recipient: fn(&LinkPolicy) -> bool,
    ) {
        let links = self.outbox.links.list_links().filter(|(_, it)| is_recipient(it.get_policy()));
        for peer in links.map(|(peer, _)| peer).collect::<Vec<_>>() {
            let link = self.outbox.links[peer].build_report(now);
            self.outbox.send_message(
                now,
                peer,
                Message::Offer(Offer { is_stalled, ..build_query(link, id) }),
            );
        }
    }

    /// Takes a header, a schedule or an accepted commitment into account.
    pub fn update_priorities(&mut self, now: Timestamp) {
        let open_times = self.outbox.links.list_links().map(|(_, link)| link.get_open_time());
        let connected_at = open_times.min().unwrap_or(now);
        for transfer in self.table.list_transfers_mut().0 {
            let commitment = transfer.get_commitment();
            let standing = Standing {
                relevance: self.store.get_relevance(commitment),
                has_header: self.store.has_header(commitment.into()),
                is_demanded: !transfer.is_complete() && self.admission.is_read(commitment),
                is_origin: transfer.scatter.is_some(),
                connected_at,
                majority_completed_at: (transfer.availability)
                    .list_completions(|peer| self.outbox.links[peer].has_vote())
                    .find_majority_time(),
            };
            transfer.servable = self.store.get_servable(&transfer.id);
            transfer.lifecycle.update_class(now, standing, &self.outbox.timing);
        }
        let is_void = |transfer: &&Transfer| self.store.find_announcement(&transfer.id).is_none();
        for id in
            self.table.list_transfers().iter().filter(is_void).map(|it| it.id).collect::<Vec<_>>()
        {
            self.table.close_transfer(now, &id, self.outbox);
        }
        self.table.sort_transfers();
    }

    /// Fetches a witness of one of the latest headers that this node has only just learned of.
    pub fn fetch_if_missed(&mut self, now: Timestamp, block: BlockId) {
        let is_missed = |(_, announcement): (CommitmentId, VerifiedAnnouncement)| {
            self.store.get_relevance(&announcement.commitment) < Relevance::Superseded
        };
        if self.store.has_header(block)
            && !self.is_backfill(block)
            // `find_choice` may verify a restored signature, which would delay a long list of headers.
            && self.store.find_choice_id(block).is_some_and(|id| self.admission.is_recent(&id))
            && self.store.find_choice(block).is_some_and(is_missed)
        {
            self.admission.add_demand(now, block, false);
        }
    }

    /// Returns true if the header of `block` is `LATEST_COUNT` heights below another, and replaces none.
    /// It then belongs to a list that is not in ascending order, and not to a reorg.
    fn is_backfill(&self, block: BlockId) -> bool {
        let has_other_header = |height| {
            let mut headers = self.store.list_headers(height).take_while(|it| it.height == height);
            headers.any(|it| (it.height, it.block_hash) != (block.height, block.block_hash))
        };
        block.height.checked_add(LATEST_COUNT as u64).is_some_and(has_other_header)
            && !has_other_header(block.height)
    }

    /// Starts the downloads that peers asked for before their commitments were known.
    fn open_for_deferred_queries(&mut self, now: Timestamp) {
        for (peer, id) in self.admission.take_answerable_queries() {
            let query = Offer { is_stalled: true, ..build_query(LinkReport::default(), id) };
            if self.outbox.links.find_link(peer).is_some()
                && self.table.find_transfer(&id).is_none()
                && self.open_for_offer(now, peer, &query)
                && let Some(transfer) = self.table.find_transfer_mut(&id)
            {
                transfer.availability.add_peer(peer);
                transfer.invite_peers_once(now, self.outbox);
            }
        }
    }

    pub fn open_all_demanded(&mut self, now: Timestamp) {
        self.open_for_deferred_queries(now);
        let mut demands = self.admission.list_demands(self.store.get_header_height().unwrap_or(0));
        // Demands take turns, so that witnesses which nobody holds cannot block the others.
        if self.list_searches().count() >= SEARCHES_MAX {
            let first_index = (now / self.get_replacement_us(SEARCHES_MAX)) as usize * SEARCHES_MAX
                % demands.len().max(1);
            demands.rotate_left(first_index);
        }
        for block in demands {
            self.open_demanded(now, block);
        }
    }

    /// Repeats the queries of the lowest stalled searches. Call it when a download has ended, because
    /// a sentry that had no room for them now has.
    pub fn repeat_lowest_searches(&mut self, now: Timestamp) {
        let is_waiting =
            |it: &&Transfer| it.lifecycle.is_stalled() && !it.availability.has_obtainable_chunk();
        let mut ids: Vec<_> = self.list_searches().filter(is_waiting).map(|it| it.id).collect();
        ids.sort_unstable();
        for id in ids.into_iter().take(TRANSFERS_PER_CLIENT_MAX as usize) {
            if self.admission.missed.try_charge_query(now) {
                self.query_neighbors(now, id);
            }
        }
    }

    pub fn open_demanded(&mut self, now: Timestamp, block: BlockId) {
        let Some((id, announcement)) = self.store.find_choice(block) else { return };
        if self.table.bodies.is_held(&id) {
            self.table.bodies.record_use(now, &id);
            return self.admission.remove_demand(&block);
        }
        let signer = &announcement.commitment.producer;
        let earlier =
            self.list_searches().filter(|it| it.downloads_before(now, signer, &self.outbox.timing));
        let has_room =
            is_below_limit(earlier.map(Transfer::get_chunk_count), DEMANDED_TRANSFERS_MAX);
        let is_new = self.table.find_transfer(&id).is_none();
        if has_room
            && (!is_new || self.make_room_for_search(now))
            && let Some(transfer) =
                self.table.open_transfer(now, (id, announcement), None, self.store, self.outbox)
        {
            transfer.invite_peers_once(now, self.outbox);
            if is_new {
                self.update_priorities(now);
            }
        }
    }

    /// Iterates over the incomplete transfers that are open only for a client of this node.
    fn list_searches(&self) -> impl Iterator<Item = &Transfer> {
        self.table.list_transfers().iter().filter(|it| {
            !it.is_complete()
                && !it.lifecycle.is_live()
                && self.admission.is_demanded(it.get_commitment())
        })
    }

    /// Returns true if one more may open. One that has stalled for long enough gives way.
    fn make_room_for_search(&mut self, now: Timestamp) -> bool {
        if self.list_searches().count() < SEARCHES_MAX && self.table.has_spare_slot() {
            return true;
        }
        let search_count = self.list_searches().count().max(REPLACED_SEARCHES_MAX);
        let stalled_us_min = self.get_replacement_us(search_count.min(SEARCHES_MAX));
        let stalled =
            self.list_searches().find(|it| it.lifecycle.get_stalled_us(now) > stalled_us_min);
        let Some(id) = stalled.map(|transfer| transfer.id) else { return false };
        self.table.close_transfer(now, &id, self.outbox);
        true
    }
}
