//! What the body store needs from the process that runs it.

use witness_commitment::{Commitment, CommitmentId, RawChunk, VerifiedAnnouncement, VerifiedChunk};

/// The protocol core and the metrics, as a [`crate::BodyQueue`] sees them. Every thread that uses the
/// queue calls these methods, so none of them may call the queue.
pub trait BodyHost: Send + Sync {
    fn get_finalized_height(&self) -> Option<u64>;

    fn get_role(&self) -> crate::Role;

    /// Returns true if one of this relay's keys signed `commitment`, and its height is not final.
    fn is_own_unfinalized(&self, commitment: &Commitment) -> bool;

    /// Returns true while the witness of a live block is arriving.
    fn has_live_download(&self) -> bool;

    fn find_announcement(&self, id: &CommitmentId) -> Option<VerifiedAnnouncement>;

    /// Returns the chunks of `id` if the whole body is in memory.
    fn list_chunks_to_store(&self, id: &CommitmentId) -> Option<Vec<VerifiedChunk>>;

    /// Returns true if this node's share includes `height`, and `retention_blocks` has not passed it.
    fn is_retained(&self, height: u64) -> bool;

    /// Lists the accepted commitments at retained heights that have no file, from the oldest file on.
    fn list_missing_retained_ids(&self) -> Vec<CommitmentId>;

    /// Starts a download from peers, for the repair of an own or a retained body.
    fn demand_witness(&self, commitment: &Commitment);

    fn report_stored_body(&self, id: CommitmentId);

    /// The body has no file: it was deleted, is missing, or could not be written.
    fn report_lost_body(&self, id: CommitmentId);

    /// The body has a file that is not served. The host must keep its commitment.
    fn report_unreadable_body(&self, id: CommitmentId);

    /// Answers [`crate::BodyQueue::queue_read`]. `chunk` is not verified, and is `None` after a read error.
    fn report_loaded_chunk(&self, id: CommitmentId, index: u32, chunk: Option<RawChunk>);

    /// Counts a failed write, or a publish that was refused for lack of space.
    fn record_storage_error(&self);
}
