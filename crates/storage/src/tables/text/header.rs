//! Detects a CSV file's dialect from its first records: the delimiter, whether it has a header, and its columns.

use arrow::datatypes::{DataType, Field, Schema};
use firstlight_model::Failure;

use super::column::ColumnBuilder;
use super::csv::CsvParser;
use super::decode::position_of;
use super::inference::InferredType;
use super::records::Records;
use crate::tables::dialect::Dialect;
use crate::tables::files::OpenFile;
use crate::tables::names::Suffix;
use crate::tables::partitions;

/// Without a declared schema, the first record is compared with this many others to decide whether it is a header.
const COMPARED_RECORDS: usize = 100;

/// Detects the dialect. Without a schema, a file that has no header gets the columns `column0`, `column1` and so on.
pub fn csv_dialect(file: &OpenFile, path: &str, declared: Option<&Schema>) -> Result<Dialect, Failure> {
    let delimiter = choose_delimiter(file, path, declared)?;
    let mut records = Records::open(file, 0..file.size_bytes(), Some(delimiter))?;
    let mut csv = CsvParser::new(delimiter);
    let (mut first, mut first_end) = (Vec::new(), 0);
    while let Some(record) = records.next()? {
        if !record.bytes.is_empty() {
            first_end = record.place.end;
            let fields = csv.fields(&record).into_iter().flatten();
            first = fields.map(|field| field.unwrap_or_default().trim().to_owned()).collect();
            break;
        }
    }
    let (has_header, columns) = match declared {
        Some(declared) => match_declared(&first, path, declared),
        None if first.is_empty() && first_end > 0 => {
            return Err(records.failure("the header cannot be read", "Store the file as UTF-8, with its quotes closed"));
        }
        None if is_like_the_rest(&first, &mut records, &mut csv)? => (false, names(&vec![String::new(); first.len()])),
        None => (true, names(&first)),
    };
    Ok(Dialect { delimiter: Some(delimiter), header_bytes: if has_header { first_end } else { 0 }, columns })
}

/// A tab for `.tsv`. Otherwise a comma, unless the first line has more of another usual delimiter outside its quotes.
fn choose_delimiter(file: &OpenFile, path: &str, declared: Option<&Schema>) -> Result<u8, Failure> {
    if Suffix::of(path).extension.as_deref() == Some("tsv") {
        return Ok(b'\t');
    }
    let mut lines = Records::open(file, 0..file.size_bytes(), None)?;
    let Some(line) = lines.next()?.filter(|_| declared.is_none_or(|schema| schema.fields().len() > 1)) else {
        return Ok(b',');
    };
    let unquoted = || line.bytes.split(|&byte| byte == b'"').step_by(2).flatten();
    let count = |delimiter: &u8| unquoted().filter(|&byte| byte == delimiter).count();
    // If commas alone give the declared number of columns, the other candidates are just part of some text.
    if declared.is_some_and(|schema| schema.fields().len() == count(&b',') + 1) {
        return Ok(b',');
    }
    Ok([b'|', b';', b'\t', b','].into_iter().max_by_key(count).unwrap_or(b','))
}

/// Returns whether the `first` record is a header, and each field's column. Fields are matched to the declared columns
/// by name if that record names them, and otherwise by position.
fn match_declared(first: &[String], path: &str, declared: &Schema) -> (bool, Vec<String>) {
    let all: Vec<&Field> = declared.fields().iter().map(AsRef::as_ref).collect();
    let stored: Vec<&Field> = all.iter().copied().filter(|field| !partitions::sets(path, field.name())).collect();
    let names_of = |fields: &[&Field]| fields.iter().map(|field| field.name().clone()).collect::<Vec<_>>();

    let all_names = names_of(&all);
    let spelled = first.iter().map(|name| position_of(&all_names, name).map_or(name, |at| &all_names[at]).clone());
    let by_name = names(&spelled.collect::<Vec<_>>());
    let named = by_name.iter().zip(first).filter(|(name, text)| !text.is_empty() && all_names.contains(name)).count();
    let by_position = if first.len() == all.len() { &all } else { &stored };
    let is_in_place = |(name, field): (&String, &&Field)| name == field.name() || !all_names.contains(name);
    let is_aligned = first.len() == by_position.len() && by_name.iter().zip(by_position).all(is_in_place);
    // It is a header if all the fields or all the stored columns are named, or several are named out of position.
    if (named > 0 && named >= first.len().min(stored.len())) || (named > 1 && !is_aligned) {
        return (true, by_name);
    }

    // A header with other names is recognised by having words wherever the schema has numbers or times.
    let mut typed = by_position.iter().zip(first).filter(|(field, _)| field.data_type() != &DataType::Utf8).peekable();
    let is_word = |(field, text): (&&Field, &String)| {
        text.starts_with(char::is_alphabetic) && !ColumnBuilder::new(field.data_type()).push(Some(text))
    };
    let has_evidence = typed.peek().is_some() || (named > 0 && is_aligned);
    (first.len() == by_position.len() && has_evidence && typed.all(is_word), names_of(by_position))
}

/// Whether the first record looks like data: it has some number or time, and no word where later records have those.
fn is_like_the_rest(first: &[String], records: &mut Records, csv: &mut CsvParser) -> Result<bool, Failure> {
    if !first.iter().any(|text| InferredType::of(text).is_typed()) {
        return Ok(false);
    }
    let mut rest = vec![InferredType::default(); first.len()];
    for _ in 0..COMPARED_RECORDS {
        let Some(record) = records.next()? else { break };
        rest.iter_mut().zip(csv.fields(&record).into_iter().flatten()).for_each(|(guess, text)| guess.observe(text));
    }
    Ok(first
        .iter()
        .zip(rest)
        .all(|(text, rest)| text.is_empty() || InferredType::of(text).is_typed() || !rest.is_typed()))
}

/// Makes a header's names distinct, and generates those that are empty.
fn names(header: &[String]) -> Vec<String> {
    let mut names = Vec::new();
    for (position, name) in header.iter().enumerate() {
        let mut name = if name.is_empty() { format!("column{position}") } else { name.clone() };
        while names.contains(&name) {
            name += "_1";
        }
        names.push(name);
    }
    names
}
