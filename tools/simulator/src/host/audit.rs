//! At the end of a run, a producer reads the confirmed witnesses that it has not finalized.

use std::collections::BTreeSet;

use witness_checker::{Client, Event};

use super::{Context, Host};

/// A read is started while those in progress have fewer bytes than this, and are fewer than that.
const PENDING_BYTES_MAX: u64 = 16 << 20;
const PENDING_COUNT_MAX: usize = 256;

pub struct Audit {
    /// Block sequences. The last is read first.
    unread_blocks: Vec<usize>,
    pending_blocks: BTreeSet<usize>,
    /// How many of the host's records have been searched for the results of reads.
    record_count: usize,
}

impl Host {
    /// Returns `None` if the relay cannot answer, or this node has nothing to read.
    pub fn start_audit(&mut self, context: &Context) -> Option<Audit> {
        self.relay.as_ref().filter(|it| {
            !it.is_paused() && it.engine.get_node().get_status().waiting_for.is_none()
        })?;
        let finalized_height = self.validator.get_finalized_height();
        let blocks = self.setup.plan.list_unfinalized_blocks(context.node, finalized_height);
        let unread_blocks: Vec<usize> = blocks.rev().map(|block| block.sequence).collect();
        unread_blocks.first()?;
        self.recorder.record_event(context.now, Event::AuditStarted { finalized_height });
        let record_count = self.recorder.records.len();
        Some(Audit { unread_blocks, pending_blocks: BTreeSet::new(), record_count })
    }

    /// Starts further reads. Returns false when every read has ended.
    pub fn continue_audit(&mut self, audit: &mut Audit, context: &mut Context) -> bool {
        for record in &self.recorder.records[audit.record_count..] {
            if let Event::WitnessRead { block, client: Client::Reader, .. }
            | Event::ReadFailed { block, client: Client::Reader, .. } = record.event
            {
                audit.pending_blocks.remove(&block);
            }
        }
        audit.record_count = self.recorder.records.len();
        let setup = self.setup.clone();
        let get_len = |block: &usize| setup.plan.blocks[*block].witness_len;
        let mut pending_bytes: u64 = audit.pending_blocks.iter().map(get_len).sum();
        while pending_bytes < PENDING_BYTES_MAX
            && audit.pending_blocks.len() < PENDING_COUNT_MAX
            && let Some(block) = audit.unread_blocks.pop()
        {
            pending_bytes += get_len(&block);
            audit.pending_blocks.insert(block);
            self.start_read(block, Client::Reader, context);
        }
        self.run_relay(context);
        !audit.pending_blocks.is_empty()
    }
}
