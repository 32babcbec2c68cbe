//! A key's latest signature since the host booted, in memory that outlives the process.
//!
//! A snapshot of a volume, or a backup that is written into the same files, restores a record with all
//! evidence beside it. It does not restore this marker. Without a marker, a record counts as current.
//!
//! The marker is the target of a symbolic link, so that it can be written while its file system is full.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

use base64ct::{Base64UrlUnpadded, Encoding};
use tracing::warn;
use witness_commitment::{Commitment, Hash, PublicKey};
use witness_protocol::BlockId;

use super::paths::RecordPaths;
use super::state::{Entry, SignedState};
use crate::files::get_parent_directory;

const MARKER_DIRECTORY: &str = "/dev/shm";

pub(super) struct Content {
    latest_entry: Entry,
    highest_height: u64,
}

impl Content {
    pub fn new(latest_entry: Entry, state: &SignedState) -> Self {
        let highest_height = state.entries.keys().next_back().map_or(0, |block| block.height);
        Self { latest_entry, highest_height }
    }

    /// Returns 119 characters. tmpfs needs a page for a link's target only from 128 on.
    fn format_target(&self) -> String {
        let Entry { commitment, is_repeat } = self.latest_entry;
        let numbers = [commitment.height, commitment.witness_len, self.highest_height];
        let hashes = [commitment.block_hash.0, commitment.witness_root.0];
        let numbers = numbers.map(u64::to_le_bytes);
        let bytes = [numbers.as_flattened(), hashes.as_flattened(), &[is_repeat.into()]].concat();
        Base64UrlUnpadded::encode_string(&bytes)
    }

    fn parse_target(target: &str, producer: PublicKey) -> Option<Self> {
        let bytes = Base64UrlUnpadded::decode_vec(target).ok()?;
        let (numbers, rest) = bytes.split_at_checked(24)?;
        let (&[height, witness_len, highest_height], []) = numbers.as_chunks() else { return None };
        let (&[block_hash, witness_root], &[is_repeat]) = rest.as_chunks() else { return None };
        let [height, witness_len, highest_height] =
            [height, witness_len, highest_height].map(u64::from_le_bytes);
        let (block_hash, witness_root) = (Hash(block_hash), Hash(witness_root));
        let commitment = Commitment { height, block_hash, witness_len, witness_root, producer };
        Some(Self { latest_entry: Entry { commitment, is_repeat: is_repeat != 0 }, highest_height })
    }
}

impl RecordPaths {
    pub fn get_boot_marker_path(&self) -> PathBuf {
        // `self.record` is canonical only if the record existed at the start.
        let directory = fs::canonicalize(get_parent_directory(&self.record));
        let record = (directory.ok().zip(self.record.file_name()))
            .map_or_else(|| self.record.clone(), |(directory, name)| directory.join(name));
        let mut hasher = blake3::Hasher::new();
        let digest = hasher.update(&self.producer.0).update(record.as_os_str().as_bytes());
        Path::new(MARKER_DIRECTORY)
            .join(format!("witness-relay-{:.32}", digest.finalize().to_hex()))
    }

    /// Call it after `latest_entry` is durable in the record, and before its signature. Without
    /// `content`, it only tests that a marker can be written. Returns a warning if it fails.
    pub fn write_boot_marker(&self, content: Option<&Content>) -> Option<String> {
        let target = content.map_or("unsigned".to_owned(), Content::format_target);
        let link = tempfile::Builder::new().make_in(MARKER_DIRECTORY, |it| symlink(&target, it));
        let result =
            link.and_then(|it| it.persist(self.get_boot_marker_path()).map_err(io::Error::from));
        result.err().map(|error| {
            format!(
                "cannot write {}: {error}: a restored snapshot of the signing record {} would sign again",
                self.get_boot_marker_path().display(),
                self.record.display()
            )
        })
    }

    /// Call it when a record is opened. It writes the highest entry, unless the marker is as recent.
    pub fn initialize_boot_marker(&self, state: &SignedState) -> Option<String> {
        let highest = state.entries.values().next_back().map(|entry| Content::new(*entry, state));
        let contents = highest.into_iter().chain(self.read_boot_marker());
        self.write_boot_marker(contents.max_by_key(|content| content.highest_height).as_ref())
    }

    /// Any user can create links in `MARKER_DIRECTORY`, so this trusts only the caller, and the
    /// owners of the key, the record and its directory. Before an import, the record may not exist.
    fn read_boot_marker(&self) -> Option<Content> {
        let path = self.get_boot_marker_path();
        let owner = path.symlink_metadata().ok()?.uid();
        let owned_paths = [&self.key_file, &self.record, get_parent_directory(&self.record)];
        let is_trusted = owner == rustix::process::geteuid().as_raw()
            || owned_paths.iter().any(|path| fs::metadata(path).is_ok_and(|it| it.uid() == owner));
        let target = fs::read_link(path).ok().filter(|_| is_trusted)?;
        Content::parse_target(target.to_str()?, self.producer)
    }

    /// Returns the marker's content, if `state` would sign its block again.
    fn find_unrecorded_content(&self, state: &SignedState) -> Option<Content> {
        let content = self.read_boot_marker()?;
        (!state.may_have_signed(BlockId::from(&content.latest_entry.commitment))).then_some(content)
    }

    /// If `state` lacks the latest signature, adds it, and closes the heights of any others that it lacks.
    pub fn apply_boot_marker(&self, state: &mut SignedState) {
        if let Some(Content { latest_entry, highest_height }) = self.find_unrecorded_content(state)
        {
            warn!(
                "the signing record {} is a restored snapshot, because it lacks the block at height {}: \
                 it now refuses new blocks up to height {highest_height}",
                self.record.display(),
                latest_entry.commitment.height
            );
            state.add_entry(latest_entry);
            state.header.min_height = state.header.min_height.max(highest_height.saturating_add(1));
        }
    }

    /// Removes a marker that contradicts the `imported` state. Any other still reveals a later restore.
    pub fn override_boot_marker(&self, imported: &SignedState) {
        if self.find_unrecorded_content(imported).is_some() {
            _ = fs::remove_file(self.get_boot_marker_path());
        }
    }
}
