//! Which of a file's leaf columns hold some of a table's columns. A struct's members that the reader's type lacks are left out.
//!
//! Invariant: every struct that is read keeps at least one leaf, since only its leaves say where it is NULL.

use std::collections::BTreeSet;

use arrow::datatypes::{DataType, FieldRef};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::schema::types::Type;

use super::as_text::exposed_type;
use crate::tables::column_names::{find_field, same_name};

/// The leaves that are decoded for those of `fields` that the file holds.
pub fn leaves_of(footer: &ArrowReaderMetadata, fields: &[FieldRef]) -> BTreeSet<usize> {
    let (columns, stored) = (footer.parquet_schema().root_schema().get_fields(), footer.schema().fields());
    let (firsts, mut leaves) = (first_leaves(columns.iter().map(AsRef::as_ref), 0), BTreeSet::new());
    for field in fields {
        let Some((root, stored)) = find_field(stored, field.name()) else { continue };
        let (column, stored) = (&*columns[root], stored.data_type());
        // UUIDs and enums are found again by their places in the whole column.
        let wanted =
            if stored.is_nested() && exposed_type(stored, column) == *stored { field.data_type() } else { stored };
        add_leaves(column, firsts[root], [stored, wanted], &mut leaves);
    }
    leaves
}

/// Adds those leaves of `column`, which are numbered from `first`, that the `wanted` type has of the `stored` one.
fn add_leaves(column: &Type, first: usize, [stored, wanted]: [&DataType; 2], leaves: &mut BTreeSet<usize>) {
    let (stored, wanted) = match (stored, wanted) {
        (DataType::Struct(stored), DataType::Struct(wanted)) if stored.len() == column.get_fields().len() => {
            (stored, wanted)
        }
        _ => return leaves.extend(first..first + leaf_count(column)),
    };
    let members = column.get_fields();
    let firsts = first_leaves(members.iter().map(AsRef::as_ref), first);
    for ((member, &first), stored) in members.iter().zip(&firsts).zip(stored) {
        for wanted in wanted.iter().filter(|it| same_name(it.name(), stored.name())) {
            add_leaves(member, first, [stored.data_type(), wanted.data_type()], leaves);
        }
    }
    if leaves.range(first..first + leaf_count(column)).next().is_none() {
        leaves.extend(first..first + members.first().map_or(0, |member| leaf_count(member)));
    }
}

/// The number of each column's first leaf, if that of the first column is `start`.
fn first_leaves<'a>(columns: impl Iterator<Item = &'a Type>, start: usize) -> Vec<usize> {
    columns.scan(start, |end, column| Some(std::mem::replace(end, *end + leaf_count(column)))).collect()
}

fn leaf_count(column: &Type) -> usize {
    if column.is_group() { column.get_fields().iter().map(|field| leaf_count(field)).sum() } else { 1 }
}
