//! Which announcements and proofs from peers are recorded.

use witness_commitment::{Announcement, Commitment, VerifiedAnnouncement};
use witness_primitives::{FrameClass, PeerKey, Timestamp};

use crate::heights::Heights;
use crate::limits::{BLOCKS_PER_HEIGHT_MAX, SENTRY_BLOCKS_PER_HEIGHT_MAX};
use crate::table::Acceptance;
use crate::*;

/// How an item reached this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Channel {
    Flood,
    Reconciliation,
    /// No signer's quota applies, because the item may be this node's lost choice.
    CatchUp,
}

impl CommitmentStore {
    /// Only an invalid signature is an offense. The cheaper checks come before it.
    pub fn handle_announcement(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        announcement: &Announcement,
    ) -> Result<FrameClass, Box<Offense>> {
        self.hold_if_unscheduled(now, peer, announcement);
        let class = self.receive_announcement(now, Some(peer), announcement, Channel::Flood)?;
        let key = CommitmentKey::from(&announcement.commitment);
        if class == FrameClass::Useful && !self.catch_up.is_confirmed(key.height) {
            self.send_requests(now);
        }
        Ok(class)
    }

    fn hold_if_unscheduled(&mut self, now: Timestamp, peer: PeerKey, announcement: &Announcement) {
        if !self.chain.is_scheduled(&(&announcement.commitment).into())
            && let Some(identity) = self.client.get_identity(peer)
        {
            self.unscheduled.add_announcement(identity, *announcement);
            self.outputs.extend(self.unscheduled.take_record(now).map(Output::Persist));
        }
    }

    /// Admits the announcements that have waited for the schedule. An invalid signature ends those
    /// of its sender, which bounds the verifications.
    pub(super) fn admit_unscheduled(&mut self, now: Timestamp) {
        // Proofs come first, as in a reply.
        for proof in self.unscheduled.list_equivocations(&self.chain, &self.chain_id) {
            _ = self.receive_equivocation(now, None, &proof, Channel::Reconciliation);
        }
        for announcements in self.unscheduled.take_decided(&self.chain) {
            for announcement in &announcements {
                let result =
                    self.receive_announcement(now, None, announcement, Channel::Reconciliation);
                if result.is_err() {
                    break;
                }
            }
        }
    }

    pub fn handle_equivocation(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        proof: &Equivocation,
    ) -> Result<FrameClass, Box<Offense>> {
        self.hold_if_unscheduled(now, peer, &proof.first);
        self.hold_if_unscheduled(now, peer, &proof.second);
        self.receive_equivocation(now, Some(peer), proof, Channel::Flood)
    }

    pub(super) fn has_valid_len(&self, commitment: &Commitment) -> bool {
        (1..=self.witness_limits.get_limit(commitment.height)).contains(&commitment.witness_len)
    }

    /// Returns true if catch-up may have dropped `key` for its siblings. Only its header or its
    /// publish lets the node choose, because each repeats catch-up.
    pub(super) fn may_be_dropped_sibling(&self, key: &CommitmentKey) -> bool {
        self.catch_up.has_overflow(key.height)
            && !self.chain.has_header(key)
            && !self.chain.publish_keys.contains(key)
            && self.table.list_siblings(key).count() >= BLOCKS_PER_HEIGHT_MAX
    }

    fn exceeds_sibling_limit(&self, key: &CommitmentKey) -> bool {
        let count_max = match self.is_sentry && self.chain.get_tip_height().is_none() {
            true => SENTRY_BLOCKS_PER_HEIGHT_MAX,
            false => BLOCKS_PER_HEIGHT_MAX,
        };
        !self.chain.publish_keys.contains(key)
            && (self.may_be_dropped_sibling(key) || self.has_unconfirmed_siblings(key, count_max))
    }

    /// Returns true if neither the signer's quota nor the shared budget for forwarding applies to `key`.
    /// Near a stale header, a sentry admits `SENTRY_BLOCKS_PER_HEIGHT_MAX` siblings, and exempts only the first.
    pub(super) fn is_quota_exempt(&self, key: &CommitmentKey) -> bool {
        let is_excess_sibling = self.is_sentry
            && self.chain.get_tip_height().is_none()
            && self.has_unconfirmed_siblings(key, BLOCKS_PER_HEIGHT_MAX);
        self.chain.is_near_header(key) && !is_excess_sibling
    }

    /// Returns true if the limit on siblings does not apply to the announcement of `key` by `peer`.
    fn is_paced_sibling(&mut self, now: Timestamp, peer: PeerKey, key: &CommitmentKey) -> bool {
        !self.may_be_dropped_sibling(key)
            && !self.has_unconfirmed_siblings(key, SENTRY_BLOCKS_PER_HEIGHT_MAX)
            && self.quota.check_sibling_rate(now, &self.chain, peer, key)
    }

