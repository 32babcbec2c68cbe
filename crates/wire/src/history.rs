//! The frames of [`Extensions::HISTORY`](crate::Extensions::HISTORY), by which a node learns which
//! peers hold a range of witnesses, without a query for each.

use crate::ChunkSummary;
use crate::field::impl_field;

/// The heights of one page. Page `page_index` starts at this multiple of its index.
pub const HOLDINGS_PAGE_HEIGHT_COUNT: u32 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldingsRequest {
    pub page_index: u64,
}

impl_field!(HoldingsRequest { page_index });

/// A hint, and a wrong one is no offense.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldingsReply {
    pub page_index: u64,
    /// The lowest height of any witness that the sender holds.
    pub oldest_height: Option<u64>,
    /// The offsets in the page of the heights at which the sender holds a whole witness.
    pub offsets: ChunkSummary,
}

impl_field!(HoldingsReply { page_index, oldest_height, offsets });
