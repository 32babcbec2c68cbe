//! Which peers hold the witnesses of a range, and how many requests each of them has room for.
//!
//! A query for each witness would go to every neighbor, and at 1,000 a second exhaust their budgets for
//! control frames. One page of holdings replaces the queries for 4,096 heights.

use std::collections::BTreeMap;

use witness_primitives::{
    KIB, MILLISECOND_US, PeerKey, PeerMap, SECOND_US, Timestamp, TokenBucket,
};
use witness_wire::{ChunkSet, HOLDINGS_PAGE_HEIGHT_COUNT, HoldingsReply, HoldingsRequest};

const PAGE_LEN: u64 = HOLDINGS_PAGE_HEIGHT_COUNT as u64;
/// A page is requested again at its first use after this time.
const REFRESH_US: u64 = 5 * SECOND_US;
/// After this time, a witness without a known holder no longer waits for a peer's page.
const REPLY_TIMEOUT_US: u64 = 500 * MILLISECOND_US;
/// The pages of one peer. Beyond it, the one with the oldest request is dropped.
const PAGES_MAX: usize = 16;
/// A holder that has sent no chunk this long after a request is used only if there is no other, until
/// it sends one or `SILENCE_MEMORY_US` has passed.
const SILENCE_US: u64 = 700 * MILLISECOND_US;
const SILENCE_MEMORY_US: u64 = 30 * SECOND_US;
/// A holder that has had no room for a request for this long is not awaited. Its debt is for requests
/// that it has rejected or ignored.
const DEBT_TIMEOUT_US: u64 = SECOND_US;
/// Two batches of archives are dialed and asked in this time.
const ARCHIVE_WAIT_US: u64 = 2 * SECOND_US;
/// The archives are still connected for this long after they were needed.
const ARCHIVE_LIFETIME_US: u64 = 30 * SECOND_US;
/// A peer's chunk pays for one part in this many of its length, as in that peer's provisional budget.
const REFUND_DIVISOR: u64 = 64;

#[derive(Debug, Default)]
struct Page {
    requested_at: Timestamp,
    is_awaited: bool,
    /// `None` until the first reply.
    offsets: Option<ChunkSet>,
}

impl Page {
    fn has_height(&self, height: u64) -> bool {
        self.offsets.as_ref().is_some_and(|offsets| offsets.contains((height % PAGE_LEN) as u32))
    }
}

#[derive(Debug, Default)]
struct Peer {
    pages: BTreeMap<u64, Page>,
    oldest_height: Option<u64>,
    /// The first request for a chunk since the latest chunk.
    unanswered_at: Option<Timestamp>,
    /// This node's requests for pages. The peer answers twice as many.
    page_requests: TokenBucket<16, 4>,
    page_replies: TokenBucket<32, 8>,
    /// This node's requests for chunks that the replies have not paid for. The peer's provisional and
    /// control budgets have 640 KiB and 24 KiB/s, and the rest is for its other frames.
    unpaid_bytes: TokenBucket<{ 384 * KIB }, { 16 * KIB }>,
    /// Since when every lookup has found `unpaid_bytes` in debt.
    indebted_at: Option<Timestamp>,
}

/// The result of [`Holdings::find_holders`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Holders {
    /// At least one holder, and each can take a request.
    Known(Vec<PeerKey>),
    /// A page is awaited, or the holders can take no request yet.
    Pending,
    Unknown,
}

#[derive(Debug, Default)]
pub(crate) struct Holdings {
    /// The connections that have the extension.
    peers: PeerMap<Peer>,
    requests: Vec<(PeerKey, HoldingsRequest)>,
    /// Since when and until when the archives have been needed without a long pause.
    archive_period: Option<(Timestamp, Timestamp)>,
}

impl Holdings {
    pub fn add_peer(&mut self, peer: PeerKey) {
        if !self.peers.contains_key(peer) {
            self.peers.insert(peer, Peer::default());
        }
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.peers.remove(peer);
    }

    /// Looks among the peers that pass `is_source`. Call [`Self::take_requests`] next.
    pub fn find_holders(
        &mut self,
        now: Timestamp,
        height: u64,
        is_source: impl Fn(PeerKey) -> bool,
    ) -> Holders {
        let page_index = height / PAGE_LEN;
        let (mut holders, mut is_pending) = (Vec::new(), false);
        for (key, peer) in self.peers.iter_mut().filter(|(key, _)| is_source(*key)) {
            let is_due = |page: &Page| now >= page.requested_at + REFRESH_US;
            if peer.pages.get(&page_index).is_none_or(is_due)
                && peer.page_requests.try_charge(now, 1)
            {
                let page = peer.pages.entry(page_index).or_default();
                (page.requested_at, page.is_awaited) = (now, true);
                self.requests.push((key, HoldingsRequest { page_index }));
                if peer.pages.len() > PAGES_MAX {
                    let oldest = peer.pages.iter().min_by_key(|(_, page)| page.requested_at);
                    let oldest_index = oldest.map(|(index, _)| *index);
                    peer.pages.retain(|index, _| Some(*index) != oldest_index);
                }
            }
            let Some(page) = peer.pages.get(&page_index) else { continue };
            match page.has_height(height) {
                true if peer.unpaid_bytes.get_debt_end() <= now => {
                    peer.indebted_at = None;
                    holders.push(key);
                }
                true => is_pending |= now < *peer.indebted_at.get_or_insert(now) + DEBT_TIMEOUT_US,
                false => {
                    is_pending |= page.is_awaited && now < page.requested_at + REPLY_TIMEOUT_US
                }
            }
        }
        let is_responsive = |key: &PeerKey| {
            let silent_us = self.peers[*key].unanswered_at.map_or(0, |at| now - at);
            !(SILENCE_US..SILENCE_MEMORY_US).contains(&silent_us)
        };
        if holders.iter().any(is_responsive) {
            holders.retain(is_responsive);
        }
        match holders.is_empty() {
            false => Holders::Known(holders),
            true if is_pending => Holders::Pending,
            true => Holders::Unknown,
        }
    }

