//! A block's column in the form in which nodes cache it, in memory and on their disks.
//!
//! It is about as small as compressed Parquet, but a filter can test it as it is, and only the rows that pass are unpacked.
//!
//! Invariant: unpacking gives an array that equals the one that was packed, with the same entries if it had a
//! dictionary. Entries that are numbers come back sorted.

mod codes;
mod divisor;
mod file;
mod numbers;
mod selection;
#[cfg(test)]
mod tests;
mod tiles;

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, Decimal128Array, UInt16Array, make_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, UInt16Type};
use arrow::error::ArrowError;

use self::codes::{Codes, unpack_dictionary, with_sorted_entries};
pub use self::codes::{count_marks, dictionary_of, expand, gather_bits};
use self::numbers::{Numbers, without_nulls};
pub use self::numbers::{as_decimals, packed_bits};
pub use self::selection::Selection;
use self::tiles::Tiles;

const TILE_ROWS: usize = 1024;
/// How many 64-bit words hold a bit for each row of a tile.
const TILE_WORDS: usize = TILE_ROWS / 64;

/// Decimals are given as a dictionary if there are this many rows for each value of their range.
const ROWS_PER_ENTRY_MIN: usize = 2;

/// One column of one block.
pub struct PackedColumn {
    /// The type of the values, whether or not they are in a dictionary.
    data_type: DataType,
    rows: usize,
    /// `None` for [`Values::Unpacked`], which has its own.
    nulls: Option<NullBuffer>,
    values: Values,
}

enum Values {
    Numbers(Numbers),
    Dictionary {
        codes: Tiles<u16>,
        entries: Arc<PackedColumn>,
    },
    /// Strings, booleans, very small or very large numbers, and nested values.
    Unpacked(ArrayRef),
}

impl PackedColumn {
    /// Packs an array of any type. A dictionary must have no NULL entry.
    pub(super) fn pack(array: &ArrayRef) -> PackedColumn {
        let (rows, nulls) = (array.len(), array.nulls().filter(|nulls| nulls.null_count() > 0).cloned());
        if let Some(dictionary) = array.as_dictionary_opt::<UInt16Type>() {
            let (codes, entries) = (without_nulls(dictionary.keys().values(), nulls.as_ref()), dictionary.values());
            let sorted = entries.data_type().is_primitive().then(|| with_sorted_entries(&codes, entries).ok());
            let (codes, entries) = sorted.flatten().unwrap_or((codes, entries.clone()));
            let (codes, entries) = (Tiles::pack(&codes), Arc::new(PackedColumn::pack(&entries)));
            let data_type = entries.data_type.clone();
            return PackedColumn { data_type, rows, nulls, values: Values::Dictionary { codes, entries } };
        }
        let data_type = array.data_type().clone();
        match Numbers::pack(array) {
            Some(numbers) => PackedColumn { data_type, rows, nulls, values: Values::Numbers(numbers) },
            None => PackedColumn { data_type, rows, nulls: None, values: Values::Unpacked(array.clone()) },
        }
    }

    /// The memory that the column takes.
    pub(super) fn bytes(&self) -> usize {
        let values = match &self.values {
            Values::Numbers(numbers) => numbers.bytes(),
            Values::Dictionary { codes, entries } => codes.bytes() + entries.bytes(),
            Values::Unpacked(array) => array.get_array_memory_size(),
        };
        size_of::<PackedColumn>() + values + self.nulls.as_ref().map_or(0, |nulls| nulls.buffer().len())
    }

    pub(super) fn is_dictionary(&self) -> bool {
        self.entries().is_some() || matches!(self.data_type, DataType::Dictionary(..))
    }

    /// How many rows the column has.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The selected rows, or every row.
    pub fn unpack(&self, selection: Option<&Selection>) -> Result<ArrayRef, ArrowError> {
        let selection = selection.filter(|selection| selection.count() < self.rows);
        let rows = selection.map_or(self.rows, Selection::count);
        let nulls = self.nulls_of(selection);
        match &self.values {
            Values::Numbers(numbers) => {
                let data = ArrayData::builder(self.data_type.clone()).len(rows).nulls(nulls);
                data.add_buffer(numbers.unpack(selection)).build().map(make_array)
            }
            Values::Dictionary { codes, entries } => {
                Ok(Arc::new(unpack_dictionary((codes, selection), nulls, entries.unpack(None)?)?))
            }
            Values::Unpacked(array) => selection.map_or_else(|| Ok(array.clone()), |it| it.filter(array)),
        }
    }

