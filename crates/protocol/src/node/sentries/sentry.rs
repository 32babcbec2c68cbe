//! A sentry's upload to its private peers, and the smaller share of duties that it gets in return.
//!
//! A private node expects an equal part of a witness from each of its sentries, and each sentry
//! reports the sum of those parts to its cell. Every member computes the same weights for the turns
//! from them, so that all uplinks finish together.

use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::transfer::Transfer;
use crate::{Bypass, ChunkScheme, PeerRole, Timestamp};

/// One copy of a witness, and the weight of a member in a cell without sentries.
pub(crate) const COPY_PERCENT: u32 = 100;
/// What a sentry reports to its private peers while its cell takes no chunks from it.
pub(crate) const ISOLATED_PERCENT: u32 = u16::MAX as u32;
/// 2^32 divided by the golden ratio. Its multiples fall into any interval at nearly regular steps.
const GOLDEN_STEP: u32 = 0x9e37_79b9;
/// A duty of a sentry counts as at most this many times as long as on a free uplink.
const SLOWDOWN_MAX: u32 = 4;
/// Two copies of 60 MiB take 1,070 ms at 1 Gbit/s, so such a sentry is the last choice for other work.
const SATURATED_PERCENT: u32 = 2 * COPY_PERCENT;
const SATURATED_PENALTY_US: u64 = 200 * MILLISECOND_US;
/// While a private peer waits, it or a detached sentry leaves public peers one part in this many of its uplink.
const SATURATED_SLOWDOWN: usize = 20;
/// A sentry is demoted if the others supply this many times its chunks, plus this many. The
/// second value covers two runs of the bypass.
const SUPPLY_RATIO_MAX: u32 = 4;
const SUPPLY_DEFICIT_CHUNKS_MAX: u32 = 128;
/// A longer delay of the heartbeats to a private peer shows a queue in the kernel.
const PRIVATE_QUEUE_US_MAX: u64 = 3 * MILLISECOND_US;

/// Returns true if `peer` is a working sentry of this node, with uplink to spare for it.
fn is_server(now: Timestamp, peer: &Peer) -> bool {
    peer.is_sentry && peer.is_trusted(now) && peer.private_percent == 0
}

/// Returns the upload per member at which members with these private loads perform all duties.
/// `bypass_count` of them take only half of the pushes.
fn compute_upload_percent(mut loads_percent: Vec<u32>, bypass_count: u32) -> u32 {
    loads_percent.sort_unstable();
    let mut total_percent =
        COPY_PERCENT * loads_percent.len() as u32 - bypass_count * COPY_PERCENT / 2;
    let uploads_percent = (1..).zip(loads_percent).map(|(member_count, load_percent)| {
        total_percent += load_percent;
        total_percent / member_count
    });
    uploads_percent.min().unwrap_or(COPY_PERCENT)
}

/// Returns the time that is added to the load of a node with this private load. Its backlog does
/// not show that every chunk for the plan delays its private peers.
pub(crate) fn get_load_penalty_us(private_percent: u32) -> u64 {
    if private_percent >= SATURATED_PERCENT { SATURATED_PENALTY_US } else { 0 }
}

