//! Hive-style partitions: a folder called `day=2026-12-01` gives the files below it a column `day`.
//!
//! If a file stores a column of the same name, the folder wins, as in Hive. A file with neither has nulls there.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray, new_null_array};
use arrow::datatypes::{DataType, Field};
use firstlight_model::Failure;
use percent_encoding::percent_decode_str;

use super::column_names::same_name;
use super::conversion::cast_strictly;
use super::files::FileEntry;
use super::logged::PartitionValue;
use super::text::InferredColumns;
use super::types::sql_type_name;

/// The columns that partition folders define, with types inferred from their values.
pub fn columns(files: &[FileEntry]) -> Vec<Field> {
    let mut guesses = InferredColumns::default();
    for (name, value) in files.iter().filter(|file| file.logged.is_none()).flat_map(|file| assignments(&file.path)) {
        guesses.column(&name).observe(value.as_deref());
    }
    let mut fields = guesses.fields();
    // A value like `version=1.10` is more often an identifier than a measurement, and as a float it would become 1.1.
    for field in fields.iter_mut().filter(|field| field.data_type().is_floating()) {
        field.set_data_type(DataType::Utf8);
    }
    fields
}

/// Whether some folder gives a column of instants a date or a local time, or a column of local times an instant.
pub fn mixes_zones(files: &[FileEntry], field: &Field) -> bool {
    let DataType::Timestamp(_, zone) = field.data_type() else { return false };
    let assigned = files.iter().filter(|file| file.logged.is_none()).flat_map(|file| assignments(&file.path));
    let values = assigned.filter(|(name, _)| same_name(name, field.name())).filter_map(|(_, value)| value);
    HashSet::<_>::from_iter(values).iter().any(|value| {
        let mut guess = InferredColumns::default();
        guess.column(field.name()).observe(Some(value));
        match guess.fields()[0].data_type() {
            DataType::Timestamp(_, its_zone) => its_zone.is_some() != zone.is_some(),
            other => *other == DataType::Date32 && zone.is_some(),
        }
    })
}

/// The constant value, possibly null, of a column that is not read from the file. The innermost folder wins.
pub fn constant(file: &FileEntry, field: &Field) -> Result<ArrayRef, Failure> {
    let path = &file.path;
    if let Some(logged) = &file.logged {
        let value = logged.value_of(field.name()).unwrap_or(&PartitionValue::Null);
        let malformed = |error| format!("the log has a malformed value of {} for {path}: {error}", field.name());
        return value.to_array(field.data_type()).map_err(|error| Failure::Permanent(malformed(error)));
    }
    let Some((_, Some(text))) = assignments(path).filter(|(name, _)| same_name(name, field.name())).last() else {
        return Ok(new_null_array(field.data_type(), 1));
    };
    if text.is_empty() && field.data_type() != &DataType::Utf8 {
        return Ok(new_null_array(field.data_type(), 1));
    }
    let value: ArrayRef = Arc::new(StringArray::from(vec![text.as_ref()]));
    cast_strictly(&value, field.data_type()).map_err(|_| {
        let (name, sql_type) = (field.name(), sql_type_name(field.data_type()));
        Failure::Permanent(format!(
            "{path} is in a folder that sets {name} to {text:?}, which is not a {sql_type}: \
             rename the folder, or give the column another type with --schema"
        ))
    })
}

/// Whether the file's partition gives the column a value: by the table's log if it has one, and otherwise by a folder.
pub fn is_constant(file: &FileEntry, column: &str) -> bool {
    file.logged.as_ref().map_or_else(|| sets(&file.path, column), |logged| logged.value_of(column).is_some())
}

/// Whether a folder above the file at `path` gives the column a value.
pub fn sets(path: &str, column: &str) -> bool {
    assignments(path).any(|(name, _)| same_name(&name, column))
}

/// The `name=value` pairs in the folders of `path`, percent-decoded. `None` is a null value.
fn assignments(path: &str) -> impl Iterator<Item = (Cow<'_, str>, Option<Cow<'_, str>>)> {
    let folders = path.rsplit_once('/').map_or("", |(folders, _)| folders).split('/');
    folders.filter_map(|folder| folder.split_once('=')).filter(|(name, _)| !name.is_empty()).map(|(name, value)| {
        let is_null = matches!(value, "__HIVE_DEFAULT_PARTITION__" | "NULL");
        // Bytes that are not UTF-8 stay encoded, since replacing them would make different values equal.
        let decode = |text| percent_decode_str(text).decode_utf8().unwrap_or(Cow::Borrowed(text));
        (decode(name), (!is_null).then(|| decode(value)))
    })
}

/// The start of `path` that ends with its innermost partition folder. It is empty if there is none.
pub fn folder_of(path: &str) -> &str {
    let folders = &path[..path.rfind('/').map_or(0, |slash| slash + 1)];
    folders.rfind('=').and_then(|at| Some(&folders[..=at + folders[at..].find('/')?])).unwrap_or("")
}
