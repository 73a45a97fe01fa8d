//! Parquet: columns, schemas that differ, statistics, large row groups and corruption.

use ::parquet::basic::Compression;
use ::parquet::data_type::{FixedLenByteArrayType, Int96Type};
use ::parquet::file::properties::{EnabledStatistics, WriterPropertiesBuilder, WriterVersion};
use ::parquet::file::writer::SerializedFileWriter;
use ::parquet::schema::parser::parse_message_type;
use arrow::array::{AsArray, Float64Array, Int32Array, ListArray, StringArray, UInt32Array};
use arrow::datatypes::{DataType, Int32Type, UInt16Type};
use firstlight_model::api::BlockReceipt;
use firstlight_model::mix;

use super::*;
use crate::tables::BATCH_ROWS;

fn strings<Text: AsRef<str>>(values: impl IntoIterator<Item = Text>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

fn groups_of(rows: usize) -> WriterPropertiesBuilder {
    WriterProperties::builder().set_max_row_group_row_count(Some(rows))
}

#[test]
fn a_block_is_a_row_group_read_in_batches_of_the_columns_asked_for() {
    let fixture = Fixture::new();
    let names = strings((0..12_000).map(|n| format!("D{}", n % 3)));
    fixture.write_parquet_with(
        "a.parquet",
        vec![("n", integers(0..12_000)), ("depot", names)],
        groups_of(10_000).build(),
    );
    let table = fixture.index();
    assert_eq!(table.receipt(1), BlockReceipt::Rows { file: "a.parquet".into(), first_row: 10_000, rows: 2_000 });
    assert_eq!(table.zone_rows().values(), &[10_000, 2_000]);
    assert_eq!(try_read(&table, &[1, 0, 1]).unwrap().0[10_001], "D2|10001|D2");
    for columns in [&[][..], &[1]] {
        let sizes: Vec<usize> = table.read(0, columns).unwrap().batches.iter().map(RecordBatch::num_rows).collect();
        assert_eq!(sizes, [BATCH_ROWS, 10_000 - BATCH_ROWS]);
    }
}

#[test]
fn strings_stay_in_their_dictionary_unless_the_writer_gave_it_up() {
    let fixture = Fixture::new();
    let few = strings((0..10_000).map(|n| format!("D{}", n % 3)));
    let many = strings((0..10_000).map(|n| format!("S{n}")));
    let properties = WriterProperties::builder().set_dictionary_page_size_limit(1000).build();
    fixture.write_parquet_with("a.parquet", vec![("few", few), ("many", many)], properties);
    let table = fixture.index();
    assert_eq!(table.schema().field(0).data_type(), &DataType::Utf8);

    let batches = table.read(0, &[0, 1]).unwrap().batches;
    let dictionary = |batch: usize| batches[batch].column(0).as_dictionary::<Int32Type>().values().to_data();
    assert!(dictionary(0).len() == 3 && dictionary(0).ptr_eq(&dictionary(1)));
    assert_eq!(batches[0].column(1).data_type(), &DataType::Utf8);
    assert_eq!(rows(&table)[9_999], "D0|S9999");
}

#[test]
fn dictionary_columns_equal_what_was_written_however_their_pages_are_laid_out() {
    const ROWS: u64 = 9_000;
    // Runs of one value, scattered values, and NULLs both ways.
    let numbers = |distinct: u64, nulls: bool| {
        let number = move |row: u64| mix(distinct, if (row / 700).is_multiple_of(2) { row / 50 } else { row });
        let is_null = move |row: u64| nulls && (number(row) % 11 == 0 || (2_000..3_500).contains(&row));
        Int32Array::from_iter((0..ROWS).map(|row| (!is_null(row)).then(|| (number(row) % distinct) as i32 - 1)))
    };
    let types = [DataType::Int32, DataType::Date32, DataType::Int64, DataType::Float32, DataType::Float64];
    let types = [&types[..], &[DataType::Decimal128(9, 2), DataType::Decimal128(18, 3), DataType::Utf8]].concat();
    for (case, distinct) in (0..14).map(|bits| 1u64 << bits).enumerate() {
        let mut fixture = Fixture::new();
        fixture.sizes.parquet_rows = if case % 3 == 0 { ROWS } else { 2_100 };
        let written = types.iter().map(|it| arrow::compute::cast(&numbers(distinct, case % 4 != 1), it).unwrap());
        let written: Vec<ArrayRef> = written.collect();
        let version = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0][case / 2 % 2];
        let pages = WriterProperties::builder().set_data_page_row_count_limit(500).set_write_batch_size(100);
        let columns = ["a", "b", "c", "d", "e", "f", "g", "h"].into_iter().zip(written.clone()).collect();
        fixture.write_parquet_with("a.parquet", columns, pages.set_writer_version(version).build());

        let table = fixture.index();
        assert!(table.block_count() > 1 || case % 3 == 0 || distinct > 1_000, "case {case} was not split");
        for (column, written) in written.iter().enumerate() {
            let batches =
                (0..table.block_count()).flat_map(|block| table.dictionary_batches(block, &[column]).unwrap());
            let read: Vec<ArrayRef> = batches.map(|batch| batch.unwrap().column(0).clone()).collect();
            assert!(read.iter().all(|array| array.as_dictionary_opt::<UInt16Type>().is_some()));
            assert_eq!(Vec::from_iter(read.iter().flat_map(|array| shown(array))), shown(written), "case {case}");
        }
    }
}

