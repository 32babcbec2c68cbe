//! `sync` and `import`, and the directory of witnesses that one writes and the other reads.
//!
//! It has `HEIGHT-BLOCK_HASH.witness` with the bytes, and beside it `.json` with the signed commitment.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::StreamExt;
use indicatif::{HumanBytes, ProgressBar};
use serde::Serialize;
use tokio::sync::Semaphore;
use witness_client::Client;
use witness_client::history::RangeWitness;
use witness_client::types::{CommitmentBody, Hash, PostedHeader, Signature};
use witness_commitment::Commitment;
use witness_protocol::limits::WITNESS_MIB_MAX;
use witness_relay::files::read_text;

use super::connection::ConnectionArguments;
use super::output::{create_progress_bar, format_bytes, format_witness_count};
use super::transfer::open_witness;

const PROGRESS_TEMPLATE: &str = "{wide_bar} {pos}/{len} witnesses, {msg}/s, {eta} left";
const WITNESS_EXTENSION: &str = "witness";
/// A relay looks up as many commitments in a second.
const CONCURRENT_IMPORTS_MAX: usize = 16;
/// The memory for the witnesses of concurrent imports. A relay admits as much at a time.
const IMPORT_BYTES_MAX: usize = 128 << 20;

#[derive(clap::Args)]
pub struct SyncArguments {
    /// The lowest height to read
    first_height: u64,
    /// The highest height to read
    last_height: u64,
    /// Write each witness and its commitment here. The command skips intact files that match --headers
    #[arg(long, short, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// A JSON list of the blocks' headers, as for POST /v1/headers, with one for each height
    #[arg(long, value_name = "FILE")]
    headers: PathBuf,
    /// How long to wait for each witness, and for a relay that restarts
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 30_000)]
    timeout_ms: u64,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct ImportArguments {
    /// Files named HEIGHT-BLOCK_HASH.witness, or directories of them as `sync` writes
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// How long to wait for each commitment
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 5000)]
    timeout_ms: u64,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Default, Serialize)]
struct Summary {
    witness_count: u64,
    byte_count: u64,
    /// The witnesses that the output directory had before.
    skipped_count: u64,
}

impl Summary {
    fn add_witness(&mut self, witness_len: u64, progress: &ProgressBar) {
        self.witness_count += 1;
        self.byte_count += witness_len;
        let byte_rate = self.byte_count as f64 / progress.elapsed().as_secs_f64();
        progress.set_message(HumanBytes(byte_rate as u64).to_string());
        progress.inc(1);
    }
}

pub async fn sync_witnesses(arguments: SyncArguments) -> Result<()> {
    let SyncArguments { first_height, last_height, output_directory, .. } = &arguments;
    ensure!(
        first_height <= last_height,
        "FIRST_HEIGHT {first_height} is above LAST_HEIGHT {last_height}"
    );
    let headers = read_headers(&arguments.headers)?;
    if let Some(height) = (*first_height..=*last_height).find(|it| !headers.contains_key(it)) {
        bail!("{} has no header at height {height}", arguments.headers.display());
    }
    let client = arguments.connection.create_client()?;
    // Otherwise a wrong address would be retried for the whole timeout.
    client.check_health().await?;
    let describe_failure = || format!("cannot write {}", output_directory.display());
    fs::create_dir_all(output_directory).with_context(describe_failure)?;
    let progress =
        create_progress_bar(PROGRESS_TEMPLATE, (last_height - first_height).saturating_add(1));
    let present_heights: Vec<u64> = headers
        .range(first_height..=last_height)
        .filter(|(_, header)| has_witness(output_directory, header))
        .map(|(height, _)| *height)
        .inspect(|_| progress.inc(1))
        .collect();
    let mut summary = Summary { skipped_count: present_heights.len() as u64, ..Summary::default() };
    progress.reset_eta();
    // Each gap lies between two present heights, or one of them and an end of the range.
    let starts = present_heights.iter().map(|height| height.checked_add(1));
    let ends = present_heights.iter().map(|height| height.checked_sub(1));
    let gaps =
        [Some(*first_height)].into_iter().chain(starts).zip(ends.chain([Some(*last_height)]));
    for heights in gaps.filter_map(|(start, end)| Some(start?..=end?)).filter(|it| !it.is_empty()) {
        let headers = headers.range(heights.clone()).map(|(_, header)| *header).collect();
        let timeout = Duration::from_millis(arguments.timeout_ms);
        let mut range = client.sync_witnesses(heights, headers, timeout);
        while let Some(witness) = range.read_witness().await? {
            write_witness(output_directory, &witness).with_context(describe_failure)?;
            summary.add_witness(witness.bytes.len() as u64, &progress);
        }
    }
    rustix::fs::syncfs(File::open(output_directory)?).with_context(describe_failure)?;
    drop(progress);
    arguments.connection.print_result(&summary, |it| {
        let (count, size) = (format_witness_count(it.witness_count), format_bytes(it.byte_count));
        format!("Read {count}, {size}. The directory already had {}.", it.skipped_count)
    })
}

