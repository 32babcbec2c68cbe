//! Bounds.
pub const SCHEDULE_TURNS_MAX: usize = 65_536;
pub const ROSTER_NODES_MAX: usize = 20_000;
pub const WITNESS_MIB_MAX: u64 = 4096;
pub const DEFAULT_MAX_WITNESS_BYTES: u64 = 128 << 20;
