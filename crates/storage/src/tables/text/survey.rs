//! Surveys text files: settles each one's dialect, splits it, and infers the columns if none were declared.

use std::ops::Range;

use arrow::datatypes::{DataType, Field};
use firstlight_model::Failure;

use super::Dialect;
use super::csv::CsvParser;
use super::decode::BAD_RECORD_ADVICE;
use super::guess::{Guess, Guesses};
use super::header::csv_dialect;
use super::json::for_each_member;
use super::records::Records;
use super::split::split;
use crate::tables::build::{FileSurvey, Listing, Survey, in_parallel};
use crate::tables::files::FileEntry;
use crate::tables::names::Suffix;
use crate::tables::{ColumnStatistics, Format, partitions};

/// Types are inferred from about this many blocks' worth of text, spread over the table. A smaller one is read whole.
const SAMPLED_BLOCKS: u64 = 64;

struct TextFile<'a> {
    entry: &'a FileEntry,
    dialect: Dialect,
    blocks: Vec<Range<u64>>,
}

pub fn survey(listing: &Listing, format: Format) -> Result<Survey, Failure> {
    let found = in_parallel(listing.files, |entry| survey_file(listing, format, entry))?;
    let with_entry = |(entry, (dialect, blocks))| TextFile { entry, dialect, blocks };
    let mut files: Vec<TextFile> = listing.files.iter().zip(found).map(with_entry).collect();

    let fields = match listing.declared {
        Some(declared) => declared.fields().iter().map(|field| field.as_ref().clone()).collect(),
        None => {
            lend_header(&mut files);
            infer(listing, &files)?
        }
    };
    let (mut surveys, mut dialects) = (Vec::new(), Vec::new());
    for TextFile { entry, mut dialect, blocks } in files {
        if format == Format::JsonLines {
            let names = fields.iter().map(Field::name);
            dialect.columns = names.filter(|name| !partitions::sets(&entry.path, name)).cloned().collect();
        }
        let unknown = ColumnStatistics::unknown(&DataType::Null, blocks.len());
        let columns = dialect.columns.iter().map(|name| (name.clone(), unknown.clone())).collect();
        surveys.push(FileSurvey::new(blocks, columns));
        dialects.push(dialect);
    }
    Ok(Survey { fields, files: surveys, dialects: dialects.into_iter().collect(), shapes: Vec::new() })
}

fn survey_file(listing: &Listing, format: Format, entry: &FileEntry) -> Result<(Dialect, Vec<Range<u64>>), Failure> {
    if entry.size_bytes == 0 {
        return Ok(Default::default());
    }
    let (file, unchanged) = (listing.folder.open(entry)?, listing.unchanged(entry));
    let former_dialect =
        listing.former.zip(unchanged.as_ref()).map(|(former, it)| former.index.layout.dialects.of(it.file));
    let dialect = match format {
        // A file with no header of its own may have been lent one.
        Format::Csv if let Some(dialect) = former_dialect.filter(|it| it.header_bytes > 0) => dialect.clone(),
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

/// When one file was cut into many, only the first has the header.
fn lend_header(files: &mut [TextFile]) {
    let Some(header) = files.iter().find(|file| file.dialect.header_bytes > 0) else { return };
    let columns = header.dialect.columns.clone();
    for TextFile { dialect, .. } in files {
        if dialect.header_bytes == 0 && dialect.columns.len() == columns.len() {
            dialect.columns.clone_from(&columns);
        }
    }
}

fn infer(listing: &Listing, files: &[TextFile]) -> Result<Vec<Field>, Failure> {
    let budget_bytes = SAMPLED_BLOCKS * listing.sizes.text_bytes;
    let blocks = files.iter().flat_map(|file| file.blocks.iter().map(move |block| (file, block)));
    // A large compressed file counts as one ordinary block, so that the sample takes in many such files.
    let bytes = blocks.clone().map(|(_, block)| (block.end - block.start).min(listing.sizes.text_bytes));
    let stride = bytes.sum::<u64>().div_ceil(budget_bytes).max(1);
    let sample: Vec<_> = blocks.step_by(stride as usize).collect();
    // This cuts short only compressed files, whose blocks can be of any length.
    let limit_bytes = (budget_bytes / sample.len().max(1) as u64).max(2 * listing.sizes.text_bytes);
    let sampled = in_parallel(&sample, |(file, block)| guess_block(listing, file, block, limit_bytes))?;

    let mut guesses = Guesses::default();
    for name in files.iter().flat_map(|file| &file.dialect.columns) {
        guesses.column(name);
    }
    sampled.iter().for_each(|(block, _)| guesses.merge(block));
    match sampled.into_iter().find_map(|(_, bad_record)| bad_record) {
        Some(bad_record) if guesses.is_empty() => Err(bad_record),
        _ => Ok(guesses.into_fields()),
    }
}

/// Bad records are passed over: they are for a job to meet. But a file's first is kept, in case there are no others.
fn guess_block(
    listing: &Listing,
    TextFile { entry, dialect, .. }: &TextFile,
    block: &Range<u64>,
    limit_bytes: u64,
) -> Result<(Guesses, Option<Failure>), Failure> {
    let mut records = Records::open(&listing.folder.open(entry)?, block.clone(), dialect.delimiter)?;
    let mut csv = dialect.delimiter.map(CsvParser::new);
    let (mut by_key, mut by_field) = (Guesses::default(), vec![Guess::default(); dialect.columns.len()]);
    let mut first_bad_record = None;
    while let Some(record) = records.next()?.filter(|record| record.place.start - block.start < limit_bytes) {
        if !dialect.is_data(&record) {
            continue;
        }
        if let Some(csv) = &mut csv {
            let fields = csv.fields(&record).ok().filter(|fields| fields.len() == by_field.len());
            by_field.iter_mut().zip(fields.into_iter().flatten()).for_each(|(guess, text)| guess.see(text));
            continue;
        }
        // The keys of a broken record may be no columns at all, so it is checked to its end before any is taken.
        match for_each_member(record.bytes, |_, _| {}) {
            Ok(()) => _ = for_each_member(record.bytes, |key, value| by_key.column(key).see_json(value)),
            Err(why) if block.start == 0 && first_bad_record.is_none() => {
                first_bad_record = Some(records.failure(&why, BAD_RECORD_ADVICE));
            }
            Err(_) => {}
        }
    }
    dialect.columns.iter().zip(by_field).for_each(|(name, guess)| *by_key.column(name) = guess);
    Ok((by_key, first_bad_record))
}
