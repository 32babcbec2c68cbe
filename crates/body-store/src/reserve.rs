//! A preallocated file that holds disk space for own bodies. Its bytes count toward every limit of the
//! file system, also one that `statvfs` omits. It has no name, so the end of the process frees them.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, FallocateFlags, fallocate, linkat};
use witness_os::files::is_unsupported;

use crate::disk_space::compute_headroom_bytes;

/// The unit of allocation and release. btrfs frees an extent only as a whole.
pub(crate) const EXTENT_BYTES: u64 = 1 << 20;

/// A publish waits for a resize, which without `fallocate` writes each byte.
const RESIZE_DURATION: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Reserve {
    file: Option<File>,
    len: u64,
    /// The largest own body since the start. While it is 0, [`Self::resize`] allocates nothing.
    pub largest_body_bytes: u64,
    /// Why the reserve has failed to grow since it last had its target size.
    error_kind: Option<ErrorKind>,
}

impl Reserve {
    /// Opens or creates a reserve that outlives the process. The holes of a sparse copy do not count.
    pub fn open_named(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let metadata = file.metadata()?;
        let len = metadata.len().min(metadata.blocks() * 512) / EXTENT_BYTES * EXTENT_BYTES;
        Ok(Self { file: Some(file), len, ..Self::default() })
    }

    pub fn get_len(&self) -> u64 {
        self.len
    }

    /// Grows to at least `len` bytes, or as far as possible. Fails unless a new file of one extent also
    /// fits into `directory`, which is the space for a commitment and its signing record.
    pub fn grow(&mut self, directory: &Path, len: u64) -> io::Result<()> {
        let mut margin = Self::default();
        let result = margin.allocate(directory, 1).and_then(|()| self.allocate(directory, len));
        // XFS frees the blocks of a closed file in the background, and those of a truncated one at once.
        margin.shrink(0);
        result.inspect_err(|error| self.error_kind = Some(error.kind()))
    }

    /// Shrinks to `target_len`, or grows toward it for [`RESIZE_DURATION`], in steps of two bodies. A
    /// failure is reported until `target_len` is reached.
    pub fn resize(&mut self, directory: &Path, target_len: u64) -> io::Result<()> {
        self.shrink(target_len);
        let deadline = Instant::now() + RESIZE_DURATION;
        let mut needs_step = self.len < target_len || self.error_kind.is_some();
        while needs_step && self.largest_body_bytes > 0 {
            self.grow(directory, target_len.min(self.len + 2 * self.largest_body_bytes))
                // The failed step has left no space for the stores or for other programs.
                .inspect_err(|_| {
                    _ = self.release(compute_headroom_bytes(target_len), self.largest_body_bytes)
                })?;
            needs_step = self.len < target_len && Instant::now() < deadline;
        }
        self.error_kind = self.error_kind.filter(|_| self.len < target_len);
        self.error_kind.map_or(Ok(()), |kind| Err(kind.into()))
    }

    /// Gives the reserve's file the name `path`, and begins an empty one. Needs a file system with `O_TMPFILE`.
    pub fn move_to(&mut self, path: &Path) -> io::Result<()> {
        let descriptor = self.file.as_ref().ok_or(ErrorKind::NotFound)?.as_raw_fd();
        linkat(CWD, format!("/proc/self/fd/{descriptor}"), CWD, path, AtFlags::SYMLINK_FOLLOW)?;
        (self.file, self.len) = (None, 0);
        Ok(())
    }

    /// Releases `len` bytes, but keeps `kept_len`. Returns false if it releases none.
    pub fn release(&mut self, len: u64, kept_len: u64) -> bool {
        self.shrink(self.len.saturating_sub(len.next_multiple_of(EXTENT_BYTES)).max(kept_len))
    }

    /// Releases the extents beyond `len`. Returns false if there is none.
    pub fn shrink(&mut self, len: u64) -> bool {
        let len = len.next_multiple_of(EXTENT_BYTES);
        let Some(file) = self.file.as_ref().filter(|_| len < self.len) else { return false };
        file.set_len(len).map(|()| self.len = len).is_ok()
    }

    fn allocate(&mut self, directory: &Path, len: u64) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(directory)?),
        };
        while self.len < len {
            allocate_extent(file, self.len).inspect_err(|_| _ = file.set_len(self.len))?;
            self.len += EXTENT_BYTES;
        }
        Ok(())
    }
}

fn allocate_extent(file: &File, offset: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::empty(), offset, EXTENT_BYTES).map_err(io::Error::from) {
        Err(error) if !is_unsupported(&error) => return Err(error),
        // ZFS reports success and allocates nothing.
        Ok(()) if file.metadata()?.blocks() * 512 >= offset + EXTENT_BYTES => return Ok(()),
        _ => {}
    }
    // The file system may compress, and may report a quota only in an fsync.
    let mut bytes = vec![0; EXTENT_BYTES as usize];
    rand::fill(&mut bytes[..]);
    file.write_all_at(&bytes, offset)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn occupies_whole_extents_and_releases_them() {
        for directory in [std::env::temp_dir(), "/dev/shm".into()] {
            let mut reserve = Reserve::default();
            let count_extents = |reserve: &Reserve| {
                reserve.file.as_ref().unwrap().metadata().unwrap().blocks() * 512 / EXTENT_BYTES
            };
            reserve.grow(&directory, 2 * EXTENT_BYTES + 1).unwrap();
            assert_eq!(count_extents(&reserve), 3);
            assert!(!reserve.shrink(2 * EXTENT_BYTES + 1));
            assert!(reserve.shrink(1));
            assert_eq!((count_extents(&reserve), reserve.get_len()), (1, EXTENT_BYTES));
        }
    }
}
