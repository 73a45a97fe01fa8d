//! Inspects text files: detects each one's dialect, splits it into blocks, and infers the schema if none was declared.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use arrow::datatypes::{DataType, Field, Schema};
use firstlight_model::Failure;

use super::earlier_notations::earlier_notations;
use super::evidence::Evidence;
use super::header::csv_dialects;
use super::records::encoding_of;
use super::spelling::given_notation;
use super::split::split;
use super::survey::{Survey, TextFile, infer};
use super::{SHOWN_CHARACTERS, UnorderedText, footer};
use crate::tables::column_names::{folded, same_name};
use crate::tables::dialect::{Conventions, Dialect, Footer, Notation, Style};
use crate::tables::files::FileEntry;
use crate::tables::inspection::{InspectedFile, InspectedTable, TableFiles, in_parallel};
use crate::tables::names::Suffix;
use crate::tables::parquet::MixedZones;
use crate::tables::{ColumnStatistics, Format};

/// Every answer repeats a table's assumptions, so only the first few are kept.
const ASSUMPTIONS_MAX: usize = 8;

pub fn inspect(listing: &TableFiles, format: Format) -> Result<InspectedTable, Failure> {
    let (given, mut assumptions) = (given_notation(listing.text)?, Vec::new());
    let dialects = match format {
        Format::Csv => csv_dialects(listing, &mut assumptions)?,
        _ => vec![Dialect::default(); listing.files.len()],
    };
    let keeps_empty_rows =
        listing.text.keep_empty_rows.unwrap_or(format == Format::Csv && !listing.keeps_its_records());
    let style = Style { notations: Vec::new(), keeps_empty_rows };
    let unsplit = |(entry, dialect)| TextFile {
        entry,
        dialect: Dialect { style: Some(style.clone()), ..dialect },
        blocks: Vec::new(),
    };
    let mut files: Vec<TextFile> = listing.files.iter().zip(dialects).map(unsplit).collect();
    let blocks = in_parallel(&files, |file| blocks_of(listing, file))?;
    files.iter_mut().zip(blocks).for_each(|(file, blocks)| file.blocks = blocks);
    let footers = in_parallel(&files, |file| footer_of(listing, file))?;
    files.iter_mut().zip(footers).for_each(|(file, footer)| file.dialect.footer = footer);
    let padded = files.iter().find(|file| file.dialect.footer.is_some_and(|footer| footer.has_empty_row));
    assumptions.extend(padded.map(|file| {
        format!(
            "Rows at a file's end whose fields are all empty, as in {}, are left out. To count them, give \
             --keep-empty-rows; --keep-empty-rows=false confirms it.",
            file.entry.path
        )
    }));

    let (mut mixed_zones, mut unordered_text) = (Vec::new(), Vec::new());
    let (fields, notations) = match listing.declared {
        Some(declared) => (check_declared(listing, declared, &files)?, HashMap::new()),
        None => infer_columns(listing, &mut files, given, &mut assumptions, &mut mixed_zones, &mut unordered_text)?,
    };
    // No value of a declared column was examined, so its `1.200` is a fraction only as long as `9,5` is an error.
    let numbers = match given.numbers {
        numbers if format == Format::Csv && numbers != Conventions::ANY => numbers,
        _ => Conventions::SQL_NUMBERS,
    };
    let notation_of = |name: &String| notations.get(name).copied().unwrap_or(Notation { numbers, ..given });
    assumptions.truncate(ASSUMPTIONS_MAX);
    let (mut inspected_files, mut dialects) = (Vec::new(), Vec::new());
    for TextFile { mut dialect, blocks, .. } in files {
        if format == Format::JsonLines {
            dialect.columns = fields.iter().map(Field::name).cloned().collect();
        }
        dialect.style.get_or_insert_default().notations = dialect.columns.iter().map(notation_of).collect();
        dialect.assumptions = std::mem::take(&mut assumptions);
        let unknown = ColumnStatistics::unknown(&DataType::Null, blocks.len());
        let columns = dialect.columns.iter().map(|name| (name.clone(), unknown.clone())).collect();
        inspected_files.push(InspectedFile::new(blocks, columns));
        dialects.push(dialect);
    }
    Ok(InspectedTable {
        fields,
        files: inspected_files,
        dialects: dialects.into_iter().collect(),
        schema_ids: Vec::new(),
        mixed_zones,
        unordered_text,
    })
}

