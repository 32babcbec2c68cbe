//! The one-time conversion of the signing records of store formats 1 and 2.
//!
//! Those releases merged a key's rows from every record near the key at each start, so this module
//! searches the same places. It has no part in a start of a key that has a record of format 3.
//!
//! The other files are retired first: they get format 3 and keep their rows. Replacing the key's own
//! file then completes the conversion atomically, so after a crash it is repeated with the same result.
//! The location file and attribute stay, because they keep format 2 from starting with an empty record.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use tracing::warn;
use witness_commitment::PublicKey;

use super::file::is_active;
use super::paths::RecordPaths;
use super::state::{ACTIVE_KEY, SignedState, format_header_key};
use crate::data_directory::format_chain_digest;
use crate::files::{check_writable_directory, get_parent_directory};
use crate::keys::read_public_key;
use crate::storage::database::{Database, DatabaseError, FORMAT_VERSION, inspect_file};
use crate::storage::record_store::decode_row;

/// Format 1 has this row for the whole file, and no entry at or below its height.
const FINALIZED_KEY: &str = "finalized";

/// `PATH_MAX` and a generation fit.
const ATTRIBUTE_BYTES_MAX: usize = 8192;

/// The row that format 2 has for each key.
#[derive(Default, Deserialize)]
struct Summary {
    /// Rises with each new file, so the highest one marks the record that was used last.
    generation: u64,
    finalized_height: Option<u64>,
    pruned_height: Option<u64>,
}

pub(super) struct Migration {
    state: SignedState,
    latest_summary: Summary,
    /// A file has a header of format 3 for the key, so the earlier formats are outdated.
    is_superseded: bool,
    /// The files with which a release could sign for this key, and for no other.
    retired_paths: BTreeSet<PathBuf>,
}

impl Migration {
    /// Returns `None` unless the record that an earlier release used last is at the configured path.
    /// A record elsewhere may be a leftover that lacks later signatures. Changes nothing.
    pub fn plan(paths: &RecordPaths) -> Result<Option<Self>> {
        if !has_earlier_record(paths).with_context(|| paths.describe_failure())? {
            return Ok(None);
        }
        let (migration, errors) = Self::search_records(paths);
        if let Some(error) = errors.into_iter().next() {
            return Err(error.context(format!(
                "a file may have entries of the key {}: make it readable, or move it to another \
                 directory if it belongs to another key",
                paths.producer
            )));
        }
        let location_generation =
            read_location_file(paths)?.map_or(0, |(generation, _)| generation);
        let is_latest = migration.latest_summary.generation >= location_generation;
        Ok((is_latest && !migration.is_superseded).then_some(migration))
    }

    /// Merges every readable file that may have rows of the key. Returns the errors of the others.
    pub fn search_records(paths: &RecordPaths) -> (Self, Vec<anyhow::Error>) {
        let mut migration = Self {
            state: SignedState::new(paths.producer),
            latest_summary: Summary::default(),
            is_superseded: false,
            retired_paths: BTreeSet::new(),
        };
        let (own_names, mut errors) = (list_own_names(paths), Vec::new());
        let mut nearby_paths = BTreeSet::from_iter(own_names.iter().cloned());
        for directory in own_names.iter().map(|path| get_parent_directory(path)) {
            match list_records(directory, &paths.config.format_extension()) {
                Ok(records) => nearby_paths.extend(records),
                Err(error) => errors.push(error),
            }
        }
        let own_names = BTreeSet::from_iter(own_names.into_iter().map(resolve_links));
        let nearby_paths = BTreeSet::from_iter(nearby_paths.into_iter().map(resolve_links));
        let locations = [read_location_file(paths).ok().flatten(), read_location_attribute(paths)];
        let merge_file = |migration: &mut Self, path: &Path| {
            (migration.merge_file(path, path == paths.record, own_names.contains(path)))
                .with_context(|| format!("cannot open the signing record {}", path.display()))
        };
        for path in &nearby_paths {
            let error = merge_file(&mut migration, path).err();
            errors.extend(error.filter(|_| !is_named_for_other_key(path, paths)));
        }
        for (generation, path) in locations.into_iter().flatten() {
            // After a move the former path may be inaccessible.
            let error = merge_file(&mut migration, &resolve_links(path)).err();
            errors.extend(error.filter(|_| migration.latest_summary.generation < generation));
        }
        (migration, errors)
    }

