//! A sentry that follows a trusted private peer, and that peer's side of it.

use witness_commitment::PublicKey;
use witness_commitment_store::LookupService;
use witness_primitives::{FrameClass, PeerKey};
use witness_wire::{ChainRequest, ChainUpdate, Extensions};

use crate::chain_feed::{CHAIN_REQUEST, list_schedule_updates};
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
        if !update.turns.is_empty() {
            self.trusted_schedule_error.take_if(|(sender, _)| *sender == identity);
        }
        for schedule in list_schedule_updates(self.get_schedule(), &update.turns) {
            let error = self.update_schedule(now, &schedule).map_or_else(Some, |overriding| {
                overriding.first().map(|turn| ScheduleError::Overridden {
                    version: schedule.version,
                    height: turn.first_height,
                    prevailing_version: turn.version,
                })
            });
            self.trusted_schedule_error =
                error.map(|it| (identity, it)).or(self.trusted_schedule_error);
        }
        if let Some(height) = update.finalized_height
            && self.store.record_peer_finality(identity, height)
        {
            self.set_finalized_height(now, height);
        }
        if !self.store.is_reset_below_peer(&identity) {
            update.headers.iter().for_each(|header| self.add_header(now, *header));
        }
        FrameClass::Useful
    }
}
