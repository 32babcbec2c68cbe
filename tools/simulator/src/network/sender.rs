//! The sending half of a connection: the send queue, the windows, pacing and retransmission.
//!
//! Offsets count stream bytes. In increasing order: acknowledged, sent, accepted by the kernel, queued
//! by the application.

use witness_primitives::socket_policy::{
    Algorithm, LARGE_SOCKET_BUFFER_BYTES, SOCKET_BUFFER_BYTES, TcpState,
};

use super::bbr::Bbr;
use super::congestion::{Acknowledgment, Controller, TcpSettings};
use super::packet::{Ack, Payload};
use super::queue::InlineQueue;
use crate::calibration::{
    MSS_BYTES, RETRANSMISSION_MARGIN, RETRANSMISSION_TIMEOUT_MAX, UNSENT_LIMIT_BYTES,
};
use crate::time::{MICROSECOND, Nanos};

const EARLY_SEND_MAX: Nanos = 500 * MICROSECOND;
/// Short messages are acknowledged cumulatively, once per `ACK_INTERVAL_BYTES` bytes, which saves an event each.
const ACK_INTERVAL_BYTES: u64 = 2 * MSS_BYTES as u64;

/// Why the sender cannot transmit now.
pub enum SendBlock {
    Empty,
    Window,
    PacedUntil(Nanos),
}

/// Consecutive packets that leave together. A burst never spans two messages.
pub struct Burst<M> {
    pub end_offset: u64,
    pub requests_ack: bool,
    /// When the event loop has written the message.
    pub written_at: Nanos,
    /// How long pacing spreads the burst.
    pub pacing_duration: Nanos,
    /// The message that this burst completes.
    pub payload: Option<Payload<M>>,
}

struct WrittenMessage<M> {
    end_offset: u64,
    written_at: Nanos,
    payload: Payload<M>,
}

pub struct Sender<M> {
    queue: InlineQueue<WrittenMessage<M>>,
    acknowledged_offset: u64,
    ack_requested_offset: u64,
    sent_offset: u64,
    accepted_offset: u64,
    queued_offset: u64,
    /// The end of the peer's receive window.
    window_end: u64,
    buffer_bytes: u64,
    /// Bytes after `sent_offset` that went into a blocked path and await the retransmission timeout.
    dropped_len: u64,
    retransmitted_len: u64,
    next_send_at: Nanos,
    base_rtt: Nanos,
    timeout_count: u32,
    controller: Controller,
    settings: TcpSettings,
    handshake_rtt: Nanos,
}

impl<M> Sender<M> {
    pub fn new(algorithm: Algorithm, settings: TcpSettings, now: Nanos, base_rtt: Nanos) -> Self {
        Self {
            queue: InlineQueue::new(),
            acknowledged_offset: 0,
            ack_requested_offset: 0,
            sent_offset: 0,
            accepted_offset: 0,
            queued_offset: 0,
            window_end: SOCKET_BUFFER_BYTES,
            buffer_bytes: SOCKET_BUFFER_BYTES,
            dropped_len: 0,
            retransmitted_len: 0,
            next_send_at: 0,
            base_rtt,
            timeout_count: 0,
            controller: Controller::new(algorithm, settings, now, base_rtt),
            settings,
            handshake_rtt: base_rtt,
        }
    }

    /// Selects `algorithm` anew. The window is kept.
    pub fn restart_controller(&mut self, now: Nanos, algorithm: Algorithm) {
        if let (Controller::Bbr(bbr), Algorithm::Bbr) = (&mut self.controller, algorithm) {
            return bbr.restart_estimate();
        }
        let window_bytes = self.controller.get_window_bytes();
        self.controller = Controller::new(algorithm, self.settings, now, self.base_rtt);
        match &mut self.controller {
            Controller::Cubic(cubic) => cubic.set_window_bytes(window_bytes),
            Controller::Bbr(bbr) => bbr.resume_stream(now, window_bytes, self.acknowledged_offset),
        }
    }

    pub fn enlarge_buffer(&mut self) {
        self.buffer_bytes = LARGE_SOCKET_BUFFER_BYTES;
    }

