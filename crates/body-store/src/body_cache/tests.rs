use std::sync::atomic::{AtomicU64, Ordering};

use witness_commitment::{Hash, PublicKey, Signature, split_witness};

use super::*;
use crate::body_index::BLOCK_BYTES;

fn open_cache(directory: &Path) -> BodyCache {
    let cache = BodyCache::open(directory, CacheLimits::default(), Role::Cache).unwrap();
    BodyCache { configured_capacity_bytes: Some(2 * BLOCK_BYTES), ..cache }
}

fn build_body(height: u64) -> (Commitment, Vec<VerifiedChunk>) {
    let (witness_root, chunks) = split_witness(vec![1; 100].into());
    let (block_hash, producer) = (Hash([0; 32]), PublicKey([0; 32]));
    (Commitment { height, block_hash, witness_len: 100, witness_root, producer }, chunks)
}

/// Stores a body of one disk block, and returns the heights that this evicted.
fn store_body(cache: &BodyCache, height: u64, is_own: bool) -> Vec<u64> {
    let (commitment, chunks) = build_body(height);
    let announcement = Announcement { commitment, signature: Signature([0; 64]) };
    let mut evicted = Vec::new();
    let record_eviction = |id: CommitmentId| evicted.push(id.height);
    cache
        .store_body(
            &commitment,
            &chunks,
            Some(&announcement),
            is_own,
            BodySource::Publish,
            record_eviction,
        )
        .unwrap();
    evicted
}

#[test]
fn evicts_in_order_of_storing_also_after_reopening() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(directory.path());
    assert!(store_body(&cache, 9, false).is_empty());
    assert!(store_body(&cache, 1, false).is_empty());
    fs::write(directory.path().join("interrupted.partial"), "x").unwrap();
    let cache = open_cache(directory.path());
    assert_eq!(store_body(&cache, 2, false), [9]);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
}

#[test]
fn keeps_own_bodies_beyond_the_cap_until_they_are_final() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(directory.path());
    for height in [1, 2, 3, 3] {
        assert!(store_body(&cache, height, true).is_empty());
    }
    cache.advance_finality(Some(2));
    assert_eq!(store_body(&cache, 4, false), [1, 2]);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
}

#[test]
fn never_evicts_an_own_body_however_many_are_not_final() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(directory.path());
    for height in 1..=40_000 {
        let id = build_body(height).0.compute_id();
        cache.insert_entry(Entry {
            sequence: height,
            id,
            witness_len: 60 << 20,
            is_own: true,
            source: None,
        });
    }
    assert!(store_body(&cache, 40_001, true).is_empty());
    assert_eq!(cache.list_pinned_ids().len(), 40_001);
    assert!(cache.check_unfinalized_space().is_some());
}

#[test]
fn prefers_an_own_copy_to_a_newer_cached_one_after_a_crash() {
    let directory = tempfile::tempdir().unwrap();
    let (cache, id) = (open_cache(directory.path()), build_body(1).0.compute_id());
    store_body(&cache, 1, true);
    let own = cache.index.lock().get_entry(id).unwrap();
    fs::write(cache.get_path(&Entry { sequence: 7, is_own: false, ..own }), "").unwrap();
    assert!(open_cache(directory.path()).is_pinned(id));
    assert!(cache.get_path(&own).exists());
}

#[test]
fn repair_of_a_missing_file_keeps_its_published_mark() {
    let directory = tempfile::tempdir().unwrap();
    let (cache, (commitment, chunks)) = (open_cache(directory.path()), build_body(1));
    store_body(&cache, 1, true);
    fs::remove_dir_all(&directory).unwrap();
    cache.restore_directory().unwrap();
    assert_eq!(cache.remove_missing_entries(&[commitment.compute_id()]), [commitment.compute_id()]);
    let announcement = Announcement { commitment, signature: Signature([0; 64]) };
    cache
        .store_body(&commitment, &chunks, Some(&announcement), true, BodySource::Peers, drop)
        .unwrap();
    assert!(cache.is_published(commitment.compute_id()));
}

