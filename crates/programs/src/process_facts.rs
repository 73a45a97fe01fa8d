//! What `/proc/PID/stat` says of a process.

use std::fs;

pub(super) struct ProcessFacts {
    pub(super) name: String,
    pub(super) parent: i32,
    pub(super) group: i32,
    /// Its processor time, with that of the children which it has reaped.
    pub(super) cpu_ticks: u64,
}

impl ProcessFacts {
    /// `None` if the process has been reaped.
    pub(super) fn of(process: i32) -> Option<ProcessFacts> {
        // The kernel cuts a name at 15 bytes, perhaps within a character.
        let line = String::from_utf8_lossy(&fs::read(format!("/proc/{process}/stat")).ok()?).into_owned();
        let (name, fields) = line.split_once('(')?.1.rsplit_once(')')?;
        let number = |place| fields.split_whitespace().nth(place)?.parse().ok();
        let cpu_ticks = fields.split_whitespace().skip(11).take(4).filter_map(|it| it.parse::<u64>().ok()).sum();
        Some(ProcessFacts { name: name.to_owned(), parent: number(1)?, group: number(2)?, cpu_ticks })
    }
}
