//! One end of a connection, and the table of a node's connections.

use witness_primitives::SocketSample;
use witness_primitives::socket_policy::{SOCKET_SAMPLE_INTERVAL_US, SocketPolicy};

use super::congestion::TcpSettings;
use super::packet::{Ack, Endpoint, NetworkEvent, Payload, SocketId, send_packet};
use super::queue::InlineQueue;
use super::receiver::Receiver;
use super::sender::Sender;
use crate::calibration::{
    CONNECT_TIMEOUT, FRAME_CPU, HANDSHAKE_TIMEOUT, SEND_BLOCKED_BYTES, SEND_CPU_PER_BYTE,
    WRITE_BYTES_MAX, WRITE_CALL_CPU,
};
use crate::cpu::{Cpu, Thread, compute_byte_cost};
use crate::executor::Context;
use crate::time::{MICROSECOND, NEVER, Nanos};

/// The low bits of a [`SocketId`] index the table; the high bits are a serial number.
const SLOT_BITS: u32 = 24;
/// Control frames that are written together share a TLS record of up to this length.
const BATCH_BYTES_MAX: u32 = 16 << 10;

pub struct Connection<M> {
    pub id: SocketId,
    pub peer: usize,
    /// `None` until the dialer has received the SYN-ACK.
    pub peer_socket: Option<SocketId>,
    pub is_outbound: bool,
    /// `None` once the handshake has completed.
    pub handshake_deadline: Option<Nanos>,
    /// The peer has closed its end. Bytes that were received before can still be read.
    pub is_reset: bool,
    pub is_waiting_for_uplink: bool,
    pub is_pacing_timer_set: bool,
    /// The application has been notified that sending is blocked.
    is_send_blocked: bool,
    /// When the last segment arrives at the peer. Jitter never reorders a connection.
    pub last_arrival_at: Nanos,
    /// When the dialer sends its next SYN.
    pub syn_at: Nanos,
    /// When a send causes the next [`SocketSample`], and the last one's `is_retransmitting`.
    sample_state: (Nanos, Option<bool>),
    /// The last read that completed no frame, unless a sample has reported it.
    pub partial_read_at: Option<Nanos>,
    pub retransmission_at: Nanos,
    /// When the path was last seen blocked.
    pub blocked_at: Nanos,
    /// The daemon's queues, with each message's length. Control messages overtake bulk ones.
    control_queue: InlineQueue<(u32, Payload<M>)>,
    bulk_queue: InlineQueue<(u32, Payload<M>)>,
    queued_len: u64,
    /// The round of the last write call, and the bytes of that call.
    last_write: (u64, u64),
    pub policy: SocketPolicy,
    pub sender: Sender<M>,
    pub receiver: Receiver<M>,
}

impl<M> Connection<M> {
    pub fn get_remote(&self) -> Option<Endpoint> {
        self.peer_socket.map(|socket| Endpoint { node: self.peer, socket })
    }

    /// Returns whether no other frame of the same class is queued.
    pub fn enqueue(&mut self, len: u32, is_bulk: bool, payload: Payload<M>) -> bool {
        self.queued_len += u64::from(len);
        let queue = if is_bulk { &mut self.bulk_queue } else { &mut self.control_queue };
        let is_first = queue.is_empty();
        queue.push_back((len, payload));
        is_first
    }

