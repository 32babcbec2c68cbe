//! The crate's interface. It passes each event to the component that owns the rule.

use std::collections::BTreeSet;

use rand_chacha::ChaCha8Rng;
use witness_commitment::{CommitmentId, PublicKey, VerifiedAnnouncement};
use witness_commitment_store::{BlockId, BodyState, CommitmentStore, Deliverable, Offense};
use witness_link::{DEFAULT_UPLINK_MBIT, LinkPolicy, Links, Timing, convert_rate};
use witness_primitives::{FrameClass, PeerKey, SocketSample, Timestamp};
use witness_wire::{
    Announce, ChunkScheme, Extensions, LinkReport, Message, Offer, Reject, Request, get_frame_len,
};

use crate::admission::Admission;
use crate::bodies::Bodies;
use crate::deferred::DeferredChunks;
use crate::outbox::{Outbox, Output};
use crate::priority::{Class, Priority};
use crate::probe::{LinkProbe, TransferProbe};
use crate::receive::{self, Arrival};
use crate::rounds::compute_long_round_us;
use crate::scatter::RecipientHistory;
use crate::scheduler::{Ending, Scheduler};
use crate::selection::Selection;
use crate::starvation::StarvationDetector;
use crate::table::Table;
use crate::transfer::{Transfer, build_announce, classify_rejection};
use crate::uplink::Uplink;

/// What the roster and the configuration say about this node and its network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferConfig {
    pub deadline_us: u64,
    /// `None` starts at 1,000 and follows what the link carries.
    pub uplink_mbit: Option<u32>,
    /// The link rate of a typical node, which an origin does not exceed.
    pub scatter_mbit: Option<u32>,
}

/// After any call, drain [`Self::pop_output`], and call [`Self::handle_tick`] by [`Self::poll_timeout`].
pub struct Transfers<S: ChunkScheme> {
    config: TransferConfig,
    admission: Admission,
    table: Table<S>,
    scheduler: Scheduler,
    deferred: DeferredChunks<S::Verified>,
    uplink: Uplink,
    starvation: StarvationDetector,
    outbox: Outbox<S>,
    /// `None` while no transfer is active.
    next_tick_at: Option<Timestamp>,
    round_end_at: Timestamp,
    maintained_at: Timestamp,
}

impl<S: ChunkScheme> Transfers<S> {
    /// `stored` lists the bodies in the disk cache. Unless `has_validator`, an unread body goes to
    /// disk on eviction only once some client has read a witness.
    pub fn new(
        config: TransferConfig,
        memory_cache_bytes: u64,
        stored: BTreeSet<CommitmentId>,
        has_validator: bool,
        random: ChaCha8Rng,
    ) -> Self {
        let default_config = TransferConfig { uplink_mbit: None, scatter_mbit: None, ..config };
        let mut transfers = Self {
            config: default_config,
            admission: Admission::default(),
            table: Table::new(Bodies::new(memory_cache_bytes, stored), has_validator),
            scheduler: Scheduler::new(random.clone()),
            deferred: DeferredChunks::new(),
            starvation: StarvationDetector::default(),
            uplink: Uplink::new(RecipientHistory::new(random)),
            outbox: Outbox::new(
                Links::new(),
                Timing::new(config.deadline_us, DEFAULT_UPLINK_MBIT),
                memory_cache_bytes,
            ),
            next_tick_at: None,
            round_end_at: 0,
            maintained_at: 0,
        };
        transfers.set_config(config);
        transfers
    }

    pub fn set_config(&mut self, config: TransferConfig) {
        if let Some(uplink_mbit) =
            config.uplink_mbit.filter(|mbit| Some(*mbit) != self.config.uplink_mbit)
        {
            self.outbox.links.configure_rate(uplink_mbit);
        }
        self.outbox.timing =
            Timing::new(config.deadline_us, config.uplink_mbit.unwrap_or(DEFAULT_UPLINK_MBIT));
        self.uplink.set_scatter_rate(config.scatter_mbit.map(convert_rate));
        self.config = config;
    }

    pub fn add_peer(&mut self, now: Timestamp, peer: PeerKey, identity: PublicKey) {
        self.outbox.links.add_link(now, peer, identity);
        self.scheduler.add_peer(peer);
    }

