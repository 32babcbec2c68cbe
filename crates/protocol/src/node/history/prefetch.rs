//! The downloads ahead of the reader of a range, and the search for their holders.

use witness_commitment::Commitment;
use witness_strategy::Shortfall;

use crate::holdings::Holders;
use crate::*;

/// The most blocks that one call of [`Node::prefetch_witnesses`] considers: twice the small downloads
/// that may be open.
pub const PREFETCH_BLOCKS_MAX: usize = 128;
/// The prefetched bodies of one range take one part in this many of the memory cache.
const PREFETCH_MEMORY_DIVISOR: u64 = 2;
/// The blocks of one range whose commitments are looked up at a time: two seconds of lookups.
const PREFETCH_LOOKUPS_MAX: usize = 32;
/// With fewer holders, a prefetch dials the archives: one connection cannot fill a long path, and its
/// peer may be faulty.
const HOLDER_COUNT_MIN: usize = 3;
/// Beyond it, the lowest prefetched body is forgotten, and leaves memory like any other.
const PREFETCHED_BLOCKS_MAX: usize = 1024;

impl<S: ChunkScheme> Node<S> {
    /// Returns the lowest height that the peers of the latest prefetches have claimed to hold.
    pub fn find_peer_oldest_height(&self) -> Option<u64> {
        self.history.holdings.find_oldest_height()
    }

    /// Like [`Self::get_state`] for a block that is being prefetched: a final commitment can still return.
    pub fn get_prefetch_state(&self, block: BlockId) -> WitnessState {
        match (self.get_state(block), self.get_producer(block.height)) {
            (WitnessState::Pruned, None) => WitnessState::AwaitingSchedule,
            (WitnessState::Pruned, _) if !self.store.has_header(block) => {
                WitnessState::AwaitingHeader
            }
            (WitnessState::Pruned, _) => {
                self.store.find_recall_obstacle(block).unwrap_or(WitnessState::AwaitingCommitment)
            }
            (state, _) => state,
        }
    }

    /// Fetches the first of `blocks`, and those after it that fit in the window, final or not. Repeat the
    /// call as the reader advances, and about every 20 ms while it waits.
    pub fn prefetch_witnesses(&mut self, now: Timestamp, blocks: &[BlockId]) {
        self.open_prefetches(now, blocks);
        self.route_outputs(now);
    }

    /// Returns the number of `blocks` that are in the window.
    pub(super) fn open_prefetches(&mut self, now: Timestamp, blocks: &[BlockId]) -> usize {
        let mut window_bytes = self.config.memory_cache_bytes / PREFETCH_MEMORY_DIVISOR;
        let (mut block_count, mut lookup_count, mut has_opened) = (0, 0, false);
        for &block in blocks.iter().take(PREFETCH_BLOCKS_MAX) {
            self.store.demand_old_commitment(now, block);
            if let Some((id, witness_len)) =
                self.store.find_choice_id(block).zip(self.store.find_witness_len(block))
            {
                // A renewed copy in memory counts too, or such copies could leave none for the first block.
                let cost_bytes = if self.transfers.is_only_on_disk(&id) { 0 } else { witness_len };
                if cost_bytes > window_bytes && block_count > 0 {
                    break;
                }
                window_bytes = window_bytes.saturating_sub(cost_bytes);
                if !self.transfers.renew_prefetch(now, block, &id) {
                    if !self.open_prefetch(now, block) {
                        break;
                    }
                    has_opened = true;
                }
            } else {
                // The pages also tell a reader that fails what the peers have.
                self.find_holders(now, block.height);
                lookup_count += 1;
            }
            block_count += 1;
            if lookup_count == PREFETCH_LOOKUPS_MAX {
                break;
            }
        }
        if has_opened {
            self.transfers.update_priorities(now, &self.store);
        }
        block_count
    }

    fn open_prefetch(&mut self, now: Timestamp, block: BlockId) -> bool {
        let holders = match self.find_holders(now, block.height) {
            Holders::Known(holders) => holders,
            Holders::Pending => return false,
            Holders::Unknown => Vec::new(),
        };
        let is_open = self.transfers.open_prefetch(now, block, &holders, &self.store);
        self.history.prefetched_blocks.extend(is_open.then_some(block));
        if self.history.prefetched_blocks.len() > PREFETCHED_BLOCKS_MAX {
            self.history.prefetched_blocks.pop_first();
        }
        is_open
    }

    pub(super) fn find_holders(&mut self, now: Timestamp, height: u64) -> Holders {
        let is_source = |peer| {
            self.peers.get_role(peer) != PeerRole::Observer
                && self.peers.is_in_good_standing(now, peer)
        };
        let holders = self.history.holdings.find_holders(now, height, is_source);
        for (peer, request) in self.history.holdings.take_requests() {
            self.send_message(peer, Message::HoldingsRequest(request));
        }
        let is_scarce = match &holders {
            Holders::Known(peers) => peers.len() < HOLDER_COUNT_MIN,
            Holders::Pending => false,
            Holders::Unknown => true,
        };
        if is_scarce && self.history.has_other_archives {
            self.topology.report_shortfall(now, Shortfall::Archive);
            // A download without a holder stalls, and then makes the neighbors fetch the witness too.
            if self.history.holdings.await_archives(now) && holders == Holders::Unknown {
                return Holders::Pending;
            }
        }
        holders
    }

    /// Frees the memory of a witness that a prefetch has fetched, once the reader has all of it.
    pub fn release_witness(&mut self, now: Timestamp, block: BlockId) {
        self.release_prefetch(now, block);
        self.route_outputs(now);
    }

    pub(super) fn release_prefetch(&mut self, now: Timestamp, block: BlockId) {
        if self.history.prefetched_blocks.remove(&block)
            && let Some(id) = self.store.find_choice_id(block)
        {
            self.transfers.release_prefetch(now, block, &id);
        }
    }

    /// Dials the archives if the stalled download of `commitment` is of an old witness. A live one that
    /// is withheld would make every node dial them.
    pub(in crate::node) fn report_old_stall(&mut self, now: Timestamp, commitment: &Commitment) {
        if !self.transfers.has_been_live(&commitment.compute_id()) {
            self.topology.report_shortfall(now, Shortfall::Archive);
        }
    }
}
