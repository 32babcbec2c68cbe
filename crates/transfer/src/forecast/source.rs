//! One peer as the server of requests that may be parked. Its estimates outlive a witness.

use witness_commitment::CommitmentId;
use witness_link::{INBOUND, Link, Links, Timing};

/// The weight of the service time at the start of a witness, in replies.
const PRIOR_REPLY_COUNT: f64 = 1.4;
/// Older replies lose their weight.
const REPLY_COUNT_MAX: f64 = 84.0;
/// The service time is a mean over this multiple of `queue_us`, during which a reply was due.
const SERVICE_MEMORY_QUEUES: f64 = 10.0;
/// The chunks over which the mean and the peak of the delay decay.
const DELAY_SAMPLE_COUNT: f64 = 44.0;
const PEAK_SAMPLE_COUNT: f64 = 490.0;
/// The largest weight of one sample in the mean.
const DELAY_WEIGHT_MAX: f64 = 0.25;
/// The first estimates of the mean and the peak on a path with packet loss, in round trips.
const LOSS_DELAY_RTTS: f64 = 0.67;
const LOSS_PEAK_RTTS: f64 = 2.4;
/// A silence is normal up to this multiple of `queue_us`, plus this multiple of the peak delay.
const SILENCE_QUEUES: f64 = 1.7;
const SILENCE_PEAKS: f64 = 2.2;

/// The peak delay explains a silence of at most this part of the deadline.
const SILENCE_DEADLINE_SHARE: f64 = 0.18;

/// A connection counts as being in slow start for at most this many deadlines.
const SLOW_START_DEADLINES: u64 = 3;

/// A peer's forecasts are not credible beyond this many misses, which are counted up to twice as many.
const MISSED_FORECASTS_MAX: u32 = 32;
/// The misses that one delivered chunk offsets.
const MISSES_PER_DELIVERY: u32 = 2;

/// An open request. Times are in microseconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct PlannedRequest {
    pub id: CommitmentId,
    pub index: u32,
    /// One round trip after it was sent.
    pub earliest_at: f64,
    /// When the chunk would arrive if the peer had no queue.
    pub ready_at: f64,
    /// When its timer starts, or infinite while the peer lacks the chunk.
    pub started_at: f64,
    /// When the chunk was expected at the time of the request.
    pub planned_at: f64,
    /// When it is expected now.
    pub due_at: f64,
    /// The chunk has since been requested from another peer.
    pub is_replaced: bool,
    /// The peer still lacked the chunk well after `planned_at`.
    pub has_missed_forecast: bool,
}

impl PlannedRequest {
    pub fn is_due_before(&self, time: f64) -> bool {
        !self.is_replaced && self.due_at < time
    }
}

/// Returns the chunks in flight on `link` while it fills its share of the downlink.
fn compute_share_count(link: &Link, links: &Links) -> f64 {
    link.get_rtt_us() as f64 * link.get_policy().downlink_share / links.get_download_chunk_us()
}

/// Returns true if the inbound window of `link` can carry half of its share of the downlink.
pub(super) fn has_open_window(link: &Link, links: &Links) -> bool {
    link.get_slow_start_us(INBOUND, compute_share_count(link, links) as u32 / 2) == 0.0
}

#[derive(Debug, Default)]
pub(super) struct Source {
    /// Half of the useful chunks from the peer, less all its other chunks.
    pub earned_count: f64,
    /// Each ends only by a chunk, a reject or the end of the connection.
    pub requests: Vec<PlannedRequest>,
    /// The time for which a reply was due, and the replies in it. Both decay as the time grows.
    busy_us: f64,
    reply_count: f64,
    /// `busy_us` includes the peer's frames up to this time.
    measured_at: f64,
    /// The mean and the recent maximum of what queues and retransmissions add to a chunk's transit.
    delay_us: f64,
    peak_delay_us: f64,
    delivered_at: f64,
    missed_forecast_count: u32,
    /// The peer did not return the latest probe of this origin in time.
    pub has_failed_probe: bool,
}

impl Source {
    /// Iterates over the open requests for `id`, other than those that were replaced.
    pub fn list_indexes(&self, id: CommitmentId) -> impl Iterator<Item = u32> {
        self.requests.iter().filter(move |it| !it.is_replaced && it.id == id).map(|it| it.index)
    }

    /// Iterates over those of [`Self::list_indexes`] that were planned to arrive after `time`.
    pub fn list_timely(&self, id: CommitmentId, time: f64) -> impl Iterator<Item = u32> {
        let requests = self.requests.iter().filter(move |it| !it.is_replaced && it.id == id);
        requests.filter(move |it| it.planned_at > time).map(|it| it.index)
    }

    /// Grants credit for a chunk that this node already holds. The request has no timer.
    pub fn add_probe(&mut self, id: CommitmentId, index: u32) {
        self.requests.push(PlannedRequest {
            id,
            index,
            earliest_at: f64::INFINITY,
            ready_at: 0.0,
            started_at: f64::INFINITY,
            planned_at: 0.0,
            due_at: f64::INFINITY,
            is_replaced: true,
            has_missed_forecast: false,
        });
    }

    pub fn has_delivered_since(&self, time: f64) -> bool {
        self.delivered_at >= time
    }

    /// Ends one request. Returns false if it was not open.
    pub fn finish_request(&mut self, (id, index): (CommitmentId, u32), is_served: bool) -> bool {
        let position = self.requests.iter().position(|it| it.index == index && it.id == id);
        if is_served && position.is_some() {
            self.reply_count += 1.0;
            self.scale_weight((REPLY_COUNT_MAX / self.reply_count).min(1.0));
        }
        position.map(|position| self.requests.remove(position)).is_some()
    }

