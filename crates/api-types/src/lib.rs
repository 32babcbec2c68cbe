//! The JSON types that the core shares with the clients of the validator API, and their validation.
//!
//! A client depends on this crate instead of the core. Bodies that only HTTP uses are in `witness-client`.

#![forbid(unsafe_code)]

mod chain;
mod chain_view;
mod evidence;
mod label;
pub mod limits;
pub mod report;
mod roster;
mod schedule;
mod states;

pub use chain::*;
pub use chain_view::*;
pub use evidence::*;
pub use label::*;
pub use report::*;
pub use roster::*;
pub use schedule::*;
pub use states::*;

/// Microseconds. The API counts them from the Unix epoch.
pub type Timestamp = u64;
