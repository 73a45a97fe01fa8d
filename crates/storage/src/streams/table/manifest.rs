//! A partition's manifest, which lists its parts of a stream's tables, and the size-tiered policy for merging them.

use std::ops::Range;

use firstlight_model::stream::{Micros, Position};
use serde::{Deserialize, Serialize};

use super::StreamTable;

/// A file of this size is full, and is never rewritten. A node with little memory stops sooner.
pub const FULL_BYTES: u64 = 32 << 20;

/// This many parts of one level are merged into one part of the next.
const FAN_IN: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// Rises with each new writer. It is in that writer's file names, so two writers never create the same file.
    pub epoch: u64,
    /// Rises with each write of the manifest. Between two writes, a writer creates at most one part for each table.
    pub serial: u64,
    /// The parts hold exactly the chunks before this position.
    pub position: Position,
    /// Each table's parts, in row order. The full ones come first.
    pub parts: [Vec<TablePart>; 2],
    /// Parts that have been replaced, and when. They are deleted after a grace period.
    pub retired: Vec<(StreamTable, String, Micros)>,
}

impl Default for Manifest {
    fn default() -> Manifest {
        Manifest { epoch: 0, serial: 0, position: Position::start(0), parts: Default::default(), retired: Vec::new() }
    }
}

/// One Parquet file, or one index over several full files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TablePart {
    pub name: String,
    pub rows: u64,
    pub bytes: u64,
    pub is_full: bool,
    /// How many merges produced the part: of files until it was full, and of indexes since.
    pub level: u8,
}

/// A range of parts to merge into one.
#[derive(Debug, PartialEq, Eq)]
pub enum Merge {
    /// Rewrite the parts' rows as one file.
    Files(Range<usize>),
    /// Combine only the parts' indexes, and leave their files as they are.
    Indexes(Range<usize>),
}

/// The merge that is due, if any. Only adjacent parts are merged, so rows keep their order.
pub fn next_merge(parts: &[TablePart], full_bytes: u64) -> Option<Merge> {
    let full = parts.partition_point(|part| part.is_full);
    let last_of_a_level = |among: Range<usize>| {
        let last = among.end.checked_sub(FAN_IN).filter(|&first| first >= among.start)?..among.end;
        parts[last.clone()].iter().all(|part| part.level == parts[last.start].level).then_some(last)
    };
    if let Some(indexes) = last_of_a_level(0..full) {
        Some(Merge::Indexes(indexes))
    } else if parts[full..].iter().map(|part| part.bytes).sum::<u64>() >= full_bytes {
        Some(Merge::Files(full..parts.len()))
    } else {
        last_of_a_level(full..parts.len()).map(Merge::Files)
    }
}

/// The part that replaces `parts`. Its size is the sum of theirs, until the real one is known.
pub fn merged(parts: &[TablePart], name: String, full_bytes: u64) -> TablePart {
    let (rows, bytes) = (parts.iter().map(|part| part.rows).sum(), parts.iter().map(|part| part.bytes).sum());
    let is_newly_full = !parts[0].is_full && bytes >= full_bytes;
    let level = if is_newly_full { 0 } else { parts[0].level + 1 };
    TablePart { name, rows, bytes, is_full: parts[0].is_full || is_newly_full, level }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_stays_short_and_a_row_is_written_few_times() {
        for bytes in [2_000, 100_000, 1 << 20, 20 << 20] {
            let (mut parts, mut rewritten_bytes, commits) = (Vec::new(), 0, 200_000);
            for _ in 0..commits {
                parts.push(TablePart { name: String::new(), rows: 1, bytes, is_full: false, level: 0 });
                while let Some(merge) = next_merge(&parts, FULL_BYTES) {
                    let (Merge::Files(range) | Merge::Indexes(range)) = &merge;
                    let part = merged(&parts[range.clone()], String::new(), FULL_BYTES);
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
