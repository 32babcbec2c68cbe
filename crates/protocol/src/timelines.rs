//! When each step of the recent witnesses happened. Nothing here feeds a decision.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use witness_commitment::{CHUNK_LEN, Commitment, CommitmentId, PublicKey};
use witness_primitives::{MILLISECOND_US, SECOND_US};
use witness_transfer::Transfers;
use witness_wire::{ChunkSet, ChunkSummary, Progress};

use crate::wait_meter::{NodeSample, WaitMeter};
use crate::{
    BlockId, ChunkScheme, ChunkSource, Counters, Header, Recipient, Stall, Timeline, Timestamp,
};

/// Beyond it, an expired timeline is removed, or else the oldest of the signer with the most.
const TIMELINES_MAX: usize = 512;
/// A timeline expires this far below the latest header, or after the time of that many blocks.
const EXPIRY_HEIGHT_COUNT: u64 = 256;
const EXPIRY_AGE_US: u64 = EXPIRY_HEIGHT_COUNT * 2 * SECOND_US;
const STALLS_MAX: usize = 32;
/// The shortest time between two periodic samples of the waits.
const SAMPLE_INTERVAL_US: u64 = 4 * MILLISECOND_US;
/// A driver's timer may be this late on an idle host: it has a resolution of 1 ms.
const TIMER_TOLERANCE_US: u64 = 2 * MILLISECOND_US;

/// A block that a node knows of by its announcement, or else only by its header.
#[derive(Clone, Copy, Debug)]
pub struct RecentBlock {
    pub id: BlockId,
    pub producer: PublicKey,
    /// `None` without an announcement.
    pub witness_len: Option<u64>,
    /// When the announcement arrived, or else the header.
    pub seen_at: Timestamp,
    /// When the header arrived.
    pub header_at: Option<Timestamp>,
}

#[derive(Debug, Default)]
pub(crate) struct Timelines {
    timelines: BTreeMap<CommitmentId, Timeline>,
    /// The latest headers with their arrival times, for commitments that come after them.
    headers: VecDeque<(Header, Timestamp)>,
    /// One for each open transfer whose timeline has no end time, with the chunks that it has sent.
    meters: BTreeMap<CommitmentId, (WaitMeter, ChunkSet)>,
    sampled_at: Timestamp,
    /// No higher timeline has recipients.
    published_height_max: u64,
}

impl Timelines {
    pub fn start_timeline(
        &mut self,
        now: Timestamp,
        id: CommitmentId,
        commitment: &Commitment,
        announced_by: Option<PublicKey>,
    ) {
        if self.timelines.len() >= TIMELINES_MAX && !self.remove_expired_timeline(now) {
            let mut by_signer = BTreeMap::<_, Vec<_>>::new();
            for (id, timeline) in &self.timelines {
                by_signer.entry(timeline.producer).or_default().push((timeline.announced_at, *id));
            }
            let oldest =
                by_signer.into_values().max_by_key(Vec::len).and_then(|ids| ids.into_iter().min());
            oldest.map(|(_, id)| self.timelines.remove(&id));
        }
        let Commitment { height, block_hash, producer, witness_len, .. } = *commitment;
        let timeline = Timeline {
            height,
            block_hash,
            producer,
            witness_len,
            announced_at: now,
            announced_by,
            header_at: self.find_header_time(commitment.into()),
            persisted_at: None,
            first_chunk_at: None,
            completed_at: None,
            sources: Vec::new(),
            stalls: Vec::new(),
            first_copy_sent_at: None,
            recipients: Vec::new(),
            activity: None,
        };
        self.timelines.insert(id, timeline);
    }

    /// Returns when the header of `block` arrived, if it is one of the latest.
    pub fn find_header_time(&self, block: BlockId) -> Option<Timestamp> {
        let mut headers = self.headers.iter();
        Some(
            headers
                .find(|(it, _)| (it.height, it.block_hash) == (block.height, block.block_hash))?
                .1,
        )
    }

    /// Removes the lowest expired timeline. Returns false if there is none.
    fn remove_expired_timeline(&mut self, now: Timestamp) -> bool {
        let header_height = self.headers.back().map_or(0, |(header, _)| header.height);
        let mut expired = self.timelines.extract_if(.., |_, timeline| {
            header_height.saturating_sub(timeline.height) > EXPIRY_HEIGHT_COUNT
                || now.saturating_sub(timeline.announced_at) > EXPIRY_AGE_US
        });
        expired.next().is_some()
    }

    pub fn remove_timeline(&mut self, id: &CommitmentId) {
        self.timelines.remove(id);
    }