/// The table's columns and the notation of each. The `files` are given the table's spelling of each name.
fn infer_columns(
    listing: &TableFiles,
    files: &mut [TextFile],
    given: Notation,
    assumptions: &mut Vec<String>,
    mixed_zones: &mut Vec<MixedZones>,
    unordered_text: &mut Vec<UnorderedText>,
) -> Result<(Vec<Field>, HashMap<String, Notation>), Failure> {
    let Survey { columns: inferred, is_whole, has_empty_row } = infer(listing, files, assumptions)?;
    // A file that has no empty row keeps the style that every release has given it, and with that its sample.
    for TextFile { entry, dialect, .. } in files.iter_mut().filter(|_| listing.text.keep_empty_rows.is_none()) {
        let earlier = earlier_dialect(listing, entry).filter(|it| it.has_lines_of(dialect));
        let earlier = earlier.and_then(|it| Some(it.style.as_ref()?.keeps_empty_rows));
        let may_have_any = earlier.unwrap_or(has_empty_row || !is_whole);
        dialect.style.iter_mut().for_each(|style| style.keeps_empty_rows &= may_have_any);
    }
    if inferred.has_variants() {
        let names = files.iter_mut().flat_map(|file| &mut file.dialect.columns);
        names.for_each(|name| *name = inferred.spelling(name).to_owned());
    }
    let columns = inferred.unified();
    let earlier = earlier_notations(listing, &columns)?;
    let usual_mark = usual_decimal_mark(&columns, files, given);
    let (mut fields, mut notations) = (Vec::new(), HashMap::new());
    for (name, evidence) in columns {
        let earlier = earlier.get(&folded(&name)).copied().unwrap_or_default();
        let mut notation = evidence.notation(earlier, given, usual_mark);
        // Nobody can mend an upload or change its options, so it keeps a mark that nothing in the column speaks against.
        if listing.folder.file_list.is_some()
            && notation.numbers.has_both_decimal_marks()
            && evidence.sole_mark() == Some(earlier.numbers)
        {
            notation.numbers = earlier.numbers;
            let mark = if earlier.numbers == Conventions::DECIMAL_POINT { "point" } else { "comma" };
            assumptions.push(format!(
                "The column {name:.SHOWN_CHARACTERS$} is read with a decimal {mark}, as it was when it was uploaded, despite \
                 --decimal-comma. If its {mark}s group thousands, mend the file and upload it again."
            ));
        }
        if files[0].dialect.csv.is_none() {
            notation.numbers = Conventions::SQL_NUMBERS;
        }
        let field = Field::new(&name, evidence.data_type(notation, given), true);
        let is_mark_open = field.data_type().is_numeric() && usual_mark != notation.numbers;
        assumptions.extend(assumption_about(&name, &evidence, is_mark_open.then_some(notation.numbers), files));
        mixed_zones.extend(evidence.mixes_zones().then(|| MixedZones::of_text(&name)));
        // A folder's value takes the place of what its files have.
        if !listing.partitions.iter().any(|it| same_name(it.name(), &name)) {
            let leaves = evidence.leaves(vec![name.clone()]).into_iter();
            unordered_text.extend(leaves.filter_map(|(path, leaf)| {
                let is_unseen = leaf.is_blank() && !is_whole;
                (is_unseen || leaf.is_misordered()).then(|| UnorderedText {
                    path,
                    why: why_text(leaf, files),
                    is_unseen,
                })
            }));
        }
        notations.insert(name, if field.data_type().is_string() { Notation::default() } else { notation });
        fields.push(field);
    }
    Ok((fields, notations))
}

/// The decimal mark of the columns that show none: the one that is given, or else that on which the others agree.
fn usual_decimal_mark(columns: &[(String, Evidence)], files: &[TextFile], given: Notation) -> Conventions {
    let mut shown = Conventions::ANY;
    for (_, evidence) in columns.iter().filter(|(_, it)| it.data_type(given, given).is_numeric()) {
        shown &= evidence.shown_notation().numbers;
    }
    // Between commas, `"1,2"` may be a list, which says nothing of other columns.
    let splits_at_commas = || files[0].dialect.csv.is_some_and(|csv| csv.delimiter == b',');
    let is_settled =
        shown == Conventions::DECIMAL_POINT || (shown == Conventions::DECIMAL_COMMA && !splits_at_commas());
    if is_settled && given.numbers == Conventions::ANY { shown } else { given.numbers }
}

