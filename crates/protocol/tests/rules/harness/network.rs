//! What a test does to a network, and what it observes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use witness_adversary::FaultyEngine;
use witness_commitment::{Commitment, CommitmentId};

use super::driver::{Endpoint, Task};
use super::host::format_address;
use super::*;

/// Long enough for every node to connect and to catch up.
const STARTUP_MS: u64 = 2000;
pub const LAST_SCHEDULED_HEIGHT: u64 = 10_000;

pub struct Network {
    pub hosts: Vec<Host>,
    pub(super) now: Timestamp,
    /// Orders simultaneous tasks and names connections.
    pub(super) sequence: u64,
    /// Each with its node and that node's `start_count`.
    pub(super) tasks: BTreeMap<(Timestamp, u64), (usize, u64, Task)>,
    pub(super) endpoints: BTreeMap<ConnectionId, Endpoint>,
    /// Every commitment that was published or announced.
    pub commitments: BTreeMap<CommitmentId, Commitment>,
    /// What a validator supplies again after its relay has started.
    pub schedule_updates: Vec<ScheduleUpdate>,
}

fn build_update(version: u64, heights: RangeInclusive<u64>, signer: usize) -> ScheduleUpdate {
    let (first_height, last_height) = heights.into_inner();
    let producer = get_producer_key(signer).get_public_key();
    ScheduleUpdate { version, turns: vec![Turn { first_height, last_height, producer }] }
}

/// Construction. The `configure_*` functions return a network that is not started.
impl Network {
    pub fn configure_mesh(node_count: usize, links: &[(usize, usize)]) -> Self {
        let mut hosts: Vec<Host> = (0..node_count).map(Host::new).collect();
        for &(first, second) in links {
            hosts[first].add_peer(second);
            hosts[second].add_peer(first);
        }
        Self {
            hosts,
            now: 0,
            sequence: 0,
            tasks: BTreeMap::new(),
            endpoints: BTreeMap::new(),
            commitments: BTreeMap::new(),
            schedule_updates: vec![build_update(1, 1..=LAST_SCHEDULED_HEIGHT, PRODUCER)],
        }
    }

    pub fn configure_line(node_count: usize) -> Self {
        let links: Vec<_> = (1..node_count).map(|node| (node - 1, node)).collect();
        Self::configure_mesh(node_count, &links)
    }

    pub fn configure_managed(node_count: usize) -> Self {
        let mut network = Self::configure_mesh(node_count, &[]);
        let roster = Self::build_roster(1, 0..node_count);
        network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
        network
    }

    pub fn build_roster(version: u64, members: impl Iterator<Item = usize>) -> Arc<Roster> {
        let nodes = members.map(|node| RosterNode {
            producers: vec![get_producer_key(node).get_public_key()],
            ..RosterNode::new(get_identity(node), format_address(node), "eu".into(), 1000)
        });
        Arc::new(Roster { version, nodes: nodes.collect(), ..Roster::default() })
    }

    /// Starts every node and waits until all are ready.
    pub fn start(mut self) -> Self {
        (0..self.hosts.len()).for_each(|node| self.start_node(node));
        self.advance_time(STARTUP_MS);
        for node in 0..self.hosts.len() {
            assert_eq!(self.get_node(node).get_status().waiting_for, None, "node {node}");
        }
        self
    }

    pub fn start_line(node_count: usize) -> Self {
        Self::configure_line(node_count).start()
    }

    pub fn start_managed(node_count: usize) -> Self {
        Self::configure_managed(node_count).start()
    }
}

/// Time and faults.
impl Network {
    pub fn advance_time(&mut self, duration_ms: u64) {
        self.run_until(self.now + duration_ms * 1000);
        for node in self.list_honest_nodes() {
            for info in self.get_node(node).list_peers() {
                let is_faulty =
                    |host: &Host| host.is_faulty && host.config.identity == info.identity;
                assert!(
                    info.penalty_count + info.ban_count == 0 || self.hosts.iter().any(is_faulty),
                    "node {node} penalized an honest peer: {info:?}, {:?}",
                    self.get_node(node).list_evidence(0, 3),
                );
            }
        }
    }

    pub fn start_node(&mut self, node: usize) {
        let host = &mut self.hosts[node];
        let bodies = host.stored_bodies.keys().copied().collect();
        let core =
            Node::new(self.now, host.config.clone(), StoredState { bodies, ..host.stored.clone() });
        host.engine =
            Some(FaultyEngine::new(core, host.fault_config.clone(), host.fault_handle.clone()));
        for update in self.schedule_updates.clone() {
            self.call_node(node, |core, now| core.update_schedule(now, &update)).unwrap();
        }
    }

