//! Which cell the producer's relay feeds.
//!
//! That is the nearest connected cell that works, normally its own. The plan is public, so all its
//! members and links may be hostile. If chunks stop spreading, the relay moves to one of the cells
//! that `standby` connects, and gives it everything that has not left the failed one.

use std::collections::BTreeMap;

use super::origin::ATTEMPT_COUNT_MAX;
use super::spread::{Spread, SpreadSample};
use crate::delay::get_quantile;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::{Node, TransferIndex};
use crate::peer::Peer;
use crate::transfer::Transfer;
use crate::{ChunkScheme, Timestamp, TreeId};

/// The window, beyond round trips, for the members of the entry cell and for other regions.
const INNER_WINDOW_US: u64 = 100 * MILLISECOND_US;
const OUTER_WINDOW_US: u64 = 250 * MILLISECOND_US;
/// The share of the sent chunks that each group must gain.
const INNER_PERCENT_MIN: u32 = 40;
const OUTER_PERCENT_MIN: u32 = 55;
/// Fewer peers in other regions say nothing about the entry, nor do those whose own links are full.
const OUTER_LOAD_US_MAX: u64 = 40 * MILLISECOND_US;
const OUTER_OBSERVER_COUNT_MIN: usize = 4;
/// Pending dials postpone the timeout of the origin only up to this age of the witness.
const DIAL_WAIT_US_MAX: u64 = SECOND_US;
/// A cell that has not passed chunks on is the last choice for this time.
const AVOIDANCE_US: u64 = 30 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Entry {
    /// `None` stands for the relay's own cell.
    cell: Option<u16>,
    /// When the current witness was published, and when each cell last stopped its spread.
    started_at: Timestamp,
    stopped_at: BTreeMap<u16, Timestamp>,
    /// An entry has failed during the current witness.
    has_failed: bool,
    /// The live peers at `started_at`. Losing half of them, like a second failure, suggests an attack.
    initial_peer_count: usize,
    /// Set while the entry has failed. Until then only a cell of this region may replace it.
    local_until: Option<Timestamp>,
    inner_spread: Spread,
    outer_spread: Spread,
}

/// A group of peers that show how far a witness has spread. The times are medians.
struct Observers {
    count: usize,
    offered_count: u32,
    rtt_us: u64,
    load_us: u64,
}

impl Entry {
    /// Returns true if `cell` has stopped the spread of the current witness.
    fn has_stopped(&self, cell: u16) -> bool {
        self.stopped_at.get(&cell).is_some_and(|at| *at >= self.started_at)
    }

