//! Splits an uncompressed text file into blocks of whole records.
//!
//! From the middle of a CSV file, a newline that ends a record cannot be told from one inside quotes. So nothing is
//! guessed: quotes are tracked from the start of the file, by the same [`Quotes`] that later delimits the records.

use std::io::{self, BufRead, BufReader};
use std::ops::Range;

use memchr::memchr;

use super::records::{BYTE_ORDER_MARK, Quotes};
use crate::tables::dialect::CsvSyntax;
use crate::tables::files::OpenFile;

const CSV_BUFFER_BYTES: u64 = 128 << 10;
const JSON_BUFFER_BYTES: u64 = 4 << 10;

/// Ranges that cover the file. All but the last are at least `block_bytes` long. JSON has no `csv`.
pub fn split(file: &OpenFile, csv: Option<CsvSyntax>, block_bytes: u64) -> io::Result<Vec<Range<u64>>> {
    let mut blocks = Vec::new();
    let mut start = 0;
    while start < file.size_bytes() {
        let end = end_of_block(file, csv, start..start + block_bytes)?;
        blocks.push(start..end);
        start = end;
    }
    Ok(blocks)
}

/// The end of the record that holds the last byte of `least`, a range that must start at a record boundary.
fn end_of_block(file: &OpenFile, csv: Option<CsvSyntax>, least: Range<u64>) -> io::Result<u64> {
    if least.end >= file.size_bytes() {
        return Ok(file.size_bytes());
    }
    let last = least.end - 1;
    let mut quotes = csv.map(Quotes::new);
    // A JSON record contains no newline, so the search can start at the end of the range.
    let (mut position, buffer_bytes) =
        if quotes.is_some() { (least.start, CSV_BUFFER_BYTES) } else { (last, JSON_BUFFER_BYTES) };
    let mut input = BufReader::with_capacity(buffer_bytes as usize, file.stream(position..file.size_bytes()));
    if position == 0 && input.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        input.consume(BYTE_ORDER_MARK.len());
        position = BYTE_ORDER_MARK.len() as u64;
    }
    loop {
        let bytes = input.fill_buf()?;
        if bytes.is_empty() {
            return Ok(file.size_bytes());
        }
        let too_early = last.saturating_sub(position).min(bytes.len() as u64) as usize;
        let newline = memchr(b'\n', &bytes[too_early..]);
        let passed = newline.map_or(bytes.len(), |at| too_early + at + 1);
        if let Some(quotes) = &mut quotes {
            quotes.pass(&bytes[..passed]);
        }
        input.consume(passed);
        position += passed as u64;
        if newline.is_some() && !quotes.as_ref().is_some_and(Quotes::is_inside) {
            return Ok(position);
        }
    }
}
