//! What catch-up learns about heights that the schedule does not cover yet.
//!
//! A node with a lost or restored disk can become ready under an old schedule. When the current one
//! arrives, the first announcement would decide, and an equivocating producer could be the fastest
//! to send one. So the items of the catch-up replies are kept until then, and take precedence.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use witness_commitment::{Announcement, PublicKey, VerifiedAnnouncement};

use crate::limits::UNSCHEDULED_PER_PEER_MAX;
use crate::node::Node;
use crate::*;

/// Unverified announcements by sender, so that one peer's forgeries displace nothing.
pub(crate) type Unscheduled = BTreeMap<PublicKey, Vec<Announcement>>;

impl<S: ChunkScheme> Node<S> {
    pub(crate) fn hold_unscheduled(&mut self, sender: PublicKey, reply: &SyncReply) {
        let sides = reply.equivocations.iter().flat_map(|proof| [proof.first, proof.second]);
        let unscheduled = sides
            .chain(reply.announcements.iter().map(|(announcement, _)| *announcement))
            .filter(|item| !self.ledger.is_scheduled(&(&item.commitment).into()));
        let held = self.catch_up.unscheduled.entry(sender).or_default();
        held.extend(unscheduled.take(UNSCHEDULED_PER_PEER_MAX - held.len()));
    }

    /// Applies the held announcements that the schedule now covers.
    pub(crate) fn release_unscheduled(&mut self, now: Timestamp) {
        for (key, (first, second)) in self.take_scheduled() {
            if self.ledger.entries.contains_key(&key) || !self.is_admissible(&key) {
                continue;
            }
            if let Some(second) = second {
                self.add_equivocation(now, None, Equivocation { first: *first, second: *second });
            } else if self.has_valid_len(&first.commitment) {
                self.reserve_commitment(now, None, first, false);
                self.start_fetch(now, key, false);
            }
        }
    }

    /// Returns for each key one verified announcement, and a conflicting one if any is held.
    fn take_scheduled(
        &mut self,
    ) -> BTreeMap<CommitmentKey, (VerifiedAnnouncement, Option<VerifiedAnnouncement>)> {
        let mut sides: BTreeMap<_, (VerifiedAnnouncement, _)> = BTreeMap::new();
        self.catch_up.unscheduled.retain(|_, held| {
            let is_scheduled =
                |item: &mut Announcement| self.ledger.is_scheduled(&(&item.commitment).into());
            for item in held.extract_if(.., is_scheduled) {
                let entry = sides.entry(CommitmentKey::from(&item.commitment));
                if matches!(&entry, Entry::Occupied(known) if known.get().0.commitment == item.commitment) {
                    continue;
                }
                // One forgery discards the sender's list, which bounds the wasted verifications.
                let Ok(item) = item.verify(&self.config.chain_id) else { return false };
                entry.and_modify(|(_, second)| *second = Some(item)).or_insert((item, None));
            }
            !held.is_empty()
        });
        sides
    }
}
