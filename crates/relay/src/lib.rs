//! The witness relay: a sidecar that delivers verified block witnesses to stateless validators.

mod address;
mod api;
mod buffer_pool;
pub mod config;
mod data_directory;
mod driver;
mod engine_handle;
pub mod files;
pub mod keys;
pub mod logging;
pub mod metrics;
mod panics;
mod rate_limited_log;
mod runtime;
mod socket_pool;
mod sockets;
mod storage;
pub mod transport;

pub use config::Config;
pub use runtime::{EngineWrapper, run};
