//! CSV and JSON lines: types, headers, compression and bad records.

use super::*;
use crate::tables::BATCH_ROWS;

#[test]
fn csv_types_are_inferred_from_every_file_and_columns_are_matched_by_name() {
    let fixture = Fixture::new();
    fixture.write("a.csv", "n,kg,ok,day,at,zip,none\n1,2,true,2026-12-01,2026-12-01,00501,\n");
    fixture.write("b.csv.gz", "kg;n;at\n2.5;-7;2026-12-01T10:00:00.25+01:00\n");
    fixture.write("c.tsv.zst", "zip\textra\n10001\t\"a,\tb\"");
    let table = fixture.index();
    let expected = "n BIGINT, kg DOUBLE, ok BOOLEAN, day DATE, at TIMESTAMP WITH TIME ZONE, zip VARCHAR, \
                    none VARCHAR, extra VARCHAR";
    assert_eq!(columns(&table), expected);
    let expected = [
        "1|2.0|true|2026-12-01|2026-12-01T00:00:00Z|00501|NULL|NULL",
        "-7|2.5|NULL|NULL|2026-12-01T09:00:00.250Z|NULL|NULL|NULL",
        "NULL|NULL|NULL|NULL|NULL|10001|NULL|a,\tb",
    ];
    assert_eq!(rows(&table), expected);
}

#[test]
fn types_are_inferred_from_the_start_of_each_of_a_few_large_compressed_files() {
    let mut fixture = Fixture::new();
    fixture.sizes.text_bytes = 10;
    for (name, ending) in [("a.csv.gz", ""), ("b.csv.gz", ".5")] {
        fixture.write(name, format!("n\n{}", (0..2000).map(|n| format!("{n}{ending}\n")).collect::<String>()));
    }
    assert_eq!(columns(&fixture.index()), "n DOUBLE");
}

#[test]
fn json_types_are_inferred_and_keys_may_be_missing_or_in_any_order() {
    let fixture = Fixture::new();
    let lines = [
        r#"{"n": 1, "code": "12", "at": "2026-12-01 10:00:00", "tags": [1, {"a": 2}]}"#,
        r#"{"code": "\u00e9\n", "n": 7, "n": 2.5, "at": null, "ok": true}"#,
        "{}",
    ];
    fixture.write("a.ndjson", lines.join("\n"));
    let table = fixture.index();
    assert_eq!(columns(&table), "n DOUBLE, code VARCHAR, at TIMESTAMP, tags VARCHAR[], ok BOOLEAN");
    let expected =
        [r#"1.0|12|2026-12-01T10:00:00|[1, {"a": 2}]|NULL"#, "2.5|é\n|NULL|NULL|true", "NULL|NULL|NULL|NULL|NULL"];
    assert_eq!(rows(&table), expected);

    fixture.write("a.ndjson", "[\n{\"n\": 1},\n]");
    assert_permanent(fixture.try_index(), &["a.ndjson, line 1", "one JSON object on one line"]);
}

#[test]
fn declared_types_are_parsed_exactly() {
    let schema = "d DECIMAL(20,2), u BIGINT UNSIGNED, r REAL, b BOOLEAN, t TIME, z TIMESTAMPTZ, day DATE, s SMALLINT";
    let csv = "123456789012345678.91,18446744073709551615,0.1,f,10:30:00,2026-12-01 10:00:00-02:00,9999-12-31, -5 ";
    let json = r#"{"d": 123456789012345678.91, "u": 18446744073709551615, "r": 0.1, "b": false, "t": "10:30:00",
        "z": "2026-12-01T12:00:00Z", "DAY": "9999-12-31", "s": "-5", "other": 1}"#;
    for (name, text) in [("a.csv", csv.to_owned()), ("a.jsonl", json.replace('\n', ""))] {
        let fixture = Fixture::with_schema(schema);
        fixture.write(name, text);
        let row = "123456789012345678.91|18446744073709551615|0.1|false|10:30:00|2026-12-01T12:00:00Z|9999-12-31|-5";
        assert_eq!(rows(&fixture.index()), [row]);
    }
}

#[test]
fn a_header_is_told_from_a_record() {
    for (schema, text, expected) in [
        (Some("s TEXT, n INT"), "x,1\ny,2", &["x|1", "y|2"][..]),
        (Some("s TEXT, n INT"), "s,1\ny,2", &["s|1", "y|2"]),
        (Some("s TEXT, n INT"), "\nN,other,S\n1,_,x", &["x|1"]),
        (Some("s TEXT, n INT"), "name,count\nx,1", &["x|1"]),
        (Some("s TEXT, n INT"), "s,n\n", &[]),
        (Some("s TEXT, n INT"), "a;b;c,1\n", &["a;b;c|1"]),
        (Some("s TEXT, t TEXT"), "s,renamed\nx,y", &["x|y"]),
        (Some("s TEXT, t TEXT"), "t,s,other\ny,x,1", &["x|y"]),
        (Some("s TEXT, t TEXT, n INT"), "s,t,1", &["s|t|1"]),
        (Some("n INT"), "n\n1\n\n2\n", &["1", "NULL", "2"]),
        (None, "x,1\ny,2", &["x|1", "y|2"]),
        (None, "id,2026\n1,2", &["1|2"]),
        (None, "a,a,\nx,y,z", &["x|y|z"]),
    ] {
        let mut fixture = Fixture::new();
        fixture.definition.schema = schema.map(str::to_owned);
        fixture.sizes.text_bytes = 1;
        fixture.write("a.csv", text);
        assert_eq!(rows(&fixture.index()), expected, "{text:?}");
    }
    let fixture = Fixture::new();
    fixture.write("1.csv", "s,n\nx,1\n");
    fixture.write("2.csv", "y,2\n");
    assert_eq!(rows(&fixture.index()), ["x|1", "y|2"]);
}

