//! Runs the strategy, and applies its plan to the dialer and to the links.

use std::collections::BTreeSet;

use witness_commitment::PublicKey;
use witness_peers::{PeerRole, Peers};
use witness_primitives::{MILLISECOND_US, PeerKey, PeerMap, SECOND_US, Timestamp};
use witness_strategy::{LinkView, Mesh, Shortfall, Strategy, Swarm, View};
use witness_transfer::{LinkPolicy, TransferConfig, Transfers};
use witness_wire::{ChunkScheme, Extensions, Hello, LinkUse};

use crate::NodeConfig;

/// Changes of connections within this time are planned together.
const PLAN_DELAY_US: u64 = 2 * MILLISECOND_US;
/// A timer that is this late shows that the node has waited for a core.
const LATE_TIMER_US: u64 = 50 * MILLISECOND_US;
/// For this long after a wait for a core, timeouts may be its result, here or at peers on the same cores.
const CORE_WAIT_US: u64 = SECOND_US;
/// A node that always waits for a core still acts on one timeout in this time, which is shorter than
/// the search's memory of a height.
const BUSY_SHORTFALL_INTERVAL_US: u64 = 15 * SECOND_US;
/// Bounds what a peer's `release` adds to listings.
const RELEASE_CHARS_MAX: usize = 64;

/// The settings that the two ends of one connection have exchanged.
#[derive(Debug, Default)]
struct Session {
    is_outbound: bool,
    hello: Hello,
    policy: Option<LinkPolicy>,
    local_use: Option<LinkUse>,
    remote_use: LinkUse,
}

pub(crate) struct Topology {
    strategy: Box<dyn Strategy>,
    /// The deployed roster, then all admitted ones, for which `strategy` was chosen.
    roster_versions: Vec<u64>,
    sessions: PeerMap<Session>,
    targets: BTreeSet<PublicKey>,
    /// This node's own producer signs soon.
    is_producer: bool,
    /// This process has started with a known loss. Catch-up must then await every roster node.
    has_lost_data: bool,
    /// The neighbors that were added for a pending roster during the start.
    pending_neighbors: BTreeSet<PublicKey>,
    /// When the plan must be renewed. A change brings it forward.
    next_plan_at: Timestamp,
    /// Until when timeouts are explained by this node's wait for a core.
    busy_until: Timestamp,
    /// Since when every timeout was ignored for that reason.
    ignoring_since: Option<Timestamp>,
}

impl Topology {
    pub fn new(has_lost_data: bool) -> Self {
        Self {
            strategy: Box::new(Mesh),
            roster_versions: Vec::new(),
            sessions: PeerMap::new(),
            targets: BTreeSet::new(),
            is_producer: false,
            has_lost_data,
            pending_neighbors: BTreeSet::new(),
            next_plan_at: 0,
            busy_until: 0,
            ignoring_since: None,
        }
    }

    /// Chooses the strategy for the present rosters, and returns what they say about the link.
    pub fn apply_rosters(
        &mut self,
        now: Timestamp,
        config: &NodeConfig,
        peers: &Peers,
        is_starting: bool,
    ) -> TransferConfig {
        let rosters = peers.get_rosters();
        let admitted = rosters.get_deployed().into_iter().chain(rosters.iter_rosters());
        let versions: Vec<_> = admitted.map(|roster| roster.version).collect();
        // A private node stays a `Mesh`: a dial of any other node would reveal its address.
        if !config.roster_exchange.is_private && versions != self.roster_versions {
            self.roster_versions = versions;
            self.pending_neighbors.clear();
            self.strategy = match Swarm::new(now, rosters, &config.identity, &config.seed) {
                Some(mut swarm) => {
                    if self.has_lost_data {
                        swarm.add_ring_neighbor();
                    }
                    if is_starting {
                        self.pending_neighbors = swarm.add_pending_neighbors(rosters);
                    }
                    swarm.resume_recovery(now, self.strategy.take_recovery_state());
                    Box::new(swarm)
                }
                None => Box::new(Mesh),
            };
        }
        // A rollback can admit a target again that `peers` has removed.
        self.targets.retain(|identity| peers.is_target(identity));
        self.next_plan_at = now;
        let deadline_ms = rosters
            .get_active()
            .and_then(|roster| roster.deadline_ms)
            .unwrap_or(config.deadline_ms);
        TransferConfig {
            deadline_us: u64::from(deadline_ms) * MILLISECOND_US,
            uplink_mbit: config
                .uplink_mbit
                .or(rosters.find_node(&config.identity).map(|node| node.uplink_mbit)),
            scatter_mbit: self.strategy.get_scatter_mbit(),
        }
    }

