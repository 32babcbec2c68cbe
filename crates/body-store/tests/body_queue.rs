//! A queue with its two threads on a temporary directory, and a host that records its reports.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Barrier, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use witness_body_store::{
    BodyCache, BodyHost, BodyQueue, BodySource, CacheLimits, DeletionReason, Role,
    list_evictable_files, measure_bodies,
};
use witness_commitment::{
    Commitment, CommitmentId, Hash, RawChunk, SecretKey, VerifiedAnnouncement, VerifiedChunk,
    split_witness, verify_chunk,
};

const TIMEOUT: Duration = Duration::from_secs(30);
/// Two bodies fit into each of [`LIMITS`], and three do not.
const WITNESS_LEN: usize = 400_000;
const LIMITS: CacheLimits =
    CacheLimits { disk_cache_mib: Some(1), retention_blocks: None, unfinalized_limit_mib: 1 };
const OWN_KEY: [u8; 32] = [1; 32];
const OTHER_KEY: [u8; 32] = [2; 32];

struct Body {
    id: CommitmentId,
    announcement: VerifiedAnnouncement,
    chunks: Vec<VerifiedChunk>,
}

impl Body {
    fn build(height: u64, key: [u8; 32]) -> Self {
        let (key, chain_id) = (SecretKey::from_bytes(key), "test".parse().unwrap());
        let witness = (0..WITNESS_LEN).map(|index| (index % 251) as u8 ^ height as u8);
        let (witness_root, chunks) = split_witness(witness.collect());
        let commitment = Commitment {
            height,
            block_hash: Hash([0; 32]),
            witness_len: WITNESS_LEN as u64,
            witness_root,
            producer: key.get_public_key(),
        };
        let announcement = commitment.sign(&chain_id, &key);
        Self { id: commitment.compute_id(), announcement, chunks }
    }
}

/// Bodies appear by their height.
#[derive(Debug, PartialEq)]
enum Report {
    Stored(u64),
    Lost(u64),
    Unreadable(u64),
    Demanded(u64),
    Loaded(u64, Option<RawChunk>),
    StorageError,
}

#[derive(Default)]
struct CoreState {
    finalized_height: Option<u64>,
    role: Role,
    has_live_download: bool,
    expired_height: u64,
    unreadable_ids: BTreeSet<CommitmentId>,
    announcements: BTreeMap<CommitmentId, VerifiedAnnouncement>,
    memory_cache: BTreeMap<CommitmentId, Vec<VerifiedChunk>>,
    /// The next write waits for it twice, as for a slow disk.
    write_barrier: Option<Arc<Barrier>>,
}

struct Host {
    core: Arc<Mutex<CoreState>>,
    reports: mpsc::Sender<Report>,
}

impl BodyHost for Host {
    fn get_finalized_height(&self) -> Option<u64> {
        self.core.lock().finalized_height
    }

    fn get_role(&self) -> Role {
        self.core.lock().role
    }

    fn is_own_unfinalized(&self, commitment: &Commitment) -> bool {
        commitment.producer == SecretKey::from_bytes(OWN_KEY).get_public_key()
            && Some(commitment.height) > self.get_finalized_height()
    }

    fn has_live_download(&self) -> bool {
        self.core.lock().has_live_download
    }

    fn find_announcement(&self, id: &CommitmentId) -> Option<VerifiedAnnouncement> {
        let barrier = self.core.lock().write_barrier.take();
        barrier.inspect(|barrier| _ = [barrier.wait(), barrier.wait()]);
        self.core.lock().announcements.get(id).copied()
    }

    fn list_chunks_to_store(&self, id: &CommitmentId) -> Option<Vec<VerifiedChunk>> {
        self.core.lock().memory_cache.get(id).cloned()
    }

    fn is_retained(&self, height: u64) -> bool {
        height > self.core.lock().expired_height
    }

    fn list_missing_retained_ids(&self) -> Vec<CommitmentId> {
        Vec::new()
    }

    fn demand_witness(&self, commitment: &Commitment) {
        self.reports.send(Report::Demanded(commitment.height)).unwrap();
    }

    fn report_stored_body(&self, id: CommitmentId) {
        self.core.lock().unreadable_ids.remove(&id);
        self.reports.send(Report::Stored(id.height)).unwrap();
    }

    fn report_lost_body(&self, id: CommitmentId) {
        self.reports.send(Report::Lost(id.height)).unwrap();
    }

