//! The stored form of an index: a header, and one checksummed zstd frame that holds its *root*.
//!
//! The root lists the version's parts. It holds them too, unless they are stored beside it.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::Write;
use std::sync::Arc;

use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use firstlight_model::{Failure, TableVersion, stored};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

use super::{Index, IndexedFiles, Layout, Part, PartId, READING_RULES, flat};

const MAGIC: &[u8] = b"FLTABLE";
const ENCODING_VERSION: u8 = 6;

/// A decoded root, which may still lack some of its parts.
pub struct IndexRoot {
    version: TableVersion,
    /// It has no files yet.
    index: Index,
    listed: Vec<PartId>,
    held: Vec<Arc<Part>>,
}

impl Index {
    /// The digest of all that the index says.
    pub fn digest(&self) -> TableVersion {
        TableVersion(xxh3_128(&stored::encode(&self.description())))
    }

    /// The root of this `version`, holding these of its parts.
    pub fn encode(&self, version: TableVersion, held: &[Arc<Part>]) -> Bytes {
        compressed([MAGIC, &[ENCODING_VERSION]].concat(), &(version, self.description(), held))
    }

    /// The layout, the schema as an empty Arrow stream, and the list of parts.
    fn description(&self) -> (&Layout, Vec<u8>, Vec<PartId>) {
        let schema = StreamWriter::try_new(Vec::new(), &self.schema).and_then(StreamWriter::into_inner);
        let parts = self.layout.files.parts().iter().map(|part| part.id());
        (&self.layout, schema.expect("a schema can be written to memory"), parts.collect())
    }
}

impl IndexRoot {
    /// Decodes an index that this release or an earlier one has stored.
    pub fn from_bytes(bytes: &[u8]) -> Result<IndexRoot, Failure> {
        match bytes.strip_prefix(MAGIC) {
            Some([ENCODING_VERSION, frame @ ..]) => {
                let (version, (layout, schema, listed), held): (_, (_, Vec<u8>, _), _) = decompressed(frame)?;
                let schema = StreamReader::try_new(&schema[..], None).map_err(damaged)?.schema();
                Ok(IndexRoot { version, index: Index { layout, schema }, listed, held })
            }
            Some([version, frame @ ..]) if flat::VERSIONS.contains(version) => {
                let mut index = flat::read(*version, frame).map_err(damaged)?;
                let held = std::mem::take(&mut index.layout.files).parts().to_vec();
                let listed = held.iter().map(|part| part.id()).collect();
                Ok(IndexRoot { version: TableVersion(xxh3_128(bytes)), index, listed, held })
            }
            Some([version, ..]) => Err(Failure::Permanent(format!(
                "a table's index has version {version}, and this release reads version {ENCODING_VERSION}: \
                 run `firstlight table add` again"
            ))),
            _ => Err(damaged("it has no header")),
        }
    }

    /// The parts that are stored beside the root in `bytes`. Any other kind of index has none.
    pub fn parts_beside(bytes: &[u8]) -> Result<Vec<PartId>, Failure> {
        if !matches!(bytes.strip_prefix(MAGIC), Some([ENCODING_VERSION, ..])) {
            return Ok(Vec::new());
        }
        Ok(IndexRoot::from_bytes(bytes)?.missing_parts().to_vec())
    }

    /// The parts that are stored beside it.
    pub fn missing_parts(&self) -> &[PartId] {
        if self.held.is_empty() { &self.listed } else { &[] }
    }

    /// The whole index and its version, given the [missing parts](IndexRoot::missing_parts) in any order.
    pub(in crate::tables) fn complete(self, missing: Vec<Arc<Part>>) -> Result<(Index, TableVersion), Failure> {
        let IndexRoot { version, mut index, listed, held } = self;
        let parts: HashMap<_, _> = held.into_iter().chain(missing).map(|part| (part.id(), part)).collect();
        let parts = listed.iter().map(|id| parts.get(id).cloned().ok_or_else(|| damaged("it lacks a part")));
        let layout = &mut index.layout;
        layout.files = IndexedFiles::new(parts.collect::<Result<_, _>>()?);
        layout.is_outdated |=
            layout.has_unchecked_statistics() || layout.has_unchecked_text() || layout.lacks_start_digests();
        index.layout.is_outdated |= index.reading_rules().is_some_and(|edition| edition < READING_RULES);
        Ok((index, version))
    }
}

/// Appends a stored record to `header`, as a checksummed zstd frame.
pub(super) fn compressed(header: Vec<u8>, record: &impl Serialize) -> Bytes {
    let frame = zstd::Encoder::new(header, 1).and_then(|mut frame| {
        frame.include_checksum(true)?;
        frame.write_all(&stored::encode(record))?;
        frame.finish()
    });
    frame.expect("a frame can be written to memory").into()
}

pub(super) fn decompressed<T: DeserializeOwned>(frame: &[u8]) -> Result<T, Failure> {
    stored::decode(&zstd::decode_all(frame).map_err(damaged)?)
}

fn damaged(why: impl Display) -> Failure {
    Failure::Transient(format!("a table's index is damaged ({why}): add the table again"))
}
