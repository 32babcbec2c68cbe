//! A scripted peer that speaks the real wire protocol.

use std::net::Ipv4Addr;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket};
use witness_commitment::{Announcement, CommitmentId, PublicKey, RawChunk, SecretKey};
use witness_protocol::wire::{
    Announce, ChunkSet, ChunkSummary, Delivery, LinkReport, Offer, PROTOCOL_VERSION, Progress,
    Request, SyncReply, SyncRequest,
};
use witness_protocol::{BlockId, Message};
use witness_relay::transport::{Endpoint, Session};

use super::{TIMEOUT, TestNode, get_chain_id};

pub struct TestPeer {
    pub identity: PublicKey,
    pub endpoint: Endpoint,
}

pub struct PeerConnection(pub Session);

fn build_progress(id: CommitmentId, chunks: ChunkSummary) -> Progress {
    Progress { link: LinkReport::default(), id, chunks, is_origin: false }
}

pub fn build_request(id: CommitmentId, indexes: Vec<u32>) -> Message<RawChunk> {
    let progress = build_progress(id, ChunkSummary::default());
    Message::Request(Request { progress, is_live: true, indexes })
}

/// Returns a reply, which is within credit only if the node has requested the chunk.
pub fn build_chunk_reply(id: CommitmentId, chunk: RawChunk) -> Message<RawChunk> {
    let progress = build_progress(id, ChunkSummary::default());
    Message::Chunk { progress, delivery: Delivery::Reply, chunk }
}

pub fn build_sync_request(last_height: u64) -> Message<RawChunk> {
    let last_block = BlockId::build_last(last_height);
    Message::SyncRequest(SyncRequest::new(0, last_block))
}

impl TestPeer {
    pub fn generate() -> Self {
        let key = SecretKey::from_bytes(rand::random());
        let endpoint = Endpoint::new(&key, PROTOCOL_VERSION, &get_chain_id(), None).unwrap();
        Self { identity: key.get_public_key(), endpoint }
    }

    /// Creates a peer that `node` admits from its next start on.
    pub fn create_admitted(node: &mut TestNode) -> Self {
        let peer = Self::generate();
        node.config.network.private_peers.push(peer.identity);
        peer
    }

    /// Completes the handshake, and sends nothing.
    pub async fn dial_node(&self, node: &TestNode) -> PeerConnection {
        let address = node.get_peer_address().address;
        PeerConnection(self.endpoint.dial(address.as_str(), node.identity).await.unwrap())
    }

    /// Like `dial_node`, through a proxy whose connection to `node` comes from `source`.
    pub async fn dial_node_from(&self, node: &TestNode, source: Ipv4Addr) -> PeerConnection {
        let listener = TcpListener::bind((source, 0)).await.unwrap();
        let proxy_address = listener.local_addr().unwrap().to_string();
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((source, 0).into()).unwrap();
        let target = node.get_peer_address().address.as_str().parse().unwrap();
        let mut outbound = socket.connect(target).await.unwrap();
        tokio::spawn(async move {
            let (mut inbound, _) = listener.accept().await?;
            copy_bidirectional(&mut inbound, &mut outbound).await
        });
        PeerConnection(self.endpoint.dial(&proxy_address, node.identity).await.unwrap())
    }

    /// Connects, and waits until the node has admitted the connection.
    pub async fn join_node(&self, node: &TestNode) -> PeerConnection {
        let mut connection = self.dial_node(node).await;
        connection
            .receive_until(|message| matches!(message, Message::Hello(_)).then_some(()))
            .await
            .unwrap();
        connection
    }
}

impl PeerConnection {
    pub async fn send_message(&mut self, message: Message<RawChunk>) {
        self.0.send_message(&message).await.unwrap();
    }

    pub async fn send_announcement(&mut self, announcement: &Announcement) {
        let announce = Announce { announcement: *announcement, sent_at_us: 0, age_us: 0 };
        self.send_message(Message::Announce(Box::new(announce))).await;
    }

    pub async fn send_chunk(&mut self, announcement: &Announcement, chunk: RawChunk) {
        self.send_message(build_chunk_reply(announcement.commitment.compute_id(), chunk)).await;
    }

    /// Offers `chunks`, and sends each when the node requests it.
    pub async fn serve_chunks(&mut self, announcement: &Announcement, mut chunks: Vec<RawChunk>) {
        let offered = chunks.iter().map(|chunk| chunk.index).collect::<ChunkSet>().summarize();
        let progress = build_progress(announcement.commitment.compute_id(), offered);
        self.send_message(Message::Offer(Offer { progress, is_query: false, is_stalled: false }))
            .await;
        while !chunks.is_empty() {
            let select_indexes = |message| match message {
                Message::Request(request) => Some(request.indexes),
                _ => None,
            };
            let indexes = self.receive_until(select_indexes).await.unwrap();
            for chunk in chunks.extract_if(.., |chunk| indexes.contains(&chunk.index)) {
                self.send_chunk(announcement, chunk).await;
            }
        }
    }

    /// Reads until `select` returns a value, or returns `None` when the node closes the connection.
    /// Catch-up requests get an empty reply.
    pub async fn receive_until<T>(
        &mut self,
        mut select: impl FnMut(Message<RawChunk>) -> Option<T>,
    ) -> Option<T> {
        let receive = async {
            loop {
                match self.0.receive_message().await.ok()? {
                    Message::SyncRequest { .. } => {
                        let reply = SyncReply::build_empty();
                        self.0.send_message(&Message::SyncReply(Box::new(reply))).await.ok()?;
                    }
                    message => {
                        if let Some(value) = select(message) {
                            return Some(value);
                        }
                    }
                }
            }
        };
        tokio::time::timeout(TIMEOUT, receive).await.expect("the expected message did not come")
    }

    /// Sends nothing: after a shutdown a failed reply would look like the node's close.
    pub async fn wait_until_closed(&mut self) {
        let drain = async { while self.0.receive_message().await.is_ok() {} };
        tokio::time::timeout(TIMEOUT, drain).await.expect("the node did not close the connection");
    }
}
