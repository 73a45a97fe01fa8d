//! A few large freed blocks, which a node near its budget keeps for its next chunks.
//!
//! Such a node returns every other freed page to the system at once. Without these, each chunk would fault all its buffers
//! in again (`journal/232-the-allocators-misses.md`).
//!
//! Invariant: the blocks are mimalloc's, and their sizes add up to no more than the limit.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::MiMalloc;

/// Smaller blocks share their pages, which therefore seldom become free.
const BYTES_MIN: usize = 32 << 10;
const BLOCKS_MAX: usize = 128;

/// A block serves a request that is smaller by up to one part in this many.
const WASTE_SHARE: usize = 6;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(0);
static SPARES: Mutex<Spares> = Mutex::new(Spares { blocks: [NO_BLOCK; BLOCKS_MAX], count: 0, bytes: 0 });

#[derive(Clone, Copy)]
struct Block {
    start: *mut u8,
    layout: Layout,
    /// How much of it mimalloc would let its owner use.
    usable_bytes: usize,
}

// SAFETY: a spare block has no other owner, and mimalloc lets any thread free it.
unsafe impl Send for Block {}

const NO_BLOCK: Block = Block { start: std::ptr::null_mut(), layout: Layout::new::<()>(), usable_bytes: 0 };

struct Spares {
    /// The first `count` of them, from the oldest.
    blocks: [Block; BLOCKS_MAX],
    count: usize,
    bytes: usize,
}

/// Sets how much may be kept, and frees any more than that.
pub fn set_limit(bytes: usize) {
    LIMIT_BYTES.store(bytes, Relaxed);
    make_room(0);
}

/// The block that was freed last of those that suit `layout`, if there is one.
#[inline]
pub fn take(layout: Layout) -> Option<*mut u8> {
    if layout.size() < BYTES_MIN || LIMIT_BYTES.load(Relaxed) == 0 {
        return None;
    }
    // SAFETY: the call only rounds a size, as an allocation would.
    let good_bytes = unsafe { mimalloc::sys::mi_good_size(layout.size()) };
    let sizes = layout.size()..=good_bytes.max(layout.size() + layout.size() / WASTE_SHARE);
    let suits = |it: &Block| sizes.contains(&it.usable_bytes) && it.start.addr().is_multiple_of(layout.align());
    let mut spares = SPARES.lock().ok()?;
    let place = spares.blocks[..spares.count].iter().rposition(suits)?;
    Some(spares.remove(place).start)
}

/// Keeps a block that is being freed, in place of the oldest if need be, and returns whether it did.
///
/// # Safety
///
/// `start` must be mimalloc's block of this `layout`, and must not be used again.
#[inline]
pub unsafe fn keep(start: *mut u8, layout: Layout) -> bool {
    if layout.size() < BYTES_MIN || layout.size() > LIMIT_BYTES.load(Relaxed) / 4 {
        return false;
    }
    // SAFETY: the block is mimalloc's.
    let usable_bytes = unsafe { mimalloc::sys::mi_usable_size(start.cast()) };
    make_room(usable_bytes);
    let Ok(mut spares) = SPARES.lock() else { return false };
    // Another thread may have taken the room.
    let (count, has_room) = (spares.count, spares.has_room_for(usable_bytes));
    if has_room {
        spares.blocks[count] = Block { start, layout, usable_bytes };
        spares.count += 1;
        spares.bytes += usable_bytes;
    }
    has_room
}

/// Frees the oldest blocks until one of so many `bytes` would fit. Each takes a system call, so the lock is not held.
fn make_room(bytes: usize) {
    let oldest = || Some(SPARES.lock().ok().filter(|it| it.count > 0 && !it.has_room_for(bytes))?.remove(0));
    while let Some(Block { start, layout, .. }) = oldest() {
        // SAFETY: the block is mimalloc's, and is no longer among the spares.
        unsafe { MiMalloc.dealloc(start, layout) };
    }
}

impl Spares {
    fn has_room_for(&self, bytes: usize) -> bool {
        self.count < BLOCKS_MAX && self.bytes + bytes <= LIMIT_BYTES.load(Relaxed)
    }

    fn remove(&mut self, place: usize) -> Block {
        let block = self.blocks[place];
        self.blocks.copy_within(place + 1..self.count, place);
        self.count -= 1;
        self.bytes -= block.usable_bytes;
        block
    }
}