    pub fn crash_node(&mut self, node: usize) {
        let host = &mut self.hosts[node];
        (host.engine, host.timeout_at) = (None, Timestamp::MAX);
        host.start_count += 1;
        host.unwritten_records.clear();
        let ends = self.endpoints.iter().filter(|(_, end)| end.node == node).map(|(id, _)| *id);
        ends.collect::<Vec<_>>().into_iter().for_each(|connection| self.close_endpoint(connection));
    }

    pub fn restart_node(&mut self, node: usize) {
        self.crash_node(node);
        self.start_node(node);
        self.advance_time(STARTUP_MS);
    }

    pub fn pause_node(&mut self, node: usize, duration_ms: u64) {
        self.hosts[node].paused_until = self.now + duration_ms * 1000;
    }

    pub fn start_adversary(&mut self, node: usize, adversary: Adversary) {
        self.hosts[node].is_faulty = true;
        self.hosts[node].fault_handle.start(adversary);
        self.handle_event(node, Event::Timeout);
    }

    /// Takes effect at the producer's next start.
    pub fn set_producer_fault(&mut self, block: &Block, fault: ProducerFault) {
        let host = &mut self.hosts[block.signer];
        host.is_faulty = true;
        host.fault_config.producer_faults.insert(block.get_block_id().block_hash, fault);
    }

    /// `filter` sees each message of `node` with its target, and returns false to discard it.
    pub fn set_filter(
        &mut self,
        node: usize,
        filter: impl FnMut(usize, &mut RawMessage) -> bool + 'static,
    ) {
        self.hosts[node].filter = Some(Box::new(filter));
    }

    pub fn record_messages(&mut self, node: usize) {
        self.hosts[node].sent_messages = Some(Vec::new());
    }

    /// Sends `message` on the connection of `sender`, whose node does not learn of it.
    pub fn inject_message(&mut self, sender: usize, target: usize, message: &RawMessage) {
        self.write_injected(self.list_connections(sender, target)[0], message);
    }

    /// Injects `messages` in a cycle, as fast as `target` reads, until it has read `byte_count_max`
    /// bytes from `sender` or `duration_ms` has passed.
    pub fn repeat_messages(
        &mut self,
        sender: usize,
        target: usize,
        messages: &[RawMessage],
        byte_count_max: u64,
        duration_ms: u64,
    ) {
        for _ in 0..duration_ms / 50 {
            if self.hosts[target].read_byte_counts.get(&sender) > Some(&byte_count_max) {
                return;
            }
            while !messages.is_empty()
                && let [inbound] = self.list_connections(target, sender)[..]
                && let [outbound] = self.list_connections(sender, target)[..]
                && self.endpoints[&inbound].inbound_len < MIB / 4
            {
                messages.iter().for_each(|message| self.write_injected(outbound, message));
            }
            self.advance_time(50);
        }
    }

    pub fn inject_frame(&mut self, sender: usize, target: usize, body: Bytes) {
        self.write_frame(self.list_connections(sender, target)[0], body, false);
    }
}

/// The validator's calls.
impl Network {
    pub fn call_node<T>(
        &mut self,
        node: usize,
        call: impl FnOnce(&mut Node<Blake3Chunks>, Timestamp) -> T,
    ) -> T {
        let engine = self.hosts[node].engine.as_mut().expect("the node is down");
        let result = call(engine.get_node_mut(), self.now);
        self.execute_actions(node);
        result
    }

    pub fn schedule_producer(
        &mut self,
        nodes: impl IntoIterator<Item = usize>,
        version: u64,
        heights: RangeInclusive<u64>,
        signer: usize,
    ) {
        let update = build_update(version, heights, signer);
        for node in nodes {
            self.call_node(node, |core, now| core.update_schedule(now, &update)).unwrap();
        }
    }

    /// Starts the node's next epoch with the same turns, and the finality `height`.
    pub fn roll_back(&mut self, node: usize, height: u64) {
        let view = ChainView::from(self.get_node(node).get_chain_view().clone());
        let view = ChainView { epoch: view.epoch + 1, finalized_height: Some(height), ..view };
        self.call_node(node, |core, now| core.update_chain(now, &view)).unwrap();
    }

    /// Publishes at the signer's node, without a header.
    pub fn publish_witness(&mut self, block: &Block) {
        self.get_node(block.signer).check_publish(block.get_block_id()).unwrap();
        self.commitments.insert(block.get_commitment_id(), block.get_commitment());
        let event =
            Event::Publish { announcement: block.announcement, chunks: block.chunks.clone() };
        self.handle_event(block.signer, event);
        self.store_body(block.signer, block.get_commitment_id(), &block.chunks);
    }