    pub fn add_peer(&mut self, now: Timestamp, peer: PeerKey, is_outbound: bool) {
        let remote_use = LinkUse { is_neighbor: !is_outbound, ..LinkUse::default() };
        self.sessions.insert(peer, Session { is_outbound, remote_use, ..Session::default() });
        self.next_plan_at = self.next_plan_at.min(now + PLAN_DELAY_US);
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.sessions.remove(peer);
    }

    /// Returns the extensions that both ends support.
    pub fn receive_hello(
        &mut self,
        peer: PeerKey,
        hello: &Hello,
        own_extensions: Extensions,
    ) -> Extensions {
        let extensions = hello.extensions.intersect(own_extensions);
        if self.sessions[peer].policy.is_some_and(|policy| policy.is_searched) {
            self.next_plan_at = 0;
        }
        self.sessions[peer].hello =
            Hello { extensions, release: hello.release.chars().take(RELEASE_CHARS_MAX).collect() };
        extensions
    }

    pub fn get_hello(&self, peer: PeerKey) -> &Hello {
        &self.sessions[peer].hello
    }

    pub fn receive_link_use(&mut self, now: Timestamp, peer: PeerKey, remote_use: LinkUse) {
        if std::mem::replace(&mut self.sessions[peer].remote_use, remote_use) != remote_use {
            self.next_plan_at = self.next_plan_at.min(now + PLAN_DELAY_US);
        }
    }

    pub fn set_producer(&mut self, now: Timestamp, is_producer: bool) {
        if std::mem::replace(&mut self.is_producer, is_producer) != is_producer {
            self.next_plan_at = now;
        }
    }

    pub fn report_shortfall(&mut self, now: Timestamp, shortfall: Shortfall) {
        if self.strategy.handle_shortfall(now, shortfall) {
            self.next_plan_at = now;
        }
    }

    pub fn report_recovery(&mut self, now: Timestamp) {
        self.strategy.handle_recovery();
        self.next_plan_at = now;
    }

    /// Notes that the timer for `due_at` has fired.
    pub fn record_timer(&mut self, now: Timestamp, due_at: Timestamp) {
        if now >= due_at + LATE_TIMER_US {
            self.ignoring_since.take_if(|_| now >= self.busy_until);
            self.busy_until = now + CORE_WAIT_US;
        }
    }

    /// Reports a shortfall that only a timeout has shown. While this node waits for a core, further
    /// connections would cause further timeouts.
    pub fn report_timeout(&mut self, now: Timestamp, shortfall: Shortfall) {
        if self.is_timeout_credible(now) {
            self.report_shortfall(now, shortfall);
        }
    }

    fn is_timeout_credible(&mut self, now: Timestamp) -> bool {
        let is_credible = now >= self.busy_until
            || now >= *self.ignoring_since.get_or_insert(now) + BUSY_SHORTFALL_INTERVAL_US;
        self.ignoring_since.take_if(|_| is_credible);
        is_credible
    }

    pub fn is_holder(&self, height: u64) -> bool {
        self.strategy.is_holder(height)
    }

    pub fn get_pending_neighbors(&self) -> &BTreeSet<PublicKey> {
        &self.pending_neighbors
    }

