//! Tests of one partition, sequenced by hand so that a test controls the clock.

mod earlier_avro;
mod revisions;
mod swapped_stores;

use std::collections::HashSet;
use std::time::{Duration, Instant};

use arrow::array::AsArray;
use arrow::datatypes::Decimal128Type;
use arrow::util::pretty::pretty_format_batches;
use firstlight_model::stream::KeySearch::{Absent, Found, Inconclusive};
use firstlight_model::stream::{BatchId, Decision, Head, Micros, PAGE_DECISIONS, Position};
use firstlight_model::{JobId, NodeId};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::*;
use crate::tables::Table;

const SECOND: Micros = 1_000_000;
const YEAR: Micros = 365 * 86_400 * SECOND;
const COLUMNS: [usize; 4] = [3, 0, 2, 1];

struct StreamFixture {
    dir: TempDir,
    runtime: Runtime,
    streams: Streams,
    stream: Arc<Stream>,
    head: Head,
    version: Option<Version>,
    decisions: Vec<Decision>,
}

/// Opens the streams as another node would, with nothing cached.
async fn open(dir: &TempDir) -> Streams {
    let meta = MetaStore::embedded(dir.path().join("meta")).unwrap();
    let store = SharedStore::open(&dir.path().join("store").to_string_lossy()).unwrap();
    Streams::new(meta, store, Some(Logs::embedded(&dir.path().join("log"))), 64 << 20)
}

impl StreamFixture {
    fn new() -> StreamFixture {
        let (dir, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let streams = runtime.block_on(open(&dir));
        let definition = r#"{"schema": "at TIMESTAMP, depot VARCHAR, charge DECIMAL(12,2)", "time": "at",
                             "lateness": "1s", "partitions": 1}"#;
        let stream = runtime
            .block_on(streams.create("s", serde_json::from_str(definition).unwrap(), 0, || async { Ok(()) }))
            .unwrap();
        let head = Head::start(NodeId { seat: 0, incarnation: 0 }, 0);
        StreamFixture { dir, runtime, streams, stream, head, version: None, decisions: Vec::new() }
    }

    /// Chunk `seq` has a record at that second, one from the start of time, and a line that is no record.
    fn decide(&mut self) -> Decision {
        let from = self.head.position;
        let (clock, seq) = (from.seq as Micros * SECOND, from.seq);
        let line = |second: u64| {
            format!(
                r#"{{"at":"1970-01-01T00:{:02}:{:02}","depot":"D{seq}","charge":{seq}.5}}"#,
                second / 60,
                second % 60
            )
        };
        let batch = self.stream.parse(None, clock, format!("{}\nbad\n{}", line(seq), line(0)).as_bytes()).unwrap();
        self.runtime.block_on(self.stream.log(0).append(batch.message)).unwrap();

        let (mut builder, mut reader) =
            (ChunkBuilder::new(&self.stream), self.stream.log(0).reader(from.offset).unwrap());
        let deadline = Instant::now() + Duration::from_secs(60);
        let offset = reader.read(deadline, u64::MAX, &mut |message| builder.push(&message).map(|()| false)).unwrap();
        let (rows, judged, times) = builder.finish(from, clock).unwrap();
        let to = Position { seq: seq + 1, offset, watermark: judged.greatest - SECOND, ..judged };
        let keys = vec![BatchId { key: seq.into(), body: seq, user: 1 }];
        let decision =
            Decision { times: times.span(), keys, ..Decision::plain(from, to, clock, self.stream.revision()) };
        self.decisions.push(decision.clone());
        let page = self.decisions[(seq - seq % PAGE_DECISIONS) as usize..].to_vec();
        self.head = Head { position: to, page, keys_from: to.seq, ..self.head.clone() };
        let storing = self.stream.store_head(0, self.version, &self.head, Some(rows));
        self.version = Some(self.runtime.block_on(storing).unwrap());
        decision
    }

    fn add(&self, writer: &mut TableWriter, decision: &Decision) {
        writer.add(decision, &self.stream.rows(0, decision, &mut Replay::default()).unwrap()).unwrap();
    }

    fn elsewhere(&self) -> Arc<Stream> {
        self.runtime.block_on(async { open(&self.dir).await.get(self.stream.id()).await }).unwrap()
    }

    fn table_snapshot(&self) -> TableSnapshot {
        self.runtime.block_on(self.stream.table_snapshot(StreamTable::Records)).unwrap()
    }

