//! Any sequence of peer messages, connection events, validator calls and restarts into one node.
//! `NodeDriver` checks what the node sends, accepts and delivers.
#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use witness_commitment::{PublicKey, RawChunk};
use witness_fuzz::{FIXTURE, NodeDriver};
use witness_protocol::*;

/// Fields of type `u8` select a witness of the fixture, a chunk, a peer or a connection.
#[derive(Arbitrary, Debug)]
enum Step {
    Receive(u8, PeerMessage),
    ReceiveFrame(u8, Vec<u8>),
    ReceiveBody { connection: u8, witness: u8 },
    Connect { peer: u8, is_outbound: bool },
    Disconnect(u8),
    FailDial(u8),
    SetBlocked(u8, bool),
    Wait { duration: u8, shift: u8 },
    CompleteDiskIo,
    LoseBody(u8),
    Publish(u8),
    AddHeader(u8),
    Demand(u8),
    Pin(u8),
    SubmitVerdict(u8, bool),
    Finalize(Height),
    Schedule { version: u8, first: Height, last: Height, is_second_producer: bool },
    UpdateRoster { version: u8, node_count: u8, effective: Height },
    Restart { has_roster: bool },
}

/// The tree, `delegation_count` and `is_exported`.
type DutyFields = (Option<(u8, u8)>, u8, bool);

#[derive(Arbitrary, Debug)]
enum PeerMessage {
    Subscribe,
    Unsubscribe,
    UnsubscribeAck,
    Announce(u8, bool),
    Equivocation(u8, u8),
    SyncRequest(Height, Height),
    SyncReply(Vec<(u8, bool)>, Option<Height>, bool),
    Status(u64, Option<i64>, [u32; 5]),
    Have {
        witness: u8,
        full_word_count: u8,
        words: Vec<u64>,
        tree: Option<(u8, u8)>,
        is_stalled: bool,
        inactive_members: u64,
    },
    Request(u8, Vec<u8>, Option<u32>),
    Chunk {
        witness: u8,
        chunk: u8,
        index: Option<u32>,
        duty: Option<DutyFields>,
    },
    Decline(u8),
    PaddingRequest(u32),
    Padding(u16),
    /// Each change is a stripe, a duration, and the path of an offer or `None` for a subscription.
    Routes {
        is_second_producer: bool,
        loads: [u16; 2],
        changes: Vec<(u8, u16, Option<RoutePath>)>,
    },
    CloseRoutes {
        is_second_producer: bool,
    },
}

/// Small values and those near `u64::MAX`.
#[derive(Arbitrary, Clone, Copy, Debug)]
struct Height(i8);

impl Height {
    fn get_value(self) -> u64 {
        self.0 as u64
    }
}

