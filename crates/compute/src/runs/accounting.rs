//! Memory and disk accounting for runs: the node's limits, the sizes derived from them, and the bytes in use.
//!
//! Invariant: the counters are the sum of the live runs' charges, and each run is charged under exactly one purpose.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::budget;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The resources that a node sets aside for runs.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Memory for held pages and for merges. It does not cover the working memory of `map` and `reduce`.
    pub memory_bytes: u64,
    /// Disk space for spill files.
    pub disk_bytes: u64,
    /// How many reads and compactions may be under way at once. A read that waits halfway is still under way.
    pub threads: usize,
}

/// Why a run is held. A run that is held for several purposes is charged under the last of them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// A parcel that is retained only for recovery. It can be recomputed, so it is the first to be spilled, and the
    /// only kind that is ever evicted.
    Retained,
    /// An open or in-flight parcel. Too many bytes of these pause the maps (backpressure).
    Mapping,
    /// A tentative slice, partition state, or recomputed state. These may fill the whole store.
    Reducing,
}

impl Purpose {
    /// Every purpose, least first.
    pub const ALL: [Purpose; 3] = [Purpose::Retained, Purpose::Mapping, Purpose::Reducing];
}

/// Bytes in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Bytes of pages in memory.
    pub memory_bytes: u64,
    /// Bytes in spill files.
    pub disk_bytes: u64,
}

impl Usage {
    pub(super) fn total_bytes(self) -> u64 {
        self.memory_bytes + self.disk_bytes
    }
}

/// The sizes that follow from a node's [`Limits`].
#[derive(Clone, Copy, Debug)]
pub(super) struct DerivedLimits {
    /// Memory for held pages: what is left after each thread's share for merging.
    pub held_bytes: u64,
    pub disk_bytes: u64,
    /// How much more is spilled than a query lacks, for what other threads allocate meanwhile. That task cannot yield while it
    /// spills, so this must not grow with the node's memory.
    pub spill_margin_bytes: u64,
    /// The size of a page, unless the rows of a single hash are bigger.
    pub page_bytes: u64,
    /// How much input a merge gives to `combine` at a time.
    pub window_bytes: u64,
    /// How much input one step of a compaction merges before it releases its thread.
    pub step_bytes: u64,
    /// The most that the rows of a single hash may take. They are in memory whole, several times over in a merge.
    pub group_bytes: u64,
    /// The most runs that are merged at once.
    pub fan_in: usize,
}

impl DerivedLimits {
    pub fn of(limits: Limits) -> DerivedLimits {
        let threads = limits.threads.max(1) as u64;
        // Half of this holds a page of each input. The rest is for a window, its output and `combine`'s scratch.
        let merge_bytes = (limits.memory_bytes / 4 / threads).min(64 * MIB);
        // Below 64 KiB a page's fixed costs dominate, so a small budget gives up fan-in instead, down to twelve.
        let page_bytes_min = if merge_bytes / 2 >= 12 * 64 * KIB { 64 * KIB } else { 16 * KIB };
        let page_bytes = (merge_bytes / 128).clamp(page_bytes_min, 256 * KIB);
        let held_bytes = limits.memory_bytes - merge_bytes * threads;
        DerivedLimits {
            held_bytes,
            disk_bytes: limits.disk_bytes,
            spill_margin_bytes: (held_bytes / 4).min(64 * MIB * threads),
            page_bytes,
            window_bytes: (merge_bytes / 8).clamp(page_bytes, 2 * MIB),
            step_bytes: (merge_bytes / 4).clamp(512 * KIB, 8 * MIB),
            group_bytes: (limits.memory_bytes / 6).max(8 * MIB),
            fan_in: (merge_bytes / 2 / page_bytes).max(4) as usize,
        }
    }
}

/// The bytes in use, indexed by [`Purpose`].
#[derive(Debug, Default)]
pub(super) struct UsageCounters {
    memory_bytes: [AtomicU64; 3],
    disk_bytes: [AtomicU64; 3],
}

impl UsageCounters {
    /// Replaces a run's old charge by its new one.
    pub fn replace_charge(&self, (old_purpose, old): (Purpose, Usage), (new_purpose, new): (Purpose, Usage)) {
        let update = |accounts: &[AtomicU64; 3], old_bytes: u64, new_bytes: u64| {
            if old_purpose == new_purpose {
                // In one step, so that no other thread sees the run counted twice, or not at all.
                accounts[new_purpose as usize].fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
            } else {
                accounts[old_purpose as usize].fetch_sub(old_bytes, Relaxed);
                accounts[new_purpose as usize].fetch_add(new_bytes, Relaxed);
            }
        };
        // Pages outlive the task that wrote them and may be spilled by another, so they are no task's working memory.
        budget::disown(new.memory_bytes as isize - old.memory_bytes as isize);
        update(&self.memory_bytes, old.memory_bytes, new.memory_bytes);
        update(&self.disk_bytes, old.disk_bytes, new.disk_bytes);
    }

    pub fn usage(&self, purpose: Purpose) -> Usage {
        Usage {
            memory_bytes: self.memory_bytes[purpose as usize].load(Relaxed),
            disk_bytes: self.disk_bytes[purpose as usize].load(Relaxed),
        }
    }

    pub fn total(&self) -> Usage {
        let sum = |accounts: &[AtomicU64; 3]| accounts.iter().map(|bytes| bytes.load(Relaxed)).sum();
        Usage { memory_bytes: sum(&self.memory_bytes), disk_bytes: sum(&self.disk_bytes) }
    }
}
