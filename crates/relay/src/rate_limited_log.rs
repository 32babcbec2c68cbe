//! Warnings that a remote party can cause at will, capped so that it cannot fill the log.

use std::fmt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const WINDOW: Duration = Duration::from_secs(10);
const WARNINGS_PER_WINDOW_MAX: u32 = 20;

/// The start of the current window, and the warnings in it.
static CURRENT_WINDOW: Mutex<Option<(Instant, u32)>> = Mutex::new(None);

/// Logs `message` as a warning, or at the debug level once the cap is reached.
pub(crate) fn warn_about_peer(message: fmt::Arguments<'_>) {
    let warning_count = {
        let mut window = CURRENT_WINDOW.lock();
        window.take_if(|(started_at, _)| started_at.elapsed() >= WINDOW);
        let (_, warning_count) = window.get_or_insert_with(|| (Instant::now(), 0));
        *warning_count += 1;
        *warning_count
    };
    if warning_count <= WARNINGS_PER_WINDOW_MAX {
        tracing::warn!("{message}");
    } else {
        tracing::debug!("{message}");
    }
}
