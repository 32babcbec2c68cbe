//! A minimal validator. Standard input stands in for the chain: one JSON header per line.
//! `CHAIN_FILE` has the body of `PUT /v1/chain`, or of `PUT /v1/schedule`.
//!
//! Usage: `validator API_ADDRESS TOKEN_FILE CHAIN_FILE < HEADERS`

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::time::{Instant, sleep};
use witness_client::types::{ChainView, PostedHeader, Verdict};
use witness_client::{Client, Session};

const WITNESS_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Stands in for execution. A real validator returns `Verdict::Error` for its own failures.
fn execute_block(witness: &[u8]) -> Verdict {
    if witness.starts_with(b"invalid") { Verdict::Invalid } else { Verdict::Valid }
}

/// The session delivers an update that failed with a retryable error at its next call.
fn ignore_retryable(result: witness_client::Result<()>) -> witness_client::Result<()> {
    result.or_else(|error| if error.is_retryable() { Ok(()) } else { Err(error) })
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [api_address, token_file, chain_file] = &arguments[..] else {
        bail!("usage: validator API_ADDRESS TOKEN_FILE CHAIN_FILE < HEADERS");
    };
    let session = Session::new(Client::new(api_address, &std::fs::read_to_string(token_file)?)?);
    let json = std::fs::read(chain_file)?;
    let view = match serde_json::from_slice(&json) {
        Ok(schedule) => ChainView::from_schedule(0, &schedule),
        Err(_) => serde_json::from_slice(&json)?,
    };
    ignore_retryable(session.put_chain(&view).await)?;

    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let header @ PostedHeader { height, block_hash, .. } = serde_json::from_str(&line)?;
        ignore_retryable(session.post_headers_with_roots(&[header]).await)?;
        let witness = session.wait_for_witness(height, block_hash, WITNESS_TIMEOUT).await?;
        let verdict = execute_block(&witness.bytes);
        ignore_retryable(session.post_verdict(height, block_hash, verdict).await)?;
        ignore_retryable(session.put_finalized(height).await)?;
        let (witness_len, witness_root) = (witness.bytes.len(), witness.witness_root);
        let result = serde_json::to_string(&verdict)?;
        println!("block {height}: {witness_len} bytes, root {witness_root}, verdict {result}");
    }
    // No later call would deliver the last verdict and finality.
    let deadline = Instant::now() + WITNESS_TIMEOUT;
    while let Err(error) = session.synchronize_state().await {
        ensure!(error.is_retryable() && Instant::now() < deadline, error);
        sleep(RETRY_INTERVAL).await;
    }
    Ok(())
}
