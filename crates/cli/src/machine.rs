//! The resources of this machine or container, and control of the processes on it.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, RefreshKind, System};

/// The part of the memory that nodes may use. The rest is left for the page cache and for other processes.
const MEMORY_PERCENT_FOR_NODES: u64 = 70;

/// The cores that this process may use.
pub fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

/// The memory that nodes may share among them.
pub fn memory_for_nodes() -> Result<ByteSize> {
    let me = std::process::id();
    let mut system = inspect_process(me)?;
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let limits = system.process(Pid::from_u32(me)).and_then(|process| process.cgroup_limits());
    let bytes = system.total_memory().min(limits.map_or(u64::MAX, |limits| limits.total_memory));
    Ok(ByteSize(bytes / 100 * MEMORY_PERCENT_FOR_NODES))
}

/// Reads this process's resident set size. The file stays open, because it is polled up to a hundred times a second.
pub struct ResidentMemory(File);

impl ResidentMemory {
    pub fn of_this_process() -> Result<ResidentMemory> {
        File::open("/proc/self/status").map(ResidentMemory).context("could not look at this process")
    }

    pub fn bytes(&self) -> u64 {
        let mut status = [0; 4096];
        let length = self.0.read_at(&mut status, 0).unwrap_or(0);
        let status = String::from_utf8_lossy(&status[..length]);
        let kib = status.split_once("VmRSS:").and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok());
        ByteSize::kib(kib.unwrap_or(0)).as_u64()
    }
}

/// Drops this program's code and constants from its resident set. Pages that are still in use fault back in from the page cache.
pub fn release_code_pages() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let mapping_of = |kind: &str, address: usize| {
        let mut ranges = maps.lines().filter_map(|line| {
            let (start, end) = line.split_once(kind)?.0.split_once('-')?;
            Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
        });
        ranges.find(|range| range.contains(&address))
    };
    let code = mapping_of(" r-xp ", release_code_pages as *const () as usize);
    let constants = mapping_of(" r--p ", "a constant".as_ptr() as usize);
    for range in code.into_iter().chain(constants) {
        // SAFETY: the range is the mapping of the program's own file that holds this function, or that text. Neither
        // has ever been writable, so every page reads the same after this as before.
        #[expect(unsafe_code, reason = "no safe call gives up mapped pages")]
        unsafe {
            libc::madvise(range.start as *mut libc::c_void, range.len(), libc::MADV_DONTNEED)
        };
    }
}

/// Whether a process has been stopped, as by SIGSTOP.
pub fn is_frozen(pid: u32) -> bool {
    inspect_process(pid).is_ok_and(|system| {
        system.process(Pid::from_u32(pid)).is_some_and(|process| process.status() == ProcessStatus::Stop)
    })
}

/// Whether every thread of a process has ended. Its first thread may be a zombie while others still hold its sockets.
pub fn has_ended(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
    threads <= 1
        && inspect_process(pid).is_ok_and(|system| {
            system.process(Pid::from_u32(pid)).is_none_or(|process| process.status() == ProcessStatus::Zombie)
        })
}

/// Sends a signal to a process, if it is still there.
pub fn signal(pid: u32, signal: sysinfo::Signal) -> Result<()> {
    inspect_process(pid)?.process(Pid::from_u32(pid)).and_then(|process| process.kill_with(signal));
    Ok(())
}

/// Lifts the limit on open files as far as is allowed. The usual 1,024 is too few for a connection to every node.
pub fn raise_open_file_limit() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX).map(drop).context("could not raise the limit on open files")
}

fn inspect_process(pid: u32) -> Result<System> {
    let mut system = System::new_with_specifics(RefreshKind::nothing()).context("could not look at processes")?;
    let only_status = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[Pid::from_u32(pid)]), true, only_status);
    Ok(system)
}
