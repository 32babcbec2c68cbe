//! The open connections as the driver reported them, and a flooder's own dialing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use witness_commitment::PublicKey;
use witness_protocol::{ChunkScheme, ConnectionId, Event, Timestamp};

/// A refusal can be immediate, and dialing again at once would never let virtual time advance.
const REDIAL_DELAY_US: u64 = 100_000;

pub(crate) struct Connection {
    pub identity: PublicKey,
    pub is_blocked: bool,
    pub flood_message_count: u64,
    /// When the peer last served a chunk, or was last asked to reset its record of what it had served.
    pub served_at: Timestamp,
    /// The credit in the node's latest report.
    pub push_limit: u32,
}

#[derive(Default)]
pub(crate) struct Connections {
    pub open: BTreeMap<ConnectionId, Connection>,
    /// Makes every lost connection and failed dial a reason to dial again.
    pub is_redialing: bool,
    dialing: BTreeSet<PublicKey>,
    redials: VecDeque<(Timestamp, PublicKey)>,
    last_selected: Option<ConnectionId>,
}

impl Connections {
    pub fn observe_event<S: ChunkScheme>(&mut self, now: Timestamp, event: &Event<S>) {
        match *event {
            Event::Connected { connection, identity, is_outbound, .. } => {
                if is_outbound {
                    self.dialing.remove(&identity);
                }
                let state = Connection {
                    identity,
                    is_blocked: false,
                    flood_message_count: 0,
                    served_at: now,
                    push_limit: 0,
                };
                self.open.insert(connection, state);
            }
            Event::DialFailed { identity } => {
                self.dialing.remove(&identity);
                self.schedule_redial(now, identity);
            }
            Event::Disconnected { connection } => self.remove_connection(now, connection),
            Event::SendBlocked { connection } | Event::SendUnblocked { connection } => {
                if let Some(state) = self.open.get_mut(&connection) {
                    state.is_blocked = matches!(event, Event::SendBlocked { .. });
                }
            }
            _ => {}
        }
    }

    pub fn remove_connection(&mut self, now: Timestamp, connection: ConnectionId) {
        if let Some(state) = self.open.remove(&connection) {
            self.schedule_redial(now, state.identity);
        }
    }

    /// Dials each of `identities` that has no connection, and again whenever it loses one.
    pub fn dial_all(&mut self, now: Timestamp, identities: impl Iterator<Item = PublicKey>) {
        self.is_redialing = true;
        identities.for_each(|identity| self.schedule_redial(now, identity));
    }

    /// Dials `identity` once, unless it has a connection by then.
    pub fn dial_once(&mut self, now: Timestamp, identity: PublicKey) {
        if self.redials.iter().all(|(_, queued)| *queued != identity) {
            self.redials.push_back((now + REDIAL_DELAY_US, identity));
        }
    }

    pub fn find_connection(&self, identity: PublicKey) -> Option<(ConnectionId, &Connection)> {
        self.open.iter().find(|(_, state)| state.identity == identity).map(|(id, it)| (*id, it))
    }

    /// Returns false if a dial is in progress. Its result then answers both callers.
    pub fn begin_dial(&mut self, identity: PublicKey) -> bool {
        self.dialing.insert(identity)
    }

    /// Returns an identity that is due to be dialed again.
    pub fn pop_redial(&mut self, now: Timestamp) -> Option<PublicKey> {
        while let Some((_, identity)) = self.redials.pop_front_if(|(due_at, _)| *due_at <= now) {
            if self.open.values().all(|state| state.identity != identity) {
                return Some(identity);
            }
        }
        None
    }

    pub fn get_redial_time(&self) -> Option<Timestamp> {
        self.redials.front().map(|(due_at, _)| *due_at)
    }

    /// Returns the connections that are not blocked, one per call, in rotation.
    pub fn select_writable(&mut self) -> Option<(ConnectionId, &mut Connection)> {
        let start = self.last_selected.map_or(Bound::Unbounded, Bound::Excluded);
        let mut candidates = self.open.range((start, Bound::Unbounded)).chain(&self.open);
        let connection = *candidates.find(|(_, state)| !state.is_blocked)?.0;
        self.last_selected = Some(connection);
        Some((connection, self.open.get_mut(&connection)?))
    }

    pub fn has_writable(&self) -> bool {
        self.open.values().any(|state| !state.is_blocked)
    }

    fn schedule_redial(&mut self, now: Timestamp, identity: PublicKey) {
        if self.is_redialing {
            self.dial_once(now, identity);
        }
    }
}
