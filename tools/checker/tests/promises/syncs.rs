//! A range arrives whole, in order and within its limit.

use witness_checker::*;

use crate::fixture::*;

/// Node 1 reads the first three blocks from 6,500 ms on, and node 2 is the archive.
fn build_sync(sections: &str, reads: &[(i64, usize)]) -> Fixture {
    let mut fixture = Fixture::new(&format!(
        "{sections}\n[history]\narchive_indexes = [2]\n\
         syncs = [{{ node = 1, at_ms = 6500, first_height = 1, last_height = 3, limit_ms = 1000 }}]"
    ));
    for &(time_ms, block) in reads {
        let content = fixture.get_content(block);
        fixture.add_record(time_ms, 1, Event::WitnessRead { block, client: Client::Sync, content });
    }
    fixture
}

#[test]
fn sync_must_be_whole_ordered_and_within_its_limit() {
    let fixture = build_sync("", &[(6600, 0), (6700, 1), (6800, 2)]);
    fixture.assert_rules(&[]);
    assert_eq!(fixture.build_report().syncs[0].duration_ms, Some(300.0));
    for reads in [
        &[(6600, 0), (6700, 1)][..],
        &[(6600, 0), (6700, 1), (7600, 2)],
        &[(6600, 1), (6650, 0), (6700, 1), (6800, 2)],
    ] {
        build_sync("", reads).assert_rules(&[Rule::UnfinishedSync]);
    }
}

#[test]
fn sync_is_due_only_while_its_node_and_an_archive_work() {
    for (node, is_due) in [(1, false), (2, false), (3, true)] {
        let fault = build_fault("pause", &[node], "at_ms = 7000");
        assert_eq!(build_sync(&fault, &[]).build_report().syncs[0].is_due, is_due, "node {node}");
    }
}
