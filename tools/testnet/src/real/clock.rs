//! The scenario's time axis on this host.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

pub fn get_unix_us() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_micros() as i64)
}

/// Converts milliseconds; a negative count is no time.
pub fn to_duration(duration_ms: i64) -> Duration {
    Duration::from_millis(duration_ms.max(0) as u64)
}

/// Counts from the planned start of the first publish. It reads the system clock once and then
/// follows the monotonic clock, so a step of the system clock does not move any record.
#[derive(Clone, Copy)]
pub struct Clock {
    pub origin_unix_ms: i64,
    reference: Instant,
    /// The scenario's time at `reference`.
    reference_us: i64,
}

impl Clock {
    pub fn new(origin_unix_ms: i64) -> Self {
        let reference_us = get_unix_us() - origin_unix_ms * 1000;
        Self { origin_unix_ms, reference: Instant::now(), reference_us }
    }

    pub fn to_time_us(self, instant: Instant) -> i64 {
        let after_us = instant.saturating_duration_since(self.reference).as_micros() as i64;
        let before_us = self.reference.saturating_duration_since(instant).as_micros() as i64;
        self.reference_us + after_us - before_us
    }

    /// Returns `None` for a time that the monotonic clock cannot represent.
    pub fn to_instant(self, time_us: i64) -> Option<Instant> {
        let distance = Duration::from_micros(time_us.abs_diff(self.reference_us));
        if time_us >= self.reference_us {
            self.reference.checked_add(distance)
        } else {
            self.reference.checked_sub(distance)
        }
    }

    pub fn get_time_us(self) -> i64 {
        self.to_time_us(Instant::now())
    }

    pub fn get_time_ms(self) -> i64 {
        self.get_time_us().div_euclid(1000)
    }

    pub async fn sleep_until(self, time_ms: i64) {
        let remaining_us = time_ms * 1000 - self.get_time_us();
        if remaining_us > 0 {
            tokio::time::sleep(Duration::from_micros(remaining_us as u64)).await;
        }
    }
}
