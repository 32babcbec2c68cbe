//! Measuring the load of this node's uplink and downlink, and of its cell.
//!
//! A link's queue is the delay that the heartbeats of most peers share. The uplink's steers the
//! pacer, and the downlink's limits requests.

use crate::delay::get_quantile;
use crate::limits::MILLISECOND_US;
use crate::node::Node;
use crate::pacer::{Probing, QUEUE_US, QueueSample};
use crate::peer::{Peer, Slot};
use crate::*;

/// With this many members, they alone measure the uplink's queue: their reports are the freshest.
const SAMPLE_MEMBER_COUNT_MIN: usize = 4;
/// The uplink's queue is measured until this long after the last chunk.
const DELAY_SAMPLE_AGE_US: u64 = 60 * MILLISECOND_US;
/// If more than the first share of the members' sockets is blocked, the uplink has a queue. Beyond
/// the second, it also limits the throughput.
const BLOCKED_PERCENT: usize = 30;
const FULL_LINK_PERCENT: usize = 60;
/// Without a cell, this many blocked sockets show the same. Idle peers see no queue, and a rate that
/// rose regardless would be advertised to subscribers as spare capacity.
const MESH_BLOCKED_COUNT_MIN: usize = 2;
/// Beyond these, the configured rate may be far too low, and the pacer probes in large steps.
const BEHIND_BACKLOG_US: u64 = 80 * MILLISECOND_US;
const ORIGIN_SEND_US_MAX: u64 = 700 * MILLISECOND_US;
/// The margins of `duty` and `pull` are sized for a duty that takes this long.
const TYPICAL_DUTY_COST_US: u64 = 20 * MILLISECOND_US;
/// The turns of one member in a large witness.
const ROUND_COUNT: u64 = 30;
/// Members that forward nothing have the highest costs and backlogs, and may be the majority.
const FORWARDER_PERCENTILE: usize = 20;
/// A heartbeat overtakes the chunks that its sender has queued, so a duty waits this many times as long.
const INBOUND_WAIT_FACTOR: u64 = 5;
/// A downlink is throttled if it has a queue below this share of the configured rate.
const THROTTLED_PERCENT: u64 = 40;

/// With a longer queue on the downlink, late pushes are on their way and repair would repeat them.
pub(crate) const SATURATED_DOWNLINK_US: u64 = 25 * MILLISECOND_US;

/// What most reliable members have in common, so that a few slow or dishonest ones do not change it.
#[derive(Debug, Default)]
pub(crate) struct CellLoad {
    /// Pushes that wait for a socket. If most members have them, they wait for the uplink.
    pub deferred_count: usize,
    /// How much longer than typical a duty takes. It is added to each margin.
    pub slack_us: u64,
    /// The backlog that this slack explains. A slow cell behind a fast one falls further behind in
    /// each round, which is neither an imbalance nor a failed duty.
    pub backlog_us: u64,
    /// How long one chunk occupies a member's uplink.
    pub chunk_us: u64,
    /// How long a duty waits behind pushes on its way to this node, while that is throttled.
    pub inbound_wait_us: u64,
}

impl<S: ChunkScheme> Node<S> {
    /// Returns how long the uplink needs for what a new duty would wait behind.
    pub(crate) fn get_backlog_us(&self) -> u64 {
        let Some(first) = self.transfers.first() else { return 0 };
        let transfers = self.transfers.iter().take_while(|transfer| {
            transfer.is_live() && transfer.priority.tip_distance <= first.priority.tip_distance
        });
        let counts = transfers.map(|it| it.duty_pushes.len() + it.member_pushes.len());
        let chunk_count =
            counts.sum::<usize>() + self.cell_load.deferred_count + self.count_stripe_backlog();
        self.shares.scale_send_time_us(self.pacer.get_send_time_us(chunk_count))
            + self.pacer.queue_delay_us
    }

