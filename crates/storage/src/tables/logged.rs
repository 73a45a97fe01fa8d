//! What a transaction log says of a table and of each of its files, beyond what the files say themselves.
//!
//! Invariant: all of it is part of a file's identity. A file that has lost rows, or whose columns have other names, is
//! another file to every cache and every sample.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, BooleanArray, BooleanBufferBuilder, StringArray, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Fields, Schema};
use arrow::error::ArrowError;
use firstlight_model::Failure;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::files::FileEntry;
use super::index::Block;

/// The table formats that are read through their logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LogFormat {
    Delta,
    Iceberg,
}

/// A table's columns, as its log has them.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSchema {
    pub format: LogFormat,
    pub columns: Vec<LogColumn>,
}

/// A column, or a member of a struct, and how to find it in a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogColumn {
    pub name: String,
    /// Its Parquet field id. That decides wherever the file's column has one too.
    pub id: Option<i32>,
    /// The names that it may have in a file otherwise.
    pub stored_names: Vec<String>,
    pub log_type: LogType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LogType {
    /// An Arrow type, by its name.
    Flat(String),
    Struct(Vec<LogColumn>),
    List(Box<LogType>),
    /// The key's type and the value's.
    Map(Box<[LogType; 2]>),
}

impl LogSchema {
    pub fn to_schema(&self) -> Result<Schema, Failure> {
        let unsupported = |error| Failure::Permanent(format!("a type in the table's log is not supported: {error}"));
        LogColumn::fields(&self.columns).map(Schema::new).map_err(unsupported)
    }
}

impl LogColumn {
    fn fields(columns: &[LogColumn]) -> Result<Fields, ArrowError> {
        columns.iter().map(|column| Ok(Field::new(&column.name, column.log_type.data_type()?, true))).collect()
    }

    /// Whether every file has it under its own name.
    pub fn is_unmapped(&self) -> bool {
        self.id.is_none() && self.stored_names == [self.name.as_str()] && self.log_type.is_unmapped()
    }
}

impl LogType {
    pub fn flat(data_type: DataType) -> LogType {
        LogType::Flat(data_type.to_string())
    }

    fn data_type(&self) -> Result<DataType, ArrowError> {
        Ok(match self {
            LogType::Flat(name) => name.parse()?,
            LogType::Struct(members) => DataType::Struct(LogColumn::fields(members)?),
            LogType::List(element) => DataType::List(Field::new("element", element.data_type()?, true).into()),
            LogType::Map(pair) => {
                let entry = [("key", &pair[0], false), ("value", &pair[1], true)]
                    .map(|(name, of, is_nullable)| Ok(Field::new(name, of.data_type()?, is_nullable)));
                let entry = entry.into_iter().collect::<Result<Fields, ArrowError>>()?;
                DataType::Map(Field::new_struct("key_value", entry, false).into(), false)
            }
        })
    }

    fn is_unmapped(&self) -> bool {
        match self {
            LogType::Flat(_) => true,
            LogType::Struct(members) => members.iter().all(LogColumn::is_unmapped),
            LogType::List(element) => element.is_unmapped(),
            LogType::Map(pair) => pair.iter().all(LogType::is_unmapped),
        }
    }
}

/// The value that a partition column has in every row of a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PartitionValue {
    Null,
    Text(String),
    Bytes(Vec<u8>),
}

impl PartitionValue {
    /// An array of this one value.
    pub fn to_array(&self, data_type: &DataType) -> Result<ArrayRef, ArrowError> {
        let value: ArrayRef = match self {
            PartitionValue::Null => return Ok(new_null_array(data_type, 1)),
            PartitionValue::Text(text) => Arc::new(StringArray::from_iter_values([text])),
            PartitionValue::Bytes(bytes) => Arc::new(BinaryArray::from_iter_values([bytes])),
        };
        cast_with_options(&value, data_type, &CastOptions { safe: false, ..CastOptions::default() })
    }
}

/// What a log says of one file.
#[derive(Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoggedFile {
    /// By the column's name. The names of the file's folders mean nothing.
    pub partition_values: Vec<(String, PartitionValue)>,
    pub deleted: DeletedRows,
}

impl LoggedFile {
    pub fn value_of(&self, column: &str) -> Option<&PartitionValue> {
        self.partition_values.iter().find(|(name, _)| name == column).map(|(_, value)| value)
    }
}

/// The positions of a file's deleted rows. Two are equal if they have the same rows, whatever deleted those.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct DeletedRows {
    rows: RoaringBitmap,
    /// A digest of `rows`, or zero if there are none.
    digest: u128,
    /// A digest of the log's records that deleted them. While those stay the same, they need not be read again.
    pub origin: u128,
}

impl DeletedRows {
    pub fn new(mut rows: RoaringBitmap, origin: u128) -> DeletedRows {
        let mut hasher = Xxh3Default::new();
        rows.iter().for_each(|row| hasher.update(&row.to_le_bytes()));
        rows.optimize();
        DeletedRows { digest: if rows.is_empty() { 0 } else { hasher.digest128() }, rows, origin }
    }
}

impl PartialEq for DeletedRows {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Hash for DeletedRows {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl FileEntry {
    pub fn has_deleted_rows(&self) -> bool {
        self.deleted_from(0).next().is_some()
    }

    /// How many of the file's rows in this range are not deleted.
    pub fn live_count(&self, rows: Range<u64>) -> u64 {
        rows.end - rows.start - self.deleted_from(rows.start).take_while(|&row| row < rows.end).count() as u64
    }

    /// The rows to decode for a block, whose own weight counts only those that are not deleted.
    pub fn stored_range(&self, mut block: Block) -> Block {
        for row in self.deleted_from(block.start) {
            if row >= block.end() {
                break;
            }
            block.weight += 1;
        }
        block
    }

    /// Which rows of a [stored range](FileEntry::stored_range) are not deleted. `None` if that is all of them.
    pub fn live_rows(&self, stored: Block) -> Option<BooleanArray> {
        let mut deleted = self.deleted_from(stored.start).take_while(|&row| row < stored.end()).peekable();
        deleted.peek()?;
        let mut is_live = BooleanBufferBuilder::new(stored.weight as usize);
        is_live.append_n(stored.weight as usize, true);
        deleted.for_each(|row| is_live.set_bit((row - stored.start) as usize, false));
        Some(is_live.finish().into())
    }

    fn deleted_from(&self, first: u64) -> impl Iterator<Item = u64> {
        let start = self.logged.as_ref().zip(u32::try_from(first).ok());
        start.into_iter().flat_map(|(logged, first)| logged.deleted.rows.range(first..)).map(u64::from)
    }
}
