//! Every bound on memory and on a peer's traffic, with the behavior at the limit.

use witness_commitment::{Announcement, CHUNK_LEN};

use crate::wire::FRAME_LEN_MAX;

pub(crate) const MILLISECOND_US: u64 = 1_000;
pub(crate) const SECOND_US: u64 = 1_000_000;
pub(crate) const KIB: u64 = 1 << 10;
pub(crate) const MIB: u64 = 1 << 20;

/// Four months of three-minute turns. A larger update is refused.
pub const SCHEDULE_TURNS_MAX: usize = 65_536;
/// Keeps cell indexes within 16 bits. A larger roster is refused.
pub const ROSTER_NODES_MAX: usize = 20_000;
/// The highest witness limit that can be configured: a request for all chunks fits 16 frames.
pub const WITNESS_MIB_MAX: u64 = 4096;
pub const DEFAULT_MAX_WITNESS_BYTES: u64 = 128 * MIB;

/// Block hashes per (height, signer). Beyond it, only a hash that a header names is admitted.
pub const BLOCKS_PER_HEIGHT_MAX: usize = 4;
/// 18 hours of blocks without finality. Beyond it, finality is assumed for the oldest heights, and
/// commitments far above the tip are refused.
pub const COMMITMENTS_MAX: usize = 32_768;
/// One signer's new commitments that have no header and are more than 16 heights from the tip: 16
/// times the chain's rate. At zero, a ready node refuses them, and any other does not forward them.
pub const DISTANT_BURST_COMMITMENTS: u64 = 512;
pub const DISTANT_COMMITMENTS_PER_S: u64 = 8;
/// With more commitments, a node that gets live blocks at its tip refuses those far above it. Every
/// restart verifies and reconciles the whole ledger, so one signer must not be able to fill it.
pub const DISTANT_COMMITMENTS_MAX: usize = 2048;
/// Beyond it, the lowest headers are forgotten.
pub const HEADERS_MAX: usize = 2 * COMMITMENTS_MAX;
/// Finalized commitments are kept for this many heights, and for as long as their bodies.
pub const FINALIZED_HEIGHTS_RETAINED: u64 = 1024;
/// Beyond it, the oldest item of the offender with the most items is removed.
pub const EVIDENCE_ITEMS_MAX: usize = 1024;
/// Beyond it, the timeline farthest from the tip is removed.
pub const TIMELINES_MAX: usize = 512;
/// Announcements of one peer's catch-up reply that wait for the schedule: half an hour of blocks.
/// Those of lower heights are dropped, and requested again when the schedule arrives.
pub const UNSCHEDULED_PER_PEER_MAX: usize = 1024;
/// Items in one `SyncReply`. A longer answer is split into pages.
pub const SYNC_PAGE_ITEMS_MAX: usize = 180;

/// Connections that this node neither planned nor configured. Further ones are closed.
pub const UNPLANNED_CONNECTIONS_MAX: usize = 128;
/// Witnesses with per-peer transfer state. A new one replaces one of lower priority.
pub const TRANSFERS_MAX: usize = 64;
/// Transfers that exist only to serve one peer. A further one replaces that peer's oldest.
pub const TRANSFERS_PER_PEER_MAX: usize = 6;
/// Turns, from the current one, whose producers have stripe trees. Others are served by swarm pull.
pub const ROUTE_TABLES_MAX: usize = 3;
/// Chunks read from disk and not yet sent, per transfer. Further requests wait.
pub const LOADED_CHUNKS_MAX: usize = 16;
/// Unanswered reads of the disk cache, also those whose requests are void. Further requests wait.
pub const DISK_READS_MAX: usize = 4 * LOADED_CHUNKS_MAX;
/// Chunks that a subscription covers until the subscriber shows one verified chunk. It bounds the
/// bytes in flight to a node that cannot use them.
pub const INITIAL_CREDIT_CHUNKS: u32 = 32;

