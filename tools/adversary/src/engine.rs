//! The wrapper between a driver and an honest node.

use std::collections::VecDeque;

use witness_commitment::{Commitment, PublicKey};
use witness_protocol::wire::{
    ChunkSummary, ExpectedChunk, Forecast, LinkReport, LinkUse, Offer, Reject, Request,
    get_frame_len,
};
use witness_protocol::{Action, ConnectionId, Engine, Event, Message, Node, Timestamp};
use witness_scenario::Adversary;

use crate::connections::Connections;
use crate::flood::{FloodSource, build_progress};
use crate::offers::FalseOffers;
use crate::producer::FaultyProducer;
use crate::{FaultConfig, FaultHandle, TamperScheme};

/// A flood is sent in bursts of this duration, so that timers stay coarse.
const FLOOD_BURST_US: u64 = 2000;
/// The wait after no connection had anything to be flooded with.
const FLOOD_IDLE_US: u64 = 20_000;
/// Forgeries for the next height. Each real announcement is preceded by one more for each peer.
const FORGERIES_PER_S: u64 = 20;
/// How many excess commitments precede the real one: more than a peer keeps for one height.
const LEADING_EXCESS_COUNT: usize = 16;
/// Subtracted from each reported delay. It exceeds every real round trip.
const FALSE_DELAY_US: u32 = 1_000_000;

pub struct FaultyEngine<S: TamperScheme> {
    node: Node<S>,
    handle: FaultHandle,
    adversary: Option<Adversary>,
    producer: FaultyProducer<S>,
    connections: Connections,
    false_offers: FalseOffers,
    flood_source: FloodSource,
    flood_messages_per_s: u64,
    /// The earliest time of the next flood message, in nanoseconds.
    flood_at_ns: u64,
    /// A trickler reports to its node that every connection is blocked until then.
    throttled_until: Option<Timestamp>,
    actions: VecDeque<Action<S>>,
}

impl<S: TamperScheme> FaultyEngine<S> {
    /// `node` must not have had a connection yet.
    pub fn new(node: Node<S>, config: FaultConfig, handle: FaultHandle) -> Self {
        let chain_id = node.get_config().chain_id.clone();
        Self {
            node,
            handle,
            adversary: None,
            connections: Connections::default(),
            false_offers: FalseOffers::default(),
            flood_source: FloodSource::new(chain_id.clone(), config.producer_key.clone()),
            flood_messages_per_s: config.flood_messages_per_s,
            flood_at_ns: 0,
            throttled_until: None,
            actions: VecDeque::new(),
            producer: FaultyProducer::new(chain_id, config),
        }
    }

    /// Returns false if the node must not receive `message`.
    fn alter_inbound(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        message: &mut Message<S::Raw>,
    ) -> bool {
        // The node did not ask for these chunks, and would penalize their servers.
        if self.adversary == Some(Adversary::FloodRequests)
            && let Message::Chunk { .. } = message
        {
            self.connections.open.entry(connection).and_modify(|state| state.served_at = now);
            return false;
        }
        if let Message::Announce(announce) = message {
            self.claim_witness(now, connection, &announce.announcement.commitment);
            self.start_false_offers(now, &announce.announcement.commitment);
        }
        if let Message::Chunk { progress, chunk, .. } = message
            && let Some(state) = self.connections.open.get(&connection)
        {
            self.false_offers.acknowledge_chunk(state.identity, &progress.id, S::get_index(chunk));
        }
        match (self.adversary, &mut *message) {
            (Some(Adversary::FalsifyForecasts), Message::Request(_)) => return false,
            // Acknowledged cancellations keep the node's credit at the peer.
            (Some(Adversary::FalsifyForecasts), Message::Forecast(forecast))
                if !forecast.cancelled_indexes.is_empty() =>
            {
                let indexes = std::mem::take(&mut forecast.cancelled_indexes);
                let message = Message::Reject(Reject { id: forecast.offer.progress.id, indexes });
                self.actions.push_back(Action::Send { connection, message });
            }
            _ => {}
        }
        self.producer.alter_inbound(message)
    }

    /// Makes a withholder offer a whole witness as soon as it hears of it.
    fn claim_witness(&mut self, now: Timestamp, connection: ConnectionId, commitment: &Commitment) {
        if self.adversary == Some(Adversary::Withhold) {
            let chunks = ChunkSummary::build_full(commitment.get_chunk_count());
            let progress = build_progress(now, commitment.compute_id(), chunks);
            let message = Message::Offer(Offer { progress, is_query: false, is_stalled: false });
            self.actions.push_back(Action::Send { connection, message });
        }
    }

