//! Announcements that precede their schedule.
//!
//! Reconciliation recovers them from a sender that still has them. A sender that has lost its disk
//! meanwhile depends on this node to remember its choice. No signature here is verified yet.

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::{Announcement, PublicKey};

use crate::chain::Chain;
use crate::limits::UNSCHEDULED_ANNOUNCEMENTS_MAX;

#[derive(Debug, Default)]
pub(crate) struct Unscheduled {
    /// By identity, so that they survive the sender's restart. No list is empty.
    senders: BTreeMap<PublicKey, VecDeque<Announcement>>,
    count: usize,
}

impl Unscheduled {
    pub fn add_announcement(&mut self, sender: PublicKey, announcement: Announcement) {
        self.senders.entry(sender).or_default().push_back(announcement);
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

    /// Removes the announcements that are scheduled or final now. Returns them by sender.
    pub fn take_decided(&mut self, chain: &Chain) -> Vec<Vec<Announcement>> {
        let is_decided = |it: &&Announcement| {
            chain.is_scheduled(&(&it.commitment).into()) || chain.is_finalized(it.commitment.height)
        };
        let mut lists = Vec::new();
        self.senders.retain(|_, list| {
            let (decided, rest): (Vec<_>, Vec<_>) = list.iter().partition(is_decided);
            self.count -= decided.len();
            lists.push(decided);
            *list = rest.into();
            !list.is_empty()
        });
        lists
    }
}
