//! The rules of the crate's documentation, between nodes that exchange reports in virtual time.

use witness_commitment::{CHUNK_LEN, PublicKey};
use witness_link::{
    INBOUND, LinkPolicy, Links, OUTBOUND, REQUEST_RESERVE_COUNT, Timing, convert_rate,
};
use witness_primitives::{MIB, PeerKey, SECOND_US, SocketSample, Timestamp};
use witness_wire::Extensions;

const LINK_MBIT: u32 = 1000;
const ONE_WAY_US: u64 = 50_000;
/// How far the remote clock is ahead. It wraps the 32 bits of a report.
const CLOCK_OFFSET_US: u64 = u32::MAX as u64 - SECOND_US;

/// The local node's links, and the other end of each.
struct Network {
    now: Timestamp,
    timing: Timing,
    local: Links,
    remote: Links,
    peers: Vec<PeerKey>,
}

impl Network {
    fn connect(peer_count: usize) -> Self {
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        let mut network = Self {
            now: SECOND_US,
            timing: Timing::new(1_500_000, LINK_MBIT),
            local: Links::new(),
            remote: Links::new(),
            peers: (0..peer_count).map(|_| keys.insert(())).collect(),
        };
        network.local.configure_rate(LINK_MBIT);
        (0..peer_count).for_each(|index| network.open_connection(index));
        network
    }

    fn open_connection(&mut self, index: usize) {
        let peer = self.peers[index];
        for links in [&mut self.local, &mut self.remote] {
            links.remove_link(self.now, peer);
            links.add_link(self.now, peer, PublicKey([index as u8; 32]));
            links[peer].set_extensions(Extensions::PUSH);
            links[peer].allow_padding();
        }
        self.exchange_reports(&[peer], 0);
    }

    /// Sends a report to each of `peers`, which waits `queue_us` on its way, and receives their replies.
    fn exchange_reports(&mut self, peers: &[PeerKey], queue_us: u64) {
        let remote_now = self.now + CLOCK_OFFSET_US + ONE_WAY_US + queue_us;
        for &peer in peers {
            let report = self.local[peer].build_report(self.now);
            self.remote.receive_report(remote_now, peer, &report, &self.timing);
            let reply = self.remote[peer].build_report(remote_now);
            self.local.receive_report(
                self.now + 2 * ONE_WAY_US + queue_us,
                peer,
                &reply,
                &self.timing,
            );
        }
        self.now += 2 * ONE_WAY_US + queue_us;
    }

    /// Sends chunks to all peers in turn, as fast as the pacer permits. Returns their bytes.
    fn upload_chunks(&mut self, duration_us: u64) -> usize {
        let (end, mut chunk_count) = (self.now + duration_us, 0);
        while self.now < end {
            match self.local.check_pacer(self.now) {
                Some(send_at) => self.now = send_at,
                None => {
                    let peer = self.peers[chunk_count % self.peers.len()];
                    self.local.record_send(self.now, peer, CHUNK_LEN, &self.timing);
                    chunk_count += 1;
                }
            }
        }
        chunk_count * CHUNK_LEN
    }

    /// Transfers padding from the first peer until no more is requested. Returns the requested lengths.
    fn receive_all_padding(&mut self) -> Vec<u64> {
        let (peer, mut lens) = (self.peers[0], Vec::new());
        self.local[peer].set_policy(LinkPolicy { downlink_share: 1.0, ..LinkPolicy::default() });
        while let Some(len) = self.local.take_padding_request(self.now, peer, false) {
            assert_eq!(self.local.take_padding_request(self.now, peer, false), None);
            self.remote[peer].receive_padding_request(len);
            self.now += 2 * ONE_WAY_US;
            while let Some((_, frame_len)) = self.remote.take_padding_frame(|_| false) {
                assert!(self.local[peer].receive_padding(self.now, frame_len));
            }
            lens.push(len.into());
        }
        lens
    }
}

#[test]
fn measures_the_round_trip_and_a_queue_although_the_clocks_differ() {
    let mut network = Network::connect(1);
    let peer = network.peers[0];
    assert_eq!(network.local[peer].get_measured_rtt_us(), Some(2 * ONE_WAY_US));
    network.exchange_reports(&[peer], 30_000);
    let link = &network.local[peer];
    assert_eq!([link.get_queue_delay_us(INBOUND), link.get_queue_delay_us(OUTBOUND)], [0, 30_000]);
    assert_eq!(link.get_rtt_us(), 2 * ONE_WAY_US);
}

#[test]
fn paces_at_the_configured_rate_and_saves_no_idle_time() {
    for uplink_mbit in [100, 1000, 10_000] {
        let mut network = Network::connect(3);
        network.local.configure_rate(uplink_mbit);
        network.now += 60 * SECOND_US;
        let expected_bytes = convert_rate(uplink_mbit) * SECOND_US as f64;
        let share = network.upload_chunks(SECOND_US) as f64 / expected_bytes;
        assert!((1.0..1.01).contains(&share), "{share} of {uplink_mbit} Mbit/s");
    }
}

#[test]
fn sender_and_receiver_agree_on_the_push_credit() {
    let mut network = Network::connect(1);
    let peer = network.peers[0];
    assert!(!network.local[peer].has_push_credit());
    let allowance_bytes = u64::from(REQUEST_RESERVE_COUNT + 10) * CHUNK_LEN as u64;
    network.remote[peer].set_standing(allowance_bytes, false, true);
    for _ in 0..2 {
        network.exchange_reports(&[peer], 0);
        for _ in 0..10 {
            assert!(network.local[peer].has_push_credit());
            network.local[peer].record_push();
            assert!(network.remote[peer].receive_push());
        }
        assert!(!network.local[peer].has_push_credit());
        assert!(!network.remote[peer].receive_push());
    }
}

#[test]
fn padding_doubles_until_the_window_fills_the_path() {
    let mut network = Network::connect(1);
    let lens = network.receive_all_padding();
    let path_bytes = (convert_rate(LINK_MBIT) * (2 * ONE_WAY_US) as f64) as u64;
    assert_eq!(lens.iter().sum::<u64>(), path_bytes);
    assert!(lens[..lens.len() - 1].windows(2).all(|pair| pair[1] == 2 * pair[0]), "{lens:?}");
    assert!(!network.local[network.peers[0]].receive_padding(network.now, 1));
}

#[test]
fn reconnecting_does_not_renew_the_padding_budget() {
    let (mut network, mut total_bytes) = (Network::connect(1), 0);
    for _ in 0..5 {
        total_bytes += network.receive_all_padding().iter().sum::<u64>();
        network.open_connection(0);
    }
    assert!((13 * MIB..15 * MIB).contains(&total_bytes), "{total_bytes}");
}

#[test]
fn peer_cannot_claim_to_be_nearer_than_the_kernel_measures() {
    let Network { now, timing, mut local, peers, .. } = Network::connect(1);
    assert_eq!(local[peers[0]].get_distance_us(), Some(2 * ONE_WAY_US));
    let sample = SocketSample { min_rtt_us: 5 * ONE_WAY_US, ..SocketSample::default() };
    local.record_sample(now, peers[0], &sample, &timing);
    assert_eq!(local[peers[0]].get_distance_us(), Some(5 * ONE_WAY_US));
}
