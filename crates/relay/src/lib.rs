//! The witness relay: a sidecar that delivers verified block witnesses to stateless validators.

mod address;
mod api;
mod cgroups;
pub mod config;
mod connector_host;
mod data_directory;
pub mod delay_cause;
pub mod doctor;
mod driver;
mod driver_handle;
mod engine_handle;
mod event_log;
pub mod files;
pub mod followers;
mod host_usage;
pub mod html;
pub mod keys;
pub mod logging;
pub mod metrics;
pub mod network_report;
mod panics;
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

pub use config::Config;
pub use runtime::{EngineWrapper, run, run_with_loader};
pub use storage::{database, decode_rows};
pub use witness_transport as transport;

/// The version of this release.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The abbreviated hash of the commit that was built, or "unknown".
pub const COMMIT: &str = env!("WITNESS_RELAY_COMMIT");
/// [`VERSION`] and [`COMMIT`], as `--version` and peers show them.
pub const RELEASE: &str =
    concat!(env!("CARGO_PKG_VERSION"), " (", env!("WITNESS_RELAY_COMMIT"), ")");
