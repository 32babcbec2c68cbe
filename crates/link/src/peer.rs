//! One connection: what the strategy uses it for, its delays, and its push credit.

mod reported_limit;

use witness_commitment::{CHUNK_LEN, PublicKey};
use witness_primitives::{MILLISECOND_US, Timestamp, TokenBucket};
use witness_wire::{Extensions, LinkReport};

use self::reported_limit::ReportedLimit;
use crate::controller::Tally;
use crate::delay::DelayMeter;
use crate::downlink::Downlink;
use crate::padding::{INITIAL_WINDOW_BYTES, Padding};
use crate::uplink::DeliveryMeter;
use crate::{INBOUND, OUTBOUND};

/// The round trip that is assumed until one is measured.
const DEFAULT_RTT_US: u64 = 200 * MILLISECOND_US;
/// About what one event loop receives and forwards. Windows for a higher rate would stay unused.
const EVENT_LOOP_BYTES_PER_US: f64 = 470.0;
/// The rate up to which a window is opened beside a live download.
const BUSY_PADDING_BYTES_PER_US: u64 = 5;
/// A round trip that has grown by this much is a longer path, and no standing queue of a busy link.
const LENGTHENED_RTT_US: u64 = 40 * MILLISECOND_US;
/// The allowance, in chunks, that is never push credit. Any peer that scatters can turn the pushes of
/// an honest one into duplicates, again and again.
pub const REQUEST_RESERVE_COUNT: u32 = 32;
/// The push credit, in chunks, that this node keeps for what it scatters itself, for the same reason.
const SCATTER_RESERVE_COUNT: i32 = 40;
/// Keepalive forecasts that the peer counts as control frames. They use at most half of its budget.
const KEEPALIVE_BURST_FRAMES: u64 = 1024;
const KEEPALIVE_FRAMES_PER_S: u64 = 50;

/// The order in which peers' requests are answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ServiceClass {
    /// A private peer, which has few other sources. What it scatters, this node scatters on.
    Preferred,
    #[default]
    Normal,
    /// Served only when the uplink would otherwise be idle.
    Spare,
}

/// Peers that pass chunks on to each other, so that a push to some of them reaches all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PushGroup {
    pub index: usize,
    /// How many of them get each chunk.
    pub push_count: usize,
}

/// How a strategy uses one connection. It is all that the transfer rules know of the topology.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkPolicy {
    /// The two ends exchange every witness. Otherwise only those that one of them scatters.
    pub is_neighbor: bool,
    /// The peer is asked for missing witnesses. Unless it is a neighbor, live ones do not use the link.
    pub is_searched: bool,
    /// The peer is a roster node, and so dials the holders of a witness itself.
    pub is_member: bool,
    /// The peer dialed on its own initiative. Faulty nodes can be the majority of such peers.
    pub is_unsolicited: bool,
    /// The peer gets a share of the witnesses that this node scatters.
    pub is_scatter_target: bool,
    /// The peer is in another network. This node scatters the live chunks that it requests from it.
    pub is_upstream: bool,
    /// It was dialed because recipients had failed.
    pub is_extra_target: bool,
    /// How much longer the peer's uplink takes for one chunk than a typical node's.
    pub excess_chunk_us: u64,
    /// The group in which the peer takes turns to get the chunks that are scattered to this node.
    pub push_group: Option<PushGroup>,
    /// How many near peers get a new chunk that this peer pushes into the region.
    pub regional_push_count: usize,
    /// The peer's offers count only after a wait, in which nearer peers may supply the same chunks.
    pub is_fallback: bool,
    /// This node asks the peer for forecasts.
    pub accepts_forecasts: bool,
    /// The peer asks for them too, so both request live chunks ahead of the data.
    pub sends_forecasts: bool,
    pub service_class: ServiceClass,
    /// The expected part of this node's downlink that the peer fills. It sizes the first windows.
    pub downlink_share: f64,
}