    /// Returns the identity of the roster node that signs with `producer`.
    fn find_producer_node(&self, producer: &PublicKey) -> Option<PublicKey> {
        let mut nodes = self.node.get_roster()?.nodes.iter();
        nodes.find(|node| node.producers.contains(producer)).map(|node| node.identity)
    }

    /// Returns the node that this adversary keeps a connection to: the next height's producer.
    fn find_dial_target(&self) -> Option<PublicKey> {
        self.adversary
            .filter(|it| FalseOffers::is_used_by(*it) || *it == Adversary::FalsifyRoundTrips)?;
        let next_height = self.flood_source.get_latest().map_or(1, |(id, _)| id.height + 1);
        self.find_producer_node(&self.node.get_schedule().get_producer(next_height)?)
    }

    fn is_dial_target(&self, connection: ConnectionId) -> bool {
        let identity = self.connections.open.get(&connection).map(|state| state.identity);
        identity.is_some() && identity == self.find_dial_target()
    }

    fn start_false_offers(&mut self, now: Timestamp, commitment: &Commitment) {
        if self.adversary.is_some_and(FalseOffers::is_used_by)
            && let Some(producer) = self.find_producer_node(&commitment.producer)
        {
            self.false_offers.add_witness(now, commitment, producer);
        }
    }

    fn send_false_offers(&mut self, now: Timestamp) {
        let Some(adversary) = self.adversary else { return };
        for (producer, id, claimed) in self.false_offers.take_due_offers(now, adversary) {
            if let Some((connection, state)) = self.connections.find_connection(producer) {
                let mut progress = build_progress(now, id, claimed.summarize());
                progress.link.push_limit = state.push_limit;
                let offer = Offer { progress, is_query: false, is_stalled: false };
                self.actions.push_back(Action::Send { connection, message: Message::Offer(offer) });
            }
        }
    }

    /// Alters the offers and the link report that `message` carries to `connection`.
    fn alter_reports(&mut self, connection: ConnectionId, message: &mut Message<S::Raw>) {
        if let Message::LinkUse(link_use) = message {
            link_use.is_neighbor |= self.is_dial_target(connection);
        }
        let Some(state) = self.connections.open.get_mut(&connection) else { return };
        let report: &mut LinkReport = match message {
            Message::Heartbeat(report) => report,
            Message::Offer(Offer { progress, .. })
            | Message::Request(Request { progress, .. })
            | Message::Chunk { progress, .. } => {
                self.false_offers.alter_progress(state.identity, progress);
                &mut progress.link
            }
            _ => return,
        };
        state.push_limit = report.push_limit;
        if self.adversary == Some(Adversary::FalsifyRoundTrips) {
            report.delay_us = report.delay_us.map(|it| it.wrapping_sub(FALSE_DELAY_US));
        }
    }