    fn measure_cell_load(&self, now: Timestamp) -> CellLoad {
        let members =
            self.peers.iter().filter(|(_, peer)| peer.is_cell_member() && peer.is_reliable(now));
        let count_deferred = |slot: Slot| {
            self.transfers
                .first()
                .filter(|_| self.peers[slot].is_blocked)
                .map_or(0, |first| first.exchanges[slot].deferred.len() as u64)
        };
        let (deferred_counts, duty_costs_us): (Vec<_>, Vec<_>) =
            members.clone().map(|(slot, peer)| (count_deferred(slot), peer.duty_cost_us)).unzip();
        let fast_cost_us = get_quantile(duty_costs_us.clone(), FORWARDER_PERCENTILE).unwrap_or(0);
        let duty_cost_us = get_quantile(duty_costs_us, 50).unwrap_or(0);
        // A slow majority gets no turns beside fast members, if this node is one of those.
        let slack_us = (duty_cost_us.min(fast_cost_us.max(self.get_duty_cost_us())))
            .saturating_sub(TYPICAL_DUTY_COST_US);
        let backlogs_us = members.map(|(_, peer)| peer.busy_until.saturating_sub(now)).collect();
        CellLoad {
            inbound_wait_us: self.estimate_inbound_wait_us(now),
            deferred_count: deferred_counts.len()
                * get_quantile(deferred_counts, 50).unwrap_or(0) as usize,
            slack_us,
            backlog_us: get_quantile(backlogs_us, FORWARDER_PERCENTILE)
                .unwrap_or(0)
                .min(ROUND_COUNT * slack_us),
            chunk_us: duty_cost_us / (self.topology.live_member_count as u64 + 1),
        }
    }

    /// A link that carries its configured rate has a queue too, but the cell needs its uplink.
    fn estimate_inbound_wait_us(&self, now: Timestamp) -> u64 {
        let is_throttled = self.has_live_download()
            && self.downlink.get_receive_rate() * 100
                < self.pacer.get_configured_bytes_per_s() * THROTTLED_PERCENT;
        let queue_us = if is_throttled { self.get_downlink_queue_us(now) } else { 0 };
        INBOUND_WAIT_FACTOR * queue_us.saturating_sub(QUEUE_US)
    }

    /// At the pacer's interval, measures the cell and the uplink, and adjusts the rate.
    pub(crate) fn adjust_pacer(&mut self, now: Timestamp) {
        if !self.pacer.is_adjustment_due(now) {
            return;
        }
        self.update_cell_state(now);
        let queue = if self.is_origin() && self.entry.is_scattered {
            // Sockets to failing and new peers block, and their delays are not those of the uplink.
            self.pacer.restore_rate();
            None
        } else {
            self.measure_uplink_queue(now)
        };
        let unsent = self
            .transfers
            .iter()
            .filter_map(|t| Some(t.chunk_count - t.origin.as_ref()?.next_index));
        let is_origin_slow =
            self.pacer.get_send_time_us(unsent.sum::<u32>() as usize) > ORIGIN_SEND_US_MAX;
        if is_origin_slow {
            self.pacer.allow_probe();
        }
        let is_behind = is_origin_slow
            || self.get_backlog_us()
                > BEHIND_BACKLOG_US + self.get_planned_backlog_us() + 2 * self.cell_load.slack_us;
        let probing = match (is_behind, self.topology.has_cell()) {
            (true, _) => Probing::Fast,
            // In a cell every uplink is full during a block, so only a backlog is a reason to probe.
            (false, true) => Probing::Off,
            (false, false) => Probing::Gradual,
        };
        self.pacer.adjust_rate(now, queue, probing);
    }

    fn update_cell_state(&mut self, now: Timestamp) {
        self.update_bypass(now);
        self.update_shares(now);
        self.topology.live_member_count = self.peers.iter_live_members(now).count();
        self.cell_load = self.measure_cell_load(now);
    }

    /// Iterates over the live peers whose delays are evidence of this node's links. One that is far
    /// behind in a live block has queues on its own. In stripe trees, it is only further from the root.
    fn iter_observers(&self, now: Timestamp) -> impl Iterator<Item = &Peer> + Clone {
        let transfer = self
            .transfers
            .first()
            .filter(|it| it.is_live() && it.origin.is_none() && self.topology.has_cell());
        let is_behind = move |slot: Slot| {
            transfer.is_some_and(|it| it.exchanges[slot].is_far_behind(it.held_count))
        };
        let peers =
            self.peers.iter().filter(move |(slot, it)| it.is_live(now) && !is_behind(*slot));
        peers.map(|(_, peer)| peer)
    }

