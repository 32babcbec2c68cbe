//! The connections that use small TCP segments, because their paths seemed to drop large packets.

use witness_commitment::PublicKey;

use crate::*;

impl<S: ChunkScheme> Node<S> {
    /// Lists the peers whose connections this node has dialed with small segments.
    pub fn list_small_segment_peers(&self) -> Vec<PublicKey> {
        self.peers.list_small_segment_peers()
    }

    /// Replaces such a connection with one of full segments. Call it once large packets pass to `identity`.
    pub fn end_small_segments(&mut self, now: Timestamp, identity: &PublicKey) {
        self.peers.end_small_segments(identity);
        self.route_outputs(now);
    }
}
