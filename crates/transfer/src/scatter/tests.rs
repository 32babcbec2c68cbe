//! One origin among peers that pass each chunk to all others within a fixed time.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotmap::SlotMap;
use witness_commitment::CommitmentId;
use witness_link::LinkPolicy;
use witness_primitives::{MILLISECOND_US, SECOND_US, get_visit_count};
use witness_wire::{ChunkSummary, LinkReport, Progress};

use super::recipients::MASS_FAILURE_COUNT;
use super::*;

const CHUNK_COUNT: u32 = 640;
const ROUND_US: u64 = 2 * MILLISECOND_US;
const SPREAD_US: u64 = 30 * MILLISECOND_US;

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Honest,
    /// An honest peer whose chunks wait this many microseconds in the origin's host.
    Delayed(u64),
    /// Forwards only the chunks that it was sent before `Origin::paused_at`.
    Paused,
    /// Acknowledges its own chunks, and forwards none from this index on.
    DroppingFrom(u32),
    /// Claims every chunk, and forwards none.
    Lying,
    /// Claims each chunk once it could have spread, and forwards none.
    Colluding,
    /// Sends `Withdraw`, and then nothing.
    Withdrawing,
}

struct Origin {
    now: Timestamp,
    keys: SlotMap<PeerKey, Behavior>,
    links: Links,
    timing: Timing,
    history: RecipientHistory,
    availability: Availability,
    queue: SendQueue,
    scatter: Scatter,
    /// The time, recipient and index of each chunk that was sent.
    sends: Vec<(Timestamp, PeerKey, u32)>,
    dial_count: usize,
    paused_at: Timestamp,
    /// No later witness and no request needs the uplink, and the scatter has not finished.
    is_uplink_idle: bool,
    /// The visits of peers in all calls of `select_chunk`, and in all rounds.
    visit_counts: [u64; 2],
}

impl Origin {
    fn new(peer_count: usize) -> Self {
        let mut origin = Self {
            now: 0,
            keys: SlotMap::with_key(),
            links: Links::new(),
            timing: Timing::new(1500 * MILLISECOND_US, 1000),
            history: RecipientHistory::new(ChaCha8Rng::seed_from_u64(1)),
            availability: Availability::new(CHUNK_COUNT, 0..CHUNK_COUNT),
            queue: SendQueue::default(),
            scatter: Scatter::new(0, CHUNK_COUNT, false),
            sends: Vec::new(),
            dial_count: 0,
            paused_at: 0,
            is_uplink_idle: false,
            visit_counts: [0; 2],
        };
        origin.add_peers(peer_count, LinkPolicy::default());
        origin.start_witness();
        origin
    }

    fn add_peers(&mut self, peer_count: usize, policy: LinkPolicy) {
        for _ in 0..peer_count {
            let (peer, mut identity) = (self.keys.insert(Behavior::Honest), [0; 32]);
            identity[..8].copy_from_slice(&self.keys.len().to_be_bytes());
            self.links.add_link(self.now, peer, PublicKey(identity));
            self.links[peer].set_policy(LinkPolicy { is_scatter_target: true, ..policy });
            self.receive_report(peer);
        }
    }

    fn receive_report(&mut self, peer: PeerKey) {
        let sent_at_us = self.now as u32 + 1000;
        let report = LinkReport { sent_at_us, delay_us: Some(3000), push_limit: 100_000 };
        self.links.receive_report(self.now, peer, &report, &self.timing);
    }

    fn start_witness(&mut self) {
        self.now += 2 * SECOND_US;
        Vec::from_iter(self.keys.keys()).into_iter().for_each(|peer| self.receive_report(peer));
        self.availability = Availability::new(CHUNK_COUNT, 0..CHUNK_COUNT);
        (self.queue, self.sends) = Default::default();
        self.scatter = Scatter::new(self.now, CHUNK_COUNT, false);
        (0..CHUNK_COUNT).for_each(|index| self.scatter.add_chunk(self.now, index));
        self.run_round();
    }

    fn list_recipients(&self) -> BTreeSet<PeerKey> {
        self.scatter.recipients.list_members().map(|(peer, _)| peer).collect()
    }

