//! The event loop that moves frames between the sockets and the core, and executes its actions.
//!
//! One thread owns every peer socket, so a chunk is decrypted, verified, encrypted and forwarded
//! while it is in one core's cache, with no wake-up in between. The thread never waits for a disk or
//! for an API client. Each round reads every ready socket once, executes the resulting actions, and
//! then writes each socket once.

mod actions;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tracing::debug;
use witness_commitment::{CHUNK_LEN, PublicKey};
use witness_protocol::wire::{FRAME_PREFIX_LEN, decode_message, get_frame_len};
use witness_protocol::{Blake3Chunks, ConnectionId, Event, Timestamp};
use witness_transport::{Connection, Frame, Source};

use crate::engine_handle::EngineHandle;
use crate::runtime::Relay;
use crate::storage::SyncRequest;

/// A socket's token is its connection ID.
pub(crate) const WAKER_TOKEN: mio::Token = mio::Token(usize::MAX);

/// Senders wait when the queue is full.
const COMMANDS_MAX: usize = 256;

/// The most that one connection reads in a round. It fits the L2 cache.
const READ_BYTES_MAX: usize = 256 << 10;

/// The first read after a pause. It doubles with each read, so a capped peer overshoots by little.
const READ_BYTES_AFTER_PAUSE: usize = 16 << 10;

/// The queued bytes at which a congested connection takes no more chunks from the core.
const SEND_BLOCKED_BYTES: usize = CHUNK_LEN;

/// A request to the driver from another thread.
pub(crate) enum Command {
    AddConnection {
        connection: Box<Connection>,
        identity: PublicKey,
        is_outbound: bool,
    },
    /// Answered with the remote address of each peer's connection.
    ListAddresses(tokio::sync::oneshot::Sender<BTreeMap<PublicKey, std::net::SocketAddr>>),
    /// Answered when every record that the core has emitted so far is on disk.
    SyncRecords(SyncRequest),
    Stop,
}

#[derive(Clone)]
pub(crate) struct DriverHandle {
    commands: mpsc::Sender<Command>,
    engine: Arc<EngineHandle>,
}

impl DriverHandle {
    pub(crate) fn new(engine: Arc<EngineHandle>) -> (Self, mpsc::Receiver<Command>) {
        let (commands, receiver) = mpsc::channel(COMMANDS_MAX);
        (Self { commands, engine }, receiver)
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.commands.is_closed()
    }

    /// The command is dropped if the driver has stopped.
    pub(crate) async fn send_command(&self, command: Command) {
        if self.commands.send(command).await.is_ok() {
            self.engine.wake_driver();
        }
    }
}

struct Peer {
    identity: PublicKey,
    connection: Box<Connection>,
    connected_at: Instant,
    is_outbound: bool,
    has_sent_frame: bool,
    paused_until: Timestamp,
    read_len_max: usize,
    /// The core was sent `SendBlocked` and not yet `SendUnblocked`.
    is_send_blocked: bool,
}

pub(crate) struct Driver {
    relay: Arc<Relay>,
    poll: mio::Poll,
    commands: mpsc::Receiver<Command>,
    peers: BTreeMap<ConnectionId, Peer>,
    /// The connections that may have bytes to read or to write. Most rounds concern only one.
    active_ids: BTreeSet<ConnectionId>,
    connection_count: u64,
    /// The core may have actions that this round did not execute.
    has_pending_actions: bool,
    /// When the node caught up.
    ready_at: Option<Timestamp>,
    last_completed_at: Timestamp,
}

impl Driver {
    pub(crate) fn new(
        relay: Arc<Relay>,
        poll: mio::Poll,
        commands: mpsc::Receiver<Command>,
    ) -> Self {
        Self {
            relay,
            poll,
            commands,
            peers: BTreeMap::new(),
            active_ids: BTreeSet::new(),
            connection_count: 0,
            has_pending_actions: true,
            ready_at: None,
            last_completed_at: 0,
        }
    }

