//! Finds the byte ranges that hold a block's columns, so that they can be prefetched.

use std::ops::Range;

use arrow::datatypes::FieldRef;
use firstlight_model::Failure;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::errors::ParquetError;
use parquet::file::page_index::offset_index::PageLocation;

use super::leaves::leaves_of;
use super::{footer, guarded};
use crate::tables::files::OpenFile;
use crate::tables::index::Block;

/// The ranges of whole column chunks or, for part of a row group with a page index, of their dictionaries and the pages
/// that overlap the block.
pub fn ranges(file: &OpenFile, block: Block, fields: &[FieldRef]) -> Result<Vec<Range<u64>>, Failure> {
    let mut footer = guarded(file, || footer::for_decoding(file, false))?;
    if is_part_of_a_group(file, &footer, block)? {
        footer = guarded(file, || footer::for_decoding(file, true))?;
    }
    ranges_in(file, &footer, block, fields)
}

/// Those of one column's [`ranges`] that serve no other block.
pub fn own_ranges(file: &OpenFile, block: Block, field: &FieldRef) -> Result<Vec<Range<u64>>, Failure> {
    let mut ranges = ranges(file, block, std::slice::from_ref(field))?;
    if is_part_of_a_group(file, &guarded(file, || footer::for_decoding(file, false))?, block)? {
        // The first range is the dictionary or, with no page index, the whole chunk.
        ranges = ranges.into_iter().skip(1).take(usize::from(!field.data_type().is_nested())).collect();
    }
    Ok(ranges)
}

/// Like [`ranges`], without blocking.
pub async fn ranges_to_prefetch(
    file: &OpenFile,
    block: Block,
    fields: &[FieldRef],
) -> Result<Vec<Range<u64>>, Failure> {
    let mut footer = footer::for_prefetching(file, false).await?;
    if is_part_of_a_group(file, &footer, block)? {
        footer = footer::for_prefetching(file, true).await?;
    }
    ranges_in(file, &footer, block, fields)
}

fn is_part_of_a_group(file: &OpenFile, footer: &ArrowReaderMetadata, block: Block) -> Result<bool, Failure> {
    guarded(file, || {
        let (group, _) = footer::group_of(footer.metadata(), block)?;
        Ok(footer.metadata().row_group_num_rows(group)? as u64 != block.weight)
    })
}

fn ranges_in(
    file: &OpenFile,
    footer: &ArrowReaderMetadata,
    block: Block,
    fields: &[FieldRef],
) -> Result<Vec<Range<u64>>, Failure> {
    guarded(file, || -> Result<_, ParquetError> {
        let (group, first_row) = footer::group_of(footer.metadata(), block)?;
        let first_row = first_row as u64;
        let (page_index, mut ranges) = (footer.metadata().page_index_for_row_group(group), Vec::new());
        let leaves = leaves_of(footer, fields);
        for (leaf, column) in footer.metadata().row_group(group).columns().iter().enumerate() {
            if !leaves.contains(&leaf) {
                continue;
            }
            let (start, length) = column.byte_range();
            match page_index.page_locations(leaf).filter(|pages| !pages.is_empty()) {
                Some(pages) => {
                    let pages_from = |row: u64| pages.partition_point(|page| page.first_row_index as u64 <= row);
                    let start_of = |page: Option<&PageLocation>| page.map_or(start + length, |page| page.offset as u64);
                    // The dictionary page precedes the first data page.
                    ranges.push(start..start_of(pages.first()));
                    let first = pages_from(first_row).saturating_sub(1);
                    let end = pages_from(first_row + block.weight - 1);
                    ranges.push(start_of(pages.get(first))..start_of(pages.get(end)));
                }
                None => ranges.push(start..start + length),
            }
        }
        Ok(ranges)
    })
}
