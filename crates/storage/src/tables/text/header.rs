//! Decides which of a table's CSV files start with a header, and the column of each field.
//!
//! Invariant: the decision is made for all the files together. The first file's first line is a header if it has a name,
//! and otherwise a record if it has data, as `first_line.rs` defines them. Whatever that leaves in doubt is reported as
//! an assumption. If another file contradicts the first, or the line's own looks do (`header_doubts.rs`), the table is
//! refused. `--header` settles both.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::{DataType, Schema};
use firstlight_model::Failure;
use firstlight_model::api::{CsvHeader, TextOptions};

use super::declared_header::{DeclaredMatch, HeaderSign, by_position};
use super::file_start::FileStart;
use super::first_line::{Signs, is_word};
use super::header_agreement::{Header, check_agreement, distinct_names};
use super::syntax::{file_starts, is_named_by_spark};
use crate::tables::column_names::{folded, same_name};
use crate::tables::dialect::Dialect;
use crate::tables::inspection::TableFiles;

/// A file that has at least one record.
struct CsvFile<'a> {
    path: &'a str,
    start: &'a FileStart,
}

/// Whether each file has a header, and whether the files prove that.
type Decision = (Vec<bool>, bool);

/// The dialect of each file. Without a schema or any header, the columns are `column0`, `column1` and so on. What had
/// to be assumed is added to `assumptions`.
pub fn csv_dialects(listing: &TableFiles, assumptions: &mut Vec<String>) -> Result<Vec<Dialect>, Failure> {
    let starts = file_starts(listing)?;
    let files = listing.files.iter().zip(&starts).map(|(entry, start)| CsvFile { path: &entry.path, start });
    let files = Vec::from_iter(files.filter(|file| file.start.first_end > 0));
    let (has_headers, is_proven) = match (listing.csv.header, listing.declared) {
        _ if files.is_empty() => (Vec::new(), true),
        (Some(CsvHeader::All), _) => (vec![true; files.len()], true),
        (Some(CsvHeader::None), _) => (vec![false; files.len()], true),
        (Some(CsvHeader::First), _) => (files.iter().map(|file| file.starts_as(&files[0])).collect(), true),
        (None, Some(declared)) => declared_headers(&files, declared, listing.text)?,
        (None, None) => inferred_headers(&files, listing.text)?,
    };
    if listing.keeps_its_records() {
        let spaced = files.iter().find(|file| file.start.looks_spaced).map(|file| file.path);
        assumptions.extend(
            spaced.map(|it| {
                format!("Text in {it} keeps the spaces after its delimiters. To drop them, upload it again.")
            }),
        );
    } else if !is_proven {
        refuse_doubts(&files, has_headers[0])?;
    }
    assumptions.extend((!is_proven).then(|| files[0].assumption(has_headers[0])));
    assumptions.extend(files.iter().find_map(CsvFile::assumed_title));

    // A file with no header has the columns of the header before it, as when one file has been split into many.
    let mut latest_header = None;
    let mut dialects = Vec::new();
    for (file, has_header) in files.iter().zip(has_headers.iter().copied()) {
        if let Some(failure) = file.start.unreadable.as_ref().filter(|_| has_header) {
            return Err(failure.clone());
        }
        let columns = match listing.declared {
            Some(declared) if has_header => {
                DeclaredMatch::of(file.path, &file.start.first, declared, listing.text).columns
            }
            None if has_header => distinct_names(&file.start.first),
            Some(declared) => match latest_header.as_ref().filter(|it: &&Vec<_>| it.len() == file.start.first.len()) {
                Some(columns) => columns.clone(),
                None => by_position(file.path, &file.start.first, declared)
                    .iter()
                    .map(|field| field.name().clone())
                    .collect(),
            },
            None => match &latest_header {
                Some(columns) => columns.clone(),
                None => distinct_names(&vec![String::new(); usual_width(&files)?]),
            },
        };
        if has_header {
            latest_header = Some(columns.clone());
        }
        let header_bytes = if has_header { file.start.first_end } else { file.start.titles_end };
        dialects.push(Dialect { csv: Some(file.start.syntax), header_bytes, columns, ..Dialect::default() });
    }
    if let Some(declared) = listing.declared {
        let headers = files.iter().zip(&dialects).zip(has_headers).filter(|(_, has_header)| *has_header);
        let headers = headers.map(|((file, dialect), _)| Header {
            path: file.path,
            names: &file.start.first,
            columns: &dialect.columns,
        });
        check_agreement(&Vec::from_iter(headers), declared)?;
    } else {
        unify_spacing(&mut dialects);
    }
    let mut dialects = dialects.into_iter();
    let blank =
        |start: &FileStart| Dialect { csv: Some(start.syntax), header_bytes: start.titles_end, ..Dialect::default() };
    Ok(starts.iter().filter_map(|it| if it.first_end > 0 { dialects.next() } else { Some(blank(it)) }).collect())
}

