//! The exchange of one witness with all peers: its frames in both directions.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{Commitment, CommitmentId, PublicKey, VerifiedAnnouncement};
use witness_commitment_store::Servable;
use witness_link::{Link, ServiceClass, Timing};
use witness_primitives::{FrameClass, PeerKey, Timestamp};
use witness_wire::{Announce, ChunkScheme, Delivery, Message, Offer, Progress, Request, Standby};

use crate::availability::{Availability, Exchange};
use crate::forecast::Forecasts;
use crate::lifecycle::Lifecycle;
use crate::outbox::{Outbox, Output};
use crate::scatter::{self, RecipientHistory, Scatter, ScatterContext};
use crate::send_queue::SendQueue;

/// The offers of a fallback peer or a starved one wait for at most this multiple of `queue_us`.
const FALLBACK_WAIT_QUEUES: u64 = 4;
/// A request with more rejected indexes is no routine frame: its answer costs as much as it does.
const ROUTINE_REJECTION_COUNT_MAX: usize = 64;
/// The bytes of new offers, requests and rejects that are free for one identity, for each chunk of a
/// live witness, and in addition for the witness. Honest peers in a mesh use up to a quarter.
const GRANTED_BYTES_PER_CHUNK: u64 = 128;
const GRANTED_BYTES_PER_WITNESS: u64 = 1024;

/// The parts of one transfer. Each owns its state; the methods below turn that state into frames.
#[derive(Debug)]
pub(crate) struct Transfer {
    pub id: CommitmentId,
    pub announcement: VerifiedAnnouncement,
    /// `None` until the commitment is on disk. No chunk is offered or sent before that.
    pub servable: Option<Servable>,
    pub lifecycle: Lifecycle,
    pub availability: Availability,
    pub queue: SendQueue,
    pub forecasts: Forecasts,
    /// Present while this node is an origin of the witness.
    pub scatter: Option<Scatter>,
    /// The scatter waits, because most peers are far behind with earlier ones.
    pub is_held_back: bool,
    /// The peers that were connected when the transfer opened have been invited.
    pub has_invited_peers: bool,
    /// Present at an origin of a repeated publish. A peer that has had the witness ignores its
    /// chunks, so an exchange starts only with the peer's answer to a query.
    pub queried_peers: Option<BTreeSet<PeerKey>>,
    /// The peers that have sent a chunk for which there was no memory.
    pub discarded_senders: BTreeSet<PeerKey>,
    /// The bytes of each identity's new offers, requests and rejects. A reconnect does not lower them.
    pub granted_byte_counts: BTreeMap<PublicKey, u64>,
}

pub(crate) fn build_announce<R>(
    now: Timestamp,
    announcement: &VerifiedAnnouncement,
    published_at: Option<Timestamp>,
) -> Message<R> {
    let age_us =
        published_at.and_then(|published_at| now.saturating_sub(published_at).try_into().ok());
    let (announcement, sent_at_us) = (**announcement, now as u32);
    Message::Announce(Box::new(Announce {
        announcement,
        sent_at_us,
        age_us: age_us.unwrap_or(u32::MAX),
    }))
}

/// Returns the class of a request that is of no use, and of which `index_count` indexes are rejected.
pub(crate) fn classify_rejection(index_count: usize) -> FrameClass {
    if index_count > ROUTINE_REJECTION_COUNT_MAX {
        FrameClass::Useless
    } else {
        FrameClass::Control
    }
}

impl Transfer {
    pub fn get_commitment(&self) -> &Commitment {
        &self.announcement.commitment
    }

    pub fn is_complete(&self) -> bool {
        self.availability.get_missing_count() == 0
    }

    pub fn is_downloading(&self) -> bool {
        !self.is_complete() && !self.lifecycle.is_stalled()
    }

    pub fn has_unsent_chunks(&self) -> bool {
        self.scatter.as_ref().is_some_and(Scatter::has_unsent_chunks)
    }

    /// Returns true if the transfer still needs its body in memory.
    pub fn is_in_progress(&self) -> bool {
        self.is_downloading() || self.has_unsent_chunks()
    }

