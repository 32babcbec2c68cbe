//! The records on their way from the driver to the store's thread, and their keys in the database.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use witness_commitment::{Commitment, Hash};
use witness_protocol::limits::DEFERRED_RECORD_DELAY_US;
use witness_protocol::{
    CommitmentKey, Evidence, PendingUpdate, Record, StoreRecord, TombstoneBatch,
};

pub(super) const UNTRACKED_KEY: &str = "untracked_height";
pub(super) const CATCH_UP_KEY: &str = "caught_up";
pub(super) const ROSTER_KEY: &str = "roster";
/// Rows are loaded in the order of their keys, so `FINALIZED_KEY` overrides this one.
pub(super) const VIEW_KEY: &str = "chain";
const FINALIZED_KEY: &str = "finalized";

/// Receives the result of the next commit.
pub(crate) type SyncRequest = oneshot::Sender<Result<(), String>>;

/// The latest record of each key, or `None` to remove it.
pub(super) type Records = BTreeMap<String, Option<Record>>;

/// The records that the store's thread has not yet taken.
#[derive(Default)]
pub(crate) struct RecordQueue {
    state: Mutex<Batch>,
    changed: Condvar,
    last_error: Mutex<Option<String>>,
    durable_evidence_id: AtomicU64,
}

#[derive(Default)]
pub(super) struct Batch {
    pub records: Records,
    /// When the earliest of `records` is due.
    commit_at: Option<Instant>,
    pub sync_requests: Vec<SyncRequest>,
    pub is_closed: bool,
    /// See [`RecordQueue::queue_atomically`].
    is_incomplete: bool,
}

impl RecordQueue {
    /// `durable_evidence_id` is the greatest evidence ID in the store, or 0.
    pub(crate) fn new(durable_evidence_id: u64) -> Self {
        Self { durable_evidence_id: durable_evidence_id.into(), ..Self::default() }
    }

    /// Returns the greatest evidence ID that has been on disk. A crash could reassign a greater one.
    pub(crate) fn get_durable_evidence_id(&self) -> u64 {
        self.durable_evidence_id.load(Ordering::Acquire)
    }

    pub(super) fn mark_durable(&self, record: &Record) {
        if let Record::Store(StoreRecord::Evidence(evidence)) = record {
            self.durable_evidence_id.fetch_max(evidence.id, Ordering::AcqRel);
        }
    }

    /// Queues a [`Record::Published`], which replaces a [`Record::EarlierEpoch`].
    pub(crate) fn queue_published_record(&self, commitment: Commitment) {
        self.queue_record(Record::Published(commitment));
        self.state.lock().records.insert(format_earlier_key(&commitment), None);
    }

