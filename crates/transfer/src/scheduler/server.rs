//! One peer as a server: its open requests, and the estimate of its speed.
//!
//! A request is *awaited*, then *expired*, then *abandoned*, and each state has its own queue. In any
//! state it keeps its credit, and ends only by a chunk, a reject or the end of the connection.

use std::collections::VecDeque;

use witness_commitment::CommitmentId;
use witness_link::{Link, Links, Timing};
use witness_primitives::Timestamp;

/// The weight of a new sample in a peer's estimate.
const SAMPLE_WEIGHT: f64 = 0.4;
/// The part of a peer's estimate that is forgotten in one deadline.
const ESTIMATE_DECAY: f64 = 0.5;
/// A peer with this many abandoned requests stays overdue, which bounds the credit that it can waste.
const ABANDONED_REQUESTS_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestKind {
    Regular,
    /// A repeated request at an unproven peer. A proven peer is asked too, so that the chunk does
    /// not wait for one faulty peer after another.
    Tentative,
    /// Sent before the peer had the chunk, so the time until its reply says nothing about the peer.
    Parked,
}

/// Whether a request is for a live witness. It indexes the arrays that have one item for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestClass {
    Live,
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestState {
    Awaited,
    /// The peer gets no further request.
    Expired,
    /// The peer gets no further request for this witness.
    Abandoned,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct OpenRequest {
    pub id: CommitmentId,
    pub index: u32,
    /// When its timer started. That of a background request restarts while live witnesses go first.
    pub sent_at: Timestamp,
    /// The open requests at this peer when it was sent, itself included.
    pub depth: u32,
    pub kind: RequestKind,
    pub class: RequestClass,
}

impl OpenRequest {
    pub fn is_for(&self, id: CommitmentId, index: u32) -> bool {
        self.index == index && self.id == id
    }

    /// Returns the lower bound that this unanswered request gives for its peer's next sample.
    /// A reply that may be waiting in this host says nothing about the peer.
    pub fn get_service_bound_us(
        &self,
        now: Timestamp,
        link: &Link,
        links: &Links,
        timing: &Timing,
    ) -> f64 {
        let time = if links.has_host_queue(timing) { links.get_reply_clock() } else { now };
        time.saturating_sub(self.sent_at + link.get_rtt_us()) as f64 / f64::from(self.depth)
    }
}

#[derive(Debug, Default)]
pub(super) struct Server {
    /// By class, in the order of `sent_at`. A peer has one timeout, so these are deadline queues.
    awaited: [VecDeque<OpenRequest>; 2],
    expired: VecDeque<OpenRequest>,
    abandoned: VecDeque<OpenRequest>,
    /// The delay of a reply beyond the round trip, for each open request.
    service_us: Option<f64>,
    /// The oldest request is as good as lost.
    pub is_failing: bool,
    /// The peer has served a chunk, and has refused none since.
    pub is_proven: bool,
    /// When the peer last served a request.
    pub served_at: Timestamp,
    /// The `sent_at` of the request that ended last, or 0 if that was abandoned or planned.
    pub finished_request_sent_at: Timestamp,
    /// When the first and the latest request were sent that have expired since `served_at`.
    pub unserved_period: Option<(Timestamp, Timestamp)>,
}

impl Server {
    pub fn add_request(&mut self, request: OpenRequest) {
        self.awaited[request.class as usize].push_back(request);
    }

    pub fn remove_request(
        &mut self,
        id: CommitmentId,
        index: u32,
    ) -> Option<(OpenRequest, RequestState)> {
        let [live, background] = &mut self.awaited;
        let queues = [
            (live, RequestState::Awaited),
            (background, RequestState::Awaited),
            (&mut self.expired, RequestState::Expired),
            (&mut self.abandoned, RequestState::Abandoned),
        ];
        queues.into_iter().find_map(|(queue, state)| {
            let position = queue.iter().position(|it| it.is_for(id, index))?;
            Some((queue.remove(position)?, state))
        })
    }

    pub fn list_awaited(&self) -> impl Iterator<Item = &OpenRequest> + Clone {
        self.awaited.iter().flatten()
    }

    /// Iterates over the requests that are not abandoned, the expired ones first.
    pub fn list_active(&self) -> impl Iterator<Item = &OpenRequest> + Clone {
        self.expired.iter().chain(self.list_awaited())
    }

    pub fn list_open(&self) -> impl Iterator<Item = &OpenRequest> {
        self.list_active().chain(&self.abandoned)
    }

    pub fn count_awaited(&self, class: RequestClass) -> usize {
        self.awaited[class as usize].len()
    }

    pub fn count_active(&self) -> usize {
        self.expired.len() + self.awaited.iter().map(VecDeque::len).sum::<usize>()
    }

    pub fn count_abandoned(&self) -> usize {
        self.abandoned.len()
    }

    pub fn find_oldest_expired(&self) -> Option<&OpenRequest> {
        self.expired.front()
    }

    /// Returns true if the peer may get another request for `id`.
    pub fn can_take_request(&self, id: CommitmentId) -> bool {
        self.expired.is_empty() && self.abandoned.iter().all(|request| request.id != id)
    }

    /// Returns true if the peer is not overdue, and one more parked request could be abandoned.
    pub fn can_park_request(&self) -> bool {
        let parked_count = self.list_awaited().filter(|it| it.kind == RequestKind::Parked).count();
        self.expired.is_empty() && self.abandoned.len() + parked_count < ABANDONED_REQUESTS_MAX
    }

    /// Makes the background requests for `live_ids` live, as a stalled download is after its next
    /// chunk. The others wait for those witnesses, so their timers restart.
    pub fn yield_to_live_witnesses(&mut self, now: Timestamp, live_ids: &[CommitmentId]) {
        let [live, background] = &mut self.awaited;
        background.retain_mut(|request| {
            let is_live = live_ids.contains(&request.id);
            if is_live {
                let position = live.partition_point(|it| it.sent_at <= request.sent_at);
                live.insert(position, OpenRequest { class: RequestClass::Live, ..*request });
            } else if !live_ids.is_empty() {
                request.sent_at = now;
            }
            !is_live
        });
    }

    /// Expires the requests that were sent before `time`.
    pub fn expire_requests(&mut self, time: Timestamp) {
        for queue in &mut self.awaited {
            while let Some(request) = queue.pop_front_if(|it| it.sent_at < time) {
                // The peer may lack the chunk through no fault of its own. `can_park_request` bounds these.
                match request.kind {
                    RequestKind::Parked => self.abandoned.push_back(request),
                    _ => self.expired.push_back(request),
                }
            }
        }
    }

    pub fn abandon_expired_requests(&mut self) {
        if self.abandoned.len() < ABANDONED_REQUESTS_MAX {
            self.abandoned.append(&mut self.expired);
        }
    }

    pub fn add_service_sample(&mut self, sample_us: f64) {
        let service_us = self.service_us.get_or_insert(sample_us);
        *service_us += (sample_us - *service_us) * SAMPLE_WEIGHT;
    }

    /// Moves the estimate toward that of an unknown peer, so that one which has recovered is tried again.
    pub fn decay_estimate(&mut self, elapsed_us: u64, link: &Link, links: &Links, timing: &Timing) {
        let weight = (elapsed_us as f64 / timing.deadline_us as f64 * ESTIMATE_DECAY).min(1.0);
        if let Some(service_us) = &mut self.service_us {
            *service_us += (bound_service_us(None, link, links, timing) - *service_us) * weight;
        }
    }

    /// Returns the time that one more open request adds to a reply.
    pub fn get_service_us(&self, link: &Link, links: &Links, timing: &Timing) -> f64 {
        bound_service_us(self.service_us, link, links, timing)
    }
}

/// Without a sample, the peer is expected to fill its share of the downlink. It never fills more
/// than all of it, and a recent offender is asked last.
fn bound_service_us(measured_us: Option<f64>, link: &Link, links: &Links, timing: &Timing) -> f64 {
    let queue_us = timing.queue_us as f64;
    let full_rate_us =
        links.get_download_chunk_us() * queue_us / (queue_us + link.get_rtt_us() as f64);
    let default_us =
        (full_rate_us / link.get_policy().downlink_share.max(0.01)).min(queue_us * 0.4);
    let penalty_us = if link.is_in_good_standing() { 0.0 } else { timing.deadline_us as f64 / 4.0 };
    measured_us.unwrap_or(default_us).max(full_rate_us) + penalty_us
}
