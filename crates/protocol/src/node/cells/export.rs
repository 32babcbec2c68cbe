//! Passing a chunk, with a new duty, to one member of each child cell.

use super::duty::{Readiness, get_readiness, select_recipient};
use crate::limits::MILLISECOND_US;
use crate::node::sentries::sentry::get_load_penalty_us;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::{ChunkScheme, Duty, Timestamp, TreeId};

/// A member whose uplink is further behind leaves the export to its delegate as well.
const EXPORT_BACKLOG_US_MAX: u64 = 60 * MILLISECOND_US;
/// So does one that has exported more than one in this many chunks.
const EXPORT_DIVISOR: u32 = 12;

impl<S: ChunkScheme> Node<S> {
    /// Gives the chunk to each child cell that lacks it. Returns false if that is left to `delegate`.
    pub(crate) fn export_chunk(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        tree: TreeId,
        delegate: Option<Slot>,
    ) -> bool {
        let exports = self.select_exports(now, transfer_index, index, tree);
        // The links of a member that has just returned are worse than any working one.
        let is_better =
            |slot: Slot| !self.peers[slot].is_recovering(now) || exports.contains(&None);
        if delegate.is_some_and(is_better) && !self.can_export(now, transfer_index, &exports) {
            return false;
        }
        for slot in exports.into_iter().flatten() {
            let duty = Duty { tree: Some(tree), ..Duty::default() };
            self.queue_duty(now, transfer_index, slot, index, duty);
        }
        self.transfers[transfer_index].export_count += 1;
        true
    }

    /// Returns, for each child cell that lacks the chunk, the best link into it, if any.
    fn select_exports(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        tree: TreeId,
    ) -> Vec<Option<Slot>> {
        let Some(own) = &self.topology.membership else { return Vec::new() };
        (own.plan.list_children(tree, own.cell))
            .filter(|child| self.is_missing_in_cell(now, transfer_index, index, *child))
            .map(|child| self.select_link(now, transfer_index, index, child))
            .collect()
    }

    /// Returns the best link into `cell`, unless that cell has the chunk.
    pub(crate) fn select_export(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        cell: u16,
    ) -> Option<Slot> {
        self.select_link(now, transfer_index, index, cell)
            .filter(|_| self.is_missing_in_cell(now, transfer_index, index, cell))
    }

    fn select_link(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        cell: u16,
    ) -> Option<Slot> {
        let recipients = self.list_recipients(now, transfer_index, index);
        select_recipient(now, recipients.filter(|(_, peer)| peer.cell == Some(cell)))
    }

    /// Returns false if `cell` has imported the chunk from elsewhere. One offer proves nothing.
    fn is_missing_in_cell(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        cell: u16,
    ) -> bool {
        let exchanges = &self.transfers[transfer_index].exchanges;
        let links =
            self.peers.iter().filter(|(_, peer)| peer.cell == Some(cell) && peer.is_reliable(now));
        let holders = links.clone().filter(|(slot, peer)| {
            exchanges[*slot].has_offered(index) && !peer.bypass.contains(index)
        });
        holders.count() * 4 <= links.count() * 3
    }

    /// Returns false if a delegate is likely to export sooner than this node.
    fn can_export(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        exports: &[Option<Slot>],
    ) -> bool {
        let transfer = &self.transfers[transfer_index];
        let is_usable = |slot: Slot| get_readiness(now, &self.peers[slot]) == Readiness::Ready;
        transfer.export_count * EXPORT_DIVISOR <= transfer.held_count + 3 * EXPORT_DIVISOR
            && self.get_backlog_us() + get_load_penalty_us(self.shares.private_percent)
                <= EXPORT_BACKLOG_US_MAX + self.cell_load.slack_us
            && exports.iter().all(|slot| slot.is_some_and(is_usable))
    }
}
