//! The proof that a key has signed nothing, with which its first start creates a signing record.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use witness_commitment::PublicKey;

use crate::files::{get_parent_directory, sync_parent_directory};
use crate::inode_identity::{
    InodeIdentity, list_matching_identities, read_inode_identity, read_subvolume_id,
};

/// The file `KEYFILE.unused`. It names the key and its own inode, so a copy of it is invalid.
pub(crate) struct UnusedMarker {
    path: PathBuf,
    producer: PublicKey,
}

impl UnusedMarker {
    pub(crate) fn new(key_file: &Path, producer: PublicKey) -> Self {
        Self { path: key_file.with_added_extension("unused"), producer }
    }

    pub(crate) fn create(&self) -> Result<()> {
        let create = || {
            // It belongs to an earlier key of this name.
            _ = fs::remove_file(&self.path);
            let mut file = File::create_new(&self.path)?;
            file.write_all(self.format_text(&file, read_inode_identity(&file)?).as_bytes())?;
            file.sync_all()?;
            sync_parent_directory(&self.path)
        };
        create().with_context(|| format!("cannot create {}", self.path.display()))
    }

    pub(crate) fn is_valid(&self) -> bool {
        let compare_text = || {
            // Every container of an image has the inode of a lower overlayfs layer. This copies it up.
            _ = File::options().write(true).open(&self.path);
            let file = File::open(&self.path)?;
            let text = io::read_to_string((&file).take(1024))?;
            let identities = list_matching_identities(&file)?;
            io::Result::Ok(identities.into_iter().any(|it| text == self.format_text(&file, it)))
        };
        compare_text().unwrap_or(false)
    }

    /// Returns this marker under the name that reserves it for the record whose lock file is
    /// `lock_path`, if that exists. The name ends in `.unused` too.
    pub(crate) fn find_reserved(&self, lock_path: &Path) -> Option<Self> {
        let (inode, created_at) = read_inode_identity(&File::open(lock_path).ok()?).ok()?;
        let path = self.path.with_extension(format!("{inode}-{created_at}.unused"));
        Some(Self { path, producer: self.producer })
    }

    /// Removes the markers that are reserved for any record.
    pub(crate) fn remove_reserved(&self) -> Result<()> {
        let prefix =
            self.path.as_os_str().as_bytes().strip_suffix(b"unused").expect("`new` adds it");
        // No marker is reserved in a directory that cannot be read, because it cannot be synced.
        let entries = fs::read_dir(get_parent_directory(&self.path)).into_iter().flatten();
        for entry in entries {
            let path = self.path.with_file_name(entry?.file_name());
            let suffix = path.as_os_str().as_bytes().strip_prefix(prefix);
            if suffix.is_some_and(|it| it.ends_with(b".unused")) {
                Self { path, producer: self.producer }.remove()?;
            }
        }
        Ok(())
    }

    /// Durably renames a valid marker to `reserved`, so that it creates no other record. One that has
    /// a second name is removed instead.
    pub(crate) fn reserve(&self, reserved: &Self) -> Result<()> {
        if !self.is_valid() || self.has_other_name()? {
            return self.remove();
        }
        (fs::rename(&self.path, &reserved.path).and_then(|()| sync_parent_directory(&self.path)))
            .with_context(|| format!("cannot rename {}", self.path.display()))
    }

    fn has_other_name(&self) -> io::Result<bool> {
        Ok(fs::symlink_metadata(&self.path)?.nlink() > 1 || self.path.is_symlink())
    }

    /// Durably removes a valid marker, and empties its hard links.
    pub(crate) fn remove(&self) -> Result<()> {
        if !self.is_valid() {
            return Ok(());
        }
        let remove = || {
            if self.has_other_name()? {
                File::create(&self.path)?.sync_all()?;
            }
            fs::remove_file(&self.path)?;
            sync_parent_directory(&self.path.with_extension(""))
        };
        remove().with_context(|| {
            let path = self.path.display();
            format!("cannot remove {path}: delete it from where its directory is writable")
        })
    }

    fn format_text(&self, file: &File, (inode, created_at): InodeIdentity) -> String {
        format!(
            "The key {} has signed nothing. Its first start as a producer removes this file.\n\
             inode {inode} of subvolume {}, created at {created_at}\n",
            self.producer,
            read_subvolume_id(file)
        )
    }
}