    fn report_unreadable_body(&self, id: CommitmentId) {
        // The queue repeats a report if the test has changed the state meanwhile.
        if self.core.lock().unreadable_ids.insert(id) {
            self.reports.send(Report::Unreadable(id.height)).unwrap();
        }
    }

    fn report_loaded_chunk(&self, id: CommitmentId, _index: u32, chunk: Option<RawChunk>) {
        self.reports.send(Report::Loaded(id.height, chunk)).unwrap();
    }

    fn record_storage_error(&self) {
        self.reports.send(Report::StorageError).unwrap();
    }
}

/// Dropping it closes the queue, and waits for the threads.
struct Store {
    queue: Arc<BodyQueue>,
    directory: PathBuf,
    core: Arc<Mutex<CoreState>>,
    reports: mpsc::Receiver<Report>,
    threads: Vec<JoinHandle<()>>,
}

impl Store {
    fn open(root: &Path) -> Self {
        Self::open_as(root, Role::Cache, LIMITS)
    }

    fn open_as(root: &Path, role: Role, limits: CacheLimits) -> Self {
        let directory = root.join("bodies");
        let core = Arc::new(Mutex::new(CoreState { role, ..CoreState::default() }));
        let (sender, reports) = mpsc::channel();
        let host = Box::new(Host { core: core.clone(), reports: sender });
        let queue = Arc::new(BodyQueue::new(
            BodyCache::open(&directory, limits, Role::Unknown).unwrap(),
            host,
        ));
        let threads = [BodyQueue::run_writer, BodyQueue::run_reader].map(|run| {
            let (queue, group) = (queue.clone(), witness_os::threads::ThreadGroup::get_current());
            thread::spawn(move || {
                group.enter();
                run(&queue)
            })
        });
        Self { queue, directory, core, reports, threads: threads.into() }
    }

    fn publish_body(&self, body: &Body) -> Result<(), String> {
        let (announcement, source) = (&body.announcement, BodySource::Publish);
        let _reservation = self.queue.reserve_space(&announcement.commitment, source)?;
        self.core.lock().announcements.insert(body.id, *announcement);
        (self.queue.store_body(&announcement.commitment, &body.chunks, Some(announcement), source))
            .unwrap();
        self.assert_reports([Report::Stored(body.id.height)]);
        Ok(())
    }

    fn receive_body(&self, body: &Body) {
        self.queue.queue_write(body.announcement.commitment, body.chunks.clone());
    }

    /// Receives `body` with its announcement, and returns the path of its file.
    fn store_cached_body(&self, body: &Body) -> PathBuf {
        self.core.lock().announcements.insert(body.id, body.announcement);
        self.receive_body(body);
        self.assert_reports([Report::Stored(body.id.height)]);
        let mut paths = self.directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.to_str().unwrap().contains(&body.id.to_string())).unwrap()
    }

    #[track_caller]
    fn wait_for_report(&self, expected: Report) {
        while self.reports.recv_timeout(TIMEOUT).unwrap() != expected {}
    }

    fn wait_for_marker(&self) {
        wait_until(|| witness_body_store::is_archive_directory(&self.directory));
    }

    #[track_caller]
    fn assert_reports(&self, expected: impl IntoIterator<Item = Report>) {
        for report in expected {
            assert_eq!(self.reports.recv_timeout(TIMEOUT), Ok(report));
        }
    }

    #[track_caller]
    fn assert_serves(&self, body: &Body) {
        for chunk in &body.chunks {
            self.queue.queue_read(body.id, chunk.get_index());
            // A repair may report once more that `body` is stored.
            let report = std::iter::repeat_with(|| self.reports.recv_timeout(TIMEOUT).unwrap())
                .find(|report| *report != Report::Stored(body.id.height));
            assert_eq!(report, Some(Report::Loaded(body.id.height, Some(chunk.to_raw()))));
        }
    }

    /// Changes the first byte of the only file.
    fn damage_file(&self) {
        let path = self.directory.read_dir().unwrap().next().unwrap().unwrap().path();
        fs::File::options().write(true).open(path).unwrap().write_all_at(&[255], 0).unwrap();
    }
}

#[track_caller]
fn wait_until(condition: impl Fn() -> bool) {
    let deadline = std::time::Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            std::time::Instant::now() < deadline,
            "the condition does not hold after {TIMEOUT:?}"
        );
        thread::sleep(Duration::from_millis(10));
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.queue.close();
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
    }
}

