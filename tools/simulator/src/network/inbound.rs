//! From the path to the application's read: the downlink, loss recovery and acknowledgments.

use rand::Rng;

use super::packet::{Ack, NetworkEvent, Segment, get_wire_len, send_packet};
use super::stack::Stack;
use crate::calibration::{MSS_BYTES, RETRANSMISSION_MARGIN};
use crate::cpu::Thread;
use crate::executor::Context;
use crate::time::Nanos;

/// A sender retransmits at once after `REORDERING_PACKET_COUNT` later packets have been acknowledged, and otherwise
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

    /// Charges the downlink and the kernel, draws packet loss, and acknowledges the segment.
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
        let cost = self.cpu.compute_burst_cost(segment.len);
        let kernel_end = self.cpu.run_task(now, Thread::Ingress, cost);
        let processed_at = if self.cpu.has_steal_time() {
            // The link works during a pause, and the hypervisor queues the packets.
            let link_end = self.downlink.reserve_time(now, duration) + duration;
            self.cpu.find_resume_time(link_end.max(kernel_end))
        } else {
            // The kernel and the link work at the same time, and the slower one sets the rate.
            let kernel_start = kernel_end.saturating_sub(duration);
            self.downlink.reserve_time(now.max(kernel_start), duration) + duration
        };
        let mut received_at = processed_at.max(segment.last_bit_at);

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
        let drop_count = segment.policed_count + u32::from(segment.was_dropped);
        receiver.unreported_lost_len +=
            segment.len.max(1) * drop_count + loss.as_ref().map_or(0, |_| MSS_BYTES);

        receiver.push(received_at + cost, segment.end_offset, segment.payload);
        if loss.is_some_and(|loss| loss.is_tail) {
            receiver.record_tail_loss();
        }

        // Selective acknowledgments keep the sender's clock running while a hole is repaired.
        if segment.requests_ack {
            let ack = Ack {
                socket: segment.source.socket,
                offset: segment.end_offset,
                sent_at: segment.sent_at,
                window_end: receiver.advertise_window(),
                is_window_reduced: receiver.is_buffer_reduced,
                lost_len: std::mem::take(&mut receiver.unreported_lost_len),
            };
            let arrival = processed_at + paths.get_path(node, peer).delay;
            send_packet(peer, arrival, NetworkEvent::Ack(ack), context);
        }
        self.check_readable(socket, context);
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
