//! `publish` and `get`.

use std::collections::VecDeque;
use std::fs::{File, Metadata, Permissions};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::{Bytes, BytesMut};
use futures_util::Stream;
use witness_client::WitnessStream;
use witness_client::types::{CommitmentBody, Hash, PublicKey};
use witness_relay::files::get_parent_directory;

use super::connection::ConnectionArguments;
use super::output::{create_progress_bar, format_table};

const PROGRESS_TEMPLATE: &str = "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec}";
/// A piece of the file stays in the L2 cache until it is written to the socket.
const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct PublishArguments {
    /// The block's height, at which one of the relay's producer keys must be scheduled
    height: u64,
    /// The block's hash, in hexadecimal
    block_hash: Hash,
    /// The witness, or - for standard input
    file: PathBuf,
    /// Sign with this public key, or refuse. Default: whichever of the relay's keys is scheduled
    #[arg(long, value_name = "KEY")]
    producer: Option<PublicKey>,
    /// Refuse if the relay's chain view has another epoch
    #[arg(long)]
    epoch: Option<u64>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct GetArguments {
    /// The block's height. The validator must post the block's header
    height: u64,
    /// The block's hash, in hexadecimal
    block_hash: Hash,
    /// Write the witness here and print its commitment. Default: the witness on standard output
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// How long to wait for the witness
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 5000)]
    timeout_ms: u64,
    /// Fail without writing if the witness has another root, such as that of an earlier read
    #[arg(long, value_name = "HASH")]
    witness_root: Option<Hash>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn publish_witness(arguments: PublishArguments) -> Result<()> {
    let PublishArguments { height, block_hash, file, producer, epoch, connection } = arguments;
    let client = connection.create_client()?;
    let client = producer.map(|key| client.with_producer(key)).unwrap_or(client);
    let client = epoch.map(|epoch| client.with_epoch(epoch)).unwrap_or(client);
    let (witness_len, reader) =
        open_witness(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let body = stream_pieces(create_progress_bar(PROGRESS_TEMPLATE, witness_len).wrap_read(reader));
    let commitment = client.publish_witness_stream(height, block_hash, witness_len, body).await?;
    connection.print_result(&commitment, format_commitment)
}

pub async fn get_witness(arguments: GetArguments) -> Result<()> {
    let GetArguments { height, block_hash, output, timeout_ms, witness_root, connection } =
        arguments;
    let (client, timeout) = (connection.create_client()?, Duration::from_millis(timeout_ms));
    let check_root = |witness: WitnessStream| {
        let (actual, expected) =
            (witness.witness_root, witness_root.unwrap_or(witness.witness_root));
        ensure!(
            actual == expected,
            "the witness has root {actual}, but --witness-root is {expected}"
        );
        Ok(witness)
    };
    let Some(path) = output else {
        ensure!(
            !io::stdout().is_terminal(),
            "a witness is binary: pass --output FILE or use a pipe"
        );
        let witness = check_root(client.get_witness(height, block_hash, timeout).await?)?;
        return copy_witness(witness, io::stdout()).await;
    };
    let describe_failure = || format!("cannot write {}", path.display());
    if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
        // A rename would replace the device, pipe or symbolic link itself.
        let witness = check_root(client.get_witness(height, block_hash, timeout).await?)?;
        copy_witness(witness, File::create(&path).with_context(describe_failure)?).await?;
    } else {
        // The file gets its name only when it is complete.
        let file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o666)))
            .tempfile_in(get_parent_directory(&path))
            .with_context(describe_failure)?;
        let witness = check_root(client.stream_witness(height, block_hash, timeout).await?)?;
        copy_witness(witness, &file).await?;
        file.persist(&path).with_context(describe_failure)?;
    }
    connection.print_result(&client.get_commitment(height, block_hash).await?, format_commitment)
}

