//! Stores on in-memory links, each with a disk that survives its restarts.

use std::collections::{BTreeMap, VecDeque};

use slotmap::SlotMap;
use witness_commitment::{Announcement, ChainId};
pub use witness_commitment::{Commitment, Hash, PublicKey, SecretKey, VerifiedAnnouncement};
pub use witness_commitment_store::*;
pub use witness_primitives::FrameClass;
use witness_primitives::{MILLISECOND_US, PeerKey, Timestamp};
use witness_wire::LookupRequest;
pub use witness_wire::{SyncReply, SyncRequest, SyncStage};

pub const PRODUCER: u8 = 1;
pub const OTHER_PRODUCER: u8 = 2;
pub const WITNESS_LEN_MAX: u64 = 1000;
const TICK_MS: u64 = 50;
const DELAY_MS: u64 = 10;

pub trait UpdateChain {
    /// Sends the finality `height` in the current epoch. The schedule must reach it.
    fn set_finalized_height(&mut self, now: Timestamp, height: u64);
    /// Sends the turns of `update` in the current epoch.
    fn update_schedule(
        &mut self,
        now: Timestamp,
        update: &ScheduleUpdate,
    ) -> Result<Vec<VersionedTurn>, ChainError>;
}

impl UpdateChain for CommitmentStore {
    fn update_schedule(
        &mut self,
        now: Timestamp,
        update: &ScheduleUpdate,
    ) -> Result<Vec<VersionedTurn>, ChainError> {
        self.update_chain(now, &ChainView::from_schedule(self.get_chain_view().epoch, update))
    }

    fn set_finalized_height(&mut self, now: Timestamp, height: u64) {
        let view = ChainView::from_finality(self.get_chain_view().epoch, height);
        self.update_chain(now, &view).unwrap();
    }
}

fn get_chain_id() -> ChainId {
    "test-1".parse().unwrap()
}

fn get_secret_key(signer: u8) -> SecretKey {
    SecretKey::from_bytes([signer; 32])
}

pub fn get_identity(node: usize) -> PublicKey {
    PublicKey([node as u8; 32])
}

pub fn build_update(
    version: u64,
    first_height: u64,
    last_height: u64,
    signer: u8,
) -> ScheduleUpdate {
    let producer = get_secret_key(signer).get_public_key();
    ScheduleUpdate { version, turns: vec![Turn { first_height, last_height, producer }] }
}

/// Signs the commitment for `height` after `edit` has changed it.
pub fn sign_edited(
    signer: u8,
    height: u64,
    edit: impl FnOnce(&mut Commitment),
) -> VerifiedAnnouncement {
    let secret_key = get_secret_key(signer);
    let (block_hash, witness_root) = (Hash([1; 32]), Hash([2; 32]));
    let producer = secret_key.get_public_key();
    let mut commitment = Commitment { height, block_hash, witness_len: 10, witness_root, producer };
    edit(&mut commitment);
    commitment.sign(&get_chain_id(), &secret_key)
}

pub fn sign_block(height: u64) -> VerifiedAnnouncement {
    sign_edited(PRODUCER, height, |_| {})
}

pub fn sign_conflict(height: u64) -> VerifiedAnnouncement {
    sign_edited(PRODUCER, height, |commitment| commitment.witness_root = Hash([3; 32]))
}

pub fn sign_sibling(height: u64, index: u8) -> VerifiedAnnouncement {
    sign_edited(PRODUCER, height, |commitment| commitment.block_hash = Hash([100 + index; 32]))
}

pub fn build_lookup_request(header: witness_wire::Header, hop_limit: u8) -> LookupRequest {
    LookupRequest { header, hop_limit, skips_search: false, pinned_root: None, pinned_len: None }
}

pub fn get_block(announcement: &VerifiedAnnouncement) -> BlockId {
    (&announcement.commitment).into()
}

#[derive(Clone, Debug)]
pub enum Frame {
    Announce(Announcement),
    Store(StoreMessage),
}

pub type ReplyFilter = Box<dyn Fn(&mut SyncReply)>;

pub struct Host {
    pub config: StoreConfig,
    pub disk: Restored,
    pub store: Option<CommitmentStore>,
    /// Every output since the start, other than `Send`.
    pub outputs: Vec<Output>,
    /// Alters the replies of a faulty node.
    pub reply_filter: Option<ReplyFilter>,
    pub is_paused: bool,
    pub is_disk_full: bool,
    /// The one-way delay of a link is the higher value of its two ends.
    pub delay_ms: u64,
    pub useless_frame_count: usize,
    /// Announcements in the replies that this node has sent.
    pub served_count: usize,
    pub request_count: usize,
    peers: SlotMap<PeerKey, usize>,
    inbox: VecDeque<(Timestamp, PeerKey, Frame)>,
}

