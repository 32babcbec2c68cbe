//! The frames of [`Extensions::LOOKUP`](crate::Extensions::LOOKUP), by which a node finds the
//! commitment of one block beyond its neighbors.

use witness_commitment::{Announcement, Hash};

use crate::field::impl_field;
use crate::{Equivocation, Header};

/// The sender needs the witness of `header`, and so needs the receiver to have its commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupRequest {
    pub header: Header,
    /// How many more times the request may be forwarded.
    pub hop_limit: u8,
    /// The side of an equivocation that the sender's validator has pinned.
    pub pinned_root: Option<Hash>,
    pub pinned_len: Option<u64>,
}

impl_field!(LookupRequest { header, hop_limit, pinned_root, pinned_len });

/// What the sender has for `header`. A second reply follows if it finds more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LookupReply {
    pub header: Header,
    /// The height is final at the sender, which may have removed the commitment.
    pub is_final: bool,
    /// The sender, or a configured or private peer on its way to the body, has both sides and no choice.
    pub needs_pin: bool,
    pub equivocation: Option<Equivocation>,
    pub announcement: Option<Announcement>,
    /// The choice that the sender has removed, and both sides of its proof. It serves none of them.
    pub removed_announcements: Vec<Announcement>,
}

impl_field!(LookupReply {
    header,
    is_final,
    needs_pin,
    equivocation,
    announcement,
    removed_announcements
});
