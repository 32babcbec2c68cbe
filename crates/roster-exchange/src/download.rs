//! The download of one roster from one peer, a page at a time.

use witness_commitment::{DocumentSignature, PublicKey};
use witness_peers::Roster;
use witness_primitives::{PeerKey, SECOND_US, Timestamp};
use witness_wire::{RosterDigest, RosterOffer, RosterPage, RosterRequest};

use crate::RosterOffense;
use crate::authorities::build_offer;
use crate::upload::PAGE_LEN;

/// After this wait for a page, the download starts again, preferably at another peer.
const PAGE_TIMEOUT_US: u64 = 3 * SECOND_US;

#[derive(Debug)]
pub(crate) struct Download {
    peer: PeerKey,
    identity: PublicKey,
    /// Signed by the authorities, so its length bounds `content`.
    digest: RosterDigest,
    signatures: Vec<DocumentSignature>,
    content: Vec<u8>,
    requested_at: Timestamp,
}

impl Download {
    pub fn new(
        now: Timestamp,
        peer: PeerKey,
        identity: PublicKey,
        digest: RosterDigest,
        signatures: Vec<DocumentSignature>,
    ) -> Self {
        Self { peer, identity, digest, signatures, content: Vec::new(), requested_at: now }
    }

    pub fn get_peer(&self) -> PeerKey {
        self.peer
    }

    pub fn get_identity(&self) -> PublicKey {
        self.identity
    }

    pub fn is_among_offers(&self, offers: &[RosterOffer]) -> bool {
        offers.iter().any(|offer| offer.digest == self.digest)
    }

    pub fn get_received_len(&self) -> u64 {
        self.content.len() as u64
    }

    pub fn is_expired(&self, now: Timestamp) -> bool {
        now >= self.requested_at + PAGE_TIMEOUT_US
    }

    /// Returns the request for the next page.
    pub fn get_request(&self) -> RosterRequest {
        RosterRequest { version: self.digest.version, offset: self.content.len() as u32 }
    }

    /// Appends the requested page, and returns true if it was the last.
    pub fn append_page(
        &mut self,
        now: Timestamp,
        page: &RosterPage,
    ) -> Result<bool, RosterOffense> {
        let missing_len = self.digest.content_len as usize - self.content.len();
        // Without a minimum length, a peer could send one byte per timeout.
        if !(missing_len.min(PAGE_LEN)..=missing_len).contains(&page.bytes.len()) {
            return Err(RosterOffense::PageLength(page.bytes.len()));
        }
        self.content.extend_from_slice(&page.bytes);
        self.requested_at = now;
        Ok(page.bytes.len() == missing_len)
    }

    /// Returns `None` if the content is authentic, but not a roster that this release can read.
    pub fn decode_roster(&self) -> Result<Option<Roster>, RosterOffense> {
        if blake3::hash(&self.content) != self.digest.content_hash.0 {
            return Err(RosterOffense::ContentMismatch(self.digest.version));
        }
        let roster = serde_json::from_slice::<Roster>(&self.content).ok();
        let roster = roster.map(|roster| Roster { signatures: self.signatures.clone(), ..roster });
        Ok(roster.filter(|roster| build_offer(roster).digest == self.digest))
    }
}
