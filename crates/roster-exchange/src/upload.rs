//! Serves pages of rosters under one budget, because they overtake chunks.

use std::collections::BTreeMap;

use bytes::Bytes;
use witness_commitment::PublicKey;
use witness_peers::{PeerRole, Peers};
use witness_primitives::{MIB, PeerKey, Timestamp, TokenBucket};
use witness_wire::{RosterPage, RosterRequest};

/// The length of every page but the last. A roster of 1,000 nodes has about five.
pub(crate) const PAGE_LEN: usize = 48 << 10;
/// At zero, requests wait.
const UPLOAD_BURST_BYTES: u64 = 2 * MIB;
const UPLOAD_BYTES_PER_S: u64 = MIB;

#[derive(Debug, Default)]
pub(crate) struct Uploads {
    requests: BTreeMap<PeerKey, RosterRequest>,
    /// The pages that each identity, observers excepted, has got since the rosters last changed.
    page_counts: BTreeMap<PublicKey, u64>,
    budget: TokenBucket<UPLOAD_BURST_BYTES, UPLOAD_BYTES_PER_S>,
}

impl Uploads {
    pub fn queue_request(&mut self, peer: PeerKey, request: RosterRequest) {
        self.requests.insert(peer, request);
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.requests.remove(&peer);
    }

    pub fn reset_page_counts(&mut self) {
        self.page_counts.clear();
    }

    /// Answers the peer that has got the fewest pages, so that repeated requests starve no other peer.
    pub fn poll_page(&mut self, now: Timestamp, peers: &Peers) -> Option<(PeerKey, RosterPage)> {
        while self.budget.get_debt_end() <= now {
            let is_observer = |peer| peers.get_role(peer) == PeerRole::Observer;
            let get_rank = |peer: &PeerKey| {
                (is_observer(*peer), self.page_counts.get(&peers.get_identity(*peer)).copied())
            };
            let peer = self.requests.keys().copied().min_by_key(get_rank)?;
            let request = self.requests.remove(&peer)?;
            let roster =
                peers.get_rosters().iter_rosters().find(|it| it.version == request.version);
            let rest = roster.and_then(|it| it.get_content().0.get(request.offset as usize..));
            let Some(page) = rest.and_then(|rest| rest.chunks(PAGE_LEN).next()) else { continue };
            self.budget.charge(now, page.len() as u64);
            if !is_observer(peer) {
                *self.page_counts.entry(peers.get_identity(peer)).or_default() += 1;
            }
            return Some((peer, RosterPage { request, bytes: Bytes::copy_from_slice(page) }));
        }
        None
    }
}
