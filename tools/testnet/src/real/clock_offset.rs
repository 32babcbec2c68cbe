//! Measures this host's clock against host 0's, over UDP.
//!
//! Hosts form groups of [`GROUP_SIZE`] neighbors. The first of each group asks host 0, and the
//! others ask that first one, so no host answers more than a few dozen. A reply carries the
//! parent's own estimate, and uncertainties add up.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{UdpSocket, lookup_host};
use witness_checker::Event;

use super::clock::Clock;
use super::layout::Layout;
use super::recorder::Recorder;

const GROUP_SIZE: usize = 32;
const REQUEST_INTERVAL: Duration = Duration::from_millis(400);
/// Sampling also continues until the first publish: starting relays can delay every early reply.
const SAMPLE_COUNT_MIN: usize = 24;
/// The `uncertainty_us` that marks a request.
const REQUEST_MARKER: i64 = -1;

/// `[origin_unix_ms, request_time_us, reference_time_us, uncertainty_us]`. Requests are as long as
/// replies, so the socket amplifies nothing.
type Datagram = [i64; 4];

#[derive(Clone, Copy)]
struct Estimate {
    offset_us: i64,
    uncertainty_us: i64,
}

impl Estimate {
    /// Assumes that the parent read `reference_us` halfway between `request_us` and `reply_us`.
    fn from_round_trip(
        request_us: i64,
        reply_us: i64,
        reference_us: i64,
        parent_uncertainty_us: i64,
    ) -> Self {
        let half_rtt_us = reply_us.saturating_sub(request_us) / 2;
        Self {
            offset_us: reply_us.saturating_sub(half_rtt_us).saturating_sub(reference_us),
            uncertainty_us: half_rtt_us.saturating_add(parent_uncertainty_us),
        }
    }
}

/// Returns the index of the host whose clock `host_index` asks for.
fn get_parent_host(host_index: usize) -> usize {
    match host_index % GROUP_SIZE {
        0 => 0,
        offset => host_index - offset,
    }
}

/// Answers other hosts for as long as it is polled, and records each improvement of the estimate.
pub async fn measure_clock_offset(
    layout: &Layout,
    clock: Clock,
    recorder: &Recorder,
) -> Result<()> {
    let host_index = layout.host_index;
    let get_endpoints = |host_index| &layout.endpoints[layout.get_host_nodes(host_index).start];
    let address = get_endpoints(host_index).listen_address;
    let socket =
        UdpSocket::bind(address).await.with_context(|| format!("cannot bind UDP {address}"))?;
    let parent_address = get_endpoints(get_parent_host(host_index)).peer_address.as_str();

    let mut best = (host_index == 0).then_some(Estimate { offset_us: 0, uncertainty_us: 0 });
    let mut remaining_count = if host_index == 0 { 0 } else { SAMPLE_COUNT_MIN };
    let phase = REQUEST_INTERVAL.mul_f64(rand::random());
    let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + phase, REQUEST_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut buffer = [[0; 8]; 4];
    loop {
        let is_before_start = host_index != 0 && clock.get_time_us() < 0;
        let received = tokio::select! {
            received = socket.recv_from(buffer.as_flattened_mut()) => received,
            _ = ticks.tick(), if remaining_count > 0 || is_before_start => {
                // The parent may not be up yet; the next tick tries again.
                let mut addresses = lookup_host(parent_address).await.into_iter().flatten();
                if let Some(target) = addresses.find(|other| other.is_ipv4() == address.is_ipv4()) {
                    let request = [clock.origin_unix_ms, clock.get_time_us(), 0, REQUEST_MARKER];
                    let _ = socket.send_to(&encode_datagram(request), target).await;
                }
                continue;
            }
        };
        let now_us = clock.get_time_us();
        let Ok((len, sender)) = received else { continue };
        let [origin_unix_ms, request_us, reference_us, uncertainty_us] =
            buffer.map(i64::from_le_bytes);
        if len != size_of::<Datagram>() || origin_unix_ms != clock.origin_unix_ms {
            continue;
        }
        if uncertainty_us == REQUEST_MARKER {
            if let Some(own) = best {
                let reference_us = now_us.saturating_sub(own.offset_us);
                let reply = [origin_unix_ms, request_us, reference_us, own.uncertainty_us];
                let _ = socket.send_to(&encode_datagram(reply), sender).await;
            }
            continue;
        }
        remaining_count = remaining_count.saturating_sub(1);
        let estimate = Estimate::from_round_trip(request_us, now_us, reference_us, uncertainty_us);
        let Estimate { offset_us, uncertainty_us } = estimate;
        if uncertainty_us >= 0 && best.is_none_or(|best| uncertainty_us < best.uncertainty_us) {
            best = Some(estimate);
            let event = Event::ClockMeasured { offset_us, uncertainty_us };
            recorder.record_event(layout.get_local_nodes().start, event);
        }
    }
}

fn encode_datagram(datagram: Datagram) -> Vec<u8> {
    datagram.map(i64::to_le_bytes).concat()
}
