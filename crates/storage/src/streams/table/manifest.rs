//! What one partition has put in a stream's tables, and which of its parts are due to be merged.

use std::ops::Range;

use firstlight_model::stream::{Micros, Position};
use serde::{Deserialize, Serialize};

use super::StreamTable;

/// A file of this size is never written again.
pub const FULL_BYTES: u64 = 32 << 20;

/// So many parts of one level become one part of the next.
const FAN_IN: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// Rises with each writer. It is in the names of that writer's files, so no two writers make the same one.
    pub epoch: u64,
    /// Rises with each write of this. A writer makes at most one part for each side in between.
    pub serial: u64,
    /// The chunks before this are in the parts, and no others.
    pub position: Position,
    /// By side, in the order of their rows. The full ones come first.
    pub parts: [Vec<Part>; 2],
    /// What no later version of the table has, and since when.
    pub retired: Vec<(StreamTable, String, Micros)>,
}

impl Default for Manifest {
    fn default() -> Manifest {
        Manifest { epoch: 0, serial: 0, position: Position::start(0), parts: Default::default(), retired: Vec::new() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    pub rows: u64,
    pub bytes: u64,
    pub is_full: bool,
    /// How many times it has been merged: as a file until it was full, and as an index since.
    pub level: u8,
}

/// Parts that are to become one.
#[derive(Debug, PartialEq, Eq)]
pub enum Merge {
    /// Their rows are written again.
    Files(Range<usize>),
    /// Their files stay as they are.
    Indexes(Range<usize>),
}

pub fn next_merge(parts: &[Part]) -> Option<Merge> {
    let full = parts.partition_point(|part| part.is_full);
    let last_of_a_level = |among: Range<usize>| {
        let last = among.end.checked_sub(FAN_IN).filter(|&first| first >= among.start)?..among.end;
        parts[last.clone()].iter().all(|part| part.level == parts[last.start].level).then_some(last)
    };
    if let Some(indexes) = last_of_a_level(0..full) {
        Some(Merge::Indexes(indexes))
    } else if parts[full..].iter().map(|part| part.bytes).sum::<u64>() >= FULL_BYTES {
        Some(Merge::Files(full..parts.len()))
    } else {
        last_of_a_level(full..parts.len()).map(Merge::Files)
    }
}

/// The part that takes the place of `parts`, with their size until its own is known.
pub fn merged(parts: &[Part], name: String) -> Part {
    let (rows, bytes) = (parts.iter().map(|part| part.rows).sum(), parts.iter().map(|part| part.bytes).sum());
    let is_newly_full = !parts[0].is_full && bytes >= FULL_BYTES;
    let level = if is_newly_full { 0 } else { parts[0].level + 1 };
    Part { name, rows, bytes, is_full: parts[0].is_full || is_newly_full, level }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_stays_short_and_a_row_is_written_few_times() {
        for bytes in [2_000, 100_000, 1 << 20, 20 << 20] {
            let (mut parts, mut rewritten_bytes, commits) = (Vec::new(), 0, 200_000);
            for _ in 0..commits {
                parts.push(Part { name: String::new(), rows: 1, bytes, is_full: false, level: 0 });
                while let Some(merge) = next_merge(&parts) {
                    let (Merge::Files(range) | Merge::Indexes(range)) = &merge;
                    let part = merged(&parts[range.clone()], String::new());
                    rewritten_bytes += if matches!(merge, Merge::Files(_)) { part.bytes } else { 0 };
                    parts.splice(range.clone(), [part]);
                }
                assert!(parts.len() < 60, "{} parts", parts.len());
            }
            assert_eq!(parts.iter().map(|part| part.rows).sum::<u64>(), commits);
            assert!(rewritten_bytes <= 5 * bytes * commits);
        }
    }
}
