//! A packed column as the bytes of a cache file. Its tiles are used where they lie in those bytes.
//!
//! The file is a series of sections, each a 64-bit length and that many bytes, padded to a multiple of eight. It is read
//! only by the build that wrote it, and only once its checksum has matched.

use std::sync::Arc;

use arrow::array::{ArrayRef, MutableArrayData, RecordBatch, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::numbers::{Frame, Numbers, Offsets};
use super::tiles::{Lane, Tiles};
use super::{PackedColumn, Values};

const ALIGNMENT: usize = size_of::<u64>();

/// Says which sections follow a column's header and its NULLs.
#[derive(Serialize, Deserialize)]
enum Shape {
    Narrow(Frame),
    Wide(Frame),
    Dictionary,
    Unpacked,
}

impl PackedColumn {
    pub(in crate::tables) fn to_bytes(&self) -> Result<Vec<u8>, ArrowError> {
        let mut file = Vec::with_capacity(self.bytes() + 1024);
        self.write(&mut file).map(|()| file)
    }

    /// The inverse of [`PackedColumn::to_bytes`], for a column whose values have this type.
    pub(in crate::tables) fn from_bytes(bytes: Bytes, data_type: &DataType) -> Option<Arc<PackedColumn>> {
        let is_aligned = bytes.as_ptr().cast::<u64>().is_aligned();
        Sections(if is_aligned { bytes.into() } else { Buffer::from(&bytes[..]) }).column(data_type).map(Arc::new)
    }

    fn write(&self, file: &mut Vec<u8>) -> Result<(), ArrowError> {
        let shape = match &self.values {
            Values::Numbers(Numbers { frame, offsets: Offsets::Narrow(_) }) => Shape::Narrow(*frame),
            Values::Numbers(Numbers { frame, offsets: Offsets::Wide(_) }) => Shape::Wide(*frame),
            Values::Dictionary { .. } => Shape::Dictionary,
            Values::Unpacked(_) => Shape::Unpacked,
        };
        write_section(file, &postcard::to_stdvec(&(self.rows, shape)).expect("plain data always serialises"));
        write_section(file, &self.nulls.as_ref().map(|nulls| nulls.inner().sliced()).unwrap_or_default());
        match &self.values {
            Values::Numbers(Numbers { offsets: Offsets::Narrow(tiles), .. }) => write_tiles(file, tiles),
            Values::Numbers(Numbers { offsets: Offsets::Wide(tiles), .. }) => write_tiles(file, tiles),
            Values::Dictionary { codes, entries } => {
                write_tiles(file, codes);
                entries.write(file)?;
            }
            Values::Unpacked(array) => {
                let batch = RecordBatch::try_from_iter_with_nullable([("", array.clone(), true)])?;
                let mut stream = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
                stream.write(&batch)?;
                write_section(file, &stream.into_inner()?);
            }
        }
        Ok(())
    }
}

fn write_section(file: &mut Vec<u8>, bytes: &[u8]) {
    file.extend((bytes.len() as u64).to_le_bytes());
    file.extend_from_slice(bytes);
    file.resize(file.len().next_multiple_of(ALIGNMENT), 0);
}

fn write_tiles<L: Lane>(file: &mut Vec<u8>, tiles: &Tiles<L>) {
    [&tiles.minima, &tiles.maxima, &tiles.words].into_iter().for_each(|lanes| write_section(file, lanes.inner()));
}

/// The sections that have not been read yet.
struct Sections(Buffer);

impl Sections {
    fn next(&mut self) -> Option<Buffer> {
        let length = u64::from_le_bytes(*self.0.first_chunk()?) as usize;
        let end = length.checked_next_multiple_of(ALIGNMENT).filter(|&padded| padded < self.0.len())? + ALIGNMENT;
        let section = self.0.slice_with_length(ALIGNMENT, length);
        self.0 = self.0.slice(end);
        Some(section)
    }

    fn tiles<L: Lane>(&mut self, rows: usize) -> Option<Tiles<L>> {
        Some(Tiles { rows, minima: self.next()?.into(), maxima: self.next()?.into(), words: self.next()?.into() })
    }

    fn array(&mut self) -> Option<ArrayRef> {
        let data = StreamReader::try_new(&self.next()?[..], None).ok()?.next()?.ok()?.column(0).to_data();
        // The stream's buffers share one allocation, which the cache would count once for each of them.
        let mut copy = MutableArrayData::new(vec![&data], false, data.len());
        copy.try_extend(0, 0, data.len()).ok()?;
        Some(make_array(copy.freeze()))
    }

    fn column(&mut self, data_type: &DataType) -> Option<PackedColumn> {
        let (rows, shape) = postcard::from_bytes(&self.next()?).ok()?;
        let nulls = Some(self.next()?).filter(|bits| !bits.is_empty());
        let mut nulls = nulls.map(|bits| NullBuffer::new(BooleanBuffer::new(bits, 0, rows)));
        let values = match shape {
            Shape::Narrow(frame) => Values::Numbers(Numbers { frame, offsets: Offsets::Narrow(self.tiles(rows)?) }),
            Shape::Wide(frame) => Values::Numbers(Numbers { frame, offsets: Offsets::Wide(self.tiles(rows)?) }),
            Shape::Dictionary => {
                let (mut codes, entries) = (self.tiles(rows)?, Arc::new(self.column(data_type)?));
                // Entries that were copied out of the file must not be held a second time through the codes.
                if matches!(entries.values, Values::Unpacked(_)) {
                    [&mut codes.minima, &mut codes.maxima, &mut codes.words]
                        .into_iter()
                        .for_each(|it| *it = it.to_vec().into());
                    nulls = nulls.map(|it| NullBuffer::new(BooleanBuffer::new(Buffer::from(it.validity()), 0, rows)));
                }
                Values::Dictionary { codes, entries }
            }
            Shape::Unpacked => return Some(PackedColumn::pack(&self.array()?)),
        };
        Some(PackedColumn { data_type: data_type.clone(), rows, nulls, values })
    }
}
