//! The rates of one node of 1,000 Mbit/s, with a model of its link, in virtual time.

use witness_commitment::{CHUNK_LEN, PublicKey};
use witness_link::{LinkPolicy, Links, ServiceClass, Timing, convert_rate};
use witness_primitives::{MIB, PeerKey, SECOND_US, SocketSample, Timestamp};
use witness_wire::LinkReport;

const PEER_COUNT: usize = 10;
const ONE_WAY_US: u64 = 5000;
const TICK_US: u64 = 2000;
const PERIOD_US: u64 = 60_000;

/// What limits the connections to some peers.
#[derive(Clone, Copy)]
enum Bottleneck {
    /// Each connection delivers this rate, and queues the rest.
    Queue { mbit: u32 },
    /// The same, and the rest is also retransmitted.
    Policer { mbit: u32 },
    /// Each connection retransmits a twentieth, at any rate.
    RandomLoss,
}

struct Fixture {
    now: Timestamp,
    links: Links,
    timing: Timing,
    peers: Vec<PeerKey>,
    sockets: Vec<SocketSample>,
}

impl Fixture {
    /// The connections have left slow start.
    fn new() -> Self {
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        let peers: Vec<_> = (0..PEER_COUNT).map(|_| keys.insert(())).collect();
        let (mut links, timing) = (Links::new(), Timing::new(1_500_000, 1000));
        links.configure_rate(1000);
        for &peer in &peers {
            links.add_link(0, peer, PublicKey([0; 32]));
            links.record_receive(0, peer, MIB as usize, &timing);
        }
        let sockets = vec![SocketSample::default(); PEER_COUNT];
        let mut fixture = Self { now: SECOND_US, links, timing, peers, sockets };
        fixture.receive_frames(PEER_COUNT, 100, 0);
        fixture.run_upload(SECOND_US, PEER_COUNT, 0, Bottleneck::RandomLoss);
        fixture.run_upload(SECOND_US, 0, 0, Bottleneck::RandomLoss);
        fixture
    }

    /// Sends to the first `active_count` peers in turn, as fast as the pacer and 1 MiB of buffer
    /// allow. The first `limited_count` peers are behind `bottleneck`.
    fn run_upload(
        &mut self,
        duration_us: u64,
        active_count: usize,
        limited_count: usize,
        bottleneck: Bottleneck,
    ) {
        let mut turn = 0;
        for _ in 0..duration_us / TICK_US {
            self.now += TICK_US;
            for (index, socket) in self.sockets.iter_mut().enumerate() {
                let excess_bytes = |mbit| {
                    socket
                        .backlog_bytes
                        .saturating_sub((convert_rate(mbit) * TICK_US as f64) as u64)
                };
                let (backlog_bytes, lost_bytes) = match bottleneck {
                    _ if index >= limited_count => (0, 0),
                    Bottleneck::Queue { mbit } => (excess_bytes(mbit), 0),
                    Bottleneck::Policer { mbit } => (
                        excess_bytes(mbit),
                        excess_bytes(mbit).saturating_sub(2 * CHUNK_LEN as u64) / 10,
                    ),
                    Bottleneck::RandomLoss => (0, socket.backlog_bytes / 20),
                };
                socket.backlog_bytes = backlog_bytes;
                socket.retransmitted_bytes += lost_bytes;
            }
            for peer in self.links.adjust_rates(self.now, false, &self.timing) {
                let sample = self.sockets[self.peers.iter().position(|it| *it == peer).unwrap()];
                self.links.record_sample(self.now, peer, &sample, &self.timing);
            }
            while let Some(index) = (turn..turn + active_count)
                .map(|it| it % active_count)
                .find(|it| self.sockets[*it].backlog_bytes < MIB)
                && self.links.check_pacer(self.now).is_none()
            {
                self.links.record_send(self.now, self.peers[index], CHUNK_LEN, &self.timing);
                self.sockets[index].backlog_bytes += CHUNK_LEN as u64;
                turn = index + 1;
            }
        }
    }

