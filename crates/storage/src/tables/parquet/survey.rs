//! Surveys Parquet files from their footers alone, and finds one schema that holds them all.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use arrow::compute::can_cast_types;
use arrow::datatypes::{DataType, Field, Fields, Schema};
use arrow::error::ArrowError;
use firstlight_model::Failure;
use parquet::basic::PageType;
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaData;

use super::{bounds, footer, guarded, uuids};
use crate::tables::ColumnStatistics;
use crate::tables::build::{FileSurvey, Listing, Survey, in_parallel};
use crate::tables::files::{FileEntry, OpenFile};
use crate::tables::text::Dialects;
use crate::tables::types::{sql_type_name, widen};

/// The most files whose statistics are held apart.
const BATCH_FILES_MAX: usize = 64;

/// A file's columns, and the rest.
type Surveyed = (Fields, FileSurvey);

pub fn survey(listing: &Listing) -> Result<Survey, Failure> {
    let known = recall_shapes(listing)?;
    let recall = |entry: &FileEntry| {
        let unchanged = listing.unchanged(entry)?;
        let (schema, shared) = known.get(listing.former?.index.layout.heritage.shapes.get(unchanged.file as usize)?)?;
        let (blocks, first_block) = (unchanged.blocks(), unchanged.first_block);
        Some((schema.clone(), FileSurvey { blocks, columns: shared.columns.clone(), first_block }))
    };
    let recalled = in_parallel(listing.files, |entry| Ok(recall(entry)))?;
    let new =
        Vec::from_iter(listing.files.iter().zip(&recalled).filter(|(_, it)| it.is_none()).map(|(entry, _)| entry));
    let batch_files = (new.len() / rayon::current_num_threads() / 4).clamp(1, BATCH_FILES_MAX);
    let batches = in_parallel(&Vec::from_iter(new.chunks(batch_files)), |batch| survey_batch(listing, batch))?;
    let mut surveyed = batches.into_iter().flatten();
    let (schemas, files): (Vec<Fields>, Vec<FileSurvey>) =
        recalled.into_iter().filter_map(|recalled| recalled.or_else(|| surveyed.next())).unzip();

    let fields = match listing.declared {
        Some(declared) => check_declared(declared, listing, &schemas)?,
        None => unify(listing, &schemas)?,
    };
    // Former statistics are in the former types.
    let was_otherwise = |field: &Field| {
        let former = listing.former.and_then(|former| former.index.schema.field_with_name(field.name()).ok());
        former.is_some_and(|former| former.data_type() != field.data_type())
    };
    if !known.is_empty() && fields.iter().any(was_otherwise) {
        return survey(&Listing { former: None, ..*listing });
    }
    let mut numbers = HashMap::new();
    let shapes = schemas.iter().map(|schema| {
        let next = numbers.len() as u32;
        *numbers.entry(schema).or_insert(next)
    });
    Ok(Survey { fields, files, dialects: Dialects::default(), shapes: shapes.collect() })
}

/// For each shape that an unchanged file has, its columns, and their statistics in all the former blocks.
fn recall_shapes(listing: &Listing) -> Result<HashMap<u32, Surveyed>, Failure> {
    let Some(former) = listing.former.map(|former| former.index) else { return Ok(HashMap::new()) };
    let shape_of = |entry| former.layout.heritage.shapes.get(listing.unchanged(entry)?.file as usize).copied();
    let examples: BTreeMap<u32, _> = listing.files.iter().filter_map(|entry| Some((shape_of(entry)?, entry))).collect();
    let recalled = in_parallel(&Vec::from_iter(examples), |&(shape, entry)| {
        let (schema, _) = survey_entry(listing, entry)?;
        let held =
            former.schema.fields().iter().zip(&former.statistics).filter(|(it, _)| schema.find(it.name()).is_some());
        let columns = held.map(|(field, statistics)| (field.name().clone(), statistics.clone())).collect();
        Ok((shape, (schema, FileSurvey::new(Vec::new(), columns))))
    })?;
    Ok(recalled.into_iter().collect())
}

/// Neighbours that have the same columns come to share their schema and their statistics.
fn survey_batch(listing: &Listing, entries: &[&FileEntry]) -> Result<Vec<Surveyed>, Failure> {
    let mut surveyed = entries.iter().map(|entry| survey_entry(listing, entry)).collect::<Result<Vec<_>, _>>()?;
    for alike in surveyed.chunk_by_mut(|a, b| a.0 == b.0) {
        let schema = alike[0].0.clone();
        let joined = schema.iter().map(|field| {
            let parts = alike.iter().map(|(_, file)| file.columns[field.name()].cast(field.data_type()));
            let parts = parts.collect::<Result<Vec<_>, _>>()?;
            Ok((field.name().clone(), ColumnStatistics::concat(field.data_type(), &parts)?))
        });
        let joined = joined.collect::<Result<_, ArrowError>>();
        let columns = Arc::new(joined.map_err(|error| Failure::Permanent(format!("cannot index a column: {error}")))?);
        let mut first_block = 0;
        for (its_schema, file) in alike {
            (*its_schema, file.columns, file.first_block) = (schema.clone(), Arc::clone(&columns), first_block);
            first_block += file.blocks.len();
        }
    }
    Ok(surveyed)
}

fn survey_entry(listing: &Listing, entry: &FileEntry) -> Result<Surveyed, Failure> {
    let file = listing.folder.open(entry)?;
    if file.size_bytes() == 0 {
        return Ok(Surveyed::default());
    }
    guarded(&file, || survey_file(&file, listing.sizes.parquet_rows))
}