    /// Queues what is sent instead of the node's `message`.
    fn alter_outbound(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        mut message: Message<S::Raw>,
    ) {
        let Some(peer) = self.connections.open.get(&connection).map(|state| state.identity) else {
            return;
        };
        let mut announced = None;
        if let Message::Announce(announce) = &message {
            announced = Some(announce.announcement.commitment);
            self.flood_source.add_announcement(announce.announcement);
            for _ in 0..LEADING_EXCESS_COUNT {
                let Some(excess) = self.producer.pop_excess(now, peer) else { break };
                self.send_flood(connection, excess);
            }
        }
        if !self.producer.alter_outbound(peer, &mut message) {
            return;
        }
        self.alter_reports(connection, &mut message);
        match (self.adversary, &mut message) {
            (Some(Adversary::CorruptChunks), Message::Chunk { chunk, .. }) => {
                *chunk = S::corrupt_chunk(chunk.clone());
            }
            (
                Some(
                    Adversary::Withhold
                    | Adversary::DropChunks
                    | Adversary::FillSlots
                    | Adversary::FakeSpread
                    | Adversary::InvertOffers
                    | Adversary::FalsifyForecasts,
                ),
                Message::Chunk { .. },
            ) => return,
            (
                Some(Adversary::Withhold),
                Message::Offer(offer) | Message::Forecast(Forecast { offer, .. }),
            ) => {
                if let Some(chunk_count) = self.flood_source.get_chunk_count(&offer.progress.id) {
                    offer.progress.chunks = ChunkSummary::build_full(chunk_count);
                    offer.is_stalled = false;
                }
            }
            (Some(Adversary::Trickle { mbit }), chunk @ Message::Chunk { .. }) => {
                let duration_us = (get_frame_len::<S>(chunk) as f64 * 8.0 / mbit).ceil() as u64;
                self.set_throttle(now, Some(now.saturating_add(duration_us)));
            }
            (Some(Adversary::ForgeAnnouncements), Message::Announce(announce)) => {
                let forgery =
                    self.flood_source.forge_announcement(now, peer, announce.announcement);
                self.send_flood(connection, forgery);
            }
            (
                Some(Adversary::FalsifyForecasts),
                Message::Offer(Offer { progress, .. }) | Message::Request(Request { progress, .. }),
            ) => progress.chunks = ChunkSummary::default(),
            (
                Some(Adversary::FalsifyForecasts),
                Message::Forecast(Forecast { offer, chunks, .. }),
            ) => {
                let chunk_count = self.flood_source.get_chunk_count(&offer.progress.id);
                let build_report =
                    |index| ExpectedChunk { index, due_in_us: 1000, generation: u8::MAX };
                *chunks = (0..chunk_count.unwrap_or(0)).map(build_report).collect();
                offer.progress.chunks = ChunkSummary::default();
            }
            // An offer would cancel the requests for the same chunks.
            (
                Some(Adversary::FloodRequests),
                Message::Offer(offer) | Message::Forecast(Forecast { offer, .. }),
            ) => {
                offer.progress.chunks = ChunkSummary::default();
            }
            _ => {}
        }
        self.actions.push_back(Action::Send { connection, message });
        announced.iter().for_each(|commitment| self.claim_witness(now, connection, commitment));
    }

    fn set_throttle(&mut self, now: Timestamp, throttled_until: Option<Timestamp>) {
        self.throttled_until = throttled_until;
        for (&connection, state) in &self.connections.open {
            match throttled_until {
                _ if state.is_blocked => {}
                Some(_) => self.node.handle_event(now, Event::SendBlocked { connection }),
                None => self.node.handle_event(now, Event::SendUnblocked { connection }),
            }
        }
    }

    fn send_flood(&mut self, connection: ConnectionId, message: Message<S::Raw>) {
        if let Some(state) = self.connections.open.get_mut(&connection) {
            let len = get_frame_len::<S>(&message);
            self.handle.record_flood(state.identity, len, state.flood_message_count == 0);
            state.flood_message_count += 1;
            self.actions.push_back(Action::Send { connection, message });
        }
    }

    /// Returns the time between flood messages, or `None` if this node does not flood.
    fn get_flood_interval_ns(&self) -> Option<u64> {
        let messages_per_s = match self.adversary {
            Some(Adversary::ForgeAnnouncements) => FORGERIES_PER_S,
            Some(
                Adversary::ReplayAnnouncements | Adversary::FloodInvalid | Adversary::FloodRequests,
            ) => self.flood_messages_per_s,
            _ => self.producer.has_excess().then_some(self.flood_messages_per_s)?,
        };
        Some(1_000_000_000_u64.div_ceil(messages_per_s))
    }

    /// Queues one flood message if one is due and a connection takes it.
    fn continue_flood(&mut self, now: Timestamp) {
        let Some(interval_ns) = self.get_flood_interval_ns() else { return };
        if self.flood_at_ns > now * 1000 {
            return;
        }
        for _ in 0..self.connections.open.len() {
            let Some((connection, state)) = self.connections.select_writable() else { return };
            let message = self
                .producer
                .pop_excess(now, state.identity)
                .or_else(|| self.flood_source.build_message::<S>(now, self.adversary?, state));
            if let Some(message) = message {
                let burst_start_ns = now.saturating_sub(FLOOD_BURST_US) * 1000;
                self.flood_at_ns = self.flood_at_ns.max(burst_start_ns) + interval_ns;
                return self.send_flood(connection, message);
            }
        }
        self.flood_at_ns = (now + FLOOD_IDLE_US) * 1000;
    }

