//! Restarts BBR on a connection at intervals, because its steady state does not suit bursts.
//!
//! Every 10 s BBR cuts the window to four packets for 200 ms plus a round trip, which among a
//! thousand long paths delays almost every block. It also paces at the rate that the connection
//! last achieved, which is a small share of the link. Neither is needed here: every path drains
//! between blocks, and the core paces the whole uplink. Selecting the algorithm anew resets both
//! and keeps the window (`tcp_reinit_congestion_control`, `bbr_init`).
//!
//! A restart takes its minimum round trip from the socket, which keeps that for 300 s
//! (`tcp_min_rtt_wlen`). While the path is much longer, BBR's window would shrink to a few packets.
//! A restart then ends in CUBIC, which begins in slow start because `bbr_init` resets `ssthresh`.
//! That also holds if BBR is configured, which would otherwise need 10 s to measure the new path.

use std::time::{Duration, Instant};

use socket2::SockRef;

/// BBR's window is this multiple of rate times minimum round trip, so it shrinks on a longer path.
const BBR_WINDOW_GAIN: u32 = 2;
/// From this `tcpi_ca_state` on, the window is cut, and only BBR's own state remembers the full one.
const TCP_CA_RECOVERY: u8 = 3;

#[derive(Debug)]
pub(crate) struct BbrRestarter {
    /// `None` if the connection uses another algorithm, or the kernel has refused a restart.
    restart_at: Option<Instant>,
    interval: Duration,
    /// The connection began with CUBIC only because its path was short.
    has_short_path_default: bool,
    /// The core has found the path longer than it was.
    is_lengthened: bool,
    /// The last restart has ended in CUBIC.
    is_min_rtt_stale: bool,
}

impl BbrRestarter {
    pub(crate) fn new(socket: SockRef, interval: Duration, has_short_path_default: bool) -> Self {
        // The name is padded with zeros. A variant such as `bbr2` must not be replaced.
        let uses_bbr = socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr\0"));
        let restart_at = uses_bbr.then(|| Instant::now() + interval);
        Self {
            restart_at,
            interval,
            has_short_path_default,
            is_lengthened: false,
            is_min_rtt_stale: false,
        }
    }

    /// CUBIC leaves slow start for good at the window of a short path, and would need many seconds
    /// to fill a longer one.
    pub(crate) fn handle_path_change(&mut self, socket: SockRef, is_lengthened: bool) {
        self.is_lengthened = is_lengthened;
        if is_lengthened && (self.has_short_path_default || self.restart_at.is_some()) {
            self.restart_at = Some(Instant::now());
        } else if self.has_short_path_default {
            self.restart_at = None;
            // `SocketOptions::probe` has already reported a refusal.
            let _ = socket.set_tcp_congestion(b"cubic");
        }
    }

    /// A refusal, by `tcp_allowed_congestion_control` or a route's `congctl lock`, only costs speed.
    pub(crate) fn restart_if_due(&mut self, now: Instant, socket: SockRef, info: &libc::tcp_info) {
        let mut names = self.select_algorithms(now, info).iter();
        if names.try_for_each(|name| socket.set_tcp_congestion(name.as_bytes())).is_err() {
            self.restart_at = None;
            // The refused restart may have left Reno selected.
            let _ = socket.set_tcp_congestion(b"cubic");
        }
    }

