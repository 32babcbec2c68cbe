//! TCP options of peer connections, and warnings about kernel settings that cost latency.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};

use crate::bbr::BbrRestarter;

/// Holds one round trip of a long path at a tenth of a 1 Gbit/s link, with room for a burst.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// In a fixed mesh, failures can leave a node with one long path, which must carry a whole link.
const MESH_SOCKET_BUFFER_BYTES: usize = 20 << 20;

/// The receive buffer of a connection whose reads are paused. It holds seconds of heartbeats.
const PAUSED_BUFFER_BYTES: usize = 128 << 10;

/// Unsent bytes beyond which the kernel accepts no more, so a control frame waits for two chunks at most.
const UNSENT_BYTES_MAX: u32 = 128 << 10;

/// From this round-trip time on, BBR is the default: CUBIC's window decays between
/// blocks, and needs seconds to recover from one loss.
const BBR_RTT_MIN: Duration = Duration::from_millis(8);
/// In a fixed mesh one connection may carry half of the link. At 0.1% loss, CUBIC reaches that rate
/// only below this round-trip time.
const MESH_BBR_RTT_MIN: Duration = Duration::from_millis(1);

/// Half of the block interval, so that every block starts with a restarted connection.
const BBR_RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// In a fixed mesh, a connection's share multiplies within a block when another peer fails. After
/// its startup phase, BBR would follow that by only a quarter in eight round trips.
const MESH_BBR_RESTART_INTERVAL: Duration = Duration::from_millis(100);

/// The payload that fits the smallest MTU of IPv6, 1,280 bytes, which tunnels are built to carry.
pub(crate) const SMALL_SEGMENT_BYTES: u32 = 1200;

/// Room for every node of a large roster to dial at once. The kernel caps it at `somaxconn`.
const LISTEN_BACKLOG: u32 = 4096;

/// The options that this kernel grants.
#[derive(Clone, Debug)]
pub(crate) struct SocketOptions {
    /// An explicit size turns autotuning off, which is worse than no size if the kernel caps it.
    has_explicit_receive_buffer: bool,
    has_explicit_send_buffer: bool,
    buffer_bytes: usize,
    bbr_rtt_min: Duration,
    bbr_restart_interval: Duration,
    congestion_control: Option<String>,
    pub(crate) warnings: Vec<String>,
}

impl SocketOptions {
    /// Tries every option on an unconnected socket, and records a warning for each one refused.
    pub(crate) fn probe(congestion_control: Option<String>) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        let socket = SockRef::from(&socket);
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        // Linux reports twice the granted size (socket(7)).
        let has_explicit_receive_buffer = socket.recv_buffer_size()? >= 2 * SOCKET_BUFFER_BYTES;
        let has_explicit_send_buffer = socket.send_buffer_size()? >= 2 * SOCKET_BUFFER_BYTES;

