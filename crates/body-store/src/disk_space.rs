//! The free space that a file system reports, and the headroom that bodies leave on it.

use std::path::Path;

const HEADROOM_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub(crate) struct DiskSpace {
    pub available_bytes: u64,
    pub headroom_bytes: u64,
}

/// Returns how much of a file system of `total_bytes` the bodies leave free, for the commitment store
/// and other programs.
pub fn compute_headroom_bytes(total_bytes: u64) -> u64 {
    HEADROOM_BYTES_MAX.min(total_bytes / 10)
}

/// Returns `None` if the file system reports no size. The result may ignore a disk quota.
pub(crate) fn measure_space(directory: &Path) -> Option<DiskSpace> {
    let stats = rustix::fs::statvfs(directory).ok().filter(|stats| stats.f_blocks > 0)?;
    let to_bytes = |block_count: u64| block_count.saturating_mul(stats.f_frsize);
    Some(DiskSpace {
        available_bytes: to_bytes(stats.f_bavail),
        headroom_bytes: compute_headroom_bytes(to_bytes(stats.f_blocks)),
    })
}
