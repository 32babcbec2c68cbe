//! One host's history file: gzip-compressed JSON lines, a manifest followed by records.
//!
//! The stream is flushed periodically, so the file of a killed runner is readable up to its last
//! flush, with `zcat` too.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use super::Record;

/// The version of the file format that this crate writes and reads.
const FORMAT_VERSION: u32 = 2;
const FILE_PREFIX: &str = "history-";
const FILE_SUFFIX: &str = ".jsonl.gz";
/// A killed runner loses at most this much history. Each flush costs about 30 bytes.
const FLUSH_INTERVAL_US: i64 = 1_000_000;

/// Identifies a run. All hosts of one run write equal manifests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The text of the scenario file.
    pub scenario_toml: String,
    /// `sim`, `local`, `netns` or `hosts`.
    pub backend: String,
    /// The Unix time that `time_us` counts from; 0 in a simulation.
    pub origin_unix_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct FileHeader {
    format_version: u32,
    manifest: Manifest,
}

/// Why a history cannot be written, read or merged.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot access {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("line {line_number} of {path} is malformed: {cause}")]
    Malformed { path: PathBuf, line_number: usize, cause: serde_json::Error },
    #[error("{path} has format_version {version}, but this build reads {FORMAT_VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error("no {FILE_PREFIX}*{FILE_SUFFIX} file was found in {directories:?}")]
    NotFound { directories: Vec<PathBuf> },
    #[error("{path} and {other_path} differ in scenario, backend or start time")]
    DifferentRuns { path: PathBuf, other_path: PathBuf },
    #[error("node {node} was run in both {path} and {other_path}")]
    DuplicateNode { node: usize, path: PathBuf, other_path: PathBuf },
}

fn wrap_io_error(path: &Path) -> impl Fn(io::Error) -> HistoryError {
    move |cause| HistoryError::Io { path: path.to_owned(), cause }
}

fn build_path(output_directory: &Path, host_index: usize) -> PathBuf {
    output_directory.join(format!("{FILE_PREFIX}{host_index}{FILE_SUFFIX}"))
}

/// Appends records to one host's history file. Records need not be in time order.
pub struct HistoryWriter {
    path: PathBuf,
    stream: BufWriter<GzEncoder<File>>,
    next_flush_us: i64,
}

impl HistoryWriter {
    /// Creates or replaces `history-<host_index>.jsonl.gz` in `output_directory`.
    pub fn create(
        output_directory: &Path,
        host_index: usize,
        manifest: &Manifest,
    ) -> Result<Self, HistoryError> {
        Self::replace_file(build_path(output_directory, host_index), manifest, &[])
    }

    /// Continues the file that a killed runner of the same run left, and returns its records.
    /// Without such a file it is [`HistoryWriter::create`].
    pub fn resume(
        output_directory: &Path,
        host_index: usize,
        manifest: &Manifest,
    ) -> Result<(Self, Vec<Record>), HistoryError> {
        let path = build_path(output_directory, host_index);
        let previous = match path.exists().then(|| read_file(&path)).transpose() {
            // Another build wrote the file, so it belongs to another run.
            Err(HistoryError::UnsupportedVersion { .. }) => None,
            result => result?,
        };
        let records = previous.filter(|(found, _)| found == manifest).map(|(_, records)| records);
        let records = records.unwrap_or_default();
        Ok((Self::replace_file(path, manifest, &records)?, records))
    }

    /// The previous file stays in place until the new one has all of `records`.
    fn replace_file(
        path: PathBuf,
        manifest: &Manifest,
        records: &[Record],
    ) -> Result<Self, HistoryError> {
        let temporary_path = path.with_extension("new");
        let file = (path.parent().map_or(Ok(()), fs::create_dir_all))
            .and_then(|()| File::create(&temporary_path))
            .map_err(wrap_io_error(&temporary_path))?;
        let stream = BufWriter::new(GzEncoder::new(file, Compression::default()));
        let mut writer = Self { path, stream, next_flush_us: i64::MIN };
        let header = FileHeader { format_version: FORMAT_VERSION, manifest: manifest.clone() };
        writer.write_line(&header)?;
        records.iter().try_for_each(|record| writer.write_line(record))?;
        writer.flush()?;
        fs::rename(&temporary_path, &writer.path).map_err(wrap_io_error(&writer.path))?;
        Ok(writer)
    }

    /// Appends `record`, and flushes if a second of history has accumulated.
    pub fn append(&mut self, record: &Record) -> Result<(), HistoryError> {
        self.write_line(record)?;
        if record.time_us >= self.next_flush_us {
            self.next_flush_us = record.time_us.saturating_add(FLUSH_INTERVAL_US);
            self.flush()?;
        }
        Ok(())
    }

    /// Makes every appended record readable.
    pub fn flush(&mut self) -> Result<(), HistoryError> {
        self.stream.flush().map_err(wrap_io_error(&self.path))
    }

    /// Completes the gzip stream.
    pub fn finish(mut self) -> Result<(), HistoryError> {
        self.flush()?;
        self.stream.get_mut().try_finish().map_err(wrap_io_error(&self.path))
    }

    fn write_line(&mut self, value: &impl Serialize) -> Result<(), HistoryError> {
        serde_json::to_writer(&mut self.stream, value)
            .map_err(io::Error::from)
            .and_then(|()| self.stream.write_all(b"\n"))
            .map_err(wrap_io_error(&self.path))
    }
}

/// Appends the paths of the history files in `directory` and its subdirectories to `paths`.
pub(super) fn find_files(directory: &Path, paths: &mut Vec<PathBuf>) -> Result<(), HistoryError> {
    for entry in fs::read_dir(directory).map_err(wrap_io_error(directory))? {
        let entry = entry.map_err(wrap_io_error(directory))?;
        let path = entry.path();
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type().map_err(wrap_io_error(&path))?.is_dir() {
            find_files(&path, paths)?;
        } else if name.starts_with(FILE_PREFIX) && name.ends_with(FILE_SUFFIX) {
            paths.push(fs::canonicalize(&path).map_err(wrap_io_error(&path))?);
        }
    }
    Ok(())
}

/// Reads one file. A stream that a killed runner left unfinished yields its complete lines.
pub(super) fn read_file(path: &Path) -> Result<(Manifest, Vec<Record>), HistoryError> {
    let file = File::open(path).map_err(wrap_io_error(path))?;
    let mut reader = BufReader::new(GzDecoder::new(file));
    let wrap_json_error = |line_number| {
        move |cause| HistoryError::Malformed { path: path.to_owned(), line_number, cause }
    };

    let mut line = Vec::new();
    reader.read_until(b'\n', &mut line).map_err(wrap_io_error(path))?;
    let header: FileHeader = serde_json::from_slice(&line).map_err(wrap_json_error(1))?;
    if header.format_version != FORMAT_VERSION {
        let version = header.format_version;
        return Err(HistoryError::UnsupportedVersion { path: path.to_owned(), version });
    }

    let mut records = Vec::new();
    for line_number in 2.. {
        line.clear();
        match reader.read_until(b'\n', &mut line) {
            Ok(0) => break,
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
            Err(error) => return Err(wrap_io_error(path)(error)),
        }
        records.push(serde_json::from_slice(&line).map_err(wrap_json_error(line_number))?);
    }
    Ok((header.manifest, records))
}
