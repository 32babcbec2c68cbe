//! The frame codec: round trips, lengths and malformed input.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use witness_commitment::{
    Announcement, CHUNK_LEN, CommitmentId, PATH_LEN_MAX, PublicKey, RawChunk,
};
use witness_protocol::wire::*;
use witness_protocol::*;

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

fn generate_tree() -> impl Strategy<Value = Option<TreeId>> {
    option::of(
        (0..u16::MAX, any::<u16>())
            .prop_map(|(root_cell, leaf_cell)| TreeId { root_cell, leaf_cell }),
    )
}

fn generate_status() -> impl Strategy<Value = Status> {
    let summary = (any::<u32>(), vec(any::<u64>(), 0..20))
        .prop_map(|(full_word_count, words)| ChunkSummary { full_word_count, words: words.into() });
    let have = (generate_id(), summary.prop_map(Arc::new), generate_tree(), any::<(bool, u64)>())
        .prop_map(|(id, chunks, tree, (is_stalled, inactive_members))| Have {
            id,
            chunks,
            tree,
            is_stalled,
            inactive_members,
        });
    (any::<(u64, Option<i64>, [u32; 5])>(), option::of(have)).prop_map(|(numbers, have)| {
        let (sent_at, min_delay_us, durations) = numbers;
        let [interval_us, queue_delay_us, queue_age_us, backlog_us, duty_cost_us] = durations;
        Status {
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
            have,
        }
    })
}

fn generate_chunk() -> impl Strategy<Value = RawMessage> {
    let duty = (generate_tree(), any::<u8>()).prop_map(|(tree, delegation_count)| Duty {
        tree,
        delegation_count,
        is_exported: delegation_count % 2 == 1,
        is_handover: delegation_count % 3 == 1,
    });
    let bytes = || vec(any::<u8>(), 0..100).prop_map(Bytes::from);
    (generate_id(), option::of(duty), any::<u32>(), bytes(), bytes()).prop_map(
        |(id, duty, index, path, bytes)| Message::Chunk {
            id,
            duty,
            chunk: RawChunk { index, path, bytes },
        },
    )
}

fn generate_routes() -> impl Strategy<Value = Routes> {
    let route = prop_oneof![
        Just(Route::Absent),
        any::<(u16, RoutePath)>().prop_map(|(delay_ms, path)| Route::Offered { delay_ms, path }),
        any::<u16>().prop_map(|height_ms| Route::Subscribed { height_ms }),
    ];
    (any::<([u8; 32], u16, u16)>(), vec((any::<u8>(), route), 0..STRIPE_COUNT)).prop_map(
        |((key, stripe_ms, other_count), changes)| Routes {
            producer: PublicKey(key),
            stripe_ms,
            other_count,
            changes,
        },
    )
}

fn generate_message() -> impl Strategy<Value = RawMessage> {
    let announcements = vec((generate_announcement(), any::<bool>()), 0..4);
    let reply = (vec(generate_equivocation(), 0..3), announcements, any::<(Option<u64>, bool)>())
        .prop_map(|(equivocations, announcements, (next_last_height, is_catching_up))| SyncReply {
            equivocations,
            announcements,
            next_last_height,
            is_catching_up,
        });
    prop_oneof![
        Just(Message::Subscribe),
        Just(Message::Unsubscribe),
        Just(Message::UnsubscribeAck),
        (generate_announcement().prop_map(Box::new), any::<bool>())
            .prop_map(|(announcement, is_live)| Message::Announce { announcement, is_live }),
        generate_equivocation().prop_map(Box::new).prop_map(Message::Equivocation),
        any::<(u64, u64)>().prop_map(|(first_height, last_height)| Message::SyncRequest {
            first_height,
            last_height
        }),
        reply.prop_map(Box::new).prop_map(Message::SyncReply),
        generate_status().prop_map(Message::Status),
        (generate_id(), vec(any::<u32>(), 0..50))
            .prop_map(|(id, indexes)| Message::Request { id, indexes }),
        generate_chunk(),
        generate_routes().prop_map(Box::new).prop_map(Message::Routes),
        any::<[u8; 32]>().prop_map(|key| Message::CloseRoutes { producer: PublicKey(key) }),
        generate_id().prop_map(|id| Message::Decline { id }),
        any::<u32>().prop_map(|len| Message::PaddingRequest { len }),
        (0..=CHUNK_LEN as u32).prop_map(|len| Message::Padding { len }),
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
        body.truncate(cut.index(body.len()));
        prop_assert_ne!(decode_message(body.into()), Ok(message));
    }

    #[test]
    fn altered_frame_is_rejected_or_keeps_its_length(
        message in generate_message(),
        position in any::<prop::sample::Index>(),
        value in any::<u8>(),
    ) {
        let mut body = encode_body(&message);
        let len = body.len();
        body[position.index(len)] = value;
        if let Ok(altered) = decode_message(body.into()) {
            prop_assert_eq!(get_frame_len::<Blake3Chunks>(&altered), FRAME_PREFIX_LEN + len);
        }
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
fn longest_chunk_fits_in_a_frame() {
    let (path, bytes) = (vec![0; PATH_LEN_MAX].into(), vec![0; CHUNK_LEN].into());
    let message = Message::Chunk { id: ID, duty: None, chunk: RawChunk { index: 0, path, bytes } };
    assert!(encode_body(&message).len() <= FRAME_LEN_MAX);
}

#[test]
fn names_the_cause_of_a_malformed_frame() {
    let get_error = |body: Vec<u8>| decode_message(body.into()).unwrap_err();
    assert_eq!(get_error(vec![]), DecodeError::Truncated);
    assert_eq!(get_error(vec![0]), DecodeError::UnknownType(0));
    assert_eq!(get_error(vec![255, 1]), DecodeError::UnknownType(255));

    let mut decline = encode_body(&Message::Decline { id: ID });
    decline.extend([0; 3]);
    assert_eq!(get_error(decline), DecodeError::TrailingBytes(3));

    let announcement = Box::new(Announcement::decode(&[1; Announcement::ENCODED_LEN]));
    let mut announce = encode_body(&Message::Announce { announcement, is_live: true });
    *announce.last_mut().unwrap() = 2;
    assert_eq!(get_error(announce), DecodeError::InvalidFlag(2));
}

#[test]
fn rejects_count_that_exceeds_the_frame() {
    // Both frames end with a 16-bit count: of equivocations, and of path bytes.
    let chunk = RawChunk { index: 0, path: Bytes::new(), bytes: Bytes::new() };
    for message in
        [Message::SyncReply(Box::default()), Message::Chunk { id: ID, duty: None, chunk }]
    {
        let mut body = encode_body(&message);
        *body.last_chunk_mut().unwrap() = u16::MAX.to_be_bytes();
        assert_eq!(decode_message(body.into()), Err(DecodeError::Truncated));
    }
}
