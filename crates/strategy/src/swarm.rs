//! The strategy of a roster node: random neighbors in every region, and a sample while it is an origin.
//!
//! An origin scatters to its sample. Each chunk is pushed to the recipient's neighbors in every region,
//! once more within a large region, and then spreads by requests.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::{CHUNK_LEN, PublicKey};
use witness_peers::{PeerRole, Roster, Rosters};
use witness_primitives::{SECOND_US, Timestamp, TokenBucket};
use witness_transfer::{LinkPolicy, PushGroup, RECIPIENT_COUNT_MAX};

use crate::archives::Archives;
use crate::regions::Regions;
use crate::sample::{Sample, get_sample_len};
use crate::search::Search;
use crate::shares::Shares;
use crate::{LinkView, Shortfall, Strategy, View, plan_client_link};

/// The nodes of its own region that each node dials.
const OWN_REGION_DIAL_COUNT: f64 = 12.0;
/// The nodes of each other region that each node dials.
const OTHER_REGION_DIAL_COUNT: f64 = 2.5;
/// The part of a small region that each node dials at most.
const OTHER_REGION_DIAL_SHARE_MAX: f64 = 0.5;
/// The nodes of other regions that dial one node, on average. Only a very small region reaches it.
const OTHER_REGION_INBOUND_MAX: f64 = 128.0;
/// The part of a recipient's uplink that pushes should take.
const PUSH_UPLINK_SHARE: f64 = 0.15;
/// The fewest nodes of a region that get each chunk by a push.
const PUSH_COUNT_MIN: f64 = 2.0;
/// Those push it on to one node in this many of their region, so few pushes meet a request.
const NODES_PER_REGIONAL_PUSH: usize = 10;
/// Each of them has about three times as many neighbors in its region.
const REGIONAL_PUSH_COUNT_MAX: usize = 8;

/// Catch-up counts the replies of neighbors, so rounding in tiny regions must not leave fewer.
const NEIGHBORS_MIN: usize = 3;
/// Neighbors that are added for failing ones. The oldest that is not required gives way.
const EXTRA_NEIGHBORS_MAX: usize = 32;
const EXTRA_NEIGHBOR_LIFETIME_US: u64 = 60 * SECOND_US;
/// The substitute for an unreachable neighbor is kept only for this long after it was needed.
/// After a mass restart, each node would otherwise have a third more connections.
const SUBSTITUTE_LIFETIME_US: u64 = 3 * SECOND_US;

/// The connections that make up for a shortfall. They outlast a change of the rosters.
#[derive(Debug, Default)]
pub struct RecoveryState {
    required_neighbors: BTreeSet<PublicKey>,
    search: Search,
}

#[derive(Debug)]
pub struct Swarm {
    regions: Regions,
    /// Of each admitted roster, by ascending version.
    shares: Vec<Shares>,
    search: Search,
    archives: Archives,
    /// A stalled download has ended, so the targets of `search` that supplied it become neighbors.
    has_recovered: bool,
    /// The neighbors that this node dials for good.
    neighbors: BTreeSet<PublicKey>,
    /// When each extra neighbor was added or last required, and whether it replaces an unreachable one.
    extra_neighbors: BTreeMap<PublicKey, (Timestamp, bool)>,
    /// The connected extra neighbors that substitute for failing `neighbors`. None is dropped.
    required_neighbors: BTreeSet<PublicKey>,
    /// When each failing peer last failed, and whether it was only unreachable.
    replaced_peers: BTreeMap<PublicKey, (Timestamp, bool)>,
    extra_budget: TokenBucket<{ 2 * EXTRA_NEIGHBORS_MAX as u64 }, 2>,
    /// For each region, how many of its candidates have been tried.
    cursors: Vec<usize>,
    /// The region at which `replenish_neighbors` continues.
    next_region: usize,
    sample: Sample,
}

/// Lists the other nodes in the roster's cyclic order, from `own_identity`. It is empty if that is no member.
fn list_successors(roster: &Roster, own_identity: PublicKey) -> impl Iterator<Item = PublicKey> {
    let identities = roster.nodes.iter().chain(&roster.nodes).map(|node| node.identity);
    let successors = identities.skip_while(move |it| *it != own_identity).skip(1);
    successors.take_while(move |it| *it != own_identity)
}