    fn merge_file(&mut self, path: &Path, is_own_file: bool, has_own_name: bool) -> Result<()> {
        let (producer, content) = (self.state.producer, inspect_file(path)?);
        let (mut state, mut other_rows) = SignedState::decode_rows(producer, &content.rows)?;
        let has_header = content.rows.contains_key(&format_header_key(producer));
        let finalized_row = other_rows.remove(FINALIZED_KEY);
        let summary_key = format_summary_key(producer);
        let summary_row = other_rows.remove(&summary_key);
        if let Some(value) = &summary_row {
            let summary: Summary = decode_row(&summary_key, value)?;
            state.header.pruned_height = state.header.pruned_height.max(summary.pruned_height);
            if summary.generation > self.latest_summary.generation {
                self.latest_summary = summary;
            }
        } else if let Some(value) = finalized_row
            && !has_header
            && (!state.entries.is_empty() || (is_own_file && content.format_version == 1))
        {
            state.header.pruned_height = Some(decode_row(FINALIZED_KEY, &value)?);
        }
        let is_usable = match content.format_version {
            FORMAT_VERSION => is_active(&content.rows, producer),
            _ if has_own_name || summary_row.is_some() => other_rows.is_empty(),
            _ => other_rows.is_empty() && !state.entries.is_empty(),
        };
        self.retired_paths.extend((is_usable && !is_own_file).then(|| path.to_owned()));
        self.is_superseded |= has_header;
        self.state.merge_state(state);
        Ok(())
    }

    /// Returns the state for the key's own file. The key must be locked.
    pub fn retire_other_files(mut self) -> Result<SignedState> {
        for path in &self.retired_paths {
            let retire_file = || {
                let mut database = Database::lock_guarded(path.clone())?;
                database.load_decoded(|rows, _| Ok(rows.remove(ACTIVE_KEY))).map(drop)
            };
            match retire_file() {
                Err(DatabaseError::Io(error))
                    if let ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem =
                        error.kind() =>
                {
                    warn!(path = %path.display(), "delete this outdated signing record");
                }
                result => result.with_context(|| format!("cannot retire {}", path.display()))?,
            }
        }
        // The record may have replaced a lost one. Only its finality then covered the earlier blocks.
        let first_entry = self.state.entries.values().find(|entry| !entry.is_repeat);
        if let Some(finalized_height) = self.latest_summary.finalized_height {
            let first_height = first_entry.map_or(u64::MAX, |entry| entry.commitment.height);
            let min_height = first_height.min(finalized_height.saturating_add(1));
            self.state.header.min_height = self.state.header.min_height.max(min_height);
        }
        Ok(self.state)
    }
}

/// Returns whether an earlier release has run with this key and this record's path.
fn has_earlier_record(paths: &RecordPaths) -> Result<bool> {
    let path = match get_path_beside_link(paths) {
        // The first release of format 1 did not resolve links.
        Some(path)
            if !paths.record.exists()
                && paths.config.record_directory.is_none()
                && check_writable_directory(get_parent_directory(&path)).is_ok() =>
        {
            path
        }
        _ => paths.record.clone(),
    };
    let content = inspect_file(&path)?;
    let (state, other_rows) = SignedState::decode_rows(paths.producer, &content.rows)?;
    Ok(match content.format_version {
        1 => !state.entries.is_empty() || other_rows.keys().all(|key| key == FINALIZED_KEY),
        2 if path == paths.record && !content.may_be_outdated => {
            other_rows.contains_key(&format_summary_key(paths.producer))
        }
        _ => false,
    })
}

