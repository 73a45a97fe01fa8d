//! One column's block statistics, compressed in pages. They stay so in memory, and a page is decoded when it is needed.
//!
//! A page is an Arrow stream of one batch. Neighbouring values mostly differ only in their low bytes, so the stream's bytes
//! are split into eight planes before zstd sees them.

use std::ops::Range;

use arrow::array::{RecordBatch, UInt64Array};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use firstlight_model::Memo;
use serde::{Deserialize, Serialize};

use crate::tables::ColumnStatistics;

/// The blocks in a page, which is also a zone of a large table.
pub const PAGE_BLOCKS: usize = 1024;

/// The statistics of so few blocks are kept once decoded. Every query of a stream joins those of its latest files.
const KEPT_BLOCKS_MAX: usize = 64;

const PLANES: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct PagedStatistics {
    type_name: String,
    blocks: usize,
    /// Empty if `decoded` was given instead.
    pages: Vec<Bytes>,
    /// A page with an entry for each of `pages`, if there are several.
    summary: Option<Bytes>,
    #[serde(skip)]
    decoded: Memo<Box<ColumnStatistics>>,
    #[serde(skip)]
    decoded_summary: Memo<Box<ColumnStatistics>>,
}

impl PagedStatistics {
    /// Statistics that will not be stored or kept, and so are not worth compressing.
    pub fn plain(statistics: ColumnStatistics) -> PagedStatistics {
        PagedStatistics {
            type_name: String::new(),
            blocks: statistics.min.len(),
            pages: Vec::new(),
            summary: None,
            decoded: Box::new(statistics).into(),
            decoded_summary: Memo::default(),
        }
    }

    /// Compresses the statistics of blocks that have so many `rows`.
    pub fn packed(statistics: &ColumnStatistics, rows: &UInt64Array) -> Result<PagedStatistics, ArrowError> {
        let blocks = rows.len();
        let pages = (0..blocks.max(1)).step_by(PAGE_BLOCKS);
        let pages = pages.map(|first| pack(&statistics.slice(first, PAGE_BLOCKS.min(blocks - first))));
        Ok(PagedStatistics {
            type_name: statistics.min.data_type().to_string(),
            blocks,
            pages: pages.collect::<Result<_, _>>()?,
            summary: (blocks > PAGE_BLOCKS).then(|| pack(&statistics.merged(PAGE_BLOCKS, rows)?)).transpose()?,
            decoded: Memo::default(),
            decoded_summary: Memo::default(),
        })
    }

    pub fn has_type(&self, data_type: &DataType) -> bool {
        self.type_name == data_type.to_string()
    }

    /// An entry for each of these blocks.
    pub fn of_blocks(&self, blocks: Range<usize>) -> ColumnStatistics {
        if self.pages.is_empty() || self.blocks <= KEPT_BLOCKS_MAX {
            return self.decoded.get_or_make(|| unpack(&self.pages).into()).slice(blocks.start, blocks.len());
        }
        let first = (blocks.start / PAGE_BLOCKS).min(self.pages.len() - 1);
        let end = blocks.end.div_ceil(PAGE_BLOCKS).max(first + 1);
        unpack(&self.pages[first..end]).slice(blocks.start - first * PAGE_BLOCKS, blocks.len())
    }

    /// An entry for each page. `rows` gives those of every block.
    pub fn of_pages(&self, rows: impl FnOnce() -> UInt64Array) -> &ColumnStatistics {
        self.decoded_summary.get_or_make(|| match &self.summary {
            Some(summary) => unpack(std::slice::from_ref(summary)).into(),
            None => self.of_blocks(0..self.blocks).merged(PAGE_BLOCKS, &rows()).expect("bounds can be taken").into(),
        })
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.pages.iter().chain(&self.summary).map(Bytes::len).sum::<usize>()
    }
}

fn pack(statistics: &ColumnStatistics) -> Result<Bytes, ArrowError> {
    let batch = RecordBatch::try_from_iter(statistics.to_arrays()?.map(|array| ("", array)))?;
    let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema())?;
    stream.write(&batch)?;
    // Arrow pads every message to a multiple of eight bytes.
    let stream = stream.into_inner()?;
    let words = stream.as_chunks::<PLANES>().0;
    let planes: [Vec<u8>; PLANES] = std::array::from_fn(|plane| words.iter().map(|word| word[plane]).collect());
    Ok(Bytes::copy_from_slice(&zstd::bulk::compress(&planes.concat(), 1)?))
}

fn unpack(pages: &[Bytes]) -> ColumnStatistics {
    let unpack_one = |page: &Bytes| {
        let length = zstd::zstd_safe::get_frame_content_size(page).ok().flatten().unwrap_or(0) as usize;
        let (planes, mut stream) = (zstd::bulk::decompress(page, length)?, vec![[0; PLANES]; length / PLANES]);
        for (plane, bytes) in planes.chunks(stream.len()).enumerate() {
            stream.iter_mut().zip(bytes).for_each(|(word, &byte)| word[plane] = byte);
        }
        let batches = StreamReader::try_new(stream.as_flattened(), None)?.collect::<Result<Vec<_>, _>>()?;
        ColumnStatistics::from_arrays(&batches[0].columns().as_chunks().0[0])
    };
    let pages = pages.iter().map(unpack_one).collect::<Result<Vec<_>, ArrowError>>();
    let joined = pages.and_then(|pages| ColumnStatistics::concat(pages[0].min.data_type(), &pages));
    joined.expect("a page is as `pack` made it, since its part has passed its checksum")
}