pub struct Network {
    pub hosts: Vec<Host>,
    pub now: Timestamp,
    links: Vec<(usize, usize)>,
}

impl Network {
    /// Every disk has a schedule that gives heights 1 to 1,000,000 to `PRODUCER`.
    pub fn configure(node_count: usize, links: &[(usize, usize)]) -> Self {
        let build_host = |_| Host {
            config: StoreConfig {
                chain_id: get_chain_id(),
                witness_limits: WitnessLimits::new(WITNESS_LEN_MAX),
                private_peers: [].into(),
                commitment_count_max: limits::COMMITMENTS_MAX,
            },
            disk: build_empty_disk(),
            store: None,
            outputs: Vec::new(),
            reply_filter: None,
            is_paused: false,
            is_disk_full: false,
            delay_ms: DELAY_MS,
            useless_frame_count: 0,
            served_count: 0,
            request_count: 0,
            peers: SlotMap::default(),
            inbox: VecDeque::new(),
        };
        Self { hosts: (0..node_count).map(build_host).collect(), now: 0, links: links.to_vec() }
    }

    pub fn configure_line(node_count: usize) -> Self {
        Self::configure(node_count, &(1..node_count).map(|it| (it - 1, it)).collect::<Vec<_>>())
    }

    pub fn configure_full_mesh(node_count: usize) -> Self {
        let links = (0..node_count).flat_map(|node| (0..node).map(move |peer| (peer, node)));
        Self::configure(node_count, &links.collect::<Vec<_>>())
    }

    /// Starts every node, and waits until all are ready.
    pub fn start(mut self) -> Self {
        (0..self.hosts.len()).for_each(|node| self.start_node(node));
        (0..self.hosts.len()).for_each(|node| _ = self.wait_until_ready(node));
        self.advance_time(500);
        self
    }

    fn list_neighbors(&self, node: usize) -> Vec<usize> {
        let directed =
            self.links.iter().flat_map(|&(first, second)| [(first, second), (second, first)]);
        directed.filter(|(from, _)| *from == node).map(|(_, to)| to).collect()
    }

    pub fn start_node(&mut self, node: usize) {
        let (neighbors, host) = (self.list_neighbors(node), &mut self.hosts[node]);
        let known_peers = neighbors.iter().copied().map(get_identity).collect();
        host.store = Some(CommitmentStore::new(self.now, host.config.clone(), host.disk.clone()));
        host.outputs.clear();
        self.call_store(node, |store, now| store.set_known_peers(now, &known_peers));
        for peer in neighbors {
            if self.hosts[peer].store.is_some() {
                self.connect_nodes(node, peer);
            }
        }
    }

    pub fn connect_nodes(&mut self, first: usize, second: usize) {
        let ends = [(first, second), (second, first)];
        for (node, peer, key) in
            ends.map(|(node, peer)| (node, peer, self.hosts[node].peers.insert(peer)))
        {
            self.call_store(node, |store, now| store.add_peer(now, key, get_identity(peer)));
            self.call_store(node, |store, now| store.record_hello(now, key));
        }
    }

    /// Enables lookups on all open connections.
    pub fn enable_lookups(&mut self) {
        for Host { store, peers, .. } in &mut self.hosts {
            peers.keys().for_each(|key| {
                store.as_mut().unwrap().enable_lookups(key, LookupService::Forward)
            });
        }
    }

    /// Connects `observer`, which needs no running store, to `node`.
    pub fn add_observer(&mut self, node: usize, observer: usize) {
        self.hosts[observer].peers.insert(node);
        let key = self.hosts[node].peers.insert(observer);
        self.call_store(node, |store, _| store.add_observer(key, get_identity(observer)));
    }

    fn find_key(&self, node: usize, peer: usize) -> Option<PeerKey> {
        self.hosts[node].peers.iter().find(|(_, it)| **it == peer).map(|(key, _)| key)
    }

    pub fn disconnect_nodes(&mut self, first: usize, second: usize) {
        for (node, peer) in [(first, second), (second, first)] {
            if let Some(key) = self.find_key(node, peer) {
                self.hosts[node].peers.remove(key);
                self.hosts[node].inbox.retain(|(_, source, _)| *source != key);
                self.call_store(node, |store, _| store.remove_peer(key));
            }
        }
    }

