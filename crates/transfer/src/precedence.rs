//! Which download keeps its memory or its slot when there is not enough for all.
//!
//! Within one signer, the oldest witness does. A signer whose witnesses arrive slowly keeps one
//! download, and its others give way to those of the next signer.

use witness_commitment::PublicKey;
use witness_link::Timing;
use witness_primitives::Timestamp;

use crate::lifecycle::{Class, Priority};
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    /// Live, and its signer's first transfer is within the deadline.
    Timely,
    /// Live, the first of its signer, and past the deadline.
    LateFirst,
    /// A client waits for it, and it is the first of its signer.
    DemandedFirst,
    /// Live, and behind a transfer of its signer that is past the deadline.
    LateBacklog,
    Other,
}

/// The lower value keeps its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Precedence {
    tier: Tier,
    class: Class,
    is_behind_own_signer: bool,
    order: Timestamp,
}

impl Precedence {
    /// Returns the precedence among `transfers` of a witness of `signer` with `priority`.
    pub fn compute(
        now: Timestamp,
        signer: &PublicKey,
        priority: Priority,
        transfers: &[Transfer],
        timing: &Timing,
    ) -> Self {
        let own = transfers.iter().filter(|it| it.is_in_progress() && it.has_signer(signer));
        let first = own.map(|it| &it.lifecycle).min_by_key(|it| it.get_priority());
        let is_behind_own_signer = first.is_some_and(|it| it.get_priority() < priority);
        let is_late =
            first.is_some_and(|it| it.is_live() && it.get_age_us(now) > timing.deadline_us);
        let (class, order) = priority;
        let tier = match (class.is_live(), is_behind_own_signer) {
            (true, _) if !is_late => Tier::Timely,
            (true, false) => Tier::LateFirst,
            (true, true) => Tier::LateBacklog,
            (false, false) if class == Class::Demanded => Tier::DemandedFirst,
            (false, _) => Tier::Other,
        };
        Self { tier, class, is_behind_own_signer, order }
    }

    /// Downloads that are not live do not displace their equals, which would only waste chunks.
    pub fn can_displace(self, other: Self) -> bool {
        self < other
            && (self.class.is_live() || (self.tier, self.class) < (other.tier, other.class))
    }

    /// Returns true if the witness is the one of its signer that a validator needs next.
    pub fn is_needed_first(self) -> bool {
        !self.is_behind_own_signer && self.class != Class::Background
    }
}
