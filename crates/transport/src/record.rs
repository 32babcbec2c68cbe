//! The TLS 1.3 record layer of an established connection (RFC 8446, sections 4.6.3, 5 and 7).
//!
//! rustls performs the handshake and hands over its keys, as it would to kernel TLS. Its own record
//! layer copies every byte four times; this one encrypts straight out of the cache and decrypts
//! straight into it (`journal/io-threads.md`).

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Prk};
use rustls::ConnectionTrafficSecrets;

pub(crate) const HEADER_LEN: usize = 5;
const TAG_LEN: usize = 16;
const CONTENT_LEN_MAX: usize = 1 << 14;
/// The header, the content, its type and the tag. Padding counts as content.
pub(crate) const RECORD_LEN_MAX: usize = HEADER_LEN + CONTENT_LEN_MAX + 1 + TAG_LEN;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// The last byte is `request_update`.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

/// The key is updated after `RECORDS_PER_KEY` records, within the limit of 2^24.5 for AES-GCM.
const RECORDS_PER_KEY: u64 = 1 << 23;

/// An application traffic secret. Both cipher suites use SHA-256.
pub type TrafficSecret = [u8; 32];

/// The key of one direction.
pub struct TrafficKey {
    secret: TrafficSecret,
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    sequence_number: u64,
}

impl TrafficKey {
    /// Takes over one direction from rustls. `secret` is needed only for key updates.
    pub fn new(
        (sequence_number, extracted): (u64, ConnectionTrafficSecrets),
        secret: TrafficSecret,
    ) -> io::Result<Self> {
        let (algorithm, key, iv) = match extracted {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (&aead::CHACHA20_POLY1305, key, iv)
            }
            _ => return Err(io::Error::other("the cipher suite is not one that was offered")),
        };
        let iv = iv.as_ref().try_into().map_err(io::Error::other)?;
        Ok(Self { secret, key: create_key(algorithm, key.as_ref()), iv, sequence_number })
    }

    fn update_key(&mut self) {
        let (algorithm, old_secret, mut key) = (self.key.algorithm(), self.secret, [0; 32]);
        let key = &mut key[..algorithm.key_len()];
        expand_label(&old_secret, b"tls13 traffic upd", &mut self.secret);
        expand_label(&self.secret, b"tls13 key", key);
        expand_label(&self.secret, b"tls13 iv", &mut self.iv);
        (self.key, self.sequence_number) = (create_key(algorithm, key), 0);
    }

    fn take_nonce(&mut self) -> Nonce {
        let nonce = rustls::crypto::cipher::Nonce::new(&self.iv.into(), self.sequence_number);
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce.0)
    }
}

fn create_key(algorithm: &'static aead::Algorithm, key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(algorithm, key).expect("the key has the algorithm's length"))
}

/// `HKDF-Expand-Label` with an empty context.
fn expand_label(secret: &TrafficSecret, label: &[u8], output: &mut [u8]) {
    struct OutputLen(usize);
    impl KeyType for OutputLen {
        fn len(&self) -> usize {
            self.0
        }
    }
    let info = [&[0, output.len() as u8, label.len() as u8][..], label, &[0]];
    let secret = Prk::new_less_safe(HKDF_SHA256, secret);
    let material = secret.expand(&info, OutputLen(output.len()));
    material.and_then(|material| material.fill(output)).expect("the output is one hash at most");
}

/// Returns the length, header included, of the record at the start of `input`, once it is known.
pub fn get_record_len(input: &[u8]) -> Option<usize> {
    let [.., high, low] = *input.first_chunk::<HEADER_LEN>()?;
    Some(HEADER_LEN + usize::from(u16::from_be_bytes([high, low])))
}

/// Returns the length of the buffer that [`RecordOpener::open_record`] needs for such a record.
pub fn get_plaintext_len(record_len: usize) -> io::Result<usize> {
    if !(HEADER_LEN + 1 + TAG_LEN..=RECORD_LEN_MAX).contains(&record_len) {
        return Err(create_error(&format!("has the invalid length {record_len}")));
    }
    Ok(record_len - HEADER_LEN - TAG_LEN)
}

fn create_error(problem: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("a TLS record {problem}"))
}

/// Creates the two directions of a connection, which may be used on different threads.
pub fn create_record_layer(
    send_key: TrafficKey,
    receive_key: TrafficKey,
) -> (RecordSealer, RecordOpener) {
    let is_update_requested = Arc::<AtomicBool>::default();
    let sealer = RecordSealer { send_key, is_update_requested: is_update_requested.clone() };
    (sealer, RecordOpener { receive_key, is_update_requested })
}

pub struct RecordSealer {
    send_key: TrafficKey,
    is_update_requested: Arc<AtomicBool>,
}

pub struct RecordOpener {
    receive_key: TrafficKey,
    is_update_requested: Arc<AtomicBool>,
}

