//! Reads the start of a CSV file in one syntax: its titles, its first line, and how that compares with those below.

use std::ops::Range;

use firstlight_model::Failure;
use firstlight_model::api::TextOptions;
use memchr::memchr_iter;

use super::csv::{CsvError, CsvParser, QUOTING_ADVICE};
use super::first_line::{COMPARED_LINES, Fields, Kinds, Signs, TITLES_MAX, count_titles, is_remark};
use super::header_doubts::Looks;
use super::records::{ENCODING_ADVICE, Quotes, Records};
use super::{COLUMNS_MAX, SHOWN_CHARACTERS};
use crate::tables::column_names::same_name;
use crate::tables::dialect::CsvSyntax;
use crate::tables::files::OpenFile;

/// How much of each file is examined. It is less than one request to an object store returns.
const EXAMINED_BYTES: u64 = 48 << 10;

/// A record's fields, its range, and its [`spaced_delimiters`].
type Line = (Fields, Range<u64>, Option<usize>);

/// The start of a CSV file, as one syntax reads it. Its first record is the one below any titles.
pub struct FileStart {
    pub syntax: CsvSyntax,
    /// The delimiter that a line such as `sep=;` names.
    pub announced_delimiter: Option<u8>,
    /// Where the lines that are skipped end, in decoded bytes.
    pub titles_end: u64,
    /// The start of a line that was taken for a title.
    pub title: Option<String>,
    /// The first record's fields, trimmed. Empty if there is no record, or if it is bad.
    pub first: Fields,
    /// Where the first record ends. Zero if there is none.
    pub first_end: u64,
    /// Why the first record is bad.
    pub unreadable: Option<Failure>,
    /// What the first record's fields are, beside the records after it.
    pub signs: Signs,
    pub looks: Looks,
    /// For each of the first record's fields, what the records after it have there.
    pub below: Vec<Kinds>,
    pub has_second_record: bool,
    /// Whether most of the compared records have as many fields as the first.
    pub is_regular: bool,
    pub is_misquoted: bool,
    /// Whether the other way to escape a quote would be misquoted.
    pub is_quoting_proven: bool,
    /// Whether the first line has a CR outside quotes.
    pub has_bare_cr: bool,
    /// Whether a space follows each delimiter of the first record, or each of several in every record below it.
    pub looks_spaced: bool,
}

impl FileStart {
    /// `names` are those that the table's columns are already known by.
    pub fn read(
        file: &OpenFile,
        syntax: CsvSyntax,
        names: &[&String],
        options: &TextOptions,
    ) -> Result<FileStart, Failure> {
        let mut start = FileStart {
            syntax,
            announced_delimiter: None,
            titles_end: 0,
            title: None,
            first: Vec::new(),
            first_end: 0,
            unreadable: None,
            signs: Signs::NONE,
            looks: Looks::default(),
            below: Vec::new(),
            has_second_record: false,
            is_regular: true,
            is_misquoted: false,
            is_quoting_proven: false,
            has_bare_cr: false,
            looks_spaced: false,
        };
        if file.size_bytes() == 0 {
            return Ok(start);
        }
        let records = Records::open(file, 0..file.size_bytes(), Some(syntax), options)?;
        let (lines, places, spacings): (Vec<_>, Vec<_>, Vec<_>) =
            start.read_lines(records, options.skip_lines.unwrap_or(0) as usize)?.into_iter().collect();
        let is_known = |text: &String| names.iter().any(|name| same_name(name, text));
        let titles = match options.skip_lines {
            Some(_) => 0,
            None => count_titles(&lines, |line| line.len() > 1 && line.iter().all(is_known), options),
        };
        let Some((first, below)) = lines[titles..].split_first() else { return Ok(start) };
        if titles > 0 {
            start.titles_end = places[titles].start;
            let title = lines[..titles].iter().find(|line| !is_remark(line));
            start.title = title.map(|line| line[0].chars().take(SHOWN_CHARACTERS).collect());
        }
        (start.signs, start.below) = Signs::above(first, below, options);
        start.has_second_record = !below.is_empty();
        let compared = Vec::from_iter(below.iter().filter(|line| !line.is_empty()).take(COMPARED_LINES));
        start.looks = Looks::of(first, &compared, options);
        let regular = compared.iter().filter(|line| line.len() == first.len()).count();
        start.is_regular = compared.is_empty() || 2 * regular > compared.len();
        let (of_first, of_others) = (spacings[titles], &spacings[titles + 1..]);
        let are_others_spaced = |least| of_others.iter().all(|&spaced| spaced >= Some(least));
        start.looks_spaced = (of_first >= Some(1) && (start.signs != Signs::RECORD || are_others_spaced(0)))
            || (of_others.len() > 1 && are_others_spaced(0) && of_others.iter().any(|&spaced| spaced >= Some(2)));
        Ok(FileStart { first: first.clone(), first_end: places[titles].end, ..start })
    }

