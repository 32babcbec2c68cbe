//! The runs of `finality reset`, which tell a validator's client that its older state is abandoned.

use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use anyhow::{Context, Result};
use witness_client::types::FinalityReset;

use crate::Config;
use crate::files::create_directory;
use crate::files::replace_file;

impl Config {
    /// Records a reset to `height`. A missing `data_directory` is created only if the start marker or
    /// `owned_path` shows the relay's user.
    pub fn write_reset_marker(&self, height: u64, owned_path: Option<&Path>) -> Result<()> {
        let unix_time_us = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
        let mut resets = self.read_reset_marker();
        let next_id = resets.last().map_or(0, |reset| reset.id.saturating_add(1));
        // A client that has missed several resets needs the lowest height among them.
        resets.retain(|reset| reset.height < height);
        resets.push(FinalityReset { id: unix_time_us.max(next_id), height });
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
            replace_file(&path, &serde_json::to_vec(&resets)?)
        };
        write_marker().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the resets in ascending order of ID and height. An unreadable marker counts as none.
    pub(crate) fn read_reset_marker(&self) -> Vec<FinalityReset> {
        let json = fs::read(self.get_reset_marker()).unwrap_or_default();
        serde_json::from_slice(&json).unwrap_or_default()
    }

    fn get_reset_marker(&self) -> PathBuf {
        self.data_directory.join("last-reset")
    }
}
