//! What the driver reads to ask and answer queries. Nothing here changes the node.

use std::sync::Arc;

use witness_commitment::PublicKey;

use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Returns true if a roster, `peers` or `private_peers` admits `identity`, and it is not banned.
    pub fn admits_queries(&self, identity: &PublicKey) -> bool {
        let is_listed = self.peers.get_rosters().is_admitted(identity)
            || self.config.peers.iter().any(|peer| peer.identity == *identity)
            || self.config.private_peers.contains(identity);
        is_listed && !self.get_bans().contains(identity)
    }

    /// Returns the configured, announced or listed address at which this node would dial `identity`.
    /// A private peer has none.
    pub fn find_peer_address(&self, identity: &PublicKey) -> Option<String> {
        let address = self.peers.find_address(identity);
        address.filter(|_| !self.config.private_peers.contains(identity)).map(str::to_owned)
    }

    /// Returns the roster that applies to the next block.
    pub fn get_active_roster(&self) -> Option<&Arc<Roster>> {
        self.peers.get_rosters().get_active()
    }

    /// Returns the lowest height that has a timeline.
    pub fn get_first_timeline_height(&self) -> Option<u64> {
        self.timelines.get_first_height()
    }

    /// Lists the blocks whose announcements or headers have arrived recently, in ascending order.
    pub fn list_recent_blocks(&self) -> Vec<RecentBlock> {
        self.timelines.list_recent_blocks(|timeline| self.is_timeline_current(timeline))
    }

    /// Returns false if the schedule or the block's header names another producer than `timeline`.
    pub fn is_timeline_current(&self, timeline: &Timeline) -> bool {
        let Timeline { height, block_hash, producer, .. } = *timeline;
        let mut headers = self.store.list_headers(height).take_while(|it| it.height == height);
        self.get_schedule().get_producer(height).is_none_or(|it| it == producer)
            && headers.all(|it| it.block_hash != block_hash || it.producer == producer)
    }

    /// Returns a header at the latest header's height, if the schedule has a producer there that no
    /// header names.
    pub fn find_unscheduled_header(&self) -> Option<Header> {
        let height = self.store.get_header_height()?;
        let producer = self.get_schedule().get_producer(height)?;
        let list_headers = || self.store.list_headers(height).take_while(|it| it.height == height);
        list_headers().next().filter(|_| list_headers().all(|it| it.producer != producer))
    }

    /// Returns the stored state of this node's `advertised_address`.
    pub fn get_advertised_address(&self) -> Option<&AdvertisedAddress> {
        self.peers.get_rosters().get_stored_addresses()?.advertised.as_ref()
    }

    /// Returns true for a standalone node that expects no peer.
    pub fn is_whole_network(&self) -> bool {
        let NodeConfig { is_standalone, peers, private_peers, .. } = &self.config;
        *is_standalone
            && peers.is_empty()
            && private_peers.is_empty()
            && self.get_roster().is_none()
    }
}
