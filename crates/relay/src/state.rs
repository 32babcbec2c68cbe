//! What the threads of a node share.

use std::sync::Arc;

use witness_body_store::BodyQueue;
use witness_transport::Connector;

use crate::config::NetworkConfig;
use crate::connector_host::RelayConnectorHost;
use crate::driver_handle::DriverHandle;
use crate::engine_handle::EngineHandle;
use crate::event_log::EventLog;
use crate::host_usage::HostSamples;
use crate::metrics::Metrics;
use crate::signer::Signers;
use crate::storage::RecordQueue;
use crate::waiters::Waiters;

pub(crate) struct Relay {
    pub(crate) engine: Arc<EngineHandle>,
    pub(crate) driver: DriverHandle,
    pub(crate) connector: Arc<Connector<RelayConnectorHost>>,
    pub(crate) records: RecordQueue,
    pub(crate) body_queue: BodyQueue,
    pub(crate) identity_key: witness_commitment::SecretKey,
    pub(crate) signers: Signers,
    pub(crate) waiters: Waiters,
    pub(crate) events: EventLog,
    pub(crate) metrics: Metrics,
    pub(crate) network_config: NetworkConfig,
    pub(crate) host_samples: Arc<HostSamples>,
    /// The warnings that hold for the whole run.
    pub(crate) start_warnings: Vec<String>,
}