    /// Returns true if `key` has an entry or may get one. What catch-up has to drop is marked, so
    /// that a round is repeated before any commitment for it becomes final.
    fn is_admissible(
        &mut self,
        now: Timestamp,
        peer: Option<PeerKey>,
        key: &CommitmentKey,
        channel: Channel,
        is_proof: bool,
    ) -> bool {
        if self.table.get_entry(key).is_some() {
            return true;
        }
        // This node may be the only path between two nodes that have finalized different sides.
        let is_retained_proof = is_proof && key.height >= self.get_first_retained_height();
        if (self.chain.is_finalized(key.height) && !is_retained_proof) || self.is_closed(key) {
            return false;
        }
        let is_catch_up = channel == Channel::CatchUp;
        let is_live = channel == Channel::Flood || self.chain.is_near_header(key);
        if !self.chain.is_scheduled(key)
            || !(self.make_room(now) || (is_live && self.has_reserve(key)))
        {
            self.mark_dropped(key, channel);
            false
        } else if self.exceeds_sibling_limit(key)
            && !peer.is_some_and(|peer| {
                channel == Channel::Flood && !is_proof && self.is_paced_sibling(now, peer, key)
            })
        {
            if is_catch_up {
                self.catch_up.mark_overflow(key.height);
            }
            false
        } else if is_catch_up
            || self.is_quota_exempt(key)
            || self.quota.has_budget(now, &self.chain, key)
        {
            true
        } else {
            if let Some(repair) = peer.and_then(|peer| self.client.get_repair_mut(peer)) {
                if channel == Channel::Reconciliation {
                    repair.refused_height =
                        Some(key.height.min(repair.refused_height.unwrap_or(u64::MAX)));
                }
                // Otherwise the header causes a query.
                if self.chain.get_tip_height().is_none() {
                    repair.queue_retry(now, Heights::from_height(key.height));
                }
            }
            false
        }
    }

    fn mark_dropped(&mut self, key: &CommitmentKey, channel: Channel) {
        if channel == Channel::CatchUp {
            self.catch_up.mark_dropped(Heights::from_height(key.height));
        }
    }

    fn charge_quota(&mut self, now: Timestamp, key: &CommitmentKey, channel: Channel) {
        if channel != Channel::CatchUp && self.table.get_entry(key).is_none() {
            if !self.is_quota_exempt(key) {
                self.quota.charge_key(now, &self.chain, key);
            }
            if self.table.list_siblings(key).next().is_some() {
                self.quota.charge_sibling(now, key);
            }
        }
    }

    pub(super) fn receive_announcement(
        &mut self,
        now: Timestamp,
        peer: Option<PeerKey>,
        announcement: &Announcement,
        channel: Channel,
    ) -> Result<FrameClass, Box<Offense>> {
        let commitment = &announcement.commitment;
        let key = CommitmentKey::from(commitment);
        self.verify_choice(now, key);
        let entry = self.table.get_entry(&key);
        let chosen = self.get_known_announcement(&key);
        if chosen.is_some_and(|chosen| chosen.commitment == *commitment) {
            return Ok(FrameClass::Control);
        }
        if entry.is_none() && self.is_excluded(announcement) {
            return Ok(FrameClass::Surplus);
        }
        let pin = entry.and_then(|entry| entry.get_pin());
        let is_pinned = pin.is_some_and(|pin| pin.matches_commitment(commitment))
            && self.may_be_pinned(announcement);
        if entry.is_some_and(|entry| entry.conflict.is_some()) && !is_pinned {
            return Ok(FrameClass::Surplus);
        }
        // A conflict is proof whatever its length.
        let is_oversize = (chosen.is_none() || is_pinned) && !self.has_valid_len(commitment);
        if is_oversize && (channel != Channel::CatchUp || is_pinned || commitment.witness_len == 0)
        {
            return Ok(FrameClass::Useless);
        }
        if !self.is_admissible(now, peer, &key, channel, false) {
            let is_scheduled = self.chain.is_scheduled(&key);
            return Ok(if is_scheduled { FrameClass::Surplus } else { FrameClass::Useless });
        }
        let verified = (announcement.verify(&self.chain_id))
            .map_err(|_| Offense::InvalidSignature { commitment: *announcement })?;
        self.charge_quota(now, &key, channel);
        match chosen {
            _ if is_pinned => {
                self.choose_pinned(verified);
                self.retain_recalled(now, key);
            }
            Some(chosen) => {
                self.add_proof(now, None, Equivocation { first: chosen, second: *verified });
            }
            None if is_oversize && self.match_header_root(commitment) != Some(false) => {
                self.mark_dropped(&key, channel);
                self.table.insert_choice(verified, Acceptance::Tentative);
            }
            None => {
                if channel == Channel::Flood {
                    self.client.record_announcement(key);
                    self.missed_heights.record_announcement(key.height);
                    self.chain.record_announcement(now, key);
                }
                let should_forward = (channel == Channel::Flood
                    || self.quota.try_charge_forward(now, &self.chain, &key))
                    && (self.is_quota_exempt(&key) || self.quota.try_charge_shared_forward(now, 1));
                // A tombstone shows that this was the choice, so a conflict must not discard it.
                let is_final =
                    self.tombstones.contains_key(&key) || self.catch_up.is_confirmed(key.height);
                self.add_choice(verified, peer, should_forward, is_final);
            }
        }
        Ok(FrameClass::Useful)
    }

