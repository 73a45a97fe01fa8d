//! Decodes one block of CSV or JSON lines. Invariant: between records, all column builders have the same length.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, TimeUnit};
use firstlight_model::Failure;

use super::SHOWN_CHARACTERS;
use super::column::{ColumnBuilder, cells_of};
use super::csv::{CsvError, CsvParser, QUOTING_ADVICE};
use super::flat_json::{self, ExpectedKey, Members};
use super::json::for_each_member;
use super::records::{ENCODING_ADVICE, Record, Records};
use super::spelling::Spelling;
use super::sql_forms::{has_more_digits_than, parse_integer};
use crate::tables::column_names::position_of;
use crate::tables::decoder::{BATCH_ROWS, Decoder};
use crate::tables::dialect::Dialect;
use crate::tables::files::OpenFile;
use crate::tables::index::{Block, Index};
use crate::tables::types::sql_type_name;

/// Keeps a batch of long records well within the 2 GiB that Arrow's strings can address.
const BATCH_BYTES: usize = 64 << 20;

const BAD_RECORD_ADVICE: &str = "Fix the record, or run `firstlight table add` again: with --null, --date-format or \
     --decimal-comma to say how values are written, with other types in --schema, or with --skip-bad-records";

/// Reports the latest record as bad. One that is merely in another encoding must not be skipped.
pub fn bad_record(records: &Records, why: &str) -> Failure {
    if records.is_utf8() {
        records.failure(why, BAD_RECORD_ADVICE)
    } else {
        records.failure(CsvError::NotUtf8.why(), ENCODING_ADVICE)
    }
}

/// Starts to decode those of the table's `columns` that the file holds.
pub fn open(file: &OpenFile, index: &Index, block: Block, columns: &[usize]) -> Result<Box<dyn Decoder>, Failure> {
    let dialect = index.layout.dialects.of(block.file).clone();
    let held = dialect.columns.iter().map(|name| index.schema.fields().find(name));
    let wanted = held.clone().enumerate().filter(|(_, found)| found.is_some_and(|(at, _)| columns.contains(&at)));
    let is_inferred = index.layout.definition.schema.is_none();
    let options = Arc::new(index.layout.definition.text.clone());
    let is_strict = index.layout.refresh_info.reading_rules > 0;
    let builders = held.enumerate().map(|(position, found)| {
        let (at, field) = found?;
        let notation = dialect.style.as_ref().map(|style| style.notations[position]);
        let is_read = columns.contains(&at);
        let mixes_zones = index.layout.refresh_info.mixed_zones.iter().any(|it| it.is_of(field.name()));
        let spelling =
            notation.map(|notation| Spelling { notation, options: options.clone(), is_read, is_strict, mixes_zones });
        Some(ColumnBuilder::spelled(field.data_type(), is_inferred, spelling.as_ref()))
    });
    let widest_cells = index.schema.fields().iter().map(|field| cells_of(field.data_type())).max().unwrap_or(1);
    Ok(Box::new(TextDecoder {
        file: file.clone(),
        records: Records::open(file, block.start..block.end(), dialect.csv, &options)?,
        csv: dialect.csv.map(CsvParser::new),
        wanted: wanted.map(|(position, _)| position).collect(),
        columns: builders.collect(),
        batch_bytes: BATCH_BYTES / widest_cells,
        json_keys: JsonKeys::new(dialect.columns.to_vec()),
        dialect,
        other_keys: if is_inferred { OtherKeys::Bad } else { OtherKeys::Ignored },
        skips_bad_records: index.layout.definition.skip_bad_records,
        skipped_records: 0,
    }))
}

/// What to make of a JSON key that is no column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OtherKeys {
    /// The user chose the columns.
    Ignored,
    /// The columns were inferred from records that lack the key, so `SELECT *` would lose it unnoticed.
    Bad,
}

struct TextDecoder {
    file: OpenFile,
    records: Records,
    dialect: Dialect,
    csv: Option<CsvParser>,
    json_keys: JsonKeys,
    /// A builder for each of the dialect's columns, or `None` for a field that the table leaves out.
    columns: Vec<Option<ColumnBuilder>>,
    /// The positions in `columns` of the requested columns.
    wanted: Vec<usize>,
    /// The text in one batch. It is less for wide structs, whose missing members take memory but no text.
    batch_bytes: usize,
    other_keys: OtherKeys,
    skips_bad_records: bool,
    skipped_records: u64,
}

impl Decoder for TextDecoder {
    fn position(&self, name: &str) -> Option<usize> {
        self.wanted.iter().position(|&position| self.dialect.columns[position] == name)
    }

