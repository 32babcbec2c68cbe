//! Keeps the headers of a call from replacing those of a call that has arrived after it.
//!
//! A long call is parsed, staged and applied in steps, also after its client has gone. So each open call
//! collects the headers that later ones apply meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use witness_protocol::{BlockId, PostedHeader};

#[derive(Default)]
pub(super) struct CallOrder(Arc<Mutex<OpenCalls>>);

#[derive(Default)]
struct OpenCalls {
    next_sequence: u64,
    /// By the sequence number of the open call, and then by the epoch and the block of the later header.
    later_headers: BTreeMap<u64, BTreeMap<(u64, BlockId), LaterHeader>>,
}

struct LaterHeader {
    header: PostedHeader,
    /// The later calls have named several producers, which discards any earlier root.
    has_changed_producer: bool,
}

/// A call whose headers have yet to apply.
pub(super) struct OpenCall {
    calls: Arc<Mutex<OpenCalls>>,
    sequence: u64,
}

impl CallOrder {
    pub(super) fn open_call(&self) -> OpenCall {
        let calls = &mut *self.0.lock();
        let sequence = calls.next_sequence;
        calls.next_sequence += 1;
        calls.later_headers.insert(sequence, BTreeMap::new());
        OpenCall { calls: self.0.clone(), sequence }
    }
}

fn get_block(header: &PostedHeader) -> BlockId {
    BlockId { height: header.height, block_hash: header.block_hash }
}

/// Returns the header that the core has after a post of `earlier`, and then one of `later`.
fn merge_headers(earlier: PostedHeader, later: PostedHeader) -> PostedHeader {
    let earlier_root = earlier.witness_root.filter(|_| earlier.producer == later.producer);
    PostedHeader::new(later.get_header(), later.witness_root.or(earlier_root))
}

impl OpenCall {
    /// Returns what `header` would have become if it had applied before the later calls in `epoch`.
    /// Those in a lower epoch precede the rollback, whenever they have arrived.
    pub(super) fn resolve_header(&self, epoch: u64, header: PostedHeader) -> PostedHeader {
        match self.calls.lock().later_headers[&self.sequence].get(&(epoch, get_block(&header))) {
            Some(later) if later.has_changed_producer => later.header,
            Some(later) => merge_headers(header, later.header),
            None => header,
        }
    }

    /// Call it when the resolved `headers` have applied, or are pending.
    pub(super) fn record_headers(&self, epoch: u64, headers: &[PostedHeader]) {
        for (_, later_headers) in self.calls.lock().later_headers.range_mut(..self.sequence) {
            for &header in headers {
                let later = (later_headers.entry((epoch, get_block(&header))))
                    .or_insert(LaterHeader { header, has_changed_producer: false });
                later.has_changed_producer |= later.header.producer != header.producer;
                later.header = merge_headers(later.header, header);
            }
        }
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.calls.lock().later_headers.remove(&self.sequence);
    }
}