#[test]
fn files_whose_columns_differ_are_read_as_one_table() {
    let fixture = Fixture::new();
    let lists = ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1), None])]);
    let narrow = Arc::new(Int32Array::from(vec![-1]));
    fixture.write_parquet("a.parquet", vec![("tags", Arc::new(lists)), ("n", narrow), ("s", strings(["x"]))]);
    fixture.write_parquet("b.parquet", vec![("new", integers([5])), ("n", integers([1 << 40]))]);
    let table = fixture.index();
    assert_eq!(columns(&table), "tags INTEGER[], n BIGINT, s VARCHAR, new BIGINT");
    assert_eq!(rows(&table), ["[1, NULL]|-1|x|NULL", "NULL|1099511627776|NULL|5"]);
    assert_eq!(statistics(&table, 0), ["NULL..NULL/NULL", "NULL..NULL/1"]);
    assert_eq!(statistics(&table, 1), ["-1..-1/0", "1099511627776..1099511627776/0"]);

    fixture.write_parquet("c.parquet", vec![("n", strings(["7"]))]);
    assert_permanent(fixture.try_index(), &["column n is VARCHAR in c.parquet", "BIGINT"]);
}

#[test]
fn a_schema_picks_and_casts_columns_and_keeps_only_bounds_that_survive_the_cast() {
    let mut fixture = Fixture::with_schema("n VARCHAR, big TINYINT");
    fixture.write_parquet(
        "a.parquet",
        vec![("big", integers([1, 300])), ("x", integers([0, 0])), ("n", integers([9, 10]))],
    );
    let table = fixture.index();
    assert_eq!(try_read(&table, &[0]).unwrap().0, ["9", "10"]);
    assert_eq!(statistics(&table, 0), ["NULL..NULL/0"]);
    assert_permanent(table.read(0, &[1]), &["a.parquet", "column big"]);

    fixture.definition.schema = Some("typo INT".into());
    assert_permanent(fixture.try_index(), &["typo"]);
}

