//! Which connections a node keeps: one per admitted identity.

use witness_commitment::PublicKey;

use crate::limits::{KIB, MILLISECOND_US, SECOND_US, UNPLANNED_CONNECTIONS_MAX};
use crate::node::Node;
use crate::peer::{Peer, Slot, Subscription};
use crate::transfer::Exchange;
use crate::*;

/// A connection whose heartbeat is this overdue gives way to a new one.
pub(crate) const REPLACEMENT_SILENCE_US: u64 = 500 * MILLISECOND_US;
const IDLE_TIMEOUT_US: u64 = 30 * SECOND_US;
/// Connections in opposite directions that complete within this time are simultaneous.
const SIMULTANEOUS_US: u64 = 2 * SECOND_US;
/// What a handshake costs the peer, which can cause one by dialing or by closing.
const HANDSHAKE_COST_BYTES: u64 = 8 * KIB;

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn add_connection(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        identity: PublicKey,
        is_outbound: bool,
    ) {
        if is_outbound {
            self.dialer.finish_dial(now, &identity, true);
        }
        if let Err(reason) = self.check_connection(now, &identity, is_outbound) {
            return self.actions.push_back(Action::Close { connection, reason });
        }
        if let Some(slot) = self.peers.find_identity(&identity) {
            self.close_connection(slot, CloseReason::Replaced);
        }
        let was_connected = self.accounts.contains_key(&identity);
        let mut account = self.accounts.remove(&identity).unwrap_or_default();
        account.useless.charge(now, HANDSHAKE_COST_BYTES);
        let mut peer = Peer::new(now, connection, identity, is_outbound, account);
        (peer.role, peer.cell) = self.get_role(&identity);
        peer.subscription = Subscription::Withdrawn;
        if was_connected && matches!(peer.role, PeerRole::Cell | PeerRole::Link) {
            peer.account.absent_at = Some(now);
        }
        let slot = self.peers.insert(peer);
        self.router.add_neighbor(self.peers.get_slot_count());
        self.enforce_budgets(now, slot);
        self.start_sync(slot);
        for transfer in &mut self.transfers {
            transfer.exchanges.resize_with(self.peers.get_slot_count(), Exchange::default);
            transfer.exchanges[slot].is_corrupt =
                self.fetcher.is_corrupt_server(&transfer.get_key(), &identity);
            // A restarted peer may have the body on disk, so pushes wait for its first offer.
            transfer.exchanges[slot].has_declined = true;
            transfer.exchanges[slot].was_reset = true;
            // A chunk must follow its announcement on the same connection.
            if transfer.is_live() || !transfer.is_complete() {
                let announcement = Box::new(*transfer.announcement);
                let message =
                    Message::Announce { announcement, is_live: transfer.is_announced_live(now) };
                self.actions.push_back(Action::Send { connection, message });
            }
        }
        self.send_status(now, slot);
    }

    fn check_connection(
        &self,
        now: Timestamp,
        identity: &PublicKey,
        is_outbound: bool,
    ) -> Result<(), CloseReason> {
        if *identity == self.config.identity {
            return Err(CloseReason::OwnIdentity);
        }
        if !self.is_known(identity) {
            return Err(CloseReason::NotAdmitted);
        }
        if self.is_banned(now, identity) {
            return Err(CloseReason::Banned);
        }
        if let Some(old) = self.peers.find_identity(identity).map(|slot| &self.peers[slot]) {
            return self.check_replacement(now, old, is_outbound);
        }
        let is_unplanned = |role| role == PeerRole::Random;
        let unplanned_count = self.peers.iter().filter(|(_, peer)| is_unplanned(peer.role)).count();
        if !is_outbound
            && is_unplanned(self.get_role(identity).0)
            && unplanned_count >= UNPLANNED_CONNECTIONS_MAX
        {
            return Err(CloseReason::ConnectionLimit);
        }
        Ok(())
    }

    /// Decides whether a new connection replaces `old`, which has the same identity.
    fn check_replacement(
        &self,
        now: Timestamp,
        old: &Peer,
        is_outbound: bool,
    ) -> Result<(), CloseReason> {
        // Of two simultaneous dials, both ends keep the one made by the lower identity.
        let wins_tie = old.is_outbound != is_outbound
            && now < old.connected_at + SIMULTANEOUS_US
            && is_outbound == (self.config.identity < old.identity);
        let is_old_silent = old.get_outage_us(now) >= REPLACEMENT_SILENCE_US / 2;
        // A pause of either end causes a dial, which completes just as the old connection resumes.
        let follows_pause = match is_outbound {
            true => now > old.connected_at + SIMULTANEOUS_US,
            false => self.topology.resumed_at.is_some_and(|at| now < at + SIMULTANEOUS_US),
        };
        if wins_tie || is_old_silent {
            Ok(())
        } else if follows_pause {
            Err(CloseReason::Unneeded)
        } else {
            Err(CloseReason::Duplicate)
        }
    }

    pub(crate) fn close_connection(&mut self, slot: Slot, reason: CloseReason) {
        self.actions.push_back(Action::Close { connection: self.peers[slot].connection, reason });
        self.remove_peer(slot);
    }

    pub(crate) fn remove_peer(&mut self, slot: Slot) {
        for transfer_index in 0..self.transfers.len() {
            self.record_source(transfer_index, slot);
            let transfer = &mut self.transfers[transfer_index];
            transfer.cancel_exchange(slot);
            transfer.exchanges[slot] = Exchange::default();
        }
        self.router.remove_neighbor(slot);
        if let Some(peer) = self.peers.remove(slot) {
            self.accounts.insert(peer.identity, peer.account);
        }
    }

    pub(crate) fn set_blocked(&mut self, connection: ConnectionId, is_blocked: bool) {
        let Some(slot) = self.peers.find_connection(connection) else { return };
        self.peers[slot].is_blocked = is_blocked;
        if !is_blocked {
            self.transfers.iter_mut().for_each(|transfer| transfer.resume_pushes(slot));
            self.owes_padding |= self.peers[slot].padding_owed_bytes > 0;
        }
    }

    pub(crate) fn maintain_connections(&mut self, now: Timestamp) {
        for peer in self
            .peers
            .iter_mut()
            .filter(|peer| peer.get_silence_us(now) > REPLACEMENT_SILENCE_US / 2)
        {
            peer.account.absent_at = Some(now);
        }
        for slot in 0..self.peers.get_slot_count() {
            match self.peers.get(slot) {
                Some(peer) if peer.get_silence_us(now) > IDLE_TIMEOUT_US => {
                    self.close_connection(slot, CloseReason::IdleTimeout);
                }
                Some(peer) if peer.surplus.is_discard_due(now) => {
                    self.close_connection(slot, CloseReason::SurplusBacklog);
                }
                Some(peer) if peer.subscription == Subscription::Withdrawn => {
                    self.enforce_budgets(now, slot);
                }
                _ => {}
            }
        }
    }
}
