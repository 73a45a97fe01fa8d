//! Samples: they and the rest of their table hold each row once, even when their files are lost or damaged.

use arrow::array::{AsArray, UInt32Array};
use arrow::compute::{cast, filter, take};
use arrow::datatypes::{DataType, Int64Type};

use firstlight_model::JobId;

use super::*;
use crate::tables::{DecodedColumns, Sample, SampleCoverage, SampleDesign, SampleWriter, Segment};

const ROWS: i64 = 300_000;
static DESIGN: SampleDesign = SampleDesign { seed: 5, one_in: 4, levels: 3, key: None };

/// The same ids, from zero, as three files of Parquet or of text. Both have blocks that are no multiple of the sample's.
fn fixtures() -> [Fixture; 2] {
    let (parquet, mut text) = (Fixture::new(), Fixture::with_schema("id BIGINT"));
    text.sizes.text_bytes = 50_000;
    for (file, first) in (0..ROWS).step_by(ROWS as usize / 3).enumerate() {
        let ids = first..first + ROWS / 3;
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(7001)).build();
        parquet.write_parquet_with(&format!("{file}.parquet"), vec![("id", integers(ids.clone()))], properties);
        text.write(&format!("{file}.csv"), ids.map(|id| format!("{id}\n")).collect::<String>());
    }
    [parquet, text]
}

fn sampled(table: &Table, folder: &TempDir) -> Table {
    table.with_sample(vec![segment(table, &Vec::from_iter(0..table.block_count()), folder)]).unwrap()
}

/// Builds a segment of these blocks in `folder`, as the job that makes it would with one reducer.
fn segment(table: &Table, blocks: &[u32], folder: &TempDir) -> Arc<Segment> {
    let mut count = 0;
    let mut store = |bytes: bytes::Bytes| {
        count += 1;
        let path = folder.path().join(format!("{count}.parquet"));
        fs::write(&path, bytes).unwrap();
        Ok(path.to_str().unwrap().to_owned())
    };
    let mut writer = SampleWriter::new(table, &DESIGN, &mut store).unwrap();
    for (level, block) in (0..DESIGN.levels).flat_map(|level| blocks.iter().map(move |&it| (level, it))) {
        let mut ranks = DESIGN.ranks(table, block).unwrap();
        for batch in table.read(block, &[0]).unwrap().batches {
            let mut rows = ranks.next_sampled(batch.num_rows());
            rows.retain(|row| row.level == level);
            let places = UInt32Array::from_iter_values(rows.iter().map(|row| row.place));
            let columns = [
                ("block", Arc::new(UInt32Array::from_value(block, rows.len())) as ArrayRef),
                ("position", integers(rows.iter().map(|row| row.position as i64))),
                ("id", take(batch.column(0), &places, None).unwrap()),
            ];
            writer.write(level, &RecordBatch::try_from_iter(columns).unwrap()).unwrap();
        }
    }
    let files = writer.finish().unwrap();
    let output = crate::tables::BuildOutput { files, ..Default::default() };
    Arc::new(Segment::index(JobId(1), table, DESIGN.clone(), blocks, output).unwrap().0)
}

fn ids(column: &ArrayRef) -> Vec<i64> {
    cast(column, &DataType::Int64).unwrap().as_primitive::<Int64Type>().values().to_vec()
}

/// The ids in each of the sample's blocks.
fn sample_ids(table: &Table) -> Vec<Vec<i64>> {
    ids_in(table, table.sample().unwrap())
}

fn ids_in(table: &Table, sample: &Sample) -> Vec<Vec<i64>> {
    let read = |block| sample.read(table, block, &[0], &|| Ok(())).unwrap();
    (0..sample.block_count()).map(|block| read(block).iter().flat_map(|it| ids(it.column(0))).collect()).collect()
}

/// The ids that a job which starts with the sample would map, sorted.
fn all_ids(table: &Table) -> Vec<i64> {
    all_ids_after(table, table.sample().unwrap())
}

fn all_ids_after(table: &Table, sample: &Sample) -> Vec<i64> {
    let in_sample = ids_in(table, sample);
    let (mut all, is_weighed_in_rows) = (in_sample.concat(), table.zone_rows().is_valid(0));
    for (ids, block) in in_sample.iter().zip(0..) {
        assert_eq!(sample.sources(block).map(|(_, rows)| rows as usize).sum::<usize>(), ids.len());
        assert!(!is_weighed_in_rows || sample.weight(block) == ids.len() as u64);
    }
    for block in 0..table.block_count() {
        let (mut unsampled, before) = (sample.unsampled_rows(table, block).unwrap(), all.len());
        for batch in table.dictionary_batches(block, &[0]).unwrap().map(Result::unwrap) {
            all.extend(ids(&filter(batch.column(0), &unsampled.next_rows(batch.num_rows()).unwrap()).unwrap()));
        }
        if is_weighed_in_rows {
            assert_eq!(table.weight(block) - sample.weight_taken_from(block), (all.len() - before) as u64);
        }
    }
    all.sort_unstable();
    all
}

