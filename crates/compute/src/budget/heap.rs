//! Counts the bytes that the process, and each of its threads, has allocated and not freed.
//!
//! Invariant: the process's count is exact but for less than [`BATCH_BYTES`] for each live thread.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

/// A thread adds to the shared count only this much at a time, so that most allocations touch no shared cache line.
const BATCH_BYTES: usize = 256 << 10;

static PROCESS_BYTES: AtomicIsize = AtomicIsize::new(0);

/// How much of [`PROCESS_BYTES`] has been [disowned](disown).
static DISOWNED_BYTES: AtomicIsize = AtomicIsize::new(0);

struct ThreadCount {
    /// The bytes that this thread has added to [`PROCESS_BYTES`].
    flushed: Cell<isize>,
    unflushed: Cell<isize>,
    /// Zero until [`FLUSH_AT_EXIT`] is registered, and again once it has run.
    batch_bytes: Cell<usize>,
}

struct FlushAtExit;

thread_local! {
    static COUNT: ThreadCount =
        const { ThreadCount { flushed: Cell::new(0), unflushed: Cell::new(0), batch_bytes: Cell::new(0) } };

    static FLUSH_AT_EXIT: FlushAtExit = const { FlushAtExit };
}

impl Drop for FlushAtExit {
    fn drop(&mut self) {
        COUNT.with(ThreadCount::flush);
    }
}

impl ThreadCount {
    #[cold]
    fn flush(&self) {
        let bytes = self.unflushed.take();
        self.flushed.set(self.flushed.get().wrapping_add(bytes));
        PROCESS_BYTES.fetch_add(bytes, Relaxed);
        // Touching the thread-local registers its destructor. Once that has run, every allocation is flushed at once.
        self.batch_bytes.set(FLUSH_AT_EXIT.try_with(|_| BATCH_BYTES).unwrap_or(0));
        if bytes > 0 {
            super::alarm::on_growth();
        }
    }
}

#[inline]
fn count(bytes: isize) {
    COUNT.with(|count| {
        let unflushed = count.unflushed.get().wrapping_add(bytes);
        count.unflushed.set(unflushed);
        if unflushed.unsigned_abs() >= count.batch_bytes.get() {
            count.flush();
        }
    });
}

/// The bytes that the process has allocated and not freed.
pub fn process_bytes() -> u64 {
    PROCESS_BYTES.load(Relaxed).max(0) as u64
}

/// The most that tasks can be holding between them.
pub(super) fn owned_bytes() -> u64 {
    (PROCESS_BYTES.load(Relaxed) - DISOWNED_BYTES.load(Relaxed)).max(0) as u64
}

/// What this thread has allocated, less what it has freed. Only differences between two readings mean anything.
pub(super) fn thread_bytes() -> isize {
    COUNT.with(|count| count.flushed.get().wrapping_add(count.unflushed.get()))
}

/// Takes `bytes` off this thread's count, because something else now accounts for them. The process's count stays.
pub(crate) fn disown(bytes: isize) {
    DISOWNED_BYTES.fetch_add(bytes, Relaxed);
    COUNT.with(|count| count.flushed.set(count.flushed.get().wrapping_sub(bytes)));
}

/// A global allocator that counts for the [`Budget`](super::Budget). Without it only reservations are known.
pub struct Counting<A>(pub A);

// SAFETY: every call is passed on unchanged. Counting neither unwinds nor calls the global allocator.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        counted(unsafe { self.0.alloc(layout) }, layout.size() as isize)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        counted(unsafe { self.0.alloc_zeroed(layout) }, layout.size() as isize)
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        counted(unsafe { self.0.realloc(block, layout, new_size) }, new_size as isize - layout.size() as isize)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { self.0.dealloc(block, layout) }
    }
}

#[inline]
fn counted(block: *mut u8, bytes: isize) -> *mut u8 {
    if !block.is_null() {
        count(bytes);
    }
    block
}
