//! Announcements that precede their schedule.
//!
//! Reconciliation recovers them from a sender that still has them. A sender that has lost its disk
//! meanwhile depends on this node to remember its choice. A signature is verified only when a peer
//! asks for the announcement. The announcements are in memory, and their heights are also on disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use witness_commitment::{Announcement, ChainId, PublicKey};
use witness_primitives::{Timestamp, TokenBucket};

use crate::chain::Chain;
use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::limits::UNSCHEDULED_ANNOUNCEMENTS_MAX;
use crate::{CommitmentKey, Equivocation, StoreRecord};

/// Writes of the heights: twice the chain's rate. At zero, a write waits and covers several changes.
const WRITE_BURST_RECORDS: u64 = 8;
const WRITE_RECORDS_PER_S: u64 = 1;

#[derive(Debug)]
struct Item {
    announcement: Announcement,
    is_verified: bool,
}

impl Item {
    fn get_key(&self) -> CommitmentKey {
        (&self.announcement.commitment).into()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Unscheduled {
    /// By identity, so that they survive the sender's restart. No list is empty.
    senders: BTreeMap<PublicKey, VecDeque<Item>>,
    count: usize,
    /// Covers the announcements that were removed at the limit or by a restart.
    lost_heights: HeightSet,
    /// Covers those and the present ones.
    seen_heights: HeightSet,
    stored_heights: HeightSet,
    write_budget: TokenBucket<WRITE_BURST_RECORDS, WRITE_RECORDS_PER_S>,
}

impl Unscheduled {
    pub fn new(stored_heights: Vec<RangeInclusive<u64>>) -> Self {
        let stored_heights = HeightSet::from_iter(stored_heights);
        let (lost_heights, seen_heights) = (stored_heights.clone(), stored_heights.clone());
        Self { lost_heights, seen_heights, stored_heights, ..Self::default() }
    }

    pub fn add_announcement(&mut self, sender: PublicKey, announcement: Announcement) {
        let item = Item { announcement, is_verified: false };
        self.seen_heights.insert_bounded(&Heights::from_height(item.get_key().height).into());
        self.senders.entry(sender).or_default().push_back(item);
        if self.count < UNSCHEDULED_ANNOUNCEMENTS_MAX {
            self.count += 1;
        } else if let Some((&identity, list)) = self.senders.iter_mut().max_by_key(|it| it.1.len())
            && let Some(removed) = list.pop_front()
        {
            self.lost_heights
                .insert_bounded(&Heights::from_height(removed.get_key().height).into());
            if list.is_empty() {
                self.senders.remove(&identity);
            }
        }
    }

    pub fn count_announcements(&self) -> usize {
        self.count
    }

    pub fn get_seen_heights(&self) -> &HeightSet {
        &self.seen_heights
    }

    pub fn get_lost_heights(&self) -> &HeightSet {
        &self.lost_heights
    }

    /// Returns the record to write, if the heights have changed and the budget allows it.
    pub fn take_record(&mut self, now: Timestamp) -> Option<StoreRecord> {
        if self.seen_heights == self.stored_heights || !self.write_budget.try_charge(now, 1) {
            return None;
        }
        self.stored_heights = self.seen_heights.clone();
        Some(StoreRecord::UnscheduledHeights(self.stored_heights.to_ranges()))
    }

    /// Returns the highest `count_max` announcements that pass `filter` and have a valid signature,
    /// by descending block. A key has at most two, which differ. An invalid signature removes all
    /// announcements of its sender, which bounds the verifications.
    pub fn list_verified(
        &mut self,
        chain_id: &ChainId,
        filter: impl Fn(&CommitmentKey) -> bool,
        count_max: usize,
    ) -> Vec<Announcement> {
        let mut items: Vec<_> = (self.senders.iter_mut())
            .flat_map(|(sender, list)| list.iter_mut().map(move |item| (sender, item)))
            .filter(|(_, item)| filter(&item.get_key()))
            .collect();
        items.sort_by_key(|(_, item)| Reverse(item.get_key()));
        let (mut announcements, mut forgers) = (Vec::<Announcement>::new(), BTreeSet::new());
        for (sender, item) in items {
            let sides = (announcements.iter().rev().map(|it| &it.commitment))
                .take_while(|side| CommitmentKey::from(*side) == item.get_key());
            let is_new = sides.clone().count() < 2
                && sides.clone().all(|side| *side != item.announcement.commitment);
            if !is_new || announcements.len() == count_max || forgers.contains(sender) {
                continue;
            }
            item.is_verified = item.is_verified || item.announcement.verify(chain_id).is_ok();
            match item.is_verified {
                true => announcements.push(item.announcement),
                false => _ = forgers.insert(*sender),
            }
        }
        for forger in forgers {
            self.count -= self.senders.remove(&forger).map_or(0, |list| list.len());
        }
        announcements
    }

    /// Returns a proof for each key that is scheduled now and has two valid announcements.
    pub fn list_equivocations(&mut self, chain: &Chain, chain_id: &ChainId) -> Vec<Equivocation> {
        let (mut first_sides, mut contested_keys) = (BTreeMap::new(), BTreeSet::new());
        for item in self.senders.values().flatten().filter(|it| chain.is_scheduled(&it.get_key())) {
            let commitment = item.announcement.commitment;
            if *first_sides.entry(item.get_key()).or_insert(commitment) != commitment {
                contested_keys.insert(item.get_key());
            }
        }
        let sides = self.list_verified(chain_id, |key| contested_keys.contains(key), usize::MAX);
        (sides.windows(2).map(|pair| Equivocation { first: pair[0], second: pair[1] }))
            .filter(|proof| CommitmentKey::from(proof) == (&proof.second.commitment).into())
            .collect()
    }

    /// Removes the announcements that are scheduled or final now. Returns them by sender.
    pub fn take_decided(&mut self, chain: &Chain) -> Vec<Vec<Announcement>> {
        let is_decided = |it: &Item| {
            chain.is_scheduled(&it.get_key()) || chain.is_finalized(it.get_key().height)
        };
        let mut lists = Vec::new();
        self.senders.retain(|_, list| {
            let (decided, rest): (Vec<_>, Vec<_>) = list.drain(..).partition(is_decided);
            self.count -= decided.len();
            lists.push(decided.into_iter().map(|item| item.announcement).collect());
            *list = rest.into();
            !list.is_empty()
        });
        let heights = self.senders.values().flatten().map(|item| item.get_key().height);
        self.lost_heights = self.lost_heights.intersect_range(chain.get_open_heights());
        self.seen_heights = heights.map(|height| height..=height).collect();
        self.seen_heights.insert_bounded(&self.lost_heights);
        lists
    }
}
