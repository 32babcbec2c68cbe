//! Whether the cores and the memory of this process suffice for the configuration.

use anyhow::Result;
use procfs::{Current, Meminfo};

use super::Outcome::*;
use super::{Check, Finding};
use crate::cgroups::{list_cgroup_directories, read_cpu_quota, read_memory_limit_bytes};
use crate::config::Config;
use crate::keys::KeyFile;

/// One for the event loop, and one for the API, the disk and the kernel's packet processing.
const CORE_COUNT_MIN: u32 = 2;
/// What a relay needs beside its memory cache: sockets, uploads, the stores and the program.
pub(crate) const MEMORY_OVERHEAD_MIB: u64 = 256;

pub(super) fn check_resources(config: &Config) -> [Finding; 2] {
    [(Check::Cpu, check_cpu(config)), (Check::Memory, check_memory(config))].map(
        |(check, result)| {
            let (outcome, message) = result.unwrap_or_else(|error| {
                let fix = "mount /proc and /sys/fs/cgroup";
                (Skipped, format!("cannot read the limits of this process ({error:#}): {fix}"))
            });
            check.build_finding(outcome, message)
        },
    )
}

fn check_cpu(config: &Config) -> Result<(super::Outcome, String)> {
    let core_count = rustix::thread::sched_getaffinity(None)?.count();
    if core_count < CORE_COUNT_MIN {
        let message = format!(
            "this process may run on only {core_count} core: give it {CORE_COUNT_MIN}, with a \
             larger host, cpuset or CPU affinity"
        );
        return Ok((Failed, message));
    }
    let directories = list_cgroup_directories("cpu")?;
    let quota = directories.iter().filter_map(|it| read_cpu_quota(it)).min_by(f64::total_cmp);
    let usable_count = quota.unwrap_or(f64::MAX).min(core_count.into());
    let io_thread_count = config.network.io_threads.unwrap_or(0);
    Ok(if usable_count < CORE_COUNT_MIN.into() {
        let message = format!(
            "a CPU quota of {usable_count:.2} cores pauses the relay in mid-block: replace it with \
             a cpuset of {CORE_COUNT_MIN} cores or more"
        );
        (Failed, message)
    } else if io_thread_count as f64 > usable_count {
        let message = format!(
            "network.io_threads is {io_thread_count}, but this process has {usable_count:.0} CPU \
             cores: remove the setting"
        );
        (Warning, message)
    } else {
        let quota = quota.map_or("no quota".to_owned(), |it| format!("a quota of {it:.2} cores"));
        (Passed, format!("{core_count} cores, and {quota}"))
    })
}

/// Returns the memory that a command needs to decrypt the keys of `config`, one after the other.
fn get_decryption_mib(config: &Config) -> u64 {
    let get_mib = |path: &std::path::PathBuf| match KeyFile::read(path) {
        Ok(KeyFile::Encrypted(keystore)) => keystore.get_decryption_bytes() >> 20,
        _ => 0,
    };
    config
        .producer_key_files
        .iter()
        .chain([&config.identity_key_file])
        .map(get_mib)
        .fold(0, u64::max)
}

fn check_memory(config: &Config) -> Result<(super::Outcome, String)> {
    let cache_mib = u64::from(config.storage.memory_cache_mib);
    let required_mib = cache_mib + MEMORY_OVERHEAD_MIB;
    let peak_mib = required_mib + get_decryption_mib(config);
    let directories = list_cgroup_directories("memory")?;
    let limits = directories.iter().filter_map(|directory| read_memory_limit_bytes(directory));
    let limit_mib = limits.fold(Meminfo::current()?.mem_total, u64::min) >> 20;
    Ok(if limit_mib < required_mib {
        let message = format!(
            "the memory limit is {limit_mib} MiB, and with storage.memory_cache_mib = {cache_mib} \
             the relay needs {required_mib}: raise the limit, or lower that setting"
        );
        (Failed, message)
    } else if limit_mib < peak_mib {
        let message = format!(
            "the memory limit is {limit_mib} MiB, and the relay needs {peak_mib} while `config check`, \
             `doctor` or a key command decrypts its key: raise the limit, or lower \
             storage.memory_cache_mib"
        );
        (Warning, message)
    } else {
        let shared_mib = config.api.shared_buffers_mib;
        let message = format!(
            "the limit is {limit_mib} MiB; the relay needs {peak_mib}, and up to {shared_mib} \
             more if clients use shared buffers"
        );
        (Passed, message)
    })
}
