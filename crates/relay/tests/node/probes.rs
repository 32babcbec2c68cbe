//! What a member does for `doctor`, and for a sender that misuses its probes.

use bytes::BytesMut;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use witness_commitment::RawChunk;
use witness_protocol::Message;
use witness_protocol::wire::{
    FRAME_PREFIX_LEN, PaddingRefusal, ProbeReply, ProbeRequest, QueryRefusal, encode_message,
};
use witness_relay::config::PeerAddress;
use witness_relay::query::{QueryError, open_query};
use witness_relay::transport::Session;

use crate::support::peer::TestPeer;
use crate::support::*;

const FRAME_LEN: u32 = 64 << 10;

async fn send_probe(peer: &TestPeer, node: &TestNode) -> Result<(ProbeReply, Session), QueryError> {
    let address = node.get_peer_address().address;
    let (mut session, _) = open_query(&peer.endpoint, address.as_str(), node.identity).await?;
    session.send_message(&Message::ProbeRequest(ProbeRequest { needs_dial: true })).await?;
    match session.receive_message().await? {
        Message::ProbeReply(reply) => Ok((*reply, session)),
        _ => Err(QueryError::InvalidReply),
    }
}

/// Returns the refusal, if the node sends no padding.
async fn request_padding(session: &mut Session, len: u32) -> Option<PaddingRefusal> {
    session.send_message(&Message::PaddingRequest(len)).await.unwrap();
    match session.receive_message().await.unwrap() {
        Message::PaddingRefusal(refusal) => Some(refusal),
        message => {
            assert_eq!(message, Message::Padding { len: len.min(FRAME_LEN) });
            None
        }
    }
}

#[tokio::test]
async fn dials_only_the_own_address_of_an_admitted_identity_at_a_limited_rate() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    let (private_peer, configured_peer) = (TestPeer::create_admitted(node), TestPeer::generate());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    let identity = configured_peer.identity;
    node.config.network.peers.push(PeerAddress { identity, address: address.into() });
    node.config.network.observer_slots = 1;
    node.start().await;

    let result = send_probe(&TestPeer::generate(), node).await;
    assert!(matches!(result, Err(QueryError::Refused(QueryRefusal::NotAdmitted))), "{result:?}");

    let _connection = private_peer.join_node(node).await;
    let (reply, _) = send_probe(&private_peer, node).await.unwrap();
    assert_eq!((reply.dial, reply.connection.unwrap().source), (None, None));

    for probe_count in 0.. {
        let result = send_probe(&configured_peer, node).await;
        if matches!(result, Err(QueryError::Refused(QueryRefusal::RateLimited))) {
            break;
        }
        let dial = result.unwrap().0.dial.unwrap();
        assert_eq!((dial.address, dial.error.is_some()), (address.to_string(), true));
        assert!(probe_count < 30, "the dials are not limited");
    }
}

#[tokio::test]
async fn refuses_padding_beside_witnesses_and_ends_a_flood_without_blame() {
    let mut network = Network::create_line(2);
    let peer = TestPeer::create_admitted(&mut network[1]);
    network.start_all().await;
    let (_, mut session) = send_probe(&peer, &network[1]).await.unwrap();
    for _ in 0..2 {
        assert_eq!(request_padding(&mut session, u32::MAX).await, None);
    }
    let deliver_block = async |height| {
        let block = Block::generate(height, 1000);
        network[0].publish_witness(&block).await.unwrap();
        network[1].assert_delivers(&block).await;
    };
    deliver_block(1).await;
    let refusal = request_padding(&mut session, FRAME_LEN).await;
    assert_eq!(refusal, Some(PaddingRefusal { is_final: false }));
    wait_until("the node is idle", async || request_padding(&mut session, 0).await.is_none()).await;

    // At least the first frame after each witness is charged 64 times, as 33 ms of the link.
    for height in 2.. {
        deliver_block(height).await;
        let mut replies = Vec::new();
        for _ in 0..16 {
            _ = session.send_message(&Message::Padding { len: FRAME_LEN }).await;
            replies.extend(session.receive_message().await);
        }
        if replies.contains(&Message::PaddingRefusal(PaddingRefusal { is_final: true })) {
            break;
        }
        assert!(height < 130, "the flood goes on");
    }
    assert!(session.receive_message().await.is_err());
    network.assert_no_blame().await;
}

#[tokio::test]
async fn charges_the_trailing_bytes_of_a_request_like_padding() {
    let mut network = Network::create_line(2);
    let peer = TestPeer::create_admitted(&mut network[0]);
    // The identity's 4 s of this link are 76 such frames, or 1,220 of the least charge.
    network[0].config.network.uplink_mbit = Some(10);
    network.start_all().await;
    let (_, mut session) = send_probe(&peer, &network[0]).await.unwrap();
    let mut frame = BytesMut::new();
    encode_message(&Message::<RawChunk>::PaddingRequest(0), &mut frame);
    frame.resize(FRAME_PREFIX_LEN + FRAME_LEN as usize, 0);
    frame[..FRAME_PREFIX_LEN].copy_from_slice(&FRAME_LEN.to_be_bytes());
    for frame_count in 0.. {
        session.stream.write_all(&frame).await.unwrap();
        session.stream.flush().await.unwrap();
        let reply = session.receive_message().await.unwrap();
        if reply == Message::PaddingRefusal(PaddingRefusal { is_final: true }) {
            break;
        }
        assert!(frame_count < 100, "the flood goes on");
    }
}
