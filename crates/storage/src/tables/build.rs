//! Builds an index: choose the files, survey each, settle the columns, and gather the statistics.
//!
//! The work is spread over threads but gathered in the files' order, so the result, or the failure, is always the same.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use arrow::error::ArrowError;
use firstlight_model::api::TableDefinition;
use firstlight_model::{BlockId, Failure};
use rayon::prelude::*;

use super::files::{FileEntry, Folder};
use super::index::{Block, Index, Layout};
use super::names::{Compression, Suffix, is_known_not_to_be_data};
use super::refresh::{Former, Heritage, Unchanged};
use super::{ColumnStatistics, Format, parquet, parse_schema, partitions, text};

/// How large a block is made, where there is a choice.
#[derive(Clone, Copy)]
pub struct BlockSizes {
    pub parquet_rows: u64,
    pub text_bytes: u64,
}

impl BlockSizes {
    /// See `journal/03-reading-blocks.md`.
    pub const USUAL: BlockSizes = BlockSizes { parquet_rows: 128 << 10, text_bytes: 4 << 20 };
}

/// What a format is asked to survey.
pub struct Listing<'a> {
    pub folder: &'a Folder,
    pub files: &'a [FileEntry],
    /// The columns that the user gave, if any.
    pub declared: Option<&'a Schema>,
    /// The columns that folders name.
    pub partitions: &'a [Field],
    pub sizes: BlockSizes,
    pub former: Option<&'a Former<'a>>,
}

impl Listing<'_> {
    pub fn unchanged(&self, entry: &FileEntry) -> Option<Unchanged<'_>> {
        self.former?.find(entry)
    }
}

/// What a format finds.
pub struct Survey {
    /// The declared columns, or else those that the files hold.
    pub fields: Vec<Field>,
    pub files: Vec<FileSurvey>,
    /// Empty unless the files are text.
    pub dialects: text::Dialects,
    /// See [`Heritage::shapes`].
    pub shapes: Vec<u32>,
}

/// What a format finds in one file.
#[derive(Default)]
pub struct FileSurvey {
    /// Rows or bytes.
    pub blocks: Vec<Range<u64>>,
    /// By name, the columns that the file holds itself, in the types that it holds them in.
    /// Files may share these, since a few arrays for each would take gigabytes in a large table.
    pub columns: Arc<HashMap<String, ColumnStatistics>>,
    /// Where this file's blocks start in them.
    pub first_block: usize,
}

impl FileSurvey {
    pub fn new(blocks: Vec<Range<u64>>, columns: HashMap<String, ColumnStatistics>) -> FileSurvey {
        FileSurvey { blocks, columns: Arc::new(columns), first_block: 0 }
    }

    fn is_followed_by(&self, next: &FileSurvey) -> bool {
        Arc::ptr_eq(&self.columns, &next.columns) && self.first_block + self.blocks.len() == next.first_block
    }
}

/// Without a `format`, the files' names tell it. A `former` index must be of the same definition.
pub fn index(
    former: Option<&Index>,
    definition: &TableDefinition,
    (folder, listed): (Folder, Vec<FileEntry>),
    format: Option<Format>,
    sizes: BlockSizes,
) -> Result<Index, Failure> {
    let (path, former) = (&definition.path, former.map(Former::new));
    let declared = definition.schema.as_deref().map(parse_schema).transpose()?;
    let (format, files) = match format {
        Some(format) => (format, listed),
        None => choose_files(path, &folder, listed, former.as_ref())?,
    };
    let former = former.filter(|former| former.index.layout.format == format);
    let partitions = if format == Format::Lines { Vec::new() } else { partitions::columns(&files) };

    let listing = Listing {
        folder: &folder,
        files: &files,
        declared: declared.as_ref(),
        partitions: &partitions,
        sizes,
        former: former.as_ref(),
    };
    let Survey { mut fields, files: surveys, dialects, shapes } = match format {
        Format::Parquet => parquet::survey(&listing)?,
        Format::Csv | Format::JsonLines => text::survey(&listing, format)?,
        Format::Lines => text::lines::survey(&listing)?,
    };
    for partition in partitions {
        if !fields.iter().any(|field| field.name() == partition.name()) {
            fields.push(partition);
        }
    }
    if fields.is_empty() {
        return Err(Failure::Permanent(format!(
            "{path} has no records to learn its columns from: check the path, or name the columns with --schema"
        )));
    }

    let mut blocks = Vec::new();
    for (survey, file) in surveys.iter().zip(0..) {
        blocks.extend(survey.blocks.iter().map(|at| Block { file, start: at.start, weight: at.end - at.start }));
    }
    if BlockId::try_from(blocks.len()).is_err() {
        return Err(Failure::Permanent(format!("{path} has too many blocks: add its folders as separate tables")));
    }
    let statistics = in_parallel(&fields, |field| gather_statistics(field, format, &files, &surveys))?;
    let heritage = Heritage { shapes, first_number: former.map_or(0, |former| former.first_number(&files, &blocks)) };
    let layout = Layout { definition: definition.clone(), format, folder, files, dialects, blocks, heritage };
    Ok(Index { layout, schema: Arc::new(Schema::new(fields)), statistics })
}

