//! Detects the delimiter and the quoting of a table's CSV files from the start of each, and reads their first records.
//!
//! Invariant: a file departs from the table's syntax only on its own evidence: a header that names the table's columns,
//! or quotes that parse in no other way.

use firstlight_model::Failure;
use firstlight_model::api::{CsvOptions, CsvQuoting};

use super::COLUMNS_MAX;
use super::csv::{CsvError, CsvParser, QUOTING_ADVICE};
use super::inference::InferredType;
use super::records::{Quotes, Records};
use crate::tables::column_names::same_name;
use crate::tables::dialect::CsvSyntax;
use crate::tables::files::{FileEntry, OpenFile};
use crate::tables::inspection::{TableFiles, in_parallel};
use crate::tables::names::Suffix;

const USUAL_DELIMITERS: [u8; 4] = [b',', b'\t', b';', b'|'];

/// How much of each file is examined. It is less than one request to an object store returns.
const EXAMINED_BYTES: u64 = 48 << 10;

/// The first record is compared with this many others.
const COMPARED_RECORDS: usize = 100;

/// Fewer numbers than this ascend too often by chance to suggest a header.
const SORTED_NAMES_MIN: usize = 3;

/// The start of a CSV file, as one syntax reads it.
pub struct FileStart {
    pub syntax: CsvSyntax,
    /// The first record's fields, trimmed. Empty if there is no record, or if it is bad.
    pub first: Vec<String>,
    /// Where the first record ends, in decompressed bytes. Zero if there is none.
    pub first_end: u64,
    /// Why the first record is bad.
    pub unreadable: Option<Failure>,
    /// For each of the first record's fields, what the records after it have there.
    pub below: Vec<ColumnStart>,
    /// Whether the second record has a run of [consecutive](has_consecutive) integers. `None` if there is none.
    pub second_has_consecutive: Option<bool>,
    /// Whether the first record ends in several [ascending](ascending_numbers) numbers, and no later one does. `None` if
    /// there is no later one.
    pub is_only_first_sorted: Option<bool>,
    /// Whether most of the compared records have as many fields as the first.
    is_regular: bool,
    is_misquoted: bool,
    /// Whether the other way to escape a quote would be misquoted.
    is_quoting_proven: bool,
    /// Whether the first record has a CR outside quotes.
    has_bare_cr: bool,
}

/// The values of one column in the records after the first.
#[derive(Clone, Copy, Default)]
pub struct ColumnStart {
    pub inferred: InferredType,
    /// Whether the first record's value recurs, as a name would not.
    pub repeats_first: bool,
    /// Whether some value could be a year.
    pub has_year: bool,
    /// Whether the values are other than 0, 1, 2 and so on.
    pub is_not_row_number: bool,
    /// Whether the values are other than 1, 2, 3 and so on.
    pub is_not_counting: bool,
    /// Whether some value is a number, a time or a boolean.
    pub has_value: bool,
    /// Whether every value has the [same form](has_same_form) as the first record's. `None` if there are only nulls.
    pub has_form_of_first: Option<bool>,
    /// Whether some value is [cased](casing) like the first record's. `None` if there are only nulls.
    pub has_casing_of_first: Option<bool>,
}

/// Reads the start of each of the table's files.
pub fn file_starts(listing: &TableFiles) -> Result<Vec<FileStart>, Failure> {
    let mut leader = None;
    for entry in listing.files {
        leader = Some(guess(listing, entry, None)?).filter(|start| start.first_end > 0);
        if leader.is_some() {
            break;
        }
    }
    let mut starts = in_parallel(listing.files, |entry| guess(listing, entry, leader.as_ref()))?;

    // Most records have no escaped quote, so a file that shows none follows the others, or else its writer's default.
    let is_proven = |quoting| starts.iter().any(|start| start.is_quoting_proven && start.syntax.quoting == quoting);
    let is_by_spark = listing.files.iter().any(|entry| is_named_by_spark(&entry.path));
    if listing.csv.quoting.is_none()
        && !is_proven(CsvQuoting::Doubled)
        && (is_by_spark || is_proven(CsvQuoting::Backslash))
    {
        starts.iter_mut().for_each(|start| start.syntax.quoting = CsvQuoting::Backslash);
    }
    Ok(starts)
}

