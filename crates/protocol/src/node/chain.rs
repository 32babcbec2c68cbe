//! A sentry that follows a trusted private peer, and that peer's side of it.

use std::cmp::Ordering;

use witness_commitment::PublicKey;
use witness_commitment_store::LookupService;
use witness_primitives::{FrameClass, PeerKey};
use witness_wire::{ChainRequest, ChainUpdate, Extensions};

use crate::chain_feed::CHAIN_REQUEST;
use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Returns the trusted peers whose view is refused in whole or in part, and why.
    pub fn list_trusted_view_errors(&self) -> Vec<(PublicKey, ChainError)> {
        let own_view = self.get_chain_view();
        let errors = self.chain_feed.list_peer_views().filter_map(|(peer, view)| {
            let view = Some(view).filter(|view| view.epoch <= own_view.epoch)?;
            let error = own_view.merge_view(&view.with_turns(Schedule::default())).err()?;
            Some((self.peers.get_identity(peer), error))
        });
        errors.chain(self.trusted_turn_errors.clone()).collect()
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
            PeerRole::Private | PeerRole::Configured | PeerRole::Upstream => LookupService::Forward,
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
        // A sentry would take it for the validator's current one.
        if self.store.has_only_restored_view() {
            return;
        }
        for (peer, update) in self.chain_feed.take_updates(self.store.get_chain_view()) {
            self.send_message(peer, Message::ChainUpdate(Box::new(update)));
        }
    }

    /// Merges a `view` of the current epoch. If that fails, only the offending parts are left out.
    fn follow_view(&mut self, now: Timestamp, identity: PublicKey, view: &ChainView) {
        let result = self.update_chain(now, view).or_else(|_| {
            let schedule = self.get_schedule().clone();
            let (conflicting, turns): (Vec<_>, Vec<_>) = view.turns.iter().partition(|turn| {
                schedule.list_differing_turns(**turn).any(|own| own.version == turn.version)
            });
            let without_finality = ChainView { finalized_height: None, ..view.with_turns(turns) };
            let result = self.update_chain(now, &without_finality);
            // `list_trusted_view_errors` reports a refused finality, and the next update repeats it.
            _ = self.update_chain(now, &view.with_turns(Vec::new()));
            schedule.merge_schedule(&conflicting.try_into()?)?;
            result
        });
        if !view.turns.is_empty() {
            self.record_turn_error(identity, &view.turns, result);
        }
    }

    /// Records the `result` of merging `turns`. An earlier error stays until they cover its height, or
    /// that height is final.
    fn record_turn_error(
        &mut self,
        identity: PublicKey,
        turns: &[VersionedTurn],
        result: Result<Vec<VersionedTurn>, ChainError>,
    ) {
        let find_turn =
            |height| turns.iter().find(|it| (it.first_height..=it.last_height).contains(&height));
        let describe_override = |overriding: Vec<VersionedTurn>| {
            let VersionedTurn { first_height: height, version: prevailing_version, .. } =
                *overriding.last()?;
            let version = find_turn(height)?.version;
            Some(ScheduleError::Overridden { version, height, prevailing_version }.into())
        };
        let earlier_error = self.trusted_turn_errors.remove(&identity).filter(|error| {
            matches!(*error, ChainError::Schedule(
                ScheduleError::Conflict { height, .. } | ScheduleError::Overridden { height, .. }
            ) if find_turn(height).is_none() && Some(height) > self.store.get_finalized_height())
        });
        let error = result.map_or_else(Some, describe_override).or(earlier_error);
        self.trusted_turn_errors.extend(error.map(|error| (identity, error)));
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
        let Some(view) = self.chain_feed.assemble_view(peer, update) else {
            return FrameClass::Useful;
        };
        match view.epoch.cmp(&self.get_chain_view().epoch) {
            Ordering::Less => {}
            Ordering::Equal => self.follow_view(now, identity, &view),
            Ordering::Greater => {
                if let Err(error) = self.update_chain(now, &view) {
                    // Later updates have only changes, which must not become the whole new epoch.
                    self.chain_feed.restore_turns(peer, view.turns);
                    self.trusted_turn_errors.insert(identity, error);
                }
            }
        }
        if view.epoch == self.get_chain_view().epoch {
            for header in &update.headers {
                // The peer may lag behind a failover that has kept the block's hash.
                let block = BlockId { height: header.height, block_hash: header.block_hash };
                if !self.store.has_header(block)
                    || self.get_producer(block.height) == Some(header.producer)
                {
                    self.add_header(now, *header);
                }
            }
        }
        FrameClass::Useful
    }
}
