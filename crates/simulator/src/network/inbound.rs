//! From the path to the application's read: the downlink, loss recovery and acknowledgments.

use rand::Rng;

use super::packet::{Ack, NetworkEvent, Payload, Segment, SocketId, get_wire_len, send_packet};
use super::stack::Stack;
use crate::calibration::{MESSAGE_CPU, MSS_BYTES, RECEIVE_CPU_PER_BYTE, RETRANSMISSION_MARGIN};
use crate::cpu::compute_byte_cost;
use crate::executor::Context;
use crate::time::{MICROSECOND, NEVER, Nanos};

/// A message that is ready this soon is read at once, which saves an event. Its CPU time still
/// delays whatever the node sends in response.
const IMMEDIATE_READ_DELAY: Nanos = 25 * MICROSECOND;
/// A sender retransmits at once after this many later packets have been acknowledged, and otherwise
/// waits a quarter of the RTT for reordering (RACK).
const REORDERING_PACKET_COUNT: u32 = 3;
/// Bounds the repeated loss of one packet, so that a loss rate near 1 terminates.
const REPEATED_LOSS_COUNT_MAX: u32 = 8;

impl<M> Stack<M> {
    pub(super) fn handle_segment<E: From<NetworkEvent<M>>>(
        &mut self,
        mut segment: Segment<M>,
        context: &mut Context<E>,
    ) {
        let Some(connection) = self.connections.get_mut(segment.socket) else {
            let (source, idle_at) = (segment.source, self.uplink.get_idle_time());
            let arrival = idle_at + context.paths.get_path(context.node, source.node).delay;
            return send_packet(source.node, arrival, NetworkEvent::Reset(source.socket), context);
        };
        let dropped_segments = &mut connection.receiver.dropped_segments;
        segment.was_dropped = !self.downlink.can_admit(context.now, segment.len);
        if dropped_segments.is_empty() {
            if !segment.was_dropped {
                return self.admit_segment(segment, context);
            }
            if let Some(time) = self.downlink.wait_for_turn(segment.socket) {
                context.schedule_event(time, NetworkEvent::DownlinkTimer);
            }
        }
        dropped_segments.push_back(segment);
    }

    pub(super) fn handle_downlink_timer<E: From<NetworkEvent<M>>>(
        &mut self,
        context: &mut Context<E>,
    ) {
        while let Some(socket) = self.downlink.take_turn(context.now) {
            let Some(connection) = self.connections.get_mut(socket) else { continue };
            let Some(segment) = connection.receiver.dropped_segments.pop_front() else { continue };
            if !connection.receiver.dropped_segments.is_empty() {
                self.downlink.wait_for_turn(socket);
            }
            self.admit_segment(segment, context);
        }
        if let Some(time) = self.downlink.finish_turns() {
            context.schedule_event(time, NetworkEvent::DownlinkTimer);
        }
    }

    /// Reads the next message of `socket`. If there is none, sets the timer for the next one.
    pub(super) fn read_payload<E: From<NetworkEvent<M>>>(
        &mut self,
        socket: SocketId,
        context: &mut Context<E>,
    ) -> Option<Payload<M>> {
        let connection = self.connections.get_mut(socket)?;
        let receiver = &mut connection.receiver;
        if receiver.is_paused {
            return None;
        }
        let payload = receiver.read_payload(context.now);
        if payload.is_none() {
            let ready_at = receiver.get_next_ready_time();
            if ready_at != NEVER {
                receiver.set_delivery_timer(socket, context);
            } else if connection.is_reset && receiver.dropped_segments.is_empty() {
                self.fail_connection(socket, context);
                return None;
            }
        }
        if receiver.needs_window_update() {
            let window_end = receiver.advertise_window();
            let remote = connection.get_remote()?;
            let ack = Ack {
                socket: remote.socket,
                offset: 0,
                sent_at: 0,
                window_end,
                is_window_reduced: false,
                has_loss: false,
            };
            send_packet(remote.node, 0, NetworkEvent::Ack(ack), context);
        }
        payload
    }

