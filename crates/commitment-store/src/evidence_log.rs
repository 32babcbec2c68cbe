//! The bounded log of evidence against peers and producers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use witness_commitment::{ChainId, PublicKey};

use crate::limits::EVIDENCE_ITEMS_MAX;
use crate::{CommitmentKey, Evidence, Offense, Output, StoreRecord};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Proof,
    Verdict,
    PeerOffense,
}

fn classify_item(item: &Evidence) -> Class {
    match item.offense {
        Offense::Equivocation(_) => Class::Proof,
        Offense::InvalidWitness { .. } => Class::Verdict,
        _ => Class::PeerOffense,
    }
}

fn get_proof_key(offense: &Offense) -> Option<CommitmentKey> {
    match offense {
        Offense::Equivocation(proof) => Some(proof.into()),
        _ => None,
    }
}

#[derive(Debug)]
pub(crate) struct EvidenceLog {
    chain_id: ChainId,
    items: BTreeMap<u64, Evidence>,
    last_id: u64,
}

impl EvidenceLog {
    pub fn new(chain_id: ChainId, items: BTreeMap<u64, Evidence>, last_id: u64) -> Self {
        let last_id = items.keys().copied().fold(last_id, u64::max);
        Self { chain_id, items, last_id }
    }

    /// Ignores a second proof for one key, which a recall finds after the first was pruned.
    pub fn add_item(
        &mut self,
        offender: PublicKey,
        offense: Offense,
        outputs: &mut VecDeque<Output>,
    ) {
        let proof_key = get_proof_key(&offense);
        let is_proof = proof_key.is_some();
        if is_proof && self.items.values().any(|item| get_proof_key(&item.offense) == proof_key) {
            return;
        }
        if self.items.len() >= EVIDENCE_ITEMS_MAX {
            self.remove_excess_item(outputs);
        }
        self.last_id += 1;
        let evidence = Evidence {
            id: self.last_id,
            chain_id: self.chain_id.clone(),
            offender,
            is_proof,
            offense,
        };
        outputs.push_back(Output::Persist(StoreRecord::Evidence(evidence.clone())));
        outputs.push_back(Output::EvidenceRecorded(evidence.clone()));
        self.items.insert(evidence.id, evidence);
    }

    /// Removes the oldest item of the most frequent offender, so a flood erases only its own items.
    /// Identities may cost nothing, so proofs have half of the log for themselves, and verdicts a quarter.
    fn remove_excess_item(&mut self, outputs: &mut VecDeque<Output>) {
        let mut offenders: BTreeMap<PublicKey, (usize, u64)> = BTreeMap::new();
        let list_class =
            |class| self.items.values().filter(move |item| classify_item(item) == class);
        let class = if list_class(Class::Proof).count() > EVIDENCE_ITEMS_MAX / 2 {
            Class::Proof
        } else if list_class(Class::Verdict).count() > EVIDENCE_ITEMS_MAX / 4 {
            Class::Verdict
        } else {
            Class::PeerOffense
        };
        for item in list_class(class) {
            offenders.entry(item.offender).or_insert((0, item.id)).0 += 1;
        }
        let excess = offenders.into_values().max_by_key(|&(count, id)| (count, u64::MAX - id));
        if let Some((_, id)) = excess {
            self.remove_item(id, outputs);
        }
    }

    pub fn remove_item(&mut self, id: u64, outputs: &mut VecDeque<Output>) {
        if id == self.last_id {
            outputs.push_back(Output::Persist(StoreRecord::LastEvidenceId(id)));
        }
        self.items.remove(&id);
        outputs.push_back(Output::Persist(StoreRecord::RemoveEvidence(id)));
    }

    pub fn list_items(&self, after_id: u64) -> impl Iterator<Item = &Evidence> {
        self.items.range((Bound::Excluded(after_id), Bound::Unbounded)).map(|(_, item)| item)
    }
}
