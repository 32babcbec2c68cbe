//! The files of the API's tokens. Each holds one line of printable ASCII.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::{StatVfsMountFlags, statvfs};
use rustix::process::{getegid, geteuid, getgroups};
use serde::{Deserialize, Serialize};

use crate::config::{ApiConfig, Config};
use crate::files::{
    check_writable_directory, create_file, get_parent_directory, is_same_file, read_text,
};

/// The permissions of a token file, written in octal digits. Only its owner may write to it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TokenMode(u32);

impl TryFrom<String> for TokenMode {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let mode = u32::from_str_radix(&text, 8).ok();
        (mode.filter(|mode| mode & !0o644 == 0 && mode & 0o400 != 0).map(Self))
            .ok_or("expected a mode such as \"0640\", with which only the owner can write")
    }
}

impl From<TokenMode> for String {
    fn from(mode: TokenMode) -> Self {
        format!("{:04o}", mode.0)
    }
}

/// Hashes compare in constant time, whatever the length of the presented token.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct TokenHashes {
    pub full: blake3::Hash,
    pub read_only: Option<blake3::Hash>,
}

impl ApiConfig {
    /// Reads the tokens. Creates each missing file, and gives it the configured group and mode.
    pub(crate) fn load_tokens(&self) -> Result<TokenHashes> {
        let full = load_token(&self.token_file, self.token_mode, self.token_group);
        let full = full.context("api.token_file")?;
        let read_only = (self.read_token_file.as_ref())
            .map(|path| load_token(path, self.read_token_mode, self.read_token_group));
        let read_only = read_only.transpose().context("api.read_token_file")?;
        ensure!(read_only != Some(full), EQUAL_TOKENS);
        Ok(TokenHashes { full, read_only })
    }

    /// Fails if [`Self::load_tokens`] could not read or create a token. Changes nothing. A start
    /// creates `data_directory` first.
    pub(crate) fn check_tokens(&self, data_directory: &Path) -> Result<()> {
        let full =
            check_token_file(&self.token_file, self.token_mode, self.token_group, data_directory)
                .context("api.token_file")?;
        let Some(path) = &self.read_token_file else { return Ok(()) };
        let read_only =
            check_token_file(path, self.read_token_mode, self.read_token_group, data_directory)
                .context("api.read_token_file")?;
        ensure!(*path != self.token_file && (full.is_none() || full != read_only), EQUAL_TOKENS);
        Ok(())
    }
}

impl Config {
    /// Fails if a token file is a key or the password, which every client would then hold.
    pub(crate) fn check_token_paths(&self) -> Result<()> {
        let secrets = [("identity_key_file", &self.identity_key_file)]
            .into_iter()
            .chain(self.producer_key_files.iter().map(|path| ("producer_key_files", path)))
            .chain(self.key_password_file.iter().map(|path| ("key_password_file", path)));
        for (secret_name, secret_path) in secrets {
            for (name, path) in [
                ("api.token_file", Some(&self.api.token_file)),
                ("api.read_token_file", self.api.read_token_file.as_ref()),
            ] {
                ensure!(
                    !path.is_some_and(|path| is_same_file(path, secret_path)),
                    "{name} and {secret_name} are the same file: give the token a file of its own"
                );
            }
        }
        Ok(())
    }
}

const EQUAL_TOKENS: &str =
    "api.read_token_file has the token of api.token_file: name another file, or delete this one";

/// Reads the API token at `path`, without surrounding whitespace.
pub fn read_token_file(path: &Path) -> Result<String> {
    let token = read_text(path)?.trim().to_owned();
    ensure!(
        !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{} is not a token file: expected one line of printable ASCII without spaces",
        path.display()
    );
    Ok(token)
}

/// Reads the API token at `path`. If the file is missing, creates it first with mode 0600.
pub fn read_or_create_token_file(path: &Path) -> Result<String> {
    if !path.exists() {
        // The thread's generator is a CSPRNG that the operating system seeds.
        create_file(path, &format!("{}\n", hex::encode(rand::random::<[u8; 32]>())), 0o600)?;
    }
    read_token_file(path)
}

fn load_token(path: &Path, mode: Option<TokenMode>, group: Option<u32>) -> Result<blake3::Hash> {
    let token = read_or_create_token_file(path)?;
    // A file on a read-only mount is usable if it needs no change.
    let (metadata, name) = (fs::metadata(path)?, path.display());
    let (mode, group) = list_changes(&metadata, mode, group);
    // The group comes first, so that the new mode never admits the former group.
    if let Some(group) = group {
        chown(path, None, Some(group)).with_context(|| {
            format!("cannot give {name} the group {group}, of which the relay must be a member")
        })?;
    }
    if let Some(mode) = mode {
        fs::set_permissions(path, Permissions::from_mode(mode))
            .with_context(|| format!("cannot give {name} the mode {mode:04o}"))?;
    }
    Ok(blake3::hash(token.as_bytes()))
}

/// Returns the mode and the group to give a token file with `metadata`, where it has others.
fn list_changes(
    metadata: &fs::Metadata,
    mode: Option<TokenMode>,
    group: Option<u32>,
) -> (Option<u32>, Option<u32>) {
    let mode = mode.map(|mode| mode.0).or(group.and(Some(0o640)));
    (
        mode.filter(|mode| *mode != metadata.mode() & 0o7777),
        group.filter(|group| *group != metadata.gid()),
    )
}

/// Returns the token, or `None` if its file can be created.
fn check_token_file(
    path: &Path,
    mode: Option<TokenMode>,
    group: Option<u32>,
    data_directory: &Path,
) -> Result<Option<String>> {
    if let Some(group) = group.filter(|it| !path.metadata().is_ok_and(|file| file.gid() == *it)) {
        let is_member = getgroups()?.into_iter().chain([getegid()]).any(|it| it.as_raw() == group);
        ensure!(is_member || geteuid().is_root(), "this user is not a member of the group {group}");
    }
    if path.symlink_metadata().is_ok() {
        let (token, metadata) = (read_token_file(path)?, fs::metadata(path)?);
        let can_change = (geteuid().is_root() || geteuid().as_raw() == metadata.uid())
            && !statvfs(path)?.f_flag.contains(StatVfsMountFlags::RDONLY);
        ensure!(
            can_change || list_changes(&metadata, mode, group) == (None, None),
            "{} lacks the configured mode or group, and this user cannot change it: run chmod and chgrp on it",
            path.display()
        );
        return Ok(Some(token));
    }
    let directory = get_parent_directory(path);
    if !data_directory.starts_with(directory) {
        fs::metadata(directory)
            .with_context(|| format!("cannot create a file in {}", directory.display()))?;
    }
    check_writable_directory(directory).map(|()| None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn creates_token_once_and_rejects_empty_token() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("api.token");
        let token = read_or_create_token_file(&path).unwrap();
        assert_eq!(token.len(), 64);
        assert_eq!(read_or_create_token_file(&path).unwrap(), token);
        fs::write(&path, "\n").unwrap();
        assert!(read_or_create_token_file(&path).is_err());
    }
}
