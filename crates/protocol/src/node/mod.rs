//! One relay node: it passes each event to the component that owns the rule, and each component's
//! outputs to the others and to the driver. It has no rule of its own.

mod bans;
mod chain;
mod followers;
mod history;
mod messages;
mod outputs;
mod queries;
mod rosters;
mod segments;
mod validator;
mod view;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use witness_commitment::{CommitmentId, PublicKey};
use witness_commitment_store::limits::COMMITMENTS_MAX;
use witness_commitment_store::{BodyState, CommitmentStore, StoreConfig, WitnessLimits};
use witness_peers::{Peers, PeersConfig};
use witness_primitives::{MILLISECOND_US, PeerKey, PeerMap, PeerSet, SECOND_US};
use witness_roster_exchange::RosterExchange;
use witness_transfer::{TransferConfig, Transfers};
use witness_wire::{Extensions, Hello};

pub use self::followers::FollowerReport;
pub use self::history::PREFETCH_BLOCKS_MAX;
use crate::chain_feed::ChainFeed;
use crate::forecast_ledger::ForecastLedger;
use crate::observer_load::ObserverLoad;
use crate::publish_watch::PublishWatch;
use crate::timelines::Timelines;
use crate::topology::Topology;
use crate::*;

/// The period of everything that is not on the path of a chunk.
const MAINTENANCE_US: u64 = 50 * MILLISECOND_US;
/// A node prepares to scatter during `PREPARATION_TURN_COUNT` turns, the last of which is its own.
const PREPARATION_TURN_COUNT: usize = 3;
/// It also does so for this long after it has published, because it may have no headers.
const PUBLISHING_US: u64 = 30 * SECOND_US;

/// The protocol state of one relay. See [`Engine`] for the call order.
pub struct Node<S: ChunkScheme> {
    config: NodeConfig,
    store: CommitmentStore,
    peers: Peers,
    roster_exchange: RosterExchange,
    transfers: Transfers<S>,
    /// The peers whose budgets restrict them until they refill. Any other's standing follows its frames.
    restricted_peers: PeerSet,
    topology: Topology,
    chain_feed: ChainFeed,
    history: history::History,
    /// Why turns of each trusted peer were refused in the current epoch.
    trusted_turn_errors: BTreeMap<PublicKey, ChainError>,
    /// See [`Self::get_final_header_height`].
    final_header_height: Option<u64>,
    /// The limit on `witness_len` that each upstream peer reports.
    upstream_limits: PeerMap<u64>,
    observer_load: ObserverLoad,
    publish_watch: PublishWatch,
    forecast_ledger: ForecastLedger,
    timelines: Timelines,
    counters: Counters,
    actions: VecDeque<Action<S>>,
    /// The last state reported for each recent block.
    reported_states: BTreeMap<BlockId, WitnessState>,
    /// The bodies whose files exist, and have failed a read. Their commitments are not pruned.
    unreadable_ids: BTreeSet<CommitmentId>,
    /// The latest live witness, for display.
    witness_height: Option<u64>,
    publishing_until: Timestamp,
    next_maintenance_at: Timestamp,
}

impl<S: ChunkScheme> Node<S> {
    /// `config.roster` must have passed [`Roster::validate`].
    pub fn new(now: Timestamp, config: NodeConfig, stored: StoredState) -> Self {
        let store_config = StoreConfig {
            chain_id: config.chain_id.clone(),
            witness_limits: WitnessLimits::new(config.max_witness_bytes),
            private_peers: config.private_peers.iter().copied().collect(),
            commitment_count_max: COMMITMENTS_MAX,
        };
        let peers_config = PeersConfig {
            identity: config.identity,
            roster: config.roster.clone(),
            peers: config.peers.clone(),
            private_peers: config.private_peers.clone(),
            observer_slot_count: config.observer_slot_count,
            reserved_observers: config.reserved_observers.clone(),
            upstream_peers: config.upstream_peers.clone(),
            bans: stored.bans,
            max_witness_bytes: config.max_witness_bytes,
            seed: config.seed,
        };
        let deadline_us = u64::from(config.deadline_ms) * MILLISECOND_US;
        let transfer_config = TransferConfig { deadline_us, uplink_mbit: None, scatter_mbit: None };
        let (has_validator, random) =
            (config.private_peers.is_empty(), ChaCha8Rng::from_seed(config.seed));
        let topology = Topology::new(stored.store.has_lost_data);
        let mut store = CommitmentStore::new(now, store_config, stored.store);
        stored.bodies.iter().for_each(|id| store.set_body_held(*id, true));
        let mut peers = Peers::new(now, peers_config, stored.rosters);
        let (chain_id, exchange_config) = (config.chain_id.clone(), config.roster_exchange.clone());
        let mut node = Self {
            store,
            roster_exchange: RosterExchange::new(
                chain_id,
                exchange_config,
                config.memory_cache_bytes,
                config.seed,
                &mut peers,
            ),
            peers,
            transfers: Transfers::new(
                transfer_config,
                config.memory_cache_bytes,
                stored.bodies,
                has_validator,
                random,
            ),
            restricted_peers: PeerSet::default(),
            topology,
            chain_feed: ChainFeed::default(),
            history: history::History::default(),
            trusted_turn_errors: BTreeMap::new(),
            final_header_height: None,
            upstream_limits: PeerMap::new(),
            observer_load: ObserverLoad::default(),
            publish_watch: PublishWatch::default(),
            forecast_ledger: ForecastLedger::default(),
            timelines: Timelines::default(),
            counters: Counters::default(),
            actions: VecDeque::new(),
            reported_states: BTreeMap::new(),
            unreadable_ids: BTreeSet::new(),
            witness_height: None,
            publishing_until: 0,
            next_maintenance_at: now,
            config,
        };
        node.store
            .get_finalized_height()
            .into_iter()
            .for_each(|height| node.peers.set_height(now, height));
        node.peers.set_finalized_height(node.get_chain_view().get_valid_finalized_height());
        node.apply_rosters(now);
        node.route_outputs(now);
        node
    }

