//! The frame codec: round trips, lengths and malformed input.

use bytes::{Bytes, BytesMut};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use witness_commitment::{
    Announcement, CHUNK_LEN, CommitmentId, DocumentSignature, Hash, PublicKey, RawChunk, Signature,
};
use witness_wire::*;

type RawMessage = Message<RawChunk>;

const ID: CommitmentId = CommitmentId { height: 1, digest: [2; 24] };

fn encode_frame(message: &RawMessage) -> Bytes {
    let mut frame = BytesMut::new();
    let payload = encode_message(message, &mut frame);
    frame.extend_from_slice(&payload);
    frame.freeze()
}

fn encode_body(message: &RawMessage) -> Vec<u8> {
    encode_frame(message)[FRAME_PREFIX_LEN..].to_vec()
}

fn generate_id() -> impl Strategy<Value = CommitmentId> {
    any::<(u64, [u8; 24])>().prop_map(|(height, digest)| CommitmentId { height, digest })
}

fn generate_announcement() -> impl Strategy<Value = Announcement> {
    any::<[u8; Announcement::ENCODED_LEN]>().prop_map(|encoded| Announcement::decode(&encoded))
}

fn generate_equivocation() -> impl Strategy<Value = Equivocation> {
    (generate_announcement(), generate_announcement())
        .prop_map(|(first, second)| Equivocation { first, second })
}

fn generate_bytes() -> impl Strategy<Value = Bytes> {
    vec(any::<u8>(), 0..100).prop_map(Bytes::from)
}

fn generate_block() -> impl Strategy<Value = BlockId> {
    any::<(u64, [u8; 32])>().prop_map(|(height, hash)| BlockId { height, block_hash: Hash(hash) })
}

fn generate_link() -> impl Strategy<Value = LinkReport> {
    any::<(u32, Option<u32>, u32)>().prop_map(|(sent_at_us, delay_us, push_limit)| LinkReport {
        sent_at_us,
        delay_us,
        push_limit,
    })
}

fn generate_progress() -> impl Strategy<Value = Progress> {
    let summary = (any::<u32>(), vec(any::<u64>(), 0..20))
        .prop_map(|(full_word_count, words)| ChunkSummary { full_word_count, words: words.into() });
    (generate_link(), generate_id(), summary, any::<bool>())
        .prop_map(|(link, id, chunks, is_origin)| Progress { link, id, chunks, is_origin })
}

/// Returns 1 if the frame ends with the flag of an absent field that earlier releases lack.
fn count_optional_bytes(message: &RawMessage) -> usize {
    match message {
        Message::SyncRequest(request) => request.catch_up.is_none().into(),
        Message::SyncReply(reply) => {
            reply.catch_up.as_ref().is_none_or(|it| it.missed_heights.is_empty()).into()
        }
        _ => 0,
    }
}