#[test]
fn writes_queued_bodies_at_a_close_and_serves_them_after_reopening() {
    let (root, body) = (tempfile::tempdir().unwrap(), Body::build(1, OTHER_KEY));
    Store::open(root.path()).receive_body(&body);
    let store = Store::open(root.path());
    assert_eq!(store.queue.cache.list_ids(), [body.id].into());
    store.assert_serves(&body);
    store.queue.queue_read(Body::build(2, OTHER_KEY).id, 0);
    store.assert_reports([Report::Loaded(2, None)]);
}

#[test]
fn evicts_the_oldest_write_but_no_own_body_before_it_is_final() {
    let root = tempfile::tempdir().unwrap();
    let (store, own) = (Store::open(root.path()), Body::build(1, OWN_KEY));
    store.publish_body(&own).unwrap();
    [9, 2].into_iter().for_each(|height| store.receive_body(&Body::build(height, OTHER_KEY)));
    store.assert_reports([Report::Stored(9), Report::Lost(9), Report::Stored(2)]);
    store.assert_serves(&own);

    store.core.lock().finalized_height = Some(1);
    store.receive_body(&Body::build(3, OTHER_KEY));
    store.assert_reports([Report::Lost(1), Report::Stored(3)]);
    assert_eq!(measure_bodies(&store.directory).unwrap().0, 2);
}

#[test]
fn refuses_a_publish_beyond_the_unfinalized_limit_until_finality() {
    let root = tempfile::tempdir().unwrap();
    let store = Store::open(root.path());
    let [first, second, third] = [1, 2, 3].map(|height| Body::build(height, OWN_KEY));
    store.publish_body(&first).unwrap();
    let reservation =
        store.queue.reserve_space(&second.announcement.commitment, BodySource::Publish);
    assert!(store.publish_body(&third).unwrap_err().contains("unfinalized_limit_mib"));
    store.assert_reports([Report::StorageError]);
    assert!(store.queue.lacks_space_for_publish(3));

    drop(reservation.unwrap());
    store.publish_body(&third).unwrap();
    assert!(store.publish_body(&second).is_err());
    assert!(store.queue.get_space_warning().is_some());

    store.core.lock().finalized_height = Some(1);
    assert!(!store.queue.lacks_space_for_publish(2));
    assert!(
        store.queue.reserve_space(&second.announcement.commitment, BodySource::Publish).is_ok()
    );
}

#[test]
fn repairs_a_damaged_own_body_from_memory() {
    let root = tempfile::tempdir().unwrap();
    let (store, body) = (Store::open(root.path()), Body::build(1, OWN_KEY));
    store.publish_body(&body).unwrap();
    store.core.lock().memory_cache.insert(body.id, body.chunks.clone());
    store.damage_file();
    let chunk = store.queue.cache.open_body(body.id).unwrap().read_chunk(0).unwrap();
    assert!(verify_chunk(&body.announcement.commitment, chunk).is_err());

    store.queue.suspend_body(body.id);
    store.assert_reports([Report::Unreadable(1), Report::Stored(1)]);
    store.assert_serves(&body);
    assert!(store.queue.cache.is_pinned(body.id));
}

#[test]
fn keeps_a_damaged_own_file_until_peers_have_replaced_it() {
    let root = tempfile::tempdir().unwrap();
    let (store, body) = (Store::open(root.path()), Body::build(1, OWN_KEY));
    store.publish_body(&body).unwrap();
    store.damage_file();
    store.queue.suspend_body(body.id);
    store.assert_reports([Report::Unreadable(1), Report::Demanded(1)]);
    assert_eq!(measure_bodies(&store.directory).unwrap().0, 1);

    store.receive_body(&body);
    drop(store);
    let store = Store::open(root.path());
    store.assert_serves(&body);
    assert!(store.queue.cache.is_published(body.id));
    let reader = store.queue.cache.open_body(body.id).unwrap();
    assert_eq!(reader.read_announcement().unwrap(), *body.announcement);
}

