//! What tells a file from a copy of it, even from one that has got its inode number.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use rustix::fs::{AtFlags, StatxFlags, statx};

/// The rename of a new file follows its last write within this many seconds.
const RENAME_DELAY_S_MAX: i64 = 1;

/// An inode number, and a value that differs between the inodes which have had that number: the birth
/// time in nanoseconds, or else the generation, or else 0. No program that copies files can set them.
/// The device number can change at a reboot.
pub type InodeIdentity = (u64, u128);

/// Returns the identity to store in `file`.
pub fn read_inode_identity(file: &File) -> io::Result<InodeIdentity> {
    let value = list_distinct_values(file)?.next().unwrap_or(0);
    Ok((file.metadata()?.ino(), value))
}

/// Lists the stored identities that show `file` to be the original.
///
/// A stored 0 proves nothing, so the times must: an archiver sets the modification time back, which
/// leaves a later change time.
pub fn list_matching_identities(file: &File) -> io::Result<Vec<InodeIdentity>> {
    let metadata = file.metadata()?;
    let is_unchanged = metadata.ctime().saturating_sub(metadata.mtime()) <= RENAME_DELAY_S_MAX;
    let values = list_distinct_values(file)?.chain(is_unchanged.then_some(0));
    Ok(values.map(|value| (metadata.ino(), value)).collect())
}

/// Lists the birth time and the generation of `file`, where its file system has them.
fn list_distinct_values(file: &File) -> io::Result<impl Iterator<Item = u128>> {
    let created_at =
        file.metadata()?.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let mut generation: libc::c_ulong = 0;
    // SAFETY: `file` is open, and the request writes at most a `long`. A failure leaves the 0.
    unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETVERSION, &raw mut generation) };
    let values = [created_at.unwrap_or_default().as_nanos(), generation.into()];
    Ok(values.into_iter().filter(|value| *value != 0))
}

/// Returns the ID that tells a btrfs snapshot from its origin, whose inodes it has. It is 0 on other file
/// systems, and before Linux 6.10. btrfs reports it although rustix has no flag to request it.
pub fn read_subvolume_id(file: &File) -> u64 {
    statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::INO).map_or(0, |status| status.stx_subvol)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn inode_number_alone_does_not_match_a_file_with_a_restored_modification_time() {
        let file = tempfile::tempfile().unwrap();
        let bare_identity = (read_inode_identity(&file).unwrap().0, 0);
        assert!(list_matching_identities(&file).unwrap().contains(&bare_identity));
        file.set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
        assert!(!list_matching_identities(&file).unwrap().contains(&bare_identity));
    }
}
