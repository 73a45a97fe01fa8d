//! PostgreSQL's functions of the session and the catalog, as SQL that DataFusion knows. Most become constants.

use sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, Ident};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::snapshot::{CatalogSnapshot, oid_of};
use super::tables::{self, DATABASE};
use crate::postgres::error::{Error, Result, code};
use crate::postgres::parameters::quoted;
use crate::postgres::types::Type;

/// The functions that SQL calls without parentheses.
pub(super) const BARE_FUNCTIONS: [&str; 5] =
    ["current_catalog", "current_role", "current_schema", "current_user", "session_user"];

/// Whether a function whose name does not start with `pg_` is the catalog's.
pub(super) fn is_function(name: &str) -> bool {
    [
        "version",
        "current_database",
        "current_schema",
        "current_schemas",
        "current_setting",
        "format_type",
        "set_config",
        "to_regclass",
    ]
    .contains(&name)
}

/// The SQL that replaces a call of one of PostgreSQL's functions. `None` leaves the call to DataFusion.
pub(super) fn expand(snapshot: &CatalogSnapshot, name: &str, arguments: &[&Expr]) -> Result<Option<String>> {
    let CatalogSnapshot { user, session, settings, relations } = snapshot;
    Ok(Some(match (name, arguments) {
        ("version", _) => quoted(&format!("PostgreSQL 16.0 (Firstlight {})", env!("CARGO_PKG_VERSION"))),
        ("current_database" | "current_catalog" | "pg_get_userbyid", _) => quoted(DATABASE),
        ("current_schema", _) => quoted("public"),
        ("current_schemas", _) => "ARRAY['pg_catalog', 'public']".to_owned(),
        ("current_user" | "current_role" | "session_user" | "user", _) => quoted(user),
        ("now" | "current_timestamp", _) if let Some(zone) = settings.get("timezone").filter(|it| *it != "UTC") => {
            let why =
                format!("the catalog's queries run in UTC, and not in {zone}; select {name} in a query of its own");
            return Err(Error::new(code::FEATURE_NOT_SUPPORTED, why));
        }
        ("pg_backend_pid", _) => session.to_string(),
        ("pg_encoding_to_char" | "pg_client_encoding", _) => quoted("UTF8"),
        ("pg_is_in_recovery" | "pg_is_other_temp_schema" | "pg_relation_is_publishable", _) => "false".to_owned(),
        // JDBC derives the name of a temporary schema's TOAST schema this way. There are no such schemas.
        ("replace", [name, part, _]) if string_in(part).is_some_and(|it| it == "pg_temp_") => format!("({name})"),
        ("pg_advisory_unlock_all", _) => NO_TEXT.to_owned(),
        ("pg_my_temp_schema", _) => tables::temporary_schema(snapshot).map_or(0, |(oid, _)| oid).to_string(),
        ("current_setting", [name, missing_ok @ ..]) => {
            match settings.get(&string_in(name).unwrap_or_default().to_lowercase()) {
                Some(value) => quoted(value),
                None if missing_ok.is_empty() => {
                    return Err(Error::new(code::UNDEFINED_OBJECT, format!("there is no setting {name}")));
                }
                None => NO_TEXT.to_owned(),
            }
        }
        ("to_regtype", [name]) => type_oid(&string_in(name).unwrap_or_default()),
        (
            "pg_table_size" | "pg_relation_size" | "pg_total_relation_size",
            [Expr::CompoundIdentifier(_) | Expr::Identifier(_)],
        ) => {
            let sizes = relations.iter().map(|it| format!(" WHEN {} THEN {}", it.oid(), it.bytes));
            format!("CASE {} WHEN 0 THEN 0 {} END", arguments[0], sizes.collect::<String>())
        }
        ("pg_size_pretty", [bytes]) => format!("CAST((({bytes}) + 1023) / 1024 AS TEXT) || ' kB'"),
        ("to_regclass", [name]) if let Some(name) = string_in(name) => {
            relation_oid(snapshot, &name).map_or_else(|| NO_OID.to_owned(), |oid| oid.to_string())
        }
        ("parse_ident", [name]) if let Some(parts) = string_in(name).and_then(|name| parts_of(&name)) => {
            format!("ARRAY[{}]", Vec::from_iter(parts.iter().map(|part| quoted(part))).join(", "))
        }
        ("format", [template, arguments @ ..]) => {
            return Ok(string_in(template).and_then(|template| format(&template, arguments)));
        }
        ("array_lower", [array, _]) => format!("CASE WHEN array_length({array}) > 0 THEN 1 END"),
        ("array_upper", [array, _]) => format!("nullif(CAST(array_length({array}) AS BIGINT), 0)"),
        // A query cannot change its session, but drivers mostly ask for the value that a setting has already.
        ("set_config", [name, value, _])
            if let Some(current) = string_in(name).and_then(|name| settings.get(&name.to_lowercase()))
                && string_in(value).as_ref() == Some(current) =>
        {
            quoted(current)
        }
        // Every array in the catalog is NULL: there are no options and no grants.
        ("array_to_string", [Expr::CompoundIdentifier(_) | Expr::BinaryOp { .. }, _]) => NO_TEXT.to_owned(),
        _ if name.ends_with("_is_visible") || name.ends_with("_privilege") || name == "pg_has_role" => {
            "true".to_owned()
        }
        _ if name.starts_with("pg_get_") || name.ends_with("_description") => NO_TEXT.to_owned(),
        _ => return Ok(None),
    }))
}

const NO_OID: &str = "CAST(NULL AS BIGINT)";
const NO_TEXT: &str = "CAST(NULL AS TEXT)";

pub(super) fn type_oid(name: &str) -> String {
    Type::named(name).map_or_else(|| NO_OID.to_owned(), |pg_type| pg_type.oid().to_string())
}

pub(super) fn plain_argument(argument: &FunctionArg) -> Option<&Expr> {
    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = argument { Some(expr) } else { None }
}

pub(super) fn string_in(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Value(literal) => literal.value.clone().into_string(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => string_in(expr),
        _ => None,
    }
}

/// A name as PostgreSQL takes it: in lower case, unless it is quoted.
pub(super) fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_lowercase() }
}

/// The parts of a qualified name, such as `public."Scans"`.
fn parts_of(name: &str) -> Option<Vec<String>> {
    let parts = Parser::new(&PostgreSqlDialect {}).try_with_sql(name).ok()?.parse_multipart_identifier().ok()?;
    Some(parts.iter().map(folded).collect())
}

/// The OID of the relation that SQL calls `name`.
pub(super) fn relation_oid(snapshot: &CatalogSnapshot, name: &str) -> Option<i64> {
    let name = parts_of(name)?.pop()?;
    let relation = snapshot.relations.iter().rfind(|relation| relation.name == name);
    relation.map(|relation| relation.oid()).or_else(|| name.starts_with("pg_").then(|| oid_of(&name)))
}

/// `format(template, ...)`, if it has only `%s` and `%I`.
fn format(template: &str, arguments: &[&Expr]) -> Option<String> {
    let (mut pieces, mut arguments) = (template.split('%'), arguments.iter());
    let mut parts = vec![quoted(pieces.next()?)];
    for piece in pieces {
        let ((kind, text), argument) = (piece.split_at_checked(1)?, arguments.next()?);
        let function = match kind {
            "s" => "",
            "I" => "quote_ident",
            _ => return None,
        };
        parts.extend([format!("{function}(CAST({argument} AS TEXT))"), quoted(text)]);
    }
    Some(format!("concat({})", parts.join(", ")))
}