pub fn without_rows(schema: Schema) -> Index {
    let statistics = schema.fields().iter().map(|field| ColumnStatistics::unknown(field.data_type(), 0)).collect();
    let (definition, folder, files, dialects, blocks, heritage) = Default::default();
    let layout = Layout { definition, format: Format::Parquet, folder, files, dialects, blocks, heritage };
    Index { layout, schema: Arc::new(schema), statistics }
}

/// Maps the items on many threads. If several fail, the failure is that of the first.
pub fn in_parallel<Item: Sync, Output: Send>(
    items: &[Item],
    work: impl Fn(&Item) -> Result<Output, Failure> + Send + Sync,
) -> Result<Vec<Output>, Failure> {
    items.par_iter().map(work).collect::<Vec<_>>().into_iter().collect()
}

/// Keeps the files that hold data. Any other file might be data too, so it is refused unless it is known not to be.
fn choose_files(
    path: &str,
    folder: &Folder,
    listed: Vec<FileEntry>,
    former: Option<&Former>,
) -> Result<(Format, Vec<FileEntry>), Failure> {
    let formats = in_parallel(&listed, |file| match former.filter(|former| former.find(file).is_some()) {
        Some(former) => Ok(Some(former.index.layout.format)),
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
    let Some((first, format)) = listed.iter().zip(&formats).find_map(|(file, format)| Some((file, (*format)?))) else {
        return Ok((Format::Parquet, Vec::new()));
    };
    let mut files = Vec::new();
    for (file, its_format) in listed.iter().zip(formats) {
        match its_format {
            None => {}
            Some(same) if same == format => files.push(file.clone()),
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

fn format_of(folder: &Folder, file: &FileEntry) -> Result<Option<Format>, Failure> {
    let suffix = Suffix::of(&file.path);
    match (suffix.format(), suffix.compression) {
        // Writers name Parquet files for the compression inside them, as in `.parquet.snappy`.
        (Some(Format::Parquet), _) => Ok(Some(Format::Parquet)),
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

fn gather_statistics(
    field: &Field,
    format: Format,
    files: &[FileEntry],
    surveys: &[FileSurvey],
) -> Result<ColumnStatistics, Failure> {
    let failure = |error: ArrowError| Failure::Permanent(format!("cannot index the column {}: {error}", field.name()));
    let (mut parts, mut files) = (Vec::new(), files.iter());
    for run in surveys.chunk_by(FileSurvey::is_followed_by) {
        let held = run[0].columns.get(field.name());
        if let Some(statistics) = held {
            let blocks = run.iter().map(|survey| survey.blocks.len()).sum();
            parts.push(statistics.slice(run[0].first_block, blocks).cast(field.data_type()).map_err(failure)?);
        }
        for (survey, file) in run.iter().zip(&mut files).filter(|_| held.is_none()) {
            let rows = survey.blocks.iter().map(|block| (format == Format::Parquet).then_some(block.end - block.start));
            parts.push(ColumnStatistics::constant(&partitions::constant(&file.path, field)?, rows).map_err(failure)?);
        }
    }
    ColumnStatistics::concat(field.data_type(), &parts).map_err(failure)
}
