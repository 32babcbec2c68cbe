//! How the witness of a private producer reaches the plan.
//!
//! The producer's relay sends every chunk to one sentry, which acts as the `origin`, so the witness
//! follows one tree. The other sentries get it through that tree, and their offers show whether it
//! spreads. If it does not, the next sentry is promoted and gets whatever it lacks.

use std::cmp::Reverse;

use super::origin::{Origin, SPREAD_SAMPLE_CHUNKS_MIN};
use super::{Node, TransferIndex};
use crate::limits::MILLISECOND_US;
use crate::peer::{Peer, Slot};
use crate::transfer::Push;
use crate::{ChunkScheme, Duty, Timestamp};

/// The next sentry is promoted if in this time, plus two round trips, it gains less than
/// `SPREAD_PERCENT` of what the producer's uplink carries.
const SPREAD_WINDOW_US: u64 = 150 * MILLISECOND_US;
const SPREAD_PERCENT: u32 = 30;

impl<S: ChunkScheme> Node<S> {
    pub(super) fn has_sentries(&self) -> bool {
        self.topology.membership.is_none() && self.peers.iter().any(|(_, peer)| peer.is_sentry)
    }

    /// Iterates over the sentries that can take chunks and have been promoted for this witness, or have not.
    fn list_sentries(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        is_promoted: bool,
    ) -> impl Iterator<Item = (Slot, &Peer)> {
        let exchanges = &self.transfers[transfer_index].exchanges;
        self.peers.iter().filter(move |(slot, peer)| {
            let exchange = &exchanges[*slot];
            peer.is_sentry
                && peer.is_subscriber
                && peer.is_live(now)
                && !peer.is_flooding(now)
                && !(exchange.has_declined || exchange.is_corrupt || exchange.has_false_offer)
                && exchange.handover_index.is_some() == is_promoted
        })
    }

    /// Returns the sentry to promote next: the one that was promoted last for an earlier witness.
    fn select_standby(&self, now: Timestamp, transfer_index: TransferIndex) -> Option<Slot> {
        let standbys = self.list_sentries(now, transfer_index, false);
        let best = standbys.min_by_key(|(_, peer)| (Reverse(peer.promoted_at), peer.duty_cost_us));
        best.map(|(slot, _)| slot)
    }

    fn promote_sentry(&mut self, now: Timestamp, transfer_index: TransferIndex, slot: Slot) {
        self.peers[slot].promoted_at = now;
        let transfer = &mut self.transfers[transfer_index];
        transfer.exchanges[slot].handover_index = Some(0);
        if let Some(origin) = &mut transfer.origin {
            origin.samples.clear();
        }
    }

    /// Chooses the next chunk for the most recently promoted sentry that can take one.
    pub(super) fn select_handover_push(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<Push> {
        self.transfers[transfer_index].origin.as_ref()?;
        if self.list_sentries(now, transfer_index, true).next().is_none() {
            let slot = self.select_standby(now, transfer_index)?;
            self.promote_sentry(now, transfer_index, slot);
        }
        let transfer = &self.transfers[transfer_index];
        let candidates =
            self.list_sentries(now, transfer_index, true).filter_map(|(slot, peer)| {
                let exchange = &transfer.exchanges[slot];
                let mut indexes = exchange.handover_index?..transfer.chunk_count;
                let index = indexes.find(|index| exchange.needs_push(*index))?;
                (!peer.is_blocked && exchange.has_push_credit()).then_some((
                    peer.promoted_at,
                    slot,
                    index,
                ))
            });
        let (_, slot, index) = candidates.max()?;
        let transfer = &mut self.transfers[transfer_index];
        transfer.exchanges[slot].handover_index = Some(index + 1);
        let origin = transfer.origin.as_mut()?;
        (origin.next_index, origin.sent_at) = (origin.next_index.max(index + 1), now);
        Some(Push { slot, index, duty: Some(Duty::default()), queued_at: now })
    }

    /// Returns true if the witness has stopped reaching the sentry in `slot` through the plan.
    fn has_spread_failed(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
    ) -> bool {
        let window_us = SPREAD_WINDOW_US + 2 * self.peers[slot].delay.get_rtt_us();
        let capacity_count = (window_us / self.pacer.get_send_time_us(1).max(1)) as u32;
        let transfer = &mut self.transfers[transfer_index];
        let offered_count = transfer.exchanges[slot].summary_count;
        let origin = transfer.origin.as_mut().filter(|_| transfer.is_accepted);
        let earlier = origin.and_then(|origin| origin.record_spread(now, offered_count, window_us));
        earlier.is_some_and(|earlier| {
            let expected_count = capacity_count.min(transfer.chunk_count - earlier.offered_count);
            let gained_count = offered_count.saturating_sub(earlier.offered_count);
            expected_count >= SPREAD_SAMPLE_CHUNKS_MIN
                && gained_count * 100 < expected_count * SPREAD_PERCENT
        })
    }

    /// Promotes the next sentry if the witness does not reach it. Returns true once every live
    /// sentry has the witness.
    pub(super) fn check_handover(&mut self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        if let Some(slot) = self.select_standby(now, transfer_index)
            && self.has_spread_failed(now, transfer_index, slot)
        {
            self.promote_sentry(now, transfer_index, slot);
        }
        let transfer = &self.transfers[transfer_index];
        let mut sentries =
            self.peers.iter().filter(|(_, peer)| peer.is_sentry && peer.is_live(now));
        transfer.origin.as_ref().is_some_and(|origin| origin.next_index == transfer.chunk_count)
            && sentries
                .all(|(slot, _)| transfer.exchanges[slot].summary_count == transfer.chunk_count)
    }

    /// Makes a sentry the origin of a witness that a private peer hands over.
    pub(super) fn accept_handover(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        if self.transfers[transfer_index].origin.is_some() {
            return;
        }
        self.start_origin(now, transfer_index);
        let transfer = &mut self.transfers[transfer_index];
        if let Some(origin) = &mut transfer.origin {
            origin.is_handed_over = true;
        }
        for slot in self.peers.list_slots() {
            self.transfers[transfer_index].exchanges[slot].sent_version = None;
            self.check_offer(now, transfer_index, slot, false);
        }
        self.send_due_statuses(now);
    }

    /// Advances a sentry's origin past the chunks that most of the entry cell has from another sentry.
    pub(super) fn skip_spread_chunks(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let entry_cell = self.get_entry_cell();
        let transfer = &mut self.transfers[transfer_index];
        let Some(origin @ Origin { is_handed_over: true, .. }) = &mut transfer.origin else {
            return;
        };
        let members = (self.peers.iter())
            .filter(|(_, peer)| peer.cell == entry_cell && peer.is_live(now))
            .map(|(slot, _)| &transfer.exchanges[slot])
            .filter(|exchange| !exchange.has_false_offer);
        let is_spread = |index| {
            members.clone().filter(|exchange| exchange.has_offered(index)).count() * 2
                > members.clone().count()
        };
        while origin.next_index < transfer.chunk_count && is_spread(origin.next_index) {
            origin.next_index += 1;
        }
    }
}
