//! What several fuzz targets share.

mod fixture;
mod node_driver;

use arbitrary::Arbitrary;
pub use fixture::{FIXTURE, Witness, build_identity};
pub use node_driver::NodeDriver;

/// One change to a valid input. A fuzzer cannot guess checksums, hashes or signatures.
#[derive(Arbitrary, Debug)]
pub enum Edit {
    SetByte { offset: u32, value: u8 },
    Insert { offset: u32, bytes: Vec<u8> },
    Truncate { len: u32 },
}

pub fn apply_edits(original: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut edited = original.to_vec();
    for edit in edits {
        let len = edited.len();
        match edit {
            Edit::SetByte { .. } if len == 0 => {}
            Edit::SetByte { offset, value } => edited[*offset as usize % len] = *value,
            Edit::Insert { offset, bytes } => {
                let offset = *offset as usize % (len + 1);
                edited.splice(offset..offset, bytes.iter().copied());
            }
            Edit::Truncate { len: new_len } => edited.truncate(*new_len as usize % (len + 1)),
        }
    }
    edited
}
