//! Executes the actions of the nodes: connections, frames, disks and timers.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use witness_commitment::{VerifiedChunk, verify_chunk};

use super::host::parse_address;
use super::*;

const LINK_DELAY_US: u64 = 10_000;
const DISK_DELAY_US: u64 = 1000;
const DIAL_TIMEOUT_US: u64 = 3_000_000;
/// How often a paused or cut-off receiver and a full disk are tried again.
const RETRY_US: u64 = 20_000;
const UPLINK_BYTES_PER_US: u64 = 125;
/// The unread bytes of one connection at which its sender is blocked.
const WINDOW_LEN: usize = 2 * MIB;

pub(super) enum Task {
    Handle(Event<Blake3Chunks>),
    CompleteDial { identity: witness_commitment::PublicKey, target: usize },
    Read(ConnectionId),
    WriteRecords,
}

/// One end of a connection.
pub(super) struct Endpoint {
    pub node: usize,
    pub peer: usize,
    /// Frame bodies by arrival time and sequence number. `None` is the end of the stream.
    inbound: BTreeMap<(Timestamp, u64), Option<Bytes>>,
    pub inbound_len: usize,
    is_sender_blocked: bool,
    reads_paused_until: Timestamp,
    /// The time of the next `Task::Read`.
    read_at: Timestamp,
}

/// The two ends of a connection have consecutive IDs.
fn get_remote_end(connection: ConnectionId) -> ConnectionId {
    ConnectionId(connection.0 ^ 1)
}

impl Network {
    /// Runs every task and timer up to `end`.
    pub(super) fn run_until(&mut self, end: Timestamp) {
        loop {
            let timers = self.hosts.iter().map(|host| host.timeout_at.max(host.paused_until));
            let (timeout_at, node) = timers.zip(0..).min().expect("the network has no node");
            let task_at = self.tasks.first_key_value().map_or(Timestamp::MAX, |(key, _)| key.0);
            self.now = timeout_at.min(task_at).clamp(self.now, end);
            if timeout_at <= self.now {
                // One timeout can start work that is due at once, such as a download.
                let is_idle = (0..3).any(|_| {
                    self.handle_event(node, Event::Timeout);
                    self.hosts[node].timeout_at > self.now
                });
                assert!(is_idle, "the timer of node {node} spins");
            } else if task_at <= self.now {
                let (_, (node, start_count, task)) = self.tasks.pop_first().unwrap();
                if self.hosts[node].start_count == start_count {
                    self.run_task(node, task);
                }
            } else {
                return;
            }
        }
    }

    fn schedule_task(&mut self, node: usize, due_at: Timestamp, task: Task) {
        self.sequence += 1;
        self.tasks.insert((due_at, self.sequence), (node, self.hosts[node].start_count, task));
    }

    fn schedule_event(&mut self, node: usize, delay_us: u64, event: Event<Blake3Chunks>) {
        self.schedule_task(node, self.now + delay_us, Task::Handle(event));
    }

    fn run_task(&mut self, node: usize, task: Task) {
        let paused_until = self.hosts[node].paused_until;
        match task {
            Task::Read(connection) => self.read_frames(connection),
            _ if paused_until > self.now => self.schedule_task(node, paused_until, task),
            Task::Handle(event) => self.handle_event(node, event),
            Task::CompleteDial { identity, target } => {
                let is_paused = self.hosts[target].paused_until > self.now;
                if is_paused || self.is_link_cut(node, target) {
                    self.schedule_event(node, DIAL_TIMEOUT_US, Event::DialFailed { identity });
                } else if self.hosts[target].engine.is_none() {
                    self.handle_event(node, Event::DialFailed { identity });
                } else {
                    self.open_connection(node, target);
                }
            }
            Task::WriteRecords if self.hosts[node].is_disk_full => {
                self.schedule_task(node, self.now + RETRY_US, task);
            }
            Task::WriteRecords => {
                for record in std::mem::take(&mut self.hosts[node].unwritten_records) {
                    self.hosts[node].stored.apply_record(record.clone());
                    if let Record::Store(StoreRecord::Commitment(announcement)) = record {
                        let id = announcement.commitment.compute_id();
                        self.handle_event(node, Event::CommitmentPersisted(id));
                    }
                }
            }
        }
    }

    pub(super) fn handle_event(&mut self, node: usize, event: Event<Blake3Chunks>) {
        if let Some(engine) = &mut self.hosts[node].engine {
            engine.handle_event(self.now, event);
            self.execute_actions(node);
        }
    }

    pub(super) fn execute_actions(&mut self, node: usize) {
        while let Some(engine) = &mut self.hosts[node].engine {
            let Some(action) = engine.poll_action(self.now) else {
                self.hosts[node].timeout_at = engine.poll_timeout();
                return;
            };
            self.execute_action(node, action);
        }
    }

