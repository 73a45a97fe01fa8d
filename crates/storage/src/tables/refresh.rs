//! What a table's last index can spare its next one.
//!
//! Invariant: a file is taken from the last index only if it is listed just as it was then, so a refresh finds the
//! blocks and statistics that indexing afresh would. The one thing that it inherits is the blocks' numbering.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::files::FileEntry;
use super::index::{Block, Index};

/// What an index keeps only for its successor, and for placement.
#[derive(Default, Serialize, Deserialize)]
pub struct Heritage {
    /// For Parquet, a number for each file. Files with the same one have the same columns.
    pub shapes: Vec<u32>,
    /// See [`Table::first_number`](super::Table::first_number).
    pub first_number: i64,
}

/// The last index, by file.
pub struct Former<'a> {
    pub index: &'a Index,
    places: HashMap<&'a FileEntry, u32>,
}

/// A file that has not changed.
pub struct Unchanged<'a> {
    /// Its place among the former files, and that of its first block among the former blocks.
    pub file: u32,
    pub first_block: usize,
    blocks: &'a [Block],
}

impl<'a> Former<'a> {
    pub fn new(index: &'a Index) -> Former<'a> {
        Former { index, places: index.layout.files.iter().zip(0..).collect() }
    }

    pub fn find(&self, entry: &FileEntry) -> Option<Unchanged<'a>> {
        let (file, blocks) = (*self.places.get(entry)?, &self.index.layout.blocks);
        let [first_block, end] = [file, file + 1].map(|file| blocks.partition_point(|block| block.file < file));
        Some(Unchanged { file, first_block, blocks: &blocks[first_block..end] })
    }

    /// The number for the first of the new `blocks` that lets the most blocks keep theirs.
    pub fn first_number(&self, files: &[FileEntry], blocks: &[Block]) -> i64 {
        let (mut votes, mut place) = (HashMap::<i64, usize>::new(), 0);
        for of_file in blocks.chunk_by(|a, b| a.file == b.file) {
            if let Some(unchanged) = self.find(&files[of_file[0].file as usize]) {
                *votes.entry(unchanged.first_block as i64 - place).or_default() += of_file.len();
            }
            place += of_file.len() as i64;
        }
        let shift = votes.into_iter().max_by_key(|&(shift, votes)| (votes, Reverse(shift)));
        shift.map_or(0, |(shift, _)| self.index.layout.heritage.first_number + shift)
    }
}

impl Unchanged<'_> {
    pub fn blocks(&self) -> Vec<Range<u64>> {
        self.blocks.iter().map(|block| block.start..block.end()).collect()
    }
}
