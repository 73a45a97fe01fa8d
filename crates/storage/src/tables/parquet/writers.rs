//! Which statistics each Parquet writer gets right. Wrong bounds often look right, so only the writer's name can tell, and
//! a writer that is not known is not believed.
//!
//! `journal/108-wrong-parquet-bounds.md` has the report behind each rule. After a change, raise [`STATISTICS_RULES`].

use parquet::basic::{ConvertedType, Encoding, Type};
use parquet::file::metadata::ColumnChunkMetaData;

/// The edition of the rules here and in `bounds.rs`. An index that was built under an earlier one is rebuilt.
pub const STATISTICS_RULES: u32 = 2;

/// The library that wrote a file.
pub struct Writer<'a> {
    name: &'a str,
    /// The major and the minor number. Both are zero if the file gives none.
    version: (u32, u32),
}

impl<'a> Writer<'a> {
    /// Reads a footer's `created_by`, which has the form `NAME version 1.2.3 (build HASH)`.
    pub fn parse(created_by: Option<&'a str>) -> Writer<'a> {
        let created_by = created_by.unwrap_or_default();
        let (_, version) = created_by.split_once(" version ").unwrap_or_default();
        let mut numbers = version.trim_start_matches('v').split(|it: char| !it.is_ascii_digit());
        let mut number = || numbers.next().and_then(|digits| digits.parse().ok()).unwrap_or(0);
        Writer { name: created_by.split(' ').next().unwrap_or_default(), version: (number(), number()) }
    }

    pub fn has_true_bounds(&self, chunk: &ColumnChunkMetaData) -> bool {
        if !self.is_known() {
            return false;
        }
        let is_decimal = chunk.column_descr().converted_type() == ConvertedType::DECIMAL;
        if is_decimal && matches!(chunk.column_type(), Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY) {
            return self.orders_decimal_bytes(chunk.column_type());
        }
        match self.name {
            // It compares a categorical's values by their codes. Only categoricals get a dictionary.
            "fastparquet-python" => {
                !chunk.encodings().any(|it| matches!(it, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY))
            }
            // It compared strings by their length, and some unsigned integers as signed.
            "parquet-rs" => self.version >= (15, 0),
            // Early Polars, whose maximum can be too low.
            "Arrow2" => false,
            "hyparquet" => !is_decimal,
            _ => !self.miscounts_dictionary_arrays(chunk),
        }
    }

    pub fn has_true_null_count(&self, chunk: &ColumnChunkMetaData) -> bool {
        self.is_known() && !self.miscounts_dictionary_arrays(chunk)
    }

    /// Whether it is in such wide use that its faults have been reported.
    fn is_known(&self) -> bool {
        match self.name {
            "parquet-mr" | "parquet-mr-trino" | "parquet-cpp" | "parquet-cpp-arrow" | "parquet-rs" | "impala"
            | "DuckDB" | "Polars" | "Arrow2" | "ClickHouse" | "fastparquet-python" | "hyparquet" => true,
            // These give their own names to a parquet-rs that is recent enough.
            "delta-rs" => true,
            "datafusion" => self.version >= (9, 0),
            _ => false,
        }
    }

    /// Whether a chunk that holds a NaN gets no bounds.
    pub fn gives_no_bounds_beside_nan(&self) -> bool {
        self.name == "DuckDB" && self.version >= (1, 3)
    }

    /// So many writers have compared the bytes of decimals wrongly that only those known to be right are believed.
    fn orders_decimal_bytes(&self, physical_type: Type) -> bool {
        let is_fixed = physical_type == Type::FIXED_LEN_BYTE_ARRAY;
        let first_right_version = match self.name {
            "DuckDB" | "impala" | "parquet-mr-trino" => (0, 0),
            "parquet-mr" => (1, 10),
            "parquet-cpp-arrow" => (4, 0),
            "parquet-rs" if is_fixed => (15, 0),
            "Polars" => (2, 2),
            "ClickHouse" => (25, 9),
            _ => return false,
        };
        self.version >= first_right_version
    }

    /// Given a dictionary array of strings, such as a categorical of pandas, Arrow's C++ writer counted no NULLs, and
    /// later counted only the first batch. A footer need not say which columns came as dictionaries.
    fn miscounts_dictionary_arrays(&self, chunk: &ColumnChunkMetaData) -> bool {
        matches!(self.name, "parquet-cpp" | "parquet-cpp-arrow")
            && self.version < (12, 0)
            && chunk.column_type() == Type::BYTE_ARRAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writers_name_and_version_are_read() {
        for (created_by, name, version) in [
            ("parquet-mr version 1.13.1 (build db41831)", "parquet-mr", (1, 13)),
            ("parquet-cpp version 1.5.1-SNAPSHOT", "parquet-cpp", (1, 5)),
            ("DuckDB version v1.3.0 (build 71c5c07cdd)", "DuckDB", (1, 3)),
            ("Polars (python) version 2.2.0 (build 08b2814)", "Polars", (2, 2)),
            ("Polars", "Polars", (0, 0)),
            ("", "", (0, 0)),
        ] {
            let writer = Writer::parse(Some(created_by));
            assert_eq!((writer.name, writer.version), (name, version));
        }
    }
}
