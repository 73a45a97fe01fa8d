//! However text is split, every record is read once.

use firstlight_model::api::{BlockReceipt, CsvQuoting};
use firstlight_model::mix;

use super::*;

/// A seeded generator of awkward text.
struct Generator {
    seed: u64,
    draws: u64,
}

impl Generator {
    fn below(&mut self, limit: usize) -> usize {
        self.draws += 1;
        mix(self.seed, self.draws) as usize % limit
    }

    fn awkward_text(&mut self) -> String {
        const PIECES: [&str; 11] = ["a", "é", " ", ",", "\t", "\"", "\"\"", "\n", "\r\n", "\n1,\"x\",y\n", "\u{feff}"];
        (0..self.below(5)).map(|_| PIECES[self.below(PIECES.len())]).collect()
    }

    /// Quotes are left off where they may be, even around text that has a quote in its middle.
    fn csv_field(&mut self, text: &str, delimiter: char) -> String {
        let needs_quotes = text.starts_with('"') || text.contains([delimiter, '\n']);
        if needs_quotes || self.below(4) == 0 { format!("\"{}\"", text.replace('"', "\"\"")) } else { text.to_owned() }
    }
}

#[test]
fn tiny_blocks_of_awkward_text_hold_every_record_once() {
    for seed in 0..600 {
        let mut random = Generator { seed, draws: 0 };
        let (name, delimiter) = [("a.csv", Some(',')), ("a.tsv", Some('\t')), ("a.jsonl", None)][random.below(3)];
        let newline = ["\n", "\r\n"][random.below(2)];
        let mut lines = Vec::new();
        if let Some(delimiter) = delimiter.filter(|_| random.below(2) == 0) {
            lines.push(format!("\"a\"{delimiter}id{delimiter}b"));
        }
        let mut expected = Vec::new();
        for id in 0..random.below(30) {
            // The first character of a file cannot be told from a byte order mark, and a lone letter from a header.
            let a = if id == 0 { format!("{}first", ["", "\n"][random.below(2)]) } else { random.awkward_text() };
            let b = random.awkward_text();
            let [a_field, b_field] = [&a, &b].map(|text| delimiter.map(|by| random.csv_field(text, by)));
            lines.push(match (delimiter, &a_field, &b_field) {
                (Some(by), Some(a), Some(b)) => format!("{a}{by}{id}{by}{b}"),
                _ => serde_json::json!({"a": a, "id": id, "b": b}).to_string(),
            });
            let read = |(text, field): (String, Option<String>)| {
                if field.as_deref() == Some("") { "NULL".into() } else { text }
            };
            let [a, b] = [(a, a_field), (b, b_field)].map(read);
            expected.push(format!("{a}|{id}|{b}"));
            if random.below(10) == 0 {
                lines.push(String::new());
            }
        }
        let text =
            format!("{}{}{}", ["", "\u{feff}"][random.below(2)], lines.join(newline), ["", newline][random.below(2)]);

        let mut fixture = Fixture::with_schema("a TEXT, id INT, b TEXT");
        fixture.sizes.text_bytes = 1 + random.below(40) as u64;
        fixture.write(name, &text);
        let table = fixture.index();
        assert_eq!(try_read(&table, &[0, 1, 2]), Ok((expected.clone(), 0)), "seed {seed}: {text:?}");
        assert!(table.block_count() as usize >= expected.len() / 10, "seed {seed} was hardly split");

        let mut covered = 0;
        for block in 0..table.block_count() {
            let BlockReceipt::Bytes { start, end, .. } = table.receipt(block) else { panic!("text has bytes") };
            assert!(start == covered && end > start && table.weight(block) == end - start, "seed {seed}");
            covered = end;
        }
        assert_eq!(covered, text.len() as u64, "seed {seed}");
    }
}

#[test]
fn even_in_noise_the_records_and_the_bad_ones_do_not_depend_on_the_split() {
    for seed in 0..300 {
        let mut random = Generator { seed, draws: 0 };
        let noise: Vec<u8> = (0..200).map(|_| b"\"\",,\n\n\raab\xff"[random.below(11)]).collect();
        let mut fixture = Fixture::with_schema("x TEXT, y TEXT");
        fixture.definition.skip_bad_records = true;
        fixture.write("a.csv", noise);
        let whole = fixture.try_index().and_then(|table| try_read(&table, &[0, 1]));
        fixture.sizes.text_bytes = 1 + random.below(20) as u64;
        assert_eq!(fixture.try_index().and_then(|table| try_read(&table, &[0, 1])), whole, "seed {seed}");
    }
}

#[test]
fn tiny_blocks_of_text_that_is_escaped_with_backslashes_hold_every_record_once() {
    for seed in 0..300 {
        let mut random = Generator { seed, draws: 0 };
        let texts = Vec::from_iter((0..20).map(|_| random.awkward_text().replace('a', "\\")));
        let quoted = |text: &String| text.replace('\\', "\\\\").replace('"', "\\\"");
        let mut fixture = Fixture::with_schema("id INT, note TEXT");
        fixture.definition.csv.quoting = Some(CsvQuoting::Backslash);
        fixture.sizes.text_bytes = 1 + random.below(40) as u64;
        fixture.write("a.csv", String::from_iter(texts.iter().map(|text| format!("1,\"{}\"\n", quoted(text)))));
        assert_eq!(try_read(&fixture.index(), &[1]), Ok((texts, 0)), "seed {seed}");
    }
}

#[test]
fn a_quoted_field_may_be_longer_than_a_block_and_than_any_buffer() {
    let mut fixture = Fixture::with_schema("id INT, note TEXT");
    fixture.sizes.text_bytes = 1000;
    let note = "7,\"\"\n".repeat(100_000);
    fixture.write("a.csv", format!("1,\"{note}\"\n2,b\n"));
    let table = fixture.index();
    assert_eq!(table.block_count(), 2);
    assert_eq!(rows(&table), [format!("1|{}", note.replace("\"\"", "\"")), "2|b".to_owned()]);
}
