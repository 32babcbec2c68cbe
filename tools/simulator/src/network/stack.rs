//! A node's network stack as its application sees it: dialing, closing and notifications.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_primitives::SocketSample;

use super::congestion::TcpSettings;
use super::connection::ConnectionTable;
use super::link::Link;
use super::packet::{Endpoint, NetworkEvent, Payload, SocketId, send_packet};
use super::policer::Policer;
use super::rounds::EventLoop;
use crate::calibration::{
    DOWNLINK_QUEUE_DELAY, HANDSHAKE_CPU, HANDSHAKE_MESSAGE_BYTES, HANDSHAKE_TIMEOUT,
    SAMPLE_CALL_CPU, SYN_INTERVAL, UPLINK_QUEUE_DELAY, VIRTUAL_UPLINK_QUEUE_DELAY,
};
use crate::cpu::{Cpu, Thread};
use crate::executor::Context;
use crate::time::{MICROSECOND, NEVER, Nanos};

/// After the TCP handshake: ClientHello, ServerHello, Finished with the dialer's hello, and the
/// acceptor's hello. The acceptor is connected after 2.5 round trips, and the dialer after 3.
const HANDSHAKE_STEP_COUNT: u8 = 4;

pub enum Notification<M> {
    Connected {
        socket: SocketId,
        peer: usize,
        is_outbound: bool,
    },
    DialFailed {
        peer: usize,
    },
    /// The peer closed or reset an established connection.
    Closed(SocketId),
    Message(SocketId, Arc<M>),
    SendBlocked(SocketId),
    SendUnblocked(SocketId),
}

pub struct Stack<M> {
    pub cpu: Cpu,
    pub is_listening: bool,
    /// The process is stopped. The kernel still transmits, receives and acknowledges.
    pub(super) is_suspended: bool,
    pub(super) connections: ConnectionTable<M>,
    pub(super) uplink: Link,
    pub(super) policer: Policer,
    pub(super) downlink: Link,
    pub(super) notifications: VecDeque<Notification<M>>,
    /// The connections that the next round reads.
    pub(super) readable: VecDeque<SocketId>,
    /// The connections for which the current round has queued control frames.
    pub(super) unflushed: VecDeque<SocketId>,
    pub(super) event_loop: EventLoop,
    pub(super) rng: ChaCha8Rng,
    settings: TcpSettings,
}

impl<M> Stack<M> {
    pub fn new(cpu: Cpu, settings: TcpSettings, seed: [u8; 32]) -> Self {
        let uplink_queue_delay =
            if cpu.has_steal_time() { VIRTUAL_UPLINK_QUEUE_DELAY } else { UPLINK_QUEUE_DELAY };
        Self {
            cpu,
            is_listening: false,
            is_suspended: false,
            connections: ConnectionTable::new(),
            uplink: Link::new(uplink_queue_delay),
            policer: Policer::default(),
            downlink: Link::new(DOWNLINK_QUEUE_DELAY),
            notifications: VecDeque::new(),
            readable: VecDeque::new(),
            unflushed: VecDeque::new(),
            event_loop: EventLoop::default(),
            rng: ChaCha8Rng::from_seed(seed),
            settings,
        }
    }

