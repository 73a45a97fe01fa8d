//! Finds the lines at the end of a CSV file that are no records: a spreadsheet's empty rows, and a line of totals.
//!
//! Invariant: a line is taken for totals only if it is called so, and has the sum of a column. The user then decides.

use std::ops::Range;

use firstlight_model::Failure;

use super::csv::CsvParser;
use super::number_forms::number_readings;
use super::records::{Record, Records};
use super::survey::TextFile;
use crate::tables::dialect::{CsvSyntax, Footer};
use crate::tables::files::OpenFile;
use crate::tables::inspection::TableFiles;
use crate::tables::names::{Suffix, is_part_of_an_output};

/// So much of a plain file's end shows that most files have no footer.
const TAIL_BYTES: u64 = 8 << 10;

/// Totals are looked for above so many lines of notes.
const NOTES_MAX: usize = 3;

/// A compressed file's end can be reached only through all of it, which is done up to this size.
const COMPRESSED_BYTES_MAX: u64 = 4 << 20;

const TOTAL_WORDS: [&str; 14] = [
    "total",
    "totals",
    "subtotal",
    "sum",
    "totale",
    "totaal",
    "totalt",
    "summe",
    "gesamt",
    "gesamtergebnis",
    "summa",
    "suma",
    "итого",
    "合計",
];

/// A file's last record that is not empty.
struct LastRecord {
    /// A footer that starts with it.
    place: Footer,
    /// One that starts with the empty rows just above it.
    gap: Option<Footer>,
    /// None if it is bad.
    fields: Vec<String>,
}

/// The numbers of one column, as one decimal mark reads them.
#[derive(Clone, Copy, Default)]
struct Sum {
    total: f64,
    count: u64,
    zeros: u64,
}

/// The lines of which a line has the sum.
#[derive(Default)]
enum Summed {
    #[default]
    Nothing,
    AllAbove,
    AllButSubtotals,
}

struct Search<'a> {
    listing: &'a TableFiles<'a>,
    file: &'a TextFile<'a>,
    opened: OpenFile,
    syntax: CsvSyntax,
}

/// The footer of a `file` whose dialect has none yet. Fails on a line of totals, unless an option says what it is.
pub fn find(listing: &TableFiles, file: &TextFile) -> Result<Option<Footer>, Failure> {
    let TextFile { entry, dialect, .. } = file;
    let (options, is_part) = (listing.text, is_part_of_an_output(&entry.path));
    let keeps_empty_rows = options.keep_empty_rows.unwrap_or(is_part);
    let keeps_totals = options.keep_totals.unwrap_or(is_part);
    let is_compressed = Suffix::of(&entry.path).compression.is_some();
    let is_wanted = dialect.columns.len() > 1 && !(keeps_empty_rows && keeps_totals);
    let Some(syntax) =
        dialect.csv.filter(|_| is_wanted && (!is_compressed || entry.size_bytes <= COMPRESSED_BYTES_MAX))
    else {
        return Ok(None);
    };
    let search = Search { listing, file, opened: listing.folder.open(entry)?, syntax };
    if !is_compressed && options.encoding.is_none() && search.ends_plainly()? {
        return Ok(None);
    }
    let (mut last, padding) = unless_bad(search.ending(false))?;
    if !keeps_totals && last.as_ref().is_some_and(|last| is_note(&last.fields)) {
        last = unless_bad(search.ending(true))?.0;
    }
    let no_totals = Ok(padding.filter(|_| !keeps_empty_rows));
    let Some(totals) = last.filter(|last| !keeps_totals && is_called_totals(&last.fields)) else { return no_totals };
    match unless_bad(search.summed_by(&totals))? {
        Summed::Nothing => return no_totals,
        Summed::AllAbove => {}
        Summed::AllButSubtotals => {
            return Err(Failure::Permanent(format!(
                "{} has subtotals among its records, so sums would be inflated: remove those lines, or give \
                 --keep-totals and leave them out with WHERE",
                entry.path
            )));
        }
    }
    if options.keep_totals.is_none() {
        return Err(Failure::Permanent(format!(
            "the last line of {} has the totals of the others, so sums would be doubled: leave it out with \
             --keep-totals=false, or give --keep-totals if it is a record",
            entry.path
        )));
    }
    Ok(Some(totals.gap.filter(|_| !keeps_empty_rows).unwrap_or(totals.place)))
}

