use witness_commitment::SecretKey;
use witness_wire::LinkReport;

use super::*;

const PERIOD_US: u64 = 60_000;
const PEER_COUNT: usize = 9;

/// A node of 1,000 Mbit/s whose connections have left slow start.
struct Fixture {
    now: Timestamp,
    links: Links,
    timing: Timing,
    peers: Vec<PeerKey>,
    one_way_us: u32,
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self::build_in_slow_start(5000);
        fixture.links.links.values_mut().for_each(open_windows);
        fixture.receive_reports(PEER_COUNT, [0, 0]);
        fixture.finish_period(false);
        fixture
    }

    fn build_in_slow_start(one_way_us: u32) -> Self {
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        let peers: Vec<_> = (0..PEER_COUNT).map(|_| keys.insert(())).collect();
        let (mut links, identity) = (Links::new(), SecretKey::from_bytes([1; 32]).get_public_key());
        links.configure_rate(1000);
        peers.iter().for_each(|peer| links.add_link(0, *peer, identity));
        let timing = Timing::new(1_500_000, 1000);
        let mut fixture = Self { now: SECOND_US, links, timing, peers, one_way_us };
        fixture.receive_reports(PEER_COUNT, [0, 0]);
        fixture.finish_period(false);
        fixture
    }

    /// The first `peer_count` peers report the given delays beyond `one_way_us`.
    fn receive_reports(&mut self, peer_count: usize, [inbound_us, outbound_us]: [i32; 2]) {
        let report = LinkReport {
            sent_at_us: (self.now as u32 - self.one_way_us).wrapping_add_signed(-inbound_us),
            delay_us: Some(self.one_way_us.wrapping_add_signed(outbound_us)),
            push_limit: 0,
        };
        for &peer in &self.peers[..peer_count] {
            self.links[peer].receive_report(self.now, &report);
        }
    }

    /// Marks each peer's latest report as that of a chunk.
    fn record_chunks(&mut self) {
        self.peers
            .iter()
            .for_each(|peer| self.links.record_chunk_transit(self.now, *peer, &self.timing));
    }

    fn finish_period(&mut self, is_downloading: bool) {
        self.now += PERIOD_US;
        self.links.adjust_rates(self.now, is_downloading, &self.timing);
    }

    /// Sends at the estimated rate for one period for each of `delays_ms`, which `peer_count` peers report.
    fn run_upload(&mut self, peer_count: usize, delays_ms: impl IntoIterator<Item = i32>) {
        for delay_ms in delays_ms {
            while self.links.check_pacer(self.now + PERIOD_US).is_none() {
                self.links.charge_uplink(self.now, CHUNK_LEN, &self.timing);
            }
            self.receive_reports(peer_count, [0, delay_ms * 1000]);
            self.finish_period(false);
        }
    }

    /// Reports a growing inbound queue during a download without chunks.
    fn congest_downlink(&mut self) {
        for period in 1..=10 {
            self.receive_reports(PEER_COUNT, [period * 50_000, 0]);
            self.finish_period(true);
        }
        assert!(self.links.is_downlink_congested() && self.get_uplink_mbit() < 10);
    }

    /// Receives 100 Mbit/s with a full window for one period, behind a queue of `queue_us`.
    fn run_slow_download(&mut self, queue_us: i32) {
        let len = (convert_rate(100) * PERIOD_US as f64) as usize;
        self.links.record_receive(self.now, self.peers[0], len, &self.timing);
        self.links.record_deferred_requests(true);
        self.receive_reports(self.peers.len(), [queue_us, 0]);
        self.finish_period(true);
    }

    fn get_downlink_mbit(&self) -> u32 {
        (self.links.downlink.get_bytes_per_us() / convert_rate(1)).round() as u32
    }

    fn get_uplink_mbit(&self) -> u32 {
        (self.links.get_uplink_bytes_per_us() / convert_rate(1)).round() as u32
    }
}

fn open_windows(link: &mut Link) {
    link.record_bytes(INBOUND, MIB as usize);
    link.record_bytes(OUTBOUND, MIB as usize);
}

