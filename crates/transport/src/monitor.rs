//! Samples the kernel's state of a connection, for the core and for the restarts of BBR.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use socket2::SockRef;
use witness_primitives::{MILLISECOND_US, SocketSample};

use crate::bbr::BbrRestarter;

/// The shortest time between two samples that sends cause.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// It has no timer: the core sends a frame at least every second, and each send is an occasion.
#[derive(Debug)]
pub(crate) struct SocketMonitor {
    sample_at: Instant,
    pub(crate) bbr_restarter: BbrRestarter,
}

impl SocketMonitor {
    pub(crate) fn new(bbr_restarter: BbrRestarter) -> Self {
        Self { sample_at: Instant::now(), bbr_restarter }
    }

    /// Returns `None` if the last sample is recent, unless `is_forced`.
    pub(crate) fn take_sample(&mut self, socket: SockRef, is_forced: bool) -> Option<SocketSample> {
        let now = Instant::now();
        if now < self.sample_at && !is_forced {
            return None;
        }
        self.sample_at = now + SAMPLE_INTERVAL;
        // The next read or write reports a socket that has failed.
        let info = get_tcp_info(&*socket).ok()?;
        self.bbr_restarter.restart_if_due(now, socket, &info);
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

    use socket2::SockFilter;

    use super::*;

    #[test]
    fn reports_retransmissions_and_silence_until_the_path_returns() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (receiver, _) = listener.accept().unwrap();
        let mut monitor =
            SocketMonitor::new(BbrRestarter::new((&sender).into(), Duration::from_secs(1), false));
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
