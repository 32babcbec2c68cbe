//! An inclusive range of heights.

use std::ops::RangeInclusive;

use crate::BlockId;

/// Never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Heights {
    pub first: u64,
    pub last: u64,
}

impl Heights {
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    pub fn new(first: u64, last: u64) -> Self {
        assert!(first <= last, "first height {first} is above last height {last}");
        Self { first, last }
    }

    pub fn from_height(height: u64) -> Self {
        Self::new(height, height)
    }

    /// Returns the heights that are final with the finality `upper`, and not with `lower`.
    pub fn between(lower: Option<u64>, upper: Option<u64>) -> Option<Self> {
        let last = upper.filter(|_| lower < upper)?;
        Some(Self::new(lower.map_or(0, |height| height + 1), last))
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }

    /// Returns the smallest range that contains both.
    pub fn join(self, other: Option<Self>) -> Self {
        let other = other.unwrap_or(self);
        Self::new(self.first.min(other.first), self.last.max(other.last))
    }

    /// Yields the part below `height` and the part from `height`, unless they are empty.
    pub fn split_at(self, height: u64) -> impl Iterator<Item = Self> {
        let below = height.checked_sub(1).and_then(|last| self.intersect(Self::new(0, last)));
        below.into_iter().chain(self.intersect(Self::new(height, u64::MAX)))
    }

    pub fn to_blocks(self) -> RangeInclusive<BlockId> {
        BlockId::build_first(self.first)..=BlockId::build_last(self.last)
    }
}
