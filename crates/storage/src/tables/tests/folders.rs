//! Which files make a table, and what their folders add.

use std::fs::{self, File};
use std::time::SystemTime;

use firstlight_model::api::BlockReceipt;

use super::*;

#[test]
fn data_files_are_read_at_any_depth_in_natural_order_and_the_rest_are_left() {
    let fixture = Fixture::new();
    for (name, id) in [("b/c/part-10.parquet", 3), ("b/c/part-2.parquet", 2), ("a.PARQUET", 1), ("c/000000_0", 4)] {
        fixture.write_parquet(name, vec![("id", integers([id]))]);
    }
    for name in ["_SUCCESS", ".a.parquet", "_temporary/0/a.parquet", "README.md", "LICENSE", "a.parquet.tmp"] {
        fixture.write(name, "not data");
    }
    let table = fixture.index();
    assert_eq!(rows(&table), ["1", "2", "3", "4"]);
    assert_eq!(table.receipt(1), BlockReceipt::Rows { file: "b/c/part-2.parquet".into(), first_row: 0, rows: 1 });
    let summary = table.summary("t");
    assert_eq!((summary.format.as_str(), summary.files, summary.blocks, summary.rows), ("parquet", 4, 4, Some(4)));
}

#[test]
fn a_table_of_one_file_names_that_file_and_takes_no_columns_from_the_folders_above() {
    let mut fixture = Fixture::new();
    fixture.definition.path = fixture.write("day=1/_a.csv", "n\n1\n").to_str().unwrap().to_owned();
    let table = fixture.index();
    assert_eq!(table.receipt(0), BlockReceipt::Bytes { file: "_a.csv".into(), start: 0, end: 4 });
    assert_eq!((columns(&table).as_str(), table.weight(0), table.summary("t").rows), ("n BIGINT", 4, None));
}

#[test]
fn data_that_cannot_be_read_is_refused_and_not_passed_over() {
    for (names, phrase) in [
        (&["a.csv", "b.jsonl"][..], "mixes formats"),
        (&["a.csv", "b.csv.bz2"], "b.csv.bz2"),
        (&["a.csv", "x.orc"], "cannot tell the format of x.orc"),
        (&["scans.csv", "scans.csv.1"], "cannot tell the format of scans.csv.1"),
        (&["a.csv", "part-00000"], "cannot tell the format of part-00000"),
        (&["a.csv", "more.txt.gz"], "cannot tell the format of more.txt.gz"),
        (&["a.xlsx"], "cannot tell the format of a.xlsx"),
    ] {
        let fixture = Fixture::with_schema("n INT");
        names.iter().for_each(|name| drop(fixture.write(name, "1\n")));
        assert_permanent(fixture.try_index(), &[phrase]);
    }
    let mut fixture = Fixture::new();
    fixture.definition.path += "/nowhere";
    assert_permanent(fixture.try_index(), &["nowhere", "check the path"]);
}

#[test]
fn a_table_with_a_transaction_log_is_refused_from_inside_and_from_around() {
    for (format, log) in [
        ("Delta Lake", "_delta_log/00000000000000000000.json"),
        ("Iceberg", "metadata/00001-5f2c.metadata.json"),
        ("Iceberg", "metadata/v2.gz.metadata.json"),
        ("Hudi", ".hoodie/hoodie.properties"),
        ("Paimon", "snapshot/snapshot-1"),
        ("Spark Structured Streaming", "_spark_metadata/0"),
    ] {
        let mut fixture = Fixture::new();
        fixture.write(&format!("lake/t/{log}"), "{}");
        fixture.write("lake/t/data/day=1/a.csv", "n\n1\n");
        let root = fixture.folder.path().to_owned();
        fs::create_dir(root.join("linked")).unwrap();
        std::os::unix::fs::symlink(root.join("lake/t/data"), root.join("linked/data")).unwrap();
        for path in ["lake", "lake/t", "lake/t/data", "lake/t/data/day=1", "linked", "linked/data"] {
            fixture.definition.path = root.join(path).to_str().unwrap().to_owned();
            assert_permanent(fixture.try_index(), &[format, "lake/t is"]);
            assert_permanent(Table::index_lines(&fixture.definition.path), &[format]);
        }
    }
    for (format, file) in [("Hive ACID", "delta_0000002_0000002_0000/a.csv"), ("DuckLake", "ducklake-01f3.parquet")] {
        let fixture = Fixture::new();
        fixture.write(file, "n\n1\n");
        assert_permanent(fixture.try_index(), &[format]);
    }
    let fixture = Fixture::new();
    for name in ["metadata/a.csv", "snapshot/a.csv", "base_20261201/a.csv", "_old/_delta_log/0.json"] {
        fixture.write(name, "n\n1\n");
    }
    assert_eq!(rows(&fixture.index()).len(), 3);
}

#[test]
fn a_change_of_permissions_does_not_invalidate_a_file_that_cannot_be_added_again() {
    let fixture = Fixture::new();
    let path = fixture.write_parquet("a.parquet", vec![("n", integers([1]))]);
    let table = Table::index_file(path.to_str().unwrap().to_owned()).unwrap();
    fs::hard_link(&path, path.with_extension("backup")).unwrap();
    fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o400)).unwrap();
    assert_eq!(rows(&table), ["1"]);
}

