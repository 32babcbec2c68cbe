//! TCP options of peer connections, and warnings about kernel settings that cost latency.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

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

/// How often a connection that uses BBR compares its round trip with the kernel's minimum.
const RTT_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// BBR's window is this multiple of rate times minimum round trip, so it shrinks on a longer path.
const BBR_WINDOW_GAIN: u32 = 2;
/// A longer round trip that lasts this long is a new path, and not the queue of one block.
const STALE_RTT_DURATION: Duration = Duration::from_secs(1);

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
                "socket buffers are capped at {granted_bytes} bytes, which slows a fixed mesh with \
                 long paths: run `sysctl -w net.core.rmem_max={MESH_SOCKET_BUFFER_BYTES} \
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
        self.set_congestion_control(&socket, Duration::ZERO);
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
    pub(crate) fn set_congestion_control(&self, socket: &impl AsFd, rtt: Duration) {
        let default = if rtt >= self.bbr_rtt_min { "bbr" } else { "cubic" };
        let name = self.congestion_control.as_deref().unwrap_or(default);
        // `probe` has already reported a refusal.
        let _ = SockRef::from(socket).set_tcp_congestion(name.as_bytes());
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

/// Restarts BBR on a connection at intervals, because its steady state does not suit bursts.
///
/// Every 10 s BBR cuts the window to four packets for 200 ms plus a round trip, which among a
/// thousand long paths delays almost every block. It also paces at the rate that the connection
/// last achieved, which is a small share of the link. Neither is needed here: every path drains
/// between blocks, and the core paces the whole uplink by queueing delay. Selecting the algorithm
/// anew resets both and keeps the window (`tcp_reinit_congestion_control`, `bbr_init`).
///
/// A restart takes its minimum round trip from the socket, which keeps that for 300 s
/// (`tcp_min_rtt_wlen`). While the path is much longer, BBR's window would shrink to a few packets.
/// Each restart then ends in CUBIC, which begins in slow start because `bbr_init` resets `ssthresh`.
/// That also holds if BBR is configured, which would otherwise need 10 s to measure the new path.
#[derive(Debug)]
pub(crate) struct BbrRestarter {
    /// `None` if the connection uses another algorithm, or the kernel has refused a restart.
    restart_at: Option<Instant>,
    interval: Duration,
    /// The connection began with CUBIC only because its path was short.
    has_short_path_default: bool,
    sample_at: Instant,
    /// Since when every sample has been too long for the kernel's minimum round trip.
    long_rtt_since: Option<Instant>,
    is_min_rtt_stale: bool,
}

impl BbrRestarter {
    pub(crate) fn new(socket: SockRef, options: &SocketOptions, rtt: Duration) -> Self {
        let interval = options.bbr_restart_interval;
        // The name is padded with zeros. A variant such as `bbr2` must not be replaced.
        let uses_bbr = socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr\0"));
        Self {
            restart_at: uses_bbr.then(|| Instant::now() + interval),
            interval,
            has_short_path_default: options.congestion_control.is_none()
                && rtt < options.bbr_rtt_min,
            sample_at: Instant::now(),
            long_rtt_since: None,
            is_min_rtt_stale: false,
        }
    }

    /// CUBIC leaves slow start for good at the window of a short path, and would need many seconds
    /// to fill a longer one.
    pub(crate) fn handle_path_change(&mut self, socket: SockRef, is_lengthened: bool) {
        if is_lengthened && (self.has_short_path_default || self.restart_at.is_some()) {
            // The core has ruled out a queue, so the next sample decides at once.
            let now = Instant::now();
            (self.restart_at, self.sample_at, self.is_min_rtt_stale) = (Some(now), now, true);
            self.restart_if_due(SockRef::from(&*socket));
        }
        // A refused restart may have left Reno selected.
        if self.has_short_path_default && (!is_lengthened || self.restart_at.is_none()) {
            self.restart_at = None;
            // `SocketOptions::probe` has already reported a refusal.
            let _ = socket.set_tcp_congestion(b"cubic");
        }
    }

    /// A refusal, by `tcp_allowed_congestion_control` or a route's `congctl lock`, only costs speed.
    pub(crate) fn restart_if_due(&mut self, socket: SockRef) {
        let now = Instant::now();
        if self.restart_at.is_some()
            && now >= self.sample_at
            && let Ok(info) = get_tcp_info(&*socket)
        {
            self.record_rtt(now, info.tcpi_rtt, info.tcpi_min_rtt);
        }
        if self.restart_at.is_some_and(|restart_at| now >= restart_at) {
            let mut names = self.list_restart_algorithms().iter();
            let result = names.try_for_each(|name| socket.set_tcp_congestion(name.as_bytes()));
            self.restart_at = result.is_ok().then(|| now + self.interval);
        }
    }

    /// Makes a restart due if the sample changes whether `min_rtt_us` is stale.
    fn record_rtt(&mut self, now: Instant, rtt_us: u32, min_rtt_us: u32) {
        self.sample_at = now + RTT_SAMPLE_INTERVAL;
        let is_long = rtt_us > min_rtt_us.saturating_mul(BBR_WINDOW_GAIN);
        self.long_rtt_since = is_long.then(|| self.long_rtt_since.unwrap_or(now));
        let is_stale = (self.long_rtt_since)
            .is_some_and(|since| self.is_min_rtt_stale || now >= since + STALE_RTT_DURATION);
        if std::mem::replace(&mut self.is_min_rtt_stale, is_stale) != is_stale {
            self.restart_at = Some(now);
        }
    }

    /// Lists the algorithms that a restart selects in turn. Selecting the current one does nothing.
    fn list_restart_algorithms(&self) -> &'static [&'static str] {
        match self.is_min_rtt_stale {
            false => &["reno", "bbr"],
            true => &["reno", "bbr", "cubic"],
        }
    }
}

