//! Builds the catalog's tables, in memory, for one query.
//!
//! Each table is defined by a default row, which gives its columns, their types and their usual values, and by rows
//! that list only what differs from it.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, NullArray, StringArray};
use arrow::record_batch::RecordBatch;
use datafusion::common::Result;
use firstlight_model::api::TableSummary;
use serde_json::{Value, json};

use super::CatalogSnapshot;
use crate::postgres::types::{TYPES, Type};

pub(super) const DATABASE: &str = "firstlight";

const PG_CATALOG: i64 = 11;
const PUBLIC: i64 = 2200;
const OWNER: i64 = 10;

/// Tables of things that Firstlight has none of. Whatever else is in `pg_catalog` is taken to be one of them too.
const EMPTY: [&str; 18] = [
    "pg_collation",
    "pg_constraint",
    "pg_depend",
    "pg_enum",
    "pg_extension",
    "pg_foreign_table",
    "pg_index",
    "pg_indexes",
    "pg_inherits",
    "pg_matviews",
    "pg_proc",
    "pg_range",
    "pg_sequence",
    "pg_trigger",
    "pg_views",
    "pg_am",
    "pg_attrdef",
    "pg_description",
];

pub(super) fn is_known(name: &str) -> bool {
    EMPTY.contains(&name) || default_row(name).is_some()
}

/// Whether a table of the catalog never has a row.
pub(super) fn is_empty(name: &str) -> bool {
    EMPTY.contains(&name) || default_row(name).is_none()
}

/// A table's OID, which is a hash of its name. It must not change as other tables come and go, since tools look it up
/// in one query and use it in the next.
pub(super) fn oid_of(table: &str) -> i64 {
    let hash = table.bytes().fold(0, |hash, byte| firstlight_model::mix(hash, byte.into()));
    (1 << 30 | hash >> 34) as i64
}

fn default_row(name: &str) -> Option<Value> {
    Some(match name {
        "pg_namespace" => json!({"oid": 0, "nspname": "", "nspowner": OWNER, "nspacl": null}),
        "pg_class" => json!({
            "oid": 0, "relname": "", "relnamespace": PUBLIC, "relkind": "r", "relowner": OWNER, "reltype": 0,
            "reloftype": 0, "relam": 0, "reltablespace": 0, "reltoastrelid": 0, "relpages": 0, "reltuples": 0,
            "relnatts": 0, "relchecks": 0, "relhasindex": false, "relhasrules": false, "relhastriggers": false,
            "relhassubclass": false, "relrowsecurity": false, "relforcerowsecurity": false, "relispartition": false,
            "relisshared": false, "relpersistence": "p", "relreplident": "d", "relacl": null, "reloptions": null,
            "relpartbound": null,
        }),
        "pg_attribute" => json!({
            "attrelid": 0, "attname": "", "attnum": 0, "atttypid": 0, "atttypmod": 0, "attlen": 0, "attndims": 0,
            "attnotnull": false, "atthasdef": false, "attisdropped": false, "attislocal": true, "attinhcount": 0,
            "attcollation": 0, "attidentity": "", "attgenerated": "", "attstorage": "p", "attcompression": "",
            "attstattarget": -1, "attacl": null, "attoptions": null, "attfdwoptions": null,
        }),
        "pg_type" => json!({
            "oid": 0, "typname": "", "typnamespace": PG_CATALOG, "typowner": OWNER, "typlen": 0, "typtype": "b",
            "typcategory": "U", "typdelim": ",", "typrelid": 0, "typelem": 0, "typarray": 0, "typinput": "",
            "typbasetype": 0, "typtypmod": -1, "typndims": 0, "typnotnull": false, "typcollation": 0,
            "typdefault": null,
        }),
        "pg_database" => json!({
            "oid": 1, "datname": DATABASE, "datdba": OWNER, "encoding": 6, "datcollate": "C", "datctype": "C",
            "datlocprovider": "c", "daticulocale": null, "daticurules": null, "datistemplate": false,
            "datallowconn": true, "datconnlimit": -1, "dattablespace": 0, "datacl": null,
        }),
        "pg_roles" => json!({"oid": OWNER, "rolname": DATABASE, "rolsuper": false, "rolcanlogin": false}),
        "pg_tables" => json!({
            "schemaname": "public", "tablename": "", "tableowner": DATABASE, "tablespace": null, "hasindexes": false,
        }),
        "pg_settings" => json!({"name": "", "setting": ""}),
        // These have no rows, but tools join them to those that do.
        "pg_am" => json!({"oid": 0, "amname": ""}),
        "pg_attrdef" => json!({"oid": 0, "adrelid": 0, "adnum": 0, "adbin": null}),
        "pg_description" => json!({"objoid": 0, "classoid": 0, "objsubid": 0, "description": null}),
        "information_schema.schemata" => json!({"catalog_name": DATABASE, "schema_name": "", "schema_owner": DATABASE}),
        "information_schema.tables" => json!({
            "table_catalog": DATABASE, "table_schema": "public", "table_name": "", "table_type": "BASE TABLE",
            "is_insertable_into": "NO",
        }),
        "information_schema.columns" => json!({
            "table_catalog": DATABASE, "table_schema": "public", "table_name": "", "column_name": "",
            "ordinal_position": 0, "column_default": null, "is_nullable": "YES", "data_type": "",
            "character_maximum_length": 0, "numeric_precision": 0, "numeric_scale": 0, "datetime_precision": 0,
            "udt_catalog": DATABASE, "udt_schema": "pg_catalog", "udt_name": "", "is_identity": "NO",
            "is_generated": "NEVER", "is_updatable": "NO",
        }),
        _ => return None,
    })
}

