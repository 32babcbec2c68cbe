//! Verifies every byte of an archive's files at a limited rate, so that a repair can begin while peers or
//! backups still have the witness.

use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use witness_commitment::{CommitmentId, verify_chunk};

use crate::body_index::Entry;
use crate::{BodyQueue, BodyReader, is_transient_error};

/// With `STEP_INTERVAL`, at most 8 MiB/s.
const CHUNKS_PER_STEP: u32 = 64;
/// A step delays the writer by this and one read.
const STEP_DURATION: Duration = Duration::from_millis(20);
const STEP_INTERVAL: Duration = Duration::from_millis(500);
/// The pause before each pass.
const PASS_INTERVAL: Duration = Duration::from_secs(5);

/// The progress of the passes over all files, by ascending ID.
pub(crate) struct Scrub {
    /// The IDs that remain in this pass, inclusive. Later files wait for the next one, so that it ends.
    remaining_ids: Option<(CommitmentId, CommitmentId)>,
    /// The next chunk of the first of them.
    chunk_index: u32,
    is_first_pass: bool,
    pub due_at: Instant,
}

impl Default for Scrub {
    fn default() -> Self {
        let due_at = Instant::now() + PASS_INTERVAL;
        Self { remaining_ids: None, chunk_index: 0, is_first_pass: true, due_at }
    }
}

impl BodyQueue {
    /// Verifies the next chunks, unless a live witness is arriving.
    pub(crate) fn advance_scrub(&self, scrub: &mut Scrub) {
        if self.cache.is_archive() && scrub.remaining_ids.is_none() {
            scrub.remaining_ids = self.select_pass_ids(std::mem::take(&mut scrub.is_first_pass));
        }
        let deadline = Instant::now() + STEP_DURATION;
        for _ in 0..CHUNKS_PER_STEP {
            let Some((id, last_id)) = scrub.remaining_ids else { break };
            if Instant::now() >= deadline || self.host.has_live_download() {
                break;
            }
            let entry = self.cache.get_entry(id).filter(|_| self.cache.has_body(id));
            match entry.map_or(Ok(false), |it| self.scrub_chunk(&it, scrub.chunk_index)) {
                Ok(true) => {
                    scrub.chunk_index += 1;
                    continue;
                }
                Err(error) if is_transient_error(&error) => break,
                // A write may have replaced the file during the read.
                Err(_) if self.cache.get_entry(id) == entry => self.suspend_body(id),
                _ => {}
            }
            let next_id = self.cache.index.lock().find_next_id(Some(id));
            scrub.remaining_ids = next_id.filter(|it| *it <= last_id).map(|it| (it, last_id));
            scrub.chunk_index = 0;
        }
        let interval = scrub.remaining_ids.map_or(PASS_INTERVAL, |_| STEP_INTERVAL);
        scrub.due_at = Instant::now() + interval;
    }

    /// The first pass begins at a random height, so that frequent restarts skip no file forever.
    fn select_pass_ids(&self, is_first_pass: bool) -> Option<(CommitmentId, CommitmentId)> {
        let index = self.cache.index.lock();
        let (first_id, last_id) = index.find_next_id(None).zip(index.find_last_id())?;
        let height = rand::random_range(first_id.height..=last_id.height);
        let random_id = index.find_next_id(Some(CommitmentId { height, ..first_id }));
        Some((random_id.filter(|_| is_first_pass).unwrap_or(first_id), last_id))
    }

    /// Verifies chunk `index` of the file of `entry`, and after the last one restores a damaged announcement.
    /// Returns false if no chunk of that file remains to be verified.
    fn scrub_chunk(&self, entry: &Entry, index: u32) -> io::Result<bool> {
        let Some(announcement) = self.host.find_announcement(&entry.id) else { return Ok(false) };
        let (commitment, path) = (&announcement.commitment, self.cache.get_path(entry));
        let reader = BodyReader::open(&path, entry.witness_len)?;
        verify_chunk(commitment, reader.read_chunk(index)?).map_err(io::Error::other)?;
        if index + 1 < commitment.get_chunk_count() {
            return Ok(true);
        }
        if reader.read_announcement().is_ok_and(|it| it != *announcement) {
            // The witness stays readable, and the next pass tries again.
            _ = self.cache.restore_announcement(entry, &announcement);
        }
        // The next pass must read the disk, and this one must displace no cached pages.
        _ = fadvise(File::open(&path)?, 0, None, Advice::DontNeed);
        Ok(false)
    }
}