    /// Handles `event`. Call [`Self::start_round`] afterwards until it returns false.
    pub fn handle_event<E: From<NetworkEvent<M>>>(
        &mut self,
        event: NetworkEvent<M>,
        context: &mut Context<E>,
    ) {
        match event {
            NetworkEvent::Syn { dialer } => self.handle_syn(dialer, context),
            NetworkEvent::SynAck { socket, acceptor } => {
                if let Some(connection) = self.connections.get_mut(socket)
                    && connection.peer_socket.is_none()
                {
                    connection.peer_socket = Some(acceptor);
                    connection.handshake_deadline = Some(context.now + HANDSHAKE_TIMEOUT);
                    self.send_handshake(socket, 1, context);
                }
            }
            NetworkEvent::Segment(segment) => self.handle_segment(segment, context),
            NetworkEvent::Ack(ack) => self.handle_ack(&ack, context),
            NetworkEvent::Reset(socket) => {
                if let Some(connection) = self.connections.get_mut(socket) {
                    connection.is_reset = true;
                    self.check_readable(socket, context);
                }
            }
            NetworkEvent::HandshakeTimer(socket) => self.handle_handshake_timer(socket, context),
            NetworkEvent::DeliveryTimer(socket) => self.check_readable(socket, context),
            NetworkEvent::PacingTimer(socket) => self.handle_pacing_timer(socket, context),
            NetworkEvent::RetransmissionTimer(socket) => {
                self.handle_retransmission_timer(socket, context);
            }
            NetworkEvent::RoundTimer => {}
            NetworkEvent::UplinkTimer => self.handle_uplink_timer(context),
            NetworkEvent::DownlinkTimer => self.handle_downlink_timer(context),
        }
    }

    /// Reads the state that `event` will need; see [`crate::executor::Process::prefetch_state`].
    pub fn prefetch_state(&self, event: &NetworkEvent<M>) {
        let socket = match event {
            NetworkEvent::Segment(segment) => segment.socket,
            NetworkEvent::Ack(ack) => ack.socket,
            NetworkEvent::DeliveryTimer(socket) | NetworkEvent::PacingTimer(socket) => *socket,
            _ => return,
        };
        self.connections.prefetch_state(socket);
    }

    /// Returns the next thing that the application must handle in the current round.
    pub fn take_notification(&mut self) -> Option<Notification<M>> {
        self.notifications.pop_front()
    }

    /// Starts a connection, which ends in `Connected` or `DialFailed`.
    pub fn dial<E: From<NetworkEvent<M>>>(&mut self, peer: usize, context: &mut Context<E>) {
        let base_rtt = context.paths.get_base_rtt(context.node, peer);
        let socket = self.connections.create(context.now, peer, None, self.settings, base_rtt).id;
        self.handle_handshake_timer(socket, context);
    }

