//! Any sequence of peer messages, connection events, validator calls and restarts into one node.
//! `NodeDriver` checks what the node sends, accepts and delivers.
#![no_main]

use arbitrary::Arbitrary;
use witness_commitment::RawChunk;
use witness_fuzz::{Edit, FIXTURE, NodeDriver, apply_edits, build_identity};
use witness_protocol::wire::*;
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
    Prefetch(Vec<u8>),
    Release(u8),
    Import(u8, bool),
    ConfigureHistory(Option<u8>, bool),
    Pin(u8),
    SubmitVerdict(u8, bool),
    Finalize(Height),
    Schedule { version: u8, first: Height, last: Height, is_second_producer: bool },
    UpdateChain(ViewFields),
    UpdateRoster { version: u8, node_count: u8, effective: Height },
    Restart { has_roster: bool },
}

#[derive(Arbitrary, Debug)]
enum PeerMessage {
    Hello(u8),
    Heartbeat(LinkFields),
    LinkUse {
        is_origin: bool,
        is_neighbor: bool,
        accepts_forecasts: bool,
    },
    Announce {
        witness: u8,
        age_us: Option<u32>,
    },
    Equivocation(u8, u8),
    SyncRequest(Height, Height, Vec<(Height, [u8; 24])>, Option<CatchUpFields>),
    SyncReply {
        witnesses: Vec<u8>,
        next_height: Option<Height>,
        stage: u8,
        report: Option<ReportFields>,
    },
    Offer {
        progress: ProgressFields,
        is_query: bool,
        is_stalled: bool,
    },
    Request {
        progress: ProgressFields,
        is_live: bool,
        indexes: Indexes,
    },
    Reject(u8, Indexes),
    Withdraw(u8),
    Standby(u8, bool),
    HoldingsRequest(Height),
    HoldingsReply(Height, ProgressFields),
    Chunk {
        progress: ProgressFields,
        chunk: u8,
        index: Option<u32>,
        delivery: u8,
    },
    PaddingRequest(u32),
    Padding(u16),
    /// Offers the fixture's signed roster, under its own version unless another is given.
    RosterStatus(Option<u8>),
    RosterRequest(u8, u32),
    RosterPage(Vec<Edit>),
    ChainRequest(u16),
    ChainUpdate {
        view: ViewFields,
        header_witnesses: Vec<u8>,
        has_more_turns: bool,
    },
}

#[derive(Arbitrary, Debug)]
struct ViewFields {
    epoch: u8,
    /// The first and the last height, the version, and whether the second producer signs.
    turns: Vec<(Height, Height, u8, bool)>,
    finalized_height: Option<Height>,
    roster_version: Option<u8>,
}

impl ViewFields {
    fn build_view(self) -> ChainView {
        let turns = self.turns.into_iter().map(|(first, last, version, is_second)| VersionedTurn {
            first_height: first.get_value(),
            last_height: last.get_value(),
            producer: FIXTURE.producers[usize::from(is_second)],
            version: version.into(),
        });
        ChainView {
            epoch: (self.epoch % 4).into(),
            turns: turns.take(256).collect(),
            finalized_height: self.finalized_height.map(Height::get_value),
            roster_version: self.roster_version.map(u64::from),
        }
    }
}

/// `sent_at_us` if it is not the present, `delay_us` and `push_limit`.
#[derive(Arbitrary, Debug)]
struct LinkFields(Option<u32>, Option<u32>, u32);

impl LinkFields {
    fn build_report(self, now: Timestamp) -> LinkReport {
        LinkReport {
            sent_at_us: self.0.unwrap_or(now as u32),
            delay_us: self.1,
            push_limit: self.2,
        }
    }
}

#[derive(Arbitrary, Debug)]
struct ProgressFields {
    link: LinkFields,
    witness: u8,
    full_word_count: i8,
    words: Vec<u64>,
    is_origin: bool,
}

impl ProgressFields {
    fn build_progress(self, now: Timestamp) -> Progress {
        Progress {
            link: self.link.build_report(now),
            id: FIXTURE.get_witness(self.witness).id,
            chunks: ChunkSummary {
                full_word_count: self.full_word_count as u32,
                words: self.words.into(),
            },
            is_origin: self.is_origin,
        }
    }
}

/// `needs_unscheduled`, and each turn's heights and whether the second producer has it.
#[derive(Arbitrary, Debug)]
struct CatchUpFields(bool, Vec<(Height, Height, bool)>);

impl CatchUpFields {
    fn build_request(self) -> CatchUpRequest {
        let turns = self.1.into_iter().map(|(first, last, is_second_producer)| VersionedTurn {
            first_height: first.get_value(),
            last_height: last.get_value(),
            producer: FIXTURE.producers[usize::from(is_second_producer)],
            version: 1,
        });
        CatchUpRequest { needs_unscheduled: self.0, turns: turns.collect() }
    }
}

/// `is_ready`, the hop limit and the five lists of ranges.
#[derive(Arbitrary, Debug)]
struct ReportFields(bool, u8, [Vec<(Height, Height)>; 6]);

