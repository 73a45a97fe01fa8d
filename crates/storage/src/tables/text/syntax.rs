//! Detects the delimiter and the quoting of a table's CSV files from the start of each.
//!
//! Invariant: a file departs from the table's syntax only on its own evidence: a header that names the table's columns,
//! or quotes that parse in no other way.

use firstlight_model::Failure;
use firstlight_model::api::CsvQuoting;

use super::COLUMNS_MAX;
use super::file_start::FileStart;
use super::first_line::Signs;
use crate::tables::column_names::same_name;
use crate::tables::dialect::CsvSyntax;
use crate::tables::files::{FileEntry, OpenFile};
use crate::tables::inspection::{TableFiles, in_parallel};
use crate::tables::names::Suffix;

const USUAL_DELIMITERS: [u8; 4] = [b',', b'\t', b';', b'|'];

/// Reads the start of each of the table's files.
pub fn file_starts(listing: &TableFiles) -> Result<Vec<FileStart>, Failure> {
    let mut leader = None;
    for entry in listing.files {
        leader = Some(guess(listing, entry, None)?).filter(|start| start.first_end > 0);
        if leader.is_some() {
            break;
        }
    }
    let mut starts = in_parallel(listing.files, |entry| guess(listing, entry, leader.as_ref()))?;

    // Most records have no escaped quote, so a file that shows none follows the others, or else its writer's default.
    let is_proven = |quoting| starts.iter().any(|start| start.is_quoting_proven && start.syntax.quoting == quoting);
    let is_by_spark = listing.files.iter().any(|entry| is_named_by_spark(&entry.path));
    if listing.csv.quoting.is_none()
        && !is_proven(CsvQuoting::Doubled)
        && (is_by_spark || is_proven(CsvQuoting::Backslash))
    {
        starts.iter_mut().for_each(|start| start.syntax.quoting = CsvQuoting::Backslash);
    }
    Ok(starts)
}

/// Whether the name is like `part-00000-UUID-c000.csv`. By default Spark writes no header, and escapes with a backslash.
pub fn is_named_by_spark(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    let is_counter = |piece: &str| matches!(piece.as_bytes(), [b'c', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9']);
    name.starts_with("part-") && name.split(['-', '.']).any(is_counter)
}

/// Reads a file's start with the likeliest syntax. The `leader` is the start of the first file that has a record.
fn guess(listing: &TableFiles, entry: &FileEntry, leader: Option<&FileStart>) -> Result<FileStart, Failure> {
    let file = listing.folder.open(entry)?;
    let is_tsv = Suffix::of(&entry.path).extension.as_deref() == Some("tsv");
    let declared = listing.declared.iter().flat_map(|schema| schema.fields().iter().map(|field| field.name()));
    let of_leader = leader.iter().filter(|leader| leader.signs != Signs::RECORD).flat_map(|leader| &leader.first);
    let names = &Vec::from_iter(of_leader.chain(declared).filter(|name| name.starts_with(char::is_alphabetic)));
    let start = match listing.csv.delimiter {
        Some(delimiter) if delimiter.is_ascii() && !matches!(delimiter, '"' | '\\' | '\r' | '\n') => {
            with_best_quoting(&file, listing, names, delimiter as u8)?
        }
        Some(delimiter) => {
            return Err(Failure::Permanent(format!(
                "{delimiter:?} cannot be the delimiter: give one ASCII character, not a quote, backslash or line ending"
            )));
        }
        None if is_tsv => with_best_quoting(&file, listing, names, b'\t')?,
        None => match leader {
            Some(leader) => following(listing, &file, names, leader)?,
            None => leading(listing, &file, names)?,
        },
    };
    let path = file.path();
    if start.has_bare_cr {
        return Err(Failure::Permanent(format!(
            "{path} has lines that end in CR alone: convert them to LF or CRLF, as `tr '\\r' '\\n'` does"
        )));
    }
    if start.first.len() > COLUMNS_MAX {
        return Err(Failure::Permanent(format!(
            "the first record of {path} has over {COLUMNS_MAX} fields: check its line endings and its delimiter"
        )));
    }
    Ok(start)
}

/// Chooses the table's delimiter from its first file.
fn leading(listing: &TableFiles, file: &OpenFile, names: &[&String]) -> Result<FileStart, Failure> {
    let declared_width = listing.declared.map(|schema| schema.fields().len());
    let comma = with_best_quoting(file, listing, names, b',')?;
    if let Some(delimiter) = comma.announced_delimiter {
        return with_best_quoting(file, listing, names, delimiter);
    }
    // If commas alone give the declared number of columns, the other candidates are just part of some text.
    if declared_width.is_some_and(|width| width == 1 || (width == comma.first.len() && comma.is_regular)) {
        return Ok(comma);
    }
    let mut candidates = vec![comma];
    for delimiter in &USUAL_DELIMITERS[1..] {
        candidates.push(with_best_quoting(file, listing, names, *delimiter)?);
    }
    let fit = |start: &FileStart| {
        let splits = start.first.len() > 1;
        (splits, splits && start.is_regular, splits && declared_width == Some(start.first.len()), start.titles_end == 0)
    };
    // The sort is stable, so the comma stays first among equals.
    candidates.sort_by_key(|start| std::cmp::Reverse(fit(start)));
    if let [best, next, ..] = &candidates[..]
        && best.first.len() > 1
        && fit(best) == fit(next)
    {
        let [best, next] = [best, next].map(|start| char::from(start.syntax.delimiter));
        return Err(Failure::Permanent(format!(
            "cannot tell whether {best:?} or {next:?} separates the fields of {}: say which with --delimiter",
            file.path()
        )));
    }
    Ok(candidates.swap_remove(0))
}

/// Reads a later file with the table's delimiter, unless only another one finds the table's names in its header.
fn following(
    listing: &TableFiles,
    file: &OpenFile,
    names: &[&String],
    leader: &FileStart,
) -> Result<FileStart, Failure> {
    let has_names = |start: &FileStart| start.first.iter().any(|text| names.iter().any(|name| same_name(name, text)));
    let usual = with_best_quoting(file, listing, names, leader.syntax.delimiter)?;
    if has_names(&usual) || (usual.first.len() == leader.first.len() && usual.first.len() > 1) {
        return Ok(usual);
    }
    for delimiter in USUAL_DELIMITERS.into_iter().filter(|&delimiter| delimiter != leader.syntax.delimiter) {
        let other = with_best_quoting(file, listing, names, delimiter)?;
        if has_names(&other) && other.is_regular {
            return Ok(other);
        }
    }
    Ok(usual)
}

fn with_best_quoting(
    file: &OpenFile,
    listing: &TableFiles,
    names: &[&String],
    delimiter: u8,
) -> Result<FileStart, Failure> {
    let read = |quoting| {
        let read = |is_spaced| FileStart::read(file, CsvSyntax { delimiter, quoting, is_spaced }, names, listing.text);
        read(false)
            .and_then(|start| if start.looks_spaced && !listing.keeps_its_records() { read(true) } else { Ok(start) })
    };
    if let Some(quoting) = listing.csv.quoting {
        return read(quoting);
    }
    let (doubled, backslash) = (read(CsvQuoting::Doubled)?, read(CsvQuoting::Backslash)?);
    let is_quoting_proven = doubled.is_misquoted != backslash.is_misquoted;
    Ok(FileStart { is_quoting_proven, ..if is_quoting_proven && doubled.is_misquoted { backslash } else { doubled } })
}
