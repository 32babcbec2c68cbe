//! The exact peer counts at which catch-up has a quorum, and at which it stops waiting for readiness.

use crate::catch_up::can_publish;
use crate::harness::*;

pub fn report_catching_up(reply: &mut SyncReply) {
    (reply.stage, reply.catch_up) = (witness_wire::SyncStage::CatchingUp, None);
}

/// Node 0 has seven peers. Those above `ready_count` reply at once that they are catching up.
fn start_with_ready_peers(ready_count: usize) -> Network {
    let mut network = Network::configure(8, &Vec::from_iter((1..8).map(|peer| (0, peer)))).start();
    for host in &mut network.hosts[ready_count + 1..] {
        host.reply_filter = Some(Box::new(report_catching_up));
    }
    network
}

#[test]
fn start_waits_for_the_readiness_of_the_other_peers_unless_three_are_ready() {
    for (ready_count, expected_ms) in [(2, 1000..=1100), (3, 0..=100)] {
        let elapsed_ms = start_with_ready_peers(ready_count).restart_node(0);
        assert!(expected_ms.contains(&elapsed_ms), "{elapsed_ms} ms with {ready_count} peers");
    }
}

#[test]
fn rollback_restarts_the_wait_for_the_readiness_of_the_other_peers() {
    for (ready_count, expected_ms) in [(2, 1000..=1100), (3, 0..=100)] {
        let mut network = start_with_ready_peers(ready_count);
        network.call_store(0, |store, now| store.set_finalized_height(now, 10));
        network.advance_time(5000);
        let view = ChainView::from_schedule(1, &build_update(1, 1, 100, PRODUCER));
        network.call_store(0, |store, now| store.update_chain(now, &view)).unwrap();
        let elapsed_ms = network.wait_until(|network| can_publish(network, 0, 10));
        assert!(expected_ms.contains(&elapsed_ms), "{elapsed_ms} ms with {ready_count} peers");
    }
}

/// The other half could form a quorum at the same time.
#[test]
fn half_of_a_full_mesh_is_no_quorum() {
    let mut network = Network::configure_full_mesh(4).start();
    (0..4).for_each(|node| network.crash_node(node));
    (0..2).for_each(|node| network.start_node(node));
    network.advance_time(10_000);
    assert!(!network.is_ready(0) && !network.is_ready(1));
    network.start_node(2);
    network.wait_until_ready(0);
}
