//! The client of a scenario's sync. It calls the core as the daemon's `POST /v1/sync` does.

use witness_checker::{Client, Event};
use witness_protocol::{PREFETCH_BLOCKS_MAX, WitnessState};

use super::{Context, Host, HostEvent};
use crate::time::{MILLISECOND, Nanos};

const PREFETCH_INTERVAL: Nanos = 20 * MILLISECOND;

#[derive(Default)]
pub struct SyncClient {
    /// The sequences of the blocks that have not been read, the next one last. Empty until the start.
    unread_blocks: Vec<usize>,
    /// The relay process that has the headers, or `None` until the start.
    start_count: Option<usize>,
}

impl Host {
    pub(super) fn schedule_sync(&self, context: &mut Context) {
        if let Some(sync) = self.setup.plan.find_sync(context.node) {
            context.schedule_event(self.setup.to_virtual_time(sync.at_ms), HostEvent::SyncTick);
        }
    }

    pub(super) fn handle_sync_tick(&mut self, context: &mut Context) {
        let plan = &self.setup.plan;
        if let Some(sync) = plan.find_sync(context.node).filter(|_| self.sync.start_count.is_none())
        {
            let blocks = plan.list_sync_blocks(sync).into_iter().rev();
            let unread_blocks = blocks.map(|block| block.sequence).collect();
            self.sync = SyncClient { unread_blocks, start_count: Some(0) };
        }
        if !self.sync.unread_blocks.is_empty() {
            self.prefetch_range(context);
            context.schedule_event(context.now + PREFETCH_INTERVAL, HostEvent::SyncTick);
        }
    }

    /// Call it when the client has the last byte of the next witness.
    pub(super) fn finish_sync_read(&mut self, context: &mut Context) {
        if let Some((relay, sequence)) = self.relay.as_mut().zip(self.sync.unread_blocks.pop()) {
            let block = self.setup.get_block_id(sequence);
            relay.call_node(context.now, |node, now| node.release_witness(now, block));
            self.prefetch_range(context);
        }
    }

    fn prefetch_range(&mut self, context: &mut Context) {
        let (now, setup, unread_blocks) = (context.now, &self.setup, &self.sync.unread_blocks);
        let Some(relay) = self.relay.as_mut().filter(|relay| !relay.is_paused()) else { return };
        let window = unread_blocks.iter().rev().take(PREFETCH_BLOCKS_MAX);
        let blocks = Vec::from_iter(window.map(|sequence| setup.get_block_id(*sequence)));
        let Some(&first_block) = blocks.first() else { return };
        let state = relay.engine.get_node().get_prefetch_state(first_block);
        let header_count = match self.sync.start_count.replace(self.start_count) {
            Some(start_count) if start_count != self.start_count => unread_blocks.len(),
            _ => usize::from(state == WitnessState::AwaitingHeader),
        };
        for &block in unread_blocks.iter().rev().take(header_count) {
            let header = setup.keys.build_header(&setup.plan.blocks[block]);
            relay.call_node(now, |node, now| node.add_header(now, header));
            self.recorder.record_event(now, Event::HeaderSubmitted { block });
        }
        if relay.engine.get_node().get_waiting_for(first_block.height).is_none() {
            relay.call_node(now, |node, now| node.prefetch_witnesses(now, &blocks));
        }
        self.start_sync_read(context);
    }

    /// Reads the next witness if it is whole, and none is being read.
    pub(super) fn start_sync_read(&mut self, context: &mut Context) {
        if let Some((relay, &sequence)) = self.relay.as_ref().zip(self.sync.unread_blocks.last())
            && !relay.reads.has_read(sequence, Client::Sync)
            && relay.engine.get_node().get_state(self.setup.get_block_id(sequence))
                == WitnessState::Available
        {
            self.start_read(sequence, Client::Sync, context);
        }
    }
}