impl RecordSealer {
    /// Appends the records of `content` to `output`.
    pub fn seal_records(&mut self, content: &[u8], output: &mut Vec<u8>) {
        for fragment in content.chunks(CONTENT_LEN_MAX) {
            if self.is_update_requested.swap(false, Ordering::Relaxed)
                || self.send_key.sequence_number >= RECORDS_PER_KEY
            {
                self.seal_record(HANDSHAKE, &KEY_UPDATE, output);
                self.send_key.update_key();
            }
            self.seal_record(APPLICATION_DATA, fragment, output);
        }
    }

    fn seal_record(&mut self, content_type: u8, content: &[u8], output: &mut Vec<u8>) {
        let header = rustls::crypto::cipher::make_tls13_aad(content.len() + 1 + TAG_LEN);
        output.extend_from_slice(&header);
        let (nonce, key) = (self.send_key.take_nonce(), &self.send_key.key);
        key.seal_out_of_place_append(nonce, Aad::from(header), content, &[content_type], output)
            .expect("a record is within the cipher's limits");
    }
}

impl RecordOpener {
    /// Decrypts `record` into `output`, which has [`get_plaintext_len`] bytes, and returns how many
    /// of them are application data. An error, which includes any alert, ends the connection.
    pub fn open_record(&mut self, record: &[u8], output: &mut [u8]) -> io::Result<usize> {
        let (header, body) = record.split_at(HEADER_LEN);
        let (ciphertext, tag) = body.split_at(output.len());
        let (nonce, key) = (self.receive_key.take_nonce(), &self.receive_key.key);
        key.open_separate_gather(nonce, Aad::from(header), ciphertext, tag, output)
            .map_err(|_| create_error("fails authentication"))?;
        // The content type is the last byte before the padding.
        let content_len = output.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        let content = &output[..content_len];
        match output[content_len] {
            APPLICATION_DATA => Ok(content_len),
            HANDSHAKE if content == KEY_UPDATE || content == KEY_UPDATE_WITH_REQUEST => {
                self.is_update_requested
                    .fetch_or(content == KEY_UPDATE_WITH_REQUEST, Ordering::Relaxed);
                self.receive_key.update_key();
                Ok(0)
            }
            ALERT => Err(ErrorKind::UnexpectedEof.into()),
            content_type => Err(create_error(&format!("has the unexpected type {content_type}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_layer() -> (RecordSealer, RecordOpener) {
        let create_key = || {
            let (key, iv) = ([1; 32].into(), [2; NONCE_LEN].into());
            TrafficKey::new((0, ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv }), [3; 32])
        };
        create_record_layer(create_key().unwrap(), create_key().unwrap())
    }

    fn open_records(
        layer: &mut (RecordSealer, RecordOpener),
        mut input: &[u8],
    ) -> io::Result<Vec<u8>> {
        let mut content = Vec::new();
        while let Some(record_len) = get_record_len(input) {
            let mut output = vec![0; get_plaintext_len(record_len)?];
            let record = input.split_off(..record_len).ok_or(ErrorKind::UnexpectedEof)?;
            let content_len = layer.1.open_record(record, &mut output)?;
            content.extend(&output[..content_len]);
        }
        Ok(content)
    }

    #[test]
    fn rejects_any_altered_bit_and_a_replay() {
        let mut record = Vec::new();
        create_layer().0.seal_records(b"content\0", &mut record);
        for bit_index in 0..8 * record.len() {
            let mut altered = record.clone();
            altered[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(open_records(&mut create_layer(), &altered).is_err(), "bit {bit_index}");
        }
        let mut layer = create_layer();
        assert_eq!(open_records(&mut layer, &record).unwrap(), b"content\0");
        assert!(open_records(&mut layer, &record).is_err());
    }

    #[test]
    fn updates_the_key_at_the_record_limit() {
        let (mut layer, mut records) = (create_layer(), Vec::new());
        layer.0.send_key.sequence_number = RECORDS_PER_KEY - 1;
        layer.1.receive_key.sequence_number = RECORDS_PER_KEY - 1;
        let content = vec![7; 3 * CONTENT_LEN_MAX];
        layer.0.seal_records(&content, &mut records);
        assert_eq!(layer.0.send_key.sequence_number, 2);
        assert_eq!(open_records(&mut layer, &records).unwrap(), content);
    }

    #[test]
    fn skips_padding_and_rejects_other_content_types() {
        let open_record = |last_byte, content: &[u8]| {
            let (mut layer, mut record) = (create_layer(), Vec::new());
            layer.0.seal_record(last_byte, content, &mut record);
            open_records(&mut layer, &record).ok()
        };
        assert_eq!(open_record(0, &[9, APPLICATION_DATA, 0]), Some(vec![9]));
        assert_eq!(open_record(0, &[0]), None);
        assert_eq!(open_record(ALERT, &[1, 0]), None);
        assert_eq!(open_record(HANDSHAKE, &[24, 0, 0, 1, 2]), None);
    }
}
