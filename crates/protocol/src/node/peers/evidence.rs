//! The bounded store of evidence against peers and producers.

use std::collections::BTreeMap;

use witness_commitment::PublicKey;

use crate::limits::EVIDENCE_ITEMS_MAX;
use crate::node::Node;
use crate::{Action, ChunkScheme, Evidence, Offense, Record};

impl<S: ChunkScheme> Node<S> {
    /// Stores evidence. Against a producer it has no other effect.
    pub(crate) fn record_evidence(&mut self, offender: PublicKey, offense: Offense) {
        self.last_evidence_id += 1;
        let evidence = Evidence {
            id: self.last_evidence_id,
            chain_id: self.config.chain_id.clone(),
            offender,
            is_proof: matches!(offense, Offense::Equivocation(_)),
            offense,
        };
        if self.evidence.len() >= EVIDENCE_ITEMS_MAX {
            self.remove_surplus_evidence();
        }
        self.persist_record(Record::Evidence(evidence.clone()));
        self.actions.push_back(Action::EvidenceRecorded(evidence.clone()));
        self.evidence.insert(evidence.id, evidence);
    }

    /// Removes the oldest item of the most frequent offender, so a flood erases only its own trace.
    fn remove_surplus_evidence(&mut self) {
        let mut offenders: BTreeMap<PublicKey, (usize, u64)> = BTreeMap::new();
        for item in self.evidence.values() {
            offenders.entry(item.offender).or_insert((0, item.id)).0 += 1;
        }
        let surplus = offenders.into_values().max_by_key(|&(count, id)| (count, u64::MAX - id));
        if let Some((_, id)) = surplus {
            self.remove_evidence(id);
        }
    }

    pub(crate) fn remove_evidence(&mut self, id: u64) {
        self.evidence.remove(&id);
        self.persist_record(Record::RemoveEvidence(id));
    }
}
