//! Every constant of the network and cost models. Calibration against real hosts edits this file only.

use crate::time::{MICROSECOND, MILLISECOND, Nanos, SECOND};

// Links.

/// Wire bytes per payload byte: Ethernet, IP, TCP and TLS framing at an MTU of 1,500.
pub const FRAMING_FACTOR: f64 = 1.06;
/// The headers of one packet and one TLS record: the least overhead of a short message.
pub const PACKET_OVERHEAD_BYTES: u32 = 100;
/// The rate of a link that the scenario does not cap.
pub const UNCAPPED_LINK_MBIT: f64 = 100_000.0;
/// The one-way delay of two network stacks and a switch: a lower bound for every path.
pub const PATH_DELAY_MIN: Nanos = 100 * MICROSECOND;
/// The FIFO queue below the sender's fair queueing. Behind it, connections take turns.
pub const UPLINK_QUEUE_DELAY: Nanos = 2 * MILLISECOND;
/// The FIFO buffer in front of a downlink. A burst that finds it full is dropped and retransmitted.
pub const DOWNLINK_QUEUE_DELAY: Nanos = 50 * MILLISECOND;
/// The most that one burst carries: a 64 KiB chunk with its Merkle path and frame header.
pub const BURST_BYTES_MAX: u32 = 68 * 1024;
/// On slow links a burst is limited to this transmission time, so that flows interleave.
pub const BURST_DURATION_MAX: Nanos = 4 * MILLISECOND;

// TCP, with the defaults of Linux and the daemon's socket options.

/// The payload of one packet at an MTU of 1,500, with timestamps.
pub const MSS_BYTES: u32 = 1448;
pub const INITIAL_WINDOW_SEGMENTS: f64 = 10.0;
/// `SO_SNDBUF` and `SO_RCVBUF`: limits the bytes in flight, and the bytes that wait for a reader.
pub const SOCKET_BUFFER_BYTES: u64 = 4 << 20;
/// The same in a fixed mesh, with the packaged `net.core.rmem_max` and `wmem_max`.
pub const MESH_SOCKET_BUFFER_BYTES: u64 = 20 << 20;
/// The receive buffer of a connection whose reads are paused.
pub const PAUSED_BUFFER_BYTES: u64 = 128 << 10;
/// `TCP_NOTSENT_LOWAT`: a write blocks at this many unsent bytes, and resumes below half of it.
pub const UNSENT_LIMIT_BYTES: u64 = 128 << 10;
/// The daemon reports `SendBlocked` while the kernel has not accepted this many queued bytes.
pub const SEND_BLOCKED_BYTES: u64 = 64 << 10;
/// The retransmission timeout is the smoothed RTT plus this.
pub const RETRANSMISSION_MARGIN: Nanos = 200 * MILLISECOND;
pub const RETRANSMISSION_TIMEOUT_MAX: Nanos = 120 * SECOND;
/// The daemon's limit for the TCP handshake. It ends before the kernel retransmits a lost SYN.
pub const CONNECT_TIMEOUT: Nanos = SECOND;
/// The daemon's limit for the TLS and hello handshakes.
pub const HANDSHAKE_TIMEOUT: Nanos = 5 * SECOND;
pub const HANDSHAKE_MESSAGE_BYTES: u32 = 600;
/// The congestion control setting `auto` selects BBR from this RTT, and CUBIC below it.
pub const BBR_RTT_MIN: Nanos = 8 * MILLISECOND;
/// The daemon restarts BBR this often, so that it never enters PROBE_RTT.
pub const BBR_RESTART_INTERVAL: Nanos = SECOND;
/// The same two in a fixed mesh.
pub const MESH_BBR_RTT_MIN: Nanos = MILLISECOND;
pub const MESH_BBR_RESTART_INTERVAL: Nanos = 100 * MILLISECOND;

// CPU. Costs per byte are in nanoseconds of one core. The costs of messages, bytes, API transfers
// and an fsync are from profiles of 65 virtual machines (`journal/daemon-cpu.md`).

/// One core runs the daemon's event loop with all peer traffic; API calls use all of them.
pub const CORE_COUNT: u64 = 2;
/// A system call, a task wake-up and the protocol core's work, for each message sent or received.
pub const MESSAGE_CPU: Nanos = 25 * MICROSECOND;
/// AES-GCM, the copy to the kernel and TCP output.
pub const SEND_CPU_PER_BYTE: f64 = 0.35;
/// TCP input, the copy from the kernel, AES-GCM and BLAKE3.
pub const RECEIVE_CPU_PER_BYTE: f64 = 0.55;
/// A key exchange or a signature, for each handshake message.
pub const HANDSHAKE_CPU: Nanos = 100 * MICROSECOND;
/// The resolution of tokio's timers.
pub const TIMER_RESOLUTION: Nanos = MILLISECOND;

// The validator API, over loopback. Costs per byte are elapsed nanoseconds.

pub const API_CALL_LATENCY: Nanos = 200 * MICROSECOND;
/// The upload and its parallel hashing: 28 ms for 60 MiB.
pub const PUBLISH_TIME_PER_BYTE: f64 = 0.45;
/// The validator's read: 26 ms for 60 MiB.
pub const READ_TIME_PER_BYTE: f64 = 0.42;

// Disk. Costs per byte are elapsed nanoseconds.

/// One transaction of the commitment store or the signing record.
pub const FSYNC_LATENCY: Nanos = 2600 * MICROSECOND;
/// 500 MB/s.
pub const DISK_WRITE_TIME_PER_BYTE: f64 = 2.0;
/// Reading a body and hashing it again.
pub const DISK_READ_TIME_PER_BYTE: f64 = 1.0;
/// From the start of the process until it listens and dials.
pub const PROCESS_START_LATENCY: Nanos = 20 * MILLISECOND;
/// The wait before the daemon repeats a failed write of records.
pub const PERSIST_RETRY_INTERVAL: Nanos = 200 * MILLISECOND;
/// The daemon writes a relayed body this long after it is complete.
pub const BODY_WRITE_DELAY: Nanos = 400 * MILLISECOND;
/// The probability that `crash_corrupt` damages the commitment store, which is then replaced.
pub const STORE_DAMAGE_PROBABILITY: f64 = 0.5;

// The daemon's defaults.

pub const DEFAULT_MEMORY_CACHE_MIB: u64 = 256;
pub const DEFAULT_DISK_CACHE_MIB: u64 = 16_384;

// The run.

/// Processes start at random times within this period.
pub const STARTUP_SPREAD: Nanos = 200 * MILLISECOND;
/// From the start of the first process until the first publish call, header or fault.
pub const STARTUP_DURATION: Nanos = 5 * SECOND;
/// A flooder's message rate. Large frames fill a 1 Gbit/s link at this rate; tiny ones do not.
pub const FLOOD_MESSAGES_PER_S: u64 = 20_000;
