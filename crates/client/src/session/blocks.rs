//! A session's headers, and the roots that it has read or published.

use std::collections::BTreeMap;

use crate::types::*;
use crate::{Error, Result};

/// Bounds the delivered headers, and the blocks with roots: three days, for which a relay runs without
/// finality.
const BLOCK_COUNT_MAX: usize = 131_072;
/// So many more are dropped together, because that takes a pass over all.
const EXCESS_COUNT_MAX: usize = 4096;

/// A height and a block hash.
pub(super) type Block = (u64, Hash);

pub(super) struct HeaderEntry {
    header: PostedHeader,
    /// The ID of the call, and the position among all headers. The relay takes the header that arrives
    /// last as the tip, so that order is kept.
    pub sequence: (u64, u64),
    pub is_sent: bool,
}

#[derive(Default)]
struct Reads {
    /// By producer, because a failover can give a block a second witness.
    roots: BTreeMap<PublicKey, Hash>,
    /// The root of the reads since the last verdict before them. `None` if there were several.
    verdict_root: Option<Hash>,
    is_verdict_due: bool,
    /// The attempts to publish that the relay has not refused without a signature.
    publish_count: u64,
    /// The time of the last change.
    sequence: u64,
}

#[derive(Default)]
pub(super) struct Blocks {
    pub headers: BTreeMap<Block, HeaderEntry>,
    /// Neither finality nor a rollback removes a root.
    reads: BTreeMap<Block, Reads>,
    last_sequence: u64,
}

impl Blocks {
    pub fn add_headers(&mut self, headers: &[PostedHeader], call_id: u64) {
        for &header in headers {
            let block = get_block(&header);
            self.last_sequence += 1;
            let sequence = (call_id, self.last_sequence);
            self.headers.insert(block, HeaderEntry { header, sequence, is_sent: false });
            if let Some(root) = header.witness_root {
                self.get_reads(block).roots.insert(header.producer, root);
            }
        }
    }

    /// Adds those `headers` that neither their own call nor a later one has added. Returns each one with
    /// its corrections.
    pub fn add_range_headers(
        &mut self,
        headers: &[PostedHeader],
        call_id: u64,
    ) -> Vec<PostedHeader> {
        let mut new_headers = headers.to_vec();
        new_headers
            .retain(|it| self.headers.get(&get_block(it)).is_none_or(|it| it.sequence.0 < call_id));
        self.add_headers(&new_headers, call_id);
        headers.iter().map(|it| self.build_header(&self.headers[&get_block(it)])).collect()
    }

    pub fn list_unsent_headers(&self) -> Vec<PostedHeader> {
        let mut unsent = Vec::from_iter(self.headers.values().filter(|entry| !entry.is_sent));
        unsent.sort_by_key(|entry| entry.sequence.1);
        unsent.into_iter().map(|entry| self.build_header(entry)).collect()
    }

    /// Returns the unsent headers if one has a root, which must reach the relay with the view. Only a
    /// list that is longer than a session retains is cut, at the relay's limit for a view.
    pub fn list_view_headers(&self) -> Vec<PostedHeader> {
        let mut headers = self.list_unsent_headers();
        let has_root = headers.iter().any(|header| header.witness_root.is_some());
        headers.truncate(if has_root { BLOCK_COUNT_MAX + EXCESS_COUNT_MAX } else { 0 });
        headers
    }

    /// Skips a header whose producer or root has changed during the request.
    pub fn mark_sent(&mut self, headers: &[PostedHeader]) {
        for header in headers {
            let block = get_block(header);
            if self.headers.get(&block).is_some_and(|it| self.build_header(it) == *header) {
                self.headers.entry(block).and_modify(|entry| entry.is_sent = true);
            }
        }
    }

    /// Drops the oldest headers and roots beyond the bound, first those at final heights.
    pub fn trim_entries(&mut self, finalized_height: Option<u64>) {
        trim_map(&mut self.headers, finalized_height, |it| it.is_sent.then_some(it.sequence.1));
        trim_map(&mut self.reads, finalized_height, |it| Some(it.sequence));
    }

