//! Inspects text files: detects each one's dialect, splits it into blocks, and infers the schema if none was declared.

use std::collections::HashSet;
use std::ops::Range;

use arrow::datatypes::{DataType, Field, Schema};
use firstlight_model::Failure;

use super::COLUMNS_MAX;
use super::csv::CsvParser;
use super::decode::BAD_RECORD_ADVICE;
use super::header::csv_dialects;
use super::inference::{InferredColumns, InferredType};
use super::json::for_each_member;
use super::records::Records;
use super::split::split;
use crate::tables::column_names::same_name;
use crate::tables::dialect::Dialect;
use crate::tables::files::FileEntry;
use crate::tables::inspection::{InspectedFile, InspectedTable, TableFiles, in_parallel};
use crate::tables::names::Suffix;
use crate::tables::{ColumnStatistics, Format};

/// Types are inferred from about this many blocks' worth of text, spread over the table. A smaller one is read whole.
const SAMPLED_BLOCKS: u64 = 64;

struct TextFile<'a> {
    entry: &'a FileEntry,
    dialect: Dialect,
    blocks: Vec<Range<u64>>,
}

pub fn inspect(listing: &TableFiles, format: Format) -> Result<InspectedTable, Failure> {
    let dialects = match format {
        Format::Csv => csv_dialects(listing)?,
        _ => vec![Dialect::default(); listing.files.len()],
    };
    let unsplit = |(entry, dialect)| TextFile { entry, dialect, blocks: Vec::new() };
    let mut files: Vec<TextFile> = listing.files.iter().zip(dialects).map(unsplit).collect();
    let blocks = in_parallel(&files, |file| blocks_of(listing, file))?;
    files.iter_mut().zip(blocks).for_each(|(file, blocks)| file.blocks = blocks);

    let fields = match listing.declared {
        Some(declared) => check_declared(listing, declared, &files)?,
        None => {
            let inferred = infer(listing, &files)?;
            if inferred.has_variants() {
                let names = files.iter_mut().flat_map(|file| &mut file.dialect.columns);
                names.for_each(|name| *name = inferred.spelling(name).to_owned());
            }
            inferred.fields()
        }
    };
    let (mut inspected_files, mut dialects) = (Vec::new(), Vec::new());
    for TextFile { mut dialect, blocks, .. } in files {
        if format == Format::JsonLines {
            dialect.columns = fields.iter().map(Field::name).cloned().collect();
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

fn blocks_of(listing: &TableFiles, TextFile { entry, dialect, .. }: &TextFile) -> Result<Vec<Range<u64>>, Failure> {
    if entry.size_bytes == 0 {
        return Ok(Vec::new());
    }
    // Where records end depends on the syntax, which other files may have changed.
    if let Some((previous, unchanged)) = listing.previous.zip(listing.unchanged(entry))
        && previous.index.layout.dialects.of(unchanged.file).csv == dialect.csv
    {
        return Ok(unchanged.blocks());
    }
    if Suffix::of(&entry.path).compression.is_some() {
        return Ok(std::iter::once(0..entry.size_bytes).collect());
    }
    let file = listing.folder.open(entry)?;
    split(&file, dialect.csv, listing.sizes.text_bytes).map_err(|error| file.failure(error))
}

/// Checks that some CSV file has each declared column, since a misspelled one would be all nulls.
fn check_declared(listing: &TableFiles, declared: &Schema, files: &[TextFile]) -> Result<Vec<Field>, Failure> {
    let stored: HashSet<&String> = files.iter().flat_map(|file| &file.dialect.columns).collect();
    let is_found =
        |name: &String| stored.contains(name) || listing.partitions.iter().any(|it| same_name(it.name(), name));
    match declared.fields().iter().map(|field| field.name()).find(|name| !stored.is_empty() && !is_found(name)) {
        Some(name) => Err(Failure::Permanent(format!(
            "no file's header has a column called {name}: check its spelling, or leave out --schema"
        ))),
        None => Ok(declared.fields().iter().map(|field| field.as_ref().clone()).collect()),
    }
}

/// Infers the schema from a systematic sample of blocks.
fn infer(listing: &TableFiles, files: &[TextFile]) -> Result<InferredColumns, Failure> {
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
    if guesses.has_variants() {
        files.iter().for_each(|file| guesses.occur_together(&file.dialect.columns));
    }
    for (block, _) in &sampled {
        guesses.merge(block);
        check_width(&guesses)?;
    }
    match sampled.into_iter().find_map(|(_, bad_record)| bad_record) {
        Some(bad_record) if guesses.is_empty() => Err(bad_record),
        _ => Ok(guesses),
    }
}

fn check_width(guesses: &InferredColumns) -> Result<(), Failure> {
    if guesses.len() <= COLUMNS_MAX {
        return Ok(());
    }
    Err(Failure::Permanent(format!("the table has over {COLUMNS_MAX} columns: name those that you need with --schema")))
}

fn observe_object(record: &[u8], columns: &mut InferredColumns) -> Result<(), Failure> {
    _ = for_each_member(record, |key, value| {
        if columns.len() <= COLUMNS_MAX {
            columns.column(key).observe_json(value);
        }
    });
    check_width(columns)?;
    if columns.has_variants() {
        let mut keys = Vec::new();
        _ = for_each_member(record, |key, _| keys.push(key.to_owned()));
        columns.occur_together(&keys);
    }
    Ok(())
}

/// Infers types from one block. Bad records are skipped, and left for a job to report. A file's first bad record is
/// returned too, to explain the failure if the table turns out to have no good ones.
fn infer_block(
    listing: &TableFiles,
    TextFile { entry, dialect, .. }: &TextFile,
    block: &Range<u64>,
    limit_bytes: u64,
) -> Result<(InferredColumns, Option<Failure>), Failure> {
    let mut records = Records::open(&listing.folder.open(entry)?, block.clone(), dialect.csv)?;
    let mut csv = dialect.csv.map(CsvParser::new);
    let (mut by_key, mut by_field) = (InferredColumns::default(), vec![InferredType::default(); dialect.columns.len()]);
    let mut first_bad_record = None;
    while let Some(record) = records.next()?.filter(|record| record.place.start - block.start < limit_bytes) {
        if !dialect.is_data(&record) {
            continue;
        }
        if let Some(csv) = &mut csv {
            let fields = csv.fields(&record).ok().filter(|fields| fields.len() == by_field.len());
            by_field
                .iter_mut()
                .zip(fields.into_iter().flatten())
                .for_each(|(guess, text)| guess.observe_record_field(text));
            continue;
        }
        // A broken record's keys may be garbage, so it is validated to its end before any key becomes a column.
        match for_each_member(record.bytes, |_, _| {}) {
            Ok(()) => observe_object(record.bytes, &mut by_key)?,
            Err(why) if block.start == 0 && first_bad_record.is_none() => {
                first_bad_record = Some(records.failure(&why, BAD_RECORD_ADVICE));
            }
            Err(_) => {}
        }
    }
    dialect.columns.iter().zip(by_field).for_each(|(name, guess)| *by_key.column(name) = guess);
    Ok((by_key, first_bad_record))
}