    pub fn crash_node(&mut self, node: usize) {
        (0..self.hosts.len()).for_each(|peer| self.disconnect_nodes(node, peer));
        self.hosts[node].store = None;
    }

    /// Crashes `node`, and leaves only the schedule on its disk.
    pub fn wipe_node(&mut self, node: usize) {
        self.crash_node(node);
        self.hosts[node].disk = build_empty_disk();
    }

    /// Crashes `node`, and gives it a copy of `backup`, which the daemon recognizes as one.
    pub fn restore_node(&mut self, node: usize, backup: Restored) {
        self.crash_node(node);
        self.hosts[node].disk = backup;
        self.hosts[node].disk.apply_record(StoreRecord::DataLost);
    }

    /// Returns the time until `node` is ready again, in milliseconds.
    pub fn restart_node(&mut self, node: usize) -> u64 {
        self.crash_node(node);
        self.start_node(node);
        self.wait_until_ready(node)
    }

    pub fn get_store(&self, node: usize) -> &CommitmentStore {
        self.hosts[node].store.as_ref().unwrap()
    }

    pub fn is_ready(&self, node: usize) -> bool {
        self.get_store(node).get_waiting_for().is_none()
    }

    /// Returns the elapsed milliseconds.
    #[track_caller]
    pub fn wait_until(&mut self, predicate: impl Fn(&Self) -> bool) -> u64 {
        for elapsed_ms in (0..60_000).step_by(DELAY_MS as usize) {
            if predicate(self) {
                return elapsed_ms;
            }
            self.advance_time(DELAY_MS);
        }
        panic!("the condition is false after 60 s");
    }

    #[track_caller]
    pub fn wait_until_ready(&mut self, node: usize) -> u64 {
        self.wait_until(|network| network.is_ready(node))
    }

    /// Calls the store of `node`, and executes its outputs.
    pub fn call_store<T>(
        &mut self,
        node: usize,
        call: impl FnOnce(&mut CommitmentStore, Timestamp) -> T,
    ) -> T {
        let result = call(self.hosts[node].store.as_mut().unwrap(), self.now);
        while let Some(output) = self.hosts[node].store.as_mut().unwrap().poll_output() {
            self.execute_output(node, output);
        }
        result
    }

    fn execute_output(&mut self, node: usize, mut output: Output) {
        let host = &mut self.hosts[node];
        match &mut output {
            Output::Send(key, message) => {
                host.request_count += usize::from(matches!(message, StoreMessage::SyncRequest(_)));
                if let StoreMessage::SyncReply(reply) = message {
                    host.reply_filter.iter().for_each(|filter| filter(reply));
                    host.served_count += reply.announcements.len();
                }
                let peer = host.peers[*key];
                return self.send_frame(node, peer, Frame::Store(message.clone()));
            }
            Output::Persist(_) if host.is_disk_full => {}
            Output::Persist(record) => {
                host.disk.apply_record(record.clone());
                if let StoreRecord::Commitment(announcement) = record {
                    host.store
                        .as_mut()
                        .unwrap()
                        .handle_persisted(announcement.commitment.compute_id());
                }
            }
            Output::Reserved { announcement, source, should_forward: true, .. } => {
                let peers = host.peers.iter().filter(|(key, _)| Some(*key) != *source);
                for peer in peers.map(|(_, peer)| *peer).collect::<Vec<_>>() {
                    self.send_frame(node, peer, Frame::Announce(**announcement));
                }
            }
            _ => {}
        }
        self.hosts[node].outputs.push(output);
    }

    fn send_frame(&mut self, sender: usize, node: usize, frame: Frame) {
        let key = self.find_key(node, sender).unwrap();
        let delay_ms = self.hosts[sender].delay_ms.max(self.hosts[node].delay_ms);
        self.hosts[node].inbox.push_back((self.now + delay_ms * MILLISECOND_US, key, frame));
    }

    fn handle_frame(
        &mut self,
        node: usize,
        key: PeerKey,
        frame: &Frame,
    ) -> Result<FrameClass, Box<Offense>> {
        self.call_store(node, |store, now| match frame {
            Frame::Announce(announcement) => store.handle_announcement(now, key, announcement),
            Frame::Store(StoreMessage::Equivocation(proof)) => {
                store.handle_equivocation(now, key, proof)
            }
            Frame::Store(StoreMessage::SyncRequest(request)) => {
                store.handle_sync_request(now, key, request)
            }
            Frame::Store(StoreMessage::LookupRequest(request)) => {
                Ok(store.handle_lookup_request(now, key, LookupService::Forward, request))
            }
            Frame::Store(StoreMessage::LookupReply(reply)) => {
                store.handle_lookup_reply(now, key, reply)
            }
            Frame::Store(StoreMessage::SyncReply(reply)) => {
                store.handle_sync_reply(now, key, reply)
            }
        })
    }

