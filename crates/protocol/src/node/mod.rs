//! One relay node: its state, and the dispatch of events. Each submodule adds the methods for one
//! group of rules, and lists which of its files owns which.
//!
//! | Module | Rules |
//! |---|---|
//! | `chain` | commitments, the validator's calls, and delivery to it |
//! | `peers` | connections, heartbeats and blame |
//! | `download` | fetching, verifying and keeping chunks |
//! | `upload` | the order and rate of sending |
//! | `cells` | forwarding in a network with a roster |
//! | `sentries` | private nodes and their sentries |
//! | `mesh` | forwarding without a cell, along stripe trees |

mod cells;
mod chain;
mod download;
mod mesh;
mod peers;
mod sentries;
mod upload;

use std::collections::{BTreeMap, VecDeque};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use witness_commitment::{CommitmentId, PublicKey};

pub(crate) use self::cells::activity::{Activity, Round};
pub(crate) use self::cells::gaps::Gaps;
pub(crate) use self::cells::origin::Origin;
use self::cells::{activity, entry, feeder, sample};
use self::chain::sync;
use self::download::{cache, fetch, slow_link, slow_pull};
pub(crate) use self::mesh::lateness::{ArrivalRate, Lateness};
pub(crate) use self::mesh::loss::Loss;
use self::mesh::routes;
pub(crate) use self::peers::padding::WarmUp;
pub(crate) use self::peers::surplus::Surplus;
use self::peers::{blame, dialer, status, topology};
pub(crate) use self::sentries::handover::Handover;
use self::sentries::{bypass, sentry};
use self::upload::load;
use crate::downlink::Downlink;
use crate::ledger::Ledger;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::pacer::Pacer;
use crate::peer::{Account, Peers, Slot, Subscription};
use crate::transfer::Transfer;
use crate::wire::get_frame_len;
use crate::*;

/// The period of heartbeats and repair while a transfer is active, and of everything else.
const ACTIVE_TICK_US: u64 = 10 * MILLISECOND_US;
const MAINTENANCE_TICK_US: u64 = 50 * MILLISECOND_US;
/// Peers outside the plan pull every chunk, so each hop pays the delay of an offer.
const SWARM_TICK_US: u64 = 3 * MILLISECOND_US;
/// A timeout this late means that this process was paused, not that its peers were silent.
const OWN_PAUSE_US: u64 = SECOND_US / 2;
const DEFAULT_UPLINK_MBIT: u32 = 1000;

/// Indexes `Node::transfers`. Opening or closing a transfer invalidates it.
type TransferIndex = usize;

/// The protocol state of one relay. See [`Engine`] for the call order.
pub struct Node<S: ChunkScheme> {
    config: NodeConfig,
    random: ChaCha8Rng,
    actions: VecDeque<Action<S>>,
    counters: Counters,

    ledger: Ledger,
    catch_up: sync::CatchUp,
    /// The last state reported for each block.
    reported_states: BTreeMap<BlockId, WitnessState>,
    timelines: BTreeMap<CommitmentId, Timeline>,
    evidence: BTreeMap<u64, Evidence>,
    last_evidence_id: u64,

    topology: topology::Topology,
    dialer: dialer::Dialer,
    router: routes::Router,
    peers: Peers,
    /// The accounts of identities that are not connected.
    accounts: BTreeMap<PublicKey, Account>,

    cache: cache::Cache<S::Verified>,
    fetcher: fetch::Fetcher,
    /// Ordered by priority.
    transfers: Vec<Transfer<S::Verified>>,
    pacer: Pacer,
    downlink: Downlink,
    cell_load: load::CellLoad,
    shares: sentry::Shares,
    bypass: bypass::BypassState,
    /// Until then this sentry advises its private peers against handing it a witness.
    isolated_until: Timestamp,
    /// Set while the downlink is too slow for pushes.
    slow_link: Option<slow_pull::SlowLink>,
    congestion: slow_link::Congestion,
    owes_padding: bool,
    feeder: feeder::Feeder,
    entry: entry::Entry,
    sample: sample::Sample,
    inactive_members: activity::MemberMask,
    /// The earliest time at which any flooder gets its next reply.
    next_flooder_send_at: Timestamp,

    /// When this process started, or continued after a pause.
    resumed_at: Timestamp,
    next_tick_at: Timestamp,
    next_maintenance_at: Timestamp,
    /// When the pacer lets the next chunk go, if one may be waiting.
    next_send_at: Option<Timestamp>,
}

