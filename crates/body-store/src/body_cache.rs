//! The directory of witness bodies and its index.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use witness_commitment::{Announcement, Commitment, CommitmentId, VerifiedChunk};
use witness_os::commit_priority::{CommitWait, yield_to_commits};
use witness_os::files::{create_directory, is_out_of_space, sync_parent_directory};

use crate::body_file::{BodyReader, append_announcement, get_file_len, write_body};
use crate::body_index::{Entry, Index};
use crate::deletion::permit_deletion;
use crate::disk_space::{DiskSpace, measure_space};
use crate::eviction::{CacheError, FutileRounds};
use crate::own_space::DiskStatus;
use crate::reserve::Reserve;
use crate::{DeletionReason, Role};

#[cfg(test)]
mod tests;

/// The cache holds this many evictable bodies, one for each MiB of `disk_cache_mib`, or twice
/// `retention_blocks`, whichever is most. Each keeps its commitment in memory, about 1.6 KiB, so small
/// witnesses must not fill the disk cache.
const BODY_COUNT_LIMIT_MIN: usize = 16_384;

/// For this long the write of a body from peers pauses for commits. No client waits for it.
const YIELD_DURATION_MAX: Duration = Duration::from_secs(5);

type MeasureSpace = dyn Fn(&Path) -> Option<DiskSpace> + Send + Sync;

/// Where the bytes of a write come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodySource {
    Publish,
    Peers,
}

/// The configured sizes of a [`BodyCache`].
#[derive(Clone, Copy, Debug, Default)]
pub struct CacheLimits {
    /// The cap on all bodies, which only pinned ones may exceed. At 0, only own bodies are stored.
    pub disk_cache_mib: Option<u32>,
    /// The host removes the bodies beyond this many heights, so the default cap does not apply.
    pub retention_blocks: Option<u32>,
    /// The cap on the pinned bodies. At 0, all that the disk has.
    pub unfinalized_limit_mib: u32,
}

/// The directory of bodies and its index.
pub struct BodyCache {
    pub(crate) directory: PathBuf,
    pub(crate) configured_capacity_bytes: Option<u64>,
    pub(crate) body_count_limit: usize,
    pub(crate) unfinalized_limit_bytes: u64,
    pub(crate) index: Arc<Mutex<Index>>,
    /// The files outside the index that the start could not delete unverified.
    pub(crate) duplicates: Mutex<BTreeMap<CommitmentId, Vec<Entry>>>,
    pub(crate) measure_space: Box<MeasureSpace>,
    pub(crate) futile_rounds: Mutex<FutileRounds>,
    /// The commitment store, for whose copy an archive reserves space.
    pub store_path: Option<PathBuf>,
    pub(crate) store_reserve_lock: Mutex<()>,
    /// Serializes reservations, so that two do not both fail where one fits.
    pub(crate) admission_lock: Mutex<()>,
    /// Shared by the writes of bodies. An own one that has found no space takes it exclusively.
    pub(crate) write_lock: RwLock<()>,
    /// Locked after those two, and before `index`.
    pub(crate) reserve: Mutex<Reserve>,
    pub(crate) disk_status: Mutex<DiskStatus>,
    pub(crate) has_retention: bool,
    /// What the queue behind the current write permits it to wait for.
    pub(crate) commit_wait: Mutex<CommitWait>,
    /// The own bodies that had no file at the start. The queue takes and repairs them.
    pub missing_own_ids: Vec<CommitmentId>,
}

