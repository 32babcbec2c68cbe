use rand::SeedableRng;
use witness_commitment::SecretKey;
use witness_primitives::{MIB, get_visit_count};
use witness_wire::{ChunkSummary, LinkReport, Progress};

use super::*;
use crate::availability::Availability;

const ID: CommitmentId = CommitmentId { height: 1, digest: [0; 24] };
const OTHER_ID: CommitmentId = CommitmentId { height: 2, digest: [0; 24] };
const CHUNK_COUNT: u32 = 960;

/// One download from peers with the default round trip.
struct Fixture {
    scheduler: Scheduler,
    availability: Availability,
    links: Links,
    timing: Timing,
    peers: Vec<PeerKey>,
}

impl Fixture {
    fn new(peer_count: usize) -> Self {
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        let mut fixture = Self {
            scheduler: Scheduler::new(ChaCha8Rng::seed_from_u64(1)),
            availability: Availability::new(CHUNK_COUNT, std::iter::empty()),
            links: Links::new(),
            timing: Timing::new(1_500_000, 1000),
            peers: (0..peer_count).map(|_| keys.insert(())).collect(),
        };
        let identity = SecretKey::from_bytes([1; 32]).get_public_key();
        for &peer in &fixture.peers {
            fixture.links.add_link(0, peer, identity);
            fixture.links[peer].set_standing(8 * MIB, false, true);
            fixture.scheduler.add_peer(peer);
            fixture.availability.add_peer(peer);
        }
        fixture
    }

    /// Lets `peer` offer the first `chunk_count` chunks.
    fn add_offer(&mut self, peer: PeerKey, chunk_count: u32) {
        let chunks = ChunkSummary::build_full(chunk_count);
        let progress = Progress { link: Default::default(), id: ID, chunks, is_origin: false };
        self.availability.add_offers(peer, &progress, 0, 0);
    }

    fn set_time(&mut self, now: Timestamp) {
        self.links.adjust_rates(now, true, &self.timing);
    }

    fn run_round(&mut self, now: Timestamp) -> Vec<(PeerKey, Vec<u32>)> {
        let Self { scheduler, availability, links, timing, .. } = self;
        availability.release_offers(now);
        scheduler.expire_requests(now, &[ID], false, links, timing);
        let download = Download { id: ID, availability, is_live: true, window_share: 1.0 };
        scheduler.select_requests(now, &download, links, timing)
    }

    fn serve_request(&mut self, now: Timestamp, peer: PeerKey, index: u32) -> bool {
        let Self { scheduler, links, timing, .. } = self;
        scheduler.finish_request(now, peer, (ID, index), Ending::Served, links, timing)
    }
}

#[test]
fn only_the_last_chunks_keep_their_short_timeout_without_duplicate_budget() {
    for is_finishing in [false, true] {
        let mut fixture = Fixture::new(1);
        let peer = fixture.peers[0];
        let now = fixture.links[peer].get_rtt_us() + fixture.timing.deadline_us / 8;
        fixture.set_time(now);
        let Fixture { scheduler, links, timing, .. } = &mut fixture;
        while scheduler.has_duplicate_budget() {
            scheduler.record_chunk(false);
        }
        scheduler.add_parked_request(0, peer, ID);
        scheduler.expire_requests(now, &[ID], is_finishing, links, timing);
        assert_eq!(scheduler.has_unexpired_request(ID), !is_finishing);
    }
}

#[test]
fn a_round_and_a_reply_visit_no_idle_peer() {
    let visit_counts = [2, 400].map(|peer_count| {
        let mut fixture = Fixture::new(peer_count);
        let peer = fixture.peers[1];
        fixture.add_offer(peer, 1);
        let start_count = get_visit_count();
        assert_eq!(fixture.run_round(0), [(peer, vec![0])]);
        assert!(fixture.serve_request(1000, peer, 0));
        fixture.availability.add_held(0);
        assert_eq!(fixture.scheduler.list_servers(ID, 0).count(), 0);
        assert_eq!(fixture.run_round(2000), []);
        get_visit_count() - start_count
    });
    assert_eq!(visit_counts[0], visit_counts[1]);
}

