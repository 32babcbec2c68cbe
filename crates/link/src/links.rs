//! The table of connections, and the rates of this node's own link in both directions.

use std::collections::BTreeMap;

use witness_commitment::{CHUNK_LEN, PublicKey};
use witness_primitives::{KIB, MIB, PeerKey, PeerMap, SECOND_US, Timestamp, TokenBucket};

use crate::pacer::Pacer;
use crate::peer::Link;
use crate::rate::RateEstimate;
use crate::timing::{Timing, convert_rate};

/// The bytes of TCP acknowledgements for each received byte.
const ACKNOWLEDGEMENT_SHARE: f64 = 0.02;
/// A downlink below this part of the configured rate is slow, and not merely busy.
const SLOW_RATE_SHARE: f64 = 0.4;
/// Chunks share a queue packet by packet, so they wait this many times as long as a small frame.
const REPLY_DELAY_FACTOR: f64 = 4.0;
/// Bounds the queue that a wider request window can build.
const WINDOW_FACTOR_MAX: f64 = 4.0;
/// A frame waits for a core in both event loops, each time up to twice as long as a timer on average.
const LOOP_DELAY_FACTOR: u64 = 4;
/// A lowered downlink estimate rises to at most this multiple of the measured throughput.
const RECOVERY_FACTOR: f64 = 2.0;
/// A node declines pushes while its downlink is below this part of the configured rate.
const PUSH_RATE_SHARE_MIN: f64 = 0.15;

/// A lowered estimate expires this many deadlines after the latest chunk: 2 s by default.
const ESTIMATE_LIFETIME_DEADLINES: f64 = 4.0 / 3.0;

/// This many gaps in the padding show packet loss.
const LOSS_GAP_COUNT: u32 = 3;

/// The directions of a connection, as indexes.
pub const INBOUND: usize = 0;
pub const OUTBOUND: usize = 1;
/// The first estimate where no rate is configured.
pub const DEFAULT_UPLINK_MBIT: u32 = 1000;
/// Half of the time after which a peer counts a connection as silent.
const HEARTBEAT_US: u64 = SECOND_US * 3 / 4;
/// The padding that this node requests from one identity, which could otherwise reconnect for more.
/// Useful chunks refill it, so that each replacement of a working peer's connection gets its window.
type PaddingBudget = TokenBucket<{ 14 * MIB }, { 4 * KIB }>;

/// Returns the time between two adjustments of the rates.
pub(crate) fn get_period_us(timing: &Timing) -> u64 {
    (3 * timing.queue_us).max(timing.deadline_us / 25)
}

/// Returns true if more than half of `votes` are true.
fn has_majority(votes: impl Iterator<Item = bool>) -> bool {
    votes.map(|vote| if vote { 1 } else { -1 }).sum::<i32>() > 0
}

#[derive(Debug)]
pub struct Links {
    links: PeerMap<Link>,
    padding_budgets: BTreeMap<PublicKey, PaddingBudget>,
    uplink: RateEstimate,
    downlink: RateEstimate,
    pacer: Pacer,
    configured_bytes_per_us: f64,
    next_adjustment_at: Timestamp,
    /// How late this node's timer has recently fired, which is the wait for a core.
    loop_delay_us: u64,
    /// The queues that requests may build, in all and at each peer, as a multiple of the usual ones.
    window_factor: f64,
    /// The median queueing delay of the peers' latest frames.
    inbound_delay_us: u64,
    /// The downlink has delivered what reached it up to this time.
    drained_at: Timestamp,
    /// When the latest full chunk arrived.
    chunk_received_at: Timestamp,
    /// When `inbound_delay_us` was last 0, but at most one deadline ago.
    queue_started_at: Timestamp,
    /// When the downlink estimate expires, unless another chunk arrives.
    downlink_expires_at: Timestamp,
    was_downloading: bool,
    is_starved: bool,
}

impl Default for Links {
    fn default() -> Self {
        Self::new()
    }
}

impl Links {
    pub fn new() -> Self {
        let rate = convert_rate(DEFAULT_UPLINK_MBIT);
        Self {
            links: PeerMap::new(),
            padding_budgets: BTreeMap::new(),
            uplink: RateEstimate::new(rate, f64::MAX),
            downlink: RateEstimate::new(rate, f64::MAX),
            pacer: Pacer::default(),
            configured_bytes_per_us: rate,
            next_adjustment_at: 0,
            loop_delay_us: 0,
            window_factor: 1.0,
            inbound_delay_us: 0,
            drained_at: 0,
            chunk_received_at: 0,
            queue_started_at: 0,
            downlink_expires_at: 0,
            was_downloading: false,
            is_starved: false,
        }
    }

