//! Whom a node connects to, and what it uses each connection for.
//!
//! A strategy sees identities, regions and round trips. It reaches no bytes, budgets or commitments,
//! so it can make a network slow, and never wrong.

#![forbid(unsafe_code)]

mod archives;
mod mesh;
mod regions;
mod sample;
mod search;
mod shares;
mod swarm;

use std::collections::BTreeSet;

use witness_commitment::PublicKey;
use witness_peers::PeerRole;
use witness_primitives::Timestamp;
use witness_transfer::{LinkPolicy, ServiceClass};
use witness_wire::LinkUse;

pub use mesh::Mesh;
pub use shares::find_holder_period;
pub use swarm::{RecoveryState, Swarm};

/// One open connection.
#[derive(Clone, Copy, Debug)]
pub struct LinkView {
    pub identity: PublicKey,
    pub role: PeerRole,
    pub rtt_us: Option<u64>,
    /// When the peer last supplied a chunk that this node lacked.
    pub supplied_at: Option<Timestamp>,
    /// What the other end has said that it uses the connection for.
    pub remote_use: LinkUse,
}

/// What a strategy may read.
#[derive(Clone, Copy, Debug)]
pub struct View<'a> {
    pub links: &'a [LinkView],
    /// This node expects to scatter witnesses soon.
    pub is_origin: bool,
}

/// Something that the present connections do not achieve.
#[derive(Clone, Copy, Debug)]
pub enum Shortfall {
    /// This node let a request become overdue.
    Peer(PublicKey),
    /// A dial of this node failed.
    Unreachable(PublicKey),
    /// No peer supplies the witness of this signer at this height.
    Witness { producer: PublicKey, height: u64 },
    /// No peer has the data of this height. Report it again, at most 24 s later, while that lasts:
    /// first its expected holders are dialed, and after 3 s all roster nodes in turn.
    Holder { height: u64 },
    /// No peer supplies an old witness or its commitment, so the archives are dialed.
    Archive,
    /// So many recipients of this node's scatter have failed that its other connections may have too.
    Recipients,
    /// No peer knows the commitment that a header names.
    Commitment,
}

pub trait Strategy: Send {
    /// Returns the roster nodes that this node dials for good.
    fn list_neighbors(&self) -> Vec<PublicKey>;

    /// Returns the roster nodes that this node keeps a connection to at present.
    fn select_targets(&mut self, now: Timestamp, view: View) -> BTreeSet<PublicKey>;

    /// Returns, for each of `view.links`, its policy and whether this node needs it as a neighbor.
    fn plan_links(&self, view: View) -> Vec<(LinkPolicy, bool)>;

    /// Returns true if the targets have changed.
    fn handle_shortfall(&mut self, now: Timestamp, shortfall: Shortfall) -> bool;

    /// Notes that a witness has arrived after a shortfall.
    fn handle_recovery(&mut self) {}

    /// Returns what the strategy for the next rosters continues with.
    fn take_recovery_state(&mut self) -> RecoveryState {
        RecoveryState::default()
    }

    /// Returns true if this node is one of those that keep the witnesses of `height` on disk.
    fn is_holder(&self, height: u64) -> bool;

    /// Returns the link rates of a typical node and of the fastest other one, if those are known.
    fn get_scatter_mbit(&self) -> Option<(u32, u32)>;
}

/// Returns the policy of a peer outside this node's network, which no strategy plans for. It gets no
/// pushes, because its other sources would send the same chunks.
fn plan_client_link(link: &LinkView) -> Option<LinkPolicy> {
    let policy = LinkPolicy { is_neighbor: true, ..LinkPolicy::default() };
    match link.role {
        PeerRole::Private => {
            let downlink_share = if link.remote_use.is_origin { 1.0 } else { 0.0 };
            Some(LinkPolicy { service_class: ServiceClass::Preferred, downlink_share, ..policy })
        }
        PeerRole::Observer => {
            Some(LinkPolicy { service_class: ServiceClass::Spare, is_fallback: true, ..policy })
        }
        // An observer is served from spare capacity, which any one upstream peer may be the first to have.
        PeerRole::Upstream => Some(LinkPolicy { is_upstream: true, downlink_share: 0.5, ..policy }),
        PeerRole::Configured | PeerRole::Roster => None,
    }
}
