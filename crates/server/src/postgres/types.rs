//! PostgreSQL's types, and which of them stands for each of the engine's.
//!
//! Invariant: the PostgreSQL type can hold every value of the engine's. A type with no counterpart is sent as `json` if
//! it is a struct or a nested list, and otherwise as `text`.

use firstlight_model::api::Column;

use super::error::{Error, Result, code};

/// How a value is written on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WireFormat {
    /// As people read it.
    Text = 0,
    /// As PostgreSQL's `send` functions write it.
    Binary = 1,
}

impl WireFormat {
    /// The format of each of `count` values, given a code for each, one for all, or none.
    pub(crate) fn each(codes: &[i16], count: usize) -> Result<Vec<WireFormat>> {
        let format = |code: &i16| if *code == 0 { WireFormat::Text } else { WireFormat::Binary };
        match codes {
            [] => Ok(vec![WireFormat::Text; count]),
            [code] => Ok(vec![format(code); count]),
            _ if codes.len() == count => Ok(codes.iter().map(format).collect()),
            _ => Err(Error::new(code::PROTOCOL_VIOLATION, format!("{} formats came for {count} values", codes.len()))),
        }
    }
}

/// How a type's values are encoded. Several types, such as `text` and `varchar`, share one encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scalar {
    Bool,
    Bytea,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric,
    Text,
    Json,
    Uuid,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    Interval,
}

/// A row of `pg_type`.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct TypeEntry {
    pub(crate) scalar: Scalar,
    pub(crate) oid: u32,
    pub(crate) array_oid: u32,
    pub(crate) bytes: i16,
    pub(crate) name: &'static str,
    /// The name that `format_type` gives.
    pub(crate) long_name: &'static str,
    /// The engine's types that this one stands for. A parameter of this type is cast to the first.
    pub(crate) engine_types: &'static [&'static str],
}

const fn entry(
    scalar: Scalar,
    [oid, array_oid]: [u32; 2],
    bytes: i16,
    [name, long_name]: [&'static str; 2],
    engine_types: &'static [&'static str],
) -> TypeEntry {
    TypeEntry { scalar, oid, array_oid, bytes, name, long_name, engine_types }
}

/// Every type that is supported. Where several stand for one of the engine's types, results have the first.
pub(crate) static TYPES: [TypeEntry; 20] = [
    entry(Scalar::Text, [25, 1009], -1, ["text", "text"], &["VARCHAR", "NULL"]),
    entry(Scalar::Json, [114, 199], -1, ["json", "json"], &["VARCHAR"]),
    entry(Scalar::Bool, [16, 1000], 1, ["bool", "boolean"], &["BOOLEAN"]),
    entry(Scalar::Bytea, [17, 1001], -1, ["bytea", "bytea"], &["BYTEA", "BLOB"]),
    entry(Scalar::Int2, [21, 1005], 2, ["int2", "smallint"], &["SMALLINT", "TINYINT", "TINYINT UNSIGNED"]),
    entry(Scalar::Int4, [23, 1007], 4, ["int4", "integer"], &["INTEGER", "SMALLINT UNSIGNED"]),
    entry(Scalar::Int8, [20, 1016], 8, ["int8", "bigint"], &["BIGINT", "INTEGER UNSIGNED"]),
    entry(Scalar::Float4, [700, 1021], 4, ["float4", "real"], &["REAL"]),
    entry(Scalar::Float8, [701, 1022], 8, ["float8", "double precision"], &["DOUBLE"]),
    entry(Scalar::Numeric, [1700, 1231], -1, ["numeric", "numeric"], &["DECIMAL", "BIGINT UNSIGNED"]),
    entry(Scalar::Date, [1082, 1182], 4, ["date", "date"], &["DATE"]),
    entry(Scalar::Time, [1083, 1183], 8, ["time", "time without time zone"], &["TIME"]),
    entry(Scalar::Timestamp, [1114, 1115], 8, ["timestamp", "timestamp without time zone"], &["TIMESTAMP"]),
    entry(Scalar::Timestamptz, [1184, 1185], 8, ["timestamptz", "timestamp with time zone"], &[ZONED]),
    entry(Scalar::Interval, [1186, 1187], 16, ["interval", "interval"], &["INTERVAL"]),
    entry(Scalar::Text, [1043, 1015], -1, ["varchar", "character varying"], &["VARCHAR"]),
    entry(Scalar::Text, [1042, 1014], -1, ["bpchar", "character"], &["VARCHAR"]),
    entry(Scalar::Text, [19, 1003], 64, ["name", "name"], &["VARCHAR"]),
    entry(Scalar::Int4, [26, 1028], 4, ["oid", "oid"], &["BIGINT"]),
    entry(Scalar::Uuid, [2950, 2951], 16, ["uuid", "uuid"], &["VARCHAR"]),
];

const ZONED: &str = "TIMESTAMP WITH TIME ZONE";

/// The `atttypmod` of a type that has no modifier.
const PLAIN: i32 = -1;