#[test]
fn lists_an_own_file_as_evictable_only_once_it_is_final() {
    let root = tempfile::tempdir().unwrap();
    let (store, bodies) =
        (Store::open(root.path()), [Body::build(5, OWN_KEY), Body::build(1, OTHER_KEY)]);
    store.publish_body(&bodies[0]).unwrap();
    store.receive_body(&bodies[1]);
    let directory = store.directory.clone();
    drop(store);
    for (finalized_height, expected) in
        [(None, &bodies[1..]), (Some(4), &bodies[1..]), (Some(5), &bodies)]
    {
        let files = list_evictable_files(&directory, Role::Unknown, finalized_height);
        assert_eq!(files.len(), expected.len(), "{finalized_height:?}");
        for (file, body) in files.iter().zip(expected) {
            assert!(file.path.to_str().unwrap().contains(&body.id.to_string()));
            assert!(file.disk_len >= file.path.metadata().unwrap().len());
        }
    }
}

#[test]
fn full_archive_evicts_nothing_also_once_the_core_no_longer_calls_it_one() {
    let root = tempfile::tempdir().unwrap();
    let bodies = [1, 2, 3].map(|height| Body::build(height, OTHER_KEY));
    let store = Store::open(root.path());
    store.core.lock().role = Role::Archive;
    bodies[..2].iter().for_each(|body| store.receive_body(body));
    store.assert_reports([Report::Stored(1), Report::Stored(2)]);
    drop(store);

    let store = Store::open(root.path());
    store.receive_body(&bodies[2]);
    store.assert_reports([Report::StorageError, Report::Lost(3)]);
    assert!(store.queue.get_error().unwrap().contains("the archive fills"));
    let error = store.publish_body(&Body::build(4, OWN_KEY)).unwrap_err();
    assert!(error.contains("the archive fills") && store.queue.lacks_space_for_publish(4));
    store.assert_reports([Report::StorageError]);
    for reason in
        [DeletionReason::OverCap, DeletionReason::Expired, DeletionReason::CommitmentRemoved]
    {
        store.queue.queue_removal(bodies[0].id, reason);
        store.assert_reports([Report::Stored(1)]);
    }
    bodies[..2].iter().for_each(|body| store.assert_serves(body));
    assert!(list_evictable_files(&store.directory, Role::Unknown, Some(4)).is_empty());
}

#[test]
fn applies_the_cap_only_once_the_relay_is_known_to_be_no_archive() {
    for (role, expected_count) in [(Role::Archive, 3), (Role::Cache, 2)] {
        let root = tempfile::tempdir().unwrap();
        let store = Store::open_as(root.path(), Role::Unknown, CacheLimits::default());
        (1..=3).for_each(|height| store.receive_body(&Body::build(height, OTHER_KEY)));
        store.assert_reports((1..=3).map(Report::Stored));
        drop(store);
        let store = Store::open_as(root.path(), Role::Unknown, LIMITS);
        store.core.lock().role = role;
        store.queue.request_file_check();
        match role {
            Role::Cache => store.assert_reports([Report::Lost(1)]),
            _ => store.wait_for_marker(),
        }
        let directory = store.directory.clone();
        drop(store);
        assert_eq!(measure_bodies(&directory).unwrap().0, expected_count);
    }
}

#[test]
fn archive_restores_its_marker_with_its_directory() {
    let root = tempfile::tempdir().unwrap();
    let store = Store::open_as(root.path(), Role::Archive, LIMITS);
    store.store_cached_body(&Body::build(1, OTHER_KEY));
    fs::rename(&store.directory, root.path().join("removed")).unwrap();
    store.receive_body(&Body::build(2, OTHER_KEY));
    store.wait_for_marker();
}

#[test]
fn read_error_deletes_nothing_and_the_body_is_served_again_after_it() {
    for (role, key) in
        [(Role::Cache, OTHER_KEY), (Role::Archive, OTHER_KEY), (Role::Cache, OWN_KEY)]
    {
        let (root, body) = (tempfile::tempdir().unwrap(), Body::build(1, key));
        let store = Store::open_as(root.path(), role, LIMITS);
        let (path, moved_path) = (store.store_cached_body(&body), root.path().join("moved"));
        // Opening it fails with ELOOP, also for root.
        fs::hard_link(&path, &moved_path).unwrap();
        std::os::unix::fs::symlink(&path, root.path().join("loop")).unwrap();
        fs::rename(root.path().join("loop"), &path).unwrap();
        store.queue.suspend_body(body.id);
        store.assert_reports([Report::Unreadable(1)]);
        // Removals and the first verification precede this write.
        store.receive_body(&Body::build(2, OTHER_KEY));
        store.wait_for_report(Report::Stored(2));
        assert!(path.is_symlink() && store.queue.get_read_warning().is_some());

        fs::rename(&moved_path, &path).unwrap();
        store.wait_for_report(Report::Stored(1));
        store.assert_serves(&body);
        assert_eq!(store.queue.get_read_warning(), None);
    }
}

