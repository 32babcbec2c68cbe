//! One relay process: starting, signaling and measuring it.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::{Mutex, watch};
use witness_checker::{Event, Resources};
use witness_client::Client;
use witness_scenario::{Adversary, PublicKeys};

use super::child::FloodReport;
use super::disk::measure_directory_kib;
use super::recorder::Recorder;
use crate::allocator::SYSTEM_ALLOCATOR_VARIABLE;

const LOG_TAIL_LINE_COUNT: usize = 5;

/// How a relay is started.
pub struct LaunchOptions {
    /// The arguments of the hidden `relay` subcommand.
    pub arguments: Vec<OsString>,
    /// Whether the process accepts commands to become an adversary.
    pub is_faulty: bool,
    pub data_directory: PathBuf,
    pub log_file: PathBuf,
}

/// Which process of a node is current.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Incarnation {
    pub start_count: u32,
    pub is_running: bool,
}

pub struct Relay {
    pub index: usize,
    pub client: Client,
    pub launch_options: LaunchOptions,
    /// Held from the start of a fault until its end, so that consecutive faults keep their order.
    pub fault_lock: Mutex<()>,
    incarnation: watch::Sender<Incarnation>,
    child: Mutex<Option<Child>>,
    recorder: Recorder,
    keys: Arc<PublicKeys>,
}

impl Relay {
    pub fn new(
        index: usize,
        client: Client,
        launch_options: LaunchOptions,
        recorder: Recorder,
        keys: Arc<PublicKeys>,
    ) -> Self {
        let (fault_lock, incarnation, child) = Default::default();
        Self { index, client, launch_options, fault_lock, incarnation, child, recorder, keys }
    }

    pub fn record_event(&self, event: Event) {
        self.recorder.record_event(self.index, event);
    }

    pub fn get_incarnation(&self) -> Incarnation {
        *self.incarnation.borrow()
    }

    pub async fn wait_for_incarnation(&self, condition: impl Fn(&Incarnation) -> bool) {
        // The sender is a field of `self`, so the channel cannot close.
        let _ = self.incarnation.subscribe().wait_for(condition).await;
    }

    pub async fn start_process(&self) -> Result<()> {
        let log_path = &self.launch_options.log_file;
        let log = (File::options().create(true).append(true).open(log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let get_control_pipe =
            || if self.launch_options.is_faulty { Stdio::piped() } else { Stdio::null() };
        // This path stays valid if the program's file is rebuilt during the run.
        let mut command = std::process::Command::new("/proc/self/exe");
        // In its own process group, a relay does not receive the terminal's Ctrl-C.
        command
            .arg0("witness-testnet")
            .arg("relay")
            .args(&self.launch_options.arguments)
            .process_group(0);
        command.stdin(get_control_pipe()).stdout(get_control_pipe()).stderr(log);
        command.env(SYSTEM_ALLOCATOR_VARIABLE.to_str()?, "1");

        let mut slot = self.child.lock().await;
        let mut child = (Command::from(command).kill_on_drop(true).spawn())
            .with_context(|| format!("cannot start node {}", self.index))?;
        if let Some(output) = child.stdout.take() {
            let (recorder, keys) = (self.recorder.clone(), self.keys.clone());
            tokio::spawn(record_flood_reports(output, self.index, recorder, keys));
        }
        *slot = Some(child);
        self.record_event(Event::ProcessStarted);
        self.incarnation.send_modify(|incarnation| {
            *incarnation =
                Incarnation { start_count: incarnation.start_count + 1, is_running: true };
        });
        Ok(())
    }

    /// Kills the process as a fault.
    pub async fn crash_process(&self) {
        self.record_event(Event::ProcessKilled);
        self.stop_process().await;
    }

    /// Sends SIGKILL and waits until the process is gone.
    pub async fn stop_process(&self) {
        self.poll_exit().await;
        self.incarnation.send_modify(|incarnation| incarnation.is_running = false);
        // The child stays in its slot until it is reaped, in case this future is dropped.
        let mut slot = self.child.lock().await;
        if let Some(child) = slot.as_mut() {
            // It fails only for a process that has already exited.
            let _ = child.kill().await;
        }
        *slot = None;
    }

    /// If the process has ended by itself, records that once and returns its status and last logs.
    pub async fn poll_exit(&self) -> Option<String> {
        let mut slot = self.child.lock().await;
        let exit_status = slot.as_mut()?.try_wait().ok()??;
        *slot = None;
        self.incarnation.send_modify(|incarnation| incarnation.is_running = false);
        let log = std::fs::read_to_string(&self.launch_options.log_file).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        let status = format!("{exit_status}; its log ends with:\n{tail}");
        self.record_event(Event::ProcessExited { status: status.clone() });
        Some(status)
    }

    /// Runs `operation` while the process ID cannot be reused. Returns `None` without a process.
    async fn with_pid<T>(&self, operation: impl FnOnce(Pid) -> T) -> Option<T> {
        let slot = self.child.lock().await;
        Pid::from_raw(slot.as_ref()?.id()? as i32).map(operation)
    }

    pub async fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(self.with_pid(|pid| kill_process(pid, signal)).await.unwrap_or(Ok(()))?)
    }

    /// A file size limit of 0 makes every write to a file fail, and needs no privilege.
    pub async fn set_disk_full(&self, is_full: bool) -> Result<()> {
        let inherited = getrlimit(Resource::Fsize);
        let limit = if is_full { Rlimit { current: Some(0), ..inherited } } else { inherited };
        self.with_pid(|pid| prlimit(Some(pid), Resource::Fsize, limit)).await.transpose()?;
        Ok(())
    }

    pub async fn start_adversary(&self, adversary: Adversary) -> Result<()> {
        let input = self.child.lock().await.as_mut().and_then(|child| child.stdin.take());
        let line = serde_json::to_string(&adversary)? + "\n";
        // A process that has exited is reported by `poll_exit`.
        if let Some(mut input) = input {
            let _ = input.write_all(line.as_bytes()).await;
        }
        Ok(())
    }

    /// Returns `None` if the process is not running.
    pub async fn measure_resources(&self, host_node_count: usize) -> Option<Resources> {
        let process = self.with_pid(|pid| procfs::process::Process::new(pid.as_raw_pid())).await?;
        let data_directory = self.launch_options.data_directory.clone();
        let measure = move || {
            let process = process.ok()?;
            let status = process.status().ok()?;
            let read_cpu_ms = |process: &procfs::process::Process| {
                let times = process.stat().ok()?;
                Some((times.utime + times.stime) * 1000 / procfs::ticks_per_second())
            };
            let runner_cpu_ms = read_cpu_ms(&procfs::process::Process::myself().ok()?)?;
            Some(Resources {
                cpu_ms: read_cpu_ms(&process)?,
                validator_cpu_ms: runner_cpu_ms / host_node_count as u64,
                rss_kib: status.vmrss?,
                peak_rss_kib: status.vmhwm?,
                disk_kib: measure_directory_kib(&data_directory).ok()?,
                descriptor_count: process.fd_count().ok()? as u64,
            })
        };
        tokio::task::spawn_blocking(measure).await.ok()?
    }
}

async fn record_flood_reports(
    output: ChildStdout,
    node: usize,
    recorder: Recorder,
    keys: Arc<PublicKeys>,
) {
    let mut lines = BufReader::new(output).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        if let Ok((identity, byte_count, connection_count)) =
            serde_json::from_str::<FloodReport>(&line)
            && let Some(target) = keys.find_owner(&identity)
        {
            recorder.record_event(node, Event::FloodSent { target, byte_count, connection_count });
        }
    }
}
