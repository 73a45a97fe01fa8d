//! Files' blocks, run-length encoded. Most Parquet files are one run of equal row groups, and a shorter last one.

use std::ops::Range;

use firstlight_model::BlockId;
use serde::{Deserialize, Serialize};

use super::Block;

/// Blocks of one weight that follow each other in a file.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    start: u64,
    weight: u64,
    count: u32,
}

/// The blocks of one file.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileBlocks(Vec<Run>);

impl FileBlocks {
    pub fn len(&self) -> usize {
        self.0.iter().map(|run| run.count as usize).sum()
    }

    /// Adds the file's next block.
    pub fn push(&mut self, Range { start, end }: Range<u64>) {
        match self.0.last_mut() {
            Some(last) if last.weight == end - start && last.start + u64::from(last.count) * last.weight == start => {
                last.count += 1;
            }
            _ => self.0.push(Run { start, weight: end - start, count: 1 }),
        }
    }

    /// Each block's range: rows for Parquet, bytes for text.
    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.0.iter().flat_map(|&Run { start, weight, count }| {
            (0..u64::from(count)).map(move |place| start + place * weight..start + (place + 1) * weight)
        })
    }
}

impl FromIterator<Range<u64>> for FileBlocks {
    fn from_iter<Blocks: IntoIterator<Item = Range<u64>>>(blocks: Blocks) -> FileBlocks {
        let mut file = FileBlocks::default();
        blocks.into_iter().for_each(|block| file.push(block));
        file
    }
}

/// The blocks of several files, with running totals. Both are numbered from zero.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<FileBlocks>", into = "Vec<FileBlocks>")]
pub struct BlockRuns {
    runs: Vec<Run>,
    /// One for each run, and one for the end.
    positions: Vec<RunPosition>,
}

#[derive(Clone, Copy, Default)]
struct RunPosition {
    file: u32,
    block: BlockId,
    weight_before: u64,
}

impl Default for BlockRuns {
    fn default() -> BlockRuns {
        Vec::new().into()
    }
}

impl From<Vec<FileBlocks>> for BlockRuns {
    fn from(files: Vec<FileBlocks>) -> BlockRuns {
        let count = files.iter().map(|file| file.0.len()).sum();
        let (mut runs, mut positions) = (Vec::with_capacity(count), Vec::with_capacity(count + 1));
        let mut next = RunPosition::default();
        for FileBlocks(of_file) in files {
            for run in of_file {
                runs.push(run);
                positions.push(next);
                next.block += run.count;
                next.weight_before += u64::from(run.count) * run.weight;
            }
            next.file += 1;
        }
        positions.push(next);
        BlockRuns { runs, positions }
    }
}

impl From<BlockRuns> for Vec<FileBlocks> {
    fn from(blocks: BlockRuns) -> Vec<FileBlocks> {
        (0..blocks.positions[blocks.runs.len()].file).map(|file| blocks.of_file(file).1).collect()
    }
}

impl BlockRuns {
    pub fn len(&self) -> u32 {
        self.positions[self.runs.len()].block
    }

    pub fn block(&self, block: BlockId) -> Block {
        let place = self.run_of(block);
        let (Run { start, weight, .. }, position) = (self.runs[place], self.positions[place]);
        Block { file: position.file, start: start + u64::from(block - position.block) * weight, weight }
    }

    /// The weight of the blocks before this one, which may be the end.
    pub fn weight_before(&self, block: BlockId) -> u64 {
        let place = self.run_of(block);
        let position = self.positions[place];
        position.weight_before + self.runs.get(place).map_or(0, |run| u64::from(block - position.block) * run.weight)
    }

    pub fn weights(&self, blocks: Range<BlockId>) -> impl Iterator<Item = u64> + '_ {
        let first = self.run_of(blocks.start);
        let weights = self.runs[first..].iter().flat_map(|run| std::iter::repeat_n(run.weight, run.count as usize));
        weights.skip((blocks.start - self.positions[first].block) as usize).take(blocks.len())
    }

    /// The number of a file's first block, and all its blocks.
    pub fn of_file(&self, file: u32) -> (BlockId, FileBlocks) {
        let [first, end] = [file, file + 1].map(|file| self.positions.partition_point(|it| it.file < file));
        (self.positions[first].block, FileBlocks(self.runs[first..end].to_vec()))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.runs[..]) + size_of_val(&self.positions[..])
    }

    fn run_of(&self, block: BlockId) -> usize {
        self.positions.partition_point(|position| position.block <= block) - 1
    }
}