#[test]
fn the_sample_and_the_rest_of_the_table_hold_each_row_once() {
    for fixture in fixtures() {
        let folder = TempDir::new().unwrap();
        let plain = fixture.index();
        let table = sampled(&plain, &folder);
        assert_ne!(table.version(), plain.version());
        assert_eq!(table.pin("t").version, plain.version());

        let (sample, in_sample) = (table.sample().unwrap(), sample_ids(&table));
        assert_eq!(all_ids(&table), Vec::from_iter(0..ROWS));

        for level in 0..DESIGN.levels {
            let blocks = in_sample.iter().zip(0..).filter(|&(_, block)| sample.level_of(block) == level);
            let ids = Vec::from_iter(blocks.flat_map(|(ids, _)| ids));
            assert!(ids.is_sorted(), "a level keeps the table's order");
            assert!((ids.len() as f64 / ROWS as f64 / DESIGN.share_of(level) - 1.0).abs() < 0.03);
        }
        assert!(!sample.is_damaged());
    }
}

#[test]
fn the_lowest_levels_and_the_rest_of_the_table_hold_each_row_once() {
    let ([parquet, _], folder) = (fixtures(), TempDir::new().unwrap());
    // Samples of different depths share the cache, and must not be given each other's masks.
    let table = sampled(&parquet.index(), &folder).sharing(Arc::new(DecodedColumns::new(1 << 26)));
    for levels in [3, 1, 2, 1] {
        let sample = table.sample_with_levels(levels).unwrap();
        assert_eq!(all_ids_after(&table, sample), Vec::from_iter(0..ROWS));
        assert_eq!(sample.locations().len(), usize::from(levels));
        let share = ids_in(&table, sample).concat().len() as f64 / ROWS as f64;
        assert!((share / DESIGN.share_through(levels - 1) - 1.0).abs() < 0.03);
    }
}

#[test]
fn a_lost_or_damaged_block_is_drawn_from_the_table_again() {
    for fixture in fixtures() {
        let folder = TempDir::new().unwrap();
        let table = sampled(&fixture.index(), &folder);
        let (expected, locations) = (sample_ids(&table), table.sample().unwrap().locations());

        // One bit flips in a file whose size and time stay as they were.
        let modified = fs::metadata(&locations[1]).unwrap().modified().unwrap();
        let mut bytes = fs::read(&locations[1]).unwrap();
        bytes[1000] ^= 1;
        fs::write(&locations[1], bytes).unwrap();
        fs::File::options().write(true).open(&locations[1]).unwrap().set_modified(modified).unwrap();
        assert_eq!(sample_ids(&table), expected);
        assert!(table.sample().unwrap().is_damaged());

        locations.iter().for_each(|location| fs::remove_file(location).unwrap());
        assert_eq!(sample_ids(&table), expected);
        let counted = table.sample().unwrap().read(&table, 1, &[], &|| Ok(())).unwrap();
        assert_eq!(counted.iter().map(RecordBatch::num_rows).sum::<usize>(), expected[1].len());
    }
}

#[test]
fn each_row_counts_once_when_files_come_and_go_under_a_sample() {
    for (fixture, suffix) in fixtures().into_iter().zip(["parquet", "csv"]) {
        let (folders, first) = ([(); 2].map(|()| TempDir::new().unwrap()), fixture.index());
        let mut segments = vec![segment(&first, &Vec::from_iter(0..first.block_count()), &folders[0])];

        // The first file goes, and comes back under a name that sorts between the others. The last is replaced.
        let path = |name: &str| first.path(0).with_file_name(format!("{name}.{suffix}"));
        fs::rename(path("0"), path("1b")).unwrap();
        fs::remove_file(path("2")).unwrap();
        fs::copy(path("1"), path("2")).unwrap();
        let mut expected = Vec::from_iter((0..2 * ROWS / 3).chain(ROWS / 3..2 * ROWS / 3));
        expected.sort_unstable();
        let table = fixture.index();
        assert_eq!(all_ids(&table.with_sample(segments.clone()).unwrap()), expected);

        let coverage = SampleCoverage::of(&table, &segments).unwrap();
        assert!(coverage.segments[0].is_stale);
        assert_eq!(coverage.to_merge(0), [0]);
        // Even segments that overlap give no row twice.
        segments.push(segment(&table, &Vec::from_iter(3..table.block_count()), &folders[1]));
        let extended = table.with_sample(segments).unwrap();
        assert_eq!(all_ids(&extended), expected);

        let sample = extended.sample().unwrap();
        let with_positions = || {
            let read = |block| sample.read(&extended, block, &[0, sample.position_column()], &|| Ok(())).unwrap();
            let batches = (0..sample.files().block_count()).flat_map(read);
            Vec::from_iter(batches.flat_map(|batch| ids(batch.column(0)).into_iter().zip(ids(batch.column(1)))))
        };
        let from_files = with_positions();
        drop(folders);
        assert_eq!(with_positions(), from_files);
        assert_eq!(sample.damaged_segments().count(), 2);
    }
}
