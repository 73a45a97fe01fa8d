//! A stream that is altered, and the retention of its tables.

use std::time::Instant;

use super::*;
use crate::tables::{DecodedColumns, Lineage};

impl StreamFixture {
    /// Stores the stream's next revision, and returns the stream as it was.
    fn alter(&mut self, change: impl Fn(&mut StreamDefinition)) -> Arc<Stream> {
        let next = |entry: &StreamEntry| {
            let mut definition = entry.definition.clone();
            change(&mut definition);
            Ok(Some(entry.altered(definition, 0)))
        };
        let altered = self.runtime.block_on(self.streams.revise(&self.stream, next)).unwrap();
        std::mem::replace(&mut self.stream, altered)
    }

    fn commit_next(&mut self, writer: &mut TableWriter, now: Micros) -> Decision {
        let decision = self.decide();
        self.add(writer, &decision);
        writer.commit(now).unwrap();
        decision
    }

    fn files(&self) -> usize {
        let keys = self.runtime.block_on(self.stream.stores.store.list(&format!("streams/{}", self.stream.id())));
        keys.unwrap().iter().filter(|key| key.ends_with(".parquet") && !key.contains("empty")).count()
    }
}

#[test]
fn a_reader_keeps_its_columns_and_a_writer_that_lacks_one_is_fenced() {
    let mut fixture = StreamFixture::new();
    let mut outdated = TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap();
    let mut decisions = vec![fixture.commit_next(&mut outdated, 0)];
    let before = fixture.alter(|definition| definition.schema += ", bay INTEGER");
    decisions.push(fixture.decide());
    let rows = before.rows(0, &decisions[1], &mut Replay::default()).unwrap();
    assert!(outdated.add(&decisions[1], &rows).is_err());
    let first_reads = Vec::from_iter(decisions.iter().map(|decision| shown(&before, decision)));
    assert!(first_reads.iter().all(|read| read.contains("on_time") && !read.contains("bay")));

    let read_elsewhere = |fixture: &StreamFixture| {
        let pinned = fixture.runtime.block_on(fixture.elsewhere().as_of(before.revision())).unwrap();
        Vec::from_iter(decisions.iter().map(|decision| shown(&pinned, decision)))
    };
    assert_eq!(read_elsewhere(&fixture), first_reads);
    let mut writer = TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap();
    assert!(TableWriter::claim(before.clone(), 0, 0).is_err());
    fixture.add(&mut writer, &decisions[1]);
    (0..8).for_each(|_| drop(fixture.commit_next(&mut writer, 0)));
    assert_eq!(read_elsewhere(&fixture), first_reads);

    let snapshot = fixture.runtime.block_on(before.table_snapshot(StreamTable::Records)).unwrap();
    let table = fixture.runtime.block_on(fixture.streams.table(&snapshot)).unwrap();
    assert_eq!(table.schema(), fixture.stream.schema());
}