impl LinkPolicy {
    /// Returns true if the queries for missing witnesses go to the peer.
    pub fn is_queried(&self) -> bool {
        self.is_neighbor || self.is_searched
    }
}

#[derive(Debug)]
pub struct Link {
    identity: PublicKey,
    policy: LinkPolicy,
    extensions: Extensions,
    is_blocked: bool,
    unblocked_at: Timestamp,
    is_in_good_standing: bool,
    delay: DelayMeter,
    /// The lowest round trip since the connection opened.
    lowest_rtt_us: u64,
    is_path_lengthened: bool,
    /// The kernel's lowest round trip, which unlike `delay` includes no wait for a core.
    socket_rtt_us: u64,
    /// The lowest inbound queueing delay of the current period.
    lowest_delay_us: Option<u64>,
    /// The latest inbound and outbound queueing delay.
    latest_delays_us: [u64; 2],
    /// The latest inbound vote, of any period.
    was_queued: bool,
    pub(crate) delivery: DeliveryMeter,
    reported_at: Timestamp,
    /// When the peer's latest report would have arrived without any queue.
    heard_at: Timestamp,
    padding: Padding,
    allows_padding: bool,
    /// When the connection opened.
    opened_at: Timestamp,
    received_bytes: u64,
    /// The chunks that the peer may still waste within its budget.
    allowance_count: u32,
    /// The peer has exhausted its budget, so no kind of request may exceed `allowance_count`.
    is_allowance_strict: bool,
    /// The flood cap's limit on the sum of `open_request_count` and the unused push credit.
    outstanding_count_max: u32,
    /// The chunks that this node has requested, and that the peer has neither sent nor rejected.
    open_request_count: u32,
    /// Those of them that no forecast has planned, as of the peer's latest frame.
    unplanned_count: u32,
    /// Chunks pushed in each direction and their limits, all modulo 2^32.
    sent_push_count: u32,
    sent_push_limit: u32,
    received_push_count: u32,
    received_push_limit: u32,
    reported_push_limit: ReportedLimit,
    /// The peer's clock in the report that set `sent_push_limit`.
    push_limit_sent_at_us: Option<u32>,
    /// This node asks for no further pushes. Credit that it has granted stays valid.
    declines_pushes: bool,
    /// This node grants credit only for scattered chunks.
    declines_forwarding: bool,
    /// The greatest height of a chunk from the peer that had neither a transfer nor a body here.
    discarded_height: Option<u64>,
    keepalive_budget: TokenBucket<KEEPALIVE_BURST_FRAMES, KEEPALIVE_FRAMES_PER_S>,
}

impl Link {
    pub(crate) fn new(now: Timestamp, identity: PublicKey) -> Self {
        Self {
            identity,
            policy: LinkPolicy::default(),
            extensions: Extensions::default(),
            is_blocked: false,
            unblocked_at: 0,
            is_in_good_standing: true,
            delay: DelayMeter::default(),
            lowest_rtt_us: u64::MAX,
            is_path_lengthened: false,
            socket_rtt_us: u64::MAX,
            lowest_delay_us: None,
            latest_delays_us: [0; 2],
            was_queued: false,
            delivery: DeliveryMeter::default(),
            reported_at: 0,
            heard_at: 0,
            padding: Padding::default(),
            allows_padding: false,
            opened_at: now,
            received_bytes: 0,
            allowance_count: 0,
            is_allowance_strict: false,
            outstanding_count_max: u32::MAX,
            open_request_count: 0,
            unplanned_count: 0,
            sent_push_count: 0,
            sent_push_limit: 0,
            received_push_count: 0,
            received_push_limit: 0,
            reported_push_limit: ReportedLimit::default(),
            push_limit_sent_at_us: None,
            declines_pushes: false,
            declines_forwarding: false,
            discarded_height: None,
            keepalive_budget: TokenBucket::default(),
        }
    }

    pub fn get_identity(&self) -> PublicKey {
        self.identity
    }

