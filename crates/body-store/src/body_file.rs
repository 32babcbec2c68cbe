//! One witness on disk: its bytes, then a fixed-size entry with the Merkle path of each chunk.
//! It ends with its announcement, so that it is usable without any other file.
//!
//! The file has no checksum of its own. Every chunk that is read back is verified against the
//! commitment, like a chunk from a peer.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use witness_commitment::{
    Announcement, CHUNK_LEN, Commitment, RawChunk, VerifiedChunk, split_witness, verify_chunk,
};
use witness_os::buffer_pool::Buffer;
use witness_os::files::is_unsupported;

const HASH_LEN: usize = 32;
const PATH_HASHES_MAX: usize = 16;
/// The number of hashes in one byte, the hashes, and zeros.
const PATH_ENTRY_LEN: usize = 1 + PATH_HASHES_MAX * HASH_LEN;
/// The longest witness whose Merkle paths fit into a body file.
pub const WITNESS_LEN_MAX: u64 = (CHUNK_LEN as u64) << PATH_HASHES_MAX;

/// 1 MiB at a time, so that a commitment's fsync waits for little in the device's queue.
const CHUNKS_PER_WRITE: usize = 16;

pub(crate) fn get_file_len(witness_len: u64) -> u64 {
    witness_len.saturating_add(witness_len.div_ceil(CHUNK_LEN as u64) * PATH_ENTRY_LEN as u64)
}

/// Writes the whole witness `chunks` to a new file, or into the blocks of a preallocated one, and returns
/// that file, not yet synced. Before each batch it calls `wait_for_disk`.
pub fn write_body(
    path: &Path,
    chunks: &[VerifiedChunk],
    wait_for_disk: &dyn Fn(),
) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    let full_count = chunks.partition_point(|chunk| chunk.get_bytes().len() == CHUNK_LEN);
    let (full_chunks, short_chunks) = chunks.split_at(full_count);
    // Direct I/O saves a copy into the page cache and the eviction of those pages. A file system
    // without it, or with a stricter alignment than the buffer pool's, answers EINVAL.
    let direct_file = File::options().write(true).custom_flags(libc::O_DIRECT).open(path);
    match direct_file.and_then(|direct_file| write_chunks(&direct_file, full_chunks, wait_for_disk))
    {
        Err(error) if is_unsupported(&error) => write_chunks(&file, full_chunks, wait_for_disk)?,
        result => result?,
    }
    let mut tail = short_chunks.first().map_or(Vec::new(), |chunk| chunk.get_bytes().to_vec());
    for path in chunks.iter().map(VerifiedChunk::get_path) {
        let entry_end = tail.len() + PATH_ENTRY_LEN;
        tail.push((path.len() / HASH_LEN) as u8);
        tail.extend_from_slice(path);
        tail.resize(entry_end, 0);
    }
    file.write_all_at(&tail, (full_count * CHUNK_LEN) as u64)?;
    Ok(file)
}

/// Appends `announcement` to the `file` that [`write_body`] returned.
pub fn append_announcement(file: &File, announcement: &Announcement) -> io::Result<()> {
    file.write_all_at(&announcement.encode(), get_file_len(announcement.commitment.witness_len))
}

fn write_chunks(
    mut file: &File,
    chunks: &[VerifiedChunk],
    wait_for_disk: &dyn Fn(),
) -> io::Result<()> {
    for batch in chunks.chunks(CHUNKS_PER_WRITE) {
        wait_for_disk();
        let mut slices: Vec<_> =
            batch.iter().map(|chunk| IoSlice::new(chunk.get_bytes())).collect();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            match file.write_vectored(remaining)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written_len => IoSlice::advance_slices(&mut remaining, written_len),
            }
        }
    }
    Ok(())
}

/// The pause before a read is repeated after an error for which [`is_transient_error`] holds.
pub const READ_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A lack of descriptors or memory affects every file, so the read waits for its end.
pub fn is_transient_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

/// An open body file. It stays readable if the cache evicts the body meanwhile.
pub struct BodyReader {
    file: File,
    witness_len: u64,
}

