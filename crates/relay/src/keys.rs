//! Key files.
//!
//! A key file holds an Ed25519 seed as 64 hex digits, or a secp256k1 scalar after `secp256k1:`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use witness_commitment::SecretKey;

use crate::files::{create_file, read_text};
pub use crate::storage::{Interchange, KeyConfig, RecordSummary};
use crate::unused_marker::UnusedMarker;

const SECRET_FILE_MODE: u32 = 0o600;

/// Like [`generate_key_file`], for a key that will not be a producer's, and so needs no marker.
pub fn generate_identity_key_file(path: &Path) -> Result<SecretKey> {
    let key = SecretKey::from_bytes(generate_secret());
    create_secret_file(path, &key.format_secret())?;
    Ok(key)
}

/// Calls [`write_key_file`] with a new random Ed25519 key.
pub fn generate_key_file(path: &Path) -> Result<SecretKey> {
    let key = SecretKey::from_bytes(generate_secret());
    write_key_file(path, &key)?;
    Ok(key)
}

/// Like [`generate_key_file`], for a producer that is named by a secp256k1 address.
pub fn generate_secp256k1_key_file(path: &Path) -> Result<SecretKey> {
    // One secret in 2^128 is out of range.
    let key = SecretKey::from_secp256k1_bytes(generate_secret())?;
    write_key_file(path, &key)?;
    Ok(key)
}

/// Writes `key` to `path`, with mode 0600, and marks it as unused. Never overwrites a key file.
///
/// `key` must have signed nothing, because its first start as a producer creates an empty signing record.
pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<()> {
    create_secret_file(path, &key.format_secret())?;
    UnusedMarker::new(path, key.get_public_key()).create()
}

/// Reads the key at `path`. An error never quotes the file's content.
pub fn read_key_file(path: &Path) -> Result<SecretKey> {
    read_text(path)?.trim().parse().with_context(|| format!("{} is not a key file", path.display()))
}

/// Reads the value of `identity_key_file`, which TLS needs to be an Ed25519 key.
pub(crate) fn read_identity_key_file(path: &Path) -> Result<SecretKey> {
    let key = read_key_file(path).context("identity_key_file")?;
    ensure!(
        key.get_public_key().get_address().is_none(),
        "identity_key_file: {} is a secp256k1 key: expected an Ed25519 key",
        path.display()
    );
    Ok(key)
}

/// Reads the values of `producer_key_files`.
pub(crate) fn read_producer_key_files(paths: &[PathBuf]) -> Result<Vec<SecretKey>> {
    let mut producers = BTreeSet::new();
    let keys = paths.iter().map(|path| {
        let key = read_key_file(path).context("producer_key_files")?;
        let producer = key.get_public_key();
        // Two files with one key would have two signing records, and so could sign twice.
        ensure!(producers.insert(producer), "producer_key_files names the key {producer} twice");
        Ok(key)
    });
    keys.collect()
}

fn generate_secret() -> [u8; 32] {
    // The thread's generator is a CSPRNG that the operating system seeds.
    rand::random()
}

fn create_secret_file(path: &Path, secret: &str) -> Result<()> {
    create_file(path, &format!("{secret}\n"), SECRET_FILE_MODE)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn generates_private_key_file_and_never_overwrites_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("identity.key");
        let public_key = generate_key_file(&path).unwrap().get_public_key();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert!(generate_key_file(&path).is_err());
        assert_eq!(read_key_file(&path).unwrap().get_public_key(), public_key);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2, "the key and its marker");
    }

    #[test]
    fn reads_key_with_bom_crlf_prefix_and_upper_case() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("\u{feff}0X{}\r\n", "AB".repeat(32))).unwrap();
        let expected = SecretKey::from_bytes([0xab; 32]).get_public_key();
        assert_eq!(read_key_file(file.path()).unwrap().get_public_key(), expected);
    }

    #[test]
    fn does_not_quote_truncated_key_in_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "ab".repeat(31)).unwrap();
        let message = format!("{:#}", read_key_file(file.path()).err().unwrap());
        assert!(message.contains("expected 64 hexadecimal digits") && !message.contains("abab"));
    }
}
