//! The rounds of the daemon's event loop: it reads each ready socket once, executes the core's
//! actions, and writes each socket once. What arrives during a round waits for the next one.

use super::packet::{NetworkEvent, Payload, SocketId};
use super::stack::{Notification, Stack};
use crate::calibration::{FRAME_CPU, READ_CALL_CPU, RECEIVE_CPU_PER_BYTE};
use crate::cpu::{Thread, compute_byte_cost};
use crate::executor::Context;
use crate::time::{MICROSECOND, Nanos};

/// A round or a read that is due this soon happens at once, which saves an event. Its CPU time
/// still delays whatever the node sends in response.
pub const IMMEDIATE_DELAY: Nanos = 25 * MICROSECOND;

#[derive(Default)]
pub struct EventLoop {
    /// Set while a round waits for the previous one or for a core.
    next_round_at: Option<Nanos>,
    /// No round starts before this time.
    sleep_end: Nanos,
    /// What the current round has read.
    read_len: u64,
    /// A socket has refused a write of the current round.
    pub is_congested: bool,
    pub round_count: u64,
}

impl<M> Stack<M> {
    /// Starts a round if there is something to do and the event loop has a core; `has_work` says
    /// that the application has something to do. If it returns true, handle the notifications, send,
    /// and call [`Self::finish_round`]. Otherwise an event will come when a round can start.
    pub fn start_round<E: From<NetworkEvent<M>>>(
        &mut self,
        has_work: bool,
        context: &mut Context<E>,
    ) -> bool {
        let now = context.now;
        let start = match self.event_loop.next_round_at {
            _ if self.is_suspended || now < self.event_loop.sleep_end => return false,
            None if !has_work && self.notifications.is_empty() && self.readable.is_empty() => {
                return false;
            }
            None => self.cpu.request_round(now),
            Some(time) if time > now => return false,
            // Threads that have started since the estimate may have delayed the previous round.
            Some(_) => self.cpu.estimate_idle_time(now, Thread::EventLoop),
        };
        self.event_loop.next_round_at = (start > now + IMMEDIATE_DELAY).then_some(start);
        if self.event_loop.next_round_at.is_some() {
            context.schedule_event(start, NetworkEvent::RoundTimer);
            return false;
        }
        (self.event_loop.read_len, self.event_loop.is_congested) = (0, false);
        for _ in 0..self.readable.len() {
            let Some(socket) = self.readable.pop_front() else { break };
            self.read_socket(socket, context);
        }
        true
    }

    /// Writes the control frames that the round has queued. Unless work is waiting, the event loop
    /// then sleeps until the time that `get_round_end` returns for the bytes read.
    pub fn finish_round<E: From<NetworkEvent<M>>>(
        &mut self,
        get_round_end: impl FnOnce(usize) -> Nanos,
        context: &mut Context<E>,
    ) {
        while let Some(socket) = self.unflushed.pop_front() {
            self.transmit(socket, false, context);
        }
        let event_loop = &mut self.event_loop;
        let sleep_end = get_round_end(event_loop.read_len as usize);
        event_loop.round_count += 1;
        if sleep_end > context.now
            && !event_loop.is_congested
            && self.notifications.is_empty()
            && self.readable.is_empty()
        {
            event_loop.sleep_end = sleep_end;
            context.schedule_event(sleep_end, NetworkEvent::RoundTimer);
        }
    }

    /// Queues `socket` for the next round if it has something to read, or sets a timer for that.
    pub(super) fn check_readable<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) {
        let Some(connection) = self.connections.get_mut(socket) else { return };
        let (is_reset, receiver) = (connection.is_reset, &mut connection.receiver);
        if receiver.is_paused || receiver.is_readable {
            return;
        }
        let read_at = context.now.max(self.event_loop.sleep_end) + IMMEDIATE_DELAY;
        receiver.is_readable =
            receiver.get_next_ready_time() <= read_at || (is_reset && receiver.is_drained());
        if receiver.is_readable {
            self.readable.push_back(socket);
        } else {
            receiver.set_delivery_timer(socket, context);
        }
    }

    /// One read call, whose messages become notifications.
    fn read_socket<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) {
        let Some(connection) = self.connections.get_mut(socket) else { return };
        let receiver = &mut connection.receiver;
        receiver.is_readable = false;
        if receiver.is_paused {
            return;
        }
        if connection.is_reset && receiver.is_drained() {
            return self.fail_connection(socket, context);
        }
        let (earlier_count, mut handshake_step) = (self.notifications.len(), None);
        let len = receiver.read_payloads(context.now + IMMEDIATE_DELAY, |payload| match payload {
            Payload::Handshake { step } => handshake_step = Some(step),
            Payload::Message(message) => {
                self.notifications.push_back(Notification::Message(socket, message));
            }
            Payload::Batch(messages) => (self.notifications)
                .extend(messages.into_iter().map(|it| Notification::Message(socket, it))),
        });
        self.event_loop.read_len += len;
        connection.send_window_update(context);
        let frame_count = (self.notifications.len() - earlier_count) as u64;
        if len > 0 && frame_count == 0 {
            connection.partial_read_at = Some(context.now);
        }
        let cost =
            READ_CALL_CPU + frame_count * FRAME_CPU + compute_byte_cost(len, RECEIVE_CPU_PER_BYTE);
        self.cpu.queue_task(context.now, Thread::EventLoop, cost);
        if let Some(step) = handshake_step {
            self.handle_handshake(socket, step, earlier_count, context);
        }
        self.check_readable(socket, context);
    }
}