    fn count_rows(&self, snapshot: &TableSnapshot) -> Result<usize, Failure> {
        let table: Table = self.runtime.block_on(self.streams.table(snapshot))?;
        let rows = |block| Ok(table.read(block, &[0])?.batches.iter().map(|batch| batch.num_rows()).sum::<usize>());
        (0..table.block_count()).map(rows).sum()
    }
}

fn shown(stream: &Stream, decision: &Decision) -> String {
    pretty_format_batches(&stream.read(0, decision, &COLUMNS).unwrap()).unwrap().to_string()
}

#[test]
fn a_chunk_reads_the_same_from_memory_from_the_log_and_from_the_table() {
    let mut fixture = StreamFixture::new();
    let mut writer = TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap();
    let mut first_reads = Vec::new();
    for _ in 0..40 {
        let decision = fixture.decide();
        first_reads.push(shown(&fixture.stream, &decision));
        assert_eq!(first_reads.last(), Some(&shown(&fixture.elsewhere(), &decision)));
        fixture.add(&mut writer, &decision);
        if !decision.from.seq.is_multiple_of(3) || decision.to.seq == 40 {
            writer.commit(0).unwrap();
        }
    }
    assert!(first_reads[39].contains("late") && first_reads[39].contains("on_time"));
    writer.collect_garbage(YEAR, &HashSet::new()).unwrap();
    fixture.runtime.block_on(fixture.stream.log(0).trim(writer.committed().offset)).unwrap();

    let elsewhere = fixture.elsewhere();
    for (seq, first_read) in (0..).zip(first_reads) {
        let decision = fixture.runtime.block_on(elsewhere.decisions(0, seq..u64::MAX)).unwrap().remove(0);
        assert_eq!(shown(&elsewhere, &decision), first_read);
    }
}

#[test]
fn a_deposed_writer_adds_nothing() {
    let mut fixture = StreamFixture::new();
    let decision = fixture.decide();
    let mut writers = [(); 2].map(|()| TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap());
    writers.iter_mut().for_each(|writer| fixture.add(writer, &decision));
    assert!(writers[1].commit(0).is_ok() && writers[0].commit(0).is_err());
    writers[1].collect_garbage(YEAR, &HashSet::new()).unwrap();
    assert_eq!(fixture.count_rows(&fixture.table_snapshot()), Ok(2));
    let folder = fixture.dir.path().join(format!("store/streams/{}/table", fixture.stream.id()));
    assert_eq!(std::fs::read_dir(folder).unwrap().count(), 2, "the deposed writer's file was left");
}

#[test]
fn a_file_that_was_merged_away_stays_while_it_is_fresh_or_pinned() {
    let mut fixture = StreamFixture::new();
    let mut writer = TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap();
    let mut versions = Vec::new();
    for _ in 0..8 {
        let decision = fixture.decide();
        fixture.add(&mut writer, &decision);
        writer.commit(0).unwrap();
        versions.push(fixture.table_snapshot());
    }
    writer.collect_garbage(SECOND, &HashSet::new()).unwrap();
    assert_eq!(fixture.count_rows(&versions[6]), Ok(14));
    writer.collect_garbage(YEAR, &versions[2].keys().collect()).unwrap();
    assert_eq!((fixture.count_rows(&versions[2]), fixture.count_rows(&versions[7])), (Ok(6), Ok(16)));
    assert!(fixture.count_rows(&versions[3]).is_err());
}

#[test]
fn old_decisions_are_forgotten_only_behind_every_pin() {
    let mut fixture = StreamFixture::new();
    (0..100).for_each(|_| drop(fixture.decide()));
    let (stream, job) = (&fixture.stream, JobId(1));
    fixture.runtime.block_on(async {
        let start = stream.pin_from(job, None, 40 * SECOND).await.unwrap();
        assert_eq!((start.positions[0].seq, start.complete_from), (40, 40 * SECOND));
        stream.advance_pin(job, &[40]).await.unwrap();
        stream.forget(0, 100, YEAR).await.unwrap();
        let elsewhere = open(&fixture.dir).await.get(stream.id()).await.unwrap();
        assert!(elsewhere.decisions(0, 0..1).await.is_err() && elsewhere.decisions(0, 40..41).await.is_ok());

        stream.unpin(job).await.unwrap();
        stream.forget(0, 100, YEAR).await.unwrap();
        stream.advance_pin(job, &[99]).await.unwrap();
        assert_eq!(stream.holders().await.unwrap(), []);
        assert_eq!(stream.pin_from(job, None, 0).await.unwrap().complete_from, 95 * SECOND + 1);
    });
}

