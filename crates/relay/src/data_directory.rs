//! Binds a data directory to one chain, because its schedule and finality are wrong for any other.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use witness_commitment::ChainId;

use crate::files::is_out_of_space;

/// An empty file's name holds the chain, so that damaged file content cannot prevent a start.
const MARKER_PREFIX: &str = "chain-";

/// Fails if `directory` has the marker of another chain. It may be missing or have no marker.
pub(crate) fn check_chain_marker(directory: &Path, chain_id: &ChainId) -> Result<()> {
    let expected_name = format_marker_name(chain_id);
    let mut entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let has_other_marker = entries.any(|entry| {
        let name = entry.file_name();
        let digits = name.to_str().and_then(|name| name.strip_prefix(MARKER_PREFIX));
        digits.is_some_and(is_chain_digest) && name != *expected_name
    });
    ensure!(
        !has_other_marker,
        "data_directory {} was used with another chain_id than {:?}: correct chain_id, or delete \
         the directory to change chains",
        directory.display(),
        chain_id.as_str()
    );
    Ok(())
}

/// Creates the marker in `directory`. A full disk is no error: the next start tries again.
pub(crate) fn write_chain_marker(directory: &Path, chain_id: &ChainId) -> Result<()> {
    let path = directory.join(format_marker_name(chain_id));
    match File::create_new(&path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists || is_out_of_space(&error) => Ok(()),
        result => result.map(drop).with_context(|| format!("cannot create {}", path.display())),
    }
}

/// Returns the 8 hexadecimal digits that stand for `chain_id` in file names.
pub(crate) fn format_chain_digest(chain_id: &ChainId) -> String {
    format!("{:.8}", blake3::hash(chain_id.as_str().as_bytes()).to_hex())
}

fn format_marker_name(chain_id: &ChainId) -> String {
    format!("{MARKER_PREFIX}{}", format_chain_digest(chain_id))
}

/// Distinguishes a marker from an operator's file with the same prefix.
fn is_chain_digest(digits: &str) -> bool {
    digits.len() == 8 && digits.bytes().all(|byte| byte.is_ascii_hexdigit())
}
