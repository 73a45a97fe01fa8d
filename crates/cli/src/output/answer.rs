//! Converts an answer's JSON into table cells.
//!
//! Invariant: an exact value keeps the very digits that the node wrote. It never passes through a float.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use firstlight_client::{Kind, Line};
use firstlight_model::api::{self, Started, TimeShape};
use serde_json::value::RawValue;

use super::table::Cell;
use super::{counted, escaped, figures, local_times};

/// One answer. Rows are parsed lazily, because a terminal shows only a few of an estimate's thousands.
pub struct ParsedAnswer {
    /// The event as the node sent it.
    pub event: api::Answer<Vec<Box<RawValue>>>,
    /// Whether this is the job's final result rather than an estimate.
    pub is_exact: bool,
}

/// One value of a row. A number stays as text, to keep all its digits.
pub enum JsonValue {
    Null,
    Number(String),
    Text(String),
}

type Fields<'a> = HashMap<String, &'a RawValue>;

/// One column of an answer.
pub struct Column {
    pub name: String,
    pub sql_type: String,
    /// Where it has local times, if it has any.
    local_times: Option<TimeShape>,
}

/// The columns that a `started` event names.
pub fn columns(started: &Line) -> Result<Vec<Column>> {
    let Started { columns, mut local_times, .. } = serde_json::from_str(started.json())?;
    let with_times = |api::Column { name, sql_type }| Column { local_times: local_times.remove(&name), name, sql_type };
    Ok(columns.into_iter().map(with_times).collect())
}

/// The values of a row.
pub fn values(row: &RawValue, columns: &[Column]) -> Result<Vec<JsonValue>> {
    let fields: Fields = serde_json::from_str(row.get())?;
    columns.iter().map(|column| JsonValue::parse(fields.get(&column.name).copied(), column)).collect()
}

impl From<JsonValue> for Cell {
    fn from(value: JsonValue) -> Cell {
        match value {
            JsonValue::Null => Cell::Null,
            JsonValue::Text(text) => Cell::text(text),
            JsonValue::Number(digits) => Cell::Number(digits),
        }
    }
}

impl ParsedAnswer {
    /// Reads an `estimate`, `final` or `stopped` event.
    pub fn parse(line: &Line) -> Result<ParsedAnswer> {
        Ok(ParsedAnswer { event: serde_json::from_str(line.json())?, is_exact: line.kind() == Kind::Final })
    }

    /// One row's values, with all their digits.
    pub fn values(&self, row: usize, columns: &[Column]) -> Result<Vec<JsonValue>> {
        values(&self.event.rows[row], columns)
    }

    /// The ends of one row's intervals, by column name.
    pub fn intervals(&self, row: usize) -> Result<HashMap<String, [f64; 2]>> {
        let intervals = self.event.intervals.as_ref().and_then(|rows| rows.get(row)).filter(|_| !self.is_exact);
        let intervals: Fields = intervals.map_or(Ok(Fields::new()), |row| serde_json::from_str(row.get()))?;
        Ok(intervals.into_iter().filter_map(|(name, interval)| Some((name, ends(interval)?))).collect())
    }

    /// The first `limit` rows, for people to read.
    pub fn cells(&self, columns: &[Column], limit: usize) -> Result<Vec<Vec<Cell>>> {
        let row_cells = |row| {
            let intervals = self.intervals(row)?;
            let values = self.values(row, columns)?.into_iter().zip(columns);
            Ok(values.map(|(value, column)| self.cell(value, column, intervals.get(&column.name).copied())).collect())
        };
        (0..self.event.rows.len().min(limit)).map(row_cells).collect()
    }

    fn cell(&self, value: JsonValue, column: &Column, interval: Option<[f64; 2]>) -> Cell {
        if self.event.withheld.contains(&column.name) {
            return Cell::text("?");
        }
        let JsonValue::Number(digits) = value else {
            let is_so_far = !self.is_exact && self.event.so_far.contains(&column.name);
            return match value {
                JsonValue::Text(text) if is_so_far => Cell::text(text + " so far"),
                JsonValue::Text(text) if !self.is_exact && self.event.no_interval.contains_key(&column.name) => {
                    Cell::text(text + " ± ?")
                }
                other => other.into(),
            };
        };
        // Group keys are numbers too. Only a column with an interval, or a reason for having none, is an estimate.
        let is_estimated = !self.is_exact && (interval.is_some() || self.event.no_interval.contains_key(&column.name));
        let Some(value) = digits.parse::<f64>().ok().filter(|_| is_estimated) else { return Cell::Number(digits) };
        let is_integer = !digits.contains(['.', 'e', 'E']);
        if let Some((value, margin)) = interval.and_then(|ends| figures::with_margin(value, ends, is_integer)) {
            return Cell::Estimate(value, Some(margin));
        }
        let shown = if is_integer || is_decimal(column) { figures::grouped(&digits) } else { figures::roughly(value) };
        if self.event.so_far.contains(&column.name) {
            return Cell::SoFar(shown);
        }
        Cell::Estimate(shown, interval.filter(|[low, high]| low == high).map(|_| "0".into()))
    }

