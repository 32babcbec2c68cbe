//! How many commitments each signer may add and have forwarded.
//!
//! Every node forwards a new commitment to all of its peers, so without a rate limit one signer could
//! exhaust the budgets between honest nodes. Admission is per signer: none can use another's share.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::PublicKey;
use witness_primitives::{PeerKey, SECOND_US, Timestamp, TokenBucket};

use crate::chain::Chain;
use crate::limits::*;
use crate::{BlockId, CommitmentKey, Equivocation};

/// A sibling beyond `BLOCKS_PER_HEIGHT_MAX` is admitted only this long after the previous one: half of
/// the block interval.
const SIBLING_INTERVAL_US: u64 = SECOND_US;

#[derive(Debug, Default)]
struct Signer {
    /// The earliest time for a sibling beyond the limit.
    next_sibling_at: Timestamp,
    /// The same for the last peer that has sent one too early. Its signature was not verified.
    early_sibling: Option<(PeerKey, Timestamp)>,
    highest_height: Option<u64>,
    /// For heights up to `highest_height`, and for those above. A peer that replays old
    /// announcements therefore cannot use up the budget of the signer's next block.
    budgets: [TokenBucket<SIGNER_BURST_COMMITMENTS, SIGNER_COMMITMENTS_PER_S>; 2],
    forward_budget: TokenBucket<FORWARD_BURST_COMMITMENTS, FORWARD_COMMITMENTS_PER_S>,
    /// Blocks that were admitted far above the tip.
    early_blocks: BTreeSet<BlockId>,
    expired_height: Option<u64>,
}

