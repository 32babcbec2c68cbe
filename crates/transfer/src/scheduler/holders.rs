//! One round of the request scheduler: the peers that can be asked, and the chunks that need no request.

use witness_link::{INBOUND, Link};
use witness_primitives::PeerKey;
use witness_wire::ChunkSet;

use super::server::RequestKind;

/// A node's only source may have this multiple of the usual queue.
const QUEUE_FACTOR_MAX: f64 = 3.0;
/// The part of a peer's round trip that is added to the limit of its queue.
const QUEUE_RTT_SHARE: f64 = 0.3;
/// A starved node receives no more than this part of its downlink's rate.
const STARVED_RATE_SHARE: f64 = 0.3;

/// A peer that has chunks to give, during one round.
pub(super) struct Holder<'a> {
    pub peer: PeerKey,
    pub link: &'a Link,
    /// Background downloads can wait for a connection's slow start, except for their last chunks.
    pub is_urgent: bool,
    pub is_proven: bool,
    /// The part of the downlink that the peer's queue must be able to fill.
    pub downlink_share: f64,
    pub service_us: f64,
    pub open_count: u32,
    /// The further requests that the peer's credit covers.
    pub credit_count: usize,
    /// The best last.
    pub candidates: Vec<u32>,
    pub selected: Vec<u32>,
}

impl Holder<'_> {
    fn get_queue_us(&self) -> f64 {
        self.service_us * f64::from(self.open_count + 1)
            + if self.is_urgent {
                self.link.get_slow_start_us(INBOUND, self.open_count + 1)
            } else {
                0.0
            }
    }

    /// Returns this peer's limit for the usual `queue_us`. It is longer if the peer must fill most
    /// of the downlink, and on a long path, which needs more open requests for the same rate.
    fn scale_queue_us(&self, queue_us: f64) -> f64 {
        queue_us * (self.downlink_share * QUEUE_FACTOR_MAX).max(1.0)
            + QUEUE_RTT_SHARE * self.link.get_rtt_us() as f64
    }

    fn get_reply_us(&self) -> f64 {
        self.link.get_rtt_us() as f64 + self.get_queue_us()
    }
}

/// Removes the distant holders if the near ones have replied as fast as a starved node receives.
/// Its pauses delay its acknowledgements, so a distant reply would be the last of the witness.
pub(super) fn drop_distant_holders(holders: &mut Vec<Holder>, chunk_us: f64) {
    let is_near = |holder: &Holder| !holder.link.get_policy().is_fallback;
    let proven = holders.iter().filter(|holder| holder.is_proven && is_near(holder));
    if proven.map(|holder| chunk_us / holder.service_us).sum::<f64>() >= STARVED_RATE_SHARE {
        holders.retain(is_near);
    }
}

/// Returns the holder with the earliest reply among those whose queue is within `queue_us_max`. That
/// limit does not apply if the reply would come after `remaining_us`, and so delay the whole witness.
pub(super) fn select_holder<'a, 'b>(
    holders: &'a mut [Holder<'b>],
    batch_len: usize,
    queue_us_max: f64,
    remaining_us: f64,
) -> Option<&'a mut Holder<'b>> {
    let has_partial_batch = |it: &Holder| !it.selected.len().is_multiple_of(batch_len);
    let find_earliest = |queue_us_max: f64| {
        let is_open = |(_, it): &(usize, &Holder)| {
            !it.candidates.is_empty()
                && it.selected.len() < it.credit_count
                && (it.open_count == 0
                    || has_partial_batch(it)
                    || it.get_queue_us() <= it.scale_queue_us(queue_us_max))
        };
        let earliest = holders.iter().enumerate().filter(is_open).min_by(|(_, a), (_, b)| {
            (has_partial_batch(b).cmp(&has_partial_batch(a)))
                .then(a.get_reply_us().total_cmp(&b.get_reply_us()))
        });
        earliest.map(|(position, _)| position)
    };
    let mut position = find_earliest(queue_us_max)?;
    if holders[position].get_reply_us() > remaining_us {
        position = find_earliest(f64::INFINITY)?;
    }
    Some(&mut holders[position])
}

/// The chunks of one witness that open requests still cover.
pub(super) struct PendingChunks {
    pub reserved: ChunkSet,
    pub tentative: ChunkSet,
}

impl PendingChunks {
    /// Returns false if `index` needs no further request of this kind.
    pub fn insert_chunk(&mut self, index: u32, kind: RequestKind) -> bool {
        match kind {
            RequestKind::Tentative => {
                !self.reserved.contains(index) && self.tentative.insert(index)
            }
            RequestKind::Regular | RequestKind::Parked => self.reserved.insert(index),
        }
    }
}

#[cfg(test)]
mod tests {
    use witness_commitment::PublicKey;
    use witness_link::{LinkPolicy, Links};

    use super::*;

    /// Returns whether a distant holder remains beside two near ones.
    fn keeps_distant_holder(is_proven: bool, service_us: f64) -> bool {
        let (mut keys, mut links) = (slotmap::SlotMap::<PeerKey, ()>::with_key(), Links::new());
        let peers = [false, false, true].map(|is_fallback| {
            let peer = keys.insert(());
            links.add_link(0, peer, PublicKey([1; 32]));
            links[peer].set_policy(LinkPolicy { is_fallback, ..LinkPolicy::default() });
            peer
        });
        let mut holders = Vec::from(peers.map(|peer| Holder {
            peer,
            link: &links[peer],
            is_urgent: true,
            is_proven,
            downlink_share: 0.1,
            service_us,
            open_count: 0,
            credit_count: 1,
            candidates: vec![0],
            selected: Vec::new(),
        }));
        drop_distant_holders(&mut holders, 555.0);
        holders.len() == peers.len()
    }

    #[test]
    fn only_fast_replies_of_near_holders_replace_distant_ones() {
        assert!(!keeps_distant_holder(true, 3000.0));
        assert!(keeps_distant_holder(true, 5000.0));
        assert!(keeps_distant_holder(false, 3000.0));
    }
}
