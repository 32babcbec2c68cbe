//! Keeps redb from writing into a file that another program has overwritten in place, as `cp` does.
//!
//! A modification time cannot tell such a write from this process's concurrent commit. The header
//! can: it has the checksum of the latest commit, and `cp` truncates it first.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

#[derive(Debug)]
pub(super) struct OverwriteGuard {
    file: File,
    /// What this process last wrote at offset 0.
    expected_header: Mutex<Vec<u8>>,
}

impl OverwriteGuard {
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { file: File::open(path)?, expected_header: Mutex::default() }))
    }

    /// A read error other than the end of the file is no sign of another writer.
    pub fn is_overwritten(&self) -> bool {
        let expected_header = self.expected_header.lock();
        let mut header = vec![0; expected_header.len()];
        match self.file.read_exact_at(&mut header, 0) {
            Ok(()) => header != *expected_header,
            Err(error) => error.kind() == ErrorKind::UnexpectedEof,
        }
    }

    fn check_header(&self) -> Result<(), BackendError> {
        match self.is_overwritten() {
            true => Err(io::Error::other("another program has overwritten it").into()),
            false => Ok(()),
        }
    }
}

/// `backend` and `guard` have the same file open.
#[derive(Debug)]
pub(super) struct GuardedBackend {
    pub backend: FileBackend,
    pub guard: Arc<OverwriteGuard>,
}

type Offset = Bound<u64>;

impl StorageBackend for GuardedBackend {
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.guard.check_header()?;
        let result = self.backend.write(offset, data);
        if offset == 0 {
            // The header is unknown after a failed write.
            *self.guard.expected_header.lock() =
                if result.is_ok() { data.to_vec() } else { vec![] };
        }
        result
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.guard.check_header()?;
        self.backend.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.backend.sync_data()?;
        self.guard.check_header()
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.backend.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.backend.read(offset, out)?;
        self.guard.check_header()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.backend.close()
    }

    fn try_lock_range(&self, start: Offset, end: Offset) -> Result<bool, BackendError> {
        self.backend.try_lock_range(start, end)
    }

    fn try_lock_shared_range(&self, start: Offset, end: Offset) -> Result<bool, BackendError> {
        self.backend.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Offset, end: Offset) -> Result<(), BackendError> {
        self.backend.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Offset, end: Offset) -> Result<(), BackendError> {
        self.backend.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Offset, end: Offset) -> Result<(), BackendError> {
        self.backend.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Offset, end: Offset) -> Result<bool, BackendError> {
        self.backend.query_lock_range(start, end)
    }
}
