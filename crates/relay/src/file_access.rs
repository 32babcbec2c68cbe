//! The owner and the permissions of new files. A command that runs as root must leave files that the
//! service's user can open and replace.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown, lchown};
use std::path::Path;

use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::files::{create_directory, get_parent_directory};

const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
/// The longest value of an extended attribute.
const ATTRIBUTE_LEN_MAX: usize = 1 << 16;

/// Creates `path` for those who can write `template_path`, or else its directory.
pub(crate) fn create_file_like(path: &Path, template_path: &Path) -> io::Result<File> {
    let file = File::create_new(path)?;
    let template = open_shared(template_path).or_else(|| open_shared(get_parent_directory(path)));
    inherit_access(template, &file, 0o666);
    Ok(file)
}

/// Durably creates the missing directories of `path`, for those who can write the one above them.
pub(crate) fn create_inheriting_directory(path: &Path) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    for path in Vec::from_iter(path.ancestors().take_while(is_missing)).into_iter().rev() {
        create_directory(path)?;
        inherit_access(open_shared(get_parent_directory(path)), &File::open(path)?, 0o2777);
    }
    Ok(())
}

/// In a sticky directory, only its owner can replace `path`. If that is root, this gives the file to
/// the first other owner of `template_paths`.
pub(crate) fn inherit_owner_in_sticky_directory(path: &Path, template_paths: &[&Path]) {
    let is_sticky = (get_parent_directory(path).metadata())
        .is_ok_and(|it| it.uid() == 0 && it.mode() & libc::S_ISVTX != 0);
    let mut templates = template_paths.iter().filter_map(|it| it.metadata().ok());
    if is_sticky
        && path.symlink_metadata().is_ok_and(|it| it.uid() == 0 && it.nlink() == 1)
        && let Some(template) = templates.find(|it| it.uid() != 0)
    {
        // A container's root may lack the right.
        _ = lchown(path, Some(template.uid()), None);
    }
}

/// Opens `path` if this is root, and another user can replace or write it. Any other user keeps its files.
fn open_shared(path: &Path) -> Option<File> {
    let file = File::open(path).ok().filter(|_| geteuid().is_root())?;
    let metadata = file.metadata().ok()?;
    // In a sticky directory, only a file's owner can replace it.
    let is_writable = metadata.mode() & 0o022 != 0 && metadata.mode() & libc::S_ISVTX == 0;
    (metadata.uid() != 0 || is_writable).then_some(file)
}

fn inherit_access(template: Option<File>, file: &File, mode_mask: u32) {
    // A container's root may lack the right.
    _ = template.map(|template| copy_access(&template, file, mode_mask));
}

/// Gives `target` the owner, the group, the POSIX ACL, and the bits `mode_mask` of the mode of `source`.
pub(crate) fn copy_access(source: &File, target: &File, mode_mask: u32) -> io::Result<()> {
    let (metadata, mut acl) = (source.metadata()?, vec![0; ATTRIBUTE_LEN_MAX]);
    fchown(target, Some(metadata.uid()), Some(metadata.gid()))?;
    match fgetxattr(source, ACL_ATTRIBUTE, &mut acl[..]) {
        Ok(len) => fsetxattr(target, ACL_ATTRIBUTE, &acl[..len], XattrFlags::empty())?,
        // `target` may have inherited one from its directory.
        Err(Errno::NODATA) => _ = fremovexattr(target, ACL_ATTRIBUTE),
        Err(Errno::NOTSUP) => {}
        Err(error) => return Err(error.into()),
    }
    // With an ACL, the group's bits are its mask.
    target.set_permissions(Permissions::from_mode(metadata.mode() & mode_mask))
}
