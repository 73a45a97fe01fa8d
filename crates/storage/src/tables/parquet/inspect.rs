//! Inspects Parquet files from their footers: splits them into blocks, and unifies their schemas.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::UInt64Array;
use arrow::compute::can_cast_types;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use arrow::error::ArrowError;
use firstlight_model::Failure;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::errors::ParquetError;

use super::nans::{self, Nans, ReadBudget};
use super::splitting::{Splitting, split_as};
use super::{as_text, bounds, footer, guarded, mixed_zones};
use crate::tables::ColumnStatistics;
use crate::tables::column_names::{find_field, folded, same_name};
use crate::tables::conversion::needs_a_unit;
use crate::tables::dialect::Dialects;
use crate::tables::files::FileEntry;
use crate::tables::index::PagedStatistics;
use crate::tables::inspection::{InspectedFile, InspectedTable, TableFiles, in_parallel};
use crate::tables::transactional;
use crate::tables::types::{sql_type_name, widen};

/// The most files that one task inspects before it merges their statistics, which bounds the memory in small arrays.
const BATCH_FILES_MAX: usize = 32;

/// A file's schema, with its blocks and statistics.
type FileWithSchema = (Fields, InspectedFile);

pub fn inspect(listing: &TableFiles) -> Result<InspectedTable, Failure> {
    inspect_after(listing.previous.or(listing.rechecked).map(|previous| previous.index.schema.fields()), listing)
}

/// `before` has the columns of the table's previous version, if there is one.
fn inspect_after(before: Option<&Fields>, listing: &TableFiles) -> Result<InspectedTable, Failure> {
    // On a refresh, unchanged files take their blocks and statistics from the previous index.
    let known = previous_schemas(listing)?;
    let reuse = |entry: &FileEntry| {
        let unchanged = listing.unchanged(entry)?;
        let layout = &listing.previous?.index.layout;
        let schema = known.get(layout.refresh_info.schema_ids.get(unchanged.file as usize)?)?;
        Some((schema.clone(), layout.files.inspected(unchanged.file)))
    };
    let reused = in_parallel(listing.files, |entry| Ok(reuse(entry)))?;
    let new = Vec::from_iter(listing.files.iter().zip(&reused).filter(|(_, it)| it.is_none()).map(|(entry, _)| entry));
    let batch_files = (new.len() / rayon::current_num_threads() / 4).clamp(1, BATCH_FILES_MAX);
    let budget = ReadBudget::new(new.iter().map(|entry| entry.size_bytes).sum());
    let batches =
        in_parallel(&Vec::from_iter(new.chunks(batch_files)), |batch| inspect_batch(listing, batch, &budget))?;
    let mut inspected = batches.into_iter().flatten();
    // Merge the reused and the newly inspected files back into listing order.
    let (schemas, files): (Vec<Fields>, Vec<InspectedFile>) =
        reused.into_iter().filter_map(|reused| reused.or_else(|| inspected.next())).unzip();

    let mut numbers = HashMap::new();
    let schema_ids = Vec::from_iter(schemas.iter().map(|schema| {
        let next = numbers.len() as u32;
        *numbers.entry(schema).or_insert(next)
    }));
    let (fields, mixed_zones) = match listing.declared {
        Some(declared) => (check_declared(declared, listing, &schemas, &files)?, Vec::new()),
        None => {
            let mut fields = unify(listing, &schemas, &files)?;
            let columns = listing.files.iter().zip(&schemas).zip(&schema_ids);
            let columns = Vec::from_iter(columns.map(|((file, schema), &id)| (&*file.path, schema, id)));
            let mixed_zones =
                mixed_zones::settle(&mut fields, before, &columns, |at, name| !is_all_null(&files[at], name));
            (fields, mixed_zones)
        }
    };
    // The previous statistics are in the previous types, so a column that changes type forces a full inspection.
    let was_otherwise = |field: &Field| {
        let previous = listing.previous.and_then(|previous| find_field(previous.index.schema.fields(), field.name()));
        previous.is_some_and(|(_, previous)| previous.data_type() != field.data_type())
    };
    if !known.is_empty() && fields.iter().any(was_otherwise) {
        return inspect_after(before, &TableFiles { previous: None, ..*listing });
    }
    Ok(InspectedTable {
        fields,
        files,
        dialects: Dialects::default(),
        schema_ids,
        mixed_zones,
        unordered_text: Vec::new(),
    })
}

