//! Samples the kernel's state of a connection, for the core and for the socket policy, which it applies.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Instant;

use socket2::SockRef;
use witness_primitives::socket_policy::{
    Algorithm, AlgorithmSetting, SOCKET_SAMPLE_INTERVAL_US, SocketPolicy, TcpState,
};
use witness_primitives::{MILLISECOND_US, SocketSample, Timestamp};

use crate::buffers::SocketBuffers;

/// The first `tcpi_ca_state` in which a loss has cut the window.
const TCP_CA_RECOVERY: u8 = 3;

/// It has no timer: the core sends a frame at least every second, and each send is an occasion.
#[derive(Debug)]
pub(crate) struct SocketMonitor {
    /// The origin of the policy's clock.
    opened_at: Instant,
    sample_at: Timestamp,
    policy: SocketPolicy,
    pub(crate) buffers: SocketBuffers,
}

impl SocketMonitor {
    /// `socket` has the algorithm `congestion_control`, or else CUBIC.
    pub(crate) fn new(
        socket: &SockRef,
        congestion_control: Option<&str>,
        rtt_us: u64,
        buffers: SocketBuffers,
    ) -> Self {
        let setting = match congestion_control {
            None => AlgorithmSetting::Automatic,
            Some("bbr") => AlgorithmSetting::Bbr,
            Some(_) => AlgorithmSetting::Other,
        };
        let mut policy = SocketPolicy::new(0, setting, rtt_us);
        if policy.get_algorithm() == Algorithm::Bbr && socket.set_tcp_congestion(b"bbr").is_err() {
            policy.stop_restarts();
        }
        Self { opened_at: Instant::now(), sample_at: 0, policy, buffers }
    }

    pub(crate) fn handle_path_change(&mut self, is_lengthened: bool) {
        self.policy.handle_path_change(self.get_time(), is_lengthened);
    }

    fn get_time(&self) -> Timestamp {
        self.opened_at.elapsed().as_micros() as Timestamp
    }

    fn apply_policy(&mut self, now: Timestamp, socket: &SockRef, info: &libc::tcp_info) {
        let state = TcpState {
            smoothed_rtt_us: info.tcpi_rtt.into(),
            min_rtt_us: info.tcpi_min_rtt.into(),
            has_unsent_bytes: info.tcpi_notsent_bytes > 0,
            is_recovering: info.tcpi_ca_state >= TCP_CA_RECOVERY,
            lost_packet_count: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups).into(),
            carried_bytes: [info.tcpi_bytes_received, info.tcpi_bytes_acked],
        };
        let changes = self.policy.update_state(now, &state);
        self.buffers.enlarge_buffers(socket, changes.enlarges_buffers);
        // Selecting the current algorithm does nothing, and only `bbr_init` resets `ssthresh`.
        let names: &[&[u8]] = match changes.restart {
            None => &[],
            Some(Algorithm::Bbr) => &[b"reno", b"bbr"],
            Some(Algorithm::Cubic) => &[b"reno", b"bbr", b"cubic"],
        };
        // A refusal, by `tcp_allowed_congestion_control` or a route's `congctl lock`, only costs speed.
        if names.iter().try_for_each(|name| socket.set_tcp_congestion(name)).is_err() {
            self.policy.stop_restarts();
            // The refused restart may have left Reno selected.
            let _ = socket.set_tcp_congestion(b"cubic");
        }
    }

    /// Returns `None` if the last sample is recent, unless `is_forced`.
    pub(crate) fn take_sample(&mut self, socket: SockRef, is_forced: bool) -> Option<SocketSample> {
        let now = self.get_time();
        if now < self.sample_at && !is_forced {
            return None;
        }
        self.sample_at = now + SOCKET_SAMPLE_INTERVAL_US;
        // The next read or write reports a socket that has failed.
        let info = get_tcp_info(&*socket).ok()?;
        self.apply_policy(now, &socket, &info);
        let written_bytes = info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans)
            + u64::from(info.tcpi_notsent_bytes);
        // Selective acknowledgements are counted in segments, which may be short ones.
        let sacked_bytes = u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss);
        Some(SocketSample {
            // Only data in sequence resets it (`tcp_data_queue`), so a lost segment counts as silence.
            receive_idle_us: u64::from(info.tcpi_last_data_recv) * MILLISECOND_US,
            // Any new acknowledgement resets it (`tcp_ack`), and a zero window does not raise it.
            is_retransmitting: info.tcpi_retransmits > 0,
            min_rtt_us: info.tcpi_min_rtt.into(),
            backlog_bytes: written_bytes.saturating_sub(info.tcpi_bytes_acked + sacked_bytes),
            retransmitted_bytes: info.tcpi_bytes_retrans,
            needs_replacement: self.policy.needs_replacement(),
        })
    }
}