    /// Runs until [`Command::Stop`].
    pub(crate) fn run(mut self) -> io::Result<()> {
        let mut events = mio::Events::with_capacity(256);
        let mut sync_requests = Vec::new();
        loop {
            self.wait_for_sockets(&mut events)?;
            while let Ok(command) = self.commands.try_recv() {
                match command {
                    Command::AddConnection { connection, identity, is_outbound } => {
                        self.add_connection(connection, identity, is_outbound);
                    }
                    Command::ListAddresses(reply) => {
                        let addresses = (self.peers.values()).filter_map(|peer| {
                            Some((peer.identity, peer.connection.get_peer_address().ok()?))
                        });
                        _ = reply.send(addresses.collect());
                    }
                    Command::SyncRecords(request) => sync_requests.push(request),
                    Command::Stop => {
                        // An API call may have left records in the core since the last round.
                        self.execute_actions();
                        return Ok(());
                    }
                }
            }
            // Reads come first: after a pause of this process, they show that peers were not silent.
            let (started_at, read_len) =
                (self.relay.engine.clock.get_time(), self.read_connections());
            self.relay.engine.call_engine(|engine, now| {
                if engine.poll_timeout() <= now {
                    engine.handle_event(now, Event::Timeout);
                }
            });
            self.execute_actions();
            // The records that preceded these requests are queued. Only chunks can still be pending.
            sync_requests.drain(..).for_each(|request| self.relay.records.request_sync(request));
            let is_congested = self.write_connections();
            if !is_congested {
                self.delay_next_round(started_at, read_len);
            }
        }
    }

    /// Sleeps without watching the sockets, unless work is waiting, and never past the core's timeout.
    fn delay_next_round(&self, started_at: Timestamp, read_len: usize) {
        if !self.has_pending_actions && self.active_ids.is_empty() {
            let delay_us = (self.relay.engine).call_engine(|engine, now| {
                engine.poll_round_end(started_at, read_len).saturating_sub(now)
            });
            std::thread::sleep(Duration::from_micros(delay_us));
        }
    }

