//! Decides which of a table's CSV files start with a header, and the column of each field.
//!
//! Invariant: the decision is made for all the files together. If they disagree, or a first record could as well be
//! data as a header, the table is refused, and `--header` settles it. The one convention is that text above text is a
//! header, provided that every file has it and nothing speaks against it.

use std::collections::HashSet;

use arrow::datatypes::{DataType, Field, Schema};
use firstlight_model::Failure;
use firstlight_model::api::CsvHeader;

use super::column::ColumnBuilder;
use super::header_agreement::{Header, check_agreement, letters};
use super::inference::InferredType;
use super::syntax::{ColumnStart, FileStart, file_starts, has_consecutive, is_named_by_spark, is_value, is_year};
use crate::tables::column_names::{folded, position_of, same_name};
use crate::tables::dialect::Dialect;
use crate::tables::inspection::TableFiles;
use crate::tables::partitions;

/// What programs write for a missing number. These are no evidence of a header.
const NULL_MARKERS: &[&str] = &[
    "NA",
    "N/A",
    "N.A.",
    "<NA>",
    "NaT",
    "NULL",
    "(null)",
    "None",
    "nil",
    "undefined",
    "unknown",
    "TBD",
    "\\N",
    "-",
    "--",
    ".",
    "?",
];

/// What a spreadsheet writes for a formula that failed.
const FORMULA_ERRORS: [&str; 7] = ["#N/A", "#DIV/0!", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"];

/// A file that has at least one record.
struct CsvFile<'a> {
    path: &'a str,
    start: &'a FileStart,
}

/// What a first record looks like, beside some records of data.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Likeness {
    Header,
    Data,
    /// It has only text, above text.
    Text,
    /// There is evidence both ways.
    Doubtful,
}

/// The dialect of each file. Without a schema or any header, the columns are `column0`, `column1` and so on.
pub fn csv_dialects(listing: &TableFiles) -> Result<Vec<Dialect>, Failure> {
    let starts = file_starts(listing)?;
    let files = listing.files.iter().zip(&starts).map(|(entry, start)| CsvFile { path: &entry.path, start });
    let files = Vec::from_iter(files.filter(|file| file.start.first_end > 0));
    let has_headers = match (listing.csv.header, listing.declared) {
        _ if files.is_empty() => Vec::new(),
        (Some(CsvHeader::All), _) => vec![true; files.len()],
        (Some(CsvHeader::None), _) => vec![false; files.len()],
        (Some(CsvHeader::First), _) => files.iter().map(|file| file.starts_as(&files[0])).collect(),
        (None, Some(declared)) => declared_headers(&files, declared)?,
        (None, None) => inferred_headers(&files)?,
    };

    // A file with no header has the columns of the header before it, as when one file has been split into many.
    let mut latest_header = None;
    let mut dialects = Vec::new();
    for (file, has_header) in files.iter().zip(has_headers) {
        if let Some(failure) = file.start.unreadable.as_ref().filter(|_| has_header) {
            return Err(failure.clone());
        }
        let columns = match listing.declared {
            Some(declared) if has_header => file.match_declared(declared).columns,
            None if has_header => distinct_names(&file.start.first),
            Some(declared) => match latest_header.as_ref().filter(|it: &&Vec<_>| it.len() == file.start.first.len()) {
                Some(columns) => columns.clone(),
                None => file.by_position(declared).iter().map(|field| field.name().clone()).collect(),
            },
            None => match &latest_header {
                Some(columns) => columns.clone(),
                None => distinct_names(&vec![String::new(); usual_width(&files)?]),
            },
        };
        if has_header {
            latest_header = Some(columns.clone());
        }
        let header_bytes = if has_header { file.start.first_end } else { 0 };
        dialects.push(Dialect { csv: Some(file.start.syntax), header_bytes, columns });
    }
    if let Some(declared) = listing.declared {
        let headers = files.iter().zip(&dialects).filter(|(_, dialect)| dialect.header_bytes > 0);
        let headers = headers.map(|(file, dialect)| Header {
            path: file.path,
            names: &file.start.first,
            columns: &dialect.columns,
        });
        check_agreement(&Vec::from_iter(headers), declared)?;
    }
    let mut dialects = dialects.into_iter();
    let blank = |start: &FileStart| Dialect { csv: Some(start.syntax), ..Dialect::default() };
    Ok(starts.iter().filter_map(|it| if it.first_end > 0 { dialects.next() } else { Some(blank(it)) }).collect())
}