fn survey_file(file: &OpenFile, block_rows: u64) -> Result<Surveyed, ParquetError> {
    let mut footer = footer::for_survey(file, false)?;
    if footer.metadata().row_groups().iter().any(|group| group.num_rows() as u64 >= 2 * block_rows) {
        footer = footer::for_survey(file, true)?;
    }
    let metadata = footer.metadata();
    let (mut blocks, mut columns) = (Vec::new(), HashMap::new());
    let mut groups_of_blocks = Vec::new();
    let mut first_row = 0;
    for group in 0..metadata.num_row_groups() {
        let rows = metadata.row_group_num_rows(group)? as u64;
        for block in split(first_row..first_row + rows, (rows / block_rows).min(affordable_parts(metadata, group))) {
            groups_of_blocks.push((metadata.row_group(group), block.end - block.start));
            blocks.push(block);
        }
        first_row += rows;
    }
    if i64::try_from(first_row) != Ok(metadata.file_metadata().num_rows()) {
        return Err(ParquetError::General("its row groups do not add up to its rows".to_owned()));
    }
    let mut fields = Vec::new();
    let stored = footer.schema().fields().iter().zip(footer.parquet_schema().root_schema().get_fields());
    for ((field, column), leaf) in stored.zip(footer::flat_leaves(metadata)) {
        let data_type = if uuids::is_uuid(column) { &DataType::Utf8 } else { field.data_type() };
        let statistics = match leaf.filter(|_| data_type == field.data_type()) {
            Some(leaf) => bounds::statistics(metadata, field, leaf, &groups_of_blocks)?,
            None => ColumnStatistics::unknown(data_type, blocks.len()),
        };
        fields.push(Field::new(field.name(), data_type.clone(), true));
        if columns.insert(field.name().clone(), statistics).is_some() {
            return Err(ParquetError::General(format!("it has two columns called {}", field.name())));
        }
    }
    Ok((fields.into(), FileSurvey::new(blocks, columns)))
}

fn split(rows: Range<u64>, parts: u64) -> impl Iterator<Item = Range<u64>> {
    let step = (rows.end - rows.start).div_ceil(parts.max(1)).max(1);
    rows.clone().step_by(step as usize).map(move |start| start..rows.end.min(start + step))
}

/// Each part of a row group decompresses every dictionary again, and about one page of each column that is not its own.
/// This many parts keep that waste below the size of the group.
fn affordable_parts(metadata: &ParquetMetaData, group: usize) -> u64 {
    let page_index = metadata.page_index_for_row_group(group);
    let (mut total_bytes, mut waste_bytes) = (0, 1);
    for (leaf, column) in metadata.row_group(group).columns().iter().enumerate() {
        // Without an index, pages are skipped by their headers, but those count rows only in a column of no lists.
        let counted = column.page_encoding_stats().filter(|_| column.column_descr().max_rep_level() == 0);
        let data_pages = counted.into_iter().flatten().filter(|pages| pages.page_type != PageType::DICTIONARY_PAGE);
        let pages =
            page_index.num_data_pages(leaf).unwrap_or(data_pages.map(|pages| pages.count.max(0) as usize).sum());
        let bytes = column.compressed_size().max(0) as u64;
        let dictionary_bytes =
            column.dictionary_page_offset().map_or(0, |start| column.data_page_offset().abs_diff(start)).min(bytes);
        total_bytes += bytes;
        waste_bytes += dictionary_bytes + (bytes - dictionary_bytes) / pages.max(1) as u64;
    }
    total_bytes / waste_bytes
}

/// Every column of any file, in the order in which they are first met, each in a type that holds all its values.
fn unify(listing: &Listing, schemas: &[Fields]) -> Result<Vec<Field>, Failure> {
    let mut fields: Vec<Field> = Vec::new();
    let mut positions = HashMap::new();
    for (file, schema) in listing.files.iter().zip(schemas) {
        for field in schema {
            let position = *positions.entry(field.name()).or_insert_with(|| {
                fields.push(Field::new(field.name(), DataType::Null, true));
                fields.len() - 1
            });
            let so_far = fields[position].data_type();
            let wide = widen(so_far, field.data_type()).ok_or_else(|| {
                Failure::Permanent(format!(
                    "the column {} is {} in {}, but {} in the files before it: choose its type with --schema",
                    field.name(),
                    sql_type_name(field.data_type()),
                    file.path,
                    sql_type_name(so_far)
                ))
            })?;
            fields[position].set_data_type(wide);
        }
    }
    Ok(fields)
}

/// A declared schema picks columns by name, and casts them.
fn check_declared(declared: &Schema, listing: &Listing, schemas: &[Fields]) -> Result<Vec<Field>, Failure> {
    let has_no_columns = schemas.iter().all(|schema| schema.is_empty());
    for field in declared.fields() {
        let name = field.name();
        let mut is_found = listing.partitions.iter().any(|partition| partition.name() == name);
        for (file, schema) in listing.files.iter().zip(schemas) {
            let Some((_, held)) = schema.find(name) else { continue };
            is_found = true;
            if !can_cast_types(held.data_type(), field.data_type()) {
                let (held, wanted) = (sql_type_name(held.data_type()), sql_type_name(field.data_type()));
                return Err(Failure::Permanent(format!(
                    "the column {name} is {held} in {}, and cannot be read as {wanted}: change the schema",
                    file.path
                )));
            }
        }
        if !is_found && !has_no_columns {
            return Err(Failure::Permanent(format!(
                "no file has a column called {name}: check its spelling and case, or leave out --schema"
            )));
        }
    }
    Ok(declared.fields().iter().map(|field| field.as_ref().clone()).collect())
}
