//! Reconciliation of commitments between peers.
//!
//! A node asks its peers on connect, after a change of the schedule or the witness limit, and for a
//! header that has no commitment. A *pass* covers a range of heights from the highest down, one
//! request at a time. Each request carries digests of what the node has, so peers that agree
//! exchange two small frames. Both ends limit the traffic by delaying their own next frame.
//!
//! Catch-up, and its digests, also cover the choices that were removed below finality.

mod catch_up;
mod client;
mod height_set;
mod pass;
mod probe;
mod queries;
mod quorum;
mod report;
mod server;
mod vote;

pub(crate) use catch_up::{CatchUp, DiskState};
pub(crate) use client::SyncClient;
pub(crate) use height_set::HeightSet;
pub(crate) use queries::Queries;
pub(crate) use server::SyncServer;

use witness_commitment::Announcement;
use witness_primitives::TokenBucket;

use crate::limits::{SYNC_READ_BURST_BYTES, SYNC_READ_BYTES_PER_S};

type ReadBudget = TokenBucket<SYNC_READ_BURST_BYTES, SYNC_READ_BYTES_PER_S>;

/// What budgets charge for a frame without its lists, and for one item of each list.
const FRAME_COST: u64 = 80;
const ANNOUNCEMENT_COST: u64 = Announcement::ENCODED_LEN as u64 + 3;
/// What a reply is charged for each removed signature that it is the first to need since the start. The
/// shared budget then permits 2,000 verifications per second.
const VERIFICATION_COST: u64 = 2048;
const DIGEST_COST: u64 = 32;
const TURN_COST: u64 = 56;
const RANGE_COST: u64 = 16;

/// Ranges in each list of a `CatchUpReport`, and in each set of heights that a peer can add to.
const HEIGHT_RANGES_MAX: usize = 16;
/// Turns in one `CatchUpRequest`. Higher ones are left to the next pass.
const REQUEST_TURNS_MAX: usize = 32;

fn count_signatures(reply: &witness_wire::SyncReply) -> usize {
    reply.announcements.len() + 2 * reply.equivocations.len()
}
