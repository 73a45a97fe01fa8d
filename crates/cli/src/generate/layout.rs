//! The ways in which the scan log can be stored: which of its rows each file holds, and in what order.
//!
//! Invariant: every position of the log is in exactly one file, whatever the layout.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use rayon::prelude::*;

use super::rows::{DEPOTS, ScanLog, depot_name};
use super::split;

const FILE_ROWS: u64 = 4_000_000;
pub const BLOCK_ROWS: u64 = 122_880;
/// A file of a Hive partition is one row group of this many rows.
const PARTITION_FILE_ROWS: u64 = 1_000_000;
/// With bad clocks, one scan in each run of this many is stored late.
const DELAYED_ONE_IN: u64 = 50;

/// How the scans are stored. The first three layouts hold the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Layout {
    /// In order of time
    InOrder,
    /// Each file is sorted by depot, and then by time
    Compacted,
    /// Hive partitions by depot, with row groups of a million rows
    ByDepot,
    /// One scan in 200,000 is dated 1970, and one in 50 is stored up to a day late
    BadClocks,
    /// In order of time, with three short incidents: wrong charges, a new service, and many late deliveries
    Incidents,
}

/// A file of the table `scans`, and the positions in the log of its rows, in the order in which they are stored.
pub struct ScanFile {
    pub name: FileName,
    pub positions: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    /// The depot whose Hive partition holds the file, if the table is partitioned.
    depot: Option<u32>,
    number: u64,
}

impl FileName {
    pub fn partition(&self) -> Option<String> {
        self.depot.map(|depot| format!("depot={}", depot_name(depot)))
    }

    pub fn base_name(&self) -> String {
        format!("part-{:05}.parquet", self.number)
    }
}

impl Layout {
    pub fn block_rows(self) -> u64 {
        if self == Layout::ByDepot { PARTITION_FILE_ROWS } else { BLOCK_ROWS }
    }

    /// How many files to write at once. A file's blocks wait in memory until all are encoded, so this is only as many
    /// as keep every core busy.
    pub fn open_files(self) -> usize {
        let cores = rayon::current_num_threads();
        if self == Layout::ByDepot { cores } else { cores.div_ceil(16) + 1 }
    }

    /// The names of all the table's files. An empty table still needs one, to hold its columns.
    pub fn file_names(self, log: &ScanLog) -> Vec<FileName> {
        let numbered = |depot, count| (0..count).map(move |number| FileName { depot, number });
        if self != Layout::ByDepot {
            return numbered(None, log.rows().div_ceil(FILE_ROWS).max(1)).collect();
        }
        let mut rows_by_depot = vec![0_u64; DEPOTS as usize + 1];
        for stretch in split(0..log.rows(), FILE_ROWS) {
            depots_at(log, stretch).into_iter().for_each(|depot| rows_by_depot[usize::from(depot)] += 1);
        }
        rows_by_depot[1] = rows_by_depot[1].max(u64::from(log.rows() == 0));
        let file_count = |depot: u32| rows_by_depot[depot as usize].div_ceil(PARTITION_FILE_ROWS);
        (1..=DEPOTS).flat_map(|depot| numbered(Some(depot), file_count(depot))).collect()
    }

    /// The files called `names`. Each is worked out only when it is asked for, so that few are in memory at once.
    pub fn files<'a>(self, log: &'a ScanLog, names: &'a [FileName]) -> Box<dyn Iterator<Item = ScanFile> + Send + 'a> {
        let arrange: fn(&ScanLog, Range<u64>) -> Vec<u64> = match self {
            Layout::ByDepot if log.rows() > 0 => {
                return Box::new(Partitioner::new(log).filter(|file| names.binary_search(&file.name).is_ok()));
            }
            Layout::ByDepot | Layout::InOrder | Layout::Incidents => |_, stretch| stretch.collect(),
            Layout::Compacted => sorted_by_depot,
            Layout::BadClocks => in_order_of_arrival,
        };
        Box::new(names.iter().map(move |&name| {
            let start = name.number * FILE_ROWS;
            ScanFile { name, positions: arrange(log, start..log.rows().min(start + FILE_ROWS)) }
        }))
    }
}

fn depots_at(log: &ScanLog, stretch: Range<u64>) -> Vec<u16> {
    let offsets = (0..(stretch.end - stretch.start) as usize).into_par_iter();
    offsets.map(|offset| log.depot(stretch.start + offset as u64) as u16).collect()
}

/// The log is in order of time, so a stable sort by depot sorts by depot and time.
fn sorted_by_depot(log: &ScanLog, stretch: Range<u64>) -> Vec<u64> {
    let mut by_depot = vec![Vec::new(); DEPOTS as usize + 1];
    for (depot, position) in depots_at(log, stretch.clone()).into_iter().zip(stretch) {
        by_depot[usize::from(depot)].push(position);
    }
    by_depot.concat()
}