fn generate_commitment_message() -> impl Strategy<Value = RawMessage> {
    let announce = (generate_announcement(), any::<u32>(), any::<u32>()).prop_map(
        |(announcement, sent_at_us, age_us)| Announce { announcement, sent_at_us, age_us },
    );
    let digest =
        any::<(u64, [u8; 24])>().prop_map(|(index, digest)| BucketDigest { index, digest });
    let turn =
        any::<(u64, u64, [u8; 32], u64)>().prop_map(|(first_height, last_height, key, version)| {
            VersionedTurn { first_height, last_height, producer: PublicKey(key), version }
        });
    let catch_up = (any::<bool>(), vec(turn, 0..3)).prop_map(|(needs_unscheduled, turns)| {
        Box::new(CatchUpRequest { needs_unscheduled, turns })
    });
    let request = (any::<u64>(), generate_block(), vec(digest, 0..4), option::of(catch_up))
        .prop_map(|(first_height, last_block, digests, catch_up)| SyncRequest {
            first_height,
            last_block,
            digests,
            catch_up,
        });
    let ranges = vec(any::<(u64, u64)>().prop_map(|(first, last)| first..=last), 0..3);
    let report = (prop::array::uniform6(ranges), any::<(u8, Option<[u8; 32]>)>()).prop_map(
        |(
            [
                ready_heights,
                majority_heights,
                unlisted_heights,
                lost_heights,
                forced_heights,
                missed_heights,
            ],
            (hop_limit, digest),
        )| CatchUpReport {
            ready_heights,
            majority_heights,
            unlisted_heights,
            lost_heights,
            forced_heights,
            missed_heights,
            is_ready: hop_limit > 100,
            private_wait_hop_limit: hop_limit,
            peers_digest: digest.map(Hash),
        },
    );
    let stage = select(&[SyncStage::CatchingUp, SyncStage::HeardMajority, SyncStage::Ready]);
    let reply = (
        (stage, any::<u64>(), any::<u64>(), any::<bool>()),
        vec(generate_equivocation(), 0..3),
        vec(generate_announcement(), 0..4),
        option::of(generate_block()),
        option::of(report),
    )
        .prop_map(|(coverage, equivocations, announcements, next_block, catch_up)| {
            let (stage, last_stage_height, last_scheduled_height, is_lagging) = coverage;
            SyncReply {
                stage,
                last_stage_height,
                last_scheduled_height,
                is_lagging,
                equivocations,
                announcements,
                next_block,
                catch_up,
            }
        });
    prop_oneof![
        announce.prop_map(Box::new).prop_map(Message::Announce),
        generate_equivocation().prop_map(Box::new).prop_map(Message::Equivocation),
        request.prop_map(Message::SyncRequest),
        reply.prop_map(Box::new).prop_map(Message::SyncReply),
    ]
}

fn generate_probe_reply() -> impl Strategy<Value = ProbeReply> {
    let connection = any::<(u64, u64, Option<String>, u64, Option<String>)>().prop_map(
        |(age_ms, idle_ms, source, duplicate_count, duplicate_source)| ProbedConnection {
            age_ms,
            idle_ms,
            source,
            duplicate_count,
            duplicate_source,
        },
    );
    let dial = any::<(String, Option<String>)>()
        .prop_map(|(address, error)| ProbedDial { address, error });
    (any::<(u64, u32)>(), proptest::option::of(connection), proptest::option::of(dial)).prop_map(
        |((unix_time_us, uplink_mbit), connection, dial)| ProbeReply {
            unix_time_us,
            uplink_mbit,
            connection,
            dial,
        },
    )
}

fn generate_query_message() -> impl Strategy<Value = RawMessage> {
    let summary =
        (generate_bytes(), any::<([u8; 32], [u8; 64])>()).prop_map(|(content, (key, bytes))| {
            let signature =
                DocumentSignature { signer: PublicKey(key), signature: Signature(bytes) };
            Message::Summary(Box::new(SignedSummary { content, signature }))
        });
    prop_oneof![
        select(&[QueryRefusal::NotAdmitted, QueryRefusal::RateLimited])
            .prop_map(Message::QueryRefusal),
        vec(generate_block(), 0..4)
            .prop_map(|blocks| Message::SummaryRequest(SummaryRequest { blocks })),
        summary,
        any::<bool>().prop_map(|needs_dial| Message::ProbeRequest(ProbeRequest { needs_dial })),
        any::<bool>().prop_map(|is_final| Message::PaddingRefusal(PaddingRefusal { is_final })),
        generate_probe_reply().prop_map(|reply| Message::ProbeReply(Box::new(reply))),
    ]
}