    /// Returns the entry cell if it is not the relay's own.
    pub fn get_foreign_cell(&self) -> Option<u16> {
        self.cell
    }
}

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn get_entry_cell(&self) -> Option<u16> {
        self.topology.membership.as_ref().map(|own| self.entry.cell.unwrap_or(own.cell))
    }

    pub(crate) fn get_entry_tree(&self) -> Option<TreeId> {
        let own = self.topology.membership.as_ref()?;
        Some(TreeId { root_cell: self.get_entry_cell()?, leaf_cell: own.cell })
    }

    /// Returns false if a chunk that only `peer` holds must count as lost.
    pub(crate) fn is_entry_observer(&self, peer: &Peer) -> bool {
        !peer.activity.is_inactive && !peer.cell.is_some_and(|cell| self.entry.has_stopped(cell))
    }

    pub(crate) fn is_entry_usable(&self, now: Timestamp, cell: u16) -> bool {
        !self.entry.has_stopped(cell) && self.has_entry_quorum(cell, |peer| peer.is_live(now))
    }

    /// Returns false if `cell` is in another region, and the connections to it are in slow start.
    pub(crate) fn is_entry_warm(&self, now: Timestamp, cell: u16) -> bool {
        self.is_local_cell(cell) || self.has_entry_quorum(cell, |peer| !peer.is_cold(now))
    }

    /// Chooses the entry for a new witness. The cells that failed earlier may have recovered.
    pub(crate) fn reset_entry(&mut self, now: Timestamp) {
        let mut stopped_at = std::mem::take(&mut self.entry.stopped_at);
        // A cell whose members then fell silent has only failed, and is not hostile.
        stopped_at.retain(|cell, at| {
            let was_absent =
                |peer: &Peer| peer.account.absent_at.is_some_and(|absent_at| absent_at > *at);
            now < *at + AVOIDANCE_US && !self.has_entry_quorum(*cell, was_absent)
        });
        let initial_peer_count = self.count_initial_peers(now, now);
        self.entry = Entry { started_at: now, stopped_at, initial_peer_count, ..Entry::default() };
        if let Some(cell) = self.select_entry_cell(now) {
            self.set_entry_cell(cell);
        }
    }

    /// Counts the live peers that were connected at `started_at`.
    fn count_initial_peers(&self, now: Timestamp, started_at: Timestamp) -> usize {
        self.peers
            .iter()
            .filter(|(_, peer)| peer.is_live(now) && peer.connected_at <= started_at)
            .count()
    }

    fn set_entry_cell(&mut self, cell: u16) {
        let own_cell = self.topology.membership.as_ref().map(|own| own.cell);
        self.entry.cell = Some(cell).filter(|_| Some(cell) != own_cell);
    }

    /// Returns the nearest usable cell, if possible one that has neither stopped a witness nor just returned.
    fn select_entry_cell(&self, now: Timestamp) -> Option<u16> {
        let is_settled = |peer: &Peer| peer.is_reliable(now) && !peer.is_recovering(now);
        let usable = self.list_entry_candidates().filter(|cell| {
            !self.entry.has_stopped(*cell)
                && self.has_entry_quorum(*cell, |peer| peer.is_subscriber && peer.is_live(now))
        });
        usable.min_by_key(|cell| {
            let is_avoided = self.entry.stopped_at.contains_key(cell);
            (is_avoided, !self.has_entry_quorum(*cell, is_settled), self.get_cell_rtt_us(*cell))
        })
    }

    /// Moves the entry if it has failed, and dials further cells until one can replace it.
    pub(crate) fn check_entry(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let Some(cell) = self.get_entry_cell() else { return };
        if self.entry.has_failed {
            // Sockets to failing and new members block, and their delays are not those of the uplink.
            self.pacer.restore_rate();
        }
        if self.count_initial_peers(now, self.entry.started_at) * 2 < self.entry.initial_peer_count
        {
            self.entry.initial_peer_count = 0;
            self.dial_entry_candidates(now, true);
        }
        if self.is_entry_usable(now, cell) && self.is_entry_warm(now, cell) {
            self.check_spread(now, transfer_index, cell);
        }
        if self.is_entry_usable(now, cell) {
            self.entry.local_until = None;
            return;
        }
        let replacement = self.select_entry_cell(now);
        let is_new_failure = self.entry.local_until.is_none();
        if is_new_failure || (replacement.is_none() && now >= self.get_local_ready_at()) {
            let is_repeated = std::mem::replace(&mut self.entry.has_failed, true);
            let ready_at = self.dial_entry_candidates(now, is_repeated);
            if let Some(origin) = &mut self.transfers[transfer_index].origin {
                origin.sent_at =
                    origin.sent_at.max(ready_at.min(self.entry.started_at + DIAL_WAIT_US_MAX));
            }
        }
        // Whatever has taken the entry may have taken the standby cell too, but not a new one.
        let local_ready_at = self.get_local_ready_at();
        let local_until = *self.entry.local_until.get_or_insert(local_ready_at);
        if let Some(cell) =
            replacement.filter(|cell| self.is_local_cell(*cell) || now >= local_until)
        {
            self.move_entry(now, transfer_index, cell);
        }
    }

    /// Marks `cell` if chunks do not spread in it, and its region if they do not leave that.
    fn check_spread(&mut self, now: Timestamp, transfer_index: TransferIndex, cell: u16) {
        let (Some(own), Some(origin)) =
            (&self.topology.membership, &self.transfers[transfer_index].origin)
        else {
            return;
        };
        let is_in_region = |other: &u16| own.plan.is_same_region(*other, cell);
        let inner = self.observe_peers(now, transfer_index, |other| other == cell, 50);
        let outer = self.observe_peers(now, transfer_index, |other| !is_in_region(&other), 75);
        let build_sample = |observers: &Observers| SpreadSample {
            sampled_at: now,
            sent_count: origin.next_index,
            offered_count: observers.offered_count,
        };
        let path_us = 2 * (inner.rtt_us + self.cell_load.slack_us);
        if self.entry.inner_spread.detect_stop(
            build_sample(&inner),
            INNER_WINDOW_US + path_us,
            INNER_PERCENT_MIN,
        ) {
            self.entry.stopped_at.insert(cell, now);
        }
        let window_us = OUTER_WINDOW_US + outer.rtt_us + path_us;
        // If a cell has been hostile, the peers in other regions may be so too.
        let is_conclusive = self.entry.stopped_at.is_empty()
            && outer.count >= OUTER_OBSERVER_COUNT_MIN
            && outer.load_us < OUTER_LOAD_US_MAX;
        if self.entry.outer_spread.detect_stop(build_sample(&outer), window_us, OUTER_PERCENT_MIN)
            && is_conclusive
        {
            let region = (0..own.plan.get_cell_count()).filter(is_in_region);
            self.entry.stopped_at.extend(region.map(|cell| (cell, now)));
        }
    }

    /// Summarizes the live peers in the cells that pass `filter`, with the `percent` quantile of their offers.
    fn observe_peers(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        filter: impl Fn(u16) -> bool,
        percent: usize,
    ) -> Observers {
        let exchanges = &self.transfers[transfer_index].exchanges;
        let peers = (self.peers.iter())
            .filter(|(_, peer)| peer.cell.is_some_and(&filter) && peer.is_live(now));
        let get_median = |get: &dyn Fn(&Peer) -> u64| {
            get_quantile(peers.clone().map(|(_, peer)| get(peer)).collect(), 50).unwrap_or(0)
        };
        let offered_counts = peers.clone().map(|(slot, _)| match exchanges[slot].has_false_offer {
            true => 0,
            false => exchanges[slot].summary_count.into(),
        });
        Observers {
            count: peers.clone().count(),
            offered_count: get_quantile(offered_counts.collect(), percent).unwrap_or(0) as u32,
            rtt_us: get_median(&|peer| peer.delay.get_rtt_us()),
            load_us: get_median(&|peer| {
                peer.busy_until.saturating_sub(now) + peer.delay.outbound_queue_us
            }),
        }
    }

    fn move_entry(&mut self, now: Timestamp, transfer_index: TransferIndex, cell: u16) {
        let failed_cell = self.get_entry_cell();
        self.set_entry_cell(cell);
        self.entry.local_until = None;
        (self.entry.inner_spread, self.entry.outer_spread) = Default::default();

        self.transfers[transfer_index].tree = self.get_entry_tree();
        // What most peers in other cells have offered has spread, even if they have failed since.
        let exchanges = &self.transfers[transfer_index].exchanges;
        let outside = (self.peers.iter()).filter(|(slot, peer)| {
            peer.cell.is_some_and(|cell| !self.entry.has_stopped(cell))
                && peer.cell != failed_cell
                && !exchanges[*slot].has_false_offer
        });
        let slots: Vec<_> = outside.map(|(slot, _)| slot).collect();
        let Transfer { exchanges, origin: Some(origin), duty_checks, .. } =
            &mut self.transfers[transfer_index]
        else {
            return;
        };
        origin.retries.clear();
        for index in 0..origin.next_index {
            let holders = slots.iter().filter(|slot| exchanges[**slot].has_offered(index));
            let has_spread = holders.count() * 2 > slots.len();
            origin.attempt_counts[index as usize] = if has_spread { ATTEMPT_COUNT_MAX } else { 0 };
            origin.retries.extend((!has_spread).then_some(index));
        }
        duty_checks.clear();
        origin.sent_at = origin.sent_at.max(now);
    }
}
