//! The fault bound of catch-up: a node that has lost its choice accepts and signs no other if one honest
//! peer holds that choice from the node's start, and replies within the timeouts. Every other peer may be
//! hostile, down or wiped, and every node may have any view of the chain.

use std::cell::RefCell;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::catch_up::can_publish;
use crate::catch_up_delays::generate_reply;
use crate::harness::*;

const SUBJECT: usize = 0;
const HOLDER: usize = 1;
const CHOICE_HEIGHTS: [u64; 3] = [20, 70, 330];
const LAST_HEIGHT: u64 = 400;
const SEED_COUNT: u64 = 80;
const STEP_COUNT: usize = 25;

struct Run {
    seed: u64,
    random: ChaCha8Rng,
    network: Network,
    turn_height_count: u64,
    /// The holder has the choices only as announcements that wait for its schedule.
    is_holder_lagging: bool,
    hostile_nodes: Vec<usize>,
    /// The disk of each node before the choices.
    snapshots: Vec<Restored>,
    /// The highest schedule version and epoch so far.
    version: u64,
}

impl Run {
    fn start(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let node_count = random.random_range(3..=8);
        let mut links = vec![(SUBJECT, HOLDER)];
        for node in 2..node_count {
            let parent = random.random_range(0..node);
            let peers = (0..node).filter(|peer| *peer == parent || random.random_bool(0.5));
            links.extend(peers.map(|peer| (peer, node)));
        }
        let mut run = Self {
            seed,
            network: Network::configure(node_count, &links),
            turn_height_count: [2, 50, LAST_HEIGHT][random.random_range(0..3)],
            is_holder_lagging: random.random_bool(0.25),
            hostile_nodes: (2..node_count).filter(|_| random.random_bool(0.4)).collect(),
            snapshots: Vec::new(),
            version: 1,
            random,
        };
        for node in 0..node_count {
            let is_lagging = node == HOLDER && run.is_holder_lagging;
            run.network.hosts[node].disk.schedule =
                run.build_schedule(if is_lagging { 10 } else { LAST_HEIGHT });
            // This draw keeps the run of each seed.
            _ = run.random.random_bool(0.15);
            run.network.start_node(node);
        }
        run.network.wait_until(|network| (0..node_count).all(|node| network.is_ready(node)));
        run.snapshots = run.network.hosts.iter().map(|host| host.disk.clone()).collect();
        // No other node gets the blocks. Without the others, one page would have all choices.
        let has_history = run.random.random_bool(0.2);
        (2..node_count).for_each(|node| run.network.crash_node(node));
        for height in (1..LAST_HEIGHT).filter(|it| has_history || CHOICE_HEIGHTS.contains(it)) {
            run.network.inject_announcement(SUBJECT, HOLDER, sign_block(height));
        }
        run.lose_disk(SUBJECT);
        run.hostile_nodes.clone().into_iter().for_each(|node| run.corrupt_replies(node));
        (2..node_count).for_each(|node| run.network.start_node(node));
        run.network.hosts[HOLDER].delay_ms = 10 * run.random.random_range(1..=40);
        run.start_subject();
        run
    }

    /// Versions 0 and 1 alternate, which keeps the turns apart.
    fn build_schedule(&self, last_height: u64) -> Schedule {
        let producer = build_update(1, 1, 1, PRODUCER).turns[0].producer;
        let first_heights = (1..=last_height).step_by(self.turn_height_count as usize);
        let turns = first_heights.zip([0, 1].into_iter().cycle()).map(|(first_height, version)| {
            let last_height = last_height.min(first_height + self.turn_height_count - 1);
            VersionedTurn { first_height, last_height, producer, version }
        });
        Schedule::try_from(Vec::from_iter(turns)).unwrap()
    }

    fn corrupt_replies(&mut self, node: usize) {
        let random = RefCell::new(ChaCha8Rng::seed_from_u64(self.random.random()));
        self.network.hosts[node].reply_filter = Some(match self.random.random() {
            true => Box::new(|reply| *reply = SyncReply::build_empty()),
            false => Box::new(move |reply| *reply = generate_reply(&mut random.borrow_mut())),
        });
    }

    /// Crashes `node`, and gives it a new disk, a backup or a snapshot, with any part of the schedule.
    fn lose_disk(&mut self, node: usize) {
        match self.random.random_range(0..3) {
            0 => self.network.wipe_node(node),
            1 => self.network.restore_node(node, self.snapshots[node].clone()),
            _ => {
                self.network.crash_node(node);
                self.network.hosts[node].disk = self.snapshots[node].clone();
            }
        }
        let last_height = [0, 10, 60, LAST_HEIGHT][self.random.random_range(0..4)];
        self.network.hosts[node].disk.schedule = self.build_schedule(last_height);
    }

