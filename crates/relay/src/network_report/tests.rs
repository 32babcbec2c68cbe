use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use witness_client::network_report::*;
use witness_commitment::{DocumentSignature, Hash, PublicKey, Signature};
use witness_protocol::wire::{Accusation, BlockSummary, SignedSummary, Summary, Wait};
use witness_protocol::{BlockId, RecentBlock, Roster};
use witness_transport::HandshakeError;

use super::analysis::{Answer, Survey, analyze_survey};
use crate::query::summary::TimedSummary;

const BLOCK: BlockId = BlockId { height: 7, block_hash: Hash([7; 32]) };
const PRODUCER: PublicKey = PublicKey([0xaa; 32]);
const PUBLISHED_AT: u64 = 1_000_000_000;
const REPLIED_AT: u64 = PUBLISHED_AT + 10_000_000;

/// Member `index` is in region `index % 3`, its clock is `index` seconds ahead, and it holds the
/// witness after `500 + 10 * index` ms. Member 0 has published, and member 1 reports.
fn create_survey(member_count: u8) -> Survey {
    let nodes = (0..member_count).map(|index| {
        serde_json::json!({
            "identity": PublicKey([index; 32]),
            "address": format!("node{index}:7400"),
            "region": format!("region{}", index % 3),
            "uplink_mbit": 1000,
            "name": format!("node{index}"),
        })
    });
    let roster = serde_json::json!({ "version": 1, "nodes": Vec::from_iter(nodes) });
    let create_answer = |index: u8| {
        let offset_us = u64::from(index) * 1_000_000;
        let announced_at = PUBLISHED_AT + offset_us;
        let block = BlockSummary {
            block: BLOCK,
            announced_at,
            completed_at: Some(announced_at + 500_000 + u64::from(index) * 10_000),
            is_published_here: index == 0,
            first_copy_sent_at: (index == 0).then_some(announced_at + 400_000),
            estimate_mbit: 1000,
            waits: vec![Wait { cause: "pacer".into(), duration_us: 400_000 }],
        };
        let summary = Summary {
            replied_at: REPLIED_AT + offset_us,
            blocks: vec![block],
            ..Summary::default()
        };
        let signature =
            DocumentSignature { signer: PublicKey([index; 32]), signature: Signature([0; 64]) };
        let signed = SignedSummary { content: Default::default(), signature };
        let summary =
            TimedSummary { summary, signed, replied_at: REPLIED_AT, uncertainty_us: 20_000 };
        Answer { address: String::new(), result: Ok(summary) }
    };
    Survey {
        chain_id: "test".parse().unwrap(),
        created_at: REPLIED_AT,
        roster: Arc::new(serde_json::from_value::<Roster>(roster).unwrap()),
        own_index: 1,
        deadline_us: 1_500_000,
        blocks: vec![RecentBlock {
            id: BLOCK,
            producer: PRODUCER,
            witness_len: Some(1),
            seen_at: PUBLISHED_AT,
            header_at: None,
        }],
        answers: (0..member_count).map(create_answer).collect(),
    }
}

fn get_summary(survey: &mut Survey, index: usize) -> &mut Summary {
    &mut survey.answers[index].result.as_mut().unwrap().summary
}

fn delay_members(survey: &mut Survey, indexes: impl IntoIterator<Item = usize>, cause: &str) {
    for index in indexes {
        let claim = &mut get_summary(survey, index).blocks[0];
        claim.completed_at = Some(claim.announced_at + 3_000_000);
        claim.waits = vec![Wait { cause: cause.into(), duration_us: 2_800_000 }];
    }
}

fn list_descriptions(survey: &Survey) -> Vec<String> {
    analyze_survey(survey).findings.into_iter().map(|finding| finding.description).collect()
}

#[test]
fn corrects_the_clocks_and_bounds_their_error() {
    let report = analyze_survey(&create_survey(9));
    let block = &report.blocks[0];
    assert_eq!((block.started_at, block.on_time_count), (PUBLISHED_AT, 9));
    // The round trips and the drift of the start and of the completion.
    let uncertainty_us = 20_000 + 1000 + 20_000 + 945;
    assert_eq!(block.two_thirds, Some(MeasuredTime { time_us: 550_000, uncertainty_us }));
    assert_eq!(block.last.unwrap().time_us, 580_000);
    assert_eq!(report.members[8].answer.as_ref().unwrap().clock_offset_us, 8_000_000);
    assert_eq!(report.findings, []);
}

