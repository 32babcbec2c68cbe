//! Bounds the duplicates that a peer causes by giving one duty to many members.
//!
//! Each of them would push the chunk to all others. They notice those duplicates, and from then on
//! hand that peer's duties to one member that all compute alike. No duty is dropped, because other
//! members can send duplicates on purpose: an honest peer that they implicate loses only one hop.

use crate::node::download::pull::score_importer;
use crate::node::{Node, TransferIndex};
use crate::peer::Slot;
use crate::{ChunkScheme, Duty, Timestamp};

impl<S: ChunkScheme> Node<S> {
    /// Returns the duty of a new chunk from the peer in `giver_slot`, unless it was handed on.
    pub(crate) fn admit_duty(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        giver_slot: Slot,
        index: u32,
        duty: Duty,
    ) -> Option<Duty> {
        let giver = &self.peers[giver_slot];
        self.transfers[transfer_index].duty_givers.insert(index, giver.identity);
        if giver.account.shared_duties.get_debt_end() <= now {
            return Some(duty);
        }
        let members = (self.peers.iter())
            .filter(|(slot, peer)| {
                *slot != giver_slot && peer.is_cell_member() && peer.is_reliable(now)
            })
            .map(|(slot, peer)| (&peer.identity, Some(slot)))
            .chain([(&self.config.identity, None)]);
        let first =
            members.min_by_key(|(identity, _)| (score_importer(identity, index), *identity));
        let Some((_, Some(slot))) = first else { return Some(duty) };
        self.queue_duty(now, transfer_index, slot, index, duty);
        None
    }

    /// Charges a pushed duplicate to the peer that gave this node the duty for the same chunk.
    pub(crate) fn charge_shared_duty(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
    ) {
        let giver = self.transfers[transfer_index].duty_givers.get(&index).copied();
        if let Some(account) = giver.and_then(|giver| self.find_account_mut(&giver)) {
            account.shared_duties.charge(now, 1);
        }
    }
}
