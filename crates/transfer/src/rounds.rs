//! The length of the event loop's rounds, within which frames and timers share one wake-up.
//!
//! A wake-up costs as much as hashing several chunks, but each round delays every hop. A delay in the
//! middle of a transfer is made up later, and one at its start or end is not. So any timer ends a
//! short round, and only the middle of a long download or scatter has long rounds, for which the pacer
//! and the scheduler wait too (`journal/rounds.md`).

use std::ops::Range;

use witness_link::{Links, ServiceClass, Timing};
use witness_primitives::{MILLISECOND_US, Timestamp};

use crate::scatter::ScatterContext;
use crate::transfer::Transfer;

/// A round that reads this much shows that chunks are arriving, but too few to share a wake-up.
const SHORT_ROUND_READ_BYTES: Range<usize> = 4 << 10..512 << 10;
const SHORT_ROUND_US: u64 = 2 * MILLISECOND_US;
/// Longer rounds save no further CPU time.
const LONG_ROUND_US_MAX: u64 = 4 * MILLISECOND_US;
/// A long round takes the link time to the nearer end of the transfer, divided by this.
const LONG_ROUND_DIVISOR: f64 = 16.0;

/// Returns the end of a round that has read `read_len` bytes, unless a timer is due earlier.
pub fn compute_short_round_end(started_at: Timestamp, read_len: usize) -> Timestamp {
    started_at + if SHORT_ROUND_READ_BYTES.contains(&read_len) { SHORT_ROUND_US } else { 0 }
}

/// Returns true if a private peer sends or receives the witness. One that is only connected does not.
fn has_private_participant(transfer: &Transfer, links: &Links) -> bool {
    transfer.availability.list_exchanges().any(|(peer, exchange)| {
        exchange.get_offered_count() > 0
            && links[peer].get_service_class() == ServiceClass::Preferred
    })
}

/// Returns the long round that the most urgent of `transfers` allows, or 0 if there is none.
pub(crate) fn compute_long_round_us(transfers: &[Transfer], links: &Links, timing: &Timing) -> u64 {
    // One connection of a sentry may carry most of the uplink. It would get more chunks from a long
    // round than its socket takes.
    if !transfers.iter().any(|it| it.is_downloading() || it.has_unsent_chunks())
        || transfers.iter().any(|it| has_private_participant(it, links))
    {
        return 0;
    }
    let keys = transfers.iter().filter_map(|transfer| {
        let Transfer { availability, queue, lifecycle, .. } = transfer;
        let scale = |remaining_count, sent_count_max| {
            scale_round(transfer.get_chunk_count(), remaining_count, sent_count_max, timing)
        };
        match &transfer.scatter {
            // For the same reason, a round of an origin has at most one chunk for each recipient.
            Some(scatter) if transfer.is_complete() => {
                let context = ScatterContext { availability, queue, links, timing };
                let recipient_count = scatter.count_usable_recipients(&context);
                Some((false, scale(scatter.count_unsent_chunks(), recipient_count)))
            }
            Some(_) => Some((false, 0)),
            None => (transfer.is_downloading()).then(|| {
                (!lifecycle.is_live(), scale(availability.get_missing_count(), usize::MAX))
            }),
        }
    });
    keys.min().map_or(0, |(_, round_us)| round_us)
}

/// Returns a round in which the link carries at most `sent_count_max` chunks.
fn scale_round(
    chunk_count: u32,
    remaining_count: u32,
    sent_count_max: usize,
    timing: &Timing,
) -> u64 {
    let distance = remaining_count.min(chunk_count.saturating_sub(remaining_count));
    let sent_count = (f64::from(distance) / LONG_ROUND_DIVISOR).min(sent_count_max as f64);
    match (sent_count * timing.configured_chunk_us) as u64 {
        ..SHORT_ROUND_US => 0,
        round_us => round_us.min(LONG_ROUND_US_MAX),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_is_long_only_in_the_middle_of_a_long_transfer() {
        for (chunk_count, missing_count, mbit, expected_us) in [
            (960, 960, 1000, 0),
            (960, 880, 1000, 2778),
            (960, 480, 1000, LONG_ROUND_US_MAX),
            (960, 50, 1000, 0),
            (960, 480, 10_000, 0),
            (100, 50, 1000, 0),
            (100, 50, 100, LONG_ROUND_US_MAX),
        ] {
            let timing = Timing::new(1500 * MILLISECOND_US, mbit);
            assert_eq!(scale_round(chunk_count, missing_count, usize::MAX, &timing), expected_us);
        }
    }

    #[test]
    fn round_of_an_origin_has_at_most_one_chunk_for_each_recipient() {
        let timing = Timing::new(1500 * MILLISECOND_US, 1000);
        let rounds_us = [0, 3, 5, 48].map(|count| scale_round(960, 480, count, &timing));
        assert_eq!(rounds_us, [0, 0, 2778, LONG_ROUND_US_MAX]);
    }
}
