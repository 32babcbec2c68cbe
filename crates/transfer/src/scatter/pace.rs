//! The rate of a scatter in a roster whose links differ.

use witness_link::{Links, Timing, convert_rate};

/// Beyond the median round trip, the last chunk takes this multiple of `queue_us` to the typical node.
const TAIL_QUEUES: u64 = 4;
/// A peer can claim any round trip, so at most one part in this many of the deadline counts.
const RTT_DIVISOR: u64 = 6;
/// An accelerated scatter sends this many copies in one deadline. Slow recipients make it need repeats.
const ACCELERATED_COPY_COUNT: f64 = 4.0;

/// Returns the bytes per microsecond at which an origin scatters `witness_len` bytes.
///
/// Pushes above `typical_mbit` delay the typical node. So the rate is higher, up to `fastest_mbit`,
/// only if that node would miss the deadline anyway, and every faster node with it.
pub(crate) fn compute_scatter_rate(
    (typical_mbit, fastest_mbit): (u32, u32),
    witness_len: u64,
    links: &Links,
    timing: &Timing,
) -> f64 {
    let (len, typical_rate) = (witness_len as f64, convert_rate(typical_mbit));
    let accelerated_rate =
        convert_rate(fastest_mbit).min(ACCELERATED_COPY_COUNT * len / timing.deadline_us as f64);
    let is_late = || {
        let chosen = links.list_links().filter(|(_, link)| link.has_vote());
        let mut rtts_us = Vec::from_iter(chosen.filter_map(|(_, link)| link.get_measured_rtt_us()));
        rtts_us.sort_unstable();
        let rtt_us = rtts_us.get(rtts_us.len() / 2).copied().unwrap_or(0);
        let tail_us = rtt_us.min(timing.deadline_us / RTT_DIVISOR) + TAIL_QUEUES * timing.queue_us;
        len / typical_rate + tail_us as f64 > timing.deadline_us as f64
    };
    if accelerated_rate > typical_rate && is_late() { accelerated_rate } else { typical_rate }
}