    /// Fails if the block's header now names another producer, or if another root is known.
    /// `is_replayed` is as in [`Self::record_root`].
    pub fn record_read(
        &mut self,
        block: Block,
        producer: PublicKey,
        root: Hash,
        is_replayed: bool,
    ) -> Result<()> {
        let header_producer = self.headers.get(&block).map(|entry| entry.header.producer);
        if let Some(expected) = header_producer.filter(|it| *it != producer) {
            return Err(Error::create_producer_mismatch(expected, producer));
        }
        if let Some(expected) = self.find_root(block, producer).filter(|it| *it != root) {
            let message = format!("the relay has witness_root {root}, but {expected} was read");
            return Err(Error::create_api(409, "witness_conflict", message));
        }
        self.record_root(block, producer, root, is_replayed);
        let reads = self.get_reads(block);
        reads.verdict_root =
            Some(root).filter(|_| !reads.is_verdict_due || reads.verdict_root == Some(root));
        reads.is_verdict_due = true;
        Ok(())
    }

    /// A root goes to each new instance with the block's header. `is_replayed` means that one has got the
    /// header during the request, and so without this root.
    pub fn record_root(
        &mut self,
        block: Block,
        producer: PublicKey,
        root: Hash,
        is_replayed: bool,
    ) {
        self.headers.entry(block).and_modify(|entry| entry.is_sent &= !is_replayed);
        self.get_reads(block).roots.insert(producer, root);
    }

    /// Changes the count of the attempts that may have signed `block`, and returns it.
    pub fn count_publish(&mut self, block: Block, difference: i64) -> u64 {
        let reads = self.get_reads(block);
        reads.publish_count = reads.publish_count.saturating_add_signed(difference);
        reads.publish_count
    }

    /// Returns the root that a verdict on the block means. A later read starts anew.
    pub fn record_verdict(&mut self, block: Block) -> Option<Hash> {
        let reads = self.reads.get_mut(&block)?;
        reads.is_verdict_due = false;
        reads.verdict_root
    }

    /// Returns the root that `producer` is known to have signed for `block`.
    pub fn find_root(&self, block: Block, producer: PublicKey) -> Option<Hash> {
        self.reads.get(&block)?.roots.get(&producer).copied()
    }

    fn build_header(&self, &HeaderEntry { header, .. }: &HeaderEntry) -> PostedHeader {
        let known_root = self.find_root(get_block(&header), header.producer);
        PostedHeader { witness_root: known_root.or(header.witness_root), ..header }
    }

    fn get_reads(&mut self, block: Block) -> &mut Reads {
        self.last_sequence += 1;
        let reads = self.reads.entry(block).or_default();
        reads.sequence = self.last_sequence;
        reads
    }
}

fn get_block(header: &PostedHeader) -> Block {
    (header.height, header.block_hash)
}

/// `get_sequence` returns `None` for an item that must stay.
fn trim_map<T>(
    items: &mut BTreeMap<Block, T>,
    finalized_height: Option<u64>,
    get_sequence: impl Fn(&T) -> Option<u64>,
) {
    if items.len() < BLOCK_COUNT_MAX + EXCESS_COUNT_MAX {
        return;
    }
    let mut candidates = Vec::from_iter(items.iter().filter_map(|(&block, item)| {
        Some((Some(block.0) > finalized_height, get_sequence(item)?, block))
    }));
    candidates.sort_unstable();
    for (_, _, block) in candidates.into_iter().take(items.len() - BLOCK_COUNT_MAX) {
        items.remove(&block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_roots_are_bounded_and_displace_no_unfinalized_one() {
        let (mut blocks, producer, hash) = (Blocks::default(), PublicKey([1; 32]), Hash([1; 32]));
        let open_height = 1 << 20;
        for height in
            [open_height].into_iter().chain(0..(BLOCK_COUNT_MAX + EXCESS_COUNT_MAX) as u64)
        {
            blocks.record_root((height, hash), producer, hash, false);
            blocks.trim_entries(Some(open_height - 1));
        }
        assert_eq!(blocks.reads.len(), BLOCK_COUNT_MAX + 1);
        assert_eq!(blocks.find_root((open_height, hash), producer), Some(hash));
        assert_eq!(blocks.find_root((0, hash), producer), None);
    }
}
