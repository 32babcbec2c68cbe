//! What the threads of a node share.

use std::sync::Arc;

use witness_body_store::BodyQueue;
use witness_commitment::PublicKey;
use witness_transport::Connector;

use crate::api::PublishTracker;
use crate::config::NetworkConfig;
use crate::connector_host::RelayConnectorHost;
use crate::doctor::{NodeSettings, list_problems};
use crate::driver_handle::DriverHandle;
use crate::engine_handle::EngineHandle;
use crate::event_log::EventLog;
use crate::host_usage::HostSamples;
use crate::metrics::Metrics;
use crate::signer::Signers;
use crate::storage::{RecordQueue, RecordStore};
use crate::waiters::Waiters;

pub(crate) struct RelayState {
    pub(crate) engine: Arc<EngineHandle>,
    pub(crate) driver: DriverHandle,
    pub(crate) connector: Arc<Connector<RelayConnectorHost>>,
    pub(crate) records: RecordQueue,
    pub(crate) body_queue: BodyQueue,
    pub(crate) publishes: PublishTracker,
    pub(crate) identity_key: witness_commitment::SecretKey,
    pub(crate) signers: Signers,
    pub(crate) waiters: Waiters,
    pub(crate) events: EventLog,
    /// Changes after each ban and unban.
    pub(crate) ban_changes: tokio::sync::watch::Sender<()>,
    pub(crate) metrics: Metrics,
    pub(crate) network_config: NetworkConfig,
    pub(crate) host_samples: Arc<HostSamples>,
    /// The warnings that hold for the whole run.
    pub(crate) start_warnings: Vec<String>,
    /// Only the `records` thread uses it. It has the lock of `data_directory`, which must outlive every
    /// thread that can write there, so it is the last field.
    pub(crate) record_store: parking_lot::Mutex<RecordStore>,
}

impl RelayState {
    /// Runs `session`, unless `identity` is banned before or during it.
    pub(crate) async fn run_until_banned<T>(
        &self,
        identity: &PublicKey,
        session: impl Future<Output = T>,
    ) -> Option<T> {
        let mut changes = self.ban_changes.subscribe();
        let wait_for_ban = async {
            while !self.engine.query_node(|node| node.get_bans().contains(identity)) {
                changes.changed().await.expect("self owns the sender");
            }
        };
        tokio::select! {
            biased;
            () = wait_for_ban => None,
            result = session => Some(result),
        }
    }

    /// Returns the warnings about the configuration that depend on the latest roster.
    pub(crate) fn list_setting_warnings(&self) -> Vec<String> {
        let (identity, has_producer_key, rosters, advertised) = self.engine.query_node(|node| {
            let config = node.get_config();
            (
                config.identity,
                !config.producers.is_empty(),
                [node.get_roster(), node.get_active_roster()].map(|it| it.cloned()),
                node.get_advertised_address().cloned(),
            )
        });
        let (network, [latest_roster, active_roster]) =
            (&self.network_config, rosters.each_ref().map(Option::as_deref));
        let settings = NodeSettings {
            network,
            identity,
            has_producer_key,
            latest_roster,
            active_roster,
            advertised: advertised.as_ref(),
        };
        list_problems(settings.check_settings())
    }
}
