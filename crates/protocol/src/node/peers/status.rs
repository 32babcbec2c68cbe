//! Heartbeats, and this node's offers in them.
//!
//! Each heartbeat promises the next one, so silence is detected within the promised interval plus
//! a grace period. The interval is short only towards peers that a live transfer depends on.

use super::blame::{Outcome, Usefulness};
use crate::limits::MILLISECOND_US;
use crate::node::Node;
use crate::peer::{Peer, Slot};
use crate::transfer::Transfer;
use crate::*;

pub(crate) const HEARTBEAT_GRACE_US: u64 = 75 * MILLISECOND_US;
/// During a live transfer: towards the cell and its tree neighbors, and towards other peers.
const TREE_INTERVAL_US: u64 = 40 * MILLISECOND_US;
const OTHER_INTERVAL_US: u64 = 100 * MILLISECOND_US;
/// A peer that has depended on offers gets them at the shorter interval into the next block.
const DEPENDENCE_US: u64 = 2500 * MILLISECOND_US;
/// A heartbeat this close to being due shares a write with a chunk.
const PIGGYBACK_LEAD_US: u64 = 15 * MILLISECOND_US;
/// Linux restarts slow start after 200 ms of idleness, which matters only on a long path.
const IDLE_LONG_PATH_INTERVAL_US: u64 = 140 * MILLISECOND_US;
const IDLE_INTERVAL_US: u64 = 400 * MILLISECOND_US;
pub(crate) const LONG_PATH_RTT_US: u64 = 8 * MILLISECOND_US;
/// A producer's relay has hundreds of random peers, whose heartbeats at one tick would interrupt its chunks.
/// All but this many wait for later ticks, up to this time.
const RANDOM_STATUS_COUNT_MAX: usize = 20;
const POSTPONEMENT_US_MAX: u64 = 40 * MILLISECOND_US;
/// Caps the load that a peer can claim.
const LOAD_US_MAX: u64 = 500 * MILLISECOND_US;

impl<S: ChunkScheme> Node<S> {
    /// Returns true if the peer in `slot` should get this node's current `Have`.
    fn has_unsent_offer(transfer: &Transfer<S::Verified>, slot: Slot, peer: &Peer) -> bool {
        let exchange = &transfer.exchanges[slot];
        if exchange.is_corrupt || exchange.sent_version == Some(transfer.get_have_version(peer)) {
            return false;
        }
        // A background download introduces itself once, and once more if it stalls.
        let needs_sources =
            !transfer.is_complete() && (exchange.sent_version.is_none() || transfer.is_stalled);
        needs_sources || exchange.summary.is_some() || transfer.is_live()
    }

    fn get_status_interval_us(&self, slot: Slot) -> u64 {
        let peer = &self.peers[slot];
        // The heartbeats of a whole cell can fill a slow link, whose node needs only the offers.
        if peer.cell.is_some() && (self.slow_link.is_some() || !peer.is_subscriber) {
            let is_offering = self.slow_link.is_none() && self.has_live_download();
            return if is_offering { OTHER_INTERVAL_US } else { IDLE_INTERVAL_US };
        }
        let get_active_interval_us = |transfer: &Transfer<S::Verified>| {
            let exchange = &transfer.exchanges[slot];
            let is_peer_busy = exchange.summary_count < transfer.chunk_count
                && (exchange.summary.is_some() || transfer.origin.is_some());
            let is_active = !transfer.is_stalled && (!transfer.is_complete() || is_peer_busy);
            let is_near = peer.is_cell_member()
                || self.is_tree_neighbor(transfer.tree, peer.cell)
                || peer.depended_at.is_some_and(|at| peer.status_due_at < at + DEPENDENCE_US);
            let is_near = transfer.is_live() && is_near;
            is_active.then_some(if is_near { TREE_INTERVAL_US } else { OTHER_INTERVAL_US })
        };
        self.transfers.iter().find_map(get_active_interval_us).unwrap_or(
            match peer.delay.measured_rtt_us {
                Some(..LONG_PATH_RTT_US) => IDLE_INTERVAL_US,
                _ => IDLE_LONG_PATH_INTERVAL_US,
            },
        )
    }

    pub(crate) fn send_due_statuses(&mut self, now: Timestamp) {
        let (mut backlog_us, mut postponable_count) = (None, 0);
        for slot in 0..self.peers.get_slot_count() {
            let Some(peer) = self.peers.get(slot) else { continue };
            // An offer is urgent if it is the first or last one, or if the peer depends on offers.
            let is_urgent = |transfer: &Transfer<S::Verified>| {
                let is_first = transfer.exchanges[slot].sent_version.is_none();
                let is_awaited = peer.cell.is_none() && transfer.is_live() && peer.is_live(now);
                (is_first || is_awaited || transfer.is_complete())
                    && Self::has_unsent_offer(transfer, slot, peer)
            };
            if now < peer.status_due_at && !self.transfers.iter().any(is_urgent) {
                continue;
            }
            let can_wait =
                peer.role == PeerRole::Random && now < peer.status_due_at + POSTPONEMENT_US_MAX;
            postponable_count += usize::from(can_wait);
            if !can_wait || postponable_count <= RANDOM_STATUS_COUNT_MAX {
                let backlog_us = *backlog_us.get_or_insert_with(|| self.get_backlog_us());
                self.send_status_with_backlog(now, slot, backlog_us);
            }
        }
    }