    /// The holder connects last, and its first reply arrives within 1 s of the start.
    fn start_subject(&mut self) {
        self.network.start_node(SUBJECT);
        self.network.disconnect_nodes(SUBJECT, HOLDER);
        let delay_ms = self.random.random_range(0..=150);
        self.advance_time(delay_ms);
        self.network.connect_nodes(SUBJECT, HOLDER);
    }

    fn update_chain(&mut self, node: usize, update: &ChainView) {
        // A view of an earlier epoch, or a finality above the schedule, is refused.
        _ = self.network.call_store(node, |store, now| store.update_chain(now, update));
    }

    fn change_view(&mut self, node: usize) {
        let epoch = self.network.get_store(node).get_chain_view().epoch;
        let turns = self.build_schedule(LAST_HEIGHT).get_turns().to_vec();
        let whole_view = ChainView { epoch, turns, ..ChainView::default() };
        let first_height = self.random.random_range(1..LAST_HEIGHT);
        self.version += 1;
        let update = match self.random.random_range(0..6) {
            // Other changes could make it discard a choice that is not on its disk.
            _ if node == HOLDER && self.is_holder_lagging => whole_view,
            0 => whole_view,
            1 => ChainView::from_finality(epoch, first_height),
            2 => ChainView { epoch: self.version, ..whole_view },
            kind => {
                let signer = if kind == 3 { OTHER_PRODUCER } else { PRODUCER };
                let update = build_update(self.version, first_height / 2, LAST_HEIGHT, signer);
                ChainView::from_schedule(epoch, &update)
            }
        };
        self.update_chain(node, &update);
    }

    fn run_step(&mut self) {
        let node = self.random.random_range(0..self.network.hosts.len());
        let is_running = self.network.hosts[node].store.is_some();
        match self.random.random_range(0..8) {
            0 => {
                match self.random.random() {
                    true => self.lose_disk(SUBJECT),
                    false => self.network.crash_node(SUBJECT),
                }
                self.start_subject();
            }
            _ if !is_running => self.network.start_node(node),
            1 if node > HOLDER => self.lose_disk(node),
            2 if node > HOLDER => self.network.hosts[node].is_paused ^= true,
            3 => self
                .network
                .add_header(SUBJECT, &sign_block(self.random.random_range(1..LAST_HEIGHT))),
            4 | 5 => self.change_view(SUBJECT),
            _ => self.change_view(node),
        }
        if self.random.random_bool(0.15) {
            // The producer sends it, over any connection.
            let height = CHOICE_HEIGHTS[self.random.random_range(0..CHOICE_HEIGHTS.len())];
            self.network.inject_announcement(HOLDER, SUBJECT, sign_conflict(height));
        }
        let duration_ms = [0, 50, 1500][self.random.random_range(0..3)];
        let duration_ms = self.random.random_range(0..=duration_ms);
        self.advance_time(duration_ms);
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..=duration_ms / 10 {
            for block in CHOICE_HEIGHTS.map(|height| BlockId { height, block_hash: Hash([1; 32]) })
            {
                let (store, context) = (self.network.get_store(SUBJECT), (self.seed, block.height));
                let root = store.get_accepted(block).map(|it| it.get_commitment().witness_root);
                assert_ne!(root, Some(Hash([3; 32])), "a second witness is accepted: {context:?}");
                let target = store.check_publish(block).ok().filter(|it| it.existing.is_none());
                let may_sign = target.is_some_and(|it| it.producer == self.get_producer());
                assert!(!may_sign, "a second witness can be signed: {context:?}");
            }
            self.network.advance_time(10);
        }
    }

    fn get_producer(&self) -> PublicKey {
        self.snapshots[SUBJECT].schedule.get_turns()[0].producer
    }

    /// Starts every node and gives it one view. The subject must then know its choices, and sign new blocks.
    fn assert_recovery(&mut self) {
        let view =
            ChainView::from_schedule(self.version + 1, &build_update(1, 1, LAST_HEIGHT, PRODUCER));
        for node in 0..self.network.hosts.len() {
            self.network.hosts[node].is_paused = false;
            if self.network.hosts[node].store.is_none() {
                self.network.start_node(node);
            }
            self.update_chain(node, &view);
        }
        for _ in 0..60 {
            self.advance_time(500);
            let store = self.network.get_store(SUBJECT);
            let is_known = |height| {
                store.has_signature(&CommitmentKey {
                    height,
                    block_hash: Hash([1; 32]),
                    producer: self.get_producer(),
                })
            };
            if CHOICE_HEIGHTS.into_iter().all(is_known)
                && self.network.is_ready(SUBJECT)
                && can_publish(&self.network, SUBJECT, LAST_HEIGHT)
            {
                return;
            }
        }
        panic!("the subject has not recovered: seed is {}", self.seed);
    }
}

#[test]
fn one_timely_holder_prevents_a_second_witness_under_random_faults() {
    for seed in 0..SEED_COUNT {
        let mut run = Run::start(seed);
        (0..STEP_COUNT).for_each(|_| run.run_step());
        run.assert_recovery();
    }
}
