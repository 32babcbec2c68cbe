//! A set of heights, stored as disjoint ranges.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

use crate::VersionedTurn;
use crate::heights::Heights;

/// Ranges in each set of heights that a peer can add to.
pub(crate) const HEIGHT_RANGES_MAX: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct HeightSet(RangeInclusiveSet<u64>);

impl From<Heights> for HeightSet {
    fn from(heights: Heights) -> Self {
        Self::from_iter([heights.first..=heights.last])
    }
}

/// Empty ranges are ignored.
impl FromIterator<RangeInclusive<u64>> for HeightSet {
    fn from_iter<T: IntoIterator<Item = RangeInclusive<u64>>>(ranges: T) -> Self {
        Self(ranges.into_iter().filter(|range| !range.is_empty()).collect())
    }
}

impl HeightSet {
    pub fn from_turns(turns: &[VersionedTurn]) -> Self {
        turns.iter().map(|turn| turn.first_height..=turn.last_height).collect()
    }

    /// Returns the heights up to `last_height`, or none without it.
    pub fn from_last_height(last_height: Option<u64>) -> Self {
        last_height.map(|last| 0..=last).into_iter().collect()
    }

    /// Returns the heights that at least `count_min` of `sets` contain. `count_min` must not be 0.
    pub fn find_shared(sets: impl Iterator<Item = Self>, count_min: usize) -> Self {
        let ranges = sets.flat_map(|set| set.0);
        // At one height, starts sort before ends.
        let mut bounds =
            Vec::from_iter(ranges.flat_map(|it| [(*it.start(), false), (*it.end(), true)]));
        bounds.sort_unstable();
        let (mut shared, mut count, mut first) = (Self::default(), 0, 0);
        for (height, is_end) in bounds {
            count += usize::from(!is_end);
            match is_end {
                false if count == count_min => first = height,
                true if count == count_min => shared.insert(Heights::new(first, height)),
                _ => {}
            }
            count -= usize::from(is_end);
        }
        shared
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, height: u64) -> bool {
        self.0.contains(&height)
    }

    pub fn overlaps(&self, heights: Heights) -> bool {
        self.0.overlaps(&(heights.first..=heights.last))
    }

    /// Returns the end of the range that contains `height`.
    pub fn find_range_end(&self, height: u64) -> Option<u64> {
        self.0.get(&height).map(|range| *range.end())
    }

    /// Iterates in ascending order.
    pub fn list_ranges(&self) -> impl DoubleEndedIterator<Item = Heights> {
        self.0.iter().map(|range| Heights::new(*range.start(), *range.end()))
    }

    pub fn to_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.0.iter().cloned().collect()
    }

    /// Returns the smallest range that contains the set.
    pub fn get_bounds(&self) -> Option<Heights> {
        Some(Heights::new(*self.0.first()?.start(), *self.0.last()?.end()))
    }

    pub fn insert(&mut self, heights: Heights) {
        self.0.insert(heights.first..=heights.last);
    }

    pub fn remove(&mut self, heights: Heights) {
        self.0.remove(heights.first..=heights.last);
    }

    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(other.0.iter()).cloned().collect()
    }

    pub fn difference(&self, other: &Self) -> Self {
        let mut result = self.clone();
        other.list_ranges().for_each(|heights| result.remove(heights));
        result
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.0.intersection(&other.0).collect()
    }

    pub fn intersect_range(&self, heights: Heights) -> Self {
        self.list_overlaps(heights).collect()
    }

    /// Iterates over the parts within `heights`, without visiting the other ranges.
    fn list_overlaps(&self, heights: Heights) -> impl Iterator<Item = RangeInclusive<u64>> {
        let ranges = self.0.overlapping(heights.first..=heights.last);
        ranges.map(move |it| heights.first.max(*it.start())..=heights.last.min(*it.end()))
    }

    /// Returns the lowest `count_max` ranges within `heights`.
    pub fn select_subset(&self, heights: Heights, count_max: usize) -> Self {
        self.list_overlaps(heights).take(count_max).collect()
    }

    /// Like [`Self::select_subset`], and adds one range that contains all further ones.
    pub fn select_superset(&self, heights: Heights, count_max: usize) -> Self {
        let mut ranges = self.list_overlaps(heights);
        let mut result: Self = ranges.by_ref().take(count_max).collect();
        if let Some((next, bounds)) = ranges.next().zip(self.get_bounds()) {
            result.insert(Heights::new(*next.start(), bounds.last.min(heights.last)));
        }
        result
    }

    /// Fills the smallest gaps until at most `count_max` ranges are left. No height is removed.
    pub fn merge_ranges(&mut self, count_max: usize) {
        let excess_count = self.count_ranges().saturating_sub(count_max);
        let Some(bounds) = self.get_bounds().filter(|_| excess_count > 0) else { return };
        let mut gaps: Vec<_> = self.0.gaps(&(bounds.first..=bounds.last)).collect();
        gaps.sort_by_key(|gap| gap.end() - gap.start());
        self.0.extend(gaps.into_iter().take(excess_count));
    }

    /// Inserts `heights`, and further heights if that is needed to stay within `HEIGHT_RANGES_MAX`.
    pub fn insert_bounded(&mut self, heights: &Self) {
        self.0.extend(heights.0.iter().cloned());
        self.merge_ranges(HEIGHT_RANGES_MAX);
    }
}
