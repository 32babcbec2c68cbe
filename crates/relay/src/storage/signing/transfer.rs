//! `key import` and `key export`. At no point of a move are two records of the key active.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use witness_commitment::PublicKey;

use super::file::{RecordFile, RecordStatus};
use super::interchange::Interchange;
use super::migration::Migration;
use super::paths::{KeyConfig, RecordPaths};
use super::state::SignedState;
use crate::files::{get_parent_directory, read_text, sync_parent_directory};

/// A signing record after an import or an export.
pub struct RecordSummary {
    /// The record's key.
    pub producer: PublicKey,
    /// The record's file.
    pub path: PathBuf,
    /// The number of blocks that it lists.
    pub block_count: usize,
    /// The height up to which it refuses new blocks.
    pub closed_height: Option<u64>,
}

impl KeyConfig {
    /// Returns a message for each key that would sign nothing after a start.
    pub fn list_missing_records(&self) -> Result<Vec<String>> {
        Ok(self.check_records()?.into_iter().filter_map(|(_, reason)| reason).collect())
    }

    /// Activates the record of `producer`, and keeps every block that it or `file` lists.
    /// `min_height` alone replaces the former value. With `file`, the highest value applies.
    pub fn import_record(
        &self,
        producer: Option<PublicKey>,
        file: Option<&Path>,
        min_height: Option<u64>,
    ) -> Result<RecordSummary> {
        let imported = file.map(|path| self.read_interchange(path, producer)).transpose()?;
        let paths = self.select_key(imported.as_ref().map(|it| it.producer).or(producer))?;
        let state =
            import_state(&paths, RecordFile::lock(&paths)?, file.zip(imported), min_height)?;
        Ok(summarize_record(paths.record, &state))
    }

    /// Deactivates the record of `producer`, and then creates `file` with its content.
    pub fn export_record(&self, producer: Option<PublicKey>, file: &Path) -> Result<RecordSummary> {
        let paths = self.select_key(producer)?;
        let describe_failure = || format!("cannot create {}", file.display());
        ensure!(file.symlink_metadata().is_err(), "{} already exists", file.display());
        let mut output = tempfile::Builder::new()
            .permissions(fs::Permissions::from_mode(0o644))
            .tempfile_in(get_parent_directory(file))
            .with_context(describe_failure)?;
        let (mut record_file, mut state) = RecordFile::open(&paths)?.map_err(anyhow::Error::msg)?;
        state.header.export_count = state.header.export_count.saturating_add(1);
        let mut interchange = Interchange::new(self.chain_id.clone(), &state);
        // A full disk fails here. If a crash leaves this file, it cannot activate a record.
        interchange.imported = true;
        write_interchange(output.as_file_mut(), &interchange).with_context(describe_failure)?;
        let mut output = (output.persist_noclobber(file).map_err(|error| error.error))
            .and_then(|output| sync_parent_directory(file).map(|()| output))
            .with_context(describe_failure)?;
        record_file.store_state(&state, false).with_context(|| paths.describe_failure())?;
        paths.share_sticky_record();
        interchange.imported = false;
        write_interchange(&mut output, &interchange).with_context(describe_failure)?;
        Ok(summarize_record(paths.record, &state))
    }

    fn select_key(&self, producer: Option<PublicKey>) -> Result<RecordPaths> {
        let mut keys = Vec::from_iter(self.resolve_keys()?.into_iter().map(|(paths, _)| paths));
        ensure!(
            !keys.is_empty(),
            "producer_key_files is empty: add the key, or pass --signer-config on its signer's host"
        );
        let Some(producer) = producer else {
            ensure!(keys.len() == 1, "producer_key_files has {} keys: pass --producer", keys.len());
            return Ok(keys.remove(0));
        };
        (keys.into_iter().find(|paths| paths.producer == producer))
            .ok_or_else(|| anyhow!("the key {producer} is not in producer_key_files"))
    }