    pub fn get_policy(&self) -> &LinkPolicy {
        &self.policy
    }

    pub fn set_policy(&mut self, policy: LinkPolicy) {
        self.policy = policy;
    }

    pub fn set_extensions(&mut self, extensions: Extensions) {
        self.extensions = extensions;
    }

    pub fn allow_padding(&mut self) {
        self.allows_padding = true;
    }

    pub(crate) fn set_socket_rtt(&mut self, rtt_us: u64) {
        self.socket_rtt_us = rtt_us;
    }

    pub fn supports_push(&self) -> bool {
        self.extensions.contains(Extensions::PUSH)
    }

    pub fn supports_standby(&self) -> bool {
        self.extensions.contains(Extensions::STANDBY)
    }

    pub fn exchanges_forecasts(&self) -> bool {
        self.policy.sends_forecasts && self.extensions.contains(Extensions::FORECAST)
    }

    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Returns when the peer last sent a frame, or read enough to unblock the connection.
    pub fn get_activity_time(&self) -> Timestamp {
        self.heard_at.max(self.unblocked_at)
    }

    pub fn set_blocked(&mut self, now: Timestamp, is_blocked: bool) {
        if !is_blocked {
            self.unblocked_at = now;
        }
        self.is_blocked = is_blocked;
    }

    pub fn set_standing(&mut self, credit_bytes: u64, is_strict: bool, is_in_good_standing: bool) {
        self.is_allowance_strict = is_strict;
        self.allowance_count = (credit_bytes / CHUNK_LEN as u64) as u32;
        self.is_in_good_standing = is_in_good_standing;
    }

    pub fn is_in_good_standing(&self) -> bool {
        self.is_in_good_standing
    }

    /// Returns false while the peer has wasted so many bytes that it gets no new request.
    pub fn has_allowance(&self) -> bool {
        self.count_further_requests(0) > 0
    }

    pub fn set_outstanding_count_max(&mut self, outstanding_count_max: u32, unplanned_count: u32) {
        (self.outstanding_count_max, self.unplanned_count) =
            (outstanding_count_max, unplanned_count);
    }

    /// Returns how many requests the flood cap permits beside the push credit and `other_count` requests.
    fn count_capped_requests(&self, other_count: u32) -> u32 {
        let push_count = self.reported_push_limit.count_unused(self.received_push_count);
        self.outstanding_count_max.saturating_sub(other_count + push_count)
    }

    pub fn add_open_requests(&mut self, request_count: usize) {
        self.open_request_count += request_count as u32;
    }

    pub fn remove_open_requests(&mut self, request_count: usize) {
        self.open_request_count -= request_count as u32;
    }

    pub fn is_allowance_strict(&self) -> bool {
        self.is_allowance_strict
            || (self.unplanned_count > 0
                && self.get_allowance_count() < self.allowance_count as usize)
    }

    /// Returns the chunks that the peer may still waste within its budget.
    pub fn get_credit_count(&self) -> usize {
        self.allowance_count as usize
    }

    /// Returns the allowance for planned requests, which the other requests and the pushes may lower.
    pub fn get_allowance_count(&self) -> usize {
        self.allowance_count.min(self.count_capped_requests(self.unplanned_count)) as usize
    }

    /// Returns how many unplanned requests may follow `used_count` that draw on the allowance.
    pub fn count_further_requests(&self, used_count: usize) -> usize {
        let capped_count = self.count_capped_requests(self.open_request_count);
        (self.allowance_count as usize).saturating_sub(used_count).min(capped_count as usize)
    }

    /// Charges one keepalive forecast to the budget that all witnesses share. Returns false if it is empty.
    pub fn try_charge_keepalive(&mut self, now: Timestamp) -> bool {
        self.keepalive_budget.try_charge(now, 1)
    }

    pub fn get_service_class(&self) -> ServiceClass {
        if self.is_in_good_standing { self.policy.service_class } else { ServiceClass::Spare }
    }

