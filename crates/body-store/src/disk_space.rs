//! The free space that a file system reports, and the headroom that bodies leave on it.

use std::fs::File;
use std::path::Path;

const HEADROOM_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub(crate) struct DiskSpace {
    pub available_bytes: u64,
    /// Includes the blocks that are reserved for root.
    pub free_bytes: u64,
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
        free_bytes: to_bytes(stats.f_bfree),
        headroom_bytes: compute_headroom_bytes(to_bytes(stats.f_blocks)),
    })
}

/// XFS and btrfs free a removed file's blocks in the background. This waits for them.
pub(crate) fn sync_file_system(directory: &Path) {
    _ = File::open(directory).map(rustix::fs::syncfs);
}

/// Returns whether the deletion of `evicted_bytes` in `directory` has freed space, or `None` if
/// `previous_space` had room for the `write_len` bytes, so that another limit has refused them.
pub(crate) fn has_gained_space(
    previous_space: Option<DiskSpace>,
    write_len: u64,
    evicted_bytes: u64,
    directory: &Path,
    measure_space: impl Fn(&Path) -> Option<DiskSpace>,
) -> Option<bool> {
    let previous =
        previous_space.filter(|it| it.available_bytes < write_len + it.headroom_bytes)?;
    // The file system may compress, and other programs write too. `available_bytes` stays 0 until the
    // blocks that are reserved for root are free.
    let expected_bytes = previous.free_bytes + evicted_bytes / 8;
    let has_gained = || measure_space(directory).is_some_and(|it| it.free_bytes > expected_bytes);
    Some(
        has_gained() || {
            sync_file_system(directory);
            has_gained()
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gain_within_the_blocks_reserved_for_root_counts() {
        let build_space = |free_bytes| {
            Some(DiskSpace { available_bytes: 0, free_bytes, headroom_bytes: 1 << 20 })
        };
        let directory = tempfile::tempdir().unwrap();
        for (free_bytes, expected) in [(4096, false), (8192, true)] {
            let measure = |_: &Path| build_space(free_bytes);
            let has_gained =
                has_gained_space(build_space(4096), 0, 4096, directory.path(), measure);
            assert_eq!(has_gained, Some(expected));
        }
    }
}
