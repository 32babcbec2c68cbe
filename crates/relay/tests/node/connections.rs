//! Handshakes, admission and unusual connections.

use std::net::Ipv6Addr;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use witness_commitment::{PublicKey, SecretKey};
use witness_protocol::wire::PROTOCOL_VERSION;
use witness_relay::transport::{Endpoint, HandshakeError};

use crate::support::peer::{TestPeer, build_request};
use crate::support::*;

async fn assert_relays(network: &Network, height: u64, receiver_index: usize) {
    let block = Block::generate(height, 200_000);
    network[0].publish_witness(&block).await.unwrap();
    network[receiver_index].assert_delivers(&block).await;
}

#[tokio::test]
async fn nodes_that_dial_each_other_keep_one_connection() {
    let mut network = Network::create_line(2);
    network.nodes.iter_mut().for_each(|node| node.config.log.filter = "debug".to_owned());
    network.start_all().await;
    for height in 1..=10 {
        assert_relays(&network, height, 1).await;
    }
    for node in &network.nodes {
        assert_eq!(node.client.get_status().await.unwrap().connected_peer_count, 1);
        assert!(node.read_log().matches("is_outbound").count() <= 2);
    }
    network.assert_no_blame().await;
}

#[tokio::test]
async fn reports_a_dial_of_itself_and_a_peer_with_another_identity() {
    let mut network = Network::create(2);
    for (index, identity) in [(0, PublicKey([1; 32])), (1, PublicKey([2; 32]))] {
        let mut peer = network[index].get_peer_address();
        peer.identity = identity;
        network[0].config.network.peers.push(peer);
    }
    network[1].start().await;
    network[0].start().await;
    network[0].wait_for_log("the node dialed itself").await;
    network[0].wait_for_log(&format!("has identity {}: expected 0202", network[1].identity)).await;
    assert_eq!(network[0].client.get_status().await.unwrap().connected_peer_count, 0);
}

/// Starts node 2 with the identity of node 1, `delay` after that node has connected to node 0.
async fn start_with_shared_identity(delay: Duration) -> Network {
    let mut network = Network::create(3);
    network.link_nodes(0, 1);
    network[2].config.identity_key_file = network[1].directory.join("identity.key");
    network[2].config.network.peers = network[1].config.network.peers.clone();
    futures_util::future::join_all(network.nodes[..2].iter_mut().map(TestNode::start_ready)).await;
    tokio::time::sleep(delay).await;
    network[2].start().await;
    network[2].client.put_schedule(&build_schedule()).await.unwrap();
    network[0].wait_for_log("two processes may share").await;
    network
}

