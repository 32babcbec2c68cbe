//! The bodies that should be on disk and may not be, each with the time of the next attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use witness_commitment::CommitmentId;

/// The delay between a body's attempts doubles within these bounds.
pub(crate) const RETRY_DELAY_MIN: Duration = Duration::from_secs(1);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct RepairQueue {
    order: BTreeSet<(Instant, CommitmentId)>,
    /// The due time of each body, and the delay before it.
    attempts: BTreeMap<CommitmentId, (Instant, Duration)>,
    paused_until: Option<Instant>,
}

impl RepairQueue {
    /// Schedules an attempt after `delay`, unless an earlier one is scheduled.
    pub fn schedule_attempt(&mut self, id: CommitmentId, delay: Duration) {
        let attempt = (Instant::now() + delay, delay);
        let scheduled = self.attempts.entry(id).or_insert(attempt);
        self.order.remove(&(scheduled.0, id));
        *scheduled = attempt.min(*scheduled);
        self.order.insert((scheduled.0, id));
    }

    pub fn schedule_retry(&mut self, id: CommitmentId, previous_delay: Duration) {
        self.schedule_attempt(id, (2 * previous_delay).clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX));
    }

    /// Delays all attempts, which limits the rate of downloads.
    pub fn pause_attempts(&mut self, duration: Duration) {
        self.paused_until = Some(Instant::now() + duration);
    }

    /// Returns the bodies in ascending order of height.
    pub fn list_ids(&self) -> impl ExactSizeIterator<Item = &CommitmentId> {
        self.attempts.keys()
    }

    pub fn has_attempt(&self, id: CommitmentId) -> bool {
        self.attempts.contains_key(&id)
    }

    pub fn cancel_attempt(&mut self, id: CommitmentId) {
        if let Some((due_at, _)) = self.attempts.remove(&id) {
            self.order.remove(&(due_at, id));
        }
    }

    pub fn get_due_time(&self) -> Option<Instant> {
        self.paused_until.max(Some(self.order.first()?.0))
    }

    /// Returns a body whose attempt is due, and the delay that preceded it.
    pub fn pop_due(&mut self, now: Instant) -> Option<(CommitmentId, Duration)> {
        self.get_due_time().filter(|due_at| *due_at <= now)?;
        let (_, id) = self.order.pop_first()?;
        Some((id, self.attempts.remove(&id)?.1))
    }
}
