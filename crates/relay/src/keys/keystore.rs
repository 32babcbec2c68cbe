//! Encrypted keys: version 3 of Web3 Secret Storage, as geth and `eth-account` write it.
//!
//! That format has only secp256k1 keys. An Ed25519 seed is marked by the field `ed25519_public_key`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::pbkdf2;
use serde::{Deserialize, Serialize};
use sha3::{Digest, Keccak256};
use unicode_normalization::UnicodeNormalization;
use witness_commitment::{Hash, PublicKey, SecretKey};

use crate::files::{parse_json_object, read_text};

const VERSION: u32 = 3;
const CIPHER: &str = "aes-128-ctr";
const PRF: &str = "hmac-sha256";
/// The cipher's key and the MAC's. A longer derived key starts with the same bytes.
const DERIVED_KEY_LEN: usize = 32;
/// No random key has more leading zeros.
const CIPHERTEXT_LEN_MIN: usize = 24;
/// geth's default, which takes 256 MiB.
const DEFAULT_SCRYPT: ScryptCost = ScryptCost { n: 1 << 18, r: 8, p: 1 };

/// A start stays within 1 GiB and about 10 s for each key. scrypt allocates `128 * r * (n + p)` bytes.
const SCRYPT_N_R_MAX: u128 = 1 << 23;
const SCRYPT_N_R_P_MAX: u128 = 1 << 24;
const SCRYPT_R_P_MAX: u128 = 1024;
const PBKDF2_ITERATIONS_MAX: u64 = 10_000_000;
/// scrypt hashes the salt again for every 32 bytes of its first output.
const SALT_LEN_MAX: usize = 1024;

/// The password of encrypted keys. It has no `Debug`, so that no log can show it.
pub struct Password(String);

impl Password {
    /// Reads the only line of the file at `path`. Spaces belong to the password.
    pub fn read(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        let line = text.trim_end_matches(['\r', '\n']);
        let name = path.display();
        ensure!(!line.contains(['\r', '\n']), "{name} has several lines: expected only a password");
        Ok(Self(line.to_owned()))
    }
}

