//! Independent random streams, so that adding one choice to a scenario changes no other.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Derives 32 bytes from the scenario's `seed`, a `purpose` and the `indexes` of an item.
pub(crate) fn derive_bytes(seed: u64, purpose: &str, indexes: &[usize]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(purpose.as_bytes()).update(&[0]).update(&seed.to_le_bytes());
    for &index in indexes {
        hasher.update(&(index as u64).to_le_bytes());
    }
    hasher.finalize().into()
}

pub(crate) fn derive_rng(seed: u64, purpose: &str, indexes: &[usize]) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(derive_bytes(seed, purpose, indexes))
}
