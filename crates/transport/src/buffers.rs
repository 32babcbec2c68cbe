//! The sizes of a connection's socket buffers.

use std::io;
use std::os::fd::AsRawFd;

use socket2::SockRef;
use witness_primitives::socket_policy::{LARGE_SOCKET_BUFFER_BYTES, SOCKET_BUFFER_BYTES};

/// The receive buffer of a connection whose reads are paused. It holds seconds of heartbeats.
const PAUSED_BUFFER_BYTES: u64 = 128 << 10;
/// The bits of `SO_BUF_LOCK` that turn autotuning off, for the receive and the send buffer.
const LOCK_BITS: [u64; 2] = [2, 1];

/// Returns the largest receive and send buffer that the kernel grants, up to the large size.
pub(crate) fn probe_granted_bytes(socket: &SockRef) -> io::Result<[u64; 2]> {
    socket.set_recv_buffer_size(LARGE_SOCKET_BUFFER_BYTES as usize)?;
    socket.set_send_buffer_size(LARGE_SOCKET_BUFFER_BYTES as usize)?;
    // Linux reports twice the granted size (socket(7)).
    Ok([socket.recv_buffer_size()?, socket.send_buffer_size()?].map(|bytes| bytes as u64 / 2))
}

/// Each array has the receive buffer first.
#[derive(Debug)]
pub(crate) struct SocketBuffers {
    granted_bytes: [u64; 2],
    full_bytes: [u64; 2],
    is_reduced: bool,
}

impl SocketBuffers {
    pub(crate) fn new(socket: &SockRef, granted_bytes: [u64; 2]) -> Self {
        let buffers =
            Self { granted_bytes, full_bytes: [SOCKET_BUFFER_BYTES; 2], is_reduced: false };
        buffers.apply_sizes(socket);
        buffers
    }

    pub(crate) fn enlarge_buffers(&mut self, socket: &SockRef, are_enlarged: [bool; 2]) {
        for direction in (0..2).filter(|direction| are_enlarged[*direction]) {
            self.full_bytes[direction] = LARGE_SOCKET_BUFFER_BYTES;
            self.apply_sizes(socket);
        }
    }

    /// Reduces the receive buffer of a paused connection. The kernel would otherwise go on accepting a
    /// flood until it holds 8 MiB, which for a dozen flooders occupies the downlink for two blocks.
    /// Queued bytes are kept. Further ones are dropped, and the peer retransmits them later.
    pub(crate) fn set_reduced(&mut self, socket: &SockRef, is_reduced: bool) {
        if std::mem::replace(&mut self.is_reduced, is_reduced) != is_reduced {
            self.apply_sizes(socket);
        }
    }

    fn apply_sizes(&self, socket: &SockRef) {
        let receive_bytes = if self.is_reduced { PAUSED_BUFFER_BYTES } else { self.full_bytes[0] };
        let mut locked_bits = 0;
        for (direction, bytes) in [receive_bytes, self.full_bytes[1]].into_iter().enumerate() {
            // An explicit size turns autotuning off, which is worse than no size if the kernel caps it.
            if self.granted_bytes[direction] >= SOCKET_BUFFER_BYTES {
                set_option(
                    socket,
                    libc::SOL_SOCKET,
                    [libc::SO_RCVBUF, libc::SO_SNDBUF][direction],
                    bytes,
                );
                locked_bits |=
                    LOCK_BITS[direction] * u64::from(bytes <= self.granted_bytes[direction]);
            }
        }
        // Autotuning continues from a capped size, up to `tcp_rmem` and `tcp_wmem` (Linux 5.15).
        set_option(socket, libc::SOL_SOCKET, libc::SO_BUF_LOCK, locked_bits);
        // After the handshake, `SO_RCVBUF` alone does not raise the limit on the advertised window.
        if self.granted_bytes[0] >= SOCKET_BUFFER_BYTES {
            let window_bytes = 2 * self.full_bytes[0].min(self.granted_bytes[0]);
            set_option(socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, window_bytes);
        }
    }
}

/// A refusal only costs speed.
fn set_option(socket: &SockRef, level: libc::c_int, name: libc::c_int, value: u64) {
    let (value, value_len) = (value as libc::c_int, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `value_len` bytes from `value`, which has that size.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), value_len)
    };
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[test]
    fn reduces_restores_and_enlarges_only_explicit_buffers() {
        let measure_sizes = |granted_bytes| {
            let socket = TcpSocket::new_v4().unwrap();
            let socket = SockRef::from(&socket);
            let get_sizes = || {
                [socket.recv_buffer_size(), socket.send_buffer_size()].map(|it| it.unwrap() as u64)
            };
            let default_bytes = get_sizes();
            let mut buffers = SocketBuffers::new(&socket, granted_bytes);
            let sizes = [
                ([false; 2], true),
                ([true, false], true),
                ([false; 2], false),
                ([false, true], false),
            ]
            .map(|(are_enlarged, is_reduced)| {
                buffers.set_reduced(&socket, is_reduced);
                buffers.enlarge_buffers(&socket, are_enlarged);
                get_sizes()
            });
            (sizes, default_bytes)
        };
        let (sizes, default_bytes) = measure_sizes([0; 2]);
        assert_eq!(sizes, [default_bytes; 4]);
        // Linux caps each size, and reports twice the granted one.
        let large = probe_granted_bytes(&(&TcpSocket::new_v4().unwrap()).into()).unwrap();
        let (reduced, small) = (PAUSED_BUFFER_BYTES, SOCKET_BUFFER_BYTES.min(large[1]));
        let expected = [[reduced, small], [reduced, small], [large[0], small], large];
        assert_eq!(
            measure_sizes([LARGE_SOCKET_BUFFER_BYTES; 2]).0,
            expected.map(|it| it.map(|bytes| 2 * bytes))
        );
    }
}
