//! Reads a sample of a text table's blocks, to gather the evidence from which its columns are inferred.

use std::ops::Range;

use firstlight_model::Failure;
use firstlight_model::api::TextOptions;

use super::COLUMNS_MAX;
use super::csv::CsvParser;
use super::decode::bad_record;
use super::evidence::Evidence;
use super::footer::calls_it_only_a_total;
use super::inferred_columns::InferredColumns;
use super::json::for_each_member;
use super::records::Records;
use crate::tables::dialect::Dialect;
use crate::tables::files::FileEntry;
use crate::tables::inspection::{TableFiles, in_parallel};
use crate::tables::names::is_part_of_an_output;

/// Types are inferred from about this many blocks' worth of text, spread over the table. A smaller one is read whole.
const SAMPLED_BLOCKS: u64 = 64;

/// If those leave a column blank, so much is read of each of so many other files, from the last.
const START_BYTES: u64 = 48 << 10;
const STARTS_MAX: usize = 256;

pub struct TextFile<'a> {
    pub entry: &'a FileEntry,
    pub dialect: Dialect,
    pub blocks: Vec<Range<u64>>,
}

/// What one block showed.
#[derive(Default)]
struct Surveyed {
    columns: InferredColumns,
    /// A file's first bad record, to explain the failure if the table turns out to have no good ones.
    first_bad_record: Option<Failure>,
    has_empty_row: bool,
    ends_in_totals: bool,
    /// Whether some of the block was left unread.
    is_cut_short: bool,
}

/// What all the surveyed blocks showed.
pub struct Survey {
    pub columns: InferredColumns,
    /// Whether they are the whole table.
    pub is_whole: bool,
    /// Whether a record of theirs has nothing but delimiters.
    pub has_empty_row: bool,
}

/// Surveys a systematic sample of blocks. Lines that may or may not be records are added to `assumptions`.
pub fn infer(listing: &TableFiles, files: &[TextFile], assumptions: &mut Vec<String>) -> Result<Survey, Failure> {
    let budget_bytes = SAMPLED_BLOCKS * listing.sizes.text_bytes;
    let blocks = files.iter().enumerate().flat_map(|(place, file)| file.blocks.iter().map(move |block| (place, block)));
    // A large compressed file counts as one ordinary block, so that the sample takes in many such files.
    let bytes = blocks.clone().map(|(_, block)| (block.end - block.start).min(listing.sizes.text_bytes));
    let stride = bytes.sum::<u64>().div_ceil(budget_bytes).max(1);
    let mut sample: Vec<_> = blocks.step_by(stride as usize).collect();
    // This limit affects only compressed files, whose blocks can be of any length.
    let limit_bytes = (budget_bytes / sample.len().max(1) as u64).max(2 * listing.sizes.text_bytes);
    let survey = |blocks: &[(usize, &Range<u64>)], limit_bytes| {
        in_parallel(blocks, |&(file, block)| {
            let mut surveyed = survey_block(listing, &files[file], block, limit_bytes)?;
            surveyed.columns.set_file(file);
            Ok(surveyed)
        })
    };
    let mut sampled = survey(&sample, limit_bytes)?;

    let mut guesses = InferredColumns::default();
    // Register the headers' columns first, so that they keep their order.
    for name in files.iter().flat_map(|file| &file.dialect.columns) {
        guesses.column(name);
    }
    if guesses.has_variants() {
        files.iter().for_each(|file| guesses.occur_together(&file.dialect.columns));
    }
    merge(&mut guesses, &sampled)?;
    if stride > 1 && guesses.unified().iter().any(|(_, evidence)| evidence.is_blank()) {
        let is_unread = |(place, _): &(usize, _)| sample.binary_search_by_key(place, |(file, _)| *file).is_err();
        let starts = files.iter().enumerate().rev().filter_map(|(place, file)| Some((place, file.blocks.first()?)));
        let starts = Vec::from_iter(starts.filter(is_unread).take(STARTS_MAX));
        let more = survey(&starts, START_BYTES)?;
        merge(&mut guesses, &more)?;
        sample.extend(starts);
        sampled.extend(more);
    }
    let file_that = |shows: fn(&Surveyed) -> bool| {
        let showing = sample.iter().zip(&sampled).filter(|(_, it)| shows(it));
        showing.map(|(it, _)| &files[it.0].entry.path).find(|it| !is_part_of_an_output(it))
    };
    // Subtotals or rounding may have kept such a line from being recognised as a footer.
    if let Some(path) = file_that(|it| it.ends_in_totals).filter(|_| listing.text.keep_totals.is_none()) {
        assumptions.push(format!(
            "The last line of {path} is read as a record. If it is a row of totals, delete it; --keep-totals confirms it."
        ));
    }
    if let Some(path) = file_that(|it| it.has_empty_row).filter(|_| listing.text.keep_empty_rows.is_none()) {
        assumptions.push(if listing.keeps_its_records() {
            format!("Rows whose fields are all empty, as in {path}, are left out. To count them, give --keep-empty-rows.")
        } else {
            format!(
                "Rows between records whose fields are all empty, as in {path}, count as records. To leave them out, give \
                 --keep-empty-rows=false; --keep-empty-rows confirms it."
            )
        });
    }
    let is_whole = stride == 1 && !sampled.iter().any(|block| block.is_cut_short);
    let has_empty_row = sampled.iter().any(|block| block.has_empty_row);
    match sampled.into_iter().find_map(|block| block.first_bad_record) {
        Some(bad_record) if guesses.is_empty() => Err(bad_record),
        _ => Ok(Survey { columns: guesses, is_whole, has_empty_row }),
    }
}

