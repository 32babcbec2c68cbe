//! Signatures, IDs and the text and binary encodings.

use ed25519_dalek::{Verifier, VerifyingKey};
use witness_commitment::{
    Announcement, ChainId, ChainIdError, Commitment, Hash, HexError, PublicKey, SecretKey,
    Signature, SignatureError,
};

/// The order of Ed25519's prime-order subgroup, little-endian.
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

fn get_chain_id() -> ChainId {
    "farrow-1".parse().unwrap()
}

fn build_announcement() -> Announcement {
    sign_announcement(SecretKey::from_bytes([7; 32]))
}

fn build_secp256k1_announcement() -> Announcement {
    sign_announcement(SecretKey::from_secp256k1_bytes([7; 32]).unwrap())
}

fn sign_announcement(secret_key: SecretKey) -> Announcement {
    let commitment = Commitment {
        height: u64::MAX - 1,
        block_hash: Hash([0xab; 32]),
        witness_len: 100_000,
        witness_root: Hash([3; 32]),
        producer: secret_key.get_public_key(),
    };
    *commitment.sign(&get_chain_id(), &secret_key)
}

#[test]
fn verifies_only_on_signed_chain() {
    let announcement = build_announcement();
    assert_eq!(*announcement.verify(&get_chain_id()).unwrap(), announcement);
    for chain_id in ["farrow-2", "farrow-", "farrow-1\0", "Farrow-1"] {
        let expected = SignatureError::InvalidSignature(announcement.commitment.producer);
        assert_eq!(announcement.verify(&chain_id.parse().unwrap()), Err(expected));
    }
}

#[test]
fn signature_covers_every_bit_and_id_covers_every_commitment_bit() {
    check_every_bit(build_announcement());
    check_every_bit(build_secp256k1_announcement());
}

fn check_every_bit(original: Announcement) {
    assert_eq!(Announcement::decode(&original.encode()), original);
    for bit_index in 0..8 * Announcement::ENCODED_LEN {
        let mut encoded = original.encode();
        encoded[bit_index / 8] ^= 1 << (bit_index % 8);
        let modified = Announcement::decode(&encoded);
        assert_eq!(modified.encode(), encoded);
        assert!(modified.verify(&get_chain_id()).is_err(), "bit_index is {bit_index}");
        let has_same_digest =
            modified.commitment.compute_id().digest == original.commitment.compute_id().digest;
        assert_eq!(
            has_same_digest,
            modified.signature != original.signature,
            "bit_index is {bit_index}"
        );
    }
}

