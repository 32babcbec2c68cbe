//! Why a witness is being transferred, and so which one goes first.
//!
//! Among live witnesses the oldest goes first, and age alone never demotes one. A witness that has
//! stalled, was superseded, or that the network has long finished gets what the live ones leave.

use witness_commitment_store::Relevance;
use witness_link::Timing;
use witness_primitives::{PeerKey, Timestamp};

use crate::priority::{Class, Priority};
use crate::trickle::TrickleDetector;

#[derive(Debug)]
pub(crate) struct Lifecycle {
    class: Class,
    admitted_at: Timestamp,
    height: u64,
    /// Orders the live transfers where no header says which signer is the current one.
    signer_order: Timestamp,
    /// The estimated time of publishing, while the witness is spreading through the network.
    published_at: Option<Timestamp>,
    /// A witness becomes live only once for each publish, so that announcements cannot circulate.
    has_been_live: bool,
    /// The witness was published again. Peers may hold it, so it goes after every other live one.
    is_repeat: bool,
    /// The headers that supersede the witness preceded its publishing, as they do in a reorg.
    follows_headers: bool,
    /// The peer for which the transfer exists, if this node does not need it itself.
    client: Option<PeerKey>,
    /// The latest chunk, or the latest time at which the download was waiting for its turn.
    progressed_at: Timestamp,
    /// The longest time between two values of `progressed_at`.
    longest_gap_us: u64,
    /// The latest frame about the witness.
    used_at: Timestamp,
    completed_at: Option<Timestamp>,
    /// How often the download has been found stalled since its latest chunk.
    stall_count: u32,
    has_stalled: bool,
    pub trickle: TrickleDetector,
    /// The download is part of a range, which pauses for a timely live witness.
    pub is_prefetch: bool,
    /// Its holders were known, so it has opened without a query.
    pub skips_query: bool,
    /// The download searches for a roster member, and stays open until the neighbors have searched too.
    pub propagates_search: bool,
}

/// What decides the class of a transfer, besides its own history.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standing {
    pub relevance: Relevance,
    pub has_header: bool,
    pub is_demanded: bool,
    pub is_origin: bool,
    /// Since when most peers have had the whole witness.
    pub majority_completed_at: Option<Timestamp>,
    /// When the oldest connection of this node opened.
    pub connected_at: Timestamp,
}

impl Lifecycle {
    pub fn new(now: Timestamp, height: u64, client: Option<PeerKey>) -> Self {
        Self {
            class: Class::Background,
            admitted_at: now,
            height,
            signer_order: now,
            published_at: None,
            has_been_live: false,
            is_repeat: false,
            follows_headers: true,
            client,
            progressed_at: now,
            longest_gap_us: 0,
            used_at: now,
            completed_at: None,
            stall_count: 0,
            has_stalled: false,
            trickle: TrickleDetector::default(),
            is_prefetch: false,
            skips_query: false,
            propagates_search: false,
        }
    }

    /// Of the witnesses that are not live, a validator needs the lowest first. Peers' follow in the
    /// order of their queries, because a peer could always ask for a lower one.
    pub fn get_priority(&self) -> Priority {
        let order = match self.class {
            Class::Current => self.admitted_at,
            Class::Unconfirmed => self.signer_order,
            _ if self.client.is_none() => self.height.min(u64::MAX / 2),
            _ => u64::MAX / 2 + self.admitted_at,
        };
        Priority { class: self.class, order }
    }

    pub fn get_class(&self) -> Class {
        self.class
    }

    pub fn is_live(&self) -> bool {
        self.class.is_live()
    }

    pub fn has_been_live(&self) -> bool {
        self.has_been_live
    }

    /// Returns the time since the transfer opened or became live.
    pub fn get_age_us(&self, now: Timestamp) -> u64 {
        now - self.admitted_at
    }

    pub fn get_publish_time(&self) -> Option<Timestamp> {
        self.published_at
    }

    pub fn get_client(&self) -> Option<PeerKey> {
        self.client
    }

    pub fn get_use_time(&self) -> Timestamp {
        self.used_at
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_count > 0
    }

    /// Returns true if the peers are to fetch the witness for this node. They download a spreading
    /// witness anyway, but each fetch of an old one may take a share of the same slow source.
    pub fn needs_sources(&self) -> bool {
        let is_too_slow = match self.published_at {
            Some(_) => self.trickle.is_trickling(),
            None => self.trickle.is_severe(),
        };
        self.completed_at.is_none() && (self.is_stalled() || is_too_slow)
    }

    /// Notes that the download has looked for other sources.
    pub fn record_search(&mut self) {
        self.has_stalled = true;
    }

    pub fn has_stalled(&self) -> bool {
        self.has_stalled
    }

    /// Returns the time since the latest progress of a stalled download, or 0.
    pub fn get_stalled_us(&self, now: Timestamp) -> u64 {
        if self.is_stalled() { now - self.progressed_at } else { 0 }
    }

    pub fn mark_spreading(
        &mut self,
        now: Timestamp,
        published_at: Timestamp,
        signer_order: Timestamp,
    ) {
        (self.published_at, self.client) = (Some(published_at), None);
        (self.admitted_at, self.signer_order, self.has_been_live) = (now, signer_order, true);
        self.record_progress(now);
    }