    /// Writes messages until the kernel accepts no more, and charges the event loop.
    pub fn write_queued_messages(&mut self, now: Nanos, round_index: u64, cpu: &mut Cpu) {
        if self.sender.get_unaccepted_len() > 0 {
            self.sender.accept_writes(true);
        }
        while self.queued_len > 0
            && self.sender.get_unaccepted_len() == 0
            && let Some((len, payload)) =
                self.take_control_frames().or_else(|| self.bulk_queue.pop_front_if(|_| true))
        {
            let frame_count = if let Payload::Batch(frames) = &payload { frames.len() } else { 1 };
            let mut cost =
                frame_count as u64 * FRAME_CPU + compute_byte_cost(len.into(), SEND_CPU_PER_BYTE);
            if self.last_write.0 != round_index || self.last_write.1 >= WRITE_BYTES_MAX {
                self.last_write = (round_index, 0);
                cost += WRITE_CALL_CPU;
            }
            self.last_write.1 += u64::from(len);
            self.queued_len -= u64::from(len);
            self.sender.enqueue(now, cpu.run_task(now, Thread::EventLoop, cost), len, payload);
            self.sender.accept_writes(false);
        }
    }

    /// Takes the control frames that fit one batch. Returns them with their length.
    fn take_control_frames(&mut self) -> Option<(u32, Payload<M>)> {
        let (mut len, first) = match self.control_queue.pop_front_if(|_| true)? {
            (len, Payload::Message(message)) if !self.control_queue.is_empty() => (len, message),
            frame => return Some(frame),
        };
        let mut messages = vec![first];
        // Handshake messages precede all others.
        while let Some((frame_len, Payload::Message(message))) =
            self.control_queue.pop_front_if(|frame| len + frame.0 <= BATCH_BYTES_MAX)
        {
            len += frame_len;
            messages.push(message);
        }
        Some((len, Payload::Batch(messages.into())))
    }

    /// Notifies the peer if reads have opened the receive window by much.
    pub fn send_window_update<E: From<NetworkEvent<M>>>(&mut self, context: &mut Context<E>) {
        if self.receiver.needs_window_update()
            && let Some(remote) = self.get_remote()
        {
            let ack = Ack {
                socket: remote.socket,
                offset: 0,
                sent_at: 0,
                window_end: self.receiver.advertise_window(),
                is_window_reduced: false,
                lost_len: 0,
            };
            send_packet(remote.node, 0, NetworkEvent::Ack(ack), context);
        }
    }

    /// Notes that outstanding data meets a blocked path, and starts the retransmission timer.
    pub fn record_blocked_path<E: From<NetworkEvent<M>>>(&mut self, context: &mut Context<E>) {
        self.blocked_at = context.now;
        if self.retransmission_at == NEVER {
            self.retransmission_at = context.now + self.sender.get_retransmission_timeout();
            context
                .schedule_event(self.retransmission_at, NetworkEvent::RetransmissionTimer(self.id));
        }
    }

    /// Applies the decisions of `policy`, as the daemon does before a send.
    pub fn apply_policy(&mut self, now: Nanos) {
        if !self.policy.is_update_due(now / MICROSECOND) {
            return;
        }
        let state = self.sender.get_tcp_state(self.receiver.get_consumed_len());
        let changes = self.policy.update_state(now / MICROSECOND, &state);
        changes.restart.into_iter().for_each(|it| self.sender.restart_controller(now, it));
        let [enlarges_receive_buffer, enlarges_send_buffer] = changes.enlarges_buffers;
        if enlarges_receive_buffer {
            self.receiver.enlarge_buffer();
        }
        if enlarges_send_buffer {
            self.sender.enlarge_buffer();
        }
    }

    /// Samples the socket as the daemon does, but omits a sample that tells the core nothing new.
    pub fn take_sample(&mut self, now: Nanos, is_forced: bool) -> Option<SocketSample> {
        if now < self.sample_state.0 && !is_forced {
            return None;
        }
        self.apply_policy(now);
        let needs_replacement = self.policy.needs_replacement();
        let is_retransmitting = self.sender.is_retransmitting();
        let state = (now + SOCKET_SAMPLE_INTERVAL_US * MICROSECOND, Some(is_retransmitting));
        let has_changed =
            std::mem::replace(&mut self.sample_state, state).1 != state.1 || needs_replacement;
        (is_forced || has_changed || self.partial_read_at.is_some()).then(|| SocketSample {
            receive_idle_us: self.partial_read_at.take().map_or(NEVER, |it| now - it) / MICROSECOND,
            is_retransmitting,
            min_rtt_us: self.sender.get_handshake_rtt() / MICROSECOND,
            backlog_bytes: self.queued_len + self.sender.get_unacknowledged_len(),
            retransmitted_bytes: self.sender.get_retransmitted_len(),
            needs_replacement,
        })
    }

