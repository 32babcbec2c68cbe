//! Reading the store: what may be served and delivered, and the state of a block.

use witness_commitment::{Commitment, CommitmentId, VerifiedAnnouncement};

use crate::heights::Heights;
use crate::limits::BLOCKS_PER_HEIGHT_MAX;
use crate::table::Acceptance;
use crate::*;

/// The blocks at or above a published one that are compared with the signing record. They fit in one
/// message to a signer. Higher ones are not compared.
const ADJACENT_SIGNED_BLOCKS_MAX: usize = 256;

impl CommitmentStore {
    /// Returns the token that lets chunks of `id` be sent to peers.
    pub fn get_servable(&self, id: &CommitmentId) -> Option<Servable> {
        self.build_servable(&self.table.find_key(id)?)
    }

    /// Returns the accepted commitment of the producer that is scheduled for `block`.
    pub fn get_accepted(&self, block: BlockId) -> Option<Servable> {
        self.build_servable(
            &self.chain.get_scheduled_key(block).filter(|key| !self.is_pruned(key))?,
        )
    }

    /// Returns the token that lets the witness of `block` be given to the validator.
    pub fn get_deliverable(&self, block: BlockId) -> Option<Deliverable> {
        let is_allowed = self.has_header(block)
            && self.find_root_conflict(block).is_none()
            && (self.get_header_root(block).is_some() || self.is_caught_up(block.height));
        let accepted = self.get_accepted(block).filter(|_| is_allowed)?;
        let entry = self.table.get_entry(&accepted.get_commitment().into())?;
        (!entry.needs_pin()).then_some(Deliverable(accepted))
    }

    fn build_servable(&self, key: &CommitmentKey) -> Option<Servable> {
        let choice = (self.table.get_choice(key))
            .filter(|it| it.acceptance == Acceptance::Accepted && self.chain.is_scheduled(key))?;
        Some(Servable {
            id: choice.id,
            announcement: choice.announcement.get_verified(&self.chain_id)?,
        })
    }

    /// Returns the choice with this ID, accepted or not, if its signer is scheduled.
    pub fn find_announcement(&self, id: &CommitmentId) -> Option<VerifiedAnnouncement> {
        let key = self.table.find_key(id).filter(|key| self.chain.is_scheduled(key))?;
        let choice = self.table.get_choice(&key).filter(|it| !self.is_oversize(it))?;
        choice.announcement.get_verified(&self.chain_id)
    }

    /// Returns true if `id` is a choice of this node, also of a descheduled signer.
    pub fn contains_id(&self, id: &CommitmentId) -> bool {
        self.table.find_key(id).is_some()
    }

    /// Returns true if a commitment or a tombstone shows a signature for `key`, scheduled or not.
    pub fn has_signature(&self, key: &CommitmentKey) -> bool {
        self.table.get_entry(key).is_some()
            || self.tombstones.contains_key(key)
            || self.chain.get_rejected(key).is_some()
    }

    /// Returns the choice, accepted or not, of the producer that is scheduled for `block`.
    pub fn find_choice(&self, block: BlockId) -> Option<(CommitmentId, VerifiedAnnouncement)> {
        let choice = self.table.get_choice(&self.chain.get_scheduled_key(block)?)?;
        let announcement = choice.announcement.get_verified(&self.chain_id)?;
        (!self.is_oversize(choice)).then_some((choice.id, announcement))
    }

    /// Like [`Self::find_choice`], but never verifies a restored choice.
    pub fn find_choice_id(&self, block: BlockId) -> Option<CommitmentId> {
        let choice = self.table.get_choice(&self.chain.get_scheduled_key(block)?)?;
        (!self.is_oversize(choice)).then_some(choice.id)
    }

    /// Returns known blocks of the producer of `block`. A signing record that lacks one of them may also
    /// lack `block`: the next ones from its height, and the last one below it if the chain has passed it.
    /// The list is empty if a commitment for `block` is known.
    pub fn list_adjacent_signed_blocks(&self, block: BlockId) -> Vec<BlockId> {
        let key = self.chain.get_scheduled_key(block).filter(|key| {
            self.table.get_entry(key).is_none() && !self.tombstones.contains_key(key)
        });
        let Some(key) = key else { return Vec::new() };
        let list_blocks = |heights: Heights| {
            let entries = self.table.list_entries(heights.to_blocks());
            entries.filter(|(it, _)| it.producer == key.producer).map(|(it, _)| it.get_block())
        };
        let later = list_blocks(Heights::new(key.height, u64::MAX));
        let mut blocks: Vec<_> = later.take(ADJACENT_SIGNED_BLOCKS_MAX).collect();
        if self.has_chain_passed(&key)
            && let Some(last_height) = key.height.checked_sub(1)
            && let Some(previous) = list_blocks(Heights::new(0, last_height)).next_back()
            // A record may be given up once its blocks are final. The key must then follow a reorg.
            && !(self.chain.is_finalized(previous.height) && self.is_reorg_tip(&key))
        {
            blocks.push(previous);
        }
        blocks
    }

    /// Returns true if `key` replaces another header, and the latest header is not above it.
    fn is_reorg_tip(&self, key: &CommitmentKey) -> bool {
        self.get_header_height().is_some_and(|height| height <= key.height)
            && self.chain.list_headers(Heights::from_height(key.height)).any(|it| it != *key)
    }

