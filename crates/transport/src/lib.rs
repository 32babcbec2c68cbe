//! Authenticated peer connections: TCP, TLS 1.3 and the frames of [`witness_wire`].
//!
//! Both ends prove an Ed25519 identity, and must have the same protocol version and chain ID. This
//! crate neither decides which identities are admitted nor blames anyone: no [`HandshakeError`] is an
//! offense. `docs/protocol.md` specifies the handshake.
//!
//! | Type | Runs on | Purpose |
//! |---|---|---|
//! | [`Endpoint`] | Tokio | One identity's TLS and socket settings. It dials or accepts one peer |
//! | [`Session`] | Tokio | The result of a handshake. Tools exchange messages on it |
//! | [`Connector`] | Tokio | The daemon's dials and accepts, which it hands to a [`ConnectorHost`] |
//! | [`Connection`] | mio | A session in the daemon's event loop. It never blocks |
//!
//! # Limits before authentication
//!
//! A [`HandshakeGate`] rate-limits inbound handshakes. Each known peer has an allowance of its own, and
//! all other clients are limited per [`Source`] and in total. Sockets that have not authenticated
//! occupy a [`SocketPool`], which closes the oldest socket of the client that has the most.
//!
//! # Driving a connection
//!
//! 1. Call [`Connection::register_socket`] once, and [`Connection::record_readiness`] for each event.
//! 2. Run the [`ReadJob`] of [`Connection::start_read`] on any thread, and call
//!    [`Connection::finish_read`].
//! 3. Call [`Connection::queue_message`], and do the same with a [`WriteJob`]. Control frames overtake
//!    queued chunks. The queue has no bound, so the caller must observe
//!    [`Connection::get_control_len`] and [`Connection::is_send_blocked`].
//!
//! Any error ends the connection. [`record`], [`FrameReader`] and [`DialHint`] are public for the
//! fuzzers, and [`tls`] also for the signer's protocol.

mod accept;
mod admission;
mod buffers;
mod connection;
#[cfg(test)]
mod connection_tests;
mod connector;
mod dial_hint;
mod dial_results;
mod endpoint;
mod frame;
mod handshake_gate;
mod limited_stream;
mod monitor;
mod rate_limited_log;
mod reader;
pub mod record;
mod resolver;
mod send_queue;
mod session;
mod socket;
mod socket_pool;
mod takeover;
pub mod tls;
mod writer;

pub use accept::{accept_stream, check_file_limit, check_soft_file_limit, get_pool_capacity};
pub use admission::Allowance;
pub use connection::Connection;
pub use connector::{Connector, ConnectorHost};
pub use dial_hint::{DialHint, HintKey};
pub use dial_results::DialResults;
pub use endpoint::{Endpoint, HandshakeError};
pub use frame::{Frame, FrameReader};
pub use handshake_gate::{GateHost, HandshakeGate, accept_sockets};
pub use limited_stream::{LimitedReader, LimitedStream, limit_stream, remove_limit};
pub use rate_limited_log::warn_about_peer;
pub use reader::{FinishedRead, READ_CALL_BYTES_MAX, ReadJob, ReadOutput};
pub use session::Session;
pub use socket_pool::{SocketPool, Source};
pub use writer::{FinishedWrite, WriteJob};
