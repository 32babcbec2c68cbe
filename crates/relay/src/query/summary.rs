//! Both ends of the query for a node's summary of recent blocks.

use std::collections::BTreeMap;

use witness_client::types::TimelineBody;
use witness_commitment::{ChainId, PublicKey};
use witness_primitives::Timestamp;
use witness_protocol::wire::{
    Accusation, BlockSummary, SignedSummary, Summary, SummaryRequest, Wait,
};
use witness_protocol::{BlockId, Message};
use witness_transport::Session;

use super::QueryError;
use crate::api::ApiHandle;
use crate::delay_cause::{find_main_flow, list_longest_waits};
use crate::engine_handle::Clock;
use crate::state::RelayState;

/// The `kind` of an accusation for requests that were not answered in time. That is no offense.
pub const STALL_KIND: &str = "stall";
/// The accusations of one summary: half for evidence, and half for stalls.
pub const ACCUSATIONS_MAX: usize = 32;
/// An honest summary has less than two thirds of this length. A longer one is invalid.
const CONTENT_LEN_MAX: usize = 16 << 10;
/// The evidence items that are copied in one call of the core.
const EVIDENCE_PAGE_ITEMS: usize = 128;

/// A summary with a valid signature, and the relation of its clock to the local wall clock.
#[derive(Clone, Debug)]
pub struct TimedSummary {
    pub summary: Summary,
    pub signed: SignedSummary,
    /// The local time at which the node's clock showed `summary.replied_at`.
    pub replied_at: Timestamp,
    /// The bound on the error of `replied_at`: half of the round trip.
    pub uncertainty_us: u64,
}

impl TimedSummary {
    /// Returns how far the node's clock is ahead of the local one.
    pub fn get_clock_offset_us(&self) -> i64 {
        (self.summary.replied_at.min(i64::MAX as u64) as i64)
            .saturating_sub_unsigned(self.replied_at)
    }
}

/// Sends the one request of `session`. With no `blocks`, the reply still compares the clocks.
pub async fn request_summary(
    session: &mut Session,
    chain_id: &ChainId,
    blocks: &[BlockId],
) -> Result<TimedSummary, QueryError> {
    let request = Message::SummaryRequest(SummaryRequest { blocks: blocks.to_vec() });
    let clock = Clock::start();
    session.send_message(&request).await?;
    let Message::Summary(mut signed) = session.receive_message().await? else {
        return Err(QueryError::InvalidReply);
    };
    let received_at = clock.get_time();
    let summary = (signed.content.len() <= CONTENT_LEN_MAX)
        .then(|| signed.verify_summary(chain_id, session.identity))
        .flatten()
        .ok_or(QueryError::InvalidReply)?;
    // The frame's buffer belongs to the pool of the chunks.
    signed.content = signed.content.to_vec().into();
    let processing_us = summary.replied_at.saturating_sub(summary.received_at);
    let uncertainty_us = (received_at - clock.get_start_time()).saturating_sub(processing_us) / 2;
    let replied_at = received_at - uncertainty_us;
    Ok(TimedSummary { summary, signed: *signed, replied_at, uncertainty_us })
}

/// Returns this node's summary as if it had answered its own query.
pub(crate) fn create_own_summary(
    relay: &RelayState,
    api: &ApiHandle,
    blocks: &[BlockId],
) -> TimedSummary {
    let clock = relay.engine.clock;
    let (received_at, offset_us) = (clock.get_time(), clock.measure_wall_offset_us());
    let to_wall_time = |time: Timestamp| time.saturating_add_signed(offset_us);
    let find_timeline = |block: &BlockId| {
        let bodies = api.list_timelines(block.height).into_iter();
        // After an equivocation, a block can have two.
        (bodies.filter(|body| body.timeline.block_hash == block.block_hash))
            .filter(|body| relay.engine.query_node(|node| node.is_timeline_current(&body.timeline)))
            .min_by_key(|body| body.timeline.completed_at.unwrap_or(Timestamp::MAX))
    };
    let bodies: Vec<_> =
        blocks.iter().take(SummaryRequest::BLOCKS_MAX).filter_map(find_timeline).collect();
    let (chain_id, is_ready, first_height) = relay.engine.query_node(|node| {
        let is_ready = node.get_status().waiting_for.is_none();
        (node.get_config().chain_id.clone(), is_ready, node.get_first_timeline_height())
    });
    let summary = Summary {
        received_at: to_wall_time(received_at),
        started_at: to_wall_time(clock.get_start_time()),
        release: crate::RELEASE.to_owned(),
        is_ready,
        first_height,
        blocks: bodies.iter().map(|body| summarize_block(body, to_wall_time)).collect(),
        accusations: list_accusations(relay, &bodies),
        replied_at: to_wall_time(clock.get_time()),
    };
    let signed = summary.sign(&chain_id, &relay.identity_key);
    TimedSummary { replied_at: summary.replied_at, uncertainty_us: 0, summary, signed }
}

fn summarize_block(body: &TimelineBody, to_wall_time: impl Fn(Timestamp) -> u64) -> BlockSummary {
    let timeline = &body.timeline;
    let to_wait = |(cause, duration_us): (&str, _)| Wait { cause: cause.to_owned(), duration_us };
    BlockSummary {
        block: BlockId { height: timeline.height, block_hash: timeline.block_hash },
        announced_at: to_wall_time(timeline.announced_at),
        completed_at: timeline.completed_at.map(&to_wall_time),
        is_published_here: timeline.is_published_here(),
        first_copy_sent_at: timeline.first_copy_sent_at.map(&to_wall_time),
        estimate_mbit: find_main_flow(timeline).map_or(0, |flow| flow.estimate_min_mbit as u32),
        waits: list_longest_waits(body).into_iter().map(to_wait).collect(),
    }
}

/// Names the offenders of the latest evidence, and the peers with the longest stalls in `bodies`.
/// The identities of private peers stay private.
fn list_accusations(relay: &RelayState, bodies: &[TimelineBody]) -> Vec<Accusation> {
    let (mut latest_ids, mut after_id) = (BTreeMap::new(), 0);
    while let items @ [.., last] =
        &relay.engine.query_node(|node| node.list_evidence(after_id, EVIDENCE_PAGE_ITEMS))[..]
    {
        latest_ids.extend(items.iter().map(|it| ((it.offender, it.offense.get_kind()), it.id)));
        after_id = last.id;
    }
    let mut stall_times_us = BTreeMap::new();
    for stall in bodies.iter().flat_map(|body| &body.timeline.stalls) {
        *stall_times_us.entry((stall.peer, STALL_KIND)).or_default() += stall.duration_us;
    }
    let select_highest = |scores: BTreeMap<(PublicKey, &str), u64>| {
        let mut scores = Vec::from_iter(scores);
        scores.retain(|((offender, _), _)| !relay.network_config.private_peers.contains(offender));
        scores.sort_by_key(|(_, score)| std::cmp::Reverse(*score));
        (scores.into_iter().take(ACCUSATIONS_MAX / 2))
            .map(|((offender, kind), _)| Accusation { offender, kind: kind.to_owned() })
            .collect::<Vec<_>>()
    };
    [select_highest(latest_ids), select_highest(stall_times_us)].concat()
}
