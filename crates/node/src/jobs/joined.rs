//! A continuous query's own copy of the tables that it joins to, which outlives any change to their files.
//!
//! The object `joined/NONCE/VERSION/BLOCK` in the shared store holds one block of one table. Its first frame lists the
//! columns that were copied, each later one is a batch in Arrow's IPC format, and the last counts the skipped records.
//!
//! Invariant: the copy is whole before the plan is stored, and gives the rows that the table's files gave. So a node
//! that must go back to the files, for a block that the copy lacks, gets the same rows or an error.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use firstlight_compute::budget;
use firstlight_model::{BlockId, Failure, Plan};
use firstlight_sql::JoinedRows;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::tables::{BlockRows, Table};
use tokio::runtime::Handle;

use crate::cluster::wire::{decode, encode};

/// Where the copies are in the shared store.
pub(crate) const JOINED: &str = "joined";

/// The name of a plan's folder below [`JOINED`].
pub(crate) fn folder_of(plan: &Plan) -> String {
    format!("{:016x}", plan.nonce)
}

/// Copies what `plan` reads of one table. It blocks.
pub(crate) fn copy(store: &SharedStore, plan: &Plan, joined: &JoinedRows) -> Result<(), Failure> {
    let (runtime, prefix) = (Handle::current(), prefix_of(plan, &joined.table));
    let columns = Vec::from_iter(joined.columns.iter().copied());
    for block in joined.table.reading_ahead(joined.blocks.iter().copied().collect(), &columns) {
        let mut writer = store.writer(&format!("{prefix}/{block}"))?;
        runtime.block_on(writer.write(encode(&columns)))?;
        let mut batches = joined.table.batches(block, &columns)?;
        for batch in batches.by_ref() {
            budget::check()?;
            runtime.block_on(writer.write(to_ipc(&batch?).map_err(unusable)?))?;
        }
        runtime.block_on(writer.write(encode(&batches.skipped_records())))?;
        runtime.block_on(writer.finish())?;
    }
    Ok(())
}

/// `table`, as `plan` is to read it.
pub(super) fn reading_copy(store: &SharedStore, plan: &Plan, table: &Table) -> Arc<Table> {
    let (store, runtime, prefix) = (store.clone(), Handle::current(), prefix_of(plan, table));
    let read = move |block: BlockId, columns: &[usize]| {
        let frames = match runtime.block_on(frames_of(&store, &format!("{prefix}/{block}"))) {
            Err(Failure::Damaged(_)) => return Ok(None),
            frames => frames?,
        };
        let [copied, batches @ .., skipped_records] = &frames[..] else { return Ok(None) };
        let copied: Vec<usize> = decode(copied)?;
        let places: Option<Vec<usize>> = columns.iter().map(|column| copied.binary_search(column).ok()).collect();
        let Some(places) = places else { return Ok(None) };
        let batches = batches.iter().map(|frame| from_ipc(frame)?.project(&places)).collect::<Result<_, _>>();
        Ok(Some(BlockRows { batches: batches.map_err(unusable)?, skipped_records: decode(skipped_records)? }))
    };
    Arc::new(table.with_copy(Arc::new(read)))
}

fn prefix_of(plan: &Plan, table: &Table) -> String {
    format!("{JOINED}/{}/{}", folder_of(plan), table.pin("").version)
}

/// An object's frames. There are none if there is no such object.
async fn frames_of(store: &SharedStore, key: &str) -> Result<Vec<Bytes>, Failure> {
    let mut frames = Vec::new();
    if let Some(mut reader) = store.reader(key).await? {
        while let Some(frame) = reader.next().await? {
            frames.push(frame);
        }
    }
    Ok(frames)
}

fn to_ipc(batch: &RecordBatch) -> Result<Bytes, ArrowError> {
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::LZ4_FRAME))?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), batch.schema_ref(), options)?;
    writer.write(batch)?;
    writer.into_inner().map(Bytes::from)
}

fn from_ipc(frame: &[u8]) -> Result<RecordBatch, ArrowError> {
    let no_batch = || ArrowError::IpcError("a frame holds no batch".to_owned());
    StreamReader::try_new(frame, None)?.next().ok_or_else(no_batch)?
}

fn unusable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot keep a copy of a table that the query joins to: {error}; select fewer columns"))
}
