//! Builds the catalog's tables, in memory, for one query.
//!
//! Each table is defined by a default row, which gives its columns, their types and their usual values, and by rows
//! that list only what differs from it.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, NullArray, StringArray};
use arrow::record_batch::RecordBatch;
use datafusion::common::Result;
use serde_json::{Value, json};
use sqlparser::keywords::{RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};

use super::snapshot::{CatalogSnapshot, Relation};
use crate::postgres::types::{Scalar, TYPES, Type};

pub(super) const DATABASE: &str = "firstlight";

const PG_CATALOG: i64 = 11;
const PUBLIC: (i64, &str) = (2200, "public");
const TEMPORARY: (i64, &str) = (16_000, "pg_temp_1");
const OWNER: i64 = 10;

/// Tables of things that Firstlight has none of. Whatever else is in `pg_catalog` is taken to be one of them too.
const EMPTY: [&str; 17] = [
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

/// The OID and the name of the schema of the session's temporary relations, if it has any.
pub(super) fn temporary_schema(snapshot: &CatalogSnapshot) -> Option<(i64, &'static str)> {
    snapshot.relations.iter().any(|relation| relation.is_temporary).then_some(TEMPORARY)
}

/// The words that must be quoted to be names.
pub(super) fn reserved_words() -> BTreeSet<String> {
    let words = RESERVED_FOR_COLUMN_ALIAS.iter().chain(RESERVED_FOR_TABLE_ALIAS);
    words.map(|word| format!("{word:?}").to_lowercase()).collect()
}

fn default_row(name: &str) -> Option<Value> {
    Some(match name {
        "pg_namespace" => json!({"oid": 0, "nspname": "", "nspowner": OWNER, "nspacl": null}),
        "pg_class" => json!({
            "oid": 0, "relname": "", "relnamespace": 0, "relkind": "r", "relowner": OWNER, "reltype": 0,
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
            "typdefault": null, "typoutput": "", "typreceive": "", "typsend": "",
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
        "pg_views" => json!({"schemaname": "public", "viewname": "", "viewowner": DATABASE, "definition": null}),
        "pg_settings" => json!({"name": "", "setting": ""}),
        "pg_get_keywords" => json!({"word": "", "catcode": "R"}),
        "pg_stat_user_tables" => json!({"relid": 0, "schemaname": "public", "relname": "", "n_live_tup": 0}),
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
    let schemas = [(PG_CATALOG, "pg_catalog"), PUBLIC, (13_000, "information_schema")];
    let schemas = schemas.into_iter().chain(temporary_schema(snapshot));
    let schema_of = |relation: &Relation| if relation.is_temporary { TEMPORARY } else { PUBLIC };
    let relations = snapshot.relations.iter();
    let tables = relations.clone().filter(|relation| relation.view.is_none());
    let columns = relations.clone().flat_map(|relation| {
        relation.fields.iter().zip(1..).map(move |(field, number)| (relation, &field.name, number, field.pg_type))
    });
    match name {
        "pg_namespace" => schemas.map(|(oid, name)| json!({"oid": oid, "nspname": name})).collect(),
        "information_schema.schemata" => schemas.map(|(_, name)| json!({"schema_name": name})).collect(),
        "pg_database" | "pg_roles" => vec![json!({})],
        "pg_settings" => {
            snapshot.settings.iter().map(|(name, value)| json!({"name": name, "setting": value})).collect()
        }
        "pg_get_keywords" => reserved_words().iter().map(|word| json!({"word": word})).collect(),
        "pg_tables" => tables.map(|it| json!({"schemaname": schema_of(it).1, "tablename": it.name})).collect(),
        "pg_views" => Vec::from_iter(
            relations
                .filter(|it| it.view.is_some())
                .map(|it| json!({"schemaname": schema_of(it).1, "viewname": it.name, "definition": it.view})),
        ),
        "pg_stat_user_tables" => {
            tables.map(|it| json!({"relid": it.oid(), "relname": it.name, "n_live_tup": it.rows})).collect()
        }
        "information_schema.tables" => Vec::from_iter(relations.map(|it| {
            let kind = if it.view.is_some() { "VIEW" } else { "BASE TABLE" };
            json!({"table_schema": schema_of(it).1, "table_name": it.name, "table_type": kind})
        })),
        "pg_class" => Vec::from_iter(relations.map(|it| {
            let kind = if it.view.is_some() { "v" } else { "r" };
            let persistence = if it.is_temporary { "t" } else { "p" };
            json!({
                "oid": it.oid(), "relname": it.name, "relnamespace": schema_of(it).0, "relkind": kind,
                "relpersistence": persistence, "relnatts": it.fields.len(),
                "reltuples": it.rows.map_or(-1, |rows| rows as i64),
            })
        })),
        "pg_attribute" => Vec::from_iter(columns.map(|(relation, name, number, pg_type)| {
            json!({
                "attrelid": relation.oid(), "attname": name, "attnum": number, "atttypid": pg_type.oid(),
                "atttypmod": pg_type.modifier, "attlen": pg_type.bytes(), "attndims": u8::from(pg_type.is_array),
            })
        })),
        "information_schema.columns" => Vec::from_iter(columns.map(|(relation, name, number, pg_type)| {
            let (digits, scale) = pg_type.digits_and_scale().unzip();
            json!({
                "table_schema": schema_of(relation).1, "table_name": relation.name, "column_name": name,
                "ordinal_position": number, "udt_name": pg_type.name(),
                "data_type": if pg_type.is_array { "ARRAY" } else { pg_type.entry.long_name },
                "numeric_precision": digits, "numeric_scale": scale, "character_maximum_length": null,
                "datetime_precision": null,
            })
        })),
        "pg_type" => {
            TYPES.iter().flat_map(|it| [it.oid, it.array_oid]).filter_map(Type::with_oid).map(type_row).collect()
        }
        _ => Vec::new(),
    }
}

/// Drivers tell how a type is encoded by the names of its functions, such as `int4recv` and `date_recv`.
fn type_row(pg_type: Type) -> Value {
    use Scalar::*;
    let Type { entry, is_array, .. } = pg_type;
    let stem = match entry.scalar {
        _ if is_array => "array_".to_owned(),
        Bool | Bytea | Int2 | Int4 | Int8 | Float4 | Float8 | Text => entry.name.to_owned(),
        Numeric | Json | Uuid | Date | Time | Timestamp | Timestamptz | Interval => format!("{}_", entry.name),
    };
    let (item, array) = if is_array { (entry.oid, 0) } else { (0, entry.array_oid) };
    json!({
        "oid": pg_type.oid(), "typname": pg_type.name(), "typlen": pg_type.bytes(), "typelem": item, "typarray": array,
        "typcategory": pg_type.category(), "typinput": format!("{stem}in"), "typoutput": format!("{stem}out"),
        "typreceive": format!("{stem}recv"), "typsend": format!("{stem}send"),
    })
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
