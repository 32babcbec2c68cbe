//! What one peer has told this node's catch-up.

use std::ops::RangeInclusive;

use witness_primitives::Timestamp;
use witness_wire::{SyncReply, SyncStage};

use super::quorum::TIMEOUT_US;
use super::{HEIGHT_RANGES_MAX, HeightSet};
use crate::heights::Heights;
use crate::limits::{SENTRY_BLOCKS_PER_HEIGHT_MAX, SYNC_PAGE_SIGNATURES_MAX};

/// Ranges in each set of heights that a peer has covered. Of a page that would exceed it, at most
/// the lowest range counts, and the rest is requested again.
const COVERED_RANGES_MAX: usize = 4 * HEIGHT_RANGES_MAX;
/// The same for the page of a probe, so that a peer's other pages cannot make it void.
const PROBED_RANGES_MAX: usize = 4 * COVERED_RANGES_MAX;
/// Pages that may leave a peer's probes incomplete, in total. An honest sentry of an earlier release
/// needs them for the blocks of a signer that this node's schedule excludes.
const INCOMPLETE_PROBE_PAGES_MAX: usize = SENTRY_BLOCKS_PER_HEIGHT_MAX / SYNC_PAGE_SIGNATURES_MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Role {
    /// This node dials it permanently.
    Known,
    Private,
    /// It has dialed this node, which any roster node can do.
    #[default]
    Unsolicited,
}

/// What a page shows about the rest of its pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    /// Any peer could send such pages without end.
    None,
    /// It passed a commitment that this node has.
    KnownEntries,
    /// It consists of commitments that this node lacked, or that `CatchUp::charge_announcements` counts as such.
    NewEntries,
}

/// One reply to a request of catch-up, whose items were applied.
#[derive(Debug)]
pub(super) struct Page<'a> {
    pub reply: &'a SyncReply,
    /// The heights for which the pass is complete with this page.
    pub heights: HeightSet,
    /// The scheduled heights for which the request did not name the producer.
    pub unnamed_heights: HeightSet,
    pub progress: Progress,
    /// For the reply to a probe: its height, and whether the page completes it.
    pub probe: Option<(u64, bool)>,
}

/// It outlives the connection. Its times are those of the clock of catch-up.
#[derive(Debug, Default)]
pub(super) struct Vote {
    pub role: Role,
    /// From this height on, the peer is no member of the network, and may have missed any block.
    /// `majority_heights`, `ready_heights` and `forced_heights` end below it.
    pub removal_height: Option<u64>,
    /// Where the peer has sent all that it holds of the producer in this node's schedule.
    pub heard_heights: HeightSet,
    /// Where it did so at `HeardMajority` or above.
    pub majority_heights: HeightSet,
    /// Where it did so at `Ready`.
    pub ready_heights: HeightSet,
    /// Where it did so while it accepted commitments only on an operator's command.
    pub forced_heights: HeightSet,
    /// The `majority_heights` that are final at the peer, which may never have fetched their commitments.
    pub final_heights: HeightSet,
    /// Where its latest reply was both ready and final. `final_heights` also has those of a forced peer.
    pub ready_final_heights: HeightSet,
    /// The `final_heights` from an earlier connection. A reset may have reopened them.
    pub stale_final_heights: HeightSet,
    /// Where it may hold a commitment that this node could not record.
    pub dropped_heights: HeightSet,
    /// Where it has seen an announcement above its schedule.
    pub lagging_heights: HeightSet,
    /// Where it has seen an announcement that it cannot supply.
    pub lost_heights: HeightSet,
    pub last_scheduled_height: u64,
    /// Where it was not ready although it had completed the catch-up after its own start.
    pub deferred_heights: HeightSet,
    pub private_wait_hop_limit: u8,
    /// Both nodes have chosen the same other peers, and neither has started with an empty disk.
    pub has_same_peers: bool,
    pub is_connected: bool,
    /// `None` until its first connection has ended.
    pub disconnected_at: Option<Timestamp>,
    /// When the peer could first have replied for the heights that it has yet to cover.
    pub wait_started_at: Timestamp,
    /// How often `reset_heights` has required a new reply.
    pub round_index: u64,
    /// The last page with at least `Progress::KnownEntries`.
    pub progress_at: Timestamp,
    /// The last page with `Progress::NewEntries`.
    pub new_entries_at: Timestamp,
    /// For how long such pages have extended the wait since `wait_started_at`.
    pub new_entries_wait_us: u64,
    /// The pages with `Progress::NewEntries` after which a live height still waited for the peer.
    pub delaying_page_count: usize,
    pub incomplete_probe_page_count: usize,
    /// Its announcements at heights with dropped siblings that have counted as new commitments.
    pub overflow_announcement_count: usize,
    /// The same for those that this node already had.
    pub known_announcement_count: usize,
    /// Where a probe has exceeded `INCOMPLETE_PROBE_PAGES_MAX`, so that no page extends the wait.
    pub failed_probe_heights: HeightSet,
}

