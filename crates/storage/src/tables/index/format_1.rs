//! Reads, from an index of format 1, what is needed to index its table again.

use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;
use serde::Deserialize;

const HEADER: &[u8] = b"FLTABLE\x03";

/// The fields with which such an index begins.
#[derive(Deserialize)]
pub struct FirstIndex {
    path: String,
    schema: Option<String>,
    skip_bad_records: bool,
    _format: u8,
    _folder: String,
    /// Each one's path, size and time of change.
    files: Vec<(String, u64, i128)>,
}

impl FirstIndex {
    /// Decodes the stored `bytes`.
    pub fn read(bytes: &[u8]) -> Result<FirstIndex, Failure> {
        let layout = bytes.strip_prefix(HEADER).and_then(|frame| zstd::decode_all(frame).ok());
        let index = layout.and_then(|layout| Some(postcard::take_from_bytes(&layout).ok()?.0));
        index.ok_or_else(|| Failure::Permanent("an index of format 1 is damaged: restore it".to_owned()))
    }

    /// How the table was added.
    pub fn definition(self) -> TableDefinition {
        let FirstIndex { path, schema, skip_bad_records, .. } = self;
        TableDefinition { path, schema, skip_bad_records, ..TableDefinition::default() }
    }

    /// The names of its files, without their folders, in the order of their rows.
    pub fn file_names(&self) -> impl Iterator<Item = &str> {
        self.files.iter().filter_map(|(path, ..)| path.rsplit('/').next())
    }
}