#[test]
fn slow_downlink_estimate_expires_although_a_download_has_stalled() {
    let mut fixture = Fixture::new();
    fixture.congest_downlink();
    for _ in 0..2 * SECOND_US / PERIOD_US {
        fixture.receive_reports(PEER_COUNT, [0, 0]);
        fixture.finish_period(true);
    }
    assert!(!fixture.links.is_downlink_congested());
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn restored_rate_applies_to_the_bytes_in_the_pacer() {
    let mut fixture = Fixture::new();
    fixture.congest_downlink();
    let Fixture { now, mut links, timing, .. } = fixture;
    links.charge_uplink(now, CHUNK_LEN, &timing);
    assert!(links.check_pacer(now) > Some(now + 50_000));
    links.record_publish();
    assert!(links.check_pacer(now) < Some(now + 1000));
}

#[test]
fn reduction_that_does_not_shorten_the_delay_is_undone() {
    let mut fixture = Fixture::new();
    fixture.run_upload(PEER_COUNT, [45; 3]);
    assert!(fixture.get_uplink_mbit() < 800);
    fixture.run_upload(PEER_COUNT, [45; 3]);
    assert_eq!(fixture.get_uplink_mbit(), 1000);
    assert_eq!(fixture.links[fixture.peers[0]].get_rtt_us(), 55_000);
}

#[test]
fn queue_that_grows_and_drains_is_no_step() {
    let mut fixture = Fixture::new();
    fixture.run_upload(PEER_COUNT, [40, 70, 95, 115, 130, 140, 140, 130, 115, 95, 70, 40]);
    assert!(fixture.get_uplink_mbit() < 300);
    assert_eq!(fixture.links[fixture.peers[0]].get_rtt_us(), 10_000);
}

#[test]
fn clock_step_changes_neither_the_queues_nor_the_round_trip() {
    for step_us in [300_000, -300_000] {
        let mut fixture = Fixture::new();
        // The first outbound sample was measured before the step.
        fixture.receive_reports(PEER_COUNT, [-step_us, 0]);
        fixture.receive_reports(PEER_COUNT, [-step_us, step_us]);
        let link = &fixture.links[fixture.peers[0]];
        assert_eq!([INBOUND, OUTBOUND].map(|it| link.get_queue_delay_us(it)), [0, 0]);
        assert_eq!(link.get_rtt_us(), 10_000);
    }
}

#[test]
fn slow_minority_does_not_lower_the_rate_while_the_others_are_idle() {
    let mut fixture = Fixture::new();
    fixture.run_upload(PEER_COUNT / 2, (1..20).map(|period| period * 50));
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn peers_in_slow_start_raise_a_lowered_rate() {
    let mut fixture = Fixture::build_in_slow_start(50_000);
    fixture.links.uplink.limit_rate(convert_rate(150));
    fixture.run_upload(PEER_COUNT, [0; 10]);
    assert_eq!(fixture.get_uplink_mbit(), 1000);
}

#[test]
fn step_in_the_idle_direction_confirms_an_equal_one_in_the_loaded_direction() {
    let mut fixture = Fixture::new();
    for period in 0..6 {
        fixture.links.downlink.record_bytes(7 * MIB as usize);
        fixture.receive_reports(PEER_COUNT, [45_000, 45_000]);
        if period == 1 {
            fixture.record_chunks();
        }
        fixture.finish_period(true);
    }
    assert_eq!(fixture.links[fixture.peers[0]].get_rtt_us(), 100_000);
}

#[test]
fn reply_clock_waits_up_to_a_deadline_for_a_slow_link_to_drain() {
    let mut fixture = Fixture::new();
    let requested_at = fixture.now;
    fixture.congest_downlink();
    while fixture.now < requested_at + fixture.timing.deadline_us {
        assert!(fixture.links.get_reply_clock() <= requested_at);
        fixture.finish_period(true);
    }
    (0..10).for_each(|_| fixture.finish_period(true));
    assert!(fixture.links.get_reply_clock() > requested_at);
}

#[test]
fn reply_clock_catches_up_once_chunks_have_stopped_and_a_frame_did_not_wait() {
    for (idle_us, latest_delay_us, has_drained) in
        [(30_000, 0, true), (30_000, 60_000, false), (5000, 0, false)]
    {
        let mut fixture = Fixture::new();
        fixture.receive_reports(PEER_COUNT, [60_000, 0]);
        fixture.record_chunks();
        fixture.now += idle_us;
        fixture.receive_reports(1, [latest_delay_us, 0]);
        fixture.links.adjust_rates(fixture.now, true, &fixture.timing);
        assert!(fixture.links.get_reply_clock() < fixture.now - 50_000);
        fixture.links.discard_drained_queue(fixture.now, &fixture.timing);
        assert_eq!(fixture.links.get_reply_clock() == fixture.now, has_drained, "{idle_us} us");
    }
}

#[test]
fn constant_transit_of_chunks_on_a_slow_link_is_no_step() {
    let mut fixture = Fixture::new();
    fixture.congest_downlink();
    for _ in 0..20 {
        fixture.receive_reports(PEER_COUNT, [200_000, 0]);
        fixture.record_chunks();
        fixture.finish_period(true);
        assert!(fixture.links.is_downlink_congested());
    }
}

#[test]
fn delay_that_recurs_while_the_throughput_rises_is_a_step() {
    let mut fixture = Fixture::new();
    for chunk_count in [0, 0, 40] {
        fixture.links.downlink.record_bytes(chunk_count * CHUNK_LEN);
        fixture.receive_reports(PEER_COUNT, [45_000, 0]);
        if chunk_count > 0 {
            fixture.record_chunks();
        }
        fixture.finish_period(true);
    }
    assert_eq!(fixture.links[fixture.peers[0]].get_rtt_us(), 55_000);
    assert_eq!(fixture.get_downlink_mbit(), 1000);
}

#[test]
fn symmetric_step_is_detected_without_chunks_and_reported_until_it_ends() {
    let mut fixture = Fixture::new();
    let peer = fixture.peers[0];
    assert_eq!(fixture.links[peer].take_path_change(), None);
    for (delay_us, is_lengthened) in [(80_000, true), (0, false)] {
        for _ in 0..3 {
            fixture.receive_reports(PEER_COUNT, [delay_us; 2]);
            fixture.finish_period(true);
        }
        assert_eq!(fixture.get_downlink_mbit(), 1000);
        assert_eq!(fixture.links[peer].take_path_change(), Some(is_lengthened));
        assert_eq!(fixture.links[peer].take_path_change(), None);
    }
}

#[test]
fn distant_peers_do_not_hide_the_queue_of_a_slow_downlink() {
    let mut fixture = Fixture::new();
    let identity = fixture.links[fixture.peers[0]].get_identity();
    let distant_peers = fixture.peers.split_off(PEER_COUNT / 2);
    for &peer in &distant_peers {
        fixture.links.add_link(0, peer, identity);
        open_windows(&mut fixture.links[peer]);
    }
    for queue_us in [0, 50_000, 50_000, 50_000, 50_000] {
        let sent_at_us = fixture.now as u32 - 80_000 - queue_us;
        let report = LinkReport { sent_at_us, delay_us: Some(80_000), push_limit: 0 };
        distant_peers.iter().for_each(|it| fixture.links[*it].receive_report(fixture.now, &report));
        fixture.run_slow_download(queue_us as i32);
    }
    assert!(fixture.links.is_downlink_congested());
}

#[test]
fn queue_in_the_downlink_does_not_widen_the_window() {
    let mut fixture = Fixture::new();
    (0..5).for_each(|_| fixture.run_slow_download(0));
    assert_eq!(fixture.links.get_window_factor(), WINDOW_FACTOR_MAX);
    (0..2).for_each(|_| fixture.run_slow_download(30_000));
    assert_eq!(fixture.links.get_window_factor(), 1.0);
}

#[test]
fn lowered_estimate_recovers_only_as_far_as_the_throughput_shows() {
    let mut fixture = Fixture::new();
    fixture.congest_downlink();
    (0..40).for_each(|_| fixture.run_slow_download(0));
    assert_eq!(fixture.get_downlink_mbit(), 200);
}

#[test]
fn fast_chunk_raises_the_estimate_to_the_rate_of_its_transit() {
    let mut fixture = Fixture::new();
    fixture.congest_downlink();
    for (transit_us, expected_mbit) in [(5557, 100), (500, 1000)] {
        fixture.receive_reports(PEER_COUNT, [transit_us, 0]);
        fixture.finish_period(true);
        fixture.record_chunks();
        assert_eq!(fixture.get_downlink_mbit(), expected_mbit);
    }
}