        let mut warnings = Vec::new();
        for (is_granted, name) in [
            (has_explicit_receive_buffer, "net.core.rmem_max"),
            (has_explicit_send_buffer, "net.core.wmem_max"),
        ] {
            if !is_granted {
                warnings.push(format!(
                    "{name} is below {SOCKET_BUFFER_BYTES}, so socket buffers are autotuned and \
                     long paths are slow: run `sysctl -w {name}={SOCKET_BUFFER_BYTES}` and restart"
                ));
            }
        }
        let names = congestion_control.as_deref().map_or(vec!["bbr", "cubic"], |name| vec![name]);
        // The API and each restart of BBR select Reno.
        for name in names.into_iter().chain(["reno"]) {
            if let Err(error) = socket.set_tcp_congestion(name.as_bytes()) {
                warnings.push(format!(
                    "the kernel refuses congestion control {name:?} ({error}), so its default \
                     applies: run `modprobe tcp_{name}` and add {name} to \
                     net.ipv4.tcp_allowed_congestion_control"
                ));
            }
        }
        let slow_start_after_idle =
            std::fs::read_to_string("/proc/sys/net/ipv4/tcp_slow_start_after_idle");
        if slow_start_after_idle.is_ok_and(|value| value.trim() != "0") {
            warnings.push(
                "net.ipv4.tcp_slow_start_after_idle is 1, so connections can slow down between \
                 blocks: run `sysctl -w net.ipv4.tcp_slow_start_after_idle=0`"
                    .to_owned(),
            );
        }
        Ok(Self {
            has_explicit_receive_buffer,
            has_explicit_send_buffer,
            buffer_bytes: SOCKET_BUFFER_BYTES,
            bbr_rtt_min: BBR_RTT_MIN,
            bbr_restart_interval: BBR_RESTART_INTERVAL,
            congestion_control,
            warnings,
        })
    }

    /// Selects the BBR settings for connections that each carry a large share of the link.
    pub(crate) fn use_mesh_bbr(&mut self) {
        self.bbr_rtt_min = MESH_BBR_RTT_MIN;
        self.bbr_restart_interval = MESH_BBR_RESTART_INTERVAL;
    }

    /// Selects the options for a fixed mesh. The kernel caps buffers at `rmem_max` and `wmem_max`.
    pub(crate) fn configure_for_mesh(&mut self) -> io::Result<()> {
        self.buffer_bytes = MESH_SOCKET_BUFFER_BYTES;
        self.use_mesh_bbr();
        let socket = self.create_socket(([0, 0, 0, 0], 0).into())?;
        let granted_bytes = socket.recv_buffer_size()?.min(socket.send_buffer_size()?) as usize / 2;
        if (SOCKET_BUFFER_BYTES..MESH_SOCKET_BUFFER_BYTES).contains(&granted_bytes) {
            self.warnings.push(format!(
                "socket buffers are capped at {granted_bytes} bytes, which slows long paths \
                 of a node without a roster: run `sysctl -w net.core.rmem_max={MESH_SOCKET_BUFFER_BYTES} \
                 net.core.wmem_max={MESH_SOCKET_BUFFER_BYTES}` and restart"
            ));
        }
        Ok(())
    }

    pub(crate) fn get_receive_buffer(&self) -> ReceiveBuffer {
        let full_bytes = self.has_explicit_receive_buffer.then_some(self.buffer_bytes);
        ReceiveBuffer { full_bytes, is_reduced: false }
    }

    /// Creates a socket for `address`. Buffer sizes precede the SYN, which fixes the window scale.
    pub(crate) fn create_socket(&self, address: SocketAddr) -> io::Result<TcpSocket> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        let options = SockRef::from(&socket);
        if self.has_explicit_receive_buffer {
            options.set_recv_buffer_size(self.buffer_bytes)?;
        }
        if self.has_explicit_send_buffer {
            options.set_send_buffer_size(self.buffer_bytes)?;
        }
        // A socket that starts with a system default of BBR keeps its pacing timer after a switch.
        self.set_congestion_control(&options, Duration::ZERO);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        // Also on a dialing socket: its ephemeral port must not keep a restarting node from binding.
        options.set_reuse_address(true)?;
        Ok(socket)
    }

    /// Listens on `address`. Accepted sockets inherit the listener's options.
    pub(crate) fn bind_listener(&self, address: SocketAddr) -> io::Result<TcpListener> {
        let socket = self.create_socket(address)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    }

    /// Selects the configured congestion control, or else the better one for a path with `rtt`.
    pub(crate) fn select_congestion_control(&self, socket: SockRef, rtt: Duration) -> BbrRestarter {
        self.set_congestion_control(&socket, rtt);
        let has_short_path_default = self.congestion_control.is_none() && rtt < self.bbr_rtt_min;
        BbrRestarter::new(socket, self.bbr_restart_interval, has_short_path_default)
    }

    fn set_congestion_control(&self, socket: &SockRef, rtt: Duration) {
        let default = if rtt >= self.bbr_rtt_min { "bbr" } else { "cubic" };
        let name = self.congestion_control.as_deref().unwrap_or(default);
        // `probe` has already reported a refusal.
        let _ = socket.set_tcp_congestion(name.as_bytes());
    }
}

/// Reduces the receive buffer of a paused connection. The kernel would otherwise go on accepting a
/// flood until it holds 8 MiB, which for a dozen flooders occupies the downlink for two blocks.
#[derive(Debug)]
pub(crate) struct ReceiveBuffer {
    /// `None` if the buffer is autotuned, which any explicit size would disable permanently.
    full_bytes: Option<usize>,
    is_reduced: bool,
}

impl ReceiveBuffer {
    /// Queued bytes are kept. Further ones are dropped, and the peer retransmits them later.
    pub(crate) fn set_reduced(&mut self, socket: SockRef, is_reduced: bool) {
        if let Some(full_bytes) = self.full_bytes
            && std::mem::replace(&mut self.is_reduced, is_reduced) != is_reduced
        {
            let bytes = if is_reduced { PAUSED_BUFFER_BYTES } else { full_bytes };
            // `SocketOptions::probe` has set this option, and the kernel caps any value.
            let _ = socket.set_recv_buffer_size(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reduces_and_restores_only_an_explicit_receive_buffer() {
        let socket = TcpSocket::new_v4().unwrap();
        let measure_sizes = |full_bytes| {
            let mut buffer = ReceiveBuffer { full_bytes, is_reduced: false };
            [true, false].map(|is_reduced| {
                buffer.set_reduced((&socket).into(), is_reduced);
                socket.recv_buffer_size().unwrap()
            })
        };
        let default_bytes = socket.recv_buffer_size().unwrap();
        assert_eq!(measure_sizes(None), [default_bytes; 2]);
        // Both sizes are below the default `rmem_max`, and Linux reports twice the granted size.
        assert_eq!(measure_sizes(Some(192 << 10)), [256 << 10, 384 << 10]);
    }
}