    fn wait_for_sockets(&mut self, events: &mut mio::Events) -> io::Result<()> {
        let (timeout_at, now) =
            self.relay.engine.call_engine(|engine, now| (engine.poll_timeout(), now));
        let readable_peers = (self.active_ids.iter().filter_map(|id| self.peers.get(id)))
            .filter(|peer| peer.connection.is_readable());
        let wake_at = readable_peers.map(|peer| peer.paused_until).fold(timeout_at, Timestamp::min);
        let wait_us = if self.has_pending_actions { 0 } else { wake_at.saturating_sub(now) };
        match self.poll.poll(events, Some(Duration::from_micros(wait_us))) {
            // SIGCONT interrupts the wait. The round is repeated, so that reads precede timeouts.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                return self.wait_for_sockets(events);
            }
            result => result?,
        }
        for event in events.iter() {
            let id = ConnectionId(event.token().0 as u64);
            if let Some(peer) = self.peers.get_mut(&id) {
                self.active_ids.insert(id);
                peer.connection.record_readiness(event);
            }
        }
        Ok(())
    }

    fn add_connection(
        &mut self,
        mut connection: Box<Connection>,
        identity: PublicKey,
        is_outbound: bool,
    ) {
        // The core decides by the present state of the connection that this one may replace.
        if let Some((&id, _)) = self.peers.iter().find(|(_, peer)| peer.identity == identity) {
            self.sample_socket(id, true);
        }
        self.connection_count += 1;
        let id = ConnectionId(self.connection_count);
        let registration = connection.register_socket(&self.poll, mio::Token(id.0 as usize));
        let source = connection.get_peer_address().ok().map(|it| Source::from(it.ip()).0);
        let peer = Peer {
            identity,
            connection,
            connected_at: Instant::now(),
            is_outbound,
            has_sent_frame: false,
            paused_until: 0,
            read_len_max: READ_BYTES_AFTER_PAUSE,
            is_send_blocked: false,
        };
        self.peers.insert(id, peer);
        self.active_ids.insert(id);
        self.handle_event(Event::Connected { connection: id, identity, is_outbound, source });
        if let Err(error) = registration {
            self.drop_connection(id, &error);
        }
        // The core may refuse or pause the connection, which must take effect before any read.
        self.execute_actions();
    }

    /// Returns the bytes read.
    fn read_connections(&mut self) -> usize {
        let mut read_len = 0;
        let now = self.relay.engine.clock.get_time();
        let mut next_id = ConnectionId(0);
        while let Some(&id) = self.active_ids.range(next_id..).next() {
            next_id = ConnectionId(id.0 + 1);
            let is_due =
                |peer: &&mut Peer| peer.connection.is_readable() && peer.paused_until <= now;
            let Some(peer) = self.peers.get_mut(&id).filter(is_due) else { continue };
            let engine = &self.relay.engine;
            let mut skipped_len = 0;
            let result = peer.connection.read_frames(peer.read_len_max, |frame| {
                if !std::mem::replace(&mut peer.has_sent_frame, true) {
                    self.relay.connector.get_dial_results().record_admission(&peer.identity);
                }
                let event = decode_frame(id, frame, &mut skipped_len);
                engine.call_engine(|engine, now| engine.handle_event(now, event));
            });
            if let len @ 1.. = skipped_len + peer.connection.take_excess_len() {
                let event = Event::BytesDiscarded { identity: peer.identity, len };
                engine.call_engine(|engine, now| engine.handle_event(now, event));
            }
            peer.read_len_max = READ_BYTES_MAX.min(2 * peer.read_len_max);
            match result {
                Ok(len) => read_len += len,
                Err(error) => self.drop_connection(id, &error),
            }
            // One read of small frames can cause thousands of replies, which must not add up.
            let queued_count = self.relay.engine.query_node(|node| node.count_queued_actions());
            if queued_count > actions::ACTIONS_PER_ROUND_MAX {
                self.execute_actions();
            }
        }
        read_len
    }

    /// Returns whether a socket refused a write.
    fn write_connections(&mut self) -> bool {
        let mut is_congested = false;
        let (mut failures, mut events) = (Vec::new(), Vec::new());
        self.active_ids.retain(|&id| {
            let Some(peer) = self.peers.get_mut(&id) else { return false };
            match peer.connection.write_queued_frames() {
                Ok(()) => events.extend(peer.update_send_blocked(id)),
                Err(error) => failures.push((id, error)),
            }
            is_congested |= peer.connection.is_congested();
            // Unwritten frames wait for a readiness event, which activates the connection again.
            peer.connection.is_readable()
        });
        events.into_iter().for_each(|event| self.handle_event(event));
        failures.into_iter().for_each(|(id, error)| self.drop_connection(id, &error));
        is_congested
    }

    /// Closes a connection that has failed, and notifies the core. It is never a penalty.
    fn drop_connection(&mut self, id: ConnectionId, error: &io::Error) {
        if let Some(peer) = self.peers.remove(&id) {
            debug!(identity = %peer.identity, %error, "connection lost");
            // A peer also closes the second of two simultaneous connections without a frame.
            let is_connected = || self.peers.values().any(|other| other.identity == peer.identity);
            if peer.is_outbound && !peer.has_sent_frame && !is_connected() {
                self.relay.connector.get_dial_results().record_refusal(&peer.identity);
            }
            self.handle_event(Event::Disconnected { connection: id });
            self.report_unframed_bytes(&peer);
        }
    }

    fn report_unframed_bytes(&mut self, peer: &Peer) {
        if let len @ 1.. = peer.connection.get_unframed_len() {
            self.handle_event(Event::BytesDiscarded { identity: peer.identity, len });
        }
    }

    fn handle_event(&mut self, event: Event<Blake3Chunks>) {
        self.relay.engine.call_engine(|engine, now| engine.handle_event(now, event));
        self.has_pending_actions = true;
    }
}

impl Peer {
    /// Returns the event that the core needs if the connection became blocked or unblocked.
    fn update_send_blocked(&mut self, connection: ConnectionId) -> Option<Event<Blake3Chunks>> {
        let is_blocked = self.connection.is_congested()
            && self.connection.get_queued_len() >= SEND_BLOCKED_BYTES;
        match (std::mem::replace(&mut self.is_send_blocked, is_blocked), is_blocked) {
            (false, true) => Some(Event::SendBlocked { connection }),
            (true, false) => Some(Event::SendUnblocked { connection }),
            _ => None,
        }
    }
}

/// Adds to `skipped_len` the bytes that the message lacks, which the core cannot charge.
fn decode_frame(
    connection: ConnectionId,
    frame: Frame,
    skipped_len: &mut usize,
) -> Event<Blake3Chunks> {
    let len = FRAME_PREFIX_LEN + frame.as_ref().map_or(0, |frame| frame.len());
    match frame.and_then(decode_message) {
        Ok(message) => {
            *skipped_len += len.saturating_sub(get_frame_len::<Blake3Chunks>(&message));
            Event::Message { connection, message }
        }
        Err(error) => Event::MalformedFrame { connection, len, reason: error.to_string() },
    }
}