/// Whether the name is like `part-00000-UUID-c000.csv`. By default Spark writes no header, and escapes with a backslash.
pub fn is_named_by_spark(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    let is_counter = |piece: &str| matches!(piece.as_bytes(), [b'c', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9']);
    name.starts_with("part-") && name.split(['-', '.']).any(is_counter)
}

/// Whether the text is a number, a time or a boolean. A postal code counts, although its column would be text.
pub fn is_value(text: &str) -> bool {
    !text.is_empty() && (InferredType::of(text).is_typed() || text.parse::<f64>().is_ok())
}

/// Whether both texts are addresses, or codes of one pattern, such as `D7` and `D12` or two dates with slashes.
fn has_same_form(a: &str, b: &str) -> bool {
    let agree_in = |is_kept: fn(&char) -> bool| a.chars().filter(is_kept).eq(b.chars().filter(is_kept));
    let digits = |text: &str| text.chars().filter(char::is_ascii_digit).count();
    let has_pattern = match digits(a).min(digits(b)) {
        0 => false,
        1 => agree_in(|letter| !letter.is_ascii_digit()),
        _ => agree_in(|letter| !letter.is_alphanumeric()),
    };
    has_pattern || ["@", "://"].iter().any(|mark| a.contains(mark) && b.contains(mark))
}

/// Whether the text starts with a capital, and whether it has a small letter. This tells `depot`, `Leeds` and `LDS` apart.
fn casing(text: &str) -> (bool, bool) {
    (text.starts_with(char::is_uppercase), text.contains(char::is_lowercase))
}

pub fn is_year(text: &str) -> bool {
    text.parse().is_ok_and(|year: u16| (1900..=2100).contains(&year))
}

/// Whether the record ends in three consecutive integers, or is `0,1`, as the header of a pivot table or an array may.
pub fn has_consecutive(fields: &[impl AsRef<str>]) -> bool {
    let mut last = fields.iter().rev().map(|text| text.as_ref().parse::<i32>().ok().map(i64::from));
    match [last.next(), last.next(), last.next()] {
        [Some(Some(c)), Some(Some(b)), Some(Some(a))] => c == b + 1 && b == a + 1,
        last => last == [Some(Some(1)), Some(Some(0)), None],
    }
}

/// How many numbers the record ends in, if each is above the one before, as a pivot table's names are. Otherwise zero.
fn ascending_numbers(fields: &[impl AsRef<str>]) -> usize {
    let from_the_end = Vec::from_iter(fields.iter().rev().map_while(|text| text.as_ref().parse::<f64>().ok()));
    if from_the_end.is_sorted_by(|later, earlier| later > earlier) { from_the_end.len() } else { 0 }
}

/// Reads a file's start with the likeliest syntax. The `leader` is the start of the first file that has a record.
fn guess(listing: &TableFiles, entry: &FileEntry, leader: Option<&FileStart>) -> Result<FileStart, Failure> {
    let file = listing.folder.open(entry)?;
    let is_tsv = Suffix::of(&entry.path).extension.as_deref() == Some("tsv");
    let start = match listing.csv.delimiter {
        Some(delimiter) if delimiter.is_ascii() && !matches!(delimiter, '"' | '\\' | '\r' | '\n') => {
            with_best_quoting(&file, listing.csv, delimiter as u8)?
        }
        Some(delimiter) => {
            return Err(Failure::Permanent(format!(
                "{delimiter:?} cannot be the delimiter: give one ASCII character, not a quote, backslash or line ending"
            )));
        }
        None if is_tsv => with_best_quoting(&file, listing.csv, b'\t')?,
        None => match leader {
            Some(leader) => following(listing, &file, leader)?,
            None => leading(listing, &file)?,
        },
    };
    let path = file.path();
    if start.has_bare_cr {
        return Err(Failure::Permanent(format!(
            "{path} has lines that end in CR alone: convert them to LF or CRLF, as `tr '\\r' '\\n'` does"
        )));
    }
    if start.first.len() > COLUMNS_MAX {
        return Err(Failure::Permanent(format!(
            "the first record of {path} has over {COLUMNS_MAX} fields: check its line endings and its delimiter"
        )));
    }
    Ok(start)
}

/// Chooses the table's delimiter from its first file.
fn leading(listing: &TableFiles, file: &OpenFile) -> Result<FileStart, Failure> {
    let declared_width = listing.declared.map(|schema| schema.fields().len());
    let comma = with_best_quoting(file, listing.csv, b',')?;
    // If commas alone give the declared number of columns, the other candidates are just part of some text.
    if declared_width.is_some_and(|width| width == 1 || (width == comma.first.len() && comma.is_regular)) {
        return Ok(comma);
    }
    let mut candidates = vec![comma];
    for delimiter in &USUAL_DELIMITERS[1..] {
        candidates.push(with_best_quoting(file, listing.csv, *delimiter)?);
    }
    let fit = |start: &FileStart| {
        let splits = start.first.len() > 1;
        (splits, splits && start.is_regular, splits && declared_width == Some(start.first.len()))
    };
    // The sort is stable, so the comma stays first among equals.
    candidates.sort_by_key(|start| std::cmp::Reverse(fit(start)));
    if let [best, next, ..] = &candidates[..]
        && best.first.len() > 1
        && fit(best) == fit(next)
    {
        let [best, next] = [best, next].map(|start| char::from(start.syntax.delimiter));
        return Err(Failure::Permanent(format!(
            "cannot tell whether {best:?} or {next:?} separates the fields of {}: say which with --delimiter",
            file.path()
        )));
    }
    Ok(candidates.swap_remove(0))
}

/// Reads a later file with the table's delimiter, unless only another one finds the table's names in its header.
fn following(listing: &TableFiles, file: &OpenFile, leader: &FileStart) -> Result<FileStart, Failure> {
    let declared = listing.declared.iter().flat_map(|schema| schema.fields().iter().map(|field| field.name()));
    let names =
        Vec::from_iter(leader.first.iter().chain(declared).filter(|name| name.starts_with(char::is_alphabetic)));
    let has_names = |start: &FileStart| start.first.iter().any(|text| names.iter().any(|name| same_name(name, text)));
    let usual = with_best_quoting(file, listing.csv, leader.syntax.delimiter)?;
    if has_names(&usual) || (usual.first.len() == leader.first.len() && usual.first.len() > 1) {
        return Ok(usual);
    }
    for delimiter in USUAL_DELIMITERS.into_iter().filter(|&delimiter| delimiter != leader.syntax.delimiter) {
        let other = with_best_quoting(file, listing.csv, delimiter)?;
        if has_names(&other) && other.is_regular {
            return Ok(other);
        }
    }
    Ok(usual)
}

fn with_best_quoting(file: &OpenFile, options: &CsvOptions, delimiter: u8) -> Result<FileStart, Failure> {
    let read = |quoting| read_start(file, CsvSyntax { delimiter, quoting });
    if let Some(quoting) = options.quoting {
        return read(quoting);
    }
    let (doubled, backslash) = (read(CsvQuoting::Doubled)?, read(CsvQuoting::Backslash)?);
    let is_quoting_proven = doubled.is_misquoted != backslash.is_misquoted;
    Ok(FileStart { is_quoting_proven, ..if is_quoting_proven && doubled.is_misquoted { backslash } else { doubled } })
}

fn read_start(file: &OpenFile, syntax: CsvSyntax) -> Result<FileStart, Failure> {
    let mut start = FileStart {
        syntax,
        first: Vec::new(),
        first_end: 0,
        unreadable: None,
        below: Vec::new(),
        second_has_consecutive: None,
        is_only_first_sorted: None,
        is_regular: true,
        is_misquoted: false,
        is_quoting_proven: false,
        has_bare_cr: false,
    };
    if file.size_bytes() == 0 {
        return Ok(start);
    }
    let mut records = Records::open(file, 0..file.size_bytes(), Some(syntax))?;
    let (mut csv, mut compared, mut regular, mut end) = (CsvParser::new(syntax), 0, 0, 0);
    while start.first_end == 0 || end < EXAMINED_BYTES || (compared == 0 && !start.first.is_empty()) {
        let record = match records.next() {
            Ok(Some(record)) => record,
            Ok(None) => break,
            // Another syntax may do better. If none does, the query that reads this record reports it.
            Err(failure @ Failure::Permanent(_)) => {
                start.is_misquoted = true;
                if start.first_end == 0 {
                    (start.first_end, start.unreadable) = (1, Some(failure));
                }
                break;
            }
            Err(failure) => return Err(failure),
        };
        end = record.place.end;
        if record.bytes.is_empty() {
            continue;
        }
        let is_first = start.first_end == 0;
        if is_first {
            start.first_end = end;
            start.has_bare_cr = has_bare_cr(record.bytes.trim_ascii_end(), syntax);
        }
        let error = match csv.fields(&record) {
            Ok(fields) if is_first => {
                start.first = fields.take(COLUMNS_MAX + 1).map(|it| it.unwrap_or_default().trim().to_owned()).collect();
                start.below = vec![ColumnStart::default(); start.first.len()];
                continue;
            }
            Ok(fields) if compared < COMPARED_RECORDS => {
                if fields.len() == start.first.len() {
                    start.observe(fields, regular);
                    regular += 1;
                }
                compared += 1;
                continue;
            }
            Ok(_) => continue,
            Err(error) => error,
        };
        start.is_misquoted |= error != CsvError::NotUtf8;
        if is_first {
            let advice = if error == CsvError::NotUtf8 { "Store the file as UTF-8" } else { QUOTING_ADVICE };
            start.unreadable = Some(records.failure(error.why(), advice));
        }
    }
    start.is_regular = compared == 0 || 2 * regular > compared;
    Ok(start)
}

fn has_bare_cr(record: &[u8], syntax: CsvSyntax) -> bool {
    let mut quotes = Quotes::new(syntax);
    record.split_inclusive(|&byte| byte == b'\r').any(|piece| {
        quotes.pass(piece);
        piece.ends_with(b"\r") && !quotes.is_inside()
    })
}

impl FileStart {
    fn observe<'a>(&mut self, fields: impl Iterator<Item = Option<&'a str>>, row: usize) {
        let fields = Vec::from_iter(fields.map(|text| text.unwrap_or_default().trim()));
        self.second_has_consecutive.get_or_insert_with(|| has_consecutive(&fields));
        let sorted = ascending_numbers(&self.first);
        *self.is_only_first_sorted.get_or_insert(sorted >= SORTED_NAMES_MIN) &= ascending_numbers(&fields) < sorted;
        for ((column, first), text) in self.below.iter_mut().zip(&self.first).zip(fields) {
            column.inferred.observe(Some(text));
            column.repeats_first |= !text.is_empty() && text == first;
            column.has_year |= is_year(text);
            column.is_not_row_number |= text.parse() != Ok(row);
            column.is_not_counting |= text.parse() != Ok(row + 1);
            column.has_value |= is_value(text);
            if !text.is_empty() && column.has_casing_of_first != Some(true) {
                column.has_casing_of_first = Some(casing(first) == casing(text));
            }
            if !text.is_empty() && column.has_form_of_first != Some(false) {
                column.has_form_of_first = Some(has_same_form(first, text));
            }
        }
    }
}
