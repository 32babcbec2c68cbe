//! How the witness of a private producer reaches the plan.
//!
//! The producer's relay sends every chunk to one sentry, which acts as the `origin`, so the witness
//! follows one tree. The other sentries get it through that tree, and their offers show whether it
//! spreads. If it does not, an observer is promoted and gets whatever it lacks. No sentry gets a
//! chunk twice, so with two of them even wrong judgments cost at most one more copy.

use std::cmp::Reverse;

use super::sentry::ISOLATED_PERCENT;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::cells::origin::Origin;
use crate::node::cells::spread::{SPREAD_SAMPLE_CHUNKS_MIN, Spread, SpreadSample};
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::transfer::Push;
use crate::{ChunkScheme, Duty, Timestamp};

/// A sentry whose uplink needs longer for a witness is too slow to be its only origin.
const SEND_US_MAX: u64 = 700 * MILLISECOND_US;
/// An observer is promoted if in this time, plus two round trips, it gains less than a part of what
/// the uplinks of producer and sentry carry. The part is smaller for two windows after a promotion, while
/// connections start slowly, and if the observer has been promoted before and is suspect itself.
const SPREAD_WINDOW_US: u64 = 150 * MILLISECOND_US;
const SPREAD_PERCENT: u32 = 30;
const REDUCED_SPREAD_PERCENT: u32 = 4;
/// Once each sentry has had its turn, the first gets one more. Further turns would halve the rate of
/// the one that works.
const EXTRA_PROMOTION_COUNT: u32 = 1;
/// A sentry that gets no chunk for this long has been replaced, and takes pushes again.
const HANDOVER_TIMEOUT_US: u64 = 80 * MILLISECOND_US;
/// With more unsent chunks, if they are three quarters of all, a sentry counts as isolated for a time.
const UNSENT_CHUNKS_MAX: u32 = 128;
const ISOLATION_US: u64 = 30 * SECOND_US;
/// A sentry that takes less than this part of the uplink leaves the rest to the one before it.
const SLOW_PERCENT: u64 = 40;

/// What the producer's relay has sent to one sentry since it last promoted it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Handover {
    next_index: u32,
    sent_count: usize,
}

fn is_reported_isolated(sentry: &Peer) -> bool {
    sentry.private_percent >= ISOLATED_PERCENT
}

impl<S: ChunkScheme> Node<S> {
    /// Returns true if this node is a private producer that hands the witness to one sentry.
    pub(crate) fn uses_handover(&self, transfer_index: TransferIndex) -> bool {
        !self.topology.has_cell()
            && self.transfers[transfer_index].origin.as_ref().is_some_and(|origin| !origin.is_split)
            && self.peers.iter().any(|(_, peer)| peer.is_sentry)
    }

    /// Returns true if each sentry alone is too slow for the witness, and this node is faster. It
    /// then divides ordinary duties among them, although it cannot check those.
    pub(crate) fn needs_split(&self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        let chunk_count = u64::from(self.transfers[transfer_index].chunk_count);
        let chunk_us_max = (SEND_US_MAX / chunk_count).max(self.pacer.get_send_time_us(3) / 2);
        let slots = self.list_sentries(now, transfer_index);
        slots.len() > 1 && slots.iter().all(|slot| self.peers[*slot].duty_cost_us > chunk_us_max)
    }

    /// Returns the sentries that can take chunks, the most recently promoted first. The order
    /// outlasts a witness, so only one block pays for a failed sentry.
    fn list_sentries(&self, now: Timestamp, transfer_index: TransferIndex) -> Vec<Slot> {
        let exchanges = &self.transfers[transfer_index].exchanges;
        let usable = self.peers.iter().filter(|(slot, peer)| {
            let exchange = &exchanges[*slot];
            peer.is_sentry
                && peer.is_subscriber
                && peer.is_live(now)
                && !peer.is_flooding(now)
                && exchange.accepts_chunks()
                && !exchange.has_false_offer
        });
        let mut slots: Vec<Slot> = usable.map(|(slot, _)| slot).collect();
        slots.sort_by_key(|&slot| {
            let peer = &self.peers[slot];
            let is_standby = exchanges[slot].handover.is_none();
            (
                is_standby,
                is_standby && is_reported_isolated(peer),
                Reverse(peer.promoted_at),
                peer.duty_cost_us,
            )
        });
        slots
    }

    fn promote_sentry(&mut self, now: Timestamp, transfer_index: TransferIndex, slot: Slot) {
        self.peers[slot].promoted_at = now;
        let transfer = &mut self.transfers[transfer_index];
        transfer.exchanges[slot].handover = Some(Handover::default());
        if let Some(origin) = &mut transfer.origin {
            origin.spread = Spread::default();
            origin.promotion_count += 1;
        }
    }

