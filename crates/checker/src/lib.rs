//! Records what the clients of a relay network send and get back, and checks the record against
//! the relay's promises.
//!
//! A backend appends [`Record`]s to a [`HistoryWriter`], one per host. [`History::read`] merges the
//! output directories of all hosts.

mod history;

pub use history::*;
