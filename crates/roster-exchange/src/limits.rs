//! The bounds that keep every frame of the exchange within what its receiver accepts.

use witness_peers::{
    ADDRESS_LEN_MAX, CONTROL_BURST_BYTES, CONTROL_BYTES_PER_S, PENDING_ROSTERS_MAX,
    ROSTER_SIGNATURES_MAX,
};
use witness_primitives::KIB;
use witness_wire::FRAME_LEN_MAX;

/// The previous, the active and the pending rosters. A peer's older offers are ignored.
pub(crate) const OFFERS_MAX: usize = PENDING_ROSTERS_MAX + 2;
/// Address announcements that are sent to one peer. At zero, they wait.
pub(crate) const ADDRESS_BURST_ITEMS: u64 = 64;
pub(crate) const ADDRESS_ITEMS_PER_S: u64 = 4;
/// Status frames that are sent to one peer after the first. At zero, changes wait and share one.
pub(crate) const STATUS_BURST_BYTES: u64 = 64 * KIB;
pub(crate) const STATUS_BYTES_PER_S: u64 = 8 * KIB;

/// Covers a TLS record, a frame's prefix, and the fields outside its list.
const FRAME_OVERHEAD_LEN: u64 = 96;
/// A signer and its signature.
const SIGNATURE_LEN: u64 = 32 + 64;
/// An offer without its signatures.
const OFFER_LEN: u64 = 8 + 4 + 32 + 2;
const ANNOUNCEMENT_LEN_MAX: u64 = 8 + 2 * (2 + ADDRESS_LEN_MAX as u64) + SIGNATURE_LEN;

/// Returns an upper bound on the length of a status with `signature_count` signatures in total.
pub(crate) const fn get_status_len(signature_count: usize) -> u64 {
    FRAME_OVERHEAD_LEN + OFFERS_MAX as u64 * OFFER_LEN + signature_count as u64 * SIGNATURE_LEN
}

// A bucket allows one charge beyond its burst. The exchange takes at most half of the control budget.
const _: () = {
    let addresses_len = FRAME_OVERHEAD_LEN + (ADDRESS_BURST_ITEMS + 1) * ANNOUNCEMENT_LEN_MAX;
    let status_len = get_status_len(OFFERS_MAX * ROSTER_SIGNATURES_MAX);
    assert!(addresses_len <= FRAME_LEN_MAX as u64 && status_len <= FRAME_LEN_MAX as u64);
    assert!(addresses_len + STATUS_BURST_BYTES + 2 * status_len <= CONTROL_BURST_BYTES / 2);
    let address_rate = ADDRESS_ITEMS_PER_S * (FRAME_OVERHEAD_LEN + ANNOUNCEMENT_LEN_MAX);
    assert!(address_rate + STATUS_BYTES_PER_S <= CONTROL_BYTES_PER_S / 2);
};
