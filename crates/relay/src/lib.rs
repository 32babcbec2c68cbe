//! The witness relay: a sidecar that delivers verified block witnesses to stateless validators.

mod address;
pub mod config;
pub mod keys;
pub mod logging;
pub mod metrics;
pub mod text_file;

pub use config::Config;
