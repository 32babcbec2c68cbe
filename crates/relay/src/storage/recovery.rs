//! Returns the stored witnesses to a commitment store that has lost their commitments.

use std::collections::BTreeSet;

use tracing::warn;
use witness_body_store::{BodyCache, DeletionReason};
use witness_commitment::{ChainId, CommitmentId, PublicKey};
use witness_protocol::{CommitmentKey, Record, StoreRecord, StoredState};

use super::{RecordQueue, RecordStore, SigningRecords};

/// The commitments of one commit, which takes about 3 KiB of memory for each.
const RESTORED_BATCH_LEN: usize = 8192;

/// Adds to `stored` the commitment of each own body above finality that has none. It comes from
/// the end of the body's file, or else from `signing_records`. Returns the records to persist.
/// Removes an own body whose commitment the store has rejected, so that it is never restored.
/// Only the file of an accepted publish proves a choice. Any other yields a candidate for catch-up.
///
/// A body's name has the hash of its commitment, and each chunk is verified whenever it is read.
pub(crate) fn restore_own_commitments(
    stored: &mut StoredState,
    cache: &BodyCache,
    chain_id: &ChainId,
    signing_records: &SigningRecords,
) -> Vec<Record> {
    cache.advance_finality(stored.store.finalized_height);
    let mut missing_ids = BTreeSet::from_iter(cache.list_pinned_ids());
    for announcement in stored.store.commitments.values() {
        missing_ids.remove(&announcement.commitment.compute_id());
    }
    let appended = (missing_ids.iter())
        .filter_map(|id| cache.open_body(*id).and_then(|body| body.read_announcement()).ok())
        .filter(|announcement| announcement.verify(chain_id).is_ok());
    let signed = (signing_records.values())
        .flat_map(|record| record.list_announcements(|it| missing_ids.contains(&it.compute_id())));
    let mut records = Vec::new();
    for announcement in Vec::from_iter(appended.chain(signed)) {
        let id = announcement.commitment.compute_id();
        let key = CommitmentKey::from(&announcement.commitment);
        if !missing_ids.remove(&id) {
            continue;
        }
        if stored.store.commitments.contains_key(&key) {
            warn!(height = id.height, "a published witness conflicts with the accepted one");
            cache.delete_body(id, DeletionReason::Conflicting);
        } else if !cache.is_published(id) {
            stored.store.candidates.push(announcement);
        } else if !stored.store.equivocations.contains_key(&key) {
            stored.apply_record(Record::Store(StoreRecord::Commitment(announcement)));
            records.push(Record::Store(StoreRecord::Commitment(announcement)));
        }
    }
    if !records.is_empty() {
        warn!(witness_count = records.len(), "restored the commitments of published witnesses");
        // A commitment is written before its body, so the store may also have lost other choices.
        stored.apply_record(Record::Store(StoreRecord::DataLost));
        records.push(Record::Store(StoreRecord::DataLost));
    }
    records
}

/// Adds to `stored` the commitment at the end of each file that has none, and writes those to
/// `record_store`. A file is written only for an accepted commitment, so of two that conflict, a pin has chosen
/// the newer one. The core verifies the signatures.
pub(super) fn restore_file_commitments(
    stored: &mut StoredState,
    cache: &BodyCache,
    record_store: &mut RecordStore,
) {
    let commitments = stored.store.commitments.values();
    let known_ids = BTreeSet::from_iter(commitments.map(|it| it.commitment.compute_id()));
    let mut restored = Vec::new();
    for announcement in cache.read_announcements(|id| !known_ids.contains(id)) {
        let key = CommitmentKey::from(&announcement.commitment);
        if !stored.store.commitments.contains_key(&key)
            && !stored.store.equivocations.contains_key(&key)
        {
            stored.apply_record(Record::Store(StoreRecord::Commitment(announcement)));
            restored.push(announcement);
        }
    }
    if !restored.is_empty() {
        warn!(witness_count = restored.len(), "restored commitments from the stored witnesses");
    }
    // A failure is harmless, because the next start restores the same ones.
    _ = restored.chunks(RESTORED_BATCH_LEN).try_for_each(|batch| {
        let queue = RecordQueue::default();
        batch.iter().for_each(|it| queue.queue_record(Record::Store(StoreRecord::Commitment(*it))));
        record_store.write_records(&queue.take_batch(true).records)
    });
}

/// Gives `cache` the source of each published body that has no file, so that its repair keeps it.
/// Returns the [`Record::Published`] that a rebuilt or converted store lacks for the files.
pub(super) fn reconcile_published_bodies(stored: &StoredState, cache: &BodyCache) -> Vec<Record> {
    let mut records = Vec::new();
    for commitment in stored.store.commitments.values().map(|it| it.commitment) {
        let id = commitment.compute_id();
        if stored.published_ids.contains(&id) {
            cache.expect_published_body(id);
        } else if cache.is_pinned(id) && !cache.is_replica(id) {
            records.push(Record::Published(commitment));
        }
    }
    records
}

/// Returns the commitments of `producers` above finality that have no own body file.
pub(super) fn list_missing_own_ids(
    stored: &StoredState,
    cache: &BodyCache,
    producers: &[PublicKey],
) -> Vec<CommitmentId> {
    (stored.store.commitments.values().map(|announcement| announcement.commitment))
        .filter(|it| {
            producers.contains(&it.producer) && Some(it.height) > stored.store.finalized_height
        })
        .map(|commitment| commitment.compute_id())
        .filter(|id| !cache.is_pinned(*id))
        .collect()
}