    /// Unsolicited peers, observers and peers in bad standing can report anything, and outnumber the others.
    pub fn has_vote(&self) -> bool {
        !self.policy.is_unsolicited && self.get_service_class() != ServiceClass::Spare
    }

    pub fn get_measured_rtt_us(&self) -> Option<u64> {
        self.delay.get_rtt_us()
    }

    /// Returns the round trip of the frames, or the kernel's if the peer's reports understate it.
    pub fn get_distance_us(&self) -> Option<u64> {
        let socket_rtt_us = Some(self.socket_rtt_us).filter(|it| *it < u64::from(u32::MAX));
        Some(self.delay.get_rtt_us()?.max(socket_rtt_us.unwrap_or(0)))
    }

    pub fn get_rtt_us(&self) -> u64 {
        self.delay.get_rtt_us().unwrap_or(DEFAULT_RTT_US)
    }

    /// Returns whether the path is much longer than it once was, if that has changed since the last call.
    pub fn take_path_change(&mut self) -> Option<bool> {
        let rtt_us = self.get_measured_rtt_us()?;
        self.lowest_rtt_us = self.lowest_rtt_us.min(rtt_us);
        let is_lengthened = rtt_us >= self.lowest_rtt_us + LENGTHENED_RTT_US;
        (std::mem::replace(&mut self.is_path_lengthened, is_lengthened) != is_lengthened)
            .then_some(is_lengthened)
    }

    /// Returns how long a frame with `sent_at_us` has waited on its way here.
    pub fn get_wait_us(&self, now: Timestamp, sent_at_us: u32) -> u64 {
        self.delay.get_wait_us(now, sent_at_us)
    }

    pub fn has_received_report(&self) -> bool {
        self.delay.has_inbound_sample()
    }

    pub fn get_heard_time(&self) -> Timestamp {
        self.heard_at
    }

    pub(crate) fn get_report_time(&self) -> Timestamp {
        self.reported_at
    }

    /// Builds the report for a frame that is sent now, and renews the peer's push credit.
    pub fn build_report(&mut self, now: Timestamp) -> LinkReport {
        self.reported_at = now;
        // A quarter of the allowance remains for requests, whatever becomes of the pushes.
        let request_count =
            self.open_request_count.max(self.allowance_count).max(REQUEST_RESERVE_COUNT);
        let capped_count = self.outstanding_count_max.saturating_sub(request_count);
        let credit_count = (self.allowance_count * 3 / 4)
            .min(self.allowance_count.saturating_sub(REQUEST_RESERVE_COUNT))
            .min(capped_count);
        let open_count = self.received_push_limit.wrapping_sub(self.received_push_count);
        if self.extensions.contains(Extensions::PUSH) && credit_count > open_count {
            self.received_push_limit = self.received_push_count.wrapping_add(credit_count);
        }
        let delay_us = self.delay.take_delay_us();
        let count_max = match (self.declines_pushes, self.declines_forwarding) {
            (true, _) => 0,
            (false, true) => SCATTER_RESERVE_COUNT.cast_unsigned(),
            (false, false) => u32::MAX,
        };
        let open_count = self.received_push_limit.wrapping_sub(self.received_push_count);
        let reported_count = open_count.min(count_max).min(capped_count);
        let push_limit = self.received_push_count.wrapping_add(reported_count);
        self.reported_push_limit.record_report(now, push_limit);
        LinkReport { sent_at_us: now as u32, delay_us, push_limit }
    }

