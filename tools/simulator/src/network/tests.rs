//! The network model against closed forms.

use witness_scenario::{CongestionControl, GroupSection};

use super::*;
use crate::calibration::{
    FRAME_CPU, READ_CALL_CPU, RECEIVE_CPU_PER_BYTE, ROUND_CPU, WAKEUP_CPU, WRITE_CALL_CPU,
};
use crate::cpu::{Cpu, compute_byte_cost};
use crate::executor::{Context, Executor, Process};
use crate::time::{MILLISECOND, Nanos, SECOND, from_milliseconds, to_seconds};

const CHUNK_LEN: u32 = 65_536;
const MIB: f64 = 1_048_576.0;

struct Flow {
    socket: SocketId,
    is_blocked: bool,
    sent_count: u32,
    target_count: u32,
}

/// Sends numbered chunks as fast as its connections take them, and logs what it receives.
struct Peer {
    stack: Stack<u32>,
    flows: Vec<Flow>,
    connected_at: Option<Nanos>,
    failed_at: Option<Nanos>,
    received: Vec<(Nanos, u32)>,
}

impl Peer {
    fn find_writable_flow(&self) -> Option<usize> {
        self.flows.iter().position(|flow| !flow.is_blocked && flow.sent_count < flow.target_count)
    }

    fn run(&mut self, context: &mut Context<NetworkEvent<u32>>) {
        while self.stack.start_round(self.find_writable_flow().is_some(), context) {
            loop {
                if let Some(notification) = self.stack.take_notification() {
                    self.handle_notification(notification, context.now);
                } else if let Some(index) = self.find_writable_flow() {
                    let flow = &mut self.flows[index];
                    self.stack.send(flow.socket, CHUNK_LEN, true, flow.sent_count.into(), context);
                    flow.sent_count += 1;
                } else {
                    break;
                }
            }
            self.stack.finish_round(|_| 0, context);
        }
    }

    fn handle_notification(&mut self, notification: Notification<u32>, now: Nanos) {
        match notification {
            Notification::Connected { socket, .. } => {
                self.connected_at = Some(now);
                self.flows.push(Flow { socket, is_blocked: false, sent_count: 0, target_count: 0 });
            }
            Notification::DialFailed { .. } | Notification::Closed(_) => self.failed_at = Some(now),
            Notification::Message(_, number) => self.received.push((now, *number)),
            Notification::SendBlocked(socket) | Notification::SendUnblocked(socket) => {
                let flow = self.flows.iter_mut().find(|flow| flow.socket == socket).unwrap();
                flow.is_blocked = matches!(notification, Notification::SendBlocked(_));
            }
        }
    }
}

impl Process for Peer {
    type Event = NetworkEvent<u32>;

    fn handle_event(&mut self, event: Self::Event, context: &mut Context<Self::Event>) {
        self.stack.handle_event(event, context);
        self.run(context);
    }
}

#[derive(Clone, Copy)]
struct Conditions {
    node_count: usize,
    mbit: f64,
    rtt_ms: f64,
    loss_rate: f64,
    congestion_control: CongestionControl,
    slow_start_after_idle: bool,
}

const SHORT_PATH: Conditions = Conditions {
    node_count: 2,
    mbit: 1000.0,
    rtt_ms: 2.0,
    loss_rate: 0.0,
    congestion_control: CongestionControl::Cubic,
    slow_start_after_idle: true,
};
const LONG_PATH: Conditions = Conditions { rtt_ms: 100.0, ..SHORT_PATH };
const LONG_BBR_PATH: Conditions =
    Conditions { congestion_control: CongestionControl::Bbr, ..LONG_PATH };

/// A star: node 0 has dialed every other node.
struct Network {
    executor: Executor<Peer>,
    now: Nanos,
}

