//! An allocator that is mimalloc, except that a very small node takes its larger blocks from the C library. Small
//! blocks stay with mimalloc, which takes no lock for them, and pass through [`recent_blocks`], as large ones do
//! through [`spare_blocks`](crate::spare_blocks).
//!
//! mimalloc keeps pages of up to 512 KiB for each thread and each size of block. A stream has two threads for each
//! partition, and their half-empty pages came to 45 MiB. One shared heap wastes less than half of that.
//!
//! Invariant: a block is freed by the allocator that made it, even if that was before the switch.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::MiMalloc;

use crate::recent_blocks::{self, SMALL_BYTES_MAX, rounded};
use crate::spare_blocks::{OWN, SHARED};

/// The largest new block that mimalloc is asked for.
static MIMALLOC_BYTES_MAX: AtomicUsize = AtomicUsize::new(usize::MAX);

pub struct Hybrid;

/// From now on, takes all but small blocks from one heap of the C library's, which maps the largest one by one.
pub fn share_one_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: these calls only set options. A fixed threshold stops the library from raising it as it goes.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
    MIMALLOC_BYTES_MAX.store(SMALL_BYTES_MAX, Relaxed);
}

/// Returns the free pages inside that heap to the system, if it is in use. By itself, it only ever shrinks at its end.
pub fn trim() {
    #[cfg(target_env = "gnu")]
    if is_for_system(usize::MAX) {
        // SAFETY: the call touches only memory that is free.
        unsafe { libc::malloc_trim(0) };
    }
}

#[inline]
fn is_for_system(bytes: usize) -> bool {
    bytes > MIMALLOC_BYTES_MAX.load(Relaxed)
}

#[inline]
fn is_from_system(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: any address may be looked up.
    is_for_system(layout.size()) && !unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

#[inline]
fn reused(layout: Layout) -> Option<*mut u8> {
    recent_blocks::take(layout).or_else(|| OWN.take(layout)).or_else(|| SHARED.take(layout))
}

#[inline]
fn with_rounded_size(layout: Layout) -> Layout {
    // SAFETY: only a small size changes, and it stays small.
    unsafe { Layout::from_size_align_unchecked(rounded(layout.size()), layout.align()) }
}

// SAFETY: each call is passed on to the allocator that the block is from, or is to be from.
unsafe impl GlobalAlloc for Hybrid {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(block) = reused(layout) {
            return block;
        }
        let layout = with_rounded_size(layout);
        unsafe { if is_for_system(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if let Some(block) = reused(layout) {
            unsafe { block.write_bytes(0, layout.size()) };
            return block;
        }
        let layout = with_rounded_size(layout);
        unsafe {
            if is_for_system(layout.size()) { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            match (is_from_system(block, layout), is_for_system(new_size)) {
                (false, false) if new_size > SMALL_BYTES_MAX => {
                    MiMalloc.realloc(block, with_rounded_size(layout), new_size)
                }
                (false, false) if rounded(new_size) == rounded(layout.size()) => block,
                (true, true) => System.realloc(block, layout, new_size),
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if is_from_system(block, layout) {
                System.dealloc(block, layout);
            } else if !recent_blocks::keep(block, layout) && !OWN.keep(block, layout) && !SHARED.keep(block, layout) {
                MiMalloc.dealloc(block, with_rounded_size(layout));
            }
        }
    }
}
