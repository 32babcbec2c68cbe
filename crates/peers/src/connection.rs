//! One admitted connection: whether it works, and whether a new one replaces it.

use std::net::IpAddr;

use witness_commitment::PublicKey;
use witness_primitives::{ConnectionId, MILLISECOND_US, SECOND_US, Timestamp};

use crate::accounts::AccountKey;
use crate::{CloseReason, PeerRole};

/// Each end sends a frame every second. After this silence, a new connection replaces the old one.
const REPLACEABLE_SILENCE_US: u64 = 1250 * MILLISECOND_US;
/// After this silence a target is dialed again, because TCP's retransmission backoff would keep
/// the connection silent for seconds after a partition heals.
const REDIAL_SILENCE_US: u64 = 2 * SECOND_US;
/// That silence doubles, `REDIAL_DOUBLING_COUNT_MAX` times at most, with each replacement over a path that worked.
const REDIAL_DOUBLING_COUNT_MAX: u32 = 3;
/// A dial that takes this long has lost its first SYN, so the path did not work.
const SYN_TIMEOUT_US: u64 = SECOND_US;
/// A connection of this age resets the doubling.
const DOUBLING_RESET_US: u64 = 60 * SECOND_US;
const IDLE_TIMEOUT_US: u64 = 30 * SECOND_US;
/// Connections in opposite directions that complete within this time are simultaneous.
const SIMULTANEOUS_US: u64 = 2 * SECOND_US;
/// A frame that arrives this long after the handshake shows that the connection is stable.
const STABLE_US: u64 = SECOND_US;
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
    Silent,
}

#[derive(Debug)]
pub(crate) struct Connection {
    endpoint: Endpoint,
    liveness: Liveness,
    connected_at: Timestamp,
    /// The last frame, moved forward by the time for which this node was not reading.
    last_frame_at: Timestamp,
    useful_at: Option<Timestamp>,
    /// The last chunk that was sent, or the handshake.
    served_at: Timestamp,
    reads_paused_until: Timestamp,
    redial_doubling_count: u32,
    /// A dial has failed since the last frame, so the path did not work.
    has_failed_redial: bool,
}

impl Connection {
    pub fn new(now: Timestamp, endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            liveness: Liveness::Unconfirmed,
            connected_at: now,
            last_frame_at: now,
            useful_at: None,
            served_at: now,
            reads_paused_until: 0,
            redial_doubling_count: 0,
            has_failed_redial: false,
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
        (self.last_frame_at, self.has_failed_redial) = (now, false);
        let is_stable = now >= self.connected_at + STABLE_US;
        let liveness = if is_stable { Liveness::Stable } else { Liveness::Confirmed };
        (std::mem::replace(&mut self.liveness, liveness) != liveness).then_some(liveness)
    }

    /// Does not count `duration_us`, which has just ended, as silence.
    pub fn exclude_silence(&mut self, now: Timestamp, duration_us: u64) {
        self.last_frame_at = (self.last_frame_at + duration_us).min(now);
    }

    pub fn get_silence_us(&self, now: Timestamp) -> u64 {
        now.saturating_sub(self.last_frame_at.max(self.reads_paused_until))
    }

    pub fn is_idle(&self, now: Timestamp) -> bool {
        self.get_silence_us(now) > IDLE_TIMEOUT_US
    }

    /// Returns true if the connection has just become silent.
    pub fn detect_silence(&mut self, now: Timestamp) -> bool {
        self.get_silence_us(now) >= REDIAL_SILENCE_US << self.get_doubling_count(now)
            && std::mem::replace(&mut self.liveness, Liveness::Silent) != Liveness::Silent
    }

    fn get_doubling_count(&self, now: Timestamp) -> u32 {
        if now < self.connected_at + DOUBLING_RESET_US { self.redial_doubling_count } else { 0 }
    }

    pub fn record_failed_redial(&mut self) {
        self.has_failed_redial = true;
    }

    /// Notes that this connection, dialed at `dialed_at`, replaces `old`. If the first dial was quick,
    /// a congested link caused the silence, and a new connection only discards the bytes in flight.
    pub fn record_replacement(&mut self, old: &Self, dialed_at: Timestamp) {
        let now = self.connected_at;
        if old.liveness == Liveness::Silent
            && !old.has_failed_redial
            && now < dialed_at + SYN_TIMEOUT_US
        {
            self.redial_doubling_count =
                (old.get_doubling_count(now) + 1).min(REDIAL_DOUBLING_COUNT_MAX);
        }
    }

    /// Returns the end of a new pause, if the peer is in debt beyond the current pause.
    pub fn extend_pause(&mut self, now: Timestamp, debt_end: Timestamp) -> Option<Timestamp> {
        (debt_end > now.max(self.reads_paused_until)).then(|| {
            self.reads_paused_until = debt_end + PAUSE_MARGIN_US;
            self.reads_paused_until
        })
    }

    /// Decides whether a new connection of the same identity replaces this one.
    pub fn check_replacement(
        &self,
        now: Timestamp,
        own_identity: &PublicKey,
        is_outbound: bool,
        has_resumed: bool,
    ) -> Result<(), CloseReason> {
        let is_simultaneous =
            self.endpoint.is_outbound != is_outbound && now < self.connected_at + SIMULTANEOUS_US;
        // Of two simultaneous dials, both ends keep the one made by the lower identity.
        let is_preferred = is_outbound == (*own_identity < self.endpoint.identity);
        if (is_simultaneous && is_preferred) || self.get_silence_us(now) >= REPLACEABLE_SILENCE_US {
            Ok(())
        } else if is_simultaneous || is_outbound || has_resumed {
            // A pause of either end causes a dial, which completes as the old connection resumes.
            Err(CloseReason::Unneeded)
        } else {
            Err(CloseReason::Duplicate)
        }
    }
}