impl Vote {
    /// Returns true if the peer would have recorded an announcement at `height`.
    pub fn can_record(&self, height: u64) -> bool {
        height <= self.last_scheduled_height && !self.lost_heights.contains(height)
    }

    /// Returns the heights about which a further reply of the peer can add nothing.
    pub fn get_completed_heights(&self) -> HeightSet {
        let scheduled = Heights::new(0, self.last_scheduled_height);
        self.ready_heights.intersect_range(scheduled).difference(&self.lost_heights)
    }

    /// Lists the ranges between whose ends the vote is the same for all heights.
    pub fn list_ranges(&self) -> impl Iterator<Item = Heights> {
        let Self { heard_heights, majority_heights, ready_heights, .. } = self;
        [heard_heights, majority_heights, ready_heights, &self.lagging_heights, &self.lost_heights]
            .into_iter()
            .chain([&self.forced_heights, &self.failed_probe_heights])
            .flat_map(HeightSet::list_ranges)
            .chain([Heights::new(0, self.last_scheduled_height)])
    }

    /// Applies `removal_height`, and returns the heights that `majority_heights` has lost.
    pub fn truncate_heights(&mut self) -> HeightSet {
        let Some(first_height) = self.removal_height else { return HeightSet::default() };
        let heights = Heights::new(first_height, u64::MAX);
        let removed = self.majority_heights.intersect_range(heights);
        for set in [&mut self.majority_heights, &mut self.ready_heights, &mut self.forced_heights] {
            set.remove(heights);
        }
        removed
    }

    /// Requires a new reply for `heights`.
    pub fn reset_heights(&mut self, heights: &HeightSet, clock: Timestamp) {
        for set in [
            &mut self.heard_heights,
            &mut self.majority_heights,
            &mut self.ready_heights,
            &mut self.forced_heights,
            &mut self.failed_probe_heights,
        ] {
            *set = set.difference(heights);
        }
        if !heights.is_empty() {
            self.round_index += 1;
            let reachable_at = if self.is_connected { Some(clock) } else { self.disconnected_at };
            (self.wait_started_at, self.new_entries_wait_us) = (reachable_at.unwrap_or(0), 0);
        }
    }