    /// Returns true if `peer` has claimed to hold a witness of `height`.
    pub fn has_height(&self, peer: PeerKey, height: u64) -> bool {
        let page = self.peers.get(peer).and_then(|it| it.pages.get(&(height / PAGE_LEN)));
        page.is_some_and(|page| page.has_height(height))
    }

    /// Notes that the archives are needed. Returns true while their pages may still be on the way.
    pub fn await_archives(&mut self, now: Timestamp) -> bool {
        self.archive_period.take_if(|(_, latest_at)| now >= *latest_at + ARCHIVE_LIFETIME_US);
        let (first_at, latest_at) = self.archive_period.get_or_insert((now, now));
        *latest_at = now;
        now < *first_at + ARCHIVE_WAIT_US
    }

    pub fn take_requests(&mut self) -> Vec<(PeerKey, HoldingsRequest)> {
        std::mem::take(&mut self.requests)
    }

    /// Returns true if a request of `peer` is to be answered.
    pub fn try_charge_reply(&mut self, now: Timestamp, peer: PeerKey) -> bool {
        self.peers.get_mut(peer).is_some_and(|it| it.page_replies.try_charge(now, 1))
    }

    /// Returns false if `reply` was not awaited.
    pub fn add_reply(&mut self, peer: PeerKey, reply: &HoldingsReply) -> bool {
        let Some(peer) = self.peers.get_mut(peer) else { return false };
        let Some(page) = peer.pages.get_mut(&reply.page_index).filter(|it| it.is_awaited) else {
            return false;
        };
        let mut offsets = ChunkSet::default();
        for (word_index, word) in reply.offsets.list_words(HOLDINGS_PAGE_HEIGHT_COUNT) {
            offsets.insert_word(word_index, word);
        }
        (page.is_awaited, page.offsets) = (false, Some(offsets));
        peer.oldest_height = reply.oldest_height;
        true
    }

    /// Counts a request of `frame_len` bytes for a witness that is not live.
    pub fn charge_request(&mut self, now: Timestamp, peer: PeerKey, frame_len: u64) {
        let Some(peer) = self.peers.get_mut(peer) else { return };
        peer.unpaid_bytes.charge(now, frame_len);
        peer.unanswered_at.take_if(|at| now >= *at + SILENCE_MEMORY_US);
        peer.unanswered_at.get_or_insert(now);
    }

    pub fn refund_chunk(&mut self, peer: PeerKey, chunk_len: u64) {
        let Some(peer) = self.peers.get_mut(peer) else { return };
        peer.unpaid_bytes.refund(chunk_len / REFUND_DIVISOR);
        peer.unanswered_at = None;
    }

    /// Returns the lowest height that any peer has claimed to hold.
    pub fn find_oldest_height(&self) -> Option<u64> {
        self.peers.values().filter_map(|peer| peer.oldest_height).min()
    }
}

#[cfg(test)]
mod tests {
    use witness_wire::ChunkSummary;

    use super::*;

    #[test]
    fn holder_whose_requests_bring_no_chunks_is_awaited_for_a_limited_time() {
        let (mut holdings, peer) =
            (Holdings::default(), slotmap::SlotMap::<PeerKey, ()>::with_key().insert(()));
        holdings.add_peer(peer);
        assert_eq!(holdings.find_holders(0, 1, |_| true), Holders::Pending);
        let offsets = ChunkSummary::build_full(HOLDINGS_PAGE_HEIGHT_COUNT);
        let reply = HoldingsReply { page_index: 0, oldest_height: None, offsets };
        assert!(holdings.add_reply(peer, &reply));
        assert_eq!(holdings.find_holders(0, 1, |_| true), Holders::Known(vec![peer]));
        holdings.charge_request(0, peer, 4096 * KIB);
        assert_eq!(holdings.find_holders(0, 1, |_| true), Holders::Pending);
        assert_eq!(holdings.find_holders(DEBT_TIMEOUT_US, 1, |_| true), Holders::Unknown);
    }
}