    /// Returns the algorithms to select in turn, if a restart is due.
    fn select_algorithms(
        &mut self,
        now: Instant,
        info: &libc::tcp_info,
    ) -> &'static [&'static str] {
        let Some(restart_at) = self.restart_at.filter(|_| info.tcpi_ca_state < TCP_CA_RECOVERY)
        else {
            return &[];
        };
        // Delayed acknowledgements of small frames also raise `tcpi_rtt`, but leave nothing unsent.
        let is_stale = info.tcpi_rtt > info.tcpi_min_rtt.saturating_mul(BBR_WINDOW_GAIN)
            && (self.is_lengthened || info.tcpi_notsent_bytes > 0);
        if now < restart_at && (self.is_min_rtt_stale || !is_stale) {
            return &[];
        }
        (self.restart_at, self.is_min_rtt_stale) = (Some(now + self.interval), is_stale);
        // Selecting the current algorithm does nothing.
        if is_stale { &["reno", "bbr", "cubic"] } else { &["reno", "bbr"] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::get_tcp_info;
    use crate::socket::SocketOptions;

    const INTERVAL: Duration = Duration::from_secs(1);

    /// The time in ms, `tcpi_rtt`, `tcpi_min_rtt`, `tcpi_notsent_bytes`, `tcpi_ca_state`, and the
    /// algorithm in which a restart is expected to end.
    type Row = (u64, u32, u32, u32, u8, Option<&'static str>);

    fn assert_restarts(rows: &[Row]) {
        let mut info = get_tcp_info(&tokio::net::TcpSocket::new_v4().unwrap()).unwrap();
        let started_at = Instant::now();
        let mut restarter = BbrRestarter {
            restart_at: Some(started_at + INTERVAL),
            interval: INTERVAL,
            has_short_path_default: false,
            is_lengthened: false,
            is_min_rtt_stale: false,
        };
        for &(time_ms, rtt_us, min_rtt_us, unsent_len, state, expected) in rows {
            (info.tcpi_rtt, info.tcpi_min_rtt) = (rtt_us, min_rtt_us);
            (info.tcpi_notsent_bytes, info.tcpi_ca_state) = (unsent_len, state);
            let now = started_at + Duration::from_millis(time_ms);
            let names = restarter.select_algorithms(now, &info);
            assert_eq!(names.last().copied(), expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn avoids_bbr_while_a_stale_minimum_round_trip_causes_a_backlog() {
        assert_restarts(&[
            (100, 3000, 2000, 60_000, 0, None),
            (200, 25_000, 2000, 60_000, 0, Some("cubic")),
            (300, 25_000, 2000, 0, 0, None),
            (1200, 25_000, 2000, 60_000, 0, Some("cubic")),
            (2200, 25_000, 2000, 0, 0, Some("bbr")),
            (2300, 25_000, 2000, 60_000, 0, Some("cubic")),
            (3300, 25_000, 25_000, 60_000, 0, Some("bbr")),
        ]);
    }

    /// An expected failure: the kernel keeps `tcpi_min_rtt` for 300 s, and loss collapses CUBIC meanwhile.
    #[test]
    #[should_panic(expected = "the rerouted connection keeps CUBIC")]
    fn returns_to_bbr_within_10_s_of_a_reroute() {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        let mut restarter = BbrRestarter::new((&socket).into(), INTERVAL, false);
        let (mut info, started_at) = (get_tcp_info(&socket).unwrap(), Instant::now());
        (restarter.restart_at, info.tcpi_rtt) = (Some(started_at), 120_000);
        info.tcpi_notsent_bytes = 60_000;
        let cubic_duration_s = (0..=300).find(|time_s| {
            info.tcpi_min_rtt = if *time_s < 300 { 40_000 } else { 120_000 };
            let now = started_at + Duration::from_secs(*time_s);
            restarter.select_algorithms(now, &info).last() == Some(&"bbr")
        });
        let duration_s = cubic_duration_s.expect("BBR does not return with the new tcpi_min_rtt");
        assert!(duration_s <= 10, "the rerouted connection keeps CUBIC for {duration_s} s");
    }

    #[test]
    fn delayed_acknowledgements_are_no_longer_path() {
        let rows = [1000, 2000, 3000].map(|time_ms| (time_ms, 44_000, 4000, 0, 0, Some("bbr")));
        assert_restarts(&rows);
    }

    #[test]
    fn restart_waits_for_the_end_of_loss_recovery() {
        assert_restarts(&[
            (1000, 200_000, 200_000, 0, 4, None),
            (2000, 200_000, 200_000, 0, 3, None),
            (2100, 200_000, 200_000, 0, 0, Some("bbr")),
        ]);
    }

    #[test]
    fn lengthened_path_gets_the_congestion_control_of_a_long_one() {
        for configured in [None, Some("reno".to_owned())] {
            let options = SocketOptions::probe(configured).unwrap();
            let [(short, mut restarter), (long, _)] = [Duration::ZERO, INTERVAL].map(|rtt| {
                let socket = options.create_socket(([127, 0, 0, 1], 0).into()).unwrap();
                let restarter = options.select_congestion_control((&socket).into(), rtt);
                (socket, restarter)
            });
            let get_algorithm = |socket| SockRef::from(socket).tcp_congestion().unwrap();
            let expected = [get_algorithm(&long), get_algorithm(&short)];
            let actual = [true, false].map(|is_lengthened| {
                restarter.handle_path_change((&short).into(), is_lengthened);
                let info = get_tcp_info(&short).unwrap();
                restarter.restart_if_due(Instant::now(), (&short).into(), &info);
                get_algorithm(&short)
            });
            assert_eq!((actual, restarter.restart_at), (expected, None));
        }
    }

    #[test]
    fn stops_restarting_after_a_refusal() {
        let info = get_tcp_info(&tokio::net::TcpSocket::new_v4().unwrap()).unwrap();
        // A UDP socket refuses every TCP option, whatever the privileges of this process.
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut restarter = BbrRestarter::new((&socket).into(), INTERVAL, false);
        restarter.restart_at = Some(Instant::now());
        restarter.restart_if_due(Instant::now(), (&socket).into(), &info);
        assert_eq!(restarter.restart_at, None);
    }
}