    /// The node sends no faster than `uplink_mbit`. Its downlink may be faster.
    pub fn configure_rate(&mut self, uplink_mbit: u32) {
        let rate = convert_rate(uplink_mbit);
        self.configured_bytes_per_us = rate;
        self.uplink = RateEstimate::new(rate, rate);
        self.downlink = RateEstimate::new(rate, f64::MAX);
    }

    pub fn add_link(&mut self, now: Timestamp, peer: PeerKey, identity: PublicKey) {
        self.links.insert(peer, Link::new(now, identity));
        self.links[peer].set_declines_forwarding(self.is_starved);
    }

    pub fn remove_link(&mut self, now: Timestamp, peer: PeerKey) {
        self.links.remove(peer);
        self.padding_budgets.retain(|_, budget| budget.get_used_percent(now) > 0);
    }

    pub fn find_link(&self, peer: PeerKey) -> Option<&Link> {
        self.links.get(peer)
    }

    pub fn list_links(&self) -> impl Iterator<Item = (PeerKey, &Link)> {
        self.links.iter()
    }

    pub fn list_heartbeats_due(&self, now: Timestamp) -> Vec<PeerKey> {
        let is_due = |(_, link): &(PeerKey, &Link)| now >= link.get_report_time() + HEARTBEAT_US;
        self.links.iter().filter(is_due).map(|(peer, _)| peer).collect()
    }

    pub fn record_send(&mut self, now: Timestamp, peer: PeerKey, len: usize, timing: &Timing) {
        self.links[peer].record_bytes(OUTBOUND, len);
        self.charge_uplink(now, len, timing);
    }

    pub fn record_receive(&mut self, now: Timestamp, peer: PeerKey, len: usize, timing: &Timing) {
        self.links[peer].record_bytes(INBOUND, len);
        self.downlink.record_bytes(len);
        if len >= CHUNK_LEN {
            self.renew_downlink_estimate(now, timing);
        }
        self.charge_uplink(now, (len as f64 * ACKNOWLEDGEMENT_SHARE) as usize, timing);
    }

    pub fn charge_uplink(&mut self, now: Timestamp, len: usize, timing: &Timing) {
        let credit_us =
            timing.tick_us.max(timing.round_us) + (2 * self.loop_delay_us).min(4 * timing.queue_us);
        self.pacer.raise_rate(now, self.uplink.get_bytes_per_us());
        self.pacer.record_send(now, len, self.uplink.get_bytes_per_us(), credit_us);
        self.uplink.record_bytes(len);
    }

    /// Returns when the next chunk may be sent, if that is after `now`.
    pub fn check_pacer(&mut self, now: Timestamp) -> Option<Timestamp> {
        self.pacer.raise_rate(now, self.uplink.get_bytes_per_us());
        let send_at = Some(self.pacer.get_idle_time()).filter(|idle_at| *idle_at > now)?;
        self.uplink.record_limit();
        Some(send_at)
    }

    pub fn get_pacer(&self) -> &Pacer {
        &self.pacer
    }

    pub fn get_window_factor(&self) -> f64 {
        self.window_factor
    }

    /// Returns the part of the request window that one chunk from `link` takes until it is due.
    pub fn get_request_load(&self, link: &Link, timing: &Timing) -> f64 {
        self.get_download_chunk_us()
            / ((link.get_rtt_us() + self.loop_delay_us) as f64
                + timing.queue_us as f64 * self.window_factor)
    }

    /// Notes that a round has held requests back, with `is_window_full` for lack of room in the window.
    pub fn record_deferred_requests(&mut self, is_window_full: bool) {
        if is_window_full { self.downlink.record_limit() } else { self.downlink.record_backlog() }
    }

    pub fn get_uplink_bytes_per_us(&self) -> f64 {
        self.uplink.get_bytes_per_us()
    }

    /// Returns how long one chunk occupies the downlink.
    pub fn get_download_chunk_us(&self) -> f64 {
        CHUNK_LEN as f64 / self.downlink.get_bytes_per_us()
    }