fn build_message(message: PeerMessage, now: Timestamp) -> Option<Message<RawChunk>> {
    let get_id = |witness| FIXTURE.get_witness(witness).id;
    let get_announcement = |witness| *FIXTURE.get_witness(witness).announcement;
    Some(match message {
        PeerMessage::Subscribe => Message::Subscribe,
        PeerMessage::Unsubscribe => Message::Unsubscribe,
        PeerMessage::UnsubscribeAck => Message::UnsubscribeAck,
        PeerMessage::Announce(witness, is_live) => {
            Message::Announce { announcement: Box::new(get_announcement(witness)), is_live }
        }
        PeerMessage::Equivocation(first, second) => Message::Equivocation(Box::new(Equivocation {
            first: get_announcement(first),
            second: get_announcement(second),
        })),
        PeerMessage::SyncRequest(first, last) => {
            Message::SyncRequest { first_height: first.get_value(), last_height: last.get_value() }
        }
        PeerMessage::SyncReply(items, next, is_catching_up) => {
            Message::SyncReply(Box::new(SyncReply {
                is_catching_up,
                equivocations: Vec::new(),
                announcements: items
                    .into_iter()
                    .map(|(item, is_live)| (get_announcement(item), is_live))
                    .collect(),
                next_last_height: next.map(Height::get_value),
            }))
        }
        PeerMessage::Status(
            sent_at,
            min_delay_us,
            [interval_us, queue_delay_us, queue_age_us, backlog_us, duty_cost_us],
        ) => Message::Status(Status {
            sent_at,
            interval_us,
            min_delay_us,
            queue_delay_us,
            queue_age_us,
            backlog_us,
            duty_cost_us,
            is_sentry: backlog_us % 2 == 1,
            private_percent: (duty_cost_us >> 8) as u16,
            bypass: [Bypass::None, Bypass::EvenWords, Bypass::OddWords][queue_age_us as usize % 3],
            have: None,
        }),
        PeerMessage::Have {
            witness,
            full_word_count,
            words,
            tree,
            is_stalled,
            inactive_members,
        } => {
            let full_word_count = full_word_count as i8 as u32;
            let chunks = Arc::new(ChunkSummary { full_word_count, words: words.into() });
            let have = Have {
                id: get_id(witness),
                chunks,
                tree: tree.map(build_tree),
                is_stalled,
                inactive_members,
            };
            Message::Status(Status {
                sent_at: now,
                min_delay_us: Some(0),
                interval_us: 400_000,
                have: Some(have),
                ..Status::default()
            })
        }
        PeerMessage::Request(witness, indexes, extra_index) => Message::Request {
            id: get_id(witness),
            indexes: indexes.into_iter().map(u32::from).chain(extra_index).collect(),
        },
        PeerMessage::Chunk { witness, chunk, index, duty } => {
            let chunks = &FIXTURE.get_witness(witness).chunks;
            let chunk = chunks[usize::from(chunk).checked_rem(chunks.len())?].to_raw();
            let duty = duty.map(|(tree, delegation_count, is_exported)| Duty {
                is_exported,
                is_handover: delegation_count % 3 == 1,
                tree: tree.map(build_tree),
                delegation_count,
            });
            let chunk = RawChunk { index: index.unwrap_or(chunk.index), ..chunk };
            Message::Chunk { id: get_id(witness), duty, chunk }
        }
        PeerMessage::Routes { is_second_producer, loads: [stripe_ms, other_count], changes } => {
            let build_route = |duration_ms, path| match path {
                Some(path) => Route::Offered { delay_ms: duration_ms, path },
                None if duration_ms == 0 => Route::Absent,
                None => Route::Subscribed { height_ms: duration_ms },
            };
            let changes = changes
                .into_iter()
                .map(|(stripe, ms, path)| (stripe / 7, build_route(ms, path)))
                .collect();
            let producer = FIXTURE.producers[usize::from(is_second_producer)];
            Message::Routes(Box::new(Routes { producer, stripe_ms, other_count, changes }))
        }
        PeerMessage::CloseRoutes { is_second_producer } => {
            Message::CloseRoutes { producer: FIXTURE.producers[usize::from(is_second_producer)] }
        }
        PeerMessage::Decline(witness) => Message::Decline { id: get_id(witness) },
        PeerMessage::PaddingRequest(len) => Message::PaddingRequest { len },
        PeerMessage::Padding(len) => Message::Padding { len: len.into() },
    })
}