#[test]
fn rejects_scalar_increased_by_group_order() {
    let mut announcement = build_announcement();
    // The scalar is below 2^253, so it can be increased by the order at least 14 times.
    for _ in 0..14 {
        let mut carry = 0;
        for (byte, addend) in
            announcement.signature.0[32..].iter_mut().zip(hex::decode(GROUP_ORDER).unwrap())
        {
            [*byte, carry] =
                (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
        }
        assert_eq!(carry, 0);
        assert!(announcement.verify(&get_chain_id()).is_err());
    }
}

#[test]
fn rejects_small_order_key_that_ordinary_verification_accepts() {
    // With the identity as both key and R, a zero scalar satisfies the equation for every message.
    let (mut identity, mut signature) = ([0; 32], [0; 64]);
    (identity[0], signature[0]) = (1, 1);
    let commitment =
        Commitment { producer: PublicKey(identity), ..build_announcement().commitment };
    let message = commitment.encode_signed_message(&get_chain_id());
    assert!(
        VerifyingKey::from_bytes(&identity).unwrap().verify(&message, &signature.into()).is_ok()
    );

    let result =
        Announcement { commitment, signature: Signature(signature) }.verify(&get_chain_id());
    assert_eq!(result, Err(SignatureError::InvalidSignature(commitment.producer)));
}

#[test]
fn rejects_key_that_is_not_on_curve() {
    let mut announcement = build_announcement();
    announcement.commitment.producer = PublicKey([2; 32]);
    assert_eq!(
        announcement.verify(&get_chain_id()),
        Err(SignatureError::InvalidPublicKey(PublicKey([2; 32])))
    );
}

#[test]
#[should_panic(expected = "producer must be the public key of secret_key")]
fn refuses_to_sign_for_another_producer() {
    build_announcement().commitment.sign(&get_chain_id(), &SecretKey::from_bytes([8; 32]));
}

#[test]
fn orders_ids_by_height() {
    let commitment = build_announcement().commitment;
    assert!((250..270).map(|height| Commitment { height, ..commitment }.compute_id()).is_sorted());
}

#[test]
fn serializes_announcement_as_flat_json() {
    let announcement = build_announcement();
    let json = serde_json::to_value(announcement).unwrap();
    assert_eq!(json["height"], u64::MAX - 1);
    assert_eq!(json["block_hash"], "ab".repeat(32));
    assert_eq!(serde_json::from_str::<Announcement>(&json.to_string()).unwrap(), announcement);
}

#[test]
fn parses_hex_in_either_case_with_optional_prefix() {
    for prefix in ["", "0x", "0X"] {
        assert_eq!(format!("{prefix}{}", "aBAb".repeat(16)).parse(), Ok(Hash([0xab; 32])));
    }
    assert_eq!("0xabc".parse::<Hash>(), Err(HexError::InvalidLength { expected: 64, actual: 3 }));
    assert_eq!("".parse::<Signature>(), Err(HexError::InvalidLength { expected: 128, actual: 0 }));
    assert_eq!("0x0x".parse::<Hash>(), Err(HexError::InvalidDigit { character: 'x', index: 3 }));
    assert_eq!("aé".parse::<PublicKey>(), Err(HexError::InvalidDigit { character: 'é', index: 1 }));
}

#[test]
fn limits_chain_id_length_in_bytes() {
    assert_eq!("".parse::<ChainId>(), Err(ChainIdError { len: 0 }));
    assert_eq!("é".repeat(32).parse::<ChainId>().unwrap().as_str().len(), 64);
    assert_eq!("é".repeat(33).parse::<ChainId>(), Err(ChainIdError { len: 66 }));
    assert_eq!(serde_json::to_string(&get_chain_id()).unwrap(), r#""farrow-1""#);
    assert!(
        serde_json::from_str::<ChainId>(r#""""#)
            .unwrap_err()
            .to_string()
            .contains("chain_id has 0 bytes")
    );
}

#[test]
fn omits_seed_from_debug_output() {
    let secret_key = SecretKey::from_bytes([7; 32]);
    assert_eq!(
        format!("{secret_key:?}"),
        format!("SecretKey {{ public_key: {:?}, .. }}", secret_key.get_public_key())
    );
}

#[test]
fn rejects_the_negated_secp256k1_signature_and_values_out_of_range() {
    let original = build_secp256k1_announcement();
    let mut plain = original.signature.0;
    plain[32] &= 0x7f;
    let negated_s = -*k256::ecdsa::Signature::from_slice(&plain).unwrap().s();
    let mut negated = original.signature.0;
    negated[32..].copy_from_slice(&negated_s.to_bytes());
    for signature in [negated, [0; 64], [0xff; 64]].map(Signature) {
        assert!(Announcement { signature, ..original }.verify(&get_chain_id()).is_err());
    }
}

#[test]
fn reads_an_address_with_or_without_padding_and_writes_it_without() {
    // The well-known address of the scalar 1, with its EIP-55 letter case.
    let address = "7E5F4552091A69125d5DfCb7b8C2659029395Bdf";
    let key: SecretKey = format!("SECP256K1: 0x{:064x}", 1).parse().unwrap();
    for text in [format!("0x{address}"), format!("{address:0>64}")] {
        assert_eq!(text.parse(), Ok(key.get_public_key()));
    }
    assert_eq!(key.get_public_key().to_string(), address.to_lowercase());
    assert!(address.parse::<Hash>().is_err());
    for digit in ["0", "f"] {
        let error = format!("secp256k1:{}", digit.repeat(64)).parse::<SecretKey>().unwrap_err();
        assert_eq!(error, witness_commitment::SecretKeyError::OutOfRange);
    }
}