#[test]
fn evicts_small_bodies_by_count_gradually_and_counts_no_pinned_one() {
    let directory = tempfile::tempdir().unwrap();
    let cache =
        BodyCache { configured_capacity_bytes: Some(u64::MAX), ..open_cache(directory.path()) };
    (1..=6).for_each(|height| assert!(store_body(&cache, height, height == 1).is_empty()));
    let cache = BodyCache { body_count_limit: 3, ..cache };
    assert_eq!(store_body(&cache, 7, false), [2, 3]);
    assert_eq!(store_body(&cache, 8, false), [4, 5]);
    assert_eq!(store_body(&cache, 9, false), [6]);
}

#[test]
fn evicts_one_body_per_write_if_removed_files_are_freed_late() {
    const TOTAL_BLOCK_COUNT: u64 = 100;
    let directory = tempfile::tempdir().unwrap();
    let allocated_count = Arc::new(AtomicU64::new(0));
    let probed_count = allocated_count.clone();
    let cache = BodyCache {
        configured_capacity_bytes: Some(u64::MAX),
        measure_space: Box::new(move |_| {
            let free_count = TOTAL_BLOCK_COUNT - probed_count.load(Ordering::Relaxed);
            Some(DiskSpace {
                available_bytes: free_count * BLOCK_BYTES,
                free_bytes: free_count * BLOCK_BYTES,
                headroom_bytes: 10 * BLOCK_BYTES,
            })
        }),
        ..open_cache(directory.path())
    };
    // The headroom is a tenth, so 90 bodies fit. Removals take effect after every fourth write.
    for height in 1..=120 {
        let expected = Vec::from_iter((height > 90).then(|| height - 90));
        assert_eq!(store_body(&cache, height, false), expected);
        allocated_count.fetch_add(1, Ordering::Relaxed);
        if height % 4 == 0 {
            allocated_count.store(cache.get_used_bytes() / BLOCK_BYTES, Ordering::Relaxed);
        }
    }
}

#[test]
fn assumes_room_on_a_file_system_that_reports_no_size() {
    // Like some FUSE and network file systems, procfs reports 0 blocks.
    assert!(measure_space("/proc".as_ref()).is_none());
    let directory = tempfile::tempdir().unwrap();
    let cache = BodyCache { measure_space: Box::new(|_| None), ..open_cache(directory.path()) };
    let commitment = Commitment { witness_len: 60 << 20, ..build_body(3).0 };
    assert!(cache.reserve_space(&commitment, drop).is_ok());
    (1..=2).for_each(|height| assert!(store_body(&cache, height, false).is_empty()));
}

#[test]
fn reserve_has_the_size_of_the_largest_own_body_or_of_the_pinned_ones() {
    let directory = tempfile::tempdir().unwrap();
    let cache = BodyCache::open(directory.path(), CacheLimits::default(), Role::Cache).unwrap();
    let update_reserve = || {
        cache.update_reserve();
        cache.reserve.lock().get_len() >> 20
    };
    assert_eq!(update_reserve(), 0);
    let witness_len = 1_000_000;
    let commitments = [1, 2, 3, 4].map(|it| Commitment { witness_len, ..build_body(it).0 });
    let reservations = commitments.map(|it| cache.reserve_space(&it, drop).unwrap());
    assert_eq!(update_reserve(), 4);
    drop(reservations);
    assert_eq!(update_reserve(), 1);
    for id in commitments.iter().map(Commitment::compute_id) {
        let sequence = id.height;
        cache.insert_entry(Entry { sequence, id, witness_len, is_own: true, source: None });
    }
    // One update may end after its first step.
    update_reserve();
    assert_eq!(update_reserve(), 4);
    cache.advance_finality(Some(2));
    assert_eq!(update_reserve(), 1);
}

#[test]
fn unknown_role_admits_no_body_beyond_the_count_limit() {
    let directory = tempfile::tempdir().unwrap();
    let cache = BodyCache::open(directory.path(), CacheLimits::default(), Role::Unknown).unwrap();
    let cache = BodyCache { body_count_limit: 2, ..cache };
    let results = [1, 2, 3].map(build_body).map(|(commitment, chunks)| {
        cache.store_body(&commitment, &chunks, None, false, BodySource::Peers, drop).is_ok()
    });
    assert_eq!(results, [true, true, false]);
}
