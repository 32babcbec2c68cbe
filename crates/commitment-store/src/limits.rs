//! Every bound on the store's memory and traffic, with the behavior at the limit.

pub use witness_api_types::limits::{COMMITMENTS_MAX, SCHEDULE_TURNS_MAX};
use witness_commitment::Announcement;
use witness_primitives::{KIB, MIB, SECOND_US};
use witness_wire::FRAME_LEN_MAX;

use crate::height_set::HEIGHT_RANGES_MAX;

/// Announcements that wait for the schedule. Beyond it, the oldest one of the sender with the most
/// is removed, and left to reconciliation.
pub const UNSCHEDULED_ANNOUNCEMENTS_MAX: usize = 4096;
/// Block hashes without a header per (height, signer). Further ones wait for their headers, unless they
/// are announced near the latest header and at least 1 s apart.
pub const BLOCKS_PER_HEIGHT_MAX: usize = 4;
/// The same at a sentry whose headers do not show the tip, whose private peers have no other source.
pub const SENTRY_BLOCKS_PER_HEIGHT_MAX: usize = 1024;
/// The highest restored commitments, which a start verifies. Lower ones are verified at their first
/// use, or else at the following rate, which takes 3 ms of each 50 ms.
pub const START_VERIFICATIONS_MAX: usize = 64;
pub const VERIFICATION_BURST_COMMITMENTS: u64 = 32;
pub const VERIFICATION_COMMITMENTS_PER_S: u64 = 640;
/// Finalized commitments are kept for `FINALIZED_HEIGHTS_RETAINED` heights, and for as long as their bodies.
pub const FINALIZED_HEIGHTS_RETAINED: u64 = 1024;
/// The longest wait of a header for another record's write. It exceeds a block interval, so that a
/// running chain has no fsync for headers.
pub const DEFERRED_RECORD_DELAY_US: u64 = 3 * SECOND_US;
/// Beyond it, the oldest item of the offender with the most items is removed. A proof is removed
/// only while proofs fill more than half, and a verdict while verdicts fill more than a quarter.
pub const EVIDENCE_ITEMS_MAX: usize = 1024;

/// Heights on each side of the latest header to which no signer's quota applies.
pub const NEAR_HEIGHT_COUNT: u64 = 16;
/// One signer's other commitments without a header: 32 times the chain's rate. At zero they are
/// refused, and requested again later. Catch-up is exempt.
pub const SIGNER_BURST_COMMITMENTS: u64 = 1024;
pub const SIGNER_COMMITMENTS_PER_S: u64 = 16;
/// One signer's commitments far above the tip, while the headers show it. Further ones wait for their headers.
pub const EARLY_COMMITMENTS_MAX: usize = 2048;
/// One signer's proofs, and commitments from reconciliation, that are forwarded. At zero, a proof
/// waits, and peers learn of a commitment by their own reconciliation.
pub const FORWARD_BURST_COMMITMENTS: u64 = 64;
pub const FORWARD_COMMITMENTS_PER_S: u64 = 2;
/// All signers' commitments far from the latest header that are forwarded although they are not live.
/// Their duplicates fit in a peer's budget for control frames. At zero, a peer's header recovers them.
pub const SHARED_FORWARD_BURST_COMMITMENTS: u64 = 2 * SIGNER_BURST_COMMITMENTS;
pub const SHARED_FORWARD_COMMITMENTS_PER_S: u64 = 2 * SIGNER_COMMITMENTS_PER_S;

/// Signatures in one `SyncReply`, which take 6 ms to verify. A longer answer is split into pages.
pub const SYNC_PAGE_SIGNATURES_MAX: usize = 128;
/// Commitments and buckets that one reply for repair examines. The rest is left to the next page.
pub const SYNC_PAGE_STEPS_MAX: usize = 1024;
/// A page for catch-up is truncated only if it has this many signatures.
pub const SEGMENT_PAGE_SIGNATURES: usize = 256;
/// Turns that one request names. Lower ones are left to the next request.
pub const SEGMENT_TURNS_MAX: usize = 128;
/// Requests that a peer may have open. Further ones are useless frames.
pub const SEGMENT_OPEN_REQUESTS_MAX: usize = 8;
/// One identity's signatures on the full pages that catch-up awaits: a full store with its proofs
/// and tombstones. Further ones are replies without news.
pub const SEGMENT_BURST_SIGNATURES: u64 = 4 * COMMITMENTS_MAX as u64;
pub const SEGMENT_SIGNATURES_PER_S: u64 = 16;
/// Stored ranges of heights at which the node may have signed. Beyond it, the smallest gaps are added.
pub const UNRECOVERED_RANGES_MAX: usize = 256;
/// Digests in one `SyncRequest`. Lower heights are left to the next request.
pub const SYNC_DIGESTS_MAX: usize = 256;
/// This node's requests to one identity, together with the replies without news. At zero, only catch-up
/// sends the next request.
pub const SYNC_READ_BURST_BYTES: u64 = MIB;
pub const SYNC_READ_BYTES_PER_S: u64 = 4 * KIB;
/// Replies that each identity gets whatever others request. At zero, it uses the shared budget. The rate
/// exceeds two full pages within the timeout of catch-up, so no load makes an honest holder miss that.
pub const SYNC_PEER_BURST_BYTES: u64 = 256 * KIB;
pub const SYNC_PEER_BYTES_PER_S: u64 = 128 * KIB;
/// Replies to one identity, however small. At zero, the next one waits, so a request that does not is useless.
pub const SYNC_PEER_BURST_REPLIES: u64 = 128;
pub const SYNC_PEER_REPLIES_PER_S: u64 = 200;
/// Replies beyond an identity's bytes, to all peers in turn. At zero, they wait. Observers have a separate one.
pub const SYNC_SHARED_BURST_BYTES: u64 = 8 * MIB;
pub const SYNC_SHARED_BYTES_PER_S: u64 = 4 * MIB;

/// Open lookups, beyond which a further read of this node waits for one of them to end.
pub const LOOKUPS_MAX: usize = 1024;
/// How often a lookup may be forwarded: over five times the diameter of a mesh of six hops.
pub const LOOKUP_HOP_LIMIT: u8 = 32;
/// Rounds of lookups for this node's own reads and downloads. Further ones wait. Each rate of
/// lookups has a burst of 4 s.
pub const OWN_LOOKUPS_PER_S: u64 = 16;
/// The rate that the lookups of private and configured peers share with all other rounds, which
/// precede them. Further ones wait briefly, and are then only answered.
pub const FORWARDED_LOOKUPS_PER_S: u64 = 40;
/// Lookups of one roster node, and of all, that are forwarded to the peers that they cannot dial.
pub const PEER_LOOKUPS_PER_S: u64 = 4;
pub const ROSTER_LOOKUPS_PER_S: u64 = 7;
/// Lookups that are answered on one connection. Further ones are useless frames.
pub const LOOKUP_REPLIES_PER_S: u64 = 64;

const _: () = assert!(
    OWN_LOOKUPS_PER_S + FORWARDED_LOOKUPS_PER_S + ROSTER_LOOKUPS_PER_S < LOOKUP_REPLIES_PER_S
);
// The last key of a page adds up to five signatures, and a report has five lists of ranges.
const _: () = assert!(
    (SEGMENT_PAGE_SIGNATURES + 5) * (Announcement::ENCODED_LEN + 3)
        + 5 * 16 * (HEIGHT_RANGES_MAX + SEGMENT_TURNS_MAX)
        + 256
        < FRAME_LEN_MAX
);
