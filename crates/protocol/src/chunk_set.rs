//! Sets of chunk indexes.

/// A mutable set of the indexes below a witness's chunk count.
#[derive(Clone, Debug, Default)]
pub(crate) struct ChunkSet {
    words: Vec<u64>,
}

impl ChunkSet {
    pub fn contains(&self, index: u32) -> bool {
        self.get_word(index as usize / 64) >> (index % 64) & 1 == 1
    }

    /// Returns true if `index` was absent. The caller has checked it against the chunk count.
    pub fn insert(&mut self, index: u32) -> bool {
        let word_index = index as usize / 64;
        if word_index >= self.words.len() {
            self.words.resize((word_index + 1).next_multiple_of(16), 0);
        }
        let was_absent = !self.contains(index);
        self.words[word_index] |= 1 << (index % 64);
        was_absent
    }

    /// Returns true if `index` was present.
    pub fn remove(&mut self, index: u32) -> bool {
        let was_present = self.contains(index);
        if was_present {
            self.words[index as usize / 64] &= !(1 << (index % 64));
        }
        was_present
    }

    pub fn get_word(&self, word_index: usize) -> u64 {
        self.words.get(word_index).copied().unwrap_or(0)
    }

    pub fn summarize(&self) -> ChunkSummary {
        let full_count = self.words.iter().take_while(|word| **word == u64::MAX).count();
        let end = self.words.iter().rposition(|word| *word != 0).map_or(0, |index| index + 1);
        let words = self.words[full_count..end].into();
        ChunkSummary { full_word_count: full_count as u32, words }
    }
}

/// An immutable set as sent to peers: a run of full 64-bit words, then a bitmap. Chunks arrive
/// roughly in order, so its size does not grow with the witness.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChunkSummary {
    pub full_word_count: u32,
    pub words: Box<[u64]>,
}

impl ChunkSummary {
    /// Returns the set of all indexes below `chunk_count`.
    pub fn build_full(chunk_count: u32) -> Self {
        let last_word = (1 << (chunk_count % 64)) - 1;
        let words = if last_word == 0 { Box::default() } else { Box::from([last_word]) };
        Self { full_word_count: chunk_count / 64, words }
    }

    pub fn contains(&self, index: u32) -> bool {
        self.get_word(index as usize / 64) >> (index % 64) & 1 == 1
    }

    pub fn count_chunks(&self) -> u64 {
        let partial_count: u32 = self.words.iter().map(|word| word.count_ones()).sum();
        u64::from(self.full_word_count) * 64 + u64::from(partial_count)
    }

    pub(crate) fn get_word(&self, word_index: usize) -> u64 {
        match word_index.checked_sub(self.full_word_count as usize) {
            None => u64::MAX,
            Some(offset) => self.words.get(offset).copied().unwrap_or(0),
        }
    }

    pub(crate) fn get_word_count(&self) -> usize {
        self.full_word_count as usize + self.words.len()
    }

    /// Returns true if every index is below `chunk_count`.
    pub(crate) fn is_within(&self, chunk_count: u32) -> bool {
        self.get_word_count().checked_sub(1).is_none_or(|last| {
            let end = (last as u64 + 1) * 64 - u64::from(self.get_word(last).leading_zeros());
            end <= u64::from(chunk_count)
        })
    }
}

/// Iterates over the chunk indexes in word `word_index` of a set.
pub(crate) fn iterate_word(word_index: usize, mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let offset = (bits != 0).then(|| bits.trailing_zeros())?;
        bits &= bits - 1;
        Some(word_index as u32 * 64 + offset)
    })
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
