//! Warnings that a remote party can cause at will, capped so that it cannot fill the log.

use std::collections::BTreeSet;
use std::fmt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const WINDOW: Duration = Duration::from_secs(60);
const WARNINGS_PER_WINDOW_MAX: usize = 100;

static LIMITER: Mutex<Limiter> = Mutex::new(Limiter::new());

/// Logs `message` as a warning, or at the debug level if it is a repeat or the cap is reached.
pub fn warn_about_peer(message: fmt::Arguments<'_>) {
    let message = message.to_string();
    let is_admitted = LIMITER.lock().try_admit(Instant::now(), &message);
    if is_admitted {
        tracing::warn!("{message}");
    } else {
        tracing::debug!("{message}");
    }
}

/// Admits each message once per window, so that a redialing peer does not use up the cap.
struct Limiter {
    window_ends_at: Option<Instant>,
    messages: BTreeSet<String>,
}

impl Limiter {
    const fn new() -> Self {
        Self { window_ends_at: None, messages: BTreeSet::new() }
    }

    fn try_admit(&mut self, now: Instant, message: &str) -> bool {
        if self.window_ends_at.is_none_or(|ends_at| now >= ends_at) {
            *self = Self { window_ends_at: Some(now + WINDOW), ..Self::new() };
        }
        self.messages.len() < WARNINGS_PER_WINDOW_MAX && self.messages.insert(message.to_owned())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_distinct_messages_up_to_the_cap_in_each_window() {
        let (mut limiter, now) = (Limiter::new(), Instant::now());
        assert_eq!((0..1000).filter(|_| limiter.try_admit(now, "repeated")).count(), 1);
        let admitted = (0..1000).filter(|index| limiter.try_admit(now, &index.to_string()));
        assert_eq!(admitted.count(), WARNINGS_PER_WINDOW_MAX - 1);
        assert!(limiter.try_admit(now + WINDOW, "repeated"));
    }
}
