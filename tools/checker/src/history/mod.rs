//! The history of a run: its records, their files, and the merging of several hosts' files.

mod file;
mod merge;
mod observation;
mod record;

pub use file::{HistoryError, HistoryWriter, Manifest};
pub use merge::{ClockOffset, History};
pub use record::*;
