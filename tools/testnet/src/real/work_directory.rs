//! The directory for keys, configuration and relay data.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::cli::RunArguments;

/// Is removed when dropped, unless `--keep-data` was given.
pub struct WorkDirectory {
    path: PathBuf,
    is_kept: bool,
    _lock: File,
}

impl WorkDirectory {
    /// On several hosts the name follows from the start time: a runner that is started again
    /// after a power loss finds its relays' data, and another run never does.
    pub fn create(arguments: &RunArguments, host_index: usize) -> Result<Self> {
        let parent = arguments.processes.data_directory.clone().unwrap_or_else(std::env::temp_dir);
        let path = std::path::absolute(parent)?.join(match arguments.hosts.start_time {
            Some(start_time) => format!("witness-testnet-{start_time}-{host_index}"),
            None => format!("witness-testnet-{:016x}", rand::random::<u64>()),
        });
        let lock = (DirBuilder::new().recursive(true).mode(0o700).create(&path))
            .and_then(|()| File::open(&path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        lock.try_lock().with_context(|| format!("another runner uses {}", path.display()))?;
        Ok(Self { path, is_kept: arguments.processes.keep_data, _lock: lock })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

impl Drop for WorkDirectory {
    fn drop(&mut self) {
        if self.is_kept {
            print_progress!("kept {}", self.path.display());
        } else if let Err(error) = fs::remove_dir_all(&self.path) {
            print_progress!("warning: cannot remove {}: {error}", self.path.display());
        }
    }
}
