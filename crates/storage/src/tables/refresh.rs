//! Incremental refresh: reuses a table's previous index for the files that have not changed.
//!
//! Invariant: a file's entries are reused only if its path, size and fingerprint are the same, so a refresh finds the
//! same blocks and statistics as indexing from scratch. Only the numbering of blocks depends on the previous index, and
//! which files were read for NaNs, since fewer files share that budget.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;

use super::files::FileEntry;
use super::index::{Block, Index};

/// The previous index, with a lookup by file.
pub struct PreviousIndex<'a> {
    pub index: &'a Index,
    places: HashMap<&'a FileEntry, u32>,
}

/// A file's entries in the previous index.
pub struct UnchangedFile<'a> {
    /// The file's position among the previous files.
    pub file: u32,
    /// The position of its first block among the previous blocks.
    pub first_block: usize,
    blocks: &'a [Block],
}

impl<'a> PreviousIndex<'a> {
    pub fn new(index: &'a Index) -> PreviousIndex<'a> {
        PreviousIndex { index, places: index.layout.files.iter().zip(0..).collect() }
    }

    /// Looks a file up. `None` if it is new or has changed.
    pub fn find(&self, entry: &FileEntry) -> Option<UnchangedFile<'a>> {
        let (file, blocks) = (*self.places.get(entry)?, &self.index.layout.blocks);
        let [first_block, end] = [file, file + 1].map(|file| blocks.partition_point(|block| block.file < file));
        Some(UnchangedFile { file, first_block, blocks: &blocks[first_block..end] })
    }

    /// Chooses the number of the first of the new `blocks` so that as many blocks as possible keep their numbers.
    pub fn first_number(&self, files: &[FileEntry], blocks: &[Block]) -> i64 {
        // Each unchanged block votes for the offset that would preserve its number.
        let mut votes = HashMap::<i64, usize>::new();
        let mut place = 0;
        for of_file in blocks.chunk_by(|a, b| a.file == b.file) {
            if let Some(unchanged) = self.find(&files[of_file[0].file as usize]) {
                *votes.entry(unchanged.first_block as i64 - place).or_default() += of_file.len();
            }
            place += of_file.len() as i64;
        }
        // Ties go to the smallest offset, so that the result does not depend on the hash map's order.
        let offset = votes.into_iter().max_by_key(|&(offset, votes)| (votes, Reverse(offset)));
        offset.map_or(0, |(offset, _)| self.index.layout.refresh_info.first_number + offset)
    }
}

impl UnchangedFile<'_> {
    pub fn blocks(&self) -> Vec<Range<u64>> {
        self.blocks.iter().map(|block| block.start..block.end()).collect()
    }
}
