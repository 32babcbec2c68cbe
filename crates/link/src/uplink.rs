//! This node's uplink: its rate, from what the peers' kernels have acknowledged.
//!
//! Those acknowledgements wait for no relay's event loop and use no peer's clock.

use witness_primitives::{PeerMap, SocketSample, Timestamp};

use crate::BULK_LEN_MIN;
use crate::controller::{Gains, RateController, Signal, Tally};
use crate::peer::Link;
use crate::policer::Policer;
use crate::timing::Timing;

/// A rate below the capacity drains the kernel's queues, in which chunks have no priorities.
const GAINS: Gains = Gains { congested: 0.9, clear: 1.5 };
/// One peer cannot distinguish this node's uplink from its own downlink.
const QUORUM_MIN: u32 = 2;
/// A connection is congested if it retransmits more than this part of what it delivers.
const LOSS_SHARE_MAX: f64 = 0.02;
/// A policer takes more than this part of an upload that exceeds its rate, and a lossy path less.
const POLICED_LOSS_SHARE_MIN: f64 = 0.08;
/// The uplink is policed if this many periods of one upload had loss and a busy pacer.
const POLICED_PERIOD_COUNT: u32 = 4;
/// The pacer is busy if the uplink has taken this part of its rate.
const BUSY_RATE_SHARE: f64 = 0.8;

/// Follows the bytes of one connection until they are acknowledged.
#[derive(Debug, Default)]
pub(crate) struct DeliveryMeter {
    sent_bytes: u64,
    /// `sent_bytes` when the awaited sample was requested.
    sampled_bytes: Option<u64>,
    delivered_bytes: u64,
    retransmitted_bytes: u64,
    /// The end offset of an unacknowledged bulk frame, and when it was sent.
    marker: Option<(u64, Timestamp)>,
    is_marker_overdue: bool,
    /// The overdue marker has seen a period without any delivery: an outage or a paused reader, not a rate.
    is_stalled: bool,
    /// This period's vote, and the latest one of any period.
    is_congested: Option<bool>,
    was_congested: bool,
    has_loss: bool,
    /// Since the current upload began.
    upload_delivered_bytes: u64,
    upload_lost_bytes: u64,
}

impl DeliveryMeter {
    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// Returns true if the connection needs a sample.
    pub fn request_sample(&mut self) -> bool {
        self.sampled_bytes = self.marker.map(|_| self.sent_bytes);
        self.sampled_bytes.is_some()
    }
}

#[derive(Debug)]
pub(crate) struct Uplink {
    controller: RateController,
    /// An upload lasts while bulk frames are sent, are being paced, or are held up by congestion.
    is_active: bool,
    idle_at: Timestamp,
    period_started_at: Timestamp,
    /// Of bulk frames.
    period_sent_bytes: u64,
    policed_period_count: u32,
    /// The highest rate after a period of this upload with loss. TCP's recovery lowers the later ones.
    policed_bytes_per_us: f64,
    policer: Option<Policer>,
}