#[test]
fn a_slow_creation_gets_no_name_once_it_has_been_purged() {
    let fixture = StreamFixture::new();
    let (streams, definition) = (&fixture.streams, fixture.stream.definition());
    fixture.runtime.block_on(async {
        let (slow, reservation) = streams.prepare("t", definition.clone(), 0).await.unwrap().unwrap();
        assert!(streams.named("t").await.unwrap().is_none() && !streams.drop_stream("t", None).await.unwrap());
        assert_eq!(streams.list().await.unwrap().len(), 1);

        open(&fixture.dir).await.purge(slow.id).await.unwrap();
        let (next, next_reservation) = streams.prepare("t", definition.clone(), 0).await.unwrap().unwrap();
        streams.give_name(&slow, reservation).await.unwrap();
        assert!(streams.named("t").await.unwrap().is_none(), "a stream that was deleted has a name");
        assert!(streams.unnamed().await.unwrap().contains(&slow.id), "what it made late would stay for ever");

        streams.give_name(&next, next_reservation).await.unwrap();
        for id in [slow.id, next.id] {
            streams.purge(id).await.unwrap();
        }
        assert_eq!(streams.named("t").await.unwrap().unwrap().id(), next.id);
        assert!(fixture.dir.path().join(format!("store/streams/{}/table", next.id)).exists());
    });
}

#[test]
fn a_creation_that_died_neither_holds_the_name_nor_takes_it_back() {
    let fixture = StreamFixture::new();
    let (streams, definition) = (&fixture.streams, fixture.stream.definition());
    fixture.runtime.block_on(async {
        let (late, reservation) = streams.prepare("t", definition.clone(), 0).await.unwrap().unwrap();
        let created = streams.create("t", definition.clone(), 0, || async { Ok(()) }).await.unwrap();
        streams.give_name(&late, reservation).await.unwrap();
        assert_eq!(streams.named("t").await.unwrap().unwrap().id(), created.id());
    });
}

#[test]
fn an_expired_key_is_found_in_the_stored_decisions() {
    let mut fixture = StreamFixture::new();
    (0..70).for_each(|_| drop(fixture.decide()));
    let find = |key, since| {
        let stream = fixture.elsewhere();
        fixture
            .runtime
            .block_on(stream.find_key(0, BatchId { key, body: 0, user: 1 }, since * SECOND, 68, Default::default()))
            .unwrap()
    };
    let found = |body| Found(BatchId { key: u128::from(body), body, user: 1 }, 1);
    let searches = [5, 10, 40, 67, 68, 99].map(|key| find(key, 10));
    assert_eq!(searches, [Absent, found(10), found(40), found(67), Absent, Absent]);
    assert_eq!(find(99, 0), Absent);
    for key in fixture.stream.page_keys(0, 0) {
        fixture.runtime.block_on(fixture.stream.stores.store.delete(&key)).unwrap();
    }
    assert_eq!([10, 40].map(|key| find(key, 0)), [Inconclusive, found(40)]);
}

#[test]
fn a_logged_batch_shows_whether_its_sender_gave_a_key() {
    let fixture = StreamFixture::new();
    let read = |key: &[u8]| {
        let payload = fixture
            .stream
            .parse((!key.is_empty()).then(|| super::BatchKey::new("ann", key)), 0, b"{}")
            .unwrap()
            .message;
        let message = Message { offset: 0, stamp: None, payload: &payload };
        (fixture.stream.key_of(&message).unwrap().0, message.awaits_verdict())
    };
    assert!(read(b"key").1 && !read(b"").1);
    assert!(read(b"key") == read(b"key") && read(b"") != read(b""));
}

#[test]
fn a_halt_fails_only_the_batches_that_were_not_decided_before_it() {
    let mut fixture = StreamFixture::new();
    let Decision { from, to, .. } = fixture.decide();
    fixture.stream.halt(&firstlight_model::Failure::Permanent("halted".to_owned()));
    let verdict = |offset, key| {
        let placed = super::PlacedBatch { partition: 0, offset, batch: BatchId { key, body: 0, user: 1 } };
        fixture.runtime.block_on(fixture.stream.admission_as_decided(placed, 0))
    };
    assert!(verdict(from.offset, 7).unwrap_err().to_string().contains("had already been read"));
    assert_eq!(verdict(from.offset, 0), Ok(firstlight_model::stream::Admission::First));
    assert!(verdict(to.offset, 0).unwrap_err().to_string().contains("halted"));
}

