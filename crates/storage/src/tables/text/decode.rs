//! Decodes one block of CSV or JSON lines. Invariant: between records, all column builders have the same length.

use arrow::array::ArrayRef;
use firstlight_model::Failure;

use super::column::ColumnBuilder;
use super::csv::CsvParser;
use super::flat_json;
use super::json::for_each_member;
use super::records::{Record, Records};
use crate::tables::decoder::{BATCH_ROWS, Decoder};
use crate::tables::dialect::Dialect;
use crate::tables::files::OpenFile;
use crate::tables::index::{Block, Index};
use crate::tables::types::sql_type_name;

/// Keeps a batch of long records well within the 2 GiB that Arrow's strings can address.
const BATCH_BYTES: usize = 64 << 20;

const SHOWN_CHARACTERS: usize = 60;

pub const BAD_RECORD_ADVICE: &str =
    "Fix the record, or run `firstlight table add` again with other types in --schema, or with --skip-bad-records";

/// Starts to decode those of the table's `columns` that the file holds.
pub fn open(file: &OpenFile, index: &Index, block: Block, columns: &[usize]) -> Result<Box<dyn Decoder>, Failure> {
    let dialect = index.layout.dialects.of(block.file).clone();
    let held = dialect.columns.iter().map(|name| index.schema.fields().find(name));
    let wanted = held.clone().enumerate().filter(|(_, found)| found.is_some_and(|(at, _)| columns.contains(&at)));
    Ok(Box::new(TextDecoder {
        file: file.clone(),
        records: Records::open(file, block.start..block.end(), dialect.delimiter)?,
        csv: dialect.delimiter.map(CsvParser::new),
        wanted: wanted.map(|(position, _)| position).collect(),
        columns: held.map(|found| found.map(|(_, field)| ColumnBuilder::new(field.data_type()))).collect(),
        dialect,
        skips_bad_records: index.layout.definition.skip_bad_records,
        skipped_records: 0,
    }))
}

struct TextDecoder {
    file: OpenFile,
    records: Records,
    dialect: Dialect,
    csv: Option<CsvParser>,
    /// A builder for each of the dialect's columns, or `None` for a field that the table leaves out.
    columns: Vec<Option<ColumnBuilder>>,
    /// The positions in `columns` of the requested columns.
    wanted: Vec<usize>,
    skips_bad_records: bool,
    skipped_records: u64,
}

impl Decoder for TextDecoder {
    fn position(&self, name: &str) -> Option<usize> {
        self.wanted.iter().position(|&position| self.dialect.columns[position] == name)
    }

    fn next_rows(&mut self) -> Result<Option<(usize, Vec<ArrayRef>)>, Failure> {
        let (mut rows, mut bytes) = (0, 0);
        while rows < BATCH_ROWS && bytes < BATCH_BYTES {
            let Some(record) = self.records.next()? else { break };
            if !self.dialect.is_data(&record) {
                continue;
            }
            let pushed = match &mut self.csv {
                Some(csv) => push_csv(csv, &record, &self.dialect.columns, &mut self.columns),
                None => push_json(record.bytes, &self.dialect.columns, &mut self.columns, rows),
            };
            match pushed {
                Ok(()) => {
                    rows += 1;
                    bytes += record.bytes.len();
                }
                Err(_) if self.skips_bad_records => self.skipped_records += 1,
                Err(why) => return Err(self.records.failure(&why, BAD_RECORD_ADVICE)),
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

impl Dialect {
    /// Whether a record is data, as opposed to the header or a blank line.
    pub(super) fn is_data(&self, record: &Record) -> bool {
        let is_blank = match self.delimiter {
            Some(_) => record.bytes.is_empty() && self.columns.len() != 1,
            None => record.bytes.trim_ascii().is_empty(),
        };
        !is_blank && record.place.start >= self.header_bytes
    }
}

fn push_csv(
    csv: &mut CsvParser,
    record: &Record,
    names: &[String],
    columns: &mut [Option<ColumnBuilder>],
) -> Result<(), String> {
    let fields = csv.fields(record)?;
    if fields.len() != columns.len() {
        return Err(format!("it has {} fields, not {}", fields.len(), columns.len()));
    }
    fields.zip(names).zip(columns).try_for_each(|((text, name), column)| {
        let Some(column) = column else { return Ok(()) };
        if column.push(text) { Ok(()) } else { Err(type_mismatch(column, name, text)) }
    })
}

/// Parses a JSON object into row `row` of `columns`, or says why it is bad. If a key is repeated, its last value wins.
pub fn push_json(
    record: &[u8],
    names: &[String],
    columns: &mut [Option<ColumnBuilder>],
    row: usize,
) -> Result<(), String> {
    // Records mostly have their keys in the order of the columns.
    let mut likely = 0;
    let mut take = |pushed: &mut Result<(), String>, key: &str, text: Option<&str>| {
        let found = names.get(likely).is_some_and(|name| name == key).then_some(likely);
        let Some(position) = found.or_else(|| position_of(names, key)) else { return };
        likely = position + 1;
        if let (Ok(()), Some(column)) = (&pushed, &mut columns[position]) {
            if column.len() > row {
                column.resize(row);
            }
            // Assign only on failure: copying a `Result` that was just written stalls store forwarding.
            if !column.push(text) {
                *pushed = Err(type_mismatch(column, key, text));
            }
        }
    };
    let mut pushed = Ok(());
    let is_plain = |record| flat_json::for_each_member(record, |key, text| take(&mut pushed, key, text)).is_some();
    // The fast path may give up midway. The full parser then overwrites its values, as if the keys were repeated.
    if !str::from_utf8(record).is_ok_and(is_plain) {
        for_each_member(record, |key, value| take(&mut pushed, key, value.as_ref().map(|value| value.text.as_ref())))?;
    }
    pushed
}

/// Finds the column called `name`. An exact match is preferred to a case-insensitive one.
pub fn position_of(columns: &[String], name: &str) -> Option<usize> {
    let exact = columns.iter().position(|column| column == name);
    exact.or_else(|| columns.iter().position(|column| column.eq_ignore_ascii_case(name)))
}

#[cold]
fn type_mismatch(column: &ColumnBuilder, name: &str, text: Option<&str>) -> String {
    let shown: String = text.unwrap_or_default().chars().take(SHOWN_CHARACTERS).collect();
    format!("{name} is {shown:?}, which is not of type {}", sql_type_name(column.data_type()))
}