#[test]
fn only_a_cache_deletes_a_damaged_file_without_a_replacement() {
    for role in [Role::Cache, Role::Archive, Role::Unknown] {
        let (root, body) = (tempfile::tempdir().unwrap(), Body::build(1, OTHER_KEY));
        let store = Store::open_as(root.path(), role, LIMITS);
        let path = store.store_cached_body(&body);
        fs::File::options().write(true).open(&path).unwrap().write_all_at(&[255], 0).unwrap();
        store.queue.suspend_body(body.id);
        store.receive_body(&Body::build(2, OTHER_KEY));
        store.wait_for_report(Report::Stored(2));
        assert_eq!(path.exists(), role != Role::Cache, "{role:?}");
        store.queue.import_body(&body.announcement.commitment, &body.chunks).unwrap();
        assert!(!path.exists());
        store.wait_for_report(Report::Stored(1));
        store.assert_serves(&body);
    }
}

#[test]
fn recomputes_merkle_paths_that_are_damaged_or_cut_off() {
    for file_len in [WITNESS_LEN, 2 * WITNESS_LEN] {
        let (root, body) = (tempfile::tempdir().unwrap(), Body::build(1, OTHER_KEY));
        let store = Store::open(root.path());
        let file = fs::File::options().write(true).open(store.store_cached_body(&body)).unwrap();
        [WITNESS_LEN, file_len].into_iter().for_each(|len| file.set_len(len as u64).unwrap());
        store.queue.suspend_body(body.id);
        store.assert_reports([Report::Unreadable(1), Report::Stored(1)]);
        store.assert_serves(&body);
    }
}

#[test]
fn reports_truncated_and_removed_files_without_a_read() {
    let (root, limits) = (tempfile::tempdir().unwrap(), CacheLimits::default());
    let bodies = [1, 2, 3].map(|height| Body::build(height, OTHER_KEY));
    let store = Store::open_as(root.path(), Role::Archive, limits);
    let paths = bodies.each_ref().map(|body| store.store_cached_body(body));
    drop(store);
    fs::write(&paths[0], "").unwrap();
    let store = Store::open_as(root.path(), Role::Archive, limits);
    assert_eq!(store.queue.cache.list_ids(), [bodies[1].id, bodies[2].id].into());
    fs::write(&paths[1], "").unwrap();
    fs::remove_file(&paths[2]).unwrap();
    store.assert_reports([Report::Unreadable(2), Report::Unreadable(3), Report::Lost(3)]);
    assert!(paths[0].exists() && paths[1].exists());
}

#[test]
fn appends_the_announcement_to_a_file_of_an_earlier_release() {
    let (root, body) = (tempfile::tempdir().unwrap(), Body::build(1, OTHER_KEY));
    let store = Store::open(root.path());
    store.receive_body(&body);
    store.assert_reports([Report::Stored(1)]);
    let read_announcements = || Vec::from_iter(store.queue.cache.read_announcements(|_| true));
    assert_eq!(read_announcements(), []);
    store.core.lock().announcements.insert(body.id, body.announcement);
    wait_until(|| read_announcements() == [*body.announcement]);
    store.assert_serves(&body);
}

#[test]
fn archive_finds_a_changed_byte_without_a_read_while_no_live_witness_arrives() {
    let root = tempfile::tempdir().unwrap();
    let bodies = [1, 2, 3, 4].map(|height| Body::build(height, OTHER_KEY));
    let store = Store::open_as(root.path(), Role::Archive, CacheLimits::default());
    store.core.lock().has_live_download = true;
    let paths = bodies.each_ref().map(|body| store.store_cached_body(body));
    let contents = paths.each_ref().map(|path| fs::read(path).unwrap());
    // The witness's last byte, a Merkle path, and the announcement.
    for (path, offset) in
        paths.iter().zip([WITNESS_LEN - 1, WITNESS_LEN + 1, contents[0].len() - 1])
    {
        let byte = !fs::read(path).unwrap()[offset];
        fs::File::options()
            .write(true)
            .open(path)
            .unwrap()
            .write_all_at(&[byte], offset as u64)
            .unwrap();
    }
    // The scan of the lengths is due together with the first verification.
    fs::write(&paths[3], "").unwrap();
    store.assert_reports([Report::Unreadable(4)]);
    assert!(store.reports.recv_timeout(Duration::from_secs(1)).is_err());

    store.core.lock().has_live_download = false;
    store.wait_for_report(Report::Unreadable(1));
    let has_file = |content: &Vec<u8>| {
        let mut entries = store.directory.read_dir().unwrap();
        entries.any(|entry| fs::read(entry.unwrap().path()).is_ok_and(|it| it == *content))
    };
    wait_until(|| contents[1..3].iter().all(has_file));
}