    pub(super) fn receive_equivocation(
        &mut self,
        now: Timestamp,
        peer: Option<PeerKey>,
        proof: &Equivocation,
        channel: Channel,
    ) -> Result<FrameClass, Box<Offense>> {
        let key = CommitmentKey::from(proof);
        if self.table.get_entry(&key).is_some_and(|entry| entry.conflict.is_some()) {
            return Ok(FrameClass::Control);
        }
        // An entry without the earlier choice would permit a pin of the other side.
        if self.table.get_entry(&key).is_none() && self.tombstones.contains_key(&key) {
            return Ok(FrameClass::Surplus);
        }
        if !self.is_admissible(now, peer, &key, channel, true) {
            return Ok(FrameClass::Useless);
        }
        verify_equivocation(proof, &self.chain_id).map_err(Offense::from)?;
        self.charge_quota(now, &key, channel);
        self.add_proof(now, peer, *proof);
        Ok(FrameClass::Useful)
    }

    /// Makes `announcement` the choice for its key, which must have none, unless its header rejects it.
    pub(super) fn add_choice(
        &mut self,
        announcement: VerifiedAnnouncement,
        source: Option<PeerKey>,
        should_forward: bool,
        is_final: bool,
    ) {
        let key = CommitmentKey::from(&announcement.commitment);
        let is_final = match self.match_header_root(&announcement.commitment) {
            Some(false) => return self.chain.set_rejected(announcement),
            has_root => is_final || has_root.is_some(),
        };
        let acceptance = if is_final { Acceptance::Reserved } else { Acceptance::Tentative };
        let id = self.table.insert_choice(announcement, acceptance);
        self.quota.observe_key(&key);
        self.outputs.push_back(Output::Reserved { id, announcement, source, should_forward });
        if is_final {
            self.persist_record(StoreRecord::Commitment(*announcement));
        }
        self.outputs.push_back(Output::BlockChanged(key.get_block()));
    }

    /// Makes the side that the validator pinned the final choice.
    pub(super) fn choose_pinned(&mut self, announcement: VerifiedAnnouncement) {
        if !self.may_be_pinned(&announcement) {
            return;
        }
        let replaced = self.table.remove_choice((&announcement.commitment).into());
        self.outputs.extend(replaced.map(Output::Discarded));
        self.add_choice(announcement, None, true, true);
    }

    /// Records a verified proof, and spreads it at the rate of the signer's quota.
    pub(super) fn add_proof(
        &mut self,
        now: Timestamp,
        source: Option<PeerKey>,
        proof: Equivocation,
    ) {
        let key = CommitmentKey::from(&proof);
        let is_first = self.table.list_siblings(&key).all(|(_, entry)| entry.conflict.is_none());
        let is_late = self.chain.is_finalized(key.height);
        self.table.insert_proof(proof, is_late);
        if self.table.has_tentative_choice(&key) {
            self.outputs.extend(self.table.remove_choice(key).map(Output::Withdrawn));
        }
        let build_record =
            if is_late { StoreRecord::LateEquivocation } else { StoreRecord::Equivocation };
        // A crash can come between the two records, and only an unknown proof adds its evidence.
        self.record_evidence(key.producer, Offense::Equivocation(proof));
        self.persist_record(build_record(proof));
        let should_forward = match is_first {
            true => self.quota.try_charge_forward(now, &self.chain, &key),
            false => self.quota.try_charge_forward_budget(now, key.producer),
        };
        if should_forward
            && (self.is_quota_exempt(&key) || self.quota.try_charge_shared_forward(now, 2))
        {
            self.forward_proof(source, proof);
        } else {
            self.quota.defer_proof(key, source);
        }
        self.apply_header_root(now, key);
        self.outputs.push_back(Output::BlockChanged(key.get_block()));
    }

    fn forward_proof(&mut self, source: Option<PeerKey>, proof: Equivocation) {
        let peers = self.client.list_peers().chain(self.observers.keys());
        let peers = peers.filter(|peer| Some(*peer) != source);
        let message = StoreMessage::Equivocation(Box::new(proof));
        self.outputs.extend(peers.map(|peer| Output::Send(peer, message.clone())));
    }

    /// Forwards the proofs that have waited for the quota. A peer that has a choice would never ask for them.
    pub(super) fn forward_deferred_proofs(&mut self, now: Timestamp) {
        let find_proof = |key: &_| Some(self.table.get_entry(key)?.conflict.as_ref()?.proof);
        for (source, proof) in self.quota.take_deferred_proofs(now, &self.chain, find_proof) {
            self.forward_proof(source, proof);
        }
    }
}
