//! Splits a CSV record into its fields.

use csv_core::{Reader, ReaderBuilder, Terminator};

use super::records::Record;

pub struct CsvParser {
    reader: Reader,
    unquoted: Vec<u8>,
    ends: Vec<usize>,
}

impl CsvParser {
    pub fn new(delimiter: u8) -> CsvParser {
        let mut reader = ReaderBuilder::new().delimiter(delimiter).terminator(Terminator::Any(b'\n')).build();
        // `csv_core` strips a byte order mark from its first input, which here may come from the middle of a file. Feed
        // it an empty line first.
        reader.read_record(b"\n", &mut [0], &mut [0]);
        CsvParser { reader, unquoted: Vec::new(), ends: Vec::new() }
    }

    /// The record's fields, or why it is bad. An empty field is null, and a blank line has one of those.
    pub fn fields(&mut self, record: &Record) -> Result<impl ExactSizeIterator<Item = Option<&str>>, String> {
        if record.is_cut_short {
            return Err("a quote is opened and never closed".to_owned());
        }
        // Size the buffers for the worst case, so that one call parses the whole record.
        let room = record.bytes.len() + 2;
        if self.unquoted.len() < room {
            self.unquoted.resize(room, 0);
            self.ends.resize(room, 0);
        }
        let (length, count) = if record.bytes.is_empty() {
            self.ends[0] = 0;
            (0, 1)
        } else {
            let (_, _, length, count) = self.reader.read_record(record.bytes, &mut self.unquoted, &mut self.ends);
            // The record comes without its line ending, which the parser needs to finish the last field.
            self.reader.read_record(b"\n", &mut self.unquoted[length..], &mut self.ends[count..]);
            (length, count + 1)
        };
        let ends = &self.ends[..count];
        let text = str::from_utf8(&self.unquoted[..length]).ok();
        let text = text.filter(|text| ends.iter().all(|&end| text.is_char_boundary(end))).ok_or("it is not UTF-8")?;
        let mut start = 0;
        Ok(ends.iter().map(move |&end| {
            let field = &text[std::mem::replace(&mut start, end)..end];
            (!field.is_empty()).then_some(field)
        }))
    }
}
