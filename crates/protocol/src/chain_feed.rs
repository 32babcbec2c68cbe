//! The schedule, headers and finality that a node passes on to its sentries.
//!
//! A sentry keeps one `ChainRequest` open at each private peer that it trusts. That peer answers it
//! as soon as it has news, so a header costs one one-way delay, and a backlog fills no send queue.

use std::collections::VecDeque;

use witness_commitment_store::{CommitmentStore, TurnSource};
use witness_primitives::{PeerKey, PeerMap};
use witness_wire::{ChainRequest, ChainUpdate};

use crate::{Header, Schedule, VersionedTurn};

/// An update with `item_count_max` items in each list fills three quarters of a frame.
pub(crate) const CHAIN_REQUEST: ChainRequest = ChainRequest { item_count_max: 256 };
/// Unsent headers for one sentry. Beyond it the oldest is dropped: a sentry delivers no witness
/// for them, and needs headers only to determine which blocks are live.
const QUEUED_HEADERS_MAX: usize = 4096;

#[derive(Debug)]
struct Follower {
    request: Option<ChainRequest>,
    /// The turns that end at this height or later are unsent.
    next_turn_height: Option<u64>,
    /// The reset turns from this index are unsent.
    next_reset_index: usize,
    headers: VecDeque<Header>,
    finalized_height: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct ChainFeed {
    followers: PeerMap<Follower>,
    /// The schedule that every follower has, or has queued.
    schedule: Schedule,
    /// On a sentry, the turns from each connected trusted peer, and from its own validator.
    peer_sources: PeerMap<TurnSource>,
    pub own_source: TurnSource,
}

impl ChainFeed {
    /// Returns false if `peer` already has an open request.
    pub fn add_request(
        &mut self,
        peer: PeerKey,
        request: ChainRequest,
        store: &CommitmentStore,
    ) -> bool {
        if !self.followers.contains_key(peer) {
            let first_height = store.get_finalized_height().map_or(0, |it| it.saturating_add(1));
            let mut headers: Vec<_> = store.list_headers(first_height).collect();
            // The header that arrived last must be the latest at the sentry too.
            headers
                .sort_by_cached_key(|it| (Some(it.height) == store.get_header_height(), it.height));
            let headers =
                headers.split_off(headers.len().saturating_sub(QUEUED_HEADERS_MAX)).into();
            let follower = Follower {
                request: None,
                next_turn_height: Some(0),
                next_reset_index: 0,
                headers,
                finalized_height: None,
            };
            self.followers.insert(peer, follower);
            self.queue_schedule(store.get_schedule());
        }
        self.followers[peer].request.replace(request).is_none()
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.followers.remove(peer);
        self.peer_sources.remove(peer);
    }

    pub fn get_source_mut(&mut self, peer: PeerKey) -> &mut TurnSource {
        self.peer_sources.entry(peer).expect("the peer is connected").or_default()
    }

    pub fn list_sources(&self) -> impl Iterator<Item = &TurnSource> {
        self.peer_sources.values().chain([&self.own_source])
    }

    /// Queues the turns from the first one that has changed.
    pub fn queue_schedule(&mut self, schedule: &Schedule) {
        if self.followers.is_empty() {
            return;
        }
        let previous = std::mem::replace(&mut self.schedule, schedule.clone());
        // A follower drops a turn for a lower version only if the reset turns precede that version.
        let is_revoked = |old: &VersionedTurn| {
            (schedule.list_turns_from(old.first_height))
                .take_while(|new| new.first_height <= old.last_height)
                .any(|new| new.version < old.version)
        };
        if previous.get_reset_turns() != schedule.get_reset_turns()
            || previous.get_turns().iter().any(is_revoked)
        {
            for follower in self.followers.values_mut() {
                (follower.next_reset_index, follower.next_turn_height) = (0, Some(0));
            }
        }
        let is_new = |turn: &&VersionedTurn| {
            previous.list_turns_from(turn.first_height).next() != Some(turn)
        };
        if let Some(height) = schedule.get_turns().iter().find(is_new).map(|it| it.first_height) {
            for follower in self.followers.values_mut() {
                follower.next_turn_height =
                    Some(height.min(follower.next_turn_height.unwrap_or(height)));
            }
        }
    }

    pub fn queue_header(&mut self, header: Header) {
        for follower in self.followers.values_mut() {
            follower.headers.push_back(header);
            follower.headers.drain(..follower.headers.len().saturating_sub(QUEUED_HEADERS_MAX));
        }
    }

    /// Returns an update for each open request for which there is news.
    pub fn take_updates(&mut self, store: &CommitmentStore) -> Vec<(PeerKey, ChainUpdate)> {
        let followers = self.followers.iter_mut();
        followers
            .filter_map(|(peer, follower)| Some((peer, follower.take_update(store)?)))
            .collect()
    }
}

impl Follower {
    fn take_update(&mut self, store: &CommitmentStore) -> Option<ChainUpdate> {
        let count_max = self.request?.item_count_max.clamp(1, CHAIN_REQUEST.item_count_max).into();
        let mut update = ChainUpdate::default();
        let mut reset_turns =
            store.get_schedule().get_reset_turns().iter().skip(self.next_reset_index);
        update.reset_turns = reset_turns.by_ref().take(count_max).copied().collect();
        self.next_reset_index += update.reset_turns.len();
        if let Some(height) = self.next_turn_height.filter(|_| reset_turns.next().is_none()) {
            let mut turns = store.get_schedule().list_turns_from(height);
            update.turns = turns.by_ref().take(count_max).copied().collect();
            self.next_turn_height = turns.next().map(|turn| turn.first_height);
        }
        update.headers = self.headers.drain(..self.headers.len().min(count_max)).collect();
        if self.finalized_height != store.get_finalized_height() {
            self.finalized_height = store.get_finalized_height();
            update.finalized_height = self.finalized_height;
        }
        let has_news = update != ChainUpdate::default();
        self.request.take_if(|_| has_news).map(|_| update)
    }
}