    pub(crate) fn receive_report(
        &mut self,
        now: Timestamp,
        report: &LinkReport,
        chunk_us: Option<f64>,
    ) {
        let delays = self.delay.observe_report(now, report, chunk_us);
        self.lowest_delay_us =
            Some(self.lowest_delay_us.unwrap_or(u64::MAX).min(delays.inbound_us));
        self.latest_delays_us =
            [delays.inbound_us, delays.outbound_us.unwrap_or(self.latest_delays_us[OUTBOUND])];
        self.heard_at = self.heard_at.max(now.saturating_sub(delays.inbound_us));
        let confirmed_at = self.heard_at.saturating_sub(self.get_rtt_us());
        self.reported_push_limit.confirm_reports(confirmed_at);
        // Reports overtake each other, because control frames overtake chunks.
        if self
            .push_limit_sent_at_us
            .is_none_or(|it| report.sent_at_us.wrapping_sub(it).cast_signed() >= 0)
        {
            self.push_limit_sent_at_us = Some(report.sent_at_us);
            self.sent_push_limit = report.push_limit;
        }
    }

    /// Returns the longest queueing delay in `direction` that a link with a queue of `queue_us_max`
    /// explains. A frame also waits for the congestion window: in slow start, for any time.
    pub(crate) fn get_delay_us_max(
        &self,
        direction: usize,
        queue_us_max: u64,
        downlink: &Downlink,
    ) -> u64 {
        let window_bytes = self.get_window_bytes(downlink.controller.get_configured_bytes_per_us());
        match self.get_window_bytes_max(direction) < window_bytes {
            true => u64::MAX,
            false => queue_us_max + self.get_rtt_us() / 2,
        }
    }

    /// Votes on whether even the fastest inbound frame of the period has waited in a queue. The peer
    /// abstains if its congestion window can explain the wait.
    pub(crate) fn cast_inbound_vote(
        &mut self,
        queue_us_max: u64,
        downlink: &Downlink,
        tally: &mut Tally,
    ) {
        let explained_us =
            queue_us_max + 1..=self.get_delay_us_max(INBOUND, queue_us_max, downlink);
        let delay_us = self.lowest_delay_us.take().filter(|it| !explained_us.contains(it));
        let is_queued = delay_us.map(|it| it > queue_us_max);
        self.was_queued = is_queued.unwrap_or(self.was_queued);
        tally.add_voter(is_queued, self.was_queued);
    }

    pub(crate) fn record_received_bytes(&mut self, len: usize) {
        self.received_bytes += len as u64;
    }

    /// Slow start keeps a congestion window below the bytes that it has carried.
    fn get_window_bytes_max(&self, direction: usize) -> u64 {
        INITIAL_WINDOW_BYTES + [self.received_bytes, self.delivery.get_sent_bytes()][direction]
    }

    pub fn get_queue_delay_us(&self, direction: usize) -> u64 {
        self.latest_delays_us[direction]
    }

    /// Returns the part of the outbound queueing delay that remains at `now`. The peer reports no
    /// new delay until this node sends again.
    pub fn get_backlog_us(&self, now: Timestamp) -> u64 {
        (self.reported_at + self.latest_delays_us[OUTBOUND]).saturating_sub(now)
    }

    pub fn get_open_time(&self) -> Timestamp {
        self.opened_at
    }

    /// Returns the round trips that slow start adds to the next `chunk_count` chunks in `direction`.
    pub fn get_slow_start_us(&self, direction: usize, chunk_count: u32) -> f64 {
        let window_bytes = self.get_window_bytes_max(direction);
        let window_count = (u64::from(chunk_count) * CHUNK_LEN as u64).div_ceil(window_bytes);
        let round_count = window_count.max(1).ilog2();
        f64::from(round_count) * self.get_rtt_us() as f64
    }

    pub(crate) fn set_declines_pushes(&mut self, declines_pushes: bool) {
        // The only source of a node causes no duplicates.
        self.declines_pushes = declines_pushes && self.policy.downlink_share < 1.0;
    }

    pub(crate) fn set_declines_forwarding(&mut self, declines_forwarding: bool) {
        self.declines_forwarding = declines_forwarding;
    }

    pub fn has_push_credit(&self) -> bool {
        self.sent_push_limit.wrapping_sub(self.sent_push_count).cast_signed() > 0
    }

