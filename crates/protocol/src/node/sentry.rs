//! A sentry's upload to its private peers, and the smaller share of duties that it gets in return.
//!
//! A private node expects an equal part of a witness from each of its sentries, and each sentry
//! reports the sum of those parts to its cell. Every member computes the same weights for the turns
//! from them, so that all uplinks finish together.

use super::{Node, TransferIndex};
use crate::limits::MILLISECOND_US;
use crate::peer::Peer;
use crate::{ChunkScheme, PeerRole, Timestamp};

/// One copy of a witness, and the weight of a member in a cell without sentries.
pub(super) const COPY_PERCENT: u32 = 100;
/// 2^32 divided by the golden ratio. Its multiples fall into any interval at nearly regular steps.
const GOLDEN_STEP: u32 = 0x9e37_79b9;
/// A duty of a sentry counts as at most this many times as long as on a free uplink.
const SLOWDOWN_MAX: u32 = 4;
/// A longer delay of the heartbeats to a private peer shows a queue in the kernel.
const PRIVATE_QUEUE_US_MAX: u64 = 3 * MILLISECOND_US;

/// Returns the upload per member at which members with these private loads perform all duties.
fn compute_upload_percent(mut loads_percent: Vec<u32>) -> u32 {
    loads_percent.sort_unstable();
    let mut total_percent = COPY_PERCENT * loads_percent.len() as u32;
    let uploads_percent = (1..).zip(loads_percent).map(|(member_count, load_percent)| {
        total_percent += load_percent;
        total_percent / member_count
    });
    uploads_percent.min().unwrap_or(COPY_PERCENT)
}

/// Returns the position in `weights` of the member that has the turn for the chunk `index`.
pub(super) fn select_weighted_turn(weights: &[u32], index: u32) -> usize {
    let total: u32 = weights.iter().sum();
    let point = (u64::from(index.wrapping_mul(GOLDEN_STEP)) * u64::from(total)) >> u32::BITS;
    let mut end = 0;
    let position = weights.iter().position(|weight| {
        end += u64::from(*weight);
        point < end
    });
    position.unwrap_or(0)
}

/// How the members of this node's cell divide the duties.
#[derive(Debug)]
pub(super) struct Shares {
    /// What this node uploads to its private peers.
    pub private_percent: u32,
    /// What each member uploads in all, unless its private peers alone need more.
    upload_percent: u32,
    pub is_equal: bool,
}

impl Default for Shares {
    fn default() -> Self {
        Self { private_percent: 0, upload_percent: COPY_PERCENT, is_equal: true }
    }
}

impl Shares {
    /// Returns the weight of a member that uploads `private_percent` to private peers.
    pub fn get_weight(&self, private_percent: u32) -> u32 {
        self.upload_percent.saturating_sub(private_percent)
    }

    /// Returns how long pushes of `send_time_us` take on the part of the uplink that private peers leave.
    pub fn scale_send_time_us(&self, send_time_us: u64) -> u64 {
        let weight = self.get_weight(self.private_percent).max(self.upload_percent / SLOWDOWN_MAX);
        send_time_us * u64::from(self.upload_percent) / u64::from(weight)
    }
}

impl<S: ChunkScheme> Node<S> {
    pub(super) fn is_sentry_of(&self, peer: &Peer) -> bool {
        peer.role == PeerRole::Private && self.topology.membership.is_some()
    }

    fn list_private_peers(&self, now: Timestamp) -> impl Iterator<Item = &Peer> {
        let peers = self.peers.iter().map(|(_, peer)| peer);
        peers.filter(move |peer| self.is_sentry_of(peer) && peer.is_live(now))
    }

    pub(super) fn update_shares(&mut self, now: Timestamp) {
        let private_percent =
            self.list_private_peers(now).map(|peer| peer.private_percent.min(COPY_PERCENT)).sum();
        let loads_percent: Vec<u32> = (self.peers.iter())
            .filter(|(_, peer)| peer.is_cell_member() && peer.is_live(now))
            .map(|(_, peer)| peer.private_percent)
            .chain([private_percent])
            .collect();
        let is_equal = loads_percent.iter().all(|load_percent| *load_percent == private_percent);
        let upload_percent = compute_upload_percent(loads_percent);
        self.shares = Shares { private_percent, upload_percent, is_equal };
    }

    /// Returns `Status::private_percent` for `peer`.
    pub(super) fn get_private_percent(&self, now: Timestamp, peer: &Peer) -> u32 {
        if !peer.is_sentry {
            return if peer.is_cell_member() { self.shares.private_percent } else { 0 };
        }
        if self.transfers.iter().any(|transfer| transfer.origin.is_some()) {
            return 0;
        }
        let servers = self.peers.iter().filter(|(_, other)| {
            other.is_sentry && (other.is_trusted(now) || other.identity == peer.identity)
        });
        COPY_PERCENT / servers.count() as u32
    }

    /// Returns the backlog that the private peers of the cell cause by the end of the current witness.
    pub(super) fn get_planned_backlog_us(&self) -> u64 {
        let chunk_count = self.transfers.first().map_or(0, |first| first.chunk_count);
        let excess_percent = self.shares.upload_percent.saturating_sub(COPY_PERCENT);
        self.pacer.get_send_time_us(chunk_count as usize) * u64::from(excess_percent)
            / u64::from(COPY_PERCENT)
    }

    /// Returns true if the connection to a private peer has a queue. The kernel serves connections
    /// in turns, so above the link's rate that one gets no more than each member's, while the
    /// heartbeats to members show no delay.
    pub(super) fn has_private_queue(&self, now: Timestamp) -> bool {
        self.list_private_peers(now)
            .any(|peer| peer.is_blocked || peer.delay.outbound_queue_us > PRIVATE_QUEUE_US_MAX)
    }

    /// Returns when the next push to a member may go, if it must leave room for a private peer
    /// whose socket is full.
    pub(super) fn find_push_pause_end(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<Timestamp> {
        let transfer = &self.transfers[transfer_index];
        let is_waiting = transfer.requesters.iter().any(|slot| {
            let peer = &self.peers[*slot];
            self.is_sentry_of(peer)
                && peer.is_blocked
                && peer.is_live(now)
                && !transfer.exchanges[*slot].servable.is_empty()
        });
        (is_waiting && transfer.origin.is_none() && transfer.duty_pushes.is_empty())
            .then(|| {
                transfer.pushed_at + self.shares.scale_send_time_us(self.pacer.get_send_time_us(1))
            })
            .filter(|pause_end| now < *pause_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_with_the_highest_private_loads_get_no_duties() {
        assert_eq!(compute_upload_percent(vec![0, 0, 0, 0]), 100);
        assert_eq!(compute_upload_percent(vec![50, 0, 50, 0]), 125);
        assert_eq!(compute_upload_percent(vec![0, 0, 300, 50]), 150);
    }

    #[test]
    fn turns_follow_the_weights_within_a_tenth_of_a_witness() {
        let weights = [125, 75, 0, 125, 75];
        let mut turn_counts = [0u32; 5];
        (300..400).for_each(|index| turn_counts[select_weighted_turn(&weights, index)] += 1);
        assert_eq!(turn_counts[2], 0);
        for (turn_count, weight) in turn_counts.into_iter().zip(weights) {
            assert!(turn_count.abs_diff(weight / 4) <= 2, "{turn_counts:?}");
        }
    }
}
