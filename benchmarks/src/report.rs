//! Measuring a run and printing the node's JSON report.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use cpu_time::ProcessTime;
use serde::Serialize;
use tokio::time::sleep_until;

use crate::RunOptions;

#[derive(Serialize)]
struct Report<'a> {
    index: usize,
    /// Per block, from the scheduled publish time until all bytes were verified; null if they never were.
    latency_ms: &'a [Option<u128>],
    cpu_ms_per_block: u128,
    /// Payload bytes received, duplicates included, per witness byte.
    download_ratio: f64,
}

/// Collects one node's measurements from any thread.
pub struct Recorder {
    run: RunOptions,
    latencies_ms: Mutex<Vec<Option<u128>>>,
    downloaded_len: AtomicUsize,
}

impl Recorder {
    pub fn new(run: &RunOptions) -> Self {
        let latencies_ms = Mutex::new(vec![None; run.block_count as usize]);
        Self { run: run.clone(), latencies_ms, downloaded_len: AtomicUsize::new(0) }
    }

    /// Records that `len` payload bytes have arrived.
    pub fn record_download(&self, len: usize) {
        self.downloaded_len.fetch_add(len, Ordering::Relaxed);
    }

    /// Records that the node now holds the whole verified witness of a block.
    pub fn record_delivery(&self, block_index: u32) {
        let latency = self.run.get_publish_time(block_index).elapsed().unwrap_or_default();
        self.latencies_ms.lock().expect("no holder panics")[block_index as usize] =
            Some(latency.as_millis());
    }

    /// Drives `node` until the end of the run, then prints the report. An error of `node` ends the run.
    pub async fn measure_run(&self, node: impl Future<Output = Result<()>>) -> Result<()> {
        let measure_cpu_time = async {
            sleep_until(self.run.get_publish_instant(0)).await;
            let start = ProcessTime::now();
            sleep_until(self.run.get_end_instant()).await;
            start.elapsed()
        };
        let cpu_time = tokio::select! {
            cpu_time = measure_cpu_time => cpu_time,
            Err(error) = node => return Err(error),
        };
        let witness_len_total = self.run.get_witness_len() * self.run.block_count as usize;
        let report = Report {
            index: self.run.index,
            latency_ms: &self.latencies_ms.lock().expect("no holder panics"),
            cpu_ms_per_block: (cpu_time / self.run.block_count).as_millis(),
            download_ratio: self.downloaded_len.load(Ordering::Relaxed) as f64
                / witness_len_total as f64,
        };
        println!("{}", serde_json::to_string(&report)?);
        Ok(())
    }
}
