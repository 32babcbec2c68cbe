//! Returns a connection with small segments to full ones, once its path passes large packets.
//!
//! A query session tests the path beside the connection, so a path that is still broken costs no stall.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use witness_commitment::PublicKey;

use crate::doctor::probe_large_packets;
use crate::state::RelayState;

/// Between two probes of any peers, so that a private node replaces one sentry's connection at a time.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Between a replacement and the next probe of that peer. If only some flows of a path drop large
/// packets, a probe can pass and the replacement stall.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(3600);

pub(crate) async fn restore_full_segments(relay: Arc<RelayState>) {
    let mut due_times = BTreeMap::<PublicKey, Instant>::new();
    loop {
        sleep(PROBE_INTERVAL).await;
        let mut due_at = Instant::now();
        let target = relay.engine.query_node(|node| {
            (node.list_small_segment_peers().into_iter())
                .filter(|identity| due_times.get(identity) <= Some(&due_at))
                .filter_map(|identity| Some((identity, node.find_peer_address(&identity)?)))
                .min_by_key(|(identity, _)| due_times.get(identity))
        });
        let Some((identity, address)) = target else { continue };
        if probe_large_packets(relay.connector.get_endpoint(), identity, address).await {
            relay.engine.update_node(|node, now| node.end_small_segments(now, &identity));
            due_at += REPLACEMENT_INTERVAL;
        }
        due_times.insert(identity, due_at);
    }
}