fn format_summary_key(producer: PublicKey) -> String {
    format!("summary/{producer}")
}

fn get_path_beside_link(paths: &RecordPaths) -> Option<PathBuf> {
    let link = Some(&paths.configured_key_file).filter(|path| path.is_symlink())?;
    Some(link.with_added_extension(paths.config.format_extension()))
}

/// Returns the record's name in each directory where a configuration may have kept it.
fn list_own_names(paths: &RecordPaths) -> Vec<PathBuf> {
    let in_directory =
        paths.config.record_directory.iter().map(|it| it.join(paths.producer.to_string()));
    (in_directory.chain([paths.key_file.clone()]))
        .map(|path| path.with_added_extension(paths.config.format_extension()))
        .chain(get_path_beside_link(paths))
        .collect()
}

/// Returns the files in `directory` whose names end with `extension`. A directory that is missing,
/// or that this user may not list, has none.
fn list_records(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    let paths =
        fs::read_dir(directory).and_then(|entries| entries.map(|it| Ok(it?.path())).collect());
    let mut paths: Vec<PathBuf> = match paths {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => {
            Vec::new()
        }
        result => result.with_context(|| format!("cannot list {}", directory.display()))?,
    };
    paths.retain(|path| path.as_os_str().as_encoded_bytes().ends_with(extension.as_bytes()));
    Ok(paths)
}

/// Returns whether `record` is named after another public key, or after the file of another key.
fn is_named_for_other_key(record: &Path, paths: &RecordPaths) -> bool {
    let key_file = record.with_extension("").with_extension("");
    match key_file.file_name().and_then(|name| name.to_str()?.parse::<PublicKey>().ok()) {
        Some(named_producer) => named_producer != paths.producer,
        None => {
            // An encrypted file need not state its key.
            let is_own = resolve_links(key_file.clone()) == paths.key_file
                || read_public_key(&key_file, None).is_ok_and(|key| key == paths.producer);
            key_file.is_file() && !is_own
        }
    }
}

fn resolve_links(path: PathBuf) -> PathBuf {
    fs::canonicalize(&path).unwrap_or(path)
}

/// The generation and the path of the record that format 2 used last.
type Location = (u64, PathBuf);

fn decode_location(text: &[u8]) -> Option<Location> {
    let mut fields = text.splitn(2, |byte| *byte == b' ');
    let generation = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
    Some((generation, OsStr::from_bytes(fields.next()?).into()))
}

fn get_location_file(paths: &RecordPaths) -> PathBuf {
    let chain_digest = format_chain_digest(&paths.config.chain_id);
    paths.key_file.with_file_name(format!("{}.signed-{chain_digest}.location", paths.producer))
}

/// Returns whether format 2 has left a trace of a start beside or on the key file.
pub(super) fn has_location(paths: &RecordPaths) -> bool {
    get_location_file(paths).exists() || read_location_attribute(paths).is_some()
}

fn read_location_file(paths: &RecordPaths) -> Result<Option<Location>> {
    let path = get_location_file(paths);
    let location = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) => Err(error.into()),
        Ok(text) => decode_location(&text).context("expected a generation and a path"),
    };
    location.map(Some).with_context(|| {
        format!("cannot read the location of the signing record from {}", path.display())
    })
}

/// The attribute follows the key file through hard links and renames.
fn read_location_attribute(paths: &RecordPaths) -> Option<Location> {
    let chain_digest = format_chain_digest(&paths.config.chain_id);
    let name = format!("user.witness-relay.signed-{chain_digest}.{}", paths.producer);
    let mut text = [0; ATTRIBUTE_BYTES_MAX];
    let len = rustix::fs::getxattr(&paths.key_file, name, &mut text[..]).ok()?;
    decode_location(&text[..len])
}
