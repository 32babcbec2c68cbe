//! Authenticated peer connections: TCP, TLS 1.3 and the frames of [`witness_protocol::wire`].
//!
//! A tool speaks the wire protocol through an [`Endpoint`] and its [`Session`]s. The daemon does its
//! handshakes the same way, and then moves each session to the driver's thread as a `Connection`.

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
mod record;
mod resolver;
mod send_queue;
mod session;
mod socket;
mod takeover;
pub(crate) mod tls;

pub(crate) use connection::Connection;
pub(crate) use connector::Connector;
pub use endpoint::{Endpoint, HandshakeError};
pub(crate) use frame::Frame;
pub use limited_stream::{LimitedReader, LimitedStream};
pub use session::Session;
