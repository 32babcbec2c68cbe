//! The free bytes and inodes of a file system, and how many of them bodies leave for commitments.

use std::path::Path;

/// Each reserve is at most a tenth of the file system.
const RESERVED_BYTES: u64 = 256 << 20;
const RESERVED_INODE_COUNT: u64 = 16;

/// Returns the space of a directory's file system, if that reports a size.
pub(crate) type SpaceProbe = Box<dyn Fn(&Path) -> Option<DiskSpace> + Send + Sync>;

#[derive(Clone, Copy)]
pub(crate) struct DiskSpace {
    pub available_bytes: u64,
    pub reserved_bytes: u64,
    /// The files that must be removed so that a new one leaves the reserve of inodes.
    pub excess_file_count: u64,
}

/// Returns how much of a file system of `total_bytes` the bodies leave free.
pub fn compute_reserved_bytes(total_bytes: u64) -> u64 {
    RESERVED_BYTES.min(total_bytes / 10)
}

pub(crate) fn probe_space(directory: &Path) -> Option<DiskSpace> {
    let stats = rustix::fs::statvfs(directory).ok().filter(|stats| stats.f_blocks > 0)?;
    let to_bytes = |block_count: u64| block_count.saturating_mul(stats.f_frsize);
    // A file system without a limit on inodes reports 0 of them.
    let needed_count = match stats.f_files {
        0 => 0,
        inode_count => 1 + RESERVED_INODE_COUNT.min(inode_count / 10),
    };
    Some(DiskSpace {
        available_bytes: to_bytes(stats.f_bavail),
        reserved_bytes: compute_reserved_bytes(to_bytes(stats.f_blocks)),
        excess_file_count: needed_count.saturating_sub(stats.f_favail),
    })
}