impl Network {
    fn connect(conditions: Conditions) -> Self {
        let Conditions { node_count, mbit, congestion_control, slow_start_after_idle, .. } =
            conditions;
        let settings = TcpSettings { congestion_control, slow_start_after_idle };
        let build_peer = |node: usize| {
            let mut stack = Stack::new(
                Cpu::new((&GroupSection::default()).into(), [0; 32]),
                settings,
                [node as u8; 32],
            );
            stack.is_listening = true;
            Peer {
                stack,
                flows: Vec::new(),
                connected_at: None,
                failed_at: None,
                received: Vec::new(),
            }
        };
        let delay = from_milliseconds(conditions.rtt_ms / 2.0);
        let path = Path { delay, jitter: 0, loss_rate: conditions.loss_rate };
        let paths =
            Paths::new(vec![Attachment::new(0, Some(mbit), Some(mbit)); node_count], |_, _| path);
        let executor = Executor::new((0..node_count).map(build_peer).collect(), paths, 1);
        let mut network = Self { executor, now: 0 };
        for node in 1..node_count {
            network.update_peer(0, |peer, context| peer.stack.dial(node, context));
        }
        network.advance_by(SECOND);
        network
    }

    fn advance_by(&mut self, duration: Nanos) {
        self.now += duration;
        self.executor.advance_to(self.now);
    }

    fn get_peer(&self, node: usize) -> &Peer {
        self.executor.get_process(node)
    }

    fn update_peer(
        &mut self,
        node: usize,
        action: impl FnOnce(&mut Peer, &mut Context<NetworkEvent<u32>>),
    ) {
        self.executor.update_process(node, |peer, context| {
            action(peer, context);
            peer.run(context);
        });
    }

    fn send_chunks(&mut self, node: usize, count: u32) {
        self.update_peer(node, |peer, _| {
            peer.flows.iter_mut().for_each(|flow| flow.target_count += count)
        });
    }

    /// Sends `count` chunks from node 0 to node 1. Returns the seconds until the last one arrives.
    fn measure_transfer(&mut self, count: u32) -> f64 {
        let (start, expected_count) = (self.now, self.get_peer(1).received.len() + count as usize);
        self.send_chunks(0, count);
        while self.get_peer(1).received.len() < expected_count {
            assert!(self.now < start + 600 * SECOND, "the transfer has stalled");
            self.advance_by(MILLISECOND);
        }
        let received = &self.get_peer(1).received;
        assert!(received.iter().map(|message| message.1).eq(0..expected_count as u32));
        to_seconds(received[expected_count - 1].0 - start)
    }

    fn set_partition(&mut self, node: usize, partition: Option<Partition>) {
        self.executor.paths.attachments[node].partition = partition;
        (0..2).for_each(|node| {
            self.update_peer(node, |peer, context| peer.stack.handle_partition(context))
        });
    }
}

#[track_caller]
fn assert_close(actual: f64, expected: f64, tolerance: f64) {
    let error = (actual / expected - 1.0).abs();
    assert!(error <= tolerance, "expected {expected} within {tolerance}, found {actual}");
}

/// The seconds that `chunk_count` chunks occupy a link, with framing.
fn compute_link_time(chunk_count: u32, mbit: f64) -> f64 {
    f64::from(chunk_count * CHUNK_LEN) * 1.06 * 8.0 / (mbit * 1e6)
}

#[test]
fn handshake_takes_three_round_trips() {
    let network = Network::connect(LONG_PATH);
    assert_close(to_seconds(network.get_peer(0).connected_at.unwrap()), 0.3, 0.01);
    assert_close(to_seconds(network.get_peer(1).connected_at.unwrap()), 0.25, 0.01);
}

#[test]
fn warm_transfer_runs_at_link_rate_less_framing() {
    for mbit in [10.0, 1000.0, 5000.0] {
        let mut network = Network::connect(Conditions { mbit, ..SHORT_PATH });
        network.measure_transfer(960);
        assert_close(network.measure_transfer(960), compute_link_time(960, mbit) + 0.001, 0.01);
    }
}

#[test]
fn receiving_thread_limits_a_very_fast_link() {
    let mut network = Network::connect(Conditions { mbit: 100_000.0, rtt_ms: 0.0, ..SHORT_PATH });
    // One read takes four chunks.
    let chunk_cost = (ROUND_CPU + READ_CALL_CPU) / 4
        + FRAME_CPU
        + compute_byte_cost(CHUNK_LEN.into(), RECEIVE_CPU_PER_BYTE);
    assert_close(network.measure_transfer(9600), to_seconds(9600 * chunk_cost), 0.02);
}