#[test]
fn counts_a_member_without_the_witness_or_an_answer_as_infinite() {
    let mut survey = create_survey(9);
    get_summary(&mut survey, 2).blocks.clear();
    get_summary(&mut survey, 3).blocks[0].completed_at = None;
    survey.answers[4].result = Err(HandshakeError::QueriesUnsupported.into());
    let report = analyze_survey(&survey);
    let block = &report.blocks[0];
    assert_eq!((block.two_thirds.unwrap().time_us, block.last), (580_000, None));
    assert_eq!((block.on_time_count, block.late_count, block.missing_count), (6, 0, 2));
    assert_eq!(report.members[4].status, MemberStatus::Unsupported);

    survey.answers[5].result = Err(HandshakeError::Timeout("the query").into());
    let report = analyze_survey(&survey);
    assert_eq!(report.blocks[0].two_thirds, None);
    let medians_us: Vec<_> = report.regions.iter().map(|region| region.median_us).collect();
    assert_eq!(medians_us, [Some(560_000), Some(570_000), None]);
}

#[test]
fn omits_members_without_a_timeline_after_a_restart_from_the_figures() {
    let mut survey = create_survey(6);
    for index in [2, 4, 5] {
        let summary = get_summary(&mut survey, index);
        (summary.blocks, summary.started_at) = (Vec::new(), summary.replied_at);
    }
    let report = analyze_survey(&survey);
    let block = &report.blocks[0];
    assert_eq!((block.on_time_count, block.missing_count, block.unknown_count), (3, 0, 3));
    assert_eq!((block.two_thirds, block.is_two_thirds_unknown), (None, true));
    assert_eq!((block.last, block.is_last_unknown), (None, true));
    let regions: Vec<_> =
        report.regions.iter().map(|it| (it.median_us, it.unknown_count)).collect();
    assert_eq!(regions, [(Some(530_000), 0), (Some(510_000), 1), (None, 2)]);
    assert_eq!(report.findings, []);
}

#[test]
fn counts_members_whose_first_timeline_is_a_later_one_as_missing() {
    let mut survey = create_survey(6);
    for index in [2, 3, 4, 5] {
        let summary = get_summary(&mut survey, index);
        (summary.blocks, summary.first_height) = (Vec::new(), Some(u64::MAX));
    }
    let block = &analyze_survey(&survey).blocks[0];
    assert_eq!((block.missing_count, block.unknown_count, block.two_thirds), (4, 0, None));
}

#[test]
fn two_thirds_are_those_of_the_whole_roster() {
    // The counts are of six members. The expected values are whether `two_thirds` is on time and
    // whether it is unknown, and whether `last` is unknown.
    for (unknown_count, late_count, missing_count, expected) in [
        (4, 0, 0, (None, true, true)),
        (2, 0, 0, (Some(true), false, true)),
        (2, 1, 0, (None, true, true)),
        (1, 3, 0, (Some(false), false, true)),
        (1, 2, 2, (None, false, false)),
        (3, 0, 1, (None, true, false)),
        (1, 0, 3, (None, false, false)),
        (1, 0, 1, (Some(true), false, false)),
    ] {
        let mut survey = create_survey(6);
        delay_members(&mut survey, 1..=late_count, "peers");
        for index in 6 - unknown_count - missing_count..6 {
            let summary = get_summary(&mut survey, index);
            summary.blocks = Vec::new();
            if index >= 6 - unknown_count {
                summary.started_at = summary.replied_at;
            }
        }
        let block = &analyze_survey(&survey).blocks[0];
        let is_on_time = block.two_thirds.map(|it| it.time_us <= survey.deadline_us);
        let actual = (is_on_time, block.is_two_thirds_unknown, block.is_last_unknown);
        assert_eq!((actual, block.last), (expected, None), "{block:?}");
    }
}

#[test]
fn names_a_slow_region_and_a_slow_host_outside_it() {
    let mut survey = create_survey(9);
    delay_members(&mut survey, [2, 5, 4], "peers");
    delay_members(&mut survey, [4], "core");
    get_summary(&mut survey, 4).blocks[0]
        .waits
        .push(Wait { cause: "steal".into(), duration_us: 2_000_000 });
    let expected = [
        "Slow region region2: 1 block late at 2 members, median 3000 ms. They waited for peers, \
         2800 ms: offered chunks had not arrived.",
        "Slow host node4 (04040404) in region1: 1 block late, median 3000 ms. It waited for steal, \
         2000 ms: steal time.",
    ];
    assert_eq!(list_descriptions(&survey), expected);
}

