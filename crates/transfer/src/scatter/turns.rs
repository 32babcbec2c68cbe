//! The order in which the recipients get chunks. It is computed once in a round, and kept in a heap.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use witness_commitment::CHUNK_LEN;
use witness_primitives::{PeerKey, Timestamp, record_visits};

use super::ScatterContext;
use super::history::RecipientHistory;
use super::recipients::{Recipients, Target, get_startup_us};
use super::repeats::Repeats;

/// A chunk of a healthy recipient spreads within this multiple of `queue_us`.
const NORMAL_DELAY_QUEUES: f64 = 5.0;
/// A recipient's turn is postponed by this multiple of its excess delay.
const DELAY_WEIGHT: f64 = 5.0;
/// A chunk for a distant peer reaches the last node this part of a round trip later.
const DETOUR_RTT_SHARE: f64 = 0.6;
/// A peer's next turn is at most this far ahead in the uplink, so a fast origin keeps to near peers.
const TURN_BYTES_MAX: f64 = (72 * CHUNK_LEN) as f64;

/// What the recipients take turns for.
#[derive(Clone, Copy)]
pub(super) enum Pass<'a> {
    /// The first copies, of which this many remain.
    First(usize),
    Repeats(&'a Repeats),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    /// The peer's `turn_at` plus `penalty_us`.
    at: Timestamp,
    pub peer: PeerKey,
    penalty_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct Turns {
    heap: BinaryHeap<Reverse<Turn>>,
    target_count: u64,
}

impl Turns {
    /// A peer's turn comes later if its chunks spread slowly, or if its distance would delay the end
    /// of the witness.
    pub fn new(
        now: Timestamp,
        pass: Pass,
        recipients: &Recipients,
        context: &ScatterContext,
        history: &mut RecipientHistory,
    ) -> Self {
        let ScatterContext { availability, links, timing, .. } = *context;
        // A repeat also waits for its confirmation, which takes the whole round trip.
        let (unsent_count, rtt_share) = match pass {
            Pass::First(unsent_count) => (unsent_count, DETOUR_RTT_SHARE),
            Pass::Repeats(_) => (0, 1.0),
        };
        // A sentry has yet to receive most of what it will scatter.
        let remaining_count = unsent_count + availability.get_missing_count() as usize;
        let remaining_us = (remaining_count * CHUNK_LEN) as f64 / links.get_uplink_bytes_per_us();
        let build_turn = |target: Target| {
            let Target { peer, recipient, link, exchange } = target;
            let (record, rtt_us) = (history.get_record(peer), link.get_rtt_us());
            let oldest = recipient.assignments.front();
            let age_us = oldest.map_or(0, |it| (now - it.sent_at).saturating_sub(rtt_us));
            let excess_us =
                record.delay_us.max(age_us as f64) - NORMAL_DELAY_QUEUES * timing.queue_us as f64;
            let distance_us = (rtt_us as f64 * rtt_share - remaining_us).max(0.0) as u64;
            // Another origin needs its uplink for its own share.
            // A starved peer would push the chunk on late, and delay its own download.
            let is_last = exchange.is_origin()
                || !link.has_forwarding_credit()
                || recipient.awaits_proof()
                || matches!(pass, Pass::Repeats(repeats) if repeats.is_behind(&target));
            let penalty_us = (DELAY_WEIGHT * excess_us.max(0.0)) as u64
                + distance_us
                + get_startup_us(now, link, context)
                + u64::from(is_last) * timing.deadline_us;
            // A turn left from an earlier witness must not outweigh the distance.
            let is_delaying = distance_us > 0 && unsent_count > 0;
            let turn_at = if is_delaying { now.max(record.turn_at) } else { record.turn_at };
            Reverse(Turn { at: turn_at + penalty_us, peer, penalty_us })
        };
        // A flooder cannot pass a chunk on, because its peers have paused their reads.
        let needs_good_standing = recipients.list_usable(context).any(|it| {
            it.link.is_in_good_standing() && (unsent_count == 0 || !it.exchange.is_complete())
        });
        // A replacement that has failed too would take the rarest chunk in every round.
        let needs_answer = recipients
            .list_usable(context)
            .any(|it| it.recipient.is_working() && !it.exchange.is_complete());
        let mut target_count = 0;
        let targets =
            recipients.list_targets(context).inspect(|_| target_count += 1).filter(|it| {
                let is_awaited = needs_answer && it.recipient.is_unheard(now, it.link);
                !it.recipient.is_suspended
                    && !it.exchange.is_complete()
                    && !is_awaited
                    && (it.link.is_in_good_standing() || !needs_good_standing)
            });
        Self { heap: targets.map(build_turn).collect(), target_count }
    }

    pub fn pop_turn(&mut self) -> Option<Turn> {
        record_visits(1);
        self.heap.pop().map(|Reverse(turn)| turn)
    }

    pub fn restore_turn(&mut self, turn: Turn) {
        self.heap.push(Reverse(turn));
    }

    /// Gives the peer of `turn`, which has been sent a chunk, its next turn.
    pub fn advance_turn(
        &mut self,
        now: Timestamp,
        turn: Turn,
        context: &ScatterContext,
        history: &mut RecipientHistory,
    ) {
        let ScatterContext { links, timing, .. } = *context;
        let step_us =
            timing.queue_us.min((TURN_BYTES_MAX / links.get_uplink_bytes_per_us()) as u64);
        // A slow peer skips turns, so that its pushes take the same part of its uplink as a typical peer's.
        let skipped_us = links[turn.peer].get_policy().excess_chunk_us * self.target_count;
        let turn_at = &mut history.get_record(turn.peer).turn_at;
        *turn_at = ((*turn_at).max(now) + step_us).min(now + timing.deadline_us / 4)
            + skipped_us.min(timing.deadline_us / 2);
        self.restore_turn(Turn { at: *turn_at + turn.penalty_us, ..turn });
    }
}