impl BodyCache {
    /// Indexes `directory`, and removes what an interrupted write left there. An archive's marker
    /// overrides `role`.
    pub fn open(directory: &Path, limits: CacheLimits, role: Role) -> io::Result<Self> {
        create_directory(directory)?;
        let to_bytes = |mib| u64::from(mib) << 20;
        let cache = Self {
            directory: directory.into(),
            configured_capacity_bytes: (limits.disk_cache_mib.map(to_bytes))
                .or(limits.retention_blocks.map(|_| u64::MAX)),
            body_count_limit: BODY_COUNT_LIMIT_MIN
                .max(limits.disk_cache_mib.unwrap_or(0) as usize)
                .max(2 * limits.retention_blocks.unwrap_or(0) as usize),
            unfinalized_limit_bytes: match limits.unfinalized_limit_mib {
                0 => u64::MAX,
                limit_mib => to_bytes(limit_mib),
            },
            index: Arc::default(),
            duplicates: Mutex::default(),
            measure_space: Box::new(measure_space),
            futile_rounds: Mutex::default(),
            store_path: None,
            store_reserve_lock: Mutex::default(),
            admission_lock: Mutex::default(),
            write_lock: RwLock::default(),
            reserve: Mutex::default(),
            disk_status: Mutex::default(),
            has_retention: limits.retention_blocks.is_some(),
            commit_wait: CommitWait::CommitsAndPause.into(),
            missing_own_ids: Vec::new(),
        };
        cache.set_role(if crate::is_archive_directory(directory) { Role::Archive } else { role });
        let mut entries = Vec::new();
        for file in fs::read_dir(directory)? {
            let file = file?;
            let name = file.file_name();
            if Path::new(&name).extension().is_some_and(|extension| extension == "partial") {
                fs::remove_file(file.path())?;
            } else if let Some(entry) = name.to_str().and_then(Entry::parse_file_name) {
                let body_len = get_file_len(entry.witness_len);
                let is_truncated =
                    file.metadata().is_ok_and(|it| it.is_file() && it.len() < body_len);
                entries.push((entry, is_truncated));
            }
        }
        entries.sort_unstable_by_key(|(entry, is_truncated)| (!is_truncated, entry.sequence));
        let mut index = cache.index.lock();
        for (entry, is_truncated) in entries {
            let duplicate = index.insert_entry(entry);
            if is_truncated && duplicate != Some(entry) {
                index.add_suspect(entry.id);
            }
            let Some(duplicate) = duplicate else { continue };
            match permit_deletion(index.get_role(), duplicate, false, DeletionReason::Duplicate) {
                Some(permit) => permit.delete_file(directory),
                None => cache.duplicates.lock().entry(entry.id).or_default().push(duplicate),
            }
        }
        drop(index);
        cache.update_reserve();
        Ok(cache)
    }

    /// Deletes the file of `id` if `reason` permits that, and then returns true.
    pub fn delete_body(&self, id: CommitmentId, reason: DeletionReason) -> bool {
        let permit = self.index.lock().take_entry(id, reason);
        permit.map(|permit| permit.delete_file(&self.directory)).is_some()
    }

    /// Creates the directory if it was removed since the start, and then returns true.
    pub(crate) fn restore_directory(&self) -> io::Result<bool> {
        match self.directory.try_exists()? {
            true => Ok(false),
            false => create_directory(&self.directory).map(|()| true),
        }
    }

    /// Returns the bodies that are served.
    pub fn list_ids(&self) -> BTreeSet<CommitmentId> {
        let index = self.index.lock();
        let mut ids = index.list_ids();
        index.get_suspects().iter().for_each(|id| _ = ids.remove(id));
        ids
    }

    /// Returns the announcements at the ends of the files for which `is_needed` holds, newest first. It
    /// omits own files that a relay would keep without their commitment. No signature is verified.
    pub fn read_announcements(
        &self,
        is_needed: impl Fn(&CommitmentId) -> bool,
    ) -> impl Iterator<Item = Announcement> {
        let is_archive = self.is_archive();
        let mut entries = self.index.lock().list_entries();
        entries.retain(|entry| {
            let is_replica = entry.is_replica() && (is_archive || !self.is_pinned(entry.id));
            is_needed(&entry.id)
                && (!entry.is_own || entry.source == Some(BodySource::Publish) || is_replica)
        });
        entries.sort_unstable_by_key(|entry| std::cmp::Reverse(entry.sequence));
        entries.into_iter().filter_map(|entry| {
            let announcement = self.open_body(entry.id).and_then(|it| it.read_announcement());
            announcement.ok().filter(|it| it.commitment.compute_id() == entry.id)
        })
    }

    pub(crate) fn get_entry(&self, id: CommitmentId) -> Option<Entry> {
        self.index.lock().get_entry(id)
    }

    /// Returns the own bodies above the finalized height.
    pub fn list_pinned_ids(&self) -> Vec<CommitmentId> {
        self.index.lock().list_pinned_ids()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.index.lock().get_total_bytes()
    }

    /// Lets the own bodies up to `finalized_height` be evicted.
    pub fn advance_finality(&self, finalized_height: Option<u64>) {
        self.index.lock().advance_finality(finalized_height);
    }

    /// Returns `None` if the file system reports no size.
    pub fn measure_available_bytes(&self) -> Option<u64> {
        self.measure_space().map(|space| space.available_bytes)
    }

    pub(crate) fn measure_space(&self) -> Option<DiskSpace> {
        (self.measure_space)(&self.directory)
    }

    /// Returns whether a body from peers is worth writing: it `is_own` and has no intact own file, or it
    /// is not stored and fits the cap.
    pub(crate) fn needs_body(&self, commitment: &Commitment, is_own: bool) -> bool {
        let id = commitment.compute_id();
        match self.get_entry(id).filter(|_| self.has_body(id)) {
            Some(entry) => is_own && !entry.is_own,
            None => is_own || self.fits_capacity(commitment.witness_len),
        }
    }

    pub(crate) fn has_body(&self, id: CommitmentId) -> bool {
        self.index.lock().is_served(id)
    }

