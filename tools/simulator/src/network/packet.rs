//! What travels between stacks, and a stack's own timers.

use std::sync::Arc;

use crate::calibration::{FRAMING_FACTOR, PACKET_OVERHEAD_BYTES};
use crate::executor::Context;
use crate::time::Nanos;

/// Names one end of a connection within its node. Values increase and are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketId(pub u64);

/// One end of a connection within the network.
#[derive(Clone, Copy)]
pub struct Endpoint {
    pub node: usize,
    pub socket: SocketId,
}

pub enum Payload<M> {
    /// Step 1 is the ClientHello; the steps alternate between the dialer and the acceptor.
    Handshake { step: u8 },
    /// Behind a pointer, so that events and queues stay small.
    Message(Arc<M>),
    /// Control frames that were written together.
    Batch(Box<[Arc<M>]>),
}

/// A burst on its way. Its event fires when the first bit reaches the destination's downlink.
pub struct Segment<M> {
    pub socket: SocketId,
    pub source: Endpoint,
    pub len: u32,
    pub end_offset: u64,
    pub sent_at: Nanos,
    /// When the last bit arrives, unless the downlink is slower.
    pub last_bit_at: Nanos,
    pub requests_ack: bool,
    pub was_dropped: bool,
    /// How often the sender's policer dropped the burst before it passed.
    pub policed_count: u32,
    pub payload: Option<Payload<M>>,
}

pub struct Ack {
    pub socket: SocketId,
    /// The end of the acknowledged burst; 0 in a window update.
    pub offset: u64,
    pub sent_at: Nanos,
    pub window_end: u64,
    /// The receive buffer was reduced, so `window_end` may be lower than an earlier one.
    pub is_window_reduced: bool,
    /// The bytes that had to be sent again.
    pub lost_len: u32,
}

pub enum NetworkEvent<M> {
    Syn { dialer: Endpoint },
    SynAck { socket: SocketId, acceptor: SocketId },
    Segment(Segment<M>),
    Ack(Ack),
    Reset(SocketId),
    HandshakeTimer(SocketId),
    DeliveryTimer(SocketId),
    PacingTimer(SocketId),
    RetransmissionTimer(SocketId),
    RoundTimer,
    UplinkTimer,
    DownlinkTimer,
}

impl<M> NetworkEvent<M> {
    /// Whether it happens in the downlink, and so also while the host's cores are paused.
    pub fn is_downlink_event(&self) -> bool {
        matches!(self, Self::Segment(_) | Self::DownlinkTimer)
    }
}

/// Returns the bytes that a burst with `len` stream bytes occupies on a link.
pub fn get_wire_len(len: u32) -> u32 {
    ((f64::from(len) * FRAMING_FACTOR) as u32).max(len + PACKET_OVERHEAD_BYTES)
}

/// Sends a packet without stream bytes, which arrives no sooner than `earliest_arrival`. It
/// is dropped on a blocked path, and takes no link time.
pub fn send_packet<M, E: From<NetworkEvent<M>>>(
    peer: usize,
    earliest_arrival: Nanos,
    event: NetworkEvent<M>,
    context: &mut Context<E>,
) {
    if !context.paths.is_blocked(context.node, peer) {
        let arrival = context.now + context.paths.get_path(context.node, peer).delay;
        context.send_event(peer, arrival.max(earliest_arrival), event);
    }
}
