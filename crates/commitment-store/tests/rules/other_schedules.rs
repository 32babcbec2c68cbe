//! A wiped node waits for the only peer that knows its lost choice, although that peer has another schedule.

use witness_commitment::Announcement;

use crate::catch_up::can_publish;
use crate::harness::*;

/// A signer that neither schedule has.
const FORMER_PRODUCER: u8 = 3;
const FIRST_TURN_HEIGHT: u64 = 192;

/// Node 0 loses its choice at height 101, which only the honest node 1 has received. Three ready peers hold
/// a conflict. Node 1 has `OTHER_PRODUCER` at that height, and in `turn_count` higher turns of node 0.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    turn_count: u64,
    turn_height_count: u64,
    /// Node 1 has `block_count` blocks of `signer` at each height of those turns.
    signer: u8,
    block_count: u16,
    /// Blocks above those turns that only node 1 has.
    history_count: u64,
    /// The lost choice is in the highest of the turns instead.
    is_choice_highest: bool,
    header_height: Option<u64>,
}

const DEFAULT_SCENARIO: Scenario = Scenario {
    turn_count: 0,
    turn_height_count: 1,
    signer: OTHER_PRODUCER,
    block_count: 1,
    history_count: 0,
    is_choice_highest: false,
    header_height: None,
};

fn add_turn(network: &mut Network, node: usize, update: ScheduleUpdate) {
    let schedule = &mut network.hosts[node].disk.schedule;
    *schedule = schedule.merge_update(&update, 0).unwrap();
}

/// Returns blocks with valid signatures only for `OTHER_PRODUCER`. A node never sends the others.
fn list_blocks(scenario: Scenario, height: u64) -> impl Iterator<Item = Announcement> {
    let template = *sign_edited(scenario.signer, height, |_| {});
    (0..scenario.block_count).map(move |index| {
        let mut announcement = template;
        announcement.commitment.block_hash.0[30..].copy_from_slice(&index.to_be_bytes());
        match scenario.signer {
            OTHER_PRODUCER => {
                *sign_edited(OTHER_PRODUCER, height, |it| *it = announcement.commitment)
            }
            _ => announcement,
        }
    })
}

fn assert_lost_choice_is_recovered(scenario: Scenario) {
    let Scenario { turn_count, turn_height_count, .. } = scenario;
    let end_height = FIRST_TURN_HEIGHT + turn_count * turn_height_count;
    let choice_height = if scenario.is_choice_highest { end_height - 1 } else { 101 };
    let (choice, conflict) = (sign_block(choice_height), sign_conflict(choice_height));
    let build_entry = |it: Announcement| ((&it.commitment).into(), it);
    let links = [(0, 1), (0, 2), (0, 3), (0, 4), (2, 3), (3, 4), (2, 4)];
    let mut network = Network::configure(5, &links);
    (2..5).for_each(|node| network.hosts[node].disk.commitments.extend([build_entry(*conflict)]));
    let mut network = network.start();
    (0..2).for_each(|node| network.wipe_node(node));

    add_turn(&mut network, 1, build_update(2, 101, end_height - 1, OTHER_PRODUCER));
    let blocks = (FIRST_TURN_HEIGHT..end_height).flat_map(|height| list_blocks(scenario, height));
    let history = (0..scenario.history_count).map(|index| *sign_block(100_000 + index));
    network.hosts[1].disk.commitments.extend(blocks.chain(history).map(build_entry));
    network.hosts[1].delay_ms = 150;
    (0..2).for_each(|node| network.start_node(node));
    network.inject_announcement(0, 1, choice);
    network.wipe_node(0);
    // A first request names only the lowest of these turns.
    for height in 1..=8 {
        add_turn(&mut network, 0, build_update(2 + height, height, height, PRODUCER));
    }
    for first_height in (FIRST_TURN_HEIGHT..end_height).step_by(turn_height_count as usize) {
        let last_height = first_height + turn_height_count - 1;
        add_turn(&mut network, 0, build_update(first_height, first_height, last_height, PRODUCER));
    }
    network.start_node(0);
    if let Some(height) = scenario.header_height {
        network.add_header(0, &sign_block(height));
    }

    let elapsed_ms = network.wait_until(|it| {
        let is_equivocated = it.get_state(0, &choice) == WitnessState::Equivocated;
        it.get_store(0).is_caught_up(choice_height)
            && (is_equivocated || it.get_accepted(0, &choice).is_some())
    });
    assert!(
        !network.is_accepted(0, &conflict),
        "node 0 has accepted a second witness after {elapsed_ms} ms: {scenario:?}"
    );
    assert_eq!(network.get_state(0, &choice), WitnessState::Equivocated);
}