pub(crate) fn get_tcp_info(socket: &impl AsRawFd) -> io::Result<libc::tcp_info> {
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
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use socket2::SockFilter;

    use super::*;
    use crate::socket::SocketOptions;

    fn get_algorithm(socket: &SockRef) -> Vec<u8> {
        socket.tcp_congestion().unwrap().into_iter().take_while(|byte| *byte != 0).collect()
    }

    #[test]
    fn lengthened_path_gets_the_congestion_control_of_a_long_one() {
        for configured in [None, Some("reno")] {
            let options = SocketOptions::probe(configured.map(str::to_owned)).unwrap();
            let [(short, mut monitor), (long, _)] = [0, 1_000_000].map(|rtt_us| {
                let socket = options.create_socket(([127, 0, 0, 1], 0).into()).unwrap();
                let buffers = SocketBuffers::new(&(&socket).into(), [0; 2]);
                let monitor = SocketMonitor::new(&(&socket).into(), configured, rtt_us, buffers);
                (socket, monitor)
            });
            let (short, long) = (SockRef::from(&short), SockRef::from(&long));
            let expected = [get_algorithm(&long), get_algorithm(&short)];
            let actual = [(1, true), (2, false)].map(|(index, is_lengthened)| {
                monitor.handle_path_change(is_lengthened);
                let now = monitor.get_time() + index * SOCKET_SAMPLE_INTERVAL_US;
                monitor.apply_policy(now, &short, &get_tcp_info(&*short).unwrap());
                get_algorithm(&short)
            });
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn stops_restarting_after_a_refusal() {
        let info = get_tcp_info(&tokio::net::TcpSocket::new_v4().unwrap()).unwrap();
        // A UDP socket refuses every TCP option, whatever the privileges of this process.
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let socket = SockRef::from(&socket);
        let mut monitor = SocketMonitor::new(&socket, None, 0, SocketBuffers::new(&socket, [0; 2]));
        monitor.handle_path_change(true);
        monitor.apply_policy(60_000_000, &socket, &info);
        assert_eq!(monitor.policy.update_state(120_000_000, &TcpState::default()).restart, None);
    }

    #[test]
    fn reports_retransmissions_and_silence_until_the_path_returns() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (receiver, _) = listener.accept().unwrap();
        let mut monitor =
            SocketOptions::probe(None).unwrap().create_monitor((&sender).into()).unwrap();
        let mut wait_for_sample = |socket: &TcpStream, is_expected: fn(SocketSample) -> bool| {
            let deadline = Instant::now() + Duration::from_secs(60);
            while !is_expected(monitor.take_sample(socket.into(), true).unwrap()) {
                assert!(Instant::now() < deadline, "no sample is as expected");
                std::thread::sleep(Duration::from_millis(10));
            }
        };
        wait_for_sample(&sender, |it| !it.is_retransmitting && it.min_rtt_us < 1_000_000);

        // The filter returns 0 for each packet, which drops it before TCP.
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&receiver).attach_filter(&[drop_all]).unwrap();
        sender.write_all(b"a part of a frame").unwrap();
        wait_for_sample(&sender, |it| it.is_retransmitting);
        // Of the 17 bytes, one may be offset by the acknowledged SYN.
        wait_for_sample(&sender, |it| it.backlog_bytes >= 16 && it.retransmitted_bytes >= 17);
        wait_for_sample(&receiver, |it| it.receive_idle_us > 300_000);

        SockRef::from(&receiver).detach_filter().unwrap();
        wait_for_sample(&sender, |it| !it.is_retransmitting && it.backlog_bytes == 0);
    }
}