    pub fn record_header(&mut self, now: Timestamp, header: Header) {
        for (_, timeline) in self.timelines.range_mut(get_id_range(header.height)) {
            if timeline.block_hash == header.block_hash {
                timeline.header_at.get_or_insert(now);
            }
        }
        self.headers.push_back((header, now));
        self.headers.drain(..self.headers.len().saturating_sub(TIMELINES_MAX));
    }

    pub fn record_acceptance(&mut self, now: Timestamp, id: CommitmentId) {
        self.timelines.entry(id).and_modify(|timeline| timeline.persisted_at = Some(now));
    }

    /// Returns a timeline only until the first completion of its witness.
    fn find_unfinished(&mut self, id: &CommitmentId) -> Option<&mut Timeline> {
        self.timelines.get_mut(id).filter(|timeline| timeline.completed_at.is_none())
    }

    pub fn record_chunk(
        &mut self,
        now: Timestamp,
        id: &CommitmentId,
        peer: PublicKey,
        byte_count: u64,
    ) {
        let Some(timeline) = self.find_unfinished(id) else { return };
        timeline.first_chunk_at.get_or_insert(now);
        timeline.activity.get_or_insert_default().download.byte_count += byte_count;
        match timeline.sources.iter_mut().find(|source| source.peer == peer) {
            Some(source) => source.byte_count += byte_count,
            None => timeline.sources.push(ChunkSource { peer, byte_count }),
        }
        end_stalls(now, timeline.stalls.iter_mut().filter(|stall| stall.peer == peer));
    }

    pub fn record_stall(&mut self, now: Timestamp, id: &CommitmentId, peer: PublicKey) {
        if let Some(timeline) = self.find_unfinished(id).filter(|it| it.stalls.len() < STALLS_MAX) {
            timeline.stalls.push(Stall { peer, started_at: now, duration_us: 0 });
        }
    }

    pub fn record_completion(&mut self, now: Timestamp, id: &CommitmentId) {
        let Some(timeline) = self.find_unfinished(id) else { return };
        timeline.completed_at = Some(now);
        end_stalls(now, timeline.stalls.iter_mut());
    }

    /// Returns true if this chunk completes the producer's first copy. An observer is no `recipient`.
    pub fn record_sent_chunk(
        &mut self,
        now: Timestamp,
        (id, index): (&CommitmentId, u32),
        recipient: Option<PublicKey>,
        byte_count: u64,
    ) -> bool {
        let Some((_, sent_indexes)) = self.meters.get_mut(id) else { return false };
        let Some(timeline) = self.timelines.get_mut(id) else { return false };
        timeline.activity.get_or_insert_default().upload.byte_count += byte_count;
        if !timeline.is_published_here() {
            return false;
        }
        if let Some(peer) = recipient
            && timeline.recipients.iter().all(|it| it.peer != peer)
        {
            self.published_height_max = self.published_height_max.max(id.height);
            timeline.recipients.push(Recipient { peer, completed_at: None });
        }
        let is_last = sent_indexes.insert(index)
            && u64::from(sent_indexes.count_indexes())
                == timeline.witness_len.div_ceil(CHUNK_LEN as u64);
        if is_last {
            timeline.first_copy_sent_at = Some(now);
        }
        is_last
    }

    /// Notes when a recipient of an own witness first offers all of it.
    pub fn record_offer(
        &mut self,
        now: Timestamp,
        progress: &Progress,
        get_identity: impl FnOnce() -> PublicKey,
    ) {
        // Every offer, request and chunk passes here, and only a producer needs the lookup.
        if progress.id.height > self.published_height_max {
            return;
        }
        let Some(timeline) = self.timelines.get_mut(&progress.id) else { return };
        let chunk_count = timeline.witness_len.div_ceil(CHUNK_LEN as u64) as u32;
        if !timeline.recipients.is_empty()
            && progress.chunks.full_word_count == chunk_count / 64
            && progress.chunks == ChunkSummary::build_full(chunk_count)
        {
            let peer = get_identity();
            for recipient in timeline.recipients.iter_mut().filter(|it| it.peer == peer) {
                recipient.completed_at.get_or_insert(now);
            }
        }
    }

    /// Returns true if the event loop is late for `timeout_at`, or the next periodic sample is due.
    pub fn is_sample_due(&self, now: Timestamp, timeout_at: Timestamp) -> bool {
        now >= self.sampled_at + SAMPLE_INTERVAL_US || now > timeout_at + TIMER_TOLERANCE_US
    }

