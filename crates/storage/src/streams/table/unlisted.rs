//! Finds the files of records that an old copy of the shared store holds, but its checkpoint does not list yet.
//!
//! Invariant: a file's footer gives the number of its first row only if all its rows come from decisions. Those never
//! change, so such a file holds the right rows for its numbers, whether or not a manifest ever listed it.

use std::cmp::Reverse;
use std::collections::HashSet;

use firstlight_model::Failure;
use firstlight_model::stream::parts::TablePart;
use parquet::file::metadata::KeyValue;

use super::{Manifest, StreamTable, off_the_runtime};
use crate::streams::Stream;
use crate::tables::SealedFooter;

const FIRST_ROW_KEY: &str = "firstlight.first_row";

/// What a footer holds to say that its file starts at this row of its partition.
pub(super) fn first_row_entry(first_row: u64) -> KeyValue {
    KeyValue::new(FIRST_ROW_KEY.to_owned(), first_row.to_string())
}

impl Stream {
    /// Extends a checkpoint's `manifest` with the `stored` files of records that were written after it, and with gaps
    /// between them. No row is listed twice, and none beyond the `decided_rows` that the table took from decisions.
    pub(super) async fn add_unlisted_files(
        &self,
        partition: u32,
        manifest: &mut Manifest,
        decided_rows: u64,
        stored: &HashSet<String>,
    ) -> Result<(), Failure> {
        let folder = StreamTable::Records.key(self.id(), "");
        let mut files = Vec::new();
        for key in stored {
            let Some(name) = key.strip_prefix(&folder) else { continue };
            let Some(serial) = serial_of(name, partition).filter(|&serial| serial >= manifest.serial) else { continue };
            let location = self.stores.store.true_location_of(key);
            let footer = match off_the_runtime(move || SealedFooter::read(&location)).await {
                // The copy may have been made while the file was being written.
                Err(Failure::Permanent(why)) => {
                    tracing::warn!(stream = self.name(), why, "a file in the old copy of the store is unreadable");
                    continue;
                }
                footer => footer?,
            };
            let Some(first_row) = footer.value(FIRST_ROW_KEY).and_then(|it| it.parse::<u64>().ok()) else { continue };
            let (name, rows, bytes) = (name.to_owned(), footer.rows, footer.file_bytes);
            files.push((first_row, serial, TablePart::file(name, rows, bytes)));
        }
        // Of two files that start at one row, the earlier writer's was not committed, and the next file follows the other.
        files.sort_by_key(|&(first_row, serial, _)| (first_row, Reverse(serial)));
        let parts = &mut manifest.parts[StreamTable::Records as usize];
        let mut end: u64 = parts.iter().map(|part| part.rows).sum();
        for (first_row, _, part) in files {
            if first_row >= end && first_row + part.rows <= decided_rows {
                parts.extend((end < first_row).then(|| TablePart::gap(first_row - end)));
                end = first_row + part.rows;
                parts.push(part);
            }
        }
        Ok(())
    }
}

/// The serial in the name of a file of this partition, which is `PARTITION-SERIAL-EPOCH.parquet`.
fn serial_of(name: &str, partition: u32) -> Option<u64> {
    let rest = name.strip_suffix(".parquet")?.strip_prefix(&format!("{partition}-"))?;
    rest.split_once('-')?.0.parse().ok()
}