#[test]
fn a_huge_batch_of_sparse_records_that_is_already_logged_is_held_in_little_memory() {
    let fixture = StreamFixture::new();
    let columns = (0..100).map(|column| format!(", c{column} DECIMAL(12,2)")).collect::<String>();
    let definition = format!(r#"{{"schema": "t TIMESTAMP{columns}", "time": "t", "lateness": "1s", "partitions": 1}}"#);
    let creating = fixture.streams.create("wide", serde_json::from_str(&definition).unwrap(), 0, || async { Ok(()) });
    let stream = fixture.runtime.block_on(creating).unwrap();
    let lines = (0..100_000).map(|row| format!("{{\"t\":\"1970-01-01\",\"c{}\":{row}}}\n", row % 100));
    let message = stream
        .encode_batch(BatchId { key: 1, body: 1, user: 1 }, false, 0, lines.collect::<String>().as_bytes())
        .unwrap()
        .message;

    let mut builder = ChunkBuilder::new(&stream);
    builder.push(&Message { offset: 0, stamp: None, payload: &message }).unwrap();
    let (rows, position, _) = builder.finish(fixture.head.position, 0).unwrap();
    assert!(super::batch::records_max(&stream.declared) < 100_000 && rows.bytes < 16 << 20, "{} bytes", rows.bytes);
    assert_eq!(position.counts.rows(), 100_000);
    assert_eq!(rows.batches(&stream).unwrap().map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 100_000);
    let column = rows.project(&stream, &[8]).unwrap()[0].column(0).clone();
    let values = column.as_primitive::<Decimal128Type>().iter().enumerate();
    assert!(values.into_iter().all(|(row, value)| value == (row % 100 == 7).then_some(row as i128 * 100)));
}

/// Recoveries between the steps of a table writer, among them merges, deletions, trims and takeovers.
#[test]
fn a_stream_can_be_recovered_whenever_its_metadata_is_lost() {
    let mut fixture = StreamFixture::new();
    let store = fixture.stream.stores.store.clone();
    let open_on = |meta: &str| {
        let (_runtime, folder) = (fixture.runtime.enter(), fixture.dir.path());
        let (meta, logs) = (MetaStore::embedded(folder.join(meta)).unwrap(), Logs::embedded(&folder.join("log")));
        Streams::new(meta, store.clone(), Some(logs), 64 << 20)
    };
    let mut successors = Vec::from_iter((0..12).map(|number| open_on(&format!("meta-{number}"))));
    let mut writer = TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap();
    let mut recovered_seqs = HashSet::new();
    for step in 1..=108 {
        let decision = fixture.decide();
        fixture.add(&mut writer, &decision);
        writer.commit(0).unwrap();
        if step % 20 == 0 {
            let (stream, first_needed) = (&fixture.stream, writer.checkpoint().unwrap().first_needed);
            fixture.runtime.block_on(stream.log(0).trim(writer.committed().offset)).unwrap();
            fixture.runtime.block_on(stream.forget(0, first_needed, YEAR)).unwrap();
        } else if step % 13 == 0 {
            writer.collect_garbage(YEAR, &HashSet::new()).unwrap();
        } else if step % 17 == 0 {
            writer = TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap();
        }
        let Some(successor) = successors.pop_if(|_| step % 9 == 0) else { continue };
        fixture.runtime.block_on(async {
            let stream = successor.recover("s", fixture.stream.id(), |_| async { Ok(()) }).await.unwrap();
            let in_table = stream.table_positions().await.unwrap()[0];
            let table = successor.table(&stream.table_snapshot(StreamTable::Records).await.unwrap()).await.unwrap();
            assert_eq!(table.total_weight(), 2 * in_table.seq);
            assert!(stream.log(0).bounds().await.unwrap().0 <= in_table.offset);
            assert_eq!(stream.positions().await.unwrap()[0], in_table);
            stream.pin_from(JobId(1), None, 0).await.unwrap();
            recovered_seqs.insert(in_table.seq);
        });
    }
    assert!(recovered_seqs.len() > 8);
}