const LARGE_WITNESS_MIB: usize = 60;

/// Returns a function that queues the write of a large body, for a height and a key.
fn build_large_writer(store: &Store) -> impl Fn(u64, [u8; 32]) {
    let (witness_root, chunks) = split_witness(vec![7; LARGE_WITNESS_MIB << 20].into());
    move |height, key| {
        let base = Body::build(height, key).announcement.commitment;
        let witness_len = (LARGE_WITNESS_MIB << 20) as u64;
        store.queue.queue_write(Commitment { witness_len, witness_root, ..base }, chunks.clone());
    }
}

/// Returns when the writer has taken the write of `queue_write`, and waits for the returned barrier.
fn block_writer(store: &Store, queue_write: impl FnOnce()) -> Arc<Barrier> {
    let barrier = Arc::new(Barrier::new(2));
    store.core.lock().write_barrier = Some(barrier.clone());
    queue_write();
    barrier.wait();
    barrier
}

#[test]
fn slow_disk_holds_at_most_128_mib_beside_the_memory_cache_and_drops_an_own_body_last() {
    let root = tempfile::tempdir().unwrap();
    let store = Store::open_as(root.path(), Role::Cache, CacheLimits::default());
    let queue_write = build_large_writer(&store);
    let barrier = block_writer(&store, || queue_write(1, OTHER_KEY));
    queue_write(2, OWN_KEY);
    (3..=6).for_each(|height| queue_write(height, OTHER_KEY));
    let dropped_count = store.reports.try_iter().filter(|it| *it == Report::StorageError).count();
    barrier.wait();
    let held_mib = (6 - dropped_count) * LARGE_WITNESS_MIB;
    assert!(held_mib <= 128, "a slow disk holds {held_mib} MiB");
    store.assert_reports([Report::Stored(1), Report::Stored(2)]);
}

#[test]
fn dropped_write_of_a_retained_body_is_demanded_and_reported_until_it_expires() {
    let root = tempfile::tempdir().unwrap();
    let limits = CacheLimits { retention_blocks: Some(10), ..CacheLimits::default() };
    let (store, dropped) =
        (Store::open_as(root.path(), Role::Cache, limits), Body::build(2, OTHER_KEY));
    let barrier = block_writer(&store, || store.receive_body(&Body::build(1, OTHER_KEY)));
    store.core.lock().announcements.insert(dropped.id, dropped.announcement);
    store.receive_body(&dropped);
    store.queue.set_queued_bytes_max(0);
    barrier.wait();
    store.assert_reports([Report::StorageError, Report::Stored(1), Report::Demanded(2)]);
    store.assert_reports([Report::Demanded(2)]);
    wait_until(|| store.queue.get_retention_warning().is_some_and(|it| it.contains("height 2")));
    store.core.lock().expired_height = 2;
    wait_until(|| store.queue.get_retention_warning().is_none());
}

#[test]
fn repair_of_a_retained_body_evicts_no_later_one_that_is_not_final() {
    let root = tempfile::tempdir().unwrap();
    let limits = CacheLimits { retention_blocks: Some(100), ..LIMITS };
    let store = Store::open_as(root.path(), Role::Cache, limits);
    store.store_cached_body(&Body::build(11, OTHER_KEY));
    store.store_cached_body(&Body::build(12, OTHER_KEY));
    let barrier = block_writer(&store, || store.receive_body(&Body::build(13, OTHER_KEY)));
    for dropped in [2, 14].map(|height| Body::build(height, OTHER_KEY)) {
        store.core.lock().announcements.insert(dropped.id, dropped.announcement);
        store.receive_body(&dropped);
    }
    store.queue.set_queued_bytes_max(0);
    barrier.wait();
    let reports = std::iter::repeat_with(|| store.reports.recv_timeout(TIMEOUT).unwrap());
    let demands = reports.filter(|report| matches!(report, Report::Demanded(_))).take(2);
    assert_eq!(Vec::from_iter(demands), [Report::Demanded(14), Report::Demanded(14)]);
}