#[test]
fn a_late_request_moves_to_another_holder_and_keeps_its_credit() {
    let mut fixture = Fixture::new(2);
    let [first, second] = fixture.peers[..] else { unreachable!() };
    fixture.add_offer(first, 1);
    assert_eq!(fixture.run_round(0), [(first, vec![0])]);
    fixture.add_offer(second, 1);
    assert_eq!(fixture.run_round(1000), []);

    let now = fixture.timing.deadline_us / 2;
    fixture.set_time(now);
    assert_eq!(fixture.run_round(now), [(second, vec![0])]);
    assert!(fixture.scheduler.is_overdue(first));
    assert_eq!(Vec::from_iter(fixture.scheduler.list_servers(ID, 0)), [first, second]);

    fixture.scheduler.abandon_expired_requests();
    let server = &fixture.scheduler.servers[first];
    assert!(server.can_take_request(OTHER_ID) && !server.can_take_request(ID));
    assert!(fixture.serve_request(now, first, 0));
    assert!(!fixture.serve_request(now, first, 0));
    fixture.scheduler.remove_peer(second);
    assert!(fixture.scheduler.requests_by_chunk.is_empty());
}

#[test]
fn a_background_timer_runs_only_without_live_witnesses() {
    let (kind, class) = (RequestKind::Regular, RequestClass::Background);
    let request = OpenRequest { id: OTHER_ID, index: 0, sent_at: 0, depth: 1, kind, class };
    for (live_ids, is_expired) in [(&[][..], true), (&[ID], false), (&[ID, OTHER_ID], true)] {
        let mut server = Server::default();
        server.add_request(request);
        server.yield_to_live_witnesses(100, live_ids);
        server.expire_requests(50);
        assert_eq!(server.find_oldest_expired().is_some(), is_expired, "{live_ids:?}");
    }
}

#[test]
fn every_duplicate_is_repaid_before_the_next_early_repeat() {
    let mut scheduler = Scheduler::new(ChaCha8Rng::seed_from_u64(1));
    (0..DUPLICATE_CHUNKS_MAX as u32 + 10).for_each(|_| scheduler.record_chunk(false));
    for (useful_count, has_budget) in [(59, false), (2, true)] {
        (0..useful_count).for_each(|_| scheduler.record_chunk(true));
        assert_eq!(scheduler.has_duplicate_budget(), has_budget);
    }
}

#[test]
fn a_request_does_not_expire_while_waits_for_a_core_explain_its_delay() {
    for (lateness_us, is_overdue) in [(0, true), (100_000, false)] {
        let mut fixture = Fixture::new(1);
        let peer = fixture.peers[0];
        (0..32).for_each(|_| fixture.links.record_timer_lateness(lateness_us, &fixture.timing));
        fixture.add_offer(peer, 1);
        assert_eq!(fixture.run_round(0), [(peer, vec![0])]);
        let now = fixture.links[peer].get_rtt_us() + 450_000;
        fixture.set_time(now);
        fixture.run_round(now);
        assert_eq!(fixture.scheduler.is_overdue(peer), is_overdue, "lateness_us is {lateness_us}");
    }
}

#[test]
fn reply_that_waited_in_a_starved_host_does_not_shorten_the_queue_at_its_peer() {
    // The reply arrives after 100 ms. The peer has sent it at once, or only then.
    for (reply_sent_at_us, expected_counts) in [(0, 100..129), (100_000, 1..9)] {
        let mut fixture = Fixture::new(1);
        let peer = fixture.peers[0];
        let receive_report = |fixture: &mut Fixture, now, sent_at_us| {
            let report = LinkReport { sent_at_us, delay_us: Some(0), push_limit: 0 };
            fixture.links.record_receive(now, peer, MIB as usize, &fixture.timing);
            fixture.links.receive_report(now, peer, &report, &fixture.timing);
        };
        receive_report(&mut fixture, 0, 0);
        fixture.links.set_starved(true);
        fixture.links.record_timer_lateness(100_000, &fixture.timing);
        fixture.add_offer(peer, 1);
        assert_eq!(fixture.run_round(0), [(peer, vec![0])]);

        receive_report(&mut fixture, 100_000, reply_sent_at_us);
        assert!(fixture.serve_request(100_000, peer, 0));
        fixture.availability.add_held(0);
        fixture.add_offer(peer, CHUNK_COUNT);
        let request_count = fixture.run_round(100_000)[0].1.len();
        assert!(expected_counts.contains(&request_count), "request_count is {request_count}");
    }
}
