//! A node with a relay in its own process. It produces the next three blocks, and validates them.
//!
//! Usage: `embedded CONFIG_FILE`

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use witness_relay::types::{ChainView, Hash, PostedHeader, Verdict, VersionedTurn};
use witness_relay::{Bytes, Config, Relay};

const EPOCH: u64 = 0;
const TIMEOUT: Duration = Duration::from_secs(10);

#[tokio::main]
async fn main() -> Result<()> {
    let config_file = std::env::args_os().nth(1).context("usage: embedded CONFIG_FILE")?;
    run_node(Path::new(&config_file)).await
}

pub async fn run_node(config_file: &Path) -> Result<()> {
    let relay = Relay::start(Config::load(config_file)?).await?;

    // A real node takes the view and the headers from its chain.
    let status = relay.get_status().await?;
    let producer = *status.producers.first().context("the relay has no producer key")?;
    let turns = vec![VersionedTurn { first_height: 1, last_height: 100_000, producer, version: 1 }];
    let view = ChainView { epoch: EPOCH, turns, finalized_height: None, roster_version: None };
    relay.put_chain(view, Vec::new()).await?;

    for height in (status.finalized_height.unwrap_or(0) + 1..).take(3) {
        let block_hash = Hash([height as u8; 32]);
        let header = PostedHeader { height, block_hash, producer, witness_root: None };

        // The producer:
        let bytes = Bytes::from(vec![height as u8; 20 << 20]);
        relay.publish_witness(EPOCH, header, bytes, TIMEOUT).await?;

        // Every validator:
        relay.post_headers(EPOCH, vec![header]).await?;
        let witness = relay.read_witness(height, block_hash, TIMEOUT).await?;
        let verdict = execute_block(height, &witness.chunks);
        relay.post_verdict(witness.commitment, verdict).await?;
        relay.put_finalized(EPOCH, height).await?;
        println!("block {height}: root {}, {verdict:?}", witness.commitment.witness_root);
    }
    Ok(relay.shutdown().await?)
}

/// Stands in for execution. A real validator returns `Verdict::Error` for its own failures.
fn execute_block(height: u64, chunks: &[Bytes]) -> Verdict {
    let is_valid = chunks.iter().all(|chunk| chunk.iter().all(|byte| *byte == height as u8));
    if is_valid { Verdict::Valid } else { Verdict::Invalid }
}