impl ReportFields {
    fn build_report(self) -> CatchUpReport {
        let build_range = |(first, last): (Height, Height)| first.get_value()..=last.get_value();
        let [
            ready_heights,
            majority_heights,
            unlisted_heights,
            lost_heights,
            forced_heights,
            missed_heights,
        ] = self.2.map(|ranges| ranges.into_iter().map(build_range).collect());
        CatchUpReport {
            is_ready: self.0,
            ready_heights,
            majority_heights,
            unlisted_heights,
            lost_heights,
            private_wait_hop_limit: self.1,
            peers_digest: None,
            forced_heights,
            missed_heights,
        }
    }
}

/// Small chunk indexes, and at most one of any size.
#[derive(Arbitrary, Debug)]
struct Indexes(Vec<u8>, Option<u32>);

impl Indexes {
    fn list_values(self) -> Vec<u32> {
        self.0.into_iter().map(u32::from).chain(self.1).collect()
    }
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
    let wrap = |message| Message::Roster(Box::new(message));
    let (roster_content, content_hash) = FIXTURE.signed_roster.get_content();
    Some(match message {
        PeerMessage::Hello(bits) => Message::Hello(Box::new(Hello {
            extensions: Extensions(bits.into()),
            release: String::new(),
        })),
        PeerMessage::Heartbeat(link) => Message::Heartbeat(link.build_report(now)),
        PeerMessage::LinkUse { is_origin, is_neighbor, accepts_forecasts } => {
            Message::LinkUse(LinkUse { is_origin, is_neighbor, accepts_forecasts })
        }
        PeerMessage::Announce { witness, age_us } => Message::Announce(Box::new(Announce {
            announcement: get_announcement(witness),
            sent_at_us: now as u32,
            age_us: age_us.unwrap_or(0),
        })),
        PeerMessage::Equivocation(first, second) => Message::Equivocation(Box::new(Equivocation {
            first: get_announcement(first),
            second: get_announcement(second),
        })),
        PeerMessage::SyncRequest(first, last, digests, catch_up) => {
            Message::SyncRequest(SyncRequest {
                first_height: first.get_value(),
                last_block: BlockId::build_last(last.get_value()),
                catch_up: catch_up.map(|fields| Box::new(fields.build_request())),
                digests: digests
                    .into_iter()
                    .map(|(index, digest)| BucketDigest { index: index.get_value(), digest })
                    .collect(),
            })
        }
        PeerMessage::SyncReply { witnesses, next_height, stage, report } => {
            Message::SyncReply(Box::new(SyncReply {
                stage: [SyncStage::CatchingUp, SyncStage::HeardMajority, SyncStage::Ready]
                    [usize::from(stage % 3)],
                last_stage_height: [u64::MAX, 0, 1, 100][usize::from((stage >> 4) & 3)],
                last_scheduled_height: [u64::MAX, 0, 1, 100][usize::from(stage >> 6)],
                is_lagging: stage & 8 != 0,
                catch_up: report.map(ReportFields::build_report),
                equivocations: Vec::new(),
                announcements: witnesses.into_iter().map(get_announcement).collect(),
                next_block: next_height.map(|height| BlockId::build_last(height.get_value())),
            }))
        }
        PeerMessage::Offer { progress, is_query, is_stalled } => {
            Message::Offer(Offer { progress: progress.build_progress(now), is_query, is_stalled })
        }
        PeerMessage::Request { progress, is_live, indexes } => Message::Request(Request {
            progress: progress.build_progress(now),
            is_live,
            indexes: indexes.list_values(),
        }),
        PeerMessage::Reject(witness, indexes) => {
            Message::Reject(Reject { id: get_id(witness), indexes: indexes.list_values() })
        }
        PeerMessage::Standby(witness, is_standby) => {
            Message::Standby(Standby { id: get_id(witness), is_standby })
        }
        PeerMessage::HoldingsRequest(index) => {
            Message::HoldingsRequest(HoldingsRequest { page_index: index.get_value() })
        }
        PeerMessage::HoldingsReply(index, progress) => Message::HoldingsReply(HoldingsReply {
            page_index: index.get_value(),
            oldest_height: None,
            offsets: progress.build_progress(now).chunks,
        }),
        PeerMessage::Withdraw(witness) => Message::Withdraw(get_id(witness)),
        PeerMessage::Chunk { progress, chunk, index, delivery } => {
            let chunks = &FIXTURE.get_witness(progress.witness).chunks;
            let chunk = chunks[usize::from(chunk).checked_rem(chunks.len())?].to_raw();
            Message::Chunk {
                progress: progress.build_progress(now),
                delivery: [Delivery::Reply, Delivery::Push, Delivery::Scatter]
                    [usize::from(delivery % 3)],
                chunk: RawChunk { index: index.unwrap_or(chunk.index), ..chunk },
            }
        }
        PeerMessage::PaddingRequest(len) => Message::PaddingRequest(len),
        PeerMessage::Padding(len) => Message::Padding { len: len.into() },
        PeerMessage::RosterStatus(version) => {
            let version = version.map_or(FIXTURE.signed_roster.version, u64::from);
            let digest =
                RosterDigest { version, content_len: roster_content.len() as u32, content_hash };
            let offers =
                vec![RosterOffer { digest, signatures: FIXTURE.signed_roster.signatures.clone() }];
            wrap(RosterMessage::Status(RosterStatus { offers, address_digest: content_hash }))
        }
        PeerMessage::ChainRequest(item_count_max) => {
            Message::ChainRequest(ChainRequest { item_count_max })
        }
        PeerMessage::ChainUpdate { view, header_witnesses, has_more_turns } => {
            let ChainView { epoch, turns, finalized_height, roster_version } = view.build_view();
            let get_header = |it| CommitmentKey::from(&get_announcement(it).commitment).into();
            Message::ChainUpdate(Box::new(ChainUpdate {
                turns,
                headers: header_witnesses.into_iter().take(256).map(get_header).collect(),
                finalized_height,
                epoch,
                roster_version,
                has_more_turns,
            }))
        }
        PeerMessage::RosterRequest(version, offset) => {
            wrap(RosterMessage::Request(RosterRequest { version: version.into(), offset }))
        }
        PeerMessage::RosterPage(edits) => wrap(RosterMessage::Page(RosterPage {
            request: RosterRequest { version: FIXTURE.signed_roster.version, offset: 0 },
            bytes: apply_edits(roster_content, &edits).into(),
        })),
    })
}