/// Returns the position in `weights` of the member that has the turn for the chunk `index`.
pub(crate) fn select_weighted_turn(weights: &[u32], index: u32) -> usize {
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
pub(crate) struct Shares {
    /// What this node uploads to its private peers.
    pub private_percent: u32,
    /// What each member uploads in all, unless its private peers alone need more.
    upload_percent: u32,
    pub is_equal: bool,
    /// The members with a bypass, this node included.
    pub bypass_count: u32,
}

impl Default for Shares {
    fn default() -> Self {
        Self { private_percent: 0, upload_percent: COPY_PERCENT, is_equal: true, bypass_count: 0 }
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
    pub(crate) fn is_sentry_of(&self, peer: &Peer) -> bool {
        peer.role == PeerRole::Private && self.topology.has_cell()
    }

    pub(crate) fn list_private_peers(&self, now: Timestamp) -> impl Iterator<Item = &Peer> {
        let peers = self.peers.iter().map(|(_, peer)| peer);
        peers.filter(move |peer| self.is_sentry_of(peer) && peer.is_live(now))
    }

    /// Iterates over the private peers that have requested a chunk which this node holds.
    pub(crate) fn list_waiting_private_peers<'a>(
        &'a self,
        transfer: &'a Transfer<S::Verified>,
    ) -> impl Iterator<Item = &'a Peer> {
        (transfer.requesters.iter())
            .filter(|slot| !transfer.exchanges[**slot].servable.is_empty())
            .map(|slot| &self.peers[*slot])
            .filter(|peer| self.is_sentry_of(peer))
    }

    /// Returns true if a private peer waits for a chunk of a live witness that this node holds.
    pub(crate) fn has_waiting_private_peer(&self) -> bool {
        let mut live = self.transfers.iter().filter(|transfer| transfer.is_live());
        live.any(|transfer| self.list_waiting_private_peers(transfer).next().is_some())
    }

    pub(crate) fn update_shares(&mut self, now: Timestamp) {
        let private_percent =
            self.list_private_peers(now).map(|peer| peer.private_percent.min(COPY_PERCENT)).sum();
        let members = self.peers.iter_live_members(now);
        let (loads_percent, bypasses): (Vec<u32>, Vec<Bypass>) = members
            .map(|(_, peer)| (peer.private_percent, peer.bypass))
            .chain([(private_percent, self.bypass.words)])
            .unzip();
        let is_equal = loads_percent.iter().all(|load_percent| *load_percent == private_percent);
        let bypass_count = bypasses.iter().filter(|words| **words != Bypass::None).count() as u32;
        let upload_percent = compute_upload_percent(loads_percent, bypass_count);
        self.shares = Shares { private_percent, upload_percent, is_equal, bypass_count };
    }

    /// Returns true if this node is the origin of a witness, or is about to be.
    pub(crate) fn is_producing(&self) -> bool {
        let next_producer =
            self.ledger.schedule.get_producer(self.ledger.tip_height.saturating_add(1));
        let is_next =
            next_producer.is_some_and(|producer| self.config.producers.contains(&producer));
        (is_next && !self.has_live_download()) || self.is_origin()
    }

    /// Iterates over this node's sentries, other than `sentry`, that have uplink to spare for it.
    pub(crate) fn list_other_servers(
        &self,
        now: Timestamp,
        sentry: &Peer,
    ) -> impl Iterator<Item = &Peer> {
        self.peers
            .iter()
            .map(|(_, peer)| peer)
            .filter(move |peer| is_server(now, peer) && peer.identity != sentry.identity)
    }

    /// Records a new chunk from the sentry in `slot`, and demotes each other one that supplies hardly
    /// any. The working sentries then report their true load.
    pub(crate) fn record_supply(&mut self, now: Timestamp, slot: Slot) {
        if !is_server(now, &self.peers[slot]) {
            return;
        }
        for other_slot in self.peers.list_slots() {
            let peer = &mut self.peers[other_slot];
            peer.supply_deficit = if other_slot == slot {
                peer.supply_deficit.saturating_sub(SUPPLY_RATIO_MAX)
            } else if is_server(now, peer) {
                peer.supply_deficit + 1
            } else {
                0
            };
            if peer.supply_deficit > SUPPLY_DEFICIT_CHUNKS_MAX {
                self.demote_peer(now, other_slot);
            }
        }
    }

    /// Returns `Status::private_percent` for `peer`.
    pub(crate) fn get_private_percent(&self, now: Timestamp, peer: &Peer) -> u32 {
        if self.is_sentry_of(peer) {
            let origin_percent = u32::from(self.is_producing()) * COPY_PERCENT;
            if self.is_isolated(now) { ISOLATED_PERCENT } else { origin_percent }
        } else if !peer.is_sentry {
            self.shares.private_percent
        } else if self.is_producing() {
            0
        } else {
            COPY_PERCENT / (self.list_other_servers(now, peer).count() as u32 + 1)
        }
    }

    /// Returns the backlog that the private peers of the cell cause by the end of the current witness.
    pub(crate) fn get_planned_backlog_us(&self) -> u64 {
        let chunk_count = self.transfers.first().map_or(0, |first| first.chunk_count);
        let excess_percent = self.shares.upload_percent.saturating_sub(COPY_PERCENT);
        self.pacer.get_send_time_us(chunk_count as usize) * u64::from(excess_percent)
            / u64::from(COPY_PERCENT)
    }

    /// Returns true if the connection to a private peer has a queue. The kernel serves connections
    /// in turns, so above the link's rate that one gets no more than each member's, while the
    /// heartbeats to members show no delay.
    pub(crate) fn has_private_queue(&self, now: Timestamp) -> bool {
        self.list_private_peers(now)
            .any(|peer| peer.is_blocked || peer.delay.outbound_queue_us > PRIVATE_QUEUE_US_MAX)
    }

    /// Returns when the next chunk for a public peer may go, if it must leave room for a private peer
    /// whose socket is full.
    pub(crate) fn find_public_pause_end(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<Timestamp> {
        let transfer = &self.transfers[transfer_index];
        let is_waiting = self
            .list_waiting_private_peers(transfer)
            .any(|peer| peer.is_blocked && peer.is_live(now));
        let interval_us =
            if self.shares.private_percent >= SATURATED_PERCENT || transfer.is_detached {
                self.pacer.get_send_time_us(SATURATED_SLOWDOWN)
            } else {
                self.shares.scale_send_time_us(self.pacer.get_send_time_us(1))
            };
        (is_waiting && transfer.origin.is_none() && transfer.duty_pushes.is_empty())
            .then_some(transfer.public_sent_at + interval_us)
            .filter(|pause_end| now < *pause_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_with_the_highest_private_loads_get_no_duties() {
        assert_eq!(compute_upload_percent(vec![0, 0, 0, 0], 0), 100);
        assert_eq!(compute_upload_percent(vec![50, 0, 50, 0], 0), 125);
        assert_eq!(compute_upload_percent(vec![50, 0, 50, 0], 2), 100);
        assert_eq!(compute_upload_percent(vec![0, 0, 300, 50], 0), 150);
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