/// Fails if the first file's first line does not look like what it was taken for.
fn refuse_doubts(files: &[CsvFile], has_header: bool) -> Result<(), Failure> {
    let leader = &files[0];
    match has_header {
        true if leader.start.looks.like_record => Err(leader.undecided("has values like those below it")),
        false if leader.start.looks.like_header => {
            Err(leader.undecided("fits its columns, but looks like their names"))
        }
        _ => Ok(()),
    }
}

/// The number of fields in a table that has neither headers nor a schema.
fn usual_width(files: &[CsvFile]) -> Result<usize, Failure> {
    files[0].start.unreadable.clone().map_or(Ok(files[0].start.first.len()), Err)
}

/// Gives `Scan Time` and `scan_time` the spelling that comes first, unless some header has both.
fn unify_spacing(dialects: &mut [Dialect]) {
    let key = |name: &str| folded(name).replace([' ', '_', '-'], "");
    let (mut first_spellings, mut kept_apart) = (HashMap::new(), HashSet::new());
    for alike in dialects.chunk_by(|a, b| a.columns == b.columns) {
        let mut seen = HashSet::new();
        for name in &alike[0].columns {
            first_spellings.entry(key(name)).or_insert_with(|| name.clone());
            kept_apart.extend(seen.replace(key(name)));
        }
    }
    first_spellings.retain(|key, _| !kept_apart.contains(key));
    for name in dialects.iter_mut().flat_map(|dialect| &mut dialect.columns) {
        if let Some(first) = first_spellings.get(&key(name)) {
            name.clone_from(first);
        }
    }
}

/// The signs of each file's first line. A file that has too few records to show any is compared with another's.
fn signs_of(files: &[CsvFile], options: &TextOptions) -> Vec<Signs> {
    let typed = files.iter().find_map(|CsvFile { start, .. }| {
        let mut columns = start.below.clone();
        if start.signs == Signs::RECORD {
            columns.iter_mut().zip(&start.first).for_each(|(column, text)| column.add(text, options));
        }
        columns.iter().any(|column| column.is_typed()).then_some(columns)
    });
    let signs = |CsvFile { start, .. }: &CsvFile| match (start.signs, &typed) {
        (Signs::NONE, Some(typed)) if typed.len() == start.first.len() => Signs::beside(&start.first, typed, options),
        (own, _) => own,
    };
    files.iter().map(signs).collect()
}