    /// Sends a heartbeat that is nearly due, just before a chunk.
    pub(crate) fn piggyback_status(&mut self, now: Timestamp, slot: Slot) {
        let peer = &self.peers[slot];
        if now + PIGGYBACK_LEAD_US >= peer.status_due_at
            || now >= peer.status_sent_at + TREE_INTERVAL_US
        {
            self.send_status(now, slot);
        }
    }

    pub(crate) fn send_status(&mut self, now: Timestamp, slot: Slot) {
        self.send_status_with_backlog(now, slot, self.get_backlog_us());
    }

    /// Sends one `Status` per transfer that has news for the peer, or one without a `Have`.
    fn send_status_with_backlog(&mut self, now: Timestamp, slot: Slot, backlog_us: u64) {
        let interval_us = self.get_status_interval_us(slot);
        let peer = &mut self.peers[slot];
        let interval_us = if peer.get_silence_us(now) > IDLE_INTERVAL_US {
            IDLE_INTERVAL_US
        } else {
            interval_us
        };
        (peer.status_sent_at, peer.status_due_at) = (now, now + interval_us);
        let status = self.build_status(now, slot, interval_us, backlog_us);
        let mut is_sent = false;
        for transfer_index in 0..self.transfers.len() {
            let transfer = &mut self.transfers[transfer_index];
            let peer = &self.peers[slot];
            if Self::has_unsent_offer(transfer, slot, peer) {
                transfer.exchanges[slot].sent_version = Some(transfer.get_have_version(peer));
                if transfer.origin.is_some() && peer.cell.is_some() {
                    // An empty offer would attract pushes and duties.
                    let id = transfer.id;
                    self.send(slot, Message::Decline { id });
                    continue;
                }
                is_sent = true;
                let have = Some(Have {
                    id: transfer.id,
                    chunks: transfer.get_offered_chunks(peer),
                    tree: transfer.tree,
                    is_stalled: transfer.is_stalled,
                    inactive_members: self.inactive_members,
                });
                self.send(slot, Message::Status(Status { have, ..status.clone() }));
            }
        }
        if !is_sent {
            self.send(slot, Message::Status(status));
        }
    }

    /// Returns the heartbeat for the peer in `slot`, without a `Have`.
    fn build_status(
        &self,
        now: Timestamp,
        slot: Slot,
        interval_us: u64,
        backlog_us: u64,
    ) -> Status {
        let peer = &self.peers[slot];
        let oldest_pushes = (self.transfers.first().into_iter()).flat_map(|transfer| {
            [transfer.exchanges[slot].deferred.front(), transfer.member_pushes.front()]
        });
        let queue_age_us =
            oldest_pushes.flatten().map(|push| now - push.queued_at).fold(backlog_us, u64::max);
        let bypass = self.get_bypass(now, peer);
        let is_sentry = self.is_sentry_of(peer);
        // A sentry only hands a private peer's chunk on to one member.
        let duty_cost_us =
            if is_sentry { self.pacer.get_send_time_us(1) } else { self.get_duty_cost_us() };
        let private_percent = self.get_private_percent(now, peer);
        let is_link_slow = self.is_link_slow(now);
        let is_idle = interval_us > OTHER_INTERVAL_US;
        let tick_us = if is_idle { crate::node::MAINTENANCE_TICK_US } else { 0 };
        Status {
            sent_at: now,
            interval_us: (interval_us + tick_us) as u32,
            min_delay_us: peer.delay.get_min_delay_us(),
            queue_delay_us: peer.get_reported_delay_us(now, is_link_slow),
            queue_age_us: queue_age_us.try_into().unwrap_or(u32::MAX),
            backlog_us: (backlog_us + self.cell_load.inbound_wait_us).min(LOAD_US_MAX) as u32,
            duty_cost_us: duty_cost_us.min(LOAD_US_MAX) as u32,
            is_sentry,
            bypass,
            private_percent: private_percent.try_into().unwrap_or(u16::MAX),
            have: None,
        }
    }

    pub(crate) fn receive_status(&mut self, now: Timestamp, slot: Slot, status: Status) -> Outcome {
        let peer = &mut self.peers[slot];
        let is_first = peer.delay.get_min_delay_us().is_none();
        let previous_queue_us = peer.delay.inbound_queue_us;
        peer.delay.observe_status(now, &status);
        peer.record_reported_delay(now, status.queue_delay_us);
        let limit_load = |load_us: u32| u64::from(load_us).min(LOAD_US_MAX);
        peer.expected_by = now + limit_load(status.interval_us) + HEARTBEAT_GRACE_US;
        peer.busy_until = now + limit_load(status.backlog_us);
        peer.duty_cost_us = limit_load(status.duty_cost_us);
        peer.queue_age_us = status.queue_age_us.into();
        peer.is_sentry = status.is_sentry && peer.role == PeerRole::Configured;
        peer.bypass = status.bypass;
        peer.private_percent = status.private_percent.into();
        self.detect_heartbeat_hold(now, slot, previous_queue_us);
        self.request_padding(now, slot);
        if is_first {
            // The answer completes the peer's measurement of the round trip.
            self.send_status(now, slot);
        }
        self.transfers.iter_mut().for_each(|transfer| transfer.resume_pushes(slot));
        match status.have {
            Some(have) => self.receive_have(now, slot, have),
            None => Ok(Usefulness::Routine),
        }
    }
}