/// `connections` has every ID that was used, so some are closed or never existed.
fn apply_step(driver: &mut NodeDriver, connections: &mut Vec<ConnectionId>, step: Step) {
    let select = |selector: u8| connections[usize::from(selector) % connections.len()];
    let get_identity = |peer: u8| build_identity(peer % 19);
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
            for chunk in &FIXTURE.get_witness(witness).chunks {
                let link = LinkFields(None, None, 0);
                let fields = ProgressFields {
                    link,
                    witness,
                    full_word_count: 0,
                    words: Vec::new(),
                    is_origin: true,
                };
                let (progress, delivery) = (fields.build_progress(now), Delivery::Scatter);
                let message = Message::Chunk { progress, delivery, chunk: chunk.to_raw() };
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
                source: None,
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
        Step::Prefetch(witnesses) => driver
            .node
            .prefetch_witnesses(now, &Vec::from_iter(witnesses.into_iter().map(get_block))),
        Step::Release(witness) => driver.node.release_witness(now, get_block(witness)),
        Step::ConfigureHistory(retention_blocks, is_archive) => {
            driver.node.configure_history(now, retention_blocks.map(u64::from), is_archive)
        }
        // The calls below may be refused; they must not panic.
        Step::Import(witness, has_signature) => {
            let supplied = has_signature.then(|| FIXTURE.get_witness(witness).announcement);
            let _ = driver.node.prepare_import(now, get_block(witness), supplied);
        }
        Step::Pin(witness) => {
            let commitment = get_commitment(witness);
            let pin = Pin {
                witness_root: commitment.witness_root,
                witness_len: Some(commitment.witness_len),
            };
            let _ = driver.node.pin_commitment(now, get_block(witness), pin);
        }
        Step::SubmitVerdict(witness, is_valid) => {
            let verdict = if is_valid { Verdict::Valid } else { Verdict::Invalid };
            driver.node.record_read(get_block(witness));
            let _ = driver.node.submit_verdict(now, get_block(witness), None, verdict);
        }
        Step::Finalize(height) => {
            let view =
                ChainView::from_finality(driver.node.get_chain_view().epoch, height.get_value());
            let _ = driver.node.update_chain(now, &view);
        }
        Step::Schedule { version, first, last, is_second_producer } => {
            let producer = FIXTURE.producers[usize::from(is_second_producer)];
            let turns = vec![Turn {
                first_height: first.get_value(),
                last_height: last.get_value(),
                producer,
            }];
            let _ = driver.update_schedule(now, &ScheduleUpdate { version: version.into(), turns });
        }
        Step::UpdateChain(fields) => {
            let previous = driver.node.get_chain_view().clone();
            if driver.node.update_chain(now, &fields.build_view()).is_err() {
                assert_eq!(*driver.node.get_chain_view(), previous, "a refused view had an effect");
            }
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
    let (view, stored) = (driver.node.get_chain_view(), &driver.stored.store);
    assert_eq!(view.finalized_height, view.get_valid_finalized_height());
    assert_eq!(
        (view.epoch, &view.turns, view.finalized_height, view.roster_version),
        (stored.epoch, &stored.schedule, stored.finalized_height, stored.roster_version),
    );
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| {
    let (has_roster, steps) = input;
    let mut driver = NodeDriver::start(0, StoredState::default(), has_roster);
    driver.make_ready();
    let mut connections = [1, 2, 3, 4, 16, 17].map(ConnectionId).to_vec();
    steps.into_iter().for_each(|step| apply_step(&mut driver, &mut connections, step));
    driver.check_queries();
});
