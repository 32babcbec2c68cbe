//! The driver's connections: it starts their jobs, and passes the results to the core.

use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use tracing::debug;
use witness_commitment::{PublicKey, RawChunk};
use witness_protocol::wire::{ProbedConnection, get_frame_len};
use witness_protocol::{Blake3Chunks, CloseReason, ConnectionId, Event, Message, Timestamp};
use witness_transport::{Connection, FinishedWrite, Source, warn_about_peer};

use super::Driver;
use super::actions::ACTIONS_PER_ROUND_MAX;
use super::inbox::Inbox;
use super::jobs::{Batch, Completion, Job};

/// Only a peer that has stopped reading gets here, and the connection is then dropped. 170 such
/// peers fit beside a full cache. `SendBlocked` bounds the chunks.
const CONTROL_BYTES_MAX: usize = 448 << 10;

/// A duplicate this soon after the first connection is routine: both sides dialed.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(3);

pub(super) struct Peer {
    pub(super) identity: PublicKey,
    pub(super) connection: Box<Connection>,
    inbox: Inbox,
    connected_at: Instant,
    is_outbound: bool,
    has_sent_frame: bool,
    paused_until: Timestamp,
    /// The core was sent `SendBlocked` and not yet `SendUnblocked`.
    is_send_blocked: bool,
    /// The connections that were refused in favor of this one, and the source of the latest.
    duplicate_count: u64,
    duplicate_source: Option<IpAddr>,
}

impl Peer {
    /// Returns when the next read can start, or `None` if it waits for the socket or for a job.
    pub(super) fn get_read_time(&self) -> Option<Timestamp> {
        (self.connection.is_readable() && self.inbox.get_read_limit(false).is_some())
            .then_some(self.paused_until)
    }

    pub(super) fn pause_reads(&mut self, until: Timestamp) {
        self.paused_until = until;
        self.connection.reduce_receive_buffer();
        self.inbox.record_pause();
    }

    /// Returns the event that the core needs if the connection became blocked or unblocked.
    fn update_send_blocked(&mut self, connection: ConnectionId) -> Option<Event<Blake3Chunks>> {
        let is_blocked = self.connection.is_send_blocked();
        match (std::mem::replace(&mut self.is_send_blocked, is_blocked), is_blocked) {
            (false, true) => Some(Event::SendBlocked { connection }),
            (true, false) => Some(Event::SendUnblocked { connection }),
            _ => None,
        }
    }
}

