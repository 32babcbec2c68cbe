//! The bounds on rosters and schedules, with the behavior at each limit.

use std::ops::RangeInclusive;

/// A larger roster is refused.
pub const ROSTER_NODES_MAX: usize = 20_000;
/// Rosters whose `effective_height` has not come. A further one is refused.
pub const PENDING_ROSTERS_MAX: usize = 8;
/// Keeps the offers of all rosters within one frame. A roster with more is refused.
pub const ROSTER_SIGNATURES_MAX: usize = 32;
/// The highest witness limit that can be configured.
pub const WITNESS_MIB_MAX: u64 = 4096;
/// One terabit per second. A higher value is in another unit, and is refused.
pub const UPLINK_MBIT_MAX: u32 = 1_000_000;
pub const DEFAULT_DEADLINE_MS: u32 = 1500;
pub const DEADLINE_MS_RANGE: RangeInclusive<u32> = 100..=600_000;
pub const REGION_LEN_MAX: usize = 64;
pub const NAME_LEN_MAX: usize = 64;
/// The longest DNS name, a colon and a port. A longer address is refused.
pub const ADDRESS_LEN_MAX: usize = 253 + 1 + 5;

/// Four months of three-minute turns. Beyond it, the oldest past turns without a commitment are
/// removed. If those are too few, the update is refused.
pub const SCHEDULE_TURNS_MAX: usize = 65_536;
/// The default of `StoreConfig::commitment_count_max`: three days of blocks without finality.
pub const COMMITMENTS_MAX: usize = 131_072;