    /// Returns true if the witness has been downloaded for `client`, which has yet to be sent a
    /// chunk that it lacks. The previous release does not report that its download has ended.
    pub fn is_unserved(&self, client: PeerKey) -> bool {
        let needs_chunk = |it: &Exchange| {
            !it.is_complete()
                && (0..self.get_chunk_count())
                    .any(|index| !it.has_chunk(index) && !self.queue.was_sent(client, index))
        };
        self.lifecycle.get_client() == Some(client)
            && self.lifecycle.get_completion_time().is_some()
            && self.availability.find_exchange(client).is_some_and(needs_chunk)
    }

    pub fn has_signer(&self, signer: &PublicKey) -> bool {
        self.get_commitment().producer == *signer
    }

    pub fn get_chunk_count(&self) -> u32 {
        self.availability.get_chunk_count()
    }

    /// Returns true if a later download of `signer` may have to wait for this one. It waits only for
    /// a limited time for that of another signer, who decides how slow that is.
    pub fn downloads_before(&self, now: Timestamp, signer: &PublicKey, timing: &Timing) -> bool {
        self.is_downloading()
            && (self.has_signer(signer) || self.lifecycle.get_age_us(now) < timing.get_idle_us())
    }

    /// Returns true if the scatter of `later` may have to wait for this one. It does not while
    /// another signer has yet to supply the chunks, or while no peer has asked for a repeat.
    pub fn scatters_before(&self, later: &Self) -> bool {
        let is_lacking = |exchange: &Exchange| !exchange.is_complete();
        self.scatter.is_some()
            && (self.is_complete() || self.has_signer(&later.get_commitment().producer))
            && (self.queried_peers.is_none() || self.availability.list_reporters().any(is_lacking))
    }

    /// Such a witness can be requested ahead of the data without a forecast.
    pub fn is_single_chunk(&self) -> bool {
        self.availability.get_chunk_count() == 1
    }

    fn is_origin_for(&self, peer: PeerKey, link: &Link) -> bool {
        match link.exchanges_forecasts() {
            true => self.is_scattering(),
            false => {
                let is_recipient = scatter::is_target(link) && !self.queue.has_excess_chunks(peer);
                // One reply of a witness that is held back would spread, and take a body's memory at every node.
                self.scatter.is_some() && (is_recipient || self.is_held_back)
            }
        }
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.availability.remove_peer(peer);
        self.queue.remove_peer(peer);
        self.discarded_senders.remove(&peer);
        self.forecasts.remove_peer(peer);
        self.scatter.iter_mut().for_each(|scatter| scatter.remove_peer(peer));
        self.queried_peers.as_mut().map(|peers| peers.remove(&peer));
    }