/// `connections` has every ID that was used, so some are closed or never existed.
fn apply_step(driver: &mut NodeDriver, connections: &mut Vec<ConnectionId>, step: Step) {
    let select = |selector: u8| connections[usize::from(selector) % connections.len()];
    let get_identity = |peer: u8| PublicKey([peer % 19; 32]);
    let get_commitment = |witness| FIXTURE.get_witness(witness).announcement.commitment;
    let get_block = |witness| CommitmentKey::from(&get_commitment(witness)).get_block();
    let now = driver.now;
    match step {
        Step::Receive(connection, message) => {
            if let Some(message) = build_message(message, now) {
                driver.handle_event(Event::Message { connection: select(connection), message });
            }
        }
        Step::ReceiveFrame(connection, body) => {
            let (connection, len) = (select(connection), body.len());
            driver.handle_event(match wire::decode_message(body.into()) {
                Ok(message) => Event::Message { connection, message },
                Err(error) => Event::MalformedFrame { connection, len, reason: error.to_string() },
            });
        }
        Step::ReceiveBody { connection, witness } => {
            let witness = FIXTURE.get_witness(witness);
            for chunk in &witness.chunks {
                let message = Message::Chunk { id: witness.id, duty: None, chunk: chunk.to_raw() };
                driver.handle_event(Event::Message { connection: select(connection), message });
            }
        }
        Step::Connect { peer, is_outbound } => {
            let connection = ConnectionId(100 + connections.len() as u64);
            connections.push(connection);
            driver.handle_event(Event::Connected {
                connection,
                identity: get_identity(peer),
                is_outbound,
            });
        }
        Step::Disconnect(connection) => {
            driver.handle_event(Event::Disconnected { connection: select(connection) })
        }
        Step::FailDial(peer) => {
            driver.handle_event(Event::DialFailed { identity: get_identity(peer) })
        }
        Step::SetBlocked(connection, true) => {
            driver.handle_event(Event::SendBlocked { connection: select(connection) })
        }
        Step::SetBlocked(connection, false) => {
            driver.handle_event(Event::SendUnblocked { connection: select(connection) })
        }
        Step::Wait { duration, shift } => driver.advance_time(u64::from(duration) << (shift % 24)),
        Step::CompleteDiskIo => driver.complete_disk_io(),
        Step::LoseBody(witness) => {
            driver.handle_event(Event::BodyLost(FIXTURE.get_witness(witness).id))
        }
        Step::Publish(selector) => {
            let witness = FIXTURE.get_witness(selector);
            if let Ok(target) = driver.node.check_publish(get_block(selector))
                && target.producer == witness.announcement.commitment.producer
                && target.existing.is_none_or(|existing| existing == witness.announcement)
                && !witness.chunks.is_empty()
            {
                driver.handle_event(Event::Publish {
                    announcement: witness.announcement,
                    chunks: witness.chunks.clone(),
                });
            }
        }
        Step::AddHeader(witness) => {
            let CommitmentKey { height, block_hash, producer } = (&get_commitment(witness)).into();
            driver.node.add_header(now, Header { height, block_hash, producer });
        }
        Step::Demand(witness) => driver.node.demand_witness(now, get_block(witness)),
        // The calls below may be refused; they must not panic.
        Step::Pin(witness) => {
            let _ =
                driver.node.pin_root(now, get_block(witness), get_commitment(witness).witness_root);
        }
        Step::SubmitVerdict(witness, is_valid) => {
            let verdict = if is_valid { Verdict::Valid } else { Verdict::Invalid };
            let _ = driver.node.submit_verdict(now, get_block(witness), verdict);
        }
        Step::Finalize(height) => driver.node.set_finalized_height(now, height.get_value()),
        Step::Schedule { version, first, last, is_second_producer } => {
            let producer = FIXTURE.producers[usize::from(is_second_producer)];
            let turns = vec![Turn {
                first_height: first.get_value(),
                last_height: last.get_value(),
                producer,
            }];
            let _ = driver
                .node
                .update_schedule(now, &ScheduleUpdate { version: version.into(), turns });
        }
        Step::UpdateRoster { version, node_count, effective } => {
            let nodes = FIXTURE
                .roster
                .nodes
                .iter()
                .rev()
                .take(usize::from(node_count % 17))
                .cloned()
                .collect();
            let roster = Roster {
                version: version.into(),
                effective_height: effective.get_value(),
                nodes,
                ..Roster::default()
            };
            let _ = driver.node.update_roster(now, roster.into());
        }
        Step::Restart { has_roster } => {
            *driver = NodeDriver::start(now, driver.stored.clone(), has_roster);
            driver.make_ready();
        }
    }
    driver.check_actions();
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| {
    let (has_roster, steps) = input;
    let mut driver = NodeDriver::start(0, StoredState::default(), has_roster);
    driver.make_ready();
    let mut connections = [1, 2, 3, 4, 16, 17].map(ConnectionId).to_vec();
    steps.into_iter().for_each(|step| apply_step(&mut driver, &mut connections, step));
    driver.check_queries();
});

fn build_tree((root_cell, leaf_cell): (u8, u8)) -> TreeId {
    TreeId { root_cell: root_cell.into(), leaf_cell: leaf_cell.into() }
}
