//! The tuning flags. `journal/peer-benchmarks.md` has the measurements behind the defaults.

use clap::{Parser, ValueEnum, value_parser};
use witness_benchmarks::{RunOptions, SocketOptions};

/// Distributes witnesses as chunked gossipsub messages.
#[derive(Parser)]
pub struct Options {
    #[command(flatten)]
    pub run: RunOptions,
    #[command(flatten)]
    pub socket: SocketOptions,
    /// The number of random nodes that each node dials; it has about twice as many peers
    #[arg(long, default_value_t = 16)]
    pub dial_count: usize,
    /// The producer dials the nodes from 1 to this index
    #[arg(long, default_value_t = 16)]
    pub producer_dial_count: usize,
    /// Chunks of 64 KiB per message
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub message_chunk_count: u16,
    /// Messages are striped over this many topics, each with its own mesh
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u16).range(1..=100))]
    pub topic_count: u16,
    /// The target mesh degree (D); 0 leaves only IHAVE and IWANT
    #[arg(long, default_value_t = 2)]
    pub mesh_degree: usize,
    /// The degree below which a node grafts (D_low)
    #[arg(long, default_value_t = 2)]
    pub mesh_degree_low: usize,
    /// The degree at which a node prunes (D_high)
    #[arg(long, default_value_t = 3)]
    pub mesh_degree_high: usize,
    /// The number of peers per topic and heartbeat that get an IHAVE (D_lazy)
    #[arg(long, default_value_t = 2)]
    pub gossip_degree: usize,
    /// The number of heartbeats for which a message is offered
    #[arg(long, default_value_t = 6)]
    pub gossip_heartbeat_count: usize,
    /// The time between heartbeats
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u64).range(1..))]
    pub heartbeat_ms: u64,
    /// The time after which an unanswered IWANT may be sent to another peer
    #[arg(long, default_value_t = 3000)]
    pub iwant_timeout_ms: u64,
    /// Send no IDONTWANT
    #[arg(long)]
    pub no_idontwant: bool,
    /// The capacity in messages of each peer's send queue, except on the producer
    #[arg(long, default_value_t = 5000)]
    pub queue_len: usize,
    /// The time after which a queued message is dropped
    #[arg(long, default_value_t = 10_000)]
    pub queue_timeout_ms: u64,
    /// The number of peers to which the producer sends each message
    #[arg(long, default_value_t = 1)]
    pub producer_degree: usize,
    /// The rate at which the producer publishes witness bytes
    #[arg(long, default_value_t = 900, value_parser = value_parser!(u64).range(1..))]
    pub publish_mbit: u64,
    /// The stream multiplexer
    #[arg(long, value_enum, default_value_t = Multiplexer::Mplex)]
    pub multiplexer: Multiplexer,
    /// The encryption protocol
    #[arg(long, value_enum, default_value_t = Encryption::Tls)]
    pub encryption: Encryption,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Multiplexer {
    /// Its receive window starts at 256 KiB and grows by itself; libp2p has no setting for it
    Yamux,
    /// Has no window of its own, so only TCP limits the bytes in flight
    Mplex,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Encryption {
    Noise,
    Tls,
}
