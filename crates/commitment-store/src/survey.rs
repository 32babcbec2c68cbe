//! An archive's cursor: the final heights for which its peers have listed their commitments.
//!
//! Catch-up and repair end at finality. A header has no parent hash, so nothing that a node holds at a
//! final height shows that it has the chain's block. An archive therefore asks each peer for every final
//! height, once per connection. A height is *surveyed* once a majority of the known peers has answered while
//! caught up there, and has not missed it, or all of them have answered. The chain's block was announced
//! before it became final, so one of them has listed it.

use std::collections::{BTreeSet, VecDeque};

use witness_commitment::PublicKey;
use witness_primitives::{PeerKey, PeerMap, SECOND_US, Timestamp};
use witness_wire::CatchUpReport;

use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::{BlockId, CommitmentKey, StoreRecord};

/// A peer that is catching up, or whose page the store had no room for, is asked again after this time.
const RETRY_US: u64 = SECOND_US;
/// The same for a peer that was not caught up at a height that is still not surveyed.
const VOTE_RETRY_US: u64 = 30 * SECOND_US;
/// The longest wait of a tentative choice for the peers that could dispute it.
const DISPUTE_TIMEOUT_US: u64 = 3 * SECOND_US;

#[derive(Debug)]
struct Peer {
    identity: PublicKey,
    answered_heights: HeightSet,
    /// The answered heights at which it was caught up.
    voted_heights: HeightSet,
    /// The heights of the open request whose producers have not changed since.
    requested_heights: HeightSet,
    /// Where a page has ended within a height.
    next_block: Option<BlockId>,
    retry_at: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct Survey {
    /// The lowest height at which the archive knows a block or has a file.
    pub oldest_height: Option<u64>,
    surveyed_heights: HeightSet,
    /// The last [`StoreRecord::SurveyedHeights`].
    stored_heights: HeightSet,
    voters: BTreeSet<PublicKey>,
    peers: PeerMap<Peer>,
    /// The tentative choices at final heights, each with the start of its timeout.
    tentative_keys: VecDeque<(Timestamp, CommitmentKey)>,
    /// No timeout starts earlier.
    pub paused_at: Timestamp,
    vote_retry_at: Timestamp,
}

impl Survey {
    pub fn new(stored_heights: HeightSet) -> Self {
        Self { surveyed_heights: stored_heights.clone(), stored_heights, ..Self::default() }
    }

    pub fn set_voters(&mut self, identities: &BTreeSet<PublicKey>) {
        self.voters.clone_from(identities);
    }

    pub fn add_peer(&mut self, peer: PeerKey, identity: PublicKey) {
        let (answered_heights, voted_heights, requested_heights, next_block, retry_at) =
            Default::default();
        let state = Peer {
            identity,
            answered_heights,
            voted_heights,
            requested_heights,
            next_block,
            retry_at,
        };
        self.peers.insert(peer, state);
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.peers.remove(peer);
    }

    pub fn find_unsurveyed(&self, heights: Heights) -> HeightSet {
        HeightSet::from(heights).difference(&self.surveyed_heights)
    }

    /// Returns the highest range of `heights` that `peer` has not answered, and the block to start at.
    pub fn select_blocks(
        &self,
        now: Timestamp,
        peer: PeerKey,
        heights: &HeightSet,
    ) -> Option<(u64, BlockId)> {
        let peer = self.peers.get(peer).filter(|it| now >= it.retry_at)?;
        let range = heights.difference(&peer.answered_heights).list_ranges().next_back()?;
        let next_block = peer.next_block.filter(|block| block.height == range.last);
        Some((range.first, next_block.unwrap_or(BlockId::build_last(range.last))))
    }

    pub fn record_request(&mut self, peer: PeerKey, heights: Heights) {
        self.peers[peer].requested_heights = heights.into();
    }

