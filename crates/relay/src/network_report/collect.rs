//! Selects the blocks of a report, and queries each member at a fixed rate.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use witness_client::network_report::NetworkReport;
use witness_commitment::{ChainId, PublicKey};
use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp, TokenBucket};
use witness_protocol::wire::SummaryRequest;
use witness_protocol::{BlockId, RecentBlock, Roster};
use witness_transport::{HandshakeError, get_pool_capacity};

use super::analysis::{Answer, Survey, analyze_survey};
use crate::api::ApiHandle;
use crate::panics::spawn_blocking;
use crate::query::summary::{TimedSummary, create_own_summary, request_summary};
use crate::query::{QueryError, open_query};
use crate::state::RelayState;

/// 500 queries a second, which take about a third of the connector's thread.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const BATCH_QUERY_COUNT: usize = 5;
/// A query takes four round trips.
const QUERY_TIMEOUT: Duration = Duration::from_secs(4);
/// The longest wait for the deadline of the newest block. A block that needs more is omitted.
const DEADLINE_WAIT_US_MAX: u64 = 2 * SECOND_US;
/// Members times blocks. It allows the default of 10 blocks for the largest roster.
const DELIVERIES_MAX: usize = 200_000;

/// 8 reports at once, and then one in each `REPORT_INTERVAL_S`. Members allow more.
type ReportAllowance = TokenBucket<{ 7 * REPORT_INTERVAL_S }, 1>;
const REPORT_INTERVAL_S: u64 = 5;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReportError {
    #[error(
        "no active roster lists this relay, so members would refuse it: run the report at a roster \
         member, such as a sentry"
    )]
    NotMember,
    #[error(
        "block_count {block_count} is out of range: for this roster it must be 1 to {count_max}"
    )]
    BlockCount { block_count: usize, count_max: usize },
    #[error("another report is running: repeat the call after it")]
    Running,
    #[error(
        "a relay creates one report in {REPORT_INTERVAL_S} s, after a burst of 8: repeat the call later"
    )]
    RateLimited,
}

pub(crate) struct ReportLimiter {
    running_report: Arc<Semaphore>,
    allowance: Mutex<ReportAllowance>,
}

impl Default for ReportLimiter {
    fn default() -> Self {
        Self { running_report: Arc::new(Semaphore::new(1)), allowance: Mutex::default() }
    }
}

impl ReportLimiter {
    fn admit_report(&self, now: Timestamp) -> Result<OwnedSemaphorePermit, ReportError> {
        let permit =
            self.running_report.clone().try_acquire_owned().or(Err(ReportError::Running))?;
        let is_allowed = self.allowance.lock().try_charge(now, REPORT_INTERVAL_S);
        is_allowed.then_some(permit).ok_or(ReportError::RateLimited)
    }
}

/// Reports on the latest `block_count` blocks up to `last_height`, or else up to the chain's tip.
pub(crate) async fn create_report(
    (relay, api): (&Arc<RelayState>, &ApiHandle),
    limiter: &ReportLimiter,
    block_count: usize,
    last_height: Option<u64>,
) -> Result<NetworkReport, ReportError> {
    let (roster, chain_id, deadline_ms) = relay.engine.query_node(|node| {
        (
            node.get_active_roster().cloned(),
            node.get_config().chain_id.clone(),
            node.get_deadline_ms(),
        )
    });
    let identity = relay.identity_key.get_public_key();
    let roster = roster.ok_or(ReportError::NotMember)?;
    let own_index = roster.find_index(&identity).ok_or(ReportError::NotMember)?;
    let count_max = SummaryRequest::BLOCKS_MAX.min(DELIVERIES_MAX / roster.nodes.len());
    if !(1..=count_max).contains(&block_count) {
        return Err(ReportError::BlockCount { block_count, count_max });
    }
    let clock = relay.engine.clock;
    let permit = limiter.admit_report(clock.get_time())?;

    let deadline_us = u64::from(deadline_ms) * MILLISECOND_US;
    let mut blocks = select_blocks(relay, deadline_us, block_count, last_height).await;
    let block_ids: Arc<[_]> = blocks.iter().map(|block| block.id).collect();
    let own_summary = create_own_summary(relay, api, &block_ids);
    let offset_us = clock.measure_wall_offset_us();
    (blocks.iter_mut().flat_map(|it| it.header_at.iter_mut().chain([&mut it.seen_at])))
        .for_each(|time| *time = time.saturating_add_signed(offset_us));
    let created_at = own_summary.replied_at;
    let answers = query_members(relay, &roster, &chain_id, block_ids, own_summary).await;
    let survey = Survey { chain_id, created_at, roster, own_index, deadline_us, blocks, answers };
    let analyze = move || (analyze_survey(&survey), permit).0;
    Ok(spawn_blocking(analyze).await.expect("the analysis panicked"))
}

