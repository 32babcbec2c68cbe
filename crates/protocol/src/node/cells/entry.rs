//! Where a witness enters the network.
//!
//! Normally that is the cell of the producer's relay, the root of one tree. If that cell is gone or stops the
//! chunks, the relay scatters them over all its peers, and each chunk follows the tree of the cell where it
//! enters. The relay also dials new peers then, because an attack on its peers cannot have taken those.

use super::spread::{Spread, SpreadSample};
use crate::delay::get_quantile;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::{Node, TransferIndex};
use crate::peer::Peer;
use crate::{ChunkScheme, Timestamp};

/// In this time, beyond two round trips, the median member must gain this share of the sent chunks.
const SPREAD_WINDOW_US: u64 = 100 * MILLISECOND_US;
const SPREAD_PERCENT_MIN: u32 = 40;
/// A cell that has stopped a witness is avoided for this time.
const AVOIDANCE_US: u64 = 30 * SECOND_US;
/// Fewer lost peers, or lost chunks of a scattered witness, do not suggest an attack.
const ATTACKED_PEER_COUNT_MIN: usize = 6;
const ATTACKED_CHUNK_COUNT_MIN: usize = 48;
/// Dials postpone the timeout of the origin up to this age of the witness.
const DIAL_WAIT_US: u64 = SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Entry {
    pub is_scattered: bool,
    /// When the current witness was published, and when the relay's cell last stopped one.
    pub started_at: Timestamp,
    stopped_at: Option<Timestamp>,
    /// The trusted peers in other cells at `started_at`. Losing a third of them suggests an attack.
    initial_peer_count: usize,
    is_attacked: bool,
    /// The last time at which the witness was not yet scattered.
    scattered_at: Timestamp,
    spread: Spread,
}

impl Entry {
    /// Takes many losses of scattered chunks for an attack. `sent_times` has one time for each lost chunk.
    pub fn record_losses(&mut self, sent_times: impl Iterator<Item = Timestamp>) {
        let lost_count = sent_times.filter(|sent_at| *sent_at > self.scattered_at).count();
        self.is_attacked |= self.is_scattered && lost_count >= ATTACKED_CHUNK_COUNT_MIN;
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Returns false if a chunk that only `peer` holds must count as lost.
    pub(crate) fn is_entry_observer(&self, peer: &Peer) -> bool {
        let has_stopped = peer.is_cell_member() && self.entry.stopped_at.is_some();
        !has_stopped && !peer.activity.is_inactive
    }

    /// Returns true if this node and the members that pass `filter` can take all duties of their cell.
    fn has_quorum(&self, filter: impl Fn(&Peer) -> bool) -> bool {
        let members = self.peers.iter().filter(|(_, peer)| peer.is_cell_member() && filter(peer));
        let own = self.topology.membership.as_ref();
        own.is_none_or(|own| own.plan.is_quorum(own.cell, members.count() + 1))
    }

    /// Counts the trusted peers in other cells that were connected when the witness was published.
    fn count_initial_peers(&self, now: Timestamp) -> usize {
        let peers =
            self.peers.iter().filter(|(_, peer)| peer.cell.is_some() && !peer.is_cell_member());
        peers
            .filter(|(_, it)| it.is_trusted(now) && it.connected_at < self.entry.started_at)
            .count()
    }

    fn has_other_cells(&self) -> bool {
        self.topology.membership.as_ref().is_some_and(|own| own.plan.get_cell_count() > 1)
    }

    /// Chooses the entry for a new witness.
    pub(crate) fn reset_entry(&mut self, now: Timestamp) {
        // A cell whose members then fell silent has only failed, and is not hostile.
        let stopped_at = self.entry.stopped_at.filter(|at| {
            now < at + AVOIDANCE_US && !self.has_quorum(|peer| peer.account.absent_at > Some(*at))
        });
        self.entry = Entry { started_at: now, stopped_at, ..Entry::default() };
        self.entry.initial_peer_count = self.count_initial_peers(now);
        self.sample.waves.clear();
        // Members that have just returned count: a scattered witness would reach them over their cold links.
        let has_quorum = self.has_quorum(|peer| peer.is_reliable(now));
        if self.has_other_cells() && (stopped_at.is_some() || !has_quorum) {
            self.entry.is_scattered = true;
            self.dial_wave(now);
        }
    }

    /// Scatters the rest of the witness if the relay's cell has failed, and dials on while it seems attacked.
    pub(crate) fn check_entry(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        if !self.has_other_cells() {
            return;
        }
        if !self.entry.is_scattered {
            self.entry.scattered_at = now;
            if self.detect_stop(now, transfer_index) {
                self.entry.stopped_at = Some(now);
            }
        }
        self.entry.is_attacked |=
            self.entry.initial_peer_count.saturating_sub(self.count_initial_peers(now))
                >= ATTACKED_PEER_COUNT_MIN.max(self.entry.initial_peer_count / 3);
        self.entry.is_scattered |= self.entry.is_attacked
            || self.entry.stopped_at.is_some()
            || !self.has_quorum(|peer| peer.is_subscriber && peer.is_live(now));
        if !self.entry.is_scattered {
            return;
        }
        if self.entry.is_attacked || self.sample.waves.is_empty() {
            self.dial_wave(now);
            if let Some(origin) = &mut self.transfers[transfer_index].origin {
                origin.sent_at = origin.sent_at.max(now.min(self.entry.started_at + DIAL_WAIT_US));
            }
        }
    }

    /// Returns true if chunks do not spread in the relay's cell, or most members claim unsent ones.
    fn detect_stop(&mut self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        let transfer = &self.transfers[transfer_index];
        let (rtts_us, exchanges): (Vec<_>, Vec<_>) = (self.peers.iter_live_members(now))
            .map(|(slot, peer)| (peer.delay.get_rtt_us(), &transfer.exchanges[slot]))
            .unzip();
        let counts =
            exchanges.iter().map(|it| if it.has_false_offer { 0 } else { it.summary_count.into() });
        let (Some(origin), Some(rtt_us), Some(count)) =
            (&transfer.origin, get_quantile(rtts_us, 50), get_quantile(counts.collect(), 50))
        else {
            return false;
        };
        let sample = SpreadSample {
            sampled_at: now,
            sent_count: origin.next_index,
            offered_count: count as u32,
        };
        let window_us = SPREAD_WINDOW_US + 2 * (rtt_us + self.cell_load.slack_us);
        exchanges.iter().filter(|it| it.has_false_offer).count() * 2 > exchanges.len()
            || self.entry.spread.detect_stop(sample, window_us, SPREAD_PERCENT_MIN)
    }
}
