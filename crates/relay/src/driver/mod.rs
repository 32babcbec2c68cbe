//! The event loop that moves frames between the sockets and the core, and executes its actions.
//!
//! One thread owns the core's actions and the readiness of every peer socket. It never waits for a
//! disk or for an API client. Each round starts a read of every ready socket, executes the resulting
//! actions, and then starts a write of each socket.
//!
//! Reads and writes are [`jobs`], which decrypt, hash and encrypt outside the core's lock. This thread
//! runs them itself while the load is low, and otherwise gives them to [`io_threads`].

mod actions;
mod connections;
mod inbox;
mod io_threads;
mod jobs;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use witness_primitives::MILLISECOND_US;
use witness_protocol::{Blake3Chunks, ConnectionId, Event, Timestamp};
use witness_transport::Connection;

use self::connections::Peer;
use self::io_threads::IoThreads;
use crate::driver_handle::Command;
use crate::state::RelayState;

/// A timer that is this late shows that the process has not run.
const PAUSE_US_MIN: Timestamp = 50 * MILLISECOND_US;

pub(crate) struct Driver {
    relay: Arc<RelayState>,
    poll: mio::Poll,
    commands: mpsc::Receiver<Command>,
    peers: BTreeMap<ConnectionId, Peer>,
    /// Each is closed when its running write job has finished.
    closing_connections: BTreeMap<ConnectionId, Box<Connection>>,
    io_threads: IoThreads,
    /// The connections that may have bytes to read or to write. Most rounds concern only one.
    active_ids: BTreeSet<ConnectionId>,
    connection_count: u64,
    round_read_len: usize,
    /// The core may have actions that this round did not execute.
    has_pending_actions: bool,
    /// When the node caught up.
    ready_at: Option<Timestamp>,
    last_completed_at: Timestamp,
    /// The evictions from the memory cache that the write queue has accounted for.
    evicted_count: u64,
}

impl Driver {
    pub(crate) fn new(
        relay: Arc<RelayState>,
        poll: mio::Poll,
        commands: mpsc::Receiver<Command>,
    ) -> Self {
        let engine = relay.engine.clone();
        Self {
            io_threads: IoThreads::new(relay.network_config.io_threads, move || {
                engine.wake_driver()
            }),
            closing_connections: BTreeMap::new(),
            relay,
            poll,
            commands,
            peers: BTreeMap::new(),
            active_ids: BTreeSet::new(),
            connection_count: 0,
            round_read_len: 0,
            has_pending_actions: true,
            ready_at: None,
            last_completed_at: 0,
            evicted_count: 0,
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
                    Command::DescribeConnection(identity, reply) => {
                        _ = reply.send(self.describe_connection(identity));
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
            let (started_at, timeout_at) =
                self.relay.engine.call_engine(|engine, now| (now, engine.poll_timeout()));
            let was_paused = started_at.saturating_sub(timeout_at) > PAUSE_US_MIN;
            self.round_read_len = 0;
            self.collect_completions(was_paused);
            self.read_connections();
            if was_paused {
                self.collect_completions(true);
            }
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
                self.delay_next_round(started_at);
            }
        }
    }

    /// Sleeps without watching the sockets, unless work is waiting, and never past the core's timeout.
    fn delay_next_round(&self, started_at: Timestamp) {
        let (round_end, now) = self.relay.engine.call_engine(|engine, now| {
            (engine.poll_round_end(started_at, self.round_read_len), now)
        });
        let is_read_due = self.find_read_time().is_some_and(|time| time < round_end);
        if !self.has_pending_actions && !is_read_due && !self.io_threads.has_pending_jobs() {
            std::thread::sleep(Duration::from_micros(round_end.saturating_sub(now)));
        }
    }

    /// Returns the earliest time at which a connection can be read without a readiness event.
    fn find_read_time(&self) -> Option<Timestamp> {
        self.active_ids.iter().filter_map(|id| self.peers.get(id)?.get_read_time()).min()
    }

    fn wait_for_sockets(&mut self, events: &mut mio::Events) -> io::Result<()> {
        let (timeout_at, now) =
            self.relay.engine.call_engine(|engine, now| (engine.poll_timeout(), now));
        let wake_at = self.find_read_time().map_or(timeout_at, |time| time.min(timeout_at));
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

    fn handle_event(&mut self, event: Event<Blake3Chunks>) {
        self.relay.engine.call_engine(|engine, now| engine.handle_event(now, event));
        self.has_pending_actions = true;
    }
}
