//! A node starts from edited records, as after a downgrade or a manual repair.
#![no_main]

use witness_commitment::PublicKey;
use witness_fuzz::{Edit, FIXTURE, NodeDriver, apply_edits};
use witness_protocol::*;

fn build_records() -> Vec<Record> {
    let get_announcement = |selector| *FIXTURE.get_witness(selector).announcement;
    let equivocation = Equivocation { first: get_announcement(0), second: get_announcement(1) };
    let turn = Turn { first_height: 1, last_height: 9, producer: FIXTURE.producers[0] };
    let turns =
        vec![turn, Turn { first_height: 10, last_height: 19, producer: FIXTURE.producers[1] }];
    let mut driver = NodeDriver::start(0, StoredState::default(), true);
    driver.update_schedule(0, &ScheduleUpdate { version: 2, turns }).unwrap();
    let pending = Roster { effective_height: 5, ..FIXTURE.signed_roster.clone() };
    driver.node.update_roster(0, Roster { signatures: Vec::new(), ..pending }.into()).unwrap();
    driver.check_actions();
    let evidence = Evidence {
        id: 1,
        chain_id: FIXTURE.chain_id.clone(),
        offender: PublicKey([1; 32]),
        is_proof: true,
        offense: Offense::Equivocation(equivocation),
    };
    let records = [
        StoreRecord::Commitment(get_announcement(0)),
        StoreRecord::Commitment(get_announcement(3)),
        StoreRecord::Equivocation(equivocation),
        StoreRecord::View(ChainView { epoch: 1, ..driver.node.get_chain_view().clone() }),
        StoreRecord::Finalized(1),
        StoreRecord::Evidence(evidence),
        StoreRecord::LastEvidenceId(1),
        StoreRecord::Expired { producer: FIXTURE.producers[1], height: 0 },
    ];
    records.into_iter().map(Record::Store).chain([Record::Rosters(driver.stored.rosters)]).collect()
}

libfuzzer_sys::fuzz_target!(|edits: [Vec<Edit>; 9]| {
    let mut stored = StoredState::default();
    stored.bodies.insert(FIXTURE.get_witness(0).id);
    for (record, edits) in build_records().iter().zip(&edits) {
        match serde_json::from_slice(&apply_edits(&serde_json::to_vec(record).unwrap(), edits)) {
            Ok(decoded) => stored.apply_record(decoded),
            Err(error) => assert!(!edits.is_empty(), "{error}"),
        }
    }
    let mut driver = NodeDriver::start(0, stored, true);
    driver.make_ready();
    driver.advance_time(1_000_000);
    driver.check_queries();
});
