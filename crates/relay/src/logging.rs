//! Log output on standard error, as text or as one JSON object per line.
//!
//! Only the `log` thread writes to standard error, so a pipe that nobody reads blocks no other thread.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::Result;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{Registry, reload};

use crate::config::{LogConfig, LogFormat, parse_log_filter};

/// About a megabyte. Further lines are dropped and counted.
const QUEUED_LINES_MAX: usize = 4096;
/// It counts toward the 5 s of a stop.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
static FILTER: OnceLock<reload::Handle<Targets, Registry>> = OnceLock::new();
/// The lines in the queue, and the one that is being written.
static PENDING_COUNT: AtomicU64 = AtomicU64::new(0);
static DROPPED_COUNT: AtomicU64 = AtomicU64::new(0);

/// Installs the process's log subscriber and panic hook. Fails if a subscriber is installed.
pub fn initialize_logging(config: &LogConfig) -> Result<()> {
    let (sender, lines) = sync_channel(QUEUED_LINES_MAX);
    std::thread::Builder::new().name("log".to_owned()).spawn(|| write_lines(lines))?;
    let sender = QUEUE.get_or_init(|| sender);
    let layer = tracing_subscriber::fmt::layer().with_writer(move || QueueWriter(sender));
    let layer = match config.format {
        LogFormat::Text => layer.with_ansi(stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    let (filter, handle) = reload::Layer::new(parse_log_filter(&config.filter)?);
    tracing_subscriber::registry().with(filter).with(layer).try_init()?;
    FILTER.get_or_init(|| handle);
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!(thread = std::thread::current().name(), "{panic}");
        flush_log();
    }));
    Ok(())
}

/// Replaces the filter of the subscriber that [`initialize_logging`] has installed, if any.
pub(crate) fn set_log_filter(filter: &str) -> Result<()> {
    let filter = parse_log_filter(filter)?;
    Ok(FILTER.get().map_or(Ok(()), |handle| handle.reload(filter))?)
}

/// Waits briefly until standard error has taken the queued lines.
pub fn flush_log() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while PENDING_COUNT.load(Ordering::Acquire) > 0 && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Returns the number of lines that standard error did not take.
pub(crate) fn get_dropped_line_count() -> u64 {
    DROPPED_COUNT.load(Ordering::Relaxed)
}

fn write_lines(lines: Receiver<Vec<u8>>) {
    let mut reported_count = 0;
    for line in lines {
        let is_written = stderr().write_all(&line).is_ok();
        DROPPED_COUNT.fetch_add((!is_written).into(), Ordering::Relaxed);
        let is_drained = PENDING_COUNT.fetch_sub(1, Ordering::Release) == 1;
        let line_count = get_dropped_line_count() - reported_count;
        if is_written && is_drained && line_count > 0 {
            reported_count += line_count;
            tracing::warn!(line_count, "dropped log lines: standard error did not accept them");
        }
    }
}

/// The subscriber passes each event to one call of `write`.
struct QueueWriter(&'static SyncSender<Vec<u8>>);

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        PENDING_COUNT.fetch_add(1, Ordering::Relaxed);
        if self.0.try_send(line.to_vec()).is_err() {
            PENDING_COUNT.fetch_sub(1, Ordering::Relaxed);
            DROPPED_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
