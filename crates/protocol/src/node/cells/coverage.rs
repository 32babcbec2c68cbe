//! Which chunks have not reached the network, as the peers of the producer's relay show it.
//!
//! Each cell among them has one vote, so the many peers near the relay cannot outvote its random sample. A chunk
//! is covered once at most a third of the votes lack it, and is given to another cell if it is overdue. After a
//! scattered witness or repeated failures the relay does not wait for that: its uplink is idle after one copy,
//! and a duplicate ends at the first member that holds the chunk.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::origin::Origin;
use super::scatter::Scoreboard;
use crate::chunk_set::iterate_word;
use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::Peer;
use crate::transfer::DEADLINE_US;
use crate::{ChunkScheme, Timestamp};

/// The vote of one cell, which its peers share.
const CELL_WEIGHT: u32 = 1 << 10;
/// A peer is overdue with a chunk after this time, beyond its round trip. In a slow cell the time grows by
/// a multiple of the slack.
const OVERDUE_US: u64 = 220 * MILLISECOND_US;
const OVERDUE_SLACK_FACTOR: u64 = 4;
/// A chunk that nobody has passed on in this time counts as lost.
const PASSING_TIMEOUT_US: u64 = 200 * MILLISECOND_US;
/// The attempts for a chunk that is not overdue, and the time between them: before and after someone has
/// passed it on, perhaps only to peers that cannot forward.
const EARLY_ATTEMPT_COUNT_MAX: usize = 5;
const EARLY_INTERVAL_US: u64 = 30 * MILLISECOND_US;
const PASSED_ON_INTERVAL_US: u64 = 200 * MILLISECOND_US;

/// The weight of the peers that lack one chunk, and of those that are overdue with it.
#[derive(Clone, Copy, Default)]
struct Votes {
    missing: u32,
    overdue: u32,
    holder_count: usize,
}

impl<S: ChunkScheme> Node<S> {
    /// Lists the chunks to give again in `Origin::uncovered`. Returns true if all that were sent are covered.
    pub(crate) fn check_coverage(&mut self, now: Timestamp, transfer_index: TransferIndex) -> bool {
        let transfer = &self.transfers[transfer_index];
        let Some(origin) = &transfer.origin else { return true };
        let (votes, total_weight) = match now < transfer.opened_at + DEADLINE_US {
            true => self.count_votes(now, transfer_index, origin),
            false => Default::default(),
        };
        let is_decisive = |weight: u32| weight * 3 > total_weight;

        // A chunk that is not passed on is held only by its recipients, and perhaps by a delegate.
        let is_passed_on = |index: u32| {
            votes[index as usize].holder_count > origin.attempts[index as usize].groups.len() + 1
        };
        let mut scoreboard = Scoreboard::default();
        for (index, (attempts, votes)) in (0..).zip(origin.attempts.iter().zip(&votes)) {
            let is_successful = is_passed_on(index) && !is_decisive(votes.overdue);
            for (count, group) in (1..).zip(&attempts.groups) {
                scoreboard.record_attempt(*group, is_successful && count == attempts.groups.len());
            }
        }
        let timeout_us = PASSING_TIMEOUT_US + OVERDUE_SLACK_FACTOR * self.cell_load.slack_us;
        let lost = (0..votes.len() as u32).filter(|index| !is_passed_on(*index));
        let sent_times = lost.map(|index| origin.attempts[index as usize].sent_at);
        self.entry.record_losses(sent_times.filter(|sent_at| now > sent_at + timeout_us));
        let mut uncovered: Vec<u32> = (0..)
            .zip(&votes)
            .filter(|(_, it)| is_decisive(it.missing))
            .map(|(index, _)| index)
            .collect();
        let is_covered = uncovered.is_empty();
        uncovered.retain(|index| {
            let attempts = &origin.attempts[*index as usize];
            let count = attempts.groups.len();
            let allows_early_attempt =
                (self.entry.is_scattered || count > 2) && count < EARLY_ATTEMPT_COUNT_MAX;
            let interval_us =
                if is_passed_on(*index) { PASSED_ON_INTERVAL_US } else { EARLY_INTERVAL_US };
            is_decisive(votes[*index as usize].overdue)
                || (allows_early_attempt && now > attempts.sent_at + interval_us)
        });
        // The last one goes first: of those that most cells lack, the one that was sent earliest.
        uncovered.sort_by_key(|index| {
            let sixths = votes[*index as usize].missing * 6 / total_weight;
            (sixths, Reverse(origin.attempts[*index as usize].sent_at))
        });
        if let Some(origin) = &mut self.transfers[transfer_index].origin {
            (origin.uncovered, origin.scoreboard) = (uncovered, scoreboard);
        }
        is_covered
    }

    /// Returns the votes on each chunk that was sent, and the weight of all voters.
    fn count_votes(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        origin: &Origin,
    ) -> (Vec<Votes>, u32) {
        let transfer = &self.transfers[transfer_index];
        let is_voter = |peer: &Peer| {
            peer.cell.is_some()
                && peer.is_live(now)
                && peer.is_subscriber
                && self.is_entry_observer(peer)
        };
        let voters = self.peers.iter().filter_map(|(slot, peer)| {
            let exchange = &transfer.exchanges[slot];
            Some(peer)
                .filter(|peer| is_voter(peer) && !exchange.has_false_offer)
                .zip(exchange.summary.as_ref())
        });
        let mut peer_counts: BTreeMap<Option<u16>, u32> = BTreeMap::new();
        voters.clone().for_each(|(peer, _)| *peer_counts.entry(peer.cell).or_default() += 1);
        let holder_count = voters.clone().count();
        let mut votes =
            vec![Votes { holder_count, ..Votes::default() }; origin.next_index as usize];
        for (peer, summary) in voters {
            let weight = CELL_WEIGHT / peer_counts[&peer.cell];
            let overdue_us = OVERDUE_US
                + peer.delay.get_rtt_us()
                + OVERDUE_SLACK_FACTOR * self.cell_load.slack_us
                + self.cell_load.backlog_us;
            let missing = (0..transfer.get_word_count())
                .flat_map(|word| iterate_word(word, !summary.get_word(word)))
                .take_while(|index| *index < origin.next_index);
            for index in missing.map(|index| index as usize) {
                votes[index].missing += weight;
                votes[index].holder_count -= 1;
                if now > origin.attempts[index].sent_at + overdue_us {
                    votes[index].overdue += weight;
                }
            }
        }
        (votes, peer_counts.len() as u32 * CELL_WEIGHT)
    }
}