    /// Chooses the next chunk for the most recently promoted sentry that lacks one.
    pub(crate) fn select_handover_push(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<Push> {
        let slots = self.list_sentries(now, transfer_index);
        if self.transfers[transfer_index].exchanges[*slots.first()?].handover.is_none() {
            self.promote_sentry(now, transfer_index, slots[0]);
        }
        let transfer = &mut self.transfers[transfer_index];
        for slot in slots {
            let (peer, exchange) = (&self.peers[slot], &mut transfer.exchanges[slot]);
            let Handover { next_index, sent_count } = exchange.handover?;
            let mut indexes = next_index..transfer.chunk_count;
            let Some(index) = indexes.find(|index| exchange.needs_push(*index)) else { continue };
            if !peer.is_blocked && exchange.has_push_credit() {
                exchange.handover =
                    Some(Handover { next_index: index + 1, sent_count: sent_count + 1 });
                let origin = transfer.origin.as_mut()?;
                (origin.next_index, origin.sent_at) = (origin.next_index.max(index + 1), now);
                return Some(Push {
                    slot,
                    index,
                    duty: Some(Duty { is_handover: true, ..Duty::default() }),
                    queued_at: now,
                });
            }
            // A fast connection blocks too, and would lose half of the uplink to a second one.
            if self.pacer.get_send_time_us(sent_count) * 100
                >= (now - peer.promoted_at) * SLOW_PERCENT
            {
                break;
            }
        }
        None
    }

    /// Returns true if what the sentry in `slot` gets has stopped reaching the one in `observer_slot`.
    fn has_spread_failed(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        observer_slot: Slot,
    ) -> bool {
        let window_us = SPREAD_WINDOW_US + 2 * self.peers[observer_slot].delay.get_rtt_us();
        let transfer = &mut self.transfers[transfer_index];
        let sentry_chunk_us =
            self.peers[slot].duty_cost_us.min(SEND_US_MAX / u64::from(transfer.chunk_count));
        let capacity_count =
            (window_us / self.pacer.get_send_time_us(1).max(sentry_chunk_us).max(1)) as u32;
        let observer = &transfer.exchanges[observer_slot];
        let offered_count = observer.summary_count;
        let is_reduced =
            observer.handover.is_some() || now < self.peers[slot].promoted_at + 2 * window_us;
        let percent = if is_reduced { REDUCED_SPREAD_PERCENT } else { SPREAD_PERCENT };
        // An observer can gain nothing while it is ahead, or before this node may send.
        let handover = transfer.exchanges[slot].handover;
        let can_gain =
            transfer.is_accepted && handover.is_some_and(|it| it.next_index >= offered_count);
        let origin = transfer.origin.as_mut().filter(|_| can_gain);
        let earlier = origin.and_then(|origin| {
            let sample =
                SpreadSample { sampled_at: now, sent_count: origin.next_index, offered_count };
            origin.spread.record_sample(sample, window_us)
        });
        earlier.is_some_and(|earlier| {
            let expected_count = capacity_count.min(transfer.chunk_count - earlier.offered_count);
            let gained_count = offered_count.saturating_sub(earlier.offered_count);
            expected_count >= SPREAD_SAMPLE_CHUNKS_MIN
                && gained_count * 100 < expected_count * percent
        })
    }

    /// Promotes the sentry that has waited longest if the witness does not reach it. Returns true
    /// once every live sentry has the witness.
    pub(crate) fn check_handover(&mut self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        let slots = self.list_sentries(now, transfer_index);
        let transfer = &self.transfers[transfer_index];
        let promotion_count = transfer.origin.as_ref().map_or(0, |origin| origin.promotion_count);
        if let [slot, .., observer_slot] = slots[..]
            && promotion_count < slots.len() as u32 + EXTRA_PROMOTION_COUNT
            && (!is_reported_isolated(&self.peers[observer_slot])
                || transfer.exchanges[slot].summary_count == transfer.chunk_count)
            && self.has_spread_failed(now, transfer_index, slot, observer_slot)
        {
            self.promote_sentry(now, transfer_index, observer_slot);
        }
        let transfer = &self.transfers[transfer_index];
        let mut sentries =
            self.peers.iter().filter(|(_, peer)| peer.is_sentry && peer.is_live(now));
        transfer.origin.as_ref().is_some_and(|origin| origin.next_index == transfer.chunk_count)
            && sentries
                .all(|(slot, _)| transfer.exchanges[slot].summary_count == transfer.chunk_count)
    }

    /// Returns true if two thirds of this node's cell take no chunks from it, or it has just failed as
    /// an origin. It is then a poor observer too, which it tells its private peers.
    pub(crate) fn is_isolated(&self, now: Timestamp) -> bool {
        let Some(own) = &self.topology.membership else { return false };
        let first = self.transfers.first().filter(|first| first.is_live());
        let members = self.peers.iter().filter(|(slot, peer)| {
            let has_declined = first.is_some_and(|first| first.exchanges[*slot].has_declined);
            peer.is_cell_member() && peer.is_live(now) && peer.is_subscriber && !has_declined
        });
        now < self.isolated_until || !own.plan.is_quorum(own.cell, members.count() + 1)
    }

    /// Makes a sentry the origin of a witness that a private peer hands over.
    pub(crate) fn accept_handover(&mut self, now: Timestamp, transfer_index: TransferIndex) {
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

    /// Notes if this node is a sentry that fails to pass a witness on. Returns true if its private
    /// peer has stopped in mid-witness.
    pub(crate) fn check_accepted_handover(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> bool {
        let transfer = &self.transfers[transfer_index];
        let Some(origin) = transfer.origin.as_ref().filter(|origin| origin.is_handed_over) else {
            return false;
        };
        let unsent_count = transfer.held_count.saturating_sub(origin.next_index);
        if unsent_count > UNSENT_CHUNKS_MAX.max(3 * origin.next_index) {
            self.isolated_until = now + ISOLATION_US;
        }
        !transfer.is_complete()
            && now > transfer.progressed_at + HANDOVER_TIMEOUT_US + self.cell_load.slack_us
    }

    /// Advances a sentry's origin past the chunks that most of its cell has from another sentry.
    pub(crate) fn skip_spread_chunks(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        let transfer = &mut self.transfers[transfer_index];
        let Some(origin @ Origin { is_handed_over: true, .. }) = &mut transfer.origin else {
            return;
        };
        let members = (self.peers.iter())
            .filter(|(_, peer)| peer.is_cell_member() && peer.is_live(now))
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