    pub fn remove_peer(&mut self, now: Timestamp, peer: PeerKey) {
        self.table
            .list_transfers_mut()
            .0
            .iter_mut()
            .for_each(|transfer| transfer.remove_peer(peer));
        self.scheduler.remove_peer(peer);
        self.uplink.get_recipients_mut().remove_peer(peer);
        self.outbox.links.remove_link(now, peer);
    }

    /// Takes the extensions that both ends of the connection support.
    pub fn set_extensions(&mut self, peer: PeerKey, extensions: Extensions) {
        self.outbox.links[peer].set_extensions(extensions);
        self.scheduler.sources.update_peer(peer, &self.outbox.links[peer]);
    }

    /// Lets the connection carry padding in both directions.
    pub fn allow_padding(&mut self, peer: PeerKey) {
        self.outbox.links[peer].allow_padding();
    }

    pub fn set_policy(&mut self, now: Timestamp, peer: PeerKey, policy: LinkPolicy) {
        if policy.is_queried() && !self.outbox.links[peer].get_policy().is_queried() {
            self.admission.missed.repeat_all_queries(now);
        }
        self.outbox.links[peer].set_policy(policy);
        self.scheduler.sources.update_peer(peer, &self.outbox.links[peer]);
        for transfer in self.table.list_transfers_mut().0 {
            transfer.invite_peer(now, peer, &mut self.outbox);
        }
        self.request_padding(now, peer);
    }

    /// `credit_bytes` is what the peer may still waste. A peer in bad standing is served last.
    /// With `is_strict`, no kind of request may exceed `credit_bytes`.
    pub fn set_standing(
        &mut self,
        peer: PeerKey,
        credit_bytes: u64,
        is_strict: bool,
        is_in_good_standing: bool,
    ) {
        self.outbox.links[peer].set_standing(credit_bytes, is_strict, is_in_good_standing);
    }

    pub fn set_blocked(&mut self, now: Timestamp, peer: PeerKey, is_blocked: bool) {
        self.outbox.links[peer].set_blocked(now, is_blocked);
        self.uplink.wake(now);
    }

    /// A useful chunk of `len` bytes pays for as much padding from its sender.
    pub fn refund_padding(&mut self, peer: PeerKey, len: u64) {
        self.outbox.links.refund_padding(peer, len);
    }

    pub fn record_sample(&mut self, now: Timestamp, peer: PeerKey, sample: &SocketSample) {
        self.outbox.links.record_sample(now, peer, sample, &self.outbox.timing);
    }

    pub fn send_heartbeat(&mut self, now: Timestamp, peer: PeerKey) {
        self.outbox.send_heartbeat(now, peer);
    }