    /// Each of the first `peer_count` peers sends `len` bytes, which wait `queue_us`.
    fn receive_frames(&mut self, peer_count: usize, len: usize, queue_us: u64) {
        let sent_at_us = (self.now - ONE_WAY_US - queue_us) as u32;
        let report = LinkReport { sent_at_us, delay_us: Some(ONE_WAY_US as u32), push_limit: 0 };
        for &peer in &self.peers[..peer_count] {
            self.links.record_receive(self.now, peer, len, &self.timing);
            self.links.receive_report(self.now, peer, &report, &self.timing);
        }
    }

    /// Runs one period of a download for each of `queues_ms`, with one frame of `len` from each peer.
    fn run_download(
        &mut self,
        peer_count: usize,
        len: usize,
        queues_ms: impl IntoIterator<Item = u64>,
    ) {
        for queue_ms in queues_ms {
            self.now += PERIOD_US;
            self.receive_frames(peer_count, len, queue_ms * 1000);
            self.links.adjust_rates(self.now, true, &self.timing);
        }
    }

    /// Reports a growing inbound queue, during which no chunk is completed.
    fn congest_downlink(&mut self) {
        self.run_download(PEER_COUNT, 100, (1..=10).map(|period| period * 50));
        assert!(self.links.is_downlink_congested() && self.get_uplink_mbit() < 10);
    }

    fn get_uplink_mbit(&self) -> u32 {
        (self.links.get_uplink_bytes_per_us() / convert_rate(1)).round() as u32
    }

    fn get_downlink_mbit(&self) -> u32 {
        (CHUNK_LEN as f64 / self.links.get_download_chunk_us() / convert_rate(1)).round() as u32
    }
}

