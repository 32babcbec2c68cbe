//! The file of a signing record, and the decision whether it is the key's active record.

use std::fs::File;

use anyhow::{Context, Result};
use witness_commitment::PublicKey;

use super::migration::{Migration, has_location};
use super::paths::RecordPaths;
use super::state::{ACTIVE_KEY, SignedState, format_header_key};
use crate::file_access::inherit_owner_in_sticky_directory;
use crate::files::{check_writable_directory, get_parent_directory, sync_parent_directory};
use crate::storage::database::{Database, Rows, check_lock_file, get_lock_path, inspect_file};
use crate::unused_marker::UnusedMarker;

#[derive(Clone, PartialEq)]
pub(super) enum RecordStatus {
    Active,
    /// The file is missing, belongs to another key, or has an earlier format.
    Absent,
    /// It has been exported, or another key or record has taken its place.
    Inactive,
    /// The original may have had more entries.
    Copy,
    Damaged(String),
}

/// What a start does with a key.
pub(super) enum Plan {
    Open(SignedState),
    Migrate(Migration),
    Create,
    /// The key signs nothing, for this reason.
    Refuse(String),
}

impl RecordPaths {
    /// Returns the key's rows in the file, whether or not it may sign with them.
    pub fn inspect_record(&self) -> Result<(SignedState, RecordStatus)> {
        check_writable_directory(get_parent_directory(&self.record)).context(
            "set signing_record_directory to a writable directory for the signing record",
        )?;
        check_lock_file(&self.record)?;
        // Every container of an image has the inode of a lower overlayfs layer. This copies it up.
        _ = File::options().write(true).open(&self.record);
        let content = match inspect_file(&self.record) {
            Err(error) if error.is_content_lost() => {
                let status = RecordStatus::Damaged(error.to_string());
                return Ok((SignedState::new(self.producer), status));
            }
            result => result.with_context(|| self.describe_failure())?,
        };
        let (state, _) = SignedState::decode_rows(self.producer, &content.rows)
            .with_context(|| self.describe_failure())?;
        let has_header = content.rows.contains_key(&format_header_key(self.producer));
        let status = match has_header {
            _ if content.may_be_outdated && (has_header || !state.entries.is_empty()) => {
                RecordStatus::Copy
            }
            true if is_active(&content.rows, self.producer) => RecordStatus::Active,
            true => RecordStatus::Inactive,
            false => RecordStatus::Absent,
        };
        Ok((state, status))
    }

    /// Fails if [`RecordFile::open`] would, unless only a lock is in its way. Changes no content.
    pub fn plan_start(&self) -> Result<Plan> {
        let cause = match self.inspect_record()? {
            (state, RecordStatus::Active) => return Ok(Plan::Open(state)),
            (state, RecordStatus::Absent) => match Migration::plan(self)? {
                Some(migration) => return Ok(Plan::Migrate(migration)),
                None if state.entries.is_empty() && self.is_unused() => return Ok(Plan::Create),
                None if self.record.exists() => "is not the record that it used last".to_owned(),
                None => "does not exist".to_owned(),
            },
            (_, RecordStatus::Inactive) => "was exported or superseded".to_owned(),
            (_, RecordStatus::Copy) => "is a copy".to_owned(),
            (_, RecordStatus::Damaged(error)) => format!("is unusable ({error})"),
        };
        Ok(Plan::Refuse(self.describe_missing_record(&cause)))
    }

    /// Call it after a command has written the record, which may have run as root.
    pub fn share_sticky_record(&self) {
        let templates = [&self.key_file, get_parent_directory(&self.key_file)];
        for path in [self.record.clone(), get_lock_path(&self.record)] {
            inherit_owner_in_sticky_directory(&path, &templates);
        }
    }

    fn get_unused_marker(&self) -> UnusedMarker {
        UnusedMarker::new(&self.key_file, self.producer)
    }

