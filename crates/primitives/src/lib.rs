//! Time, units, peer handles, the token bucket and the socket policy that the core's components share.

#![forbid(unsafe_code)]

mod peer_map;
mod peer_set;
pub mod socket_policy;
mod token_bucket;
mod visits;

use std::net::{IpAddr, Ipv6Addr};

pub use peer_map::PeerMap;
pub use peer_set::PeerSet;
pub use token_bucket::TokenBucket;
pub use visits::{get_visit_count, record_visits};

/// Microseconds on the driver's monotonic clock. The origin is arbitrary.
pub type Timestamp = u64;

pub const MILLISECOND_US: u64 = 1_000;
pub const SECOND_US: u64 = 1_000_000;
pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;

/// Names one connection to the driver, which never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Returns the source that `address` counts as. One IPv6 host usually controls a whole /64.
pub fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// The kernel's state of one connection. No wait of either process for a core affects it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SocketSample {
    /// The time since the last byte arrived, also of an incomplete frame.
    pub receive_idle_us: u64,
    /// A retransmission timeout has passed, and nothing was acknowledged since.
    pub is_retransmitting: bool,
    /// The lowest round trip of the last minutes.
    pub min_rtt_us: u64,
    /// What was queued for sending and is not acknowledged yet, neither in order nor selectively.
    pub backlog_bytes: u64,
    /// The total that was sent again.
    pub retransmitted_bytes: u64,
    /// See [`socket_policy::SocketPolicy::needs_replacement`].
    pub needs_replacement: bool,
}

slotmap::new_key_type! {
    /// Names one admitted connection inside the core. A reconnect gets a new key.
    pub struct PeerKey;
}

/// The value of a received frame that is no offense. It selects the budget that pays for the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameClass {
    /// New or requested. The receiver itself bounds the amount.
    Useful,
    /// New as far as the receiver remembers, which a peer can make it forget. The chunks that are
    /// sent to the peer pay for it, and the excess counts as `Control`.
    Provisional,
    /// Carries nothing new, but every peer sends some: heartbeats and repeated announcements.
    Control,
    /// Possibly honest, and of no use. Beyond its budget, reads pause.
    Useless,
    /// Useless, and a pause would delay what follows it: a scheduled producer's excess commitments,
    /// and reconciliation without news. It uses spare credit, and only then counts as useless.
    Surplus,
    /// Within the receiver's credit, but late or unusable. It only withholds new credit.
    Wasted,
}
