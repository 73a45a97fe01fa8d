//! Configures mimalloc so that the process stays within a node's memory budget.
//!
//! mimalloc is fast because it uses huge pages, and delays returning freed memory to the system. A node that spills can
//! free gigabytes during that delay, so both features are enabled only while the budget has room to spare.

#[cfg(test)]
mod tests;

use std::ffi::c_long;
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use firstlight_node::Counting;
use mimalloc::sys::mi_option_purge_delay;

use crate::hybrid_allocator::{self, Hybrid};
use crate::machine::{self, ResidentMemory};
use crate::{recent_blocks, spare_blocks};

#[global_allocator]
static ALLOCATOR: Counting<Hybrid> = Counting(Hybrid);

/// Each thread leaves several huge pages mostly empty, which a smaller budget cannot afford.
const LEAST_BUDGET_FOR_HUGE_PAGES: ByteSize = ByteSize::gib(2);

/// Each thread also leaves many ordinary pages half empty, which a still smaller budget cannot afford.
const LEAST_BUDGET_FOR_THREAD_HEAPS: ByteSize = ByteSize::mib(256);

/// The blocks that threads keep for reuse pin pages that a smaller budget may need back.
const LEAST_BUDGET_FOR_RECENT_BLOCKS: ByteSize = ByteSize::gib(2);

/// The large blocks that each thread keeps. A thread for each core would keep one part of the budget in this many. Threads
/// that wait for disks keep some too, so a few cores count as more.
const OWN_BLOCKS_MAX: ByteSize = ByteSize::mib(4);
const OWN_BLOCKS_SHARE: u64 = 128;
const OWN_BLOCKS_THREADS_MIN: u32 = 16;

/// From three quarters of the budget up to seven eighths, one part in this many is kept as large spare blocks,
const SPARE_BLOCKS_SHARE: u64 = 32;
/// and at least this much, which is enough for a chunk.
const SPARE_BLOCKS_MIN: ByteSize = ByteSize::mib(32);
/// A smaller budget cannot afford that.
const LEAST_BUDGET_FOR_SPARE_BLOCKS: ByteSize = ByteSize::mib(512);

/// The allocator reads this before `main` begins, and never again.
// Huge pages are off by default below `LEAST_BUDGET_FOR_HUGE_PAGES`, since they took an idle node to 109 MiB against 48
// (journal/17-memory-and-backpressure.md). They are meant to save time, but a quiet host showed no clear gain
// (journal/41-fresh-memory.md), and none was measured on a small node. Set this to 1 there only if the node may pass
// its budget.
const HUGE_PAGES_VARIABLE: &str = "MIMALLOC_ALLOW_THP";

/// The purge delay, chosen to outlast the gap between two bursts of queries. On a virtual machine whose host reclaims
/// free memory, faulting a gigabyte back in takes seconds.
const KEEP_FREED_MS: c_long = 60_000;

/// Code that has run once stays resident, and there is over 100 MB of that. A smaller budget needs the room for state.
const LEAST_BUDGET_FOR_ALL_CODE: ByteSize = ByteSize::mib(512);

/// The budgets that releasing code helps to keep. The code that is in use passes a smaller one however often it is released,
/// and all the code is little beside a larger one.
const BUDGETS_THAT_RELEASE_CODE: Range<ByteSize> = ByteSize::mib(96)..ByteSize::gib(2);

/// Code pages are released once after this long, because most start-up code never runs again.
const START_UP: Duration = Duration::from_secs(2);

/// The fastest growth measured for a node. Dividing the spare memory by this gives a safe polling period.
const GROWTH_BYTES_PER_MS: u64 = 8 << 20;
const POLL_PERIOD_MIN: Duration = Duration::from_millis(10);
const POLL_PERIOD_MAX: Duration = Duration::from_secs(1);
const POLL_PERIOD_NEAR: Duration = Duration::from_millis(250);

