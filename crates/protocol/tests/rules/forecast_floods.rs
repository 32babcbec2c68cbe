//! P5 for the forecasts of a live witness.

use crate::harness::*;

/// Returns a line of three nodes, and a live block of 256 chunks.
fn publish_live_block() -> (Network, Block) {
    let (mut network, block) = (Network::start_line(3), Block::new(PRODUCER, 1, 16 * MIB));
    network.hosts[2].is_faulty = true;
    network.set_filter(2, |_, message| !matches!(message, Message::Request(_)));
    network.publish_block(&block);
    network.advance_time(50);
    (network, block)
}

/// Sends node 1 as many reports as the block allows, and returns the useless bytes of node 2.
fn send_forecasts(network: &mut Network, block: &Block, get_index: fn(u32) -> u32) -> u64 {
    let build_report = |index| wire::ExpectedChunk { index, due_in_us: u32::MAX, generation: 0 };
    let message = Message::Forecast(wire::Forecast {
        offer: build_offer(block.get_commitment_id(), ChunkSummary::default()),
        backlog_us: 0,
        reply_interval_us: 0,
        chunks: (0..256).map(get_index).map(build_report).collect(),
        downstream_delays: Vec::new(),
        cancelled_indexes: Vec::new(),
    });
    (0..40).for_each(|_| network.inject_message(2, 1, &message));
    network.advance_time(30);
    network.get_peer(1, 2).useless_bytes_received
}

#[test]
fn forecasts_with_invalid_or_repeated_indexes_are_useless() {
    let [valid_bytes, invalid_bytes, repeated_bytes] = [|index| index, |index| index + 256, |_| 0]
        .map(|get_index: fn(u32) -> u32| {
            let (mut network, block) = publish_live_block();
            send_forecasts(&mut network, &block, get_index)
        });
    assert_eq!(valid_bytes, 0);
    assert!(invalid_bytes.min(repeated_bytes) > 90_000, "{invalid_bytes}, {repeated_bytes}");
}

#[test]
fn reconnect_does_not_renew_the_forecast_allowance() {
    let [quiet_bytes, flood_bytes] = [false, true].map(|is_flooding| {
        let (mut network, block) = publish_live_block();
        for _ in 0..12 {
            network.crash_node(2);
            network.start_node(2);
            network.advance_time(70);
            if is_flooding {
                send_forecasts(&mut network, &block, |index| index);
            }
        }
        network.get_node(1).get_counters().useless_bytes_received
    });
    assert!(flood_bytes > quiet_bytes + 256 * KIB as u64, "{quiet_bytes}, {flood_bytes}");
}

#[test]
fn well_formed_forecasts_without_a_chunk_count_toward_the_cap() {
    let mut network = Network::start_line(3);
    network.hosts[2].is_faulty = true;
    network.set_filter(2, |_, message| matches!(message, Message::Heartbeat(_)));
    // 270 KiB every 2 s, which is twice the rate of the cap.
    for height in 1..=4 {
        let block = Block::new(PRODUCER, height, 60 * MIB);
        network.publish_block(&block);
        network.advance_time(100);
        (0..3).for_each(|_| _ = send_forecasts(&mut network, &block, |index| index));
        network.advance_time(1810);
    }
    assert!(network.hosts[1].read_byte_counts[&2] > MIB as u64);
    assert!(network.get_peer(1, 2).useless_bytes_received > 0, "no forecast is charged as useless");
}

/// Returns true if node 1 has last told node 2 that it accepts forecasts.
fn accepts_forecasts(network: &Network) -> bool {
    let messages = network.hosts[1].sent_messages.iter().flatten();
    let mut link_uses = messages.filter_map(|message| match message {
        Message::LinkUse(link_use) => Some(link_use),
        _ => None,
    });
    link_uses.next_back().is_none_or(|it| it.accepts_forecasts)
}

/// Node 2 is honest until it adds 470 KiB of forecasts to those of `block`.
fn exceed_forecast_budget(network: &mut Network, block: &Block) {
    network.record_messages(1);
    network.publish_block(block);
    network.advance_time(100);
    (0..5).for_each(|_| _ = send_forecasts(network, block, |index| index));
    network.advance_time(DEADLINE_MS);
}

#[test]
fn link_with_suspended_forecasts_delivers_on_time_and_resumes_them() {
    let mut network = Network::start_line(3);
    exceed_forecast_budget(&mut network, &Block::new(PRODUCER, 1, 80 * MIB));
    assert!(!accepts_forecasts(&network));
    network.assert_on_time(&Block::new(PRODUCER, 2, 20 * MIB));
    network.advance_time(25_000);
    assert!(accepts_forecasts(&network));
    network.assert_on_time(&Block::new(PRODUCER, 3, 20 * MIB));
    assert_eq!(network.get_peer(1, 2).useless_bytes_received, 0);
}

/// Returns a line whose producer announces, and sends no chunk.
fn start_with_withholding_producer() -> Network {
    let mut network = Network::start_line(3);
    network.hosts[PRODUCER].is_faulty = true;
    network.set_filter(PRODUCER, |_, message| !matches!(message, Message::Chunk { .. }));
    network
}

#[test]
fn withheld_witness_suspends_no_forecasts() {
    let mut network = start_with_withholding_producer();
    exceed_forecast_budget(&mut network, &Block::new(PRODUCER, 1, 80 * MIB));
    assert!(accepts_forecasts(&network));
}

/// Node 2 sends `round_count` times 94 KiB of forecasts for each of 60 witnesses that arrive every
/// second, are as large as allowed, and are withheld. Returns the bytes that node 1 has read.
fn forecast_withheld_witnesses(network: &mut Network, round_count: usize) -> u64 {
    network.record_messages(1);
    network.hosts[2].is_faulty = true;
    network.set_filter(2, |_, message| matches!(message, Message::Heartbeat(_)));
    for height in 1..=60 {
        let block = Block::new(PRODUCER, height, 1)
            .sign_edited(PRODUCER, |commitment| commitment.witness_len = 128 * MIB as u64);
        network.inject_message(PRODUCER, 1, &block.build_announce());
        network.broadcast_header(&block);
        network.advance_time(100);
        (0..round_count).for_each(|_| _ = send_forecasts(network, &block, |index| index));
        network.advance_time(900 - 30 * round_count as u64);
    }
    network.hosts[1].read_byte_counts[&2]
}

#[test]
fn forecasts_of_withheld_witnesses_count_toward_the_cap() {
    let mut network = start_with_withholding_producer();
    let read_bytes = forecast_withheld_witnesses(&mut network, 8);
    assert!((4 * MIB as u64..=16 * MIB as u64).contains(&read_bytes), "read {read_bytes} bytes");
    assert!(network.get_peer(1, 2).useless_bytes_received > 0, "no forecast is charged as useless");
}

/// That is about twice what honest peers of a large mesh send at most.
#[test]
fn minute_of_withheld_witnesses_with_moderate_forecasts_suspends_none() {
    let mut network = start_with_withholding_producer();
    let read_bytes = forecast_withheld_witnesses(&mut network, 1);
    assert!(read_bytes > 5 * MIB as u64, "read {read_bytes} bytes");
    network.advance_time(11_000);
    let is_suspension =
        |it: &RawMessage| matches!(it, Message::LinkUse(it) if !it.accepts_forecasts);
    assert!(!network.hosts[1].sent_messages.iter().flatten().any(is_suspension));
    assert_eq!(network.get_peer(1, 2).useless_bytes_received, 0);
}
