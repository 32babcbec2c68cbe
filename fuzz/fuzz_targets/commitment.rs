//! Edited announcements and chunks. Only the originals may verify.
#![no_main]

use arbitrary::Arbitrary;
use witness_commitment::{Announcement, CHUNK_LEN, RawChunk, verify_chunk};
use witness_fuzz::{Edit, FIXTURE, apply_edits};

#[derive(Arbitrary, Debug)]
struct Input {
    witness: u8,
    chunk: u8,
    index: Option<u32>,
    announcement_edits: Vec<Edit>,
    path_edits: Vec<Edit>,
    /// Fills the path to the length that the edited commitment requires, to reach the hashing.
    is_path_resized: bool,
    chunk_edits: Vec<Edit>,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let witness = FIXTURE.get_witness(input.witness);
    let mut encoded = apply_edits(&witness.announcement.encode(), &input.announcement_edits);
    encoded.resize(Announcement::ENCODED_LEN, 0);
    let announcement = Announcement::decode(encoded.first_chunk().unwrap());
    assert_eq!(announcement.encode()[..], encoded);
    assert_eq!(
        announcement.verify(&FIXTURE.chain_id).is_ok(),
        announcement == *witness.announcement
    );

    let Some(original) = witness.chunks.get(usize::from(input.chunk)) else { return };
    let (commitment, index) =
        (announcement.commitment, input.index.unwrap_or(original.get_index()));
    let mut path = apply_edits(original.get_path(), &input.path_edits);
    if input.is_path_resized {
        path.resize(commitment.get_path_len(index).unwrap_or(0), 0);
    }
    let bytes = apply_edits(original.get_bytes(), &input.chunk_edits).into();
    let chunk = RawChunk::new(index, path.into(), bytes);
    let is_original = chunk == original.to_raw() && announcement == *witness.announcement;
    match verify_chunk(&commitment, chunk) {
        Ok(verified) if commitment.witness_root == original.get_witness_root() => {
            let expected = witness.bytes.chunks(CHUNK_LEN).nth(index as usize);
            assert_eq!(Some(&verified.get_bytes()[..]), expected);
        }
        result => assert!(!is_original, "{result:?}"),
    }
});
