//! One peer as the server of requests that may be parked. Its estimate outlives a witness.

use witness_commitment::CommitmentId;

/// The weight of the estimate before any sample, in samples.
const PRIOR_SAMPLE_COUNT: f64 = 4.0;
/// Older samples lose their weight.
const SAMPLE_COUNT_MAX: f64 = 12.0;

/// An open request. Times are in microseconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct PlannedRequest {
    pub id: CommitmentId,
    pub index: u32,
    /// One round trip after it was sent.
    pub earliest_at: f64,
    /// When the chunk would arrive if the peer had no queue.
    pub ready_at: f64,
    /// When its timer starts. That runs only while the peer holds the chunk or is silent.
    pub started_at: f64,
    /// When the chunk was expected at the time of the request.
    pub planned_at: f64,
    /// The chunk has since been requested from another peer.
    pub is_replaced: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Source {
    /// Each ends only by a chunk, a reject or the end of the connection.
    pub(super) requests: Vec<PlannedRequest>,
    /// The time of the latest request, had all been sent at their intervals.
    pub(super) paced_at: f64,
    /// The mean time between two replies while one is due.
    service_us: f64,
    sample_count: f64,
    served_at: f64,
    /// The latest chunk. Unlike `served_at`, a cancel does not change it.
    delivered_at: f64,
}

impl Source {
    /// Iterates over the open requests for `id`, other than those that were replaced.
    pub fn list_indexes(&self, id: CommitmentId) -> impl Iterator<Item = u32> {
        self.requests.iter().filter(move |it| !it.is_replaced && it.id == id).map(|it| it.index)
    }

    /// Grants credit for a chunk that this node already holds. The request has no timer.
    pub(super) fn add_probe(&mut self, id: CommitmentId, index: u32) {
        self.requests.push(PlannedRequest {
            id,
            index,
            earliest_at: 0.0,
            ready_at: 0.0,
            started_at: f64::INFINITY,
            planned_at: 0.0,
            is_replaced: true,
        });
    }

    pub(super) fn has_delivered_since(&self, time: f64) -> bool {
        self.delivered_at >= time
    }

    /// Ends one request. Returns false if it was not open.
    pub fn finish_request(
        &mut self,
        now: u64,
        (id, index): (CommitmentId, u32),
        is_served: bool,
    ) -> bool {
        let Some(position) = self.requests.iter().position(|it| it.index == index && it.id == id)
        else {
            return false;
        };
        if is_served {
            self.delivered_at = now as f64;
            self.service_us = self.add_sample(self.get_wait_us(now as f64));
            self.sample_count = (self.sample_count + 1.0).min(SAMPLE_COUNT_MAX);
            self.served_at = now as f64;
        } else if self.requests[position].is_replaced
            && self.get_wait_us(now as f64) > self.service_us
        {
            // Otherwise a peer that only acknowledges cancels would look idle again.
            self.sample_count /= 4.0;
            self.service_us = self.add_sample(self.get_wait_us(now as f64));
            self.served_at = now as f64;
        }
        self.requests.remove(position);
        true
    }

    /// Notes that the chunk has been requested from another peer. This request stays open.
    pub(super) fn replace_request(&mut self, id: CommitmentId, index: u32) {
        let requests = self.requests.iter_mut().filter(|it| it.index == index && it.id == id);
        requests.for_each(|request| request.is_replaced = true);
    }

    /// Stops the timers of the requests for `id`, and no longer expects their chunks.
    pub(super) fn abandon_requests(&mut self, id: CommitmentId) {
        for request in self.requests.iter_mut().filter(|it| it.id == id && !it.is_replaced) {
            (request.started_at, request.is_replaced) = (f64::INFINITY, true);
        }
    }

    /// Lets the estimate fade by `weight`, so that a peer which has recovered is tried again.
    pub fn decay_estimate(&mut self, weight: f64) {
        self.service_us *= 1.0 - weight;
        self.sample_count *= 1.0 - (weight * 4.0).min(1.0);
    }

    /// Returns how long the next reply has been due.
    pub(super) fn get_wait_us(&self, now: f64) -> f64 {
        let ready_at = self.requests.iter().map(|it| it.started_at).fold(now, f64::min);
        now - ready_at.max(self.served_at)
    }

    fn add_sample(&self, sample_us: f64) -> f64 {
        self.service_us + (sample_us - self.service_us) / (self.sample_count + PRIOR_SAMPLE_COUNT)
    }

    /// Returns the expected time between two replies. The present wait is a lower bound for the next sample.
    pub(super) fn get_service_us(&self, now: f64) -> f64 {
        self.add_sample(self.get_wait_us(now)).max(self.service_us)
    }
}