    /// Returns true if this node may push a chunk that another one has scattered.
    pub fn has_forwarding_credit(&self) -> bool {
        self.sent_push_limit.wrapping_sub(self.sent_push_count).cast_signed()
            > SCATTER_RESERVE_COUNT
    }

    /// Returns true if the peer is a neighbor in a roster, which has many other sources.
    pub fn is_roster_neighbor(&self) -> bool {
        self.policy.push_group.is_some()
    }

    /// Returns true if a roster neighbor grants credit only for scattered chunks, as a starved node does.
    pub fn is_starved(&self) -> bool {
        self.is_roster_neighbor() && self.has_push_credit() && !self.has_forwarding_credit()
    }

    pub fn record_discarded_chunk(&mut self, height: u64) {
        self.discarded_height = self.discarded_height.max(Some(height));
    }

    /// Returns true if the peer may count chunks of `height` as sent that this node has discarded.
    pub fn may_have_discarded_chunks(&self, height: u64) -> bool {
        Some(height) <= self.discarded_height
    }

    pub fn record_push(&mut self) {
        self.sent_push_count = self.sent_push_count.wrapping_add(1);
    }

    /// Returns false if the peer had no credit for one more pushed chunk.
    pub fn receive_push(&mut self) -> bool {
        let has_credit = self.received_push_count != self.received_push_limit;
        self.received_push_count = self.received_push_count.wrapping_add(has_credit.into());
        has_credit
    }

    /// Returns the congestion window that the peer's share of the link needs.
    fn get_window_bytes(&self, link_bytes_per_us: f64) -> u64 {
        // On a busy host, frames show a long path, and its padding would add to the load.
        let rtt_us = self.get_rtt_us().min(self.socket_rtt_us.saturating_mul(2));
        let path_bytes = rtt_us as f64 * link_bytes_per_us.min(EVENT_LOOP_BYTES_PER_US);
        // Even a small share arrives in whole chunks.
        (path_bytes * self.policy.downlink_share).max(path_bytes.min(2.0 * CHUNK_LEN as f64)) as u64
    }

    /// The first step does not wait for a measured round trip, which would cost one round of slow start.
    pub(crate) fn get_padding_step(&self, now: Timestamp, link_bytes_per_us: f64) -> Option<u32> {
        let is_padded = self.allows_padding
            && (self.get_measured_rtt_us().is_some() || self.padding.is_unrequested())
            && self.is_in_good_standing
            && self.policy.downlink_share > 0.0;
        self.padding
            .get_next_step(now, self.get_window_bytes(link_bytes_per_us))
            .filter(|_| is_padded)
    }

    pub(crate) fn record_padding_request(&mut self, len: u32) {
        self.padding.record_request(len, self.get_rtt_us());
    }

    /// Returns false if `len` exceeds what was requested.
    pub fn receive_padding(&mut self, now: Timestamp, len: u32) -> bool {
        self.padding.receive_bytes(now, len)
    }

    pub(crate) fn get_padding_gap_count(&self) -> u32 {
        self.padding.get_gap_count()
    }

    pub fn receive_padding_request(&mut self, len: u32) {
        if self.allows_padding {
            self.padding.receive_request(len);
        }
    }

    /// Returns the longest step that may run beside a live download. The planner avoids connections in
    /// slow start, so a node that starts under load would otherwise never open their windows.
    pub(crate) fn get_busy_padding_bytes(&self) -> u64 {
        if self.exchanges_forecasts() {
            self.get_rtt_us().min(DEFAULT_RTT_US) * BUSY_PADDING_BYTES_PER_US
        } else {
            0
        }
    }

    pub(crate) fn get_awaited_padding_bytes(&self) -> u64 {
        self.padding.get_awaited_bytes()
    }

    pub(crate) fn take_padding_frame(&mut self) -> Option<u32> {
        if self.is_blocked { None } else { self.padding.take_frame_len() }
    }
}