/// Decides by the files alone.
fn inferred_headers(files: &[CsvFile], options: &TextOptions) -> Result<Decision, Failure> {
    if let Some(failure) = files.iter().find_map(|file| file.start.unreadable.clone()) {
        return Err(failure);
    }
    let signs = signs_of(files, options);
    let judged = || files.iter().zip(signs.iter().copied());
    let (leader, is_by_spark) = (&files[0], is_named_by_spark(files[0].path));
    let mut names = leader.names();
    // Another file that starts with the same words, or has a header that shares one, shows them to be names.
    let is_confirmed = judged().skip(1).any(|(file, its_signs)| {
        let is_repeated = file.names() == names && (file.start.has_second_record || leader.start.has_second_record);
        is_repeated || (its_signs == Signs::HEADER && !file.names().is_disjoint(&names))
    });
    // By default Spark writes no header.
    if signs[0] == Signs::RECORD || (signs[0] == Signs::NONE && is_by_spark && !is_confirmed) {
        return match judged().find(|(_, signs)| signs.has_name) {
            Some((file, _)) => Err(file.undecided("is unlike the records after it, but other files have no header")),
            None => Ok((vec![false; files.len()], (is_by_spark && signs[0].has_data) || start_differently(files))),
        };
    }
    let has_header = |(file, signs): (&CsvFile, Signs)| match signs {
        _ if file.starts_as(leader) => Ok(true),
        Signs::RECORD if file.start.first.iter().any(|it| is_word(it, options) && names.contains(&folded(it))) => {
            Err(file.undecided(&format!("has values, but also a name from the header of {}", leader.path)))
        }
        // Spark gives a header to every part or to none.
        Signs::RECORD if is_by_spark => Err(leader.undecided("is unlike those of other parts")),
        Signs::RECORD => Ok(false),
        _ if !file.names().is_disjoint(&names) => {
            // A record may hold a word that is also a name.
            let is_as_wide = file.start.first.len() == leader.start.first.len();
            if !signs.has_name && is_as_wide && !file.names().is_subset(&names) {
                return Err(file.undecided(&format!("has only some names from the header of {}", leader.path)));
            }
            names.extend(file.names());
            Ok(true)
        }
        _ => Err(file.undecided(&format!("shares no name with the header of {}", leader.path))),
    };
    Ok((judged().map(has_header).collect::<Result<_, _>>()?, signs[0] == Signs::HEADER || is_confirmed))
}

/// Whether the files' first fields differ, as those of headers would not.
fn start_differently(files: &[CsvFile]) -> bool {
    files.iter().any(|file| file.start.first.first() != files[0].start.first.first())
}

/// Decides by the declared columns. A line that neither names them nor contradicts their types is a record.
fn declared_headers(files: &[CsvFile], declared: &Schema, options: &TextOptions) -> Result<Decision, Failure> {
    let signs = Vec::from_iter(
        files.iter().map(|file| DeclaredMatch::of(file.path, &file.start.first, declared, options).sign),
    );
    // Words in place of numbers may be a bad record, so they are a header only if every file has one.
    let all_have_one = !signs.contains(&HeaderSign::None);
    let leader @ CsvFile { path, start } = &files[0];
    if signs[0] == HeaderSign::Words && !all_have_one {
        return Err(leader.undecided("has words in place of numbers, but other files have no header"));
    }
    let is_all_text = by_position(path, &start.first, declared).iter().all(|it| it.data_type() == &DataType::Utf8);
    if signs[0] == HeaderSign::None && is_all_text && start.signs == Signs::HEADER {
        return Err(leader.undecided("looks like a header, but not with the schema's names"));
    }
    let is_proven = signs[0] != HeaderSign::None
        || is_named_by_spark(path)
        || start_differently(files)
        || !start.first.first().is_some_and(|text| is_word(text, options));
    let has_header = |sign| sign == HeaderSign::Names || (sign == HeaderSign::Words && all_have_one);
    Ok((signs.into_iter().map(has_header).collect(), is_proven))
}

impl CsvFile<'_> {
    fn undecided(&self, why: &str) -> Failure {
        Failure::Permanent(format!(
            "cannot tell whether the first line of {} is a header or a record: it {why}. Say which files have a header, \
             with --header all, --header first or --header none",
            self.path
        ))
    }

    fn starts_as(&self, other: &CsvFile) -> bool {
        let (own, other) = (&self.start.first, &other.start.first);
        own.len() == other.len() && own.iter().zip(other).all(|(a, b)| same_name(a, b))
    }

    fn names(&self) -> HashSet<String> {
        self.start.first.iter().filter(|name| !name.is_empty()).map(|name| folded(name)).collect()
    }

    fn assumption(&self, has_header: bool) -> String {
        let (taken, same, other) = if has_header { ("a header", "first", "none") } else { ("a record", "none", "all") };
        format!(
            "The first line of {} was taken for {taken}. If it is not, give --header {other}; --header {same} confirms it.",
            self.path
        )
    }

    fn assumed_title(&self) -> Option<String> {
        Some(format!(
            "{:?}, above the header of {}, was taken for a title and left out. --skip-lines says how many lines to leave out.",
            self.start.title.as_ref()?,
            self.path
        ))
    }
}
