//! Using the uplink of a private node that has two sentries.
//!
//! Each sentry takes only half of a witness from its cell and serves that half to the private node,
//! from which the other sentry requests it. The three nodes then cost the public uplinks two copies,
//! as the sentries alone would. The private node assigns the halves by the order of the sentries'
//! identities, so a chain of such dependencies has no cycle. Ordinary repair covers any failure.

use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::{Bypass, ChunkScheme, PeerRole, Timestamp};

/// A bypassed chunk passes another cell, which may be this much earlier or later than this node's.
const SKEW_US: u64 = 100 * MILLISECOND_US;
/// If more chunks than the minimum, and more than one part in `REPAIR_DIVISOR` of a witness, had to
/// be repaired from the plan, the private peers are too slow and the bypass is suspended.
const REPAIR_COUNT_MIN: u32 = 16;
const REPAIR_DIVISOR: u32 = 8;
const SUSPENSION_US: u64 = 30 * SECOND_US;

/// This node's use of its private peers as a source.
#[derive(Debug, Default)]
pub(crate) struct BypassState {
    pub words: Bypass,
    suspended_until: Timestamp,
}

impl BypassState {
    /// Returns true if bypassed chunks are requested from `peer` as soon as it offers them.
    pub fn is_supplier(&self, peer: &Peer) -> bool {
        peer.role == PeerRole::Private && self.words != Bypass::None
    }

    /// Returns how much longer an offer of the word must wait before it shows a missed push.
    pub fn get_skew_us(&self, peer: &Peer, word_index: usize) -> u64 {
        let is_bypassed =
            self.words.contains_word(word_index) || peer.bypass.contains_word(word_index);
        if is_bypassed { SKEW_US } else { 0 }
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Accepts the half that the private peers propose, if they agree.
    pub(crate) fn update_bypass(&mut self, now: Timestamp) {
        let proposals: Vec<Bypass> = (self.list_private_peers(now))
            .filter(|peer| peer.is_trusted(now) && peer.bypass != Bypass::None)
            .map(|peer| peer.bypass)
            .collect();
        let agreed = proposals.first().filter(|first| proposals.iter().all(|it| it == *first));
        let is_allowed = now >= self.bypass.suspended_until && self.slow_link.is_none();
        self.bypass.words = agreed.copied().filter(|_| is_allowed).unwrap_or_default();
    }

    /// Returns `Status::bypass` for `peer`.
    pub(crate) fn get_bypass(&self, now: Timestamp, peer: &Peer) -> Bypass {
        if !peer.is_sentry {
            return self.bypass.words;
        }
        let mut others = self.list_other_servers(now, peer);
        match (others.next(), others.next()) {
            _ if self.is_producing() => Bypass::None,
            (Some(other), None) if other.identity < peer.identity => Bypass::EvenWords,
            (Some(_), None) => Bypass::OddWords,
            _ => Bypass::None,
        }
    }

    /// Records that the peer in `slot` has answered a request with the new chunk `index`.
    pub(crate) fn record_bypass_reply(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        index: u32,
    ) {
        let transfer = &mut self.transfers[transfer_index];
        if !transfer.is_live() || transfer.importing.contains(index) {
            return;
        }
        if self.peers[slot].is_sentry {
            self.record_supply(now, slot);
        } else if self.peers[slot].role == PeerRole::Private {
            transfer.bypassed.insert(index);
        } else if self.bypass.words.contains(index) {
            transfer.bypass_repair_count += 1;
            if transfer.bypass_repair_count
                > REPAIR_COUNT_MIN.max(transfer.chunk_count / REPAIR_DIVISOR)
            {
                self.bypass.suspended_until = now + SUSPENSION_US;
            }
        }
    }
}