    /// Charges the downlink and the CPU, draws packet loss, and acknowledges the segment.
    fn admit_segment<E: From<NetworkEvent<M>>>(
        &mut self,
        segment: Segment<M>,
        context: &mut Context<E>,
    ) {
        let (now, node, paths) = (context.now, context.node, context.paths);
        let (socket, peer) = (segment.socket, segment.source.node);
        let Some(connection) = self.connections.get_mut(socket) else { return };
        let receiver = &mut connection.receiver;

        let duration = paths.attachments[node].get_downlink_time(get_wire_len(segment.len));
        let link_done_at = self.downlink.reserve_time(now, duration) + duration;
        let mut received_at = link_done_at.max(segment.last_bit_at);

        let rtt = paths.get_base_rtt(node, peer);
        let packet_count = segment.len.div_ceil(MSS_BYTES).max(1);
        let reordering_wait = if packet_count < REORDERING_PACKET_COUNT { rtt / 4 } else { 0 };
        receiver.reveal_tail_loss(received_at + rtt + reordering_wait);
        let loss =
            draw_loss(&mut self.rng, paths.get_path(peer, node).loss_rate, packet_count, rtt);
        if let Some(loss) = &loss {
            received_at += loss.recovery_time;
        } else if segment.was_dropped {
            received_at = received_at.max(segment.last_bit_at + rtt);
        }
        receiver.has_unreported_loss |= loss.is_some() || segment.was_dropped;

        let message_cost = if segment.payload.is_some() { MESSAGE_CPU } else { 0 };
        let cost = message_cost + compute_byte_cost(segment.len.into(), RECEIVE_CPU_PER_BYTE);
        let ready_at = self.cpu.charge_task(now, cost).max(received_at + cost);
        let is_immediate = ready_at <= now + IMMEDIATE_READ_DELAY;
        receiver.push(
            if is_immediate { now } else { ready_at },
            segment.end_offset,
            segment.payload,
        );
        if loss.is_some_and(|loss| loss.is_tail) {
            receiver.record_tail_loss();
        }
        if is_immediate {
            self.readable.push_back(socket);
        } else if !receiver.is_paused {
            receiver.set_delivery_timer(socket, context);
        }

        // Selective acknowledgments keep the sender's clock running while a hole is repaired.
        if segment.requests_ack {
            let ack = Ack {
                socket: segment.source.socket,
                offset: segment.end_offset,
                sent_at: segment.sent_at,
                window_end: receiver.advertise_window(),
                is_window_reduced: receiver.is_buffer_reduced,
                has_loss: std::mem::take(&mut receiver.has_unreported_loss),
            };
            let arrival = link_done_at + paths.get_path(node, peer).delay;
            send_packet(peer, arrival, NetworkEvent::Ack(ack), context);
        }
    }
}

struct Loss {
    /// How much later than without the loss the burst is complete.
    recovery_time: Nanos,
    /// Only a tail loss probe or a later burst reveals the loss.
    is_tail: bool,
}

fn draw_loss(rng: &mut impl Rng, loss_rate: f64, packet_count: u32, rtt: Nanos) -> Option<Loss> {
    if loss_rate == 0.0 {
        return None;
    }
    let is_last_packet_lost = rng.random_bool(loss_rate);
    let is_other_packet_lost = !rng.random_bool((1.0 - loss_rate).powi(packet_count as i32 - 1));
    let timeout = rtt + RETRANSMISSION_MARGIN;
    let mut recovery_time = match (is_last_packet_lost, is_other_packet_lost) {
        (false, false) => return None,
        (false, true) => rtt,
        // The probe waits two round trips, or a timeout if one packet is in flight.
        (true, _) if packet_count > 1 => timeout.min(2 * rtt),
        (true, _) => timeout,
    };
    // Each lost packet's retransmission can be lost too.
    let mut lost_count = 1.0 + f64::from(packet_count - 1) * loss_rate;
    let mut repeat_count = 0;
    while repeat_count < REPEATED_LOSS_COUNT_MAX
        && !rng.random_bool((1.0 - loss_rate).powf(lost_count))
    {
        recovery_time +=
            if repeat_count == 0 { timeout.min(2 * rtt) } else { timeout << (repeat_count - 1) };
        lost_count = 1.0 + (lost_count - 1.0) * loss_rate;
        repeat_count += 1;
    }
    Some(Loss { recovery_time, is_tail: is_last_packet_lost && repeat_count == 0 })
}