#[test]
fn slow_uplink_is_paced_near_its_delivery_rate_until_it_is_idle() {
    let mut fixture = Fixture::new();
    fixture.run_upload(SECOND_US / 2, PEER_COUNT, PEER_COUNT, Bottleneck::Queue { mbit: 20 });
    for _ in 0..50 {
        fixture.run_upload(PERIOD_US, PEER_COUNT, PEER_COUNT, Bottleneck::Queue { mbit: 20 });
        assert!((170..=310).contains(&fixture.get_uplink_mbit()), "{}", fixture.get_uplink_mbit());
    }
    fixture.run_upload(4 * PERIOD_US, 0, 0, Bottleneck::RandomLoss);
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn slow_peers_do_not_lower_the_uplink_rate() {
    // One peer, a fifth, a fifth while the others are idle, and most peers.
    for (active_count, slow_count) in [(1, 1), (PEER_COUNT, 2), (2, 2), (PEER_COUNT, 7)] {
        for bottleneck in [Bottleneck::Queue { mbit: 5 }, Bottleneck::Policer { mbit: 5 }] {
            let mut fixture = Fixture::new();
            fixture.run_upload(SECOND_US, active_count, slow_count, bottleneck);
            assert_eq!(fixture.get_uplink_mbit(), 1000, "{slow_count} of {active_count}");
        }
    }
}

#[test]
fn outage_does_not_lower_the_uplink_rate() {
    let mut fixture = Fixture::new();
    fixture.run_upload(SECOND_US / 2, PEER_COUNT, 0, Bottleneck::RandomLoss);
    fixture.run_upload(5 * SECOND_US, PEER_COUNT, PEER_COUNT, Bottleneck::Queue { mbit: 0 });
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn unsolicited_and_spare_peers_lower_no_rate() {
    let unsolicited = LinkPolicy { is_unsolicited: true, ..LinkPolicy::default() };
    let spare = LinkPolicy { service_class: ServiceClass::Spare, ..LinkPolicy::default() };
    for policy in [unsolicited, spare] {
        let mut fixture = Fixture::new();
        (0..9).for_each(|index| fixture.links[fixture.peers[index]].set_policy(policy));
        fixture.run_upload(SECOND_US, 9, 9, Bottleneck::Queue { mbit: 5 });
        assert_eq!(fixture.get_uplink_mbit(), 1000, "{policy:?}");
        fixture.run_download(9, CHUNK_LEN, (1..=10).map(|period| period * 50));
        assert_eq!(fixture.get_downlink_mbit(), 1000, "{policy:?}");
    }
}

#[test]
fn policed_rate_is_kept_between_blocks_until_it_expires() {
    let mut fixture = Fixture::new();
    fixture.run_upload(SECOND_US, PEER_COUNT, PEER_COUNT, Bottleneck::Policer { mbit: 50 });
    fixture.run_upload(SECOND_US, 0, 0, Bottleneck::RandomLoss);
    assert!((430..500).contains(&fixture.get_uplink_mbit()), "{}", fixture.get_uplink_mbit());
    fixture.run_upload(20 * SECOND_US, 0, 0, Bottleneck::RandomLoss);
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn rate_of_a_policer_that_has_ended_returns_within_the_next_upload() {
    let mut fixture = Fixture::new();
    fixture.run_upload(SECOND_US, PEER_COUNT, PEER_COUNT, Bottleneck::Policer { mbit: 10 });
    fixture.run_upload(SECOND_US, 0, 0, Bottleneck::RandomLoss);
    assert!(fixture.get_uplink_mbit() < 150, "{}", fixture.get_uplink_mbit());
    fixture.run_upload(4 * PERIOD_US, PEER_COUNT, 0, Bottleneck::RandomLoss);
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn rate_of_a_policer_that_has_ended_returns_during_an_upload_without_end() {
    let mut fixture = Fixture::new();
    fixture.run_upload(2 * SECOND_US, PEER_COUNT, PEER_COUNT, Bottleneck::Policer { mbit: 10 });
    fixture.run_upload(2 * SECOND_US, PEER_COUNT, 0, Bottleneck::RandomLoss);
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

/// Begins an upload behind a known policer, and returns its rate.
fn start_policed_upload() -> (Fixture, u32) {
    let mut fixture = Fixture::new();
    fixture.run_upload(SECOND_US, PEER_COUNT, PEER_COUNT, Bottleneck::Policer { mbit: 30 });
    fixture.run_upload(SECOND_US, 0, 0, Bottleneck::RandomLoss);
    let policed_mbit = fixture.get_uplink_mbit();
    assert!(policed_mbit < 400, "policed_mbit is {policed_mbit}");
    fixture.run_upload(PERIOD_US / 2, PEER_COUNT, 0, Bottleneck::RandomLoss);
    assert!(fixture.get_uplink_mbit() > policed_mbit * 3 / 2, "the upload has no probe");
    (fixture, policed_mbit)
}

#[test]
fn loss_of_a_probe_confirms_the_rate_although_later_bytes_dilute_it() {
    let (mut fixture, policed_mbit) = start_policed_upload();
    // A tenth of the probe, which is a fifteenth of the bytes up to its evaluation.
    let lost_bytes = convert_rate(2 * policed_mbit) as u64 * PERIOD_US / 10;
    fixture
        .sockets
        .iter_mut()
        .for_each(|it| it.retransmitted_bytes += lost_bytes / PEER_COUNT as u64);
    let rates_mbit = Vec::from_iter((0..400).map(|_| {
        fixture.run_upload(TICK_US, PEER_COUNT, 0, Bottleneck::RandomLoss);
        fixture.get_uplink_mbit()
    }));
    assert_eq!(rates_mbit.last(), Some(&policed_mbit));
    assert!(rates_mbit.iter().any(|it| *it < policed_mbit), "no room is left for retransmissions");
}

#[test]
fn upload_that_resumes_after_a_stall_repeats_no_probe() {
    let (mut fixture, policed_mbit) = start_policed_upload();
    fixture.sockets.iter_mut().for_each(|it| it.retransmitted_bytes += 2 * CHUNK_LEN as u64);
    fixture.run_upload(3 * PERIOD_US, PEER_COUNT, 0, Bottleneck::RandomLoss);
    fixture.run_upload(3 * PERIOD_US, 0, 0, Bottleneck::RandomLoss);
    fixture.run_upload(PERIOD_US / 2, PEER_COUNT, 0, Bottleneck::RandomLoss);
    assert_eq!(fixture.get_uplink_mbit(), policed_mbit);
}

#[test]
fn random_loss_does_not_confirm_the_rate_of_a_policer() {
    let mut fixture = Fixture::new();
    fixture.run_upload(SECOND_US, PEER_COUNT, PEER_COUNT, Bottleneck::Policer { mbit: 10 });
    fixture.run_upload(SECOND_US, 0, 0, Bottleneck::RandomLoss);
    fixture.run_upload(SECOND_US / 2, PEER_COUNT, PEER_COUNT, Bottleneck::RandomLoss);
    fixture.run_upload(SECOND_US, 0, 0, Bottleneck::RandomLoss);
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn rate_follows_a_policer_that_becomes_faster() {
    let mut fixture = Fixture::new();
    for mbit in [10, 50] {
        fixture.run_upload(SECOND_US, PEER_COUNT, PEER_COUNT, Bottleneck::Policer { mbit });
        fixture.run_upload(SECOND_US, 0, 0, Bottleneck::RandomLoss);
    }
    assert!(fixture.get_uplink_mbit() >= 430, "{}", fixture.get_uplink_mbit());
}

/// The slow peers are the only active ones once the others are complete, and are still so at the next publish.
#[test]
fn lossy_last_receivers_do_not_lower_the_rate_of_the_next_witness() {
    let (mut fixture, slow_count, bottleneck) =
        (Fixture::new(), 4, Bottleneck::Policer { mbit: 20 });
    for _ in 0..5 {
        fixture.links.record_publish();
        fixture.run_upload(SECOND_US / 2, PEER_COUNT, slow_count, bottleneck);
        assert_eq!(fixture.get_uplink_mbit(), 1000);
        fixture.run_upload(3 * SECOND_US / 2, slow_count, slow_count, bottleneck);
    }
}

#[test]
fn loss_in_a_short_burst_is_not_remembered() {
    let mut fixture = Fixture::new();
    fixture.run_upload(PERIOD_US, PEER_COUNT, PEER_COUNT, Bottleneck::Policer { mbit: 5 });
    fixture.run_upload(2 * SECOND_US, 0, PEER_COUNT, Bottleneck::Policer { mbit: 5 });
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn random_loss_does_not_lower_the_rate_from_block_to_block() {
    let mut fixture = Fixture::new();
    for _ in 0..20 {
        fixture.run_upload(SECOND_US / 2, PEER_COUNT, PEER_COUNT, Bottleneck::RandomLoss);
        fixture.run_upload(SECOND_US, 0, 0, Bottleneck::RandomLoss);
        assert!(fixture.get_uplink_mbit() > 850, "{}", fixture.get_uplink_mbit());
    }
}

#[test]
fn slow_downlink_is_estimated_at_its_delivery_rate() {
    let mut fixture = Fixture::new();
    // Ten chunks in each period are 93 Mbit/s.
    fixture.run_download(PEER_COUNT, CHUNK_LEN, (0..20).map(|period| 50 + period));
    assert_eq!(fixture.get_downlink_mbit(), 93);
    fixture.run_download(PEER_COUNT, CHUNK_LEN, [10; 20]);
    assert_eq!(fixture.get_downlink_mbit(), 116);
}

#[test]
fn slow_fifth_does_not_lower_the_downlink_rate_while_the_others_are_silent() {
    let mut fixture = Fixture::new();
    fixture.run_download(PEER_COUNT / 5, CHUNK_LEN, (1..20).map(|period| period * 50));
    assert_eq!(fixture.get_downlink_mbit(), 1000);
}

#[test]
fn wait_for_a_core_is_no_queue() {
    for (lateness_us, expected_mbit) in [(35_000, 1000), (0, 93)] {
        let mut fixture = Fixture::new();
        (0..32).for_each(|_| fixture.links.record_timer_lateness(lateness_us, &fixture.timing));
        fixture.run_download(PEER_COUNT, CHUNK_LEN, (0..20).map(|period| 50 + period));
        assert_eq!(fixture.get_downlink_mbit(), expected_mbit);
    }
}

#[test]
fn one_long_wait_for_a_core_explains_queues_until_it_has_decayed() {
    let mut fixture = Fixture::new();
    for lateness_us in std::iter::once(100_000).chain([0; 32]) {
        fixture.links.record_timer_lateness(lateness_us, &fixture.timing);
    }
    let get_host_wait_us =
        |it: &Fixture| it.links.get_host_wait_us(&it.links[it.peers[0]], &it.timing);
    fixture.run_download(PEER_COUNT, CHUNK_LEN, [90, 120, 100]);
    assert_eq!((fixture.get_downlink_mbit(), get_host_wait_us(&fixture)), (1000, 100_000));
    fixture.run_download(PEER_COUNT, CHUNK_LEN, (0..100).map(|period| 100 + period));
    assert_eq!((fixture.get_downlink_mbit(), get_host_wait_us(&fixture)), (93, 0));
}

#[test]
fn pacer_makes_up_for_a_wait_for_a_core() {
    for (lateness_us, expected_counts) in [(0, 3..6), (40_000, 72..80), (SECOND_US, 144..152)] {
        let Fixture { now, mut links, timing, peers, .. } = Fixture::new();
        links.record_timer_lateness(lateness_us, &timing);
        let mut sent_count = 0;
        while links.check_pacer(now).is_none() {
            links.record_send(now, peers[0], CHUNK_LEN, &timing);
            sent_count += 1;
        }
        assert!(expected_counts.contains(&sent_count), "{sent_count} after {lateness_us} us");
    }
}

#[test]
fn queue_in_the_downlink_narrows_the_window() {
    let mut fixture = Fixture::new();
    let [unqueued_load, queued_load] = [0, 25].map(|queue_ms| {
        fixture.run_download(PEER_COUNT, CHUNK_LEN, [queue_ms]);
        fixture.links.get_request_load(&fixture.links[fixture.peers[0]], &fixture.timing)
    });
    assert!(queued_load > 1.5 * unqueued_load, "{queued_load} against {unqueued_load}");
}

#[test]
fn slow_downlink_rate_expires_although_a_download_has_stalled() {
    let mut fixture = Fixture::new();
    fixture.congest_downlink();
    fixture.run_download(PEER_COUNT, 100, [0; 34]);
    assert_eq!((fixture.get_downlink_mbit(), fixture.get_uplink_mbit()), (1000, 1000));
}

#[test]
fn fast_chunk_raises_the_rate_to_that_of_its_transit() {
    let mut fixture = Fixture::new();
    fixture.congest_downlink();
    fixture.run_download(PEER_COUNT, 100, [0]);
    for (transit_us, expected_mbit) in [(5557, 100), (500, 1000)] {
        fixture.receive_frames(1, CHUNK_LEN, transit_us);
        assert_eq!(fixture.get_downlink_mbit(), expected_mbit);
    }
}

#[test]
fn publish_restores_the_rate_of_the_bytes_in_the_pacer() {
    let mut fixture = Fixture::new();
    fixture.congest_downlink();
    let Fixture { now, mut links, timing, peers, .. } = fixture;
    links.record_send(now, peers[0], CHUNK_LEN, &timing);
    assert!(links.check_pacer(now) > Some(now + 50_000));
    links.record_publish();
    assert!(links.check_pacer(now) < Some(now + 1000));
}

#[test]
fn reply_clock_waits_up_to_a_deadline_for_a_slow_link_to_drain() {
    let mut fixture = Fixture::new();
    let requested_at = fixture.now;
    fixture.congest_downlink();
    while fixture.now < requested_at + fixture.timing.deadline_us {
        assert!(fixture.links.get_reply_clock() <= requested_at);
        fixture.run_download(0, 0, [0]);
    }
    fixture.run_download(0, 0, [0; 10]);
    assert!(fixture.links.get_reply_clock() > requested_at);
}

#[test]
fn reply_clock_catches_up_once_chunks_have_stopped_and_a_frame_did_not_wait() {
    for (idle_us, latest_delay_us, has_drained) in
        [(30_000, 0, true), (30_000, 60_000, false), (5000, 0, false)]
    {
        let mut fixture = Fixture::new();
        fixture.run_download(PEER_COUNT, CHUNK_LEN, [60]);
        assert!(fixture.links.get_reply_clock() < fixture.now - 50_000);
        fixture.now += idle_us;
        fixture.receive_frames(1, 100, latest_delay_us);
        fixture.links.adjust_rates(fixture.now, true, &fixture.timing);
        assert_eq!(fixture.links.get_reply_clock() == fixture.now, has_drained, "{idle_us} us");
    }
}

#[test]
fn longer_path_is_reported_until_it_ends_and_restores_the_rate() {
    let mut fixture = Fixture::new();
    let peer = fixture.peers[0];
    assert_eq!(fixture.links[peer].take_path_change(), None);
    for (one_way_us, is_lengthened) in [(85_000, true), (ONE_WAY_US, false)] {
        for _ in 0..3 {
            fixture.now += PERIOD_US;
            let sent_at_us = (fixture.now - one_way_us) as u32;
            let report =
                LinkReport { sent_at_us, delay_us: Some(one_way_us as u32), push_limit: 0 };
            for &peer in &fixture.peers {
                fixture.links.receive_report(fixture.now, peer, &report, &fixture.timing);
            }
            fixture.links.adjust_rates(fixture.now, true, &fixture.timing);
        }
        let sent_at_us = (fixture.now - one_way_us - 500) as u32;
        let report = LinkReport { sent_at_us, delay_us: None, push_limit: 0 };
        fixture.links.record_receive(fixture.now, peer, CHUNK_LEN, &fixture.timing);
        fixture.links.receive_report(fixture.now, peer, &report, &fixture.timing);
        assert_eq!(fixture.get_downlink_mbit(), 1000);
        assert_eq!(fixture.links[peer].get_rtt_us(), 2 * one_way_us);
        assert_eq!(fixture.links[peer].take_path_change(), Some(is_lengthened));
        assert_eq!(fixture.links[peer].take_path_change(), None);
    }
}

#[test]
fn distant_peers_do_not_hide_the_queue_of_a_slow_downlink() {
    let mut fixture = Fixture::new();
    let distant_peers = fixture.peers.split_off(4);
    for &peer in &distant_peers {
        fixture.links.add_link(0, peer, PublicKey([0; 32]));
        fixture.links.record_receive(fixture.now, peer, MIB as usize, &fixture.timing);
    }
    for queue_ms in [0; 10].into_iter().chain([50; 4]) {
        let sent_at_us = fixture.now as u32 - 80_000 - queue_ms * 1000;
        let report = LinkReport { sent_at_us, delay_us: Some(80_000), push_limit: 0 };
        for &peer in &distant_peers {
            fixture.links.record_receive(fixture.now, peer, 100, &fixture.timing);
            fixture.links.receive_report(fixture.now, peer, &report, &fixture.timing);
        }
        fixture.run_download(4, CHUNK_LEN, [queue_ms.into()]);
    }
    assert!(fixture.links.is_downlink_congested());
}

#[test]
fn slow_link_sends_no_padding() {
    for is_slow in [false, true] {
        let mut fixture = Fixture::new();
        let peer = fixture.peers[0];
        fixture.links[peer].allow_padding();
        fixture.links[peer].receive_padding_request(20_000);
        if is_slow {
            fixture.congest_downlink();
        }
        assert_eq!(fixture.links.take_padding_frame(|_| false).is_none(), is_slow);
    }
}