/// Invalid and useless bytes together: 8.4 MiB in the first minute. At zero, reads pause. At half
/// of the burst, not counting surplus commitments, the subscription is withdrawn.
pub const USELESS_BURST_BYTES: u64 = 6 * MIB;
pub const USELESS_BYTES_PER_S: u64 = 40 * KIB;
/// Heartbeats, repeated announcements, and offers and requests that move no live witness: about four
/// times an honest peer's peak. The excess is useless.
pub const CONTROL_BURST_BYTES: u64 = 256 * KIB;
pub const CONTROL_BYTES_PER_S: u64 = 16 * KIB;
/// All frames other than chunks and padding that carry nothing new. At zero, the peer is a flooder.
pub const CONTROL_PEAK_BURST_BYTES: u64 = 512 * KIB;
pub const CONTROL_PEAK_BYTES_PER_S: u64 = 512 * KIB;
/// Requests for a chunk that is already parked, which cross a `Decline`. At zero, they are a flood.
pub const PARKED_REPEAT_BURST_FRAMES: u64 = 16;
pub const PARKED_REPEAT_FRAMES_PER_S: u64 = 4;
/// Requested chunks that a peer can save up by being served. Further requests are control traffic.
pub const REQUEST_ALLOWANCE_CHUNKS_MAX: usize = 1024;
/// Two members sometimes import the same chunk, and both push it. A peer may send duplicates up to
/// half of its useful bytes, and save up this many.
pub const DUPLICATE_ALLOWANCE_BYTES_MAX: u64 = 8 * MIB;
/// Duplicates of chunks whose duty came from one peer. At zero, all members hand each duty of
/// that peer on to the same member.
pub const SHARED_DUTY_BURST_CHUNKS: u64 = 16;
pub const SHARED_DUTY_CHUNKS_PER_S: u64 = 1;
/// The routes that a node sends to one peer: half of the control budget. At zero, changes wait.
pub const ROUTE_BURST_BYTES: u64 = CONTROL_BURST_BYTES / 2;
pub const ROUTE_BYTES_PER_S: u64 = CONTROL_BYTES_PER_S / 2;
/// An offense costs at least one chunk, so the 17th in a burst disconnects the peer.
pub const INVALID_BURST_BYTES: u64 = 16 * CHUNK_LEN as u64;
pub const INVALID_BYTES_PER_S: u64 = 8 * KIB;
/// Replies to a peer's `SyncRequest`s: one full ledger. At zero, reads pause.
pub const SYNC_BURST_BYTES: u64 = 6 * MIB;
pub const SYNC_BYTES_PER_S: u64 = 32 * KIB;
/// Chunks that a peer requests again, and padding. At zero, such requests are declined.
pub const REPEAT_BURST_BYTES: u64 = 64 * MIB;
pub const REPEAT_BYTES_PER_S: u64 = MIB;
/// The share of the uplink for all peers together that flood requests. Their requests wait.
pub const FLOODER_UPLINK_PERCENT: u64 = 10;
/// Padding per request, and per connection. More would not arrive before the first block.
pub const PADDING_BYTES_MAX: u32 = 6 << 20;
pub const WARM_UP_BYTES_MAX: u64 = 2 * PADDING_BYTES_MAX as u64;
/// Bodies that have no header and are not next to the tip: three times the chain's peak rate. At
/// zero, such a body waits for its header or for the refill.
pub const HEADERLESS_BURST_BYTES: u64 = 384 * MIB;
pub const HEADERLESS_BYTES_PER_S: u64 = 90 * MIB;
/// Searches for a body on behalf of peers. Each takes a transfer for 8 s. At zero, none is started.
pub const SEARCH_BURST_BODIES: u64 = 12;
pub const SEARCH_BODIES_PER_S: u64 = 2;

const _: () = {
    assert!(USELESS_BYTES_PER_S + CONTROL_BYTES_PER_S <= 64 * KIB);
    assert!(USELESS_BURST_BYTES + 60 * (USELESS_BYTES_PER_S + CONTROL_BYTES_PER_S) < 10 * MIB);
    assert!(INITIAL_CREDIT_CHUNKS as u64 * (FRAME_LEN_MAX as u64) < USELESS_BURST_BYTES / 2);
    assert!(SYNC_PAGE_ITEMS_MAX * 2 * Announcement::ENCODED_LEN + 64 < FRAME_LEN_MAX);
    assert!((COMMITMENTS_MAX * (Announcement::ENCODED_LEN + 1)) < SYNC_BURST_BYTES as usize);
};
