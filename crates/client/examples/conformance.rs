//! The driver through which `tests/test_conformance.py` calls a `Session`. That file has the protocol.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::StreamExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use witness_client::types::{ChainView, Hash, PostedHeader, Roster, Verdict, VerdictBody};
use witness_client::{Client, Error, Result, Session};

#[derive(Deserialize)]
struct Command {
    id: u64,
    timeout_ms: u64,
    #[serde(flatten)]
    call: Call,
}

#[derive(Deserialize)]
#[serde(tag = "call", rename_all = "snake_case")]
enum Call {
    PutChain { view: ChainView, headers: Vec<PostedHeader> },
    PutRoster { roster: Roster },
    PostHeaders { headers: Vec<PostedHeader> },
    PostVerdict { height: u64, block_hash: Hash, result: Verdict, witness_root: Hash },
    PutFinalized { height: u64 },
    Synchronize,
    FollowEvents,
    Publish { height: u64, block_hash: Hash, path: PathBuf },
    Sync { height: u64, last_height: u64, headers: Vec<PostedHeader>, path: PathBuf },
    ReadOnce { height: u64, block_hash: Hash, path: PathBuf },
    Read { height: u64, block_hash: Hash, path: PathBuf },
}

async fn run_call(session: &Session, call: Call, timeout: Duration) -> Result<Value> {
    match call {
        Call::PutChain { view, headers } => session.put_chain_with_headers(&view, &headers).await?,
        Call::PutRoster { roster } => session.put_roster(&roster).await?,
        Call::PostHeaders { headers } => session.post_headers_with_roots(&headers).await?,
        Call::PostVerdict { height, block_hash, result, witness_root } => {
            let body = VerdictBody { result, witness_root: Some(witness_root) };
            session.submit_verdict(height, block_hash, body).await?;
        }
        Call::PutFinalized { height } => session.put_finalized(height).await?,
        Call::Synchronize => session.synchronize_state().await?,
        Call::FollowEvents => drop(tokio::spawn(session.follow_events().for_each(async |_| ()))),
        Call::Publish { height, block_hash, path } => {
            let witness = std::fs::read(path).expect("the test has written the file").into();
            return Ok(json!(session.publish_witness(height, block_hash, witness, timeout).await?));
        }
        Call::Sync { height, last_height, headers, path } => {
            let mut file = std::fs::File::create(path).expect("the test's directory is writable");
            let mut range = session.sync_witnesses(height..=last_height, headers, timeout);
            while let Some(witness) = range.read_witness().await? {
                file.write_all(&witness.bytes).expect("the disk has space");
            }
        }
        Call::ReadOnce { height, block_hash, path } => {
            let client = session.client().with_shared_memory();
            let witness = client.get_witness(height, block_hash, timeout).await?.read_all().await?;
            std::fs::write(path, witness.bytes).expect("the test's directory is writable");
        }
        Call::Read { height, block_hash, path } => {
            let witness = session.wait_for_witness(height, block_hash, timeout).await?;
            std::fs::write(path, witness.bytes).expect("the test's directory is writable");
            return Ok(json!({ "witness_root": witness.witness_root }));
        }
    }
    Ok(json!({}))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let session = Session::new(Client::new(&arguments[1], &arguments[2])?);
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let (Command { id, timeout_ms, call }, session) =
            (serde_json::from_str(&line)?, session.clone());
        tokio::spawn(async move {
            let result = run_call(&session, call, Duration::from_millis(timeout_ms)).await;
            let mut result = result.unwrap_or_else(|error| {
                let (code, state, retryable) = (error.code(), error.state(), error.is_retryable());
                let signed = if let Error::Api { body, .. } = &error { body.signed } else { None };
                json!({
                    "error": error.to_string(), "code": code, "state": state, "signed": signed,
                    "retryable": retryable,
                })
            });
            result["id"] = id.into();
            println!("{result}");
        });
    }
    Ok(())
}
