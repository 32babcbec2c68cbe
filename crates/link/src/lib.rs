//! The state of each connection that outlives a witness, and of this node's own link.

#![forbid(unsafe_code)]

mod delay;
mod links;
mod pacer;
mod padding;
mod peer;
mod plateau;
mod rate;
mod timing;

pub use links::{DEFAULT_UPLINK_MBIT, INBOUND, Links, OUTBOUND};
pub use pacer::Pacer;
pub use peer::{Link, LinkPolicy, PushGroup, REQUEST_RESERVE_COUNT, ServiceClass};
pub use timing::{Timing, convert_rate};
