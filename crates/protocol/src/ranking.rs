//! How far a peer is relied on for speed. Nothing here can penalize or disconnect it.

use crate::Timestamp;
use crate::limits::SECOND_US;

/// The first demotion lasts this long. Each one that follows closely doubles it.
const DEMOTION_US: u64 = SECOND_US / 2;
const DOUBLING_COUNT_MAX: u32 = 7;
const MISBEHAVIOR_DEMOTION_US: u64 = 30 * SECOND_US;
/// A demotion this long after the end of the previous one starts again at `DEMOTION_US`.
const MEMORY_US: u64 = 10 * SECOND_US;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ranking {
    demoted_until: Timestamp,
    doubling_count: u32,
}

impl Ranking {
    pub fn is_demoted(&self, now: Timestamp) -> bool {
        now < self.demoted_until
    }

    /// For behavior that slowness cannot explain.
    pub fn demote_for_misbehavior(&mut self, now: Timestamp) {
        self.demoted_until = self.demoted_until.max(now + MISBEHAVIOR_DEMOTION_US);
        self.doubling_count = DOUBLING_COUNT_MAX;
    }

    /// Returns false if the peer is already demoted.
    pub fn demote(&mut self, now: Timestamp) -> bool {
        if self.is_demoted(now) {
            return false;
        }
        if now > self.demoted_until + MEMORY_US {
            self.doubling_count = 0;
        }
        self.demoted_until = now + (DEMOTION_US << self.doubling_count);
        self.doubling_count = (self.doubling_count + 2).min(DOUBLING_COUNT_MAX);
        true
    }
}
