//! Memory that a relay on the same host writes witnesses to. `docs/api.md` has the protocol.

use std::io::{self, ErrorKind, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use memmap2::{MmapOptions, MmapRaw};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tokio::net::UnixListener;

use crate::types::Hash;

pub(crate) struct SharedBuffer {
    /// Lets the relay write one witness.
    pub ticket: Hash,
    mapping: MmapRaw,
    /// The relay keeps the buffer while this is open.
    socket: UnixStream,
}

impl SharedBuffer {
    /// Takes the buffer that a relay has sent to `listener` with `ticket`. Any local process can
    /// connect, but only the relay knows `ticket`.
    pub async fn accept_buffer(listener: &UnixListener, ticket: Hash) -> io::Result<Self> {
        loop {
            let socket = listener.accept().await?.0.into_std()?;
            if let Some(descriptor) = receive_descriptor(&socket, ticket) {
                let mapping = MmapOptions::new().map_raw_read_only(&descriptor)?;
                return Ok(Self { ticket, mapping, socket });
            }
        }
    }

    pub fn get_capacity(&self) -> u64 {
        self.mapping.len() as u64
    }

    fn is_relay_running(&self) -> bool {
        (&self.socket).read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

/// Does not wait, because the relay sends its message before its HTTP response.
fn receive_descriptor(socket: &UnixStream, ticket: Hash) -> Option<OwnedFd> {
    let mut message = Hash([0; 32]);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let slices = &mut [IoSliceMut::new(&mut message.0)];
    let len = recvmsg(socket, slices, &mut control, RecvFlags::empty()).ok()?.bytes;
    let is_from_relay = message.0[..len] == ticket.0;
    match control.drain().next()? {
        RecvAncillaryMessage::ScmRights(mut descriptors) if is_from_relay => descriptors.next(),
        _ => None,
    }
}

/// The buffers that no witness refers to. The relay's `api.shared_buffers_mib` bounds them.
#[derive(Clone, Default)]
pub(crate) struct IdleBuffers(Arc<Mutex<Vec<SharedBuffer>>>);

impl IdleBuffers {
    pub fn take_buffer(&self) -> Option<SharedBuffer> {
        let mut buffers = self.0.lock().expect("no holder panics");
        buffers.retain(SharedBuffer::is_relay_running);
        buffers.pop()
    }

    pub fn return_buffer(&self, buffer: SharedBuffer) {
        self.0.lock().expect("no holder panics").push(buffer);
    }
}

/// A buffer that the relay is filling, or has filled. It becomes idle with the last reference to its bytes.
pub(crate) struct Lease {
    buffer: Option<SharedBuffer>,
    /// Set once the relay has finished. Any other buffer is closed, because the relay may still write to it.
    idle_buffers: Mutex<Option<IdleBuffers>>,
}

impl Lease {
    pub fn new(buffer: SharedBuffer) -> Arc<Self> {
        Arc::new(Self { buffer: Some(buffer), idle_buffers: Mutex::default() })
    }

    pub fn allow_reuse(&self, idle_buffers: IdleBuffers) {
        *self.idle_buffers.lock().expect("no holder panics") = Some(idle_buffers);
    }

    /// The relay must have reported the bytes of `range`.
    pub fn get_bytes(self: &Arc<Self>, range: Range<usize>) -> Bytes {
        Bytes::from_owner(LeasedBytes { lease: self.clone(), range })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let (Some(buffer), Ok(Some(idle))) = (self.buffer.take(), self.idle_buffers.get_mut()) {
            idle.return_buffer(buffer);
        }
    }
}

struct LeasedBytes {
    lease: Arc<Lease>,
    range: Range<usize>,
}

impl AsRef<[u8]> for LeasedBytes {
    fn as_ref(&self) -> &[u8] {
        let mapping = &self.lease.buffer.as_ref().expect("the lease has not ended").mapping;
        assert!(self.range.start <= self.range.end && self.range.end <= mapping.len());
        // SAFETY: The range is inside the mapping, whose file is sealed against truncation. The relay
        // writes reported bytes again only for the next ticket, which is not used during the lease.
        unsafe {
            std::slice::from_raw_parts(mapping.as_ptr().add(self.range.start), self.range.len())
        }
    }
}

#[cfg(test)]
mod tests {
    use witness_os::shared_memory::{create_sealed_memory, send_descriptor};

    use super::*;
    use crate::types::BufferRequest;

    #[tokio::test]
    async fn takes_only_the_buffer_that_comes_with_the_ticket() {
        let address = BufferRequest { socket_id: Hash(rand::random()) }.format_address();
        let (listener, ticket) = (UnixListener::bind(&address).unwrap(), Hash([7; 32]));
        let mut sockets = Vec::new();
        for (message, len) in [(&[][..], 0), (&[7; 31], 4096), (&[8; 32], 4096), (&ticket.0, 8192)]
        {
            let socket = tokio::net::UnixStream::connect(&address).await.unwrap();
            if len > 0 {
                send_descriptor(&socket, message, create_sealed_memory(len).unwrap().1).unwrap();
            }
            sockets.push(socket);
        }
        let buffer = SharedBuffer::accept_buffer(&listener, ticket).await.unwrap();
        assert_eq!(buffer.get_capacity(), 8192);
    }
}
