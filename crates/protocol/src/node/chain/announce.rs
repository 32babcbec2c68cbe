//! Which commitments a node accepts.
//!
//! The first commitment for a key is forwarded at once and accepted once it is on disk. Before the
//! node has caught up it is only tentative, because the node may have lost an earlier choice.

use witness_commitment::{Announcement, Commitment, CommitmentId, VerifiedAnnouncement};

use super::sync::RECENT_HEIGHT_COUNT;
use crate::ledger::Acceptance;
use crate::node::Node;
use crate::node::peers::blame::{Outcome, Usefulness, build_malformed};
use crate::node::peers::status::HEARTBEAT_GRACE_US;
use crate::peer::Slot;
use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Returns true if an announcement for `key` could change this node's state. It is checked
    /// before the signature, which costs far more.
    pub(crate) fn is_admissible(&self, key: &CommitmentKey) -> bool {
        self.ledger.entries.contains_key(key)
            || (self.ledger.is_scheduled(key)
                && !self.ledger.is_finalized(key.height)
                && self.ledger.has_room(key))
    }

    /// Like `is_admissible`, for what a peer sends. Every node forwards a new commitment to all of its
    /// peers, so without a rate limit one signer could exhaust the budgets between honest nodes.
    /// Catch-up has none, because it must find the node's earlier choices.
    fn is_admissible_from_peer(&self, now: Timestamp, key: &CommitmentKey) -> bool {
        let is_limited = self.catch_up.is_ready && !self.ledger.entries.contains_key(key);
        self.is_admissible(key) && !(is_limited && self.ledger.exceeds_rate(now, key))
    }

    pub(crate) fn has_valid_len(&self, commitment: &Commitment) -> bool {
        (1..=self.get_max_witness_len()).contains(&commitment.witness_len)
    }

    pub(crate) fn receive_announcement(
        &mut self,
        now: Timestamp,
        slot: Slot,
        announcement: &Announcement,
        is_live: bool,
    ) -> Outcome {
        let commitment = announcement.commitment;
        let key = CommitmentKey::from(&commitment);
        let entry = self.ledger.entries.get(&key);
        let chosen = entry.and_then(|entry| entry.choice).map(|(_, chosen)| chosen);
        if let Some(chosen) = chosen.filter(|chosen| chosen.commitment == commitment) {
            if is_live && entry.is_some_and(|entry| !entry.is_awaited_live) {
                self.promote_to_live(now, slot, chosen);
            }
            return Ok(Usefulness::Routine);
        }
        let is_pinned = entry.is_some_and(|e| e.pinned_root == Some(commitment.witness_root));
        let is_settled = entry.is_some_and(|entry| entry.equivocation.is_some()) && !is_pinned;
        if is_settled
            || !self.has_valid_len(&commitment)
            || !self.is_admissible_from_peer(now, &key)
        {
            self.count_surplus(now, slot, &key);
            return Ok(Usefulness::Surplus);
        }
        let verified = announcement
            .verify(&self.config.chain_id)
            .map_err(|_| Offense::InvalidSignature { commitment: *announcement })?;
        match chosen {
            Some(chosen) => {
                self.add_equivocation(
                    now,
                    None,
                    Equivocation { first: *chosen, second: *verified },
                );
            }
            None => {
                self.reserve_commitment(now, Some(slot), verified, is_live);
                self.start_fetch(now, key, is_live);
            }
        }
        Ok(Usefulness::Useful)
    }

    /// `is_live` is not signed, so the first sender's false must not keep the current block in the
    /// background, here and at the nodes behind this one.
    fn promote_to_live(&mut self, now: Timestamp, source: Slot, chosen: VerifiedAnnouncement) {
        let key = CommitmentKey::from(&chosen.commitment);
        if self.ledger.get_tip_distance(key.height) == 0
            && self.ledger.is_scheduled(&key)
            && !self.holds_body(&key)
        {
            self.ledger.entries.entry(key).or_default().is_awaited_live = true;
            let announcement = Box::new(*chosen);
            self.broadcast_message(
                Some(source),
                &Message::Announce { announcement, is_live: true },
            );
            self.start_fetch(now, key, true);
        }
    }

    /// Makes `announcement` this node's choice for its key, and forwards it.
    pub(crate) fn reserve_commitment(
        &mut self,
        now: Timestamp,
        source: Option<Slot>,
        announcement: VerifiedAnnouncement,
        is_live: bool,
    ) {
        let commitment = announcement.commitment;
        let (id, key) = (commitment.compute_id(), CommitmentKey::from(&commitment));
        if self.ledger.try_charge_rate(now, &key)
            && key.height.saturating_add(RECENT_HEIGHT_COUNT) >= self.ledger.tip_height
        {
            let announcement = Box::new(*announcement);
            self.broadcast_message(source, &Message::Announce { announcement, is_live });
        }
        if is_live {
            self.ledger.observe_live_announcement(now, key.height);
            // Every live peer answers with a heartbeat, which exposes one that has just failed.
            for peer in self.peers.iter_mut() {
                let answer_at = now + peer.delay.get_rtt_us() + HEARTBEAT_GRACE_US;
                peer.expected_by = peer.expected_by.min(answer_at);
            }
        }
        self.ledger.keys.insert(id, key);
        let entry = self.ledger.entries.entry(key).or_default();
        entry.choice = Some((id, announcement));
        entry.pinned_root = None;
        entry.is_awaited_live = is_live;
        entry.is_stored = self.catch_up.unclaimed_bodies.remove(&id);
        if self.catch_up.is_ready {
            entry.acceptance = Acceptance::Reserved;
            self.persist_record(Record::Commitment(*announcement));
        }
        self.start_timeline(now, id, &commitment, source);
        self.report_state(key.get_block());
    }

    pub(crate) fn accept_commitment(&mut self, now: Timestamp, id: CommitmentId) {
        let Some((key, entry)) = self.ledger.find_entry_mut(&id) else { return };
        let (Acceptance::Reserved, Some((_, announcement))) = (entry.acceptance, entry.choice)
        else {
            return;
        };
        entry.acceptance = Acceptance::Accepted;
        self.actions.push_back(Action::CommitmentAccepted(announcement));
        if let Some(timeline) = self.timelines.get_mut(&id) {
            timeline.persisted_at = Some(now);
        }
        if let Some(transfer_index) = self.find_transfer(&id) {
            self.transfers[transfer_index].is_accepted = true;
        }
        self.store_body(id);
        self.report_state(key.get_block());
        self.actions.push_back(Action::ChunksReadable(key.get_block()));
    }

    pub(crate) fn receive_equivocation(
        &mut self,
        now: Timestamp,
        slot: Slot,
        proof: &Equivocation,
    ) -> Outcome {
        let key = proof.get_key();
        if self.ledger.entries.get(&key).is_some_and(|entry| entry.equivocation.is_some()) {
            return Ok(Usefulness::Routine);
        }
        if !self.is_admissible_from_peer(now, &key) {
            return Ok(Usefulness::Surplus);
        }
        proof.verify(&self.config.chain_id).map_err(|error| {
            build_malformed(format!("the proof of equivocation is invalid: {error}"))
        })?;
        self.add_equivocation(now, Some(slot), *proof);
        Ok(Usefulness::Useful)
    }

    /// Records a verified proof. The first one per (signer, height) is spread and becomes evidence.
    pub(crate) fn add_equivocation(
        &mut self,
        now: Timestamp,
        source: Option<Slot>,
        proof: Equivocation,
    ) {
        let key = proof.get_key();
        let is_first = self.ledger.list_siblings(&key).all(|entry| entry.equivocation.is_none());
        let entry = self.ledger.entries.entry(key).or_default();
        entry.equivocation = Some(Box::new(proof));
        if entry.acceptance == Acceptance::Tentative
            && let Some((id, _)) = entry.choice.take()
        {
            self.catch_up
                .unclaimed_bodies
                .extend(std::mem::take(&mut entry.is_stored).then_some(id));
            self.discard_commitment(key, id);
        }
        self.persist_record(Record::Equivocation(proof));
        if self.ledger.try_charge_rate(now, &key) && is_first {
            self.broadcast_message(source, &Message::Equivocation(Box::new(proof)));
        }
        if is_first {
            self.record_evidence(key.producer, Offense::Equivocation(proof));
        }
        self.report_state(key.get_block());
    }
}
