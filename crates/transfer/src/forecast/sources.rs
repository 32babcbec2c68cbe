//! The planner's state that outlives a witness: its requests at each peer, and its estimates.

use witness_commitment::CommitmentId;
use witness_link::{Link, Timing};
use witness_primitives::{PeerKey, PeerMap, PeerSet, Timestamp};

use super::source::Source;

#[derive(Debug, Default)]
pub(crate) struct Sources {
    sources: PeerMap<Source>,
    /// The peers that exchange forecasts.
    peers: PeerSet,
}

impl Sources {
    pub fn add_peer(&mut self, peer: PeerKey) {
        self.sources.insert(peer, Source::default());
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.sources.remove(peer);
        self.peers.remove(peer);
    }

    /// Takes a new policy or new extensions of `peer`.
    pub fn update_peer(&mut self, peer: PeerKey, link: &Link) {
        self.peers.set_member(peer, link.exchanges_forecasts());
    }

    /// Iterates over the peers that exchange forecasts, in ascending order.
    pub fn list_peers(&self) -> impl Iterator<Item = PeerKey> {
        self.peers.iter()
    }

    /// Counts a chunk from `peer` as wasted, until [`Self::record_useful_chunk`].
    pub fn record_chunk(&mut self, peer: PeerKey) {
        self.sources[peer].earned_count -= 1.0;
    }

    pub fn record_useful_chunk(&mut self, peer: PeerKey) {
        self.sources[peer].earned_count += 1.5;
    }

    /// Ends one planned request. Returns false if it was not open.
    pub fn finish_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        request: (CommitmentId, u32),
        is_served: bool,
        link: &Link,
        timing: &Timing,
    ) -> bool {
        if is_served {
            self.sources[peer].record_delivery(now, link, timing);
        }
        self.sources[peer].finish_request(request, is_served)
    }

    pub fn has_open_request(&self, peer: PeerKey, id: CommitmentId) -> bool {
        self.sources[peer].list_indexes(id).next().is_some()
    }

    /// Iterates over the chunks of `id` that were planned to arrive after `time`. The others may be
    /// requested from peers that exchange no forecasts.
    pub fn list_timely(&self, id: CommitmentId, time: f64) -> impl Iterator<Item = u32> {
        self.list_peers().flat_map(move |peer| self.sources[peer].list_timely(id, time))
    }

    pub(super) fn get_source(&mut self, peer: PeerKey) -> &mut Source {
        &mut self.sources[peer]
    }

    pub(super) fn list_sources(&self) -> impl Iterator<Item = (PeerKey, &Source)> {
        self.sources.iter()
    }
}