    pub fn record_page(&mut self, page: &Page, clock: Timestamp) {
        let Page { reply, heights, unnamed_heights, progress, probe } = page;
        let range_count_max = if probe.is_some() { PROBED_RANGES_MAX } else { COVERED_RANGES_MAX };
        let add_covered_heights = |set: &mut HeightSet, heights: &HeightSet| {
            let lowest = heights.list_ranges().next().map(HeightSet::from).unwrap_or_default();
            let count_max = range_count_max.max(set.count_ranges());
            let mut unions = [heights, &lowest].into_iter().map(|it| set.union(it));
            if let Some(union) = unions.find(|it| it.count_ranges() <= count_max) {
                *set = union;
            }
        };
        if let Some((height, false)) = *probe {
            self.incomplete_probe_page_count += 1;
            if self.incomplete_probe_page_count > INCOMPLETE_PROBE_PAGES_MAX {
                let heights = Heights::from_height(height).into();
                add_covered_heights(&mut self.failed_probe_heights, &heights);
            }
        }
        let parse_ranges = |ranges: &[RangeInclusive<u64>]| {
            heights.intersection(&ranges.iter().take(HEIGHT_RANGES_MAX).cloned().collect())
        };
        let [ready, majority, unlisted, mut lost] = match &reply.catch_up {
            Some(it) => {
                [&it.ready_heights, &it.majority_heights, &it.unlisted_heights, &it.lost_heights]
                    .map(|ranges| parse_ranges(ranges))
            }
            None => {
                [Some(SyncStage::Ready), Some(SyncStage::HeardMajority), None, None].map(|it| {
                    let range = (it == Some(reply.stage)).then_some(0..=reply.last_stage_height);
                    parse_ranges(range.as_slice())
                })
            }
        };
        if reply.is_lagging {
            let scheduled = Heights::new(0, reply.last_scheduled_height).into();
            let mut lagging = unlisted.difference(&scheduled);
            // A peer without `CatchUpReport` neither locates nor supplies what it has seen.
            if reply.catch_up.as_ref().is_none_or(|report| report.unlisted_heights.is_empty()) {
                lagging = heights.difference(&scheduled);
                lost = lagging.clone();
            }
            self.lagging_heights.insert_bounded(&lagging);
        } else if reply.next_block.is_none() {
            self.lagging_heights = self.lagging_heights.difference(heights);
        }
        let withheld = unlisted.intersection(unnamed_heights);
        // The peer can tell what it has lost only for a named turn.
        self.lost_heights = self.lost_heights.difference(&heights.difference(&withheld));
        self.lost_heights.insert_bounded(&lost);
        self.dropped_heights.insert_bounded(&unlisted);

        if reply.catch_up.as_ref().map_or(reply.stage == SyncStage::Ready, |it| it.is_ready) {
            self.deferred_heights.insert_bounded(&heights.difference(&ready));
        }
        add_covered_heights(&mut self.heard_heights, &heights.difference(&withheld));
        let ready = ready.intersection(&self.heard_heights);
        let majority = majority.intersection(&self.heard_heights).union(&ready);
        add_covered_heights(&mut self.majority_heights, &majority);
        add_covered_heights(&mut self.ready_heights, &ready);
        self.final_heights = self.final_heights.difference(&majority);
        self.ready_final_heights = self.ready_final_heights.difference(heights);
        if let Some(report) = &reply.catch_up {
            let forced = parse_ranges(&report.forced_heights).intersection(&self.heard_heights);
            add_covered_heights(&mut self.forced_heights, &forced.difference(&majority));
            self.final_heights = self.final_heights.union(&forced.intersection(&majority));
            self.ready_final_heights.insert_bounded(&forced.intersection(&ready));
        }
        self.stale_final_heights = self.stale_final_heights.difference(&majority);
        self.final_heights.merge_ranges(HEIGHT_RANGES_MAX);
        self.stale_final_heights.merge_ranges(HEIGHT_RANGES_MAX);
        self.truncate_heights();

        self.last_scheduled_height = self.last_scheduled_height.max(reply.last_scheduled_height);
        self.private_wait_hop_limit =
            reply.catch_up.as_ref().map_or(0, |report| report.private_wait_hop_limit);
        if *progress >= Progress::KnownEntries {
            self.progress_at = clock;
        }
        if *progress == Progress::NewEntries {
            self.new_entries_wait_us += (clock - self.new_entries_at).min(TIMEOUT_US);
            self.new_entries_at = clock;
        }
    }
}
