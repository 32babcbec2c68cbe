//! Announcements that precede their schedule.
//!
//! Reconciliation recovers them from a sender that still has them. A sender that has lost its disk
//! meanwhile depends on this node to remember its choice. No signature here is verified yet.

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::{Announcement, PublicKey};
use witness_primitives::PeerKey;

use crate::chain::Chain;
use crate::limits::UNSCHEDULED_ANNOUNCEMENTS_MAX;

#[derive(Debug, Default)]
pub(crate) struct Unscheduled {
    /// By identity, so that they survive the sender's restart. No list is empty.
    senders: BTreeMap<PublicKey, VecDeque<(PeerKey, Announcement)>>,
    count: usize,
    /// The highest height of all announcements, including the removed ones.
    last_height: Option<u64>,
}

impl Unscheduled {
    pub fn add_announcement(
        &mut self,
        sender: PublicKey,
        peer: PeerKey,
        announcement: Announcement,
    ) {
        self.last_height = self.last_height.max(Some(announcement.commitment.height));
        self.senders.entry(sender).or_default().push_back((peer, announcement));
        if self.count < UNSCHEDULED_ANNOUNCEMENTS_MAX {
            self.count += 1;
        } else if let Some((&identity, list)) = self.senders.iter_mut().max_by_key(|it| it.1.len())
        {
            list.pop_front();
            if list.is_empty() {
                self.senders.remove(&identity);
            }
        }
    }

    pub fn get_last_height(&self) -> Option<u64> {
        self.last_height
    }

    /// Lists what `sender` has announced on other connections than `peer`, so possibly before a restart.
    pub fn list_earlier_announcements(
        &self,
        sender: &PublicKey,
        peer: PeerKey,
    ) -> impl Iterator<Item = &Announcement> {
        let items = self.senders.get(sender).into_iter().flatten();
        items.take_while(move |(source, _)| *source != peer).map(|(_, announcement)| announcement)
    }

    /// Removes the announcements that are scheduled or final now. Returns them by sender.
    pub fn take_decided(&mut self, chain: &Chain) -> Vec<Vec<Announcement>> {
        let is_decided = |(_, it): &(PeerKey, Announcement)| {
            chain.is_scheduled(&(&it.commitment).into()) || chain.is_finalized(it.commitment.height)
        };
        let mut lists = Vec::new();
        self.senders.retain(|_, list| {
            let (decided, rest): (Vec<_>, Vec<_>) = list.drain(..).partition(is_decided);
            self.count -= decided.len();
            lists.push(decided.into_iter().map(|(_, announcement)| announcement).collect());
            *list = rest.into();
            !list.is_empty()
        });
        lists
    }
}