    /// Returns true if a header is above `key`. Until the first header, a commitment counts instead.
    fn has_chain_passed(&self, key: &CommitmentKey) -> bool {
        let (chain, latest_height) = (&self.chain, self.get_header_height());
        if latest_height.is_none() {
            let mut entries =
                self.table.list_entries(Heights::new(key.height, u64::MAX).to_blocks());
            return entries.any(|(it, _)| it.height > key.height && chain.is_scheduled(&it));
        }
        let headers = chain.list_headers(Heights::new(key.height, u64::MAX));
        headers.filter(|it| it.height > key.height).any(|header| {
            match chain.get_schedule().get_producer(header.height) {
                Some(producer) => producer == header.producer,
                None => Some(header.height) == latest_height,
            }
        })
    }

    /// `body` describes the body of [`Self::find_choice`], and is ignored if there is none.
    pub fn get_state(&self, block: BlockId, body: BodyState) -> WitnessState {
        if body == BodyState::Held && self.get_deliverable(block).is_some() {
            return WitnessState::Available;
        }
        let key = self.chain.get_scheduled_key(block);
        if key.map_or(self.chain.is_finalized(block.height), |key| self.is_pruned(&key)) {
            return WitnessState::Pruned;
        }
        let Some(key) = key else {
            return WitnessState::AwaitingSchedule;
        };
        let has_header = self.chain.has_header(&key);
        let is_header_other = !has_header && self.chain.get_header_producer(block).is_some();
        match self.table.get_entry(&key) {
            None if !has_header && self.table.list_entries(block..=block).next().is_some() => {
                WitnessState::Descheduled
            }
            Some(_) if self.find_root_conflict(block).is_some() => WitnessState::HeaderMismatch,
            Some(entry) if entry.needs_pin() => WitnessState::Equivocated,
            _ if is_header_other => WitnessState::HeaderMismatch,
            Some(_) if self.find_choice_id(block).is_none() => WitnessState::AwaitingCommitment,
            None => WitnessState::AwaitingCommitment,
            Some(_) if !has_header => WitnessState::AwaitingHeader,
            Some(_) if body == BodyState::Stalled => WitnessState::Unavailable,
            Some(_) => WitnessState::Downloading,
        }
    }

    /// Like `get_state`, with what `set_body_held` has recorded.
    pub(super) fn get_known_state(&self, block: BlockId) -> WitnessState {
        let entry = self.chain.get_scheduled_key(block).and_then(|key| self.table.get_entry(&key));
        let is_held = entry.is_some_and(|entry| entry.is_body_held());
        self.get_state(block, if is_held { BodyState::Held } else { BodyState::Downloading })
    }

    /// It changes with headers, finality, the schedule and time, and no output reports that.
    pub fn get_relevance(&self, commitment: &Commitment) -> Relevance {
        let key = commitment.into();
        match self.chain.get_relevance(&key) {
            _ if self.is_sentry
                && self.has_unconfirmed_siblings(&key, BLOCKS_PER_HEIGHT_MAX + 1) =>
            {
                Relevance::Old
            }
            Relevance::Superseded if self.has_unconfirmed_siblings(&key, 2) => Relevance::Old,
            relevance => relevance,
        }
    }

    /// Returns true if no header names `key`, nor at least `count` blocks of its signer and height.
    pub(super) fn has_unconfirmed_siblings(&self, key: &CommitmentKey, count: usize) -> bool {
        let siblings = self.table.list_siblings(key).filter(|(it, _)| !self.chain.has_header(it));
        !self.chain.has_header(key) && siblings.take(count).count() == count
    }

    /// Returns true if the validator has supplied a header for `block` with the scheduled producer.
    pub fn has_header(&self, block: BlockId) -> bool {
        self.chain.get_scheduled_key(block).is_some_and(|key| self.chain.has_header(&key))
    }

    /// Iterates over the headers from `first_height`, by ascending height.
    pub fn list_headers(&self, first_height: u64) -> impl DoubleEndedIterator<Item = Header> {
        self.chain.list_headers(Heights::new(first_height, u64::MAX)).map(Header::from)
    }

    /// Returns the height of the new header that arrived last. It decreases after a reorg.
    pub fn get_header_height(&self) -> Option<u64> {
        self.chain.get_header_height()
    }

    /// Like [`Self::get_header_height`], but `None` if no new header has arrived for 10 s.
    pub fn get_fresh_header_height(&self) -> Option<u64> {
        self.chain.get_fresh_header_height()
    }

    pub fn get_finalized_height(&self) -> Option<u64> {
        self.chain.get_finalized_height()
    }

    pub fn get_schedule(&self) -> &Schedule {
        self.chain.get_schedule()
    }

    /// Returns `None` once the node is ready, unless a new epoch has emptied its schedule.
    pub fn get_waiting_for(&self) -> Option<WaitingFor> {
        let has_schedule = !self.get_schedule().get_turns().is_empty();
        let missing = match self.catch_up.is_awaiting_roster(&self.chain) {
            _ if !has_schedule => WaitingFor::Schedule,
            true => WaitingFor::Roster,
            false => WaitingFor::Peers,
        };
        (!self.catch_up.is_ready() || !has_schedule).then_some(missing)
    }

    /// Returns true if catch-up after the start has covered `height`. The highest heights come first.
    pub fn is_caught_up(&self, height: u64) -> bool {
        self.catch_up.is_ready() || self.catch_up.is_confirmed(height)
    }

    pub fn count_commitments(&self) -> usize {
        self.table.count_entries()
    }

    pub fn list_evidence(&self, after_id: u64, count_max: usize) -> Vec<Evidence> {
        self.evidence.list_items(after_id).take(count_max).cloned().collect()
    }
}
