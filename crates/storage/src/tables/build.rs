//! Builds a table's index: chooses the files, inspects each, decides the schema, and cuts them into parts.
//!
//! The work is spread over threads but collected in file order, so the result, or the failure, is deterministic.

use std::path::Path;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;

use super::column_names::same_name;
use super::files::{FileEntry, Folder};
use super::index::{Index, IndexedFiles, Layout, READING_RULES, RefreshInfo};
use super::inspection::{BlockSizes, InspectedTable, TableFiles, in_parallel};
use super::names::{Compression, Suffix, is_known_not_to_be_data};
use super::refresh::PreviousIndex;
use super::{Format, parquet, parse_schema, partitions, text};

/// Indexes the listed files. Without a `format`, it is inferred from their names. A `previous` index must have been
/// built from the same definition. If it is outdated, only its notations and blocks are used.
pub fn index(
    previous: Option<&Index>,
    definition: &TableDefinition,
    (folder, listed): (Folder, Vec<FileEntry>),
    format: Option<Format>,
    sizes: BlockSizes,
) -> Result<Index, Failure> {
    let path = &definition.path;
    let rechecked = previous.filter(|it| it.has_only_outdated_statistics()).map(PreviousIndex::new);
    let (former, previous) = (previous, previous.filter(|it| !it.layout.is_outdated).map(PreviousIndex::new));
    let declared = match &folder.log_schema {
        Some(logged) => Some(logged.to_schema()?),
        None => definition.schema.as_deref().map(parse_schema).transpose()?,
    };
    let (format, files) = match format {
        Some(format) => (format, listed),
        None => choose_files(path, &folder, listed, previous.as_ref())?,
    };
    let previous = previous.filter(|previous| previous.index.layout.format == format);
    let partitions = if format == Format::Lines { Vec::new() } else { partitions::columns(&files) };

    let listing = TableFiles {
        folder: &folder,
        files: &files,
        is_one_file: matches!(&files[..], [only] if Path::new(path).ends_with(&only.path)),
        declared: declared.as_ref(),
        csv: &definition.csv,
        text: &definition.text,
        partitions: &partitions,
        sizes,
        former: former.map(|it| &it.layout).filter(|it| it.format == format),
        previous: previous.as_ref(),
        rechecked: rechecked.as_ref(),
    };
    let InspectedTable { mut fields, files: inspected_files, dialects, schema_ids, mut mixed_zones, unordered_text } =
        match format {
            Format::Parquet => parquet::inspect(&listing)?,
            Format::Csv | Format::JsonLines => text::inspect(&listing, format)?,
            Format::Lines => text::lines::inspect(&listing)?,
        };
    // Partition columns come last, unless a file or the declared schema has already placed them.
    for partition in &partitions {
        match fields.iter_mut().find(|field| same_name(field.name(), partition.name())) {
            Some(field) if field.data_type() == &DataType::Null => field.set_data_type(partition.data_type().clone()),
            Some(_) => {}
            None => fields.push(partition.clone()),
        }
    }
    let inferred = fields.iter().filter(|field| {
        let has_it = |it: &Field| same_name(it.name(), field.name());
        partitions.iter().any(has_it) && declared.is_none()
    });
    let mixed = inferred.filter(|field| partitions::mixes_zones(&files, field));
    mixed_zones.extend(mixed.map(|field| parquet::MixedZones::of_text(field.name())));
    if fields.is_empty() {
        return Err(Failure::Permanent(format!(
            "{path} has no records to learn its columns from: check the path, or name the columns with --schema"
        )));
    }

    let schema = Arc::new(Schema::new(fields));
    let start_digests = Some(text::start_digests(&listing, &dialects)?);
    let refresh_info = RefreshInfo {
        start_digests,
        reading_rules: READING_RULES,
        schema_ids,
        mixed_zones,
        unordered_text,
        numbering: previous.or(rechecked).map(|it| it.numbering(&files, &inspected_files)).unwrap_or_default(),
        statistics_rules: parquet::STATISTICS_RULES,
        ..RefreshInfo::default()
    };
    let files = IndexedFiles::cut(format, schema.fields(), &files, &inspected_files)?;
    let layout = Layout { dialects, refresh_info, ..Layout::new(definition.clone(), format, folder, files) };
    Ok(Index { layout, schema })
}

/// The index of a table that has this schema and no files.
pub fn without_rows(schema: Schema) -> Index {
    let mut layout =
        Layout::new(TableDefinition::default(), Format::Parquet, Folder::default(), IndexedFiles::default());
    layout.refresh_info.reading_rules = READING_RULES;
    Index { layout, schema: Arc::new(Schema::new(schema.fields)) }
}

/// Selects the data files and their common format. A file of unknown format is an error unless it is known not to be
/// data, because skipping it could silently lose records.
fn choose_files(
    path: &str,
    folder: &Folder,
    listed: Vec<FileEntry>,
    previous: Option<&PreviousIndex>,
) -> Result<(Format, Vec<FileEntry>), Failure> {
    let formats = in_parallel(&listed, |file| match previous.filter(|previous| previous.find(file).is_some()) {
        Some(previous) => Ok(Some(previous.index.layout.format)),
        None => format_of(folder, file),
    })?;
    let is_doubtful = |file: &FileEntry| file.size_bytes > 0 && !is_known_not_to_be_data(&file.path);
    if let Some((file, _)) = listed.iter().zip(&formats).find(|(file, format)| format.is_none() && is_doubtful(file)) {
        return Err(Failure::Permanent(format!(
            "cannot tell the format of {} in {path}, and leaving it out could lose records. If it is Parquet, CSV or \
             JSON lines, end its name with .parquet, .csv, .tsv or .jsonl, and then .gz or .zst if it is compressed. \
             If it is no part of the table, move it, or start its name with an underscore",
            file.path
        )));
    }
    // An empty file has no format but by its name, so any other file overrules it.
    let known = listed.iter().zip(&formats).filter_map(|(file, format)| Some((file, (*format)?)));
    let Some((first, format)) = known.min_by_key(|(file, _)| file.size_bytes == 0) else {
        return Ok((Format::Parquet, Vec::new()));
    };
    let mut files = Vec::new();
    for (file, its_format) in listed.iter().zip(formats) {
        match its_format {
            None => {}
            Some(same) if same == format => files.push(file.clone()),
            Some(_) if file.size_bytes == 0 => {}
            Some(other) => {
                return Err(Failure::Permanent(format!(
                    "{path} mixes formats: {} is {format} and {} is {other}. Give each format a folder of its own",
                    first.path, file.path
                )));
            }
        }
    }
    Ok((format, files))
}

/// Infers a file's format from its name or, if it has no extension, from its magic number.
fn format_of(folder: &Folder, file: &FileEntry) -> Result<Option<Format>, Failure> {
    let suffix = Suffix::of(&file.path);
    match (suffix.format(), suffix.compression) {
        // Writers name Parquet files for the compression inside them, as in `.parquet.snappy`.
        (Some(Format::Parquet), _) => Ok(Some(Format::Parquet)),
        (Some(_), Some(Compression::Other)) if file.size_bytes == 0 => Ok(None),
        (Some(_), Some(Compression::Other)) => Err(Failure::Permanent(format!(
            "cannot read the compression of {}: store it plain, or with gzip or zstd",
            file.path
        ))),
        (None, _) if suffix.extension.is_none() => {
            Ok(parquet::has_magic(&folder.open(file)?)?.then_some(Format::Parquet))
        }
        (format, _) => Ok(format),
    }
}
