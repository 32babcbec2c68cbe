//! Prometheus metrics. Every label has a fixed set of values: none comes from a peer or a client.

use std::time::Duration;

use prometheus::core::Collector;
use prometheus::{
    Gauge, Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGaugeVec, Opts, Registry,
    TextEncoder,
};
use witness_protocol::{Counters, Evidence, NodeStatus};

use crate::logging::get_dropped_line_count;

/// The `Content-Type` of [`Metrics::encode`]'s output.
pub const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// In seconds. The alert on late witnesses needs a boundary at the deadline, 1.5.
const TRANSFER_BUCKETS: [f64; 12] = [0.05, 0.1, 0.2, 0.4, 0.6, 0.8, 1.0, 1.25, 1.5, 2.0, 4.0, 10.0];
const FSYNC_BUCKETS: [f64; 9] = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.5, 2.0];

/// Exported from the start at 0, because `increase()` misses the first event of a new series.
const EVIDENCE_KINDS: [&str; 6] = [
    "equivocation",
    "invalid_chunk",
    "invalid_signature",
    "invalid_witness",
    "malformed_frame",
    "unrequested_bytes",
];

/// What the daemon counts as it happens. Clones share their values.
#[derive(Clone)]
pub struct Metrics {
    registry: Registry,
    download_duration: Histogram,
    read_duration: Histogram,
    publish_duration: Histogram,
    fsync_duration: Histogram,
    witness_timeouts: IntCounter,
    pauses: IntCounter,
    storage_errors: IntCounter,
    evidence: IntCounterVec,
    evidence_last_ids: IntGaugeVec,
    api_responses: IntCounterVec,
}

/// What is read from the node at each scrape.
pub struct Snapshot {
    pub status: NodeStatus,
    pub is_ready: bool,
    pub counters: Counters,
    pub disk_cache_bytes: u64,
    /// The space left on the file system of the data directory.
    pub disk_available_bytes: Option<u64>,
    /// The length of the status's `warnings`.
    pub warning_count: usize,
    /// The identities that the operator has banned.
    pub ban_count: usize,
}

impl Default for Metrics {
    fn default() -> Self {
        let registry = create_registry();
        let histogram = |name, help, buckets: &[f64]| {
            let options = HistogramOpts::new(name, help).buckets(buckets.to_vec());
            register(&registry, Histogram::with_opts(options))
        };
        let counter = |name, help| register(&registry, IntCounter::new(name, help));
        let labeled_counter = |name, help, labels: &[&str]| {
            register(&registry, IntCounterVec::new(Opts::new(name, help), labels))
        };
        let build_info =
            Opts::new("build_info", "Always 1; the labels are the version and the commit.")
                .const_label("version", crate::VERSION)
                .const_label("commit", crate::COMMIT);
        register(&registry, Gauge::with_opts(build_info)).set(1.0);
        let evidence = labeled_counter("evidence_total", "Evidence items recorded.", &["kind"]);
        let options = Opts::new(
            "evidence_last_id",
            "Id of the latest evidence item, also after a restart, or 0.",
        );
        let evidence_last_ids = register(&registry, IntGaugeVec::new(options, &["kind"]));
        for kind in EVIDENCE_KINDS {
            evidence_last_ids.with_label_values(&[kind]);
            evidence.with_label_values(&[kind]);
        }
        Self {
            download_duration: histogram(
                "witness_download_seconds",
                "Time from a witness's announcement to its last verified chunk.",
                &TRANSFER_BUCKETS,
            ),
            read_duration: histogram(
                "witness_read_seconds",
                "Time from a block's header or first request, whichever is later, to the last byte of its first read.",
                &TRANSFER_BUCKETS,
            ),
            publish_duration: histogram(
                "witness_publish_seconds",
                "Duration of successful publish calls.",
                &TRANSFER_BUCKETS,
            ),
            fsync_duration: histogram(
                "fsync_seconds",
                "Duration of durable writes to the commitment store.",
                &FSYNC_BUCKETS,
            ),
            witness_timeouts: counter(
                "witness_timeouts_total",
                "Reads that reached their timeout_ms, before or during the response.",
            ),
            pauses: counter("pauses_total", "Times that the relay did not run for 250 ms or more."),
            storage_errors: counter(
                "storage_errors_total",
                "Failed or stalled writes to the disk, and publishes that were refused for lack of space.",
            ),
            api_responses: labeled_counter(
                "api_responses_total",
                "API responses, by route pattern and HTTP status.",
                &["route", "status"],
            ),
            evidence,
            evidence_last_ids,
            registry,
        }
    }
}

impl Metrics {
    /// Records the first completion of a witness that came from peers, timed from its announcement.
    pub fn record_download(&self, duration: Duration) {
        self.download_duration.observe(duration.as_secs_f64());
    }

    /// Records how long the validator waited for a witness whose header it had posted.
    pub fn record_read(&self, duration: Duration) {
        self.read_duration.observe(duration.as_secs_f64());
    }

    pub fn record_pause(&self) {
        self.pauses.inc();
    }

    pub fn record_publish(&self, duration: Duration) {
        self.publish_duration.observe(duration.as_secs_f64());
    }

    pub fn record_fsync(&self, duration: Duration) {
        self.fsync_duration.observe(duration.as_secs_f64());
    }

    /// Records a read that waited and ended without the whole witness.
    pub fn record_witness_timeout(&self) {
        self.witness_timeouts.inc();
    }

    pub fn record_storage_error(&self) {
        self.storage_errors.inc();
    }