    /// Returns the peers whose reports describe the uplink, and whether they are members of its cell.
    fn select_uplink_samples(&self, now: Timestamp) -> (Vec<&Peer>, bool) {
        // A peer that has unsubscribed keeps a queue on its own downlink.
        let live = self.iter_observers(now).filter(|peer| peer.is_subscriber);
        let members = live.clone().filter(|peer| peer.is_cell_member());
        // An inactive member may have one too, or get no pushes.
        let active = members.clone().filter(|peer| !peer.activity.is_inactive);
        match (active.clone().count(), members.clone().count()) {
            (SAMPLE_MEMBER_COUNT_MIN.., _) => (active.collect(), true),
            (_, SAMPLE_MEMBER_COUNT_MIN..) => (members.collect(), true),
            _ => (live.collect(), false),
        }
    }

    /// Returns the queue that most receivers share, which is the uplink's own, or `None` while idle.
    fn measure_uplink_queue(&self, now: Timestamp) -> Option<QueueSample> {
        let is_sending = self.peers.iter().any(|(_, peer)| {
            peer.is_live(now)
                && peer.chunk_sent_at > 0
                && now < peer.chunk_sent_at + DELAY_SAMPLE_AGE_US
        });
        if !is_sending {
            return None;
        }
        let (samples, is_cell_sampled) = self.select_uplink_samples(now);
        let blocked_count = samples.iter().filter(|peer| peer.is_blocked).count();
        let blocked_percent = blocked_count * 100 / samples.len().max(1);
        let (is_blocked, delay_percentile) = match (is_cell_sampled, self.topology.has_cell()) {
            (true, _) => (blocked_percent > BLOCKED_PERCENT, 33),
            (false, true) => (false, 50),
            // Among the few peers of a fixed mesh, retransmissions often delay the heartbeats of most.
            (false, false) => (blocked_count >= MESH_BLOCKED_COUNT_MIN, 20),
        };
        let delays = (samples.iter())
            .map(|peer| peer.loss.discount_holds(now, peer.delay.outbound_queue_us))
            .collect();
        let delay_us_min = if is_blocked || self.has_private_queue(now) { QUEUE_US } else { 0 };
        Some(QueueSample {
            delay_us: get_quantile(delays, delay_percentile)?.max(delay_us_min),
            is_link_full: is_cell_sampled && blocked_percent > FULL_LINK_PERCENT,
        })
    }

    /// Returns the queueing delay that most members' heartbeats share, which is the downlink's own.
    /// If most members are behind, or seem silent behind a very long queue, the other peers show it.
    pub(crate) fn get_downlink_queue_us(&self, now: Timestamp) -> u64 {
        let member_count = self.peers.iter().filter(|(_, peer)| peer.is_cell_member()).count();
        let observers = self.iter_observers(now);
        let has_cell_majority =
            observers.clone().filter(|peer| peer.is_cell_member()).count() * 2 >= member_count;
        let samples = observers.filter(|peer| !has_cell_majority || peer.is_cell_member());
        let queues = samples.map(|peer| peer.loss.discount_holds(now, peer.delay.inbound_queue_us));
        get_quantile(queues.collect(), 33).unwrap_or(0)
    }

    pub(crate) fn is_downlink_full(&self) -> bool {
        self.downlink.is_full(self.pacer.get_link_bytes_per_s())
    }

    /// Returns true if a duplicate would delay no other chunk.
    pub(crate) fn can_afford_duplicates(&self, now: Timestamp) -> bool {
        !self.is_downlink_full() && self.get_downlink_queue_us(now) <= SATURATED_DOWNLINK_US
    }

    pub(crate) fn measure_downlink(&mut self, now: Timestamp) {
        let is_receiving = self.transfers.iter().any(|transfer| !transfer.is_complete());
        let is_saturated = is_receiving && self.get_downlink_queue_us(now) > SATURATED_DOWNLINK_US;
        self.downlink.record_sample(now, is_saturated, self.count_received_bytes());
    }
}