fn rows(name: &str, snapshot: &CatalogSnapshot) -> Vec<Value> {
    let schemas = [(PG_CATALOG, "pg_catalog"), (PUBLIC, "public"), (13_000, "information_schema")];
    let each_table = |row: fn(&TableSummary) -> Value| snapshot.tables.iter().map(row).collect();
    let columns = snapshot.tables.iter().flat_map(|table| {
        table
            .columns
            .iter()
            .zip(1..)
            .map(|(column, number)| (&table.name, &column.name, number, Type::of(&column.sql_type)))
    });
    match name {
        "pg_namespace" => schemas.map(|(oid, name)| json!({"oid": oid, "nspname": name})).into(),
        "information_schema.schemata" => schemas.map(|(_, name)| json!({"schema_name": name})).into(),
        "pg_database" | "pg_roles" => vec![json!({})],
        "pg_settings" => {
            snapshot.settings.iter().map(|(name, value)| json!({"name": name, "setting": value})).collect()
        }
        "pg_tables" => each_table(|table| json!({"tablename": table.name})),
        "information_schema.tables" => each_table(|table| json!({"table_name": table.name})),
        "pg_class" => each_table(|table| {
            let rows = table.rows.map_or(-1, |rows| rows as i64);
            let (name, columns) = (&table.name, table.columns.len());
            json!({"oid": oid_of(name), "relname": name, "relnatts": columns, "reltuples": rows})
        }),
        "pg_attribute" => Vec::from_iter(columns.map(|(table, name, number, pg_type)| {
            json!({
                "attrelid": oid_of(table), "attname": name, "attnum": number, "atttypid": pg_type.oid(),
                "atttypmod": pg_type.modifier, "attlen": pg_type.bytes(), "attndims": u8::from(pg_type.is_array),
            })
        })),
        "information_schema.columns" => Vec::from_iter(columns.map(|(table, name, number, pg_type)| {
            let (digits, scale) = pg_type.digits_and_scale().unzip();
            json!({
                "table_name": table, "column_name": name, "ordinal_position": number, "udt_name": pg_type.name(),
                "data_type": if pg_type.is_array { "ARRAY" } else { pg_type.entry.long_name },
                "numeric_precision": digits, "numeric_scale": scale, "character_maximum_length": null,
                "datetime_precision": null,
            })
        })),
        "pg_type" => Vec::from_iter(TYPES.iter().flat_map(|it| {
            let (name, input) = (format!("_{}", it.name), "array_in");
            [
                json!({"oid": it.oid, "typname": it.name, "typlen": it.bytes, "typarray": it.array_oid}),
                json!({"oid": it.array_oid, "typname": name, "typlen": -1, "typelem": it.oid, "typinput": input}),
            ]
        })),
        _ => Vec::new(),
    }
}

/// Builds the table `name`. An unknown table has no rows, and whichever columns the query has `named`.
pub(super) fn build(name: &str, named: &BTreeSet<String>, snapshot: &CatalogSnapshot) -> Result<RecordBatch> {
    let Some(Value::Object(default_row)) = default_row(name) else {
        let names = named.iter().map(String::as_str).chain(named.is_empty().then_some("oid"));
        let columns = names.map(|column| (column, Arc::new(NullArray::new(0)) as ArrayRef, true));
        return Ok(RecordBatch::try_from_iter_with_nullable(columns)?);
    };
    let rows = rows(name, snapshot);
    let columns = default_row.iter().map(|(column, default)| {
        let cells = rows.iter().map(|row| row.get(column).unwrap_or(default));
        let array: ArrayRef = match default {
            Value::Bool(_) => Arc::new(cells.map(Value::as_bool).collect::<BooleanArray>()),
            Value::Number(_) => Arc::new(cells.map(Value::as_i64).collect::<Int64Array>()),
            _ => Arc::new(cells.map(Value::as_str).collect::<StringArray>()),
        };
        (column, array, true)
    });
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}