/// The number of fields in a table that has neither headers nor a schema.
fn usual_width(files: &[CsvFile]) -> Result<usize, Failure> {
    files[0].start.unreadable.clone().map_or(Ok(files[0].start.first.len()), Err)
}

/// Whether each file has a header, judged by the files alone.
fn inferred_headers(files: &[CsvFile]) -> Result<Vec<bool>, Failure> {
    if let Some(failure) = files.iter().find_map(|file| file.start.unreadable.clone()) {
        return Err(failure);
    }
    // A short file may have too few records to be judged by, so it is also compared with another file's.
    let typed_columns = |file: &CsvFile| {
        let mut columns = file.start.below.clone();
        if file.likeness(&columns) == Likeness::Data {
            columns.iter_mut().zip(&file.start.first).for_each(|(column, text)| column.inferred.observe(Some(text)));
        }
        columns.iter().any(|column| column.inferred.is_typed()).then_some(columns)
    };
    let typed = files.iter().find_map(typed_columns);
    let likeness = |file: &CsvFile| match (file.likeness(&file.start.below), &typed) {
        (Likeness::Text, Some(typed)) if typed.len() == file.start.first.len() => file.likeness(typed),
        (own, _) => own,
    };
    let likenesses = Vec::from_iter(files.iter().map(likeness));
    let judged = || files.iter().zip(likenesses.iter().copied());
    let leader = &files[0];
    let mut names = leader.names();

    let is_header_shown = judged().any(|(file, it)| it == Likeness::Header && !file.names().is_disjoint(&names));
    if likenesses[0] != Likeness::Data && (is_header_shown || likenesses[0] == Likeness::Header) {
        let has_header = |(file, likeness): (&CsvFile, Likeness)| match likeness {
            _ if file.starts_as(leader) => Ok(true),
            Likeness::Data if file.words().any(|word| names.contains(&word)) => {
                Err(file.undecided(&format!("has values, but also a name from the header of {}", leader.path)))
            }
            // Spark gives a header to every part or to none.
            Likeness::Data if is_named_by_spark(leader.path) => Err(leader.undecided("is unlike those of other parts")),
            Likeness::Data => Ok(false),
            _ if !file.names().is_disjoint(&names) => {
                // A record may hold a word that is also a name.
                let is_as_wide = file.start.first.len() == leader.start.first.len();
                if likeness != Likeness::Header && is_as_wide && !file.names().is_subset(&names) {
                    return Err(file.undecided(&format!("has only some names from the header of {}", leader.path)));
                }
                names.extend(file.names());
                Ok(true)
            }
            Likeness::Doubtful if file.could_be_data() => Ok(false),
            _ => Err(file.undecided(&format!("shares no name with the header of {}", leader.path))),
        };
        return judged().map(has_header).collect();
    }
    if likenesses.contains(&Likeness::Data) {
        let is_data = |file: &CsvFile, it| it == Likeness::Data || (it != Likeness::Header && file.could_be_data());
        return match judged().find(|&(file, likeness)| !is_data(file, likeness)) {
            Some((file, _)) => Err(file.undecided("is unlike the records after it, but other files have no header")),
            None => refuse_pivot_table(files).map(|()| vec![false; files.len()]),
        };
    }
    // Spark writes one part for a table with no rows, so several parts of one line each hold records.
    let is_unconfirmed = match files {
        [only] => is_named_by_spark(only.path) || only.start.below.iter().any(|it| it.has_form_of_first == Some(true)),
        _ => is_named_by_spark(leader.path) && files.iter().all(|file| file.start.second_has_consecutive.is_none()),
    };
    for (file, likeness) in judged() {
        let its_names = file.names();
        if !its_names.is_subset(&names) && !its_names.is_superset(&names) {
            return Err(file.undecided(&format!("differs from that of {}", leader.path)));
        }
        if likeness == Likeness::Doubtful || is_unconfirmed || file.start.below.iter().any(|it| it.repeats_first) {
            return Err(file.undecided("could be either"));
        }
    }
    Ok(vec![true; files.len()])
}