/// Re-executes this process with huge pages off, if `budget` is too small for them. Call this before anything else.
pub fn disable_huge_pages_if_small(budget: ByteSize) -> Result<()> {
    if budget >= LEAST_BUDGET_FOR_HUGE_PAGES || env::var_os(HUGE_PAGES_VARIABLE).is_some() {
        return Ok(());
    }
    let program = env::current_exe().context("could not find this program")?;
    let error = Command::new(program).args(env::args_os().skip(1)).env(HUGE_PAGES_VARIABLE, "0").exec();
    Err(error).context("could not restart without huge pages")
}

/// Has all threads share one heap, if `budget` is too small for one each. Call this before any is started.
pub fn share_one_heap_if_small(budget: ByteSize) {
    if budget < LEAST_BUDGET_FOR_THREAD_HEAPS {
        hybrid_allocator::share_one_heap();
    }
}

/// Starts a thread that polls the resident size, and turns the purge delay off while that is near `budget`.
pub fn keep_within(budget: ByteSize) -> Result<()> {
    let resident = ResidentMemory::of_this_process()?;
    let near_bytes = budget.as_u64() / 4 * 3;
    let full_bytes = budget.as_u64() / 8 * 7;
    let spare_blocks_bytes = (budget.as_u64() / SPARE_BLOCKS_SHARE).max(SPARE_BLOCKS_MIN.as_u64()) as usize;
    mimalloc::option_set(mi_option_purge_delay, KEEP_FREED_MS);
    if budget >= LEAST_BUDGET_FOR_RECENT_BLOCKS {
        recent_blocks::enable();
        let share_bytes = budget.as_u64() / OWN_BLOCKS_SHARE / u64::from(machine::cores().max(OWN_BLOCKS_THREADS_MIN));
        spare_blocks::OWN.set_limit(share_bytes.min(OWN_BLOCKS_MAX.as_u64()) as usize);
    }
    let watch = move || {
        let (mut was_near, mut starting_until) = (false, Some(Instant::now() + START_UP));
        loop {
            let resident_bytes = resident.bytes();
            let spare_bytes = near_bytes.saturating_sub(resident_bytes);
            let is_near = spare_bytes == 0;
            let keeps_spares = is_near && budget >= LEAST_BUDGET_FOR_SPARE_BLOCKS && resident_bytes < full_bytes;
            spare_blocks::SHARED.set_limit(if keeps_spares { spare_blocks_bytes } else { 0 });
            if is_near != std::mem::replace(&mut was_near, is_near) {
                // Purge first: memory that is already queued for purging would never be returned once the delay is 0.
                mimalloc::collect(is_near);
                mimalloc::option_set(mi_option_purge_delay, if is_near { 0 } else { KEEP_FREED_MS });
            }
            if is_near {
                hybrid_allocator::trim();
            }
            let has_started = starting_until.take_if(|until| *until < Instant::now()).is_some();
            let may_release_code = is_near && BUDGETS_THAT_RELEASE_CODE.contains(&budget);
            let lacks_room_for_code = may_release_code && budget < LEAST_BUDGET_FOR_ALL_CODE;
            if has_started || lacks_room_for_code {
                machine::release_code_pages();
            }
            if may_release_code {
                // The heap alone may fill the budget, so a larger node's code must give way too, once it is well over.
                release_code_above(if lacks_room_for_code { full_bytes } else { budget.as_u64() / 8 * 9 }, &resident);
                continue;
            }
            let period = Duration::from_millis(spare_bytes / GROWTH_BYTES_PER_MS);
            // Near the budget nothing is retained, so noticing late that the process has shrunk is harmless.
            thread::sleep(if is_near { POLL_PERIOD_NEAR } else { period.clamp(POLL_PERIOD_MIN, POLL_PERIOD_MAX) });
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop).context("could not start a thread")
}

/// Spends one [`POLL_PERIOD_NEAR`] releasing code whenever the process is over `bytes_max`. A fault maps a whole folio of the
/// page cache, so planning one query can bring 100 MB of code back well within that period.
fn release_code_above(bytes_max: u64, resident: &ResidentMemory) {
    let end = Instant::now() + POLL_PERIOD_NEAR;
    while Instant::now() < end {
        thread::sleep(POLL_PERIOD_MIN);
        if resident.bytes() > bytes_max {
            machine::release_code_pages();
        }
    }
}
