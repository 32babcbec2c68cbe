//! The network model: links, TCP connections and the daemon's send queues.
//!
//! Each node owns one [`Stack`], with its uplink, its downlink and its end of every connection.
//! Stacks interact only through [`NetworkEvent`]s that take at least the path's delay, which lets the
//! executor run nodes in parallel. The unit of transmission is a burst of up to one chunk, not a
//! packet; windows, framing and loss are still counted in packets of [`MSS_BYTES`].
//!
//! [`MSS_BYTES`]: crate::calibration::MSS_BYTES

mod bbr;
mod congestion;
mod connection;
mod cubic;
mod inbound;
mod link;
mod outbound;
mod packet;
mod paths;
mod policer;
mod queue;
mod receiver;
mod rounds;
mod sender;
mod stack;
#[cfg(test)]
mod tests;

pub use congestion::TcpSettings;
pub use packet::{NetworkEvent, SocketId};
pub use paths::{Attachment, Partition, Path, Paths};
pub use stack::{Notification, Stack};