    /// Lists the other peers that this node dials permanently.
    pub fn list_neighbors(&self, config: &NodeConfig) -> BTreeSet<PublicKey> {
        let configured = (config.peers.iter().chain(&config.upstream_peers))
            .map(|peer| peer.identity)
            .filter(|identity| *identity != config.identity);
        let neighbors = self.strategy.list_neighbors().into_iter();
        configured.chain(neighbors.filter(|it| !self.pending_neighbors.contains(it))).collect()
    }

    pub fn invalidate_plan(&mut self, now: Timestamp) {
        self.next_plan_at = now;
    }

    pub fn get_plan_time(&self) -> Timestamp {
        self.next_plan_at
    }

    /// Renews the plan. Returns the `LinkUse` frames that its changes need. `is_sentry` is true for the
    /// peers of a private node that have a roster.
    pub fn apply_plan<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        peers: &mut Peers,
        transfers: &mut Transfers<S>,
        is_sentry: impl Fn(PeerKey) -> bool,
    ) -> Vec<(PeerKey, LinkUse)> {
        let build_view = |(peer, session): (PeerKey, &Session)| LinkView {
            identity: peers.get_identity(peer),
            role: peers.get_role(peer),
            rtt_us: transfers.get_distance_us(peer),
            supplied_at: peers.get_useful_time(peer),
            remote_use: session.remote_use,
        };
        let links: Vec<_> = self.sessions.iter().map(build_view).collect();
        let is_source = |link: &LinkView| {
            link.role == PeerRole::Upstream
                || (link.role == PeerRole::Private && link.remote_use.is_origin)
        };
        let is_origin = self.is_producer || links.iter().any(is_source);
        // An origin chooses its peers by round trips, which are measured in the meantime.
        let is_measuring = is_origin && links.iter().any(|link| link.rtt_us.is_none());
        self.next_plan_at = now + if is_measuring { SECOND_US / 20 } else { SECOND_US };
        let view = View { links: &links, is_origin };
        let targets = self.strategy.select_targets(now, view);
        self.targets.difference(&targets).for_each(|identity| peers.remove_target(identity));
        targets
            .iter()
            .filter(|identity| !self.targets.contains(identity))
            .for_each(|identity| peers.add_target(now, *identity));
        self.targets = targets;
        let mut changes = Vec::new();
        for ((peer, session), (mut policy, is_neighbor)) in
            self.sessions.iter_mut().zip(self.strategy.plan_links(view))
        {
            policy.is_member |= is_sentry(peer);
            if peers.are_forecasts_suspended(now, peer) {
                (policy.accepts_forecasts, policy.sends_forecasts) = (false, false);
            }
            if session.policy.replace(policy) != Some(policy) {
                transfers.set_policy(now, peer, policy);
            }
            // Without that extension, a peer also closes an inbound connection that it does not use.
            let has_standby = session.hello.extensions.contains(Extensions::STANDBY);
            let local_use = LinkUse {
                is_origin: is_origin && policy.is_scatter_target,
                is_neighbor: is_neighbor || (policy.is_searched && !has_standby),
                accepts_forecasts: policy.accepts_forecasts,
            };
            if session.local_use.replace(local_use) != Some(local_use) {
                changes.push((peer, local_use));
            }
            let is_used =
                policy.is_queried() || policy.is_scatter_target || session.remote_use.is_origin;
            if !is_used && (session.is_outbound || !has_standby) {
                peers.release_connection(peer);
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_that_always_waits_for_a_core_acts_on_few_timeouts() {
        for (lateness_us, expected_count) in [(0, 600), (LATE_TIMER_US, 3)] {
            let mut topology = Topology::new(false);
            let is_reported = |step: &u64| {
                let now = step * SECOND_US / 10;
                topology.record_timer(now, now - lateness_us);
                topology.is_timeout_credible(now)
            };
            assert_eq!((1..=600).filter(is_reported).count(), expected_count);
        }
    }
}