impl Driver {
    pub(super) fn add_connection(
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
            inbox: Inbox::default(),
            connected_at: Instant::now(),
            is_outbound,
            has_sent_frame: false,
            paused_until: 0,
            is_send_blocked: false,
            duplicate_count: 0,
            duplicate_source: None,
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

    /// Starts one read of each connection that is ready.
    pub(super) fn read_connections(&mut self) {
        let now = self.relay.engine.clock.get_time();
        let mut next_id = ConnectionId(0);
        while let Some(&id) = self.active_ids.range(next_id..).next() {
            next_id = ConnectionId(id.0 + 1);
            self.start_read(now, id);
        }
    }

    fn start_read(&mut self, now: Timestamp, id: ConnectionId) -> Option<()> {
        let peer = self.peers.get_mut(&id)?;
        peer.get_read_time().filter(|time| *time <= now)?;
        let offloaded_len = peer.inbox.get_read_limit(true)?;
        let get_len = || peer.connection.count_unread_bytes().min(offloaded_len);
        let is_offloaded = self.io_threads.admit_job(now, get_len);
        let len_max = peer.inbox.get_read_limit(is_offloaded)?;
        let job = peer.connection.start_read(len_max)?;
        let (read_index, should_hash) = (peer.inbox.open_read(len_max), peer.inbox.should_hash());
        let identity = peer.identity;
        self.run_job(Job::Read { id, identity, job, read_index, should_hash }, is_offloaded);
        Some(())
    }

    /// Starts one write of each connection that has frames. Returns whether a socket is full.
    pub(super) fn write_connections(&mut self) -> bool {
        let mut is_congested = false;
        for id in std::mem::take(&mut self.active_ids) {
            self.start_write(id);
            let Some(peer) = self.peers.get(&id) else { continue };
            is_congested |= peer.connection.is_congested();
            // Unwritten frames wait for a readiness event or a job, which activates the connection.
            if peer.get_read_time().is_some() {
                self.active_ids.insert(id);
            }
        }
        is_congested
    }

    pub(super) fn sample_socket(&mut self, id: ConnectionId, is_forced: bool) {
        let peer = self.peers.get_mut(&id);
        if let Some(sample) = peer.and_then(|peer| peer.connection.sample_socket(is_forced)) {
            self.handle_event(Event::SocketSampled { connection: id, sample });
        }
    }

    pub(super) fn describe_connection(&mut self, identity: PublicKey) -> Option<ProbedConnection> {
        let peer = self.peers.values_mut().find(|peer| peer.identity == identity)?;
        Some(ProbedConnection {
            age_ms: peer.connected_at.elapsed().as_millis() as u64,
            idle_ms: peer.connection.sample_socket(true)?.receive_idle_us / 1000,
            source: get_source(&peer.connection).map(|source| source.to_string()),
            duplicate_count: peer.duplicate_count,
            duplicate_source: peer.duplicate_source.map(|source| source.to_string()),
        })
    }

    pub(super) fn send_message(&mut self, id: ConnectionId, message: &Message<RawChunk>) {
        self.sample_socket(id, false);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        self.active_ids.insert(id);
        peer.connection.queue_message(message);
        if peer.connection.get_control_len() > CONTROL_BYTES_MAX {
            self.drop_connection(id, &io::Error::other("the peer does not read"));
        } else if peer.connection.has_full_batch() {
            self.start_write(id);
        } else {
            self.report_send_blocked(id);
        }
    }

    fn start_write(&mut self, id: ConnectionId) {
        if let Some(job) = self.peers.get_mut(&id).and_then(|peer| peer.connection.start_write()) {
            let now = self.relay.engine.clock.get_time();
            let is_offloaded = self.io_threads.admit_job(now, || job.get_len());
            self.run_job(Job::Write { id, job }, is_offloaded);
        }
        self.report_send_blocked(id);
    }

    fn report_send_blocked(&mut self, id: ConnectionId) {
        if let Some(event) = self.peers.get_mut(&id).and_then(|it| it.update_send_blocked(id)) {
            self.handle_event(event);
        }
    }

    fn run_job(&mut self, job: Job, is_offloaded: bool) {
        if is_offloaded {
            self.io_threads.submit_job(job);
        } else {
            job.run(|completion| self.handle_completion(completion));
        }
    }

    /// Handles what the I/O threads have finished, or with `should_wait` all that they were given.
    pub(super) fn collect_completions(&mut self, should_wait: bool) {
        let mut has_completion = false;
        while let Some(completion) = self.io_threads.take_completion(should_wait) {
            self.active_ids.insert(completion.get_connection());
            self.handle_completion(completion);
            has_completion = true;
        }
        // A pause or a ban must precede the next read.
        if has_completion {
            self.execute_queued_actions();
        }
    }

    fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Read { id, finished } => {
                let Some(peer) = self.peers.get_mut(&id) else { return };
                self.round_read_len += finished.len;
                peer.connection.finish_read(finished);
                // An earlier read may have caused a pause while this one emptied the socket.
                if peer.paused_until > self.relay.engine.clock.get_time() {
                    peer.connection.reduce_receive_buffer();
                }
            }
            Completion::Received { id, identity, read_index, batch } => {
                let Some(peer) = self.peers.get_mut(&id) else {
                    return self.report_dropped_bytes(identity, batch.read_len);
                };
                peer.inbox.finish_read(read_index, batch);
                while let Some(batch) = self.peers.get_mut(&id).and_then(|it| it.inbox.pop_batch())
                {
                    self.deliver_batch(id, batch);
                }
            }
            Completion::Write { id, finished } => self.finish_write(id, finished),
        }
    }

    fn deliver_batch(&mut self, id: ConnectionId, batch: Batch) {
        let (engine, Some(peer)) = (&self.relay.engine, self.peers.get_mut(&id)) else { return };
        if !batch.events.is_empty() && !std::mem::replace(&mut peer.has_sent_frame, true) {
            self.relay.connector.get_dial_results().record_admission(&peer.identity);
        }
        let discarded = (batch.discarded_len > 0)
            .then_some(Event::BytesDiscarded { identity: peer.identity, len: batch.discarded_len });
        let mut dropped_len = 0;
        for event in batch.events.into_iter().chain(discarded) {
            engine.call_engine(|engine, now| {
                // The core ignores the frames of a connection that it has closed.
                if !engine.get_node().is_connection_open(id) {
                    dropped_len += get_event_frame_len(&event);
                }
                engine.handle_event(now, event)
            });
        }
        let (read_ahead_bytes, queued_count) = engine.call_engine(|engine, now| {
            let node = engine.get_node();
            (node.get_read_ahead_bytes(now, id), node.count_queued_actions())
        });
        peer.inbox.set_read_ahead(read_ahead_bytes as usize);
        let identity = peer.identity;
        self.report_dropped_bytes(identity, dropped_len);
        if let Some(error) = batch.error {
            self.drop_connection(id, &error);
        }
        // One read of small frames can cause thousands of replies, which must not add up.
        if queued_count > ACTIONS_PER_ROUND_MAX {
            self.execute_actions();
        }
    }

    fn finish_write(&mut self, id: ConnectionId, finished: FinishedWrite) {
        if let Some(mut connection) = self.closing_connections.remove(&id) {
            if connection.finish_write(finished).is_ok() {
                flush_and_close(connection);
            }
        } else if let Some(peer) = self.peers.get_mut(&id)
            && let Err(error) = peer.connection.finish_write(finished)
        {
            // The error follows the open reads, so that the core charges their bytes.
            let (identity, read_index) = (peer.identity, peer.inbox.open_read(0));
            let batch = Batch { error: Some(error), ..Batch::default() };
            self.handle_completion(Completion::Received { id, identity, read_index, batch });
        }
    }

    pub(super) fn close_connection(&mut self, id: ConnectionId, reason: CloseReason) {
        let Some(peer) = self.peers.remove(&id) else { return };
        self.report_uncharged_bytes(&peer);
        let Peer { identity, connection, .. } = peer;
        if reason == CloseReason::Duplicate
            && let Some(original) = self.peers.values_mut().find(|it| it.identity == identity)
        {
            original.duplicate_count += 1;
            original.duplicate_source = get_source(&connection);
        }
        if matches!(reason, CloseReason::Replaced | CloseReason::IdleTimeout) {
            let _ = connection.reset_on_close();
        }
        if connection.is_writing() {
            self.closing_connections.insert(id, connection);
        } else {
            flush_and_close(connection);
        }
        let has_recent_connection = (self.peers.values()).any(|other| {
            other.identity == identity && other.connected_at.elapsed() < SIMULTANEOUS_DIAL_WINDOW
        });
        let peer = self.relay.engine.get_label(identity);
        match reason {
            CloseReason::Duplicate if has_recent_connection => {
                debug!(%peer, "closed one of two simultaneous connections");
            }
            CloseReason::NotAdmitted
            | CloseReason::OwnIdentity
            | CloseReason::Duplicate
            | CloseReason::UnsupportedRelease
            | CloseReason::Banned => {
                warn_about_peer(format_args!("closed the connection with {peer}: {reason}"));
            }
            _ => debug!(%peer, %reason, "closed the connection"),
        }
    }

    /// Closes a connection that has failed, and notifies the core. It is never a penalty.
    fn drop_connection(&mut self, id: ConnectionId, error: &io::Error) {
        if let Some(peer) = self.peers.remove(&id) {
            debug!(peer = %self.relay.engine.get_label(peer.identity), %error, "connection lost");
            // A peer also closes the second of two simultaneous connections without a frame.
            let is_connected = || self.peers.values().any(|other| other.identity == peer.identity);
            if peer.is_outbound && !peer.has_sent_frame && !is_connected() {
                self.relay.connector.get_dial_results().record_refusal(&peer.identity);
            }
            self.handle_event(Event::Disconnected { connection: id });
            self.report_uncharged_bytes(&peer);
        }
    }

    fn report_dropped_bytes(&mut self, identity: PublicKey, len: usize) {
        if len > 0 {
            self.relay.engine.update_node(|node, now| node.charge_dropped_read(now, identity, len));
        }
    }

    /// Call it for a connection that ends.
    fn report_uncharged_bytes(&mut self, peer: &Peer) {
        self.report_dropped_bytes(peer.identity, peer.inbox.count_waiting_bytes());
        if let len @ 1.. = peer.connection.get_unframed_len() {
            self.handle_event(Event::BytesDiscarded { identity: peer.identity, len });
        }
    }
}

fn get_event_frame_len(event: &Event<Blake3Chunks>) -> usize {
    match event {
        Event::Message { message, .. } => get_frame_len::<Blake3Chunks>(message),
        Event::MalformedFrame { len, .. } => *len,
        _ => 0,
    }
}

fn get_source(connection: &Connection) -> Option<IpAddr> {
    Some(connection.get_peer_address().ok()?.ip().to_canonical())
}

/// The connection ends either way; queued frames go out only if the socket has room.
fn flush_and_close(mut connection: Box<Connection>) {
    if let Some(job) = connection.start_write() {
        job.run();
    }
}
