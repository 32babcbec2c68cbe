//! Building the libp2p transport and the gossipsub behaviour from the flags.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::Boxed;
use libp2p::core::upgrade::Version;
use libp2p::futures::future::ready;
use libp2p::gossipsub::{self, MessageAuthenticity, MessageId, ValidationMode};
use libp2p::identity::Keypair;
use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, PeerId, Swarm, Transport, noise, swarm, tcp, tls, yamux};
use witness_benchmarks::Recorder;

use crate::message;
use crate::options::{Encryption, Multiplexer, Options};

/// Room for protobuf framing, the topic name and control messages.
const RPC_OVERHEAD_LEN: usize = 1 << 20;

/// How long a message can be fetched with IWANT.
const HISTORY_MS: u64 = 10_000;

/// Derives a node's key from its index, so that a dialer knows its peer's ID.
pub fn derive_keypair(index: usize) -> Keypair {
    Keypair::ed25519_from_bytes(<[u8; 32]>::from(blake3::hash(&index.to_be_bytes())))
        .expect("the seed has 32 bytes")
}

pub fn convert_to_multiaddr(address: SocketAddr) -> Multiaddr {
    Multiaddr::from(address.ip()).with(Protocol::Tcp(address.port()))
}

pub fn build_swarm(
    options: &Options,
    recorder: Arc<Recorder>,
) -> Result<Swarm<gossipsub::Behaviour>> {
    let keypair = derive_keypair(options.run.index);
    let behaviour =
        gossipsub::Behaviour::new(MessageAuthenticity::Anonymous, build_config(options, recorder)?)
            .map_err(|error| anyhow!("cannot create the gossipsub behaviour: {error}"))?;
    // Connections outside every mesh carry gossip and must stay open.
    let config = swarm::Config::with_tokio_executor()
        .with_idle_connection_timeout(Duration::from_secs(86_400));
    Ok(Swarm::new(
        build_transport(options, &keypair)?,
        behaviour,
        keypair.public().to_peer_id(),
        config,
    ))
}

fn build_config(options: &Options, recorder: Arc<Recorder>) -> Result<gossipsub::Config> {
    let queue_timeout = Duration::from_millis(options.queue_timeout_ms);
    let mut builder = gossipsub::ConfigBuilder::default();
    builder
        .validation_mode(ValidationMode::Anonymous)
        .validate_messages()
        // This is the only callback that also sees duplicates.
        .message_id_fn(move |message| {
            recorder.record_download(message.data.len());
            MessageId::new(&message.data[..message.data.len().min(message::HEADER_LEN)])
        })
        .max_transmit_size(
            message::get_len_max(options.message_chunk_count.into()) + RPC_OVERHEAD_LEN,
        )
        .max_control_message_size(RPC_OVERHEAD_LEN)
        .max_ihave_messages_heartbeat(usize::MAX)
        .flood_publish(false)
        .mesh_outbound_min(0)
        .prune_backoff(Duration::from_secs(1))
        .heartbeat_initial_delay(Duration::ZERO)
        .heartbeat_interval(Duration::from_millis(options.heartbeat_ms))
        .history_length(HISTORY_MS.div_ceil(options.heartbeat_ms) as usize)
        .history_gossip(options.gossip_heartbeat_count)
        .gossip_factor(0.0)
        .iwant_followup_time(Duration::from_millis(options.iwant_timeout_ms))
        .idontwant_message_size_threshold(if options.no_idontwant { usize::MAX } else { 0 })
        .publish_queue_duration(queue_timeout)
        .forward_queue_duration(queue_timeout);
    if options.run.is_producer() {
        // The producer joins no mesh and offers nothing, so it uploads exactly `producer_degree` copies.
        let degree = options.producer_degree;
        builder.mesh_n_low(degree).mesh_n(degree).mesh_n_high(degree).gossip_lazy(0);
    } else {
        builder
            .mesh_n_low(options.mesh_degree_low)
            .mesh_n(options.mesh_degree)
            .mesh_n_high(options.mesh_degree_high)
            .connection_handler_queue_len(options.queue_len)
            .gossip_lazy(options.gossip_degree);
    }
    Ok(builder.build()?)
}

fn build_transport(
    options: &Options,
    keypair: &Keypair,
) -> Result<Boxed<(PeerId, StreamMuxerBox)>> {
    let socket_options = options.socket.clone();
    let builder = tcp::tokio::Transport::default()
        .and_then(move |stream, _| {
            ready(socket_options.configure_stream(&stream.0).map(|()| stream))
        })
        .upgrade(Version::V1Lazy);
    let mut mplex = libp2p_mplex::Config::new();
    mplex.set_split_send_size(128 << 10);
    // Each combination has its own type.
    macro_rules! finish_transport {
        ($encryption:expr) => {
            match options.multiplexer {
                Multiplexer::Yamux => {
                    builder.authenticate($encryption).multiplex(yamux::Config::default()).boxed()
                }
                Multiplexer::Mplex => builder.authenticate($encryption).multiplex(mplex).boxed(),
            }
        };
    }
    Ok(match options.encryption {
        Encryption::Noise => finish_transport!(noise::Config::new(keypair)?),
        Encryption::Tls => finish_transport!(tls::Config::new(keypair)?),
    })
}
