//! The strategy of a node that only has its configured peers: a fixed mesh, or a private node.

use std::collections::BTreeSet;

use witness_commitment::PublicKey;
use witness_peers::PeerRole;
use witness_primitives::Timestamp;
use witness_transfer::{LinkPolicy, PushGroup};

use crate::{LinkView, Shortfall, Strategy, View, plan_client_link};

/// The peers to which a scattered chunk is pushed. The others request it wherever it suits them.
const PUSH_COUNT: usize = 3;

#[derive(Debug)]
pub struct Mesh;

impl Strategy for Mesh {
    fn list_neighbors(&self) -> Vec<PublicKey> {
        Vec::new()
    }

    fn select_targets(&mut self, _: Timestamp, _: View) -> BTreeSet<PublicKey> {
        BTreeSet::new()
    }

    fn plan_links(&self, view: View) -> Vec<(LinkPolicy, bool)> {
        let peer_count = view.links.iter().filter(|link| plan_client_link(link).is_none()).count();
        let policy = LinkPolicy {
            is_neighbor: true,
            is_scatter_target: true,
            accepts_forecasts: true,
            push_group: Some(PushGroup { index: 0, push_count: PUSH_COUNT }),
            // Only about half of the peers are ahead of this node.
            downlink_share: (2.0 / peer_count as f64).min(1.0),
            ..LinkPolicy::default()
        };
        let has_only_observers = view.links.iter().all(|link| link.role == PeerRole::Observer);
        let plan_link = |link: &LinkView| match plan_client_link(link) {
            // A producer without mesh peers scatters to its private peers, or else to its observers.
            Some(client) => {
                let is_scatter_target =
                    peer_count == 0 && (link.role != PeerRole::Observer || has_only_observers);
                LinkPolicy { is_scatter_target, ..client }
            }
            None => LinkPolicy { sends_forecasts: link.remote_use.accepts_forecasts, ..policy },
        };
        view.links.iter().map(|link| (plan_link(link), true)).collect()
    }

    fn handle_shortfall(&mut self, _: Timestamp, _: Shortfall) -> bool {
        false
    }

    fn is_holder(&self, _: u64) -> bool {
        true
    }

    fn get_scatter_mbit(&self) -> Option<(u32, u32)> {
        None
    }
}
