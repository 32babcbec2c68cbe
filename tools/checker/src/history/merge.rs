//! Merges the history files of one run onto one clock.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::file::{find_files, read_file};
use super::{Event, HistoryError, HistoryWriter, Manifest, NodeIndex, Record};

/// The records of all hosts of one run.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    pub manifest: Manifest,
    /// In time order; records with equal times keep the order in which they were made.
    pub records: Vec<Record>,
    /// The most precise measurement of each host that made one.
    pub clock_offsets: Vec<ClockOffset>,
}

/// A host's clock minus host 0's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockOffset {
    /// A node on that host.
    pub node: NodeIndex,
    pub offset_us: i64,
    pub uncertainty_us: i64,
    /// Whether the offset was subtracted from the host's times. An offset within its uncertainty
    /// is not: an asymmetric path produces one between synchronized clocks.
    pub is_applied: bool,
}

impl History {
    /// Builds the history of a run that had one clock from records in any order.
    pub fn new(manifest: Manifest, mut records: Vec<Record>) -> Self {
        records.sort_by_key(|record| record.time_us);
        Self { manifest, records, clock_offsets: Vec::new() }
    }

    /// Reads and merges every history file in `directories` and their subdirectories.
    pub fn read(directories: &[impl AsRef<Path>]) -> Result<Self, HistoryError> {
        let mut paths = Vec::new();
        for directory in directories {
            find_files(directory.as_ref(), &mut paths)?;
        }
        paths.sort();
        paths.dedup();

        let mut run_manifest: Option<Manifest> = None;
        let mut node_paths = BTreeMap::new();
        let mut records = Vec::new();
        let mut clock_offsets = Vec::new();
        for path in &paths {
            let (manifest, mut host_records) = read_file(path)?;
            if *run_manifest.get_or_insert_with(|| manifest.clone()) != manifest {
                let (path, other_path) = (path.clone(), paths[0].clone());
                return Err(HistoryError::DifferentRuns { path, other_path });
            }
            register_nodes(&mut node_paths, path, &host_records)?;
            clock_offsets.extend(correct_clock(&mut host_records));
            records.append(&mut host_records);
        }
        let manifest = run_manifest.ok_or_else(|| HistoryError::NotFound {
            directories: directories.iter().map(|path| path.as_ref().to_owned()).collect(),
        })?;
        Ok(Self { clock_offsets, ..Self::new(manifest, records) })
    }

    /// Writes a history that was built with [`History::new`] as the file of host 0.
    pub fn write(&self, output_directory: &Path) -> Result<(), HistoryError> {
        let mut writer = HistoryWriter::create(output_directory, 0, &self.manifest)?;
        self.records.iter().try_for_each(|record| writer.append(record))?;
        writer.finish()
    }
}

/// Notes which file started each node, and rejects a node that two files started.
fn register_nodes<'a>(
    node_paths: &mut BTreeMap<NodeIndex, &'a PathBuf>,
    path: &'a PathBuf,
    records: &[Record],
) -> Result<(), HistoryError> {
    for record in records.iter().filter(|record| record.event == Event::ProcessStarted) {
        let other_path = *node_paths.entry(record.node).or_insert(path);
        if other_path != path {
            let (path, other_path) = (path.clone(), other_path.clone());
            return Err(HistoryError::DuplicateNode { node: record.node, path, other_path });
        }
    }
    Ok(())
}

/// Moves one host's records onto host 0's clock, and returns the measurement that it used.
fn correct_clock(records: &mut [Record]) -> Option<ClockOffset> {
    let offset = records
        .iter()
        .filter_map(|record| match record.event {
            Event::ClockMeasured { offset_us, uncertainty_us } => Some(ClockOffset {
                node: record.node,
                offset_us,
                uncertainty_us,
                is_applied: offset_us.saturating_abs() > uncertainty_us,
            }),
            _ => None,
        })
        .min_by_key(|offset| offset.uncertainty_us)?;
    if offset.is_applied {
        for record in records {
            record.time_us = record.time_us.saturating_sub(offset.offset_us);
        }
    }
    Some(offset)
}
