//! Matches the first line of a CSV file with a declared schema.

use arrow::datatypes::{DataType, Field, Schema};
use firstlight_model::api::TextOptions;

use super::column::ColumnBuilder;
use super::first_line::is_word;
use super::header_agreement::{distinct_names, letters};
use crate::tables::column_names::position_of;
use crate::tables::partitions;

/// How a first record matches the declared columns.
pub struct DeclaredMatch {
    pub sign: HeaderSign,
    /// Each field's column, if the record is a header.
    pub columns: Vec<String>,
}

/// What suggests that a record is a header.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HeaderSign {
    /// It names declared columns.
    Names,
    /// It has words wherever the schema has numbers or times.
    Words,
    None,
}

/// The declared columns that the file stores, if it has them in order. It may leave out those that its folders set.
pub fn by_position<'a>(path: &str, first: &[String], declared: &'a Schema) -> Vec<&'a Field> {
    let has_all = first.len() == declared.fields().len();
    let all = declared.fields().iter().map(AsRef::as_ref);
    all.filter(|field: &&Field| has_all || !partitions::sets(path, field.name())).collect()
}

impl DeclaredMatch {
    /// Fields are matched to the declared columns by name if the first record names them, and otherwise by position.
    pub fn of(path: &str, first: &[String], declared: &Schema, options: &TextOptions) -> DeclaredMatch {
        let by_position = by_position(path, first, declared);
        let all_names = Vec::from_iter(declared.fields().iter().map(|field| field.name().clone()));
        let stored = all_names.iter().filter(|name| !partitions::sets(path, name)).count();
        // A name in another case counts only if the header lacks the exact one.
        let respelled = |name: &String| match position_of(&all_names, name).map(|at| &all_names[at]) {
            Some(declared) if !first.contains(declared) => declared.clone(),
            _ => name.clone(),
        };
        let by_name = distinct_names(&Vec::from_iter(first.iter().map(respelled)));
        let named = by_name.iter().zip(first).filter(|(name, text)| !text.is_empty() && all_names.contains(name));
        let named = named.count();
        let is_in_place = |(name, field): (&String, &&Field)| name == field.name() || !all_names.contains(name);
        let is_aligned = first.len() == by_position.len() && by_name.iter().zip(&by_position).all(is_in_place);
        // It is a header if all the fields or all the stored columns are named, or several are named out of position.
        if (named > 0 && named >= first.len().min(stored)) || (named > 1 && !is_aligned) {
            return DeclaredMatch { sign: HeaderSign::Names, columns: by_name };
        }

        let fields = || by_position.iter().zip(first);
        let mut typed = fields().filter(|(field, _)| field.data_type() != &DataType::Utf8).peekable();
        let has_typed = typed.peek().is_some();
        let has_words = typed.all(|(field, text)| {
            text.starts_with(char::is_alphabetic)
                && is_word(text, options)
                && !ColumnBuilder::new(field.data_type()).push(Some(text))
        });
        let has_name = is_aligned && fields().any(|(field, text)| letters(field.name()) == letters(text));
        let sign = match first.len() == by_position.len() && has_words {
            true if has_name => HeaderSign::Names,
            true if has_typed => HeaderSign::Words,
            _ => HeaderSign::None,
        };
        // Names that are out of position must not be overruled by the order.
        let is_by_name = named > 0 && !is_aligned;
        let columns = if is_by_name { by_name } else { by_position.iter().map(|it| it.name().clone()).collect() };
        DeclaredMatch { sign, columns }
    }
}