/// An encrypted key whose parameters are within the limits.
#[derive(Debug, PartialEq)]
pub struct Keystore(Document);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Document {
    version: u32,
    #[serde(default)]
    id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    address: Option<PublicKey>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ed25519_public_key: Option<PublicKey>,
    #[serde(alias = "Crypto")]
    crypto: Crypto,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Crypto {
    cipher: String,
    cipherparams: CipherParameters,
    /// Until 2016, geth omitted the leading zeros of a key.
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
    #[serde(flatten)]
    kdf: Kdf,
    mac: Hash,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct CipherParameters {
    /// Older releases of `eth-account` omit leading zeros.
    #[serde(with = "hex")]
    iv: Vec<u8>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kdf", content = "kdfparams", rename_all = "lowercase")]
enum Kdf {
    Scrypt {
        #[serde(flatten)]
        cost: ScryptCost,
        dklen: usize,
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
    Pbkdf2 {
        c: u64,
        prf: String,
        dklen: usize,
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct ScryptCost {
    n: u64,
    r: u32,
    p: u32,
}

impl Keystore {
    /// Parses and validates `text`, without deriving a key.
    pub fn parse_text(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let Versioned { version } = parse_json_object(text)?;
        ensure!(version == VERSION, "version is {version}: expected {VERSION}");
        let document: Document = parse_json_object(text)?;
        let Crypto { cipher, cipherparams, ciphertext, kdf, .. } = &document.crypto;
        let len = ciphertext.len();
        ensure!(
            (CIPHERTEXT_LEN_MIN..=32).contains(&len),
            "ciphertext has {len} bytes: expected 32"
        );
        ensure!(cipher == CIPHER, "cipher is {cipher:?}: expected {CIPHER:?}");
        ensure!(cipherparams.iv.len() <= 16, "iv has {} bytes: expected 16", cipherparams.iv.len());
        kdf.check_limits()?;
        Ok(Self(document))
    }

    /// Returns the JSON of the file.
    pub fn format_text(&self) -> String {
        serde_json::to_string_pretty(&self.0).expect("a keystore is JSON")
    }

    /// Encrypts `key` with scrypt, and a random salt and IV.
    pub fn encrypt_key(key: &SecretKey, password: &Password) -> Result<Self> {
        ensure!(!password.0.is_empty(), "the password file is empty");
        let (salt, iv) = (rand::random::<[u8; 32]>().to_vec(), rand::random::<[u8; 16]>().to_vec());
        let kdf = Kdf::Scrypt { cost: DEFAULT_SCRYPT, dklen: DERIVED_KEY_LEN, salt };
        let derived_key = kdf.derive_key(password)?;
        let ciphertext = apply_cipher(&derived_key, &iv, &key.to_bytes())?.to_vec();
        let mac = compute_mac(&derived_key, &ciphertext);
        let (cipher, cipherparams) = (CIPHER.to_owned(), CipherParameters { iv });
        let public_key = key.get_public_key();
        let is_secp256k1 = public_key.get_address().is_some();
        Ok(Self(Document {
            version: VERSION,
            id: uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string(),
            address: is_secp256k1.then_some(public_key),
            ed25519_public_key: (!is_secp256k1).then_some(public_key),
            crypto: Crypto { cipher, cipherparams, ciphertext, kdf, mac },
        }))
    }

    /// Fails for a wrong password, and for another key than [`Self::get_stated_key`].
    pub fn decrypt_key(&self, password: &Password) -> Result<SecretKey> {
        let Crypto { cipherparams, ciphertext, kdf, mac, .. } = &self.0.crypto;
        let mut derived_key = kdf.derive_key(password)?;
        // ethers derives the key from this form.
        let normalized = Password(password.0.nfkc().collect());
        if compute_mac(&derived_key, ciphertext) != *mac && normalized.0 != password.0 {
            derived_key = kdf.derive_key(&normalized)?;
        }
        ensure!(
            compute_mac(&derived_key, ciphertext) == *mac,
            "the password is wrong, or the file is damaged"
        );
        let secret = apply_cipher(&derived_key, &cipherparams.iv, ciphertext)?;
        let key = match self.0.ed25519_public_key {
            Some(_) => SecretKey::from_bytes(secret),
            None => SecretKey::from_secp256k1_bytes(secret)?,
        };
        // The MAC covers neither the IV nor these fields.
        if let Some(stated) = self.get_stated_key().filter(|it| *it != key.get_public_key()) {
            bail!("the file is damaged: it names {stated}, but has another key");
        }
        Ok(key)
    }

    /// Returns the memory that a decryption allocates.
    pub(crate) fn get_decryption_bytes(&self) -> u64 {
        match &self.0.crypto.kdf {
            Kdf::Scrypt { cost, .. } => 128 * u64::from(cost.r) * (cost.n + u64::from(cost.p)),
            Kdf::Pbkdf2 { .. } => 0,
        }
    }

    /// Returns the public key or address that the file states, which only a decryption verifies.
    pub fn get_stated_key(&self) -> Option<PublicKey> {
        self.0.ed25519_public_key.or(self.0.address)
    }
}

impl Kdf {
    fn check_limits(&self) -> Result<()> {
        let (Self::Scrypt { dklen, salt, .. } | Self::Pbkdf2 { dklen, salt, .. }) = self;
        ensure!(*dklen >= DERIVED_KEY_LEN, "dklen is {dklen}: expected at least {DERIVED_KEY_LEN}");
        let salt_len = salt.len();
        ensure!(
            salt_len <= SALT_LEN_MAX,
            "salt has {salt_len} bytes: expected at most {SALT_LEN_MAX}"
        );
        match self {
            &Self::Scrypt { cost: ScryptCost { n, r, p }, .. } => {
                let (n, r, p) = (u128::from(n), u128::from(r), u128::from(p));
                ensure!(
                    n > 1
                        && n.is_power_of_two()
                        && (1..=SCRYPT_R_P_MAX).contains(&(r * p))
                        && n * r <= SCRYPT_N_R_MAX
                        && n * r * p <= SCRYPT_N_R_P_MAX,
                    "scrypt has n = {n}, r = {r} and p = {p}: expected a power of two above 1 as n, \
                     r * p from 1 to {SCRYPT_R_P_MAX}, n * r up to {SCRYPT_N_R_MAX}, and n * r * p up \
                     to {SCRYPT_N_R_P_MAX}"
                );
            }
            Self::Pbkdf2 { c, prf, .. } => {
                ensure!(prf == PRF, "prf is {prf:?}: expected {PRF:?}");
                ensure!(
                    (1..=PBKDF2_ITERATIONS_MAX).contains(c),
                    "pbkdf2 has c = {c}: expected 1 to {PBKDF2_ITERATIONS_MAX}"
                );
            }
        }
        Ok(())
    }

    fn derive_key(&self, password: &Password) -> Result<[u8; DERIVED_KEY_LEN]> {
        let (password, mut key) = (password.0.as_bytes(), [0; DERIVED_KEY_LEN]);
        match self {
            Self::Scrypt { cost, salt, .. } => {
                let parameters = scrypt::Params::new(cost.n.ilog2() as u8, cost.r, cost.p)?;
                scrypt::scrypt(password, salt, &parameters, &mut key)?;
            }
            Self::Pbkdf2 { c, salt, .. } => {
                let iterations = u32::try_from(*c)?.try_into()?;
                pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, iterations, salt, password, &mut key);
            }
        }
        Ok(key)
    }
}

/// Encrypts or decrypts `bytes`, which are the same in CTR mode. The result is padded with leading zeros.
fn apply_cipher(derived_key: &[u8], iv: &[u8], bytes: &[u8]) -> Result<[u8; 32]> {
    let mut padded_bytes = [0; 32];
    let output = &mut padded_bytes[32 - bytes.len()..];
    output.copy_from_slice(bytes);
    let mut padded_iv = [0; 16];
    padded_iv[16 - iv.len()..].copy_from_slice(iv);
    let cipher = UnboundCipherKey::new(&AES_128, &derived_key[..16]).and_then(EncryptingKey::ctr);
    let context = EncryptionContext::Iv128(padded_iv.into());
    cipher.and_then(|it| it.less_safe_encrypt(output, context)).context(CIPHER)?;
    Ok(padded_bytes)
}

fn compute_mac(derived_key: &[u8], ciphertext: &[u8]) -> Hash {
    Hash(Keccak256::new_with_prefix(&derived_key[16..]).chain_update(ciphertext).finalize().into())
}