    /// Returns whether the file is known to be that of an accepted publish.
    pub fn is_published(&self, id: CommitmentId) -> bool {
        self.index.lock().get_entry(id).is_some_and(|it| it.source == Some(BodySource::Publish))
    }

    pub fn is_replica(&self, id: CommitmentId) -> bool {
        self.index.lock().get_entry(id).is_some_and(|entry| entry.is_replica())
    }

    /// Marks the body as published if a repair writes it.
    pub fn expect_published_body(&self, id: CommitmentId) {
        self.index.lock().add_missing_source(id, Some(BodySource::Publish));
    }

    pub fn is_pinned(&self, id: CommitmentId) -> bool {
        self.index.lock().is_pinned(id)
    }

    pub fn open_body(&self, id: CommitmentId) -> io::Result<BodyReader> {
        let entry = self.index.lock().get_entry(id).ok_or(ErrorKind::NotFound)?;
        BodyReader::open(&self.get_path(&entry), entry.witness_len)
    }

    pub(crate) fn sync_body(&self, id: CommitmentId) -> io::Result<()> {
        let path = self.get_path(&self.index.lock().get_entry(id).ok_or(ErrorKind::NotFound)?);
        fs::File::open(&path)?.sync_data()?;
        sync_parent_directory(&path)
    }

    /// Stores a whole body. An own body is durable on return; any other may be lost in a crash.
    /// `handle_eviction` gets each body that is evicted for it.
    pub(crate) fn store_body(
        &self,
        commitment: &Commitment,
        chunks: &[VerifiedChunk],
        announcement: Option<&Announcement>,
        is_own: bool,
        source: BodySource,
        mut handle_eviction: impl FnMut(CommitmentId),
    ) -> io::Result<()> {
        let (id, witness_len) = (commitment.compute_id(), commitment.witness_len);
        let sequence = self.index.lock().allocate_sequence();
        // The repair of a damaged file keeps its source.
        let own_source = match self.index.lock().get_previous_source(id) {
            Some(previous_source) if source == BodySource::Peers => previous_source,
            _ => Some(source),
        };
        let entry =
            Entry { sequence, id, witness_len, is_own, source: own_source.filter(|_| is_own) };
        self.evict_for_cap(&entry, &mut handle_eviction)?;
        if !is_own {
            // Only a lack of space for the reserve is a reason to store no body.
            if self.grow_store_reserve().is_err_and(|error| is_out_of_space(&error)) {
                return Err(io::Error::other(CacheError::FullArchive));
            }
        }
        let path = self.get_path(&entry);
        let partial_path = path.with_extension("partial");
        let yield_until = Instant::now() + YIELD_DURATION_MAX;
        let wait_for_disk = || {
            yield_to_commits(|| match source {
                BodySource::Peers if Instant::now() < yield_until => *self.commit_wait.lock(),
                _ => CommitWait::Nothing,
            })
        };
        if source == BodySource::Publish {
            self.index.lock().remove_earlier_id(id);
        }
        let write_file = || {
            let file = write_body(&partial_path, chunks, &wait_for_disk)?;
            if let Some(announcement) = announcement {
                append_announcement(&file, announcement)?;
                // The reserve may be longer.
                file.set_len(get_file_len(witness_len) + Announcement::ENCODED_LEN as u64)?;
            }
            // An archive fetches a body again that a crash has removed, but not one that it has damaged.
            if is_own || self.is_archive() {
                file.sync_data()?;
            }
            fs::rename(&partial_path, &path)?;
            if is_own { sync_parent_directory(&path) } else { Ok(()) }
        };
        let write_and_insert = || {
            write_file().map(|()| self.insert_entry(entry)).inspect_err(|_| {
                // At most one of the two exists.
                let _ = fs::remove_file(&partial_path).or_else(|_| fs::remove_file(&path));
            })
        };
        let len = entry.get_disk_len();
        match self.write_with_eviction(id, len, is_own, handle_eviction, write_and_insert) {
            Err(error) if is_own && is_out_of_space(&error) => {
                self.write_from_reserve(id, &partial_path, write_and_insert)
            }
            result => result,
        }
    }

    /// Indexes a new file, and deletes the copy that is redundant once the other one is durable.
    fn insert_entry(&self, entry: Entry) {
        let mut index = self.index.lock();
        // A concurrent import may have confirmed the other copy.
        let is_redundant = !entry.is_own && index.is_served(entry.id);
        let redundant = if is_redundant { Some(entry) } else { index.insert_entry(entry) };
        let role = index.get_role();
        drop(index);
        (redundant.filter(|it| *it == entry || self.sync_body(entry.id).is_ok()))
            .and_then(|it| permit_deletion(role, it, false, DeletionReason::Replaced))
            .into_iter()
            .for_each(|permit| permit.delete_file(&self.directory));
    }

    pub(crate) fn get_path(&self, entry: &Entry) -> PathBuf {
        self.directory.join(entry.format_file_name())
    }
}
