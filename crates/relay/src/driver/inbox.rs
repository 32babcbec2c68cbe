//! How much a connection may read before the core has charged it, and the order of its reads.

use std::collections::VecDeque;

use witness_transport::READ_CALL_BYTES_MAX;

use super::jobs::Batch;

/// The first read after a pause. It doubles with each read, so a capped peer overshoots by little.
const READ_BYTES_AFTER_PAUSE: usize = 16 << 10;
/// An I/O thread reads this much in one job, which takes half a millisecond.
const JOB_BYTES_MAX: usize = 3 * READ_CALL_BYTES_MAX;
/// One is read and decrypted while the others are hashed.
const OPEN_READS_MAX: usize = 3;

pub(super) struct Inbox {
    /// What any peer may have read but not charged.
    base_len: usize,
    /// What this peer may have beyond that: the core's `get_read_ahead_bytes`.
    read_ahead_len: usize,
    /// The reads that the core has not seen, oldest first: each one's limit, and its result.
    open_reads: VecDeque<(usize, Option<Batch>)>,
    /// The index of the first of `open_reads`.
    first_index: u64,
}

impl Default for Inbox {
    fn default() -> Self {
        let open_reads = VecDeque::new();
        Self { base_len: READ_BYTES_AFTER_PAUSE, read_ahead_len: 0, open_reads, first_index: 0 }
    }
}

impl Inbox {
    pub(super) fn record_pause(&mut self) {
        (self.base_len, self.read_ahead_len) = (READ_BYTES_AFTER_PAUSE, 0);
    }

    pub(super) fn set_read_ahead(&mut self, len: usize) {
        self.read_ahead_len = len;
    }

    /// Only a peer whose chunks have been useful gets them hashed before their credit is checked.
    pub(super) fn should_hash(&self) -> bool {
        self.read_ahead_len > 0
    }

    /// Returns the limit of the next read, or `None` if it must wait for the open ones.
    pub(super) fn get_read_limit(&self, is_offloaded: bool) -> Option<usize> {
        let open_len = self.open_reads.iter().map(|(len, _)| len).sum();
        let len = (self.base_len + self.read_ahead_len).saturating_sub(open_len);
        (len >= self.base_len && self.open_reads.len() < OPEN_READS_MAX)
            .then_some(if is_offloaded { len.min(JOB_BYTES_MAX) } else { self.base_len })
    }

    /// Returns the index for [`Self::finish_read`].
    pub(super) fn open_read(&mut self, len_max: usize) -> u64 {
        self.open_reads.push_back((len_max, None));
        self.first_index + self.open_reads.len() as u64 - 1
    }

    pub(super) fn finish_read(&mut self, read_index: u64, batch: Batch) {
        self.open_reads[(read_index - self.first_index) as usize].1 = Some(batch);
    }

    /// Returns the bytes of the finished reads that wait for an earlier one.
    pub(super) fn count_waiting_bytes(&self) -> usize {
        self.open_reads.iter().flat_map(|(_, batch)| batch).map(|batch| batch.read_len).sum()
    }

    /// Returns the result of the oldest open read, if that has finished.
    pub(super) fn pop_batch(&mut self) -> Option<Batch> {
        let batch = self.open_reads.front_mut()?.1.take()?;
        self.open_reads.pop_front();
        self.first_index += 1;
        self.base_len = READ_CALL_BYTES_MAX.min(2 * self.base_len);
        Some(batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opens as many offloaded reads as `inbox` allows, and returns their indexes and limits.
    fn open_all_reads(inbox: &mut Inbox) -> Vec<(u64, usize)> {
        let open_read = || inbox.get_read_limit(true).map(|len| (inbox.open_read(len), len));
        std::iter::from_fn(open_read).collect()
    }

    fn finish_read(inbox: &mut Inbox, index: u64) -> Vec<usize> {
        inbox.finish_read(
            index,
            Batch { read_len: 100, discarded_len: index as usize, ..Batch::default() },
        );
        std::iter::from_fn(|| inbox.pop_batch()).map(|batch| batch.discarded_len).collect()
    }

    #[test]
    fn returns_batches_in_the_order_of_their_reads() {
        let mut inbox = Inbox::default();
        inbox.set_read_ahead(usize::MAX / 2);
        assert_eq!(open_all_reads(&mut inbox), [0, 1, 2].map(|index| (index, JOB_BYTES_MAX)));
        assert!(finish_read(&mut inbox, 1).is_empty());
        assert_eq!(finish_read(&mut inbox, 0), [0, 1]);
        assert_eq!(open_all_reads(&mut inbox).len(), 2);
        assert!(finish_read(&mut inbox, 4).is_empty());
        assert_eq!(inbox.count_waiting_bytes(), 100);
        assert_eq!(finish_read(&mut inbox, 2), [2]);
        assert_eq!(finish_read(&mut inbox, 3), [3, 4]);
    }

    #[test]
    fn peer_without_read_ahead_has_one_growing_read_that_is_not_hashed() {
        let mut inbox = Inbox::default();
        inbox.set_read_ahead(1 << 20);
        inbox.record_pause();
        for (index, expected_kib) in (0..).zip([16, 32, 64, 128, 256, 320, 320]) {
            assert_eq!(open_all_reads(&mut inbox), [(index, expected_kib << 10)]);
            assert!(!inbox.should_hash());
            finish_read(&mut inbox, index);
        }
    }

    #[test]
    fn open_reads_stay_within_the_read_ahead() {
        let mut inbox = Inbox::default();
        inbox.set_read_ahead(1 << 20);
        let open_len: usize = open_all_reads(&mut inbox).iter().map(|(_, len)| len).sum();
        assert_eq!(open_len, (1 << 20) + READ_BYTES_AFTER_PAUSE);
    }
}