    fn execute_action(&mut self, node: usize, action: Action<Blake3Chunks>) {
        let host = &mut self.hosts[node];
        match action {
            Action::Send { connection, message } => self.send_from_engine(connection, message),
            Action::Dial { identity, address, .. } => {
                let task = Task::CompleteDial { identity, target: parse_address(&address) };
                self.schedule_task(node, self.now + 4 * LINK_DELAY_US, task);
            }
            Action::Close { connection, reason } => {
                host.closes.extend(self.endpoints.get(&connection).map(|end| (end.peer, reason)));
                self.close_endpoint(connection);
            }
            Action::PauseReads { connection, until } => {
                self.endpoints.entry(connection).and_modify(|end| end.reads_paused_until = until);
            }
            Action::Persist(record) => {
                host.unwritten_records.push(record);
                if host.unwritten_records.len() == 1 {
                    self.schedule_task(node, self.now + DISK_DELAY_US, Task::WriteRecords);
                }
            }
            Action::StoreBody { commitment, chunks } if host.has_disk_cache => {
                self.store_body(node, commitment.compute_id(), &chunks);
            }
            Action::LoadChunk { id, index } => {
                let body = host.stored_bodies.get(&id);
                let chunk = body.and_then(|chunks| chunks.get(index as usize)).cloned();
                self.schedule_event(node, DISK_DELAY_US, Event::ChunkLoaded { id, index, chunk });
            }
            Action::ReleaseBody(id, reason) => {
                host.stored_bodies.remove(&id);
                if reason == witness_protocol::ReleaseReason::ReadFailed {
                    self.schedule_event(node, 0, Event::BodyLost(id));
                }
            }
            Action::BodyCompleted(commitment) => {
                host.completion_times.entry(commitment.compute_id()).or_insert(self.now);
            }
            Action::CommitmentAccepted(announcement) => {
                let key = CommitmentKey::from(&announcement.commitment);
                let stored =
                    host.stored.store.commitments.get(&key).map(|stored| stored.commitment);
                assert_eq!(
                    stored,
                    Some(announcement.commitment),
                    "node {node} accepted it unrecorded"
                );
            }
            _ => {}
        }
    }

    pub(super) fn store_body(
        &mut self,
        node: usize,
        id: witness_commitment::CommitmentId,
        chunks: &[VerifiedChunk],
    ) {
        self.hosts[node]
            .stored_bodies
            .insert(id, chunks.iter().map(VerifiedChunk::to_raw).collect());
        self.schedule_event(node, DISK_DELAY_US, Event::BodyStored(id));
    }

    /// Connects two running nodes at once. The dialer learns of it first, as in a handshake.
    pub fn open_connection(&mut self, dialer: usize, target: usize) {
        self.sequence += 1;
        let outbound = ConnectionId(2 * self.sequence);
        let ends = [(outbound, dialer, target), (get_remote_end(outbound), target, dialer)];
        for (connection, node, peer) in ends {
            let endpoint = Endpoint {
                node,
                peer,
                inbound: BTreeMap::new(),
                inbound_len: 0,
                is_sender_blocked: false,
                reads_paused_until: self.now + LINK_DELAY_US,
                read_at: Timestamp::MAX,
            };
            self.endpoints.insert(connection, endpoint);
            let (identity, is_outbound) =
                (self.hosts[peer].config.identity, connection == outbound);
            let delay_us = if is_outbound { 0 } else { LINK_DELAY_US - 1 };
            self.schedule_event(
                node,
                delay_us,
                Event::Connected { connection, identity, is_outbound, source: None },
            );
        }
    }

    pub(super) fn close_endpoint(&mut self, connection: ConnectionId) {
        self.endpoints.remove(&connection);
        let remote_end = get_remote_end(connection);
        // A reset discards what the peer has not read yet.
        if let Some(remote) = self.endpoints.get_mut(&remote_end) {
            remote.inbound.retain(|(arrival, _), _| *arrival > self.now);
            remote.reads_paused_until = remote.reads_paused_until.min(self.now + LINK_DELAY_US);
        }
        self.queue_frame(remote_end, self.now + LINK_DELAY_US, None);
    }

    fn send_from_engine(&mut self, connection: ConnectionId, mut message: RawMessage) {
        let Some(&Endpoint { node, peer, .. }) = self.endpoints.get(&connection) else { return };
        let host = &mut self.hosts[node];
        if let Message::Announce(announce) = &message {
            let commitment = announce.announcement.commitment;
            self.commitments.insert(commitment.compute_id(), commitment);
        }
        if let Message::Chunk { progress, chunk, .. } = &message
            && !host.is_faulty
        {
            let result = verify_chunk(&self.commitments[&progress.id], chunk.clone());
            assert!(result.is_ok(), "honest node {node} served {result:?}");
        }
        if host.filter.as_mut().is_none_or(|filter| filter(peer, &mut message)) {
            self.write_message(connection, &message);
            if let Some(sent_messages) = &mut self.hosts[node].sent_messages {
                sent_messages.push(message);
            }
        }
    }

