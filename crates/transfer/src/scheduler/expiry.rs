//! The start of a round: late requests expire, and the others are counted against the window.

use witness_commitment::CommitmentId;
use witness_link::{Link, Links, Timing};
use witness_primitives::{PeerKey, Timestamp};

use super::Scheduler;
use super::server::RequestClass;

/// After about this many replies, a slow downlink would have shown in the rate estimate.
const PROVING_REPLY_COUNT: usize = 16;
/// A peer's requests take at most this multiple of the part of the downlink that it has filled.
const PEER_RATE_MARGIN: f64 = 2.0;
/// A request and its reply each wait for a core at both ends, perhaps as long as this node's timers.
const CORE_WAIT_COUNT: u64 = 4;

impl Scheduler {
    /// Returns true if an open request at `peer` has expired.
    pub fn is_overdue(&self, peer: PeerKey) -> bool {
        self.servers[peer].find_oldest_expired().is_some()
    }

    /// Returns true if `peer` has recently let requests expire, and has served none since.
    pub fn is_withholding(
        &self,
        now: Timestamp,
        peer: PeerKey,
        link: &Link,
        timing: &Timing,
    ) -> bool {
        self.servers[peer].unserved_period.is_some_and(|(first_at, latest_at)| {
            now > first_at + link.get_rtt_us() + timing.deadline_us / 8
                && now < latest_at + 2 * timing.deadline_us
        })
    }

    /// Lets overdue peers be asked for other witnesses. Otherwise a peer that withholds one witness
    /// could never supply another, of which it may be the only holder.
    pub fn abandon_expired_requests(&mut self) {
        self.busy_peers.iter().for_each(|peer| self.servers[peer].abandon_expired_requests());
    }

    /// Returns a reply's delay beyond its round trip at `delay_factor` times the mean, with a margin.
    pub(super) fn compute_reply_bound_us(
        &self,
        delay_factor: f64,
        link: &Link,
        links: &Links,
        timing: &Timing,
    ) -> f64 {
        1.5 * timing.queue_us as f64
            + delay_factor * self.reply_delay_us
            + get_core_wait_us(links) as f64
            + link.get_rtt_us() as f64 * 0.25
    }

    /// Returns how long a reply may take beyond its round trip before another peer is asked too.
    pub(super) fn get_timeout_us(&self, link: &Link, links: &Links, timing: &Timing) -> f64 {
        let timeout_us = self.compute_reply_bound_us(3.0, link, links, timing);
        if !self.can_hedge {
            timeout_us.max(timing.deadline_us as f64 / 4.0)
        } else {
            timeout_us.min(
                (timing.deadline_us / 4 + 2 * timing.queue_us + get_core_wait_us(links)) as f64,
            )
        }
    }

    /// Starts a round. Returns the peers whose oldest request has just become as good as lost.
    /// With `is_finishing`, the only live download lacks just a few chunks.
    pub fn expire_requests(
        &mut self,
        now: Timestamp,
        live_ids: &[CommitmentId],
        is_finishing: bool,
        links: &Links,
        timing: &Timing,
    ) -> Vec<(PeerKey, CommitmentId)> {
        (self.loads, self.has_live_download) = ([0.0; 2], !live_ids.is_empty());
        self.has_backlog = live_ids.len() > usize::from(!self.has_backlog);
        let (mut peers, mut open_count) = (Vec::new(), 0);
        self.busy_peers.retain(|peer| {
            let server = &self.servers[peer];
            let is_busy = server.count_active() > 0;
            peers.extend(is_busy.then_some(peer));
            open_count += if server.is_failing { 0 } else { server.count_active() };
            is_busy
        });
        if open_count == 0 && !self.has_live_download {
            self.reply_count = 0;
        }
        // Duplicates of the last chunks delay nothing, and no useful chunks remain to pay for them.
        // While most requests are unanswered, the cause is more likely this node's link than its peers.
        self.can_hedge = (self.has_duplicate_budget()
            || (is_finishing && !links.has_inbound_queue()))
            && open_count.min(PROVING_REPLY_COUNT) <= self.reply_count + 2
            && !links.is_downlink_congested();
        let mut failed_peers = Vec::new();
        for peer in peers {
            self.servers[peer].yield_to_live_witnesses(now, live_ids);
            self.add_loads(now, peer, links, timing);
            failed_peers.extend(self.check_server(peer, links, timing).map(|id| (peer, id)));
        }
        failed_peers
    }

    fn add_loads(&mut self, now: Timestamp, peer: PeerKey, links: &Links, timing: &Timing) {
        let (server, link) = (&self.servers[peer], &links[peer]);
        let oldest = server.list_active().next();
        let bound_us =
            oldest.map_or(0.0, |request| request.get_service_bound_us(now, link, links, timing));
        let service_us = server.get_service_us(link, links, timing).max(bound_us);
        for class in [RequestClass::Live, RequestClass::Background] {
            let load = server.count_awaited(class) as f64 * links.get_request_load(link, timing);
            self.loads[class as usize] += load.min(get_load_max(service_us, links));
        }
    }

    /// Expires the late requests of `peer`. Returns the witness of one that has just been lost.
    fn check_server(
        &mut self,
        peer: PeerKey,
        links: &Links,
        timing: &Timing,
    ) -> Option<CommitmentId> {
        let link = &links[peer];
        let lifetime_us = link.get_rtt_us() + self.get_timeout_us(link, links, timing) as u64;
        let server = &mut self.servers[peer];
        server.expire_requests(links.get_reply_clock().saturating_sub(lifetime_us));
        let was_failing = std::mem::take(&mut server.is_failing);
        let oldest = *server.find_oldest_expired()?;
        if oldest.class == RequestClass::Live && !links.has_inbound_queue() {
            let sent_at = oldest.sent_at.max(server.served_at);
            server.unserved_period.get_or_insert((sent_at, sent_at)).1 = sent_at;
        }
        let loss_us = link.get_rtt_us() + timing.deadline_us / 4 + get_core_wait_us(links);
        server.is_failing =
            !links.is_downlink_congested() && links.get_reply_clock() > oldest.sent_at + loss_us;
        (server.is_failing && !was_failing).then_some(oldest.id)
    }
}

/// Returns the largest part of the window that the requests to one peer take. A slow peer fills
/// little of the downlink, and must leave room for others, unless the downlink is the cause.
pub(super) fn get_load_max(service_us: f64, links: &Links) -> f64 {
    if links.has_inbound_queue() {
        return f64::INFINITY;
    }
    PEER_RATE_MARGIN * links.get_download_chunk_us() / service_us
}

/// Returns the part of a reply's delay that the scheduling of a busy host explains.
pub(crate) fn get_core_wait_us(links: &Links) -> u64 {
    CORE_WAIT_COUNT * links.get_loop_delay_us()
}
