//! One end of a connection, and the table of a node's connections.

use std::collections::VecDeque;

use super::congestion::TcpSettings;
use super::packet::{Endpoint, NetworkEvent, Payload, SocketId};
use super::receiver::Receiver;
use super::sender::Sender;
use crate::calibration::{CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT, SEND_BLOCKED_BYTES};
use crate::executor::Context;
use crate::time::{NEVER, Nanos};

/// The low bits of a [`SocketId`] index the table; the high bits are a serial number.
const SLOT_BITS: u32 = 24;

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
    /// The application has been told to stop sending.
    is_send_blocked: bool,
    /// When the last segment arrives at the peer. Jitter never reorders a connection.
    pub last_arrival_at: Nanos,
    pub retransmission_at: Nanos,
    /// When the path was last seen blocked.
    pub blocked_at: Nanos,
    /// The daemon's queues, with each message's length. Control messages overtake bulk ones.
    control_queue: VecDeque<(u32, Payload<M>)>,
    bulk_queue: VecDeque<(u32, Payload<M>)>,
    queued_len: u64,
    pub sender: Sender<M>,
    pub receiver: Receiver<M>,
}

impl<M> Connection<M> {
    pub fn get_remote(&self) -> Option<Endpoint> {
        self.peer_socket.map(|socket| Endpoint { node: self.peer, socket })
    }

    pub fn enqueue(&mut self, now: Nanos, len: u32, is_bulk: bool, payload: Payload<M>) {
        if self.queued_len == 0 && self.sender.get_unaccepted_len() == 0 {
            self.sender.enqueue(now, len, payload);
            self.sender.accept_writes(false);
        } else {
            self.queued_len += u64::from(len);
            let queue = if is_bulk { &mut self.bulk_queue } else { &mut self.control_queue };
            queue.push_back((len, payload));
        }
    }

    /// Writes messages until the kernel accepts no more.
    pub fn write_queued_messages(&mut self, now: Nanos) {
        if self.sender.get_unaccepted_len() > 0 {
            self.sender.accept_writes(true);
        }
        while self.queued_len > 0
            && self.sender.get_unaccepted_len() == 0
            && let Some((len, payload)) =
                self.control_queue.pop_front().or_else(|| self.bulk_queue.pop_front())
        {
            self.queued_len -= u64::from(len);
            self.sender.enqueue(now, len, payload);
            self.sender.accept_writes(false);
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
            retransmission_at: NEVER,
            blocked_at: 0,
            control_queue: VecDeque::new(),
            bulk_queue: VecDeque::new(),
            queued_len: 0,
            sender: Sender::new(settings, now, base_rtt),
            receiver: Receiver::new(settings.socket_buffer_bytes),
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

    pub fn list_sockets(&self) -> Vec<SocketId> {
        self.slots.iter().flatten().map(|connection| connection.id).collect()
    }
}