    fn next_rows(&mut self) -> Result<Option<(usize, Vec<ArrayRef>)>, Failure> {
        let (mut rows, mut bytes) = (0, 0);
        while rows < BATCH_ROWS && bytes <= self.batch_bytes {
            let Some(record) = self.records.next()? else { break };
            if !self.dialect.is_data(&record) {
                continue;
            }
            let (names, length, mut is_misquoted) = (&self.dialect.columns, record.bytes.len(), false);
            let pushed = match self.csv.as_mut().map(|csv| csv.fields(&record)) {
                Some(Ok(fields)) => push_csv(fields, names, &mut self.columns),
                Some(Err(error)) => {
                    is_misquoted = error != CsvError::NotUtf8;
                    Err(error.why().to_owned())
                }
                None => push_json(record.bytes, &self.json_keys, &mut self.columns, rows, self.other_keys).map(drop),
            };
            match pushed {
                Ok(()) => {
                    rows += 1;
                    bytes += length;
                }
                // Such a record is not bad, and queries that do not read the column count it.
                Err(_) if let Some((why, advice)) = self.doubt() => return Err(self.records.failure(&why, advice)),
                Err(_) if self.csv.is_none() && self.dialect.style.is_some() && self.records.split_line() => {}
                // A stray quote may have swallowed good records, which must not be skipped as one bad one.
                Err(why) if is_misquoted && (!self.skips_bad_records || self.records.spans_lines()) => {
                    return Err(self.records.failure(&why, QUOTING_ADVICE));
                }
                Err(_) if self.skips_bad_records => self.skipped_records += 1,
                Err(why) => return Err(bad_record(&self.records, &why)),
            }
            // Roll back a bad record's values, and fill a good one's missing keys with nulls.
            self.columns
                .iter_mut()
                .flatten()
                .filter(|column| column.len() != rows)
                .for_each(|column| column.resize(rows));
        }
        let finished =
            self.wanted.iter().filter_map(|&position| self.columns[position].as_mut().map(ColumnBuilder::finish));
        let arrays = finished.collect::<Result<_, _>>().map_err(|error| self.file.failure(error))?;
        // Columns that were not requested were parsed only to validate the records.
        self.columns.iter_mut().flatten().for_each(|column| column.resize(0));
        Ok((rows > 0).then_some((rows, arrays)))
    }

    fn skipped_records(&self) -> u64 {
        self.skipped_records
    }
}

impl TextDecoder {
    /// The column and the value that was refused for having several meanings, and how to choose one.
    fn doubt(&self) -> Option<(String, &'static str)> {
        self.columns.iter().zip(&self.dialect.columns).find_map(|(column, name)| {
            let (value, advice) = column.as_ref()?.doubt()?;
            Some((format!("{name} has {value:?}, which can be read in more than one way"), *advice))
        })
    }
}

impl Dialect {
    /// Whether a record is data, as opposed to the header, a line above it, a blank line, or the footer.
    pub(super) fn is_data(&self, record: &Record) -> bool {
        let is_blank = match (self.csv, &self.style) {
            (None, _) => record.bytes.trim_ascii().is_empty(),
            _ if self.columns.len() == 1 => false,
            (_, None) => record.bytes.is_empty(),
            (Some(csv), Some(style)) if self.is_empty_row(record) => {
                !style.keeps_empty_rows
                    || record.bytes.split(|&byte| byte == csv.delimiter).count() != self.columns.len()
            }
            _ => record.bytes.iter().all(|&byte| byte == b' '),
        };
        let is_in_footer =
            self.footer.is_some_and(|it| (record.block_start, record.place.start) >= (it.block_start, it.start));
        !is_blank && !is_in_footer && record.place.start >= self.header_bytes
    }

    /// Whether a line of CSV has delimiters, and otherwise only spaces.
    pub(super) fn is_empty_row(&self, record: &Record) -> bool {
        self.csv.is_some_and(|csv| {
            record.bytes.iter().all(|&byte| byte == csv.delimiter || byte == b' ')
                && record.bytes.contains(&csv.delimiter)
        })
    }
}

fn push_csv<'a>(
    fields: impl ExactSizeIterator<Item = Option<&'a str>>,
    names: &[String],
    columns: &mut [Option<ColumnBuilder>],
) -> Result<(), String> {
    if fields.len() != columns.len() {
        return Err(format!("it has {} fields, not {}", fields.len(), columns.len()));
    }
    fields.zip(names).zip(columns).try_for_each(|((text, name), column)| {
        let Some(column) = column else { return Ok(()) };
        let text = text.filter(|text| !text.is_empty() || column.is_text());
        if column.push(text) { Ok(()) } else { Err(type_mismatch(column, name, text)) }
    })
}

/// The columns' names, as the keys of JSON objects.
pub struct JsonKeys {
    pub names: Vec<String>,
    expected: Vec<Option<ExpectedKey>>,
}