impl BodyReader {
    pub fn open(path: &Path, witness_len: u64) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, witness_len })
    }

    /// Returns whatever follows the paths. The caller verifies it.
    pub fn read_announcement(&self) -> io::Result<Announcement> {
        let mut encoded = [0; Announcement::ENCODED_LEN];
        self.file.read_exact_at(&mut encoded, get_file_len(self.witness_len))?;
        Ok(Announcement::decode(&encoded))
    }

    /// Fails with [`ErrorKind::UnexpectedEof`] if the file lacks bytes of the witness itself.
    pub(crate) fn check_len(&self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        match metadata.is_file() && metadata.len() < self.witness_len {
            true => Err(ErrorKind::UnexpectedEof.into()),
            false => Ok(()),
        }
    }

    /// Hashes the witness without the stored paths, and fails unless it matches `commitment`.
    pub(crate) fn recompute_chunks(
        &self,
        commitment: &Commitment,
    ) -> io::Result<Vec<VerifiedChunk>> {
        let mut witness = vec![0; commitment.witness_len as usize];
        self.file.read_exact_at(&mut witness, 0)?;
        match split_witness(witness.into()) {
            (witness_root, chunks) if witness_root == commitment.witness_root => Ok(chunks),
            _ => Err(io::Error::new(ErrorKind::InvalidData, "the bytes do not match witness_root")),
        }
    }

    /// Reads every chunk, and fails unless it matches `commitment`.
    pub(crate) fn verify_body(&self, commitment: &Commitment) -> io::Result<()> {
        self.read_verified_chunks(commitment).try_for_each(|chunk| chunk.map(drop))
    }

    pub(crate) fn read_verified_chunks(
        &self,
        commitment: &Commitment,
    ) -> impl Iterator<Item = io::Result<VerifiedChunk>> {
        (0..commitment.get_chunk_count()).map(|index| {
            let chunk = verify_chunk(commitment, self.read_chunk(index)?);
            chunk.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
        })
    }

    /// Returns whatever the file has at the position of chunk `index`. The caller verifies it.
    pub fn read_chunk(&self, index: u32) -> io::Result<RawChunk> {
        let offset = u64::from(index) * CHUNK_LEN as u64;
        let chunk_len = self.witness_len.saturating_sub(offset).min(CHUNK_LEN as u64);
        let mut bytes = Buffer::allocate(chunk_len as usize);
        self.file.read_exact_at(&mut bytes, offset)?;
        let mut entry = [0; PATH_ENTRY_LEN];
        let entry_offset =
            self.witness_len.saturating_add(u64::from(index) * PATH_ENTRY_LEN as u64);
        self.file.read_exact_at(&mut entry, entry_offset)?;
        let path_len = usize::from(entry[0]).min(PATH_HASHES_MAX) * HASH_LEN;
        Ok(RawChunk {
            hashed: None,
            index,
            path: Bytes::copy_from_slice(&entry[1..][..path_len]),
            bytes: bytes.freeze(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_an_error_for_a_witness_len_whose_file_len_overflows() {
        assert_eq!(get_file_len(u64::MAX), u64::MAX);
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(BodyReader::open(file.path(), u64::MAX).unwrap().read_announcement().is_err());
    }

    #[test]
    fn reads_back_each_chunk_with_its_path() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("body");
        for witness_len in [1, CHUNK_LEN, CHUNK_LEN + 1, 35 * CHUNK_LEN, 35 * CHUNK_LEN + 77] {
            // These bytes are not aligned, so the write also takes the buffered path.
            let witness: Bytes = (0..=witness_len).map(|index| (index % 251) as u8).collect();
            let (_, chunks) = split_witness(witness.slice(1..));
            let file = write_body(&path, &chunks, &|| ()).unwrap();
            assert_eq!(file.metadata().unwrap().len(), get_file_len(witness_len as u64));
            let reader = BodyReader::open(&path, witness_len as u64).unwrap();
            for chunk in &chunks {
                assert_eq!(reader.read_chunk(chunk.get_index()).unwrap(), chunk.to_raw());
            }
            assert!(reader.read_chunk(chunks.len() as u32).is_err());
        }
    }
}