/// PostgreSQL adds this, its `VARHDRSZ`, to every modifier.
const MODIFIER_HEADER: i32 = 4;

/// One of PostgreSQL's types.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Type {
    pub(crate) entry: &'static TypeEntry,
    pub(crate) is_array: bool,
    /// A numeric's precision and scale, packed as in `atttypmod`.
    pub(crate) modifier: i32,
}

impl Type {
    /// `text`, which is also what a parameter is taken for when nothing says otherwise.
    pub(crate) const TEXT: Type = Type::plain(&TYPES[0]);
    const JSON: Type = Type::plain(&TYPES[1]);

    const fn plain(entry: &'static TypeEntry) -> Type {
        Type { entry, is_array: false, modifier: PLAIN }
    }

    /// The PostgreSQL type for one of the engine's, given by its SQL name.
    pub(crate) fn of(sql_type: &str) -> Type {
        if let Some(item) = sql_type.strip_suffix("[]").map(Type::of) {
            return if item.is_array || item == Type::JSON { Type::JSON } else { Type { is_array: true, ..item } };
        }
        let (name, size) = sql_type.split_once('(').unwrap_or((sql_type, ""));
        let Some(entry) = TYPES.iter().find(|entry| entry.engine_types.contains(&name)) else {
            // Maps and unions are written as text, not as JSON.
            return if name == "STRUCT" { Type::JSON } else { Type::TEXT };
        };
        let modifier = size.trim_end_matches(')').split_once(',').and_then(|(digits, scale)| {
            Some((digits.parse::<i32>().ok()? << 16 | i32::from(scale.parse::<u8>().ok()?)) + MODIFIER_HEADER)
        });
        Type { modifier: modifier.unwrap_or(PLAIN), ..Type::plain(entry) }
    }

    /// The type with this OID. `None` for zero, which means unspecified, and for a type that is not supported.
    pub(crate) fn with_oid(oid: u32) -> Option<Type> {
        let entry = TYPES.iter().find(|entry| entry.oid == oid || entry.array_oid == oid)?;
        Some(Type { is_array: entry.array_oid == oid, ..Type::plain(entry) })
    }

    /// The type that SQL calls `name`, which is in lower case and has no precision.
    pub(crate) fn named(name: &str) -> Option<Type> {
        let name = match name {
            "int" => "int4",
            "float" => "float8",
            "decimal" | "dec" => "numeric",
            other => other,
        };
        TYPES.iter().find(|entry| entry.name == name || entry.long_name == name).map(Type::plain)
    }

    /// The type's `typcategory` in `pg_type`, such as `N` for a number.
    pub(crate) fn category(self) -> char {
        use Scalar::*;
        match self.entry.scalar {
            _ if self.is_array => 'A',
            Bool => 'B',
            Int2 | Int4 | Int8 | Float4 | Float8 | Numeric => 'N',
            Text => 'S',
            Date | Time | Timestamp | Timestamptz => 'D',
            Interval => 'T',
            Bytea | Json | Uuid => 'U',
        }
    }

    /// The type's OID in `pg_type`.
    pub(crate) fn oid(self) -> u32 {
        if self.is_array { self.entry.array_oid } else { self.entry.oid }
    }

    /// The size of its values, or -1 if that varies.
    pub(crate) fn bytes(self) -> i16 {
        if self.is_array { -1 } else { self.entry.bytes }
    }

    /// The type of an array's elements.
    pub(crate) fn item(self) -> Type {
        Type { is_array: false, ..self }
    }

    pub(crate) fn digits_and_scale(self) -> Option<(i32, i32)> {
        let packed = self.modifier.checked_sub(MODIFIER_HEADER).filter(|&packed| packed > 0)?;
        Some((packed >> 16, packed & 0xffff))
    }

    /// The type's `typname` in `pg_type`.
    pub(crate) fn name(self) -> String {
        format!("{}{}", if self.is_array { "_" } else { "" }, self.entry.name)
    }

    /// The name that `format_type` gives, with any precision and scale.
    pub(crate) fn long_name(self) -> String {
        let size = self.digits_and_scale().map(|(digits, scale)| format!("({digits},{scale})"));
        format!("{}{}{}", self.entry.long_name, size.unwrap_or_default(), if self.is_array { "[]" } else { "" })
    }
}

/// A column of an answer.
#[derive(Clone, Debug)]
pub(crate) struct Field {
    pub(crate) name: String,
    pub(crate) pg_type: Type,
    /// What the column holds, if it is not the query's own.
    pub(crate) margin: Option<Margin>,
}

/// A column that `firstlight.intervals` adds.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Margin {
    /// One end of the 95% interval of the query's column with this index.
    End {
        column: usize,
        is_high: bool,
    },
    Coverage,
}

impl Field {
    pub(crate) fn new(name: impl Into<String>, pg_type: Type) -> Field {
        Field { name: name.into(), pg_type, margin: None }
    }
}

impl From<Column> for Field {
    fn from(column: Column) -> Field {
        Field::new(column.name, Type::of(&column.sql_type))
    }
}