/// A file that cannot be read to its end is left for a query to report.
fn unless_bad<T: Default>(outcome: Result<T, Failure>) -> Result<T, Failure> {
    match outcome {
        Err(failure) if failure.is_retryable() || failure.may_be_of_changed_source() => Err(failure),
        outcome => Ok(outcome.unwrap_or_default()),
    }
}

/// The words of `text` that mean a total. Part of a name, as in `requests_total`, is no word.
fn total_words(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|letter: char| !letter.is_alphabetic() && letter != '_');
    words.filter(|word| TOTAL_WORDS.contains(&&*word.to_lowercase()))
}

/// A label starts its line, or is capitalised, or says nothing else. So "total timeout reached" within a log's line is none.
fn is_called_totals(fields: &[String]) -> bool {
    fields.iter().filter(|text| !text.trim().is_empty()).enumerate().any(|(place, text)| {
        calls_it_only_a_total(text) || total_words(text).any(|word| place == 0 || !word.starts_with(char::is_lowercase))
    })
}

/// Whether a record is one piece of text and nothing else, such as `Printed on Monday,`.
fn is_note(fields: &[String]) -> bool {
    let mut filled = fields.iter().filter(|text| !text.trim().is_empty());
    filled.next().is_some_and(|text| text.contains(char::is_alphabetic) && total_words(text).next().is_none())
        && filled.next().is_none()
}

/// Whether it is a label such as `Total:` or `Grand total`, which says nothing else.
pub fn calls_it_only_a_total(text: &str) -> bool {
    let label = text.to_lowercase();
    TOTAL_WORDS.contains(&label.trim_matches([' ', ':']).trim_start_matches("grand "))
}

/// An amount without its currency or unit, as each decimal mark reads it.
fn amounts(text: &str) -> [Option<String>; 2] {
    let is_no_digit = |letter: char| !letter.is_ascii_digit();
    let before = &text[..text.len() - text.trim_start_matches(is_no_digit).len()];
    let sign = if before.contains(['-', '−', '(']) { "-" } else { "" };
    number_readings(&format!("{sign}{}", text.trim_matches(is_no_digit).replace(' ', "")))
}

/// None if the record is bad.
fn fields_of(csv: &mut CsvParser, record: &Record) -> Vec<String> {
    csv.fields(record).into_iter().flatten().map(|it| it.unwrap_or_default().to_owned()).collect()
}

