//! Two connectors, and endpoints that misconfigure or flood them, over loopback.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use witness_commitment::{PublicKey, RawChunk, SecretKey};
use witness_primitives::Timestamp;
use witness_transport::{Connection, Connector, ConnectorHost, Endpoint, HandshakeError};
use witness_wire::{Message, decode_message};

const TIMEOUT: Duration = Duration::from_secs(30);

enum Report {
    Connected { connection: Box<Connection>, identity: PublicKey, is_outbound: bool },
    DialFailed(PublicKey),
}

/// A host that knows the nodes 1 and 2. Its clock stands still, so no allowance refills.
struct Host(mpsc::Sender<Report>);

impl ConnectorHost for Host {
    fn get_time(&self) -> Timestamp {
        0
    }

    fn list_known_peers(&self) -> BTreeMap<PublicKey, Option<String>> {
        [1, 2].map(|index| (get_identity(index), None)).into()
    }

    async fn add_connection(
        &self,
        connection: Box<Connection>,
        identity: PublicKey,
        is_outbound: bool,
    ) {
        self.0.try_send(Report::Connected { connection, identity, is_outbound }).unwrap();
    }

    fn report_failed_dial(&self, identity: PublicKey) {
        self.0.try_send(Report::DialFailed(identity)).unwrap();
    }
}

fn get_identity(index: u8) -> PublicKey {
    SecretKey::from_bytes([index; 32]).get_public_key()
}

fn create_endpoint(index: u8, protocol_version: u16, chain_id: &str) -> Endpoint {
    let key = SecretKey::from_bytes([index; 32]);
    Endpoint::new(&key, protocol_version, &chain_id.parse().unwrap(), None).unwrap()
}

struct Node {
    connector: Arc<Connector<Host>>,
    address: String,
    reports: mpsc::Receiver<Report>,
}

impl Node {
    fn start(index: u8) -> Self {
        let (sender, reports) = mpsc::channel(256);
        let endpoint = create_endpoint(index, 1, "test");
        let connector = Arc::new(Connector::new(endpoint, Host(sender), Handle::current()));
        let listener = connector.bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        connector.start_tasks(Some(listener));
        Self { connector, address, reports }
    }

    async fn receive_report(&mut self) -> Report {
        timeout(TIMEOUT, self.reports.recv()).await.unwrap().unwrap()
    }

    async fn receive_connection(&mut self, expected: (PublicKey, bool)) -> Box<Connection> {
        let Report::Connected { connection, identity, is_outbound } = self.receive_report().await
        else {
            panic!("the dial failed");
        };
        assert_eq!((identity, is_outbound), expected);
        connection
    }
}

/// Returns the messages up to the end of the stream.
async fn read_messages(connection: &mut Connection) -> Vec<Message<RawChunk>> {
    let mut messages = Vec::new();
    let mut poll = mio::Poll::new().unwrap();
    connection.register_socket(&poll, mio::Token(0)).unwrap();
    loop {
        let mut events = mio::Events::with_capacity(1);
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| connection.record_readiness(event));
        if let Some((finished, output)) = connection.start_read(1 << 16).map(|job| job.run()) {
            connection.finish_read(finished);
            messages
                .extend(output.frames.into_iter().map(|it| decode_message(it.unwrap()).unwrap()));
            if output.error.is_some() {
                return messages;
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn dial_gives_both_hosts_an_authenticated_connection() {
    let (mut dialer, mut acceptor) = (Node::start(1), Node::start(2));
    dialer.connector.start_dial(get_identity(2), acceptor.address.clone(), false);
    let mut outbound = dialer.receive_connection((get_identity(2), true)).await;
    let mut inbound = acceptor.receive_connection((get_identity(1), false)).await;

    let messages = [1, 2000].map(|len| Message::Padding { len });
    messages.iter().for_each(|message| outbound.queue_message(message));
    let finished = outbound.start_write().unwrap().run();
    outbound.finish_write(finished).unwrap();
    assert!(outbound.start_write().is_none() && !outbound.is_congested());
    drop(outbound);
    assert_eq!(timeout(TIMEOUT, read_messages(&mut inbound)).await.unwrap(), messages);
}

#[tokio::test]
async fn dial_of_another_identity_fails_and_names_both() {
    let (mut dialer, acceptor) = (Node::start(1), Node::start(2));
    let expected = get_identity(3);
    assert_eq!(
        dialer.connector.get_dial_results().describe_failure(std::time::Instant::now(), &expected),
        None
    );
    dialer.connector.start_dial(expected, acceptor.address.clone(), false);
    assert!(matches!(dialer.receive_report().await, Report::DialFailed(it) if it == expected));
    let description = dialer
        .connector
        .get_dial_results()
        .describe_failure(std::time::Instant::now(), &expected)
        .unwrap();
    for part in [acceptor.address, expected.to_string(), get_identity(2).to_string()] {
        assert!(description.contains(&part), "{description}");
    }
}

#[tokio::test]
async fn refuses_another_version_or_chain_and_its_own_identity() {
    let mut node = Node::start(1);
    let dial = async |endpoint: Endpoint| endpoint.dial(&node.address, get_identity(1)).await;
    for endpoint in [create_endpoint(2, 2, "test"), create_endpoint(2, 1, "other")] {
        let error = dial(endpoint).await.unwrap_err();
        let HandshakeError::Mismatch { remote, .. } = error else { panic!("{error}") };
        assert_eq!(remote, "witness-relay/1/test");
    }
    let error = dial(create_endpoint(1, 1, "test")).await.unwrap_err();
    assert!(matches!(error, HandshakeError::OwnIdentity), "{error}");

    // The host's first report is of this connection, so it got none of the others.
    let _session = dial(create_endpoint(3, 1, "test")).await.unwrap();
    node.receive_connection((get_identity(3), false)).await;
}

#[tokio::test]
async fn known_peer_connects_after_an_unknown_one_has_exhausted_their_shared_address() {
    let node = Node::start(1);
    let (unknown, mut session_count) = (create_endpoint(3, 1, "test"), 0);
    while unknown.dial(&node.address, get_identity(1)).await.is_ok() {
        session_count += 1;
        assert!(session_count < 100, "the handshakes of one source are not limited");
    }
    assert!(session_count > 0);
    create_endpoint(2, 1, "test").dial(&node.address, get_identity(1)).await.unwrap();
}
