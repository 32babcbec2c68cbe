//! Finding the commitment of a witness that this node or a peer needs, where reconciliation does not.
//!
//! A node relays a witness only under its own commitment. For a peer that is behind, it therefore
//! *recalls* the commitment of a height that is final here: it admits the one that it had before, or
//! without a tombstone the only one that its peers have once it has caught up. Its own validator does
//! not see that commitment. The node may have lost its choice unknowingly, so another side in a peer's
//! tombstone counts too.

use witness_commitment::{Announcement, VerifiedAnnouncement};
use witness_primitives::{FrameClass, PeerKey, SECOND_US, Timestamp};
use witness_wire::{LookupReply, LookupRequest};

use super::admission::Channel;
use crate::lookups::Lookup;
use crate::*;

/// A choice, and both sides of a proof.
const REMOVED_ANNOUNCEMENTS_MAX: usize = 3;
/// The announcements in an awaited reply that no budget pays for: a choice and its tombstone.
const FREE_ANNOUNCEMENTS_MAX: usize = 2;
/// How long other peers get to supply an accepted side, before the validator is asked for a pin.
const PIN_DELAY_US: u64 = SECOND_US;

impl CommitmentStore {
    /// Call it for a peer or an observer that has the extension for lookups.
    pub fn enable_lookups(&mut self, peer: PeerKey, service: LookupService) {
        self.lookups.add_peer(peer, self.observers.contains_key(peer), service);
    }

    /// A client waits for the witness of `block`, whose body is in the state `body`. Repeat the call
    /// at least every 2 s.
    pub fn demand_commitment(&mut self, now: Timestamp, block: BlockId, body: BodyState) {
        let Some(key) = self.chain.get_scheduled_key(block) else { return };
        self.verify_choice(now, key);
        self.apply_header_root(now, key);
        let is_needed = match self.table.get_choice(&key) {
            // The peers may have removed the commitment, and then cannot fetch the body.
            Some(_) => body == BodyState::Stalled,
            None => {
                self.chain.has_header(&key)
                    && self.get_state(block, body) == WitnessState::AwaitingCommitment
            }
        };
        if is_needed {
            match self.table.get_choice(&key) {
                Some(_) => self.lookups.add_demand(now, key),
                None => self.lookups.add_commitment_demand(now, key),
            }
            self.request_pin(now, key);
        }
    }

    /// A sentry that has both sides and no choice passes on neither until it gets a pin. An accepted
    /// side is no pin: it has merely arrived first. So the state `Equivocated` asks the validator.
    fn request_pin(&mut self, now: Timestamp, key: CommitmentKey) {
        let undecided_at = self.lookups.get_lookup_mut(&key).and_then(|it| it.peer_undecided_at);
        if undecided_at.is_some_and(|at| now >= at + PIN_DELAY_US) && self.table.request_pin(&key) {
            self.outputs.push_back(Output::BlockChanged(key.get_block()));
        }
    }