#[test]
fn empty_tables_have_columns_and_no_blocks() {
    assert_permanent(Fixture::new().try_index(), &["--schema"]);
    for name in ["_SUCCESS", "a.parquet", "a.csv", "a.jsonl"] {
        let fixture = Fixture::with_schema("n INT, s TEXT");
        fixture.write(name, "");
        let table = fixture.index();
        assert_eq!((columns(&table).as_str(), table.block_count()), ("n INTEGER, s VARCHAR", 0));
        assert!(statistics(&table, 1).is_empty());
    }
    let fixture = Fixture::new();
    fixture.write_parquet("a.parquet", vec![("n", integers([]))]);
    assert_eq!((columns(&fixture.index()).as_str(), fixture.index().block_count()), ("n BIGINT", 0));
}

#[test]
fn partition_folders_become_typed_columns_with_statistics() {
    let fixture = Fixture::new();
    fixture.write_parquet("day=2026-12-01/hour=9/to=New%20York/a.parquet", vec![("n", integers([1, 2]))]);
    fixture.write_parquet("day=2026-12-01/hour=10/to=__HIVE_DEFAULT_PARTITION__/a.parquet", vec![("n", integers([3]))]);
    fixture.write_parquet("late/a.parquet", vec![("n", integers([4])), ("hour", integers([23]))]);
    let table = fixture.index();
    assert_eq!(columns(&table), "n BIGINT, hour BIGINT, day DATE, to VARCHAR");
    let expected = ["1|9|2026-12-01|New York", "2|9|2026-12-01|New York", "3|10|2026-12-01|NULL", "4|23|NULL|NULL"];
    assert_eq!(rows(&table), expected);
    assert_eq!(statistics(&table, 1), ["9..9/0", "10..10/0", "23..23/0"]);
    assert_eq!(statistics(&table, 3), ["New York..New York/0", "NULL..NULL/1", "NULL..NULL/1"]);
    assert_eq!(try_read(&table, &[2]).unwrap().0.len(), 4);
}

#[test]
fn text_has_partitions_too_and_a_schema_may_type_them() {
    for (name, record) in [("a.csv", "7\n"), ("a.jsonl.gz", "{\"n\": 7}\n")] {
        let fixture = Fixture::with_schema("month SMALLINT, n INT");
        fixture.write(&format!("_kind=x/month=03/{name}"), record);
        let table = fixture.index();
        assert_eq!(columns(&table), "month SMALLINT, n INTEGER, _kind VARCHAR");
        assert_eq!(rows(&table), ["3|7|x"]);
        assert_eq!([statistics(&table, 0), statistics(&table, 1)], [["3..3/0"], ["NULL..NULL/NULL"]]);

        fixture.write(&format!("month=May/{name}"), record);
        assert_permanent(fixture.try_index(), &["month=May", "SMALLINT"]);
    }
}

#[test]
fn the_version_follows_the_files_and_the_bytes_hold_the_whole_index() {
    let fixture = Fixture::new();
    let path = fixture.write_parquet("k=1/a.parquet", vec![("n", integers(0..5))]);
    let table = fixture.index();
    let copy = Table::from_bytes(&table.to_bytes()).unwrap();
    assert_eq!(
        (copy.version(), rows(&copy), statistics(&copy, 0)),
        (table.version(), rows(&table), vec!["0..4/0".into()])
    );
    assert_eq!(fixture.index().version(), table.version());

    File::options().write(true).open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    assert_ne!(fixture.index().version(), table.version());

    let mut bytes = table.to_bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    assert!(matches!(Table::from_bytes(&bytes), Err(Failure::Transient(_))));
    bytes[7] += 1;
    assert_permanent(Table::from_bytes(&bytes), &["version 6"]);
}

/// The file is the index that 96875c7 made of one file, `a;b` and `1;x`, with `--skip-bad-records`.
#[test]
fn an_index_of_the_previous_version_is_read() {
    let table = Table::from_bytes(include_bytes!("version-4.index")).unwrap();
    let dialect = table.index.layout.dialects.of(0);
    assert_eq!((dialect.csv.unwrap().delimiter, dialect.header_bytes), (b';', 4));
    assert_eq!((columns(&table).as_str(), table.weight(0)), ("a BIGINT, b VARCHAR", 8));
    assert!(table.definition().skip_bad_records && table.index.layout.is_outdated);
}

#[test]
fn a_changed_or_missing_file_fails_by_name_even_when_no_column_is_read() {
    for name in ["a.parquet", "a.csv"] {
        let fixture = Fixture::new();
        let path = match name {
            "a.csv" => fixture.write(name, "n\n1\n"),
            _ => fixture.write_parquet(name, vec![("n", integers([1]))]),
        };
        let table = fixture.index();
        let started = table.batches(0, &[0]).unwrap();
        let file = File::options().append(true).open(&path).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();

        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_permanent(started.collect::<Result<Vec<_>, _>>(), &[name, "has changed"]);
        assert_permanent(table.read(0, &[]), &[name, "has changed", "run the job again"]);

        (&file).write_all(b"2\n").unwrap();
        file.set_modified(modified).unwrap();
        assert_permanent(table.read(0, &[0]), &[name, "has changed"]);

        fs::remove_file(path).unwrap();
        assert_permanent(table.read(0, &[0]), &[name, "firstlight table add"]);
    }
}
