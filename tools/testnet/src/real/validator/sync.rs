//! The client of a scenario's sync.

use std::time::Duration;

use tokio::time::sleep;
use witness_checker::{Client, Content, Event};

use super::{RETRY_DELAY, describe_failure};
use crate::real::relay::Relay;
use crate::real::run::Run;

const WITNESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads the range of this node, if it has one, and resumes after every failure.
pub async fn run_sync(run: &Run, relay: &Relay) {
    let plan = &run.testnet.plan;
    let Some(sync) = plan.find_sync(relay.index) else { return };
    let mut blocks = plan.list_sync_blocks(sync);
    let is_read = |event: &Event| matches!(event, Event::WitnessRead { client: Client::Sync, .. });
    let records = run.previous_records.iter().filter(|record| record.node == relay.index);
    blocks.drain(..records.filter(|record| is_read(&record.event)).count());
    let Some(first_block) = blocks.first() else { return };
    run.clock.sleep_until(sync.at_ms).await;
    blocks.iter().for_each(|it| relay.record_event(Event::HeaderSubmitted { block: it.sequence }));
    let headers = blocks.iter().map(|block| run.testnet.keys.build_header(block).into()).collect();
    let heights = first_block.height..=sync.last_height;
    let mut range = relay.client.sync_witnesses(heights, headers, WITNESS_TIMEOUT);
    for block in blocks.iter().map(|block| block.sequence) {
        let witness = loop {
            match range.read_witness().await {
                Ok(witness) => break witness.expect("the range has a witness for each block"),
                Err(error) => {
                    let reason = describe_failure(&error);
                    relay.record_event(Event::ReadFailed { block, client: Client::Sync, reason });
                    sleep(RETRY_DELAY).await;
                }
            }
        };
        // This task also reads the live blocks.
        let hash_witness = move || Content {
            len: witness.bytes.len() as u64,
            root: blake3::hash(&witness.bytes).into(),
        };
        let content =
            tokio::task::spawn_blocking(hash_witness).await.expect("hashing does not panic");
        relay.record_event(Event::WitnessRead { block, client: Client::Sync, content });
    }
}