#[test]
fn a_batch_with_a_column_that_its_reader_lacks_is_put_off_and_not_taken_for_damage() {
    let mut fixture = StreamFixture::new();
    let before = fixture.alter(|definition| definition.schema += ", bay INTEGER");
    let message = fixture.stream.parse(None, 0, br#"{"at": "1970-01-01", "bay": 1}"#).unwrap().message;
    let pushed = ChunkBuilder::new(&before).push(&Message { offset: 0, stamp: None, payload: &message });
    assert!(matches!(pushed, Err(Failure::Transient(_))), "{pushed:?}");
}

/// Applies the retention, with both clocks at `now`.
fn expire_at(writer: &mut TableWriter, now: Micros) {
    writer.expire(now, Duration::from_micros(now as u64)).unwrap();
}

#[test]
fn expired_files_are_deleted_once_no_query_or_job_needs_them() {
    const DAY: Micros = 86_400 * SECOND;
    let mut fixture = StreamFixture::new();
    fixture.alter(|definition| definition.retention = Some(Duration::from_secs(86_400)));
    let mut writer = TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap();
    expire_at(&mut writer, 0);
    let mut decisions = Vec::from_iter((0..8).map(|_| fixture.commit_next(&mut writer, DAY)));
    decisions.extend([2 * DAY, 3 * DAY].map(|now| fixture.commit_next(&mut writer, now)));
    let (stream, job, whole) = (fixture.stream.clone(), JobId(1), fixture.table_snapshot());
    let rows_after_expiry = |writer: &mut TableWriter| {
        expire_at(writer, 3 * DAY + SECOND);
        fixture.count_rows(&fixture.table_snapshot()).unwrap()
    };

    fixture.runtime.block_on(stream.pin_from(job, None, 0)).unwrap();
    fixture.runtime.block_on(stream.advance_pin(job, &[7])).unwrap();
    assert_eq!(rows_after_expiry(&mut writer), 20);
    fixture.runtime.block_on(stream.advance_pin(job, &[8])).unwrap();
    assert_eq!(rows_after_expiry(&mut writer), 4);
    assert!(shown(&fixture.elsewhere(), &decisions[8]).contains("D8"));
    fixture.runtime.block_on(stream.unpin(job)).unwrap();
    assert_eq!(rows_after_expiry(&mut writer), 2);
    let start = fixture.runtime.block_on(stream.pin_from(job, None, 0)).unwrap();
    assert_eq!((start.positions[0].seq, start.complete_from), (9, 8 * SECOND + 1));
    assert!(fixture.elsewhere().read(0, &decisions[8], &COLUMNS).unwrap_err().to_string().contains("expired"));

    writer.collect_garbage(YEAR, &whole.keys().collect()).unwrap();
    assert_eq!(fixture.count_rows(&whole), Ok(20));
    writer.collect_garbage(YEAR, &HashSet::new()).unwrap();
    assert_eq!((fixture.files(), fixture.count_rows(&fixture.table_snapshot())), (2, Ok(2)));
}

#[test]
fn the_files_of_an_expired_index_go_with_it() {
    let mut fixture = StreamFixture::new();
    let mut pinned = None;
    // A writer with a retention closes each old file. One without then merges eight of those into an index.
    for (retention, commits) in [(Some(Duration::from_secs(1)), 0..10), (None, 10..11)] {
        fixture.alter(|definition| definition.retention = retention);
        let mut writer = TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap();
        commits.for_each(|second| drop(fixture.commit_next(&mut writer, second * SECOND)));
        pinned.get_or_insert_with(|| fixture.table_snapshot());
    }
    assert!(fixture.table_snapshot().keys().any(|key| key.ends_with(".index")));
    fixture.alter(|definition| definition.retention = Some(Duration::from_secs(1)));
    let (mut writer, pinned) = (TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap(), pinned.unwrap());
    expire_at(&mut writer, YEAR);
    writer.collect_garbage(2 * YEAR, &pinned.keys().collect()).unwrap();
    assert_eq!((fixture.count_rows(&fixture.table_snapshot()), fixture.count_rows(&pinned)), (Ok(0), Ok(20)));
    writer.collect_garbage(2 * YEAR, &HashSet::new()).unwrap();
    assert_eq!(fixture.files(), 0);
}

#[test]
fn the_cached_columns_of_merged_files_are_evicted_and_those_of_listed_ones_stay() {
    let (mut fixture, cache) = (StreamFixture::new(), Arc::new(DecodedColumns::new(1 << 24)));
    let (mut writer, mut lineage) = (TableWriter::claim(fixture.stream.clone(), 0, 0).unwrap(), Lineage::default());
    cache.set_running_jobs(100);
    let mut now = Instant::now();
    // Gives how many columns the query had to decode, and whether the cache held any when it began.
    let mut commit_and_query = || {
        fixture.commit_next(&mut writer, 0);
        let table = fixture.runtime.block_on(fixture.streams.table(&fixture.table_snapshot())).unwrap();
        let table = Arc::new(table.sharing(cache.clone()));
        now += Duration::from_secs(10);
        lineage.advance(&table, now);
        let (misses, held_any) = (cache.misses(), cache.bytes() > 0);
        (0..table.block_count()).for_each(|block| drop(table.read(block, &[0]).unwrap()));
        (cache.misses() - misses, held_any)
    };
    assert_eq!(commit_and_query(), (1, false));
    (2..8).for_each(|_| assert_eq!(commit_and_query(), (1, true)));
    assert_eq!(commit_and_query(), (1, false), "the eighth file is merged with the others");
}
