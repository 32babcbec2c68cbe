//! Catch-up and repair, which both exchange `SyncRequest` and `SyncReply`.
//!
//! **Catch-up** decides at which heights a node may accept and sign after a start. A request names turns
//! of the requester's schedule. The reply lists what the peer holds of those producers, and has its
//! *vote* for each height. Its *fence* is where it knows of a commitment that it has not listed. Outside
//! the fence, the vote also applies to turns that the request did not name, or that arrive later.
//!
//! **Repair** recovers announcements that a running node has missed or refused.

mod catch_up;
mod client;
mod page;
mod queries;
mod recovery;
mod repair;
mod report;
mod segments;
mod server;
mod session;
mod tally;
mod vote;

pub(crate) use catch_up::CatchUp;
pub(crate) use client::SyncClient;
pub(crate) use queries::Queries;
pub(crate) use recovery::{DiskState, Recovery};
pub(crate) use server::SyncServer;

use witness_commitment::{Announcement, ChainId, PublicKey};
use witness_primitives::TokenBucket;
use witness_wire::{SyncReply, SyncRequest};

use crate::chain::Chain;
use crate::limits::{SYNC_READ_BURST_BYTES, SYNC_READ_BYTES_PER_S};
use crate::table::Table;
use crate::tombstones::Tombstones;

/// The parts of the store that requests and replies use.
pub(crate) struct SyncState<'a> {
    pub chain_id: &'a ChainId,
    pub chain: &'a Chain,
    pub table: &'a mut Table,
    pub tombstones: &'a Tombstones,
    pub catch_up: &'a mut CatchUp,
}

type ReadBudget = TokenBucket<SYNC_READ_BURST_BYTES, SYNC_READ_BYTES_PER_S>;

/// What budgets charge for a frame without its lists, and for one item of each list.
const FRAME_COST: u64 = 80;
const ANNOUNCEMENT_COST: u64 = Announcement::ENCODED_LEN as u64 + 3;
const DIGEST_COST: u64 = 32;
const TURN_COST: u64 = 56;
const RANGE_COST: u64 = 16;

fn compute_request_cost(request: &SyncRequest) -> u64 {
    let turn_count = request.get_turns().len() as u64;
    FRAME_COST + request.digests.len() as u64 * DIGEST_COST + turn_count * TURN_COST
}

fn count_signatures(reply: &SyncReply) -> usize {
    reply.announcements.len() + 2 * reply.equivocations.len()
}

/// Returns the producer at `height` in the requester's schedule, if `request` names that turn.
fn find_named_producer(request: &SyncRequest, height: u64) -> Option<PublicKey> {
    let turns = request.get_turns();
    let turn = turns.get(turns.partition_point(|turn| turn.last_height < height))?;
    (turn.first_height <= height).then_some(turn.producer)
}
