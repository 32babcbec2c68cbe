//! A damaged file of the disk cache. A chunk that is read from it verifies only if it is right.
#![no_main]

use std::fs;

use witness_body_store::{BodyReader, append_announcement, write_body};
use witness_commitment::verify_chunk;
use witness_fuzz::{Edit, FIXTURE, apply_edits};

libfuzzer_sys::fuzz_target!(|input: (u8, Option<u64>, u32, Vec<Edit>)| {
    let (selector, witness_len, extra_index, edits) = input;
    let witness = FIXTURE.get_witness(selector % 3);
    let commitment = witness.announcement.commitment;
    let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
    let written = write_body(file.path(), &witness.chunks, &|| ()).unwrap();
    append_announcement(&written, &witness.announcement).unwrap();
    fs::write(&file, apply_edits(&fs::read(&file).unwrap(), &edits)).unwrap();

    let is_intact = edits.is_empty() && witness_len.is_none();
    let reader =
        BodyReader::open(file.path(), witness_len.unwrap_or(commitment.witness_len)).unwrap();
    let announcement = reader.read_announcement().ok();
    let verified = announcement.and_then(|it| it.verify(&FIXTURE.chain_id).ok());
    if is_intact || verified.is_some() {
        assert_eq!(verified, Some(witness.announcement));
    }
    for index in (0..commitment.get_chunk_count()).chain([extra_index]) {
        let verified =
            reader.read_chunk(index).ok().and_then(|chunk| verify_chunk(&commitment, chunk).ok());
        if is_intact || verified.is_some() {
            assert_eq!(verified.as_ref(), witness.chunks.get(index as usize));
        }
    }
});