    /// Unlike the kernel's, the smoothed round trip follows only the path, and not its queues.
    pub fn get_tcp_state(&self, received_bytes: u64) -> TcpState {
        TcpState {
            smoothed_rtt_us: self.base_rtt / MICROSECOND,
            min_rtt_us: self.handshake_rtt / MICROSECOND,
            has_unsent_bytes: self.accepted_offset > self.sent_offset,
            is_recovering: self.is_retransmitting(),
            lost_packet_count: self.retransmitted_len / u64::from(MSS_BYTES),
            carried_bytes: [received_bytes, self.acknowledged_offset],
        }
    }

    /// Appends a message to the application's queue. Call [`Self::accept_writes`] afterwards.
    pub fn enqueue(&mut self, now: Nanos, written_at: Nanos, len: u32, payload: Payload<M>) {
        if self.queue.is_empty() {
            let (in_flight, timeout) = (self.get_in_flight(), self.get_retransmission_timeout());
            match &mut self.controller {
                Controller::Cubic(cubic) if in_flight == 0 => {
                    cubic.restart_after_idle(now, timeout)
                }
                Controller::Cubic(_) => {}
                Controller::Bbr(bbr) => {
                    if in_flight < bbr.get_window_bytes() {
                        bbr.record_application_limit(self.sent_offset);
                    }
                }
            }
        }
        self.queued_offset += u64::from(len);
        self.queue.push_back(WrittenMessage {
            end_offset: self.queued_offset,
            written_at,
            payload,
        });
    }

    /// Moves queued bytes into the kernel, up to the unsent limit. A writer that was blocked resumes
    /// only below half of the limit.
    pub fn accept_writes(&mut self, was_blocked: bool) {
        let transmitted_offset = self.sent_offset + self.dropped_len;
        let threshold = if was_blocked { UNSENT_LIMIT_BYTES / 2 } else { UNSENT_LIMIT_BYTES };
        if self.accepted_offset - transmitted_offset < threshold {
            // The kernel checks the limit before each socket buffer, so it overshoots by one.
            let limit = transmitted_offset + UNSENT_LIMIT_BYTES + u64::from(MSS_BYTES) * 8;
            self.accepted_offset = self.queued_offset.min(limit);
        }
    }

    /// Returns the bytes that the application has queued and the kernel has not accepted.
    pub fn get_unaccepted_len(&self) -> u64 {
        self.queued_offset - self.accepted_offset
    }

    /// Short messages request no acknowledgment, and count as delivered once they are sent.
    pub fn get_unacknowledged_len(&self) -> u64 {
        self.get_in_flight() + self.queued_offset - self.sent_offset
    }

    pub fn get_retransmitted_len(&self) -> u64 {
        self.retransmitted_len
    }

    /// Returns the length of the next burst, which is at most `len_max`.
    pub fn get_next_burst_len(&mut self, now: Nanos, len_max: u32) -> Result<u32, SendBlock> {
        let &WrittenMessage { end_offset, written_at, .. } =
            self.queue.front().ok_or(SendBlock::Empty)?;
        let pending_len = end_offset.min(self.accepted_offset) - self.sent_offset;
        let pending_len = pending_len.min(u64::from(len_max));
        if pending_len == 0 {
            return Err(SendBlock::Empty);
        }
        let congestion_window = self.controller.get_window_bytes().min(self.buffer_bytes);
        let congestion_room = congestion_window.saturating_sub(self.get_in_flight());
        let room = congestion_room.min(self.window_end - self.sent_offset);
        // Like TSO deferral: wait for an acknowledgment instead of sending a fragment of the window.
        if room < pending_len.min(congestion_window / 3) {
            if let (Controller::Cubic(cubic), true) =
                (&mut self.controller, room == congestion_room)
            {
                cubic.record_window_limit(now, self.base_rtt);
            }
            return Err(SendBlock::Window);
        }
        // A burst may enter the uplink's queue ahead of its write, if that holds up others only briefly.
        let send_at = self.next_send_at.max(written_at.saturating_sub(EARLY_SEND_MAX));
        if now < send_at {
            return Err(SendBlock::PacedUntil(send_at));
        }
        Ok(pending_len.min(room) as u32)
    }

