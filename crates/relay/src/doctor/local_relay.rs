//! The relay that may be running with the checked configuration.

use std::collections::BTreeSet;
use std::time::Duration;

use witness_client::Client;
use witness_commitment::PublicKey;

use crate::config::Config;
use crate::query::probe::ActivityDetector;
use crate::tokens::read_token_file;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Each error is the message of a check that cannot run.
pub(super) struct LocalRelay {
    /// `None` while no relay has `data_directory` open.
    client: Option<Result<Client, String>>,
    activity: ActivityDetector,
}

impl LocalRelay {
    pub(super) fn new(config: &Config) -> Self {
        let create_client = || -> anyhow::Result<Client> {
            let token = read_token_file(&config.api.token_file)?;
            Ok(Client::new(config.api.listen_address.as_str(), &token)?)
        };
        let client = config.is_storage_in_use().then(|| create_client().map_err(describe_error));
        Self { client, activity: ActivityDetector::default() }
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.client.is_none()
    }

    pub(super) async fn list_connected_peers(&self) -> Result<BTreeSet<PublicKey>, String> {
        let peers = self.call_api(Client::list_peers).await?.into_iter().flatten();
        Ok(peers.filter(|peer| peer.connected).map(|peer| peer.identity).collect())
    }

    /// Returns `None` if the relay is stopped.
    pub(super) async fn list_warnings(&self) -> Result<Option<Vec<String>>, String> {
        Ok(self.call_api(Client::get_status).await?.map(|status| status.warnings))
    }

    /// Returns true if the relay is stopped, or has moved no chunk during the latest calls.
    pub(super) async fn check_idle(&mut self) -> Result<bool, String> {
        let status = self.call_api(Client::get_status).await?;
        Ok(status.is_none_or(|it| self.activity.check_idle(&it.counters, it.tip_height)))
    }

    async fn call_api<T>(
        &self,
        call: impl AsyncFnOnce(&Client) -> witness_client::Result<T>,
    ) -> Result<Option<T>, String> {
        let Some(client) = &self.client else { return Ok(None) };
        let response = call(client.as_ref().map_err(Clone::clone)?);
        let response = async { Ok(tokio::time::timeout(CALL_TIMEOUT, response).await??) };
        response.await.map(Some).map_err(describe_error)
    }
}

fn describe_error(error: anyhow::Error) -> String {
    format!(
        "a relay runs with this data_directory, but its API does not answer ({error:#}): pass its \
         --api-address and --token-file, or try again when it has started"
    )
}