    /// The first records that are not blank, below `skipped_lines` lines. Notes any trouble with them.
    fn read_lines(&mut self, mut records: Records, mut skipped_lines: usize) -> Result<Vec<Line>, Failure> {
        let (mut csv, mut lines, mut end) = (CsvParser::new(self.syntax), Vec::new(), 0);
        while lines.len() < 2 || end < self.titles_end + EXAMINED_BYTES {
            let record = match records.next() {
                Ok(Some(record)) => record,
                Ok(None) => break,
                // Another syntax may do better. If none does, the query that reads this record reports it.
                Err(failure @ Failure::Permanent(_)) => {
                    self.is_misquoted = true;
                    if lines.is_empty() {
                        self.unreadable = Some(failure);
                        lines.push((Vec::new(), 0..1, None));
                    }
                    break;
                }
                Err(failure) => return Err(failure),
            };
            end = record.place.end;
            if skipped_lines > 0 {
                skipped_lines = skipped_lines.saturating_sub(1 + memchr_iter(b'\n', record.bytes).count());
                self.titles_end = end;
                continue;
            }
            if record.bytes.iter().all(|&byte| byte == b' ') {
                continue;
            }
            let (is_first, is_kept) = (lines.is_empty(), lines.len() <= TITLES_MAX + COMPARED_LINES);
            if is_first && let [b's', b'e', b'p', b'=', delimiter @ (b',' | b';' | b'\t' | b'|')] = record.bytes {
                self.announced_delimiter = Some(*delimiter);
            }
            // In UTF-16, a zero comes between CR and LF.
            self.has_bare_cr |=
                is_first && !record.bytes.contains(&0) && has_bare_cr(record.bytes.trim_ascii_end(), self.syntax);
            let place = record.place.clone();
            let spacing = is_kept.then(|| spaced_delimiters(record.bytes, self.syntax)).flatten();
            let trimmed = |text: Option<&str>| text.unwrap_or_default().trim().to_owned();
            let fields =
                csv.fields(&record).map(|it| it.take(if is_kept { COLUMNS_MAX + 1 } else { 0 }).map(trimmed).collect());
            if let Err(error) = fields {
                self.is_misquoted |= error != CsvError::NotUtf8;
                if is_first {
                    let advice = if error == CsvError::NotUtf8 { ENCODING_ADVICE } else { QUOTING_ADVICE };
                    self.unreadable = Some(records.failure(error.why(), advice));
                }
            }
            lines.extend(is_kept.then(|| (fields.unwrap_or_default(), place, spacing)));
        }
        Ok(lines)
    }
}

/// How many delimiters outside quotes a space follows. `None` if any other text follows one.
fn spaced_delimiters(record: &[u8], syntax: CsvSyntax) -> Option<usize> {
    let (mut quotes, mut passed, mut count) = (Quotes::new(CsvSyntax { is_spaced: true, ..syntax }), 0, 0);
    for at in memchr_iter(syntax.delimiter, record) {
        quotes.pass(&record[passed..at]);
        passed = at;
        match record.get(at + 1).filter(|_| !quotes.is_inside()) {
            None => {}
            Some(b' ') if !syntax.delimiter.is_ascii_whitespace() => count += 1,
            Some(_) => return None,
        }
    }
    Some(count)
}

fn has_bare_cr(record: &[u8], syntax: CsvSyntax) -> bool {
    let mut quotes = Quotes::new(syntax);
    record.split_inclusive(|&byte| byte == b'\r').any(|piece| {
        quotes.pass(piece);
        piece.ends_with(b"\r") && !quotes.is_inside()
    })
}