/// For each schema that an unchanged file has, reads one such file's footer.
fn previous_schemas(listing: &TableFiles) -> Result<HashMap<u32, Fields>, Failure> {
    let Some(previous) = listing.previous.map(|previous| previous.index) else { return Ok(HashMap::new()) };
    let schema_id_of =
        |entry| previous.layout.refresh_info.schema_ids.get(listing.unchanged(entry)?.file as usize).copied();
    let examples: BTreeMap<u32, _> =
        listing.files.iter().filter_map(|entry| Some((schema_id_of(entry)?, entry))).collect();
    let reused = in_parallel(&Vec::from_iter(examples), |&(schema_id, entry)| {
        Ok((schema_id, inspect_entry(listing, entry, &ReadBudget::none())?.0))
    })?;
    Ok(reused.into_iter().collect())
}

/// Inspects several files. Adjacent files with the same schema share one copy of it, and one set of pages.
fn inspect_batch(
    listing: &TableFiles,
    entries: &[&FileEntry],
    budget: &ReadBudget,
) -> Result<Vec<FileWithSchema>, Failure> {
    let mut inspected =
        entries.iter().map(|entry| inspect_entry(listing, entry, budget)).collect::<Result<Vec<_>, _>>()?;
    for alike in inspected.chunk_by_mut(|a, b| a.0 == b.0) {
        let schema = alike[0].0.clone();
        let blocks = alike.iter().flat_map(|(_, file)| file.blocks.iter());
        let rows = UInt64Array::from_iter_values(blocks.map(|block| block.end - block.start));
        let joined = schema.iter().map(|field| {
            let parts = alike
                .iter()
                .map(|(_, file)| file.columns[field.name()].of_blocks(file.places()).cast(field.data_type()));
            let parts = parts.collect::<Result<Vec<_>, _>>()?;
            Ok((
                field.name().clone(),
                PagedStatistics::packed(&ColumnStatistics::concat(field.data_type(), &parts)?, &rows)?,
            ))
        });
        let joined = joined.collect::<Result<_, ArrowError>>();
        let columns = Arc::new(joined.map_err(|error| Failure::Permanent(format!("cannot index a column: {error}")))?);
        let mut first_block = 0;
        for (its_schema, file) in alike {
            *its_schema = schema.clone();
            file.columns = Arc::clone(&columns);
            file.first_block = first_block;
            first_block += file.blocks.len();
        }
    }
    Ok(inspected)
}

fn inspect_entry(listing: &TableFiles, entry: &FileEntry, budget: &ReadBudget) -> Result<FileWithSchema, Failure> {
    let (file, splitting) = (listing.folder.open(entry)?, Splitting::of(listing));
    if file.size_bytes() == 0 {
        return Ok(FileWithSchema::default());
    }
    let footer = guarded(&file, || {
        let footer = footer::for_indexing(&file, false)?;
        // The page index is read only if some row group is large enough to split.
        let may_split = footer.metadata().row_groups().iter().any(|group| splitting.wanted_parts(group) >= 2);
        if may_split { footer::for_indexing(&file, true) } else { Ok(footer) }
    })?;
    if !listing.is_one_file && entry.logged.is_none() {
        transactional::check_footer(&listing.folder.path_of(entry), footer.metadata().file_metadata())?;
    }
    let nans = guarded(&file, || Ok(nans::find(&file, || listing.folder.open(entry), footer.metadata(), budget)))?;
    let earlier = listing.rechecked.and_then(|index| index.find(entry)).map(|file| file.blocks());
    let split = |group, rows| match &earlier {
        Some(blocks) => split_as(blocks, rows),
        None => splitting.split(footer.metadata(), group, rows).collect(),
    };
    guarded(&file, || inspect_file(entry, listing.declared, &footer, &split, &nans))
}

