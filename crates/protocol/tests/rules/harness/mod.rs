//! An in-memory network of nodes in virtual time.
//!
//! Every message passes through the wire codec. Links have one fixed delay and 1 Gbit/s uplinks;
//! the simulator has the realistic model. Two checks run in every test: no honest node sends a
//! chunk that fails verification, and no honest node penalizes another.

mod block;
mod driver;
mod host;
mod network;

pub use block::{
    Block, build_announce, build_empty_reply, build_offer, build_request, build_sync_request,
    get_chain_id, get_identity, get_producer_key,
};
pub use host::Host;
pub use network::{LAST_SCHEDULED_HEIGHT, Network};
pub use witness_protocol::wire::{
    ChunkSummary, Delivery, LinkReport, Offer, Progress, Reject, Request, SyncRequest,
};
pub use witness_protocol::*;
pub use witness_scenario::{Adversary, ProducerFault};

pub type RawMessage = Message<witness_commitment::RawChunk>;

pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;
/// Every honest, connected node holds a witness this long after its publication.
pub const DEADLINE_MS: u64 = 1500;
/// A held witness is readable this long after a late header.
pub const HEADER_DEADLINE_MS: u64 = 250;
/// The node that the initial schedule names for every height.
pub const PRODUCER: usize = 0;

pub trait UpdateChain {
    /// Sends the finality `height` in the current epoch. The schedule must reach it.
    fn set_finalized_height(&mut self, now: Timestamp, height: u64);
    /// Sends the turns of `update` in the current epoch.
    fn update_schedule(
        &mut self,
        now: Timestamp,
        update: &ScheduleUpdate,
    ) -> Result<Vec<VersionedTurn>, ChainError>;
}

impl UpdateChain for Node<Blake3Chunks> {
    fn update_schedule(
        &mut self,
        now: Timestamp,
        update: &ScheduleUpdate,
    ) -> Result<Vec<VersionedTurn>, ChainError> {
        self.update_chain(now, &ChainView::from_schedule(self.get_chain_view().epoch, update))
    }

    fn set_finalized_height(&mut self, now: Timestamp, height: u64) {
        let view = ChainView::from_finality(self.get_chain_view().epoch, height);
        self.update_chain(now, &view).unwrap();
    }
}
