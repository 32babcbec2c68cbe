//! One node whose output is checked, and whose disk I/O completes in `complete_disk_io`.

use std::collections::BTreeMap;

use witness_commitment::{CommitmentId, RawChunk};
use witness_protocol::wire::{
    Extensions, FRAME_LEN_MAX, FRAME_PREFIX_LEN, Hello, SyncReply, get_frame_len,
};
use witness_protocol::*;

use crate::{FIXTURE, build_identity};

const MEMORY_CACHE_BYTES: u64 = 6 << 20;
const ACTIONS_PER_EVENT_MAX: usize = 100_000;

pub struct NodeDriver {
    pub node: Node<Blake3Chunks>,
    pub now: Timestamp,
    pub stored: StoredState,
    /// The completions that `complete_disk_io` delivers.
    disk_events: Vec<Event<Blake3Chunks>>,
    /// What the node has accepted for each key since it started.
    accepted: BTreeMap<CommitmentKey, CommitmentId>,
}

fn find_chunk(id: CommitmentId, index: u32) -> Option<RawChunk> {
    let witness = FIXTURE.witnesses.iter().find(|witness| witness.id == id)?;
    Some(witness.chunks.get(index as usize)?.to_raw())
}

impl NodeDriver {
    /// The node has identity 0. Identity 16 is a configured peer; 3, 4 and 17 are private ones, and 3 and 4 are trusted.
    /// 18 is an observer.
    pub fn start(now: Timestamp, stored: StoredState, has_roster: bool) -> Self {
        let config = NodeConfig {
            chain_id: FIXTURE.chain_id.clone(),
            identity: build_identity(0),
            producers: vec![FIXTURE.producers[1]],
            roster: has_roster.then(|| FIXTURE.roster.clone()),
            peers: vec![PeerAddress { identity: build_identity(16), address: "peer:1".into() }],
            trusted_peers: [3, 4].map(build_identity).to_vec(),
            private_peers: [3, 4, 17].map(build_identity).to_vec(),
            uplink_mbit: None,
            memory_cache_bytes: MEMORY_CACHE_BYTES,
            max_witness_bytes: limits::DEFAULT_MAX_WITNESS_BYTES,
            deadline_ms: limits::DEFAULT_DEADLINE_MS,
            observer_slot_count: 1,
            reserved_observers: Vec::new(),
            upstream_peers: Vec::new(),
            is_standalone: true,
            extensions: Extensions::SUPPORTED,
            release: String::new(),
            roster_exchange: ExchangeConfig {
                authorities: Authorities::new(&FIXTURE.producers[..1], None).unwrap(),
                ..ExchangeConfig::default()
            },
            seed: [0; 32],
        };
        let node = Node::new(now, config, stored.clone());
        Self { node, now, stored, disk_events: Vec::new(), accepted: BTreeMap::new() }
    }

    /// Supplies a schedule if it has none, and connects every peer under its own number.
    pub fn make_ready(&mut self) {
        let turn = Turn { first_height: 0, last_height: u64::MAX, producer: FIXTURE.producers[0] };
        // A stored schedule may conflict with this one.
        let _ = self.update_schedule(self.now, &ScheduleUpdate { version: 1, turns: vec![turn] });
        for peer in [1, 2, 3, 4, 16, 17] {
            let (connection, identity) = (ConnectionId(peer.into()), build_identity(peer));
            self.handle_event(Event::Connected {
                connection,
                identity,
                is_outbound: false,
                source: None,
            });
            let hello = Hello { extensions: Extensions::SUPPORTED, release: String::new() };
            let reply = SyncReply::build_empty();
            let messages = [
                Message::Hello(Box::new(hello)),
                Message::Heartbeat(Default::default()),
                Message::SyncReply(Box::new(reply)),
            ];
            for message in messages {
                self.handle_event(Event::Message { connection, message });
            }
        }
    }

