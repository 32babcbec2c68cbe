//! From the application's send call to the path: windows, the uplink and retransmission timeouts.

use std::sync::Arc;

use rand::Rng;

use super::packet::{Ack, Endpoint, NetworkEvent, Payload, Segment, SocketId, get_wire_len};
use super::sender::SendBlock;
use super::stack::{Notification, Stack};
use crate::calibration::{BURST_BYTES_MAX, BURST_DURATION_MAX, MSS_BYTES};
use crate::cpu::Thread;
use crate::executor::Context;
use crate::time::NEVER;

impl<M> Stack<M> {
    /// Queues a frame of `len` bytes. A frame that is not bulk overtakes queued bulk frames, and is
    /// written with the next bulk frame or at the end of the round.
    pub fn send<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        len: u32,
        is_bulk: bool,
        message: Arc<M>,
        context: &mut Context<E>,
    ) {
        self.send_payload(socket, len, is_bulk, Payload::Message(message), context);
    }

    /// Starts the retransmission timers of the connections that a new partition has cut.
    pub fn handle_partition<E: From<NetworkEvent<M>>>(&mut self, context: &mut Context<E>) {
        for socket in self.connections.list_sockets() {
            self.transmit(socket, false, context);
        }
    }

    pub(super) fn send_payload<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        len: u32,
        is_bulk: bool,
        payload: Payload<M>,
        context: &mut Context<E>,
    ) {
        let Some(connection) = self.connections.get_mut(socket) else { return };
        if connection.is_reset {
            return self.fail_connection(socket, context);
        }
        connection.apply_policy(context.now);
        let is_first = connection.enqueue(len, is_bulk, payload);
        if is_bulk {
            self.transmit(socket, false, context);
        } else if is_first {
            self.unflushed.push_back(socket);
        } else if connection.update_send_blocked() == Some(true) {
            // Behind a closed window, no acknowledgment causes another write.
            self.notifications.push_back(Notification::SendBlocked(socket));
        }
    }

    pub(super) fn handle_ack<E: From<NetworkEvent<M>>>(
        &mut self,
        ack: &Ack,
        context: &mut Context<E>,
    ) {
        let Some(connection) = self.connections.get_mut(ack.socket) else { return };
        let base_rtt = context.paths.get_base_rtt(context.node, connection.peer);
        connection.sender.handle_ack(context.now, ack, base_rtt);
        if ack.sent_at > connection.blocked_at && !connection.sender.is_awaiting_retransmission() {
            connection.retransmission_at = NEVER;
        }
        if connection.sender.has_outstanding_data() {
            self.transmit(ack.socket, false, context);
        }
    }

    pub(super) fn handle_pacing_timer<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) {
        if let Some(connection) = self.connections.get_mut(socket) {
            connection.is_pacing_timer_set = false;
            self.transmit(socket, false, context);
        }
    }

    pub(super) fn handle_uplink_timer<E: From<NetworkEvent<M>>>(
        &mut self,
        context: &mut Context<E>,
    ) {
        while let Some(socket) = self.uplink.take_turn(context.now) {
            if let Some(connection) = self.connections.get_mut(socket) {
                connection.is_waiting_for_uplink = false;
                self.transmit(socket, true, context);
            }
        }
        if let Some(time) = self.uplink.finish_turns() {
            context.schedule_event(time, NetworkEvent::UplinkTimer);
        }
    }

    /// The timer runs only on a blocked path. The receiver models the recovery from random loss.
    pub(super) fn handle_retransmission_timer<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) {
        let Some(connection) = self.connections.get_mut(socket) else { return };
        if connection.retransmission_at > context.now {
            return;
        }
        connection.retransmission_at = NEVER;
        if !connection.sender.has_outstanding_data() {
            return;
        }
        let (node, peer) = (context.node, connection.peer);
        let is_open =
            !context.paths.is_blocked(node, peer) && !context.paths.is_blocked(peer, node);
        connection.sender.handle_retransmission_timeout(context.now, is_open);
        if is_open {
            // The acknowledgment of this probe replaces those that were dropped.
            self.emit_burst(socket, 0, true, context);
        }
        self.transmit(socket, false, context);
    }

    /// Transmits as much as the windows, the pacer and the uplink allow. With `has_turn`, the first
    /// burst has already waited for the uplink.
    pub(super) fn transmit<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        mut has_turn: bool,
        context: &mut Context<E>,
    ) {
        let (now, node, paths) = (context.now, context.node, context.paths);
        let Some(connection) = self.connections.get_mut(socket) else { return };
        let peer = connection.peer;
        let is_blocked = paths.is_blocked(node, peer);
        let is_ack_blocked = paths.is_blocked(peer, node);
        let len_max = paths.get_bottleneck_bytes(node, peer, BURST_DURATION_MAX);
        let len_max = len_max.clamp(2 * MSS_BYTES, BURST_BYTES_MAX);

        while let Some(connection) = self.connections.get_mut(socket) {
            if !self.is_suspended {
                connection.write_queued_messages(now, self.event_loop.round_count, &mut self.cpu);
            }
            if connection.is_waiting_for_uplink || connection.is_reset {
                break;
            }
            if is_blocked || connection.sender.is_awaiting_retransmission() {
                connection.sender.send_into_blocked_path();
                break;
            }
            match connection.sender.get_next_burst_len(now, len_max) {
                Ok(len) if std::mem::take(&mut has_turn) || self.uplink.can_admit(now, len) => {
                    self.emit_burst(socket, len, is_ack_blocked, context);
                }
                Ok(_) => {
                    connection.is_waiting_for_uplink = true;
                    if let Some(time) = self.uplink.wait_for_turn(socket) {
                        context.schedule_event(time, NetworkEvent::UplinkTimer);
                    }
                }
                Err(SendBlock::PacedUntil(time)) if !connection.is_pacing_timer_set => {
                    connection.is_pacing_timer_set = true;
                    context.schedule_event(time, NetworkEvent::PacingTimer(socket));
                }
                Err(_) => break,
            }
        }

        let Some(connection) = self.connections.get_mut(socket) else { return };
        if (is_blocked || is_ack_blocked) && connection.sender.has_outstanding_data() {
            connection.record_blocked_path(context);
        }
        self.event_loop.is_congested |= connection.sender.get_unaccepted_len() > 0;
        match connection.update_send_blocked() {
            Some(true) => self.notifications.push_back(Notification::SendBlocked(socket)),
            Some(false) => self.notifications.push_back(Notification::SendUnblocked(socket)),
            None => {}
        }
    }

    /// Charges the kernel and the uplink for the next `len` bytes, and schedules their arrival.
    fn emit_burst<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        len: u32,
        needs_ack: bool,
        context: &mut Context<E>,
    ) {
        let (now, node) = (context.now, context.node);
        let Some(connection) = self.connections.get_mut(socket) else { return };
        let Some(remote) = connection.get_remote() else { return };
        let burst = connection.sender.take_burst(now, len, needs_ack);

        let duration = context.paths.attachments[node].get_uplink_time(get_wire_len(len));
        // The kernel and the link work at the same time, and the slower one sets the rate.
        let cost = self.cpu.compute_burst_cost(len);
        let kernel_start = self.cpu.run_task(now, Thread::Egress, cost).saturating_sub(duration);
        let start = self.uplink.reserve_time(now.max(burst.written_at).max(kernel_start), duration);

        let rtt = context.paths.get_base_rtt(node, remote.node);
        let policed_count = (context.paths.attachments[node].policed_mbit)
            .map_or(0, |mbit| self.policer.count_drops(start, get_wire_len(len), mbit, rtt));
        let start = start + u64::from(policed_count) * rtt;

        let path = context.paths.get_path(node, remote.node);
        let jitter = if path.jitter > 0 { self.rng.random_range(0..=path.jitter) } else { 0 };
        let arrival = (start + path.delay + jitter).max(connection.last_arrival_at + 1);
        connection.last_arrival_at = arrival;
        let segment = Segment {
            socket: remote.socket,
            source: Endpoint { node, socket },
            len,
            end_offset: burst.end_offset,
            sent_at: now,
            last_bit_at: arrival + duration.max(burst.pacing_duration),
            requests_ack: burst.requests_ack,
            was_dropped: false,
            policed_count,
            payload: burst.payload,
        };
        context.send_event(remote.node, arrival, NetworkEvent::Segment(segment));
    }
}
