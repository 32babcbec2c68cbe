//! Reads the bodies and the state of the transfers, without changing either.

use witness_commitment::CommitmentId;
use witness_commitment_store::{BodyState, CommitmentStore, Deliverable};
use witness_link::convert_rate;
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkScheme;

use super::Transfers;
use crate::probe::{LinkProbe, TransferProbe};

impl<S: ChunkScheme> Transfers<S> {
    pub fn get_body_state(&self, id: &CommitmentId) -> BodyState {
        match self.table.find_transfer(id) {
            _ if self.table.bodies.is_held(id) => BodyState::Held,
            Some(transfer) if transfer.lifecycle.is_stalled() => BodyState::Stalled,
            None if self.table.is_abandoned(id) => BodyState::Stalled,
            _ => BodyState::Downloading,
        }
    }

    /// Returns true while a published witness waits for the peers to finish earlier ones.
    pub fn is_held_back(&self, id: &CommitmentId) -> bool {
        let has_peer = self.outbox.links.list_links().next().is_some();
        let transfer = self.table.find_transfer(id).filter(|_| has_peer);
        transfer.is_some_and(|it| it.is_held_back && it.scatter.is_some())
    }

    /// Returns true if `id` has never been live, and no peer offers a chunk that its download lacks.
    pub fn lacks_source(&self, id: &CommitmentId) -> bool {
        let transfer = self.table.find_transfer(id).filter(|it| !it.lifecycle.has_been_live());
        transfer.is_some_and(|it| !it.availability.has_obtainable_chunk())
    }

    pub fn is_stored(&self, id: &CommitmentId) -> bool {
        self.table.bodies.is_stored(id)
    }

    /// Returns the chunks of a complete body that is only in memory, unless it is being published.
    pub fn list_chunks_to_store(
        &self,
        id: &CommitmentId,
        store: &CommitmentStore,
    ) -> Option<Vec<S::Verified>> {
        self.table.bodies.list_chunks_to_store(&store.get_servable(id)?)
    }

    /// Returns up to `count_max` consecutive chunks from memory, also during the download.
    pub fn read_chunks(
        &self,
        deliverable: &Deliverable,
        first_index: u32,
        count_max: usize,
    ) -> Vec<S::Verified> {
        self.table.bodies.read_chunks(deliverable, first_index, count_max)
    }

    pub fn get_rtt_us(&self, peer: PeerKey) -> Option<u64> {
        self.outbox.links.find_link(peer)?.get_measured_rtt_us()
    }

    pub fn get_distance_us(&self, peer: PeerKey) -> Option<u64> {
        self.outbox.links.find_link(peer)?.get_distance_us()
    }

    /// Returns true if the peer is not asked for chunks until it answers an overdue request.
    pub fn is_overdue(&self, peer: PeerKey) -> bool {
        self.scheduler.is_overdue(peer)
    }

    pub fn probe_link(&self, now: Timestamp) -> LinkProbe {
        LinkProbe::new(now, &self.outbox.links, &self.uplink)
    }

    /// Iterates over the open transfers.
    pub fn list_open_ids(&self) -> impl Iterator<Item = CommitmentId> {
        self.table.list_transfers().iter().map(|transfer| transfer.id)
    }

    pub fn probe_transfer(&self, id: &CommitmentId) -> Option<TransferProbe> {
        let has_memory = self.table.bodies.find_body(id).is_some();
        Some(TransferProbe::new(self.table.find_transfer(id)?, has_memory, &self.outbox.links))
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.table.bodies.get_used_bytes()
    }

    pub fn get_uplink_mbit(&self) -> u64 {
        (self.outbox.links.get_uplink_bytes_per_us() / convert_rate(1)).round() as u64
    }
}