impl Swarm {
    /// Returns `None` unless one of `rosters` lists `identity`.
    pub fn new(
        now: Timestamp,
        rosters: &Rosters,
        identity: &PublicKey,
        seed: &[u8; 32],
    ) -> Option<Self> {
        let mut candidates = rosters.get_deployed().into_iter().chain(rosters.iter_rosters().rev());
        let regions = candidates
            .find_map(|it| Some(Regions::new(it.clone(), it.find_index(identity)?, seed)))?;
        let mut swarm = Self {
            shares: rosters.iter_rosters().map(Shares::new).collect(),
            search: Search::new(rosters.iter_rosters().cloned().collect(), *seed),
            archives: Archives::new(&regions),
            has_recovered: false,
            neighbors: BTreeSet::new(),
            extra_neighbors: BTreeMap::new(),
            required_neighbors: BTreeSet::new(),
            replaced_peers: BTreeMap::new(),
            extra_budget: TokenBucket::default(),
            cursors: Vec::new(),
            next_region: 0,
            sample: Sample::new(now),
            regions,
        };
        for region in 0..swarm.regions.count_regions() {
            // The fraction is rounded at random, so that the mean over all nodes is exact.
            let rounding = f64::from(seed[region % seed.len()]) / 256.0;
            let dial_count = (swarm.get_dial_count(region) + rounding) as usize;
            swarm.neighbors.extend(swarm.regions.list_candidates(region).take(dial_count));
            swarm.cursors.push(dial_count);
        }
        let missing_count = NEIGHBORS_MIN.saturating_sub(swarm.neighbors.len());
        let additions: Vec<_> = (0..swarm.regions.count_regions())
            .flat_map(|region| swarm.regions.list_candidates(region))
            .filter(|identity| !swarm.neighbors.contains(identity))
            .take(missing_count)
            .collect();
        swarm.neighbors.extend(additions);
        Some(swarm)
    }

    /// Makes the next node in the roster's order a neighbor. If all nodes do so, each is dialed by
    /// another and reachable from all, which the random choice does not ensure.
    pub fn add_ring_neighbor(&mut self) {
        let successors =
            list_successors(self.regions.get_roster(), self.regions.get_own_identity());
        self.neighbors.extend(successors.take(1));
    }

    /// Adds the next `NEIGHBORS_MIN` nodes of a pending roster, and returns those that were no neighbors.
    /// That roster may already be in use, after a rollback or ahead of a lagging validator.
    pub fn add_pending_neighbors(&mut self, rosters: &Rosters) -> BTreeSet<PublicKey> {
        let pending =
            rosters.get_latest().filter(|it| it.version > self.regions.get_roster().version);
        let own_identity = self.regions.get_own_identity();
        let successors = pending.into_iter().flat_map(|it| list_successors(it, own_identity));
        successors.take(NEIGHBORS_MIN).filter(|identity| self.neighbors.insert(*identity)).collect()
    }

    /// Keeps the connections of `state`, which is from the strategy for the preceding rosters.
    pub fn resume_recovery(&mut self, now: Timestamp, state: RecoveryState) {
        self.required_neighbors = &state.required_neighbors - &self.neighbors;
        self.renew_required_neighbors(now);
        self.search.resume_search(state.search);
    }

    /// Returns true if `identity` stores `height`. The roster of that height decides, so that nodes
    /// agree whenever each gets the witness. For a node that it omits, the newest one decides.
    fn has_share(&self, identity: &PublicKey, height: u64) -> bool {
        let is_effective = |it: &&Shares| it.get_roster().effective_height <= height;
        let effective = self.shares.iter().rfind(is_effective).or(self.shares.first());
        let mut candidates = effective.into_iter().chain(self.shares.iter().rev());
        candidates.find_map(|shares| shares.is_holder(identity, height)) == Some(true)
    }

    /// Keeps one connected extra neighbor for each failing neighbor, and lets the others expire.
    fn renew_extra_neighbors(&mut self, now: Timestamp, view: View) {
        let is_failing = |identity: &PublicKey| self.replaced_peers.contains_key(identity);
        let connected = view.links.iter().map(|link| link.identity);
        let working_count =
            connected.clone().filter(|it| self.neighbors.contains(it) && !is_failing(it)).count();
        let mut extras: Vec<_> =
            connected.filter(|it| self.extra_neighbors.contains_key(it)).collect();
        extras.sort_by_key(|it| (is_failing(it), !self.required_neighbors.contains(it)));
        // A slow peer is better than none.
        let is_required = |(identity, count): &(PublicKey, usize)| {
            *count < if is_failing(identity) { NEIGHBORS_MIN } else { self.neighbors.len() }
        };
        let required = extras.into_iter().zip(working_count..).take_while(is_required);
        // Half of the extra neighbors remain for new attempts.
        self.required_neighbors = required.map(|it| it.0).take(EXTRA_NEIGHBORS_MAX / 2).collect();
        self.extra_neighbors.retain(|identity, &mut (renewed_at, is_substitute)| {
            let lifetime_us =
                if is_substitute { SUBSTITUTE_LIFETIME_US } else { EXTRA_NEIGHBOR_LIFETIME_US };
            !is_failing(identity) && now < renewed_at + lifetime_us
        });
        self.renew_required_neighbors(now);
    }

