//! Counts the processor time of a user's command for the job whose task runs it.
//!
//! A running process is read from `/proc`, in clock ticks. Most commands take less than one tick, so the kernel is asked
//! for the exact figure of one that has ended.

#![expect(unsafe_code, reason = "the standard library does not give a child's resource usage")]

use std::mem;
use std::time::{Duration, Instant};

use firstlight_model::profile::Tally;

use crate::memory::family_of;
use crate::process_facts::ProcessFacts;

const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Linux's `USER_HZ` is 100 on every architecture that we build for.
const TICK_US: u64 = 10_000;

/// The processor time of one child process and its descendants.
pub(super) struct CpuTime {
    counted_us: u64,
    polled: Instant,
}

impl CpuTime {
    pub(super) fn new() -> CpuTime {
        CpuTime { counted_us: 0, polled: Instant::now() }
    }

    /// Counts what a running `child` has used, if that is due or its task `has_ended`.
    pub(super) fn poll(&mut self, child: u32, has_ended: bool) {
        if has_ended || self.polled.elapsed() >= POLL_PERIOD {
            self.polled = Instant::now();
            let ticks = family_of(child).filter_map(|process| Some(ProcessFacts::of(process.parse().ok()?)?.cpu_ticks));
            self.count(ticks.sum::<u64>() * TICK_US);
        }
    }

    /// Whether `child` has ended. If so, this counts the rest of its time, and leaves it to be reaped.
    pub(super) fn count_if_ended(&mut self, child: u32) -> bool {
        let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
        // SAFETY: zeros are valid for both structures, and the call writes only to them. The C library's `waitid` hides
        // the system call's last argument.
        let (is_running, usage) = unsafe {
            let (mut info, mut usage): (libc::siginfo_t, libc::rusage) = mem::zeroed();
            let outcome = libc::syscall(libc::SYS_waitid, libc::P_PID, child, &raw mut info, options, &raw mut usage);
            (outcome == 0 && info.si_pid() == 0, usage)
        };
        self.count([usage.ru_utime, usage.ru_stime].iter().map(|it| (it.tv_sec * 1_000_000 + it.tv_usec) as u64).sum());
        !is_running
    }

    fn count(&mut self, total_us: u64) {
        Tally::add(|tally| tally.child_cpu_us += total_us.saturating_sub(self.counted_us));
        self.counted_us = self.counted_us.max(total_us);
    }
}