#[test]
fn a_declared_column_must_be_in_some_header() {
    for (schema, text, complete, expected) in [
        ("n INT, s TEXT", "n\n1", "s,n\nz,2", ["1|NULL", "2|z"]),
        ("s TEXT, t TEXT, n INT", "t,s,other\ny,x,1", "s,t,n\na,b,2", ["x|y|NULL", "a|b|2"]),
    ] {
        let fixture = Fixture::with_schema(schema);
        fixture.write("a.csv", text);
        assert_permanent(fixture.try_index(), &["no file's header has a column called"]);
        fixture.write("b.csv", complete);
        assert_eq!(rows(&fixture.index()), expected);
    }
}

#[test]
fn a_bad_record_fails_with_its_line_or_is_counted_whichever_columns_are_read() {
    let csv = |bad: &[u8]| [b"s,n\n\"two\nlines\",1\n\n", bad, b"\nlast,2\n"].concat();
    let json =
        |bad: &[u8]| [b"{\"s\": \"two\\nlines\", \"n\": 1}\n\n\n\n", bad, b"\n{\"s\": \"last\", \"n\": 2}"].concat();
    for (name, text, why) in [
        ("a.csv", csv(b"x,1.5"), "n is \"1.5\", which is not of type INTEGER"),
        ("a.csv", csv(b"x,3000000000"), "3000000000"),
        ("a.csv.gz", csv(b"x"), "1 fields, not 2"),
        ("a.csv", csv(b"x,1,2"), "3 fields, not 2"),
        ("a.csv", csv(b"\xff,1"), "UTF-8"),
        ("a.jsonl", json(b"{\"s\": \"x\", \"n\": \"one\"}"), "n is \"one\""),
        ("a.jsonl.zst", json(b"{\"s\": \"x\", \"n\": 1"), "JSON"),
        ("a.jsonl", json(b"{\"s\": \"x\"} 7"), "JSON"),
        ("a.jsonl", json(b"7"), "JSON"),
    ] {
        let mut fixture = Fixture::with_schema("s TEXT, n INT");
        fixture.write(name, text);
        for block_bytes in [1, 1000] {
            fixture.sizes.text_bytes = block_bytes;
            fixture.definition.skip_bad_records = false;
            assert_permanent(try_read(&fixture.index(), &[]), &[&format!("{name}, line 5: "), why]);
            fixture.definition.skip_bad_records = true;
            assert_eq!(try_read(&fixture.index(), &[0]).unwrap(), (vec!["two\nlines".into(), "last".into()], 1));
            assert_eq!(try_read(&fixture.index(), &[]).unwrap(), (vec![String::new(); 2], 1));
        }
    }
}

#[test]
fn an_unclosed_quote_is_skipped_only_if_it_hides_no_other_lines() {
    let mut fixture = Fixture::with_schema("n INT, s TEXT");
    fixture.definition.skip_bad_records = true;
    fixture.write("a.csv", "1,a\n2,\"cut sh");
    assert_eq!(try_read(&fixture.index(), &[0]).unwrap(), (vec!["1".into()], 1));
    fixture.write("a.csv", "1,a\n2,\"b\n3,c\n");
    assert_permanent(try_read(&fixture.index(), &[0]), &["a.csv, line 2", "never closed"]);
}

#[test]
fn a_compressed_file_is_one_block_of_all_its_members_and_fails_if_it_is_cut_short() {
    for name in ["a.jsonl.gz", "a.jsonl.zst"] {
        let mut fixture = Fixture::with_schema("n INT");
        fixture.sizes.text_bytes = 100;
        fixture.definition.skip_bad_records = true;
        let path = fixture.write(name, (0..5000).map(|n| format!("{{\"n\": {n}}}\n")).collect::<String>());
        let twice = fs::read(&path).unwrap().repeat(2);
        fs::write(&path, &twice).unwrap();
        let table = fixture.index();
        assert_eq!((table.block_count(), table.weight(0)), (1, twice.len() as u64));
        let sizes: Vec<usize> = table.read(0, &[0]).unwrap().batches.iter().map(RecordBatch::num_rows).collect();
        assert_eq!(sizes, [BATCH_ROWS, 10_000 - BATCH_ROWS]);

        fs::write(&path, &twice[..twice.len() - 20]).unwrap();
        assert_permanent(fixture.index().read(0, &[0]), &[name, "corrupt"]);
    }
}
