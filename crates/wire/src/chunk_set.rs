//! Sets of chunk indexes.

use std::sync::Arc;

use crate::field::impl_field;

/// The longest bitmap of a [`ChunkSummary`], which must fit in a frame beside a chunk.
const SUMMARY_WORDS_MAX: usize = 128;

/// A mutable set of the indexes below a witness's chunk count.
#[derive(Clone, Debug, Default)]
pub struct ChunkSet {
    words: Vec<u64>,
}

impl ChunkSet {
    #[inline]
    pub fn contains(&self, index: u32) -> bool {
        self.get_word(index as usize / 64) >> (index % 64) & 1 == 1
    }

    pub fn count_indexes(&self) -> u32 {
        self.words.iter().map(|word| word.count_ones()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.words.iter().all(|word| *word == 0)
    }

    /// Returns true if `index` was absent. The caller has checked it against the chunk count.
    #[inline]
    pub fn insert(&mut self, index: u32) -> bool {
        self.insert_word(index as usize / 64, 1 << (index % 64)) != 0
    }

    /// Adds `bits` to the word at `word_index`, and returns those that were absent.
    #[inline]
    pub fn insert_word(&mut self, word_index: usize, bits: u64) -> u64 {
        let added_bits = bits & !self.get_word(word_index);
        if added_bits != 0 {
            if word_index >= self.words.len() {
                self.words.resize((word_index + 1).next_multiple_of(16), 0);
            }
            self.words[word_index] |= added_bits;
        }
        added_bits
    }

    /// Returns true if `index` was present.
    pub fn remove(&mut self, index: u32) -> bool {
        let was_present = self.contains(index);
        if was_present {
            self.words[index as usize / 64] &= !(1 << (index % 64));
        }
        was_present
    }

    #[inline]
    pub fn get_word(&self, word_index: usize) -> u64 {
        self.words.get(word_index).copied().unwrap_or(0)
    }

    /// Returns the set as it is sent to peers. Indexes far beyond the first gap are left out.
    pub fn summarize(&self) -> ChunkSummary {
        let full_count = self.words.iter().take_while(|word| **word == u64::MAX).count();
        let end = self.words.iter().rposition(|word| *word != 0).map_or(0, |index| index + 1);
        let words = self.words[full_count..end.min(full_count + SUMMARY_WORDS_MAX)].into();
        ChunkSummary { full_word_count: full_count as u32, words }
    }
}

impl FromIterator<u32> for ChunkSet {
    fn from_iter<I: IntoIterator<Item = u32>>(indexes: I) -> Self {
        let mut set = Self::default();
        for index in indexes {
            set.insert(index);
        }
        set
    }
}

/// An immutable set as sent to peers: a run of full 64-bit words, then a bitmap. Chunks arrive
/// roughly in order, so its size does not grow with the witness. Cloning does not copy it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChunkSummary {
    pub full_word_count: u32,
    pub words: Arc<[u64]>,
}

impl_field!(ChunkSummary { full_word_count, words });

impl ChunkSummary {
    /// Returns the set of all indexes below `chunk_count`.
    pub fn build_full(chunk_count: u32) -> Self {
        let last_word = (1 << (chunk_count % 64)) - 1;
        let words = if last_word == 0 { Arc::default() } else { Arc::from([last_word]) };
        Self { full_word_count: chunk_count / 64, words }
    }

    #[inline]
    pub fn get_word(&self, word_index: usize) -> u64 {
        match word_index.checked_sub(self.full_word_count as usize) {
            None => u64::MAX,
            Some(offset) => self.words.get(offset).copied().unwrap_or(0),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.full_word_count == 0 && self.words.is_empty()
    }

    /// Iterates over the words with their indexes, without any bit at or above `chunk_count`.
    pub fn list_words(&self, chunk_count: u32) -> impl Iterator<Item = (usize, u64)> {
        let full_words = std::iter::repeat_n(u64::MAX, self.full_word_count as usize);
        let masks = (0..chunk_count)
            .step_by(64)
            .map(move |first_index| u64::MAX >> 64_u32.saturating_sub(chunk_count - first_index));
        let words = full_words.chain(self.words.iter().copied());
        words.zip(masks).map(|(word, mask)| word & mask).enumerate()
    }
}

/// Iterates over the chunk indexes in word `word_index` of a set.
#[inline]
pub fn iterate_word(word_index: usize, mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let offset = (bits != 0).then(|| bits.trailing_zeros())?;
        bits &= bits - 1;
        Some(word_index as u32 * 64 + offset)
    })
}
