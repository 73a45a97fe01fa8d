//! Limits the memory of a user's command, so that the kernel need not kill the node, or its whole container, for it.
//!
//! The resident memory is polled. `RLIMIT_DATA` would count address space, of which runtimes reserve far more than they
//! use, and would count each process of a pipeline apart.

use std::fs;
use std::time::{Duration, Instant};

use firstlight_compute::budget;

/// A process can touch about a hundred megabytes in this time.
const POLL_PERIOD: Duration = Duration::from_millis(25);

/// An interpreter with its libraries needs this much, however small the node.
const LIMIT_BYTES_MIN: u64 = 512 << 20;

/// Watches a process and its descendants during one task. They may take as much as the node's own budget.
pub(super) struct MemoryLimit {
    process: u32,
    limit_bytes: u64,
    polled: Instant,
}

impl MemoryLimit {
    pub(super) fn new(process: u32) -> MemoryLimit {
        let limit_bytes = budget::node_limit_bytes().unwrap_or(u64::MAX).max(LIMIT_BYTES_MIN);
        MemoryLimit { process, limit_bytes, polled: Instant::now() }
    }

    /// Fails with what the process did, if it is over the limit.
    pub(super) fn check(&mut self) -> Result<(), String> {
        if self.polled.elapsed() < POLL_PERIOD {
            return Ok(());
        }
        self.polled = Instant::now();
        // Forked workers share pages, which only the slower count divides among them.
        let is_over = |file, field| family_bytes(self.process, file, field) > self.limit_bytes;
        if is_over("status", "RssAnon:") && is_over("smaps_rollup", "Pss:") {
            let limit_mib = self.limit_bytes >> 20;
            return Err(format!(
                "took over {limit_mib} MiB of memory, and was stopped (make it hold less, or give the nodes more \
                 --memory)"
            ));
        }
        Ok(())
    }
}

/// The sum of a field of a file in `/proc/PID`, over a process and its descendants. One that has ended counts nothing.
fn family_bytes(process: u32, file: &str, field: &str) -> u64 {
    let kib_of = |process| {
        let text = fs::read_to_string(format!("/proc/{process}/{file}")).ok()?;
        text.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next())?.parse::<u64>().ok()
    };
    family_of(process).filter_map(kib_of).sum::<u64>() << 10
}

/// The ids of a process and its descendants.
pub(super) fn family_of(process: u32) -> impl Iterator<Item = String> {
    let mut unseen = vec![process.to_string()];
    std::iter::from_fn(move || {
        let process = unseen.pop()?;
        for thread in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            unseen.extend(children.split_whitespace().map(str::to_owned));
        }
        Some(process)
    })
}
