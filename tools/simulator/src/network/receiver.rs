//! The receiving half of a connection: in-order delivery and the receive window.

use std::collections::VecDeque;

use witness_primitives::socket_policy::{LARGE_SOCKET_BUFFER_BYTES, SOCKET_BUFFER_BYTES};

use super::packet::{NetworkEvent, Payload, Segment, SocketId};
use super::queue::InlineQueue;
use crate::calibration::{PAUSED_BUFFER_BYTES, READ_BYTES_AFTER_PAUSE, READ_BYTES_MAX};
use crate::executor::Context;
use crate::time::{NEVER, Nanos};

/// The receiver sends a window update when the window has grown by this much since the last one.
const WINDOW_UPDATE_BYTES: u64 = 1 << 20;

struct ReceivedBurst<M> {
    ready_at: Nanos,
    end_offset: u64,
    payload: Option<Payload<M>>,
}

pub struct Receiver<M> {
    queue: InlineQueue<ReceivedBurst<M>>,
    /// Bursts that found the downlink's buffer full. They stand for the peer's retransmissions.
    pub dropped_segments: VecDeque<Segment<M>>,
    consumed_offset: u64,
    advertised_window_end: u64,
    buffer_bytes: u64,
    /// The last burst lost a packet, and no later packet has revealed that to the sender.
    has_tail_loss: bool,
    /// The lost bytes that no acknowledgment has reported yet.
    pub unreported_lost_len: u32,
    /// The time of the latest delivery timer.
    delivery_at: Nanos,
    pub is_paused: bool,
    /// The next round reads this connection.
    pub is_readable: bool,
    read_len_max: u64,
    /// From a pause until reads have emptied the socket, as in the daemon.
    pub is_buffer_reduced: bool,
}

impl<M> Receiver<M> {
    pub fn new() -> Self {
        Self {
            queue: InlineQueue::new(),
            dropped_segments: VecDeque::new(),
            consumed_offset: 0,
            advertised_window_end: SOCKET_BUFFER_BYTES,
            buffer_bytes: SOCKET_BUFFER_BYTES,
            has_tail_loss: false,
            unreported_lost_len: 0,
            delivery_at: NEVER,
            is_paused: false,
            is_readable: false,
            read_len_max: READ_BYTES_AFTER_PAUSE,
            is_buffer_reduced: false,
        }
    }

    /// Appends a burst that can be read at `ready_at`, once all earlier bursts have been read.
    pub fn push(&mut self, ready_at: Nanos, end_offset: u64, payload: Option<Payload<M>>) {
        self.queue.push_back(ReceivedBurst { ready_at, end_offset, payload });
    }

    pub fn enlarge_buffer(&mut self) {
        self.buffer_bytes = LARGE_SOCKET_BUFFER_BYTES;
    }

    pub fn get_consumed_len(&self) -> u64 {
        self.consumed_offset
    }

    pub fn record_tail_loss(&mut self) {
        self.has_tail_loss = true;
    }

    /// Replaces the timeout of a tail loss by a fast retransmission that arrives at `repaired_at`.
    pub fn reveal_tail_loss(&mut self, repaired_at: Nanos) {
        if std::mem::take(&mut self.has_tail_loss)
            && let Some(burst) = self.queue.back_mut()
        {
            burst.ready_at = burst.ready_at.min(repaired_at);
        }
    }

    pub fn get_next_ready_time(&self) -> Nanos {
        self.queue.front().map_or(NEVER, |burst| burst.ready_at)
    }

    /// Makes sure that a timer fires when the first burst of the queue is ready.
    pub fn set_delivery_timer<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) {
        let ready_at = self.get_next_ready_time();
        if ready_at != NEVER && ready_at != self.delivery_at {
            self.delivery_at = ready_at;
            context.schedule_event(ready_at, NetworkEvent::DeliveryTimer(socket));
        }
    }

    /// Returns whether every byte that has arrived has been read.
    pub fn is_drained(&self) -> bool {
        self.queue.is_empty() && self.dropped_segments.is_empty()
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
        if is_paused {
            (self.is_buffer_reduced, self.read_len_max) = (true, READ_BYTES_AFTER_PAUSE);
        }
    }

    /// Reads the bursts that are ready at `time`, as far as one call takes them. Returns their length.
    pub fn read_payloads(
        &mut self,
        time: Nanos,
        mut handle_payload: impl FnMut(Payload<M>),
    ) -> u64 {
        let start_offset = self.consumed_offset;
        while self.consumed_offset - start_offset < self.read_len_max {
            let Some(burst) = self.queue.pop_front_if(|burst| burst.ready_at <= time) else {
                self.is_buffer_reduced = false;
                break;
            };
            self.consumed_offset = burst.end_offset;
            burst.payload.into_iter().for_each(&mut handle_payload);
        }
        self.read_len_max = READ_BYTES_MAX.min(2 * self.read_len_max);
        self.consumed_offset - start_offset
    }

    fn get_window_end(&self) -> u64 {
        self.consumed_offset
            + if self.is_buffer_reduced { PAUSED_BUFFER_BYTES } else { self.buffer_bytes }
    }

    pub fn needs_window_update(&self) -> bool {
        self.get_window_end() >= self.advertised_window_end + WINDOW_UPDATE_BYTES
    }

    /// Returns the end of the receive window, and records it as advertised.
    pub fn advertise_window(&mut self) -> u64 {
        self.advertised_window_end = self.get_window_end();
        self.advertised_window_end
    }
}