    fn read_interchange(&self, path: &Path, producer: Option<PublicKey>) -> Result<Interchange> {
        let (text, path) = (read_text(path)?, path.display());
        let interchange = Interchange::parse_text(&text)
            .with_context(|| format!("{path} is not a file from `witness-relay key export`"))?;
        let (actual, expected) = (interchange.chain_id.as_str(), self.chain_id.as_str());
        ensure!(actual == expected, "{path} has the chain_id {actual:?}: expected {expected:?}");
        let (actual, expected) = (interchange.producer, producer.unwrap_or(interchange.producer));
        ensure!(actual == expected, "{path} has the producer {actual}: expected {expected}");
        Ok(interchange)
    }
}

fn import_state(
    paths: &RecordPaths,
    mut record_file: RecordFile,
    imported: Option<(&Path, Interchange)>,
    min_height: Option<u64>,
) -> Result<SignedState> {
    let (mut state, status) = paths.inspect_record()?;
    let is_active = status == RecordStatus::Active;
    if min_height.is_none() && !is_active {
        let (path, interchange) = imported.as_ref().context("pass a file or --min-height")?;
        check_completeness(interchange, &state, &status).map_err(|cause| {
            anyhow!(
                "{} may lack blocks that the key has signed, because {cause}: export the record \
                 that the key used last, or stop every other process that has the key and add \
                 --min-height with a height above all of its blocks",
                path.display()
            )
        })?;
    }
    paths.remove_unused_markers()?;
    if !is_active {
        state.merge_state(Migration::search_records(paths).0.retire_other_files()?);
    }
    let is_declared = min_height.is_some()
        || imported.as_ref().is_some_and(|(_, it)| it.declared)
        || (is_active && state.header.is_declared);
    let has_file = imported.is_some();
    match imported {
        Some((path, mut interchange)) => {
            state.merge_state(interchange.build_state());
            state.header.min_height = state.header.min_height.max(min_height.unwrap_or(0));
            paths.apply_boot_marker(&mut state);
            // The mark precedes the record, so that the file cannot activate two.
            let was_imported = std::mem::replace(&mut interchange.imported, true);
            if !was_imported
                && let Err(error) = (File::options().write(true).open(path))
                    .and_then(|mut file| write_interchange(&mut file, &interchange))
                && min_height.is_none()
            {
                bail!(
                    "cannot mark {} as imported: {error}: make it writable, or add --min-height",
                    path.display()
                );
            }
        }
        None => state.header.min_height = min_height.context("pass a file or --min-height")?,
    }
    state.header.is_declared = is_declared;
    if let RecordStatus::Damaged(_) = status {
        record_file.database.quarantine_file().with_context(|| paths.describe_failure())?;
    }
    record_file.store_state(&state, true).with_context(|| paths.describe_failure())?;
    paths.share_sticky_record();
    if !has_file {
        paths.override_boot_marker(&state);
    }
    Ok(state)
}

/// Fails if the key may have signed after the export. `state` and `status` describe the local file.
fn check_completeness(
    interchange: &Interchange,
    state: &SignedState,
    status: &RecordStatus,
) -> Result<(), &'static str> {
    match status {
        _ if interchange.imported => Err("it has been imported before"),
        RecordStatus::Copy | RecordStatus::Damaged(_) => {
            Err("the signing record here is a copy or damaged (delete it if the file replaces it)")
        }
        _ if interchange.export_count <= state.header.export_count => {
            Err("the signing record here has made this export or a later one")
        }
        _ => Ok(()),
    }
}

/// Overwrites in place, which also reaches a bind mount and hard links.
fn write_interchange(file: &mut File, interchange: &Interchange) -> std::io::Result<()> {
    let text = interchange.format_text();
    std::io::Seek::rewind(file)?;
    file.write_all(text.as_bytes())?;
    file.set_len(text.len() as u64)?;
    file.sync_all()
}

fn summarize_record(path: PathBuf, state: &SignedState) -> RecordSummary {
    let (block_count, closed_height) = (state.entries.len(), state.header.get_closed_height());
    RecordSummary { producer: state.producer, path, block_count, closed_height }
}