/// The scans that arrive during `stretch`: its own that are on time, and delayed ones from up to a day before.
/// Those that would arrive after the end of the log are stored at its end.
fn in_order_of_arrival(log: &ScanLog, stretch: Range<u64>) -> Vec<u64> {
    let day_rows = log.rows() / 30;
    let mut arrivals: Vec<(u64, u64)> = Vec::new();
    for run in stretch.start.saturating_sub(day_rows) / DELAYED_ONE_IN..stretch.end.div_ceil(DELAYED_ONE_IN) {
        let positions = run * DELAYED_ONE_IN..(run + 1) * DELAYED_ONE_IN;
        let (which, share_of_day) = log.delay_draws(run);
        let delayed = positions.start + (which * DELAYED_ONE_IN as f64) as u64;
        let on_time = positions.start.max(stretch.start)..positions.end.min(stretch.end);
        arrivals.extend(on_time.filter(|&position| position != delayed).map(|position| (position, position)));
        let arrival = delayed + (share_of_day * day_rows as f64) as u64;
        if delayed < log.rows() && stretch.contains(&arrival.min(log.rows() - 1)) {
            arrivals.push((arrival, delayed));
        }
    }
    arrivals.par_sort_unstable();
    arrivals.into_iter().map(|(_, position)| position).collect()
}

/// Reads the log once, and yields a depot's next file whenever it has filled. However long the log is, at most one
/// file's positions wait for each depot, at four bytes a row.
struct Partitioner<'a> {
    log: &'a ScanLog,
    unread: std::vec::IntoIter<Range<u64>>,
    filling: Vec<PartitionFile>,
    full: VecDeque<PartitionFile>,
}

struct PartitionFile {
    name: FileName,
    /// The position of the depot's last row before this file, or zero.
    base: u64,
    last: u64,
    /// Each row's distance from the one before it. Even the rarest depot recurs every few thousand rows.
    gaps: Vec<u32>,
}

impl PartitionFile {
    fn new(name: FileName, base: u64) -> Self {
        PartitionFile { name, base, last: base, gaps: Vec::new() }
    }

    fn decode(self) -> ScanFile {
        let mut position = self.base;
        let positions = self.gaps.iter().map(|&gap| {
            position += u64::from(gap);
            position
        });
        ScanFile { name: self.name, positions: positions.collect() }
    }
}

impl<'a> Partitioner<'a> {
    fn new(log: &'a ScanLog) -> Self {
        let filling = (0..=DEPOTS).map(|depot| PartitionFile::new(FileName { depot: Some(depot), number: 0 }, 0));
        let unread = split(0..log.rows(), FILE_ROWS).into_iter();
        Partitioner { log, unread, filling: filling.collect(), full: VecDeque::new() }
    }

    fn route(&mut self, stretch: Range<u64>) {
        for (depot, position) in depots_at(self.log, stretch.clone()).into_iter().zip(stretch) {
            let file = &mut self.filling[usize::from(depot)];
            file.gaps.push((position - mem::replace(&mut file.last, position)) as u32);
            if file.gaps.len() as u64 == PARTITION_FILE_ROWS {
                let next = PartitionFile::new(FileName { number: file.name.number + 1, ..file.name }, position);
                self.full.push_back(mem::replace(file, next));
            }
        }
    }
}

impl Iterator for Partitioner<'_> {
    type Item = ScanFile;

    fn next(&mut self) -> Option<ScanFile> {
        while self.full.is_empty() {
            match self.unread.next() {
                Some(stretch) => self.route(stretch),
                None if self.filling.is_empty() => return None,
                None => self.full.extend(self.filling.drain(..).filter(|file| !file.gaps.is_empty())),
            }
        }
        self.full.pop_front().map(PartitionFile::decode)
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn every_row_is_in_exactly_one_of_the_named_files() {
        // The largest has several files, even in the partition of the busiest depot.
        for rows in [0, 1, 77, 9_500_003] {
            for &layout in Layout::value_variants() {
                let log = ScanLog::new(rows, 5, layout);
                let names = layout.file_names(&log);
                let (mut times_stored, mut written) = (vec![0_u8; rows as usize], Vec::new());
                // As two machines would, each with its share.
                for share in 0..2 {
                    let mine: Vec<_> = names.iter().copied().skip(share).step_by(2).collect();
                    for file in layout.files(&log, &mine) {
                        file.positions.iter().for_each(|&position| times_stored[position as usize] += 1);
                        written.push(file.name);
                    }
                }
                written.sort();
                assert!(!names.is_empty() && written == names, "{layout:?}, {rows} rows");
                assert!(times_stored.iter().all(|&times| times == 1), "{layout:?}, {rows} rows");
            }
        }
    }
}
