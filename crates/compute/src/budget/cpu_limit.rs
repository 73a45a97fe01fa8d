//! Limits the processor time, and the memory, of a part of a task.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use firstlight_model::Failure;

use super::{contention, heap, task};
use crate::error::Result;

/// Runs `work`, but gives `None` if it reaches a [check](super::check) after `limit` of processor time.
///
/// Waiting does not count, whether for a thread or for a store, so a busy node gives up on no more than an idle one.
/// Outside a task there is no limit.
pub fn within<T>(limit: Duration, work: impl FnOnce() -> T) -> Result<Option<T>> {
    within_time_and_memory(limit, isize::MAX, work)
}

/// Like [`within`], but also gives `None` once `work` holds over `limit_bytes`, or would have to wait for memory.
pub fn within_time_and_memory<T>(limit: Duration, limit_bytes: isize, work: impl FnOnce() -> T) -> Result<Option<T>> {
    let Some((account, outer_pause)) = task::current() else { return Ok(Some(work())) };
    let began = Instant::now();
    let (used_before, held_before) = (thread_time(), heap::thread_bytes());
    let is_spent = Arc::new(AtomicBool::new(false));
    let mark_spent = is_spent.clone();
    let pause = move || {
        outer_pause()?;
        // Test the wall clock first: it is cheaper to read, and never shows less than the thread's processor time.
        let is_out_of_time = began.elapsed() > limit && thread_time() - used_before > limit;
        if is_out_of_time || heap::thread_bytes().wrapping_sub(held_before) > limit_bytes {
            mark_spent.store(true, Relaxed);
            return Err(Failure::Transient(format!("this took over {limit:?}, or too much memory")));
        }
        Ok(())
    };
    match account.run(Arc::new(pause), || Ok(work())) {
        Err(_) if is_spent.load(Relaxed) => Ok(None),
        Err(failure) if limit_bytes < isize::MAX && failure == contention::waiting() => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The processor time that this thread has used.
pub fn thread_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`, which outlives it.
    #[expect(unsafe_code, reason = "the standard library has no clock for a thread")]
    unsafe {
        libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time)
    };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
