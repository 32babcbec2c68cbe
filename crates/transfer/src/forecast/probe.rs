//! An origin requests one chunk back from each peer, which shows within a round trip whether the
//! peer uploads. In a fixed mesh, any other evidence returns over several hops.

use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkScheme;

use crate::outbox::Outbox;
use crate::scheduler::Scheduler;
use crate::transfer::Transfer;

/// The reply counts as wasted, so a probe must leave the peer this many chunks of its allowance.
const RESERVED_ALLOWANCE_COUNT: usize = 96;

impl Transfer {
    pub(super) fn probe_recipients<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peers: &[PeerKey],
        scheduler: &mut Scheduler,
        outbox: &mut Outbox<S>,
    ) {
        for &peer in peers {
            let Some(scatter) = &mut self.scatter else { return };
            let (source, link) = (scheduler.get_source(peer), &outbox.links[peer]);
            if !source.requests.iter().any(|it| it.id == self.id) {
                scatter.finish_probe(peer);
            }
            let due_at = now
                + link.get_rtt_us()
                + 3 * outbox.timing.queue_us
                + outbox.links.get_loop_delay_us();
            if link.get_allowance_count() > RESERVED_ALLOWANCE_COUNT + source.requests.len()
                && let Some(index) = scatter.start_probe(peer, due_at)
            {
                source.add_probe(self.id, index);
                self.send_request(now, peer, vec![index], outbox);
            }
        }
    }
}
