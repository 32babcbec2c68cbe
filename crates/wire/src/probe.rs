//! The frames of [`Extensions::PROBE`](crate::Extensions::PROBE), by which a host learns how a
//! member sees it. They occur only in query sessions.

use crate::field::impl_field;

/// It names no address: the receiver dials only the one that it has for the sender's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeRequest {
    pub needs_dial: bool,
}

impl_field!(ProbeRequest { needs_dial });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeReply {
    /// The sender's wall clock, in microseconds since 1970.
    pub unix_time_us: u64,
    /// The highest rate at which the sender exchanges padding.
    pub uplink_mbit: u32,
    /// The sender's peer connection with the receiver's identity.
    pub connection: Option<ProbedConnection>,
    /// `None` without `needs_dial`, or if the sender has no address for that identity.
    pub dial: Option<ProbedDial>,
}

impl_field!(ProbeReply { unix_time_us, uplink_mbit, connection, dial });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbedConnection {
    pub age_ms: u64,
    /// The time since its last byte arrived.
    pub idle_ms: u64,
    /// Its remote IP address. A private peer's is not disclosed.
    pub source: Option<String>,
    /// The further connections of the identity that were refused because this one works.
    pub duplicate_count: u64,
    /// The remote IP address of the latest of those.
    pub duplicate_source: Option<String>,
}

impl_field!(ProbedConnection { age_ms, idle_ms, source, duplicate_count, duplicate_source });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbedDial {
    pub address: String,
    /// `None` if the node at `address` has proved the receiver's identity.
    pub error: Option<String>,
}

impl_field!(ProbedDial { address, error });

/// Replaces the reply to a `PaddingRequest` or to `Padding`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaddingRefusal {
    /// The sender's budget is exhausted, and the session ends. Otherwise it is transferring a witness.
    pub is_final: bool,
}

impl_field!(PaddingRefusal { is_final });