impl Uplink {
    pub fn new(configured_bytes_per_us: f64) -> Self {
        Self {
            controller: RateController::new(configured_bytes_per_us, GAINS),
            is_active: false,
            idle_at: 0,
            period_started_at: 0,
            period_sent_bytes: 0,
            policed_period_count: 0,
            policed_bytes_per_us: 0.0,
            policer: None,
        }
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn get_bytes_per_us(&self) -> f64 {
        let limit =
            self.policer.as_ref().map_or(f64::MAX, |it| it.get_bytes_per_us(self.is_active));
        self.controller.get_bytes_per_us().min(limit)
    }

    /// Discards what the current upload has shown, because the next bytes belong to another.
    pub fn restart_upload(&mut self, links: &mut PeerMap<Link>) {
        self.controller.raise_rate(f64::MAX);
        (self.policed_period_count, self.policed_bytes_per_us) = (0, 0.0);
        self.policer.iter_mut().for_each(Policer::restart_probe);
        for meter in links.values_mut().map(|link| &mut link.delivery) {
            (meter.upload_delivered_bytes, meter.upload_lost_bytes) = (0, 0);
        }
    }

    /// Notes that a chunk has waited for the pacer, and that the rate may exceed the configured one.
    pub fn record_limit(&mut self) {
        self.controller.record_limit();
    }

    pub fn record_frame(&mut self, now: Timestamp, meter: &mut DeliveryMeter, len: usize) {
        meter.sent_bytes += len as u64;
        if len >= BULK_LEN_MIN {
            self.period_sent_bytes += len as u64;
            meter.marker.get_or_insert((meter.sent_bytes, now));
            self.is_active = true;
            self.policer.iter_mut().for_each(|it| it.record_send(now, len as u64));
        }
    }

    /// The connection is congested if a bulk frame is unacknowledged after `delay_us_max`.
    pub fn record_sample(
        &mut self,
        now: Timestamp,
        meter: &mut DeliveryMeter,
        sample: &SocketSample,
        delay_us_max: u64,
    ) {
        let Some((sampled_bytes, (offset, sent_at))) = meter.sampled_bytes.take().zip(meter.marker)
        else {
            return;
        };
        let len = sampled_bytes.saturating_sub(sample.backlog_bytes + meter.delivered_bytes);
        meter.delivered_bytes += len;
        self.controller.record_delivery(len);
        let lost_len = sample.retransmitted_bytes.saturating_sub(meter.retransmitted_bytes);
        meter.retransmitted_bytes = sample.retransmitted_bytes;
        self.policer.iter_mut().for_each(|it| it.record_delivery(len, lost_len));
        meter.upload_delivered_bytes += len;
        meter.upload_lost_bytes += lost_len;
        // Loss that persists below a policed rate is random, and would lower the rate again and again.
        meter.has_loss = self.policer.is_none() && lost_len as f64 > LOSS_SHARE_MAX * len as f64;
        let is_delivered = meter.delivered_bytes >= offset;
        meter.is_marker_overdue |= !is_delivered && now - sent_at > delay_us_max;
        meter.is_stalled |= meter.is_marker_overdue && len == 0;
        let is_congested = meter.is_marker_overdue || meter.has_loss;
        if is_delivered || is_congested {
            meter.is_congested = Some(is_congested).filter(|_| !meter.is_stalled);
            meter.was_congested = meter.is_congested == Some(true);
        }
        if is_delivered {
            let has_backlog = meter.sent_bytes - meter.delivered_bytes >= BULK_LEN_MIN as u64;
            meter.marker = has_backlog.then_some((meter.sent_bytes, now));
            (meter.is_marker_overdue, meter.is_stalled) = (false, false);
        }
    }

    pub fn finish_period(
        &mut self,
        now: Timestamp,
        is_pacing: bool,
        links: &mut PeerMap<Link>,
        timing: &Timing,
    ) {
        let (mut tally, mut loss_tally) = (Tally::default(), Tally::default());
        // TCP acknowledges in bursts, once in a round trip.
        let mut span_us = u64::MAX;
        let mut has_congested_vote = false;
        if self.is_active {
            for link in links.values_mut().filter(|link| link.has_vote()) {
                let is_congested = link.delivery.is_congested.take();
                has_congested_vote |= is_congested == Some(true);
                let DeliveryMeter { was_congested, has_loss, .. } = link.delivery;
                tally.add_voter(is_congested, was_congested);
                loss_tally.add_voter(is_congested.map(|_| has_loss), was_congested);
                span_us = span_us.min(link.get_rtt_us());
            }
        }
        let sent_bytes = std::mem::take(&mut self.period_sent_bytes);
        let elapsed_us = now - std::mem::replace(&mut self.period_started_at, now);
        let mut signal = match tally.get_signal(QUORUM_MIN) {
            // A congested connection votes in every period.
            _ if !has_congested_vote => Signal::Clear,
            // The upload has not filled a whole sample yet.
            Signal::Congested if now - self.idle_at < span_us + elapsed_us * 3 / 2 => {
                Signal::Undecided
            }
            signal => signal,
        };
        let is_busy =
            sent_bytes as f64 > BUSY_RATE_SHARE * self.get_bytes_per_us() * elapsed_us as f64;
        let was_active = self.is_active;
        self.is_active &= sent_bytes > 0 || is_pacing || signal != Signal::Clear;
        if !self.is_active {
            (signal, self.idle_at) = (Signal::Idle, now);
            self.controller.clear_history();
            if was_active {
                self.restart_upload(links);
            }
        }
        self.controller.finish_period(now, signal, span_us);
        self.policer.take_if(|it| !it.check_evidence(now, has_shared_loss(links), timing));
        if loss_tally.get_signal(QUORUM_MIN) == Signal::Congested {
            self.policed_period_count += u32::from(is_busy);
            let bytes_per_us = GAINS.congested * self.controller.get_capacity_bytes_per_us();
            self.policed_bytes_per_us = self.policed_bytes_per_us.max(bytes_per_us);
        }
        if self.policed_period_count >= POLICED_PERIOD_COUNT && has_shared_loss(links) {
            let bytes_per_us = self.controller.get_bytes_per_us().max(self.policed_bytes_per_us);
            self.policer = Some(Policer::new(now, bytes_per_us, timing));
            (self.policed_period_count, self.policed_bytes_per_us) = (0, 0.0);
        }
    }
}

/// Returns true if most connections of the current upload have lost bytes. Those that are complete
/// count too, because the last active ones can be the slow ones.
fn has_shared_loss(links: &PeerMap<Link>) -> bool {
    let (mut lossy_count, mut clear_count) = (0, 0);
    for meter in links.values().filter(|link| link.has_vote()).map(|link| &link.delivery) {
        let is_lossy = meter.upload_lost_bytes as f64
            > POLICED_LOSS_SHARE_MIN * meter.upload_delivered_bytes as f64;
        lossy_count += u32::from(is_lossy);
        clear_count += u32::from(!is_lossy && meter.upload_delivered_bytes > 0);
    }
    lossy_count > clear_count
}