    /// Closes the request to `peer`. Without a `report`, the page does not count.
    pub fn record_reply(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        report: Option<&CatchUpReport>,
        next_block: Option<BlockId>,
    ) {
        let peer = &mut self.peers[peer];
        let requested = std::mem::take(&mut peer.requested_heights);
        let Some(report) = report.filter(|it| it.is_ready) else {
            peer.retry_at = now + RETRY_US;
            return;
        };
        let rest = HeightSet::from_last_height(next_block.map(|block| block.height));
        let answered = requested.difference(&rest);
        peer.next_block = next_block.filter(|it| requested.contains(it.height)).or(peer.next_block);
        peer.next_block.take_if(|block| answered.contains(block.height));
        let [ready, lost, missed] =
            [&report.ready_heights, &report.lost_heights, &report.missed_heights].map(|ranges| {
                ranges.iter().take(crate::limits::SEGMENT_TURNS_MAX).cloned().collect()
            });
        let voted = answered.intersection(&ready).difference(&lost).difference(&missed);
        peer.voted_heights = peer.voted_heights.union(&voted);
        // A peer that reports ever more ranges loses its votes.
        if peer.voted_heights.count_ranges() > crate::limits::SEGMENT_TURNS_MAX {
            peer.voted_heights = voted;
        }
        peer.answered_heights = peer.answered_heights.union(&answered);
    }

    /// Marks those of `heights` as surveyed that have a quorum.
    pub fn count_votes(&mut self, now: Timestamp, heights: Heights) {
        let open_heights = self.find_unsurveyed(heights);
        if open_heights.is_empty() {
            return;
        }
        let voters =
            Vec::from_iter(self.peers.values().filter(|it| self.voters.contains(&it.identity)));
        let answered = (voters.iter())
            .fold(open_heights.clone(), |heights, it| heights.intersection(&it.answered_heights));
        let votes = voters.iter().map(|it| it.voted_heights.intersection(&open_heights));
        let mut added = HeightSet::find_shared(votes, self.voters.len() / 2 + 1);
        if voters.len() == self.voters.len() {
            added = added.union(&answered);
        }
        self.surveyed_heights = self.surveyed_heights.union(&added);
        if now >= self.vote_retry_at {
            self.vote_retry_at = now + VOTE_RETRY_US;
            for peer in self.peers.values_mut() {
                let repeated = open_heights.difference(&added).difference(&peer.voted_heights);
                peer.answered_heights = peer.answered_heights.difference(&repeated);
            }
        }
    }

    /// Repeats the survey of `heights`. The returned record must precede that of the cause.
    pub fn invalidate_heights(&mut self, heights: &HeightSet) -> Option<StoreRecord> {
        self.surveyed_heights = self.surveyed_heights.difference(heights);
        for peer in self.peers.values_mut() {
            peer.next_block.take_if(|block| heights.contains(block.height));
            for set in
                [&mut peer.answered_heights, &mut peer.voted_heights, &mut peer.requested_heights]
            {
                *set = set.difference(heights);
            }
        }
        self.replace_stored_heights(self.stored_heights.difference(heights))
    }

    /// Returns the record of the surveyed heights, if they have changed and all their choices have records.
    pub fn take_record(&mut self) -> Option<StoreRecord> {
        let heights = self.tentative_keys.is_empty().then(|| self.surveyed_heights.clone())?;
        self.replace_stored_heights(heights)
    }

    fn replace_stored_heights(&mut self, heights: HeightSet) -> Option<StoreRecord> {
        let previous = std::mem::replace(&mut self.stored_heights, heights);
        (previous != self.stored_heights)
            .then(|| StoreRecord::SurveyedHeights(self.stored_heights.to_ranges()))
    }

    pub fn add_tentative_key(&mut self, now: Timestamp, key: CommitmentKey) {
        self.tentative_keys.push_back((now, key));
    }

    /// Takes the oldest tentative key, once every connected peer has answered for its height or has timed out.
    pub fn pop_undisputed_key(&mut self, now: Timestamp) -> Option<CommitmentKey> {
        let item = self.tentative_keys.pop_front_if(|(added_at, key)| {
            now >= self.paused_at.max(*added_at) + DISPUTE_TIMEOUT_US
                || self.peers.values().all(|it| it.answered_heights.contains(key.height))
        });
        item.map(|(_, key)| key)
    }
}