    pub fn is_downlink_congested(&self) -> bool {
        self.downlink.get_bytes_per_us() < self.configured_bytes_per_us * SLOW_RATE_SHARE
    }

    pub fn has_inbound_queue(&self) -> bool {
        self.inbound_delay_us > 0 || self.is_downlink_congested()
    }

    pub fn get_loop_delay_us(&self) -> u64 {
        self.loop_delay_us
    }

    /// Returns true if this node lacks the CPU time to keep up with its neighbors.
    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    /// A starved node grants no credit for forwarded chunks.
    pub fn set_starved(&mut self, is_starved: bool) {
        self.is_starved = is_starved;
        self.links.values_mut().for_each(|link| link.set_declines_forwarding(is_starved));
    }

    pub fn record_timer_lateness(&mut self, lateness_us: u64, timing: &Timing) {
        let sample_us = lateness_us.min(timing.deadline_us / 10);
        self.loop_delay_us = (7 * self.loop_delay_us + sample_us) / 8;
    }

    /// Returns the time up to which a reply would have arrived, had the peer sent it at once. A request
    /// whose reply may be waiting in this node's own downlink has not failed.
    pub fn get_reply_clock(&self) -> Timestamp {
        let reply_clock = self
            .drained_at
            .saturating_sub((self.inbound_delay_us as f64 * REPLY_DELAY_FACTOR) as u64);
        // All replies share a slow link, so any of them may be incomplete until its queue has drained.
        if self.is_downlink_congested() {
            reply_clock.min(self.queue_started_at)
        } else {
            reply_clock
        }
    }

    /// A chunk from `peer` has arrived. The link is at least as fast as that chunk's transit shows.
    pub fn record_chunk_transit(&mut self, now: Timestamp, peer: PeerKey, timing: &Timing) {
        self.chunk_received_at = now;
        let transit_us = self.links[peer].record_chunk_delay();
        if (transit_us as f64) < self.get_download_chunk_us() / 2.0
            && self.inbound_delay_us < timing.queue_us
        {
            let bytes_per_us = CHUNK_LEN as f64 / transit_us.max(1) as f64;
            self.downlink.raise_rate(bytes_per_us);
            self.uplink.raise_rate(bytes_per_us);
            if !self.is_downlink_congested() {
                self.restore_rates();
            }
        }
    }

    /// This node's producer has published. It receives no chunks that could correct an old estimate.
    pub fn record_publish(&mut self) {
        if self.list_latest_votes(OUTBOUND).min() != Some(true) {
            self.restore_rates();
        }
    }

    fn renew_downlink_estimate(&mut self, now: Timestamp, timing: &Timing) {
        self.downlink_expires_at =
            now + (ESTIMATE_LIFETIME_DEADLINES * timing.deadline_us as f64) as u64;
    }

    fn restore_rates(&mut self) {
        self.downlink.restore_rate();
        self.uplink.restore_rate();
    }

    fn list_latest_votes(&self, direction: usize) -> impl Iterator<Item = bool> {
        let links = self.links.values().filter(|link| link.has_vote());
        links.filter_map(move |link| link.get_latest_vote(direction))
    }

    /// Removes the delays in `direction` that do not depend on the load. If most peers have such a
    /// delay, it has caused the latest reductions of the rate, which are undone.
    fn apply_delay_steps(
        &mut self,
        now: Timestamp,
        direction: usize,
        is_idle: bool,
        timing: &Timing,
    ) {
        let was_congested = self.is_downlink_congested();
        let estimate = if direction == INBOUND { &mut self.downlink } else { &mut self.uplink };
        let (load, mut votes) = (estimate.measure_load(now, is_idle), Vec::new());
        for link in self.links.values_mut() {
            let is_step = link.detect_delay_step(now, direction, load, timing);
            votes.extend(is_step.filter(|_| link.has_vote()));
        }
        if has_majority(votes.into_iter()) {
            self.links.values_mut().for_each(|link| link.apply_delay_step(now, direction, timing));
            estimate.undo_reductions();
            // The uplink has followed the downlink's estimate.
            if was_congested && !self.is_downlink_congested() {
                self.uplink.restore_rate();
            }
        }
    }