/// Returns when the deadline of each returned block has passed.
async fn select_blocks(
    relay: &RelayState,
    deadline_us: u64,
    block_count: usize,
    last_height: Option<u64>,
) -> Vec<RecentBlock> {
    let list_due_blocks = |now: Timestamp, last_height: Option<u64>| {
        let mut blocks = relay.engine.query_node(|node| {
            let mut blocks = node.list_recent_blocks();
            // A commitment without a timeline is from before the start, so its time is unknown.
            blocks.retain(|it| it.witness_len.is_some() || node.get_commitment(it.id).is_none());
            blocks
        });
        blocks.retain(|it| Some(it.id.height) <= last_height && it.seen_at + deadline_us <= now);
        blocks.split_off(blocks.len().saturating_sub(block_count))
    };
    let last_height =
        last_height.or_else(|| relay.engine.query_node(|it| it.get_status().tip_height));
    let now = relay.engine.clock.get_time();
    let blocks = list_due_blocks(now + DEADLINE_WAIT_US_MAX, last_height);
    let due_at = blocks.iter().map(|block| block.seen_at + deadline_us).fold(now, u64::max);
    sleep(Duration::from_micros(due_at - now)).await;
    list_due_blocks(due_at, last_height)
}

/// Returns an answer for each node of `roster`. The queries run on the connector's thread, and end
/// if the caller is cancelled.
async fn query_members(
    relay: &Arc<RelayState>,
    roster: &Roster,
    chain_id: &ChainId,
    blocks: Arc<[BlockId]>,
    own_summary: TimedSummary,
) -> Vec<Answer> {
    let mut addresses = relay.engine.query_node(|node| node.list_admitted_peers());
    let open_queries = Arc::new(Semaphore::new(get_pool_capacity().div_ceil(2)));
    let mut batches = interval(BATCH_INTERVAL);
    batches.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut queries = tokio::task::JoinSet::new();
    let mut own_summary = Some(own_summary);
    for (index, node) in roster.nodes.iter().enumerate() {
        if index % BATCH_QUERY_COUNT == 0 {
            batches.tick().await;
        }
        let permit = open_queries.clone().acquire_owned().await;
        let (identity, chain_id, blocks) = (node.identity, chain_id.clone(), blocks.clone());
        let address = addresses.remove(&identity).flatten().unwrap_or(node.address.clone());
        let own_summary = own_summary.take_if(|it| it.signed.signature.signer == identity);
        let (runtime, relay) = (relay.connector.get_runtime(), relay.clone());
        let query = async move {
            let result = match own_summary {
                Some(summary) => Ok(summary),
                None => query_member(&relay, (&address, identity), &chain_id, &blocks).await,
            };
            drop(permit);
            (index, Answer { address, result })
        };
        queries.spawn_on(query, runtime);
    }
    let mut answers = queries.join_all().await;
    answers.sort_by_key(|(index, _)| *index);
    answers.into_iter().map(|(_, answer)| answer).collect()
}

async fn query_member(
    relay: &RelayState,
    (address, identity): (&str, PublicKey),
    chain_id: &ChainId,
    blocks: &[BlockId],
) -> Result<TimedSummary, QueryError> {
    let query = async {
        let (mut session, _) =
            open_query(relay.connector.get_endpoint(), address, identity).await?;
        request_summary(&mut session, chain_id, blocks).await
    };
    let query = async { relay.run_until_banned(&identity, query).await.ok_or(QueryError::Banned)? };
    timeout(QUERY_TIMEOUT, query).await.map_err(|_| HandshakeError::Timeout("the query"))?
}