    /// Takes the transit of a chunk that has just arrived over `link`.
    pub fn record_delivery(&mut self, now: u64, link: &Link, timing: &Timing) {
        // A retransmission takes up to two round trips. A longer delay is a pause of one end.
        let delay_us_max = 2 * link.get_rtt_us() + 2 * timing.queue_us;
        let delay_us = link.get_queue_delay_us(INBOUND).min(delay_us_max) as f64;
        // After a gap the mean is stale, and so may be the sender's congestion window.
        let gap_share = (now as f64 - self.delivered_at) / timing.deadline_us as f64;
        let weight = gap_share.clamp(1.0 / DELAY_SAMPLE_COUNT, DELAY_WEIGHT_MAX);
        self.delay_us += (delay_us - self.delay_us) * weight;
        self.peak_delay_us = delay_us.max(self.peak_delay_us * (1.0 - 1.0 / PEAK_SAMPLE_COUNT));
        self.delivered_at = now as f64;
        self.missed_forecast_count = self.missed_forecast_count.saturating_sub(MISSES_PER_DELIVERY);
    }

    pub fn record_missed_forecasts(&mut self, count: u32) {
        self.missed_forecast_count =
            (self.missed_forecast_count + count).min(2 * MISSED_FORECASTS_MAX);
    }

    pub fn has_credible_forecasts(&self) -> bool {
        self.missed_forecast_count <= MISSED_FORECASTS_MAX
    }

    /// Notes that the chunk has been requested from another peer. This request stays open.
    pub fn replace_request(&mut self, id: CommitmentId, index: u32) {
        let requests = self.requests.iter_mut().filter(|it| it.index == index && it.id == id);
        requests.for_each(|request| request.is_replaced = true);
    }

    /// Stops the timers of the requests for `id`, and no longer expects their chunks.
    pub fn abandon_requests(&mut self, id: CommitmentId) {
        for request in self.requests.iter_mut().filter(|it| it.id == id) {
            (request.started_at, request.is_replaced) = (f64::INFINITY, true);
        }
    }

    /// Bounds the service time for a new witness, so that a peer which has recovered is tried again.
    pub fn reset_estimate(&mut self, link: &Link, links: &Links, timing: &Timing) {
        if self.delivered_at == 0.0 && links.has_packet_loss() {
            let rtt_us = link.get_rtt_us() as f64;
            (self.delay_us, self.peak_delay_us) =
                (LOSS_DELAY_RTTS * rtt_us, LOSS_PEAK_RTTS * rtt_us);
        }
        let service_us = self.get_service_us().min(timing.queue_us as f64);
        self.reply_count = PRIOR_REPLY_COUNT;
        self.busy_us = service_us * self.reply_count;
    }

    fn scale_weight(&mut self, factor: f64) {
        self.busy_us *= factor;
        self.reply_count *= factor;
    }

    /// Adds the time for which a reply was due before `heard_at`, the time of the peer's latest
    /// frame. So neither a retransmission nor a queue in this node's downlink counts as service time.
    pub fn measure_service(&mut self, heard_at: f64, timing: &Timing) {
        let started_at = self.requests.iter().map(|it| it.started_at).fold(heard_at, f64::min);
        let memory_us = SERVICE_MEMORY_QUEUES * timing.queue_us as f64;
        let busy_us = (heard_at - started_at.max(self.measured_at)).clamp(0.0, memory_us / 2.0);
        self.measured_at = heard_at;
        if self.get_service_us() < timing.deadline_us as f64 / 3.0 {
            self.scale_weight(1.0 - busy_us / memory_us);
            self.busy_us += busy_us;
        }
    }

    /// Returns the expected time between two replies while one is due.
    pub fn get_service_us(&self) -> f64 {
        self.busy_us / self.reply_count.max(f64::MIN_POSITIVE)
    }

    /// Returns the service time of a request that is sent at `now`. In slow start, the measured one
    /// describes a window that will have doubled several times. Fewer requests would stop that growth.
    pub fn predict_service_us(&self, now: f64, link: &Link, links: &Links, timing: &Timing) -> f64 {
        let (rtt_us, share_count) = (link.get_rtt_us() as f64, compute_share_count(link, links));
        let slow_start_us = link.get_slow_start_us(INBOUND, share_count as u32);
        let ends_at = link.get_open_time() + SLOW_START_DEADLINES * timing.deadline_us;
        if slow_start_us == 0.0 || now > ends_at as f64 {
            return self.get_service_us();
        }
        // The window doubles in each round trip, until it holds `share_count` chunks.
        let window_count = share_count / 2.0_f64.powi((slow_start_us / rtt_us) as i32);
        self.get_service_us().min(rtt_us / window_count)
    }

    pub fn get_delay_us(&self) -> f64 {
        self.delay_us
    }

    /// Returns by how much the peer's silence after `since` exceeds what the path explains.
    pub fn get_silence_us(
        &self,
        now: f64,
        since: f64,
        link: &Link,
        links: &Links,
        timing: &Timing,
    ) -> f64 {
        let tolerance_us = SILENCE_QUEUES * timing.queue_us as f64
            + (SILENCE_PEAKS * self.peak_delay_us)
                .min(SILENCE_DEADLINE_SHARE * timing.deadline_us as f64)
            + 2.0 * links.get_loop_delay_us() as f64;
        let drained_at = now.min((links.get_reply_clock() + timing.queue_us) as f64);
        (drained_at - since.max(link.get_heard_time() as f64) - tolerance_us).max(0.0)
    }
}