    /// Sends the turns of `update` in the current epoch.
    pub fn update_schedule(
        &mut self,
        now: Timestamp,
        update: &ScheduleUpdate,
    ) -> Result<Vec<VersionedTurn>, ChainError> {
        let epoch = self.node.get_chain_view().epoch;
        self.node.update_chain(now, &ChainView::from_schedule(epoch, update))
    }

    pub fn handle_event(&mut self, event: Event<Blake3Chunks>) {
        self.node.handle_event(self.now, event);
        self.check_actions();
    }

    pub fn advance_time(&mut self, duration_us: u64) {
        self.now += duration_us;
        // One timeout can start work that is due at once, such as a download.
        let is_idle = (0..3).any(|_| {
            self.handle_event(Event::Timeout);
            self.node.poll_timeout() > self.now
        });
        assert!(is_idle, "the timer spins");
    }

    pub fn complete_disk_io(&mut self) {
        std::mem::take(&mut self.disk_events)
            .into_iter()
            .for_each(|event| self.handle_event(event));
    }

    pub fn check_actions(&mut self) {
        for _ in 0..ACTIONS_PER_EVENT_MAX {
            match self.node.poll_action(self.now) {
                Some(action) => self.check_action(action),
                None => return,
            }
        }
        panic!("poll_action returned {ACTIONS_PER_EVENT_MAX} actions for one event");
    }

    /// Calls every query. A readable chunk must be one of the accepted commitment.
    pub fn check_queries(&self) {
        self.node.list_peers();
        self.node.list_evidence(0, 100);
        self.node.get_status();
        for witness in &FIXTURE.witnesses {
            let block = CommitmentKey::from(&witness.announcement.commitment).get_block();
            self.node.get_state(block);
            self.node.list_timelines(block.height);
            if let ReadResult::Chunks(chunks) = self.node.read_chunks(block, 0, usize::MAX) {
                let accepted =
                    self.node.get_commitment(block).expect("nothing is accepted").commitment;
                assert_eq!(
                    self.node.get_schedule().get_producer(block.height),
                    Some(accepted.producer)
                );
                for (index, chunk) in (0..).zip(chunks) {
                    assert_eq!(
                        (chunk.get_index(), chunk.get_witness_root()),
                        (index, accepted.witness_root)
                    );
                }
            }
        }
    }

    fn check_action(&mut self, action: Action<Blake3Chunks>) {
        match action {
            Action::Send { message, .. } => {
                assert!(
                    get_frame_len::<Blake3Chunks>(&message) <= FRAME_PREFIX_LEN + FRAME_LEN_MAX
                );
                if let Message::Chunk { progress, chunk, .. } = message {
                    assert_eq!(
                        find_chunk(progress.id, chunk.index),
                        Some(chunk),
                        "served a wrong chunk"
                    );
                }
            }
            Action::Persist(record) => {
                if let Record::Store(StoreRecord::Commitment(announcement)) = &record {
                    self.disk_events
                        .push(Event::CommitmentPersisted(announcement.commitment.compute_id()));
                } else if let Record::Store(StoreRecord::Prune(key)) = &record {
                    self.accepted.remove(key);
                }
                self.stored.apply_record(record);
            }
            Action::CommitmentAccepted(announcement) => {
                let id = announcement.commitment.compute_id();
                let first_id = self.accepted.entry((&announcement.commitment).into()).or_insert(id);
                assert_eq!(*first_id, id, "accepted both sides of a conflict");
            }
            Action::StoreBody { commitment, .. } => {
                self.stored.bodies.insert(commitment.compute_id());
                self.disk_events.push(Event::BodyStored(commitment.compute_id()));
            }
            Action::LoadChunk { id, index } => {
                self.disk_events.push(Event::ChunkLoaded {
                    id,
                    index,
                    chunk: find_chunk(id, index),
                });
            }
            _ => {}
        }
    }
}
