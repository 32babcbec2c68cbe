//! The ways to publish and read a witness. Each call returns its time, and then checks its answer.

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::block::Block;
use crate::network::{Relay, TIMEOUT, run_command};

const WITNESS_FILE_NAME: &str = "witness.bin";
const CLIENTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients");

#[derive(Clone, Copy)]
pub enum Interface {
    /// A new TCP connection and the least HTTP that the relay accepts, which times the server alone.
    Http,
    /// The `witness-client` crate, on its open connection.
    Client,
    /// Its `read_all`, which `Session` uses, and which allocates the witness's memory.
    ClientReadAll,
    /// The same through shared memory.
    Shared,
    /// The sessions in `clients/`, on an open connection. A read reuses the memory of an earlier one.
    Go,
    Python,
    /// A `witness-relay publish` or `get` process, with the witness in a file.
    Cli,
}

impl Interface {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Http => "http",
            Self::Client => "client",
            Self::ClientReadAll => "client read_all",
            Self::Shared => "client shared",
            Self::Go => "go",
            Self::Python => "python",
            Self::Cli => "cli",
        }
    }

    pub async fn time_publish(self, relay: &Relay, block: &Block) -> Result<Duration> {
        let Block { height, block_hash, witness } = block;
        if let Self::Cli | Self::Go | Self::Python = self {
            // Otherwise the relay's fsync could wait for this file.
            write_durably(relay, witness)?;
        }
        let (start, mut driver_time) = (Instant::now(), None);
        match self {
            Self::Http => drop(send_request(relay, "PUT", block, witness).await?),
            Self::Go | Self::Python => {
                driver_time = Some(run_driver(self, relay, block, &["publish"]).await?)
            }
            Self::Client | Self::ClientReadAll | Self::Shared => {
                relay.client.publish_witness(*height, *block_hash, witness.clone()).await?;
            }
            Self::Cli => run_cli(relay, "publish", block, &[WITNESS_FILE_NAME]).await?,
        }
        let elapsed = driver_time.unwrap_or(start.elapsed());
        block.verify_commitment(&relay.client).await?;
        Ok(elapsed)
    }

    /// `buffer` has the witness's length and mapped pages, as a validator's reused buffer does.
    pub async fn time_read(
        self,
        relay: &Relay,
        block: &Block,
        buffer: &mut Vec<u8>,
    ) -> Result<Duration> {
        let path = relay.directory.join(WITNESS_FILE_NAME);
        let (start, mut driver_time) = (Instant::now(), None);
        match self {
            Self::Http => {
                send_request(relay, "GET", block, &[]).await?.read_exact(buffer).await?;
            }
            Self::Client => {
                let call = relay.client.stream_witness(block.height, block.block_hash, TIMEOUT);
                call.await?.read_into(buffer).await?;
            }
            Self::ClientReadAll | Self::Shared => {
                let is_shared = matches!(self, Self::Shared);
                let client = if is_shared { &relay.shared_client } else { &relay.client };
                let stream = client.stream_witness(block.height, block.block_hash, TIMEOUT).await?;
                ensure!(stream.is_shared() == is_shared, "the relay has no shared buffer");
                let (witness, elapsed) = (stream.read_all().await?, start.elapsed());
                return block.verify_witness(&witness.bytes).map(|()| elapsed);
            }
            Self::Go | Self::Python => {
                driver_time = Some(run_driver(self, relay, block, &["read", "read"]).await?)
            }
            Self::Cli => run_cli(relay, "get", block, &["--output", WITNESS_FILE_NAME]).await?,
        }
        let elapsed = driver_time.unwrap_or(start.elapsed());
        if let Self::Cli | Self::Go | Self::Python = self {
            *buffer = fs::read(&path)?;
            fs::remove_file(&path)?;
        }
        block.verify_witness(buffer)?;
        // The next read must not pass on these bytes.
        buffer.fill(0);
        Ok(elapsed)
    }
}

/// Writes `bytes` to the witness file beside the relay's data. Returns the time, with the fsync.
pub fn write_durably(relay: &Relay, bytes: &[u8]) -> Result<Duration> {
    let mut file = fs::File::create(relay.directory.join(WITNESS_FILE_NAME))?;
    let start = Instant::now();
    file.write_all(bytes)?;
    file.sync_all()?;
    Ok(start.elapsed())
}

/// Runs `calls` in one session of a conformance driver, and returns the time of the last one.
async fn run_driver(
    interface: Interface,
    relay: &Relay,
    block: &Block,
    calls: &[&str],
) -> Result<Duration> {
    let (program, arguments) = match interface {
        Interface::Go => ("go", &["-C", "go", "run", "./internal/conformance"][..]),
        _ => ("python3", &["-B", "python/conformance.py"][..]),
    };
    let mut command = Command::new(program);
    command.args(arguments).args([&relay.api_address.to_string(), &relay.token]);
    command.current_dir(CLIENTS_DIRECTORY).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut driver = command.spawn().with_context(|| format!("cannot start {program}"))?;
    let mut input = driver.stdin.take().context("no standard input")?;
    let mut output = BufReader::new(driver.stdout.take().context("no standard output")?).lines();
    let mut result = Value::Null;
    for call in ["put_chain"].iter().chain(calls) {
        let command = json!({
            "id": 0, "call": call, "timeout_ms": TIMEOUT.as_millis(), "view": { "epoch": 0, "turns": [] },
            "height": block.height, "block_hash": block.block_hash,
            "path": relay.directory.join(WITNESS_FILE_NAME),
        });
        input.write_all(format!("{command}\n").as_bytes()).await?;
        result = output.next_line().await?.context("the driver has exited")?.parse()?;
        ensure!(result["error"].is_null(), "{call} failed: {result}");
        // The writeback of a read's output would delay the next call.
        if *call == "read" {
            fs::File::open(relay.directory.join(WITNESS_FILE_NAME))?.sync_all()?;
        }
    }
    drop(input);
    driver.wait().await?;
    Ok(Duration::from_secs_f64(result["elapsed_s"].as_f64().context("no elapsed_s")?))
}

async fn run_cli(relay: &Relay, name: &str, block: &Block, arguments: &[&str]) -> Result<()> {
    let mut command = relay.build_command();
    command.args([name, &block.height.to_string(), &block.block_hash.to_string()]);
    command.args(["--api-address", &relay.api_address.to_string()]).args(arguments);
    run_command(&mut command).await.map(drop)
}

/// Returns the connection at the start of a successful response's body.
async fn send_request(
    relay: &Relay,
    method: &str,
    block: &Block,
    body: &[u8],
) -> Result<BufReader<TcpStream>> {
    let mut stream = TcpStream::connect(relay.api_address).await?;
    stream.set_nodelay(true)?;
    let (Block { height, block_hash, .. }, token, len) = (block, &relay.token, body.len());
    let head = format!(
        "{method} /v1/witnesses/{height}/{block_hash} HTTP/1.1\r\nHost: relay\r\n\
         Authorization: Bearer {token}\r\nContent-Length: {len}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await?;
    stream.write_all(body).await?;
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head).await? > "\r\n".len() {}
    ensure!(head.starts_with("HTTP/1.1 200"), "{method} at height {height} failed: {head}");
    Ok(stream)
}
