//! Read-only views of the links and the transfers, for the timelines. Nothing here feeds a decision.

use witness_commitment::CHUNK_LEN;
use witness_link::{Links, convert_rate};
use witness_primitives::Timestamp;

use crate::transfer::Transfer;
use crate::uplink::Uplink;

/// This node's own link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkProbe {
    /// For each pacer, the total time that the frames sent so far have taken at its rate.
    pub pacer_totals_us: [u64; 2],
    pub uplink_mbit: f64,
    pub downlink_mbit: f64,
    /// The time that one byte takes at `downlink_mbit`.
    pub download_byte_us: f64,
}

impl LinkProbe {
    pub(crate) fn new(now: Timestamp, links: &Links, uplink: &Uplink) -> Self {
        let download_byte_us = links.get_download_chunk_us() / CHUNK_LEN as f64;
        Self {
            pacer_totals_us: [links.get_pacer(), uplink.get_scatter_pacer()]
                .map(|pacer| pacer.get_busy_us(now)),
            uplink_mbit: links.get_uplink_bytes_per_us() / convert_rate(1),
            downlink_mbit: 1.0 / download_byte_us / convert_rate(1),
            download_byte_us,
        }
    }
}

/// What keeps one transfer from moving faster, apart from the rates of [`LinkProbe`].
#[derive(Clone, Copy, Debug, Default)]
pub struct TransferProbe {
    /// The commitment is on disk, so chunks may be sent.
    pub is_servable: bool,
    /// From 0 to 1: how far full sockets hold back the chunks that could be sent.
    pub blocked_share: f64,
    pub has_memory: bool,
    /// The part of the missing chunks that can be requested from some peer.
    pub offered_share: f64,
}

impl TransferProbe {
    pub(crate) fn new(transfer: &Transfer, has_memory: bool, links: &Links) -> Self {
        let Transfer { availability, queue, .. } = transfer;
        let blocked_share = if queue.has_blocked_chunk(availability, links) {
            1.0
        } else if transfer.has_unsent_chunks() {
            // Any peer that lacks chunks could take the next one.
            let recipients = availability.list_exchanges().filter(|(_, it)| !it.is_complete());
            let (blocked_count, count) = recipients.fold((0, 0), |(blocked, count), (peer, _)| {
                (blocked + u32::from(links[peer].is_blocked()), count + 1)
            });
            f64::from(blocked_count) / f64::from(count.max(1))
        } else {
            0.0
        };
        let offered_share = match availability.get_missing_count() {
            0 => 0.0,
            count => f64::from(availability.count_offered_missing()) / f64::from(count),
        };
        Self { is_servable: transfer.servable.is_some(), blocked_share, has_memory, offered_share }
    }
}
