//! Lowers the stored finalized height after a rollback of the chain. The stores must not be in use.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use witness_commitment::{ChainId, PublicKey};
use witness_protocol::{Record, StoreRecord, StoredState};

use super::database::{Changes, Database, Rows, inspect_rows};
use super::record_queue::format_peer_finalized_key;
use super::record_store::{decode_row, decode_rows};
use super::signed_state::SignedState;
use super::{RecordPaths, record_store};
use crate::Config;
use crate::keys::read_producer_key_files;
use crate::signer::SignerConfig;

/// The result of a reset.
#[derive(Debug, Default)]
pub struct ResetReport {
    /// The files that the reset has changed.
    pub changed_paths: Vec<PathBuf>,
    /// One for each key that cannot be used at all heights above the reset, and for a missing store.
    pub warnings: Vec<String>,
}

impl Config {
    /// Lowers the finalized height of the commitment store and of each local signing record to
    /// `height`. After an error the call can be repeated.
    pub fn reset_finality(&self, height: u64) -> Result<ResetReport> {
        self.read_files()?;
        let path = self.data_directory.join(record_store::FILE_NAME);
        let has_store = path.try_exists().with_context(|| describe_failure(&path))?;
        let mut report = ResetReport::default();
        if has_store {
            self.write_with_eviction(&[&path], || self.reset_store(&path, height, &mut report))
                .with_context(|| describe_failure(&path))?;
        } else if self.get_body_directory().exists() {
            let list_bodies = || {
                let _locked_store = Database::lock(path.clone())?;
                self.record_reopened_bodies(&StoredState::default(), height)
            };
            report.changed_paths.extend(list_bodies().with_context(|| describe_failure(&path))?);
        }
        let directory = self.signing_record_directory.as_deref();
        let has_record =
            report.reset_keys(&self.producer_key_files, directory, &self.chain_id, height)?;
        if !has_store {
            let message = format!(
                "{} does not exist: expected the data_directory of a relay that has run",
                path.display()
            );
            // The start marker and a signing record outlive an emptied directory.
            let has_run = has_record
                || self.get_start_marker().exists()
                || self.get_body_directory().exists();
            ensure!(has_run, message);
            report.warnings.push(message);
        }
        Ok(report)
    }

    fn reset_store(&self, path: &Path, height: u64, report: &mut ResetReport) -> Result<()> {
        let mut database =
            record_store::lock_database(path.to_owned(), true, &self.get_start_marker())?;
        let rows = inspect_rows(path)?;
        let changes = plan_store_reset(&rows, height, &self.network.trusted_peers)?;
        let stored = decode_rows(&rows)?;
        report.changed_paths.extend(self.record_reopened_bodies(&stored, height)?);
        if !changes.is_empty() {
            database.commit_changes(&changes)?;
            report.changed_paths.push(path.to_owned());
        }
        for (producer, expired_height) in stored.store.expired_heights {
            if expired_height > height {
                report.warnings.push(format!(
                    "this relay accepts no new block of the key {producer} at or below height \
                     {expired_height}, because it no longer lists that key's blocks there: schedule \
                     another key for them"
                ));
            }
        }
        Ok(())
    }
}

impl SignerConfig {
    /// Like [`Config::reset_finality`], for the signing records of a signer.
    pub fn reset_finality(&self, height: u64) -> Result<ResetReport> {
        let mut report = ResetReport::default();
        let directory = self.signing_record_directory.as_deref();
        report.reset_keys(&self.producer_key_files, directory, &self.chain_id, height)?;
        Ok(report)
    }
}

/// Returns the changes that lower the commitment store with these `rows` to `height`.
fn plan_store_reset(rows: &Rows, height: u64, trusted_peers: &[PublicKey]) -> Result<Changes> {
    let mut changes = Changes::new();
    // A trusted peer may be above `height`, also if this node has not received that finality.
    let peer_heights = decode_rows(rows)?.store.peer_finalized_heights;
    for &identity in trusted_peers.iter().filter(|it| peer_heights.get(it) <= Some(&height)) {
        let record = StoreRecord::PeerFinalized { identity, height: height.saturating_add(1) };
        let value = serde_json::to_string(&Record::Store(record))?;
        changes.insert(format_peer_finalized_key(&identity), Some(value));
    }
    for (key, value) in rows {
        let lowered = match decode_row(key, value)? {
            Record::Store(StoreRecord::Finalized(stored_height)) if stored_height > height => {
                Record::Store(StoreRecord::Finalized(height))
            }
            Record::Store(StoreRecord::Schedule(mut schedule)) => {
                match schedule.reset_versions(height.saturating_add(1)) {
                    true => Record::Store(StoreRecord::Schedule(schedule)),
                    false => continue,
                }
            }
            Record::Rosters(mut rosters) => match rosters.lower_height(height) {
                true => Record::Rosters(rosters),
                false => continue,
            },
            _ => continue,
        };
        changes.insert(key.clone(), Some(serde_json::to_string(&lowered)?));
    }
    Ok(changes)
}

impl ResetReport {
    /// Returns true if one of the keys has a signing record.
    fn reset_keys(
        &mut self,
        key_files: &[PathBuf],
        record_directory: Option<&Path>,
        chain_id: &ChainId,
        height: u64,
    ) -> Result<bool> {
        let mut has_record = false;
        for (key_file, key) in key_files.iter().zip(read_producer_key_files(key_files)?) {
            let producer = key.get_public_key();
            let paths = RecordPaths::resolve(key_file, producer, record_directory, chain_id)?;
            let _locked_key_file = paths.lock_key_file()?;
            let (SignedState { summary, .. }, path) = SignedState::inspect_files(&paths)?;
            has_record |= path.exists();
            if let Some(pruned_height) = summary.pruned_height.filter(|pruned| *pruned > height) {
                self.warnings.push(format!(
                    "the key {producer} signs nothing at or below height {pruned_height}, because \
                     its signing record no longer lists those blocks: schedule another key for them, \
                     in a key file with another name"
                ));
            }
        }
        Ok(has_record)
    }
}

fn describe_failure(path: &Path) -> String {
    format!("cannot change {}", path.display())
}
