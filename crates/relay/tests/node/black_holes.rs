//! A path that passes handshakes and heartbeats, and drops large packets without an ICMP message.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

const PACKET_BYTES_MAX: usize = 1400;

#[derive(Default)]
struct Path {
    is_repaired: AtomicBool,
    connection_count: AtomicUsize,
    stall_count: AtomicUsize,
}

/// Forwards `client` to `address`. The stream toward `client` stalls at its first large packet,
/// unless `path` is repaired.
async fn forward_small_packets(
    mut client: TcpStream,
    address: String,
    path: Arc<Path>,
) -> std::io::Result<()> {
    path.connection_count.fetch_add(1, Relaxed);
    let segment_len = socket2::SockRef::from(&client).tcp_mss()? as usize;
    let mut server = TcpStream::connect(address).await?;
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let forward_replies = async {
        let mut buffer = vec![0; 1 << 16];
        while let len @ 1.. = server_reader.read(&mut buffer).await? {
            if len.min(segment_len) > PACKET_BYTES_MAX && !path.is_repaired.load(Relaxed) {
                path.stall_count.fetch_add(1, Relaxed);
                std::future::pending::<()>().await;
            }
            client_writer.write_all(&buffer[..len]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = tokio::io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
        result = forward_replies => result,
    }
}

async fn has_mtu_warning(node: &TestNode) -> bool {
    let warnings = node.client.get_status().await.unwrap().warnings;
    warnings.iter().any(|it| it.contains("tcp_mtu_probing"))
}

#[tokio::test]
async fn uses_small_segments_and_warns_until_a_path_passes_large_packets() {
    let mut network = Network::create(2);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut peer, identity) = (network[0].get_peer_address(), network[1].identity);
    let proxy_address = listener.local_addr().unwrap().to_string().parse().unwrap();
    let address = std::mem::replace(&mut peer.address, proxy_address).as_str().to_owned();
    network[0].config.network.private_peers.push(identity);
    network[1].config.network.peers.push(peer);
    let path = Arc::new(Path::default());
    let proxy_path = path.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_small_packets(client, address.clone(), proxy_path.clone()));
        }
    });
    network.start_all().await;

    let block = Block::generate(1, 200_000);
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    assert!(has_mtu_warning(&network[1]).await);
    network[1].wait_for_log("tcp_mtu_probing").await;

    path.stall_count.store(0, Relaxed);
    wait_until("a probe stalls", async || path.stall_count.load(Relaxed) > 0).await;
    path.connection_count.store(0, Relaxed);
    path.is_repaired.store(true, Relaxed);
    wait_until("the warning of the MTU ends", async || !has_mtu_warning(&network[1]).await).await;
    let block = Block::generate(2, 200_000);
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    assert!(!has_mtu_warning(&network[1]).await);
    assert!(path.connection_count.load(Relaxed) >= 2, "no second probe precedes the replacement");
    network.assert_no_blame().await;
}
