//! The length of a batch: the chunks that are requested from one peer in one frame. Their replies
//! remain separate frames, but mostly share a system call (`journal/transfer-units.md`).

use witness_link::Links;

/// A longer batch saves no further CPU time.
const BATCH_LEN_MAX: u32 = 4;
/// A starved node pays for each frame with its own delay, so this applies to its last chunks too.
const STARVED_BATCH_LEN: usize = 8;
/// The link time of a batch, for which it delays the chunks of other peers.
const BATCH_US_MAX: f64 = 2500.0;
/// A batch has at most one in this many of the missing chunks, so that the last chunks of a witness,
/// and those of a small one, come from many peers at once.
const MISSING_CHUNKS_DIVISOR: u32 = 48;

pub(super) fn compute_batch_len(missing_count: u32, links: &Links) -> usize {
    if links.is_starved() {
        return STARVED_BATCH_LEN;
    }
    let link_count = (BATCH_US_MAX / links.get_download_chunk_us()) as u32;
    (missing_count / MISSING_CHUNKS_DIVISOR).min(link_count).clamp(1, BATCH_LEN_MAX) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_is_long_only_far_from_the_end_on_a_fast_link_or_when_starved() {
        for (missing_count, mbit, is_starved, expected_len) in [
            (960, 1000, false, 4),
            (960, 10_000, false, 4),
            (960, 100, false, 1),
            (96, 1000, false, 2),
            (80, 1000, false, 1),
            (16, 1000, true, 8),
        ] {
            let mut links = Links::new();
            links.configure_rate(mbit);
            links.set_starved(is_starved);
            assert_eq!(compute_batch_len(missing_count, &links), expected_len);
        }
    }
}