fn generate_transfer_message() -> impl Strategy<Value = RawMessage> {
    let generate_indexes = || vec(any::<u32>(), 0..50);
    let offer = (generate_progress(), any::<bool>(), any::<bool>())
        .prop_map(|(progress, is_query, is_stalled)| Offer { progress, is_query, is_stalled });
    let chunk = any::<(u32, u32, u8)>().prop_map(|(index, due_in_us, generation)| ExpectedChunk {
        index,
        due_in_us,
        generation,
    });
    let delay =
        any::<(u32, u16)>().prop_map(|(index, delay_ms)| DownstreamDelay { index, delay_ms });
    let lists = (vec(chunk, 0..20), vec(delay, 0..20), generate_indexes());
    let forecast = (generate_progress(), any::<(u32, u32)>(), lists).prop_map(
        |(progress, (backlog_us, reply_interval_us), lists)| {
            let offer = Offer { progress, is_query: false, is_stalled: false };
            let (chunks, downstream_delays, cancelled_indexes) = lists;
            Forecast {
                offer,
                backlog_us,
                reply_interval_us,
                chunks,
                downstream_delays,
                cancelled_indexes,
            }
        },
    );
    let request = (generate_progress(), any::<bool>(), generate_indexes())
        .prop_map(|(progress, is_live, indexes)| Request { progress, is_live, indexes });
    let delivery = select(&[Delivery::Reply, Delivery::Push, Delivery::Scatter]);
    let chunk = (any::<u32>(), generate_bytes(), generate_bytes())
        .prop_map(|(index, path, bytes)| RawChunk::new(index, path, bytes));
    prop_oneof![
        offer.prop_map(Message::Offer),
        forecast.prop_map(Message::Forecast),
        request.prop_map(Message::Request),
        (generate_id(), generate_indexes())
            .prop_map(|(id, indexes)| Message::Reject(Reject { id, indexes })),
        generate_id().prop_map(Message::Withdraw),
        any::<u64>()
            .prop_map(|page_index| Message::HoldingsRequest(HoldingsRequest { page_index })),
        (any::<(u64, Option<u64>)>(), generate_progress()).prop_map(
            |((page_index, oldest_height), it)| {
                Message::HoldingsReply(HoldingsReply {
                    page_index,
                    oldest_height,
                    offsets: it.chunks,
                })
            }
        ),
        (generate_id(), any::<bool>())
            .prop_map(|(id, is_standby)| Message::Standby(Standby { id, is_standby })),
        (generate_progress(), delivery, chunk)
            .prop_map(|(progress, delivery, chunk)| Message::Chunk { progress, delivery, chunk }),
    ]
}

fn generate_signature() -> impl Strategy<Value = DocumentSignature> {
    any::<([u8; 32], [u8; 64])>().prop_map(|(key, bytes)| DocumentSignature {
        signer: PublicKey(key),
        signature: Signature(bytes),
    })
}

fn generate_roster_message() -> impl Strategy<Value = RosterMessage> {
    let digest = any::<(u64, u32, [u8; 32])>().prop_map(|(version, content_len, hash)| {
        RosterDigest { version, content_len, content_hash: Hash(hash) }
    });
    let offer = (digest, vec(generate_signature(), 0..3))
        .prop_map(|(digest, signatures)| RosterOffer { digest, signatures });
    let status = (vec(offer, 0..3), any::<[u8; 32]>())
        .prop_map(|(offers, hash)| RosterStatus { offers, address_digest: Hash(hash) });
    let generate_request =
        || any::<(u64, u32)>().prop_map(|(version, offset)| RosterRequest { version, offset });
    let change =
        any::<(u64, String, String)>().prop_map(|(sequence_number, listed_address, address)| {
            AddressChange { sequence_number, listed_address, address }
        });
    let address = (change, generate_signature())
        .prop_map(|(change, signature)| AddressAnnouncement { change, signature });
    prop_oneof![
        status.prop_map(RosterMessage::Status),
        generate_request().prop_map(RosterMessage::Request),
        (generate_request(), generate_bytes())
            .prop_map(|(request, bytes)| RosterMessage::Page(RosterPage { request, bytes })),
        vec(address, 0..3).prop_map(RosterMessage::Addresses),
        vec(
            any::<(u64, u64)>().prop_map(|(first_height, witness_len_max)| WitnessLimit {
                first_height,
                witness_len_max
            }),
            0..3
        )
        .prop_map(RosterMessage::Limits),
        any::<(u64, u64)>().prop_map(|(last_height, witness_len_max)| {
            RosterMessage::ReplacedLimit(ReplacedLimit { last_height, witness_len_max })
        }),
    ]
}