    /// See [`CommitmentStore::set_has_credible_records`].
    pub fn set_has_credible_records(&mut self, has_credible_records: bool) {
        self.store.set_has_credible_records(has_credible_records);
    }

    /// See [`CommitmentStore::get_start_height`].
    pub fn get_start_height(&self) -> Option<u64> {
        self.store.get_start_height()
    }

    pub fn has_credible_records(&self) -> bool {
        self.store.has_credible_records()
    }

    fn add_connection(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        identity: PublicKey,
        is_outbound: bool,
        source: Option<IpAddr>,
    ) {
        let peer = self.peers.add_connection(now, connection, identity, is_outbound, source);
        // A connection that this one replaces ends first.
        self.route_peer_outputs(now);
        let Some(peer) = peer else { return };
        let hello =
            Hello { extensions: self.config.extensions, release: self.config.release.clone() };
        self.send_message(peer, Message::Hello(Box::new(hello)));
        self.transfers.add_peer(now, peer, identity);
        if self.peers.has_padding_budget(now, peer) {
            self.transfers.allow_padding(peer);
        }
        self.topology.add_peer(now, peer, is_outbound);
        self.update_standing(now, peer);
        self.transfers.send_heartbeat(now, peer);
        match self.peers.get_role(peer) {
            PeerRole::Observer => self.store.add_observer(peer, identity),
            _ => {
                self.store.add_peer(now, peer, identity);
                if is_outbound {
                    self.store.set_dialed(identity);
                }
            }
        }
        if self.peers.get_rosters().find_removal_height(&identity).is_some() {
            self.apply_removal_heights(now);
        }
    }

    fn update_standing(&mut self, now: Timestamp, peer: PeerKey) {
        let (credit_bytes, is_good) =
            (self.peers.get_credit_bytes(now, peer), self.peers.is_in_good_standing(now, peer));
        let is_strict = self.peers.is_wasted_budget_exhausted(now, peer);
        self.transfers.set_standing(peer, credit_bytes, is_strict, is_good);
        let outstanding_count_max = self.peers.get_outstanding_count_max(now, peer);
        self.transfers.set_outstanding_count_max(peer, outstanding_count_max);
        self.restricted_peers.set_member(peer, is_strict || !is_good);
    }

    pub(crate) fn get_round_end(&self) -> Timestamp {
        self.transfers.get_round_end()
    }

    fn sample_waits(&mut self, now: Timestamp) {
        self.timelines.sample_waits(now, self.poll_timeout(), &self.transfers, self.counters);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.topology.record_timer(now, self.poll_timeout());
        if self.timelines.is_sample_due(now, self.poll_timeout()) {
            self.sample_waits(now);
        }
        self.transfers.handle_tick(now, &self.store);
        if now >= self.next_maintenance_at {
            self.next_maintenance_at = now + MAINTENANCE_US;
            self.peers.handle_timeout(now);
            self.roster_exchange.handle_timeout(now, &mut self.peers);
            self.store.handle_timeout(now);
            for id in self.publish_watch.take_unanswered(now) {
                self.transfers.query_peers(now, &id);
            }
            while let Some(id) = self.publish_watch.pop_unreached(now) {
                self.counters.publishes_unreached += 1;
                self.actions.push_back(Action::PublishUnreached(id.height));
            }
            self.charge_forecasts(now);
            self.update_observer_load(now);
            self.maintain_history(now);
            self.route_outputs(now);
            for peer in Vec::from_iter(self.restricted_peers.iter()) {
                self.update_standing(now, peer);
            }
            self.transfers.maintain(now, &self.store);
            self.topology.set_producer(now, self.is_producing_soon(now));
        }
        if now >= self.topology.get_plan_time() {
            self.apply_plan(now);
        }
    }

