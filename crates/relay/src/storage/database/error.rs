//! The errors of a database, and which of them mean that its content is lost.

use std::fs::TryLockError;
use std::io::{self, ErrorKind};

use super::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    #[error("it is in use by another process")]
    Locked,
    #[error("it has format version {0}: this release reads versions up to {FORMAT_VERSION}")]
    UnsupportedVersion(u64),
    /// A row is intact, but cannot be decoded.
    #[error("this release cannot read its record {key:?}: use the release that wrote it")]
    UnsupportedRecord { key: String, source: serde_json::Error },
    /// The device or the file system reports that the file's content is lost.
    #[error("its content is unreadable: {0}")]
    Unreadable(io::Error),
    #[error("it is damaged: {0}")]
    Damaged(String),
    /// The two causes leave the same files.
    #[error(
        "it is damaged, or a copy has replaced the file that its .lock file belongs to: its last \
         commit is {sequence}, but {confirmed_sequence} was confirmed"
    )]
    MissingCommits { sequence: u64, confirmed_sequence: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl DatabaseError {
    /// Returns true if the file lacks confirmed content.
    pub(crate) fn is_content_lost(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::MissingCommits { .. } | Self::Unreadable(_))
    }
}

impl From<redb::Error> for DatabaseError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::DatabaseAlreadyOpen => Self::Locked,
            redb::Error::Io(error) if !is_damage_error(&error) => Self::Io(error),
            error => Self::Damaged(error.to_string()),
        }
    }
}

fn is_damage_error(error: &io::Error) -> bool {
    match error.kind() {
        ErrorKind::InvalidData | ErrorKind::UnexpectedEof => true,
        // The in-memory copy reports an offset beyond its end this way. EINVAL is no damage.
        ErrorKind::InvalidInput => error.raw_os_error().is_none(),
        _ => false,
    }
}

pub(super) fn classify_read_error(error: io::Error) -> DatabaseError {
    match error.raw_os_error() {
        // ext4 and XFS report a wrong checksum as EBADMSG, and inconsistent metadata as EUCLEAN.
        Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN) => DatabaseError::Unreadable(error),
        _ => error.into(),
    }
}

impl From<TryLockError> for DatabaseError {
    fn from(error: TryLockError) -> Self {
        match error {
            TryLockError::WouldBlock => Self::Locked,
            TryLockError::Error(error) => {
                io::Error::new(error.kind(), format!("cannot lock a file: {error}")).into()
            }
        }
    }
}
