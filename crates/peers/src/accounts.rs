//! The accounts of all admitted identities.

use std::collections::{BTreeMap, VecDeque};

use slotmap::SlotMap;
use witness_commitment::PublicKey;
use witness_primitives::{Timestamp, TokenBucket};

use crate::PeerCounters;
use crate::account::Account;
use crate::limits::*;

slotmap::new_key_type! {
    pub(crate) struct AccountKey;
}

#[derive(Debug, Default)]
pub(crate) struct Accounts {
    accounts: SlotMap<AccountKey, Account>,
    keys: BTreeMap<PublicKey, AccountKey>,
    /// Disconnected identities that are neither configured nor in a roster, oldest first.
    former: VecDeque<PublicKey>,
    /// The totals of the accounts that were removed.
    removed_counters: PeerCounters,
    shared_useless: TokenBucket<SHARED_USELESS_BURST_BYTES, SHARED_USELESS_BYTES_PER_S>,
}

impl Accounts {
    /// Returns the account of an identity that connects, creating it if necessary.
    pub fn open_account(&mut self, identity: PublicKey) -> AccountKey {
        self.former.retain(|former| *former != identity);
        *self.keys.entry(identity).or_insert_with(|| self.accounts.insert(Account::default()))
    }

    /// Lets later calls remove the account of `identity`, which is disconnected and not listed.
    pub fn release_account(&mut self, identity: PublicKey) {
        if !self.former.contains(&identity) {
            self.former.push_back(identity);
        }
        if self.former.len() > FORMER_OBSERVERS_MAX
            && let Some(key) = self.former.pop_front().and_then(|it| self.keys.remove(&it))
            && let Some(account) = self.accounts.remove(key)
        {
            self.removed_counters = self.removed_counters + account.get_counters();
        }
    }

    /// Applies `charge` to an account, and its unreserved useless bytes to the shared budget.
    /// Returns the time before which nothing may be read from the identity.
    pub fn charge_account(
        &mut self,
        now: Timestamp,
        key: AccountKey,
        charge: impl FnOnce(&mut Account),
    ) -> Timestamp {
        let Some(account) = self.accounts.get_mut(key) else { return 0 };
        let earlier_bytes = account.get_unreserved_bytes(now);
        charge(account);
        let added_bytes = account.get_unreserved_bytes(now) - earlier_bytes;
        if added_bytes > 0 {
            self.shared_useless.charge(now, added_bytes);
            if self.shared_useless.get_debt_end() > now {
                account.throttle_reads(self.shared_useless.get_debt_end());
            }
        }
        account.get_debt_end()
    }

    pub fn get_account(&self, key: AccountKey) -> Option<&Account> {
        self.accounts.get(key)
    }

    pub fn get_account_mut(&mut self, key: AccountKey) -> Option<&mut Account> {
        self.accounts.get_mut(key)
    }

    pub fn find_account(&self, identity: &PublicKey) -> Option<&Account> {
        self.accounts.get(self.find_key(identity)?)
    }

    pub fn find_key(&self, identity: &PublicKey) -> Option<AccountKey> {
        self.keys.get(identity).copied()
    }

    pub fn iter_identities(&self) -> impl Iterator<Item = PublicKey> {
        self.keys.keys().copied()
    }

    pub fn sum_counters(&self) -> PeerCounters {
        self.accounts.values().fold(self.removed_counters, |sum, it| sum + it.get_counters())
    }
}
