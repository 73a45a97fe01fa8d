//! A few large freed blocks, which are kept for the next chunks in two places.
//!
//! - Each thread keeps its last ones, which are still in its processor's cache. mimalloc would hand out others first
//!   (`journal/521-what-a-chunk-and-a-job-cost.md`).
//! - A node near its budget returns every other freed page to the system at once, so its threads share some more. Without
//!   these, each chunk would fault all its buffers in again (`journal/232-the-allocators-misses.md`).
//!
//! Invariant: the blocks are mimalloc's, and no list takes one that would bring it over its limit.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::RefCell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::MiMalloc;

/// The blocks that each thread keeps for itself.
pub static OWN: Spares<32> = Spares {
    bytes_min: 4 << 10,
    waste_share: 3,
    limit_bytes: AtomicUsize::new(0),
    with_list: |visit| {
        thread_local!(static LIST: RefCell<List<32>> = const { RefCell::new(List::new()) });
        // A thread that is exiting has no list.
        _ = LIST.try_with(|list| list.try_borrow_mut().map(|mut list| visit(&mut list)));
    },
};

/// The blocks that all threads share. Smaller ones share their pages, which therefore seldom become free.
pub static SHARED: Spares<128> = Spares {
    bytes_min: 32 << 10,
    waste_share: 6,
    limit_bytes: AtomicUsize::new(0),
    with_list: |visit| {
        static LIST: Mutex<List<128>> = Mutex::new(List::new());
        _ = LIST.lock().map(|mut list| visit(&mut list));
    },
};

/// A place for up to so many spare `BLOCKS`.
pub struct Spares<const BLOCKS: usize> {
    bytes_min: usize,
    /// A block serves a request that is smaller by up to one part in this many.
    waste_share: usize,
    limit_bytes: AtomicUsize,
    with_list: fn(Visit<'_, BLOCKS>),
}

type Visit<'a, const BLOCKS: usize> = &'a mut dyn FnMut(&mut List<BLOCKS>);

struct List<const BLOCKS: usize> {
    /// The first `count` of them, from the oldest.
    blocks: [Block; BLOCKS],
    count: usize,
    bytes: usize,
}

#[derive(Clone, Copy)]
struct Block {
    start: *mut u8,
    layout: Layout,
    /// How much of it mimalloc would let its owner use.
    usable_bytes: usize,
}

// SAFETY: a spare block has no other owner, and mimalloc lets any thread free it.
unsafe impl Send for Block {}

impl<const BLOCKS: usize> Spares<BLOCKS> {
    /// Sets how much a list may keep, and frees any more than that.
    pub fn set_limit(&self, bytes: usize) {
        self.limit_bytes.store(bytes, Relaxed);
        self.shrink_to(bytes, BLOCKS);
    }

    /// The block that was freed last of those that suit `layout`, if there is one.
    #[inline]
    pub fn take(&self, layout: Layout) -> Option<*mut u8> {
        if layout.size() < self.bytes_min || self.limit_bytes.load(Relaxed) == 0 {
            return None;
        }
        self.with(|list| list.take(layout, self.waste_share))
    }

    /// Keeps a block that is being freed, in place of the oldest if need be, and returns whether it did.
    ///
    /// # Safety
    ///
    /// `start` must be mimalloc's block of this `layout`, and must not be used again.
    #[inline]
    pub unsafe fn keep(&self, start: *mut u8, layout: Layout) -> bool {
        let limit_bytes = self.limit_bytes.load(Relaxed);
        if layout.size() < self.bytes_min || layout.size() > limit_bytes / 4 {
            return false;
        }
        // SAFETY: the block is mimalloc's.
        self.add(Block { start, layout, usable_bytes: unsafe { mimalloc::sys::mi_usable_size(start.cast()) } })
    }

    fn add(&self, block: Block) -> bool {
        let others_bytes_max = || self.limit_bytes.load(Relaxed).checked_sub(block.usable_bytes);
        others_bytes_max().into_iter().for_each(|bytes| self.shrink_to(bytes, BLOCKS - 1));
        // Another thread may have taken the room.
        self.with(|list| (list.count < BLOCKS && list.bytes <= others_bytes_max()?).then(|| list.push(block))).is_some()
    }

    /// Frees the oldest blocks beyond so many `bytes` and so large a `count`. Each may take a system call, so no lock is held.
    fn shrink_to(&self, bytes: usize, count: usize) {
        while let Some(oldest) = self.with(|list| (list.bytes > bytes || list.count > count).then(|| list.remove(0))) {
            // SAFETY: the block is mimalloc's, and is no longer among the spares.
            unsafe { MiMalloc.dealloc(oldest.start, oldest.layout) };
        }
    }

    fn with<T>(&self, mut visit: impl FnMut(&mut List<BLOCKS>) -> Option<T>) -> Option<T> {
        let mut result = None;
        (self.with_list)(&mut |list| result = visit(list));
        result
    }
}

impl<const BLOCKS: usize> List<BLOCKS> {
    const fn new() -> Self {
        let none = Block { start: std::ptr::null_mut(), layout: Layout::new::<()>(), usable_bytes: 0 };
        List { blocks: [none; BLOCKS], count: 0, bytes: 0 }
    }

    fn take(&mut self, layout: Layout, waste_share: usize) -> Option<*mut u8> {
        // SAFETY: the call only rounds a size, as an allocation would.
        let good_bytes = unsafe { mimalloc::sys::mi_good_size(layout.size()) };
        let sizes = layout.size()..=good_bytes.max(layout.size() + layout.size() / waste_share);
        let suits = |it: &Block| sizes.contains(&it.usable_bytes) && it.start.addr().is_multiple_of(layout.align());
        Some(self.remove(self.blocks[..self.count].iter().rposition(suits)?).start)
    }

    fn push(&mut self, block: Block) {
        self.blocks[self.count] = block;
        self.count += 1;
        self.bytes += block.usable_bytes;
    }

    fn remove(&mut self, place: usize) -> Block {
        let block = self.blocks[place];
        self.blocks.copy_within(place + 1..self.count, place);
        self.count -= 1;
        self.bytes -= block.usable_bytes;
        block
    }
}

impl<const BLOCKS: usize> Drop for List<BLOCKS> {
    fn drop(&mut self) {
        // SAFETY: the blocks are mimalloc's, and have no other owner.
        self.blocks[..self.count].iter().for_each(|block| unsafe { MiMalloc.dealloc(block.start, block.layout) });
    }
}