    /// Hands `frame` to `node` at once, as if `sender` had sent it.
    pub fn inject_frame(
        &mut self,
        sender: usize,
        node: usize,
        frame: Frame,
    ) -> Result<FrameClass, Box<Offense>> {
        self.handle_frame(node, self.find_key(node, sender).unwrap(), &frame)
    }

    /// Discards the frames that wait for the paused `node`, and returns the requests of `sender` among them.
    pub fn take_requests(&mut self, node: usize, sender: usize) -> Vec<SyncRequest> {
        let (sender_key, inbox) = (self.find_key(node, sender), &mut self.hosts[node].inbox);
        let requests =
            std::mem::take(inbox).into_iter().filter_map(|(_, key, frame)| match frame {
                Frame::Store(StoreMessage::SyncRequest(request)) if Some(key) == sender_key => {
                    Some(request)
                }
                _ => None,
            });
        requests.collect()
    }

    pub fn inject_announcement(
        &mut self,
        sender: usize,
        node: usize,
        announcement: VerifiedAnnouncement,
    ) -> FrameClass {
        self.inject_frame(sender, node, Frame::Announce(*announcement)).unwrap()
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / DELAY_MS {
            self.now += DELAY_MS * MILLISECOND_US;
            for node in 0..self.hosts.len() {
                if self.hosts[node].is_paused || self.hosts[node].store.is_none() {
                    continue;
                }
                let now = self.now;
                if now.is_multiple_of(TICK_MS * MILLISECOND_US) {
                    self.call_store(node, CommitmentStore::handle_timeout);
                }
                while let Some((_, key, frame)) =
                    self.hosts[node].inbox.pop_front_if(|it| it.0 <= now)
                {
                    let class = self.handle_frame(node, key, &frame).unwrap();
                    self.hosts[node].useless_frame_count +=
                        usize::from(class == FrameClass::Useless);
                }
            }
        }
    }

    /// Publishes at node 0, and waits until the announcement has spread.
    pub fn publish_block(&mut self, announcement: VerifiedAnnouncement) {
        self.call_store(0, |store, now| store.add_own_announcement(now, announcement)).unwrap();
        self.advance_time(DELAY_MS * self.hosts.len() as u64);
    }

    pub fn add_header(&mut self, node: usize, announcement: &VerifiedAnnouncement) {
        let Commitment { height, block_hash, producer, .. } = announcement.commitment;
        self.call_store(node, |store, now| {
            store.add_header(now, Header { height, block_hash, producer })
        });
    }

    pub fn update_schedule(&mut self, node: usize, update: &ScheduleUpdate) -> Vec<VersionedTurn> {
        self.call_store(node, |store, now| store.update_schedule(now, update)).unwrap()
    }

    /// Writes the blocks of `heights` to every disk.
    pub fn fill_disks(&mut self, heights: impl Iterator<Item = u64>) {
        let commitments: BTreeMap<_, _> =
            heights.map(sign_block).map(|it| ((&it.commitment).into(), *it)).collect();
        self.hosts.iter_mut().for_each(|host| host.disk.commitments.extend(&commitments));
    }

    /// Returns what `node` has accepted for the block of `announcement`.
    pub fn get_accepted(
        &self,
        node: usize,
        announcement: &VerifiedAnnouncement,
    ) -> Option<VerifiedAnnouncement> {
        self.get_store(node).get_accepted(get_block(announcement)).map(|it| *it.get_announcement())
    }

    pub fn is_accepted(&self, node: usize, announcement: &VerifiedAnnouncement) -> bool {
        self.get_accepted(node, announcement) == Some(*announcement)
    }

    /// Returns the state that the block has if its body is held.
    pub fn get_state(&self, node: usize, announcement: &VerifiedAnnouncement) -> WitnessState {
        self.get_store(node).get_state(get_block(announcement), BodyState::Held)
    }

    pub fn count_outputs(&self, node: usize, predicate: impl Fn(&Output) -> bool) -> usize {
        self.hosts[node].outputs.iter().filter(|output| predicate(output)).count()
    }
}

fn build_empty_disk() -> Restored {
    let schedule = Schedule::default().merge_update(&build_update(1, 1, 1_000_000, PRODUCER), 0);
    Restored { schedule: schedule.unwrap(), ..Restored::default() }
}
