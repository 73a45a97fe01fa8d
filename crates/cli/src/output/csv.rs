//! Answers as CSV: RFC 4180, in which NULL is an empty field and the empty string is `""`.
//!
//! Invariant: the file itself says that it holds an estimate, and how many rows it lacks. Standard error is not saved
//! with it. The web page's download has the same columns.

use std::collections::HashSet;
use std::io::Write;

use anyhow::Result;
use rayon::prelude::*;

use super::answer::{Column, JsonValue, ParsedAnswer};

/// An answer of more rows is converted on all cores. For fewer, starting the threads would cost more than it saves.
const ROWS_AT_A_TIME: usize = 1 << 16;

/// Where the values of one column of the file come from.
enum Source<'a> {
    /// The answer's column at this position.
    Value(usize),
    /// The low (0) or high (1) end of the intervals of the named column.
    End(&'a str, usize),
    Constant(String),
}

pub fn write(answer: &ParsedAnswer, columns: &[Column], out: &mut impl Write) -> Result<()> {
    let intervals = (0..answer.event.intervals.as_ref().map_or(0, Vec::len)).map(|row| answer.intervals(row));
    let intervals = intervals.collect::<Result<Vec<_>>>()?;
    let layout = layout(answer, columns, |name| intervals.iter().any(|row| row.contains_key(name)));
    writeln!(out, "{}", record(layout.iter().map(|(name, _)| JsonValue::Text(name.clone()))))?;
    let line = |row: usize| {
        let mut values = answer.values(row, columns)?;
        let fields = layout.iter().map(|(_, source)| match source {
            Source::Value(place) => std::mem::replace(&mut values[*place], JsonValue::Null),
            Source::End(name, end) => {
                let ends = intervals.get(row).and_then(|intervals| intervals.get(*name));
                ends.map_or(JsonValue::Null, |ends| JsonValue::Number(ends[*end].to_string()))
            }
            Source::Constant(number) => JsonValue::Number(number.clone()),
        });
        anyhow::Ok(record(fields) + "\n")
    };
    let count = answer.event.rows.len();
    for start in (0..count).step_by(ROWS_AT_A_TIME) {
        let rows = start..count.min(start + ROWS_AT_A_TIME);
        let lines: Result<String> =
            if count > ROWS_AT_A_TIME { rows.into_par_iter().map(line).collect() } else { rows.map(line).collect() };
        out.write_all(lines?.as_bytes())?;
    }
    Ok(())
}

/// The file's columns, with their names. Keys, and all the columns of an exact answer, keep their own.
fn layout<'a>(
    answer: &ParsedAnswer,
    columns: &'a [Column],
    has_intervals: impl Fn(&str) -> bool,
) -> Vec<(String, Source<'a>)> {
    let event = &answer.event;
    let mut taken: HashSet<String> = columns.iter().map(|column| column.name.clone()).collect();
    let mut unique = |mut name: String| {
        while !taken.insert(name.clone()) {
            name.push('_');
        }
        name
    };
    let mut layout = Vec::new();
    for (place, Column { name, .. }) in columns.iter().enumerate() {
        if event.withheld.contains(name) {
            layout.push((unique(format!("{name}_withheld")), Source::Value(place)));
        } else if event.so_far.contains(name) {
            layout.push((unique(format!("{name}_so_far")), Source::Value(place)));
        } else if event.no_interval.contains_key(name) || has_intervals(name) {
            layout.push((unique(format!("{name}_estimate")), Source::Value(place)));
            layout.push((unique(format!("{name}_low")), Source::End(name, 0)));
            layout.push((unique(format!("{name}_high")), Source::End(name, 1)));
        } else {
            layout.push((name.clone(), Source::Value(place)));
        }
    }
    if !answer.is_exact {
        layout.push((unique("coverage".to_owned()), Source::Constant(event.coverage.to_string())));
        if let omitted @ 1.. = event.row_count.saturating_sub(event.rows.len() as u64) {
            layout.push((unique("rows_omitted".to_owned()), Source::Constant(omitted.to_string())));
        }
    }
    layout
}

pub fn record(values: impl IntoIterator<Item = JsonValue>) -> String {
    let fields = values.into_iter().map(|value| match value {
        JsonValue::Null => String::new(),
        JsonValue::Text(text) if text.is_empty() || text.contains(['"', ',', '\n', '\r']) => {
            format!("\"{}\"", text.replace('"', "\"\""))
        }
        JsonValue::Text(text) | JsonValue::Number(text) => text,
    });
    fields.collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn csv_tells_null_from_the_empty_string() {
        let text = |text: &str| JsonValue::Text(text.into());
        let values = [JsonValue::Null, text(""), text("a \"b\",\nc"), text("d"), JsonValue::Number("-1.50".into())];
        assert_eq!(record(values), ",\"\",\"a \"\"b\"\",\nc\",d,-1.50");
    }
}