fn inspect_file(
    entry: &FileEntry,
    declared: Option<&Schema>,
    footer: &ArrowReaderMetadata,
    split: &dyn Fn(usize, Range<u64>) -> Vec<Range<u64>>,
    nans: &Nans,
) -> Result<FileWithSchema, ParquetError> {
    let metadata = footer.metadata();
    let (mut blocks, mut columns) = (Vec::new(), HashMap::new());
    let mut groups_of_blocks = Vec::new();
    let mut first_row = 0;
    for group in 0..metadata.num_row_groups() {
        let rows = metadata.row_group_num_rows(group)? as u64;
        let parts = split(group, first_row..first_row + rows).into_iter();
        let live = parts.map(|rows| rows.start..rows.start + entry.live_count(rows));
        for block in live.filter(|rows| !rows.is_empty()) {
            groups_of_blocks.push((group, block.end - block.start));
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
        let data_type = &as_text::exposed_type(field.data_type(), column);
        let statistics = match leaf.filter(|_| data_type == field.data_type()) {
            Some(leaf) => bounds::statistics(metadata, field, leaf, &groups_of_blocks, nans)?,
            None => ColumnStatistics::unknown(data_type, blocks.len()),
        };
        fields.push(Field::new(field.name(), data_type.clone(), true));
        if columns.insert(field.name().clone(), statistics).is_some() {
            return Err(ParquetError::General(format!("it has two columns called {}", field.name())));
        }
    }
    // A log may have columns whose names differ only in case. One that the file lacks must not be taken for the other.
    let declared = declared.map_or(&[][..], |schema| schema.fields());
    for field in declared {
        let is_twin = |other: &FieldRef| other.name() != field.name() && same_name(other.name(), field.name());
        if entry.logged.is_some() && !columns.contains_key(field.name()) && declared.iter().any(is_twin) {
            columns.insert(field.name().clone(), ColumnStatistics::unknown(field.data_type(), blocks.len()));
            fields.push(field.as_ref().clone());
        }
    }
    Ok((fields.into(), InspectedFile::new(blocks, columns)))
}

/// The union of the files' columns, in order of first appearance, each widened to a type that holds all its values.
fn unify(listing: &TableFiles, schemas: &[Fields], files: &[InspectedFile]) -> Result<Vec<Field>, Failure> {
    let mut fields: Vec<Field> = Vec::new();
    let (mut positions, mut first_spellings) = (HashMap::new(), HashMap::new());
    let (mut previous, mut disputed) = (None, BTreeSet::new());
    for (file, schema) in listing.files.iter().zip(schemas) {
        if previous.replace(schema) == Some(schema) {
            continue;
        }
        let mut spellings = HashMap::<_, BTreeSet<_>>::new();
        schema.iter().for_each(|field| _ = spellings.entry(folded(field.name())).or_default().insert(field.name()));
        for field in schema {
            let name = folded(field.name());
            let own = &spellings[&name];
            let first = first_spellings.entry(name.clone()).or_insert_with(|| own.clone());
            if own != first && own.len().max(first.len()) > 1 {
                return Err(Failure::Permanent(format!(
                    "{} has the columns {own:?}, but the files before it have {first:?}, and names match in any case: \
                     rename one, or choose the columns with --schema",
                    file.path
                )));
            }
            let key = (name, (own.len() > 1).then_some(field.name()));
            let position = *positions.entry(key).or_insert_with(|| {
                fields.push(Field::new(field.name(), DataType::Null, true));
                fields.len() - 1
            });
            match widen(fields[position].data_type(), field.data_type()) {
                Some(wide) => fields[position].set_data_type(wide),
                None => _ = disputed.insert(position),
            }
        }
    }
    for position in disputed {
        let data_type = type_of_values(fields[position].name(), listing, schemas, files)?;
        if !data_type.is_null() {
            fields[position].set_data_type(data_type);
        }
    }
    Ok(fields)
}

/// A column's type by the files that have a value in it. pandas and DuckDB write a column of nothing but NULLs as
/// numbers, whatever it was meant to hold.
fn type_of_values(
    name: &str,
    listing: &TableFiles,
    schemas: &[Fields],
    files: &[InspectedFile],
) -> Result<DataType, Failure> {
    let mut so_far = DataType::Null;
    for ((file, schema), inspected) in listing.files.iter().zip(schemas).zip(files) {
        let differs = |(_, field): &(_, &FieldRef)| field.data_type() != &so_far && !is_all_null(inspected, name);
        let Some((_, field)) = find_field(schema, name).filter(differs) else { continue };
        so_far = widen(&so_far, field.data_type()).ok_or_else(|| {
            let advice = if so_far.is_nested() { "leave it out" } else { "choose its type" };
            Failure::Permanent(format!(
                "the column {name} is {} in {}, but {} in the files before it: {advice} with --schema",
                sql_type_name(field.data_type()),
                file.path,
                sql_type_name(&so_far)
            ))
        })?;
    }
    Ok(so_far)
}

/// Checks that each declared column exists in some file, and that every stored type can be cast to the declared one.
fn check_declared(
    declared: &Schema,
    listing: &TableFiles,
    schemas: &[Fields],
    files: &[InspectedFile],
) -> Result<Vec<Field>, Failure> {
    // A log may have added a column that no file has yet.
    let may_be_absent = listing.folder.log_schema.is_some() || schemas.iter().all(|schema| schema.is_empty());
    for field in declared.fields() {
        let name = field.name();
        let mut is_found = listing.partitions.iter().any(|partition| same_name(partition.name(), name));
        let mut duration_unit = None;
        for ((file, schema), inspected) in listing.files.iter().zip(schemas).zip(files) {
            let Some((_, held)) = find_field(schema, name) else { continue };
            if held.name() != name && schema.iter().filter(|it| same_name(it.name(), name)).count() > 1 {
                return Err(Failure::Permanent(format!(
                    "{} has several columns called {name}, in other cases: spell it as one of them",
                    file.path
                )));
            }
            is_found = true;
            // pandas and DuckDB write a column of nothing but NULLs as numbers, whatever it was meant to hold.
            let mut lacks_unit = needs_a_unit(held.data_type(), field.data_type()) && !is_all_null(inspected, name);
            // A schema has no type for durations, so they may be read as numbers if all are in one unit.
            if lacks_unit && let DataType::Duration(unit) = held.data_type() {
                lacks_unit = *duration_unit.get_or_insert(unit) != unit;
            }
            if lacks_unit || !can_cast_types(held.data_type(), field.data_type()) {
                let (held, wanted) = (sql_type_name(held.data_type()), sql_type_name(field.data_type()));
                return Err(Failure::Permanent(format!(
                    "the column {name} is {held} in {}, and cannot be read as {wanted}: change the schema",
                    file.path
                )));
            }
        }
        if !is_found && !may_be_absent {
            return Err(Failure::Permanent(format!(
                "no file has a column called {name}: check its spelling, or leave out --schema"
            )));
        }
    }
    Ok(declared.fields().iter().map(|field| field.as_ref().clone()).collect())
}

/// Whether a file's statistics prove that a column has no value.
fn is_all_null(file: &InspectedFile, name: &str) -> bool {
    file.statistics_of(name).is_some_and(|statistics| {
        let null_counts = statistics.of_blocks(file.places()).null_counts;
        null_counts.iter().zip(file.blocks.iter()).all(|(nulls, rows)| nulls == Some(rows.end - rows.start))
    })
}