impl<S: ChunkScheme> Node<S> {
    /// `config.roster` must have passed [`Roster::validate`].
    pub fn new(now: Timestamp, config: NodeConfig, stored: StoredState) -> Self {
        let mut node = Self {
            random: ChaCha8Rng::from_seed(config.seed),
            actions: VecDeque::new(),
            counters: Counters::default(),
            ledger: Ledger::default(),
            catch_up: sync::CatchUp::default(),
            reported_states: BTreeMap::new(),
            timelines: BTreeMap::new(),
            evidence: BTreeMap::new(),
            last_evidence_id: stored.evidence.keys().next_back().copied().unwrap_or(0),
            topology: topology::Topology::new(config.roster.clone(), stored.roster.clone()),
            dialer: dialer::Dialer::default(),
            router: routes::Router::default(),
            peers: Peers::default(),
            accounts: BTreeMap::new(),
            cache: cache::Cache::default(),
            fetcher: fetch::Fetcher::default(),
            transfers: Vec::new(),
            pacer: Pacer::new(config.uplink_mbit.unwrap_or(DEFAULT_UPLINK_MBIT)),
            downlink: Downlink::default(),
            cell_load: load::CellLoad::default(),
            shares: sentry::Shares::default(),
            bypass: bypass::BypassState::default(),
            isolated_until: 0,
            slow_link: None,
            congestion: slow_link::Congestion::default(),
            owes_padding: false,
            feeder: feeder::Feeder::default(),
            entry: entry::Entry::default(),
            sample: sample::Sample::default(),
            inactive_members: 0,
            next_flooder_send_at: 0,
            resumed_at: now,
            next_tick_at: now,
            next_maintenance_at: now,
            next_send_at: None,
            config,
        };
        node.restore_ledger(stored);
        node.apply_rosters(now);
        node
    }

    fn send(&mut self, slot: Slot, message: Message<S::Raw>) {
        self.counters.control_messages_sent += 1;
        self.actions.push_back(Action::Send { connection: self.peers[slot].connection, message });
    }

    /// Sends `message` to every peer other than `source`.
    fn broadcast_message(&mut self, source: Option<Slot>, message: &Message<S::Raw>) {
        for slot in self.peers.list_slots().into_iter().filter(|slot| Some(*slot) != source) {
            self.send(slot, message.clone());
        }
    }

    fn persist_record(&mut self, record: Record) {
        self.actions.push_back(Action::Persist(record));
    }

    fn find_transfer(&self, id: &CommitmentId) -> Option<TransferIndex> {
        self.transfers.iter().position(|transfer| transfer.id == *id)
    }

    /// Returns true while this node gives the first copy of any witness to the network.
    fn is_origin(&self) -> bool {
        self.transfers.iter().any(|transfer| transfer.origin.is_some())
    }

    fn has_live_download(&self) -> bool {
        self.transfers.iter().any(|transfer| transfer.is_live() && transfer.is_downloading())
    }

    fn handle_message(&mut self, now: Timestamp, slot: Slot, message: Message<S::Raw>) {
        let len = get_frame_len::<S>(&message) as u64;
        let peer = &mut self.peers[slot];
        peer.heard_at = now;
        peer.expected_by = peer.expected_by.max(now + status::HEARTBEAT_GRACE_US);
        let is_control = !message.is_bulk();
        let outcome = match message {
            Message::Subscribe => {
                peer.is_subscriber = true;
                Ok(blame::Usefulness::Routine)
            }
            Message::Unsubscribe => {
                peer.padding_owed_bytes = 0;
                if std::mem::take(&mut peer.is_subscriber) {
                    self.send(slot, Message::UnsubscribeAck);
                }
                Ok(blame::Usefulness::Routine)
            }
            Message::UnsubscribeAck => {
                if peer.subscription == Subscription::Withdrawing {
                    peer.subscription = Subscription::Withdrawn;
                }
                Ok(blame::Usefulness::Routine)
            }
            Message::Announce { announcement, is_live } => {
                self.receive_announcement(now, slot, &announcement, is_live)
            }
            Message::Equivocation(proof) => self.receive_equivocation(now, slot, &proof),
            Message::SyncRequest { first_height, last_height } => {
                self.receive_sync_request(now, slot, first_height, last_height)
            }
            Message::SyncReply(reply) => self.receive_sync_reply(now, slot, &reply),
            Message::Status(status) => self.receive_status(now, slot, status),
            Message::Request { id, indexes } => self.receive_request(now, slot, id, &indexes),
            Message::Chunk { id, duty, chunk } => self.receive_chunk(now, slot, id, duty, chunk),
            Message::Routes(routes) => self.receive_routes(now, slot, &routes),
            Message::CloseRoutes { producer } => Ok(self.receive_close_routes(slot, &producer)),
            Message::Decline { id } => Ok(self.receive_decline(slot, id)),
            Message::PaddingRequest { len } => Ok(self.receive_padding_request(now, slot, len)),
            Message::Padding { len } => self.receive_padding(now, slot, len),
        };
        if is_control && !matches!(outcome, Ok(blame::Usefulness::Useful)) {
            self.measure_control_rate(now, slot, len);
        }
        self.account_for_frame(now, slot, len, outcome);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        if now < self.next_tick_at {
            return;
        }
        if now >= self.next_maintenance_at {
            self.next_maintenance_at = now + MAINTENANCE_TICK_US;
            self.maintain_connections(now);
            self.maintain_topology(now);
            self.maintain_sample(now);
            self.maintain_sync(now);
            self.maintain_transfers(now);
            self.maintain_routes(now);
        }
        for transfer_index in 0..self.transfers.len() {
            self.check_duties(now, transfer_index);
            self.measure_lateness(now, transfer_index);
            self.expire_requests(now, transfer_index);
            self.check_detachment(now, transfer_index);
            self.request_chunks(now, transfer_index);
            self.probe_peer(now, transfer_index);
            self.hedge_stripes(now, transfer_index);
            self.hedge_requests(now, transfer_index);
            self.request_ahead(now, transfer_index);
            self.request_gaps(now, transfer_index);
        }
        self.adjust_pacer(now);
        self.measure_downlink(now);
        self.update_slow_link(now);
        self.send_due_statuses(now);
        self.update_routes(now);
        let is_active = self.transfers.iter().any(|transfer| {
            transfer.is_downloading() || now < transfer.used_at + 2 * MAINTENANCE_TICK_US
        });
        self.next_tick_at = match is_active {
            false => self.next_maintenance_at,
            true if self.topology.has_swarm_peers => now + SWARM_TICK_US,
            true => now + ACTIVE_TICK_US,
        };
    }