#[test]
fn flows_share_an_uplink_equally() {
    let mut network = Network::connect(Conditions { node_count: 9, ..SHORT_PATH });
    let start = network.now;
    network.send_chunks(0, 240);
    network.advance_by(5 * SECOND);
    for node in 1..9 {
        let (end, number) = *network.get_peer(node).received.last().unwrap();
        assert_eq!(number, 239);
        assert_close(to_seconds(end - start), compute_link_time(8 * 240, 1000.0), 0.03);
    }
}

#[test]
fn flows_share_a_downlink_also_when_its_buffer_overflows() {
    for mbit in [100.0, 1000.0] {
        let mut network = Network::connect(Conditions { node_count: 9, mbit, ..SHORT_PATH });
        let start = network.now;
        (1..9).for_each(|node| network.send_chunks(node, 240));
        network.advance_by(30 * SECOND);
        let received = &network.get_peer(0).received;
        assert_eq!(received.len(), 8 * 240);
        let duration = to_seconds(received.last().unwrap().0 - start);
        assert_close(duration, compute_link_time(8 * 240, mbit), 0.03);
    }
}

#[test]
fn slow_start_doubles_ten_segments_each_round_trip() {
    // 1 MiB is 725 segments: six rounds carry 10 × (2^6 - 1) = 630, and the seventh the rest.
    assert_close(Network::connect(LONG_PATH).measure_transfer(16), 6.5 * 0.1, 0.02);
    let bbr_time = Network::connect(LONG_BBR_PATH).measure_transfer(16);
    assert!((0.65..0.85).contains(&bbr_time), "BBR took {bbr_time} s");
}

#[test]
fn socket_buffer_limits_the_rate_of_a_long_path() {
    for conditions in [LONG_PATH, LONG_BBR_PATH] {
        let mut network = Network::connect(conditions);
        network.measure_transfer(1280);
        // Of the 64 chunks that fit, two are still unread when the receiver advertises its window.
        assert_close(network.measure_transfer(3200), 3200.0 / 62.0 * 0.1 + 0.05, 0.03);
    }
}

#[test]
fn only_cubic_with_slow_start_after_idle_resets_its_window() {
    let measure_after_idle = |conditions| {
        let mut network = Network::connect(conditions);
        network.measure_transfer(640);
        network.advance_by(4 * SECOND);
        network.measure_transfer(16)
    };
    assert_close(measure_after_idle(LONG_PATH), 0.65, 0.02);
    let warm_time = 0.05 + compute_link_time(16, 1000.0);
    assert_close(
        measure_after_idle(Conditions { slow_start_after_idle: false, ..LONG_PATH }),
        warm_time,
        0.02,
    );
    assert!(measure_after_idle(LONG_BBR_PATH) < 0.1);
}

#[test]
fn random_loss_limits_cubic_as_the_mathis_formula_predicts() {
    let (rtt_ms, loss_rate) = (10.0, 0.001);
    let mut network = Network::connect(Conditions { rtt_ms, loss_rate, ..SHORT_PATH });
    let expected_rate = 1448.0 / (rtt_ms / 1e3) * (1.5 / loss_rate).sqrt();
    assert_close(400.0 * MIB / network.measure_transfer(6400), expected_rate, 0.25);
}

#[test]
fn random_loss_delays_bbr_without_lowering_its_rate() {
    let mut network =
        Network::connect(Conditions { mbit: 100.0, loss_rate: 0.001, ..LONG_BBR_PATH });
    network.measure_transfer(320);
    assert_close(network.measure_transfer(640), compute_link_time(640, 100.0), 0.1);
    // A hole holds back the chunks behind it for a round trip.
    let gaps = network.get_peer(1).received[320..].windows(2).map(|pair| pair[1].0 - pair[0].0);
    assert!(gaps.max().unwrap() > 90 * MILLISECOND);
}

#[test]
fn partition_ends_at_the_next_retransmission() {
    for (node, is_outbound_only) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut network = Network::connect(LONG_PATH);
        network.set_partition(node, Some(Partition { id: 0, is_outbound_only }));
        let start = network.now;
        network.send_chunks(0, 1);
        network.advance_by(3 * SECOND);
        network.set_partition(node, None);
        // The timeouts of 300, 600, 1,200 and 2,400 ms end at 4.5 s.
        network.advance_by(1500 * MILLISECOND);
        assert_eq!(network.get_peer(1).received, []);
        network.advance_by(5 * SECOND);
        assert!(network.get_peer(1).received[0].0 > start + 4500 * MILLISECOND);
        network.measure_transfer(16);
    }
}

