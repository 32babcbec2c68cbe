//! Returns a producer's own witnesses to a commitment store that has lost their commitments.

use std::collections::BTreeSet;

use tracing::warn;
use witness_commitment::{Announcement, ChainId};
use witness_protocol::{Record, StoreRecord, StoredState};

use super::BodyCache;

/// Adds to `stored` the commitment of each own body above finality that has none. It comes from
/// the end of the body's file, or else from `signed`, the announcements of the signing records.
/// Returns the records to persist.
///
/// A body's name has the hash of its commitment, and each chunk is verified whenever it is read.
pub(crate) fn restore_own_commitments(
    stored: &mut StoredState,
    cache: &BodyCache,
    chain_id: &ChainId,
    signed: impl Iterator<Item = Announcement>,
) -> Vec<Record> {
    cache.advance_finality(stored.store.finalized_height);
    let mut missing_ids = BTreeSet::from_iter(cache.list_pinned_ids());
    for announcement in stored.store.commitments.values() {
        missing_ids.remove(&announcement.commitment.compute_id());
    }
    let appended = (missing_ids.clone().into_iter())
        .filter_map(|id| cache.open_body(id).and_then(|body| body.read_announcement()).ok())
        .filter(|announcement| announcement.verify(chain_id).is_ok());
    let mut candidates = appended.chain(signed);
    let mut records = Vec::new();
    while !missing_ids.is_empty()
        && let Some(announcement) = candidates.next()
    {
        let commitment = &announcement.commitment;
        // An accepted commitment is never replaced, not even by an own one.
        if missing_ids.remove(&commitment.compute_id())
            && !stored.store.commitments.contains_key(&commitment.into())
        {
            stored.apply_record(Record::Store(StoreRecord::Commitment(announcement)));
            records.push(Record::Store(StoreRecord::Commitment(announcement)));
        }
    }
    if !records.is_empty() {
        warn!(witness_count = records.len(), "restored the commitments of published witnesses");
    }
    records
}
