//! The network report: which roster members held each recent block within the deadline.
//!
//! `collect` queries the members, `analysis` turns their claims into times, and `findings` names
//! the causes. No result reaches the core, so no claim can change a route or penalize a peer.

mod analysis;
mod collect;
mod findings;
#[cfg(test)]
mod tests;

pub(crate) use self::collect::{ReportError, ReportLimiter, create_report};

/// Formats a duration in whole milliseconds. `None` is infinite.
pub fn format_milliseconds(duration_us: Option<u64>) -> String {
    duration_us.map_or("inf".to_owned(), |it| format!("{} ms", it.saturating_add(500) / 1000))
}

/// Returns `count` and `noun`, which is in the plural unless `count` is 1.
pub fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