#[tokio::test]
async fn keeps_the_first_of_two_processes_that_share_an_identity() {
    // Within 2 s, the second process looks like the first one dialing at the same moment.
    let network = start_with_shared_identity(Duration::from_millis(2100)).await;
    assert_relays(&network, 1, 1).await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn keeps_one_of_two_processes_that_start_together_with_one_identity() {
    let network = start_with_shared_identity(Duration::ZERO).await;
    let block = Block::generate(1, 200_000);
    network[0].publish_witness(&block).await.unwrap();
    let deliveries = [1, 2].map(|index| Box::pin(network[index].assert_delivers(&block)));
    futures_util::future::select_all(deliveries).await;
    assert_eq!(network[0].client.get_status().await.unwrap().connected_peer_count, 1);
    network.assert_no_blame().await;
}

#[tokio::test]
async fn logs_another_chain_id_or_protocol_version_without_blame() {
    let mut network = Network::create_line(2);
    network[1].config.chain_id = "other\nchain".parse().unwrap();
    network[0].start().await;
    network[1].start().await;
    let hello = format!(r#"its hello is "witness-relay/{PROTOCOL_VERSION}/other\nchain""#);
    network[0].wait_for_log(&hello).await;
    network[1].wait_for_log("has another protocol version or chain_id").await;

    let endpoint =
        Endpoint::new(&SecretKey::from_bytes([3; 32]), 999, &get_chain_id(), None).unwrap();
    let peer = network[0].get_peer_address();
    let result = endpoint.dial(peer.address.as_str(), peer.identity).await;
    assert!(matches!(result, Err(HandshakeError::Mismatch { .. })), "{result:?}");
    network[0].wait_for_log("witness-relay/999/test-1").await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn sends_nothing_to_an_identity_that_is_not_admitted() {
    let network = Network::start_line(1).await;
    network[0].publish_witness(&Block::generate(1, 10)).await.unwrap();
    let mut connection = TestPeer::generate().dial_node(&network[0]).await;
    assert!(connection.0.receive_message().await.is_err());
    network[0].wait_for_log("not in the roster, peers or private_peers").await;
}

#[tokio::test]
async fn accepts_a_peer_despite_idle_sockets_and_invalid_handshakes() {
    let mut network = Network::create(2);
    let (address, identity) = (network[0].get_peer_address(), network[1].identity);
    network[0].config.network.private_peers.push(identity);
    network[1].config.network.peers.push(address.clone());
    network[1].config.network.listen_address = None;
    network[0].start().await;
    let mut streams = Vec::new();
    for index in 0..60 {
        let mut stream = TcpStream::connect(address.address.as_str()).await.unwrap();
        if index % 10 == 0 {
            stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        }
        streams.push(stream);
    }
    network[0].client.put_schedule(&build_schedule()).await.unwrap();
    network[1].start_ready().await;
    network[0].wait_until_ready().await;
    assert_relays(&network, 1, 1).await;
}

#[tokio::test]
async fn connects_by_host_name_and_over_ipv6() {
    let mut network = Network::create(3);
    let mut reserved_sockets = Vec::new();
    for (index, host) in [(0, "localhost"), (2, "[::1]")] {
        // The kernel assigns a bound port to no other socket, and the relay can still listen on it.
        let socket = TcpSocket::new_v6().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind((Ipv6Addr::UNSPECIFIED, 0).into()).unwrap();
        let port = socket.local_addr().unwrap().port();
        reserved_sockets.push(socket);
        network[index].config.network.listen_address =
            Some(format!("{host}:{port}").parse().unwrap());
        // Only node 1 dials, so both addresses are used.
        let (address, identity) = (network[index].get_peer_address(), network[1].identity);
        network[1].config.network.peers.push(address);
        network[index].config.network.private_peers.push(identity);
    }
    network.start_all().await;
    assert_relays(&network, 1, 2).await;
}

#[tokio::test]
async fn forms_a_managed_topology_from_a_roster_file() {
    let mut network = Network::create_managed(4, &["eu"]);
    network.start_all().await;
    for index in 1..4 {
        assert_relays(&network, index as u64, index).await;
    }
    network.assert_no_blame().await;
}

#[tokio::test]
async fn peer_that_never_reads_delays_no_other_peer() {
    let mut network = Network::create_line(2);
    let peer = TestPeer::create_admitted(&mut network[0]);
    network.start_all().await;
    let mut connection = peer.join_node(&network[0]).await;
    // Together these are more than the socket buffers of both sides hold.
    for height in 1..=4 {
        let block = Block::generate(height, 8 << 20);
        let commitment = network[0].publish_witness(&block).await.unwrap().announcement.commitment;
        connection.send_message(build_request(commitment.compute_id(), (0..128).collect())).await;
        network[1].assert_delivers(&block).await;
    }
    network.assert_no_blame().await;
}

#[tokio::test]
async fn warns_about_a_congestion_control_that_the_kernel_refuses() {
    let mut network = Network::create_line(2);
    network[0].config.network.congestion_control = Some("missing".to_owned());
    network.start_all().await;
    let warnings = network[0].client.get_status().await.unwrap().warnings;
    assert!(warnings.iter().any(|warning| warning.contains("modprobe tcp_missing")));
    assert_relays(&network, 1, 1).await;
}

#[tokio::test]
async fn ends_a_handshake_that_exceeds_its_byte_limit() {
    let key = SecretKey::from_bytes([1; 32]);
    let endpoint = Endpoint::new(&key, PROTOCOL_VERSION, &get_chain_id(), None).unwrap();
    let listener = endpoint.bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    // Three handshake records of 16 KiB, with the start of a ClientHello of 65,280 bytes.
    let mut record = vec![22, 3, 1, 0x40, 0, 1, 0, 0xff, 0];
    record.resize(5 + (16 << 10), 0);
    let (bytes, (stream, _)) = (record.repeat(3), listener.accept().await.unwrap());
    let (result, _) = tokio::join!(endpoint.accept(stream), client.write_all(&bytes));
    assert!(matches!(result, Err(HandshakeError::Io(_))), "{result:?}");
}