    /// Takes a frame about chunks or the link. Frames of other components count as control traffic.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        message: Message<S::Raw>,
        store: &CommitmentStore,
    ) -> Result<FrameClass, Box<Offense>> {
        self.outbox.links.record_receive(
            now,
            peer,
            get_frame_len::<S>(&message),
            &self.outbox.timing,
        );
        match message {
            Message::Heartbeat(report) => self.receive_report(now, peer, &report),
            Message::Offer(offer) => return Ok(self.receive_offer(now, peer, &offer, store)),
            Message::Request(request) => {
                return Ok(self.receive_request(now, peer, &request, store));
            }
            Message::Forecast(forecast) => {
                let class = self.receive_offer(now, peer, &forecast.offer, store);
                let transfer = self.table.find_transfer_mut(&forecast.offer.progress.id);
                return Ok(transfer.map_or(class, |it| {
                    it.receive_forecast(now, peer, &forecast, &mut self.outbox)
                }));
            }
            Message::Reject(reject) => return Ok(self.receive_reject(now, peer, &reject)),
            Message::Standby(standby) => {
                if let Some(transfer) = self.table.find_transfer_mut(&standby.id) {
                    transfer.availability.set_standby(peer, standby.is_standby);
                }
            }
            Message::Withdraw(id) => {
                if let Some(transfer) = self.table.find_transfer_mut(&id) {
                    transfer.reset_peer(now, peer, &mut self.outbox);
                }
            }
            Message::Chunk { progress, delivery, chunk } => {
                self.receive_report(now, peer, &progress.link);
                self.activate(now);
                let (id, identity) = (progress.id, self.outbox.links[peer].get_identity());
                let arrival = Arrival { peer, progress, delivery, chunk };
                receive::check_credit(now, &arrival, &mut self.scheduler, &mut self.outbox)?;
                return receive::keep_chunk(
                    now,
                    arrival,
                    &mut self.table,
                    &mut self.scheduler,
                    &mut self.deferred,
                    store,
                    &mut self.outbox,
                )
                .inspect_err(|_| self.admission.missed.exclude_identity(&id, identity));
            }
            Message::PaddingRequest(len) => {
                self.outbox.links[peer].receive_padding_request(len);
                self.uplink.wake(now);
            }
            Message::Padding { len } if self.outbox.links[peer].receive_padding(now, len) => {
                self.request_padding(now, peer);
                // Padding in tiny frames would cost far more than its bytes.
                return Ok(if len >= 1024 { FrameClass::Useful } else { FrameClass::Control });
            }
            Message::Padding { len } => {
                return Err(Box::new(Offense::UnrequestedBytes { byte_count: len.into() }));
            }
            _ => {}
        }
        Ok(FrameClass::Control)
    }

    fn receive_report(&mut self, now: Timestamp, peer: PeerKey, report: &LinkReport) {
        let is_first = !self.outbox.links[peer].has_received_report();
        self.outbox.links.receive_report(now, peer, report, &self.outbox.timing);
        // The answer gives the peer the round trip and its first push credit.
        if is_first {
            self.outbox.send_heartbeat(now, peer);
        }
    }

    fn request_padding(&mut self, now: Timestamp, peer: PeerKey) {
        let is_busy = self
            .table
            .list_transfers()
            .iter()
            .any(|it| it.is_downloading() && it.lifecycle.is_live());
        if let Some(len) = self.outbox.links.take_padding_request(now, peer, is_busy) {
            self.outbox.send_message(now, peer, Message::PaddingRequest(len));
        }
    }

    fn receive_offer(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        offer: &Offer,
        store: &CommitmentStore,
    ) -> FrameClass {
        self.receive_report(now, peer, &offer.progress.link);
        let id = offer.progress.id;
        let is_new = self.table.find_transfer(&id).is_none();
        if is_new && !self.build_selection(store).open_for_offer(now, peer, offer) {
            return FrameClass::Control;
        }
        self.activate(now);
        let transfer = self.table.find_transfer_mut(&id).expect("the transfer is open");
        let class = transfer.receive_offer(now, peer, offer, &mut self.outbox);
        // The peer sends no chunk twice, unless a query starts the exchange over.
        if is_new
            && !transfer.is_complete()
            && self.outbox.links[peer].may_have_discarded_chunks(id.height)
        {
            transfer.send_offer(now, peer, true, &mut self.outbox);
        }
        if offer.is_query && transfer.servable.is_some() {
            transfer.send_offer(now, peer, false, &mut self.outbox);
        } else if offer.is_query {
            transfer.availability.schedule_offer(peer);
        }
        transfer.invite_peers_once(now, &mut self.outbox);
        class
    }

    fn receive_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        request: &Request,
        store: &CommitmentStore,
    ) -> FrameClass {
        self.receive_report(now, peer, &request.progress.link);
        self.activate(now);
        let id = request.progress.id;
        let announcement = store.find_announcement(&id).filter(|_| self.table.bodies.is_held(&id));
        let transfer = match announcement {
            Some(announcement) => self.table.open_transfer(
                now,
                (id, announcement),
                Some(peer),
                store,
                &mut self.outbox,
            ),
            None => self.table.find_transfer_mut(&id),
        };
        let Some(transfer) = transfer else {
            self.outbox.reject_requests(now, peer, id, &request.indexes);
            self.outbox.send_message(now, peer, Message::Withdraw(id));
            return classify_rejection(request.indexes.len());
        };
        transfer.receive_request(now, peer, request, &mut self.outbox)
    }

    fn receive_reject(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        Reject { id, indexes }: &Reject,
    ) -> FrameClass {
        let mut transfer = self.table.find_transfer_mut(id);
        let Outbox { links, timing, .. } = &self.outbox;
        let mut is_expected = !indexes.is_empty();
        for &index in indexes {
            let lacking = transfer.as_mut().filter(|it| !it.availability.is_held(index));
            let ending = if lacking.is_some() { Ending::Refused } else { Ending::Cancelled };
            if let Some(transfer) = lacking {
                transfer.availability.remove_offer(peer, index);
                transfer.forecasts.postpone_chunk(peer, index, now + 4 * timing.queue_us);
            }
            is_expected &=
                self.scheduler.finish_request(now, peer, (*id, index), ending, links, timing);
        }
        if is_expected { FrameClass::Useful } else { FrameClass::Useless }
    }

    /// Notes a commitment that the store has just reserved. Only such a one can become live.
    pub fn add_commitment(&mut self, now: Timestamp, id: CommitmentId) {
        self.finish_searches();
        self.admission.add_commitment(now, id);
    }

    /// Records the transfers that have closed. Call it before a witness is needed anew, because its
    /// earlier completion would cancel that.
    fn finish_searches(&mut self) {
        for (id, outcome) in self.table.take_search_outcomes() {
            self.admission.finish_search(id, outcome);
        }
    }

    /// Fetches a witness whose announcement this node could not use when it arrived.
    pub fn require_witness(&mut self, now: Timestamp, id: CommitmentId) {
        self.finish_searches();
        self.admission.missed.require_witness(now, id);
    }

    /// Starts the download of an announced witness if it is live, and then announces it to all
    /// neighbors. Returns true if it has done so.
    pub fn receive_announce(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        id: CommitmentId,
        announce: &Announce,
        store: &CommitmentStore,
    ) -> bool {
        let wait_us = self.outbox.links[peer].get_wait_us(now, announce.sent_at_us);
        let age_us = u64::from(announce.age_us) + wait_us;
        let transfer = self.table.find_transfer_mut(&id);
        transfer.into_iter().for_each(|transfer| transfer.availability.repeat_offers(peer));
        if !self.build_selection(store).open_for_announce(now, peer, id, age_us) {
            return false;
        }
        let transfer = self.table.find_transfer_mut(&id).expect("the transfer is open");
        transfer.spread_announcement(now, Some(peer), &mut self.outbox);
        // A single chunk needs no plan: it follows the announcement, at one one-way delay for each hop.
        let link = &self.outbox.links[peer];
        if transfer.is_single_chunk()
            && link.get_policy().accepts_forecasts
            && link.has_allowance()
            && !link.is_allowance_strict()
            && self.scheduler.can_park_request(peer)
            && !self.scheduler.has_open_request(peer, id)
        {
            self.scheduler.add_parked_request(now, peer, id);
            transfer.send_request(now, peer, vec![0], &mut self.outbox);
        }
        self.update_priorities(now, store);
        true
    }

    /// Asks every peer for its offers of `id`, if that transfer is open.
    pub fn query_peers(&mut self, now: Timestamp, id: &CommitmentId) {
        let Some(transfer) = self.table.find_transfer_mut(id) else { return };
        for peer in Vec::from_iter(self.outbox.links.list_links().map(|(peer, _)| peer)) {
            transfer.send_offer(now, peer, true, &mut self.outbox);
        }
    }

    /// Announces a commitment that is not live to all neighbors other than `source`.
    pub fn forward_announcement(
        &mut self,
        now: Timestamp,
        announcement: &VerifiedAnnouncement,
        source: Option<PeerKey>,
    ) {
        let neighbors = self
            .outbox
            .links
            .list_links()
            .filter(|(peer, link)| link.get_policy().is_neighbor && Some(*peer) != source);
        for peer in neighbors.map(|(peer, _)| peer).collect::<Vec<_>>() {
            self.outbox.send_message(now, peer, build_announce(now, announcement, None));
        }
    }

    /// Takes the whole body that this node's producer has signed, and scatters it. With `is_repeat`,
    /// the commitment was known before, and only the peers that lack the body get it.
    pub fn publish_body(
        &mut self,
        now: Timestamp,
        announcement: VerifiedAnnouncement,
        chunks: Vec<S::Verified>,
        is_repeat: bool,
        store: &CommitmentStore,
    ) {
        let (commitment, id) = (announcement.commitment, announcement.commitment.compute_id());
        let is_in_memory = self.table.bodies.find_body(&id).is_some_and(|body| body.is_complete());
        let is_spreading = self.table.find_transfer(&id).is_some_and(|it| {
            let mut exchanges = it.availability.list_exchanges();
            it.scatter.is_some()
                || (it.lifecycle.is_live() && exchanges.any(|(_, it)| it.get_offered_count() > 0))
        });
        if is_in_memory && is_spreading {
            return;
        }
        self.table.close_transfer(now, &id, &mut self.outbox);
        if !is_in_memory {
            self.table.bodies.remove_body(&id);
            // The body is in memory already and cannot be fetched, so it is kept even without room.
            let priority = Priority { class: Class::Current, order: now };
            self.table.evict_bodies(now, &commitment, priority, store, &mut self.outbox);
            self.table.bodies.insert_published(now, id, commitment, chunks);
            self.outbox.push_output(Output::ChunksReadable(commitment));
            self.outbox.push_output(Output::BodyCompleted(commitment));
        }
        if !self.table.make_room_for_live(now, (id, &commitment), true, &mut self.outbox) {
            return self.forward_announcement(now, &announcement, None);
        }
        let Some(transfer) =
            self.table.open_transfer(now, (id, announcement), None, store, &mut self.outbox)
        else {
            return self.forward_announcement(now, &announcement, None);
        };
        match is_repeat {
            true => transfer.lifecycle.mark_repeated(now, now, &self.outbox.timing),
            false => transfer.lifecycle.mark_spreading(now, now, now),
        }
        transfer.queried_peers = is_repeat.then(BTreeSet::new);
        transfer.lifecycle.record_completion(now);
        self.outbox.links.record_publish();
        transfer.start_scatter(now, 0..commitment.get_chunk_count(), &mut self.outbox);
        transfer.update_recipients(now, self.uplink.get_recipients_mut(), &mut self.outbox);
        self.update_priorities(now, store);
        crate::uplink::finish_scatters(now, self.table.list_transfers_mut().0, &self.outbox);
    }

    /// Notes a new header that names `producer`.
    pub fn record_header(&mut self, producer: &PublicKey) {
        self.admission.refund_signer(producer, &self.outbox.timing);
    }

    /// Takes a header, a schedule or an accepted commitment into account.
    pub fn update_priorities(&mut self, now: Timestamp, store: &CommitmentStore) {
        self.build_selection(store).update_priorities(now);
        if self.is_active(now) {
            self.activate(now);
        }
    }

    /// Fetches a witness of one of the latest headers that this node has only just learned of.
    pub fn fetch_if_missed(&mut self, now: Timestamp, block: BlockId, store: &CommitmentStore) {
        self.build_selection(store).fetch_if_missed(now, block);
    }

    fn build_selection<'a>(&'a mut self, store: &'a CommitmentStore) -> Selection<'a, S> {
        let Self { admission, table, outbox, .. } = self;
        Selection { admission, table, outbox, store }
    }

    /// Notes that a client waits for `block`, so that a missing body is fetched.
    pub fn demand_witness(&mut self, now: Timestamp, block: BlockId, store: &CommitmentStore) {
        self.table.store_unread_bodies();
        self.admission.add_demand(now, block, true);
        if let Some((id, _)) = store.find_choice(block)
            && self.table.bodies.record_demand(&id)
        {
            self.outbox.push_output(Output::BodyDemanded(id));
        }
        self.build_selection(store).open_demanded(now, block);
        self.update_priorities(now, store);
    }

    /// Drops a body whose commitment is no longer on record.
    pub fn discard_body(&mut self, now: Timestamp, id: CommitmentId) {
        if self.table.bodies.set_stored(id, false) {
            self.outbox.push_output(Output::DeleteBody(id));
        }
        self.table.remove_body(now, &id, &mut self.outbox);
    }

    /// Offers a complete body to the disk cache, unless only a peer has needed it.
    pub fn store_body(&mut self, id: &CommitmentId, store: &CommitmentStore) {
        let is_for_peer = self.table.bodies.find_body(id).is_some_and(|body| body.is_for_peer())
            && self.table.find_transfer(id).is_some_and(|it| it.lifecycle.get_client().is_some());
        if !is_for_peer {
            self.table.store_body(id, store, &mut self.outbox);
        }
    }

    pub fn set_body_stored(&mut self, now: Timestamp, id: CommitmentId, is_stored: bool) {
        self.table.set_stored(now, id, is_stored, &mut self.outbox);
    }

    pub fn finish_disk_read(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        index: u32,
        chunk: Option<S::Raw>,
    ) {
        let commitment = self.table.find_transfer(&id).map(|transfer| *transfer.get_commitment());
        if !self.table.bodies.finish_disk_read(now, (id, index), commitment.as_ref(), chunk) {
            self.outbox.push_output(Output::DeleteBody(id));
            self.table.set_stored(now, id, false, &mut self.outbox);
        }
        self.uplink.wake(now);
    }

    fn activate(&mut self, now: Timestamp) {
        self.next_tick_at.get_or_insert(now);
        self.uplink.wake(now);
    }

    fn is_active(&self, now: Timestamp) -> bool {
        let is_recent = |transfer: &Transfer| {
            now < transfer.lifecycle.get_use_time() + 4 * self.outbox.timing.queue_us
        };
        self.table
            .list_transfers()
            .iter()
            .any(|it| it.is_downloading() || it.scatter.is_some() || is_recent(it))
    }

    /// Runs the request scheduler and sends offers, if their time has come.
    pub fn handle_tick(&mut self, now: Timestamp, store: &CommitmentStore) {
        let Some(due_at) = self.next_tick_at.filter(|due_at| *due_at <= now) else { return };
        self.outbox.links.record_timer_lateness(now - due_at, &self.outbox.timing);
        self.run_round(now, store);
    }

    fn run_round(&mut self, now: Timestamp, store: &CommitmentStore) {
        let Self { table, scheduler, deferred, outbox, .. } = self;
        receive::release_deferred_chunks(now, table, scheduler, deferred, store, outbox);
        let is_downloading = self.table.list_transfers().iter().any(|it| !it.is_complete());
        for peer in self.outbox.links.adjust_rates(now, is_downloading, &self.outbox.timing) {
            self.outbox.push_output(Output::SampleSocket(peer));
        }
        self.outbox.timing.set_chunk_time(self.outbox.links.get_download_chunk_us());
        crate::download::request_chunks(
            now,
            &mut self.table,
            &mut self.scheduler,
            store,
            &mut self.outbox,
        );
        let transfers = self.table.list_transfers_mut().0;
        for transfer in transfers.iter_mut() {
            transfer.update_recipients(now, self.uplink.get_recipients_mut(), &mut self.outbox);
        }
        crate::uplink::finish_scatters(now, transfers, &self.outbox);
        transfers.iter_mut().for_each(|transfer| transfer.send_due_offers(now, &mut self.outbox));
        self.uplink.wake(now);
        let tick_us = self.outbox.timing.tick_us
            + (self.outbox.links.get_loop_delay_us() as f64 * 0.5) as u64;
        self.outbox.timing.round_us = compute_long_round_us(
            self.table.list_transfers(),
            &self.outbox.links,
            &self.outbox.timing,
        );
        self.round_end_at = now + self.outbox.timing.round_us;
        self.next_tick_at = self.is_active(now).then_some(self.round_end_at.max(now + tick_us));
    }

    /// Does what is not urgent. Call it about every 50 ms.
    pub fn maintain(&mut self, now: Timestamp, store: &CommitmentStore) {
        let elapsed_us = now - std::mem::replace(&mut self.maintained_at, now);
        let timing = self.outbox.timing;
        self.scheduler.decay_estimates(elapsed_us, &self.outbox.links, &timing);
        self.uplink.get_recipients_mut().decay_delays(elapsed_us, &timing);
        self.admission.expire_entries(now, &timing);
        for transfer in self.table.list_transfers().iter().filter(|it| it.is_complete()) {
            self.admission.record_completion(&transfer.id);
        }
        self.finish_searches();
        self.table.bodies.expire_disk_reads(now);
        let is_found = |it: &Transfer| {
            !it.lifecycle.is_live() && it.lifecycle.get_completion_time() >= Some(now - elapsed_us)
        };
        if self.table.list_transfers().iter().any(is_found) {
            self.build_selection(store).repeat_lowest_searches(now);
        }
        self.build_selection(store).open_all_demanded(now);
        self.build_selection(store).query_missed(now);
        self.update_priorities(now, store);
        self.table.close_idle_transfers(now, &mut self.outbox);
        self.starvation.update_links(now, self.table.list_transfers(), &mut self.outbox);
        if self.next_tick_at.is_none() {
            self.run_round(now, store);
        }
        for peer in self.outbox.links.list_heartbeats_due(now) {
            self.outbox.send_heartbeat(now, peer);
        }
        for peer in self.outbox.links.list_links().map(|(peer, _)| peer).collect::<Vec<_>>() {
            if let Some(is_lengthened) = self.outbox.links[peer].take_path_change() {
                self.outbox.push_output(Output::PathChanged { peer, is_lengthened });
            }
            self.request_padding(now, peer);
        }
    }

    pub fn pop_output(&mut self) -> Option<Output<S>> {
        self.outbox.pop_output()
    }

    /// Queues the next chunk as an output, if the pacer allows one. Chunks are chosen one call at a
    /// time, so a connection that becomes blocked between two calls gets no further one.
    pub fn send_next_chunk(&mut self, now: Timestamp) {
        let (transfers, bodies) = self.table.list_transfers_mut();
        self.uplink.send_next(now, transfers, bodies, &mut self.outbox);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let send_at = self.uplink.get_wake_time().map(|time| time.max(self.round_end_at));
        self.next_tick_at.into_iter().chain(send_at).min()
    }

    /// Returns the time until which received frames may wait, so that they share a wake-up.
    pub fn get_round_end(&self) -> Timestamp {
        self.round_end_at
    }

    pub fn get_body_state(&self, id: &CommitmentId) -> BodyState {
        match self.table.find_transfer(id) {
            _ if self.table.bodies.is_held(id) => BodyState::Held,
            Some(transfer) if transfer.lifecycle.is_stalled() => BodyState::Stalled,
            None if self.table.is_abandoned(id) => BodyState::Stalled,
            _ => BodyState::Downloading,
        }
    }

    pub fn is_stored(&self, id: &CommitmentId) -> bool {
        self.table.bodies.is_stored(id)
    }

    /// Returns the chunks of a complete body that is only in memory, unless it is being published.
    pub fn list_chunks_to_store(
        &self,
        id: &CommitmentId,
        store: &CommitmentStore,
    ) -> Option<Vec<S::Verified>> {
        self.table.bodies.list_chunks_to_store(&store.get_servable(id)?)
    }

    pub fn list_stored(&self) -> Vec<CommitmentId> {
        self.table.bodies.list_stored().copied().collect()
    }

    /// Returns up to `count_max` consecutive chunks from memory, also during the download.
    pub fn read_chunks(
        &self,
        deliverable: &Deliverable,
        first_index: u32,
        count_max: usize,
    ) -> Vec<S::Verified> {
        self.table.bodies.read_chunks(deliverable, first_index, count_max)
    }

    pub fn get_rtt_us(&self, peer: PeerKey) -> Option<u64> {
        self.outbox.links.find_link(peer)?.get_measured_rtt_us()
    }

    /// Returns true if the peer is not asked for chunks until it answers an overdue request.
    pub fn is_overdue(&self, peer: PeerKey) -> bool {
        self.scheduler.is_overdue(peer)
    }

    pub fn probe_link(&self, now: Timestamp) -> LinkProbe {
        LinkProbe::new(now, &self.outbox.links, &self.uplink)
    }

    /// Iterates over the open transfers.
    pub fn list_open_ids(&self) -> impl Iterator<Item = CommitmentId> {
        self.table.list_transfers().iter().map(|transfer| transfer.id)
    }

    pub fn probe_transfer(&self, id: &CommitmentId) -> Option<TransferProbe> {
        let has_memory = self.table.bodies.find_body(id).is_some();
        Some(TransferProbe::new(self.table.find_transfer(id)?, has_memory, &self.outbox.links))
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.table.bodies.get_used_bytes()
    }

    pub fn get_uplink_mbit(&self) -> u64 {
        (self.outbox.links.get_uplink_bytes_per_us() / convert_rate(1)).round() as u64
    }
}