    fn renew_required_neighbors(&mut self, now: Timestamp) {
        for identity in &self.required_neighbors {
            self.extra_neighbors.entry(*identity).or_default().0 = now;
        }
    }

    /// Tries further nodes of any region while fewer than half as many as `neighbors` are left. A
    /// failure gets no replacement if `extra_budget` or the candidates of its region are exhausted.
    fn replenish_neighbors(&mut self, now: Timestamp) {
        let region_count = self.regions.count_regions();
        for region in (0..region_count).cycle().skip(self.next_region).take(region_count) {
            if self.count_usable_neighbors() >= self.neighbors.len().div_ceil(2) {
                return;
            }
            if self.add_next_candidate(now, region, true) {
                self.next_region = region + 1;
            }
        }
    }

    /// Counts the neighbors and extra neighbors that have not failed, connected or not.
    fn count_usable_neighbors(&self) -> usize {
        let identities = self.neighbors.iter().chain(self.extra_neighbors.keys());
        identities.filter(|it| !self.replaced_peers.contains_key(it)).count()
    }

    /// Returns how many nodes of `region` each node dials. About as many dial back. In another region,
    /// each of those is a seed for the chunks that this node pushes.
    fn get_dial_count(&self, region: usize) -> f64 {
        let size = self.regions.list_candidates(region).len() as f64;
        if region == self.regions.get_own_region() {
            return size.min(OWN_REGION_DIAL_COUNT);
        }
        // With very many regions, a node dials into some of them only.
        let seed_count = OTHER_REGION_DIAL_COUNT.min(20.0 / self.regions.count_regions() as f64);
        let outside_count = self.regions.get_roster().nodes.len() as f64 - size;
        seed_count
            .min(size * OTHER_REGION_DIAL_SHARE_MAX)
            .min(OTHER_REGION_INBOUND_MAX * size / outside_count)
    }

    fn get_typical_mbit(&self) -> u32 {
        let mut rates: Vec<_> =
            self.regions.get_roster().nodes.iter().map(|node| node.uplink_mbit).collect();
        let median_index = rates.len() / 2;
        *rates.select_nth_unstable(median_index).1
    }

    fn is_own_neighbor(&self, identity: &PublicKey) -> bool {
        self.neighbors.contains(identity) || self.extra_neighbors.contains_key(identity)
    }

    /// Returns true if this node or its operator has chosen the peer of `link` as a neighbor.
    fn is_own_link(&self, link: &LinkView) -> bool {
        link.role == PeerRole::Configured || self.is_own_neighbor(&link.identity)
    }

    fn add_extra_neighbor(&mut self, now: Timestamp, identity: PublicKey, is_substitute: bool) {
        self.extra_neighbors.insert(identity, (now, is_substitute));
        if self.extra_neighbors.len() > EXTRA_NEIGHBORS_MAX {
            let oldest = self
                .extra_neighbors
                .iter()
                .filter(|(identity, _)| !self.required_neighbors.contains(identity))
                .min_by_key(|(_, (added_at, _))| *added_at)
                .map(|(identity, _)| *identity);
            self.extra_neighbors.retain(|identity, _| Some(*identity) != oldest);
        }
    }

    /// Returns the next candidate of `region` that `is_suitable`, if `extra_budget` permits a dial.
    fn take_candidate(
        &mut self,
        now: Timestamp,
        region: usize,
        is_suitable: impl Fn(&Self, &PublicKey) -> bool,
    ) -> Option<PublicKey> {
        let candidates = self.regions.list_candidates(region);
        let candidate_count = candidates.len();
        let is_new = |identity: &PublicKey| {
            !self.is_own_neighbor(identity) && !self.replaced_peers.contains_key(identity)
        };
        let (position, identity) = (candidates.enumerate().cycle())
            .skip(self.cursors[region])
            .take(candidate_count)
            .find(|(_, it)| is_new(it) && is_suitable(self, it))?;
        self.extra_budget.try_charge(now, 1).then(|| {
            self.cursors[region] = position + 1;
            identity
        })
    }

    fn add_next_candidate(&mut self, now: Timestamp, region: usize, is_substitute: bool) -> bool {
        let candidate = self.take_candidate(now, region, |_, _| true);
        candidate
            .inspect(|identity| self.add_extra_neighbor(now, *identity, is_substitute))
            .is_some()
    }