    pub fn record_evidence(&self, evidence: &Evidence) {
        self.evidence.with_label_values(&[evidence.offense.get_kind()]).inc();
    }

    /// Items must come in the order of their ids.
    pub fn record_evidence_id(&self, evidence: &Evidence) {
        let gauge = self.evidence_last_ids.with_label_values(&[evidence.offense.get_kind()]);
        gauge.set(evidence.id as i64);
    }

    /// Returns the highest id that [`Self::record_evidence_id`] has got, or 0.
    pub fn get_last_evidence_id(&self) -> u64 {
        let get_id = |kind| self.evidence_last_ids.with_label_values(&[kind]).get() as u64;
        EVIDENCE_KINDS.into_iter().map(get_id).fold(0, u64::max)
    }

    /// `route` must be the router's pattern (`/v1/timeline/{height}`), never a request's path.
    pub fn record_api_response(&self, route: &str, status: u16) {
        self.api_responses.with_label_values(&[route, &status.to_string()]).inc();
    }

    /// Returns every metric in the Prometheus text format.
    pub fn encode(&self, snapshot: &Snapshot) -> String {
        let scraped = create_registry();
        for (name, help, value) in snapshot.list_gauges() {
            // An unknown value is an absent series, not 0.
            if let Some(value) = value {
                register(&scraped, Gauge::new(name, help)).set(value as f64);
            }
        }
        for (name, help, value) in snapshot.list_counters() {
            register(&scraped, IntCounter::new(name, help)).inc_by(value);
        }
        let families = [self.registry.gather(), scraped.gather()].concat();
        TextEncoder.encode_to_string(&families).expect("gathered families have names and values")
    }
}

#[rustfmt::skip]
impl Snapshot {
    fn list_gauges(&self) -> Vec<(&'static str, &'static str, Option<u64>)> {
        let status = &self.status;
        vec![
            ("ready", "1 while /readyz succeeds.", Some(self.is_ready.into())),
            ("warnings", "Warnings in the status.", Some(self.warning_count as u64)),
            ("connected_peers", "Connected peers other than observers.", Some(status.connected_peer_count as u64)),
            ("banned_peers", "Identities that the operator has banned.", Some(self.ban_count as u64)),
            ("commitments", "Commitments on record.", Some(status.commitment_count as u64)),
            ("header_height", "Height of the latest new header.", status.header_height),
            ("tip_height", "Height of the chain, from headers or, after 10 s without one, from the latest live witness.", status.tip_height),
            ("finalized_height", "Finalized height.", status.finalized_height),
            ("schedule_last_height", "Last height that the schedule covers without a gap above the tip.", status.schedule_last_height),
            ("roster_version", "Highest roster version.", status.roster_version),
            ("memory_cache_bytes", "Witness bytes in memory.", Some(status.memory_cache_bytes)),
            ("disk_cache_bytes", "Witness bytes on disk.", Some(self.disk_cache_bytes)),
            ("disk_available_bytes", "Space left on the data directory's file system.", self.disk_available_bytes),
            ("uplink_bytes_per_second", "Rate to which uploads are paced.", Some(status.uplink_estimate_mbit * 125_000)),
        ]
    }

    fn list_counters(&self) -> Vec<(&'static str, &'static str, u64)> {
        let counters = &self.counters;
        vec![
            ("log_lines_dropped_total", "Log lines that standard error did not accept.", get_dropped_line_count()),
            ("chunk_received_bytes_total", "Witness bytes received from peers.", counters.chunk_bytes_received),
            ("chunk_sent_bytes_total", "Witness bytes sent to peers.", counters.chunk_bytes_sent),
            ("duplicate_received_bytes_total", "Received witness bytes that were already held.", counters.duplicate_bytes_received),
            ("padding_received_bytes_total", "Padding received to keep long connections warm.", counters.padding_bytes_received),
            ("padding_sent_bytes_total", "Padding sent to keep long connections warm.", counters.padding_bytes_sent),
            ("observer_sent_bytes_total", "Chunks sent to observers, including gateways.", counters.observer_bytes_sent),
            ("useless_received_bytes_total", "Received bytes that were unusable but possibly honest.", counters.useless_bytes_received),
            ("invalid_received_bytes_total", "Received bytes that no honest peer sends.", counters.invalid_bytes_received),
            ("control_messages_sent_total", "Messages sent other than chunks and padding.", counters.control_messages_sent),
            ("chunks_requested_total", "Chunks requested from peers.", counters.chunks_requested),
            ("requests_expired_total", "Chunk requests that a peer did not answer in time.", counters.requests_expired),
            ("peer_penalties_total", "Offenses charged to peers.", counters.penalties),
            ("peer_bans_total", "Peers disconnected as a penalty.", counters.bans),
            ("publishes_unreached_total", "Published witnesses that reached no peer.", counters.publishes_unreached),
            ("witnesses_completed_total", "Witnesses held in full.", counters.bodies_completed),
            ("starvations_total", "Times that the relay began to leave uploads to its neighbors for lack of CPU time.", counters.starvations),
            ("witnesses_evicted_total", "Witnesses evicted from memory.", counters.bodies_evicted),
        ]
    }
}

fn create_registry() -> Registry {
    Registry::new_custom(Some("witness_relay".to_owned()), None).expect("the prefix is not empty")
}

fn register<C: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<C>,
) -> C {
    let metric = metric.expect("metric names are valid constants");
    registry.register(Box::new(metric.clone())).expect("metric names are distinct");
    metric
}
