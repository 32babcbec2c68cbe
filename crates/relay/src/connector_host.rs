//! Connects the transport's dials and handshakes to the protocol core and the driver.

use std::collections::BTreeMap;
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_protocol::{Event, Timestamp};
use witness_transport::{Connection, ConnectorHost};

use crate::driver::{Command, DriverHandle};
use crate::engine_handle::EngineHandle;

pub(crate) struct RelayConnectorHost {
    pub(crate) engine: Arc<EngineHandle>,
    pub(crate) driver: DriverHandle,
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
}