    fn charge_forecasts(&mut self, now: Timestamp) {
        let is_held = |id: &CommitmentId| self.transfers.get_body_state(id) == BodyState::Held;
        for charge in self.forecast_ledger.take_due_charges(now, is_held) {
            if self.peers.charge_forecasts(now, charge) {
                self.topology.invalidate_plan(now);
            }
        }
    }

    fn apply_plan(&mut self, now: Timestamp) {
        let Self { config, topology, peers, transfers, roster_exchange, .. } = self;
        let is_sentry = |peer| {
            config.roster_exchange.is_private && roster_exchange.find_latest_offer(peer).is_some()
        };
        for (peer, link_use) in topology.apply_plan(now, peers, transfers, is_sentry) {
            if self.config.extensions.contains(Extensions::PUSH) {
                self.send_message(peer, Message::LinkUse(link_use));
            }
        }
    }

    fn is_producing_soon(&self, now: Timestamp) -> bool {
        let height =
            self.store.get_header_height().max(self.store.get_finalized_height()).unwrap_or(0);
        let mut turns =
            self.store.get_schedule().list_turns_from(height).take(PREPARATION_TURN_COUNT);
        now < self.publishing_until
            || turns.any(|turn| self.config.producers.contains(&turn.producer))
    }
}

impl<S: ChunkScheme> Engine<S> for Node<S> {
    fn handle_event(&mut self, now: Timestamp, event: Event<S>) {
        match event {
            Event::Timeout => self.handle_timeout(now),
            Event::Connected { connection, identity, is_outbound, source } => {
                self.add_connection(now, connection, identity, is_outbound, source)
            }
            Event::DialFailed { identity } => self.peers.handle_dial_failure(now, identity),
            Event::Disconnected { connection } => self.peers.remove_connection(connection),
            Event::Message { connection, message } => {
                if let Some(peer) = self.peers.find_connection(connection) {
                    self.handle_message(now, peer, message);
                }
            }
            Event::MalformedFrame { connection, len, reason } => {
                if let Some(peer) = self.peers.find_connection(connection) {
                    self.charge_frame(
                        now,
                        peer,
                        len,
                        Err(Box::new(Offense::MalformedFrame { reason })),
                    );
                }
            }
            Event::BytesDiscarded { identity, len } => {
                self.peers.charge_discarded(now, &identity, len as u64)
            }
            Event::SocketSampled { connection, sample } => {
                if let Some(peer) = self.peers.find_connection(connection) {
                    self.peers.record_sample(now, peer, &sample);
                    self.transfers.record_sample(now, peer, &sample);
                }
                return;
            }
            Event::SendBlocked { connection } | Event::SendUnblocked { connection } => {
                if let Some(peer) = self.peers.find_connection(connection) {
                    self.transfers.set_blocked(
                        now,
                        peer,
                        matches!(event, Event::SendBlocked { .. }),
                    );
                }
            }
            Event::CommitmentPersisted(id) => self.store.handle_persisted(id),
            Event::Publish { announcement, chunks } => {
                let is_new = self.store.find_choice((&announcement.commitment).into()).is_none();
                if let Some(id) = self.store.add_own_announcement(now, announcement) {
                    if is_new && !self.is_whole_network() {
                        self.publish_watch.add_publish(now, id);
                    }
                    (self.publishing_until, self.witness_height) =
                        (now + PUBLISHING_US, Some(id.height));
                    self.transfers.publish_body(now, announcement, chunks, !is_new, &self.store);
                    self.route_store_outputs(now, Some(id));
                }
            }
            Event::BodyStored(id) | Event::BodyLost(id) => {
                self.unreadable_ids.remove(&id);
                self.transfers.set_body_stored(now, id, matches!(event, Event::BodyStored(_)))
            }
            Event::BodyUnreadable(id) => {
                self.unreadable_ids.insert(id);
                self.transfers.set_body_stored(now, id, false)
            }
            Event::ChunkLoaded { id, index, chunk } => {
                self.transfers.finish_disk_read(now, id, index, chunk)
            }
        }
        self.route_outputs(now);
    }

    fn poll_action(&mut self, now: Timestamp) -> Option<Action<S>> {
        if self.actions.is_empty() {
            self.transfers.send_next_chunk(now);
            self.route_transfer_outputs(now);
        }
        self.actions.pop_front()
    }

    fn poll_timeout(&self) -> Timestamp {
        let timeout_at = self.next_maintenance_at.min(self.topology.get_plan_time());
        self.transfers.poll_timeout().map_or(timeout_at, |tick_at| tick_at.min(timeout_at))
    }

    fn get_node(&self) -> &Node<S> {
        self
    }

    fn get_node_mut(&mut self) -> &mut Node<S> {
        self
    }
}
