//! The key and roster files that a configuration names.

use std::path::Path;

use anyhow::{Context, Result, bail};
use witness_commitment::SecretKey;
use witness_protocol::{Authorities, Roster, RosterError, StoredRosters};

use super::validation::find_duplicate;
use super::{Config, NetworkConfig};
use crate::data_directory::check_chain_marker;
use crate::files::{parse_toml, read_text};
use crate::followers::check_gateway;
use crate::keys::{
    ProducerKey, read_identity_key_file, read_password_file, read_producer_key_files,
};

/// The content of the key and roster files that a [`Config`] names.
pub struct ConfigFiles {
    pub identity_key: SecretKey,
    /// In the order of [`Config::producer_key_files`].
    pub producer_keys: Vec<ProducerKey>,
    pub roster: Option<Roster>,
    pub roster_authorities: Authorities,
    /// Why `roster_authorities` reject the signatures of `roster`, which must then not be applied.
    pub(crate) roster_signature_error: Option<RosterError>,
    has_upstream_peers: bool,
}

impl ConfigFiles {
    /// Fails if the roster file cannot be applied to the `stored` rosters.
    pub(crate) fn check_roster(&self, stored: &StoredRosters) -> Result<()> {
        // Any roster of the group suffices, with a warning: a later one may name this node a gateway.
        let mut rosters = self.roster.iter().chain(stored.get_latest().map(|it| &**it));
        if self.has_upstream_peers && !rosters.any(Roster::is_follower_group) {
            check_gateway(&self.identity_key.get_public_key(), self.roster.as_ref())?;
        }
        let Some(roster) = self.roster.clone().map(Into::into) else { return Ok(()) };
        if let Some(error) = &self.roster_signature_error
            && !stored.is_outdated(&roster)
        {
            return Err(error.clone()).context(
                "network.roster_file (after a change of authorities, replace it with a roster that \
                 the new ones have signed)",
            );
        }
        let result = stored.check_roster(&roster);
        result.context("network.roster_file: restore the file, or give it a higher version")
    }
}

impl Config {
    /// Reads and validates the keys, the roster and the data directory's chain. Changes nothing on disk.
    pub fn read_files(&self) -> Result<ConfigFiles> {
        check_chain_marker(&self.data_directory, &self.chain_id)?;
        let password =
            read_password_file(self.key_password_file.as_deref()).context("key_password_file")?;
        let identity_key = read_identity_key_file(&self.identity_key_file, password.as_ref())?;
        let producer_keys = read_producer_key_files(&self.producer_key_files, password.as_ref())?;
        let local_producers = producer_keys.iter().map(ProducerKey::get_public_key);
        let remote_producers = self.signer.iter().flat_map(|signer| signer.producers.clone());
        // A local copy of the signer's key would have a signing record of its own.
        if let Some(key) = find_duplicate(local_producers.chain(remote_producers)) {
            bail!("producer {key} appears twice in producer_key_files and signer.producers");
        }
        let roster = self.network.roster_file.as_deref().map(read_roster_file);
        let roster = roster.transpose().context("network.roster_file")?;
        let NetworkConfig { roster_authorities, roster_threshold, .. } = &self.network;
        let roster_authorities = Authorities::new(roster_authorities, *roster_threshold)?;
        let roster_signature_error = (roster.as_ref())
            .and_then(|roster| roster_authorities.check_local_roster(&self.chain_id, roster).err());
        Ok(ConfigFiles {
            identity_key,
            producer_keys,
            roster,
            roster_authorities,
            roster_signature_error,
            has_upstream_peers: !self.network.upstream_peers.is_empty(),
        })
    }
}

/// Reads and validates the roster file at `path`: TOML, or the JSON of `GET /v1/roster`.
pub fn read_roster_file(path: &Path) -> Result<Roster> {
    let text = read_text(path)?;
    // No TOML document begins with a brace.
    let roster: Roster = if text.trim_start().starts_with('{') {
        crate::files::parse_json_object(&text).with_context(|| path.display().to_string())?
    } else {
        parse_toml(path, &text)?
    };
    roster.validate().with_context(|| path.display().to_string())?;
    Ok(roster)
}
