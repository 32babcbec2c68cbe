//! The BLAKE3 tree above the chunks.
//!
//! Each level pairs the nodes of the level below from the left, and an unpaired last node moves up
//! unchanged. That is BLAKE3's tree, in which every left subtree is complete.

use blake3::Hasher;
use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};

use crate::{CHUNK_LEN, Hash};

/// The length of one path entry in bytes.
pub(crate) const NODE_LEN: usize = blake3::OUT_LEN;

// A chunk is a subtree only if it consists of 2^n of BLAKE3's own 1 KiB chunks.
const _: () = assert!(CHUNK_LEN.is_power_of_two() && CHUNK_LEN >= blake3::CHUNK_LEN);

/// The hash of one chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Leaf {
    pub(crate) chaining_value: ChainingValue,
    /// For index 0, the witness root in case no chunk follows. BLAKE3 finalizes a root differently.
    pub(crate) single_chunk_root: Option<Hash>,
}

/// Hashes the chunk at `index`.
///
/// `bytes` must have 1 to [`CHUNK_LEN`] bytes: otherwise `blake3::hazmat` may panic.
pub(crate) fn hash_leaf(index: u32, bytes: &[u8]) -> Leaf {
    let mut hasher = Hasher::new();
    hasher.set_input_offset(u64::from(index) * CHUNK_LEN as u64).update(bytes);
    let single_chunk_root = (index == 0).then(|| Hash(hasher.finalize().into()));
    Leaf { chaining_value: hasher.finalize_non_root(), single_chunk_root }
}

/// The position of one path entry.
pub(crate) struct Sibling {
    /// 0 for the chunks.
    level: usize,
    /// The index within the level. An even index is a left child.
    index: u64,
}

/// Lists the siblings on the way from the chunk at `index` to the root.
pub(crate) fn list_siblings(index: u32, leaf_count: u64) -> impl Iterator<Item = Sibling> {
    (0..leaf_count.next_power_of_two().ilog2() as usize)
        .map(move |level| Sibling { level, index: (u64::from(index) >> level) ^ 1 })
        .filter(move |sibling| sibling.index << sibling.level < leaf_count)
}

/// Computes the root from one chunk and its path, which must have one entry per sibling.
pub(crate) fn compute_root(
    index: u32,
    leaf_count: u64,
    leaf: Leaf,
    path: &[ChainingValue],
) -> Hash {
    if let Some(root) = leaf.single_chunk_root.filter(|_| path.is_empty()) {
        return root;
    }
    let mut node = leaf.chaining_value;
    for (entry_index, (sibling, entry)) in list_siblings(index, leaf_count).zip(path).enumerate() {
        let (left, right) =
            if sibling.index.is_multiple_of(2) { (entry, &node) } else { (&node, entry) };
        node = merge_nodes(left, right, entry_index + 1 == path.len());
    }
    Hash(node)
}

fn merge_nodes(left: &ChainingValue, right: &ChainingValue, is_root: bool) -> ChainingValue {
    if is_root {
        merge_subtrees_root(left, right, Mode::Hash).into()
    } else {
        merge_subtrees_non_root(left, right, Mode::Hash)
    }
}

/// Every node of a witness's tree.
pub(crate) struct Tree {
    /// From the chunks to the level that has one node.
    levels: Vec<Vec<ChainingValue>>,
}

impl Tree {
    /// Builds the tree over `leaves`, which must not be empty.
    pub(crate) fn build(leaves: Vec<ChainingValue>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, unpaired) = level.as_chunks();
            let parents =
                pairs.iter().map(|[left, right]| merge_nodes(left, right, level.len() == 2));
            levels.push(parents.chain(unpaired.iter().copied()).collect());
        }
        Self { levels }
    }

    /// Returns the root, or `None` for a single chunk, whose root is not a parent node.
    pub(crate) fn get_root(&self) -> Option<Hash> {
        self.levels[1..].last().map(|level| Hash(level[0]))
    }

    /// Returns the path of the chunk at `index`, lowest sibling first.
    pub(crate) fn build_path(&self, index: u32) -> Vec<u8> {
        let mut path = Vec::with_capacity((self.levels.len() - 1) * NODE_LEN);
        for sibling in list_siblings(index, self.levels[0].len() as u64) {
            path.extend_from_slice(&self.levels[sibling.level][sibling.index as usize]);
        }
        path
    }
}
