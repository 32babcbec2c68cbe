//! API clients other than the validator.

use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use witness_checker::{Client, Content, Event};
use witness_client::types::Hash;
use witness_scenario::Block;

use super::describe_failure;
use crate::real::relay::Relay;
use crate::real::run::Run;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
const AUDIT_READ_COUNT: usize = 4;

/// Makes the requests of every `[[readers]]` section that selects this node.
pub async fn run_readers(run: &Run, relay: &Relay) {
    let plan = &run.testnet.plan;
    let mut requests = Vec::new();
    for (reader_index, nodes) in run.select_reader_nodes().await.iter().enumerate() {
        if nodes.contains(&relay.index) {
            requests.extend(plan.draw_reader_requests(reader_index, relay.index));
        }
    }
    if !run.previous_records.is_empty() {
        let now_ms = run.clock.get_time_ms();
        requests.retain(|request| request.at_ms >= now_ms);
    }
    join_all(requests.into_iter().map(|request| async move {
        run.clock.sleep_until(request.at_ms).await;
        if run.is_responsive(relay) {
            read_witness_once(relay, &plan.blocks[request.block_sequence]).await;
        }
    }))
    .await;
}

/// At the end of the run, reads the node's own witnesses that its validator has not finalized.
pub async fn audit_witnesses(run: &Run, relay: &Relay) {
    let finalized_height = run.get_finalized_height(relay);
    let plan = &run.testnet.plan;
    let mut blocks = plan.list_unfinalized_blocks(relay.index, finalized_height).peekable();
    if blocks.peek().is_some()
        && run.is_responsive(relay)
        && relay.client.check_readiness().await.is_ok()
    {
        relay.record_event(Event::AuditStarted { finalized_height });
        let read_block = |block| read_witness_once(relay, block);
        stream::iter(blocks).for_each_concurrent(AUDIT_READ_COUNT, read_block).await;
    }
}

/// Reads the whole witness without retries, hashing it as it arrives, and records the result.
pub async fn read_witness_once(relay: &Relay, block: &Block) {
    let read = async {
        let call = relay.client.get_witness(block.height, Hash(block.block_hash), READ_TIMEOUT);
        let mut stream = call.await?;
        let mut hasher = Box::new(blake3::Hasher::new());
        while let Some(bytes) = stream.read_bytes().await? {
            hasher.update(&bytes);
        }
        Ok(Content { len: hasher.count(), root: hasher.finalize().into() })
    };
    let (block, client) = (block.sequence, Client::Reader);
    relay.record_event(match read.await {
        Ok(content) => Event::WitnessRead { block, client, content },
        Err(error) => Event::ReadFailed { block, client, reason: describe_failure(&error) },
    });
}