impl Signer {
    fn get_budget_index(&self, height: u64) -> usize {
        usize::from(Some(height) > self.highest_height)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Quota {
    /// Only a signer that was scheduled has an item.
    signers: BTreeMap<PublicKey, Signer>,
    /// `Signer::next_sibling_at` of all signers together, for a node that has no header.
    next_sibling_at: Timestamp,
    shared_forward_budget:
        TokenBucket<SHARED_FORWARD_BURST_COMMITMENTS, SHARED_FORWARD_COMMITMENTS_PER_S>,
    /// Each signer's proofs that wait for the forward budgets, with the peers that sent them.
    deferred_proofs: BTreeMap<PublicKey, BTreeMap<CommitmentKey, Option<PeerKey>>>,
}

impl Quota {
    /// Returns true if the signer may add the new, scheduled `key` now, which is not exempt from the quota.
    pub fn has_budget(&mut self, now: Timestamp, chain: &Chain, key: &CommitmentKey) -> bool {
        let signer = self.signers.entry(key.producer).or_default();
        let is_full = chain.get_tip_height().is_some_and(|latest| {
            let passed = ..=BlockId::build_last(latest);
            signer.early_blocks.extract_if(passed, |_| true).for_each(drop);
            key.height > latest && signer.early_blocks.len() >= EARLY_COMMITMENTS_MAX
        });
        !is_full && signer.budgets[signer.get_budget_index(key.height)].get_debt_end() <= now
    }

    /// Returns true if `peer` announces a sibling beyond the limit as an honest producer would, whose
    /// blocks the chain rejects: at the chain's height, and no faster than its blocks.
    pub fn check_sibling_rate(
        &mut self,
        now: Timestamp,
        chain: &Chain,
        peer: PeerKey,
        key: &CommitmentKey,
    ) -> bool {
        let signer = self.signers.entry(key.producer).or_default();
        let is_early = now < signer.next_sibling_at
            || signer.early_sibling.is_some_and(|(sender, until)| sender == peer && now < until);
        if is_early {
            signer.early_sibling = Some((peer, now + SIBLING_INTERVAL_US));
        }
        let is_first_header_missing = chain.get_header_height().is_none();
        !is_early
            && (chain.is_near_header(key)
                || (is_first_header_missing && now >= self.next_sibling_at))
    }

    /// Counts a new `key` whose signature is valid, and whose signer has another block at its height.
    pub fn charge_sibling(&mut self, now: Timestamp, key: &CommitmentKey) {
        self.next_sibling_at = now + SIBLING_INTERVAL_US;
        self.signers.entry(key.producer).or_default().next_sibling_at = self.next_sibling_at;
    }

    /// Counts a new `key` whose signature is valid, and which is not exempt.
    pub fn charge_key(&mut self, now: Timestamp, chain: &Chain, key: &CommitmentKey) {
        let signer = self.signers.entry(key.producer).or_default();
        signer.budgets[signer.get_budget_index(key.height)].charge(now, 1);
        if chain.get_tip_height().is_some_and(|latest| key.height > latest) {
            signer.early_blocks.insert(key.get_block());
        }
    }

    pub fn observe_key(&mut self, key: &CommitmentKey) {
        let signer = self.signers.entry(key.producer).or_default();
        signer.highest_height = signer.highest_height.max(Some(key.height));
    }

    /// Returns true if a proof, or a commitment from reconciliation, is to be forwarded.
    pub fn try_charge_forward(
        &mut self,
        now: Timestamp,
        chain: &Chain,
        key: &CommitmentKey,
    ) -> bool {
        let is_recent = |latest: u64| latest.abs_diff(key.height) <= NEAR_HEIGHT_COUNT;
        chain.get_header_height().is_some_and(is_recent)
            || self.try_charge_forward_budget(now, key.producer)
    }

    /// Returns true if the sum over all signers permits forwarding `signature_count` commitments that are not exempt.
    pub fn try_charge_shared_forward(&mut self, now: Timestamp, signature_count: u64) -> bool {
        self.shared_forward_budget.try_charge(now, signature_count)
    }

    /// Like `try_charge_forward`, without the exemption of heights near the latest header.
    pub fn try_charge_forward_budget(&mut self, now: Timestamp, producer: PublicKey) -> bool {
        self.signers.entry(producer).or_default().forward_budget.try_charge(now, 1)
    }

    pub fn defer_proof(&mut self, key: CommitmentKey, source: Option<PeerKey>) {
        self.deferred_proofs.entry(key.producer).or_default().insert(key, source);
    }

    /// Returns the deferred proofs that both forward budgets now permit, with their sources. Those near
    /// the latest header come first, and then the oldest, which finality prunes next.
    pub fn take_deferred_proofs(
        &mut self,
        now: Timestamp,
        chain: &Chain,
        find_proof: impl Fn(&CommitmentKey) -> Option<Equivocation>,
    ) -> Vec<(Option<PeerKey>, Equivocation)> {
        let mut due_proofs = Vec::new();
        self.deferred_proofs.retain(|producer, sources| {
            let budget = &mut self.signers.entry(*producer).or_default().forward_budget;
            while let Some((&oldest_key, _)) = sources.first_key_value() {
                if find_proof(&oldest_key).is_none() {
                    sources.pop_first();
                } else if budget.try_charge(now, 1) && self.shared_forward_budget.try_charge(now, 2)
                {
                    let key = sources.keys().copied().find(|key| chain.is_near_header(key));
                    let key = key.unwrap_or(oldest_key);
                    due_proofs.extend(sources.remove(&key).zip(find_proof(&key)));
                } else {
                    break;
                }
            }
            !sources.is_empty()
        });
        due_proofs
    }

    /// Returns true if an earlier choice for `key` may have expired, so that no other may be made.
    pub fn is_expired(&self, key: &CommitmentKey) -> bool {
        self.signers
            .get(&key.producer)
            .is_some_and(|signer| Some(key.height) <= signer.expired_height)
    }

    /// Closes the heights up to `height` to `producer`. Returns the highest closed height.
    pub fn expire_heights(&mut self, producer: PublicKey, height: u64) -> u64 {
        let expired_height =
            self.signers.entry(producer).or_default().expired_height.get_or_insert(height);
        *expired_height = height.max(*expired_height);
        *expired_height
    }
}
