//! Requests for one live height, to a peer whose pages of new commitments keep that height unconfirmed.
//!
//! Such pages are awaited without a limit, and a producer can sign them itself. A *probe* is a pass over
//! one height, which an honest peer covers with one page, however long its other passes are.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use witness_commitment::PublicKey;

use super::CatchUp;
use super::client::URGENT_PAGES_MAX;
use crate::CommitmentKey;
use crate::chain::Chain;
use crate::heights::Heights;
use crate::limits::{BLOCKS_PER_HEIGHT_MAX, NEAR_HEIGHT_COUNT};
use crate::table::Table;

/// The current producer, and one that announces blocks of a later turn.
const SIGNER_COUNT: usize = 2;

/// The highest height that was announced for each signer, so that one signer cannot hide the others.
#[derive(Debug, Default)]
pub(super) struct LiveHeights(BTreeMap<PublicKey, u64>);

impl LiveHeights {
    /// `key` must belong to a verified commitment.
    pub fn record_announcement(&mut self, key: &CommitmentKey) {
        let height = self.0.entry(key.producer).or_default();
        *height = key.height.max(*height);
    }

    /// Lists the heights around the latest header and around the highest announcements of
    /// `SIGNER_COUNT` signers: first each with its successor, then the `NEAR_HEIGHT_COUNT` below each.
    /// With `defers_highest`, the highest announcement comes last: it may be a hostile signer's.
    fn list_heights(&self, chain: &Chain, defers_highest: bool) -> impl Iterator<Item = u64> {
        let mut heights = Vec::from_iter(self.0.values().copied());
        heights.sort_unstable_by_key(|height| Reverse(*height));
        heights.truncate(SIGNER_COUNT);
        if defers_highest {
            heights.reverse();
        }
        let latest = chain.get_header_height().into_iter().chain(heights);
        let list_below = |height: u64| (height.saturating_sub(NEAR_HEIGHT_COUNT)..height).rev();
        (latest.clone().flat_map(|height| [height, height.saturating_add(1)]))
            .chain(latest.flat_map(list_below))
    }

    /// Returns the height for which `identity` is to be probed. That is `open_height`, of the probe in
    /// progress, for as long as it qualifies.
    pub fn find_probe_height(
        &self,
        identity: &PublicKey,
        (open_height, defers_highest): (Option<u64>, bool),
        (chain, table, catch_up): (&Chain, &Table, &CatchUp),
    ) -> Option<u64> {
        if catch_up.get_vote(identity).delaying_page_count <= URGENT_PAGES_MAX
            || !catch_up.has_recent_new_entries(identity)
        {
            return None;
        }
        (open_height.into_iter())
            .chain(self.list_heights(chain, defers_highest))
            .find(|height| is_delayed(identity, *height, (chain, table, catch_up)))
    }

    /// Returns true if a live height waits for `identity`.
    pub fn is_any_delayed(
        &self,
        identity: &PublicKey,
        (chain, table, catch_up): (&Chain, &Table, &CatchUp),
    ) -> bool {
        self.list_heights(chain, false)
            .any(|height| is_delayed(identity, height, (chain, table, catch_up)))
    }
}

/// Such a height is not probed, because an honest peer may need many pages for it.
pub(super) fn has_many_blocks(chain: &Chain, table: &Table, height: u64) -> bool {
    let entries = table.list_entries(Heights::from_height(height).to_blocks());
    entries.filter(|(key, _)| chain.is_scheduled(key)).nth(BLOCKS_PER_HEIGHT_MAX - 1).is_some()
}

/// Returns true if `height` waits for `identity`, and one page suffices for it.
pub(super) fn is_delayed(
    identity: &PublicKey,
    height: u64,
    (chain, table, catch_up): (&Chain, &Table, &CatchUp),
) -> bool {
    let vote = catch_up.get_vote(identity);
    !catch_up.is_confirmed(height)
        && !vote.heard_heights.contains(height)
        && !vote.failed_probe_heights.contains(height)
        && !chain.is_finalized(height)
        && chain.get_schedule().get_producer(height).is_some()
        && !has_many_blocks(chain, table, height)
}
