//! The type of a column that holds instants in some files, and dates or local times in others.
//!
//! Invariant: a new file never turns the column from one kind into the other. In a query's time zone, that would move the
//! hours and days of all the older rows. The files of the other kind are read as in UTC, so no query in another zone may read them.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use firstlight_model::BlockId;
use serde::{Deserialize, Serialize};

use crate::tables::Table;
use crate::tables::column_names::{find_field, same_name};
use crate::tables::types::{counterpart, sql_type_name};

/// One file's path, its columns, and their id among the table's schemas.
pub(super) type FileColumns<'a> = (&'a str, &'a Fields, u32);

/// A column that some files have in the other kind.
#[derive(Serialize, Deserialize)]
pub struct MixedZones {
    column: String,
    /// Those of such files. There are none for text, where any file may have both kinds.
    schema_ids: BTreeSet<u32>,
    /// Names the two types, and one such file.
    conflict: String,
}

impl MixedZones {
    pub(crate) fn of_text(column: &str) -> MixedZones {
        let conflict = format!("the column {column} has times with an offset and times without one");
        MixedZones { column: column.to_owned(), schema_ids: BTreeSet::new(), conflict }
    }

    pub(crate) fn is_of(&self, column: &str) -> bool {
        same_name(column, &self.column)
    }

    pub fn warning(&self) -> String {
        format!("{}, so such files can be read only in UTC; choose its type with --schema", self.conflict)
    }
}

impl Table {
    /// Describes the conflict, if any of the `blocks` has one of the `columns` in the other kind.
    pub fn mixed_zones_in(&self, columns: &[usize], blocks: impl Fn() -> Vec<BlockId>) -> Option<&str> {
        let (layout, info) = (&self.index.layout, &self.index.layout.refresh_info);
        let schema_of = |block| info.schema_ids.get(layout.block(block).file as usize);
        let is_read = |mixed: &&MixedZones| {
            columns.iter().any(|&column| mixed.is_of(self.schema().field(column).name()))
                && (mixed.schema_ids.is_empty()
                    || blocks().into_iter().filter_map(schema_of).any(|id| mixed.schema_ids.contains(id)))
        };
        info.mixed_zones.iter().find(is_read).map(|mixed| &*mixed.conflict)
    }
}

/// Gives each such column among the widened `fields` the kind that it had `before`, or else that of its first file. Returns
/// those columns. `has_values` says whether the file at a position has any value in a column.
pub(super) fn settle(
    fields: &mut [Field],
    before: Option<&Fields>,
    files: &[FileColumns],
    has_values: impl Fn(usize, &str) -> bool,
) -> Vec<MixedZones> {
    let schemas: HashSet<&Fields> = files.chunk_by(|a, b| a.1 == b.1).map(|alike| alike[0].1).collect();
    let settle = |field: &mut Field| {
        let (name, wide) = (field.name().clone(), field.data_type().clone());
        let kind_in = |schema: &Fields| Some(with_kinds_of(&wide, find_field(schema, &name)?.1.data_type()));
        schemas.iter().filter_map(|schema| kind_in(schema)).find(|kind| *kind != wide)?;
        let kinds = files.iter().enumerate().filter_map(|(position, (path, schema, id))| {
            Some(((path, *id), kind_in(schema).filter(|_| has_values(position, &name))?))
        });
        let (_, first) = kinds.clone().next()?;
        let is_mixed = kinds.clone().any(|(_, kind)| kind != first);
        field.set_data_type(before.filter(|_| is_mixed).and_then(kind_in).unwrap_or(first));
        let others = kinds.filter(|(_, kind)| kind != field.data_type());
        let ((path, _), other) = others.clone().next()?;
        let [own, other] = [field.data_type(), &other].map(sql_type_name);
        Some(MixedZones {
            schema_ids: others.map(|((_, id), _)| id).collect(),
            conflict: format!("the column {name} is {own}, but {path} has it as {other}"),
            column: name,
        })
    };
    let may_have_times = |it: &&mut Field| it.data_type().is_temporal() || it.data_type().is_nested();
    fields.iter_mut().filter(may_have_times).filter_map(settle).collect()
}

/// `wide`, with no zone wherever `model` has a date or a local time.
fn with_kinds_of(wide: &DataType, model: &DataType) -> DataType {
    use DataType::{Date32, List, Map, Struct, Timestamp};
    let within = |wide: &FieldRef, model: &FieldRef| {
        Arc::new(Field::clone(wide).with_data_type(with_kinds_of(wide.data_type(), model.data_type())))
    };
    match (wide, model) {
        (Timestamp(unit, _), Date32 | Timestamp(_, None)) => Timestamp(*unit, None),
        (List(item), List(other)) => List(within(item, other)),
        (Map(entry, is_sorted), Map(other, _)) => Map(within(entry, other), *is_sorted),
        (Struct(members), Struct(others)) => {
            let settle = |it| within(it, counterpart(it, members, others).map_or(it, |position| &others[position]));
            Struct(members.iter().map(settle).collect())
        }
        _ => wide.clone(),
    }
}
