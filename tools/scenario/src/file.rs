//! The scenario file, key by key.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::ScenarioError;
use crate::inheritance::load_table;

/// A scenario as written. [`crate::Plan::resolve`] validates the values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    /// The time from a publish call until every due node has the witness. Omitted: 1500.
    pub deadline_ms: Option<u32>,
    #[serde(default)]
    pub chain: ChainSection,
    #[serde(default)]
    pub topology: TopologySection,
    #[serde(default)]
    pub transport: TransportSection,
    #[serde(default)]
    pub relay: RelaySection,
    pub groups: Vec<GroupSection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub follower_groups: Vec<FollowerGroupSection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<HostSection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<LinkSection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<FaultSection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub adversaries: Vec<AdversarySection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub producer_faults: Vec<ProducerFaultSection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub readers: Vec<ReaderSection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reorgs: Vec<ReorgSection>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rosters: Vec<RosterSection>,
    #[serde(default, skip_serializing_if = "crate::HistorySection::is_empty")]
    pub history: crate::HistorySection,
}

impl Scenario {
    /// Parses TOML text, with or without a byte order mark.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        toml::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| ScenarioError::Syntax(error.to_string()))
    }

    /// Reads a file, which may name another file in `extends`.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        (load_table(path)?.try_into())
            .map_err(|error| ScenarioError::Syntax(format!("{}: {error}", path.display())))
    }

    /// Returns text that [`Scenario::parse`] turns into an equal scenario.
    pub fn to_toml(&self) -> Result<String, ScenarioError> {
        toml::to_string(self).map_err(|error| ScenarioError::Syntax(error.to_string()))
    }

    pub fn get_node_count(&self) -> usize {
        self.groups.iter().map(|group| group.node_count).fold(0, usize::saturating_add)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChainSection {
    pub block_count: usize,
    pub block_interval_ms: i64,
    /// Blocks per producer turn.
    pub rotation_block_count: usize,
    /// Turn `i` draws its producer from entry `i`, cycled.
    pub producer_regions: Option<Vec<String>>,
    /// Turn `i` is produced by the node at entry `i`, cycled.
    pub producer_indexes: Option<Vec<usize>>,
    /// Draws producers only from private nodes (`true`) or only from public ones (`false`).
    pub private_producers: Option<bool>,
    pub witness_kib: WitnessSizes,
    /// Per node and block, from the publish call. Negative: the header comes first.
    pub header_delay_ms: Bounds<i64>,
    pub execution_ms: i64,
    /// How long before its first block a turn's schedule reaches the nodes.
    pub schedule_lead_ms: i64,
    /// A validator finalizes a height once it has finished `finality_lag_block_count` later heights.
    pub finality_lag_block_count: u64,
    /// Validators give a restarted relay the roots that they have read, which can hide faults of catch-up.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub resends_roots: bool,
}

impl Default for ChainSection {
    fn default() -> Self {
        Self {
            block_count: 10,
            block_interval_ms: 2000,
            rotation_block_count: 20,
            producer_regions: None,
            producer_indexes: None,
            private_producers: None,
            witness_kib: WitnessSizes::Cycled(vec![20 * 1024]),
            header_delay_ms: Bounds { min: 0, max: 0 },
            execution_ms: 500,
            schedule_lead_ms: 10_000,
            finality_lag_block_count: 32,
            resends_roots: false,
        }
    }
}

/// An inclusive range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds<T> {
    pub min: T,
    pub max: T,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a list of sizes in KiB, or { min = KIB, max = KIB }")]
pub enum WitnessSizes {
    Cycled(Vec<u64>),
    /// Uniform in bytes.
    Uniform(Bounds<u64>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TopologySection {
    pub kind: TopologyKind,
    /// Peers per public node of a `random` topology.
    pub degree: Option<usize>,
    /// The share of nodes that is private: each reaches two public nodes of its region.
    pub sentry_fraction: f64,
    /// A public node with private peers has no validator: it gets only schedules and rosters.
    pub headerless_sentries: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TopologyKind {
    #[default]
    Managed,
    Random,
    Line,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportSection {
    pub congestion_control: CongestionControl,
    /// The kernel's `net.ipv4.tcp_slow_start_after_idle`. Omitted: the backend's default.
    pub slow_start_after_idle: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CongestionControl {
    /// The relay's own choice.
    #[default]
    Auto,
    Cubic,
    Bbr,
}

/// Settings of every relay. Omitted: the backend's default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelaySection {
    pub memory_cache_mib: Option<u64>,
    pub disk_cache_mib: Option<u64>,
    pub max_witness_mib: Option<u64>,
    /// With at least one, a node that the roster omits is an observer.
    pub observer_slots: Option<usize>,
    /// The share of nodes that lacks every optional wire extension.
    pub base_protocol_fraction: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupSection {
    pub region: String,
    pub node_count: usize,
    /// On the wire, framing included. Omitted: no cap.
    pub uplink_mbit: Option<f64>,
    pub downlink_mbit: Option<f64>,
    /// The value in the roster, where it differs from `uplink_mbit`.
    pub claimed_uplink_mbit: Option<f64>,
    /// Divides every CPU cost. Omitted: 1, the reference host.
    pub cpu_speed: Option<f64>,
    /// Omitted: 2.
    pub core_count: Option<u64>,
    /// Whether the host's packets pass through a tunnel process that uses its cores.
    pub tunnel: Option<bool>,
    /// The name of the follower group that has these nodes. Omitted: they are validators.
    pub follower_group: Option<String>,
}

/// A network with a roster of its own. Its nodes are those of the `groups` that name it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerGroupSection {
    pub name: String,
    /// Its first nodes are the gateways. Omitted: 2.
    pub gateway_count: Option<usize>,
    /// The name of an earlier follower group that feeds it. Omitted: the validators do.
    pub upstream: Option<String>,
    /// The upstream peers of each gateway, drawn from the nearest region. Omitted: 4.
    pub upstream_peer_count: Option<usize>,
}

/// Overrides the simulated hardware of `nodes`, of the `producers`, or else of every node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostSection {
    pub nodes: Option<NodeSelection>,
    pub producers: bool,
    pub cpu_speed: Option<f64>,
    pub core_count: Option<u64>,
    pub tunnel: Option<bool>,
    /// Drawn uniformly for each host; see [`crate::Hardware::steal_share`].
    pub steal_percent: Option<Bounds<f64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkSection {
    pub between: [String; 2],
    #[serde(default)]
    pub rtt_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss_percent: f64,
}

/// Either `indexes` alone, or `fraction` with an optional `region`, `follower_group` and `select`. The
/// fraction applies to the validators and to each follower group separately.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSelection {
    pub fraction: Option<f64>,
    pub region: Option<String>,
    pub follower_group: Option<String>,
    pub select: Option<SelectionOrder>,
    pub indexes: Option<Vec<usize>>,
}

/// An order of preference that depends on the running network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SelectionOrder {
    Busiest,
    ProducerNeighbors,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSection {
    pub kind: FaultKind,
    #[serde(default)]
    pub at_ms: i64,
    /// Omitted: until the end.
    pub duration_ms: Option<i64>,
    pub nodes: NodeSelection,
    pub rollback_ms: Option<i64>,
    pub mbit: Option<f64>,
    pub delay_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Crash,
    CrashWipe,
    CrashCorrupt,
    CrashRollback,
    Pause,
    PauseClock,
    Partition,
    PartitionOutbound,
    DiskFull,
    Throttle,
    PoliceUplink,
    DelayPaths,
    DelayHeaders,
    DelaySchedule,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdversarySection {
    pub kind: AdversaryKind,
    pub nodes: NodeSelection,
    /// The nodes are honest until this time.
    #[serde(default)]
    pub at_ms: i64,
    pub mbit: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdversaryKind {
    CorruptChunks,
    Withhold,
    DropChunks,
    Trickle,
    ForgeAnnouncements,
    ReplayAnnouncements,
    FloodInvalid,
    FloodRequests,
    FillSlots,
    FalsifyForecasts,
    FakeSpread,
    InvertOffers,
    TrickleOffers,
    FalsifyRoundTrips,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProducerFaultSection {
    pub kind: ProducerFaultKind,
    pub block_index: usize,
    pub served_fraction: Option<f64>,
    pub count: Option<u32>,
    pub after_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProducerFaultKind {
    InvalidWitness,
    BogusCommitment,
    Equivocate,
    WithholdWitness,
    FloodCommitments,
    Failover,
    CrashAfterPublish,
    FutureHeight,
    SkipPublish,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReaderSection {
    pub nodes: NodeSelection,
    /// Per node.
    pub requests_per_s: f64,
    #[serde(default = "get_default_zipf_exponent")]
    pub zipf_exponent: f64,
    #[serde(default = "get_default_recent_block_count")]
    pub recent_block_count: usize,
}

/// The chain abandons its last `depth` heights, and builds them again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReorgSection {
    /// The first block of the new branch.
    pub block_index: usize,
    pub depth: u64,
    /// How many consecutive blocks begin a new branch. Omitted: 1.
    pub count: Option<usize>,
    /// The abandoned heights may be final. The chain halts, and its new branch has the next epoch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rollback: bool,
}

/// One roster version. The first is the nodes' `roster_file`, and the others arrive by the API.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RosterSection {
    pub at_ms: i64,
    pub effective_height: u64,
    /// The public nodes that it does not list. They never produce.
    pub omitted_indexes: Vec<usize>,
}

fn get_default_zipf_exponent() -> f64 {
    1.2
}

fn get_default_recent_block_count() -> usize {
    16
}
