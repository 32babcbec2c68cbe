//! The first chunks of an origin reach a near recipient as replies, long before the requests of that
//! recipient's distant peers can. It pushes them to those peers, or its uplink would be idle for a
//! round trip, and the chunks would be lost if it failed meanwhile.

use witness_link::{Links, OUTBOUND, Timing};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::Delivery;

use super::planner::Due;
use crate::transfer::Transfer;

/// Early pushes end after one part in this many of the deadline, whatever round trip a peer claims.
const DEADLINE_DIVISOR: u64 = 6;

impl Transfer {
    /// Pushes the first copies that have arrived since the last round to those of `peers` whose round
    /// trip exceeds the age of the download. Then notes which of `dues` are further first copies.
    pub(super) fn push_early_chunks(
        &mut self,
        now: Timestamp,
        peers: &[PeerKey],
        dues: &[Option<Due>],
        links: &Links,
        timing: &Timing,
    ) {
        let Self { forecasts, availability, queue, scatter, .. } = self;
        let expected = std::mem::take(&mut forecasts.expected_first_copies);
        let age_us = now.saturating_sub(forecasts.opened_at as u64);
        if scatter.is_some() || age_us > timing.deadline_us / DEADLINE_DIVISOR {
            return;
        }
        for (origin, index) in expected {
            let needs_push = |peer: &PeerKey| {
                let (link, exchange) = (&links[*peer], availability.find_exchange(*peer));
                age_us < link.get_rtt_us()
                    && link.is_in_good_standing()
                    && link.has_forwarding_credit()
                    && link.get_slow_start_us(OUTBOUND, 1) == 0.0
                    && exchange.is_some_and(|it| !it.is_origin() && !it.has_chunk(index))
            };
            if availability.is_held(index) && peers.contains(&origin) {
                let targets = peers.iter().copied().filter(needs_push).collect();
                queue.queue_pushes(origin, (index, Delivery::Push), targets, availability, links);
            }
        }
        let requests = (0..).zip(dues).filter_map(|(index, due)| Some(((*due)?.peer, index)));
        forecasts.expected_first_copies =
            requests.filter(|(peer, _)| forecasts.peers[*peer].is_origin).collect();
    }
}
