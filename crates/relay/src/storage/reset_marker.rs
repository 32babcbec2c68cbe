//! The latest `finality reset`, which tells a validator's client that its older state is abandoned.

use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use anyhow::{Context, Result};
use witness_client::types::FinalityReset;

use super::replace_file::replace_file;
use crate::Config;
use crate::files::create_directory;

impl Config {
    /// Records a reset to `height`. A missing `data_directory` is created only if the start marker or
    /// `owned_path` shows the relay's user.
    pub fn write_reset_marker(&self, height: u64, owned_path: Option<&Path>) -> Result<()> {
        let unix_time_us = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
        let next_id = self.read_reset_marker().map_or(0, |reset| reset.id.saturating_add(1));
        let reset = FinalityReset { id: unix_time_us.max(next_id), height };
        let path = self.get_reset_marker();
        let write_marker = || -> io::Result<()> {
            if !self.data_directory.try_exists()? {
                let metadata = self.get_start_marker().metadata().ok();
                let Some(metadata) = metadata.or_else(|| owned_path?.metadata().ok()) else {
                    return Ok(());
                };
                create_directory(&self.data_directory)?;
                // Only root may do this. Any other user keeps the directory.
                _ = chown(&self.data_directory, Some(metadata.uid()), Some(metadata.gid()));
            }
            replace_file(&path, &serde_json::to_vec(&reset)?)
        };
        write_marker().with_context(|| format!("cannot write {}", path.display()))
    }

    /// An unreadable marker counts as none.
    pub(crate) fn read_reset_marker(&self) -> Option<FinalityReset> {
        serde_json::from_slice(&fs::read(self.get_reset_marker()).ok()?).ok()
    }

    fn get_reset_marker(&self) -> PathBuf {
        self.data_directory.join("last-reset")
    }
}
