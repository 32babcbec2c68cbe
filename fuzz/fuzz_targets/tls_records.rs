//! The TLS parsers of this project: the hint in a ClientHello, and the record layer. An edited
//! stream yields a prefix of the content that was sent. A peer with the key may send any plaintext.
#![no_main]

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use rustls::ConnectionTrafficSecrets;
use witness_fuzz::{Edit, apply_edits};
use witness_transport::DialHint;
use witness_transport::record::{
    RecordOpener, RecordSealer, TrafficKey, create_record_layer, get_plaintext_len, get_record_len,
};

const KEY: [u8; 32] = [1; 32];
const IV: [u8; 12] = [2; 12];

fn create_layer() -> (RecordSealer, RecordOpener) {
    let create_key = || {
        let secrets = ConnectionTrafficSecrets::Chacha20Poly1305 { key: KEY.into(), iv: IV.into() };
        TrafficKey::new((0, secrets), [3; 32]).unwrap()
    };
    create_record_layer(create_key(), create_key())
}

/// Returns the content of the records before the first error.
fn read_content(mut stream: &[u8]) -> Vec<u8> {
    let (mut layer, mut content) = (create_layer().1, Vec::new());
    while let Some(record) = get_record_len(stream).and_then(|len| stream.split_off(..len)) {
        let Ok(len) = get_plaintext_len(record.len()) else { break };
        let mut plaintext = vec![0; len];
        let Ok(len) = layer.open_record(record, &mut plaintext) else { break };
        content.extend_from_slice(&plaintext[..len]);
    }
    content
}

/// Returns the first record of a connection, with `plaintext` as its content, type and padding.
fn seal_plaintext(plaintext: &[u8]) -> Vec<u8> {
    let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &KEY).unwrap());
    let header = rustls::crypto::cipher::make_tls13_aad(plaintext.len() + 16);
    let mut body = plaintext.to_vec();
    key.seal_in_place_append_tag(Nonce::assume_unique_for_key(IV), Aad::from(header), &mut body)
        .unwrap();
    [&header[..], &body].concat()
}

libfuzzer_sys::fuzz_target!(|input: (Vec<&[u8]>, Vec<Edit>, &[u8])| {
    let (contents, edits, raw) = input;
    DialHint::parse_client_hello(raw);
    assert!(raw.starts_with(&read_content(&seal_plaintext(raw))));

    let (mut layer, mut stream) = (create_layer().0, Vec::new());
    contents.iter().for_each(|content| layer.seal_records(content, &mut stream));
    let (expected, received) = (contents.concat(), read_content(&apply_edits(&stream, &edits)));
    assert!(expected.starts_with(&received) && (!edits.is_empty() || received == expected));
});
