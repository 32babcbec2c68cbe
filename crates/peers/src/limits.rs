//! The bounds on rosters, connections and a peer's traffic, with the behavior at each limit.

pub use witness_api_types::limits::*;
use witness_commitment::CHUNK_LEN;
use witness_primitives::{KIB, MIB, SECOND_US};

pub const DEFAULT_MAX_WITNESS_BYTES: u64 = 128 * MIB;

/// Inbound connections of roster nodes that are no targets. A further one evicts one of them. A
/// roster of up to `INBOUND_CONNECTIONS_MAX` nodes never reaches it.
pub const INBOUND_CONNECTIONS_MAX: usize = 1024;
/// Admissions of observers, whose identities cost nothing. At zero, an observer is refused. Sources
/// with few recent admissions have a second such budget.
pub const OBSERVER_BURST_CONNECTIONS: u64 = 256;
pub const OBSERVER_CONNECTIONS_PER_S: u64 = 1;
/// An observer that has fetched no chunk for this long gives its slot to a new one.
pub const OBSERVER_IDLE_US: u64 = 10 * SECOND_US;
/// After this time, a source with one slot fewer than an observer's source can take its slot.
pub const OBSERVER_LEASE_US: u64 = 60 * SECOND_US;
/// Sources that wait for a slot. A further one is queued only in place of one from a network with more.
pub const WAITING_SOURCES_MAX: usize = 4096;
/// A waiting source that has not dialed for this long leaves the queue. A relay redials after 0.4 s.
pub const OBSERVER_REDIAL_US_MAX: u64 = 5 * SECOND_US;
/// Disconnected observers whose budgets are remembered. Beyond it, the oldest is forgotten.
pub const FORMER_OBSERVERS_MAX: usize = 4096;

/// Identities that the operator has banned. A further ban is refused.
pub const BANS_MAX: usize = 4096;

/// Control frames: 100 a second of 200 bytes, with their TLS records. The excess is useless.
pub const CONTROL_BURST_BYTES: u64 = 512 * KIB;
pub const CONTROL_BYTES_PER_S: u64 = 24 * KIB;
/// Useless frames, handshakes, and invalid frames outside any credit. At zero, reads pause.
pub const USELESS_BURST_BYTES: u64 = 1536 * KIB;
pub const USELESS_BYTES_PER_S: u64 = 16 * KIB;
/// The part of an identity's useless burst that other identities cannot affect.
pub const USELESS_RESERVED_BYTES: u64 = 256 * KIB;
/// What all identities together send beyond that part, so that the bursts of many flooders do not
/// add up. At zero, reads pause for each identity that is beyond its reserved part.
pub const SHARED_USELESS_BURST_BYTES: u64 = 4 * MIB;
pub const SHARED_USELESS_BYTES_PER_S: u64 = MIB;
/// Late, duplicate and invalid chunks within credit. At zero, the peer gets only probe credit.
pub const WASTED_BURST_BYTES: u64 = 10 * MIB;
pub const WASTED_BYTES_PER_S: u64 = 20 * KIB;
/// Credit for one chunk while the wasted budget is exhausted, so that the peer can earn more. A
/// wasted probe is charged to both budgets. At zero, the peer gets no new credit.
pub const PROBE_BURST_BYTES: u64 = 2 * CHUNK_LEN as u64;
pub const PROBE_BYTES_PER_S: u64 = 8 * KIB;
/// What useful chunks can add to the wasted budget, at half of their length.
pub const EARNED_BYTES_MAX: u64 = 8 * MIB;
/// Forecasts that neither chunks nor the spare control budget have paid for. They are also charged as
/// wasted. At zero, the link has no forecasts until half of the burst is refilled.
pub const FORECAST_BURST_BYTES: u64 = 256 * KIB;
pub const FORECAST_BYTES_PER_S: u64 = 12 * KIB;
/// Padding in both directions, which each new connection would otherwise repeat. Useful and sent
/// chunks refill it. At zero, new connections carry none.
pub const PADDING_BURST_BYTES: u64 = 24 * MIB;
pub const PADDING_BYTES_PER_S: u64 = 4 * KIB;
/// An offense costs at least one chunk. At zero, the peer is disconnected and banned.
pub const INVALID_BURST_BYTES: u64 = 16 * CHUNK_LEN as u64;
pub const INVALID_BYTES_PER_S: u64 = 8 * KIB;

/// Promise P5, over all budgets but that of padding: 16 MiB in the first minute, less one read and
/// one unfinished frame, and then 64 KiB/s. Useful chunks refund half of their length. At zero, reads pause.
pub const FLOOD_BURST_BYTES: u64 = 16 * MIB - 512 * KIB;
/// The part of it up to which a peer gets credit. The rest is for an honest peer's other frames, so
/// that its late chunks never pause reads.
pub const FLOOD_CREDIT_BYTES: u64 = FLOOD_BURST_BYTES - MIB;
/// The part of it up to which a peer gets probe credit.
pub const FLOOD_PROBE_BYTES: u64 = FLOOD_BURST_BYTES - 512 * KIB;
/// The offers and requests that a sent chunk makes useful: one request with the bitmap of 128 MiB.
/// Only bytes that have already arrived are refunded, so serving a peer earns it nothing.
pub const ANSWERED_REQUEST_BYTES: u64 = 384;
pub const FLOOD_WINDOW_US: u64 = 60 * SECOND_US;
pub const FLOOD_BYTES_PER_S: u64 = 64 * KIB;

// A peer that stays within its budgets does not reach that cap.
const _: () = {
    let rate = CONTROL_BYTES_PER_S + USELESS_BYTES_PER_S + WASTED_BYTES_PER_S + PADDING_BYTES_PER_S;
    assert!(rate <= FLOOD_BYTES_PER_S);
    // One probe can cover two requests: one for a live witness, and one for another.
    assert!(2 * PROBE_BYTES_PER_S < WASTED_BYTES_PER_S);
    let burst = CONTROL_BURST_BYTES + USELESS_BURST_BYTES + WASTED_BURST_BYTES;
    assert!(burst + 2 * PROBE_BURST_BYTES + 60 * rate <= 16 * MIB);
};