    /// A deferred record starts no commit, whose fsync would delay that of a commitment.
    pub(crate) fn queue_record(&self, record: Record) {
        let delay_us = if record.is_deferred() { DEFERRED_RECORD_DELAY_US } else { 0 };
        let commit_at = Instant::now() + Duration::from_micros(delay_us);
        let keys = match &record {
            Record::Rosters(_) => vec![ROSTER_KEY.to_owned()],
            Record::Bans(_) => vec!["bans".to_owned()],
            Record::EarlierEpoch { commitment, .. } => vec![format_earlier_key(commitment)],
            Record::Published(commitment) => vec![format_key("published", commitment.into())],
            Record::PendingUpdate(PendingUpdate { id, .. })
            | Record::StagedHeaders { id, .. }
            | Record::RemovePendingUpdate(id) => {
                vec![format_update_key(*id)]
            }
            Record::Store(record) => match record {
                StoreRecord::Commitment(announcement) => {
                    vec![format_key("commitment", (&announcement.commitment).into())]
                }
                StoreRecord::Equivocation(proof) | StoreRecord::LateEquivocation(proof) => {
                    vec![format_key("equivocation", proof.into())]
                }
                &StoreRecord::Prune(key) => {
                    vec![
                        format_key("commitment", key),
                        format_key("equivocation", key),
                        format_key("pin", key),
                        format_key("published", key),
                        format_key("earlier", key),
                    ]
                }
                &StoreRecord::Pin { key, .. } => vec![format_key("pin", key)],
                StoreRecord::View(_) => vec![VIEW_KEY.to_owned()],
                StoreRecord::Header(header) => {
                    vec![format_header_key(header.height, header.block_hash)]
                }
                StoreRecord::RemoveHeader(block) => {
                    vec![format_header_key(block.height, block.block_hash)]
                }
                StoreRecord::Finalized(_) => vec![FINALIZED_KEY.to_owned()],
                StoreRecord::Evidence(Evidence { id, .. }) | StoreRecord::RemoveEvidence(id) => {
                    vec![format!("evidence/{id:020}")]
                }
                StoreRecord::Tombstones(TombstoneBatch { sequence, .. })
                | StoreRecord::RemoveTombstones(sequence) => {
                    vec![format!("tombstones/{sequence:020}")]
                }
                StoreRecord::LastEvidenceId(_) => vec!["last_evidence_id".to_owned()],
                StoreRecord::UnscheduledHeights(_) => vec!["unscheduled_heights".to_owned()],
                StoreRecord::UnrecoveredHeights(_) => vec!["unrecovered_heights".to_owned()],
                StoreRecord::CaughtUp
                | StoreRecord::CaughtUpFromEmpty
                | StoreRecord::DataLost
                | StoreRecord::Recovering(_) => {
                    vec![CATCH_UP_KEY.to_owned()]
                }
                StoreRecord::SurveyedHeights(_) => vec!["surveyed_heights".to_owned()],
                StoreRecord::MissedHeights(_) => vec!["missed_heights".to_owned()],
                StoreRecord::FinalTurn { epoch, turn }
                | StoreRecord::RemoveFinalTurn { epoch, turn } => {
                    vec![format!("final_turn/{:020}/{epoch}/{}", turn.first_height, turn.version)]
                }
                StoreRecord::UntrackedHeight(_) => vec![UNTRACKED_KEY.to_owned()],
                StoreRecord::Expired { producer, .. } => vec![format!("expired/{producer}")],
            },
        };
        let is_removal = matches!(
            record,
            Record::RemovePendingUpdate(_)
                | Record::Store(
                    StoreRecord::Prune(_)
                        | StoreRecord::RemoveHeader(_)
                        | StoreRecord::RemoveEvidence(_)
                        | StoreRecord::RemoveTombstones(_)
                        | StoreRecord::RemoveFinalTurn { .. }
                )
        );
        // One commit has both rows, so that no crash combines the view with an earlier finality.
        let replaced_row = matches!(record, Record::Store(StoreRecord::View(_)))
            .then(|| (FINALIZED_KEY.to_owned(), None));
        let value = (!is_removal).then_some(record);
        let rows = keys.into_iter().map(|key| (key, value.clone()));
        let mut state = self.state.lock();
        merge_records(&mut state.records, rows.chain(replaced_row));
        if state.commit_at.is_none_or(|at| commit_at < at) {
            state.commit_at = Some(commit_at);
            self.changed.notify_one();
        }
    }

    /// Puts all records that `queue_records` queues into one commit. Only the driver calls it.
    pub(crate) fn queue_atomically(&self, queue_records: impl FnOnce()) {
        self.state.lock().is_incomplete = true;
        queue_records();
        self.update_state(|state| state.is_incomplete = false);
    }

    /// Answers `request` when every record queued so far is on disk, or has failed to get there.
    pub(crate) fn request_sync(&self, request: SyncRequest) {
        self.update_state(|state| state.sync_requests.push(request));
    }

    /// Makes the store's thread commit what is queued and return.
    pub(crate) fn close(&self) {
        self.update_state(|state| state.is_closed = true);
    }

    /// Returns why the latest commit failed, if it did.
    pub(crate) fn get_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    pub(super) fn replace_error(&self, error: Option<String>) -> Option<String> {
        std::mem::replace(&mut self.last_error.lock(), error)
    }

