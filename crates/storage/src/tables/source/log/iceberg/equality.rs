//! Turns equality deletes into positions: a hash join of each data file's key columns with the deleted keys.
//!
//! NULL equals NULL here, and a column that a file lacks is NULL.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use arrow::compute::cast;
use arrow::row::{RowConverter, Rows, SortField};
use firstlight_model::Failure;
use iceberg::spec::{NestedField, NestedFieldRef};
use roaring::RoaringBitmap;

use super::deletes::Applying;
use super::manifests::{Entry, Files};
use crate::tables::inspection::in_parallel;
use crate::tables::source::log::{deletion_vector, refusal};

/// So many keys take over a gigabyte here.
const KEYS_MAX: u64 = 10_000_000;

/// The keys of the delete files that compare the same columns. Each file is known by a number.
pub(super) struct DeletedKeys {
    fields: Vec<NestedFieldRef>,
    deletes: BTreeSet<usize>,
    deletes_by_key: HashMap<Box<[u8]>, Vec<usize>>,
}

impl DeletedKeys {
    /// Reads these numbered delete files, and groups them by their columns.
    pub fn read(files: &Files, deletes: &[(usize, &Entry)]) -> Result<Vec<DeletedKeys>, Failure> {
        if deletes.iter().map(|(_, delete)| delete.rows).sum::<u64>() > KEYS_MAX {
            let why = format!("it has over {KEYS_MAX} equality deletes: compact it, as `rewrite_data_files` does");
            return Err(refusal(&files.metadata.root, why));
        }
        let mut by_columns = BTreeMap::<_, Vec<_>>::new();
        deletes.iter().for_each(|delete| by_columns.entry(&delete.1.equality_ids).or_default().push(*delete));
        let read_group = |(ids, group): (&Vec<i32>, Vec<(usize, &Entry)>)| {
            let fields = key_fields(files, ids).ok_or_else(|| {
                let why = format!("{} deletes by a nested column, which is not supported: compact it", group[0].1.uri);
                refusal(&files.metadata.root, why)
            })?;
            let keys = in_parallel(&group, |(_, delete)| {
                let mut batches = Vec::new();
                read_keys(files, delete, &fields, |keys| batches.push(keys)).map(|()| batches)
            })?;
            let mut deletes_by_key = HashMap::<_, Vec<_>>::new();
            for (batches, (number, _)) in keys.into_iter().zip(&group) {
                batches
                    .iter()
                    .flatten()
                    .for_each(|key| deletes_by_key.entry(key.data().into()).or_default().push(*number));
            }
            Ok(DeletedKeys { fields, deletes: group.iter().map(|(number, _)| *number).collect(), deletes_by_key })
        };
        by_columns.into_iter().map(read_group).collect()
    }

    /// The rows of a data file that have a key of any of the delete files that are `applying` to it.
    pub fn rows_in(&self, files: &Files, data: &Entry, applying: &Applying) -> Result<RoaringBitmap, Failure> {
        let (mut rows, mut first_row) = (Vec::new(), 0);
        // The latest delete of a key is the likeliest to apply.
        let is_deleted =
            |key: &[u8]| self.deletes_by_key.get(key).into_iter().flatten().rev().any(|&it| applying.contains(it));
        if applying.all().any(|delete| self.deletes.contains(&delete)) {
            read_keys(files, data, &self.fields, |keys| {
                rows.extend((first_row..).zip(&keys).filter(|(_, key)| is_deleted(key.data())).map(|(row, _)| row));
                first_row += keys.num_rows();
            })?;
        }
        deletion_vector::narrowed(&files.metadata.root, rows)
    }
}

/// The top-level columns that have these ids. A delete still compares one that has since been dropped.
fn key_fields(files: &Files, ids: &[i32]) -> Option<Vec<NestedFieldRef>> {
    let dropped = |id| {
        let with_it = files.metadata.table.schemas_iter().filter(|it| it.as_struct().field_by_id(id).is_some());
        let field = with_it.max_by_key(|schema| schema.schema_id())?.as_struct().field_by_id(id)?;
        // Another column may have its name now.
        Some(NestedField { name: format!("{} (dropped, id {id})", field.name), ..(**field).clone() }.into())
    };
    ids.iter().map(|&id| files.schema.as_struct().field_by_id(id).cloned().or_else(|| dropped(id))).collect()
}

/// Passes on the keys of all a file's rows, in order, in a form whose bytes are equal if the keys are.
fn read_keys(
    files: &Files,
    file: &Entry,
    fields: &[NestedFieldRef],
    mut take: impl FnMut(Rows),
) -> Result<(), Failure> {
    let failure = |error| refusal(&files.metadata.root, format!("cannot compare the keys in {}: {error}", file.uri));
    let table = files.open(file, fields)?;
    let types = Vec::from_iter(table.schema().fields().iter().map(|field| field.data_type()));
    let converter = RowConverter::new(types.iter().map(|&it| SortField::new(it.clone())).collect()).map_err(failure)?;
    for block in 0..table.block_count() {
        for batch in table.read(block, &Vec::from_iter(0..fields.len()))?.batches {
            let plain = batch.columns().iter().zip(&types).map(|(values, to)| cast(values, to));
            take(plain.collect::<Result<Vec<_>, _>>().and_then(|it| converter.convert_columns(&it)).map_err(failure)?);
        }
    }
    Ok(())
}
