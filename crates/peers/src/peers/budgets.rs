//! Charges to the peers' accounts, and the penalty for an offense.

use witness_commitment::PublicKey;
use witness_primitives::{FrameClass, PeerKey, Timestamp};

use crate::account::Account;
use crate::*;

impl Peers {
    /// Charges a frame that is no offense. `len` is its length on the wire, with its TLS record.
    pub fn charge_frame(&mut self, now: Timestamp, peer: PeerKey, len: u64, class: FrameClass) {
        if class != FrameClass::Useful {
            self.charge_account(now, peer, |account| account.charge_frame(now, len, class));
        }
    }

    /// Charges bytes that became no frame, such as one that a close cut short, as useless.
    pub fn charge_discarded(&mut self, now: Timestamp, identity: &PublicKey, len: u64) {
        self.charge_identity(now, identity, len, FrameClass::Useless);
    }

    /// Charges frames that were read, but not handled because their connection had ended. An honest
    /// peer's whole read-ahead can be among them, so what its useful chunks have earned pays first.
    pub fn charge_dropped_read(&mut self, now: Timestamp, identity: &PublicKey, len: u64) {
        let earned_len = self.accounts.find_account(identity).map_or(0, Account::get_earned_bytes);
        let parts = [
            (len.min(earned_len), FrameClass::Wasted),
            (len.saturating_sub(earned_len), FrameClass::Useless),
        ];
        for (len, class) in parts.into_iter().filter(|(len, _)| *len > 0) {
            self.charge_identity(now, identity, len, class);
        }
    }

    /// Like [`Self::charge_frame`], for bytes whose connection may have ended.
    pub fn charge_identity(
        &mut self,
        now: Timestamp,
        identity: &PublicKey,
        len: u64,
        class: FrameClass,
    ) {
        if let Some(peer) = self.find_identity(identity) {
            self.charge_frame(now, peer, len, class);
        } else if let Some(key) = self.accounts.find_key(identity) {
            self.accounts.charge_account(now, key, |it| it.charge_frame(now, len, class));
        }
    }

    /// Returns true if `charge` suspends the forecasts of its sender.
    pub fn charge_forecasts(&mut self, now: Timestamp, charge: ForecastCharge) -> bool {
        let key = self.accounts.find_key(&charge.sender);
        let account = key.and_then(|it| self.accounts.get_account_mut(it));
        account.is_some_and(|it| it.charge_forecasts(now, charge.len, charge.is_withheld))
    }

    /// Returns true while the link must use offers and requests only. That is no penalty.
    pub fn are_forecasts_suspended(&self, now: Timestamp, peer: PeerKey) -> bool {
        self.get_account(peer).is_some_and(|account| account.are_forecasts_suspended(now))
    }

    /// Returns the credit of a chunk of `len` bytes that was charged as wasted, and then used.
    pub fn refund_wasted(&mut self, now: Timestamp, peer: PeerKey, len: u64) {
        self.charge_account(now, peer, |account| account.refund_wasted(now, len));
    }

    /// Applies `charge` to the peer's account, and pauses reads while that is in debt.
    pub(super) fn charge_account(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        charge: impl FnOnce(&mut Account),
    ) {
        let Some(endpoint) = self.connections.get_endpoint(peer) else { return };
        let debt_end = self.accounts.charge_account(now, endpoint.account, charge);
        if let Some(connection) = self.connections.get_open_mut(peer)
            && let Some(until) = connection.extend_pause(now, debt_end)
        {
            let connection = connection.get_endpoint().id;
            self.outputs.push_back(Output::PauseReads { connection, until });
        }
    }

    /// Notes a verified chunk of `len` bytes that this node lacked. It raises the peer's credit.
    pub fn record_useful_chunk(&mut self, now: Timestamp, peer: PeerKey, len: u64) {
        if let Some(connection) = self.connections.get_open_mut(peer) {
            connection.record_useful_chunk(now);
        }
        self.charge_account(now, peer, |account| account.record_useful_chunk(now, len));
    }

