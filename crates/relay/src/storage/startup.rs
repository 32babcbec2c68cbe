//! Opening everything that a relay has on disk, and checking beforehand that this will succeed.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use tracing::warn;
use witness_body_store::{BodyCache, CacheLimits, Role, get_store_reserve_path, measure_bodies};
use witness_protocol::{StoredRosters, StoredState};

use super::database::check_space;
use super::migration::migrate_reset_files;
use super::record_store::FILE_NAME;
use super::recovery::{
    list_missing_own_ids, reconcile_published_bodies, restore_file_commitments,
    restore_own_commitments,
};
use super::{KeyConfig, RecordQueue, RecordStore, SigningRecords};
use crate::config::{Config, ConfigFiles, StorageConfig};
use crate::data_directory::{format_chain_digest, write_chain_marker};
use crate::files::{check_writable_directory, has_other_lock};
use crate::keys::{ProducerKey, read_password_file, read_producer_key_files};

pub(crate) struct Storage {
    pub(crate) record_store: RecordStore,
    pub(crate) records: RecordQueue,
    pub(crate) body_cache: BodyCache,
    pub(crate) signing_records: SigningRecords,
    pub(crate) stored: StoredState,
}

impl Storage {
    pub(crate) fn open(config: &Config, files: &ConfigFiles) -> Result<Self> {
        let key_config = config.get_key_config(&files.producer_keys);
        // A refusal must precede the conversion of any store, so that the earlier release still starts.
        let record_paths = Vec::from_iter(key_config.check_records()?.into_iter().map(|it| it.0));
        let start_marker = config.get_start_marker();
        let body_directory = config.get_body_directory();
        let has_existed = start_marker.exists()
            || measure_bodies(&body_directory).is_ok_and(|(body_count, _)| body_count > 0);
        let (mut record_store, mut stored) =
            config.write_with_eviction(files, &[&config.data_directory], || {
                RecordStore::open(
                    &config.data_directory,
                    &config.chain_id,
                    has_existed,
                    &start_marker,
                )
            })?;
        files.check_roster(&stored.rosters)?;
        write_chain_marker(&config.data_directory, &config.chain_id)?;
        let signing_records =
            config.write_with_eviction(files, &record_paths, || key_config.open_records())?;
        let StorageConfig { disk_cache_mib, retention_blocks, unfinalized_limit_mib, .. } =
            config.storage;
        let limits = CacheLimits { disk_cache_mib, retention_blocks, unfinalized_limit_mib };
        let role = files.find_role(&stored.rosters);
        let mut body_cache = BodyCache::open(&body_directory, limits, role)
            .with_context(|| format!("cannot open {}", body_directory.display()))?;
        let store_path = config.data_directory.join(FILE_NAME);
        if !body_cache.is_archive() {
            // Only a former archive has this file.
            _ = std::fs::remove_file(get_store_reserve_path(&store_path));
        }
        body_cache.store_path = Some(store_path);
        let records = RecordQueue::new(
            stored.store.evidence.keys().copied().fold(stored.store.last_evidence_id, u64::max),
        );
        // A lost or restored store has forgotten evidence IDs that clients still use as cursors.
        let unix_time_us = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
        stored.store.last_evidence_id = stored.store.last_evidence_id.max(unix_time_us);
        // A crash before these are written is harmless: the next start restores the same ones.
        for record in
            restore_own_commitments(&mut stored, &body_cache, &config.chain_id, &signing_records)
        {
            records.queue_record(record);
        }
        restore_file_commitments(&mut stored, &body_cache, &mut record_store);
        migrate_reset_files(&config.data_directory, &mut record_store, &mut stored)
            .with_context(|| format!("cannot convert {}", config.data_directory.display()))?;
        for (id, was_final) in std::mem::take(&mut stored.earlier_ids) {
            body_cache.add_earlier_body(id, was_final);
        }
        for record in reconcile_published_bodies(&stored, &body_cache) {
            records.queue_record(record);
        }
        if stored.store.has_lost_data {
            warn!(
                "the commitment store is a copy or was lost: catch-up needs a ready public peer, or \
                 else every peer"
            );
        }
        stored.bodies = body_cache.list_ids();
        let remote_producers = config.signer.iter().flat_map(|signer| &signer.producers);
        let producers = Vec::from_iter(signing_records.keys().chain(remote_producers).copied());
        body_cache.missing_own_ids = list_missing_own_ids(&stored, &body_cache, &producers);
        Ok(Self { record_store, records, body_cache, signing_records, stored })
    }
}

impl ConfigFiles {
    /// Returns what the roster with the highest version says, before any peer is asked.
    pub(super) fn find_role(&self, stored: &StoredRosters) -> Role {
        let rosters = self.roster.iter().chain(stored.get_latest().map(AsRef::as_ref));
        let identity = self.identity_key.get_public_key();
        match rosters.max_by_key(|it| it.version).and_then(|it| it.find_node(&identity)) {
            Some(node) if node.is_archive => Role::Archive,
            _ => Role::Unknown,
        }
    }
}

impl Config {
    /// Fails if a relay could not open its stores. Changes nothing on disk, and passes while the
    /// relay runs. Returns the stored records, or `None` if a start would set them aside as damaged.
    pub fn check_storage(&self, files: &ConfigFiles) -> Result<Option<StoredState>> {
        let check_copy = |path: &Path| {
            let result =
                check_space(path).with_context(|| format!("cannot rewrite {}", path.display()));
            result.or_else(|error| {
                if self.can_evict_for(files, path, &error) { Ok(()) } else { Err(error) }
            })
        };
        let stored = RecordStore::check(&self.data_directory).context("data_directory")?;
        let body_directory = self.get_body_directory();
        check_writable_directory(&body_directory).context("data_directory")?;
        measure_bodies(&body_directory)
            .with_context(|| format!("cannot open {}", body_directory.display()))?;
        files.check_roster(stored.as_ref().map_or(&StoredRosters::default(), |it| &it.rosters))?;
        check_copy(&self.data_directory.join(FILE_NAME)).context("data_directory")?;
        for (path, _) in self.get_key_config(&files.producer_keys).check_records()? {
            check_copy(&path)?;
        }
        Ok(stored)
    }

    /// Returns true while a relay has the commitment store open. It takes no lock.
    pub(crate) fn is_storage_in_use(&self) -> bool {
        let file = File::open(self.data_directory.join(FILE_NAME));
        file.and_then(|file| has_other_lock(&file, 0, 0)).unwrap_or(false)
    }

    /// Reads the producer keys, for a command that changes their signing records.
    pub fn read_key_config(&self) -> Result<KeyConfig> {
        let password =
            read_password_file(self.key_password_file.as_deref()).context("key_password_file")?;
        Ok(self
            .get_key_config(&read_producer_key_files(&self.producer_key_files, password.as_ref())?))
    }

    pub(crate) fn get_key_config(&self, keys: &[ProducerKey]) -> KeyConfig {
        KeyConfig {
            chain_id: self.chain_id.clone(),
            keys: keys.to_vec(),
            record_directory: self.signing_record_directory.clone(),
            is_signer: false,
        }
    }

    /// Returns the file that reveals an emptied or former `data_directory`.
    pub(super) fn get_start_marker(&self) -> PathBuf {
        let extension = format!("started-{}", format_chain_digest(&self.chain_id));
        self.identity_key_file.with_added_extension(extension)
    }

    pub(super) fn get_body_directory(&self) -> PathBuf {
        self.data_directory.join("bodies")
    }
}