    /// Sends a SYN if one is due, and returns the time of the next.
    fn send_syn<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) -> Nanos {
        let connection = self.connections.get_mut(socket).filter(|it| it.peer_socket.is_none());
        let Some(connection) = connection else { return NEVER };
        if context.now >= connection.syn_at {
            connection.syn_at = context.now + SYN_INTERVAL;
            // The SYN and the SYN-ACK must both arrive.
            let loss_rate = context.paths.get_path(context.node, connection.peer).loss_rate;
            if self.rng.random_bool((1.0 - loss_rate).powi(2)) {
                let dialer = Endpoint { node: context.node, socket };
                send_packet(connection.peer, 0, NetworkEvent::Syn { dialer }, context);
            }
        }
        connection.syn_at
    }

    /// Closes `socket` without a notification. Bytes that have not been transmitted are discarded.
    pub fn close<E: From<NetworkEvent<M>>>(&mut self, socket: SocketId, context: &mut Context<E>) {
        if let Some(connection) = self.connections.remove(socket)
            && let (Some(remote), false) = (connection.get_remote(), connection.is_reset)
        {
            let event = NetworkEvent::Reset(remote.socket);
            send_packet(remote.node, connection.last_arrival_at + 1, event, context);
        }
    }

    /// The process has ended: the kernel resets its connections and refuses new ones.
    pub fn kill_process<E: From<NetworkEvent<M>>>(&mut self, context: &mut Context<E>) {
        for socket in self.connections.list_sockets() {
            self.close(socket, context);
        }
        (self.is_listening, self.is_suspended) = (false, false);
        self.notifications.clear();
    }

    /// Stops or continues the process.
    pub fn set_suspended<E: From<NetworkEvent<M>>>(
        &mut self,
        is_suspended: bool,
        context: &mut Context<E>,
    ) {
        self.is_suspended = is_suspended;
        if !is_suspended {
            for socket in self.connections.list_sockets() {
                self.transmit(socket, false, context);
            }
        }
    }

    pub fn find_peer(&mut self, socket: SocketId) -> Option<usize> {
        self.connections.get_mut(socket).map(|connection| connection.peer)
    }

    pub fn sample_socket(
        &mut self,
        socket: SocketId,
        now: Nanos,
        is_forced: bool,
    ) -> Option<SocketSample> {
        if is_forced {
            self.cpu.queue_task(now, Thread::EventLoop, SAMPLE_CALL_CPU);
        }
        self.connections.get_mut(socket)?.take_sample(now, is_forced)
    }

    /// Returns a connection with `peer` other than `socket` that has completed its handshake.
    pub fn find_other_socket(&self, peer: usize, socket: SocketId) -> Option<SocketId> {
        self.connections.find_established(peer, socket)
    }

    pub fn set_reads_paused<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        is_paused: bool,
        context: &mut Context<E>,
    ) {
        if let Some(connection) = self.connections.get_mut(socket) {
            connection.receiver.set_paused(is_paused);
            self.check_readable(socket, context);
        }
    }

    pub fn select_congestion_control(&mut self, socket: SocketId, now: Nanos, is_lengthened: bool) {
        if let Some(connection) = self.connections.get_mut(socket) {
            connection.policy.handle_path_change(now / MICROSECOND, is_lengthened);
        }
    }

    /// Closes `socket` after an error, and notifies the application.
    pub(super) fn fail_connection<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) {
        let Some(connection) = self.connections.get_mut(socket) else { return };
        if connection.handshake_deadline.is_none() {
            self.notifications.push_back(Notification::Closed(socket));
        } else if connection.is_outbound {
            self.notifications.push_back(Notification::DialFailed { peer: connection.peer });
        }
        self.close(socket, context);
    }

    fn handle_syn<E: From<NetworkEvent<M>>>(&mut self, dialer: Endpoint, context: &mut Context<E>) {
        let reply = if self.is_listening {
            let base_rtt = context.paths.get_base_rtt(context.node, dialer.node);
            let (now, peer_socket) = (context.now, Some(dialer.socket));
            let acceptor =
                self.connections.create(now, dialer.node, peer_socket, self.settings, base_rtt).id;
            self.handle_handshake_timer(acceptor, context);
            NetworkEvent::SynAck { socket: dialer.socket, acceptor }
        } else {
            NetworkEvent::Reset(dialer.socket)
        };
        send_packet(dialer.node, 0, reply, context);
    }

    /// Fails the connection if its handshake has timed out, and otherwise sets the timer for that.
    fn handle_handshake_timer<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) {
        match self.connections.get_mut(socket).and_then(|it| it.handshake_deadline) {
            Some(deadline) if context.now >= deadline => self.fail_connection(socket, context),
            Some(deadline) => {
                let time = deadline.min(self.send_syn(socket, context));
                context.schedule_event(time, NetworkEvent::HandshakeTimer(socket))
            }
            None => {}
        }
    }

    /// The messages that were read after `step` start at `notification_index`.
    pub(super) fn handle_handshake<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        step: u8,
        notification_index: usize,
        context: &mut Context<E>,
    ) {
        if step < HANDSHAKE_STEP_COUNT {
            self.send_handshake(socket, step + 1, context);
        }
        if step >= HANDSHAKE_STEP_COUNT - 1
            && let Some(connection) = self.connections.get_mut(socket)
        {
            connection.handshake_deadline = None;
            let (peer, is_outbound) = (connection.peer, connection.is_outbound);
            let notification = Notification::Connected { socket, peer, is_outbound };
            self.notifications.insert(notification_index, notification);
        }
    }

    fn send_handshake<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        step: u8,
        context: &mut Context<E>,
    ) {
        self.cpu.queue_task(context.now, Thread::EventLoop, HANDSHAKE_CPU);
        let payload = Payload::Handshake { step };
        self.send_payload(socket, HANDSHAKE_MESSAGE_BYTES, false, payload, context);
        self.transmit(socket, false, context);
    }
}