    fn update_state(&self, update: impl FnOnce(&mut Batch)) {
        update(&mut self.state.lock());
        self.changed.notify_one();
    }

    /// Waits for a record that is due, a request or the close, unless `is_retry`.
    pub(super) fn take_batch(&self, is_retry: bool) -> Batch {
        let mut state = self.state.lock();
        while !is_retry && state.sync_requests.is_empty() && !state.is_closed {
            match state.commit_at {
                Some(at) if at <= Instant::now() => break,
                Some(at) => _ = self.changed.wait_until(&mut state, at),
                None => self.changed.wait(&mut state),
            }
        }
        self.changed.wait_while(&mut state, |state| state.is_incomplete && !state.is_closed);
        std::mem::take(&mut state)
    }
}

fn format_key(kind: &str, CommitmentKey { height, block_hash, producer }: CommitmentKey) -> String {
    format!("{kind}/{height:020}/{block_hash}/{producer}")
}

pub(super) fn format_update_key(id: u64) -> String {
    format!("pending_update/{id:020}")
}

pub(super) fn format_header_key(height: u64, block_hash: Hash) -> String {
    format!("header/{height:020}/{block_hash}")
}

pub(super) fn format_earlier_key(commitment: &Commitment) -> String {
    format_key("earlier", commitment.into())
}

/// An evidence item is written once, so its removal cancels a write that has not happened. Peers could
/// otherwise make `records` grow for as long as the disk is full.
pub(super) fn merge_records(
    records: &mut Records,
    newer: impl IntoIterator<Item = (String, Option<Record>)>,
) {
    for (key, record) in newer {
        if record.is_none()
            && matches!(records.get(&key), Some(Some(Record::Store(StoreRecord::Evidence(_)))))
        {
            records.remove(&key);
        } else {
            records.insert(key, record);
        }
    }
}

#[cfg(test)]
mod tests {
    use witness_commitment::PublicKey;
    use witness_protocol::Offense;

    use super::*;

    #[test]
    fn removal_cancels_only_evidence_that_is_not_written() {
        let queue = RecordQueue::default();
        let offense = Offense::MalformedFrame { reason: String::new() };
        let (chain_id, offender) = ("test".parse().unwrap(), PublicKey([1; 32]));
        let evidence = Evidence { id: 2, chain_id, offender, is_proof: false, offense };
        queue.queue_record(Record::Store(StoreRecord::Evidence(evidence)));
        [1, 2]
            .into_iter()
            .for_each(|id| queue.queue_record(Record::Store(StoreRecord::RemoveEvidence(id))));
        let expected = Records::from([(format!("evidence/{:020}", 1), None)]);
        assert_eq!(queue.take_batch(false).records, expected);
    }

    #[test]
    fn no_batch_has_a_part_of_the_records_that_are_queued_atomically() {
        let queue = RecordQueue::default();
        let batch = std::thread::scope(|scope| {
            let batch = scope.spawn(|| queue.take_batch(false));
            queue.queue_atomically(|| {
                for id in 0..20 {
                    queue.queue_record(Record::Store(StoreRecord::RemoveEvidence(id)));
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
            batch.join().unwrap()
        });
        assert_eq!(batch.records.len(), 20);
    }

    #[test]
    fn header_waits_for_the_commit_of_another_record() {
        let queue = RecordQueue::default();
        let (block_hash, producer) =
            (witness_commitment::Hash([1; 32]), witness_commitment::PublicKey([2; 32]));
        let header = witness_protocol::Header { height: 1, block_hash, producer };
        let queued_at = Instant::now();
        queue.queue_record(Record::Store(StoreRecord::Header(header.into())));
        let delay = queue.state.lock().commit_at.unwrap() - queued_at;
        assert!(delay >= Duration::from_micros(DEFERRED_RECORD_DELAY_US));
        queue.queue_record(Record::Store(StoreRecord::Finalized(0)));
        assert!(queue.state.lock().commit_at.unwrap() <= Instant::now());
        assert_eq!(queue.take_batch(false).records.len(), 2);
    }
}