    fn build_progress<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        outbox: &mut Outbox<S>,
    ) -> Progress {
        let link = &mut outbox.links[peer];
        let is_origin = self.is_origin_for(peer, link);
        let chunks = self.availability.take_offer(now, peer, self.servable.is_some(), is_origin);
        Progress { link: link.build_report(now), id: self.id, chunks, is_origin }
    }

    pub fn build_offer<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        is_query: bool,
        outbox: &mut Outbox<S>,
    ) -> Offer {
        let progress = self.build_progress(now, peer, outbox);
        Offer { progress, is_query, is_stalled: self.lifecycle.needs_sources() }
    }

    pub fn send_offer<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        is_query: bool,
        outbox: &mut Outbox<S>,
    ) {
        let offer = self.build_offer(now, peer, is_query, outbox);
        outbox.send_message(now, peer, Message::Offer(offer));
    }

    pub fn send_due_offers<S: ChunkScheme>(&mut self, now: Timestamp, outbox: &mut Outbox<S>) {
        if self.servable.is_some() {
            let peers = self.availability.take_offer_candidates(now);
            let is_origin = |peer| (peer, self.is_origin_for(peer, &outbox.links[peer]));
            let roles: Vec<_> = peers.into_iter().map(is_origin).collect();
            let peers =
                self.availability.list_offers_due(now, &outbox.links, &outbox.timing, roles);
            for peer in self.availability.pace_offers(now, peers, &outbox.links, &outbox.timing) {
                // Backpressure: without offers, a private origin prefers its other sentries.
                let is_deferred = outbox.links[peer].get_policy().service_class
                    == ServiceClass::Preferred
                    && self.scatter.as_ref().is_some_and(|it| it.is_blocked(now, &outbox.timing))
                    && self.availability.find_exchange(peer).is_some_and(|it| it.is_origin());
                if !is_deferred {
                    self.send_offer(now, peer, false, outbox);
                }
            }
        }
    }

    pub fn send_request<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        indexes: Vec<u32>,
        outbox: &mut Outbox<S>,
    ) {
        indexes.iter().for_each(|index| self.availability.add_requested(*index));
        outbox.links[peer].add_open_requests(indexes.len());
        let (progress, is_live) =
            (self.build_progress(now, peer, outbox), self.lifecycle.is_live());
        outbox.send_message(now, peer, Message::Request(Request { progress, is_live, indexes }));
    }

    pub fn send_chunk<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        delivery: Delivery,
        chunk: &S::Verified,
        outbox: &mut Outbox<S>,
    ) {
        let (identity, chunk_count) = (outbox.links[peer].get_identity(), self.get_chunk_count());
        self.queue.record_send(peer, identity, chunk_count);
        let progress = self.build_progress(now, peer, outbox);
        if delivery != Delivery::Reply {
            outbox.links[peer].record_push();
        }
        self.lifecycle.record_use(now);
        outbox.send_message(
            now,
            peer,
            Message::Chunk { progress, delivery, chunk: S::to_raw(chunk) },
        );
    }

    fn send_announce<S: ChunkScheme>(&self, now: Timestamp, peer: PeerKey, outbox: &mut Outbox<S>) {
        let message = build_announce(now, &self.announcement, self.lifecycle.get_publish_time());
        outbox.send_message(now, peer, message);
    }

    /// Starts the exchange with `peer`, if its link is used for this witness and it has none yet.
    pub fn invite_peer<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        outbox: &mut Outbox<S>,
    ) {
        let policy = outbox.links[peer].get_policy();
        let is_used =
            policy.is_neighbor || self.scatter.as_ref().is_some_and(|it| it.has_recipient(peer));
        let is_spreading = self.lifecycle.get_publish_time().is_some();
        if !is_used && policy.is_searched {
            let is_missing =
                self.lifecycle.needs_sources() || !(is_spreading || self.is_complete());
            if is_missing && self.availability.add_peer(peer) {
                self.send_offer(now, peer, true, outbox);
            }
            return;
        }
        if !is_used || (self.is_complete() && !is_spreading) {
            return;
        }
        if let Some(queried_peers) = self.queried_peers.as_mut().filter(|_| is_spreading) {
            if self.availability.find_exchange(peer).is_none() && queried_peers.insert(peer) {
                self.send_announce(now, peer, outbox);
                self.send_offer(now, peer, true, outbox);
            }
        } else if self.availability.add_peer(peer) {
            match is_spreading {
                true => self.send_announce(now, peer, outbox),
                false => self.send_offer(now, peer, true, outbox),
            }
        }
    }

    pub fn invite_peers_once<S: ChunkScheme>(&mut self, now: Timestamp, outbox: &mut Outbox<S>) {
        if !self.has_invited_peers {
            self.invite_peers(now, outbox);
        }
    }

    fn invite_peers<S: ChunkScheme>(&mut self, now: Timestamp, outbox: &mut Outbox<S>) {
        self.has_invited_peers = true;
        for peer in outbox.links.list_links().map(|(peer, _)| peer).collect::<Vec<_>>() {
            self.invite_peer(now, peer, outbox);
        }
    }

    /// Tells every peer that the witness is live. `source` has said so, and needs no answer.
    pub fn spread_announcement<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        source: Option<PeerKey>,
        outbox: &mut Outbox<S>,
    ) {
        for (peer, _) in
            self.availability.list_exchanges().filter(|(peer, _)| Some(*peer) != source)
        {
            self.send_announce(now, peer, outbox);
        }
        source.map(|source| self.availability.add_peer(source));
        self.queue.set_first_announcer(source);
        self.invite_peers(now, outbox);
    }

    /// Voids what `peer` has offered, requested and been sent.
    pub fn reset_peer<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        outbox: &mut Outbox<S>,
    ) {
        outbox.reject_requests(now, peer, self.id, &self.queue.reset_peer(peer));
        self.forecasts.reset_peer(peer);
        if !self.availability.find_exchange(peer).is_some_and(|exchange| exchange.is_excluded()) {
            self.availability.remove_peer(peer);
        }
    }

    /// Ends the exchange with a peer that has sent an invalid chunk.
    pub fn exclude_peer<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        outbox: &mut Outbox<S>,
    ) {
        self.reset_peer(now, peer, outbox);
        self.availability.exclude_peer(peer);
        outbox.send_message(now, peer, Message::Withdraw(self.id));
    }

    /// Rejects every open request. Unless `is_held`, it also withdraws this node's offers.
    pub fn close<S: ChunkScheme>(mut self, now: Timestamp, is_held: bool, outbox: &mut Outbox<S>) {
        for peer in self.queue.list_clients() {
            outbox.reject_requests(now, peer, self.id, &self.queue.reset_peer(peer));
        }
        for (peer, _) in
            self.availability.list_exchanges().filter(|(_, it)| !is_held && !it.is_excluded())
        {
            outbox.send_message(now, peer, Message::Withdraw(self.id));
        }
    }

    /// Takes the offers of any frame. Returns true if one was new.
    pub fn receive_progress<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        progress: &Progress,
        outbox: &mut Outbox<S>,
    ) -> bool {
        let link = &outbox.links[peer];
        let wait_us_max = FALLBACK_WAIT_QUEUES * outbox.timing.queue_us;
        let wait_us = match (link.is_starved(), link.get_policy().is_fallback) {
            (true, _) => wait_us_max,
            (false, true) => wait_us_max.min(link.get_rtt_us()),
            (false, false) => 0,
        };
        let is_new =
            self.availability.add_offers(peer, progress, link.get_heard_time(), now + wait_us);
        self.lifecycle.record_use(now);
        if is_new {
            if let Some((scatter, exchange)) =
                self.scatter.as_mut().zip(self.availability.find_exchange(peer))
            {
                scatter.record_offers(now, peer, exchange, link);
            }
            outbox.reject_requests(
                now,
                peer,
                self.id,
                &self.queue.cancel_requests(peer, &self.availability),
            );
        }
        is_new
    }

    pub fn receive_offer<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        offer: &Offer,
        outbox: &mut Outbox<S>,
    ) -> FrameClass {
        if offer.is_query {
            self.reset_peer(now, peer, outbox);
            if self.lifecycle.get_publish_time().is_some() {
                self.send_announce(now, peer, outbox);
            }
        }
        // A query repeats old offers. As activity, they would keep a stalled scatter from ending.
        let scatter = self.scatter.take_if(|_| offer.is_query);
        let is_new = self.receive_progress(now, peer, &offer.progress, outbox);
        self.scatter = self.scatter.take().or(scatter);
        // A peer that resets its exchange could repeat the same offers without end.
        match is_new && !self.queue.was_reset(peer) && self.lifecycle.is_live() {
            true => FrameClass::Useful,
            false => FrameClass::Control,
        }
    }

    /// Returns the class of an offer, request or reject of `wire_len` bytes that is new to this transfer.
    /// A peer can make the same frame new again, by a cancellation or a reject, so only a grant is free.
    /// It can also replace a transfer that was never live, and its own connection.
    pub fn charge_grant(&mut self, now: Timestamp, link: &Link, wire_len: u64) -> FrameClass {
        let is_link_older = now - link.get_open_time() >= self.lifecycle.get_age_us(now);
        let granted_bytes_max =
            GRANTED_BYTES_PER_WITNESS + GRANTED_BYTES_PER_CHUNK * u64::from(self.get_chunk_count());
        let granted_bytes = self.granted_byte_counts.entry(link.get_identity()).or_default();
        *granted_bytes += wire_len;
        match self.lifecycle.has_been_live() && is_link_older && *granted_bytes <= granted_bytes_max
        {
            true => FrameClass::Useful,
            false => FrameClass::Provisional,
        }
    }

    pub fn receive_request<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        request: &Request,
        outbox: &mut Outbox<S>,
    ) -> FrameClass {
        self.receive_progress(now, peer, &request.progress, outbox);
        let is_excluded = self.availability.find_exchange(peer).is_some_and(|it| it.is_excluded());
        let can_park = outbox.links[peer].exchanges_forecasts() || self.is_single_chunk();
        let is_accepted = |index: &u32| {
            (self.availability.is_held(*index)
                || (can_park && *index < self.availability.get_chunk_count()))
                && !is_excluded
                && self.queue.add_request(peer, &outbox.links[peer], *index, request.is_live)
        };
        let (accepted, rejected): (Vec<u32>, Vec<u32>) =
            request.indexes.iter().copied().partition(is_accepted);
        outbox.reject_requests(now, peer, self.id, &rejected);
        let is_new = !self.queue.is_repeating(peer) && outbox.links[peer].is_in_good_standing();
        if is_new && accepted.len() > rejected.len() {
            FrameClass::Useful
        } else {
            classify_rejection(rejected.len())
        }
    }

    /// Rejects the requests for a live witness that have waited too long for an idle uplink. The next
    /// offer lets the peer repeat them.
    pub fn reject_expired_requests<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox<S>,
    ) {
        if self.lifecycle.is_live() && !self.is_single_chunk() {
            for (peer, indexes) in self.queue.expire_requests(now, &outbox.links, &outbox.timing) {
                outbox.reject_requests(now, peer, self.id, &indexes);
                self.availability.schedule_offer(peer);
            }
        }
    }

    /// Passes on a chunk that an origin has scattered to this node. A sentry scatters what its
    /// private peer gives it, and any other node pushes it. An origin has no uplink to spare for
    /// pushes, so it scatters the chunk if that `is_new`. Peers have no transfer for a witness that was
    /// never live.
    pub fn forward_chunk<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        source: PeerKey,
        index: u32,
        is_new: bool,
        outbox: &mut Outbox<S>,
    ) {
        let Outbox { links, timing, .. } = &*outbox;
        let is_private = links[source].get_policy().service_class == ServiceClass::Preferred;
        if is_private || (is_new && self.scatter.is_some()) {
            self.start_scatter(now, index..index + 1, outbox);
        } else if self.scatter.is_none() && self.lifecycle.has_been_live() {
            self.queue.add_pushes(now, source, (index, None), &self.availability, links, timing);
        }
    }

    /// Passes on a new chunk that a recipient has pushed into this node's region.
    pub fn push_within_region<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        source: PeerKey,
        index: u32,
        outbox: &Outbox<S>,
    ) {
        let Outbox { links, timing, .. } = outbox;
        let count = links[source].get_policy().regional_push_count;
        // An origin pushes only chunks that have spread.
        let is_origin = self.availability.find_exchange(source).is_none_or(Exchange::is_origin);
        if count > 0 && !is_origin && self.lifecycle.is_live() {
            self.queue.add_pushes(
                now,
                source,
                (index, Some(count)),
                &self.availability,
                links,
                timing,
            );
        }
    }

    /// Starts a round of the scatter: it invites new recipients, and puts the other targets on standby.
    pub fn update_recipients<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        history: &mut RecipientHistory,
        outbox: &mut Outbox<S>,
    ) {
        let Self { scatter: Some(scatter), availability, queue, .. } = self else { return };
        let Outbox { links, timing, .. } = &*outbox;
        let changes = scatter.start_round(
            now,
            &ScatterContext { availability, queue, links, timing },
            history,
        );
        changes.added_peers.into_iter().for_each(|peer| self.invite_peer(now, peer, outbox));
        if changes.needs_connections {
            outbox.push_output(Output::RecipientsFailed);
        }
        let find_change = |(peer, exchange): (PeerKey, &Exchange)| {
            let link = &outbox.links[peer];
            let is_origin = self.is_origin_for(peer, link);
            let is_muted = self.scatter.as_ref().is_some_and(|it| !it.has_recipient(peer));
            // A sentry needs its neighbors' offers for the other sentries' chunks.
            let is_standby = is_muted
                && scatter::is_target(link)
                && (self.is_complete() || !link.get_policy().is_neighbor);
            let has_changed = is_muted != exchange.is_muted()
                || is_standby != exchange.has_advertised_standby()
                || is_origin != exchange.has_advertised_origin();
            has_changed.then_some((peer, is_muted, is_standby))
        };
        for (peer, is_muted, is_standby) in
            Vec::from_iter(self.availability.list_exchanges().filter_map(find_change))
        {
            self.availability.set_muted(peer, is_muted);
            if self.availability.advertise_standby(peer, is_standby)
                && outbox.links[peer].supports_standby()
            {
                let standby = Standby { id: self.id, is_standby };
                outbox.send_message(now, peer, Message::Standby(standby));
            }
        }
    }

    pub fn start_scatter<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        indexes: std::ops::Range<u32>,
        outbox: &mut Outbox<S>,
    ) {
        let is_new = self.scatter.is_none();
        let scatter = self.scatter.get_or_insert_with(|| {
            Scatter::new(now, self.availability.get_chunk_count(), self.queried_peers.is_some())
        });
        indexes.for_each(|index| scatter.add_chunk(now, index));
        if is_new {
            self.availability.mute_new_peers();
            self.invite_peers(now, outbox);
        }
    }
}