    fn list_spread_chunks(&self) -> BTreeSet<u32> {
        let has_spread = |&&(sent_at, peer, index): &&(Timestamp, PeerKey, u32)| {
            let is_forwarded = match self.keys[peer] {
                Behavior::Honest => true,
                Behavior::DroppingFrom(first_index) => index < first_index,
                Behavior::Delayed(delay_us) => sent_at + delay_us + SPREAD_US <= self.now,
                Behavior::Paused => sent_at + SPREAD_US <= self.paused_at,
                Behavior::Lying | Behavior::Colluding | Behavior::Withdrawing => false,
            };
            is_forwarded && sent_at + SPREAD_US <= self.now
        };
        self.sends.iter().filter(has_spread).map(|(.., index)| *index).collect()
    }

    fn receive_offers(&mut self) {
        let spread_indexes = self.list_spread_chunks();
        for peer in self.list_recipients() {
            let delay_us = if let Behavior::Delayed(it) = self.keys[peer] { it } else { 0 };
            let own = self.sends.iter().filter(|it| it.1 == peer && it.0 + delay_us <= self.now);
            let own = own.map(|it| it.2);
            let chunks = match self.keys[peer] {
                Behavior::Paused => continue,
                Behavior::Withdrawing => {
                    self.availability.remove_peer(peer);
                    self.scatter.record_withdrawal(peer);
                    continue;
                }
                Behavior::Lying => ChunkSummary::build_full(CHUNK_COUNT),
                Behavior::Colluding => {
                    let due = self.sends.iter().filter(|it| it.0 + SPREAD_US <= self.now);
                    ChunkSet::from_iter(own.chain(due.map(|it| it.2))).summarize()
                }
                _ => ChunkSet::from_iter(own.chain(spread_indexes.iter().copied())).summarize(),
            };
            self.receive_report(peer);
            let (link, id) = (LinkReport::default(), CommitmentId { height: 1, digest: [0; 24] });
            let progress = Progress { link, id, chunks, is_origin: false };
            self.availability.add_offers(peer, &progress, self.now, self.now);
            let exchange = self.availability.find_exchange(peer).unwrap();
            self.scatter.record_offers(self.now, peer, exchange, &self.links[peer]);
        }
    }

    /// Does what the transfer and the uplink do in one round, at about 1 Gbit/s.
    fn run_round(&mut self) {
        let previous_peers = self.list_recipients();
        let Self { now, availability, queue, links, timing, history, scatter, .. } = self;
        let start_count = get_visit_count();
        let changes = scatter.start_round(
            *now,
            &ScatterContext { availability, queue, links, timing },
            history,
        );
        self.visit_counts[1] += get_visit_count() - start_count;
        self.dial_count += usize::from(changes.needs_connections);
        for peer in previous_peers.into_iter().chain(changes.added_peers) {
            availability.add_peer(peer);
            availability.set_muted(peer, !scatter.has_recipient(peer));
        }
        for position in 0..4 {
            let (context, start_count) =
                (ScatterContext { availability, queue, links, timing }, get_visit_count());
            let selected =
                scatter.select_chunk(*now, &context, history, self.is_uplink_idle, |_| Some(()));
            // The first call of a round builds the heap.
            self.visit_counts[usize::from(position == 0)] += get_visit_count() - start_count;
            if let Some((peer, index, ..)) = selected {
                queue.assign_chunk(peer, index);
                self.sends.push((*now, peer, index));
            }
        }
    }

    fn pause_peers(&mut self) {
        self.paused_at = self.now;
        self.keys.values_mut().for_each(|it| *it = Behavior::Paused);
    }

    fn finish_witness(&mut self) -> u64 {
        self.run_witness(self.timing.deadline_us)
    }

    /// Returns the ms until every chunk has spread, or `timeout_us` has passed. A dial request connects honest peers.
    fn run_witness(&mut self, timeout_us: u64) -> u64 {
        let started_at = self.now;
        while self.list_spread_chunks().len() < CHUNK_COUNT as usize
            && self.now < started_at + timeout_us
        {
            self.now += ROUND_US;
            if self.now.is_multiple_of(10 * ROUND_US) {
                self.receive_offers();
            }
            let dial_count = self.dial_count;
            self.run_round();
            let Self { availability, queue, links, timing, .. } = &*self;
            let context = ScatterContext { availability, queue, links, timing };
            self.is_uplink_idle &= !self.scatter.is_finished(self.now, &context);
            if self.dial_count > dial_count {
                self.now += ROUND_US;
                self.add_peers(
                    RECIPIENT_COUNT_MAX,
                    LinkPolicy { is_extra_target: true, ..LinkPolicy::default() },
                );
                self.now += ROUND_US;
            }
        }
        (self.now - started_at) / MILLISECOND_US
    }
}