    pub fn mark_repeated(&mut self, now: Timestamp, published_at: Timestamp, timing: &Timing) {
        self.mark_spreading(now, published_at, now + 2 * timing.get_idle_us());
        (self.is_repeat, self.longest_gap_us) = (true, 0);
    }

    pub fn record_use(&mut self, now: Timestamp) {
        self.used_at = now;
    }

    pub fn record_progress(&mut self, now: Timestamp) {
        self.longest_gap_us = self.longest_gap_us.max(now - self.progressed_at);
        (self.progressed_at, self.stall_count) = (now, 0);
    }

    pub fn record_completion(&mut self, now: Timestamp) {
        self.completed_at = Some(now);
    }

    pub fn get_completion_time(&self) -> Option<Timestamp> {
        self.completed_at
    }

    /// Restarts the timer of a download that is waiting for its turn, which is no failure.
    pub fn record_wait(&mut self, now: Timestamp) {
        if !self.is_stalled() {
            self.record_progress(now);
        }
    }

    /// Returns true if the download should look for other sources now. The intervals double, up to
    /// the time after which peers forget a transfer.
    pub fn check_stall(&mut self, now: Timestamp, timeout_us: u64, timing: &Timing) -> bool {
        let doubling_count = self.stall_count.min(4);
        let later_us = u64::from(self.stall_count - doubling_count) * timing.get_idle_us();
        let is_due = now
            > self.progressed_at
                + timeout_us
                + timing.get_stall_us() * ((1 << doubling_count) - 1)
                + later_us;
        self.stall_count += u32::from(is_due);
        is_due
    }

    /// Returns true if the transfer can be closed. Frames of peers do not keep a download open.
    pub fn is_idle(&self, now: Timestamp, is_complete: bool, timing: &Timing) -> bool {
        match is_complete {
            true => !self.is_live() && now > self.used_at + timing.deadline_us,
            false => {
                // The neighbors search at the fifth request, which follows just after one idle period.
                let extension_us = if self.propagates_search { 4 * timing.deadline_us } else { 0 };
                self.class != Class::Demanded
                    && now > self.progressed_at + timing.get_idle_us() + extension_us
            }
        }
    }

    pub fn update_class(&mut self, now: Timestamp, standing: Standing, timing: &Timing) {
        // A node that is only slow finishes what it has begun. One that was away has missed the witness.
        let was_away = |completed_at: &Timestamp| {
            self.longest_gap_us > timing.get_stall_us()
                || *completed_at < self.admitted_at + timing.deadline_us / 8
                || self.published_at.is_some_and(|it| it < standing.connected_at)
        };
        // A missed witness stays live only up to its deadline.
        // The peers of a private node may all lack it, so its own stall counts too.
        let is_missed =
            self.is_stalled() || standing.majority_completed_at.as_ref().is_some_and(was_away);
        let missed_at = self.published_at.filter(|_| is_missed);
        let spread_at = self.completed_at.or(missed_at);
        if !standing.is_origin
            && spread_at.is_some_and(|spread_at| now > spread_at + timing.deadline_us)
        {
            self.published_at = None;
        }
        if standing.is_demanded {
            self.client = None;
        }
        self.follows_headers &= standing.relevance == Relevance::Superseded;
        let is_spreading = self.published_at.is_some() && !self.is_stalled();
        self.class = match standing.relevance {
            relevance if is_spreading && self.is_repeat && relevance != Relevance::Old => {
                Class::Unconfirmed
            }
            // A header keeps a witness current while it waits in a backlog.
            _ if is_spreading && standing.has_header && !self.is_repeat => Class::Current,
            Relevance::Current if is_spreading => Class::Current,
            Relevance::Unconfirmed if is_spreading => Class::Unconfirmed,
            Relevance::Superseded if is_spreading && self.follows_headers => Class::Unconfirmed,
            _ if standing.is_demanded => Class::Demanded,
            _ => Class::Background,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STANDING: Standing = Standing {
        relevance: Relevance::Current,
        has_header: false,
        is_demanded: false,
        is_origin: false,
        majority_completed_at: None,
        connected_at: 0,
    };

    /// Returns the classes of a witness that is published at 1 s and makes steady progress.
    fn list_classes<const N: usize>(standings: [(Timestamp, Standing); N]) -> [Class; N] {
        let mut lifecycle = Lifecycle::new(1_000_000, 1, None);
        lifecycle.mark_spreading(1_100_000, 1_000_000, 0);
        standings.map(|(now, standing)| {
            lifecycle.update_class(now, standing, &Timing::new(1_500_000, 1000));
            lifecycle.class
        })
    }

    #[test]
    fn only_a_later_header_supersedes_a_live_witness() {
        let superseded = Standing { relevance: Relevance::Superseded, ..STANDING };
        assert_eq!(list_classes([(1_100_000, superseded); 2]), [Class::Unconfirmed; 2]);
        assert_eq!(
            list_classes([(1_100_000, STANDING), (1_200_000, superseded)]),
            [Class::Current, Class::Background]
        );
    }

    #[test]
    fn witness_from_before_the_first_connection_is_live_only_up_to_its_deadline() {
        let slow = Standing { majority_completed_at: Some(2_000_000), ..STANDING };
        let returned = Standing { connected_at: 1_050_000, ..slow };
        assert_eq!(list_classes([(9_000_000, slow)]), [Class::Current]);
        assert_eq!(
            list_classes([(2_400_000, returned), (2_600_000, returned)]),
            [Class::Current, Class::Background]
        );
    }
}
