//! The witness relay: a sidecar that delivers verified block witnesses to stateless validators.
//!
//! A Rust node can run it in its own process: see [`Relay`], whose arguments are in [`types`].

mod address;
mod api;
mod cgroups;
pub mod config;
mod connector_host;
mod daemon;
mod data_directory;
pub mod delay_cause;
pub mod doctor;
mod driver;
mod driver_handle;
mod engine_handle;
mod error;
mod event_log;
pub mod files;
pub mod followers;
mod handle;
mod host_usage;
pub mod html;
pub mod keys;
pub mod logging;
pub mod metrics;
pub mod network_report;
mod panics;
pub mod peer_selector;
pub mod query;
mod reload;
mod runtime;
pub mod signer;
mod sockets;
mod state;
mod storage;
pub mod tokens;
mod unused_marker;
mod waiters;

pub use bytes::Bytes;
pub use config::Config;
pub use daemon::{run, run_with_loader};
pub use error::Error;
pub use handle::{Relay, Witness};
pub use runtime::EngineWrapper;
pub use storage::{database, decode_rows};
pub use witness_client::types;
pub use witness_transport as transport;

/// The version of this release.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The abbreviated hash of the commit that was built, or "unknown".
pub const COMMIT: &str = env!("WITNESS_RELAY_COMMIT");
/// [`VERSION`] and [`COMMIT`], as `--version` and peers show them.
pub const RELEASE: &str =
    concat!(env!("CARGO_PKG_VERSION"), " (", env!("WITNESS_RELAY_COMMIT"), ")");