fn earlier_dialect<'a>(listing: &TableFiles<'a>, entry: &FileEntry) -> Option<&'a Dialect> {
    Some(listing.previous?.index.layout.dialects.of(listing.unchanged(entry)?.file))
}

/// Says so if a column is text by accident, or if its `decimal_mark`, which nothing else confirms, is unusual for its files.
fn assumption_about(
    name: &str,
    evidence: &Evidence,
    decimal_mark: Option<Conventions>,
    files: &[TextFile],
) -> Option<String> {
    let what = match (files[0].dialect.csv.map(|csv| csv.delimiter), decimal_mark) {
        _ if evidence.is_text_by_accident() => {
            let cause = why_text(evidence, files);
            format!(
                "is text, and is compared as text, because {cause}. Mend the values, name one that stands for NULL with \
                 --null, or give the type with --schema"
            )
        }
        (Some(b','), Some(Conventions::DECIMAL_COMMA)) => {
            "was taken for numbers with a decimal comma. If it is text, give --schema; --decimal-comma confirms it"
                .to_owned()
        }
        (Some(b';'), Some(Conventions::DECIMAL_POINT)) if evidence.may_group_by_points() => {
            "was read with a decimal point. If its points group thousands, give --decimal-comma; --decimal-comma=false \
             confirms it"
                .to_owned()
        }
        _ => return None,
    };
    Some(format!("The column {name:.SHOWN_CHARACTERS$} {what}."))
}

fn why_text(evidence: &Evidence, files: &[TextFile]) -> String {
    match evidence.stray() {
        Some((value, file)) => format!("{} has {value:?} there", files[*file].entry.path),
        None if evidence.is_blank() => "it is empty in the part of the table that types were inferred from".to_owned(),
        None => "its values are of several types".to_owned(),
    }
}

fn footer_of(listing: &TableFiles, file: &TextFile) -> Result<Option<Footer>, Failure> {
    match earlier_dialect(listing, file.entry) {
        Some(it) if it.has_lines_of(&file.dialect) => Ok(it.footer),
        _ if listing.keeps_its_records() => Ok(None),
        _ => footer::find(listing, file),
    }
}

fn blocks_of(listing: &TableFiles, TextFile { entry, dialect, .. }: &TextFile) -> Result<Vec<Range<u64>>, Failure> {
    if entry.size_bytes == 0 {
        return Ok(Vec::new());
    }
    // Where records end depends on the syntax, which other files may have changed.
    if let Some(unchanged) = listing.unchanged(entry)
        && earlier_dialect(listing, entry).is_some_and(|earlier| earlier.csv == dialect.csv)
    {
        return Ok(unchanged.blocks());
    }
    // In an encoding of several bytes, part of a character may look like a newline or a delimiter.
    let is_multibyte = encoding_of(listing.text)?.is_some_and(|encoding| !encoding.is_single_byte());
    if is_multibyte || Suffix::of(&entry.path).compression.is_some() {
        return Ok(std::iter::once(0..entry.size_bytes).collect());
    }
    let file = listing.folder.open(entry)?;
    split(&file, dialect.csv, listing.sizes.text_bytes).map_err(|error| file.failure(error))
}

/// Checks that some CSV file has each declared column, since a misspelled one would be all nulls.
fn check_declared(listing: &TableFiles, declared: &Schema, files: &[TextFile]) -> Result<Vec<Field>, Failure> {
    let stored: HashSet<&String> = files.iter().flat_map(|file| &file.dialect.columns).collect();
    let is_found =
        |name: &String| stored.contains(name) || listing.partitions.iter().any(|it| same_name(it.name(), name));
    match declared.fields().iter().map(|field| field.name()).find(|name| !stored.is_empty() && !is_found(name)) {
        Some(name) => Err(Failure::Permanent(format!(
            "no file's header has a column called {name}: check its spelling, or leave out --schema"
        ))),
        None => Ok(declared.fields().iter().map(|field| field.as_ref().clone()).collect()),
    }
}
