//! Opening, ranking and closing transfers.
//!
//! A transfer is live while its block is current, and has the links to itself. Afterwards it
//! continues in the background, between live blocks, until neither this node nor a peer needs it.

use std::cmp::Reverse;

use witness_commitment::CommitmentId;

use super::search::SEARCH_US;
use crate::ledger::Acceptance;
use crate::limits::*;
use crate::node::peers::blame::Usefulness;
use crate::node::{ACTIVE_TICK_US, Node, TransferIndex};
use crate::peer::Slot;
use crate::transfer::{DEADLINE_US, Priority, Transfer};
use crate::*;

/// A transfer is live until its deadline, plus its length at this rate.
const LIVE_BYTES_PER_S: u64 = 50 * MIB;
/// A background transfer without progress or use for this long is closed.
pub(crate) const CLOSE_US: u64 = 2 * SECOND_US;
/// The open requests of all background transfers. The windows of dozens of holders would together
/// overflow the downlink, and their replies cannot be recalled when a live block begins.
const BACKGROUND_REQUESTS_MAX: usize = 160;

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn get_priority(&self, key: &CommitmentKey, is_live: bool) -> Priority {
        // A publish call needs no header. Replies for the previous block must not precede its chunks.
        let is_own = self.config.producers.contains(&key.producer);
        Priority {
            is_background: !is_live,
            tip_distance: self.ledger.get_tip_distance(key.height),
            lacks_header: !self.ledger.has_header(key) && !is_own,
            height: Reverse(key.height),
        }
    }

    /// Opens a transfer over whatever part of the body is in memory or on disk.
    pub(crate) fn open_transfer(
        &mut self,
        now: Timestamp,
        key: CommitmentKey,
        is_live: bool,
    ) -> Option<TransferIndex> {
        let entry = self.ledger.entries.get(&key)?;
        let choice @ (id, announcement) = entry.choice?;
        let held = match self.cache.get(&id) {
            Some(body) => body.list_chunks(),
            None if entry.is_stored => (0..announcement.commitment.get_chunk_count()).collect(),
            None => return None,
        };
        let priority = self.get_priority(&key, is_live);
        let mut transfer = Transfer::new(now, choice, priority, held, self.peers.get_slot_count());
        transfer.is_accepted = entry.acceptance == Acceptance::Accepted;
        for (slot, peer) in self.peers.iter() {
            transfer.exchanges[slot].is_corrupt =
                self.fetcher.is_corrupt_server(&key, &peer.identity);
        }
        let transfer_index = self.transfers.partition_point(|other| other.priority <= priority);
        self.transfers.insert(transfer_index, transfer);
        if is_live {
            self.mark_live(now, transfer_index);
        }
        self.next_tick_at = self.next_tick_at.min(now + ACTIVE_TICK_US);
        Some(transfer_index)
    }

    pub(crate) fn mark_live(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &mut self.transfers[transfer_index];
        if !transfer.is_live() {
            // The wait for a relay must not delay hedging.
            transfer.next_hedge_at = 0;
        }
        let witness_len = transfer.announcement.commitment.witness_len;
        transfer.live_until = now + DEADLINE_US + witness_len * SECOND_US / LIVE_BYTES_PER_S;
    }

    pub(crate) fn reserve_transfer(&mut self, priority: Priority) -> bool {
        if self.transfers.len() >= TRANSFERS_MAX {
            let is_replaceable = |transfer: &Transfer<_>| {
                priority < transfer.priority
                    || (transfer.is_complete() && transfer.origin.is_none())
            };
            match self.transfers.iter().rposition(is_replaceable) {
                Some(transfer_index) => self.close_transfer(transfer_index, false),
                None => return false,
            }
        }
        true
    }

    /// Finds the transfer, or opens one to serve the peer in `slot` from a cache.
    pub(crate) fn open_upload(
        &mut self,
        now: Timestamp,
        slot: Slot,
        id: CommitmentId,
    ) -> Option<TransferIndex> {
        if let Some(transfer_index) = self.find_transfer(&id) {
            return Some(transfer_index);
        }
        let key = *self.ledger.keys.get(&id)?;
        if !self.holds_body(&key) || !self.ledger.is_scheduled(&key) {
            return None;
        }
        let owned = self.transfers.iter().enumerate().filter(|(_, t)| t.opened_for == Some(slot));
        if owned.clone().count() >= TRANSFERS_PER_PEER_MAX {
            let (oldest, _) = owned.min_by_key(|(_, transfer)| transfer.used_at)?;
            self.close_transfer(oldest, false);
        } else if self.transfers.len() >= TRANSFERS_MAX * 3 / 4 {
            let uploads = self.transfers.iter().enumerate().filter(|(_, t)| t.is_complete());
            let (oldest, _) =
                uploads.min_by_key(|(_, t)| (t.origin.is_some(), t.is_live(), t.used_at))?;
            self.close_transfer(oldest, false);
        }
        let transfer_index = self.open_transfer(now, key, false)?;
        self.transfers[transfer_index].opened_for = Some(slot);
        Some(transfer_index)
    }

    /// Ends a transfer. Unless `is_body_gone`, a complete body stays on offer, and a later request
    /// opens the transfer again.
    pub(crate) fn close_transfer(&mut self, transfer_index: TransferIndex, is_body_gone: bool) {
        self.record_all_sources(transfer_index);
        let is_search = self.is_search(transfer_index);
        let transfer = self.transfers.remove(transfer_index);
        if is_search {
            self.cache.remove(&transfer.id);
        }
        for slot in self.peers.list_slots() {
            let exchange = &transfer.exchanges[slot];
            let is_waiting = !exchange.servable.is_empty()
                || transfer.disk_reads.iter().any(|read| read.slot == slot);
            let is_offer_void = !transfer.is_complete()
                || (is_body_gone && exchange.summary_count < transfer.chunk_count);
            if is_waiting || (is_offer_void && exchange.sent_version.is_some()) {
                self.send(slot, Message::Decline { id: transfer.id });
            }
        }
    }

    pub(crate) fn receive_decline(&mut self, slot: Slot, id: CommitmentId) -> Usefulness {
        if let Some(transfer_index) = self.find_transfer(&id) {
            let transfer = &mut self.transfers[transfer_index];
            if !transfer.exchanges[slot].has_declined {
                transfer.cancel_exchange(slot);
                transfer.exchanges[slot].has_declined = true;
            }
        }
        Usefulness::Routine
    }

    /// Returns true if a transfer must leave both links to a more important one. A reply in
    /// one of its gaps would queue in front of its next chunk.
    pub(crate) fn is_preempted(&self, transfer_index: TransferIndex) -> bool {
        let priority = self.transfers[transfer_index].priority;
        self.transfers[..transfer_index].iter().any(|other| {
            let is_far = priority.tip_distance > other.priority.tip_distance.saturating_add(1);
            other.is_live()
                && (priority.is_background || is_far)
                && (other.is_downloading()
                    || other.origin.is_some()
                    || self.list_waiting_private_peers(other).next().is_some())
        })
    }

    /// Returns how many more chunks the background transfers may request.
    pub(crate) fn get_background_allowance(&self) -> usize {
        let transfers = self.transfers.iter().filter(|transfer| !transfer.is_live());
        let requests = transfers.flat_map(|it| &it.exchanges).flat_map(|it| &it.open_requests);
        BACKGROUND_REQUESTS_MAX
            .saturating_sub(requests.filter(|request| !request.is_expired).count())
    }

    pub(crate) fn update_priorities(&mut self, now: Timestamp) {
        for transfer_index in 0..self.transfers.len() {
            let transfer = &self.transfers[transfer_index];
            let priority = self.get_priority(&transfer.get_key(), now < transfer.live_until);
            self.transfers[transfer_index].priority = priority;
        }
        self.transfers.sort_by_key(|transfer| transfer.priority);
    }

    pub(crate) fn maintain_transfers(&mut self, now: Timestamp) {
        self.update_priorities(now);
        for transfer_index in (0..self.transfers.len()).rev() {
            self.maintain_search(now, transfer_index);
            let is_preempted = self.is_preempted(transfer_index);
            let is_search = self.is_search(transfer_index);
            let transfer = &mut self.transfers[transfer_index];
            if is_preempted && !transfer.is_stalled && transfer.held_count > 0 {
                transfer.progressed_at = now;
            }
            let key = transfer.get_key();
            let has_timed_out =
                transfer.has_timed_out(now) || (is_search && !transfer.is_complete());
            let is_changed =
                std::mem::replace(&mut transfer.is_stalled, has_timed_out) != has_timed_out;
            let active_at =
                if transfer.is_complete() { transfer.used_at } else { transfer.progressed_at };
            let close_at =
                if is_search { transfer.opened_at + SEARCH_US } else { active_at + CLOSE_US };
            if !transfer.is_live() && now > close_at {
                self.fail_fetch(now, key);
                self.close_transfer(transfer_index, false);
            } else if is_changed {
                if has_timed_out && transfer.is_live() && transfer.priority.tip_distance == 0 {
                    self.add_entry_peer(now, &key.producer);
                    self.add_extra_peers(now, 1);
                }
                self.report_state(key.get_block());
            }
        }
        self.open_background_downloads(now);
        if self.ledger.entries.len() >= COMMITMENTS_MAX {
            self.prune_ledger(now);
        }
    }
}
