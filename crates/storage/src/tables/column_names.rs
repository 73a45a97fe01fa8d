//! Matches column names between files. As in SQL, names match in any case.
//!
//! Names that differ only in case are separate columns only if one file, or one JSON record, has both.

use arrow::datatypes::{FieldRef, Fields};

/// The form in which all spellings of a name are equal.
pub fn folded(name: &str) -> String {
    name.to_lowercase()
}

pub fn same_name(a: &str, b: &str) -> bool {
    a.eq_ignore_ascii_case(b) || (!(a.is_ascii() && b.is_ascii()) && folded(a) == folded(b))
}

/// The position of `name` among `names`. An exact match is preferred.
pub fn position_of<Name: AsRef<str>>(names: impl IntoIterator<Item = Name> + Clone, name: &str) -> Option<usize> {
    let exact = names.clone().into_iter().position(|it| it.as_ref() == name);
    exact.or_else(|| names.into_iter().position(|it| same_name(it.as_ref(), name)))
}

/// The same among `fields`.
pub fn find_field<'a>(fields: &'a Fields, name: &str) -> Option<(usize, &'a FieldRef)> {
    position_of(fields.iter().map(|field| field.name()), name).map(|position| (position, &fields[position]))
}