    /// Writes a message that a test has built, with the current time in it.
    pub(super) fn write_injected(&mut self, connection: ConnectionId, message: &RawMessage) {
        let mut message = message.clone();
        match &mut message {
            Message::Announce(announce) => announce.sent_at_us = self.now as u32,
            Message::Heartbeat(link)
            | Message::Offer(Offer { progress: Progress { link, .. }, .. })
            | Message::Request(Request { progress: Progress { link, .. }, .. })
            | Message::Chunk { progress: Progress { link, .. }, .. } => {
                link.sent_at_us = self.now as u32
            }
            _ => {}
        }
        self.write_message(connection, &message);
    }

    fn write_message(&mut self, connection: ConnectionId, message: &RawMessage) {
        let mut frame = BytesMut::with_capacity(wire::get_frame_len::<Blake3Chunks>(message));
        let payload = wire::encode_message(message, &mut frame);
        frame.extend_from_slice(&payload);
        let body = frame.split_off(wire::FRAME_PREFIX_LEN).freeze();
        assert_eq!(wire::decode_frame_len(*frame.first_chunk().unwrap()), Ok(body.len()));
        self.write_frame(connection, body, message.is_bulk());
    }

    /// Bulk frames share the uplink in order, and other frames overtake them.
    pub(super) fn write_frame(&mut self, connection: ConnectionId, body: Bytes, is_bulk: bool) {
        let host = &mut self.hosts[self.endpoints[&connection].node];
        let mut departure = self.now;
        if is_bulk {
            departure = host.uplink_free_at.max(self.now) + body.len() as u64 / UPLINK_BYTES_PER_US;
            host.uplink_free_at = departure;
        }
        let Some(remote) = self.endpoints.get_mut(&get_remote_end(connection)) else { return };
        remote.inbound_len += body.len();
        if remote.inbound_len >= WINDOW_LEN
            && !std::mem::replace(&mut remote.is_sender_blocked, true)
            && let Some(engine) = &mut host.engine
        {
            engine.handle_event(self.now, Event::SendBlocked { connection });
        }
        self.queue_frame(get_remote_end(connection), departure + LINK_DELAY_US, Some(body));
    }

    fn queue_frame(&mut self, connection: ConnectionId, arrival: Timestamp, body: Option<Bytes>) {
        if let Some(endpoint) = self.endpoints.get_mut(&connection) {
            self.sequence += 1;
            endpoint.inbound.insert((arrival, self.sequence), body);
            self.schedule_read(connection, arrival);
        }
    }

    fn schedule_read(&mut self, connection: ConnectionId, read_at: Timestamp) {
        let endpoint = self.endpoints.get_mut(&connection).unwrap();
        if read_at < endpoint.read_at {
            endpoint.read_at = read_at;
            let node = endpoint.node;
            self.schedule_task(node, read_at, Task::Read(connection));
        }
    }

    fn is_link_cut(&self, first: usize, second: usize) -> bool {
        self.hosts[first].is_cut_off
            || self.hosts[second].is_cut_off
            || self.hosts[first].unreachable_nodes.contains(&second)
    }

    /// Passes every frame that has arrived to its node, as far as the node reads.
    fn read_frames(&mut self, connection: ConnectionId) {
        match self.endpoints.get_mut(&connection) {
            Some(endpoint) if endpoint.read_at == self.now => endpoint.read_at = Timestamp::MAX,
            _ => return,
        }
        while let Some(endpoint) = self.endpoints.get(&connection)
            && let Some(&(arrival, _)) = endpoint.inbound.keys().next()
        {
            let Endpoint { node, peer, reads_paused_until, .. } = *endpoint;
            let retry_at = if self.is_link_cut(node, peer) { self.now + RETRY_US } else { 0 };
            let read_at =
                arrival.max(reads_paused_until).max(self.hosts[node].paused_until).max(retry_at);
            if read_at > self.now {
                return self.schedule_read(connection, read_at);
            }
            let endpoint = self.endpoints.get_mut(&connection).unwrap();
            let Some(body) = endpoint.inbound.pop_first().unwrap().1 else {
                self.endpoints.remove(&connection);
                return self.handle_event(node, Event::Disconnected { connection });
            };
            endpoint.inbound_len -= body.len();
            if endpoint.inbound_len < WINDOW_LEN && std::mem::take(&mut endpoint.is_sender_blocked)
            {
                let connection = get_remote_end(connection);
                self.schedule_event(peer, 0, Event::SendUnblocked { connection });
            }
            let len = wire::FRAME_PREFIX_LEN + body.len();
            *self.hosts[node].read_byte_counts.entry(peer).or_default() +=
                (len + wire::RECORD_OVERHEAD_LEN) as u64;
            let event = match wire::decode_message(body) {
                Ok(Message::Chunk { progress, .. })
                    if self.hosts[node].ignored_ids.contains(&progress.id) =>
                {
                    continue;
                }
                Ok(message) => Event::Message { connection, message },
                Err(error) => Event::MalformedFrame { connection, len, reason: error.to_string() },
            };
            self.handle_event(node, event);
        }
    }
}