/// Returns the length and the bytes. A pipe is read in full first, because it has no length.
pub(super) fn open_witness(path: &Path) -> io::Result<(u64, Box<dyn Read + Send>)> {
    let mut file = match path == Path::new("-") {
        true => File::from(io::stdin().as_fd().try_clone_to_owned()?),
        false => File::open(path)?,
    };
    let metadata = file.metadata()?;
    if metadata.is_file() {
        let witness_len = metadata.len().saturating_sub(file.stream_position()?);
        return Ok((witness_len, Box::new(UnchangedFile { file, metadata })));
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok((bytes.len() as u64, Box::new(io::Cursor::new(bytes))))
}

/// A file whose reads fail once it no longer has the length and modification time of `metadata`.
struct UnchangedFile {
    file: File,
    metadata: Metadata,
}

impl Read for UnchangedFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.file.read(buffer)?;
        let (old, new) = (&self.metadata, self.file.metadata()?);
        match (old.len(), old.modified()?) == (new.len(), new.modified()?) {
            true => Ok(len),
            false => Err(io::Error::other("the file changed during the upload")),
        }
    }
}

/// A command has nothing else to do, so a blocking read is harmless, and saves a copy.
pub(super) fn stream_pieces(mut reader: impl Read) -> impl Stream<Item = io::Result<Bytes>> {
    let mut used_pieces = VecDeque::new();
    let pieces = std::iter::from_fn(move || read_piece(&mut reader, &mut used_pieces).transpose());
    futures_util::stream::iter(pieces)
}

/// Returns `None` at the end of the file. It reuses the oldest of `pieces` once that is sent, because
/// new memory for each piece would double the time in page faults.
fn read_piece(reader: &mut impl Read, pieces: &mut VecDeque<Bytes>) -> io::Result<Option<Bytes>> {
    let sent_piece = pieces.front().is_some_and(Bytes::is_unique).then(|| pieces.pop_front());
    let mut piece = BytesMut::from(sent_piece.flatten().unwrap_or_default());
    piece.resize(READ_BUFFER_BYTES, 0);
    let len = reader.read(&mut piece)?;
    pieces.push_back(piece.freeze());
    Ok(pieces.back().filter(|_| len > 0).map(|piece| piece.slice(..len)))
}

async fn copy_witness(mut witness: WitnessStream, output: impl Write) -> Result<()> {
    let mut output = create_progress_bar(PROGRESS_TEMPLATE, witness.witness_len).wrap_write(output);
    // This hides the error's kind: unlike a cut listing, a cut witness is a failure.
    let describe_failure = |error| anyhow!("cannot write the witness: {error}");
    while let Some(bytes) = witness.read_bytes().await? {
        output.write_all(&bytes).map_err(describe_failure)?;
    }
    output.flush().map_err(describe_failure)
}

fn format_commitment(body: &CommitmentBody) -> String {
    let commitment = &body.announcement.commitment;
    let rows = [
        ("height", commitment.height.to_string()),
        ("block_hash", commitment.block_hash.to_string()),
        ("witness_len", commitment.witness_len.to_string()),
        ("witness_root", commitment.witness_root.to_string()),
        ("producer", commitment.producer.to_string()),
        ("state", body.state.to_string()),
    ];
    format_table(&[], rows.map(|(name, value)| [name.to_owned(), value]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn piece_is_overwritten_only_after_it_is_dropped() {
        let (mut reader, mut pieces) = (b"a".chain(&b"bc"[..]).chain(&b"d"[..]), VecDeque::new());
        let mut read_next = || read_piece(&mut reader, &mut pieces).unwrap();
        let (first, second) = (read_next().unwrap(), read_next().unwrap());
        assert_eq!([&first, &second], ["a", "bc"]);
        let address = first.as_ptr();
        drop(first);
        let third = read_next().unwrap();
        assert_eq!((third.as_ptr(), &third[..], &second[..]), (address, &b"d"[..], &b"bc"[..]));
        assert_eq!(read_next(), None);
    }
}