    /// Counts a chunk of `len` bytes that was sent to the peer.
    pub fn record_sent_chunk(&mut self, peer: PeerKey, len: u64) {
        if let Some(connection) = self.connections.get_open_mut(peer) {
            connection.record_sent_chunk(self.timeout_at);
        }
        if let Some(account) = self.get_account_mut(peer) {
            account.record_sent_chunk(len);
        }
    }

    /// Counts `len` bytes of padding that were sent to the peer or received from it.
    pub fn charge_padding(&mut self, now: Timestamp, peer: PeerKey, len: u64) {
        self.charge_account(now, peer, |account| account.charge_padding(now, len));
    }

    /// Returns false if the earlier connections of this identity have carried too much padding.
    pub fn has_padding_budget(&self, now: Timestamp, peer: PeerKey) -> bool {
        self.get_account(peer).is_some_and(|account| account.has_padding_budget(now))
    }

    /// Notes an announcement for `height` that a cap refused. A flood of them ends the connection
    /// without a penalty, so that the sender's next block does not wait behind the rest.
    pub fn record_surplus_announcement(&mut self, peer: PeerKey, height: u64) {
        if self.get_account_mut(peer).is_some_and(|account| account.count_excess(height)) {
            self.close_connection(peer, CloseReason::SurplusBacklog);
        }
    }

    /// Penalizes the sender of a frame of `len` bytes that no honest node sends, and disconnects it
    /// once its invalid budget is exhausted. No other function penalizes.
    ///
    /// Report one invalid chunk per peer and commitment, and the rest of that credit as
    /// [`FrameClass::Wasted`]. A producer's relay then keeps its connection after a bad block.
    pub fn record_offense(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        len: u64,
        is_invalid_chunk: bool,
    ) {
        self.charge_account(now, peer, |account| {
            account.charge_offense(now, len, is_invalid_chunk)
        });
        if self.get_account(peer).is_some_and(|account| now < account.get_ban_end()) {
            self.close_connection(peer, CloseReason::Banned);
        }
    }

    /// Returns how many chunk bytes this node may have outstanding as credit at the peer.
    pub fn get_credit_bytes(&self, now: Timestamp, peer: PeerKey) -> u64 {
        match self.get_account(peer) {
            Some(it) if self.get_role(peer) != PeerRole::Observer => it.get_credit_bytes(now),
            _ => 0,
        }
    }

    /// Returns the limit that the flood cap sets on the sum of all kinds of credit, in chunks.
    pub fn get_outstanding_count_max(&self, now: Timestamp, peer: PeerKey) -> u32 {
        self.get_account(peer).map_or(0, |account| account.get_outstanding_count_max(now))
    }

    /// Returns how many bytes of the peer may be read and hashed before any of them is charged.
    pub fn get_read_ahead_bytes(&self, now: Timestamp, peer: PeerKey) -> u64 {
        self.get_account(peer).map_or(0, |account| account.get_read_ahead_bytes(now))
    }

    /// Returns true while the peer's only credit is a probe, or what its useful chunks have earned.
    pub fn is_wasted_budget_exhausted(&self, now: Timestamp, peer: PeerKey) -> bool {
        self.get_account(peer).is_some_and(|account| account.is_wasted_budget_exhausted(now))
    }

    /// Returns false while the peer floods, and for a while after an offense.
    pub fn is_in_good_standing(&self, now: Timestamp, peer: PeerKey) -> bool {
        self.get_account(peer).is_some_and(|account| account.is_in_good_standing(now))
    }

    fn get_account(&self, peer: PeerKey) -> Option<&Account> {
        self.accounts.get_account(self.connections.get_endpoint(peer)?.account)
    }

    fn get_account_mut(&mut self, peer: PeerKey) -> Option<&mut Account> {
        self.accounts.get_account_mut(self.connections.get_endpoint(peer)?.account)
    }
}