#[test]
fn work_of_a_scatter_does_not_grow_with_the_connection_count() {
    let [few, many] = [RECIPIENT_COUNT_MAX, 10_000].map(|peer_count| {
        let mut origin = Origin::new(peer_count);
        origin.visit_counts = [0; 2];
        assert!(origin.finish_witness() < 400);
        assert_eq!((origin.sends.len(), origin.dial_count), (CHUNK_COUNT as usize, 0));
        assert_eq!(origin.list_recipients().len(), RECIPIENT_COUNT_MAX);
        origin.visit_counts
    });
    assert!(many[1] <= few[1], "{many:?} visits against {few:?}");
    assert!(many[0] < 8 * u64::from(CHUNK_COUNT), "{} visits for the chunks", many[0]);
}

#[test]
fn recipients_are_drawn_anew_and_exclude_peers_that_dialed() {
    let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
    let (sample, first) = (BTreeSet::from_iter(origin.keys.keys()), origin.list_recipients());
    origin.add_peers(200, LinkPolicy { is_unsolicited: true, ..LinkPolicy::default() });
    origin.start_witness();
    let second = origin.list_recipients();
    assert!(second.is_subset(&sample));
    assert!((12..36).contains(&first.intersection(&second).count()));
}

#[test]
fn standby_peers_replace_recipients_that_fail() {
    for behavior in [Behavior::Paused, Behavior::DroppingFrom(0), Behavior::Lying] {
        let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
        let failed = BTreeSet::from_iter(origin.list_recipients().into_iter().take(10));
        failed.iter().for_each(|peer| origin.keys[*peer] = behavior);
        assert!(origin.finish_witness() < 500);
        let recipients = origin.list_recipients();
        assert_eq!((recipients.len(), origin.dial_count), (RECIPIENT_COUNT_MAX, 0));
        assert!(recipients.is_disjoint(&failed));
        origin.start_witness();
        assert!(origin.list_recipients().is_disjoint(&failed));
    }
}

#[test]
fn new_connections_take_over_if_every_connected_peer_fails() {
    for behavior in [Behavior::Paused, Behavior::DroppingFrom(0), Behavior::Lying] {
        let mut origin = Origin::new(3 * RECIPIENT_COUNT_MAX);
        origin.keys.values_mut().for_each(|it| *it = behavior);
        let duration_ms = origin.finish_witness();
        assert!(duration_ms < 750, "the witness took {duration_ms} ms");
        assert_eq!(origin.dial_count, 1);
    }
}

/// An expected failure: the origin hears only its recipients, whose offers equal those of honest ones.
#[test]
#[should_panic(expected = "the origin dials no further node")]
fn new_connections_take_over_if_every_recipient_reports_a_false_spread() {
    let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
    origin.keys.values_mut().for_each(|it| *it = Behavior::Colluding);
    let duration_ms = origin.finish_witness();
    assert!(origin.dial_count > 0, "the origin dials no further node");
    assert!(duration_ms < 750, "the witness took {duration_ms} ms");
}

#[test]
fn chunks_that_a_quorum_lacks_are_repeated_whatever_the_other_recipients_claim() {
    for liar_count in [24, 33, 42] {
        let mut origin = Origin::new(RECIPIENT_COUNT_MAX);
        origin.keys.values_mut().take(liar_count).for_each(|it| *it = Behavior::Colluding);
        origin.is_uplink_idle = true;
        let duration_ms = origin.finish_witness();
        assert!(duration_ms < 750, "{liar_count} liars: the witness took {duration_ms} ms");
    }
}

#[test]
fn recipients_that_withdraw_are_replaced_and_count_toward_a_dial() {
    let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
    let failed = BTreeSet::from_iter(origin.list_recipients().into_iter().take(20));
    failed.iter().for_each(|peer| origin.keys[*peer] = Behavior::Withdrawing);
    origin.receive_offers();
    origin.run_round();
    assert!(origin.list_recipients().is_disjoint(&failed));
    assert_eq!((origin.list_recipients().len(), origin.dial_count), (RECIPIENT_COUNT_MAX, 1));
}

/// The few lost chunks are repeated so often that many recipients acknowledge each.
#[test]
fn acknowledged_repeats_do_not_hide_recipients_that_drop_the_last_chunks() {
    let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
    origin.keys.values_mut().for_each(|it| *it = Behavior::DroppingFrom(CHUNK_COUNT - 60));
    let duration_ms = origin.finish_witness();
    assert!(duration_ms < 750, "the witness took {duration_ms} ms");
}

