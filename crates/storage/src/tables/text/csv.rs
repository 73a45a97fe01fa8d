//! Splits a CSV record into its fields, strictly: a closing quote must end its field.
//!
//! Invariant: this parser and [`Quotes`](super::records::Quotes) agree on which bytes are inside quotes.

use std::ops::Range;

use firstlight_model::api::CsvQuoting;
use memchr::{memchr, memchr2};

use super::records::Record;
use crate::tables::dialect::CsvSyntax;

pub const QUOTING_ADVICE: &str = "Fix the record, or add the table with --quoting backslash if a quote inside quotes is \
     written \\\" (as by Spark), --quoting doubled if it is written \"\", or --quoting none if quotes are plain text";

/// Why a record cannot be split into fields.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CsvError {
    NotUtf8,
    UnclosedQuote,
    TextAfterQuote,
}

impl CsvError {
    pub fn why(self) -> &'static str {
        match self {
            CsvError::NotUtf8 => "it is not UTF-8",
            CsvError::UnclosedQuote => "a quote is opened and never closed",
            CsvError::TextAfterQuote => "a closing quote is followed by more text",
        }
    }
}

pub struct CsvParser {
    syntax: CsvSyntax,
    /// The contents of the latest record's quoted fields.
    unquoted: Vec<u8>,
    fields: Vec<FieldPlace>,
}

enum FieldPlace {
    InRecord(Range<usize>),
    InUnquoted(Range<usize>),
}

impl CsvParser {
    pub fn new(syntax: CsvSyntax) -> CsvParser {
        CsvParser { syntax, unquoted: Vec::new(), fields: Vec::new() }
    }

    /// The record's fields. An empty field is null unless it is quoted, and a blank line has one null.
    pub fn fields<'a>(
        &'a mut self,
        record: &Record<'a>,
    ) -> Result<impl ExactSizeIterator<Item = Option<&'a str>> + use<'a>, CsvError> {
        self.split(record.bytes)?;
        let text = str::from_utf8(record.bytes).map_err(|_| CsvError::NotUtf8)?;
        let unquoted = str::from_utf8(&self.unquoted).map_err(|_| CsvError::NotUtf8)?;
        // Delimiters, quotes and escapes are ASCII, so every range ends between characters.
        Ok(self.fields.iter().map(move |place| match place {
            FieldPlace::InRecord(range) => (!range.is_empty()).then(|| &text[range.clone()]),
            FieldPlace::InUnquoted(range) => Some(&unquoted[range.clone()]),
        }))
    }

    fn split(&mut self, bytes: &[u8]) -> Result<(), CsvError> {
        self.unquoted.clear();
        self.fields.clear();
        let (CsvSyntax { delimiter, quoting, is_spaced }, mut at) = (self.syntax, 0);
        loop {
            if is_spaced {
                at += bytes[at..].iter().take_while(|&&byte| byte == b' ').count();
            }
            if bytes.get(at) == Some(&b'"') && quoting != CsvQuoting::None {
                let start = self.unquoted.len();
                at = self.unquote(bytes, at + 1)?;
                self.fields.push(FieldPlace::InUnquoted(start..self.unquoted.len()));
                at += bytes[at..].iter().take_while(|&&byte| matches!(byte, b' ' | b'\r') && byte != delimiter).count();
            } else {
                let length = bytes[at..].iter().take_while(|&&byte| byte != delimiter).count();
                let kept = if is_spaced { bytes[at..at + length].trim_ascii_end().len() } else { length };
                self.fields.push(FieldPlace::InRecord(at..at + kept));
                at += length;
            }
            match bytes.get(at) {
                None => return Ok(()),
                Some(&byte) if byte == delimiter => at += 1,
                Some(_) => return Err(CsvError::TextAfterQuote),
            }
        }
    }

    /// Copies the contents of a quoted field that start `at`, and returns the position after its closing quote.
    fn unquote(&mut self, bytes: &[u8], mut at: usize) -> Result<usize, CsvError> {
        let has_backslashes = self.syntax.quoting == CsvQuoting::Backslash;
        loop {
            let rest = &bytes[at..];
            let found = if has_backslashes { memchr2(b'"', b'\\', rest) } else { memchr(b'"', rest) };
            let found = found.ok_or(CsvError::UnclosedQuote)?;
            self.unquoted.extend_from_slice(&rest[..found]);
            let (byte, length) = match rest[found..] {
                [b'\\', escaped @ (b'"' | b'\\'), ..] => (escaped, 2),
                [b'\\', ..] => (b'\\', 1),
                [b'"', b'"', ..] if !has_backslashes => (b'"', 2),
                _ => return Ok(at + found + 1),
            };
            self.unquoted.push(byte);
            at += found + length;
        }
    }
}
