//! A session's headers, and the roots that it has read or published.

use std::collections::{BTreeMap, VecDeque};

use crate::types::*;
use crate::{Error, Result};

/// Bounds the headers, and the blocks with roots: three days, for which a relay runs without finality.
const BLOCK_COUNT_MAX: usize = 131_072;

/// A height and a block hash.
pub(super) type Block = (u64, Hash);

pub(super) struct HeaderEntry {
    pub producer: PublicKey,
    /// The relay takes the header that arrives last as the tip, so this order is kept.
    pub sequence: (u64, usize),
    pub is_sent: bool,
}

#[derive(Default)]
struct Reads {
    /// By producer, because a failover can give a block a second witness. `None` if it was unknown.
    roots: BTreeMap<Option<PublicKey>, Hash>,
    /// The root of the reads since the last verdict before them. `None` if there were several.
    verdict_root: Option<Hash>,
    is_verdict_due: bool,
}

#[derive(Default)]
pub(super) struct Blocks {
    pub headers: BTreeMap<Block, HeaderEntry>,
    /// Neither finality nor a rollback removes a root.
    reads: BTreeMap<Block, Reads>,
    /// The keys of `reads`, oldest first.
    read_order: VecDeque<Block>,
}

impl Blocks {
    pub fn add_headers(&mut self, headers: &[PostedHeader], call_id: u64) {
        let retained_count = BLOCK_COUNT_MAX.saturating_sub(headers.len());
        while self.headers.len() > retained_count {
            self.headers.pop_first();
        }
        for (index, header) in headers.iter().enumerate() {
            let (block, producer) = ((header.height, header.block_hash), header.producer);
            let entry = HeaderEntry { producer, sequence: (call_id, index), is_sent: false };
            self.headers.insert(block, entry);
            if let Some(root) = header.witness_root {
                self.get_reads(block).roots.insert(Some(producer), root);
            }
        }
    }

    pub fn list_unsent_headers(&self) -> Vec<PostedHeader> {
        let mut unsent = Vec::from_iter(self.headers.iter().filter(|(_, entry)| !entry.is_sent));
        unsent.sort_by_key(|(_, entry)| entry.sequence);
        unsent.into_iter().map(|(&block, entry)| self.build_header(block, entry.producer)).collect()
    }

    /// Returns the unsent headers if one has a root, which must reach the relay with the view.
    pub fn list_view_headers(&self) -> Vec<PostedHeader> {
        let headers = self.list_unsent_headers();
        if headers.iter().any(|header| header.witness_root.is_some()) {
            headers
        } else {
            Vec::new()
        }
    }

    /// Skips a header whose producer or root has changed during the request.
    pub fn mark_sent(&mut self, headers: &[PostedHeader]) {
        for header in headers {
            let block = (header.height, header.block_hash);
            let is_current = self.build_header(block, header.producer) == *header;
            if let Some(entry) = self.headers.get_mut(&block) {
                entry.is_sent |= is_current && entry.producer == header.producer;
            }
        }
    }

    /// Fails if another root is known. `is_replayed` means that a new instance has got the header
    /// during the read, and so without this root.
    pub fn record_read(
        &mut self,
        block: Block,
        producer: Option<PublicKey>,
        root: Hash,
        is_replayed: bool,
    ) -> Result<()> {
        if let Some(expected) = self.find_root(block, producer).filter(|it| *it != root) {
            let message = format!("the relay has witness_root {root}, but {expected} was read");
            return Err(Error::create_api(409, "witness_conflict", message));
        }
        self.headers.entry(block).and_modify(|entry| entry.is_sent &= !is_replayed);
        let reads = self.get_reads(block);
        reads.roots.insert(producer, root);
        reads.verdict_root =
            Some(root).filter(|_| !reads.is_verdict_due || reads.verdict_root == Some(root));
        reads.is_verdict_due = true;
        Ok(())
    }

    /// Like a root that was read, that of a publish goes to each new instance with the block's header.
    pub fn record_publish(
        &mut self,
        block: Block,
        producer: PublicKey,
        root: Hash,
        is_replayed: bool,
    ) {
        self.headers.entry(block).and_modify(|entry| entry.is_sent &= !is_replayed);
        self.get_reads(block).roots.insert(Some(producer), root);
    }

    /// Returns the root that `producer` is known to have signed for `block`.
    pub fn get_signed_root(&self, block: Block, producer: PublicKey) -> Option<Hash> {
        self.reads.get(&block)?.roots.get(&Some(producer)).copied()
    }

    /// Returns the root that a verdict on the block means. A later read starts anew.
    pub fn record_verdict(&mut self, block: Block) -> Option<Hash> {
        let reads = self.reads.get_mut(&block)?;
        reads.is_verdict_due = false;
        reads.verdict_root
    }

    /// An unknown producer may be any.
    fn find_root(&self, block: Block, producer: Option<PublicKey>) -> Option<Hash> {
        let roots = &self.reads.get(&block)?.roots;
        let fallback = if producer.is_some() { roots.get(&None) } else { roots.values().next() };
        roots.get(&producer).or(fallback).copied()
    }

    fn build_header(
        &self,
        block @ (height, block_hash): Block,
        producer: PublicKey,
    ) -> PostedHeader {
        let witness_root = self.find_root(block, Some(producer));
        PostedHeader { height, block_hash, producer, witness_root }
    }

    fn get_reads(&mut self, block: Block) -> &mut Reads {
        if !self.reads.contains_key(&block) {
            self.read_order.push_back(block);
            if self.read_order.len() > BLOCK_COUNT_MAX {
                self.read_order.pop_front().map(|oldest| self.reads.remove(&oldest));
            }
        }
        self.reads.entry(block).or_default()
    }
}