#[test]
fn peer_with_another_producer_in_300_turns_is_awaited() {
    for header_height in [None, Some(5000), Some(200_000)] {
        let turn_height_count = 30;
        assert_lost_choice_is_recovered(Scenario {
            turn_count: 300,
            turn_height_count,
            header_height,
            ..DEFAULT_SCENARIO
        });
    }
}

/// The report of the choice arrives after 9 s, when polls are 1 s apart.
#[test]
fn choice_in_an_unnamed_turn_is_requested_at_once_after_a_long_history() {
    assert_lost_choice_is_recovered(Scenario { history_count: 4000, ..DEFAULT_SCENARIO });
}

#[test]
fn pages_of_new_commitments_do_not_consume_the_timeout_of_later_pages() {
    assert_lost_choice_is_recovered(Scenario {
        turn_count: 200,
        block_count: 20,
        history_count: 5000,
        ..DEFAULT_SCENARIO
    });
}

/// One page reports all of these turns, which are more than one request names.
#[test]
fn peer_with_a_former_producer_in_300_turns_is_awaited_in_the_highest() {
    assert_lost_choice_is_recovered(Scenario {
        turn_count: 300,
        signer: FORMER_PRODUCER,
        is_choice_highest: true,
        ..DEFAULT_SCENARIO
    });
}

#[test]
fn peer_that_a_former_producer_has_filled_is_awaited() {
    assert_lost_choice_is_recovered(Scenario {
        turn_count: 1,
        turn_height_count: 6 * 64,
        signer: FORMER_PRODUCER,
        block_count: 256,
        ..DEFAULT_SCENARIO
    });
}

#[test]
fn peer_with_3000_blocks_of_another_producer_is_awaited() {
    assert_lost_choice_is_recovered(Scenario {
        turn_count: 1,
        turn_height_count: 3000,
        ..DEFAULT_SCENARIO
    });
}

#[test]
fn peer_with_5000_blocks_of_another_producer_is_awaited() {
    assert_lost_choice_is_recovered(Scenario {
        turn_count: 1,
        turn_height_count: 5000,
        ..DEFAULT_SCENARIO
    });
}

#[test]
fn peer_with_another_producer_in_1200_turns_is_awaited() {
    assert_lost_choice_is_recovered(Scenario {
        turn_count: 1200,
        turn_height_count: 10,
        ..DEFAULT_SCENARIO
    });
}

/// Node 1 has seen announcements at every height before its start. Turns of 9 heights leave gaps.
fn start_after_forged_announcements(turn_count: u64, turn_height_count: u64) -> Network {
    let producers =
        [PRODUCER, OTHER_PRODUCER].map(|it| sign_edited(it, 1, |_| {}).commitment.producer);
    let mut network = Network::configure_line(2);
    let build_turn = |index: u64| Turn {
        first_height: 10 * index,
        last_height: 10 * index + turn_height_count - 1,
        producer: producers[index as usize % 2],
    };
    let update = ScheduleUpdate { version: 1, turns: (0..turn_count).map(build_turn).collect() };
    let schedule = Schedule::default().merge_update(&update, 0).unwrap();
    network.hosts.iter_mut().for_each(|host| host.disk.schedule = schedule.clone());
    network.hosts[1].disk.unscheduled_heights = vec![0..=20_000];
    network.start()
}

fn assert_restart_after_forged_announcements(turn_count: u64, turn_height_count: u64) {
    let mut network = start_after_forged_announcements(turn_count, turn_height_count);
    let elapsed_ms = network.restart_node(0);
    assert!(elapsed_ms <= 1500, "{turn_count} turns take {elapsed_ms} ms");
}

#[test]
fn forged_announcements_in_many_turns_do_not_delay_a_restart() {
    assert_restart_after_forged_announcements(2000, 10);
}

#[test]
fn forged_announcements_in_2000_gaps_do_not_delay_a_restart() {
    assert_restart_after_forged_announcements(2000, 9);
}

#[test]
fn forged_announcements_in_200_gaps_do_not_delay_a_restart() {
    assert_restart_after_forged_announcements(200, 9);
}

