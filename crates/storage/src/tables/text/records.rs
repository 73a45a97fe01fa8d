//! Splits one block of text into records, and tracks line numbers for error messages.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use firstlight_model::Failure;
use firstlight_model::api::{CsvQuoting, TextOptions};
use flate2::read::MultiGzDecoder;
use memchr::{memchr_iter, memchr2_iter, memmem};

use super::csv::QUOTING_ADVICE;
use super::json::records_within;
use crate::tables::dialect::CsvSyntax;
use crate::tables::files::OpenFile;
use crate::tables::names::{Compression, Suffix};

pub const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

const BUFFER_BYTES: usize = 64 << 10;

/// Bounds the memory that a file with no newlines, or with a stray quote, can take.
const LONGEST_RECORD_BYTES: usize = 64 << 20;

pub const ENCODING_ADVICE: &str = "Name the files' encoding with --encoding, such as windows-1252 (Excel's plain CSV) or utf-16, or save them as UTF-8";

/// The encoding of a table's files, unless that is UTF-8.
pub fn encoding_of(options: &TextOptions) -> Result<Option<&'static Encoding>, Failure> {
    let Some(label) = &options.encoding else { return Ok(None) };
    let encoding = Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| {
        Failure::Permanent(format!("{label:?} is no known encoding: give one like windows-1252, utf-16 or shift_jis"))
    })?;
    Ok(Some(encoding).filter(|&encoding| encoding != UTF_8))
}

pub struct Records {
    file: OpenFile,
    input: BufReader<Box<dyn Read + Send>>,
    csv: Option<CsvSyntax>,
    encoding: Option<&'static Encoding>,
    block_start: u64,
    /// The offset of the next byte in the decompressed file.
    position: u64,
    lines_read: u64,
    lines_before_record: u64,
    record: Vec<u8>,
    /// Where the latest line starts, and those of its records that are still to come. See [`Records::split_line`].
    line_start: u64,
    rest_of_line: std::vec::IntoIter<String>,
}

/// A record without its line ending.
pub struct Record<'a> {
    pub bytes: &'a [u8],
    /// The record's range in the decompressed file.
    pub place: Range<u64>,
    pub block_start: u64,
}

impl Records {
    /// Opens a block's byte range, decompressing it if the file's name says so. `csv` is `None` for JSON.
    pub fn open(
        file: &OpenFile,
        block: Range<u64>,
        csv: Option<CsvSyntax>,
        options: &TextOptions,
    ) -> Result<Records, Failure> {
        let stored = file.stream(block.clone());
        let mut input: Box<dyn Read + Send> = match Suffix::of(&file.path().to_string()).compression {
            Some(Compression::Gzip) => Box::new(MultiGzDecoder::new(stored)),
            Some(Compression::Zstd) => Box::new(zstd::Decoder::new(stored).map_err(|error| file.failure(error))?),
            Some(Compression::Other) | None => Box::new(stored),
        };
        let encoding = encoding_of(options)?;
        if encoding.is_some() {
            let mut decoder = DecodeReaderBytesBuilder::new();
            input = Box::new(decoder.encoding(encoding).bom_override(block.start == 0).build(input));
        }
        Ok(Records {
            encoding,
            line_start: block.start,
            rest_of_line: Vec::new().into_iter(),
            file: file.clone(),
            input: BufReader::with_capacity(BUFFER_BYTES, input),
            csv,
            block_start: block.start,
            position: block.start,
            lines_read: 0,
            lines_before_record: 0,
            record: Vec::new(),
        })
    }

