//! Measures, copies and damages a relay's data directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::Rng;

/// A file gets one flipped bit for each of these, and at least one.
const BYTES_PER_FLIPPED_BIT: u64 = 256 * 1024;

/// A running relay may delete a file at any moment.
fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Returns the files under `directory`, at any depth, in the order of their paths.
fn list_files(directory: &Path) -> io::Result<Vec<(PathBuf, fs::Metadata)>> {
    let mut files = Vec::new();
    for entry in ignore_missing(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        match ignore_missing(entry.metadata())? {
            Some(metadata) if metadata.is_dir() => files.extend(list_files(&entry.path())?),
            Some(metadata) => files.push((entry.path(), metadata)),
            None => {}
        }
    }
    files.sort_by(|left, right| left.0.cmp(&right.0));
    Ok(files)
}

pub fn measure_directory_kib(directory: &Path) -> io::Result<u64> {
    // `blocks` counts units of 512 bytes.
    Ok(list_files(directory)?.iter().map(|(_, metadata)| metadata.blocks()).sum::<u64>() / 2)
}

pub fn empty_directory(directory: &Path) -> io::Result<()> {
    ignore_missing(fs::remove_dir_all(directory))?;
    fs::create_dir_all(directory)
}

/// Makes `target` a copy of `source`.
pub fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    empty_directory(target)?;
    for (path, _) in list_files(source)? {
        let copy = target.join(path.strip_prefix(source).map_err(io::Error::other)?);
        copy.parent().map(fs::create_dir_all).transpose()?;
        ignore_missing(fs::copy(&path, &copy))?;
    }
    Ok(())
}

/// Flips random bits in every nonempty file under `directory`.
pub fn corrupt_files(directory: &Path, rng: &mut impl Rng) -> io::Result<()> {
    for (path, metadata) in list_files(directory)? {
        let file = File::options().read(true).write(true).open(path)?;
        for _ in 0..metadata.len().div_ceil(BYTES_PER_FLIPPED_BIT) {
            let offset = rng.random_range(0..metadata.len());
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn corrupts_nested_file_and_leaves_its_copy_intact() {
        let root = tempfile::tempdir().unwrap();
        let (data, copy) = (root.path().join("data"), root.path().join("copy"));
        fs::create_dir_all(data.join("bodies")).unwrap();
        fs::write(data.join("lock"), []).unwrap();
        fs::write(data.join("bodies/1"), [0; 1000]).unwrap();
        copy_directory(&data, &copy).unwrap();
        corrupt_files(&data, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1)).unwrap();

        let count_set_bits = |directory: &Path| -> u32 {
            fs::read(directory.join("bodies/1")).unwrap().iter().map(|byte| byte.count_ones()).sum()
        };
        assert_eq!((count_set_bits(&data), count_set_bits(&copy)), (1, 0));
    }
}
