//! Checking the duties that this node has given away.
//!
//! Whoever gives a duty checks that other members come to hold the chunk, and demotes the recipient
//! if they do not. An origin, or the near end of a long link, then gives the duty again; elsewhere
//! `pull` repairs the chunk.

use super::duty::{Readiness, get_readiness};
use super::origin::ATTEMPT_COUNT_MAX;
use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::transfer::{DutyCheck, Push};
use crate::{ChunkScheme, Duty, Timestamp};

/// The time for a duty to show in other members' offers, beyond the round trip and reported load.
const CONFIRMATION_US: u64 = 120 * MILLISECOND_US;
const CONFIRMATION_LAG_US_MAX: u64 = 200 * MILLISECOND_US;
/// From this round trip on, giving a failed duty again is faster than an import.
const DISTANT_RTT_US: u64 = 40 * MILLISECOND_US;
/// Eight rounds, which are enough to find the inactive members.
const ACTIVITY_CHUNK_COUNT_MIN: u32 = 256;
const DEFERRAL_US_MAX: u64 = 20 * MILLISECOND_US;

impl<S: ChunkScheme> Node<S> {
    /// Starts the check of a duty that is being sent.
    pub(crate) fn start_duty_check(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        push: &Push,
    ) {
        let peer = &self.peers[push.slot];
        let transfer = &mut self.transfers[transfer_index];
        let load_us = (peer.busy_until.saturating_sub(now) + peer.delay.outbound_queue_us)
            .min(CONFIRMATION_US);
        // A duty that enters another cell is confirmed through the tree, by a less direct path.
        let is_indirect =
            transfer.origin.is_some() && peer.cell != transfer.tree.map(|tree| tree.root_cell);
        let timeout_us = (CONFIRMATION_US + peer.get_reply_time_us(now)) << u32::from(is_indirect);
        // The recipient may delegate, so the most loaded member of its cell sets the pace.
        let members = self
            .peers
            .iter()
            .filter(|(_, other)| other.cell == peer.cell && other.is_reliable(now));
        let lag_us =
            members.map(|(_, other)| other.busy_until.saturating_sub(now)).max().unwrap_or(0);
        let deadline = now
            + timeout_us
            + self.cell_load.slack_us
            + self.cell_load.backlog_us
            + load_us
            + lag_us.min(CONFIRMATION_LAG_US_MAX);
        let is_distant = !peer.is_cell_member() && peer.delay.get_rtt_us() >= DISTANT_RTT_US;
        let distant_cell = peer.cell.filter(|_| is_distant);
        transfer.duty_checks.push(DutyCheck {
            slot: push.slot,
            index: push.index,
            distant_cell,
            deadline,
        });
    }

    /// Counts, up to `ATTEMPT_COUNT_MAX`, the live peers that pass `filter` and offer the chunk.
    /// Demoted ones count, or each mistaken demotion would cause further ones.
    pub(crate) fn count_holders(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        filter: impl Fn(Slot, &Peer) -> bool,
    ) -> u8 {
        let exchanges = &self.transfers[transfer_index].exchanges;
        let holders = self.peers.iter().filter(|(slot, peer)| {
            let exchange = &exchanges[*slot];
            filter(*slot, peer)
                && peer.is_live(now)
                && exchange.has_offered(index)
                && !exchange.has_false_offer
        });
        holders.take(ATTEMPT_COUNT_MAX.into()).count() as u8
    }

    pub(crate) fn check_duties(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        self.reassign_deferred_duties(now, transfer_index);
        let peers = &self.peers;
        let due: Vec<DutyCheck> = (self.transfers[transfer_index].duty_checks)
            .extract_if(.., |check| now >= check.deadline || !peers[check.slot].is_live(now))
            .collect();
        let is_origin = self.transfers[transfer_index].origin.is_some();
        for check @ DutyCheck { slot, index, .. } in due {
            if self.is_duty_confirmed(now, transfer_index, check) {
                continue;
            }
            // The fault may be that of a delegate. In a large witness `activity` tells them apart.
            let transfer = &self.transfers[transfer_index];
            let may_have_delegated = (is_origin || !self.peers[slot].is_cell_member())
                && transfer.chunk_count >= ACTIVITY_CHUNK_COUNT_MIN
                && transfer.exchanges[slot].has_offered(index);
            if self.peers[slot].is_live(now) && !may_have_delegated {
                self.demote_peer(now, slot);
            }
            // If an active link holds the chunk, its cell is only behind, or repairs it by itself.
            if is_origin || !(may_have_delegated && self.peers[slot].is_reliable(now)) {
                self.transfers[transfer_index].failed_duties.push(check);
            }
        }
        for check in std::mem::take(&mut self.transfers[transfer_index].failed_duties) {
            self.repeat_duty(now, transfer_index, check);
        }
        if is_origin {
            self.check_origin(now, transfer_index);
        }
    }

    /// Returns true if other peers offer the chunk, or if none is in a position to.
    fn is_duty_confirmed(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        DutyCheck { slot, index, .. }: DutyCheck,
    ) -> bool {
        let is_origin = self.transfers[transfer_index].origin.is_some();
        let (cell, is_live) = (self.peers[slot].cell, self.peers[slot].is_live(now));
        let is_observer = |other_slot, other: &Peer| {
            other_slot != slot
                && other.cell.is_some()
                && if is_origin { self.is_entry_observer(other) } else { other.cell == cell }
        };
        // Outside the plan, a node's peers are not expected to be connected to each other.
        let is_observable = cell.is_some()
            && self.peers.iter().any(|(other_slot, other)| {
                is_observer(other_slot, other) && (is_origin || other.is_reliable(now))
            });
        let origin = self.transfers[transfer_index].origin.as_ref();
        let attempt_count = origin.map_or(1, |origin| origin.attempts[index as usize].get_count());
        (is_live && !is_observable)
            || self.count_holders(now, transfer_index, index, is_observer) >= attempt_count
    }

    /// Moves duties that wait for a silent or blocked link to a ready one into the same cell.
    fn reassign_deferred_duties(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let timeout_us = DEFERRAL_US_MAX + self.cell_load.slack_us;
        for slot in 0..self.peers.get_slot_count() {
            let Some(cell) = self
                .peers
                .get(slot)
                .filter(|peer| !peer.is_cell_member())
                .and_then(|peer| peer.cell)
            else {
                continue;
            };
            while let Some(&Push { index, duty: Some(duty), queued_at, .. }) =
                self.transfers[transfer_index].exchanges[slot].deferred.front()
                && now > queued_at + timeout_us
                && let Some(other) = self.select_export(now, transfer_index, index, cell)
                && get_readiness(now, &self.peers[other]) <= Readiness::Cold
                && other != slot
            {
                self.transfers[transfer_index].exchanges[slot].deferred.pop_front();
                self.queue_duty(now, transfer_index, other, index, duty);
            }
        }
    }

    /// Gives a failed duty again. Over a short link the cell's own import is as fast, and both
    /// together would distribute the chunk twice.
    fn repeat_duty(&mut self, now: Timestamp, transfer_index: TransferIndex, check: DutyCheck) {
        let DutyCheck { index, distant_cell, .. } = check;
        if let Some(origin) = &mut self.transfers[transfer_index].origin {
            origin.retries.push_back(index);
        } else if let Some(slot) =
            distant_cell.and_then(|cell| self.select_export(now, transfer_index, index, cell))
        {
            let duty = Duty { tree: self.transfers[transfer_index].tree, ..Duty::default() };
            self.queue_duty(now, transfer_index, slot, index, duty);
        }
    }
}
