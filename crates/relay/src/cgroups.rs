//! The CPU quota and the memory limit of this process, in version 1 or 2 of control groups.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use procfs::process::Process;

/// Returns the directories of this process's cgroup and its ancestors, innermost first, in each
/// hierarchy that can have `controller`.
pub(crate) fn list_cgroup_directories(controller: &str) -> Result<Vec<PathBuf>> {
    let process = Process::myself()?;
    let (cgroups, mounts) = (process.cgroups()?, process.mountinfo()?);
    let list_ancestors = |cgroup: &procfs::ProcessCGroup| {
        let is_version_1 = cgroup.controllers.iter().any(|name| name == controller);
        let mount = mounts.iter().find(|mount| match mount.fs_type.as_str() {
            "cgroup" => is_version_1 && mount.super_options.contains_key(controller),
            fs_type => fs_type == "cgroup2" && cgroup.hierarchy == 0,
        })?;
        let path = Path::new(&cgroup.pathname).strip_prefix(&mount.root).ok()?;
        Some(Vec::from_iter(path.ancestors().map(|path| mount.mount_point.join(path))))
    };
    let directories = Vec::from_iter(cgroups.0.iter().filter_map(list_ancestors).flatten());
    ensure!(directories.iter().any(|it| it.is_dir()), "its cgroup file system is not mounted");
    Ok(directories)
}

/// Returns the quota of the cgroup at `directory`, in cores.
pub(crate) fn read_cpu_quota(directory: &Path) -> Option<f64> {
    let read = |name, index| read_number(&directory.join(name), index);
    let (quota_us, period_us) = (read("cpu.max", 0).zip(read("cpu.max", 1)))
        .or_else(|| read("cpu.cfs_quota_us", 0).zip(read("cpu.cfs_period_us", 0)))?;
    Some(quota_us as f64 / period_us as f64)
}

/// Returns the usage above which the kernel throttles or kills the cgroup at `directory`.
pub(crate) fn read_memory_limit_bytes(directory: &Path) -> Option<u64> {
    let names = ["memory.max", "memory.high", "memory.limit_in_bytes"];
    names.iter().filter_map(|name| read_number(&directory.join(name), 0)).min()
}

/// Returns `None` for no limit, which is "max" in version 2, and "-1" for a quota in version 1.
fn read_number(path: &Path, index: usize) -> Option<u64> {
    fs::read_to_string(path).ok()?.split_whitespace().nth(index)?.parse().ok()
}
