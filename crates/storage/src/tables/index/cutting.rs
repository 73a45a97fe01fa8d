//! Divides a table's files into parts, by content-defined chunking.
//!
//! Whether a part ends after a file depends on that file's name. So a file that comes or goes changes its own part and
//! seldom a neighbour, and a refresh cuts just where indexing from scratch would.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{Field, Fields};
use arrow::error::ArrowError;
use firstlight_model::{BlockId, Failure};
use xxhash_rust::xxh3::xxh3_64;

use super::part::rows_weighing;
use super::{BlockRuns, IndexedFiles, PagedStatistics, Part};
use crate::tables::files::FileEntry;
use crate::tables::inspection::{InspectedFile, in_parallel};
use crate::tables::{ColumnStatistics, Format, partitions};

/// A part has about twice this many blocks, and at most about four times. With ten columns that is some 200 KB.
const PART_BLOCKS_MIN: u64 = 4096;

impl IndexedFiles {
    /// Indexes `files`, which have been `inspected`, with statistics of these `fields`.
    pub fn cut(
        format: Format,
        fields: &Fields,
        files: &[FileEntry],
        inspected: &[InspectedFile],
    ) -> Result<IndexedFiles, Failure> {
        if BlockId::try_from(inspected.iter().map(|file| file.blocks.len()).sum::<usize>()).is_err() {
            return Err(Failure::Permanent("the table has too many blocks: add its folders as separate tables".into()));
        }
        let part_of = |range: &Range<usize>| {
            let (files, inspected) = (&files[range.clone()], &inspected[range.clone()]);
            match unchanged_part(fields, files, inspected) {
                Some(part) => Ok(part.clone()),
                None => new_part(format, fields, files, inspected).map(Arc::new),
            }
        };
        Ok(IndexedFiles::new(match &boundaries(files, inspected)[..] {
            [only] => vec![part_of(only)?],
            ranges => in_parallel(ranges, part_of)?,
        }))
    }
}

/// The files of each part.
fn boundaries(files: &[FileEntry], inspected: &[InspectedFile]) -> Vec<Range<usize>> {
    let (mut ranges, mut start, mut size) = (Vec::new(), 0, 0);
    for (place, (file, inspected)) in files.iter().zip(inspected).enumerate() {
        let blocks = inspected.blocks.len().max(1) as u64;
        size += blocks;
        let is_drawn = size >= PART_BLOCKS_MIN && xxh3_64(file.path.as_bytes()) % PART_BLOCKS_MIN < blocks;
        if is_drawn || size >= 4 * PART_BLOCKS_MIN || place + 1 == files.len() {
            ranges.push(start..place + 1);
            (start, size) = (place + 1, 0);
        }
    }
    ranges
}

/// The part that all these files were taken from, if it has no others, and has the table's names and types.
fn unchanged_part<'a>(fields: &Fields, files: &[FileEntry], inspected: &'a [InspectedFile]) -> Option<&'a Arc<Part>> {
    let part = inspected[0].part.as_ref()?;
    let has_column = |field: &Arc<Field>| match part.columns.get(field.name()) {
        Some(column) => column.has_type(field.data_type()),
        None => inspected[0].statistics_of(field.name()).is_none(),
    };
    let is_from_part = |file: &InspectedFile| Arc::ptr_eq(&file.columns, &part.columns);
    (part.files == files && inspected.iter().all(is_from_part) && fields.iter().all(has_column)).then_some(part)
}

fn new_part(
    format: Format,
    fields: &Fields,
    files: &[FileEntry],
    inspected: &[InspectedFile],
) -> Result<Part, Failure> {
    let blocks = BlockRuns::from(Vec::from_iter(inspected.iter().map(|file| file.blocks.clone())));
    let (rows, mut columns) = (rows_weighing(format, blocks.weights(0..blocks.len())), BTreeMap::new());
    for field in fields {
        if let Some(statistics) = gather_statistics(field, format, files, inspected)? {
            columns
                .insert(field.name().clone(), PagedStatistics::packed(&statistics, &rows).map_err(unindexable(field))?);
        }
    }
    Ok(Part::new(format, files.to_vec(), blocks, columns))
}

/// Concatenates one column's statistics, cast to the table's type. `None` if no file or folder has any.
fn gather_statistics(
    field: &Field,
    format: Format,
    files: &[FileEntry],
    inspected_files: &[InspectedFile],
) -> Result<Option<ColumnStatistics>, Failure> {
    let failure = unindexable(field);
    let is_in_folder = |file: &FileEntry| format != Format::Lines && partitions::is_constant(file, field.name());
    let is_stored = |file: &InspectedFile| format == Format::Parquet && file.statistics_of(field.name()).is_some();
    if !inspected_files.iter().any(is_stored) && !files.iter().any(is_in_folder) {
        return Ok(None);
    }
    let files = files.iter().zip(inspected_files).map(|(file, inspected)| (file, inspected, is_in_folder(file)));
    let (files, mut pieces) = (Vec::from_iter(files), Vec::new());
    // Files that share their pages are decoded and cast together.
    for run in files.chunk_by(|a, b| a.1.is_followed_by(b.1) && a.2 == b.2) {
        let (_, first, is_in_folder) = run[0];
        if let Some(statistics) = first.statistics_of(field.name()).filter(|_| !is_in_folder) {
            let blocks: usize = run.iter().map(|(_, inspected, _)| inspected.blocks.len()).sum();
            let stored = statistics.of_blocks(first.first_block..first.first_block + blocks);
            pieces.push(stored.cast(field.data_type()).map_err(&failure)?);
            continue;
        }
        // Here the column is constant: a partition value, or null.
        for (file, inspected, _) in run {
            let rows = rows_weighing(format, inspected.blocks.iter().map(|block| block.end - block.start));
            pieces
                .push(ColumnStatistics::constant(&partitions::constant(file, field)?, rows.iter()).map_err(&failure)?);
        }
    }
    ColumnStatistics::concat(field.data_type(), &pieces).map(Some).map_err(failure)
}

fn unindexable(field: &Field) -> impl Fn(ArrowError) -> Failure {
    move |error| Failure::Permanent(format!("cannot index the column {}: {error}", field.name()))
}
