//! Reads only some members of a table's structs. A column keeps its type, and its other members are NULL.
//!
//! Invariant: a member that was asked for has the same values as in the whole struct, and so has the struct's own nullness.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};

use super::caches::digest;
use super::{Format, Table};

/// The names that lead from a column to one of its members, at any depth. No names stand for the whole column.
pub type MemberPath = Vec<String>;

impl Table {
    /// The same table, for a reader that needs only these members of these columns. It may still be given others.
    pub fn needing_only(&self, members: &[(usize, Vec<MemberPath>)]) -> Table {
        let (mut table, mut digests) = (self.clone(), self.caches.column_digests.to_vec());
        let mut fields = self.schema().fields().to_vec();
        for (column, paths) in members.iter().filter(|_| self.format() == Format::Parquet) {
            let narrow = narrowed(&fields[*column], &Vec::from_iter(paths.iter().map(Vec::as_slice)));
            // What is cached for this reader must not be taken for the whole column.
            if let Some(own) = digests.get_mut(*column).filter(|_| narrow != fields[*column]) {
                *own = digest((*own, narrow.data_type()));
            }
            fields[*column] = narrow;
        }
        (table.caches.column_digests, table.caches.fields_to_decode) = (digests.into(), Some(fields.into()));
        table
    }

    /// One of the table's columns, without the members that need not be fetched or decoded.
    pub(super) fn field_to_decode(&self, column: usize) -> &FieldRef {
        &self.caches.fields_to_decode.as_ref().unwrap_or(self.schema().fields())[column]
    }
}

fn narrowed(field: &FieldRef, paths: &[&[String]]) -> FieldRef {
    let DataType::Struct(members) = field.data_type() else { return field.clone() };
    if !paths.iter().all(|path| path.first().is_some_and(|name| members.find(name).is_some())) {
        return field.clone();
    }
    let needed = members.iter().filter_map(|member| {
        let within = Vec::from_iter(paths.iter().filter(|path| path[0] == *member.name()).map(|path| &path[1..]));
        match within.is_empty() {
            true => (!member.is_nullable()).then(|| member.clone()),
            false => Some(narrowed(member, &within)),
        }
    });
    Arc::new(field.as_ref().clone().with_data_type(DataType::Struct(needed.collect())))
}
