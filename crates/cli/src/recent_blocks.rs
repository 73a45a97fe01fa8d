//! A thread's last few freed blocks of each small size, which it hands out again first.
//!
//! mimalloc goes through all of a page's free blocks before it returns to one that was just freed. Mapping a chunk sweeps
//! the processor's caches, so nearly every small allocation then waited for memory (`journal/232-the-allocators-misses.md`).
//!
//! Invariant: every small block is mimalloc's, and has its size [rounded](rounded) up, so it can serve any of its class.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::MiMalloc;

/// Most blocks are no larger than this.
pub const SMALL_BYTES_MAX: usize = 256;
const CLASS_BYTES: usize = 16;
const CLASSES: usize = SMALL_BYTES_MAX / CLASS_BYTES;

/// mimalloc aligns every block at least this much.
const ALIGNMENT: usize = align_of::<usize>();

/// A thread keeps at most this many blocks of a class, which is 68 KiB in all.
const BLOCKS_MAX: u8 = 32;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// A stack for each class, linked through the first word of each block.
struct Stacks {
    tops: [Cell<*mut u8>; CLASSES],
    /// How many more blocks each may take. It is zero until the thread has started to keep any, and once it is exiting.
    room: [Cell<u8>; CLASSES],
    has_started: Cell<bool>,
}

struct FreeAtExit;

thread_local! {
    static STACKS: Stacks = const {
        Stacks {
            tops: [const { Cell::new(null_mut()) }; CLASSES],
            room: [const { Cell::new(0) }; CLASSES],
            has_started: Cell::new(false),
        }
    };

    static FREE_AT_EXIT: FreeAtExit = const { FreeAtExit };
}

/// From now on, threads keep blocks. Each may pin one of mimalloc's pages, so this is for a node with memory to spare.
pub fn enable() {
    IS_ENABLED.store(true, Relaxed);
}

/// The size to ask mimalloc for, in place of `bytes`.
#[inline]
pub fn rounded(bytes: usize) -> usize {
    if bytes <= SMALL_BYTES_MAX { bytes.next_multiple_of(CLASS_BYTES) } else { bytes }
}

/// The block of this layout that the thread freed last, if it has kept one.
#[inline]
pub fn take(layout: Layout) -> Option<*mut u8> {
    let class = class_of(layout)?;
    STACKS.with(|stacks| stacks.pop(class))
}

/// Keeps a block that is being freed, if there is room for it, and returns whether it did.
///
/// # Safety
///
/// `block` must have been allocated for `layout`, with its size rounded, and must not be used again.
#[inline]
pub unsafe fn keep(block: *mut u8, layout: Layout) -> bool {
    let Some(class) = class_of(layout) else { return false };
    STACKS.with(|stacks| {
        let Some(room) = stacks.room[class].get().checked_sub(1) else {
            if !stacks.has_started.get() && IS_ENABLED.load(Relaxed) {
                stacks.start();
            }
            return false;
        };
        stacks.room[class].set(room);
        // SAFETY: the block is free, and is large enough and aligned for a pointer.
        unsafe { block.cast::<*mut u8>().write(stacks.tops[class].replace(block)) };
        true
    })
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    Some(layout.size().wrapping_sub(1) / CLASS_BYTES).filter(|&class| class < CLASSES && layout.align() <= ALIGNMENT)
}

impl Stacks {
    #[cold]
    fn start(&self) {
        self.has_started.set(true);
        // Touching the thread-local registers its destructor. A thread that is already exiting keeps nothing.
        let room = FREE_AT_EXIT.try_with(|_| BLOCKS_MAX).unwrap_or(0);
        self.room.iter().for_each(|it| it.set(room));
    }

    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let block = Some(self.tops[class].get()).filter(|block| !block.is_null())?;
        // SAFETY: `keep` wrote the link, and nothing has used the block since.
        self.tops[class].set(unsafe { block.cast::<*mut u8>().read() });
        self.room[class].set(self.room[class].get() + 1);
        Some(block)
    }
}

impl Drop for FreeAtExit {
    fn drop(&mut self) {
        STACKS.with(|stacks| {
            for class in 0..CLASSES {
                while let Some(block) = stacks.pop(class) {
                    let bytes = (class + 1) * CLASS_BYTES;
                    // SAFETY: the block is mimalloc's, and has that size.
                    unsafe { MiMalloc.dealloc(block, Layout::from_size_align_unchecked(bytes, ALIGNMENT)) };
                }
                stacks.room[class].set(0);
            }
        });
    }
}