    /// Samples the waits of each open transfer. Also call it when a timeline starts or ends.
    /// `timeout_at` is the time for which the node has asked to be woken.
    pub fn sample_waits<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        timeout_at: Timestamp,
        transfers: &Transfers<S>,
        counters: Counters,
    ) {
        self.sampled_at = now;
        let overdue_us = now.saturating_sub(timeout_at + TIMER_TOLERANCE_US);
        let node = NodeSample { time: now, overdue_us, link: transfers.probe_link(now), counters };
        self.meters.retain(|id, (meter, _)| {
            let Some(timeline) = self.timelines.get_mut(id) else { return false };
            let transfer = transfers.probe_transfer(id);
            let has_download = !timeline.is_published_here();
            meter.add_sample(
                node,
                transfer,
                has_download,
                timeline.activity.get_or_insert_default(),
            );
            transfer.is_some() && timeline.get_end_time().is_none()
        });
        for id in transfers.list_open_ids() {
            // A producer's transfer opens again for each later request, which is no first copy.
            let is_measured = |it: &Timeline| {
                it.completed_at.is_none() || it.activity.is_none() && it.is_published_here()
            };
            if !self.meters.contains_key(&id)
                && self.timelines.get(&id).is_some_and(is_measured)
                && let Some(transfer) = transfers.probe_transfer(&id)
            {
                self.meters.insert(id, (WaitMeter::new(node, transfer), ChunkSet::default()));
            }
        }
    }

    pub fn get_first_height(&self) -> Option<u64> {
        self.timelines.keys().next().map(|id| id.height)
    }

    /// Returns the blocks that have a recent header or a timeline, in ascending order. At a height
    /// with a header, it omits the blocks without one. A timeline for which `is_current` is false is
    /// omitted, with the header of its producer.
    pub fn list_recent_blocks(&self, is_current: impl Fn(&Timeline) -> bool) -> Vec<RecentBlock> {
        let describe_header = |&(Header { height, block_hash, producer }, seen_at): &_| {
            let id = BlockId { height, block_hash };
            (id, RecentBlock { id, producer, witness_len: None, seen_at, header_at: Some(seen_at) })
        };
        let mut blocks: BTreeMap<_, _> = self.headers.iter().map(describe_header).collect();
        let header_heights: BTreeSet<_> = blocks.keys().map(|block| block.height).collect();
        for timeline in self.timelines.values() {
            let Timeline { height, block_hash, producer, announced_at: seen_at, .. } = *timeline;
            let (id, witness_len) = (BlockId { height, block_hash }, Some(timeline.witness_len));
            let known = blocks.get(&id).filter(|block| block.producer == producer);
            let header_at = known.and_then(|block| block.header_at);
            if !is_current(timeline) {
                if known.is_some() {
                    blocks.remove(&id);
                }
            } else if known.is_some() || !header_heights.contains(&height) {
                blocks.insert(id, RecentBlock { id, producer, witness_len, seen_at, header_at });
            }
        }
        blocks.into_values().collect()
    }

    pub fn list_timelines(&self, height: u64) -> Vec<Timeline> {
        self.timelines.range(get_id_range(height)).map(|(_, timeline)| timeline.clone()).collect()
    }
}

fn end_stalls<'a>(now: Timestamp, stalls: impl Iterator<Item = &'a mut Stall>) {
    stalls
        .filter(|stall| stall.duration_us == 0)
        .for_each(|stall| stall.duration_us = now - stall.started_at);
}

fn get_id_range(height: u64) -> std::ops::RangeInclusive<CommitmentId> {
    CommitmentId { height, digest: [0; 24] }..=CommitmentId { height, digest: [u8::MAX; 24] }
}

#[cfg(test)]
mod tests {
    use witness_commitment::Hash;

    use super::*;

    #[test]
    fn keeps_the_current_turn_after_many_producers() {
        for (has_headers, block_interval_us) in [(true, 1), (false, 2_000_000)] {
            let mut timelines = Timelines::default();
            for height in 0..1080 {
                let (block_hash, producer) = (Hash([0; 32]), PublicKey([(height / 90) as u8; 32]));
                let commitment = Commitment {
                    height,
                    block_hash,
                    producer,
                    witness_len: 1,
                    witness_root: block_hash,
                };
                let now = height * block_interval_us;
                timelines.start_timeline(now, commitment.compute_id(), &commitment, None);
                if has_headers {
                    timelines.record_header(now, Header { height, block_hash, producer });
                }
            }
            let kept = (990..1080).flat_map(|height| timelines.list_timelines(height));
            assert_eq!(kept.count(), 90, "has_headers is {has_headers}");
        }
    }
}