    /// Returns the new value of the application's send-blocked flag if it has changed.
    pub fn update_send_blocked(&mut self) -> Option<bool> {
        let unwritten_len = self.queued_len + self.sender.get_unaccepted_len();
        let is_blocked = unwritten_len >= SEND_BLOCKED_BYTES;
        (std::mem::replace(&mut self.is_send_blocked, is_blocked) != is_blocked)
            .then_some(is_blocked)
    }
}

pub struct ConnectionTable<M> {
    slots: Vec<Option<Connection<M>>>,
    free_slots: Vec<usize>,
    created_count: u64,
}

fn get_slot(socket: SocketId) -> usize {
    (socket.0 & ((1 << SLOT_BITS) - 1)) as usize
}

impl<M> ConnectionTable<M> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), free_slots: Vec::new(), created_count: 0 }
    }

    /// Creates a connection that is outbound unless the peer's socket is already known.
    pub fn create(
        &mut self,
        now: Nanos,
        peer: usize,
        peer_socket: Option<SocketId>,
        settings: TcpSettings,
        base_rtt: Nanos,
    ) -> &mut Connection<M> {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.created_count += 1;
        let timeout = if peer_socket.is_none() { CONNECT_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        let policy = SocketPolicy::new(
            now / MICROSECOND,
            settings.get_algorithm_setting(),
            base_rtt / MICROSECOND,
        );
        self.slots[slot].insert(Connection {
            id: SocketId(self.created_count << SLOT_BITS | slot as u64),
            peer,
            peer_socket,
            is_outbound: peer_socket.is_none(),
            handshake_deadline: Some(now + timeout),
            is_reset: false,
            is_waiting_for_uplink: false,
            is_pacing_timer_set: false,
            is_send_blocked: false,
            last_arrival_at: 0,
            syn_at: now,
            sample_state: (0, None),
            partial_read_at: None,
            retransmission_at: NEVER,
            blocked_at: 0,
            control_queue: InlineQueue::new(),
            bulk_queue: InlineQueue::new(),
            queued_len: 0,
            last_write: (u64::MAX, 0),
            sender: Sender::new(policy.get_algorithm(), settings, now, base_rtt),
            receiver: Receiver::new(),
            policy,
        })
    }

    pub fn get_mut(&mut self, socket: SocketId) -> Option<&mut Connection<M>> {
        self.slots.get_mut(get_slot(socket))?.as_mut().filter(|connection| connection.id == socket)
    }

    pub fn prefetch_state(&self, socket: SocketId) {
        if let Some(Some(connection)) = self.slots.get(get_slot(socket)) {
            std::hint::black_box((
                connection.id,
                connection.receiver.get_next_ready_time(),
                connection.receiver.needs_window_update(),
                connection.sender.has_outstanding_data(),
            ));
        }
    }

    pub fn remove(&mut self, socket: SocketId) -> Option<Connection<M>> {
        self.get_mut(socket)?;
        self.free_slots.push(get_slot(socket));
        self.slots[get_slot(socket)].take()
    }

    pub fn find_established(&self, peer: usize, except: SocketId) -> Option<SocketId> {
        let is_other = |it: &&Connection<M>| it.peer == peer && it.id != except;
        let mut connections = self.slots.iter().flatten().filter(is_other);
        connections.find(|it| it.handshake_deadline.is_none()).map(|it| it.id)
    }

    pub fn list_sockets(&self) -> Vec<SocketId> {
        self.slots.iter().flatten().map(|connection| connection.id).collect()
    }
}