    /// The next record, which may be a blank line.
    pub fn next(&mut self) -> Result<Option<Record<'_>>, Failure> {
        if let Some(record) = self.rest_of_line.next() {
            self.record = record.into_bytes();
            return Ok(Some(Record {
                bytes: &self.record,
                place: self.line_start..self.position,
                block_start: self.block_start,
            }));
        }
        self.line_start = self.position;
        self.record.clear();
        self.lines_before_record = self.lines_read;
        let mut quotes = self.csv.map(Quotes::new);
        let mut is_inside_quotes = false;
        // A CSV record continues over line breaks for as long as a quote is open.
        while let Some(line) = self.append_line()? {
            let Some(quotes) = &mut quotes else { break };
            quotes.pass(line);
            is_inside_quotes = quotes.is_inside();
            if !is_inside_quotes {
                break;
            }
        }
        // Skipping this as one bad record would silently drop all the records that the open quote swallowed.
        if is_inside_quotes && self.spans_lines() {
            return Err(self.failure("a quote is opened and never closed", QUOTING_ADVICE));
        }
        // The decoder puts this character in the place of bytes that it cannot read.
        if let Some(encoding) = self.encoding.filter(|_| memmem::find(&self.record, "\u{fffd}".as_bytes()).is_some()) {
            return Err(self.failure(&format!("it is not {}", encoding.name()), ENCODING_ADVICE));
        }
        let bytes = self.record.strip_suffix(b"\n").unwrap_or(&self.record);
        let bytes = bytes.strip_suffix(b"\r").unwrap_or(bytes);
        let record = Record { bytes, place: self.line_start..self.position, block_start: self.block_start };
        Ok((!self.record.is_empty()).then_some(record))
    }

    /// If the latest record, which is bad JSON, has [good ones within](records_within) it, makes those come next.
    pub fn split_line(&mut self) -> bool {
        let within = records_within(&self.record).filter(|_| self.rest_of_line.len() == 0);
        within.map(|records| self.rest_of_line = records.into_iter()).is_some()
    }

    pub fn is_utf8(&self) -> bool {
        str::from_utf8(&self.record).is_ok()
    }

    /// Whether the latest record has more than one line.
    pub fn spans_lines(&self) -> bool {
        self.lines_read > self.lines_before_record + 1
    }

    fn append_line(&mut self) -> Result<Option<&[u8]>, Failure> {
        let held = self.record.len();
        let mut input = (&mut self.input).take((LONGEST_RECORD_BYTES + 1 - held) as u64);
        let read = input.read_until(b'\n', &mut self.record).map_err(|error| self.file.failure(error))?;
        if self.record.len() > LONGEST_RECORD_BYTES {
            return Err(self.failure(
                "the record is over 64 MiB long",
                "Look for a quote that is never closed, or for lines that end in CR alone",
            ));
        }
        if self.position == 0 && self.record.starts_with(BYTE_ORDER_MARK) {
            self.record.drain(..BYTE_ORDER_MARK.len());
        }
        self.position += read as u64;
        self.lines_read += u64::from(read > 0);
        Ok((read > 0).then(|| &self.record[held..]))
    }

    /// Reports the latest record as bad, unless the file has changed. The lines before the block are counted only here,
    /// since that takes a scan.
    pub fn failure(&self, why: &str, advice: &str) -> Failure {
        if let Err(changed) = self.file.check_unchanged() {
            return changed;
        }
        match self.lines_before_block() {
            Ok(lines) => {
                let line = lines + self.lines_before_record + 1;
                Failure::Permanent(format!("{}, line {line}: {why}. {advice}", self.file.path()))
            }
            Err(error) => self.file.failure(error),
        }
    }

    fn lines_before_block(&self) -> io::Result<u64> {
        let mut input = BufReader::with_capacity(BUFFER_BYTES, self.file.stream(0..self.block_start));
        let mut lines = 0;
        loop {
            let bytes = input.fill_buf()?;
            let length = bytes.len();
            if length == 0 {
                return Ok(lines);
            }
            lines += memchr_iter(b'\n', bytes).count() as u64;
            input.consume(length);
        }
    }
}

/// Tracks whether CSV input is inside a quoted field, from the start of a record. Only a field's start opens one.
pub struct Quotes {
    syntax: CsvSyntax,
    last_byte: u8,
    /// The same, but for the spaces of a file that is spaced.
    last_solid_byte: u8,
    is_inside: bool,
    last_quote_closed: bool,
    /// Whether the last byte was a backslash that escapes the next.
    is_escaping: bool,
}

impl Quotes {
    pub fn new(syntax: CsvSyntax) -> Quotes {
        Quotes {
            syntax,
            last_byte: b'\n',
            last_solid_byte: b'\n',
            is_inside: false,
            last_quote_closed: false,
            is_escaping: false,
        }
    }

    pub fn is_inside(&self) -> bool {
        self.is_inside
    }

    /// Advances over `bytes`.
    pub fn pass(&mut self, bytes: &[u8]) {
        match self.syntax.quoting {
            CsvQuoting::Doubled => self.pass_doubled(bytes),
            CsvQuoting::Backslash => self.pass_backslashed(bytes),
            CsvQuoting::None => {}
        }
        self.last_byte = bytes.last().copied().unwrap_or(self.last_byte);
        self.last_solid_byte = self.last_solid_byte_of(bytes);
    }

    fn pass_doubled(&mut self, bytes: &[u8]) {
        for at in memchr_iter(b'"', bytes) {
            let before = if at == 0 { self.last_byte } else { bytes[at - 1] };
            // An escaped quote, `""`, closes the field and at once reopens it.
            let is_doubled = before == b'"' && self.last_quote_closed;
            self.last_quote_closed = self.is_inside;
            self.is_inside = !self.is_inside && (is_doubled || self.starts_field(&bytes[..at]));
        }
    }

    fn pass_backslashed(&mut self, bytes: &[u8]) {
        let mut escaped = self.is_escaping.then_some(0);
        for at in memchr2_iter(b'"', b'\\', bytes) {
            match bytes[at] {
                _ if escaped == Some(at) => {}
                b'"' => self.is_inside = !self.is_inside && self.starts_field(&bytes[..at]),
                _ => escaped = self.is_inside.then_some(at + 1),
            }
        }
        self.is_escaping = escaped == Some(bytes.len());
    }

    fn starts_field(&self, before: &[u8]) -> bool {
        [self.syntax.delimiter, b'\n'].contains(&self.last_solid_byte_of(before))
    }

    fn last_solid_byte_of(&self, bytes: &[u8]) -> u8 {
        bytes.iter().copied().rfind(|&byte| byte != b' ' || !self.syntax.is_spaced).unwrap_or(self.last_solid_byte)
    }
}
