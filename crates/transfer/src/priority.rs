//! The one key by which witnesses compete for the link, for slots and for memory.
//!
//! On the link, a transfer has the priority of its [`crate::lifecycle::Lifecycle`], so the oldest live
//! witness goes first. In memory, the same key also ranks the complete bodies, and a signer whose
//! witnesses arrive slowly keeps one download: its others give way to those of the next signer.

use witness_commitment::PublicKey;
use witness_link::Timing;
use witness_primitives::Timestamp;

use crate::transfer::Transfer;

/// A limit on concurrent transfers admits this many small witnesses.
const WEIGHT_MAX: u32 = 64;
/// The chunks of a small witness. `WEIGHT_MAX` of them fill a long path as one large witness does.
const CHUNKS_PER_WEIGHT: u32 = 4;

/// Returns true if one more witness may join those with `chunk_counts`, under a limit of
/// `large_count_max` large witnesses or correspondingly more small ones.
pub(crate) fn is_below_limit(
    chunk_counts: impl Iterator<Item = u32>,
    large_count_max: u32,
) -> bool {
    let get_weight =
        |count: u32| count.div_ceil(CHUNKS_PER_WEIGHT).min(WEIGHT_MAX / large_count_max);
    chunk_counts.map(get_weight).sum::<u32>() < WEIGHT_MAX
}

/// In descending order of priority. A transfer is `Current`, `Unconfirmed`, `Demanded` or
/// `Background`; only memory has the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// Live, and expected by the headers.
    Current,
    /// Live, but the headers say nothing about it, or it was published again.
    Unconfirmed,
    /// Live, the first of its signer, and past the deadline.
    Late,
    /// A client of this node waits for it.
    Demanded,
    /// Live, and behind a `Late` witness of its signer.
    Backlog,
    /// Demanded, and behind another witness of its signer.
    Queued,
    /// Complete, and being read or still requested by peers as a live witness.
    InUse,
    /// The only local copy of a body that the validator has not read.
    Unread,
    /// Missed, or fetched for a peer.
    Background,
    Unneeded,
}

impl Class {
    pub fn is_live(self) -> bool {
        matches!(self, Self::Current | Self::Unconfirmed | Self::Late | Self::Backlog)
    }
}

/// The lower value goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority {
    pub class: Class,
    pub order: u64,
}

impl Priority {
    /// Returns the priority of a body that has no transfer in progress: the most recently used first.
    pub fn from_use_time(class: Class, used_at: Timestamp) -> Self {
        Self { class, order: u64::MAX - used_at }
    }

    /// Returns the priority in memory of a transfer of `signer`, among `transfers`.
    pub fn apply_signer_share(
        self,
        now: Timestamp,
        signer: &PublicKey,
        transfers: &[Transfer],
        timing: &Timing,
    ) -> Self {
        let own = transfers.iter().filter(|it| it.is_in_progress() && it.has_signer(signer));
        let first = own.map(|it| &it.lifecycle).min_by_key(|it| it.get_priority());
        let is_behind = first.is_some_and(|it| it.get_priority() < self);
        let is_late =
            first.is_some_and(|it| it.is_live() && it.get_age_us(now) > timing.deadline_us);
        self.demote(is_behind, is_late, timing)
    }

    fn demote(self, is_behind: bool, is_late: bool, timing: &Timing) -> Self {
        match (self.class.is_live(), is_behind, is_late) {
            (true, false, true) => Self { class: Class::Late, ..self },
            (true, true, true) => Self { class: Class::Backlog, ..self },
            // The first witness of another signer is at most one deadline younger.
            (true, true, false) => Self { order: self.order + timing.deadline_us, ..self },
            (false, true, _) if self.class == Class::Demanded => {
                Self { class: Class::Queued, ..self }
            }
            _ => self,
        }
    }

    /// Downloads that are not live do not displace their equals, which would only waste chunks.
    pub fn can_displace(self, other: Self) -> bool {
        if self.class.is_live() { self < other } else { self.class < other.class }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_priority(class: Class, order: u64, is_behind: bool, is_late: bool) -> Priority {
        Priority { class, order }.demote(is_behind, is_late, &Timing::new(1_500_000, 1000))
    }

    #[test]
    fn backlog_of_a_signer_gives_way_to_the_next_signer_and_to_a_read() {
        let descending = [
            build_priority(Class::Current, 9_000_000, false, false),
            build_priority(Class::Current, 8_000_000, true, false),
            build_priority(Class::Current, 1, false, true),
            build_priority(Class::Demanded, 5, false, false),
            build_priority(Class::Current, 2, true, true),
            build_priority(Class::Demanded, 4, true, false),
            build_priority(Class::Background, 3, false, false),
        ];
        for pair in descending.windows(2) {
            assert!(pair[0].can_displace(pair[1]) && !pair[1].can_displace(pair[0]), "{pair:?}");
        }
    }

    #[test]
    fn only_live_downloads_displace_their_equals() {
        for class in [Class::Current, Class::Demanded, Class::Background] {
            let [first, second] = [1, 2].map(|order| Priority { class, order });
            assert_eq!(first.can_displace(second), class.is_live());
        }
    }
}