/// Fails if the first line, though it fits the records below it, could be the header of a pivot table: labels, and then
/// numbers for names. The signs are a label that is unlike those below it, the same line in every file, or numbers that
/// ascend in each file's first line and in no other.
fn refuse_pivot_table(files: &[CsvFile]) -> Result<(), Failure> {
    let (leader, first) = (&files[0], &files[0].start.first);
    let labels = first.iter().take_while(|text| !text.is_empty() && !is_value(text)).count();
    let has_form = (1..first.len()).contains(&labels) && first[labels..].iter().all(|text| is_value(text));
    let is_sorted = files.iter().all(|file| {
        let has_like_label = file.words_above().any(|it| it.repeats_first || it.has_form_of_first == Some(true));
        file.start.is_only_first_sorted == Some(true) && !has_like_label
    });
    if has_form && !is_named_by_spark(leader.path) && (leader.has_odd_word() || is_in_every_file(files) || is_sorted) {
        return Err(leader.undecided("may have numbers for names"));
    }
    Ok(())
}

/// Whether several files all start with one line, none of whose words recurs below it.
fn is_in_every_file(files: &[CsvFile]) -> bool {
    files.len() > 1 && files.iter().all(|file| file.starts_as(&files[0])) && !files[0].has_recurring_word()
}

/// Whether each file has a header, judged by the declared columns.
fn declared_headers(files: &[CsvFile], declared: &Schema) -> Result<Vec<bool>, Failure> {
    let evidence = Vec::from_iter(files.iter().map(|file| file.match_declared(declared).evidence));
    // Words in place of numbers may be a bad record, so they are a header only if every file has one.
    let all_have_one = !evidence.contains(&Evidence::None);
    if evidence[0] == Evidence::Words && !all_have_one {
        return Err(files[0].undecided("has words in place of numbers, but other files have no header"));
    }
    // Under a schema that is all text, a header with other names would pass for a record.
    let (leader, start) = (&files[0], files[0].start);
    let is_all_text = leader.by_position(declared).iter().all(|field| field.data_type() == &DataType::Utf8);
    if evidence[0] == Evidence::None && is_all_text && !start.first.is_empty() {
        let likeness = leader.likeness(&start.below);
        let is_odd = leader.has_odd_word() && !is_named_by_spark(leader.path);
        if likeness == Likeness::Header || (likeness == Likeness::Text && (is_odd || is_in_every_file(files))) {
            return Err(leader.undecided("looks like a header, but not with the schema's names"));
        }
    }
    if evidence[0] == Evidence::None {
        refuse_pivot_table(files)?;
    }
    Ok(evidence.into_iter().map(|it| it == Evidence::Names || (it == Evidence::Words && all_have_one)).collect())
}

/// How a first record matches the declared columns.
struct DeclaredMatch {
    evidence: Evidence,
    /// Each field's column, if the record is a header.
    columns: Vec<String>,
}