    /// Adds one node of each region to the search. They do not become neighbors, because a witness
    /// that no node has would then give every node more neighbors, and later blocks more offers.
    fn search_every_region(
        &mut self,
        now: Timestamp,
        is_suitable: impl Fn(&Self, &PublicKey) -> bool,
    ) -> bool {
        let is_suitable =
            |swarm: &Self, it: &PublicKey| !swarm.search.is_target(it) && is_suitable(swarm, it);
        let targets: Vec<_> = (0..self.regions.count_regions())
            .filter_map(|region| self.take_candidate(now, region, is_suitable))
            .collect();
        self.search.add_targets(now, &targets);
        !targets.is_empty()
    }
}

impl Strategy for Swarm {
    fn list_neighbors(&self) -> Vec<PublicKey> {
        self.neighbors.iter().copied().collect()
    }

    fn select_targets(&mut self, now: Timestamp, view: View) -> BTreeSet<PublicKey> {
        self.replaced_peers.retain(|identity, &mut (failed_at, is_only_unreachable)| {
            let has_returned = is_only_unreachable
                && now >= failed_at + SUBSTITUTE_LIFETIME_US
                && view.links.iter().any(|link| link.identity == *identity);
            !has_returned && now < failed_at + EXTRA_NEIGHBOR_LIFETIME_US
        });
        // A producer cannot be every node's neighbor.
        let has_recovered = std::mem::take(&mut self.has_recovered);
        for link in view.links.iter().filter(|link| has_recovered && !link.remote_use.is_origin) {
            if self.search.remove_supplier(link) && !self.is_own_neighbor(&link.identity) {
                self.add_extra_neighbor(now, link.identity, false);
            }
        }
        self.renew_extra_neighbors(now, view);
        self.replenish_neighbors(now);
        let own_identity = self.regions.get_own_identity();
        self.search.update_targets(now, view.links, |identity| {
            *identity != own_identity && !self.neighbors.contains(identity)
        });
        self.archives.remove_unused_targets(now, view.links);
        match view.is_origin {
            true => {
                let own_links = view.links.iter().filter(|link| self.is_own_link(link));
                let own_links: Vec<_> = own_links.copied().collect();
                self.sample.update_nodes(now, &self.regions, &own_links);
            }
            false => self.sample.remove_all_nodes(),
        }
        self.neighbors
            .iter()
            .chain(self.extra_neighbors.keys())
            .chain(self.search.iter_targets())
            .chain(self.archives.iter_targets())
            .chain(self.sample.list_nodes())
            .copied()
            .collect()
    }

    fn plan_links(&self, view: View) -> Vec<(LinkPolicy, bool)> {
        let own_region = self.regions.get_own_region();
        // Any node may dial this one, so only as many count as an honest roster would send.
        let mut inbound_counts = vec![0.0; self.regions.count_regions()];
        let sample_share = (2.0 / get_sample_len(&self.regions) as f64).clamp(1.0 / 30.0, 1.0);
        // Pushes take this part of each recipient's uplink, beside what its own region needs.
        let recipient_count = get_sample_len(&self.regions).min(RECIPIENT_COUNT_MAX);
        let push_count = (recipient_count as f64 * PUSH_UPLINK_SHARE
            / self.regions.count_regions() as f64)
            .max(PUSH_COUNT_MIN) as usize;
        let get_chunk_us = |mbit: Option<u32>| {
            mbit.map_or(0, |mbit| 8 * CHUNK_LEN as u64 / u64::from(mbit.max(1)))
        };
        let typical_chunk_us = get_chunk_us(Some(self.get_typical_mbit()));
        let own_chunk_us =
            get_chunk_us(self.regions.find_uplink_mbit(&self.regions.get_own_identity()));
        // A sentry needs its uplink for its private peers, each of which may need a whole copy.
        let private_count = view.links.iter().filter(|link| link.role == PeerRole::Private).count();
        let push_count = if private_count > 1 { 1 } else { push_count };
        let pushed_count = match private_count {
            1.. => 0,
            0 => self.regions.list_candidates(own_region).len() / NODES_PER_REGIONAL_PUSH,
        };
        // On a slow uplink, a later push would arrive after a request to another holder.
        let regional_push_count = (pushed_count / push_count).min(REGIONAL_PUSH_COUNT_MAX)
            * typical_chunk_us as usize
            / own_chunk_us.max(typical_chunk_us).max(1) as usize;
        let plan_link = |link: &LinkView| {
            if let Some(policy) = plan_client_link(link) {
                return (policy, true);
            }
            let region = self.regions.find_region(&link.identity).unwrap_or(own_region);
            let is_own = self.is_own_link(link);
            let is_neighbor = is_own || link.remote_use.is_neighbor;
            inbound_counts[region] += f64::from(u8::from(is_neighbor && !is_own));
            let is_expected = is_own
                || (is_neighbor
                    && inbound_counts[region] <= 2.0 * self.get_dial_count(region) + 2.0);
            let is_near = region == own_region && is_expected;
            let policy = LinkPolicy {
                is_neighbor,
                is_member: self.regions.find_region(&link.identity).is_some(),
                is_searched: self.search.is_target(&link.identity)
                    || self.archives.is_target(&link.identity),
                is_unsolicited: !is_own && !self.sample.contains_node(&link.identity),
                is_scatter_target: is_expected || self.sample.contains_node(&link.identity),
                is_extra_target: self.sample.is_extra_node(&link.identity),
                excess_chunk_us: get_chunk_us(self.regions.find_uplink_mbit(&link.identity))
                    .saturating_sub(typical_chunk_us),
                push_group: is_expected.then_some(PushGroup { index: region, push_count }),
                regional_push_count: if region == own_region { 0 } else { regional_push_count },
                is_fallback: !is_near,
                downlink_share: match is_neighbor || link.remote_use.is_origin {
                    true if is_near => sample_share.max(1.0 / 12.0),
                    true => sample_share,
                    false => 0.0,
                },
                ..LinkPolicy::default()
            };
            (policy, is_own)
        };
        view.links.iter().map(plan_link).collect()
    }

