//! Requests to the driver from other threads.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::mpsc;
use witness_commitment::PublicKey;
use witness_protocol::wire::ProbedConnection;
use witness_transport::Connection;

use crate::engine_handle::EngineHandle;
use crate::storage::SyncRequest;

/// Senders wait when the queue is full.
const COMMANDS_MAX: usize = 256;

pub(crate) enum Command {
    AddConnection {
        connection: Box<Connection>,
        identity: PublicKey,
        is_outbound: bool,
    },
    /// Answered with the remote address of each peer's connection.
    ListAddresses(tokio::sync::oneshot::Sender<BTreeMap<PublicKey, std::net::SocketAddr>>),
    /// Answered with the state of the identity's connection, if it has one.
    DescribeConnection(PublicKey, tokio::sync::oneshot::Sender<Option<ProbedConnection>>),
    /// Answered when every record that the core has emitted so far is on disk.
    SyncRecords(SyncRequest),
    Stop,
}

#[derive(Clone)]
pub(crate) struct DriverHandle {
    commands: mpsc::Sender<Command>,
    engine: Arc<EngineHandle>,
}

impl DriverHandle {
    pub(crate) fn new(engine: Arc<EngineHandle>) -> (Self, mpsc::Receiver<Command>) {
        let (commands, receiver) = mpsc::channel(COMMANDS_MAX);
        (Self { commands, engine }, receiver)
    }

    /// The command is dropped if the driver has stopped.
    pub(crate) async fn send_command(&self, command: Command) {
        if self.commands.send(command).await.is_ok() {
            self.engine.wake_driver();
        }
    }
}