#[test]
fn blames_the_producer_only_if_the_receivers_waited_for_chunks() {
    for (cause, expected) in [("offers", FindingKind::Producer), ("pacer", FindingKind::Network)] {
        let mut survey = create_survey(9);
        delay_members(&mut survey, 1..9, cause);
        let findings = analyze_survey(&survey).findings;
        let [finding] = &findings[..] else { panic!("{findings:?}") };
        assert_eq!((finding.kind, &finding.subject), (expected, &PRODUCER.to_string()));
        assert!(finding.description.contains("The publisher node0 "), "{finding:?}");
    }
}

#[test]
fn names_a_sentry_whose_announcement_left_late() {
    let mut survey = create_survey(9);
    let claim = &mut get_summary(&mut survey, 0).blocks[0];
    (claim.announced_at, claim.is_published_here) = (PUBLISHED_AT - 3_000_000, false);
    let expected = "Late announcement: node0 (00000000) in region0 claims to have known 1 block \
                    up to 3000 ms before the others. The times do not include that.";
    assert_eq!(list_descriptions(&survey), [expected]);
}

#[test]
fn reports_a_header_whose_witness_was_never_announced() {
    let mut survey = create_survey(9);
    survey.blocks[0].witness_len = None;
    (0..9).for_each(|index| get_summary(&mut survey, index).blocks.clear());
    Arc::make_mut(&mut survey.roster).nodes[3].producers.push(PRODUCER);
    let expected = "Slow producer aaaaaaaaaaaaaaaa: 1 block late at 9 members, median inf. They \
                    waited for announcement: no peer had announced the witness. The roster lists the \
                    producer at node3 (03030303).";
    assert_eq!(list_descriptions(&survey), [expected]);
}

#[test]
fn false_claims_of_one_member_change_no_other_members_figures() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let times = [0, 1, PUBLISHED_AT, REPLIED_AT, REPLIED_AT + 5_000_000, i64::MAX as u64, u64::MAX];
    let text = "\u{1b}[2J<script>\u{202e}\n".repeat(100);
    for (member_count, liar_index) in [(3, 2), (4, 0), (9, 5)].repeat(500) {
        let mut survey = create_survey(member_count);
        let expected = analyze_survey(&survey);
        let (is_published_here, claim_count) = (random.random(), random.random_range(0..3));
        let mut draw_time = || *times.choose(&mut random).unwrap();
        let claim = BlockSummary {
            block: BLOCK,
            announced_at: draw_time(),
            completed_at: Some(draw_time()).filter(|time| *time != 1),
            is_published_here,
            first_copy_sent_at: Some(draw_time()),
            estimate_mbit: u32::MAX,
            waits: vec![Wait { cause: text.clone(), duration_us: draw_time() }],
        };
        let invented_claim =
            BlockSummary { block: BlockId { height: 8, ..BLOCK }, ..claim.clone() };
        let accusation = |byte| Accusation { offender: PublicKey([byte; 32]), kind: text.clone() };
        *get_summary(&mut survey, liar_index) = Summary {
            received_at: draw_time(),
            replied_at: draw_time(),
            started_at: draw_time(),
            release: text.clone(),
            is_ready: true,
            first_height: Some(draw_time()),
            blocks: [vec![claim; claim_count], vec![invented_claim]].concat(),
            accusations: (0..200).map(|index| accusation(index / 2)).collect(),
        };
        survey.answers[liar_index].result.as_mut().unwrap().uncertainty_us = 2_000_000;

        let report = analyze_survey(&survey);
        let [block] = &report.blocks[..] else { panic!("{:?}", report.blocks) };
        assert_eq!(block.started_at, PUBLISHED_AT);
        for index in (0..member_count.into()).filter(|index| *index != liar_index) {
            assert_eq!(report.members[index], expected.members[index]);
        }
        let two_thirds = block.two_thirds.unwrap();
        assert!(
            two_thirds.time_us.abs_diff(expected.blocks[0].two_thirds.unwrap().time_us) <= 10_000
        );
        assert!(two_thirds.uncertainty_us < 70_000, "{two_thirds:?}");
        let liar = report.members[liar_index].identity;
        assert!(report.findings.iter().all(|finding| finding.subject == liar.to_string()));
        assert_eq!(report.accusations.len(), 16);
        assert!(report.accusations.iter().all(|accusation| accusation.accusers == [liar]));
        let json = serde_json::to_string(&report).unwrap();
        assert!(json.is_ascii() && !json.contains(['<', '\\']), "{json}");
    }
}