#[test]
fn backlog_of_writes_does_not_starve_the_repair_of_an_own_body() {
    let (root, own) = (tempfile::tempdir().unwrap(), Body::build(9, OWN_KEY));
    let store = Store::open_as(root.path(), Role::Cache, CacheLimits::default());
    let queue_write = build_large_writer(&store);
    let barrier = block_writer(&store, || store.receive_body(&Body::build(1, OTHER_KEY)));
    (2..=3).for_each(|height| queue_write(height, OTHER_KEY));
    store.core.lock().announcements.insert(own.id, own.announcement);
    store.queue.queue_repairs([own.id], Duration::ZERO);
    barrier.wait();
    store.assert_reports([Report::Stored(1), Report::Demanded(9)]);
}

/// Returns true if a write waits for a running commit, with a large body of `key` queued behind it.
fn is_backlog_waiting_for_commit(role: Role, retention_blocks: Option<u32>, key: [u8; 32]) -> bool {
    let root = tempfile::tempdir().unwrap();
    let limits = CacheLimits { retention_blocks, ..CacheLimits::default() };
    let store = Store::open_as(root.path(), role, limits);
    let queue_write = build_large_writer(&store);
    let barrier = block_writer(&store, || store.receive_body(&Body::build(1, OTHER_KEY)));
    (2..=3).for_each(|height| queue_write(height, key));
    let has_written_bytes = || {
        let mut files = store.directory.read_dir().unwrap().flatten();
        files.any(|file| file.metadata().is_ok_and(|it| it.len() >= WITNESS_LEN as u64))
    };
    // The wait of a write ends after 5 s in any case.
    let deadline = std::time::Instant::now() + Duration::from_secs(3);
    let is_waiting = witness_os::commit_priority::run_commit(|| {
        barrier.wait();
        while !has_written_bytes() && std::time::Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        !has_written_bytes()
    });
    store.wait_for_report(Report::Stored(1));
    is_waiting
}

#[test]
fn backlog_of_cache_writes_waits_for_a_running_commit() {
    assert!(is_backlog_waiting_for_commit(Role::Cache, None, OTHER_KEY));
}

#[test]
fn backlog_of_archived_retained_or_own_bodies_waits_for_no_commit() {
    assert!(!is_backlog_waiting_for_commit(Role::Archive, None, OTHER_KEY));
    assert!(!is_backlog_waiting_for_commit(Role::Cache, Some(1000), OTHER_KEY));
    assert!(!is_backlog_waiting_for_commit(Role::Cache, None, OWN_KEY));
}

#[test]
fn read_of_an_old_block_evicts_no_later_one() {
    let root = tempfile::tempdir().unwrap();
    let store = Store::open(root.path());
    store.core.lock().finalized_height = Some(20);
    [11, 12, 1, 13].into_iter().for_each(|it| store.receive_body(&Body::build(it, OTHER_KEY)));
    store.assert_reports([
        Report::Stored(11),
        Report::Stored(12),
        Report::Lost(11),
        Report::Stored(13),
    ]);
}

#[test]
fn concurrent_writes_into_a_full_cache_all_find_room() {
    let root = tempfile::tempdir().unwrap();
    let limits = CacheLimits { disk_cache_mib: Some(16), ..LIMITS };
    let store = Store::open_as(root.path(), Role::Cache, limits);
    let queue = &*store.queue;
    thread::scope(|scope| {
        for thread_index in 0..8 {
            scope.spawn(move || {
                for body in (0..30).map(|index| Body::build(index * 8 + thread_index, OTHER_KEY)) {
                    let commitment = &body.announcement.commitment;
                    queue.store_body(commitment, &body.chunks, None, BodySource::Peers).unwrap();
                }
            });
        }
    });
}

