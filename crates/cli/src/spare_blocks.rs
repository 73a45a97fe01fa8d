//! A few freed blocks that the allocator keeps for reuse while it returns all other free memory to the system at once.
//!
//! Each chunk allocates and frees the same few large buffers. Without this, a node near its budget faults every page of
//! them in again, for each chunk.
//!
//! Invariant: a block in a slot belongs to nobody else, and has the whole size of its class. The blocks in the slots never
//! add up to more than the limit that was set when they were put there.

use std::alloc::Layout;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicUsize};

/// Blocks of over 16 KiB, and of up to 2 MiB, are kept.
const LEAST_POWER: u32 = 14;
const GREATEST_POWER: u32 = 21;

/// As many as mimalloc has, so that rounding up wastes little more.
const CLASSES_PER_POWER: usize = 4;
const CLASSES: usize = (GREATEST_POWER - LEAST_POWER) as usize * CLASSES_PER_POWER;
const SLOTS_PER_CLASS: usize = 16;

static SLOTS: [[AtomicPtr<u8>; SLOTS_PER_CLASS]; CLASSES] =
    [const { [const { AtomicPtr::new(null_mut()) }; SLOTS_PER_CLASS] }; CLASSES];
static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// From now on, keeps at most this much. What is kept beyond it goes as it is reused.
pub fn set_limit(bytes: usize) {
    LIMIT_BYTES.store(bytes, Relaxed);
}

/// The blocks of one size.
#[derive(Clone, Copy)]
pub struct SizeClass {
    slots: &'static [AtomicPtr<u8>; SLOTS_PER_CLASS],
    bytes: usize,
}

impl SizeClass {
    /// Every block of a class has this alignment, which is the most that Arrow asks for.
    const ALIGNMENT: usize = 128;

    #[inline]
    pub fn of(layout: Layout) -> Option<SizeClass> {
        if layout.size() <= 1 << LEAST_POWER || layout.size() > 1 << GREATEST_POWER || layout.align() > Self::ALIGNMENT
        {
            return None;
        }
        let power = (layout.size() - 1).ilog2();
        let step = (1 << power) / CLASSES_PER_POWER;
        let steps = layout.size().div_ceil(step);
        let class = (power - LEAST_POWER) as usize * CLASSES_PER_POWER + steps - CLASSES_PER_POWER - 1;
        Some(SizeClass { slots: &SLOTS[class], bytes: steps * step })
    }

    /// What to allocate for `layout`, so that the block can later serve any other of its class.
    #[inline]
    pub fn rounded(layout: Layout) -> Layout {
        SizeClass::of(layout).and_then(|it| Layout::from_size_align(it.bytes, Self::ALIGNMENT).ok()).unwrap_or(layout)
    }

    pub fn take(self) -> Option<*mut u8> {
        let filled = self.slots.iter().filter(|slot| !slot.load(Relaxed).is_null());
        let block = filled.map(|slot| slot.swap(null_mut(), Acquire)).find(|block| !block.is_null())?;
        KEPT_BYTES.fetch_sub(self.bytes, Relaxed);
        Some(block)
    }

    /// Returns whether the block was kept. If not, the caller must free it.
    pub fn keep(self, block: *mut u8) -> bool {
        let with_block = |bytes| Some(bytes + self.bytes).filter(|&sum| sum <= LIMIT_BYTES.load(Relaxed));
        if KEPT_BYTES.fetch_update(Relaxed, Relaxed, with_block).is_err() {
            return false;
        }
        let is_kept = self.slots.iter().any(|slot| slot.compare_exchange(null_mut(), block, Release, Relaxed).is_ok());
        if !is_kept {
            KEPT_BYTES.fetch_sub(self.bytes, Relaxed);
        }
        is_kept
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn each_class_has_one_size_that_holds_all_its_layouts() {
        let mut sizes = HashMap::new();
        for size in 1..3 << 20 {
            if let Some(class) = SizeClass::of(Layout::array::<u8>(size).unwrap()) {
                assert!((size..=size + size / 4).contains(&class.bytes));
                assert_eq!(*sizes.entry(class.slots.as_ptr()).or_insert(class.bytes), class.bytes);
            }
        }
        assert_eq!(sizes.len(), CLASSES);
    }
}