/// What suggests that a record is a header.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Evidence {
    /// It names declared columns.
    Names,
    /// It has words wherever the schema has numbers or times.
    Words,
    None,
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

    fn words(&self) -> impl Iterator<Item = String> {
        self.start.first.iter().filter(|text| !text.is_empty() && !is_value(text)).map(|text| folded(text))
    }

    /// The columns below the first record's words.
    fn words_above(&self) -> impl Iterator<Item = &ColumnStart> {
        let fields = self.start.first.iter().zip(&self.start.below);
        fields
            .filter(|(text, _)| text.contains(char::is_alphabetic) && !is_value(text) && !is_null_marker(text))
            .map(|(_, below)| below)
    }

    fn has_recurring_word(&self) -> bool {
        self.words_above().any(|below| below.repeats_first)
    }

    /// Whether a word of the first record is cased like no value below it, and none of its words recurs.
    fn has_odd_word(&self) -> bool {
        self.words_above().any(|below| below.has_casing_of_first == Some(false)) && !self.has_recurring_word()
    }

    /// Whether every field of the first record fits the values below it.
    fn could_be_data(&self) -> bool {
        !self.start.first.iter().zip(&self.start.below).any(|(text, below)| is_out_of_place(text, below))
    }

    /// Whether the first record could be an index's names and then 0, 1 and so on, as pandas names columns by default.
    fn has_numbered_names(&self) -> bool {
        let (first, below) = (&self.start.first, &self.start.below);
        let labels = first.iter().take_while(|text| !is_value(text)).count();
        let is_numbered = (1..first.len()).contains(&labels)
            && first[labels..].iter().enumerate().all(|(number, text)| text.parse() == Ok(number));
        let is_unlike_records = || {
            let has_like_label = below[..labels].iter().any(|column| column.has_form_of_first == Some(true));
            below[labels].is_not_counting && !has_like_label && !below.iter().any(|column| column.repeats_first)
        };
        is_numbered && !is_named_by_spark(self.path) && (first[0].is_empty() || is_unlike_records())
    }

    /// Compares the first record with the columns `below`.
    fn likeness(&self, below: &[ColumnStart]) -> Likeness {
        let fields = || self.start.first.iter().zip(below);
        // By default pandas writes its row numbers first, in a column with no name.
        if let Some((name, column)) = fields().next()
            && (name.is_empty() && column.inferred == InferredType::Integer && !column.is_not_row_number)
            && !is_named_by_spark(self.path)
        {
            return Likeness::Header;
        }
        let has_names = fields().any(|(text, below)| is_out_of_place(text, below));
        let values = || fields().filter(|(text, below)| is_value(text) && !is_out_of_place(text, below));
        if values().next().is_none() {
            // An index, which comes first, often has no name.
            let is_missing = |place: usize, text: &str| (text.is_empty() && place > 0) || is_null_marker(text);
            let has_gap =
                fields().enumerate().any(|(place, (text, below))| below.inferred.is_typed() && is_missing(place, text));
            return match (has_names, has_gap) {
                (true, _) => Likeness::Header,
                (false, true) => Likeness::Doubtful,
                (false, false) => Likeness::Text,
            };
        }
        // A spreadsheet or a pivot table often has years, or other consecutive numbers, for names.
        let is_series = has_consecutive(&self.start.first) && self.start.second_has_consecutive == Some(false);
        let are_years = values().all(|(text, below)| is_year(text) && !below.has_year && below.inferred.is_typed());
        let are_above_words = values().all(|(_, below)| below.inferred == InferredType::Text && !below.has_value);
        match (has_names, are_years) {
            (true, true) => Likeness::Header,
            (true, false) => Likeness::Doubtful,
            (false, _) if are_years || is_series || are_above_words || self.has_numbered_names() => Likeness::Doubtful,
            (false, _) => Likeness::Data,
        }
    }

    /// The declared columns that the file stores, if it has them in order. It may leave out those that its folders set.
    fn by_position<'a>(&self, declared: &'a Schema) -> Vec<&'a Field> {
        let has_all = self.start.first.len() == declared.fields().len();
        let all = declared.fields().iter().map(AsRef::as_ref);
        all.filter(|field: &&Field| has_all || !partitions::sets(self.path, field.name())).collect()
    }

    /// Fields are matched to the declared columns by name if the first record names them, and otherwise by position.
    fn match_declared(&self, declared: &Schema) -> DeclaredMatch {
        let (first, by_position) = (&self.start.first, self.by_position(declared));
        let all_names = Vec::from_iter(declared.fields().iter().map(|field| field.name().clone()));
        let stored = all_names.iter().filter(|name| !partitions::sets(self.path, name)).count();
        // A name in another case counts only if the header lacks the exact one.
        let respelled = |name: &String| match position_of(&all_names, name).map(|at| &all_names[at]) {
            Some(declared) if !first.contains(declared) => declared.clone(),
            _ => name.clone(),
        };
        let by_name = distinct_names(&Vec::from_iter(first.iter().map(respelled)));
        let named = by_name.iter().zip(first).filter(|(name, text)| !text.is_empty() && all_names.contains(name));
        let named = named.count();
        let is_in_place = |(name, field): (&String, &&Field)| name == field.name() || !all_names.contains(name);
        let is_aligned = first.len() == by_position.len() && by_name.iter().zip(&by_position).all(is_in_place);
        // It is a header if all the fields or all the stored columns are named, or several are named out of position.
        if (named > 0 && named >= first.len().min(stored)) || (named > 1 && !is_aligned) {
            return DeclaredMatch { evidence: Evidence::Names, columns: by_name };
        }

        let fields = || by_position.iter().zip(first);
        let mut typed = fields().filter(|(field, _)| field.data_type() != &DataType::Utf8).peekable();
        let has_typed = typed.peek().is_some();
        let has_words = typed.all(|(field, text)| {
            let is_word = text.starts_with(char::is_alphabetic) && !is_null_marker(text);
            is_word && !ColumnBuilder::new(field.data_type()).push(Some(text))
        });
        let has_name = is_aligned && fields().any(|(field, text)| letters(field.name()) == letters(text));
        let evidence = match first.len() == by_position.len() && has_words {
            true if has_name => Evidence::Names,
            true if has_typed => Evidence::Words,
            _ => Evidence::None,
        };
        // Names that are out of position must not be overruled by the order.
        let is_by_name = named > 0 && !is_aligned;
        let columns = if is_by_name { by_name } else { by_position.iter().map(|it| it.name().clone()).collect() };
        DeclaredMatch { evidence, columns }
    }
}

