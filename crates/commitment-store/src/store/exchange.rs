//! The connections of peers, and their requests and replies for catch-up and repair.

use witness_commitment::PublicKey;
use witness_primitives::{FrameClass, PeerKey, Timestamp};
use witness_wire::{SyncReply, SyncRequest};

use super::admission::Channel;
use crate::heights::Heights;
use crate::sync::SyncState;
use crate::*;

/// Heights above the tip that a ready node repairs on connect. One signer can have filled
/// the heights beyond them, and a header recovers any of those.
const CONNECT_HEIGHT_COUNT: u64 = 256;

/// Borrows the fields one by one, so that the others remain usable.
macro_rules! borrow_sync_state {
    ($store:ident) => {
        SyncState {
            chain_id: &$store.chain_id,
            chain: &$store.chain,
            table: &mut $store.table,
            tombstones: &$store.tombstones,
            catch_up: &mut $store.catch_up,
        }
    };
}

impl CommitmentStore {
    pub fn add_peer(&mut self, now: Timestamp, peer: PeerKey, identity: PublicKey) {
        self.catch_up.set_connected(identity, true);
        let last_height = (self.chain.get_tip_height())
            .map_or(u64::MAX, |height| height.saturating_add(CONNECT_HEIGHT_COUNT));
        // Before readiness, catch-up covers the other heights.
        let heights = match self.catch_up.is_ready() {
            true => Some(Heights::new(0, last_height)),
            false => self.catch_up.get_confirmed_heights(),
        };
        self.client.add_peer(now, peer, identity, &borrow_sync_state!(self));
        if let Some((repair, heights)) = self.client.get_repair_mut(peer).zip(heights) {
            repair.queue_heights(heights);
        }
        self.survey.add_peer(peer, identity);
        self.compare_final_heights(peer);
        self.send_request(now, peer);
    }

    /// Permits several open requests to `peer`, whose `Hello` shows that it is not about to be refused.
    pub fn record_hello(&mut self, now: Timestamp, peer: PeerKey) {
        self.client.record_hello(peer);
        self.send_request(now, peer);
    }

    /// Both ends may have finalized a block, with different sides, while they were apart. Where this
    /// node has no entry, it fetches the proofs for its other peers.
    pub(super) fn compare_final_heights(&mut self, peer: PeerKey) {
        let first_height = self.get_first_retained_height();
        if let Some(repair) = self.client.get_repair_mut(peer) {
            repair.queued_final =
                self.chain.get_finalized_height().map(|it| Heights::new(first_height, it));
        }
    }

    /// Adds a peer whose identity costs nothing. It is served, and never asked: it has no vote.
    pub fn add_observer(&mut self, peer: PeerKey, identity: PublicKey) {
        self.observers.insert(peer, identity);
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        if let Some(identity) = self.client.get_identity(peer) {
            self.catch_up.set_connected(identity, false);
        }
        self.observers.remove(peer);
        self.client.remove_peer(peer);
        self.server.remove_peer(peer);
        self.lookups.remove_peer(peer);
        self.survey.remove_peer(peer);
        if self.client.list_peers().next().is_none() {
            self.missed_heights.record_isolation();
        }
    }

    /// The reply may be delayed, which limits the peer's rate. It is never an offense.
    pub fn handle_sync_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        request: &SyncRequest,
    ) -> Result<FrameClass, Box<Offense>> {
        let identity = self.client.get_identity(peer).or(self.observers.get(peer).copied());
        let is_expected = identity.is_some_and(|identity| {
            self.server.queue_request((peer, identity, self.observers.contains_key(peer)), request)
        });
        self.send_replies(now);
        Ok(if is_expected { FrameClass::Surplus } else { FrameClass::Useless })
    }

    /// A requested reply is never useless, because this node paces its own requests.
    /// After an offense, the request stays open.
    pub fn handle_sync_reply(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        reply: &SyncReply,
    ) -> Result<FrameClass, Box<Offense>> {
        self.catch_up.advance_clock(now);
        let Some(kind) = self.client.get_open_request(peer) else {
            return Ok(FrameClass::Useless);
        };
        let channel = if kind.is_catch_up() { Channel::CatchUp } else { Channel::Reconciliation };
        let survey_blocks = self.client.find_survey_blocks(peer);
        let has_news = match &survey_blocks {
            Some(blocks) => self.receive_survey_page(now, peer, blocks, reply)?,
            None => self.receive_page(now, peer, reply, channel)?,
        };
        let is_awaited =
            self.client.complete_request(now, peer, reply, &mut borrow_sync_state!(self))?;
        self.confirm_heights(now);
        self.send_request(now, peer);
        if survey_blocks.is_some() {
            self.advance_survey(now, &[peer]);
        }
        Ok(if has_news || is_awaited { FrameClass::Useful } else { FrameClass::Surplus })
    }

    /// Returns true if an item of `reply` is new.
    fn receive_page(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        reply: &SyncReply,
        channel: Channel,
    ) -> Result<bool, Box<Offense>> {
        let mut has_news = false;
        // Proofs come first: a node without a choice must not take a side that it knows is contested.
        for proof in &reply.equivocations {
            has_news |=
                self.receive_equivocation(now, Some(peer), proof, channel)? == FrameClass::Useful;
        }
        for announcement in &reply.announcements {
            let key = CommitmentKey::from(&announcement.commitment);
            if channel == Channel::Reconciliation && self.is_collecting_sides(&key) {
                self.add_side(key, announcement)?;
            } else {
                has_news |= self.receive_announcement(now, Some(peer), announcement, channel)?
                    == FrameClass::Useful;
            }
        }
        Ok(has_news)
    }

    pub(super) fn send_request(&mut self, now: Timestamp, peer: PeerKey) {
        self.send_requests_to(now, &[peer]);
    }

    pub(super) fn send_requests(&mut self, now: Timestamp) {
        self.send_requests_to(now, &Vec::from_iter(self.client.list_peers()));
    }

    fn send_requests_to(&mut self, now: Timestamp, peers: &[PeerKey]) {
        if self.get_waiting_for() != Some(WaitingFor::Schedule) {
            self.catch_up.advance_clock(now);
            self.client.send_requests(now, peers, &mut borrow_sync_state!(self), &mut self.outputs);
        }
    }

    pub(super) fn send_replies(&mut self, now: Timestamp) {
        while let Some((peer, mut page)) =
            self.server.pop_reply(now, &mut borrow_sync_state!(self), &mut self.unscheduled)
        {
            if let Some(report) = &mut page.reply.catch_up {
                report.missed_heights = self.list_missed_ranges(&report.ready_heights);
            }
            self.outputs
                .push_back(Output::Send(peer, StoreMessage::SyncReply(Box::new(page.reply))));
            page.invalid_keys.into_iter().for_each(|key| self.verify_choice(now, key));
        }
    }

    /// Asks every peer for `heights`, at which commitments that were refused may be admissible now.
    pub(super) fn reconcile_heights(&mut self, now: Timestamp, heights: Heights) {
        if let Some(heights) = heights.intersect(self.chain.get_open_heights()) {
            self.catch_up.repeat_dropped(&heights.into());
            self.client.queue_repair(heights);
        }
        self.confirm_heights(now);
        self.send_requests(now);
    }
}