    /// Like [`unpack`](Self::unpack), but decimals of a narrow range come as a dictionary of that range. A row then takes
    /// two bytes in place of sixteen, and an expression is evaluated once for each value.
    pub fn unpack_encoded(&self, selection: Option<&Selection>) -> Result<ArrayRef, ArrowError> {
        let entries_max = selection.map_or(self.rows, Selection::count) / ROWS_PER_ENTRY_MIN;
        if let Values::Numbers(numbers) = &self.values
            && let Some((codes, entries)) =
                numbers.as_coded_decimals(selection, entries_max.try_into().unwrap_or(u16::MAX))
        {
            let entries = Arc::new(Decimal128Array::from(entries).with_data_type(self.data_type.clone()));
            return Ok(Arc::new(dictionary_of(UInt16Array::new(codes.into(), self.nulls_of(selection)), entries)?));
        }
        self.unpack(selection)
    }

    fn nulls_of(&self, selection: Option<&Selection>) -> Option<NullBuffer> {
        match selection.filter(|selection| selection.count() < self.rows) {
            Some(selection) => selection.filter_nulls(self.nulls.as_ref()),
            None => self.nulls.clone(),
        }
    }

    /// The same column, whose slices will all unpack to one shared dictionary. An aggregate can then use its codes.
    pub(super) fn with_unpacked_entries(&self) -> Result<PackedColumn, ArrowError> {
        let mut column = self.slice(0, self.rows);
        if let Values::Dictionary { entries, .. } = &mut column.values {
            let values = Values::Unpacked(entries.unpack(None)?);
            *entries = Arc::new(PackedColumn { values, ..entries.slice(0, entries.rows) });
        }
        Ok(column)
    }

    /// So many `rows` from `first_row`, which must start a tile. Nothing is copied.
    pub(super) fn slice(&self, first_row: usize, rows: usize) -> PackedColumn {
        let values = match &self.values {
            Values::Numbers(numbers) => Values::Numbers(numbers.slice(first_row, rows)),
            Values::Dictionary { codes, entries } => {
                Values::Dictionary { codes: codes.slice(first_row, rows), entries: entries.clone() }
            }
            Values::Unpacked(array) => Values::Unpacked(array.slice(first_row, rows)),
        };
        let nulls = self.nulls.as_ref().map(|nulls| nulls.slice(first_row, rows));
        PackedColumn { data_type: self.data_type.clone(), rows, nulls, values }
    }

    /// The entries of the column's dictionary, if it has one. None of them is NULL.
    pub fn entries(&self) -> Option<&PackedColumn> {
        if let Values::Dictionary { entries, .. } = &self.values { Some(entries) } else { None }
    }

    /// Marks the rows whose entry is `chosen`, and the NULLs if `with_nulls`. `None` if the column has no dictionary.
    pub fn rows_with_entries(&self, chosen: &BooleanBuffer, with_nulls: bool) -> Option<BooleanBuffer> {
        let Values::Dictionary { codes, .. } = &self.values else { return None };
        Some(self.with_nulls_as(codes.chosen_by(chosen), with_nulls))
    }

    /// Marks the rows whose value is in `range`. `None` unless the column is stored as signed integers, as times and
    /// decimals are too. A NULL is in no range.
    pub fn rows_within(&self, range: RangeInclusive<i64>) -> Option<BooleanBuffer> {
        let is_signed =
            self.data_type.is_signed_integer() || self.data_type.is_temporal() || self.data_type.is_decimal();
        match &self.values {
            Values::Numbers(numbers) if is_signed => Some(self.with_nulls_as(numbers.within(range), false)),
            Values::Dictionary { entries, .. } => self.rows_with_entries(&entries.rows_within(range)?, false),
            _ => None,
        }
    }

    /// Marks the rows whose double is less than `limit`, or else, unless `is_below`, those whose double is not, such as a
    /// NaN. `None` unless the column is packed doubles. A NULL is never marked.
    pub fn rows_beside(&self, limit: f64, is_below: bool) -> Option<BooleanBuffer> {
        let (Values::Numbers(numbers), DataType::Float64) = (&self.values, &self.data_type) else { return None };
        let below = numbers.doubles_below(limit);
        Some(self.with_nulls_as(if is_below { below } else { !&below }, false))
    }

    fn with_nulls_as(&self, marked: BooleanBuffer, is_marked: bool) -> BooleanBuffer {
        match &self.nulls {
            Some(nulls) if is_marked => &marked | &!nulls.inner(),
            Some(nulls) => &marked & nulls.inner(),
            None => marked,
        }
    }
}
