//! A member's side of `doctor`: it describes its connection with the sender's identity, dials that
//! identity, and exchanges padding while it transfers no witness.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep_until};
use witness_commitment::{CHUNK_LEN, PublicKey, RawChunk};
use witness_primitives::{SECOND_US, Timestamp, TokenBucket};
use witness_protocol::wire::{PaddingRefusal, ProbeReply, ProbeRequest, ProbedDial};
use witness_protocol::{Counters, Message};
use witness_transport::{HandshakeError, Session};

use crate::driver_handle::Command;
use crate::state::RelayState;

/// A node that has moved no chunk for this long is between two blocks.
const IDLE_DURATION_MIN: Duration = Duration::from_millis(50);
/// The first frames after a `ProbeRequest` are answered at any time, as the test of large packets.
const IMMEDIATE_FRAME_COUNT: u32 = 2;
/// The least length at which a frame is charged, which bounds the frames per second.
const CHARGED_LEN_MIN: u32 = 4096;
/// Padding that arrives beside a witness is charged this many times. An honest sender stops within a
/// round trip, and no identity takes more than 63 ms of the link from witnesses.
const BUSY_CHARGE_FACTOR: u64 = 64;
/// The idle time that the pacing makes up for, because timers have a resolution of 1 ms.
const PACING_CREDIT: Duration = Duration::from_millis(5);

/// In microseconds of this node's link: 4 s, and then 0.05%. At zero, the session ends.
type IdentityBudget = TokenBucket<{ 4 * SECOND_US }, 500>;
/// The same for all identities together: 8 s, and then 1%.
type SharedBudget = TokenBucket<{ 8 * SECOND_US }, 10_000>;

/// What all sessions together may spend on padding.
#[derive(Default)]
pub(super) struct PaddingLimiter {
    /// Only known identities get an entry.
    identity_budgets: HashMap<PublicKey, IdentityBudget>,
    shared_budget: SharedBudget,
    /// When the link has carried all padding so far.
    link_idle_at: Option<Instant>,
}

impl PaddingLimiter {
    fn try_charge(&mut self, now: Timestamp, identity: PublicKey, cost_us: u64) -> bool {
        if !self.identity_budgets.contains_key(&identity) {
            self.identity_budgets.retain(|_, budget| budget.get_refill_time(0) > now);
        }
        self.shared_budget.get_debt_end() <= now
            && self.identity_budgets.entry(identity).or_default().try_charge(now, cost_us)
            && self.shared_budget.try_charge(now, cost_us)
    }

    /// Returns when the link has carried a further frame that takes `duration`.
    fn reserve_link(&mut self, duration: Duration) -> Instant {
        let earliest = Instant::now() - PACING_CREDIT;
        *self.link_idle_at.insert(self.link_idle_at.unwrap_or(earliest).max(earliest) + duration)
    }
}

/// Tells from samples of a relay's counters whether it is transferring a witness.
#[derive(Default)]
pub(crate) struct ActivityDetector(Option<((u64, Option<u64>), Instant)>);

impl ActivityDetector {
    /// A new `tip_height` counts too, because it can precede the first chunk.
    pub(crate) fn check_idle(&mut self, counters: &Counters, tip_height: Option<u64>) -> bool {
        let sample = (counters.chunk_bytes_received + counters.chunk_bytes_sent, tip_height);
        self.0.take_if(|(previous, _)| *previous != sample);
        self.0.get_or_insert((sample, Instant::now())).1.elapsed() >= IDLE_DURATION_MIN
    }
}

