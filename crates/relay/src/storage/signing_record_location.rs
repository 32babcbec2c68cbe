//! The reference from a producer key to the signing record that it used last.
//!
//! It is stored in a file beside the key, and in an extended attribute, which follows the key file
//! through hard links and renames. A read-only key has neither.

use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::fs::{XattrFlags, getxattr, setxattr};
use tracing::warn;

use super::RecordPaths;
use crate::files::replace_file;

/// `PATH_MAX` and a generation fit.
const ATTRIBUTE_BYTES_MAX: usize = 8192;

pub(super) struct RecordLocation {
    /// The generation that the record has reached.
    pub generation: u64,
    pub record: PathBuf,
}

impl RecordLocation {
    /// The generation, a space, and the path.
    fn encode_text(&self) -> Vec<u8> {
        [format!("{} ", self.generation).as_bytes(), self.record.as_os_str().as_bytes()].concat()
    }

    fn decode_text(text: &[u8]) -> Option<Self> {
        let mut fields = text.splitn(2, |byte| *byte == b' ');
        let generation = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
        Some(Self { generation, record: OsStr::from_bytes(fields.next()?).into() })
    }
}

impl RecordPaths {
    pub(super) fn get_location_file(&self) -> PathBuf {
        let name = format!("{}.signed-{}.location", self.producer, self.chain_digest);
        self.key_file.with_file_name(name)
    }

    fn format_attribute_name(&self) -> String {
        format!("user.witness-relay.signed-{}.{}", self.chain_digest, self.producer)
    }

    pub(super) fn read_location_file(&self) -> Result<Option<RecordLocation>> {
        let path = self.get_location_file();
        let location = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) => Err(error.into()),
            Ok(text) => {
                RecordLocation::decode_text(&text).context("expected a generation and a path")
            }
        };
        location.map(Some).with_context(|| {
            format!("cannot read the location of the signing record from {}", path.display())
        })
    }

    pub(super) fn read_location_attribute(&self) -> Option<RecordLocation> {
        let mut text = [0; ATTRIBUTE_BYTES_MAX];
        let len = getxattr(&self.key_file, self.format_attribute_name(), &mut text[..]).ok()?;
        RecordLocation::decode_text(&text[..len])
    }

    /// Stores that `self.record` has reached `generation`, which must be durable there.
    pub(super) fn write_location(&self, generation: u64) {
        let path = self.get_location_file();
        let result = fs::canonicalize(&self.record).and_then(|record| {
            let text = RecordLocation { generation, record }.encode_text();
            // The key file may be read-only, and its file system may have no attributes.
            _ = setxattr(&self.key_file, self.format_attribute_name(), &text, XattrFlags::empty());
            replace_file(&path, &text)
        });
        if let Err(error) = result
            && !matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
        {
            warn!(path = %path.display(), %error, "cannot store the location of the signing record");
        }
    }
}
