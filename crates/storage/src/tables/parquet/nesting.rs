//! Refuses a footer whose schema is nested too deeply, before the `parquet` crate builds its tree.
//!
//! Invariant: no footer can overflow a stack. The crate recurses for each level, and a stack overflow cannot be caught.
//! So the footer's Thrift, in which the schema is a flat list, is walked here first.

use bytes::{Buf, Bytes};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::reader::{ChunkReader, Length};

use crate::tables::files::OpenFile;

/// A query's types may have 32 levels, and a list takes two of Parquet's.
const SCHEMA_DEPTH_MAX: usize = 66;

/// Parquet's own structures nest about eight deep.
const THRIFT_DEPTH_MAX: usize = 32;

/// The ids of `FileMetaData.schema` and `SchemaElement.num_children`.
const SCHEMA: i64 = 2;
const CHILDREN: i64 = 5;

const LIST: u8 = 9;

/// A file whose footer is checked as the crate reads it, so that the check costs no request.
pub(super) struct DepthChecked<'a>(pub(super) &'a OpenFile);

impl Length for DepthChecked<'_> {
    fn len(&self) -> u64 {
        self.0.len()
    }
}

impl ChunkReader for DepthChecked<'_> {
    type T = <OpenFile as ChunkReader>::T;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.0.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let bytes = self.0.get_bytes(start, length)?;
        if start + (length + FOOTER_SIZE) as u64 != self.len() {
            return Ok(bytes);
        }
        let why = match schema_depth(&mut &bytes[..]) {
            Some(..=SCHEMA_DEPTH_MAX) => return Ok(bytes),
            Some(depth) => format!("its columns are nested {depth} deep, and may be {SCHEMA_DEPTH_MAX}; flatten them"),
            None => "its footer is corrupt".to_owned(),
        };
        Err(ParquetError::General(why))
    }
}

fn schema_depth(footer: &mut &[u8]) -> Option<usize> {
    let mut deepest = 0;
    each_field(footer, |bytes, id, kind| {
        if id != SCHEMA {
            return skip(bytes, kind, 0);
        }
        // For each enclosing group, how many of its children are still to come.
        let mut open: Vec<i64> = Vec::new();
        for _ in 0..list_head(bytes).filter(|_| kind == LIST)?.0 {
            let mut children = 0;
            each_field(bytes, |bytes, id, kind| match id {
                CHILDREN => integer(bytes).map(|count| children = count),
                _ => skip(bytes, kind, 0),
            })?;
            while open.pop_if(|left| *left <= 0).is_some() {}
            open.last_mut().into_iter().for_each(|left| *left -= 1);
            deepest = deepest.max(open.len());
            open.push(children);
        }
        Some(())
    })?;
    Some(deepest)
}

/// Calls `read` with the id and the type of each field of a struct, in Thrift's compact protocol.
fn each_field(bytes: &mut &[u8], mut read: impl FnMut(&mut &[u8], i64, u8) -> Option<()>) -> Option<()> {
    let mut id = 0_i64;
    loop {
        let head = bytes.try_get_u8().ok()?;
        if head & 15 == 0 {
            return Some(());
        }
        id = if head >> 4 == 0 { (integer(bytes)? as i16).into() } else { id + i64::from(head >> 4) };
        read(bytes, id, head & 15)?;
    }
}

fn skip(bytes: &mut &[u8], kind: u8, depth: usize) -> Option<()> {
    // A Boolean field has its value in its type, but a Boolean item takes a byte.
    let skip_item = |bytes: &mut &[u8], kind: u8| skip(bytes, if matches!(kind, 1 | 2) { 3 } else { kind }, depth + 1);
    let length = match kind {
        _ if depth > THRIFT_DEPTH_MAX => return None,
        1 | 2 => 0,
        3 => 1,
        4..=6 => return varint(bytes).map(drop),
        7 => 8,
        8 => varint(bytes)? as usize,
        LIST | 10 => {
            let (count, kind) = list_head(bytes)?;
            return (0..count).try_for_each(|_| skip_item(bytes, kind));
        }
        11 => {
            let count = varint(bytes)?;
            let kinds = if count == 0 { 0 } else { bytes.try_get_u8().ok()? };
            return (0..count)
                .try_for_each(|_| skip_item(bytes, kinds >> 4).and_then(|()| skip_item(bytes, kinds & 15)));
        }
        12 => return each_field(bytes, |bytes, _, kind| skip(bytes, kind, depth + 1)),
        13 => 16,
        _ => return None,
    };
    bytes.split_off(..length).map(drop)
}

/// The number of a list's items, and their type.
fn list_head(bytes: &mut &[u8]) -> Option<(u64, u8)> {
    let head = bytes.try_get_u8().ok()?;
    Some((if head >> 4 == 15 { varint(bytes)? } else { (head >> 4).into() }, head & 15))
}

fn integer(bytes: &mut &[u8]) -> Option<i64> {
    varint(bytes).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = bytes.try_get_u8().ok()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