    /// Takes a burst whose `len` came from [`Self::get_next_burst_len`], or is 0 for a probe.
    pub fn take_burst(&mut self, now: Nanos, len: u32, needs_ack: bool) -> Burst<M> {
        self.sent_offset += u64::from(len);
        let end_offset = self.sent_offset;
        let written_at = self.queue.front().map_or(now, |message| message.written_at);
        let payload =
            self.queue.pop_front_if(|it| it.end_offset == end_offset).map(|it| it.payload);
        let requests_ack = needs_ack
            || payload.is_none()
            || end_offset - self.ack_requested_offset >= ACK_INTERVAL_BYTES;
        if requests_ack {
            self.ack_requested_offset = end_offset;
        }
        let (in_flight, timeout) = (self.get_in_flight(), self.get_retransmission_timeout());
        let mut pacing_duration = 0;
        match &mut self.controller {
            Controller::Cubic(cubic) => cubic.record_send(now, in_flight, self.base_rtt, timeout),
            Controller::Bbr(bbr) => {
                let rate = bbr.get_pacing_rate(now);
                let paced_len = len.saturating_sub(Bbr::get_quantum_bytes(rate));
                pacing_duration = (f64::from(paced_len) / rate) as Nanos;
                if requests_ack {
                    bbr.record_send(now, end_offset);
                    self.next_send_at = now + (f64::from(len) / rate) as Nanos;
                }
            }
        }
        Burst { end_offset, requests_ack, written_at, pacing_duration, payload }
    }

    pub fn handle_ack(&mut self, now: Nanos, ack: &Ack, base_rtt: Nanos) {
        self.base_rtt = base_rtt;
        self.retransmitted_len += u64::from(ack.lost_len);
        let kept_end = if ack.is_window_reduced { self.sent_offset } else { self.window_end };
        self.window_end = kept_end.max(ack.window_end);
        if ack.offset > self.acknowledged_offset {
            let acknowledgment = Acknowledgment {
                byte_count: ack.offset - self.acknowledged_offset,
                sent_at: ack.sent_at,
                base_rtt: self.base_rtt,
                has_loss: ack.lost_len > 0,
            };
            self.acknowledged_offset = ack.offset;
            self.controller.handle_acknowledgment(now, &acknowledgment);
        }
    }

    /// Sends as much as the window allows into a blocked path.
    pub fn send_into_blocked_path(&mut self) {
        if self.timeout_count == 0 {
            let room = self.controller.get_window_bytes().saturating_sub(self.get_in_flight());
            let len = room.min(self.buffer_bytes).min(self.accepted_offset - self.sent_offset);
            self.dropped_len = self.dropped_len.max(len);
        }
    }

    /// Returns whether only a retransmission timeout can resume the stream.
    pub fn is_awaiting_retransmission(&self) -> bool {
        self.dropped_len > 0 || self.timeout_count > 0
    }

    pub fn is_retransmitting(&self) -> bool {
        self.timeout_count > 0
    }

    pub fn get_handshake_rtt(&self) -> Nanos {
        self.handshake_rtt
    }

    pub fn has_outstanding_data(&self) -> bool {
        self.get_in_flight() > 0 || !self.queue.is_empty()
    }

    /// Returns the current timeout, which doubles with each retransmission that goes unanswered.
    pub fn get_retransmission_timeout(&self) -> Nanos {
        let timeout = (self.base_rtt + RETRANSMISSION_MARGIN) << self.timeout_count.min(16);
        timeout.min(RETRANSMISSION_TIMEOUT_MAX)
    }

    /// Handles a timeout. If `is_path_open`, the retransmission arrives and the stream resumes.
    pub fn handle_retransmission_timeout(&mut self, now: Nanos, is_path_open: bool) {
        if self.timeout_count == 0 {
            self.controller.handle_retransmission_timeout(now);
        }
        self.timeout_count += 1;
        if is_path_open {
            (self.timeout_count, self.dropped_len) = (0, 0);
        }
    }

    fn get_in_flight(&self) -> u64 {
        self.ack_requested_offset.saturating_sub(self.acknowledged_offset)
    }
}
