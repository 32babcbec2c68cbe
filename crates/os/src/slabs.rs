//! Huge pages that are cut into slots, each for one chunk's frame.
//!
//! A slot comes from the oldest slab that has a free one, so the slabs that a peak added empty first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use memmap2::{Advice, MmapMut};
use witness_wire::FRAME_LEN_MAX;

pub(crate) const SLAB_BYTES: usize = 2 << 20;
const PAGE_BYTES: usize = 4096;

/// A buffer ends on a sector boundary. A chunk is the last field of its frame, so it also starts on
/// one, and goes to disk without a copy.
pub(crate) const SECTOR_BYTES: usize = 512;
pub(crate) const SLOT_BYTES: usize = FRAME_LEN_MAX.next_multiple_of(SECTOR_BYTES);
pub(crate) const SLOTS_PER_SLAB: usize = SLAB_BYTES / SLOT_BYTES;

static MAPPED_SLAB_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns the memory of all slabs, including those that are being added or removed.
pub(crate) fn get_mapped_bytes() -> usize {
    MAPPED_SLAB_COUNT.load(Ordering::Relaxed) * SLAB_BYTES
}

/// Decrements `MAPPED_SLAB_COUNT` on drop.
struct MappingGuard;

impl Drop for MappingGuard {
    fn drop(&mut self) {
        MAPPED_SLAB_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Its slab stays mapped until it is passed to [`Slabs::return_slot`].
#[derive(Default)]
pub(crate) struct SlotMemory {
    pub(crate) bytes: &'static mut [u8],
    slab_id: u64,
}

pub(crate) struct Slab {
    free_slots: Vec<&'static mut [u8]>,
    /// The value of [`Slabs::get_take_count`] after this slab's latest use.
    last_take_count: u64,
    _mapping: MmapMut,
    /// It is dropped after the mapping.
    _guard: MappingGuard,
}

impl Slab {
    pub(crate) fn map_memory() -> Self {
        // A huge page needs an aligned range. The other half is never touched, so it costs no memory.
        let mut mapping =
            MmapMut::map_anon(2 * SLAB_BYTES).expect("out of memory for chunk buffers");
        let offset = mapping.as_ptr().align_offset(SLAB_BYTES);
        // The advice fails only on kernels without huge pages, where small pages work too.
        let _ = mapping.advise_range(Advice::HugePage, offset, SLAB_BYTES);
        // SAFETY: The mapping's address is stable, and only these slices access it. A slab leaves
        // `Slabs` only while it holds all of them.
        let bytes = unsafe { &mut *std::ptr::from_mut(&mut mapping[offset..][..SLAB_BYTES]) };
        let free_slots = bytes.chunks_exact_mut(SLOT_BYTES).rev().collect();
        MAPPED_SLAB_COUNT.fetch_add(1, Ordering::Relaxed);
        Self { free_slots, last_take_count: 0, _mapping: mapping, _guard: MappingGuard }
    }

    pub(crate) fn touch_pages(mut self) -> Self {
        for slot in &mut self.free_slots {
            slot.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
        }
        self
    }
}

/// It must outlive its slots.
pub(crate) struct Slabs {
    slabs: BTreeMap<u64, Slab>,
    /// The slabs that have a free slot.
    available_ids: BTreeSet<u64>,
    take_count: u64,
    /// Makes [`Self::return_slot`] remove a slab that becomes empty.
    pub(crate) removes_empty_slabs: bool,
}

impl Slabs {
    pub(crate) const fn new() -> Self {
        Self {
            slabs: BTreeMap::new(),
            available_ids: BTreeSet::new(),
            take_count: 0,
            removes_empty_slabs: false,
        }
    }

    pub(crate) fn count_slots(&self) -> usize {
        self.slabs.len() * SLOTS_PER_SLAB
    }

    pub(crate) fn get_take_count(&self) -> u64 {
        self.take_count
    }

    /// Returns the slab's ID.
    pub(crate) fn add_slab(&mut self, slab: Slab) -> u64 {
        let id = self.slabs.last_key_value().map_or(0, |(id, _)| id + 1);
        self.slabs.insert(id, slab);
        self.available_ids.insert(id);
        id
    }

    pub(crate) fn take_slot(&mut self) -> SlotMemory {
        let slab_id = self.available_ids.first().copied();
        let slab_id = slab_id.unwrap_or_else(|| self.add_slab(Slab::map_memory()));
        let slab = self.slabs.get_mut(&slab_id).expect("an available slab is mapped");
        let bytes = slab.free_slots.pop().expect("an available slab has a free slot");
        if slab.free_slots.is_empty() {
            self.available_ids.remove(&slab_id);
        }
        self.take_count += 1;
        slab.last_take_count = self.take_count;
        SlotMemory { bytes, slab_id }
    }

    /// Returns the slot's slab if it was removed.
    pub(crate) fn return_slot(
        &mut self,
        SlotMemory { bytes, slab_id }: SlotMemory,
    ) -> Option<Slab> {
        let slab = self.slabs.get_mut(&slab_id).expect("a slab in use is mapped");
        slab.free_slots.push(bytes);
        if self.removes_empty_slabs && slab.free_slots.len() == SLOTS_PER_SLAB {
            self.available_ids.remove(&slab_id);
            return self.slabs.remove(&slab_id);
        }
        self.available_ids.insert(slab_id);
        None
    }

    /// Removes the empty slabs that were not used after `take_count`, as long as at least
    /// `slot_count_min` slots remain.
    pub(crate) fn remove_unused_slabs(
        &mut self,
        slot_count_min: usize,
        take_count: u64,
    ) -> Vec<Slab> {
        let excess_count = self.slabs.len().saturating_sub(slot_count_min.div_ceil(SLOTS_PER_SLAB));
        let unused_slabs = self.slabs.iter().rev().filter(|(_, slab)| {
            slab.free_slots.len() == SLOTS_PER_SLAB && slab.last_take_count <= take_count
        });
        let ids: Vec<u64> = unused_slabs.map(|(id, _)| *id).take(excess_count).collect();
        ids.iter().for_each(|id| _ = self.available_ids.remove(id));
        ids.iter().filter_map(|id| self.slabs.remove(id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_slots(slabs: &mut Slabs, slab_count: usize) -> Vec<SlotMemory> {
        (0..slab_count * SLOTS_PER_SLAB).map(|_| slabs.take_slot()).collect()
    }

    fn return_slots(slabs: &mut Slabs, slots: impl IntoIterator<Item = SlotMemory>) {
        slots.into_iter().for_each(|slot| assert!(slabs.return_slot(slot).is_none()));
    }

    #[test]
    fn releases_a_peak_only_when_it_is_unused_and_keeps_the_minimum() {
        let mut slabs = Slabs::new();
        let peak = take_slots(&mut slabs, 6);
        return_slots(&mut slabs, peak);
        assert_eq!(slabs.remove_unused_slabs(0, 0).len(), 0);

        // A steady load of 3 slabs, for which the peak's slots were returned last.
        let take_count = slabs.get_take_count();
        for _ in 0..4 {
            let slots = take_slots(&mut slabs, 3);
            return_slots(&mut slabs, slots);
        }
        assert_eq!(slabs.remove_unused_slabs(0, take_count).len(), 3);
        assert_eq!(slabs.remove_unused_slabs(SLOTS_PER_SLAB + 1, u64::MAX).len(), 1);
        assert_eq!(slabs.count_slots(), 2 * SLOTS_PER_SLAB);
    }

    #[test]
    fn keeps_a_slab_while_one_of_its_slots_is_in_use() {
        let mut slabs = Slabs::new();
        let mut slots = take_slots(&mut slabs, 3);
        let kept = slots.remove(SLOTS_PER_SLAB);
        kept.bytes.fill(7);
        return_slots(&mut slabs, slots);
        assert_eq!(slabs.remove_unused_slabs(0, u64::MAX).len(), 2);
        take_slots(&mut slabs, 3).into_iter().for_each(|slot| slot.bytes.fill(9));
        assert!(kept.bytes.iter().all(|byte| *byte == 7));
    }
}
