//! The pages of a column chunk. The `parquet` crate locates and checks them, and decompresses all but Zstandard's.
//!
//! For each chunk, that crate makes a context for compressing and one for decompressing, which takes as long as a small
//! column's pages. Here a thread keeps its context. And a dictionary that is not wanted is not decompressed.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Type};
use parquet::column::page::{Page, PageReader};
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::serialized_reader::SerializedPageReader;
use zstd::zstd_safe::{self, DCtx};

use crate::tables::files::OpenFile;

/// A frame that claims to be larger is left to the `parquet` crate, which compares that with the page's header.
const FRAME_BYTES_MAX: u64 = 16 << 20;

/// A dictionary of over 65,535 entries takes four bytes for each, and their codes two more.
const LARGE_DICTIONARY_BYTES: i64 = 6 << 16;

thread_local! {
    static CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

pub(super) struct Pages<'a> {
    file: &'a OpenFile,
    chunk: &'a ColumnChunkMetaData,
    locations: Option<Vec<PageLocation>>,
    reader: SerializedPageReader<OpenFile>,
    /// Whether `reader` gives pages as they are stored, although they are compressed.
    is_raw: bool,
    /// How many pages have been read or skipped.
    passed: usize,
}

impl<'a> Pages<'a> {
    pub fn open(
        file: &'a OpenFile,
        chunk: &'a ColumnChunkMetaData,
        locations: Option<Vec<PageLocation>>,
    ) -> Result<Self> {
        let is_raw = match chunk.compression() {
            Compression::UNCOMPRESSED => false,
            Compression::ZSTD(_) => true,
            _ => chunk.uncompressed_size() >= LARGE_DICTIONARY_BYTES && chunk.column_type() == Type::BYTE_ARRAY,
        };
        let reader = reader_of(file, chunk, locations.clone(), is_raw)?;
        Ok(Pages { file, chunk, locations, reader, is_raw, passed: 0 })
    }

    /// The first page's bytes and its number of entries, if it is a dictionary of so many `entries`.
    pub fn dictionary(&mut self, entries: RangeInclusive<usize>) -> Result<Option<(Bytes, usize)>> {
        let is_wanted = |page: &Page| page.is_dictionary_page() && entries.contains(&(page.num_values() as usize));
        let Some(page) = self.reader.get_next_page()?.filter(is_wanted) else { return Ok(None) };
        Ok(self.decompress(page)?.map(|page| (page.buffer().clone(), page.num_values() as usize)))
    }

    /// Skips the data pages that end before `row`, without decompressing them. Returns the first row of the next.
    pub fn skip_to(&mut self, row: usize) -> Result<usize> {
        let mut first_row = 0;
        while first_row < row
            && let Some(page_rows) = self.reader.peek_next_page()?.and_then(|page| page.num_levels.or(page.num_rows))
            && first_row + page_rows <= row
        {
            self.reader.skip_next_page()?;
            self.passed += 1;
            first_row += page_rows;
        }
        Ok(first_row)
    }

    pub fn next(&mut self) -> Result<Option<Page>> {
        self.reader.get_next_page()?.map_or(Ok(None), |page| self.decompress(page))
    }

    /// Takes the page that has just been read. If that is in any way unusual, the crate reads it again, and the rest.
    fn decompress(&mut self, mut page: Page) -> Result<Option<Page>> {
        self.passed += 1;
        if !self.is_raw || matches!(self.chunk.compression(), Compression::ZSTD(_)) && inflate(&mut page).is_some() {
            return Ok(Some(page));
        }
        (self.reader, self.is_raw) = (reader_of(self.file, self.chunk, self.locations.take(), false)?, false);
        for page in 1..self.passed {
            // A dictionary that is skipped is only put off.
            if page == 1 { self.reader.get_next_page().map(drop) } else { self.reader.skip_next_page() }?;
        }
        self.reader.get_next_page()
    }
}

fn reader_of(
    file: &OpenFile,
    chunk: &ColumnChunkMetaData,
    locations: Option<Vec<PageLocation>>,
    is_raw: bool,
) -> Result<SerializedPageReader<OpenFile>> {
    let raw =
        is_raw.then(|| chunk.clone().into_builder().set_compression(Compression::UNCOMPRESSED).build()).transpose()?;
    let rows = usize::try_from(chunk.num_values())?;
    SerializedPageReader::new(Arc::new(file.clone()), raw.as_ref().unwrap_or(chunk), rows, locations)
}

/// Decompresses a page that is a Zstandard frame of a stated size.
fn inflate(page: &mut Page) -> Option<()> {
    let (buffer, level_bytes) = match page {
        Page::DataPageV2 { is_compressed: false, .. } => return Some(()),
        Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. } => {
            (buf, *def_levels_byte_len as usize + *rep_levels_byte_len as usize)
        }
        Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
    };
    let (levels, frame) = buffer.split_at_checked(level_bytes)?;
    let size = zstd_safe::get_frame_content_size(frame).ok()?.filter(|&size| size <= FRAME_BYTES_MAX)?;
    let mut bytes = Vec::with_capacity(size as usize);
    CONTEXT.with_borrow_mut(|context| context.decompress(&mut bytes, frame)).ok()?;
    *buffer = if levels.is_empty() { bytes } else { [levels, &bytes].concat() }.into();
    Some(())
}
