//! Gives a footer's columns the names that a transaction log has for them, so that readers can match by name alone.
//!
//! Invariant: the leaves keep their order and their types. A column that the log has dropped gets a name that none has.

use std::collections::HashSet;
use std::sync::Arc;

use parquet::basic::{ConvertedType, Repetition};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{FileMetaData, ParquetMetaData, ParquetMetaDataBuilder};
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

use crate::tables::column_names::same_name;
use crate::tables::logged::{LogColumn, LogType};

pub fn renamed(footer: &ParquetMetaData, columns: &[LogColumn]) -> Result<ParquetMetaData> {
    let (file, root) = (footer.file_metadata(), footer.file_metadata().schema());
    let has_ids = root.get_fields().iter().any(|field| field.get_basic_info().has_id());
    if !has_ids && columns.iter().all(|column| column.stored_names.is_empty()) {
        return Err(ParquetError::General("it has no field ids, and its table has no name mapping".to_owned()));
    }
    let file = FileMetaData::new(
        file.version(),
        file.num_rows(),
        file.created_by().map(str::to_owned),
        // The writer's Arrow schema has the old names.
        None,
        Arc::new(SchemaDescriptor::new(rebuilt(root, root.name(), members(root, columns)?)?)),
        file.column_orders().cloned(),
    );
    let builder = ParquetMetaDataBuilder::new(file).set_row_groups(footer.row_groups().to_vec());
    Ok(builder.set_page_index(footer.page_index().cloned()).build())
}

fn members(group: &Type, columns: &[LogColumn]) -> Result<Vec<TypePtr>> {
    let mut found = HashSet::new();
    let rename = |(place, stored): (usize, &TypePtr)| {
        let info = stored.get_basic_info();
        let is_it = |column: &&LogColumn| match column.id.filter(|_| info.has_id()) {
            Some(id) => id == info.id(),
            // Iceberg's name mapping tells cases apart. Delta's names, which come with no id, do not.
            None if column.id.is_some() => column.stored_names.iter().any(|name| name == info.name()),
            None => column.stored_names.iter().any(|name| same_name(name, info.name())),
        };
        match columns.iter().find(is_it) {
            Some(column) if found.insert(&column.name) => with_type(stored, &column.name, &column.log_type),
            Some(LogColumn { name, .. }) => {
                Err(ParquetError::General(format!("by the table's log, two of its columns are {name}")))
            }
            None => rebuilt(stored, &format!("\0{place}"), children(stored).to_vec()),
        }
    };
    children(group).iter().enumerate().map(rename).collect()
}

/// `stored` under a new name, and with the members of its structs renamed at every depth.
fn with_type(stored: &Type, name: &str, log_type: &LogType) -> Result<TypePtr> {
    let fields = match (log_type, children(stored)) {
        (LogType::Struct(columns), _) => members(stored, columns)?,
        (LogType::List(element), [repeated]) if stored.get_basic_info().converted_type() == ConvertedType::LIST => {
            // Old writers repeat the element itself, with no group around it.
            let is_element = repeated.name() == "array" || repeated.name() == format!("{}_tuple", stored.name());
            vec![match children(repeated) {
                [inner] if !is_element => rebuilt(repeated, "list", vec![with_type(inner, "element", element)?])?,
                _ => with_type(repeated, "array", element)?,
            }]
        }
        (LogType::List(element), _) if stored.get_basic_info().repetition() == Repetition::REPEATED => {
            return with_type(stored, name, element);
        }
        (LogType::Map(pair), [entries]) => {
            let sides = children(entries).iter().zip(["key", "value"]).zip(&**pair);
            let sides = sides.map(|((side, name), log_type)| with_type(side, name, log_type));
            vec![rebuilt(entries, "key_value", sides.collect::<Result<_>>()?)?]
        }
        (_, fields) => fields.to_vec(),
    };
    rebuilt(stored, name, fields)
}

fn children(stored: &Type) -> &[TypePtr] {
    if stored.is_group() { stored.get_fields() } else { &[] }
}

/// A copy of `stored` without its field id, which would become part of its Arrow type.
fn rebuilt(stored: &Type, name: &str, fields: Vec<TypePtr>) -> Result<TypePtr> {
    let info = stored.get_basic_info();
    let (converted, logical) = (info.converted_type(), info.logical_type_ref().cloned());
    let copy = match *stored {
        Type::PrimitiveType { physical_type, type_length, scale, precision, .. } => {
            let leaf = Type::primitive_type_builder(name, physical_type).with_repetition(info.repetition());
            let leaf = leaf.with_converted_type(converted).with_logical_type(logical);
            leaf.with_length(type_length).with_precision(precision).with_scale(scale).build()
        }
        Type::GroupType { .. } => {
            let group = Type::group_type_builder(name).with_converted_type(converted).with_logical_type(logical);
            let group = if info.has_repetition() { group.with_repetition(info.repetition()) } else { group };
            group.with_fields(fields).build()
        }
    };
    copy.map(Arc::new)
}