fn generate_message() -> impl Strategy<Value = RawMessage> {
    let hello = any::<(u64, String)>()
        .prop_map(|(bits, release)| Hello { extensions: Extensions(bits), release });
    let link_use = any::<(bool, bool)>().prop_map(|(is_origin, is_neighbor)| LinkUse {
        is_origin,
        is_neighbor,
        accepts_forecasts: is_origin != is_neighbor,
    });
    prop_oneof![
        4 => generate_commitment_message(),
        5 => generate_transfer_message(),
        4 => generate_roster_message().prop_map(Box::new).prop_map(Message::Roster),
        2 => generate_query_message(),
        1 => hello.prop_map(Box::new).prop_map(Message::Hello),
        1 => generate_link().prop_map(Message::Heartbeat),
        1 => link_use.prop_map(Message::LinkUse),
        1 => any::<u32>().prop_map(Message::PaddingRequest),
        1 => (0..=CHUNK_LEN as u32).prop_map(|len| Message::Padding { len }),
        1 => (128_u8.., 0..100_u32).prop_map(|(frame_type, len)| Message::Unknown { frame_type, len }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn decoding_inverts_encoding(message in generate_message()) {
        prop_assert_eq!(decode_message(encode_body(&message).into()), Ok(message));
    }

    #[test]
    fn prefix_and_get_frame_len_match_the_encoded_length(message in generate_message()) {
        let frame = encode_frame(&message);
        prop_assert_eq!(get_frame_len::<Blake3Chunks>(&message), frame.len());
        let prefix = *frame.first_chunk().unwrap();
        prop_assert_eq!(decode_frame_len(prefix), Ok(frame.len() - FRAME_PREFIX_LEN));
    }

    #[test]
    fn truncated_frame_never_decodes_to_the_original(
        message in generate_message(),
        cut in any::<prop::sample::Index>(),
    ) {
        let mut body = encode_body(&message);
        body.truncate(cut.index(body.len() - count_optional_bytes(&message)));
        prop_assert_ne!(decode_message(body.into()), Ok(message));
    }

    #[test]
    fn frame_without_its_trailing_field_is_decoded(message in generate_commitment_message()) {
        let mut body = encode_body(&message);
        body.truncate(body.len() - count_optional_bytes(&message));
        prop_assert_eq!(decode_message(body.into()), Ok(message));
    }

    #[test]
    fn altered_frame_is_rejected_or_does_not_grow(
        message in generate_message(),
        position in any::<prop::sample::Index>(),
        value in any::<u8>(),
    ) {
        let mut body = encode_body(&message);
        let len = body.len();
        body[position.index(len)] = value;
        if let Ok(altered) = decode_message(body.into()) {
            prop_assert!(get_frame_len::<Blake3Chunks>(&altered) <= FRAME_PREFIX_LEN + len);
        }
    }

    #[test]
    fn fields_of_a_later_release_are_skipped(
        message in generate_message(),
        suffix in generate_bytes(),
    ) {
        prop_assume!(!matches!(message, Message::Padding { .. } | Message::Unknown { .. }));
        let body = [&encode_body(&message)[..], &suffix].concat();
        prop_assert_eq!(decode_message(body.into()), Ok(message));
    }
}

#[test]
fn rejects_frame_length_out_of_range() {
    for len in [0, FRAME_LEN_MAX as u32 + 1, u32::MAX] {
        assert_eq!(
            decode_frame_len(len.to_be_bytes()),
            Err(DecodeError::FrameLength(len as usize))
        );
    }
}

#[test]
fn longest_chunk_with_the_longest_offer_fits_in_a_frame() {
    // The highest witness limit is 2^16 chunks, whose paths have 16 hashes.
    let (path, bytes) = (vec![0; 16 * 32].into(), vec![0; CHUNK_LEN].into());
    let chunks = (1..1 << 16).step_by(2).collect::<ChunkSet>().summarize();
    let link = LinkReport { delay_us: Some(0), ..LinkReport::default() };
    let progress = Progress { link, id: ID, chunks, is_origin: false };
    let chunk = RawChunk::new(0, path, bytes);
    let message = Message::Chunk { progress, delivery: Delivery::Reply, chunk };
    assert!(encode_body(&message).len() <= FRAME_LEN_MAX);
}

#[test]
fn names_the_cause_of_a_malformed_frame() {
    let get_error = |body: Vec<u8>| decode_message(body.into()).unwrap_err();
    let replace_last_byte = |message: RawMessage, value| {
        let mut body = encode_body(&message);
        *body.last_mut().unwrap() = value;
        body
    };
    assert_eq!(get_error(vec![]), DecodeError::Truncated);
    let link_use = Message::LinkUse(LinkUse::default());
    assert_eq!(get_error(replace_last_byte(link_use, 2)), DecodeError::InvalidFlag(2));
    let hello = Message::Hello(Box::new(Hello { release: "a".to_owned(), ..Hello::default() }));
    assert_eq!(get_error(replace_last_byte(hello, 255)), DecodeError::InvalidText);
}

#[test]
fn rejects_count_that_exceeds_the_frame() {
    // Both frames end with a 16-bit count: of indexes, and of text bytes.
    for message in
        [Message::Reject(Reject { id: ID, indexes: vec![] }), Message::Hello(Box::default())]
    {
        let mut body = encode_body(&message);
        *body.last_chunk_mut().unwrap() = u16::MAX.to_be_bytes();
        assert_eq!(decode_message(body.into()), Err(DecodeError::Truncated));
    }
}

#[test]
fn commitment_of_an_unknown_version_is_skipped() {
    let [first, second] =
        [1, 2].map(|byte| Announcement::decode(&[byte; Announcement::ENCODED_LEN]));
    let decode_with_later_version = |message: RawMessage| {
        let mut body = encode_body(&message);
        let offset =
            body.windows(Announcement::ENCODED_LEN).position(|it| it == first.encode()).unwrap();
        // The version and a 16-bit length precede the encoding.
        body[offset - 3] += 1;
        decode_message(body.into()).unwrap()
    };
    let build_reply = |announcements| {
        Message::SyncReply(Box::new(SyncReply { announcements, ..SyncReply::default() }))
    };
    assert_eq!(
        decode_with_later_version(build_reply(vec![first, second])),
        build_reply(vec![second])
    );
    let announce =
        Message::Announce(Box::new(Announce { announcement: first, sent_at_us: 0, age_us: 0 }));
    assert!(matches!(decode_with_later_version(announce), Message::Unknown { .. }));
}

#[test]
fn each_supported_extension_bit_has_one_name() {
    for bit in (0..64).filter(|bit| Extensions::SUPPORTED.contains(Extensions(1 << bit))) {
        assert_eq!(Extensions(1 << bit).list_names().count(), 1, "bit {bit}");
    }
}

/// Release 0.4.0 reads a list of turns after `finalized_height`, and skips what follows that list.
#[test]
fn epoch_of_a_chain_update_follows_the_last_field_of_release_0_4() {
    let wrap = |update| Message::ChainUpdate(Box::new(update));
    let base = ChainUpdate { finalized_height: Some(9), ..ChainUpdate::default() };
    let base_body = [81, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 9];
    assert_eq!(encode_body(&wrap(base.clone())), base_body);
    let with_revoked_turn = [&base_body[..], &[0, 1], &[7; 56]].concat();
    assert_eq!(decode_message(with_revoked_turn.into()), Ok(wrap(base.clone())));

    let update =
        wrap(ChainUpdate { epoch: 3, roster_version: Some(4), has_more_turns: true, ..base });
    let body =
        [&base_body[..], &[0, 0], &3_u64.to_be_bytes(), &[1], &4_u64.to_be_bytes(), &[1]].concat();
    assert_eq!(encode_body(&update), body);
    assert_eq!(decode_message(body.into()), Ok(update));
}
