//! Key files.
//!
//! A key file holds an Ed25519 seed as 64 hex digits, a secp256k1 scalar after `secp256k1:`, either of
//! them in a [`Keystore`], or the location of a key in [`Web3Signer`].

mod keystore;
mod web3signer;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use witness_commitment::{
    ChainId, Commitment, HexError, PublicKey, SecretKey, SecretKeyError, VerifiedAnnouncement,
};

pub use self::keystore::{Keystore, Password};
pub use self::web3signer::Web3Signer;
use crate::file_access::copy_access;
use crate::files::{
    create_file, get_parent_directory, has_other_lock, read_text, sync_parent_directory,
};
use crate::unused_marker::UnusedMarker;

const SECRET_FILE_MODE: u32 = 0o600;

/// The content of a key file.
pub(crate) enum KeyFile {
    Plain(SecretKey),
    Encrypted(Keystore),
    Web3Signer(Web3Signer),
}

impl KeyFile {
    /// An error never quotes a key.
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let (text, name) = (read_text(path)?, path.display());
        if text.trim_start().starts_with('{') {
            let keystore = Keystore::parse_text(&text);
            keystore
                .map(Self::Encrypted)
                .with_context(|| format!("{name} is not a usable keystore"))
        } else if text.contains(web3signer::TABLE_HEADER) {
            Web3Signer::parse_text(path, &text).map(Self::Web3Signer)
        } else {
            match text.trim().parse() {
                // The character may be one of a password.
                Err(SecretKeyError::Hex(HexError::InvalidDigit { index, .. })) => {
                    bail!("{name} is not a key file: invalid hexadecimal digit at index {index}")
                }
                result => {
                    result.map(Self::Plain).with_context(|| format!("{name} is not a key file"))
                }
            }
        }
    }

    /// Returns the public key, if it is known without a password.
    pub(crate) fn get_stated_key(&self) -> Option<PublicKey> {
        match self {
            Self::Plain(key) => Some(key.get_public_key()),
            Self::Encrypted(keystore) => keystore.get_stated_key(),
            Self::Web3Signer(client) => Some(client.address),
        }
    }

    fn into_secret_key(self, path: &Path, password: Option<&Password>) -> Result<SecretKey> {
        let name = path.display();
        match (self, password) {
            (Self::Plain(key), _) => Ok(key),
            (Self::Encrypted(keystore), Some(password)) => {
                keystore.decrypt_key(password).with_context(|| format!("cannot decrypt {name}"))
            }
            (Self::Encrypted(_), None) => bail!(
                "{name} is encrypted: name its password file, in the configuration's \
                 key_password_file or the command's option"
            ),
            (Self::Web3Signer(_), _) => {
                bail!("{name} names a key in Web3Signer, and has no secret")
            }
        }
    }
}

/// One of `producer_key_files`, ready to sign.
#[derive(Clone)]
pub struct ProducerKey {
    pub(crate) path: PathBuf,
    pub(crate) source: KeySource,
}

#[derive(Clone)]
pub(crate) enum KeySource {
    Local(Arc<SecretKey>),
    Web3Signer(Arc<Web3Signer>),
}

impl ProducerKey {
    /// Returns the key or the address that verifies its signatures.
    pub fn get_public_key(&self) -> PublicKey {
        match &self.source {
            KeySource::Local(key) => key.get_public_key(),
            KeySource::Web3Signer(client) => client.address,
        }
    }

    /// Returns why the key could not sign at the latest probe.
    pub(crate) fn get_error(&self) -> Option<String> {
        match &self.source {
            KeySource::Local(_) => None,
            KeySource::Web3Signer(client) => client.get_error(),
        }
    }

    /// Only the key's signing record may call this.
    pub(crate) async fn sign_commitment(
        &self,
        commitment: Commitment,
        chain_id: &ChainId,
    ) -> Result<VerifiedAnnouncement, String> {
        match &self.source {
            KeySource::Local(key) => Ok(commitment.sign(chain_id, key)),
            KeySource::Web3Signer(client) => client.sign_commitment(commitment, chain_id).await,
        }
    }
}

/// Returns a random Ed25519 key, or one for a producer that is named by a secp256k1 address.
pub fn generate_key(is_secp256k1: bool) -> Result<SecretKey> {
    // The thread's generator is a CSPRNG that the operating system seeds.
    let secret = rand::random();
    // One secp256k1 secret in 2^128 is out of range.
    Ok(if is_secp256k1 {
        SecretKey::from_secp256k1_bytes(secret)?
    } else {
        SecretKey::from_bytes(secret)
    })
}

/// Like [`generate_key_file`], for a key that will not be a producer's, and so needs no marker.
pub fn generate_identity_key_file(path: &Path) -> Result<SecretKey> {
    let key = generate_key(false)?;
    create_file(path, &format_key(&key, None)?, SECRET_FILE_MODE)?;
    Ok(key)
}

/// Calls [`write_key_file`] with a new random Ed25519 key.
pub fn generate_key_file(path: &Path) -> Result<SecretKey> {
    let key = generate_key(false)?;
    write_key_file(path, &key)?;
    Ok(key)
}

/// Calls [`create_key_file`] without a password.
pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<()> {
    create_key_file(path, key, None)
}