    /// Returns `None` for a private peer, which cannot be dialed.
    fn find_address(&self, identity: PublicKey) -> Option<String> {
        let configured = self.node.get_config().peers.iter().find(|peer| peer.identity == identity);
        configured.map(|peer| peer.address.clone()).or_else(|| {
            let node =
                self.node.get_roster()?.nodes.iter().find(|node| node.identity == identity)?;
            Some(node.address.clone())
        })
    }

    /// Queues what replaces one action of the node.
    fn alter_action(&mut self, now: Timestamp, action: Action<S>) {
        match action {
            Action::Send { connection, message } => {
                return self.alter_outbound(now, connection, message);
            }
            Action::Dial { identity, .. } if !self.connections.begin_dial(identity) => return,
            Action::Close { .. } if self.adversary == Some(Adversary::FillSlots) => return,
            Action::Close { connection, .. } => self.connections.remove_connection(now, connection),
            Action::CommitmentAccepted(announcement) => {
                self.flood_source.add_announcement(*announcement);
            }
            _ => {}
        }
        self.actions.push_back(action);
    }
}

impl<S: TamperScheme> Engine<S> for FaultyEngine<S> {
    fn handle_event(&mut self, now: Timestamp, mut event: Event<S>) {
        self.adversary = self.handle.get_adversary();
        if self.adversary == Some(Adversary::FillSlots) && !self.connections.is_redialing {
            let nodes = self.node.get_roster().into_iter().flat_map(|roster| &roster.nodes);
            let own_identity = self.node.get_config().identity;
            let identities = nodes.map(|node| node.identity).filter(|it| *it != own_identity);
            self.connections.dial_all(now, identities);
        }
        self.connections.is_redialing |= self.adversary == Some(Adversary::FloodInvalid);
        self.connections.observe_event(now, &event);
        if matches!(event, Event::Timeout)
            && let Some(identity) = self.find_dial_target()
            && self.connections.find_connection(identity).is_none()
        {
            self.connections.dial_once(now, identity);
        }
        // The node closes a connection that it has not chosen, unless an origin uses it.
        let kept_connection = match event {
            Event::Connected { connection, .. }
            | Event::Message { connection, message: Message::LinkUse(_) } => {
                Some(connection).filter(|it| self.is_dial_target(*it))
            }
            _ => None,
        };
        let is_passed_on = match &mut event {
            Event::Message { connection, message } => self.alter_inbound(now, *connection, message),
            Event::Publish { announcement, chunks } => {
                self.producer.observe_publish(announcement.commitment, chunks);
                true
            }
            Event::SendUnblocked { .. } => self.throttled_until.is_none(),
            _ => true,
        };
        let is_new_connection = matches!(event, Event::Connected { .. });
        if is_passed_on {
            self.node.handle_event(now, event);
        }
        if let Some(connection) = kept_connection {
            let link_use = LinkUse { is_origin: true, is_neighbor: true, ..LinkUse::default() };
            let message = Message::LinkUse(link_use);
            self.node.handle_event(now, Event::Message { connection, message });
        }
        if is_new_connection && self.throttled_until.is_some() {
            self.set_throttle(now, self.throttled_until);
        }
    }

    fn poll_action(&mut self, now: Timestamp) -> Option<Action<S>> {
        if self.throttled_until.is_some_and(|until| until <= now) {
            self.set_throttle(now, None);
        }
        self.send_false_offers(now);
        while self.actions.is_empty() {
            if let Some(action) = self.node.poll_action(now) {
                self.alter_action(now, action);
            } else if let Some(identity) = self.connections.pop_redial(now) {
                if let Some(address) = self.find_address(identity) {
                    let dial = Action::Dial { identity, address, uses_small_segments: false };
                    self.alter_action(now, dial);
                }
            } else {
                self.continue_flood(now);
                break;
            }
        }
        self.actions.pop_front()
    }

    fn poll_timeout(&self) -> Timestamp {
        let is_flooding = self.get_flood_interval_ns().is_some() && self.connections.has_writable();
        let flood_at = is_flooding.then(|| self.flood_at_ns / 1000 + FLOOD_BURST_US);
        [
            flood_at,
            self.throttled_until,
            self.connections.get_redial_time(),
            self.false_offers.get_review_time(),
        ]
        .into_iter()
        .flatten()
        .fold(self.node.poll_timeout(), Timestamp::min)
    }

    fn get_node(&self) -> &Node<S> {
        &self.node
    }

    fn get_node_mut(&mut self) -> &mut Node<S> {
        &mut self.node
    }
}
