//! The table of connections, and the rates of this node's own link in both directions.

use std::collections::BTreeMap;

use witness_commitment::{CHUNK_LEN, PublicKey};
use witness_primitives::{
    KIB, MIB, PeerKey, PeerMap, SECOND_US, SocketSample, Timestamp, TokenBucket,
};
use witness_wire::LinkReport;

use crate::controller::Tally;
use crate::downlink::Downlink;
use crate::pacer::Pacer;
use crate::peer::Link;
use crate::timing::{Timing, convert_rate};
use crate::uplink::Uplink;

/// The bytes of TCP acknowledgements for each received byte.
const ACKNOWLEDGEMENT_SHARE: f64 = 0.02;
/// A frame waits for a core in both event loops, each time up to twice as long as a timer on average.
const LOOP_DELAY_FACTOR: u64 = 4;
/// A queue behind a pause takes as long again to drain, and the kernel's core may pause on its own.
const PEAK_LOOP_DELAY_FACTOR: u64 = 2;
/// The longest wait for a core loses one part in this many in each period: half in 1.3 s by default.
const PEAK_DECAY_DIVISOR: u64 = 32;
/// Without an inbound queue, the request window covers this multiple of `queue_us`, because
/// requests also wait at their peers.
const UNQUEUED_WINDOW_FACTOR: u64 = 2;
/// A starved node's queue is before its cores, which must find replies whenever they run.
const STARVED_WINDOW_FACTOR: u64 = 4;
/// A slow downlink caps the uplink at this multiple of its rate. Otherwise a burst of chunks would
/// hold up the requests for seconds, before any acknowledgement shows that the uplink is slow too.
const UPLINK_TO_DOWNLINK_RATIO_MAX: f64 = 1.25;
/// A node declines pushes while its downlink is below this part of the configured rate.
const PUSH_RATE_SHARE_MIN: f64 = 0.15;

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