#[test]
fn unread_connection_blocks_the_sender_after_one_socket_buffer() {
    let set_stopped: [fn(&mut Peer, bool, &mut Context<_>); 2] = [
        |peer, is_stopped, context| peer.stack.set_suspended(is_stopped, context),
        |peer, is_stopped, context| {
            peer.stack.set_reads_paused(peer.flows[0].socket, is_stopped, context)
        },
    ];
    for (set_stopped, buffer_chunk_count) in set_stopped.into_iter().zip([64, 2]) {
        let mut network = Network::connect(SHORT_PATH);
        network.update_peer(1, |peer, context| set_stopped(peer, true, context));
        network.send_chunks(0, 200);
        network.advance_by(SECOND);
        // The receive buffer, one or two unsent chunks in the kernel, and one or two in the driver.
        let sender_count = network.get_peer(0).flows[0].sent_count - buffer_chunk_count;
        assert!((2..=4).contains(&sender_count), "sender_count is {sender_count}");
        assert_eq!(network.get_peer(1).received, []);
        network.update_peer(1, |peer, context| set_stopped(peer, false, context));
        network.advance_by(SECOND);
        assert_eq!(network.get_peer(1).received.len(), 200);
    }
}

#[test]
fn control_message_overtakes_the_chunks_that_the_kernel_has_not_accepted() {
    let mut network = Network::connect(LONG_PATH);
    network.send_chunks(0, 20);
    network.update_peer(0, |peer, context| {
        peer.stack.send(peer.flows[0].socket, 50, false, u32::MAX.into(), context);
        peer.stack.finish_round(|_| 0, context);
    });
    network.advance_by(2 * SECOND);
    assert_eq!(network.get_peer(1).received[3].1, u32::MAX);
}

#[test]
fn crash_resets_connections_and_refuses_new_ones() {
    let mut network = Network::connect(LONG_PATH);
    network.update_peer(1, |peer, context| peer.stack.kill_process(context));
    network.advance_by(SECOND);
    assert_eq!(network.get_peer(0).failed_at, Some(SECOND + 50 * MILLISECOND));
    network.update_peer(0, |peer, context| peer.stack.dial(1, context));
    network.advance_by(SECOND);
    assert_eq!(network.get_peer(0).failed_at, Some(2 * SECOND + 100 * MILLISECOND));
}

#[test]
fn control_frames_of_one_round_share_a_write_and_a_read() {
    let mut network = Network::connect(SHORT_PATH);
    let get_cpu_times =
        |network: &Network| [0, 1].map(|node| network.get_peer(node).stack.cpu.get_relay_time());
    let before = get_cpu_times(&network);
    network.update_peer(0, |peer, context| {
        (0..10).for_each(|number| {
            peer.stack.send(peer.flows[0].socket, 20, false, number.into(), context)
        });
        peer.stack.finish_round(|_| 0, context);
    });
    network.advance_by(SECOND);
    assert!(network.get_peer(1).received.iter().map(|message| message.1).eq(0..10));
    let expected_costs = [WRITE_CALL_CPU, WAKEUP_CPU + READ_CALL_CPU].map(|it| it + 10 * FRAME_CPU);
    for (node, after) in get_cpu_times(&network).into_iter().enumerate() {
        assert_close((after - before[node]) as f64, expected_costs[node] as f64, 0.01);
    }
}

#[test]
fn busy_event_loop_reads_late_and_in_batches() {
    let mut network = Network::connect(SHORT_PATH);
    network.measure_transfer(960);
    let (start, cost) = (network.now, 50 * MILLISECOND);
    network.update_peer(1, |peer, _| {
        peer.stack.cpu.queue_task(start, crate::cpu::Thread::EventLoop, cost);
    });
    network.measure_transfer(3);
    let times: Vec<_> = network.get_peer(1).received[960..].iter().map(|it| it.0).collect();
    assert_eq!(times, [times[0]; 3]);
    assert_close((times[0] - start) as f64, cost as f64, 0.01);
}
