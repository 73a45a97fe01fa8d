//! A refresh must find what indexing from scratch would, without reading the unchanged files.

use std::fs::{self, File};
use std::path::Path;

use arrow::array::Float64Array;

use firstlight_model::api::Overlaps;

use super::*;
use crate::tables::ColumnStatistics;
use crate::tables::index::IndexedFiles;
use crate::tables::inspection::InspectedFile;
use crate::tables::{Format, Occasion, source_of};

fn described(table: &Table) -> Vec<String> {
    let blocks = (0..table.block_count()).map(|block| format!("{:?}", table.receipt(block)));
    let statistics = (0..table.schema().fields().len()).flat_map(|column| statistics(table, column));
    [columns(table)].into_iter().chain(blocks).chain(statistics).chain(rows(table)).collect()
}

#[track_caller]
fn refreshed(fixture: &Fixture, previous: &Table) -> Table {
    let table = added_again(previous, &fixture.definition).unwrap();
    assert_eq!(described(&table), described(&fixture.index()));
    table
}

/// Overwrites a file with garbage, keeping its size and modification time.
fn corrupt(path: &Path) {
    let before = fs::metadata(path).unwrap();
    fs::write(path, vec![b'"'; before.len() as usize]).unwrap();
    File::options().write(true).open(path).unwrap().set_modified(before.modified().unwrap()).unwrap();
}

fn write_day(fixture: &Fixture, day: i64) -> PathBuf {
    fixture.write_parquet(&format!("day={day}/a.parquet"), vec![("n", integers(day * 10..day * 10 + 3))])
}

#[test]
fn files_and_columns_may_come_and_go_and_change_their_types() {
    let fixture = Fixture::new();
    let days = Vec::from_iter((1..300).map(|day| write_day(&fixture, day)));
    let table = fixture.index();
    assert_eq!(refreshed(&fixture, &table).version(), table.version());

    fs::remove_file(&days[7]).unwrap();
    fixture.write_parquet("day=3/a.parquet", vec![("n", integers([-5]))]);
    let wider = fixture.write_parquet("day=4/b.parquet", vec![("extra", integers([1])), ("n", integers([2]))]);
    let table = refreshed(&fixture, &table);

    fixture.write_parquet("day=late/a.parquet", vec![("n", integers([0]))]);
    let table = refreshed(&fixture, &table);
    let floats = fixture.write_parquet("day=5/b.parquet", vec![("n", Arc::new(Float64Array::from(vec![0.5])))]);
    let table = refreshed(&fixture, &table);

    [wider, floats].into_iter().try_for_each(fs::remove_file).unwrap();
    assert_eq!(columns(&refreshed(&fixture, &table)), "n BIGINT, day VARCHAR");
}

#[test]
fn only_new_files_are_read_and_one_of_each_schema() {
    let fixture = Fixture::new();
    let days = Vec::from_iter((1..=9).map(|day| write_day(&fixture, day)));
    let table = fixture.index();
    // A protected file is listed as before, but cannot be opened.
    days[..8].iter().try_for_each(|day| crate::secrets::protect(day)).unwrap();
    write_day(&fixture, 10);

    assert!(fixture.try_index().is_err());
    let table = added_again(&table, &fixture.definition).unwrap();
    assert_eq!(statistics(&table, 0)[..], Vec::from_iter((1..=10).map(|day| format!("{day}0..{day}2/0"))));
}

#[test]
fn a_file_is_read_again_if_it_was_overwritten_with_its_size_and_time_kept() {
    let fixture = Fixture::new();
    let days = Vec::from_iter((1..=3).map(|day| write_day(&fixture, day)));
    let table = fixture.index();
    corrupt(&days[0]);
    assert_permanent(table.read(0, &[0]), &["day=1", "has changed"]);
    assert_permanent(added_again(&table, &fixture.definition), &["day=1", "corrupt"]);
}

#[test]
fn text_is_refreshed_too_and_a_copied_header_is_not_reused() {
    let fixture = Fixture::new();
    let first = fixture.write("1.csv", "id,word\n1,a\n");
    fixture.write("2.csv", "2,b\n3,c\n");
    let table = fixture.index();
    fixture.write("3.csv", "id,word\n4,d\n");
    let table = refreshed(&fixture, &table);

    fs::remove_file(first).unwrap();
    fixture.write("3.csv", "key,text\n4,dd\n");
    assert_permanent(added_again(&table, &fixture.definition), &["3.csv", "--header"]);
    fixture.write("0.csv", "key,text\n0,z\n");
    assert_eq!(columns(&refreshed(&fixture, &table)), "key BIGINT, text VARCHAR");
}