#[derive(Debug)]
pub struct Links {
    links: PeerMap<Link>,
    padding_budgets: BTreeMap<PublicKey, PaddingBudget>,
    uplink: Uplink,
    downlink: Downlink,
    pacer: Pacer,
    /// The uplink may exceed `DEFAULT_UPLINK_MBIT`, but no configured rate.
    is_configured: bool,
    next_adjustment_at: Timestamp,
    /// The uplink's period ends at the next tick, when the requested samples have arrived.
    awaits_samples: bool,
    /// How late this node's timer has recently fired, which is the wait for a core.
    loop_delay_us: u64,
    /// The longest such wait, which decays.
    peak_loop_delay_us: u64,
    declines_pushes: bool,
    /// The latest received frame is a full chunk.
    is_chunk_received: bool,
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
            uplink: Uplink::new(rate),
            downlink: Downlink::new(rate),
            pacer: Pacer::default(),
            is_configured: false,
            next_adjustment_at: 0,
            awaits_samples: false,
            loop_delay_us: 0,
            peak_loop_delay_us: 0,
            declines_pushes: false,
            is_chunk_received: false,
            is_starved: false,
        }
    }

    /// The node sends no faster than `uplink_mbit`. Its downlink may be faster.
    pub fn configure_rate(&mut self, uplink_mbit: u32) {
        let rate = convert_rate(uplink_mbit);
        (self.uplink, self.downlink) = (Uplink::new(rate), Downlink::new(rate));
        self.is_configured = true;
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
        self.uplink.record_frame(now, &mut self.links[peer].delivery, len);
        self.charge_uplink(now, len, timing);
    }

    pub fn record_receive(&mut self, now: Timestamp, peer: PeerKey, len: usize, timing: &Timing) {
        self.links[peer].record_received_bytes(len);
        self.downlink.record_frame(now, len);
        self.is_chunk_received = len >= CHUNK_LEN;
        self.charge_uplink(now, (len as f64 * ACKNOWLEDGEMENT_SHARE) as usize, timing);
    }

    /// Takes the report of the frame that was last passed to [`Self::record_receive`].
    pub fn receive_report(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        report: &LinkReport,
        timing: &Timing,
    ) {
        let chunk_us = self.is_chunk_received.then(|| self.downlink.get_chunk_us());
        self.links[peer].receive_report(now, report, chunk_us);
        self.downlink.record_transit(&self.links[peer], self.is_chunk_received, timing);
    }

    pub fn record_sample(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        sample: &SocketSample,
        timing: &Timing,
    ) {
        let (queue_us_max, link) = (self.get_queue_us_max(timing), &mut self.links[peer]);
        link.set_socket_rtt(sample.min_rtt_us);
        let delay_us_max = link.get_delay_us_max(OUTBOUND, queue_us_max, &self.downlink);
        let delay_us_max = delay_us_max.saturating_add(link.get_rtt_us());
        self.uplink.record_sample(now, &mut link.delivery, sample, delay_us_max);
    }

    /// Returns the longest queueing delay that is no congestion. A wait for a core is none.
    fn get_queue_us_max(&self, timing: &Timing) -> u64 {
        timing.get_period_us() / 2 + self.get_core_wait_us_max()
    }

    /// Returns the longest delay of a frame that this host's waits for a core explain.
    fn get_core_wait_us_max(&self) -> u64 {
        (LOOP_DELAY_FACTOR * self.loop_delay_us)
            .max(PEAK_LOOP_DELAY_FACTOR * self.peak_loop_delay_us)
    }

    /// Returns true if received frames wait for this host's cores, whichever peer sends them.
    pub fn has_host_queue(&self, timing: &Timing) -> bool {
        self.is_starved
            || (self.has_inbound_queue() && self.peak_loop_delay_us > timing.queue_us / 2)
    }

    /// Returns how long the latest frame of `link` has waited for this host's cores.
    pub fn get_host_wait_us(&self, link: &Link, timing: &Timing) -> u64 {
        match self.has_host_queue(timing) {
            true => link.get_queue_delay_us(INBOUND).min(self.get_core_wait_us_max()),
            false => 0,
        }
    }

    /// Returns the idle time that a pacer makes up for, because a wait for a core may have caused it.
    pub fn get_pause_credit_us(&self, timing: &Timing) -> u64 {
        self.peak_loop_delay_us.min(4 * timing.queue_us)
    }

    pub fn charge_uplink(&mut self, now: Timestamp, len: usize, timing: &Timing) {
        let usual_us =
            timing.tick_us.max(timing.round_us) + (2 * self.loop_delay_us).min(4 * timing.queue_us);
        let credit_us = usual_us.max(self.get_pause_credit_us(timing));
        let bytes_per_us = self.get_uplink_bytes_per_us();
        self.pacer.raise_rate(now, bytes_per_us);
        self.pacer.record_send(now, len, bytes_per_us, credit_us);
    }

    /// Returns when the next chunk may be sent, if that is after `now`.
    pub fn check_pacer(&mut self, now: Timestamp) -> Option<Timestamp> {
        self.pacer.raise_rate(now, self.get_uplink_bytes_per_us());
        let send_at = Some(self.pacer.get_idle_time()).filter(|idle_at| *idle_at > now)?;
        if !self.is_configured {
            self.uplink.record_limit();
        }
        Some(send_at)
    }

    pub fn get_pacer(&self) -> &Pacer {
        &self.pacer
    }

    /// Returns the part of the request window that one chunk from `link` takes until it is due.
    pub fn get_request_load(&self, link: &Link, timing: &Timing) -> f64 {
        let factor = match self.has_inbound_queue() {
            _ if self.is_starved && !self.is_downlink_congested() => STARVED_WINDOW_FACTOR,
            true => 1,
            false => UNQUEUED_WINDOW_FACTOR,
        };
        self.get_download_chunk_us()
            / (link.get_rtt_us() + self.loop_delay_us + factor * timing.queue_us) as f64
    }

    /// Notes that requests have waited for room in the window.
    pub fn record_full_window(&mut self) {
        self.downlink.controller.record_limit();
    }

    pub fn get_uplink_bytes_per_us(&self) -> f64 {
        let bytes_per_us_max = match self.downlink.is_slow() {
            true => UPLINK_TO_DOWNLINK_RATIO_MAX * self.downlink.controller.get_bytes_per_us(),
            false => f64::MAX,
        };
        self.uplink.get_bytes_per_us().min(bytes_per_us_max)
    }

    /// Returns how long one chunk occupies the downlink.
    pub fn get_download_chunk_us(&self) -> f64 {
        self.downlink.get_chunk_us()
    }

    pub fn is_downlink_congested(&self) -> bool {
        self.downlink.is_slow()
    }

    pub fn has_inbound_queue(&self) -> bool {
        self.downlink.has_queue()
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
        self.peak_loop_delay_us = self.peak_loop_delay_us.max(sample_us);
        self.loop_delay_us = (7 * self.loop_delay_us + sample_us) / 8;
    }

    /// Returns the time up to which a reply would have arrived, had the peer sent it at once. A request
    /// whose reply may be waiting in this node's own downlink has not failed.
    pub fn get_reply_clock(&self) -> Timestamp {
        self.downlink.get_reply_clock()
    }

    /// This node's producer has published. It receives no chunks that could correct an old estimate, and
    /// the last receivers of its previous witness may have been slow ones.
    pub fn record_publish(&mut self) {
        self.downlink.controller.raise_rate(f64::MAX);
        self.uplink.restart_upload(&mut self.links);
    }

    /// Adjusts both rates, once in each period. Returns the peers for which the caller must pass a
    /// sample to [`Self::record_sample`].
    pub fn adjust_rates(
        &mut self,
        now: Timestamp,
        is_downloading: bool,
        timing: &Timing,
    ) -> Vec<PeerKey> {
        self.downlink.measure_queue(now, is_downloading, &self.links, timing);
        if std::mem::take(&mut self.awaits_samples) {
            self.uplink.finish_period(
                now,
                self.pacer.get_idle_time() > now,
                &mut self.links,
                timing,
            );
        }
        if now < self.next_adjustment_at {
            return Vec::new();
        }
        (self.next_adjustment_at, self.awaits_samples) = (now + timing.get_period_us(), true);
        self.peak_loop_delay_us -= self.peak_loop_delay_us / PEAK_DECAY_DIVISOR;
        let (queue_us_max, mut tally) = (self.get_queue_us_max(timing), Tally::default());
        // The wider window of a starved node builds a longer queue.
        let queue_us_max = queue_us_max * if self.is_starved { STARVED_WINDOW_FACTOR } else { 1 };
        // Without a download, a queue is not this node's own.
        if is_downloading {
            for link in self.links.values_mut().filter(|link| link.has_vote()) {
                link.cast_inbound_vote(queue_us_max, &self.downlink, &mut tally);
            }
        }
        self.downlink.finish_period(now, &tally, timing);
        // A push would wait so long in a very slow link that the chunk is requested elsewhere meanwhile.
        let declines_pushes = self.downlink.is_below(PUSH_RATE_SHARE_MIN);
        if std::mem::replace(&mut self.declines_pushes, declines_pushes) || declines_pushes {
            self.links.values_mut().for_each(|link| link.set_declines_pushes(declines_pushes));
        }
        if !self.uplink.is_active() {
            return Vec::new();
        }
        let links = self.links.iter_mut();
        links.filter_map(|(peer, link)| link.delivery.request_sample().then_some(peer)).collect()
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
            self.downlink
                .controller
                .get_configured_bytes_per_us()
                .min(self.downlink.controller.get_bytes_per_us()),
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
        // A slow link needs no large windows, and padding would hold up its requests for seconds.
        if self.downlink.is_slow() {
            return None;
        }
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
