//! The limit on `witness_len` at each height, from the rosters and from the peers' reports.

use std::ops::Range;

use witness_primitives::MIB;

use super::{ReplacedLimit, Rosters, WitnessLimitMap};
use crate::limits::WITNESS_MIB_MAX;

impl ReplacedLimit {
    /// Returns the lowest limit that covers both.
    fn merge_limit(self, other: Self) -> Self {
        Self {
            witness_len_max: self.witness_len_max.max(other.witness_len_max),
            last_height: self.last_height.zip(other.last_height).map(|(a, b)| a.max(b)),
        }
    }
}

impl Rosters {
    /// Returns true if `limits` differ from the earlier report.
    pub(crate) fn set_reported_limits(&mut self, limits: WitnessLimitMap) -> bool {
        std::mem::replace(&mut self.reported_limits, limits) != self.reported_limits
    }

    /// Returns true if `limits` change a limit of this node.
    pub(crate) fn set_inferred_limits(&mut self, limits: WitnessLimitMap) -> bool {
        if limits == self.inferred_limits {
            return false;
        }
        let previous_limits = self.list_own_limits();
        self.inferred_limits = limits;
        self.list_own_limits() != previous_limits
    }

    /// Returns true if `witness_len_max` has raised the stored limit below the oldest roster.
    pub(crate) fn raise_expired_limit(&mut self, witness_len_max: u64) -> bool {
        let limit_mib = (witness_len_max / MIB).min(WITNESS_MIB_MAX);
        let is_raised = limit_mib * MIB > self.get_stored_limit(0)
            && Some(limit_mib) > self.stored.expired_witness_mib;
        if is_raised {
            self.stored.expired_witness_mib = Some(limit_mib);
        }
        is_raised
    }

    /// Lists the heights at which a roster that this node lacks may have applied: those below the
    /// oldest roster, and those of a roster whose next version is missing.
    pub fn list_uncertain_heights(&self) -> Vec<Range<u64>> {
        let rosters = &self.stored.rosters;
        let gaps = rosters.windows(2).filter(|pair| pair[1].version - pair[0].version > 1);
        (rosters.first().map(|oldest| 0..oldest.effective_height).into_iter())
            .chain(gaps.map(|pair| pair[0].effective_height..pair[1].effective_height))
            .filter(|heights| !heights.is_empty())
            .collect()
    }

    /// Ends the replaced limit above `height`. Returns false if there is none, or it has an end.
    pub(crate) fn end_replaced_limit(&mut self, height: u64) -> bool {
        let last_height = height.max(self.stored.next_height.saturating_sub(1));
        let limit = self.stored.replaced_limit.as_mut().filter(|it| it.last_height.is_none());
        limit.map(|it| it.last_height = Some(last_height)).is_some()
    }

    /// Returns true if `limit` differs from the earlier one.
    pub(crate) fn set_inferred_replaced_limit(&mut self, limit: Option<ReplacedLimit>) -> bool {
        std::mem::replace(&mut self.inferred_replaced_limit, limit) != limit
    }

    /// Returns true if `limit` has raised or extended the stored one.
    pub(crate) fn raise_replaced_limit(&mut self, limit: ReplacedLimit) -> bool {
        let merged = self.stored.replaced_limit.map_or(limit, |it| it.merge_limit(limit));
        self.stored.replaced_limit.replace(merged) != Some(merged)
    }

    pub fn get_stored_replaced_limit(&self) -> Option<ReplacedLimit> {
        self.stored.replaced_limit
    }

    /// Returns [`Self::get_stored_replaced_limit`], raised to what peers report.
    pub fn get_replaced_limit(&self) -> Option<ReplacedLimit> {
        let limits = self.stored.replaced_limit.into_iter().chain(self.inferred_replaced_limit);
        limits.reduce(ReplacedLimit::merge_limit)
    }

    /// Returns the limit on `witness_len` for a block at `height`.
    pub fn get_max_witness_len(&self, height: u64) -> u64 {
        let reported = self.reported_limits.range(..=height).next_back();
        reported.map_or_else(|| self.get_own_limit(height), |(_, limit)| *limit)
    }

    /// Returns the limit on the `witness_len` of others' blocks. A report never lowers it: a roster
    /// without an `effective_height` also covers the heights of witnesses that preceded it.
    pub fn get_max_received_len(&self, height: u64) -> u64 {
        let replaced_limit = (self.get_replaced_limit())
            .filter(|it| it.last_height.is_none_or(|last_height| height <= last_height))
            .map_or(0, |it| it.witness_len_max);
        self.get_max_witness_len(height).max(self.get_own_limit(height)).max(replaced_limit)
    }

    /// Returns the limits on the `witness_len` of others' blocks.
    pub fn list_received_limits(&self) -> WitnessLimitMap {
        let end_height = self.get_replaced_limit().and_then(|it| it.last_height?.checked_add(1));
        let heights = self.list_witness_limits().into_keys().chain(end_height);
        heights.map(|height| (height, self.get_max_received_len(height))).collect()
    }

    pub(super) fn get_own_limit(&self, height: u64) -> u64 {
        let uncertain = self.list_uncertain_heights().into_iter().find(|it| it.contains(&height));
        let inferred_limit = uncertain.and_then(|it| self.inferred_limits.get(&it.start).copied());
        self.get_stored_limit(height).max(inferred_limit.unwrap_or(0))
    }

    /// Below the oldest roster the limit is unknown. The highest one that may have applied counts,
    /// so that no witness is refused which the network has accepted.
    fn get_stored_limit(&self, height: u64) -> u64 {
        let convert_limit = |limit_mib: Option<u64>| {
            limit_mib.map_or(self.default_max_witness_bytes, |mib| mib.min(WITNESS_MIB_MAX) * MIB)
        };
        let roster = self.stored.get_roster_at(height);
        let limit = convert_limit(roster.and_then(|it| it.max_witness_mib));
        if roster.is_some_and(|it| it.effective_height <= height) {
            return limit;
        }
        limit.max(convert_limit(self.stored.expired_witness_mib)).max(convert_limit(None))
    }

    /// Returns the limits of this node's own rosters and configuration.
    pub fn list_stored_limits(&self) -> WitnessLimitMap {
        let heights = self.list_own_limits().into_keys();
        heights.map(|height| (height, self.get_stored_limit(height))).collect()
    }

    /// Returns [`Self::list_stored_limits`], raised to the limits of rosters that this node has missed.
    pub fn list_own_limits(&self) -> WitnessLimitMap {
        let heights = self.iter_rosters().map(|roster| roster.effective_height).chain([0]);
        heights.map(|height| (height, self.get_own_limit(height))).collect()
    }

    /// Returns the limits that apply.
    pub fn list_witness_limits(&self) -> WitnessLimitMap {
        let heights =
            self.list_own_limits().into_keys().chain(self.reported_limits.keys().copied());
        heights.map(|height| (height, self.get_max_witness_len(height))).collect()
    }
}
