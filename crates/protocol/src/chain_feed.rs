//! The chain view and the headers that a node passes on to its sentries.
//!
//! A sentry keeps one `ChainRequest` open at each private peer that it trusts. That peer answers it
//! as soon as it has news, so a header costs one one-way delay, and a backlog fills no send queue.

use std::collections::VecDeque;

use witness_commitment_store::CommitmentStore;
use witness_commitment_store::limits::SCHEDULE_TURNS_MAX;
use witness_primitives::{PeerKey, PeerMap};
use witness_wire::{ChainRequest, ChainUpdate};

use crate::{ChainView, Header, Schedule, VersionedTurn};

/// An update with `item_count_max` items in each list fills half of a frame.
pub(crate) const CHAIN_REQUEST: ChainRequest = ChainRequest { item_count_max: 256 };
/// Unsent headers for one sentry. Beyond it the oldest is dropped: a sentry delivers no witness
/// for them, and needs headers only to determine which blocks are live.
const QUEUED_HEADERS_MAX: usize = 4096;

#[derive(Debug, Default)]
struct Follower {
    request: Option<ChainRequest>,
    /// The view that the follower has once it has received `unsent_turns`.
    view: ChainView<Schedule>,
    unsent_turns: VecDeque<VersionedTurn>,
    headers: VecDeque<Header>,
}

#[derive(Debug, Default)]
pub(crate) struct ChainFeed {
    followers: PeerMap<Follower>,
    /// On a sentry, the view of each connected trusted peer, with only the turns that are not yet merged.
    peer_views: PeerMap<ChainView>,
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
            self.followers.insert(peer, Follower { headers, ..Follower::default() });
        }
        self.followers[peer].request.replace(request).is_none()
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.followers.remove(peer);
        self.peer_views.remove(peer);
    }

    /// Adds `update` to the view of `peer`. Returns that view, and removes its turns, once they are complete.
    pub fn assemble_view(&mut self, peer: PeerKey, update: &ChainUpdate) -> Option<ChainView> {
        let view = self.peer_views.entry(peer).expect("the peer is connected").or_default();
        if view.epoch != update.epoch {
            *view = ChainView { epoch: update.epoch, ..ChainView::default() };
        }
        view.finalized_height = update.finalized_height.or(view.finalized_height);
        view.roster_version = update.roster_version.or(view.roster_version);
        // No node has more turns, so such a view stays incomplete.
        if view.turns.len() <= SCHEDULE_TURNS_MAX {
            view.turns.extend(&update.turns);
        }
        let is_complete = !update.has_more_turns && view.turns.len() <= SCHEDULE_TURNS_MAX;
        let turns = is_complete.then(|| std::mem::take(&mut view.turns))?;
        Some(view.with_turns(turns))
    }

    /// Undoes the removal of `turns` by [`Self::assemble_view`].
    pub fn restore_turns(&mut self, peer: PeerKey, turns: Vec<VersionedTurn>) {
        self.peer_views[peer].turns = turns;
    }

    pub fn list_peer_views(&self) -> impl Iterator<Item = (PeerKey, &ChainView)> {
        self.peer_views.iter()
    }

    /// Call it for a new epoch.
    pub fn clear_headers(&mut self) {
        self.followers.values_mut().for_each(|follower| follower.headers.clear());
    }

    pub fn queue_header(&mut self, header: Header) {
        for follower in self.followers.values_mut() {
            follower.headers.push_back(header);
            follower.headers.drain(..follower.headers.len().saturating_sub(QUEUED_HEADERS_MAX));
        }
    }

    /// Returns an update for each open request for which there is news.
    pub fn take_updates(&mut self, view: &ChainView<Schedule>) -> Vec<(PeerKey, ChainUpdate)> {
        let followers = self.followers.iter_mut();
        followers.filter_map(|(peer, follower)| Some((peer, follower.take_update(view)?))).collect()
    }
}

impl Follower {
    fn take_update(&mut self, view: &ChainView<Schedule>) -> Option<ChainUpdate> {
        let count_max = self.request?.item_count_max.clamp(1, CHAIN_REQUEST.item_count_max).into();
        let has_view_changes = !self.unsent_turns.is_empty() || self.view != *view;
        self.request.take_if(|_| has_view_changes || !self.headers.is_empty())?;
        if self.view.epoch != view.epoch {
            (self.view, self.unsent_turns) = Default::default();
        }
        // A view in transit is completed first, so the follower applies only views that this node has had.
        if self.unsent_turns.is_empty() {
            let previous = std::mem::replace(&mut self.view, view.clone()).turns;
            if previous != view.turns {
                let is_new = |turn: &&VersionedTurn| {
                    previous.list_turns_from(turn.first_height).next() != Some(turn)
                };
                self.unsent_turns.extend(view.turns.get_turns().iter().filter(is_new));
            }
        }
        let turns = self.unsent_turns.drain(..self.unsent_turns.len().min(count_max)).collect();
        let has_more_turns = !self.unsent_turns.is_empty();
        let mut update =
            ChainUpdate { turns, epoch: view.epoch, has_more_turns, ..ChainUpdate::default() };
        if !has_more_turns {
            update.headers = self.headers.drain(..self.headers.len().min(count_max)).collect();
            update.finalized_height = self.view.finalized_height.filter(|_| has_view_changes);
            update.roster_version = self.view.roster_version.filter(|_| has_view_changes);
        }
        Some(update)
    }
}