impl JsonKeys {
    pub fn new(names: Vec<String>) -> JsonKeys {
        JsonKeys { expected: names.iter().map(|name| ExpectedKey::new(name)).collect(), names }
    }
}

/// Parses a JSON object into row `row` of `columns`, or says why it is bad. If a key is repeated, its last value wins.
/// A key that matches a column only in another case yields to one that matches exactly.
///
/// Returns whether some member may have gone into no column.
pub fn push_json(
    record: &[u8],
    JsonKeys { names, expected }: &JsonKeys,
    columns: &mut [Option<ColumnBuilder>],
    row: usize,
    other_keys: OtherKeys,
) -> Result<bool, String> {
    let mut object = JsonRow {
        names,
        expected,
        columns,
        row,
        other_keys,
        likely: 0,
        has_inexact_key: false,
        has_left_out: false,
        why_bad: None,
    };
    let is_plain = |record| flat_json::for_each_member(record, &mut object).is_some();
    // The fast path may give up midway. The full parser then starts again.
    if !str::from_utf8(record).is_ok_and(is_plain) {
        object.columns.iter_mut().flatten().for_each(|column| column.resize(row));
        (object.has_inexact_key, object.why_bad) = (false, None);
        for_each_member(record, |key, value| object.take(key, value.as_ref().map(|value| value.text.as_ref())))?;
    }
    object.why_bad.map_or(Ok(object.has_left_out), Err)
}

/// The row that a JSON object is being parsed into.
struct JsonRow<'a> {
    names: &'a [String],
    expected: &'a [Option<ExpectedKey>],
    columns: &'a mut [Option<ColumnBuilder>],
    row: usize,
    other_keys: OtherKeys,
    /// The position of the next key's column, if the keys are in the order of the columns, as they mostly are.
    likely: usize,
    has_inexact_key: bool,
    has_left_out: bool,
    why_bad: Option<String>,
}

impl Members for JsonRow<'_> {
    #[inline(always)]
    fn expected_key(&self) -> Option<&ExpectedKey> {
        self.expected.get(self.likely)?.as_ref()
    }

    #[inline(always)]
    fn take_expected(&mut self, text: Option<&str>) {
        self.take_at(self.likely, &self.names[self.likely], true, text);
    }

    #[inline(never)]
    fn take(&mut self, key: &str, text: Option<&str>) {
        let is_likely = self.names.get(self.likely).is_some_and(|name| name == key);
        let Some(position) = is_likely.then_some(self.likely).or_else(|| position_of(self.names, key)) else {
            return self.leave_out(key, text);
        };
        self.take_at(position, key, is_likely || self.names[position] == key, text);
    }
}

impl JsonRow<'_> {
    /// Takes a member whose key names the column at `position`, exactly or in another case.
    #[inline(always)]
    fn take_at(&mut self, position: usize, key: &str, is_exact: bool, text: Option<&str>) {
        self.has_inexact_key |= !is_exact;
        self.likely = position + 1;
        let (None, Some(column)) = (&self.why_bad, &mut self.columns[position]) else { return };
        if column.len() > self.row {
            if !is_exact || (self.has_inexact_key && self.other_keys == OtherKeys::Bad) {
                return self.leave_out(key, text);
            }
            self.has_left_out = true;
            column.resize(self.row);
        }
        if !column.push(text) {
            self.why_bad = Some(type_mismatch(column, key, text));
        }
    }

    fn leave_out(&mut self, key: &str, text: Option<&str>) {
        self.has_left_out = true;
        if self.other_keys == OtherKeys::Bad && text.is_some() && self.why_bad.is_none() {
            let shown: String = key.chars().take(SHOWN_CHARACTERS).collect();
            self.why_bad = Some(format!("its key {shown:?} is not among the columns that were inferred"));
        }
    }
}

#[cold]
fn type_mismatch(column: &ColumnBuilder, name: &str, text: Option<&str>) -> String {
    let shown: String = text.unwrap_or_default().chars().take(SHOWN_CHARACTERS).collect();
    let type_name = sql_type_name(column.data_type());
    let why = match column.data_type() {
        time if has_more_digits_than(time, &shown) && parse_integer(time, shown.trim_ascii()).is_some() => {
            format!("has more digits than its {type_name} holds (TIMESTAMP_NS holds nine, and VARCHAR all)")
        }
        DataType::Timestamp(..) if column.is_of_stream() && shown.parse::<f64>().is_ok() => {
            format!(
                "is not of type {type_name}: a number needs the stream's --epoch, in the unit that it is written in"
            )
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            "is no time from 1678 to 2261, which is all that a column with nanoseconds holds".to_owned()
        }
        _ => format!("is not of type {type_name}"),
    };
    format!("{name} is {shown:?}, which {why}")
}
