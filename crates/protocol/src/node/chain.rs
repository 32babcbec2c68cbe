//! A sentry that follows a trusted private peer, and that peer's side of it.

use witness_commitment::PublicKey;
use witness_commitment_store::LookupService;
use witness_primitives::{FrameClass, PeerKey};
use witness_wire::{ChainRequest, ChainUpdate, Extensions};

use crate::chain_feed::CHAIN_REQUEST;
use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Returns the trusted peer whose latest schedule was refused, and why.
    pub fn get_trusted_schedule_error(&self) -> Option<(PublicKey, ScheduleError)> {
        self.trusted_schedule_error
    }

    fn has_chain_extension(&self, peer: PeerKey) -> bool {
        self.topology.get_hello(peer).extensions.contains(Extensions::CHAIN)
    }

    fn is_followed(&self, peer: PeerKey) -> bool {
        self.has_chain_extension(peer)
            && self.config.trusted_peers.contains(&self.peers.get_identity(peer))
    }

    /// A roster node can dial the holders itself, and an observer gets only what this node has.
    pub(super) fn get_lookup_service(&self, peer: PeerKey) -> LookupService {
        match self.peers.get_role(peer) {
            _ if self.is_followed(peer) => LookupService::Follow,
            PeerRole::Private | PeerRole::Configured => LookupService::Forward,
            _ => LookupService::Reply,
        }
    }

    pub(super) fn request_chain_update(&mut self, peer: PeerKey) {
        if self.is_followed(peer) {
            self.send_message(peer, Message::ChainRequest(CHAIN_REQUEST));
        }
    }

    /// Only a configured peer can be this node's sentry.
    pub(super) fn receive_chain_request(
        &mut self,
        peer: PeerKey,
        request: ChainRequest,
    ) -> FrameClass {
        let identity = self.peers.get_identity(peer);
        let is_sentry = self.config.peers.iter().any(|configured| configured.identity == identity);
        if !(is_sentry
            && self.has_chain_extension(peer)
            && self.chain_feed.add_request(peer, request, &self.store))
        {
            return FrameClass::Useless;
        }
        self.send_chain_updates();
        FrameClass::Useful
    }

    pub(super) fn send_chain_updates(&mut self) {
        for (peer, update) in self.chain_feed.take_updates(&self.store) {
            self.send_message(peer, Message::ChainUpdate(Box::new(update)));
        }
    }

    /// Merges `turns` at once. If that fails, only the offending turns are left out.
    fn follow_turns(&mut self, now: Timestamp, identity: PublicKey, turns: &[VersionedTurn]) {
        let find_turn =
            |height| turns.iter().find(|it| (it.first_height..=it.last_height).contains(&height));
        let is_resolved = |error: &ScheduleError| match *error {
            ScheduleError::Conflict { height, .. } | ScheduleError::Overridden { height, .. } => {
                find_turn(height).is_some() || Some(height) <= self.store.get_finalized_height()
            }
            _ => true,
        };
        self.trusted_schedule_error
            .take_if(|(sender, error)| *sender == identity && is_resolved(error));
        let results = match self.merge_turns(now, turns.to_vec()) {
            Err(_) => turns.iter().map(|turn| self.merge_turns(now, vec![*turn])).collect(),
            result => vec![result],
        };
        let describe_override = |overriding: Vec<VersionedTurn>| {
            let VersionedTurn { first_height: height, version: prevailing_version, .. } =
                *overriding.last()?;
            Some(ScheduleError::Overridden {
                version: find_turn(height)?.version,
                height,
                prevailing_version,
            })
        };
        if let Some(error) =
            results.into_iter().rev().find_map(|it| it.map_or_else(Some, describe_override))
        {
            self.trusted_schedule_error = Some((identity, error));
        }
    }

    /// Returns the producer and the version of the turn that causes `trusted_schedule_error`.
    fn find_refusing_turn(&self) -> Option<(PublicKey, u64)> {
        let (ScheduleError::Conflict { height, .. } | ScheduleError::Overridden { height, .. }) =
            self.trusted_schedule_error?.1
        else {
            return None;
        };
        let turn = self.store.get_schedule().list_turns_from(height).next()?;
        Some((turn.producer, turn.version))
    }

    /// Applies `update` as if this node's own validator had made the calls.
    pub(super) fn receive_chain_update(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        update: &ChainUpdate,
    ) -> FrameClass {
        if !self.is_followed(peer) {
            return FrameClass::Useless;
        }
        let identity = self.peers.get_identity(peer);
        self.request_chain_update(peer);
        let refusing_turn = self.find_refusing_turn();
        let was_reset = self.store.is_reset_below_peer(&identity);
        let finalized_height =
            update.finalized_height.filter(|it| self.store.record_peer_finality(identity, *it));
        let mut turns = Vec::new();
        if !update.turns.is_empty() || !update.reset_turns.is_empty() {
            let source = self.chain_feed.get_source_mut(peer);
            let own_finalized_height = self.store.get_finalized_height();
            turns = source.record_update(&update.turns, &update.reset_turns, own_finalized_height);
            self.store.record_repeated_turns(identity, source);
        }
        // A peer that has lost its store has no reset turns, but a fall of its finality revokes its turns.
        if !update.reset_turns.is_empty() || (was_reset && finalized_height.is_some()) {
            let sources = self.chain_feed.list_sources();
            let result = self.store.merge_reset_turns(now, identity, &update.reset_turns, sources);
            // After its reset turns, the peer sends all turns again, and so repeats an error of its own.
            let is_repeated = !update.reset_turns.is_empty()
                && self.trusted_schedule_error.is_some_and(|(sender, _)| sender == identity);
            if result.is_err() || is_repeated || self.find_refusing_turn() != refusing_turn {
                self.trusted_schedule_error = result.err().map(|error| (identity, error));
            }
            self.handle_schedule_change(now);
        }
        if !turns.is_empty() {
            self.store.record_peer_turns(identity, &turns);
            self.follow_turns(now, identity, &turns);
        }
        if let Some(height) = finalized_height {
            self.set_finalized_height(now, height);
        }
        if !self.store.is_reset_below_peer(&identity) {
            update.headers.iter().for_each(|header| self.add_header(now, *header));
        }
        FrameClass::Useful
    }
}
