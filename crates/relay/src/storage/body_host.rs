//! Connects the body store to the protocol core and the metrics.

use std::sync::Arc;

use witness_body_store::{BodyHost, Role, WITNESS_LEN_MAX};
use witness_commitment::{Commitment, CommitmentId, RawChunk, VerifiedAnnouncement, VerifiedChunk};
use witness_protocol::Event;
use witness_protocol::limits::WITNESS_MIB_MAX;

use crate::engine_handle::EngineHandle;
use crate::metrics::Metrics;

const _: () = assert!(WITNESS_MIB_MAX << 20 <= WITNESS_LEN_MAX);

pub(crate) struct RelayBodyHost {
    pub(crate) engine: Arc<EngineHandle>,
    pub(crate) metrics: Metrics,
}

impl BodyHost for RelayBodyHost {
    fn get_finalized_height(&self) -> Option<u64> {
        self.engine.query_node(|node| node.get_chain_view().finalized_height)
    }

    fn get_role(&self) -> Role {
        match self.engine.query_node(|node| node.find_archive_status()) {
            Some(true) => Role::Archive,
            Some(false) => Role::Cache,
            None => Role::Unknown,
        }
    }

    fn is_own_unfinalized(&self, commitment: &Commitment) -> bool {
        self.engine.query_node(|node| {
            node.get_config().producers.contains(&commitment.producer)
                && Some(commitment.height) > node.get_chain_view().finalized_height
        })
    }

    fn has_live_download(&self) -> bool {
        self.engine.query_node(|node| node.has_live_download())
    }

    fn find_announcement(&self, id: &CommitmentId) -> Option<VerifiedAnnouncement> {
        self.engine.query_node(|node| node.find_announcement(id))
    }

    fn list_chunks_to_store(&self, id: &CommitmentId) -> Option<Vec<VerifiedChunk>> {
        self.engine.query_node(|node| node.list_chunks_to_store(id))
    }

    fn is_retained(&self, height: u64) -> bool {
        self.engine.query_node(|node| node.is_holder(height))
    }

    fn list_missing_retained_ids(&self) -> Vec<CommitmentId> {
        // Each height takes the core's lock anew, so that a long history delays no live block.
        let heights = self.engine.query_node(|node| node.list_heights_from_oldest_body());
        let list_ids = |height| self.engine.query_node(|node| node.list_unstored_ids(height));
        heights.into_iter().flat_map(list_ids).collect()
    }

    fn demand_witness(&self, commitment: &Commitment) {
        self.engine.update_node(|node, now| node.demand_witness(now, commitment.into()));
    }

    fn report_stored_body(&self, id: CommitmentId) {
        self.engine.submit_event(Event::BodyStored(id));
    }

    fn report_lost_body(&self, id: CommitmentId) {
        self.engine.submit_event(Event::BodyLost(id));
    }

    fn report_unreadable_body(&self, id: CommitmentId) {
        self.engine.submit_event(Event::BodyUnreadable(id));
    }

    fn report_loaded_chunk(&self, id: CommitmentId, index: u32, mut chunk: Option<RawChunk>) {
        // Otherwise the core would hash it under its lock.
        chunk.iter_mut().for_each(RawChunk::hash_bytes);
        self.engine.submit_event(Event::ChunkLoaded { id, index, chunk });
    }

    fn record_storage_error(&self) {
        self.metrics.record_storage_error();
    }
}
