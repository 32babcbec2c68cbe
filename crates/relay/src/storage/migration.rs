//! Converts what store formats 1 and 2 have in `data_directory`, so that no other module knows of it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use serde::Deserialize;
use witness_protocol::limits::FINALIZED_HEIGHTS_RETAINED;
use witness_protocol::{ChainView, Record, Roster, Schedule, StoreRecord, StoredState};

use super::RecordStore;
use super::database::{DatabaseError, Rows};
use super::record_queue::{ROSTER_KEY, UNTRACKED_KEY, VIEW_KEY, format_earlier_key};
use super::record_store::{decode_row, encode_record};
use crate::files::sync_parent_directory;

/// The files of `finality reset`. The first two list commitment IDs, one per line.
const FORMERLY_FINAL_LIST: &str = "reopened";
const NEVER_FINAL_LIST: &str = "exempt";
const RESET_MARKER: &str = "last-reset";
const FIRST_TOMBSTONES_KEY: &str = "tombstones/00000000000000000000";

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum EarlierRecord {
    /// Format 1 has only the latest roster.
    Roster(Arc<Roster>),
    /// The turns that a reset has revoked are among `turns`, with version 0.
    Schedule { turns: Schedule },
}

/// Converts the rows of `state.redb`. The view has epoch 0, which is the default of every call.
pub(super) fn migrate_rows(rows: &mut Rows) -> Result<(), DatabaseError> {
    rows.retain(|key, _| !key.starts_with("peer_finalized/"));
    let is_earlier = |key: &String, value: &mut String| {
        key == "schedule" || (key == ROSTER_KEY && value.starts_with(r#"{"roster":"#))
    };
    for (key, value) in Vec::from_iter(rows.extract_if(.., is_earlier)) {
        let (key, record) = match decode_row(&key, &value)? {
            EarlierRecord::Roster(roster) => (ROSTER_KEY, Record::Rosters(roster.into())),
            EarlierRecord::Schedule { turns } => {
                let view = ChainView { turns, ..ChainView::default() };
                (VIEW_KEY, Record::Store(StoreRecord::View(view)))
            }
        };
        rows.insert(key.to_owned(), encode_record(&record));
    }
    Ok(())
}

/// Records up to which height format 1 has removed choices, for which it kept no tombstones.
pub(super) fn migrate_untracked_height(
    rows: &mut Rows,
    stored: &mut StoredState,
) -> Result<(), DatabaseError> {
    // A finality above the schedule is a mistake, and shows nothing about the chain's height.
    let last_height = stored.store.schedule.get_last_height();
    let finalized_height = stored.store.finalized_height.filter(|it| Some(*it) <= last_height);
    let height = match rows.get(FIRST_TOMBSTONES_KEY) {
        // Format 2 wrote the height into its first batch, and a reset may have reopened it since.
        Some(value) => {
            let batch: serde_json::Value = decode_row(FIRST_TOMBSTONES_KEY, value)?;
            batch["tombstones"]["forgotten_height"].as_u64().min(finalized_height)
        }
        None if stored.store.tombstones.is_empty() => {
            finalized_height.and_then(|it| it.checked_sub(FINALIZED_HEIGHTS_RETAINED))
        }
        // Dropping that batch has closed higher heights to its producers.
        None => None,
    };
    if height.is_some() {
        let record = Record::Store(StoreRecord::UntrackedHeight(height));
        rows.insert(UNTRACKED_KEY.to_owned(), encode_record(&record));
        stored.apply_record(record);
    }
    Ok(())
}

/// Moves the lists of `finality reset` into `stored` and `record_store`, and then removes its files.
/// Call it once `stored` has the commitments of all own bodies.
pub(super) fn migrate_reset_files(
    data_directory: &Path,
    record_store: &mut RecordStore,
    stored: &mut StoredState,
) -> anyhow::Result<()> {
    // A list only provides space, so an unreadable one counts as empty.
    let lists =
        [(NEVER_FINAL_LIST, false), (FORMERLY_FINAL_LIST, true)].map(|(name, was_final)| {
            (fs::read_to_string(data_directory.join(name)).unwrap_or_default(), was_final)
        });
    let listed_ids: BTreeMap<_, _> = (lists.iter())
        .flat_map(|(text, was_final)| text.lines().map(|id| (id, *was_final)))
        .collect();
    if !listed_ids.is_empty() {
        let records: BTreeMap<_, _> = (stored.store.commitments.values())
            .chain(&stored.store.candidates)
            .map(|announcement| announcement.commitment)
            .filter_map(|commitment| {
                let was_final = *listed_ids.get(commitment.compute_id().to_string().as_str())?;
                let record = Record::EarlierEpoch { commitment, was_final };
                Some((format_earlier_key(&commitment), Some(record)))
            })
            .collect();
        record_store.write_records(&records)?;
        records.into_values().flatten().for_each(|record| stored.apply_record(record));
    }
    for name in [FORMERLY_FINAL_LIST, NEVER_FINAL_LIST, RESET_MARKER] {
        let path = data_directory.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.and_then(|()| sync_parent_directory(&path))?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::record_store::decode_rows;

    /// `batch` is the `sequence` and the `forgotten_height` of a batch of tombstones of format 2.
    fn convert_untracked_height(finalized_height: u64, batch: Option<(u64, u64)>) -> Option<u64> {
        let turn = format!(
            r#"{{"first_height":1,"last_height":9000,"producer":"{}","version":1}}"#,
            "aa".repeat(32)
        );
        let mut rows = Rows::from([
            ("schedule".into(), format!(r#"{{"schedule":{{"turns":[{turn}]}}}}"#)),
            ("finalized".into(), format!(r#"{{"finalized":{finalized_height}}}"#)),
        ]);
        rows.extend(batch.map(|(sequence, height)| {
            let batch = serde_json::json!({"tombstones": {
                "sequence": sequence, "tombstones": [], "removed_choices": [],
                "last_final_height": null, "expired_heights": {}, "forgotten_height": height,
            }});
            (format!("tombstones/{sequence:020}"), batch.to_string())
        }));
        let height = decode_rows(&mut rows, 2).unwrap().store.untracked_height;
        assert_eq!(decode_rows(&mut rows, 3).unwrap().store.untracked_height, height);
        height
    }

    #[test]
    fn only_final_heights_that_format_1_has_pruned_are_untracked() {
        assert_eq!(convert_untracked_height(2000, None), Some(976));
        assert_eq!(convert_untracked_height(1000, None), None);
        assert_eq!(convert_untracked_height(9001, None), None, "finality above the schedule");
        assert_eq!(convert_untracked_height(5000, Some((0, 976))), Some(976));
        assert_eq!(convert_untracked_height(500, Some((0, 976))), Some(500), "after a reset");
        assert_eq!(convert_untracked_height(5000, Some((1, 976))), None, "a dropped batch");
    }
}