#[test]
fn unknown_role_refuses_a_body_beyond_the_cap_until_it_may_evict() {
    let root = tempfile::tempdir().unwrap();
    let store = Store::open_as(root.path(), Role::Unknown, LIMITS);
    let bodies = [1, 2, 3].map(|height| Body::build(height, OTHER_KEY));
    store.core.lock().announcements.insert(bodies[2].id, bodies[2].announcement);
    store.core.lock().memory_cache.insert(bodies[2].id, bodies[2].chunks.clone());
    bodies.iter().for_each(|body| store.receive_body(body));
    store.assert_reports([1, 2].map(Report::Stored));
    store.assert_reports([Report::StorageError, Report::Lost(3)]);
    store.core.lock().role = Role::Cache;
    store.wait_for_report(Report::Lost(1));
    store.assert_reports([Report::Stored(3)]);
}

#[test]
fn unknown_role_keeps_a_replica_beyond_the_cap_only_until_it_is_final() {
    let root = tempfile::tempdir().unwrap();
    let store = Store::open_as(root.path(), Role::Unknown, LIMITS);
    let paths = [1, 2, 3, 4].map(|height| {
        let path = store.store_cached_body(&Body::build(height, OWN_KEY));
        store.queue.request_file_check();
        assert!(store.reports.recv_timeout(Duration::from_millis(100)).is_err());
        store.core.lock().finalized_height = Some(height);
        store.queue.request_file_check();
        if height > 2 {
            store.assert_reports([Report::Lost(height)]);
        }
        path
    });
    assert_eq!(paths.map(|path| path.exists()), [true, true, false, false]);
}

#[test]
fn archive_above_its_cap_repairs_a_body_from_its_duplicate() {
    let (root, bodies) =
        (tempfile::tempdir().unwrap(), [1, 2, 3].map(|it| Body::build(it, OTHER_KEY)));
    let store = Store::open_as(root.path(), Role::Archive, CacheLimits::default());
    let [path, ..] = bodies.each_ref().map(|body| store.store_cached_body(body));
    drop(store);
    let damaged_path = path.with_file_name(format!("{}-{WITNESS_LEN}-9.cached", bodies[0].id));
    fs::copy(&path, &damaged_path).unwrap();
    fs::File::options().write(true).open(&damaged_path).unwrap().write_all_at(&[255], 0).unwrap();
    let store = Store::open_as(root.path(), Role::Archive, LIMITS);
    store.core.lock().announcements.insert(bodies[0].id, bodies[0].announcement);
    store.queue.suspend_body(bodies[0].id);
    store.assert_reports([Report::Unreadable(1), Report::Stored(1)]);
    store.assert_serves(&bodies[0]);
}

#[test]
fn archive_keeps_the_intact_one_of_two_files_of_a_body() {
    // Without a read, the scan finds them.
    for (damaged_index, is_read) in [(0, false), (1, false), (1, true)] {
        let (root, body) = (tempfile::tempdir().unwrap(), Body::build(1, OTHER_KEY));
        let path = Store::open_as(root.path(), Role::Archive, LIMITS).store_cached_body(&body);
        let paths =
            [path.clone(), path.with_file_name(format!("{}-{WITNESS_LEN}-9.cached", body.id))];
        fs::copy(&paths[0], &paths[1]).unwrap();
        let file = fs::File::options().write(true).open(&paths[damaged_index]).unwrap();
        file.write_all_at(&[255], 0).unwrap();
        let store = Store::open_as(root.path(), Role::Archive, LIMITS);
        store.core.lock().announcements.insert(body.id, body.announcement);
        if is_read {
            store.queue.suspend_body(body.id);
            store.assert_reports([Report::Unreadable(1)]);
        }
        wait_until(|| measure_bodies(&store.directory).unwrap().0 == 1);
        store.assert_serves(&body);
    }
}

/// An expected failure: without its marker and a roster, nothing tells an archive from a cache.
#[test]
#[should_panic(expected = "a full disk would evict a witness of the archive")]
fn archive_without_its_marker_and_roster_evicts_nothing_for_a_full_disk() {
    let root = tempfile::tempdir().unwrap();
    let store = Store::open_as(root.path(), Role::Archive, LIMITS);
    store.store_cached_body(&Body::build(1, OTHER_KEY));
    let directory = store.directory.clone();
    drop(store);
    let count_evictable_files = |role| list_evictable_files(&directory, role, None).len();
    assert_eq!(count_evictable_files(Role::Unknown), 0);
    fs::remove_file(directory.join("archive")).unwrap();
    assert_eq!(count_evictable_files(Role::Archive), 0);
    assert!(
        count_evictable_files(Role::Unknown) == 0,
        "a full disk would evict a witness of the archive"
    );
}
