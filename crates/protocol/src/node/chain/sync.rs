//! Reconciliation of commitments, and catch-up after a start.
//!
//! A node asks its peers on connect, on a schedule update, and for a header that has no commitment.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{Announcement, CommitmentId};

use crate::ledger::{Acceptance, get_key_range};
use crate::limits::{MILLISECOND_US, SECOND_US, SYNC_PAGE_ITEMS_MAX};
use crate::node::Node;
use crate::node::peers::blame::{Outcome, Usefulness};
use crate::peer::Slot;
use crate::wire::get_frame_len;
use crate::*;

/// Heights below the tip that a ready node still reconciles on connect, and still forwards.
pub(crate) const RECENT_HEIGHT_COUNT: u64 = 256;
const EMPTY_REPLY_LEN: u64 = 17;
const CATCH_UP_REPLY_COUNT: usize = 3;
/// After the first reply, a peer that has not answered within this time counts as unreachable.
const CATCH_UP_TIMEOUT_US: u64 = SECOND_US;
/// An announcement normally follows its header within this time. Later queries back off.
const HEADER_QUERY_US: u64 = 200 * MILLISECOND_US;
const HEADER_QUERY_US_MAX: u64 = 16 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    pub is_ready: bool,
    /// Stored bodies whose commitments are not on record, until catch-up ends.
    pub unclaimed_bodies: BTreeSet<CommitmentId>,
    pub unscheduled: super::unscheduled::Unscheduled,
    /// The ready peers that have replied. Nodes that lost their disks together would otherwise
    /// confirm each other's empty ledgers; their replies only start the timeout.
    replied_peers: BTreeSet<witness_commitment::PublicKey>,
    /// The first complete reply, or a later page with new commitments.
    timeout_started_at: Option<Timestamp>,
    /// Headers without a commitment, each with the time of its next query and the last interval.
    header_queries: BTreeMap<BlockId, (Timestamp, u64)>,
    next_query_at: Timestamp,
}

impl<S: ChunkScheme> Node<S> {
    /// Asks a new peer for everything that this node may have missed.
    pub(crate) fn start_sync(&mut self, slot: Slot) {
        let mut first_height = self.ledger.get_first_open_height();
        if self.catch_up.is_ready {
            first_height =
                first_height.max(self.ledger.tip_height.saturating_sub(RECENT_HEIGHT_COUNT));
        }
        if !self.ledger.schedule.get_turns().is_empty() {
            self.request_sync(slot, (first_height, u64::MAX));
        }
        if self.catch_up.is_ready {
            // A peer could otherwise repeat the recent announcements free of charge by reconnecting.
            self.peers[slot].sync.repeat_allowance = 0;
        }
    }

    pub(crate) fn request_sync_from_all(&mut self, heights: (u64, u64)) {
        for slot in self.peers.list_slots() {
            self.request_sync(slot, heights);
        }
    }

    fn request_sync(&mut self, slot: Slot, (first_height, last_height): (u64, u64)) {
        let first_height = first_height.max(self.ledger.get_first_open_height());
        let last_height = last_height.max(first_height);
        let sync = &mut self.peers[slot].sync;
        if sync.outstanding.is_some() {
            let (first, last) = sync.queued.unwrap_or((first_height, last_height));
            sync.queued = Some((first.min(first_height), last.max(last_height)));
            return;
        }
        sync.outstanding = Some((first_height, last_height));
        let known = self.ledger.entries.range(get_key_range(first_height, last_height));
        sync.repeat_allowance = known.count();
        self.send(slot, Message::SyncRequest { first_height, last_height });
    }

    /// Schedules queries for a header that has no commitment.
    pub(crate) fn query_header(&mut self, now: Timestamp, key: CommitmentKey) {
        // With other hashes at this height, the announcement may have been refused at the cap.
        if self.ledger.list_siblings(&key).next().is_some() {
            self.request_sync_from_all((key.height, key.height));
        }
        let query_at = now + HEADER_QUERY_US;
        self.catch_up.header_queries.insert(key.get_block(), (query_at, HEADER_QUERY_US));
        self.catch_up.next_query_at = self.catch_up.next_query_at.min(query_at);
    }

