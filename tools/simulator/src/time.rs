//! Virtual time.

/// Nanoseconds since the start of the simulation, or a duration in nanoseconds.
pub type Nanos = u64;

pub const MICROSECOND: Nanos = 1_000;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// A time that no simulation reaches.
pub const NEVER: Nanos = Nanos::MAX;

pub const fn to_seconds(duration: Nanos) -> f64 {
    duration as f64 / SECOND as f64
}

pub fn from_milliseconds(milliseconds: f64) -> Nanos {
    (milliseconds * MILLISECOND as f64) as Nanos
}