    /// Notes to print with the rows: what an estimate rests on, why cells have no interval, skipped records, counters
    /// and the output folder.
    pub fn caveats(&self) -> Vec<String> {
        let mut columns_by_reason: BTreeMap<(&str, &str), Vec<&str>> = BTreeMap::new();
        for (column, reason) in self.event.no_interval.iter().filter(|_| !self.is_exact) {
            let mark = match column {
                _ if self.event.withheld.contains(column) => "Withheld",
                _ if self.event.so_far.contains(column) => "Only so far",
                _ => "± ?",
            };
            columns_by_reason.entry((mark, reason)).or_default().push(column);
        }
        let reasons = columns_by_reason
            .iter()
            .map(|((mark, reason), columns)| format!("{mark} in {}: {reason}", columns.join(", ")));
        let skipped = self.event.skipped_records.filter(|&records| records > 0);
        let skipped = skipped.map(|records| format!("{} skipped", counted(records, "bad record")));
        let counters = self.event.counters.iter().flat_map(|(group, counters)| {
            counters
                .iter()
                .map(move |(name, total)| format!("{group}, {name}: {}", figures::grouped(&total.to_string())))
        });
        let rows = counted(self.event.row_count, "row");
        let written = self.event.output.iter().map(|folder| format!("Wrote {rows} to {folder}"));
        let unknowns = self.event.basis_note().into_iter().chain(self.event.undecided_note());
        let warnings = self.event.warnings.iter().map(|warning| format!("Warning: {warning}"));
        let notes = unknowns.chain(reasons).chain(skipped).chain(counters).chain(written).chain(warnings);
        notes.map(escaped).collect()
    }
}

impl JsonValue {
    fn parse(json: Option<&RawValue>, column: &Column) -> Result<JsonValue> {
        let json = json.map_or("null", RawValue::get);
        let json = match &column.local_times {
            Some(shape) => &local_times::unmarked(json, shape)?,
            None => json,
        };
        Ok(match json.as_bytes().first() {
            Some(b'n') => JsonValue::Null,
            Some(b'-' | b'0'..=b'9') => JsonValue::Number(json.into()),
            Some(b'"') if is_decimal(column) => JsonValue::Number(serde_json::from_str(json)?),
            Some(b'"') => JsonValue::Text(serde_json::from_str(json)?),
            _ => JsonValue::Text(json.into()),
        })
    }
}

fn is_decimal(column: &Column) -> bool {
    column.sql_type.to_ascii_uppercase().starts_with("DECIMAL")
}

/// An interval's ends, which are numbers, or strings for a decimal.
fn ends(interval: &RawValue) -> Option<[f64; 2]> {
    let ends: [&RawValue; 2] = serde_json::from_str(interval.get()).ok()?;
    let [low, high] = ends.map(|end| end.get().trim_matches('"').parse().ok());
    Some([low?, high?])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cells(is_exact: bool) -> Vec<Cell> {
        let event = r#"{"job": "", "seq": 1, "coverage": 0.5, "row_count": 1, "no_interval": {"most": "a maximum"},
            "rows": [{"year": 2026, "n": 170141183460469231731687303715884105727, "paid": "1234.56", "most": 0.123456}],
            "intervals": [{"paid": ["1200.00", "1269.00"]}],
            "stats": {"shuffle_bytes": 0, "shuffle_rows": 0, "chunks_rerun": 0, "recovery_fetches": 0,
                      "partitions_rebuilt": 0}}"#;
        let columns = [("year", "INT"), ("n", "HUGEINT"), ("paid", "DECIMAL(12,2)"), ("most", "DOUBLE")];
        let columns =
            columns.map(|(name, sql_type)| Column { name: name.into(), sql_type: sql_type.into(), local_times: None });
        ParsedAnswer { event: serde_json::from_str(event).unwrap(), is_exact }.cells(&columns, 1).unwrap().remove(0)
    }

    #[test]
    fn an_estimate_rounds_and_marks_only_what_is_estimated() {
        let cells = cells(false);
        assert_eq!(cells[0], Cell::Number("2026".into()));
        assert_eq!(
            cells[2..],
            [Cell::Estimate("1,235".into(), Some("35".into())), Cell::Estimate("0.1235".into(), None)]
        );
    }

    #[test]
    fn an_estimate_says_what_it_rests_on_and_rounds_up_what_it_could_lack() {
        let caveats = |fields: &str| {
            let event = format!(
                r#"{{"job": "", "seq": 1, "row_count": 0, "rows": [], {fields}, "stats": {{"shuffle_bytes": 0,
                    "shuffle_rows": 0, "chunks_rerun": 0, "recovery_fetches": 0, "partitions_rebuilt": 0}}}}"#
            );
            ParsedAnswer { event: serde_json::from_str(&event).unwrap(), is_exact: false }.caveats().join("\n")
        };
        let of_rows = |unseen: f64| caveats(&format!(r#""coverage": 0.1, "basis": "rows", "unseen": {unseen}"#));
        for (unseen, shown) in [(0.0000021, "0.0003%"), (0.07, "7%"), (0.121, "13%"), (1.0, "100%")] {
            assert!(of_rows(unseen).contains(&format!("up to {shown} of")), "{}", of_rows(unseen));
        }
        assert_eq!(of_rows(0.0), "Based on random rows.");
        assert!(caveats(r#""coverage": 0.1, "basis": "blocks""#).starts_with("Based on whole blocks"));
        assert_eq!(caveats(r#""coverage": 0, "basis": "rows", "unseen": 1"#), "");
    }

    #[test]
    fn an_exact_answer_keeps_every_digit() {
        let digits = ["2026", "170141183460469231731687303715884105727", "1234.56", "0.123456"];
        assert_eq!(cells(true), digits.map(|digits| Cell::Number(digits.into())));
    }
}
