//! Finds a version that would read a file otherwise than the last one did, although only other files have come or gone.
//!
//! Types and headers are inferred from all of a folder's files. Invariant: a check never changes what old rows mean; only an
//! administrator does, by adding the table again.

use std::collections::HashSet;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use firstlight_model::{BlockId, Failure};

use super::subject;
use crate::tables::column_names::find_field;
use crate::tables::types::counterpart;
use crate::tables::{Format, Table, partitions, sql_type_name, text};

/// A column of text counts as blank if the start of so many blocks has no value.
const PROBED_BLOCKS_MAX: usize = 64;

/// Fails if `table` gives the files that it shares with `previous` other values. One stray value in a new file would have
/// every query compare numbers as text, and the expiry of the only code with a letter would merge `1.1` and `1.10`.
pub(super) fn refuse_other_reading(previous: &Table, table: &Table) -> Result<(), Failure> {
    let (before, now) = (&previous.index.layout, &table.index.layout);
    let (known, kept) = (HashSet::<_>::from_iter(before.files.iter()), HashSet::<_>::from_iter(now.files.iter()));
    let new = subject(&now.folder, now.files.iter().filter(|file| !known.contains(file)));
    let gone = || subject(&before.folder, before.files.iter().filter(|file| !kept.contains(file)));
    let Some(cause) = new.map(|files| format!("{files} new")).or_else(|| Some(format!("{} gone", gone()?))) else {
        return Ok(());
    };
    let refuse = |complaint: String| Err(Failure::Permanent(format!("{cause}, and {complaint}")));
    // Today's rules may themselves find other lines and types than an outdated index has.
    let has_same_rules = !previous.is_outdated();
    let is_kept = |block: &BlockId| {
        !before.refresh_info.is_lost(before.block(*block).file) && kept.contains(before.file_of(*block))
    };
    for (column, field) in previous.schema().fields().iter().enumerate() {
        let Some((_, successor)) = find_field(table.schema().fields(), field.name()) else { continue };
        let (name, old, new) = (field.name(), field.data_type(), successor.data_type());
        if old == new || previous.is_all_null(column) {
            continue;
        }
        // Parquet's members conflict only where they have no values.
        if turns_into_text(old, new) && (new.is_string() || now.format != Format::Parquet) {
            let place = if new.is_string() { "the column" } else { "a part of the column" };
            return refuse(format!(
                "{place} {name} would now be text: mend the values, or run `firstlight table add` again, which accepts that, \
                 and can name a value that stands for NULL with --null, or set the type with --schema"
            ));
        }
        let loses_hours = matches!((old, new), (DataType::Timestamp(..), DataType::Date32))
            && now.files.iter().any(|file| known.contains(file) && partitions::sets(&file.path, name));
        let kept_blocks = (0..previous.block_count()).filter(is_kept);
        if has_same_rules && (loses_hours || old.is_string() && has_text(previous, column, kept_blocks.collect())?) {
            let [old, new] = [old, new].map(sql_type_name);
            return refuse(format!(
                "the column {name} would now be {new} and not {old}, which may change its older values: run `firstlight \
                 table add` again, which accepts that, and can keep the type with --schema"
            ));
        }
    }
    match text::reread_file(&previous.index, &table.index).filter(|_| has_same_rules) {
        Some(file) => refuse(format!(
            "{} would now be read with another header, delimiter or quoting: run `firstlight table add` again, which \
             accepts that, and can set them with --header, --delimiter and --quoting",
            file.path
        )),
        None => Ok(()),
    }
}

/// Whether a value that was not text would be, at any depth.
fn turns_into_text(old: &DataType, new: &DataType) -> bool {
    match (old, new) {
        (DataType::List(old), DataType::List(new)) => turns_into_text(old.data_type(), new.data_type()),
        (DataType::Struct(old), DataType::Struct(new)) => old.iter().any(|member| {
            counterpart(member, old, new).is_some_and(|at| turns_into_text(member.data_type(), new[at].data_type()))
        }),
        _ => new.is_string() && !old.is_string() && !old.is_null(),
    }
}

/// Whether a column of text has any value in some of the `blocks`. A blank one is text only for want of evidence.
fn has_text(table: &Table, column: usize, blocks: Vec<BlockId>) -> Result<bool, Failure> {
    for &block in blocks.iter().step_by(blocks.len().div_ceil(PROBED_BLOCKS_MAX).max(1)) {
        let Some(batch) = table.batches(block, &[column])?.next().transpose()? else { continue };
        let values = cast(batch.column(0), &DataType::Utf8).map_err(|error| Failure::Permanent(error.to_string()))?;
        if values.as_string::<i32>().iter().flatten().any(|text| !text.trim().is_empty()) {
            return Ok(true);
        }
    }
    Ok(false)
}