impl Search<'_> {
    /// Whether the last line is seen not to be empty, and none of the last few to be called a total.
    fn ends_plainly(&self) -> Result<bool, Failure> {
        let size = self.file.entry.size_bytes;
        let start = size.saturating_sub(TAIL_BYTES);
        let tail = self.opened.read(start, (size - start) as usize).map_err(|error| self.opened.failure(error))?;
        let (tail, delimiter) = (String::from_utf8_lossy(&tail), char::from(self.syntax.delimiter));
        let tail = tail.trim_end_matches(|it| it != delimiter && " \r\n".contains(it));
        let is_filled = |line: &&str| line.contains(|it| it != delimiter && !" \r".contains(it));
        let mut last_lines = tail.rsplit('\n').filter(is_filled).take(1 + NOTES_MAX);
        Ok(tail.rsplit_once('\n').is_some_and(|(_, line)| is_filled(&line))
            && last_lines.all(|line| total_words(line).next().is_none()))
    }

    /// The last record that is not empty, and the empty rows after it. If it `skips_notes`, it looks only at the last block.
    fn ending(&self, skips_notes: bool) -> Result<(Option<LastRecord>, Option<Footer>), Failure> {
        let (mut padding, mut bytes) = (None, Vec::new());
        let mut csv = CsvParser::new(self.syntax);
        for block in self.file.blocks.iter().rev().take(if skips_notes { 1 } else { usize::MAX }) {
            let (mut last, mut first_empty, mut notes) = (None, None, 0);
            self.for_each_record(block, |record, place| {
                if self.file.dialect.is_empty_row(record) {
                    first_empty.get_or_insert(Footer { has_empty_row: true, ..place });
                } else if skips_notes && notes < NOTES_MAX && is_note(&fields_of(&mut csv, record)) {
                    notes += 1;
                } else {
                    notes = 0;
                    last = Some((place, first_empty.take()));
                    record.bytes.clone_into(&mut bytes);
                }
            })?;
            padding = first_empty.or(padding);
            let Some((place, gap)) = last else { continue };
            let fields = fields_of(&mut csv, &Record { bytes: &bytes, place: 0..0, block_start: 0 });
            return Ok((Some(LastRecord { place, gap, fields }), padding));
        }
        Ok((None, padding))
    }

    /// The lines whose sum is some number of the `last` record, other than zero.
    fn summed_by(&self, last: &LastRecord) -> Result<Summed, Failure> {
        let totals = Vec::from_iter(last.fields.iter().map(|text| amounts(text)));
        let (mut csv, mut records, mut is_above) = (CsvParser::new(self.syntax), 0, true);
        // Of all the lines, and of those that are not called totals themselves.
        let mut sums = [(); 2].map(|()| vec![[Sum::default(); 2]; totals.len()]);
        for block in &self.file.blocks {
            self.for_each_record(block, |record, place| {
                is_above &= place != last.place;
                let fields = if is_above { fields_of(&mut csv, record) } else { Vec::new() };
                records += u64::from(!fields.is_empty());
                let counted = if is_called_totals(&fields) { 1 } else { 2 };
                for (column, text) in fields.iter().enumerate().take(totals.len()) {
                    if totals[column].iter().any(Option::is_some) {
                        for (mark, amount) in amounts(text).into_iter().enumerate() {
                            sums[..counted].iter_mut().for_each(|sums| sums[column][mark].add(amount.as_deref()));
                        }
                    }
                }
            })?;
        }
        // A record may well repeat a number of just one other, unless it is called nothing but a total.
        let is_plainly_called = last.fields.iter().any(|it| calls_it_only_a_total(it));
        let count_min = if records == 1 && is_plainly_called { 1 } else { 2 };
        let terms = |sum: &Sum| if is_plainly_called { sum.count } else { sum.count - sum.zeros };
        let is_shown = |sums: Vec<[Sum; 2]>| {
            let mut pairs = sums.as_flattened().iter().zip(totals.as_flattened());
            pairs.any(|(sum, total)| terms(sum) >= count_min && total.as_ref().is_some_and(|it| sum.is_shown_as(it)))
        };
        Ok(match sums.map(is_shown) {
            [true, _] => Summed::AllAbove,
            [_, true] => Summed::AllButSubtotals,
            _ => Summed::Nothing,
        })
    }

    fn for_each_record(&self, block: &Range<u64>, mut take: impl FnMut(&Record, Footer)) -> Result<(), Failure> {
        let mut records = Records::open(&self.opened, block.clone(), Some(self.syntax), self.listing.text)?;
        while let Some(record) = records.next()? {
            if self.file.dialect.is_data(&record) {
                take(&record, Footer { block_start: block.start, start: record.place.start, has_empty_row: false });
            }
        }
        Ok(())
    }
}

impl Sum {
    fn add(&mut self, amount: Option<&str>) {
        if let Some(amount) = amount.and_then(|it| it.parse::<f64>().ok()) {
            *self =
                Sum { total: self.total + amount, count: self.count + 1, zeros: self.zeros + u64::from(amount == 0.0) };
        }
    }

    /// A spreadsheet adds up fractions before it rounds them, and the errors of so many grow as their root.
    fn is_shown_as(&self, total: &str) -> bool {
        let last_digit = total.split_once('.').map_or(0.0, |(_, fraction)| 0.1_f64.powi(fraction.len() as i32));
        let slack = last_digit * (self.count as f64).sqrt() + self.total.abs() * 1e-12;
        total.parse::<f64>().is_ok_and(|total| total.abs() > slack && (total - self.total).abs() <= slack)
    }
}
