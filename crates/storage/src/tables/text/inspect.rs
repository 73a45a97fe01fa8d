//! Inspects text files: detects each one's dialect, splits it into blocks, and infers the schema if none was declared.

use std::ops::Range;

use arrow::datatypes::{DataType, Field};
use firstlight_model::Failure;

use super::csv::CsvParser;
use super::decode::BAD_RECORD_ADVICE;
use super::header::csv_dialect;
use super::inference::{InferredColumns, InferredType};
use super::json::for_each_member;
use super::records::Records;
use super::split::split;
use crate::tables::dialect::Dialect;
use crate::tables::files::FileEntry;
use crate::tables::inspection::{InspectedFile, InspectedTable, TableFiles, in_parallel};
use crate::tables::names::Suffix;
use crate::tables::{ColumnStatistics, Format, partitions};

/// Types are inferred from about this many blocks' worth of text, spread over the table. A smaller one is read whole.
const SAMPLED_BLOCKS: u64 = 64;

struct TextFile<'a> {
    entry: &'a FileEntry,
    dialect: Dialect,
    blocks: Vec<Range<u64>>,
}

pub fn inspect(listing: &TableFiles, format: Format) -> Result<InspectedTable, Failure> {
    let found = in_parallel(listing.files, |entry| inspect_file(listing, format, entry))?;
    let with_entry = |(entry, (dialect, blocks))| TextFile { entry, dialect, blocks };
    let mut files: Vec<TextFile> = listing.files.iter().zip(found).map(with_entry).collect();

    let fields = match listing.declared {
        Some(declared) => declared.fields().iter().map(|field| field.as_ref().clone()).collect(),
        None => {
            copy_header(&mut files);
            infer(listing, &files)?
        }
    };
    let (mut inspected_files, mut dialects) = (Vec::new(), Vec::new());
    for TextFile { entry, mut dialect, blocks } in files {
        if format == Format::JsonLines {
            let names = fields.iter().map(Field::name);
            dialect.columns = names.filter(|name| !partitions::sets(&entry.path, name)).cloned().collect();
        }
        let unknown = ColumnStatistics::unknown(&DataType::Null, blocks.len());
        let columns = dialect.columns.iter().map(|name| (name.clone(), unknown.clone())).collect();
        inspected_files.push(InspectedFile::new(blocks, columns));
        dialects.push(dialect);
    }
    Ok(InspectedTable {
        fields,
        files: inspected_files,
        dialects: dialects.into_iter().collect(),
        schema_ids: Vec::new(),
    })
}

fn inspect_file(
    listing: &TableFiles,
    format: Format,
    entry: &FileEntry,
) -> Result<(Dialect, Vec<Range<u64>>), Failure> {
    if entry.size_bytes == 0 {
        return Ok(Default::default());
    }
    let (file, unchanged) = (listing.folder.open(entry)?, listing.unchanged(entry));
    let previous_dialect =
        listing.previous.zip(unchanged.as_ref()).map(|(previous, it)| previous.index.layout.dialects.of(it.file));
    let dialect = match format {
        // Only a file's own header is reused. Without one, its columns may have been copied from another file.
        Format::Csv if let Some(dialect) = previous_dialect.filter(|it| it.header_bytes > 0) => dialect.clone(),
        Format::Csv => csv_dialect(&file, &entry.path, listing.declared)?,
        _ => Dialect::default(),
    };
    let blocks = match Suffix::of(&entry.path).compression {
        _ if let Some(unchanged) = unchanged => unchanged.blocks(),
        Some(_) => std::iter::once(0..entry.size_bytes).collect(),
        None => split(&file, dialect.delimiter, listing.sizes.text_bytes).map_err(|error| file.failure(error))?,
    };
    Ok((dialect, blocks))
}

/// Copies the column names of the first file with a header to headerless files with as many fields. When one file has
/// been split into many, only the first has the header.
fn copy_header(files: &mut [TextFile]) {
    let Some(header) = files.iter().find(|file| file.dialect.header_bytes > 0) else { return };
    let columns = header.dialect.columns.clone();
    for TextFile { dialect, .. } in files {
        if dialect.header_bytes == 0 && dialect.columns.len() == columns.len() {
            dialect.columns.clone_from(&columns);
        }
    }
}

/// Infers the schema from a systematic sample of blocks.
fn infer(listing: &TableFiles, files: &[TextFile]) -> Result<Vec<Field>, Failure> {
    let budget_bytes = SAMPLED_BLOCKS * listing.sizes.text_bytes;
    let blocks = files.iter().flat_map(|file| file.blocks.iter().map(move |block| (file, block)));
    // A large compressed file counts as one ordinary block, so that the sample takes in many such files.
    let bytes = blocks.clone().map(|(_, block)| (block.end - block.start).min(listing.sizes.text_bytes));
    let stride = bytes.sum::<u64>().div_ceil(budget_bytes).max(1);
    let sample: Vec<_> = blocks.step_by(stride as usize).collect();
    // This limit affects only compressed files, whose blocks can be of any length.
    let limit_bytes = (budget_bytes / sample.len().max(1) as u64).max(2 * listing.sizes.text_bytes);
    let sampled = in_parallel(&sample, |(file, block)| infer_block(listing, file, block, limit_bytes))?;

    let mut guesses = InferredColumns::default();
    // Register the headers' columns first, so that they keep their order.
    for name in files.iter().flat_map(|file| &file.dialect.columns) {
        guesses.column(name);
    }
    sampled.iter().for_each(|(block, _)| guesses.merge(block));
    match sampled.into_iter().find_map(|(_, bad_record)| bad_record) {
        Some(bad_record) if guesses.is_empty() => Err(bad_record),
        _ => Ok(guesses.into_fields()),
    }
}

/// Infers types from one block. Bad records are skipped, and left for a job to report. A file's first bad record is
/// returned too, to explain the failure if the table turns out to have no good ones.
fn infer_block(
    listing: &TableFiles,
    TextFile { entry, dialect, .. }: &TextFile,
    block: &Range<u64>,
    limit_bytes: u64,
) -> Result<(InferredColumns, Option<Failure>), Failure> {
    let mut records = Records::open(&listing.folder.open(entry)?, block.clone(), dialect.delimiter)?;
    let mut csv = dialect.delimiter.map(CsvParser::new);
    let (mut by_key, mut by_field) = (InferredColumns::default(), vec![InferredType::default(); dialect.columns.len()]);
    let mut first_bad_record = None;
    while let Some(record) = records.next()?.filter(|record| record.place.start - block.start < limit_bytes) {
        if !dialect.is_data(&record) {
            continue;
        }
        if let Some(csv) = &mut csv {
            let fields = csv.fields(&record).ok().filter(|fields| fields.len() == by_field.len());
            by_field.iter_mut().zip(fields.into_iter().flatten()).for_each(|(guess, text)| guess.observe(text));
            continue;
        }
        // A broken record's keys may be garbage, so it is validated to its end before any key becomes a column.
        match for_each_member(record.bytes, |_, _| {}) {
            Ok(()) => _ = for_each_member(record.bytes, |key, value| by_key.column(key).observe_json(value)),
            Err(why) if block.start == 0 && first_bad_record.is_none() => {
                first_bad_record = Some(records.failure(&why, BAD_RECORD_ADVICE));
            }
            Err(_) => {}
        }
    }
    dialect.columns.iter().zip(by_field).for_each(|(name, guess)| *by_key.column(name) = guess);
    Ok((by_key, first_bad_record))
}