#[test]
fn forged_announcements_in_30_gaps_delay_no_turn() {
    let mut network = start_after_forged_announcements(30, 9);
    network.crash_node(0);
    network.start_node(0);
    let elapsed_ms = network.wait_until(|it| (0..30).all(|turn| can_publish(it, 0, 10 * turn + 1)));
    assert!(elapsed_ms <= 1500, "some turns are unconfirmed for {elapsed_ms} ms");
}

/// Nodes 1 and 2 lack 20 turns of the wiped node 0, and have lost its announcements there. Node 3 has the
/// turns and no announcement. Node 0 restarts with only the first or the last common turn, and then gets all.
#[test]
fn losses_in_many_gaps_prevent_signing_after_a_second_restart() {
    let build_turn = |index: u64| {
        let signer = if index % 2 == 1 { PRODUCER } else { OTHER_PRODUCER };
        build_update(1, 10 * index + 1, 10 * index + 10, signer)
    };
    for known_turn_index in [0, 40] {
        let mut network = Network::configure(5, &[(0, 1), (0, 2), (1, 2), (0, 3), (3, 4)]);
        network.hosts.iter_mut().for_each(|host| host.disk.schedule = Schedule::default());
        for node in 1..5 {
            (0..=40)
                .filter(|index| node > 2 || index % 2 == 0)
                .for_each(|index| add_turn(&mut network, node, build_turn(index)));
        }
        (1..3).for_each(|node| network.hosts[node].disk.unscheduled_heights = vec![11..=400]);
        (1..5).for_each(|node| network.start_node(node));
        network.advance_time(3000);
        network.start_node(0);
        network.update_schedule(0, &build_turn(known_turn_index));
        network.advance_time(3000);
        network.restart_node(0);
        let turns = (0..=40).flat_map(|index| build_turn(index).turns).collect();
        network.update_schedule(0, &ScheduleUpdate { version: 1, turns });
        network.advance_time(4000);
        assert!(!can_publish(&network, 0, 71), "node 0 can sign height 71 again");
    }
}

/// Node 0 is wiped. Only node 4 has its choice, in the last of `turn_count` turns, and replies after 0.6 s.
/// It has another producer there. Returns the network and the turns of node 0, which has no schedule yet.
fn start_beside_slow_holder(turn_count: u64) -> (Network, Vec<Turn>) {
    let links = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (2, 3), (4, 5)];
    let (mut network, height) = (Network::configure(6, &links), 10 * turn_count);
    let choice = sign_block(height);
    network.hosts[4].disk.commitments.insert((&choice.commitment).into(), *choice);
    (4..6)
        .for_each(|node| add_turn(&mut network, node, build_update(2, 1, height, OTHER_PRODUCER)));
    network.hosts[4].disk.unscheduled_heights = vec![1..=height];
    (1..6).for_each(|node| network.start_node(node));
    network.advance_time(3000);
    network.hosts[4].delay_ms = 300;
    network.hosts[0].disk.schedule = Schedule::default();
    network.start_node(0);
    // The holder's own requests would delay the other frames to node 0, which arrive in order.
    network.advance_time(2000);
    let build_turn = |index: u64| {
        let signer = if (turn_count - index) % 2 == 1 { PRODUCER } else { FORMER_PRODUCER };
        build_update(1, 10 * index + 1, 10 * index + 10, signer).turns[0]
    };
    (network, (0..turn_count).map(build_turn).collect())
}

fn assert_choice_precedes_signing(network: &mut Network, height: u64) {
    let elapsed_ms = network.wait_until(|it| can_publish(it, 0, height));
    assert!(
        network.is_accepted(0, &sign_block(height)),
        "height {height} is confirmed after {elapsed_ms} ms"
    );
}

#[test]
fn slow_holder_is_awaited_if_a_turn_arrives_before_its_first_reply() {
    let (mut network, turns) = start_beside_slow_holder(2);
    network.update_schedule(0, &ScheduleUpdate { version: 1, turns: turns[..1].to_vec() });
    network.advance_time(100);
    network.update_schedule(0, &ScheduleUpdate { version: 1, turns });
    assert_choice_precedes_signing(&mut network, 20);
}

#[test]
fn slow_holder_is_awaited_if_the_first_request_does_not_name_the_turn_of_a_header() {
    for turn_count in [6, 100] {
        let (mut network, turns) = start_beside_slow_holder(turn_count);
        network.update_schedule(0, &ScheduleUpdate { version: 1, turns });
        network.advance_time(200);
        network.add_header(0, &sign_block(10 * turn_count));
        assert_choice_precedes_signing(&mut network, 10 * turn_count);
    }
}
