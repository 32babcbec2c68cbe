//! The requests of an archive's [`Survey`](crate::survey::Survey), and the choices that their replies cause.

use witness_commitment::Announcement;
use witness_primitives::{FrameClass, PeerKey, Timestamp};
use witness_wire::{CatchUpRequest, SyncReply};

use super::admission::Channel;
use crate::height_set::HeightSet;
use crate::heights::Heights;
use crate::limits::{BLOCKS_PER_HEIGHT_MAX, COMMITMENTS_MAX, SEGMENT_TURNS_MAX, SYNC_DIGESTS_MAX};
use crate::*;

/// An archive surveys at least this many final heights: half of those that its peers have tombstones for.
const SURVEY_HEIGHT_COUNT: u64 = COMMITMENTS_MAX as u64 / 2;
/// The use of a peer's budget up to which it is asked for heights that are not surveyed, and for the others.
const BUDGET_PERCENTS: [u64; 2] = [50, 20];
/// The choices that one call makes final. A live block's commitment waits for their records.
const RESERVED_CHOICES_MAX: usize = 512;

impl CommitmentStore {
    /// Sets the lowest height at which an archive knows a block or has a file.
    pub fn set_oldest_height(&mut self, height: Option<u64>) {
        self.survey.oldest_height = height;
    }

    /// Returns true if an archive knows every block that may be on the chain, up to finality.
    pub fn is_survey_complete(&self) -> bool {
        self.get_waiting_for().is_none()
            && self.get_survey_heights().is_none_or(|it| self.survey.find_unsurveyed(it).is_empty())
    }

    /// Returns true if an archive has yet to survey the final `height`.
    pub fn is_survey_pending(&self, height: u64) -> bool {
        let heights =
            self.get_survey_heights().and_then(|it| it.intersect(Heights::from_height(height)));
        heights.is_some_and(|it| !self.survey.find_unsurveyed(it).is_empty())
    }

    fn get_survey_heights(&self) -> Option<Heights> {
        let recent = self.get_recent_final_heights()?;
        Some(Heights::new(
            recent.first.min(self.survey.oldest_height.unwrap_or(u64::MAX)),
            recent.last,
        ))
    }

    fn get_recent_final_heights(&self) -> Option<Heights> {
        let last = self.get_finalized_height().filter(|_| self.retention.is_archive)?;
        Some(Heights::new(last.saturating_sub(SURVEY_HEIGHT_COUNT - 1), last))
    }

    pub(super) fn repeat_survey(&mut self, heights: &HeightSet) {
        self.outputs.extend(self.survey.invalidate_heights(heights).map(Output::Persist));
    }

    pub(super) fn advance_survey_of_all_peers(&mut self, now: Timestamp) {
        if self.retention.is_archive {
            self.advance_survey(now, &Vec::from_iter(self.client.list_peers()));
        }
    }

    /// Applies the replies so far, and sends the requests that are due to `peers`.
    pub(super) fn advance_survey(&mut self, now: Timestamp, peers: &[PeerKey]) {
        let heights = self.get_survey_heights().filter(|_| self.get_waiting_for().is_none());
        let Some(heights) = heights else {
            self.survey.paused_at = now;
            return;
        };
        self.survey.count_votes(now, heights);
        for _ in 0..RESERVED_CHOICES_MAX {
            let Some(key) = self.survey.pop_undisputed_key(now) else { break };
            // Catch-up decides at a height that a rollback has reopened.
            if self.chain.is_finalized(key.height) {
                self.reserve_choice(key);
                self.discard_tentative(key);
            }
        }
        self.outputs.extend(self.survey.take_record().map(Output::Persist));
        for &peer in peers {
            self.send_survey_request(now, peer);
        }
    }

