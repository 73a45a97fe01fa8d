//! The files of one version of a table: a list of parts, with running totals that number their files and blocks.

use std::ops::{Index, Range};
use std::sync::Arc;

use firstlight_model::BlockId;

use super::{Block, FileBlocks, Part};
use crate::tables::files::FileEntry;
use crate::tables::inspection::InspectedFile;

pub struct IndexedFiles {
    parts: Vec<Arc<Part>>,
    /// The totals before each part, and after the last.
    totals: Vec<Totals>,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    files: u32,
    blocks: BlockId,
    weight: u64,
}

impl Default for IndexedFiles {
    fn default() -> IndexedFiles {
        IndexedFiles::new(Vec::new())
    }
}

impl IndexedFiles {
    pub fn new(parts: Vec<Arc<Part>>) -> IndexedFiles {
        let mut sum = Totals::default();
        let mut totals = vec![sum];
        for part in &parts {
            sum.files += part.files.len() as u32;
            sum.blocks += part.blocks.len();
            sum.weight += part.blocks.weight_before(part.blocks.len());
            totals.push(sum);
        }
        IndexedFiles { parts, totals }
    }

    pub fn parts(&self) -> &[Arc<Part>] {
        &self.parts
    }

    /// Each part that has any of `blocks`, with those blocks in its own numbers, and the id of its first.
    pub fn parts_with(&self, blocks: Range<BlockId>) -> impl Iterator<Item = (&Part, Range<BlockId>, BlockId)> {
        let later = self.parts.iter().zip(&self.totals).skip(self.part_of(blocks.start));
        later.take_while(move |(_, before)| before.blocks < blocks.end).filter_map(move |(part, before)| {
            let own = blocks.start.saturating_sub(before.blocks)..part.blocks.len().min(blocks.end - before.blocks);
            (!own.is_empty()).then_some((&**part, own, before.blocks))
        })
    }

    /// How many files there are.
    pub fn len(&self) -> usize {
        self.totals[self.parts.len()].files as usize
    }

    pub fn iter(&self) -> impl Iterator<Item = &FileEntry> + Clone {
        self.parts.iter().flat_map(|part| &part.files)
    }

    /// The size of all the files.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.file_bytes).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.memory_bytes()).sum()
    }

    pub fn block_count(&self) -> u32 {
        self.totals[self.parts.len()].blocks
    }

    pub fn block(&self, block: BlockId) -> Block {
        let place = self.part_of(block);
        let within = self.parts[place].blocks.block(block - self.totals[place].blocks);
        Block { file: self.totals[place].files + within.file, ..within }
    }

    pub fn weight_of(&self, blocks: Range<BlockId>) -> u64 {
        let weight_before = |block| {
            let place = self.part_of(block);
            let before = self.totals[place];
            before.weight + self.parts.get(place).map_or(0, |part| part.blocks.weight_before(block - before.blocks))
        };
        weight_before(blocks.end) - weight_before(blocks.start)
    }

    /// The id of a file's first block, and all its blocks.
    pub fn blocks_of(&self, file: u32) -> (BlockId, FileBlocks) {
        let (part, before) = self.part_of_file(file);
        let (first_block, blocks) = part.blocks.of_file(file - before.files);
        (before.blocks + first_block, blocks)
    }

    /// What is known of a file, from which another version can be built.
    pub fn inspected(&self, file: u32) -> InspectedFile {
        let (part, before) = self.part_of_file(file);
        let (first_block, blocks) = part.blocks.of_file(file - before.files);
        InspectedFile {
            blocks,
            columns: part.columns.clone(),
            first_block: first_block as usize,
            part: Some(part.clone()),
        }
    }

    /// The position of a block's part. For the end of the table, that is the end of the list.
    fn part_of(&self, block: BlockId) -> usize {
        self.totals.partition_point(|before| before.blocks <= block) - 1
    }

    fn part_of_file(&self, file: u32) -> (&Arc<Part>, Totals) {
        let place = self.totals.partition_point(|before| before.files <= file) - 1;
        (&self.parts[place], self.totals[place])
    }
}

impl Index<usize> for IndexedFiles {
    type Output = FileEntry;

    fn index(&self, file: usize) -> &FileEntry {
        let (part, before) = self.part_of_file(file as u32);
        &part.files[file - before.files as usize]
    }
}
