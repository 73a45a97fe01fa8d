//! Divides a large row group into blocks, as far as that pays.
//!
//! Small blocks give earlier estimates and shorter turns on a thread. But each repeats some of its neighbours' work, and
//! they are placed on different nodes, so in an object store each also fetches again whatever it repeats.
//!
//! Invariant: the blocks of a row group hold each of its rows once, in order.

use std::ops::Range;

use parquet::basic::PageType;
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};

use super::footer;
use crate::tables::inspection::TableFiles;

/// A row group that is this large uncompressed is split however few rows it has, since some readers hold a whole block.
const BLOCK_BYTES: u64 = 64 << 20;

/// To be fetched only once, a block may have this many times the usual rows.
const FETCHED_ROWS_FACTOR: u64 = 8;

/// Below that size, splitting may add one part in this many to the bytes that are fetched.
const FETCHED_WASTE_PARTS: u64 = 8;

#[derive(Clone, Copy)]
pub(super) struct Splitting {
    block_rows: u64,
    /// Whether the files are a user's, in an object store.
    is_fetched: bool,
}

impl Splitting {
    pub fn of(files: &TableFiles) -> Splitting {
        let is_fetched = files.folder.is_remote() && !files.folder.is_managed();
        Splitting { block_rows: files.sizes.parquet_rows, is_fetched }
    }

    /// How many blocks a row group would give, if splitting cost nothing.
    pub fn wanted_parts(self, group: &RowGroupMetaData) -> u64 {
        parts_of_size(group, self.block_rows)
    }

    /// Divides the `rows` of a row group into ranges of about equal length.
    pub fn split(self, metadata: &ParquetMetaData, group: usize, rows: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let affordable = affordable_parts(metadata, group);
        let mut parts = self.wanted_parts(metadata.row_group(group)).min(affordable);
        if self.is_fetched {
            // Without a page index, a block's pages can be found only by fetching their whole column.
            let has_page_index = metadata.page_index_for_row_group(group).num_data_pages(0).is_some();
            let cheap = if has_page_index { affordable / FETCHED_WASTE_PARTS } else { 1 };
            let needed = parts_of_size(metadata.row_group(group), FETCHED_ROWS_FACTOR * self.block_rows);
            parts = parts.min(cheap.max(needed));
        }
        let step = (rows.end - rows.start).div_ceil(parts.max(1)).max(1);
        rows.clone().step_by(step as usize).map(move |start| start..rows.end.min(start + step))
    }
}

/// Divides the `rows` of a row group where its file's earlier `blocks` began.
pub(super) fn split_as(blocks: &[Range<u64>], rows: Range<u64>) -> Vec<Range<u64>> {
    let later = blocks[blocks.partition_point(|block| block.start <= rows.start)..].iter().map(|block| block.start);
    let ends = later.take_while(|&start| start < rows.end).chain([rows.end]);
    ends.scan(rows.start, |start, end| Some(std::mem::replace(start, end)..end)).collect()
}

fn parts_of_size(group: &RowGroupMetaData, block_rows: u64) -> u64 {
    let bytes = group.columns().iter().map(footer::decoded_bytes).fold(0, u64::saturating_add);
    (group.num_rows() as u64 / block_rows).max(bytes / BLOCK_BYTES)
}

/// The most parts that a row group is worth splitting into. Each part decompresses every dictionary again, and about
/// one page of each column that it shares with a neighbour. This limit keeps that waste below the group's size.
fn affordable_parts(metadata: &ParquetMetaData, group: usize) -> u64 {
    let page_index = metadata.page_index_for_row_group(group);
    let (mut total_bytes, mut waste_bytes) = (0, 1);
    for (leaf, column) in metadata.row_group(group).columns().iter().enumerate() {
        // Without a page index, pages are skipped by their headers, which give row counts only for unrepeated columns.
        let counted = column.page_encoding_stats().filter(|_| column.column_descr().max_rep_level() == 0);
        let data_pages = counted.into_iter().flatten().filter(|pages| pages.page_type != PageType::DICTIONARY_PAGE);
        let pages =
            page_index.num_data_pages(leaf).unwrap_or(data_pages.map(|pages| pages.count.max(0) as usize).sum());
        let bytes = column.compressed_size().max(0) as u64;
        let dictionary_bytes =
            column.dictionary_page_offset().map_or(0, |start| column.data_page_offset().abs_diff(start)).min(bytes);
        total_bytes += bytes;
        waste_bytes += dictionary_bytes + (bytes - dictionary_bytes) / pages.max(1) as u64;
    }
    total_bytes / waste_bytes
}