#[test]
fn blocks_keep_their_numbers_as_a_window_of_files_rolls_on() {
    let fixture = Fixture::new();
    let days = Vec::from_iter((10..20).map(|day| write_day(&fixture, day)));
    let table = fixture.index();
    days[..3].iter().try_for_each(fs::remove_file).unwrap();
    write_day(&fixture, 20);
    let table = refreshed(&fixture, &table);
    assert_eq!(table.numbering().number_of(0), 3);

    (1..6).for_each(|day| drop(write_day(&fixture, day)));
    assert_eq!(refreshed(&fixture, &table).numbering().number_of(0), -2);
}

fn added_again(previous: &Table, definition: &TableDefinition) -> Result<Table, Failure> {
    Ok(source_of(definition)?.snapshot(Some(previous), Occasion::Add, Overlaps::Refuse)?.table)
}

#[test]
fn statistics_from_before_the_present_rules_are_outdated_and_never_reused() {
    let fixture = Fixture::new();
    let file = write_day(&fixture, 5);
    let mut index = Arc::into_inner(Table::from_bytes(&fixture.index().to_bytes()).unwrap().index).unwrap();
    assert!(!index.layout.is_outdated);
    index.layout.refresh_info.statistics_rules = 0;
    let wrong = ColumnStatistics::constant(&integers([-1]), [Some(3)].into_iter()).unwrap();
    let inspected =
        InspectedFile::new(index.layout.files.blocks_of(0).1.iter().collect(), [("n".into(), wrong)].into());
    let files = [index.layout.files[0].clone()];
    index.layout.files = IndexedFiles::cut(Format::Parquet, index.schema.fields(), &files, &[inspected]).unwrap();
    let old = Table::from_bytes(&Table::of(index).to_bytes()).unwrap();
    assert!(old.index.layout.is_outdated);
    assert!(!refreshed(&fixture, &old).index.layout.is_outdated);

    let (source, occasion) = (source_of(&fixture.definition).unwrap(), Occasion::Check { follow_removals: false });
    let checked = || source.snapshot(Some(&old), occasion, Overlaps::Refuse).unwrap().table;
    assert_eq!(described(&checked()), described(&fixture.index()));

    fs::remove_file(file).unwrap();
    let with_lost_file = checked();
    assert!(!with_lost_file.is_outdated() && with_lost_file.zone_statistics(0).min.is_null(0));
    assert_eq!(statistics(&with_lost_file, 1), statistics(&old, 1), "the folder still gives the day");
}

#[test]
fn an_index_that_believed_unknown_writers_gets_new_bounds_and_keeps_its_blocks() {
    let fixture = Fixture::new();
    write_day(&fixture, 5);
    let mut index = Arc::into_inner(Table::from_bytes(&fixture.index().to_bytes()).unwrap().index).unwrap();
    index.layout.refresh_info.statistics_rules = 1;
    let blocks = vec![0..1, 1..3];
    let wrong = ColumnStatistics::constant(&integers([-1, -1]), [Some(1), Some(2)].into_iter()).unwrap();
    let inspected = InspectedFile::new(blocks.clone(), [("n".into(), wrong)].into());
    let files = [index.layout.files[0].clone()];
    index.layout.files = IndexedFiles::cut(Format::Parquet, index.schema.fields(), &files, &[inspected]).unwrap();
    let old = Table::from_bytes(&Table::of(index).to_bytes()).unwrap();
    assert!(old.is_outdated());

    let (new, fresh) = (refreshed(&fixture, &old), fixture.index());
    assert!(!new.is_outdated());
    assert_eq!(Vec::from_iter(new.index.layout.files.blocks_of(0).1.iter()), blocks);
    assert_eq!(&new.zone_statistics(0).max.slice(1, 1), &fresh.zone_statistics(0).max.slice(0, 1));
    assert_eq!(rows(&new), rows(&fresh));
}

#[test]
fn an_outdated_index_of_text_passes_on_its_notations_and_its_types() {
    let fixture = Fixture::new();
    let evidence = fixture.write("a.csv", "id;eur\n1;1.234,5\n");
    fixture.write("b.csv", "id;eur\n2;1.250\n");
    let mut index = Arc::into_inner(Table::from_bytes(&fixture.index().to_bytes()).unwrap().index).unwrap();
    index.layout.refresh_info.reading_rules = 0;
    let old = Table::from_bytes(&Table::of(index).to_bytes()).unwrap();
    assert!(old.is_outdated());
    let before = rows(&old);

    fs::remove_file(evidence).unwrap();
    let occasion = Occasion::Check { follow_removals: true };
    let checked =
        || source_of(&fixture.definition).unwrap().snapshot(Some(&old), occasion, Overlaps::Refuse).map(|it| it.table);
    assert_eq!(rows(&checked().unwrap()), before[1..]);

    fixture.write("c.csv", "id;eur\n3;oops\n4;1,5\n");
    assert_permanent(checked(), &["c.csv", "would now be text"]);
}