    fn handle_shortfall(&mut self, now: Timestamp, shortfall: Shortfall) -> bool {
        match shortfall {
            Shortfall::Peer(identity) | Shortfall::Unreachable(identity) => {
                let is_only_sampled = (self.sample.contains_node(&identity)
                    || self.search.is_target(&identity)
                    || self.archives.is_target(&identity))
                    && !self.is_own_neighbor(&identity);
                let Some(region) = self.regions.find_region(&identity).filter(|_| !is_only_sampled)
                else {
                    return false;
                };
                let is_only_unreachable = matches!(shortfall, Shortfall::Unreachable(_))
                    && self.replaced_peers.get(&identity).is_none_or(|it| it.1);
                if self.replaced_peers.insert(identity, (now, is_only_unreachable)).is_some() {
                    return false;
                }
                // Nodes that dial this one and fail must leave half of the budget for searches.
                if !self.is_own_neighbor(&identity) && self.extra_budget.get_used_percent(now) >= 50
                {
                    return false;
                }
                let is_required = self.required_neighbors.contains(&identity);
                (!is_required && self.extra_neighbors.remove(&identity).is_some())
                    | self.add_next_candidate(now, region, is_only_unreachable)
            }
            Shortfall::Witness { producer, height } => {
                let entries = self
                    .regions
                    .get_roster()
                    .nodes
                    .iter()
                    .filter(|node| node.producers.contains(&producer));
                let entries: Vec<_> = entries.map(|node| node.identity).collect();
                self.search_every_region(now, |_, identity| entries.contains(identity))
                    | self.handle_shortfall(now, Shortfall::Holder { height })
            }
            Shortfall::Holder { height } => {
                self.search.report_height(now, height);
                self.search_every_region(now, |swarm, it| swarm.has_share(it, height))
            }
            Shortfall::Archive => self.archives.add_targets(now),
            Shortfall::Recipients => {
                let Self { sample, regions, neighbors, extra_neighbors, .. } = self;
                sample.add_extra_nodes(now, regions, |it| {
                    neighbors.contains(it) || extra_neighbors.contains_key(it)
                })
            }
            Shortfall::Commitment => self.search_every_region(now, |_, _| true),
        }
    }

    fn handle_recovery(&mut self) {
        self.has_recovered = true;
    }

    fn take_recovery_state(&mut self) -> RecoveryState {
        RecoveryState {
            required_neighbors: std::mem::take(&mut self.required_neighbors),
            search: std::mem::take(&mut self.search),
        }
    }

    fn is_holder(&self, height: u64) -> bool {
        self.has_share(&self.regions.get_own_identity(), height)
    }

    fn get_scatter_mbit(&self) -> Option<(u32, u32)> {
        let nodes = self.regions.get_roster().nodes.iter();
        let others = nodes.filter(|node| node.identity != self.regions.get_own_identity());
        Some((self.get_typical_mbit(), others.map(|node| node.uplink_mbit).max().unwrap_or(0)))
    }
}
