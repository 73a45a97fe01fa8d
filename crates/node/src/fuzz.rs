//! Seeded fuzz tests of every decoder that is fed from outside: bad bytes must give an error, never a crash or a huge
//! allocation.
//!
//! A checksum would reject nearly every mutated input before the decoder saw it. So where there is one, it is computed
//! again after the mutation, as an attacker would. Set `FUZZ_TRIALS` to run more trials.

use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray, UInt32Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use firstlight_compute::{Page, runs};
use firstlight_fuzzer::fuzz;
use firstlight_model::api::Submission;
use firstlight_model::stream::Position;
use firstlight_model::{Failure, Options, Plan, Work};
use firstlight_protocol::JobState;
use firstlight_storage::meta::MetaStore;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::spill::SpillFolder;
use firstlight_storage::streams::{self, ChunkBuilder, Logs, Stream, Streams};
use serde::de::DeserializeOwned;
use serde_json::json;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::wire::{Message, PeerRequest, decode, encode};
use crate::jobs::event::JobUpdate;

/// Fuzzes the decoding of a `T` from `start` followed by zeros. Zeros decode as nearly any type, which gives the fuzzer
/// a valid input to mutate.
fn fuzz_value<T: DeserializeOwned>(start: &[u8]) {
    fuzz(100_000, vec![[start, &[0; 200]].concat()], |bytes| decode::<T>(&bytes).is_ok());
}

#[test]
fn what_nodes_send_and_store() {
    (0..6).for_each(|kind| fuzz_value::<Message>(&[kind]));
    fuzz_value::<PeerRequest>(&[]);
    fuzz_value::<JobUpdate>(&[]);
    fuzz_value::<JobState>(&[]);
    fuzz_value::<Plan>(&encode(&("ana", "2027-01-04T12:00:00Z", Work::Sql("SELECT 1".into()), Options::default())));
}

#[test]
fn submits() {
    let query = r#"{"sql": "SELECT 1", "every": "1s 5ms", "until_error": "2%", "maps": 3, "x": [[{"y": [1e9]}]]}"#;
    let program = r#"{"program": {"input": {"lines": "/in"}, "code": {"commands": {"timeout": "99999years",
        "steps": [{"mapper": "cat", "reducer": "cat"}]}}}, "files": {"a": "YQ=="}}"#;
    fuzz(100_000, vec![query.into(), program.into()], |bytes| serde_json::from_slice::<Submission>(&bytes).is_ok());
}

const RECORDS: &str = r#"{"at": "2027-01-04T12:00:00.5+01:00", "n": -7, "kg": 1.5e3, "due": 12.34, "to": "\u00e9\n"}
{"at": "2027-01-04 12:00:00", "ok": true, "on": "2027-01-04", "due": "1e2", "other": [{"a": [[null]]}]}"#;

async fn new_stream(folder: &Path) -> Arc<Stream> {
    let meta = MetaStore::embedded(folder.join("metadata")).unwrap();
    let store = SharedStore::open(folder.join("store").to_str().unwrap()).unwrap();
    let schema = r#"at TIMESTAMP, n INTEGER, kg DOUBLE, due DECIMAL(9, 2), "to" VARCHAR, ok BOOLEAN, "on" DATE"#;
    let definition = serde_json::from_value(json!({"schema": schema, "time": "at", "lateness": "1s"})).unwrap();
    Streams::new(meta, store, Some(Logs::embedded(&folder.join("log"))), 0)
        .create("fuzzed", definition, 0, || async { Ok(()) })
        .await
        .unwrap()
}

fn sequence(stream: &Stream, payload: &[u8]) -> Result<(), Failure> {
    let mut chunk = ChunkBuilder::new(stream);
    chunk.push(&streams::Message { offset: 0, stamp: None, payload })?;
    chunk.finish(Position::start(0), 0).map(drop)
}

/// Whatever ingest accepts must also be fit to sequence, or one record would stop its partition for good.
#[tokio::test]
async fn ingested_records() {
    let folder = tempfile::tempdir().unwrap();
    let stream = new_stream(folder.path()).await;
    let nested = format!(r#"{{"at": "2027-01-04", "to": {}1{}}}"#, "[".repeat(20_000), "]".repeat(20_000));
    let accepts = |lines: Vec<u8>| {
        let batch = stream.parse(Some(crate::api::BatchKey::new("ann", b"key")), 0, &lines).unwrap();
        sequence(&stream, &batch.message).unwrap();
        batch.reply.rejected.is_empty()
    };
    accepts(nested.into());
    fuzz(50_000, vec![RECORDS.into()], accepts);
}

#[tokio::test]
async fn logged_batches() {
    let folder = tempfile::tempdir().unwrap();
    let stream = new_stream(folder.path()).await;
    let batch = stream
        .parse(Some(crate::api::BatchKey::new("ann", b"key")), 0, format!("{RECORDS}\n").repeat(20).as_bytes())
        .unwrap();
    assert_eq!(batch.reply.accepted, 40);
    fuzz(50_000, vec![batch.message.into()], |payload| sequence(&stream, &payload).is_ok());
}

/// The state that is sent, spilled and checkpointed.
#[test]
fn pages() {
    let texts: ArrayRef = Arc::new(StringArray::from_iter((0..40).map(|row| (row % 5 > 0).then(|| "ab".repeat(row)))));
    let dictionary = DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8));
    let columns: [ArrayRef; 5] = [
        Arc::new(Int64Array::from_iter_values((0..40).map(|row| row % 7))),
        Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>((0..40).map(|row| Some([Some(row), None])))),
        cast(&texts, &DataType::Utf8View).unwrap(),
        cast(&texts, &dictionary).unwrap(),
        texts,
    ];
    let samples = columns.map(|column| {
        let hashes: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..40));
        let page = Page::new(RecordBatch::try_from_iter([("hash", hashes), ("state", column)]).unwrap());
        runs::encode(&page).unwrap()[size_of::<u64>()..].to_vec()
    });
    fuzz(200_000, samples.into(), |bytes| {
        runs::decode([&xxh3_64(&bytes).to_le_bytes(), &bytes[..]].concat().into()).is_ok()
    });
}

#[test]
fn spills() {
    let (folder, record) = (tempfile::tempdir().unwrap(), b"a record, and then some bytes that are not its own");
    let file = SpillFolder::open(folder.path()).unwrap().new_file();
    let extent = file.append(&record[..8]).unwrap();
    fuzz(3_000, vec![record.into()], |bytes| {
        std::fs::write(file.path(), bytes).unwrap();
        file.read(extent).inspect(|read| assert_eq!(*read, record[..8])).is_ok()
    });
}

/// Results, checkpoints and tables' indexes.
#[test]
fn objects_in_the_shared_store() {
    let (folder, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let (store, path) = (SharedStore::open(folder.path().to_str().unwrap()).unwrap(), folder.path().join("object"));
    runtime.block_on(store.put("object", Bytes::from_static(b"a result"))).unwrap();
    fuzz(3_000, vec![std::fs::read(&path).unwrap()], |mut bytes| {
        if let Some((sealed, seal)) = bytes.get_mut(..24).map(|header| header.split_at_mut(16)) {
            seal.copy_from_slice(&xxh3_64_with_seed(sealed, u64::from_le_bytes(*b"flframe1")).to_le_bytes());
        }
        std::fs::write(&path, bytes).unwrap();
        runtime
            .block_on(store.get("object"))
            .inspect(|read| assert_eq!(read.as_deref(), Some(&b"a result"[..])))
            .is_ok()
    });
}
