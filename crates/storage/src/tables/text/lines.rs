//! Reads any text as a table of one column: each line's bytes, without the line ending. A blank line is a record too.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryBuilder};
use arrow::datatypes::{DataType, Field};
use firstlight_model::Failure;
use firstlight_model::api::TextOptions;

use super::records::Records;
use super::split::split;
use crate::tables::decoder::{BATCH_ROWS, Decoder};
use crate::tables::dialect::Dialects;
use crate::tables::files::{FileEntry, OpenFile};
use crate::tables::index::Block;
use crate::tables::inspection::{InspectedFile, InspectedTable, TableFiles, in_parallel};
use crate::tables::names::{Compression, Suffix};
use crate::tables::{ColumnStatistics, Format};

const COLUMN: &str = "line";
const BATCH_BYTES: usize = 1 << 20;

/// A user's mapper may be far slower than SQL, so even a small input is split into enough blocks to spread and sample.
const BLOCKS_WANTED: u64 = 128;

/// The smallest block, so that starting a process costs little compared with mapping the block.
const BLOCK_BYTES_MIN: u64 = 256 << 10;

pub fn inspect(listing: &TableFiles) -> Result<InspectedTable, Failure> {
    let total_bytes: u64 = listing.files.iter().map(|file| file.size_bytes).sum();
    let block_bytes = (total_bytes / BLOCKS_WANTED).max(BLOCK_BYTES_MIN).min(listing.sizes.text_bytes);
    let files = in_parallel(listing.files, |entry| inspect_file(listing, entry, block_bytes))?;
    Ok(InspectedTable {
        fields: vec![Field::new(COLUMN, DataType::Binary, true)],
        files,
        dialects: Dialects::default(),
        schema_ids: Vec::new(),
        mixed_zones: Vec::new(),
        unordered_text: Vec::new(),
    })
}

fn inspect_file(listing: &TableFiles, entry: &FileEntry, block_bytes: u64) -> Result<InspectedFile, Failure> {
    let (suffix, file) = (Suffix::of(&entry.path), listing.folder.open(entry)?);
    if suffix.format() == Some(Format::Parquet) || suffix.compression == Some(Compression::Other) {
        let path = file.path();
        return Err(Failure::Permanent(format!("cannot read {path} as lines: give text, plain or with gzip or zstd")));
    }
    let blocks = match suffix.compression {
        // A compressed file can be read only from its start, so it is one block.
        Some(_) if entry.size_bytes > 0 => std::iter::once(0..entry.size_bytes).collect(),
        _ => split(&file, None, block_bytes).map_err(|error| file.failure(error))?,
    };
    let columns = [(COLUMN.to_owned(), ColumnStatistics::unknown(&DataType::Null, blocks.len()))].into();
    Ok(InspectedFile::new(blocks, columns))
}

pub fn open(file: &OpenFile, block: Block) -> Result<Box<dyn Decoder>, Failure> {
    Ok(Box::new(Lines(Records::open(file, block.start..block.end(), None, &TextOptions::default())?)))
}

struct Lines(Records);

impl Decoder for Lines {
    fn position(&self, name: &str) -> Option<usize> {
        (name == COLUMN).then_some(0)
    }

    fn next_rows(&mut self) -> Result<Option<(usize, Vec<ArrayRef>)>, Failure> {
        let mut lines = BinaryBuilder::new();
        while lines.offsets_slice().len() <= BATCH_ROWS && lines.values_slice().len() < BATCH_BYTES {
            let Some(record) = self.0.next()? else { break };
            lines.append_value(record.bytes);
        }
        let lines = lines.finish();
        Ok((!lines.is_empty()).then(|| (lines.len(), vec![Arc::new(lines) as ArrayRef])))
    }
}