    fn send_survey_request(&mut self, now: Timestamp, peer: PeerKey) -> Option<()> {
        let used_percent = self.client.find_idle_budget_percent(now, peer)?;
        // Older commitments wait until the bodies of the known ones are stored.
        let heights = match self.retention.has_spare_room(self.table.count_entries()) {
            true => self.get_survey_heights()?,
            false => self.get_recent_final_heights()?,
        };
        let sets = [self.survey.find_unsurveyed(heights), heights.into()];
        let (first_height, last_block) = (sets.iter().zip(BUDGET_PERCENTS))
            .filter(|(_, percent)| used_percent < *percent)
            .find_map(|(heights, _)| self.survey.select_blocks(now, peer, heights))?;
        let heights = Heights::new(first_height, last_block.height);
        let heights = self.chain.limit_turn_count(heights, SEGMENT_TURNS_MAX);
        let blocks = (heights.first, last_block);
        let mut request = self.table.build_request(&self.chain, None, blocks, SYNC_DIGESTS_MAX);
        let heights = Heights::new(request.first_height, last_block.height);
        // Only a request for catch-up covers the peer's tombstones, and the turns that it has dropped.
        let turns = self.chain.list_turns(heights);
        request.catch_up = Some(Box::new(CatchUpRequest { needs_unscheduled: true, turns }));
        self.survey.record_request(peer, heights);
        self.client.open_survey_request(now, peer, request.clone(), self.table.count_entries());
        self.outputs.push_back(Output::Send(peer, StoreMessage::SyncRequest(request)));
        Some(())
    }

    /// Returns true if an item of `reply` is new. `blocks` are the requested ones.
    pub(super) fn receive_survey_page(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        blocks: &std::ops::Range<BlockId>,
        reply: &SyncReply,
    ) -> Result<bool, Box<Offense>> {
        let (mut has_news, has_room) = (false, self.make_room(now));
        // Proofs come first: a node without a choice must not take a side that it knows is contested.
        for proof in reply.equivocations.iter().filter(|_| has_room) {
            let key = CommitmentKey::from(proof);
            if self.is_new_final_key(&key) && !self.tombstones.contains_key(&key) {
                verify_equivocation(proof, &self.chain_id).map_err(Offense::from)?;
                self.add_proof(now, Some(peer), *proof);
                has_news = true;
            } else {
                let class =
                    self.receive_equivocation(now, Some(peer), proof, Channel::Reconciliation)?;
                has_news |= class == FrameClass::Useful;
            }
        }
        for announcement in reply.announcements.iter().filter(|_| has_room) {
            has_news |= self.receive_surveyed_announcement(now, peer, announcement)?;
        }
        let next_block = reply.next_block.filter(|block| blocks.contains(block));
        self.survey.record_reply(
            now,
            peer,
            reply.catch_up.as_ref().filter(|_| has_room),
            next_block,
        );
        Ok(has_news)
    }

    /// A former producer can sign further blocks at any time, so a surveyed height admits few of them.
    fn is_new_final_key(&self, key: &CommitmentKey) -> bool {
        self.chain.is_finalized(key.height)
            && self.chain.is_scheduled(key)
            && self.table.get_entry(key).is_none()
            && !self.is_excess_sibling(key)
            && (self.is_survey_pending(key.height)
                || !self.has_unconfirmed_siblings(key, BLOCKS_PER_HEIGHT_MAX))
    }

    fn receive_surveyed_announcement(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        announcement: &Announcement,
    ) -> Result<bool, Box<Offense>> {
        let (commitment, key) = (&announcement.commitment, (&announcement.commitment).into());
        if !self.is_new_final_key(&key) {
            let class =
                self.receive_announcement(now, Some(peer), announcement, Channel::Reconciliation)?;
            return Ok(class == FrameClass::Useful);
        }
        if self.is_excluded(announcement)
            || !self.has_valid_len(commitment)
            || self.match_header_root(commitment) == Some(false)
        {
            return Ok(false);
        }
        let verified = (announcement.verify(&self.chain_id))
            .map_err(|_| Offense::InvalidSignature { commitment: *announcement })?;
        // The node may have lost another choice, which only a tombstone rules out.
        self.add_choice(verified, Some(peer), false, self.tombstones.contains_key(&key));
        if self.table.has_tentative_choice(&key) {
            self.survey.add_tentative_key(now, key);
        }
        Ok(true)
    }
}
