//! Memory that this process writes, and that another one on the host can only read.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use memmap2::MmapMut;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

/// Returns the only writable mapping of a new file of `len` bytes, and its descriptor. The file
/// takes memory only where it is written, and nobody can change its length or its seals.
pub fn create_sealed_memory(len: u64) -> io::Result<(MmapMut, OwnedFd)> {
    let file = memfd_create("witness-buffer", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    ftruncate(&file, len)?;
    // SAFETY: Nobody else has the file before it is sealed against writes and truncation.
    let mapping = unsafe { MmapMut::map_mut(&file)? };
    let seals = SealFlags::FUTURE_WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
    fcntl_add_seals(&file, seals)?;
    Ok((mapping, file))
}

/// Sends a short `message` with `descriptor` on a new Unix socket, whose queue has room for it.
pub fn send_descriptor(socket: impl AsFd, message: &[u8], descriptor: impl AsFd) -> io::Result<()> {
    let descriptors = [descriptor.as_fd()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    sendmsg(socket, &[IoSlice::new(message)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::FileExt;

    use memmap2::Mmap;
    use rustix::fs::{FallocateFlags, fallocate};

    use super::*;

    #[test]
    fn a_holder_of_the_descriptor_can_read_but_change_nothing() {
        let (mut mapping, descriptor) = create_sealed_memory(8192).unwrap();
        let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
        let reopened = File::options().read(true).write(true).open(path).unwrap();
        mapping[..3].copy_from_slice(b"abc");
        for file in [File::from(descriptor), reopened] {
            assert!(file.write_at(b"x", 0).is_err());
            assert!(file.set_len(0).is_err() && file.set_len(9000).is_err());
            let punch_hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            assert!(fallocate(&file, punch_hole, 0, 4096).is_err());
            // SAFETY: The file cannot shrink, and is not written while these mappings exist.
            let (writable, readable) = unsafe { (MmapMut::map_mut(&file), Mmap::map(&file)) };
            assert!(writable.is_err());
            assert_eq!(readable.as_ref().unwrap()[..4], *b"abc\0");
            assert!(readable.unwrap().make_mut().is_err());
        }
    }
}
