//! TCP options of peer connections, and warnings about kernel settings that cost latency.

use std::io;
use std::net::SocketAddr;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};
use witness_primitives::socket_policy::{LARGE_SOCKET_BUFFER_BYTES, SOCKET_BUFFER_BYTES};

use crate::buffers::{SocketBuffers, probe_granted_bytes};
use crate::monitor::{SocketMonitor, get_tcp_info};

/// Unsent bytes beyond which the kernel accepts no more, so a control frame waits for two chunks at most.
const UNSENT_BYTES_MAX: u32 = 128 << 10;

/// The payload that fits the smallest MTU of IPv6, 1,280 bytes, which tunnels are built to carry.
pub(crate) const SMALL_SEGMENT_BYTES: u32 = 1200;

/// Room for every node of a large roster to dial at once. The kernel caps it at `somaxconn`.
const LISTEN_BACKLOG: u32 = 4096;

/// The options that this kernel grants.
#[derive(Debug)]
pub(crate) struct SocketOptions {
    /// The largest receive and send buffer that this process may set.
    granted_bytes: [u64; 2],
    congestion_control: Option<String>,
    pub(crate) warnings: Vec<String>,
}

impl SocketOptions {
    /// Tries every option on an unconnected socket, and records a warning for each one refused.
    pub(crate) fn probe(congestion_control: Option<String>) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        let socket = SockRef::from(&socket);
        let granted_bytes = probe_granted_bytes(&socket)?;
        let mut warnings = Vec::new();
        for (bytes, name) in
            granted_bytes.into_iter().zip(["net.core.rmem_max", "net.core.wmem_max"])
        {
            if bytes < SOCKET_BUFFER_BYTES {
                warnings.push(format!(
                    "{name} is below {SOCKET_BUFFER_BYTES}, so socket buffers are autotuned and \
                     long paths are slow: run `sysctl -w {name}={LARGE_SOCKET_BUFFER_BYTES}` and restart"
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
        Ok(Self { granted_bytes, congestion_control, warnings })
    }

    /// Adds a warning if the kernel grants only the small buffers.
    pub(crate) fn check_large_buffers(&mut self) {
        let granted_bytes = self.granted_bytes[0].min(self.granted_bytes[1]);
        if (SOCKET_BUFFER_BYTES..LARGE_SOCKET_BUFFER_BYTES).contains(&granted_bytes) {
            self.warnings.push(format!(
                "socket buffers are capped at {granted_bytes} bytes, which slows long paths \
                 of a node without a roster: run `sysctl -w net.core.rmem_max={LARGE_SOCKET_BUFFER_BYTES} \
                 net.core.wmem_max={LARGE_SOCKET_BUFFER_BYTES}` and restart"
            ));
        }
    }

    /// Creates a socket for `address`. Its buffers are still autotuned, so that the SYN's window scale
    /// permits the largest one (`tcp_select_initial_window`).
    pub(crate) fn create_socket(&self, address: SocketAddr) -> io::Result<TcpSocket> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        let options = SockRef::from(&socket);
        // A socket that starts with a system default of BBR keeps its pacing timer after a switch.
        let name = self.congestion_control.as_deref().unwrap_or("cubic");
        // `probe` has already reported a refusal.
        let _ = options.set_tcp_congestion(name.as_bytes());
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

    /// Sets the buffers and the congestion control of a connection whose handshake has ended.
    pub(crate) fn create_monitor(&self, socket: SockRef) -> io::Result<SocketMonitor> {
        let (buffers, rtt_us) =
            (SocketBuffers::new(&socket, self.granted_bytes), get_tcp_info(&*socket)?.tcpi_rtt);
        Ok(SocketMonitor::new(&socket, self.congestion_control.as_deref(), rtt_us.into(), buffers))
    }
}
