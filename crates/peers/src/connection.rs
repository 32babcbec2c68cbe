//! One admitted connection: its state, and whether a new one replaces it.

use std::net::IpAddr;

use witness_commitment::PublicKey;
use witness_primitives::{ConnectionId, SECOND_US, Timestamp};

use crate::accounts::AccountKey;
use crate::health::Health;
use crate::{CloseReason, PeerRole};

/// A connection carries its first large frame within this time: padding, or the next block.
const FIRST_LARGE_FRAME_US: u64 = 3 * SECOND_US;
/// Connections in opposite directions that complete within this time are simultaneous.
const SIMULTANEOUS_US: u64 = 2 * SECOND_US;
/// A frame that arrives this long after the handshake shows that the connection is stable.
const STABLE_US: u64 = SECOND_US;
/// After a pause, this process reads what has arrived meanwhile before it judges any silence.
pub(crate) const RESUMPTION_READ_US: u64 = SECOND_US / 5;
/// The dials that a pause of this process caused complete within this time after it.
const RESUMPTION_DIAL_US: u64 = 2 * SECOND_US;
/// Pauses last this much longer than the debt, so that they are not renewed for every frame.
const PAUSE_MARGIN_US: u64 = SECOND_US / 4;

/// What does not change during a connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Endpoint {
    pub id: ConnectionId,
    pub identity: PublicKey,
    pub role: PeerRole,
    pub is_outbound: bool,
    pub source: Option<IpAddr>,
    pub account: AccountKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    /// No frame has arrived, so the peer may still refuse the connection.
    Unconfirmed,
    Confirmed,
    Stable,
    /// It has stalled for so long that a target is dialed again.
    Broken,
}

#[derive(Debug)]
pub(crate) struct Connection {
    endpoint: Endpoint,
    liveness: Liveness,
    connected_at: Timestamp,
    pub health: Health,
    useful_at: Option<Timestamp>,
    /// The last chunk that was sent, or the handshake.
    served_at: Timestamp,
    reads_paused_until: Timestamp,
    /// This node has dialed it with small segments.
    pub uses_small_segments: bool,
    /// A chunk or padding has arrived, or was sent. Only those need large packets.
    pub has_received_bulk: bool,
    pub has_sent_bulk: bool,
}

impl Connection {
    pub fn new(now: Timestamp, endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            liveness: Liveness::Unconfirmed,
            connected_at: now,
            health: Health::new(now),
            useful_at: None,
            served_at: now,
            reads_paused_until: 0,
            uses_small_segments: false,
            has_received_bulk: false,
            has_sent_bulk: false,
        }
    }

    pub fn get_endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn get_connection_time(&self) -> Timestamp {
        self.connected_at
    }

    pub fn get_liveness(&self) -> Liveness {
        self.liveness
    }

    pub fn get_useful_time(&self) -> Option<Timestamp> {
        self.useful_at
    }

    pub fn record_useful_chunk(&mut self, now: Timestamp) {
        self.useful_at = Some(now);
    }

    pub fn get_served_time(&self) -> Timestamp {
        self.served_at
    }

    pub fn record_sent_chunk(&mut self, now: Timestamp) {
        self.served_at = now;
    }

    /// Returns the new liveness if the frame changed it.
    pub fn record_frame(&mut self, now: Timestamp) -> Option<Liveness> {
        self.health.record_reception(now);
        if self.liveness == Liveness::Broken {
            return None;
        }
        let is_stable = now >= self.connected_at + STABLE_US;
        let liveness = if is_stable { Liveness::Stable } else { Liveness::Confirmed };
        (std::mem::replace(&mut self.liveness, liveness) != liveness).then_some(liveness)
    }

    /// Returns whether the connection is broken, if that has changed.
    pub fn update_liveness(&mut self, now: Timestamp) -> Option<bool> {
        let is_broken = self.health.is_broken(now);
        (is_broken != (self.liveness == Liveness::Broken)).then(|| {
            self.liveness = if is_broken { Liveness::Broken } else { Liveness::Confirmed };
            is_broken
        })
    }

    /// Returns true if the connection has worked for long enough to have carried a large frame.
    pub fn has_proved_path(&self) -> bool {
        self.health.get_progress_time() >= self.connected_at + FIRST_LARGE_FRAME_US
    }

    /// Returns true if the loss of large packets alone explains the stall. In an outage, small
    /// frames need retransmissions too, and a connection that has received large ones falls silent.
    pub fn may_lose_large_packets(&self, now: Timestamp) -> bool {
        let is_inbound_explained = !(self.health.is_silent(now) && self.has_received_bulk);
        is_inbound_explained && (self.has_sent_bulk || !self.health.has_retransmitted())
    }

    /// Returns the end of a new pause, if the peer is in debt beyond the current pause.
    pub fn extend_pause(&mut self, now: Timestamp, debt_end: Timestamp) -> Option<Timestamp> {
        (debt_end > now.max(self.reads_paused_until)).then(|| {
            self.reads_paused_until = debt_end + PAUSE_MARGIN_US;
            self.health.record_reception(self.reads_paused_until);
            self.reads_paused_until
        })
    }

    /// Decides whether a new connection of the same identity replaces this one. `resumed_us` is
    /// the time since the last pause of this process.
    pub fn check_replacement(
        &self,
        now: Timestamp,
        own_identity: &PublicKey,
        is_outbound: bool,
        resumed_us: u64,
    ) -> Result<(), CloseReason> {
        let is_simultaneous =
            self.endpoint.is_outbound != is_outbound && now < self.connected_at + SIMULTANEOUS_US;
        // Of two simultaneous dials, both ends keep the one made by the lower identity.
        let is_preferred = is_outbound == (*own_identity < self.endpoint.identity);
        let is_stalled = self.health.is_replaceable(now, is_outbound)
            && (resumed_us >= RESUMPTION_READ_US || self.liveness == Liveness::Broken);
        if (is_simultaneous && is_preferred) || is_stalled {
            Ok(())
        } else if is_simultaneous || is_outbound || resumed_us < RESUMPTION_DIAL_US {
            // A pause of either end causes a dial, which completes as the old connection resumes.
            Err(CloseReason::Unneeded)
        } else {
            Err(CloseReason::Duplicate)
        }
    }
}