fn is_null_marker(text: &str) -> bool {
    NULL_MARKERS.iter().chain(&FORMULA_ERRORS).any(|marker| marker.eq_ignore_ascii_case(text))
}

/// Whether the text could not be a value of the column `below` it, as a word above numbers.
fn is_out_of_place(text: &str, below: &ColumnStart) -> bool {
    let mut both = below.inferred;
    both.observe(Some(text));
    let are_numbers = matches!(below.inferred, InferredType::Integer | InferredType::LongInteger | InferredType::Float)
        && text.parse::<f64>().is_ok();
    below.inferred.is_typed() && !both.is_typed() && !are_numbers && !is_null_marker(text)
}

/// Makes a header's names distinct, and generates those that are empty.
fn distinct_names(header: &[String]) -> Vec<String> {
    let mut taken = HashSet::new();
    let distinct = |(position, name): (usize, &String)| {
        let name = if name.is_empty() { format!("column{position}") } else { name.clone() };
        // The second suffix tried is the position, so that many equal names take linear time.
        let suffixes = [1].into_iter().chain(position.max(2)..);
        let mut candidates = [name.clone()].into_iter().chain(suffixes.map(|suffix| format!("{name}_{suffix}")));
        candidates.find(|candidate| taken.insert(candidate.clone())).unwrap_or_default()
    };
    header.iter().enumerate().map(distinct).collect()
}
