//! Connects the transport's dials and handshakes to the protocol core and the driver.

use std::collections::BTreeMap;
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_protocol::wire::PROTOCOL_VERSION;
use witness_protocol::{Event, Roster, Timestamp};
use witness_transport::{Connection, ConnectorHost, Endpoint, Session};

use crate::config::{Config, ConfigFiles};
use crate::driver_handle::{Command, DriverHandle};
use crate::engine_handle::EngineHandle;

pub(crate) struct RelayConnectorHost {
    pub(crate) engine: Arc<EngineHandle>,
    pub(crate) driver: DriverHandle,
    pub(crate) query_sessions: tokio::sync::mpsc::Sender<Session>,
}

impl ConnectorHost for RelayConnectorHost {
    fn get_time(&self) -> Timestamp {
        self.engine.clock.get_time()
    }

    fn list_known_peers(&self) -> BTreeMap<PublicKey, Option<String>> {
        self.engine.query_node(|node| node.list_admitted_peers())
    }

    async fn add_connection(
        &self,
        connection: Box<Connection>,
        identity: PublicKey,
        is_outbound: bool,
    ) {
        self.driver
            .send_command(Command::AddConnection { connection, identity, is_outbound })
            .await;
    }

    fn report_failed_dial(&self, identity: PublicKey) {
        self.engine.submit_event(Event::DialFailed { identity });
    }

    fn format_peer(&self, identity: PublicKey) -> String {
        self.engine.get_label(identity).to_string()
    }

    fn add_query_session(&self, session: Session) {
        // A full queue closes the session.
        let _ = self.query_sessions.try_send(session);
    }
}

/// A node without `network.roster_file` is in a fixed mesh, unless it listens and `stored_roster` lists it.
pub(crate) fn create_endpoint(
    config: &Config,
    files: &ConfigFiles,
    stored_roster: Option<&Roster>,
) -> std::io::Result<Endpoint> {
    let (network, key) = (&config.network, &files.identity_key);
    let congestion_control = network.congestion_control.clone();
    let mut endpoint = Endpoint::new(key, PROTOCOL_VERSION, &config.chain_id, congestion_control)?;
    let is_member = network.listen_address.is_some()
        && stored_roster.is_some_and(|roster| roster.find_node(&key.get_public_key()).is_some());
    if files.roster.is_none() && !is_member {
        endpoint.check_large_buffers();
    }
    Ok(endpoint)
}