#[test]
fn types_that_the_library_would_garble_are_converted_or_refused() {
    let schema = "message t { required int96 at; required fixed_len_byte_array(16) id (UUID); \
                  required fixed_len_byte_array(12) span (INTERVAL); }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    let last_julian_day_of_9999 = 5_373_484;
    column.typed::<Int96Type>().write_batch(&[vec![0, 0, last_julian_day_of_9999].into()], None, None).unwrap();
    column.close().unwrap();
    for length in [16, 12] {
        let mut column = group.next_column().unwrap().unwrap();
        let bytes: Vec<u8> = (0..length).collect();
        column.typed::<FixedLenByteArrayType>().write_batch(&[bytes.into()], None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    let fixture = Fixture::new();
    fixture.write("a.parquet", writer.into_inner().unwrap());

    let table = fixture.index();
    assert_eq!(columns(&table), "at TIMESTAMP, id VARCHAR, span INTERVAL");
    assert_eq!(try_read(&table, &[1, 0]).unwrap().0, ["00010203-0405-0607-0809-0a0b0c0d0e0f|9999-12-31T00:00:00"]);
    assert_permanent(table.read(0, &[2]), &["span", "not supported"]);
}

#[test]
fn statistics_are_true_or_null() {
    let fixture = Fixture::new();
    let floats = Float64Array::from(vec![Some(1.0), Some(f64::NAN), Some(2.0), None]);
    let unsigned = UInt32Array::from(vec![1, u32::MAX, 2, 3]);
    let columns: Vec<(&str, ArrayRef)> = vec![
        ("float", Arc::new(floats)),
        ("unsigned", Arc::new(unsigned)),
        ("cut", strings(["aaaa", "azzz", "b", "é"])),
        ("without", integers(0..4)),
    ];
    let properties = groups_of(2)
        .set_statistics_truncate_length(Some(2))
        .set_column_statistics_enabled("without".into(), EnabledStatistics::None);
    fixture.write_parquet_with("a.parquet", columns, properties.build());
    let table = fixture.index();
    assert_eq!(statistics(&table, 0), ["NULL..NULL/0", "2.0..2.0/1"]);
    assert_eq!(table.zone_statistics(0).loose_bounds[1].as_ref(), &Float64Array::from(vec![f64::INFINITY, 2.0]));
    assert_eq!(statistics(&table, 1), ["1..4294967295/0", "2..3/0"]);
    assert_eq!(statistics(&table, 2), ["aa..a{/0", "b..é/0"]);
    assert_eq!(statistics(&table, 3), ["NULL..NULL/0", "NULL..NULL/0"]);
}

#[test]
fn a_large_row_group_is_split_only_if_its_pages_and_dictionaries_are_small() {
    let write = |page_rows: usize, has_index: bool, has_large_dictionaries: bool| {
        let mut fixture = Fixture::new();
        fixture.sizes.parquet_rows = 1000;
        let holes = Int32Array::from_iter((0..7000).map(|n| (n % 5 != 0).then_some(n)));
        let names = strings((0..7000).map(|n| format!("D{}", n % 7)));
        let properties = groups_of(4321)
            .set_write_batch_size(50)
            .set_dictionary_enabled(has_large_dictionaries)
            .set_column_dictionary_enabled("depot".into(), true)
            .set_data_page_row_count_limit(page_rows)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(!has_index);
        let columns = vec![("n", integers(0..7000)), ("holes", Arc::new(holes) as ArrayRef), ("depot", names)];
        fixture.write_parquet_with("a.parquet", columns, properties.build());
        let table = fixture.index();
        (table.zone_rows().values().to_vec(), rows(&table), statistics(&table, 1))
    };
    let (sizes, whole, statistics) = write(10_000, true, false);
    assert_eq!((sizes, statistics[0].as_str()), (vec![4321, 2679], "1..4319/865"));
    assert_eq!(write(150, true, true).0, [4321, 2679]);
    for has_index in [true, false] {
        let (sizes, split, statistics) = write(150, has_index, false);
        assert_eq!((sizes, statistics[3].as_str()), (vec![1081, 1081, 1081, 1078, 1340, 1339], "1..4319/NULL"));
        assert_eq!(split, whole);
    }
}

#[test]
fn no_corruption_does_worse_than_fail_with_the_name_of_the_file() {
    let fixture = Fixture::new();
    let columns = || vec![("n", integers(0..300)), ("depot", strings((0..300).map(|n| format!("D{}", n % 7))))];
    let mut failures = 0;
    for compression in [Compression::UNCOMPRESSED, Compression::ZSTD(Default::default())] {
        let properties = groups_of(200).set_compression(compression).build();
        let sound = fs::read(fixture.write_parquet_with("a.parquet", columns(), properties)).unwrap();
        for seed in 0..1000 {
            let mut bytes = sound.clone();
            bytes[mix(seed, 0) as usize % sound.len()] ^= 1 << (mix(seed, 1) % 8);
            // Each file gets its own name, since two writes may get the same timestamp, and footers are cached.
            let name = format!("{compression}-{seed}.parquet");
            let definition =
                TableDefinition { path: fixture.write(&name, bytes).display().to_string(), ..Default::default() };
            let all_columns = |table: &Table| (0..table.schema().fields().len()).collect::<Vec<_>>();
            match Table::index(&definition).and_then(|table| try_read(&table, &all_columns(&table))) {
                Ok((rows, _)) => assert_eq!(rows.len(), 300, "{name}"),
                failed => {
                    failures += 1;
                    assert_permanent(failed, &[&name]);
                }
            }
        }
    }
    assert!(failures > 200, "only {failures} flips were noticed");
}