#[test]
fn false_claims_without_a_replacement_do_not_count_as_a_majority() {
    let mut origin = Origin::new(RECIPIENT_COUNT_MAX);
    origin.keys.values_mut().take(30).for_each(|it| *it = Behavior::Lying);
    for _ in 0..20 {
        origin.now += ROUND_US;
        origin.receive_offers();
        origin.run_round();
    }
    assert_eq!(origin.availability.get_majority_completion(), None);
}

#[test]
fn new_connections_take_over_soon_after_a_pause_in_mid_block() {
    for pause_ms in [100, 200, 300] {
        let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
        origin.run_witness(pause_ms * MILLISECOND_US);
        origin.pause_peers();
        origin.run_witness(100 * MILLISECOND_US);
        assert_eq!(origin.dial_count, 1, "pause_ms is {pause_ms}");
        let (_, peer, _) = origin.sends.last().unwrap();
        assert!(origin.keys[*peer] == Behavior::Honest, "pause_ms is {pause_ms}");
    }
}

#[test]
fn recipients_that_resume_after_a_short_pause_get_chunks_again() {
    let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
    let recipients = origin.list_recipients();
    let peer = *recipients.first().unwrap();
    origin.run_witness(100 * MILLISECOND_US);
    (origin.keys[peer], origin.paused_at) = (Behavior::Paused, origin.now);
    origin.run_witness(90 * MILLISECOND_US);
    assert!(origin.scatter.recipients.list_members().any(|(_, it)| it.is_suspended));
    origin.keys[peer] = Behavior::Honest;
    let resumed_at = origin.now;
    origin.finish_witness();
    assert_eq!((origin.list_recipients(), origin.dial_count), (recipients, 0));
    assert!(origin.sends.iter().any(|it| it.0 > resumed_at && it.1 == peer));
}

#[test]
fn backlog_of_the_origin_fails_no_recipient() {
    let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
    let recipients = origin.list_recipients();
    for (position, peer) in recipients.iter().enumerate() {
        let delay_ms = if position < MASS_FAILURE_COUNT { 400 } else { 100 };
        origin.keys[*peer] = Behavior::Delayed(delay_ms * MILLISECOND_US);
    }
    origin.finish_witness();
    assert_eq!((origin.list_recipients(), origin.dial_count), (recipients, 0));
}

#[test]
fn replacement_gets_no_chunk_until_it_answers() {
    let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
    let recipients = origin.list_recipients();
    let working = BTreeSet::from_iter(recipients.iter().copied().skip(10));
    for (_, behavior) in origin.keys.iter_mut().filter(|(peer, _)| !working.contains(peer)) {
        *behavior = Behavior::Paused;
    }
    assert!(origin.finish_witness() < 500);
    assert!(origin.list_recipients() != recipients);
    assert!(origin.sends.iter().all(|(_, peer, _)| recipients.contains(peer) || origin.keys[*peer] == Behavior::Honest));
}

#[test]
fn pause_of_the_origin_fails_no_recipient() {
    let mut origin = Origin::new(2 * RECIPIENT_COUNT_MAX);
    let recipients = origin.list_recipients();
    origin.now += 400 * MILLISECOND_US;
    origin.run_round();
    origin.finish_witness();
    assert_eq!((origin.list_recipients(), origin.dial_count), (recipients, 0));
}

#[test]
fn round_examines_the_offers_to_a_peer_only_when_one_can_be_due() {
    let Origin { mut now, keys, links, timing, .. } = Origin::new(1000);
    let mut availability = Availability::new(CHUNK_COUNT, std::iter::empty());
    assert!(keys.keys().all(|peer| availability.add_peer(peer)));
    let (start_count, mut offer_count) = (get_visit_count(), 0);
    // New chunks arrive in the first 90 of 300 rounds.
    for index in 0..300 {
        now += ROUND_US;
        if index < 90 {
            availability.add_held(index);
        }
        let peers = availability.take_offer_candidates(now).into_iter().map(|peer| (peer, false));
        for peer in availability.list_offers_due(now, &links, &timing, peers.collect()) {
            availability.take_offer(now, peer, true, false);
            offer_count += 1;
        }
    }
    assert!((4000..=6000).contains(&offer_count), "offer_count is {offer_count}");
    assert!(get_visit_count() - start_count <= 3 * offer_count);
}