    /// Returns the marker that an unfinished first start would have reserved for this record.
    fn find_reserved_marker(&self) -> Option<UnusedMarker> {
        self.get_unused_marker().find_reserved(&get_lock_path(&self.record))
    }

    /// Call it before the key can sign.
    pub fn remove_unused_markers(&self) -> Result<()> {
        let marker = self.get_unused_marker();
        marker.remove_reserved().and(marker.remove())
    }

    /// No crash after it leaves a marker for another record, or neither a marker nor a record.
    fn reserve_unused_marker(&self) -> Result<()> {
        sync_parent_directory(&self.record).with_context(|| self.describe_failure())?;
        let reserved = self.find_reserved_marker().with_context(|| self.describe_failure())?;
        self.get_unused_marker().reserve(&reserved)
    }

    /// A marker that cannot be removed would create a record again after each loss. Store format 2
    /// ignores the marker, but leaves a location.
    fn is_unused(&self) -> bool {
        (self.get_unused_marker().is_valid()
            || self.find_reserved_marker().is_some_and(|it| it.is_valid()))
            && check_writable_directory(get_parent_directory(&self.key_file)).is_ok()
            && !has_location(self)
    }
}

pub(super) fn is_active(rows: &Rows, producer: PublicKey) -> bool {
    rows.get(ACTIVE_KEY) == Some(&producer.to_string())
}

/// Holds the locks of a key and its record.
pub(super) struct RecordFile {
    pub database: Database,
    /// The rows in the file that are no part of the key's state.
    other_rows: Rows,
    _locked_key_file: File,
}

impl RecordFile {
    pub fn lock(paths: &RecordPaths) -> Result<Self> {
        let _locked_key_file = paths.lock_key_file().with_context(|| paths.describe_failure())?;
        let database = Database::lock_guarded(paths.record.clone())
            .with_context(|| paths.describe_failure())?;
        Ok(Self { database, other_rows: Rows::new(), _locked_key_file })
    }

    /// Returns the key's active record, or why it has none.
    pub fn open(paths: &RecordPaths) -> Result<Result<(Self, SignedState), String>> {
        let mut file = Self::lock(paths)?;
        let plan = paths.plan_start()?;
        match plan {
            Plan::Create => paths.reserve_unused_marker()?,
            // A marker that cannot be removed is not valid either, see `is_unused`.
            _ => _ = paths.get_unused_marker().remove(),
        }
        let mut state = match plan {
            Plan::Open(state) => state,
            Plan::Migrate(migration) => migration.retire_other_files()?,
            Plan::Create => SignedState::new(paths.producer),
            Plan::Refuse(reason) => return Ok(Err(reason)),
        };
        paths.apply_boot_marker(&mut state);
        file.store_state(&state, true).with_context(|| paths.describe_failure())?;
        paths.get_unused_marker().remove_reserved()?;
        Ok(Ok((file, state)))
    }

    /// Atomically replaces the key's rows. The file is no longer the active record of another key.
    pub fn store_state(&mut self, state: &SignedState, is_active: bool) -> Result<()> {
        self.other_rows = self.database.load_decoded(|rows, _| {
            let (_, mut other_rows) = SignedState::decode_rows(state.producer, rows)?;
            other_rows.remove(ACTIVE_KEY);
            other_rows.extend(is_active.then(|| (ACTIVE_KEY.into(), state.producer.to_string())));
            *rows = other_rows.clone().into_iter().chain(state.encode_rows()).collect();
            Ok(other_rows)
        })?;
        Ok(())
    }

    /// Writes a new file after a failed commit or a removal. `read_rows` returns the key's rows.
    pub fn repair_file(&mut self, read_rows: impl FnOnce() -> Rows) -> Result<()> {
        if self.database.needs_rewrite() || self.database.is_changed_externally() {
            self.database.check_replaceable()?;
            let rows = self.other_rows.clone().into_iter().chain(read_rows()).collect();
            self.database.replace_rows(&rows)?;
        }
        Ok(())
    }
}
