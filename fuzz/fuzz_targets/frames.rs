//! A byte stream, in pieces of any size, through the frame reader and the message decoder.
#![no_main]

use bytes::{Bytes, BytesMut};
use witness_commitment::{DocumentKind, DocumentSignature, SecretKey};
use witness_protocol::Message;
use witness_protocol::wire::{
    FRAME_LEN_MAX, FRAME_PREFIX_LEN, SignedSummary, decode_message, encode_message,
};
use witness_transport::FrameReader;

/// A summary is decoded only after its signature, so this signs `content` first.
fn check_summary(content: Bytes) {
    let (key, chain_id) = (SecretKey::from_bytes([1; 32]), "fuzz".parse().unwrap());
    let signature = DocumentSignature::sign(DocumentKind::Summary, &chain_id, &content, &key);
    let signed = SignedSummary { content, signature };
    if let Some(summary) = signed.verify_summary(&chain_id, signature.signer) {
        assert!(signed.content.starts_with(&summary.sign(&chain_id, &key).content));
    }
}

fn check_round_trip(body: Bytes) {
    let Ok(message) = decode_message(body.clone()) else { return };
    if let Message::Summary(signed) = &message {
        check_summary(signed.content.clone());
    }
    // An unknown frame keeps only its length.
    if !matches!(message, Message::Unknown { .. }) {
        let mut frame = BytesMut::new();
        let payload = encode_message(&message, &mut frame);
        frame.extend_from_slice(&payload);
        // These end with the flag of an optional field, which earlier releases omit.
        let flag_len =
            usize::from(matches!(message, Message::SyncRequest(_) | Message::SyncReply(_)));
        assert!(frame.len() <= FRAME_PREFIX_LEN + body.len() + flag_len);
        assert_eq!(decode_message(frame.freeze().slice(FRAME_PREFIX_LEN..)), Ok(message));
    }
}

libfuzzer_sys::fuzz_target!(|input: (u16, &[u8])| {
    let (piece_len, stream) = input;
    check_round_trip(Bytes::copy_from_slice(&stream[..stream.len().min(FRAME_LEN_MAX)]));
    let mut reader = FrameReader::default();
    let mut offset = 0;
    for mut piece in stream.chunks(usize::from(piece_len).max(1)) {
        while let Some(frame) = reader.read_frame(&mut piece) {
            let Ok(body) = frame else { return };
            offset += FRAME_PREFIX_LEN + body.len();
            assert_eq!(body, stream[offset - body.len()..offset]);
            check_round_trip(body);
        }
        assert!(piece.is_empty());
    }
});
