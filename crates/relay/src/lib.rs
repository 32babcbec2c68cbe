//! The witness relay: a sidecar that delivers verified block witnesses to stateless validators.
//!
//! A Rust node can run it in its own process: see [`Relay`], whose arguments are in [`types`].

// The hidden items are public only for the commands, the tests and the tools.

mod address;
mod api;
mod cgroups;
pub mod config;
mod connector_host;
mod daemon;
mod data_directory;
#[doc(hidden)]
pub mod delay_cause;
#[doc(hidden)]
pub mod doctor;
mod driver;
mod driver_handle;
mod engine_handle;
mod error;
mod event_log;
mod file_access;
#[doc(hidden)]
pub mod files;
#[doc(hidden)]
pub mod followers;
mod handle;
mod host_usage;
#[doc(hidden)]
pub mod html;
mod inode_identity;
pub mod keys;
#[doc(hidden)]
pub mod logging;
#[doc(hidden)]
pub mod metrics;
#[doc(hidden)]
pub mod network_report;
mod panics;
#[doc(hidden)]
pub mod peer_selector;
#[doc(hidden)]
pub mod query;
mod reload;
mod runtime;
mod segment_probe;
#[doc(hidden)]
pub mod signer;
mod sockets;
mod state;
mod storage;
#[doc(hidden)]
pub mod tokens;
mod unused_marker;
mod waiters;

pub use bytes::Bytes;
pub use config::Config;
pub use daemon::{run, run_with_loader};
pub use error::Error;
pub use handle::{Relay, Witness};
pub use runtime::EngineWrapper;
#[doc(hidden)]
pub use storage::{database, decode_rows};
pub use witness_client::types;
#[doc(hidden)]
pub use witness_transport as transport;

/// The version of this release.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The abbreviated hash of the commit that was built, or "unknown".
pub const COMMIT: &str = env!("WITNESS_RELAY_COMMIT");
/// [`VERSION`] and [`COMMIT`], as `--version` and peers show them.
pub const RELEASE: &str =
    concat!(env!("CARGO_PKG_VERSION"), " (", env!("WITNESS_RELAY_COMMIT"), ")");
