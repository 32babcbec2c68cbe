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
/// The same on a host with steal time. The hypervisor transmits it during a pause.
pub const VIRTUAL_UPLINK_QUEUE_DELAY: Nanos = 25 * MILLISECOND;
/// A policer's bucket holds the tokens of this time: 512 KiB at 500 Mbit/s.
pub const POLICER_BURST_DURATION: Nanos = 8 * MILLISECOND;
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
/// The receive buffer of a connection whose reads are paused.
pub const PAUSED_BUFFER_BYTES: u64 = 128 << 10;
/// `TCP_NOTSENT_LOWAT`: a write blocks at `UNSENT_LIMIT_BYTES` unsent bytes, and resumes below half of it.
pub const UNSENT_LIMIT_BYTES: u64 = 128 << 10;
/// The daemon reports `SendBlocked` while the kernel has not accepted `SEND_BLOCKED_BYTES` queued bytes.
pub const SEND_BLOCKED_BYTES: u64 = 64 << 10;
/// The retransmission timeout is the smoothed RTT plus this.
pub const RETRANSMISSION_MARGIN: Nanos = 200 * MILLISECOND;
pub const RETRANSMISSION_TIMEOUT_MAX: Nanos = 120 * SECOND;
/// The daemon's limit for the TCP handshake. It ends before the kernel retransmits a lost SYN.
pub const CONNECT_TIMEOUT: Nanos = SECOND;
/// The daemon sends another SYN after this time.
pub const SYN_INTERVAL: Nanos = 250 * MILLISECOND;
/// The daemon's limit for the TLS and hello handshakes.
pub const HANDSHAKE_TIMEOUT: Nanos = 5 * SECOND;
pub const HANDSHAKE_MESSAGE_BYTES: u32 = 600;

// The daemon's event loop.

/// The most that one connection reads in a round, and the same after a pause. It then doubles.
pub const READ_BYTES_MAX: u64 = 256 << 10;
pub const READ_BYTES_AFTER_PAUSE: u64 = 16 << 10;
/// The frames of one round share a write call up to this length.
pub const WRITE_BYTES_MAX: u64 = 192 << 10;
/// The pool of chunk buffers grows one slab at a time, once no chunk has arrived for the interval.
pub const POOL_SLAB_BYTES: u64 = 2 << 20;
pub const POOL_QUIET_INTERVAL: Nanos = 150 * MILLISECOND;

// CPU costs on the reference host, in nanoseconds of one core. They are from profiles of virtual
// machines (`journal/host-model.md`).

/// The start of a round after the event loop has slept: the scheduler, `epoll_wait` and cold caches.
pub const WAKEUP_CPU: Nanos = 25 * MICROSECOND;
/// The start of a round that follows another.
pub const ROUND_CPU: Nanos = 3 * MICROSECOND;
/// How long a thread that wakes waits for the time slice of another to end.
pub const CORE_WAIT_MAX: Nanos = 1500 * MICROSECOND;
pub const READ_CALL_CPU: Nanos = 8 * MICROSECOND;
/// One `getsockopt` for `TCP_INFO`, and the call of the core with its result.
pub const SAMPLE_CALL_CPU: Nanos = 2 * MICROSECOND;
pub const WRITE_CALL_CPU: Nanos = 15 * MICROSECOND;
/// The codec and the protocol core, for each frame sent or received.
pub const FRAME_CPU: Nanos = 6 * MICROSECOND;
/// With detailed costs: one peer in one of the core's scans; see `witness_primitives::record_visits`.
pub const VISIT_CPU: Nanos = 35;
/// AES-GCM and the copies into the kernel.
pub const SEND_CPU_PER_BYTE: f64 = 0.35;
/// The copies from the kernel, AES-GCM and BLAKE3.
pub const RECEIVE_CPU_PER_BYTE: f64 = 0.55;
/// Page faults in a virtual machine: 3.6 ms for each MiB.
pub const FIRST_TOUCH_CPU_PER_BYTE: f64 = 3.4;
/// The relay's and the client's side of a read of a witness.
pub const API_READ_CPU_PER_BYTE: f64 = 0.42;
pub const CLIENT_READ_CPU_PER_BYTE: f64 = 0.55;
/// Each side of a publish call, hashing included.
pub const PUBLISH_CPU_PER_BYTE: f64 = 0.45;
pub const DISK_WRITE_CPU_PER_BYTE: f64 = 0.1;
/// Hashing a stored body again.
pub const DISK_READ_CPU_PER_BYTE: f64 = 0.3;

/// What a burst costs outside the relay, at each end, with its acknowledgment.
#[derive(Clone, Copy)]
pub struct PacketCost {
    pub per_burst: Nanos,
    pub per_byte: f64,
}

/// A network card with segmentation offload. This is an estimate.
pub const KERNEL_CPU: PacketCost = PacketCost { per_burst: 3 * MICROSECOND, per_byte: 0.15 };
/// A process that encrypts and forwards every packet.
pub const TUNNEL_CPU: PacketCost = PacketCost { per_burst: 20 * MICROSECOND, per_byte: 5.9 };
/// The same with detailed costs, fitted to 401 hosts whose producers had 64 to 400 recipients.
pub const DETAILED_TUNNEL_CPU: PacketCost =
    PacketCost { per_burst: 45 * MICROSECOND, per_byte: 3.4 };
/// A key exchange or a signature, for each handshake message.
pub const HANDSHAKE_CPU: Nanos = 100 * MICROSECOND;
/// The resolution of tokio's timers.
pub const TIMER_RESOLUTION: Nanos = MILLISECOND;
/// One call of the validator API, over loopback.
pub const API_CALL_LATENCY: Nanos = 200 * MICROSECOND;

// Steal time, fitted to virtual machines (`journal/steal-time.md`).

/// The mean of the exponentially distributed time between two pauses.
pub const STEAL_RUN_MEAN: Nanos = 4500 * MICROSECOND;
/// The standard deviation of the logarithm of a pause's length.
pub const STEAL_PAUSE_SIGMA: f64 = 1.1;
/// The load of the other guests changes this often, and with it the mean length of a pause.
pub const CONTENTION_INTERVAL: Nanos = SECOND;
/// The standard deviation of the logarithm of that mean.
pub const CONTENTION_SIGMA: f64 = 0.5;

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