fn read_headers(path: &Path) -> Result<BTreeMap<u64, PostedHeader>> {
    let headers: Vec<PostedHeader> = serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("{}: expected a JSON list of headers", path.display()))?;
    let mut indexed = BTreeMap::new();
    for header in headers {
        let is_unique = indexed.insert(header.height, header).is_none_or(|other| other == header);
        ensure!(is_unique, "{} has two headers at height {}", path.display(), header.height);
    }
    Ok(indexed)
}

/// Each file gets its name only when it is complete, and the witness last.
fn write_witness(directory: &Path, witness: &RangeWitness) -> Result<()> {
    let commitment = &witness.commitment.announcement.commitment;
    let path = build_witness_path(directory, commitment.height, commitment.block_hash);
    let (partial_path, json_partial_path) =
        (path.with_extension("partial"), path.with_extension("json.partial"));
    let mut file = lock_partial_file(&partial_path)?;
    file.set_len(0)?;
    file.write_all(&witness.bytes)?;
    fs::write(&json_partial_path, serde_json::to_vec(&witness.commitment)?)?;
    fs::rename(&json_partial_path, path.with_extension("json"))?;
    Ok(fs::rename(&partial_path, path)?)
}

/// Excludes another `sync` that writes the same block, until the file is renamed or closed.
fn lock_partial_file(path: &Path) -> io::Result<File> {
    loop {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.lock()?;
        let inode = file.metadata()?.ino();
        match fs::metadata(path) {
            Ok(metadata) if metadata.ino() == inode => return Ok(file),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            // The previous holder of the lock has renamed it.
            _ => {}
        }
    }
}

fn build_witness_path(directory: &Path, height: u64, block_hash: Hash) -> PathBuf {
    directory.join(format!("{height}-{block_hash}.{WITNESS_EXTENSION}"))
}

fn list_witness_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let list_paths = || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect();
    let paths: std::io::Result<Vec<_>> = list_paths();
    let mut paths = paths.with_context(|| format!("cannot read {}", directory.display()))?;
    // macOS stores the attributes of a copied file as `._NAME`.
    let is_hidden =
        |path: &Path| path.file_name().is_some_and(|it| it.as_encoded_bytes()[0] == b'.');
    paths.retain(|path| {
        path.extension().is_some_and(|it| it == WITNESS_EXTENSION) && !is_hidden(path)
    });
    paths.sort_by_cached_key(|path| parse_file_name(path));
    Ok(paths)
}

fn parse_file_name(path: &Path) -> Option<(u64, Hash)> {
    let (height, block_hash) = path.file_stem()?.to_str()?.split_once('-')?;
    Some((height.parse().ok()?, block_hash.parse().ok()?))
}

/// Reads the commitment beside the witness at `path`, if there is one.
fn read_commitment(path: &Path) -> Result<Option<CommitmentBody>> {
    let path = path.with_extension("json");
    let read = || serde_json::from_str(&read_text(&path)?).context(path.display().to_string());
    path.is_file().then(read).transpose()
}

