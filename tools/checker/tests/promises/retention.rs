//! Confirmed witnesses are readable until they are final.

use witness_checker::*;

use crate::fixture::*;

/// Every publish call succeeds. At the end the producer reads `read_blocks`, with height 1 final.
fn build_audit(read_blocks: &[usize]) -> Fixture {
    let mut fixture = Fixture::new("");
    for block in 0..4 {
        fixture.add_record(6100, 0, Event::PublishFinished { block, error: None });
    }
    fixture.add_record(END_MS - 100, 0, Event::AuditStarted { finalized_height: 1 });
    for &block in read_blocks {
        let content = fixture.get_content(block);
        fixture.add_record(
            END_MS,
            0,
            Event::WitnessRead { block, client: Client::Reader, content },
        );
    }
    fixture
}

#[test]
fn producer_must_read_each_confirmed_witness_above_finality() {
    let fixture = build_audit(&[1, 2, 3]);
    fixture.assert_rules(&[]);
    assert_eq!(fixture.build_report().coverage.retained_witness_count, 3);
    build_audit(&[0, 1, 3]).assert_rules(&[Rule::LostWitness]);
}

#[test]
fn unconfirmed_witness_may_be_missing() {
    let mut fixture = build_audit(&[1, 3]);
    fixture.records.retain(|it| it.event != Event::PublishFinished { block: 2, error: None });
    fixture.assert_rules(&[]);
}