    fn measure_inbound_queue(&mut self, now: Timestamp, timing: &Timing) {
        let heard_at = self.links.values().map(Link::get_heard_time).max().unwrap_or(now);
        self.drained_at = heard_at.max(now.saturating_sub(timing.queue_us));
        // On a slow link, every connection can be silent while its chunk is incomplete.
        let age_us_max = timing.deadline_us / if self.is_downlink_congested() { 1 } else { 4 };
        let is_recent = |link: &&Link| {
            now < link.get_heard_time() + link.get_queue_delay_us(INBOUND) + age_us_max
        };
        let mut delays_us: Vec<_> = self
            .links
            .values()
            .filter(|link| link.has_vote())
            .filter(is_recent)
            .map(|link| link.get_queue_delay_us(INBOUND))
            .collect();
        delays_us.sort_unstable();
        let median_us = delays_us.get(delays_us.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        self.inbound_delay_us =
            median_us.saturating_sub(timing.queue_us / 2).min(timing.deadline_us / 4);
        self.queue_started_at = match self.inbound_delay_us {
            0 => now,
            _ => self.queue_started_at.max(now.saturating_sub(timing.deadline_us)),
        };
    }

    /// Discards the measured queue if a fast downlink is idle and its latest frame did not wait.
    /// At the end of a download most peers fall silent, so their samples outlive the queue.
    pub fn discard_drained_queue(&mut self, now: Timestamp, timing: &Timing) {
        let is_idle =
            now > self.chunk_received_at + timing.queue_us && !self.is_downlink_congested();
        let voters = self.links.values().filter(|link| link.has_vote());
        let latest = voters.max_by_key(|link| link.get_heard_time());
        if is_idle && latest.is_some_and(|it| it.get_queue_delay_us(INBOUND) <= timing.queue_us / 2)
        {
            self.inbound_delay_us = 0;
        }
    }

    /// Adjusts both rates, once in each period.
    pub fn adjust_rates(&mut self, now: Timestamp, is_downloading: bool, timing: &Timing) {
        self.measure_inbound_queue(now, timing);
        if now < self.next_adjustment_at {
            return;
        }
        let period_us = get_period_us(timing);
        self.next_adjustment_at = now + period_us;
        if !std::mem::replace(&mut self.was_downloading, is_downloading) && is_downloading {
            self.renew_downlink_estimate(now, timing);
        }
        // Where this node moves no chunks, a queue is not its own.
        let (is_uploading, is_expired) =
            (self.uplink.has_carried_chunk(), now >= self.downlink_expires_at);
        // Padding and duplicates also fill the downlink.
        let is_receiving = is_downloading || self.downlink.has_carried_chunk();
        if !is_uploading {
            self.links.values_mut().for_each(|link| link.apply_symmetric_step(now, timing));
        }
        self.apply_delay_steps(now, INBOUND, !is_receiving || is_expired, timing);
        // A full downlink delays TCP's acknowledgements, and with them the outbound frames.
        if !self.is_downlink_congested() {
            self.apply_delay_steps(now, OUTBOUND, !is_uploading, timing);
        }
        let has_unqueued_samples = [INBOUND, OUTBOUND].map(|direction| {
            self.links
                .values()
                .any(|it| it.has_vote() && it.has_unqueued_sample(direction, period_us / 2))
        });
        let load = self.downlink.measure_load(now, !is_receiving);
        let is_overestimated =
            load.measured_bytes_per_us < SLOW_RATE_SHARE * load.estimated_bytes_per_us;
        let mut votes: Vec<_> = self
            .links
            .values_mut()
            .filter(|link| link.has_vote())
            .map(|link| {
                link.take_queue_votes(period_us / 2, self.configured_bytes_per_us, is_overestimated)
            })
            .collect();
        // A queue toward the only active peer may be in that peer's downlink, so it has no majority.
        if votes.len() > 1 && votes.iter().filter(|vote| vote[OUTBOUND].is_some()).count() == 1 {
            votes.push([None, Some(false)]);
        }
        // If only connections in slow start have samples, they may still raise a lowered rate.
        votes.push([INBOUND, OUTBOUND].map(|direction| {
            let has_votes = votes.iter().any(|vote| vote[direction].is_some());
            (!has_votes && has_unqueued_samples[direction]).then_some(false)
        }));
        if is_expired
            && self.is_downlink_congested()
            && has_majority(votes.iter().filter_map(|vote| Some(!vote[INBOUND]?)))
        {
            self.restore_rates();
        }
        // Once the fast peers are complete, only the slow ones have samples.
        let [can_lower_downlink, can_lower_uplink] =
            [INBOUND, OUTBOUND].map(|direction| has_majority(self.list_latest_votes(direction)));
        // An idle link says nothing about its rate. A small reduction fades, and a large one stays until it expires.
        let is_slow = self.is_downlink_congested();
        // Replies that wait for a core, here or at the peers, need a larger window to fill the link.
        // A queue that the wait for a core does not explain is in the link, and a larger window lengthens it.
        let has_link_queue =
            self.inbound_delay_us > timing.queue_us / 2 + LOOP_DELAY_FACTOR * self.loop_delay_us;
        let step = match self.downlink.is_underused(now) && !is_slow {
            _ if has_link_queue => 0.5,
            true => 1.5,
            false => 0.9,
        };
        self.window_factor = (self.window_factor * if is_downloading { step } else { 1.0 })
            .clamp(1.0, WINDOW_FACTOR_MAX);
        self.downlink.adjust_rate(
            now,
            is_slow,
            can_lower_downlink,
            votes.iter().filter_map(|[inbound, _]| inbound.map(|it| it && is_downloading)),
        );
        // A full window shows no spare capacity while the link delivers far less than the estimate.
        if is_downloading && (is_slow || self.inbound_delay_us > 0) {
            let recovered_bytes_per_us = RECOVERY_FACTOR * load.measured_bytes_per_us;
            self.downlink.limit_rate(load.estimated_bytes_per_us.max(recovered_bytes_per_us));
        }
        self.uplink.adjust_rate(
            now,
            is_slow && is_downloading,
            can_lower_uplink,
            votes.iter().filter_map(|[_, outbound]| outbound.map(|it| it && is_uploading)),
        );
        // A push would wait so long in a very slow link that the chunk is requested elsewhere meanwhile.
        let declines_pushes =
            self.downlink.get_bytes_per_us() < self.configured_bytes_per_us * PUSH_RATE_SHARE_MIN;
        self.links.values_mut().for_each(|link| link.set_declines_pushes(declines_pushes));
        // Hardly any link is faster outbound, and a full uplink would hold up the requests.
        if is_slow && (is_downloading || !is_uploading) {
            self.uplink.limit_rate(self.downlink.get_bytes_per_us() * 1.25);
        }
    }

    /// Returns true if the padding has shown retransmissions. One peer alone cannot cause that.
    pub fn has_packet_loss(&self) -> bool {
        let counts = self.links.values().map(Link::get_padding_gap_count);
        counts.map(|count| count.min(LOSS_GAP_COUNT - 1)).sum::<u32>() >= LOSS_GAP_COUNT
    }

    /// Returns the length of the padding to request from `peer`, if any.
    pub fn take_padding_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        is_busy: bool,
    ) -> Option<u32> {
        let link = &mut self.links[peer];
        let len = link.get_padding_step(
            now,
            self.configured_bytes_per_us.min(self.downlink.get_bytes_per_us()),
        )?;
        if is_busy && u64::from(len) > link.get_busy_padding_bytes() {
            return None;
        }
        let budget = self.padding_budgets.entry(link.get_identity()).or_default();
        (budget.get_balance(now) >= len.into()).then(|| {
            budget.charge(now, len.into());
            link.record_padding_request(len);
            len
        })
    }

    pub fn refund_padding(&mut self, peer: PeerKey, len: u64) {
        if let Some(budget) = self.padding_budgets.get_mut(&self.links[peer].get_identity()) {
            budget.refund(len);
        }
    }

    /// Returns a peer that awaits padding, and the length of its next frame.
    pub fn take_padding_frame(
        &mut self,
        is_busy: impl Fn(PeerKey) -> bool,
    ) -> Option<(PeerKey, u32)> {
        let mut links = self.links.iter_mut().filter(|(peer, link)| {
            let len = link.get_awaited_padding_bytes();
            len > 0 && (len <= link.get_busy_padding_bytes() || !is_busy(*peer))
        });
        links.find_map(|(peer, link)| Some((peer, link.take_padding_frame()?)))
    }
}

impl std::ops::Index<PeerKey> for Links {
    type Output = Link;

    fn index(&self, peer: PeerKey) -> &Link {
        &self.links[peer]
    }
}

impl std::ops::IndexMut<PeerKey> for Links {
    fn index_mut(&mut self, peer: PeerKey) -> &mut Link {
        &mut self.links[peer]
    }
}

#[cfg(test)]
mod tests;