/// Returns the kernel's smoothed round-trip time. Unlike a timer around the handshake, it excludes
/// the time that either process waits for a core.
pub(crate) fn get_rtt(stream: &TcpStream) -> io::Result<Duration> {
    Ok(Duration::from_micros(get_tcp_info(stream)?.tcpi_rtt.into()))
}

fn get_tcp_info(socket: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    let mut info = std::mem::MaybeUninit::<libc::tcp_info>::zeroed();
    let mut info_len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the kernel writes at most `info_len` bytes to `info`, which has that size, and
    // `tcp_info` consists of integers, so zeroed or partly overwritten memory is a valid value.
    unsafe {
        let (fd, output) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
        if libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, output, &mut info_len) != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(info.assume_init())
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

    #[test]
    fn lengthened_path_gets_the_congestion_control_of_a_long_one() {
        for configured in [None, Some("reno".to_owned())] {
            let options = SocketOptions::probe(configured).unwrap();
            let [short, long] = [Duration::ZERO, BBR_RTT_MIN].map(|rtt| {
                let socket = options.create_socket(([127, 0, 0, 1], 0).into()).unwrap();
                options.set_congestion_control(&socket, rtt);
                socket
            });
            let get_algorithm = |socket| SockRef::from(socket).tcp_congestion().unwrap();
            let expected = [get_algorithm(&long), get_algorithm(&short)];
            let mut restarter = BbrRestarter::new((&short).into(), &options, Duration::ZERO);
            let actual = [true, false].map(|is_lengthened| {
                restarter.handle_path_change((&short).into(), is_lengthened);
                get_algorithm(&short)
            });
            assert_eq!((actual, restarter.restart_at), (expected, None));
        }
    }

    #[test]
    fn restart_avoids_bbr_while_the_minimum_round_trip_is_stale() {
        let stale = &["reno", "bbr", "cubic"][..];
        for configured in [None, Some("bbr")] {
            let options = SocketOptions::probe(configured.map(str::to_owned)).unwrap();
            let socket = options.create_socket(([127, 0, 0, 1], 0).into()).unwrap();
            let mut restarter = BbrRestarter::new((&socket).into(), &options, BBR_RTT_MIN);
            let (started_at, fresh) = (Instant::now(), &["reno", "bbr"][..]);
            // The queue of one block, then a longer path, and then the end of the kernel's window.
            for (time_ms, rtt_us, min_rtt_us, expected) in [
                (0, 25_000, 2000, fresh),
                (600, 25_000, 2000, fresh),
                (700, 3000, 2000, fresh),
                (2000, 25_000, 2000, fresh),
                (3000, 25_000, 2000, stale),
                (302_000, 25_000, 25_000, fresh),
            ] {
                let now = started_at + Duration::from_millis(time_ms);
                restarter.record_rtt(now, rtt_us, min_rtt_us);
                assert_eq!(restarter.list_restart_algorithms(), expected, "at {time_ms} ms");
                assert_eq!(restarter.restart_at == Some(now), time_ms >= 3000, "at {time_ms} ms");
            }
        }
    }

    #[test]
    fn connection_stops_using_a_stale_minimum_round_trip_within_one_block_interval() {
        for configured in [None, Some("bbr")] {
            let options = SocketOptions::probe(configured.map(str::to_owned)).unwrap();
            let socket = options.create_socket(([127, 0, 0, 1], 0).into()).unwrap();
            let mut restarter = BbrRestarter::new((&socket).into(), &options, BBR_RTT_MIN);
            let started_at = Instant::now();
            for time_ms in (0..=2000).step_by(100) {
                restarter.record_rtt(started_at + Duration::from_millis(time_ms), 25_000, 2000);
            }
            assert!(restarter.is_min_rtt_stale);
            assert!(
                restarter.list_restart_algorithms().last().is_some_and(|name| *name != "bbr"),
                "the stale minimum stays in use with congestion_control {}",
                configured.unwrap_or("auto")
            );
        }
    }

    #[test]
    fn stops_restarting_bbr_after_a_refusal() {
        // A UDP socket refuses every TCP option, whatever the privileges of this process.
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let options = SocketOptions::probe(None).unwrap();
        let mut restarter = BbrRestarter::new((&socket).into(), &options, BBR_RTT_MIN);
        restarter.restart_at = Some(Instant::now());
        restarter.restart_if_due((&socket).into());
        assert_eq!(restarter.restart_at, None);
    }
}
