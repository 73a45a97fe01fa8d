//! The dialects of a table's text files, as its index stores them. `text/syntax.rs` and `text/header.rs` detect them.

use std::collections::HashMap;
use std::ops::BitAndAssign;

use firstlight_model::api::CsvQuoting;
use firstlight_model::stored;
use serde::{Deserialize, Serialize};

/// How one file's records are split into columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dialect {
    /// `None` for JSON.
    pub csv: Option<CsvSyntax>,
    /// The length of the header and of any lines above it, in decoded bytes.
    pub header_bytes: u64,
    /// For CSV, the column of each field. For JSON, the columns that keys may set.
    pub columns: Vec<String>,
    /// `None` in an index of format 4, which read only SQL's own forms. A job that has pinned one keeps its rows.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub style: Option<Style>,
    /// What was assumed of the table's files, and how to say otherwise. Only the first file has any.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub assumptions: Vec<String>,
    /// The lines at the file's end that are no records.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub footer: Option<Footer>,
}

impl Dialect {
    /// Whether both find the same lines below a file's header.
    pub fn has_lines_of(&self, other: &Dialect) -> bool {
        (self.csv, self.header_bytes) == (other.csv, other.header_bytes)
    }
}

/// Where a CSV file's footer starts. Text is decoded block by block, so an offset has a meaning only within its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Footer {
    pub block_start: u64,
    pub start: u64,
    /// Whether it has a line of nothing but delimiters that may be a record.
    pub has_empty_row: bool,
}

/// How one file's values and blank lines are written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Style {
    /// The notation of each of the dialect's columns.
    pub notations: Vec<Notation>,
    /// Whether a line of nothing but delimiters is a record.
    pub keeps_empty_rows: bool,
}

/// The conventions that one column's dates and numbers may follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notation {
    pub dates: Conventions,
    pub numbers: Conventions,
}

impl Default for Notation {
    fn default() -> Notation {
        Notation { dates: Conventions::ANY, numbers: Conventions::ANY }
    }
}

impl BitAndAssign for Notation {
    fn bitand_assign(&mut self, other: Notation) {
        self.dates &= other.dates;
        self.numbers &= other.numbers;
    }
}

/// A set of ways to read a date, or a number, with a bit for each. A value rules out those that cannot read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Conventions(u8);

impl Conventions {
    pub const ANY: Conventions = Conventions(7);
    /// No one convention reads all the values, so each value must speak for itself.
    pub const MIXED: Conventions = Conventions(0);
    pub const DAY_FIRST: Conventions = Conventions(1);
    pub const MONTH_FIRST: Conventions = Conventions(2);
    pub const YEAR_FIRST: Conventions = Conventions(4);
    pub const DECIMAL_POINT: Conventions = Conventions(1);
    pub const DECIMAL_COMMA: Conventions = Conventions(2);
    /// Numbers have a decimal point, and no groups.
    pub const SQL_NUMBERS: Conventions = Conventions(4);

    /// Those that gave one of these `readings`, which are in the order of the bits.
    pub fn that_read(readings: &[Option<String>]) -> Conventions {
        Conventions(readings.iter().enumerate().map(|(place, it)| u8::from(it.is_some()) << place).sum())
    }

    /// Whether a value may have the reading at this place.
    pub fn allows(self, place: usize) -> bool {
        self == Conventions::MIXED || self.contains(Conventions(1 << place))
    }

    pub fn contains(self, other: Conventions) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn has_both_decimal_marks(self) -> bool {
        self.contains(Conventions::DECIMAL_POINT) && self.contains(Conventions::DECIMAL_COMMA)
    }

    /// An option is for the whole table, and one column may follow another convention. Both then stay open, so that a value
    /// is read only if they cannot differ on it: one slip must not change what the column's other values mean.
    pub fn with_option(self, given: Conventions) -> Conventions {
        match given {
            Conventions::ANY => self,
            _ if self.contains(given) => given,
            _ => Conventions(self.0 | given.0),
        }
    }
}

impl BitAndAssign for Conventions {
    fn bitand_assign(&mut self, other: Conventions) {
        self.0 &= other.0;
    }
}

/// How CSV is split into records and fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CsvSyntax {
    pub delimiter: u8,
    pub quoting: CsvQuoting,
    /// Whether the file has a space after its delimiters, so that spaces around a field are no part of it.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub is_spaced: bool,
}

/// The dialect of each of a table's files, deduplicated because most files share one.
#[derive(Default, Serialize, Deserialize)]
pub struct Dialects {
    distinct: Vec<Dialect>,
    by_file: Vec<u32>,
}

impl Dialects {
    /// The notation of every column of every file.
    pub fn notations(&self) -> impl Iterator<Item = &Notation> {
        self.distinct.iter().flat_map(|dialect| &dialect.style).flat_map(|style| &style.notations)
    }

    pub fn has_quoting(&self, quoting: CsvQuoting) -> bool {
        self.distinct.iter().any(|dialect| dialect.csv.is_some_and(|csv| csv.quoting == quoting))
    }

    /// What was assumed of the files, and how to say otherwise.
    pub fn assumptions(&self) -> impl Iterator<Item = String> {
        self.distinct.iter().flat_map(|dialect| dialect.assumptions.clone())
    }

    pub fn of(&self, file: u32) -> &Dialect {
        &self.distinct[self.by_file[file as usize] as usize]
    }
}

impl FromIterator<Dialect> for Dialects {
    fn from_iter<Files: IntoIterator<Item = Dialect>>(files: Files) -> Dialects {
        let (mut dialects, mut positions) = (Dialects::default(), HashMap::new());
        for dialect in files {
            let position = *positions.entry(dialect).or_insert_with_key(|dialect| {
                dialects.distinct.push(dialect.clone());
                dialects.distinct.len() as u32 - 1
            });
            dialects.by_file.push(position);
        }
        dialects
    }
}
