//! The timeline of each recent commitment. It ends with its commitment, in `discard_commitment`.

use witness_commitment::{Commitment, CommitmentId};

use crate::limits::TIMELINES_MAX;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::{ChunkScheme, Timeline, Timestamp};

impl<S: ChunkScheme> Node<S> {
    /// `source` is the peer that announced the commitment.
    pub(crate) fn start_timeline(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        commitment: &Commitment,
        source: Option<Slot>,
    ) {
        if self.timelines.len() >= TIMELINES_MAX {
            // Commitments for future heights must not displace the timelines around the tip.
            let ends = [self.timelines.keys().next_back(), self.timelines.keys().next()];
            let farthest = (ends.into_iter().flatten().copied())
                .max_by_key(|id| self.ledger.get_tip_distance(id.height));
            self.timelines.retain(|id, _| Some(*id) != farthest);
        }
        let timeline = Timeline {
            height: commitment.height,
            block_hash: commitment.block_hash,
            producer: commitment.producer,
            witness_len: commitment.witness_len,
            announced_at: now,
            announced_by: source.map(|slot| self.peers[slot].identity),
            header_at: None,
            persisted_at: None,
            first_chunk_at: None,
            completed_at: None,
            sources: Vec::new(),
            stalls: Vec::new(),
        };
        self.timelines.insert(id, timeline);
    }

    /// Moves the count of useful bytes from the peer in `slot` into the timeline.
    pub(crate) fn record_source(&mut self, transfer_index: TransferIndex, slot: Slot) {
        let transfer = &mut self.transfers[transfer_index];
        let byte_count = std::mem::take(&mut transfer.exchanges[slot].useful_bytes);
        if let Some(timeline) = self.timelines.get_mut(&transfer.id)
            && timeline.completed_at.is_none()
        {
            timeline.add_source(self.peers[slot].identity, byte_count);
        }
    }

    pub(crate) fn record_all_sources(&mut self, transfer_index: TransferIndex) {
        for slot in self.peers.list_slots() {
            self.record_source(transfer_index, slot);
        }
    }
}
