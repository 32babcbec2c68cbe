//! The checker's probing peer. It runs on the node's own host, so its messages bypass the network.

use witness_checker::{PROBE_TIMEOUT_MS, Probe, ProbeTask};
use witness_protocol::{ConnectionId, Event, Message};

use super::{Context, Host, HostEvent, RelayEvent};
use crate::symbolic::{Chunk, SymbolicChunks};
use crate::time::{MILLISECOND, Nanos};

/// The probe's connection IDs count down from here, far from those of sockets.
const FIRST_CONNECTION_ID: u64 = u64::MAX;

/// The probing peer's connection to one relay process.
#[derive(Default)]
pub struct Prober {
    active: Option<Probe<SymbolicChunks>>,
    started_count: u64,
}

impl Prober {
    /// Whether `connection` is the probe's current connection or an earlier one.
    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        FIRST_CONNECTION_ID - connection.0 < self.started_count
    }

    fn get_connection(&self) -> ConnectionId {
        ConnectionId(FIRST_CONNECTION_ID - (self.started_count - 1))
    }
}

impl Host {
    pub(super) fn schedule_probe(&self, task: ProbeTask, context: &mut Context) {
        let time = self.setup.to_virtual_time(task.at_ms);
        context.schedule_event(time, HostEvent::StartProbe(Box::new(task)));
    }

    /// Replaces a probe that is still running.
    pub(super) fn start_probe(&mut self, task: ProbeTask, context: &mut Context) {
        let now = context.now;
        if self.relay.as_ref().is_none_or(|relay| relay.is_paused()) {
            return;
        }
        self.finish_probe(now);
        let Some(relay) = &mut self.relay else { return };
        // A symbolic chunk has no bytes, so verification is already the whole comparison.
        let probe = Probe::new(task, |_, _| true);
        relay.prober.started_count += 1;
        let (connection, identity) = (relay.prober.get_connection(), self.setup.probe_identity);
        relay.handle_event(
            now,
            Event::Connected { connection, identity, is_outbound: false, source: None },
        );
        relay.handle_event(now, Event::Message { connection, message: probe.build_sync_request() });
        relay.prober.active = Some(probe);
        let timeout_at = now + PROBE_TIMEOUT_MS.unsigned_abs() * MILLISECOND;
        self.schedule_relay_event(timeout_at, RelayEvent::ProbeTimeout(connection), context);
    }

    pub(super) fn send_to_probe(
        &mut self,
        connection: ConnectionId,
        message: Message<Chunk>,
        now: Nanos,
    ) {
        let Some(relay) = &mut self.relay else { return };
        let is_current = relay.prober.get_connection() == connection;
        let Some(probe) = relay.prober.active.as_mut().filter(|_| is_current) else { return };
        let replies = probe.handle_message(message);
        let is_complete = probe.is_complete();
        for message in replies {
            relay.handle_event(now, Event::Message { connection, message });
        }
        if is_complete {
            self.finish_probe(now);
        }
    }

    /// Ends the running probe, unless `connection` belongs to an earlier one.
    pub(super) fn close_probe_connection(&mut self, connection: ConnectionId, now: Nanos) {
        if self.relay.as_ref().is_some_and(|relay| relay.prober.get_connection() == connection) {
            self.finish_probe(now);
        }
    }

    /// Closes the running probe, if any, and records its result.
    pub(super) fn finish_probe(&mut self, now: Nanos) {
        let Some(relay) = &mut self.relay else { return };
        let Some(probe) = relay.prober.active.take() else { return };
        let connection = relay.prober.get_connection();
        relay.handle_event(now, Event::Disconnected { connection });
        for event in probe.into_events() {
            self.recorder.record_event(now, event);
        }
    }
}