    /// Publishes, and gives the header to every running node.
    pub fn publish_block(&mut self, block: &Block) {
        self.publish_witness(block);
        self.broadcast_header(block);
    }

    pub fn submit_header(&mut self, node: usize, block: &Block) {
        self.call_node(node, |core, now| core.add_header(now, block.get_header()));
    }

    pub fn broadcast_header(&mut self, block: &Block) {
        self.list_running_nodes().into_iter().for_each(|node| self.submit_header(node, block));
    }

    /// Starts a read, which fetches a body that the node lacks.
    pub fn demand_witness(&mut self, node: usize, block: &Block) {
        self.call_node(node, |core, now| core.demand_witness(now, block.get_block_id()));
    }
}

/// Observations.
impl Network {
    pub fn get_node(&self, node: usize) -> &Node<Blake3Chunks> {
        self.hosts[node].engine.as_ref().expect("the node is down").get_node()
    }

    fn list_running_nodes(&self) -> Vec<usize> {
        let is_running = |host: &Host| host.engine.is_some() && host.paused_until <= self.now;
        (0..self.hosts.len()).filter(|node| is_running(&self.hosts[*node])).collect()
    }

    /// Returns the nodes that are running, connected and not faulty.
    pub fn list_honest_nodes(&self) -> Vec<usize> {
        let mut nodes = self.list_running_nodes();
        nodes.retain(|node| !self.hosts[*node].is_faulty && !self.hosts[*node].is_cut_off);
        nodes
    }

    /// Returns the open connections to `peer`, as `node` names them.
    pub fn list_connections(&self, node: usize, peer: usize) -> Vec<ConnectionId> {
        let ends = self.endpoints.iter().filter(|(_, end)| (end.node, end.peer) == (node, peer));
        ends.map(|(connection, _)| *connection).collect()
    }

    pub fn get_peer(&self, node: usize, peer: usize) -> PeerInfo {
        let mut peers = self.get_node(node).list_peers().into_iter();
        peers.find(|info| info.identity == get_identity(peer)).expect("the peer is unknown")
    }

    pub fn get_state(&self, node: usize, block: &Block) -> WitnessState {
        self.get_node(node).get_state(block.get_block_id())
    }

    pub fn get_accepted(&self, node: usize, block: &Block) -> Option<Commitment> {
        self.get_node(node).get_commitment(block.get_block_id()).map(|accepted| accepted.commitment)
    }

    pub fn is_held(&self, node: usize, block: &Block) -> bool {
        self.hosts[node].completion_times.contains_key(&block.get_commitment_id())
    }

    /// Returns true if the validator can read exactly the witness of `block`.
    pub fn is_delivered(&self, node: usize, block: &Block) -> bool {
        match self.get_node(node).read_chunks(block.get_block_id(), 0, block.chunks.len()) {
            ReadResult::Chunks(chunks) => chunks == block.chunks,
            ReadResult::Stored => (self.hosts[node].stored_bodies.get(&block.get_commitment_id()))
                .is_some_and(|stored| {
                    stored.iter().cloned().eq(block.chunks.iter().map(|chunk| chunk.to_raw()))
                }),
            ReadResult::Pending(_) => false,
        }
    }

    /// Returns the kind and the offender of each evidence item. The offender is the node with that
    /// identity or producer key.
    pub fn list_offenses(&self, node: usize) -> Vec<(&'static str, usize)> {
        let evidence = self.get_node(node).list_evidence(0, usize::MAX).into_iter();
        let find_owner = |key| {
            (0..self.hosts.len())
                .find(|node| {
                    key == get_identity(*node) || key == get_producer_key(*node).get_public_key()
                })
                .expect("the offender is no node")
        };
        evidence.map(|item| (item.offense.get_kind(), find_owner(item.offender))).collect()
    }

    #[track_caller]
    pub fn assert_delivered(&self, block: &Block) {
        let mut late_nodes = self.list_honest_nodes();
        assert!(!late_nodes.is_empty(), "no node is due");
        late_nodes.retain(|node| !self.is_delivered(*node, block));
        let states: Vec<_> =
            late_nodes.iter().map(|node| (node, self.get_state(*node, block))).collect();
        assert_eq!(states, [], "height {} is not delivered", block.get_block_id().height);
    }

    /// Publishes `block` and requires every honest node to deliver it within the deadline.
    #[track_caller]
    pub fn assert_on_time(&mut self, block: &Block) {
        self.publish_block(block);
        self.advance_time(DEADLINE_MS);
        self.assert_delivered(block);
    }

    #[track_caller]
    pub fn assert_no_evidence(&self) {
        for node in self.list_honest_nodes() {
            assert_eq!(self.list_offenses(node), [], "node {node}");
        }
    }
}