    pub fn handle_lookup_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        service: LookupService,
        request: &LookupRequest,
    ) -> FrameClass {
        if !self.lookups.try_charge_reply(now, peer) {
            return FrameClass::Useless;
        }
        let key = CommitmentKey::from(request.header);
        self.verify_choice(now, key);
        if self.chain.is_scheduled(&key) {
            if let (LookupService::Follow, Some(witness_root)) = (service, request.pinned_root) {
                self.follow_pin(now, key, Pin { witness_root, witness_len: request.pinned_len });
            }
            // The way to a holder may pass further nodes that lack the commitment.
            let is_missing = self.is_missing(&key);
            let lacks_body = self.table.get_choice(&key).is_some_and(|it| !it.is_body_held);
            let should_forward = match service {
                // Reconciliation covers the other heights.
                LookupService::Reply => {
                    is_missing
                        && self.chain.is_finalized(key.height)
                        && self.lookups.is_roster_peer(peer)
                        && self.lookups.has_non_roster_peer()
                }
                LookupService::Forward | LookupService::Follow => is_missing || lacks_body,
            };
            if should_forward {
                let LookupRequest { hop_limit, skips_search, .. } = *request;
                self.lookups.add_request(now, key, peer, hop_limit, skips_search, is_missing);
            }
        }
        self.send_lookup_reply(peer, key, self.list_removed_announcements(key));
        self.forward_lookups(now);
        self.advance_lookup(now, key);
        FrameClass::Control
    }

    /// Only an invalid signature is an offense.
    pub fn handle_lookup_reply(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        reply: &LookupReply,
    ) -> Result<FrameClass, Box<Offense>> {
        let key = CommitmentKey::from(reply.header);
        let is_awaited = self.lookups.record_reply(&key, peer);
        let is_peer = !self.observers.contains_key(peer);
        let is_roster_peer = self.lookups.is_roster_peer(peer);
        let Some(lookup) = self.lookups.get_lookup_mut(&key).filter(|_| is_peer) else {
            return Ok(FrameClass::Control);
        };
        lookup.is_final_at_peer |= reply.is_final;
        if !is_roster_peer && reply.needs_pin {
            lookup.peer_undecided_at.get_or_insert(now);
        }
        // Catch-up has not returned a lost choice that only more distant nodes have.
        let may_replace_choice = self.has_lost_data && reply.is_final;
        if (lookup.is_for_verdict || may_replace_choice || self.chain.is_finalized(key.height))
            && self.table.get_entry(&key).is_none()
        {
            let sides = reply.equivocation.iter().flat_map(|proof| [&proof.first, &proof.second]);
            sides.chain(&reply.announcement).try_for_each(|it| self.add_side(key, it))?;
            let mut removed = reply.removed_announcements.iter().take(REMOVED_ANNOUNCEMENTS_MAX);
            removed
                .try_for_each(|side| self.insert_side(key, side, |it| &mut it.disputing_sides))?;
        } else {
            if let Some(proof) = &reply.equivocation {
                self.receive_equivocation(now, Some(peer), proof, Channel::Reconciliation)?;
            }
            if let Some(announcement) = &reply.announcement {
                self.receive_announcement(now, Some(peer), announcement, Channel::Reconciliation)?;
            }
        }
        let class =
            if is_awaited { self.classify_awaited_reply(reply) } else { FrameClass::Control };
        self.advance_lookup(now, key);
        Ok(class)
    }

    /// A peer can cause the lookups that it answers, so only a short reply of verified commitments is free.
    fn classify_awaited_reply(&mut self, reply: &LookupReply) -> FrameClass {
        let key = CommitmentKey::from(reply.header);
        let lookup = self.lookups.get_lookup_mut(&key);
        let sides = lookup.iter().flat_map(|it| it.sides.iter().chain(&it.disputing_sides));
        let choice = self.table.get_choice(&key).map(|choice| *choice.announcement);
        let verified = Vec::from_iter(sides.map(|side| **side).chain(choice));
        let mut announcements = reply.announcement.iter().chain(&reply.removed_announcements);
        let is_free = reply.equivocation.is_none()
            && announcements.clone().count() <= FREE_ANNOUNCEMENTS_MAX
            && announcements.all(|it| verified.contains(it));
        if is_free { FrameClass::Useful } else { FrameClass::Surplus }
    }

    fn forward_lookups(&mut self, now: Timestamp) {
        while let Some(key) = self.lookups.pop_forwarded_key(now) {
            self.advance_lookup(now, key);
        }
    }

    pub(super) fn advance_lookups(&mut self, now: Timestamp) {
        self.forward_lookups(now);
        self.lookups.list_keys().into_iter().for_each(|key| self.advance_lookup(now, key));
        self.lookups.remove_expired(now);
    }

    /// Returns true if this node lacks a commitment for `key`, and could admit one.
    fn is_missing(&self, key: &CommitmentKey) -> bool {
        match self.table.get_entry(key) {
            Some(entry) => entry.get_pin().is_some(),
            None => !self.has_lost_tombstone(key),
        }
    }

    /// Returns true if a lookup must choose for `key`, because peers may have removed the lost choice.
    pub(super) fn is_collecting_sides(&mut self, key: &CommitmentKey) -> bool {
        self.has_lost_data
            && self.table.get_entry(key).is_none()
            && self.lookups.get_lookup_mut(key).is_some_and(|lookup| lookup.is_final_at_peer)
    }

    /// Collects a candidate for the recall of `key`. Two of them prove an equivocation.
    pub(super) fn add_side(
        &mut self,
        key: CommitmentKey,
        side: &Announcement,
    ) -> Result<(), Box<Offense>> {
        self.insert_side(key, side, |lookup| &mut lookup.sides)
    }

    fn insert_side(
        &mut self,
        key: CommitmentKey,
        side: &Announcement,
        get_sides: fn(&mut Lookup) -> &mut Vec<VerifiedAnnouncement>,
    ) -> Result<(), Box<Offense>> {
        let is_candidate = CommitmentKey::from(&side.commitment) == key
            && self.has_valid_len(&side.commitment)
            && !self.is_excluded(side);
        if let Some(sides) =
            self.lookups.get_lookup_mut(&key).filter(|_| is_candidate).map(get_sides)
            && sides.len() < 2
            && sides.iter().all(|it| it.commitment != side.commitment)
        {
            let verified = side.verify(&self.chain_id);
            sides.push(verified.map_err(|_| Offense::InvalidSignature { commitment: *side })?);
        }
        Ok(())
    }

    fn advance_lookup(&mut self, now: Timestamp, key: CommitmentKey) {
        let Some(has_ended) = self.lookups.end_round(now, &key) else {
            return self.notify_requesters(key);
        };
        let Some(lookup) = self.lookups.get_lookup_mut(&key) else { return };
        if lookup.is_for_verdict && self.chain.is_scheduled(&key) {
            (lookup.is_for_verdict, lookup.sides) = (false, Vec::new());
        }
        let (is_final_at_peer, skips_search) = (lookup.is_final_at_peer, lookup.skips_search);
        if !lookup.is_for_verdict {
            let mut sides = std::mem::take(&mut lookup.sides);
            if let [side] = sides[..] {
                sides.extend(
                    lookup.disputing_sides.iter().find(|it| it.commitment != side.commitment),
                );
            }
            if lookup.has_asked_all_peers || self.tombstones.contains_key(&key) {
                self.recall_commitment(now, key, &sides);
            }
        }
        self.notify_requesters(key);
        if has_ended && is_final_at_peer && !skips_search && self.is_missing(&key) {
            self.outputs.push_back(Output::CommitmentPruned(key));
        }
        // After a loss of data, the replies can still dispute the choice.
        if self.table.get_choice(&key).is_some() && !self.is_missing(&key) && !self.has_lost_data {
            self.lookups.record_commitment(&key);
        }
        if let Some((hop_limit, peers)) = self.lookups.start_round(now, &key) {
            if let Some(lookup) = self.lookups.get_lookup_mut(&key) {
                lookup.has_asked_all_peers = match self.chain.is_finalized(key.height) {
                    true => self.catch_up.may_recall_final_blocks(),
                    false => self.catch_up.is_ready(),
                };
            }
            let pin = self.table.get_entry(&key).and_then(|entry| entry.conflict.as_ref()?.pin);
            let request = LookupRequest {
                header: key.into(),
                hop_limit,
                skips_search,
                pinned_root: pin.map(|pin| pin.witness_root),
                pinned_len: pin.and_then(|pin| pin.witness_len),
            };
            let is_for_roster_peer =
                self.lookups.get_lookup_mut(&key).is_some_and(|it| it.is_for_roster_peer);
            for peer in peers {
                // A roster node asks the other roster nodes itself.
                let is_last_hop = is_for_roster_peer && self.lookups.is_roster_peer(peer);
                let request =
                    LookupRequest { hop_limit: if is_last_hop { 0 } else { hop_limit }, ..request };
                self.outputs
                    .push_back(Output::Send(peer, StoreMessage::LookupRequest(Box::new(request))));
            }
        }
    }

    pub(super) fn recall_commitment(
        &mut self,
        now: Timestamp,
        key: CommitmentKey,
        sides: &[VerifiedAnnouncement],
    ) {
        let is_needed = self.table.get_entry(&key).is_none() && self.is_missing(&key);
        if sides.is_empty() || !is_needed || !self.chain.is_scheduled(&key) || !self.make_room(now)
        {
            return;
        }
        match *sides {
            [side] if !self.chain.is_finalized(key.height) => {
                _ = self.receive_announcement(now, None, &side, Channel::Reconciliation);
            }
            [first, second] => {
                self.add_proof(now, None, Equivocation { first: *first, second: *second })
            }
            _ => self.add_choice(sides[0], None, false, true),
        }
        self.retain_recalled(now, key);
    }

    fn notify_requesters(&mut self, key: CommitmentKey) {
        if !self.is_missing(&key)
            && let Some(lookup) = self.lookups.get_lookup_mut(&key)
        {
            // The first reply had the tombstone, and a second one counts as a control frame.
            let requesters = std::mem::take(&mut lookup.requesters);
            requesters.into_iter().for_each(|peer| self.send_lookup_reply(peer, key, Vec::new()));
        }
    }

    fn list_removed_announcements(&self, key: CommitmentKey) -> Vec<Announcement> {
        let removed = self.tombstones.list_removed(&(key.get_block()..=key.get_block()));
        let removed = removed.get(&key).filter(|it| it.verify_signatures(&self.chain_id));
        removed.iter().flat_map(|it| it.list_announcements()).collect()
    }

    fn send_lookup_reply(
        &mut self,
        peer: PeerKey,
        key: CommitmentKey,
        removed_announcements: Vec<Announcement>,
    ) {
        let entry = self.table.get_entry(&key);
        let is_peer_undecided =
            self.lookups.get_lookup_mut(&key).is_some_and(|it| it.peer_undecided_at.is_some());
        let needs_pin = entry.is_some_and(|entry| match entry.choice {
            Some(choice) => is_peer_undecided && !choice.is_body_held,
            None => true,
        });
        let reply = LookupReply {
            header: key.into(),
            is_final: self.chain.is_finalized(key.height),
            needs_pin,
            equivocation: entry.and_then(|it| Some(it.conflict.as_ref()?.proof)),
            announcement: entry
                .and_then(|it| Some(*it.choice?.announcement.get_verified(&self.chain_id)?)),
            removed_announcements,
        };
        self.outputs.push_back(Output::Send(peer, StoreMessage::LookupReply(Box::new(reply))));
    }
}