/// Answers `request`, and then each `PaddingRequest` and `Padding` with one frame.
pub(super) async fn serve_probe(
    session: &mut Session,
    request: ProbeRequest,
    relay: &RelayState,
    limiter: &Mutex<PaddingLimiter>,
) -> io::Result<()> {
    let reply = tokio::select! {
        reply = build_reply(relay, session.identity, request) => reply,
        // A flood would otherwise fill the receive buffer during the dial.
        _ = session.stream.read_u8() => return Err(io::Error::other("a frame precedes the reply")),
    };
    let uplink_mbit = u64::from(reply.uplink_mbit);
    session.send_message(&Message::ProbeReply(Box::new(reply))).await?;

    let mut activity = ActivityDetector::default();
    for index in 0.. {
        let requested_len = match session.receive_message().await? {
            Message::Padding { .. } => 0,
            Message::PaddingRequest(len) => len.min(CHUNK_LEN as u32),
            _ => return Err(io::Error::other("expected Padding or PaddingRequest")),
        };
        // Trailing bytes and TLS padding load the link like a `Padding` frame.
        let received_len = session.take_read_len() as u32;
        let (counters, status) = relay.engine.query_node(|it| (it.get_counters(), it.get_status()));
        let is_allowed =
            activity.check_idle(&counters, status.tip_height) || index < IMMEDIATE_FRAME_COUNT;
        let len = received_len.max(if is_allowed { requested_len } else { 0 });
        let get_duration_ns = |len: u64| len.max(CHARGED_LEN_MIN.into()) * 8000 / uplink_mbit;
        let duration_ns = get_duration_ns(len.into());
        let factor = if is_allowed { 1 } else { BUSY_CHARGE_FACTOR };
        let cost_us = get_duration_ns(factor * u64::from(len)).div_ceil(1000);
        let now = relay.engine.clock.get_time();
        if index >= IMMEDIATE_FRAME_COUNT
            && !limiter.lock().try_charge(now, session.identity, cost_us)
        {
            return session.send_message(&build_refusal(true)).await;
        }
        let reply =
            if is_allowed { Message::Padding { len: requested_len } } else { build_refusal(false) };
        session.send_message(&reply).await?;
        let link_idle_at = limiter.lock().reserve_link(Duration::from_nanos(duration_ns));
        if link_idle_at > Instant::now() {
            sleep_until(link_idle_at).await;
        }
    }
    Ok(())
}

fn build_refusal(is_final: bool) -> Message<RawChunk> {
    Message::PaddingRefusal(PaddingRefusal { is_final })
}

async fn build_reply(relay: &RelayState, identity: PublicKey, request: ProbeRequest) -> ProbeReply {
    let address = relay.engine.query_node(|node| node.find_peer_address(&identity));
    let (sender, connection) = tokio::sync::oneshot::channel();
    relay.driver.send_command(Command::DescribeConnection(identity, sender)).await;
    let mut connection = connection.await.ok().flatten();
    if let Some(connection) = connection.as_mut().filter(|_| address.is_none()) {
        (connection.source, connection.duplicate_source) = (None, None);
    }
    let mut dial = None;
    if let Some(address) = address.filter(|_| request.needs_dial) {
        let error = match relay.connector.get_endpoint().dial_query(&address, identity).await {
            Ok(_) | Err(HandshakeError::QueriesUnsupported) => None,
            Err(error) => Some(error.to_string()),
        };
        dial = Some(ProbedDial { address, error });
    }
    let uplink_mbit = relay.engine.query_node(|node| node.get_status().uplink_estimate_mbit);
    ProbeReply {
        unix_time_us: UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64),
        uplink_mbit: uplink_mbit.clamp(1, u32::MAX.into()) as u32,
        connection,
        dial,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_link_time_of_each_identity_and_of_all() {
        let mut limiter = PaddingLimiter::default();
        let mut count_charged_ms = |time_s: u64, byte| {
            let charge =
                |_: &u32| limiter.try_charge(time_s * SECOND_US, PublicKey([byte; 32]), 1000);
            (0..10_000).filter(charge).count()
        };
        assert_eq!([1, 2, 3].map(|byte| count_charged_ms(10_000, byte)), [4001, 4000, 0]);
        assert_eq!([1, 3].map(|byte| count_charged_ms(10_100, byte)), [50, 950]);
    }
}