    /// After a pause of this process, gives every peer time to be heard before any timer fires.
    fn detect_own_pause(&mut self, now: Timestamp) {
        if now > self.next_tick_at + OWN_PAUSE_US {
            (self.resumed_at, self.next_tick_at) = (now, now + ACTIVE_TICK_US);
            self.topology.resumed_at = Some(now);
            self.peers.iter_mut().for_each(|peer| peer.expected_by = now + OWN_PAUSE_US / 2);
            for transfer in &mut self.transfers {
                transfer.duty_checks.clear();
                transfer.exchanges.iter_mut().for_each(|exchange| exchange.replied_at = now);
            }
        }
    }
}

impl<S: ChunkScheme> Engine<S> for Node<S> {
    fn handle_event(&mut self, now: Timestamp, event: Event<S>) {
        self.detect_own_pause(now);
        match event {
            Event::Timeout => self.handle_timeout(now),
            Event::Connected { connection, identity, is_outbound } => {
                self.add_connection(now, connection, identity, is_outbound);
            }
            Event::DialFailed { identity } => self.dialer.finish_dial(now, &identity, false),
            Event::Disconnected { connection } => {
                if let Some(slot) = self.peers.find_connection(connection) {
                    self.remove_peer(slot);
                }
            }
            Event::Message { connection, message } => {
                if let Some(slot) = self.peers.find_connection(connection) {
                    self.handle_message(now, slot, message);
                }
            }
            Event::MalformedFrame { connection, len, reason } => {
                if let Some(slot) = self.peers.find_connection(connection) {
                    let offense = Box::new(Offense::MalformedFrame { reason });
                    self.account_for_frame(now, slot, len as u64, Err(offense));
                }
            }
            Event::BytesDiscarded { identity, len } => {
                self.charge_discarded(now, &identity, len as u64)
            }
            Event::SendBlocked { connection } => self.set_blocked(connection, true),
            Event::SendUnblocked { connection } => self.set_blocked(connection, false),
            Event::CommitmentPersisted(id) => self.accept_commitment(now, id),
            Event::Publish { announcement, chunks } => self.publish_body(now, announcement, chunks),
            Event::BodyStored(id) => self.set_body_stored(id, true),
            Event::BodyLost(id) => self.set_body_stored(id, false),
            Event::ChunkLoaded { id, index, chunk } => self.finish_disk_read(id, index, chunk),
        }
    }

    fn poll_action(&mut self, now: Timestamp) -> Option<Action<S>> {
        if self.actions.is_empty() {
            self.send_next_chunk(now);
        }
        self.actions.pop_front()
    }

    fn poll_timeout(&self) -> Timestamp {
        self.next_send_at.map_or(self.next_tick_at, |send_at| send_at.min(self.next_tick_at))
    }

    fn get_node(&self) -> &Node<S> {
        self
    }

    fn get_node_mut(&mut self) -> &mut Node<S> {
        self
    }
}
