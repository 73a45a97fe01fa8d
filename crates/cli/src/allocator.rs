//! Makes the allocator serve a node's memory budget.
//!
//! The allocator is fast because it takes memory in huge pages, and keeps what is freed for a while. A node that spills
//! frees gigabytes in that time. So it may do both only while there is room to spare.

use std::ffi::c_long;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use firstlight_node::Counting;
use mimalloc::sys::mi_option_purge_delay;

use crate::machine::{self, Residence};

#[global_allocator]
static ALLOCATOR: Counting<mimalloc::MiMalloc> = Counting(mimalloc::MiMalloc);

/// Each thread leaves several huge pages mostly empty, which a smaller budget cannot afford.
const LEAST_BUDGET_FOR_HUGE_PAGES: ByteSize = ByteSize::gib(2);

/// The allocator reads this before `main` begins, and never again.
const HUGE_PAGES_VARIABLE: &str = "MIMALLOC_ALLOW_THP";

/// Longer than the lull between two rushes. On a virtual machine whose host takes free memory back, touching a gigabyte
/// again costs seconds.
const KEEP_FREED_MS: c_long = 60_000;

/// Code that has run once stays resident, and there is 90 MB of that. A smaller budget needs the room for state.
const LEAST_BUDGET_FOR_ALL_CODE: ByteSize = ByteSize::mib(512);

/// Much of the code that runs before this never runs again.
const START_UP: Duration = Duration::from_secs(2);

/// The fastest that a node has been seen to grow. The closer it is to its budget, the sooner it is looked at again.
const GROWTH_BYTES_PER_MS: u64 = 8 << 20;
const LOOK_PERIOD_MIN: Duration = Duration::from_millis(10);
const LOOK_PERIOD_MAX: Duration = Duration::from_secs(1);

/// Starts this process over without huge pages, if `budget` is too small for them. Call it before anything else.
pub fn shed_huge_pages(budget: ByteSize) -> Result<()> {
    if budget >= LEAST_BUDGET_FOR_HUGE_PAGES || env::var_os(HUGE_PAGES_VARIABLE).is_some() {
        return Ok(());
    }
    let program = env::current_exe().context("could not find this program")?;
    let error = Command::new(program).args(env::args_os().skip(1)).env(HUGE_PAGES_VARIABLE, "0").exec();
    Err(error).context("could not restart without huge pages")
}

/// From now on, memory that is freed goes straight back to the system whenever the process is near `budget`.
pub fn keep_within(budget: ByteSize) -> Result<()> {
    let residence = Residence::of_this_process()?;
    let near_bytes = budget.as_u64() / 4 * 3;
    mimalloc::option_set(mi_option_purge_delay, KEEP_FREED_MS);
    let watch = move || {
        let (mut was_near, mut starting_until) = (false, Some(Instant::now() + START_UP));
        loop {
            let spare_bytes = near_bytes.saturating_sub(residence.bytes());
            let is_near = spare_bytes == 0;
            if is_near != std::mem::replace(&mut was_near, is_near) {
                // What is already waiting would never be returned once there is no delay.
                mimalloc::collect(is_near);
                mimalloc::option_set(mi_option_purge_delay, if is_near { 0 } else { KEEP_FREED_MS });
            }
            let has_started = starting_until.take_if(|until| *until < Instant::now()).is_some();
            if has_started || is_near && budget < LEAST_BUDGET_FOR_ALL_CODE {
                machine::let_go_of_code();
            }
            let period = Duration::from_millis(spare_bytes / GROWTH_BYTES_PER_MS);
            // Once it is near, nothing is kept, and there is no hurry to find that it has shrunk.
            thread::sleep(if is_near { LOOK_PERIOD_MAX / 4 } else { period.clamp(LOOK_PERIOD_MIN, LOOK_PERIOD_MAX) });
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop).context("could not start a thread")
}
