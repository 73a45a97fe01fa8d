//! `COPY ... TO STDOUT`, with which the drivers that build data frames fetch rows. Every other `COPY` is refused.
//!
//! Invariant: in a line of text or CSV, no value can be taken for a delimiter, for the line's end, or for NULL.

use std::ops::Range;

use sqlparser::tokenizer::Token;

use super::command::{is_word, word_of};
use super::error::{Error, Result, code};
use super::types::WireFormat;

/// The text for NULL is written for each such cell, and no limit counts that.
const NULL_BYTES_MAX: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum CopyFormat {
    Binary,
    Lines(LineFormat),
}

/// PostgreSQL's text format, or CSV.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LineFormat {
    is_csv: bool,
    delimiter: u8,
    null: String,
    pub(crate) has_header: bool,
}

/// What a `COPY` reads, as ranges of its words.
pub(super) enum CopySource {
    Query(Range<usize>),
    Table { name: Range<usize>, columns: Option<Range<usize>> },
}

/// Parses a statement whose first word is `COPY`.
pub(super) fn parse(words: &[&Token]) -> Result<(CopySource, CopyFormat)> {
    let target = words.windows(2).rposition(|pair| is_word(pair[0], "to") && is_word(pair[1], "stdout"));
    let Some(to @ 2..) = target else {
        return Err(unsupported(r"COPY is supported only TO STDOUT. For a file, use psql's \copy"));
    };
    let opening = words[..to].iter().position(|word| **word == Token::LParen);
    let source = match opening.filter(|&at| *words[to - 1] == Token::RParen && at + 2 < to) {
        Some(1) => CopySource::Query(2..to - 1),
        Some(at) => CopySource::Table { name: 1..at, columns: Some(at + 1..to - 1) },
        None => CopySource::Table { name: 1..to, columns: None },
    };
    Ok((source, format_of(&words[to + 2..])?))
}

/// Reads options in either syntax: `(FORMAT csv, HEADER true)`, or `WITH CSV HEADER`.
fn format_of(options: &[&Token]) -> Result<CopyFormat> {
    let is_noise = |word: &Token| {
        matches!(word, Token::LParen | Token::RParen | Token::Comma)
            || ["with", "as", "format"].iter().any(|noise| is_word(word, noise))
    };
    let mut words = options.iter().filter(|word| !is_noise(word)).map(|word| word_of(word)).peekable();
    let (mut format, mut has_header, mut delimiter, mut null) = ("text".to_owned(), false, None, None);
    while let Some(option) = words.next() {
        match &*option {
            "text" | "csv" | "binary" => format = option,
            "header" => {
                has_header = words.next_if(|word| ["false", "off", "0"].contains(&&**word)).is_none();
                words.next_if(|word| ["true", "on", "1"].contains(&&**word));
            }
            "delimiter" if let Some(value) = words.next() => delimiter = Some(value),
            "null" if let Some(value) = words.next() => null = Some(value),
            "encoding" if words.next_if(|name| name.replace('-', "").eq_ignore_ascii_case("utf8")).is_some() => {}
            _ => return Err(unsupported(format!("COPY takes FORMAT, HEADER, DELIMITER and NULL, and not {option}"))),
        }
    }
    if format == "binary" {
        return Ok(CopyFormat::Binary);
    }
    let is_csv = format == "csv";
    let delimiter = match *delimiter.as_deref().unwrap_or(if is_csv { "," } else { "\t" }).as_bytes() {
        [byte] if !byte.is_ascii_alphanumeric() && !b"\\\".\r\n".contains(&byte) => byte,
        _ => return Err(unsupported("COPY's delimiter must be one character such as a comma, a bar or a tab")),
    };
    let null = null.unwrap_or_else(|| if is_csv { "" } else { r"\N" }.to_owned());
    if null.len() > NULL_BYTES_MAX || null.contains([delimiter.into(), '"', '\r', '\n']) {
        return Err(unsupported("COPY's NULL must be a short text with no delimiter, quote or line break"));
    }
    Ok(CopyFormat::Lines(LineFormat { is_csv, delimiter, null, has_header }))
}

fn unsupported(why: impl Into<String>) -> Error {
    Error::new(code::FEATURE_NOT_SUPPORTED, why)
}

impl CopyFormat {
    pub(crate) fn wire_format(&self) -> WireFormat {
        if *self == CopyFormat::Binary { WireFormat::Binary } else { WireFormat::Text }
    }
}

impl LineFormat {
    /// Writes one line. `put_text` writes a cell's bare text, or returns false if it is NULL.
    pub(crate) fn put_line<T>(
        &self,
        out: &mut Vec<u8>,
        cells: &[T],
        put_text: impl Fn(&mut Vec<u8>, &T) -> Result<bool>,
    ) -> Result<()> {
        for (index, cell) in cells.iter().enumerate() {
            out.extend((index > 0).then_some(self.delimiter));
            let start = out.len();
            match put_text(out, cell)? {
                true => self.escape(out, start),
                false => out.extend(self.null.as_bytes()),
            }
        }
        out.push(b'\n');
        Ok(())
    }

    /// Escapes the end of `out`, from `start` on, if it needs that.
    fn escape(&self, out: &mut Vec<u8>, start: usize) {
        let escape = if self.is_csv { b'"' } else { b'\\' };
        let is_special = |byte: &u8| [self.delimiter, escape, b'\r', b'\n'].contains(byte);
        // A line of just `\.` ends the data for PostgreSQL.
        let is_reserved = self.is_csv && [self.null.as_bytes(), br"\."].contains(&&out[start..]);
        if !is_reserved && !out[start..].iter().any(is_special) {
            return;
        }
        let (text, quote) = (out[start..].to_vec(), self.is_csv.then_some(b'"'));
        out.truncate(start);
        out.extend(quote);
        for byte in text {
            match (self.is_csv, byte) {
                (true, b'"') => out.extend(b"\"\""),
                (false, b'\r') => out.extend(br"\r"),
                (false, b'\n') => out.extend(br"\n"),
                (false, b'\t') => out.extend(br"\t"),
                (false, _) if is_special(&byte) => out.extend([escape, byte]),
                _ => out.push(byte),
            }
        }
        out.extend(quote);
    }
}
