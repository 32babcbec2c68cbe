//! A path that passes handshakes and heartbeats, and drops large packets without an ICMP message.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

const PACKET_BYTES_MAX: usize = 1400;

/// Forwards `client` to `address`. The stream toward `client` stalls at its first large packet.
async fn forward_small_packets(mut client: TcpStream, address: String) -> std::io::Result<()> {
    let segment_len = socket2::SockRef::from(&client).tcp_mss()? as usize;
    let mut server = TcpStream::connect(address).await?;
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let forward_replies = async {
        let mut buffer = vec![0; 1 << 16];
        while let len @ 1.. = server_reader.read(&mut buffer).await? {
            if len.min(segment_len) > PACKET_BYTES_MAX {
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

#[tokio::test]
async fn delivers_through_a_path_that_drops_large_packets_and_reports_it() {
    let mut network = Network::create(2);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut peer, identity) = (network[0].get_peer_address(), network[1].identity);
    let proxy_address = listener.local_addr().unwrap().to_string().parse().unwrap();
    let address = std::mem::replace(&mut peer.address, proxy_address).as_str().to_owned();
    network[0].config.network.private_peers.push(identity);
    network[1].config.network.peers.push(peer);
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_small_packets(client, address.clone()));
        }
    });
    network.start_all().await;

    let block = Block::generate(1, 200_000);
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    let warnings = network[1].client.get_status().await.unwrap().warnings;
    assert!(warnings.iter().any(|it| it.contains("tcp_mtu_probing")), "{warnings:?}");
    network[1].wait_for_log("tcp_mtu_probing").await;
    network.assert_no_blame().await;
}