fn merge(guesses: &mut InferredColumns, blocks: &[Surveyed]) -> Result<(), Failure> {
    blocks.iter().try_for_each(|block| {
        guesses.merge(&block.columns);
        check_width(guesses)
    })
}

fn check_width(guesses: &InferredColumns) -> Result<(), Failure> {
    if guesses.len() <= COLUMNS_MAX {
        return Ok(());
    }
    Err(Failure::Permanent(format!("the table has over {COLUMNS_MAX} columns: name those that you need with --schema")))
}

fn observe_object(record: &[u8], columns: &mut InferredColumns, options: &TextOptions) -> Result<(), Failure> {
    _ = for_each_member(record, |key, value| {
        if columns.len() <= COLUMNS_MAX {
            columns.column(key).observe_json(value, options, 0);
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

/// Bad records are skipped, and left for a job to report.
fn survey_block(
    listing: &TableFiles,
    TextFile { entry, dialect, .. }: &TextFile,
    block: &Range<u64>,
    limit_bytes: u64,
) -> Result<Surveyed, Failure> {
    let mut records = Records::open(&listing.folder.open(entry)?, block.clone(), dialect.csv, listing.text)?;
    let mut csv = dialect.csv.map(CsvParser::new);
    let (mut surveyed, mut by_field) = (Surveyed::default(), vec![Evidence::default(); dialect.columns.len()]);
    let mut last_label = String::new();
    while let Some(record) = records.next()? {
        if record.place.start - block.start >= limit_bytes {
            surveyed.is_cut_short = true;
            break;
        }
        if !dialect.is_data(&record) {
            let is_below_header = record.place.start >= dialect.header_bytes;
            surveyed.has_empty_row |= listing.keeps_its_records() && is_below_header && dialect.is_empty_row(&record);
            continue;
        }
        surveyed.has_empty_row |= dialect.is_empty_row(&record);
        if let Some(csv) = &mut csv {
            let fields = csv.fields(&record).ok().filter(|fields| fields.len() == by_field.len());
            let mut fields = fields.into_iter().flatten().map(Option::unwrap_or_default).peekable();
            fields.peek().copied().unwrap_or_default().clone_into(&mut last_label);
            by_field.iter_mut().zip(fields).for_each(|(evidence, text)| evidence.observe_field(text, listing.text));
            continue;
        }
        // A broken record's keys may be garbage, so it is validated to its end before any key becomes a column.
        let Err(why) = for_each_member(record.bytes, |_, _| {}) else {
            observe_object(record.bytes, &mut surveyed.columns, listing.text)?;
            continue;
        };
        if !records.split_line() && block.start == 0 && surveyed.first_bad_record.is_none() {
            surveyed.first_bad_record = Some(bad_record(&records, &why));
        }
    }
    surveyed.ends_in_totals =
        block.end == entry.size_bytes && !surveyed.is_cut_short && calls_it_only_a_total(&last_label);
    dialect.columns.iter().zip(by_field).for_each(|(name, evidence)| *surveyed.columns.column(name) = evidence);
    Ok(surveyed)
}