/// Writes `key` to `path`, with mode 0600, and marks it as unused. Never overwrites a key file.
///
/// `key` must have signed nothing, because its first start as a producer creates an empty signing record.
pub fn create_key_file(path: &Path, key: &SecretKey, password: Option<&Password>) -> Result<()> {
    create_file(path, &format_key(key, password)?, SECRET_FILE_MODE)?;
    UnusedMarker::new(path, key.get_public_key()).create()
}

/// Atomically replaces the key at `path` with its encryption. The file keeps its name, and so its
/// signing record, and also its owner, mode and ACL.
pub fn encrypt_key_file(
    path: &Path,
    old_password: Option<&Password>,
    password: &Password,
) -> Result<SecretKey> {
    let content = KeyFile::read(path)?;
    ensure!(
        old_password.is_some() || !matches!(content, KeyFile::Encrypted(_)),
        "{} is already encrypted: to change its password, add --old-password-file",
        path.display()
    );
    let key = content.into_secret_key(path, old_password)?;
    let text = format_key(&key, Some(password))?;
    let replace_file = || {
        let path = fs::canonicalize(path)?;
        let old_file = File::open(&path)?;
        let metadata = old_file.metadata()?;
        ensure!(metadata.nlink() == 1, "another hard link would keep the old content: remove it");
        // A new inode would not have the lock that excludes a second process.
        let is_in_use = has_other_lock(&old_file, 0, 0).unwrap_or(false);
        ensure!(!is_in_use, "a relay or signer is using the key: stop it first");
        let mut file = tempfile::NamedTempFile::new_in(get_parent_directory(&path))?;
        copy_access(&old_file, file.as_file(), 0o7777)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path).map_err(|error| error.error)?;
        Ok(sync_parent_directory(&path)?)
    };
    replace_file().with_context(|| format!("cannot replace {}", path.display()))?;
    Ok(key)
}

/// Reads the password in `path`, if there is one.
pub fn read_password_file(path: Option<&Path>) -> Result<Option<Password>> {
    path.map(Password::read).transpose()
}

/// Reads the key at `path`. Only an encrypted one needs `password`.
pub fn read_secret_key(path: &Path, password: Option<&Password>) -> Result<SecretKey> {
    KeyFile::read(path)?.into_secret_key(path, password)
}

/// Returns the public key of any key file. With `password`, an encrypted one is also verified.
pub fn read_public_key(path: &Path, password: Option<&Password>) -> Result<PublicKey> {
    let content = KeyFile::read(path)?;
    let is_verified = password.is_some() && matches!(content, KeyFile::Encrypted(_));
    match content.get_stated_key().filter(|_| !is_verified) {
        Some(public_key) => Ok(public_key),
        None => Ok(content.into_secret_key(path, password)?.get_public_key()),
    }
}

/// Reads the value of `identity_key_file`, which TLS needs to be an Ed25519 key.
pub(crate) fn read_identity_key_file(
    path: &Path,
    password: Option<&Password>,
) -> Result<SecretKey> {
    let key = read_secret_key(path, password).context("identity_key_file")?;
    ensure!(
        key.get_public_key().get_address().is_none(),
        "identity_key_file: {} is a secp256k1 key: expected an Ed25519 key",
        path.display()
    );
    Ok(key)
}

/// Reads the values of `producer_key_files`.
pub(crate) fn read_producer_key_files(
    paths: &[PathBuf],
    password: Option<&Password>,
) -> Result<Vec<ProducerKey>> {
    let mut producers = BTreeSet::new();
    let keys = paths.iter().map(|path| {
        let source = KeyFile::read(path).and_then(|content| match content {
            KeyFile::Web3Signer(client) => Ok(KeySource::Web3Signer(client.into())),
            content => Ok(KeySource::Local(content.into_secret_key(path, password)?.into())),
        });
        let key = ProducerKey { path: path.clone(), source: source.context("producer_key_files")? };
        let producer = key.get_public_key();
        // Two files with one key would have two signing records, and so could sign twice.
        ensure!(producers.insert(producer), "producer_key_files names the key {producer} twice");
        Ok(key)
    });
    keys.collect()
}

fn format_key(key: &SecretKey, password: Option<&Password>) -> Result<String> {
    let text = match password {
        Some(password) => Keystore::encrypt_key(key, password)?.format_text(),
        None => key.format_secret(),
    };
    Ok(text + "\n")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn generates_private_key_file_and_never_overwrites_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("identity.key");
        let public_key = generate_key_file(&path).unwrap().get_public_key();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert!(generate_key_file(&path).is_err());
        assert_eq!(read_secret_key(&path, None).unwrap().get_public_key(), public_key);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2, "the key and its marker");
    }

    #[test]
    fn reads_key_with_bom_crlf_prefix_and_upper_case() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("\u{feff}0X{}\r\n", "AB".repeat(32))).unwrap();
        let expected = SecretKey::from_bytes([0xab; 32]).get_public_key();
        assert_eq!(read_secret_key(file.path(), None).unwrap().get_public_key(), expected);
    }

    #[test]
    fn does_not_quote_truncated_key_in_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "ab".repeat(31)).unwrap();
        let message = format!("{:#}", read_secret_key(file.path(), None).err().unwrap());
        assert!(message.contains("expected 64 hexadecimal digits") && !message.contains("abab"));
    }
}