    pub(crate) fn receive_sync_request(
        &mut self,
        now: Timestamp,
        slot: Slot,
        first_height: u64,
        last_height: u64,
    ) -> Outcome {
        // Reads pause during a debt, so this request did not wait for the previous reply.
        if self.peers[slot].account.sync.get_debt_end() > now {
            return Ok(Usefulness::Useless);
        }
        let mut reply =
            SyncReply { is_catching_up: !self.catch_up.is_ready, ..SyncReply::default() };
        let keys = get_key_range(first_height, last_height.max(first_height));
        let mut previous_height = None;
        for (visited_count, (key, entry)) in self.ledger.entries.range(keys).rev().enumerate() {
            let item_count = reply.equivocations.len() + reply.announcements.len();
            // A page ends between two heights, unless one height alone would overflow it.
            // Descheduled entries count, or a short request could make this loop visit them all.
            let is_full = item_count.max(visited_count) >= SYNC_PAGE_ITEMS_MAX / 2;
            if previous_height != Some(key.height) && is_full {
                reply.next_last_height = Some(key.height);
                break;
            }
            previous_height = Some(key.height);
            if item_count + 2 > SYNC_PAGE_ITEMS_MAX || !self.ledger.is_scheduled(key) {
                continue;
            }
            reply.equivocations.extend(entry.equivocation.as_deref());
            if let Some((id, announcement)) = entry.choice {
                let is_live = self
                    .find_transfer(&id)
                    .is_some_and(|t| self.transfers[t].is_announced_live(now));
                reply.announcements.push((*announcement, is_live));
            }
        }
        let message = Message::SyncReply(Box::new(reply));
        self.peers[slot].account.sync.charge(now, get_frame_len::<S>(&message) as u64);
        self.send(slot, message);
        self.enforce_budgets(now, slot);
        Ok(Usefulness::Routine)
    }

    pub(crate) fn receive_sync_reply(
        &mut self,
        now: Timestamp,
        slot: Slot,
        reply: &SyncReply,
    ) -> Outcome {
        let Some((first_height, last_height)) = self.peers[slot].sync.outstanding.take() else {
            return Ok(Usefulness::Flood);
        };
        if !self.catch_up.is_ready {
            self.hold_unscheduled(self.peers[slot].identity, reply);
        }
        let entry_count = self.ledger.entries.len();
        // Proofs come first: a node without a choice must not take a side that it knows is contested.
        for proof in &reply.equivocations {
            let usefulness = self.receive_equivocation(now, slot, proof)?;
            self.charge_sync_item(now, slot, usefulness, 2 * Announcement::ENCODED_LEN);
        }
        for (announcement, is_live) in &reply.announcements {
            let usefulness = self.receive_announcement(now, slot, announcement, *is_live)?;
            self.charge_sync_item(now, slot, usefulness, Announcement::ENCODED_LEN + 1);
        }
        if self.ledger.entries.len() > entry_count {
            // One empty reply must not cut short a long one, whose last page may hold a lost choice.
            self.catch_up.timeout_started_at = self.catch_up.timeout_started_at.map(|_| now);
        }
        // After the first page a ready node skips what is far above its tip, where one signer can have
        // filled the ledger. A header recovers any of those.
        let height_max = match self.catch_up.is_ready {
            true => self.ledger.tip_height.saturating_add(RECENT_HEIGHT_COUNT),
            false => u64::MAX,
        };
        let next = (reply.next_last_height.map(|next| next.min(height_max)))
            .filter(|next| (first_height..last_height).contains(next));
        let peer = &mut self.peers[slot];
        if let Some(last_height) = next {
            peer.sync.outstanding = Some((first_height, last_height));
            self.send(slot, Message::SyncRequest { first_height, last_height });
        } else if let Some(heights) = peer.sync.queued.take() {
            self.request_sync(slot, heights);
        } else if !self.catch_up.is_ready {
            peer.sync.has_replied = true;
            self.catch_up.replied_peers.extend((!reply.is_catching_up).then_some(peer.identity));
            self.catch_up.timeout_started_at.get_or_insert(now);
            self.check_readiness(now);
        }
        // The items are charged above. This bounds the number of empty pages.
        self.account_for_frame(now, slot, EMPTY_REPLY_LEN, Ok(Usefulness::Routine));
        Ok(Usefulness::Useful)
    }

