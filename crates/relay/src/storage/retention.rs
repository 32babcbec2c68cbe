//! The disk space that the configured retention needs, for `config check`.

use anyhow::Result;
use indicatif::HumanBytes;
use witness_body_store::{
    DEFAULT_DISK_CACHE_MIB, compute_headroom_bytes, get_disk_len, is_archive_directory,
    measure_bodies,
};
use witness_commitment::PublicKey;
use witness_protocol::limits::DEFAULT_MAX_WITNESS_BYTES;
use witness_protocol::{Roster, find_holder_period};

use crate::Config;

/// An archive has no last block, so its need is stated for this many.
const ARCHIVE_BLOCK_COUNT: u64 = 100_000;

/// What `config check` prints about old witnesses.
pub struct RetentionReport {
    pub retention: String,
    pub disk_space: String,
    pub warning: Option<String>,
}

impl Config {
    /// `roster` is the one with the highest version. Changes nothing on disk.
    pub fn describe_retention(
        &self,
        identity: &PublicKey,
        roster: Option<&Roster>,
    ) -> Result<RetentionReport> {
        let directory = self.get_body_directory();
        let is_archive = is_archive_directory(&directory)
            || roster.and_then(|it| it.find_node(identity)).is_some_and(|node| node.is_archive);
        let (body_count, used_bytes) = measure_bodies(&directory)?;
        let space = directory.ancestors().find_map(|path| rustix::fs::statvfs(path).ok());
        // The relay leaves the reserve to its records.
        let disk_bytes = space.map_or(used_bytes, |it| {
            let reserved_bytes = compute_headroom_bytes(it.f_blocks.saturating_mul(it.f_frsize));
            (used_bytes + it.f_bavail.saturating_mul(it.f_frsize)).saturating_sub(reserved_bytes)
        });
        let cap_bytes = self.storage.disk_cache_mib.map(|mib| u64::from(mib) << 20);
        let (limit_name, limit_bytes) = match cap_bytes.filter(|bytes| *bytes < disk_bytes) {
            Some(cap_bytes) => ("storage.disk_cache_mib", cap_bytes),
            None => ("the disk", disk_bytes),
        };
        let period = roster.and_then(|it| find_holder_period(it, identity)).unwrap_or(1);
        let (block_count, period, retention) = match self.storage.retention_blocks {
            _ if is_archive => {
                let retention = format!(
                    "every witness until {limit_name} is full, because this node is an archive"
                );
                (ARCHIVE_BLOCK_COUNT, 1, retention)
            }
            Some(count) => {
                let retention =
                    format!("{count} final blocks, of which this node stores 1 in {period}");
                (count.into(), period, retention)
            }
            None => {
                let cap_bytes = cap_bytes.unwrap_or(u64::from(DEFAULT_DISK_CACHE_MIB) << 20);
                let (needed, available) = (HumanBytes(cap_bytes), HumanBytes(disk_bytes));
                return Ok(RetentionReport {
                    retention: "what storage.disk_cache_mib holds".to_owned(),
                    disk_space: format!("up to {needed}; the disk has {available}"),
                    warning: None,
                });
            }
        };
        let compute_bytes = |file_len: u64| block_count.div_ceil(period).saturating_mul(file_len);
        let limit_mib = roster.and_then(|roster| roster.max_witness_mib);
        let limit_mib = (limit_mib.or(self.network.max_witness_mib.map(u64::from)))
            .unwrap_or(DEFAULT_MAX_WITNESS_BYTES >> 20);
        let mut disk_space = format!(
            "{block_count} blocks need {} for each MiB of a mean witness, and at most {} (max_witness_mib \
             is {limit_mib})",
            HumanBytes(compute_bytes(get_disk_len(1 << 20))),
            HumanBytes(compute_bytes(get_disk_len(limit_mib << 20)))
        );
        let expected_bytes = used_bytes.checked_div(body_count).map(compute_bytes);
        if let Some(expected_bytes) = expected_bytes {
            disk_space +=
                &format!("; {} at the size of the stored ones", HumanBytes(expected_bytes));
        }
        disk_space += &format!("; the disk has {}", HumanBytes(disk_bytes));
        let next_bytes = used_bytes + used_bytes.checked_div(body_count).unwrap_or(1);
        let warning = match is_archive {
            true => (next_bytes > limit_bytes).then(|| {
                format!(
                    "the archive has {}, and {limit_name} allows {}, so it stores no further witness: \
                     add space",
                    HumanBytes(used_bytes),
                    HumanBytes(limit_bytes)
                )
            }),
            false => expected_bytes.filter(|bytes| *bytes > limit_bytes).map(|bytes| {
                format!(
                    "storage.retention_blocks needs about {}, and {limit_name} allows {}, so the oldest \
                     witnesses are evicted earlier: add space, or lower storage.retention_blocks",
                    HumanBytes(bytes),
                    HumanBytes(limit_bytes)
                )
            }),
        };
        Ok(RetentionReport { retention, disk_space, warning })
    }
}
