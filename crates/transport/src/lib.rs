//! Authenticated peer connections: TCP, TLS 1.3 and the frames of [`witness_wire`].
//!
//! A tool speaks the wire protocol through an [`Endpoint`] and its [`Session`]s. The daemon does its
//! handshakes the same way, and then moves each session to the driver's thread as a [`Connection`].

mod accept;
mod admission;
mod connection;
#[cfg(test)]
mod connection_tests;
mod connector;
mod dial_hint;
mod dial_results;
mod endpoint;
mod frame;
mod limited_stream;
mod rate_limited_log;
pub mod record;
mod resolver;
mod send_queue;
mod session;
mod socket;
mod socket_pool;
mod takeover;
pub mod tls;

pub use accept::{accept_stream, check_file_limit, get_pool_capacity};
pub use connection::Connection;
pub use connector::{Connector, ConnectorHost};
pub use dial_hint::DialHint;
pub use endpoint::{Endpoint, HandshakeError};
pub use frame::{Frame, FrameReader};
pub use limited_stream::{LimitedReader, LimitedStream};
pub use rate_limited_log::warn_about_peer;
pub use session::Session;
pub use socket_pool::{SocketPool, Source};