/// Returns whether `directory` has a signed commitment that matches `header`, and a file with its root.
fn has_witness(directory: &Path, header: &PostedHeader) -> bool {
    let path = build_witness_path(directory, header.height, header.block_hash);
    let Ok(Some(body)) = read_commitment(&path) else { return false };
    let Commitment { height, block_hash, producer, witness_root, .. } =
        body.announcement.commitment;
    let hash_file = |file| Ok(blake3::Hasher::new().update_reader(file)?.finalize());
    (height, block_hash, producer) == (header.height, header.block_hash, header.producer)
        && header.witness_root.is_none_or(|root| root == witness_root)
        && body.announcement.verify(&body.chain_id).is_ok()
        && path.is_file()
        && File::open(&path).and_then(hash_file).is_ok_and(|hash| hash == witness_root.0)
}

pub async fn import_witnesses(arguments: ImportArguments) -> Result<()> {
    let mut paths = Vec::new();
    for path in &arguments.paths {
        paths.extend(if path.is_dir() { list_witness_files(path)? } else { vec![path.clone()] });
    }
    ensure!(!paths.is_empty(), "no file is named HEIGHT-BLOCK_HASH.{WITNESS_EXTENSION}");
    let client = arguments.connection.create_client()?;
    client.check_health().await?;
    let timeout = Duration::from_millis(arguments.timeout_ms);
    let (progress, mut summary) =
        (create_progress_bar(PROGRESS_TEMPLATE, paths.len() as u64), Summary::default());
    let memory = Semaphore::new(IMPORT_BYTES_MAX);
    // One file is read at a time, and whole, so that no upload waits for the disk.
    let read_next = async |path: &PathBuf| {
        let owned_path = path.clone();
        #[expect(clippy::disallowed_methods, reason = "the command is no part of a relay")]
        let file = tokio::task::spawn_blocking(move || read_import_file(&owned_path)).await?;
        let byte_count = file.as_ref().map_or(0, |file| file.bytes.len().min(IMPORT_BYTES_MAX));
        anyhow::Ok((file?, memory.acquire_many(byte_count as u32).await?))
    };
    let files = futures_util::stream::iter(&paths).then(async |path| (path, read_next(path).await));
    let imports = files.map(|(path, result)| {
        let import = async {
            let (file, _permit) = result?;
            import_file(&client, file, timeout).await
        };
        let format_path = || path.display().to_string().replace(char::is_control, "?");
        async move { import.await.with_context(format_path) }
    });
    let mut results = std::pin::pin!(imports.buffered(CONCURRENT_IMPORTS_MAX));
    let mut last_error = None;
    while let Some(result) = results.next().await {
        match result {
            Ok(witness_len) => summary.add_witness(witness_len, &progress),
            Err(error) => {
                if let Some(error) = last_error.replace(error) {
                    _ = progress.suspend(|| writeln!(std::io::stderr(), "error: {error:#}"));
                }
                progress.inc(1);
            }
        }
    }
    drop(progress);
    arguments.connection.print_result(&summary, |it| {
        let (count, size) = (it.witness_count, format_bytes(it.byte_count));
        format!("Imported {count} of {}, {size}.", format_witness_count(paths.len() as u64))
    })?;
    last_error.map_or(Ok(()), Err)
}

struct ImportFile {
    height: u64,
    block_hash: Hash,
    signature: Option<Signature>,
    bytes: Vec<u8>,
}

fn read_import_file(path: &Path) -> Result<ImportFile> {
    ensure!(path.metadata()?.is_file(), "expected a regular file");
    let (height, block_hash) = parse_file_name(path)
        .with_context(|| format!("expected the name HEIGHT-BLOCK_HASH.{WITNESS_EXTENSION}"))?;
    let signature = read_commitment(path)?.map(|body| body.announcement.signature);
    let (witness_len, mut reader) = open_witness(path)?;
    ensure!(
        witness_len <= WITNESS_MIB_MAX << 20,
        "it has {witness_len} bytes, and no witness has over {WITNESS_MIB_MAX} MiB"
    );
    let mut bytes = vec![0; witness_len as usize];
    reader.read_exact(&mut bytes)?;
    Ok(ImportFile { height, block_hash, signature, bytes })
}

/// Returns the length of the witness.
async fn import_file(client: &Client, file: ImportFile, timeout: Duration) -> Result<u64> {
    let ImportFile { height, block_hash, signature, bytes } = file;
    let (witness_len, body) = (bytes.len() as u64, futures_util::stream::iter([Ok(bytes.into())]));
    client.import_witness_stream(height, block_hash, signature, timeout, witness_len, body).await?;
    Ok(witness_len)
}
