//! The parts that make up one partition of a stream's table, and the size-tiered policy for merging them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Micros;
use crate::stored;

/// A file of this size is full, and is never rewritten. A node with little memory stops sooner.
pub const FULL_BYTES: u64 = 32 << 20;

/// This many parts of one level are merged into one part of the next.
const FAN_IN: usize = 8;

/// One Parquet file, or one index over several full files.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it all")]
pub struct TablePart {
    pub name: String,
    pub rows: u64,
    pub bytes: u64,
    pub is_full: bool,
    /// How many merges produced the part: of files until it was full, and of indexes since.
    pub level: u8,
    /// When its first rows were stored, and its last. A writer dates a part that does not say as of its own claim.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub stored: Option<(Micros, Micros)>,
}

impl TablePart {
    /// A file that has been neither merged nor dated.
    pub fn file(name: String, rows: u64, bytes: u64) -> TablePart {
        TablePart { name, rows, bytes, is_full: false, level: 0, stored: None }
    }

    /// Stands for rows that have expired, or whose loss has been accepted, so that later rows keep their numbers. It has no file, and is never
    /// merged: it counts as full, no other kind of part has its level, and two gaps are never adjacent.
    pub fn gap(rows: u64) -> TablePart {
        TablePart { name: String::new(), rows, bytes: 0, is_full: true, level: u8::MAX, stored: None }
    }

    /// Whether its first rows are known to have been stored before `time`.
    pub fn is_older_than(&self, time: Micros) -> bool {
        self.stored.is_some_and(|(first, _)| first < time)
    }

    /// Whether it is a [`TablePart::gap`].
    pub fn is_gap(&self) -> bool {
        self.name.is_empty()
    }
}

/// Replaces each of `parts` that `is_lost` with those parts of an `earlier` manifest that hold some of its rows and are
/// not lost, and with gaps for the rest. Every row keeps its number, so none can be listed twice.
pub fn without_lost(
    parts: &[TablePart],
    earlier: &[TablePart],
    is_lost: impl Fn(&TablePart) -> bool,
) -> Vec<TablePart> {
    let is_sound = |part: &TablePart| !part.is_gap() && !is_lost(part);
    let mut sound = Vec::new();
    for (rows, part) in numbered(parts) {
        if is_sound(part) {
            sound.push((rows, part));
        } else {
            let is_within = |own: &Range<u64>| rows.start <= own.start && own.end <= rows.end;
            sound.extend(numbered(earlier).filter(|(own, part)| is_within(own) && is_sound(part)));
        }
    }
    let (mut kept, mut end) = (Vec::new(), 0);
    for (rows, part) in sound {
        kept.extend((end < rows.start).then(|| TablePart::gap(rows.start - end)));
        kept.push(part.clone());
        end = rows.end;
    }
    let total: u64 = parts.iter().map(|part| part.rows).sum();
    kept.extend((end < total).then(|| TablePart::gap(total - end)));
    // Full parts must stay a prefix of the list.
    let full = kept.iter().rposition(|part| part.is_full).unwrap_or(0);
    close(&mut kept[..full]);
    kept
}

/// Counts `parts` as full, whatever their size, so that their files are never rewritten.
pub fn close(parts: &mut [TablePart]) {
    for part in parts.iter_mut().filter(|part| !part.is_full) {
        (part.is_full, part.level) = (true, 0);
    }
}

/// Adds a gap for so many `rows`, which the table will never get.
pub fn append_gap(parts: &mut Vec<TablePart>, rows: u64) {
    if rows > 0 {
        close(parts);
        let adjacent = parts.pop_if(|last| last.is_gap()).map_or(0, |gap| gap.rows);
        parts.push(TablePart::gap(adjacent + rows));
    }
}

/// Each part, with the numbers of its rows.
pub fn numbered(parts: &[TablePart]) -> impl Iterator<Item = (Range<u64>, &TablePart)> {
    parts.iter().scan(0, |end, part| {
        let start = std::mem::replace(end, *end + part.rows);
        Some((start..*end, part))
    })
}

/// A range of parts to merge into one.
#[derive(Debug, PartialEq, Eq)]
pub enum Merge {
    /// Rewrite the parts' rows as one file.
    Files(Range<usize>),
    /// Combine only the parts' indexes, and leave their files as they are.
    Indexes(Range<usize>),
}

/// The merge that is due, if any. Only adjacent parts are merged, so rows keep their order. A part expires whole, so none
/// is merged whose first rows were stored before `stored_since`.
pub fn next_merge(parts: &[TablePart], full_bytes: u64, stored_since: Micros) -> Option<Merge> {
    let full = parts.partition_point(|part| part.is_full);
    let last_of_a_level = |among: Range<usize>| {
        let last = among.end.checked_sub(FAN_IN).filter(|&first| first >= among.start)?..among.end;
        let is_mergeable =
            |part: &TablePart| part.level == parts[last.start].level && !part.is_older_than(stored_since);
        parts[last.clone()].iter().all(is_mergeable).then_some(last)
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
    let stored =
        parts.iter().map(|part| part.stored).reduce(|a, b| a.zip(b).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1))));
    TablePart { name, rows, bytes, is_full: parts[0].is_full || is_newly_full, level, stored: stored.flatten() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_part_gives_way_to_its_earlier_parts_and_a_gap_that_is_never_merged() {
        let file = |name: &str, rows| TablePart::file(name.to_owned(), rows, 1);
        let earlier = [file("a", 1), file("lost", 2), file("b", 3)];
        let now = [file("a", 1), file("lost", 9), file("lost", 5), file("c", 6)];
        let mut parts = without_lost(&now, &earlier, |part| part.name == "lost");
        let listed = Vec::from_iter(parts.iter().map(|part| (part.name.as_str(), part.rows)));
        assert_eq!(listed, [("a", 1), ("", 2), ("b", 3), ("", 9), ("c", 6)]);
        for _ in 0..1000 {
            parts.push(file("new", 1));
            while let Some(Merge::Files(range) | Merge::Indexes(range)) = next_merge(&parts, 10, 0) {
                assert!(!parts[range.clone()].iter().any(TablePart::is_gap));
                let part = merged(&parts[range.clone()], "merged".to_owned(), 10);
                parts.splice(range, [part]);
            }
        }
        assert!(parts.len() < 30, "{} parts", parts.len());
    }

    #[test]
    fn a_manifest_stays_short_and_a_row_is_written_few_times() {
        for bytes in [2_000, 100_000, 1 << 20, 20 << 20] {
            let (mut parts, mut rewritten_bytes, commits) = (Vec::new(), 0, 200_000);
            for _ in 0..commits {
                parts.push(TablePart::file(String::new(), 1, bytes));
                while let Some(merge) = next_merge(&parts, FULL_BYTES, 0) {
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