    fn charge_sync_item(&mut self, now: Timestamp, slot: Slot, usefulness: Usefulness, len: usize) {
        let allowance = &mut self.peers[slot].sync.repeat_allowance;
        if usefulness == Usefulness::Routine && *allowance > 0 {
            *allowance -= 1;
        } else {
            self.charge_bytes(now, slot, len as u64, usefulness);
        }
    }

    pub(crate) fn maintain_sync(&mut self, now: Timestamp) {
        self.check_readiness(now);
        if now < self.catch_up.next_query_at {
            return;
        }
        let (ledger, mut due, mut next_query_at) = (&self.ledger, None, Timestamp::MAX);
        let mut is_tip_overdue = false;
        self.catch_up.header_queries.retain(|block, (query_at, interval_us)| {
            let key = ledger.get_scheduled_key(*block);
            let is_answered = key.is_some_and(|key| ledger.entries.contains_key(&key));
            if is_answered
                || !ledger.headers.contains_key(block)
                || ledger.is_finalized(block.height)
            {
                return false;
            }
            if now >= *query_at {
                is_tip_overdue |=
                    block.height == ledger.tip_height && *interval_us > HEADER_QUERY_US;
                *interval_us = (*interval_us * 2).min(HEADER_QUERY_US_MAX);
                *query_at = now + *interval_us;
                if key.is_some() {
                    due = Some((due.map_or(block.height, |(first, _)| first), block.height));
                }
            }
            next_query_at = next_query_at.min(*query_at);
            true
        });
        self.catch_up.next_query_at = next_query_at;
        if let Some(heights) = due {
            self.request_sync_from_all(heights);
            if is_tip_overdue {
                self.add_extra_peers(now, 1);
            }
        }
    }

    /// Ends catch-up once 3 ready peers have replied, or all reachable peers have, and at least one
    /// if any peer is known.
    pub(crate) fn check_readiness(&mut self, now: Timestamp) {
        if self.catch_up.is_ready || self.ledger.schedule.get_turns().is_empty() {
            return;
        }
        let expected_count = self.count_known_peers(CATCH_UP_REPLY_COUNT);
        let is_reply_expected = self.dialer.is_first_dial_pending()
            || self.peers.iter().any(|(_, peer)| peer.is_live(now) && !peer.sync.has_replied);
        let timeout_us = if is_reply_expected { CATCH_UP_TIMEOUT_US } else { HEADER_QUERY_US };
        let has_timed_out =
            self.catch_up.timeout_started_at.is_some_and(|at| now >= at + timeout_us);
        if self.catch_up.replied_peers.len() < expected_count && !has_timed_out {
            return;
        }
        self.catch_up.is_ready = true;
        self.actions.push_back(Action::Ready);
        for entry in self.ledger.entries.values_mut() {
            if let (Acceptance::Tentative, Some((_, announcement))) =
                (entry.acceptance, entry.choice)
            {
                entry.acceptance = Acceptance::Reserved;
                self.actions.push_back(Action::Persist(Record::Commitment(*announcement)));
            }
        }
        let unclaimed = std::mem::take(&mut self.catch_up.unclaimed_bodies);
        self.actions.extend(unclaimed.into_iter().map(Action::DeleteBody));
        self.report_all_states();
    }
}
