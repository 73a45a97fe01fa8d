//! Functions that analysts know from DuckDB, written in terms of DataFusion's.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Function, Value};
use firstlight_model::SqlEdition;

use super::forms::dates::BARE_UNIT;
use super::snippets::{last_part, parse, plain_arguments, substitute};
use super::untyped_text::TIME_BESIDE;
use crate::error::Result;

/// The macros that stand for aggregates.
pub(super) const AGGREGATES: [&str; 2] = ["count_if", "countif"];

/// The SQL text that a call expands to, with `$1`, `$2` and so on for its arguments.
fn definition(name: &str, arguments: &[&Expr], has_zone: bool) -> Option<String> {
    let text = match (name, arguments) {
        (_, [_]) if AGGREGATES.contains(&name) => "sum(CAST(CAST($1 AS BOOLEAN) AS TINYINT))",
        // DataFusion's would take the first type in a list to which both can be cast, even a `FLOAT` for two integers.
        ("ifnull" | "nvl", [_, _]) => "coalesce($1, $2)",
        ("if", [_, _, _]) => "CASE WHEN $1 THEN $2 ELSE $3 END",
        ("year" | "quarter" | "month" | "week" | "day" | "hour" | "minute" | "second" | "epoch" | "isodow", [_]) => {
            return Some(format!("date_part('{name}', $1)"));
        }
        ("dayofweek", [_]) => "date_part('dow', $1)",
        ("dayofmonth", [_]) => "date_part('day', $1)",
        ("dayofyear", [_]) => "date_part('doy', $1)",
        ("dayname", [_]) => "strftime($1, '%A')",
        ("monthname", [_]) => "strftime($1, '%B')",
        ("date", [_]) => "CAST($1 AS DATE)",
        // SQLite has the format first, and DuckDB takes either order.
        ("strftime", [format, time]) if is_format(format) && !is_format(time) => "strftime($2, $1)",
        ("date_diff" | "datediff", [Expr::Value(unit), _, _]) => {
            return date_diff(&unit.value.clone().into_string()?, has_zone);
        }
        ("date_diff" | "datediff", [Expr::Identifier(unit), _, _]) => {
            return Some(format!("(\"{BARE_UNIT}\"($1, {}))", date_diff(&unit.value, has_zone)?));
        }
        ("isoyear" | "millisecond" | "microsecond", [_]) => return Some(format!("date_part('{name}', $1)")),
        ("yearweek", [_]) => "date_part('isoyear', $1) * 100 + date_part('week', $1)",
        ("weekofyear", [_]) => "date_part('week', $1)",
        ("day_of_week", [_]) => "date_part('isodow', $1)",
        ("len" | "size", [_]) => "length($1)",
        ("strlen", [_]) => "octet_length($1)",
        ("split" | "string_split" | "str_split", [_, _]) => "string_to_array($1, $2)",
        ("sign", [_]) => "CASE WHEN isnan($1) OR $1 = 0 THEN 0 WHEN $1 > 0 THEN 1 WHEN $1 < 0 THEN -1 END",
        ("regexp_matches", [_, _]) => "regexp_like($1, $2)",
        ("sha256", [_]) => "encode(sha256($1), 'hex')",
        // PostgreSQL's `sha256` gives bytes, so its users encode them.
        ("encode", [digest, _]) if is_hex_digest(digest) => "encode(decode($1, 'hex'), $2)",
        ("isfinite", [_]) => "NOT isnan($1) AND abs($1) <> CAST('inf' AS DOUBLE)",
        _ => return None,
    };
    Some(text.to_owned())
}

/// Whether `argument` is what a call of `sha256` has been expanded to.
fn is_hex_digest(argument: &Expr) -> bool {
    match argument {
        Expr::Nested(inner) => is_hex_digest(inner),
        Expr::Function(call) if last_part(&call.name) == "encode" => {
            matches!(plain_arguments(call).as_deref(), Some([Expr::Function(inner), _]) if last_part(&inner.name) == "sha256")
        }
        _ => false,
    }
}

fn is_format(argument: &Expr) -> bool {
    matches!(argument, Expr::Value(literal) if matches!(&literal.value, Value::SingleQuotedString(text) if text.contains('%')))
}

/// The definition of `date_diff`: the number of `unit` boundaries between two times.
fn date_diff(unit: &str, has_zone: bool) -> Option<String> {
    let months = "date_part('year', $) * 12 + date_part('month', $)";
    // A float holds whole seconds exactly, but would round the last microsecond of a distant day up.
    let epoch = "date_part('epoch', date_trunc('second', CAST($ AS TIMESTAMP)))";
    let whole = |seconds: u32| format!("CAST(floor({epoch} / {seconds}) AS BIGINT)");
    // A time zone may change its clock, so the hours are counted between instants, unless both times are local.
    let elapsed = |unit: &str, seconds: u32| match has_zone {
        true => format!(
            "CAST(floor(date_part('epoch', date_trunc('{unit}', CASE WHEN true THEN $ ELSE # END)) / {seconds}) AS BIGINT)"
        ),
        false => whole(seconds),
    };
    let position = match unit.to_lowercase().trim_end_matches('s') {
        "year" => "date_part('year', $)".to_owned(),
        "quarter" => "date_part('year', $) * 4 + date_part('quarter', $)".to_owned(),
        "month" => months.to_owned(),
        // DuckDB counts whole weeks, and not their boundaries.
        "week" => return Some(format!("({}) // 7", date_diff("day", has_zone)?)),
        "day" => whole(86_400),
        "hour" => elapsed("hour", 3_600),
        "minute" => elapsed("minute", 60),
        "second" => elapsed("second", 1),
        "millisecond" => {
            format!("{} * 1000 + date_part('millisecond', CAST($ AS TIMESTAMP)) % 1000", elapsed("second", 1))
        }
        _ => return None,
    };
    let times = ["$2, $3", "$3, $2"].map(|times| format!("\"{TIME_BESIDE}\"({times})"));
    let [start, end] = [0, 1].map(|own| position.replace('$', &times[own]).replace('#', &times[1 - own]));
    Some(format!("({end}) - ({start})"))
}

/// Expands a call, if it is to one of these functions.
pub(super) fn expand(call: &Function, has_zone: bool) -> Result<Option<Expr>> {
    // DataFusion's ranking functions return unsigned integers, which would become decimals when mixed with signed ones.
    if call.over.is_some() && ["row_number", "rank", "dense_rank", "ntile"].contains(&&*call.name.to_string()) {
        let mut signed = parse("CAST(0 AS BIGINT)")?;
        if let Expr::Cast { expr, .. } = &mut signed {
            **expr = Expr::Function(call.clone());
        }
        return Ok(Some(signed));
    }
    let Some(arguments) = plain_arguments(call) else { return Ok(None) };
    let Some(definition) = definition(&call.name.to_string(), &arguments, has_zone) else { return Ok(None) };

    let mut expansion = parse(&definition)?;
    match &mut expansion {
        Expr::Function(outer) => {
            outer.filter = call.filter.clone();
            outer.over = call.over.clone();
        }
        _ if call.filter.is_some() || call.over.is_some() => return Ok(None),
        _ => {}
    }
    Ok(Some(substitute(expansion, &arguments)))
}

/// Expands `value = ANY(list)` and similar comparisons. If no item matches and one is NULL, the answer must be NULL,
/// where DataFusion's is false. If the list is empty it must be false, even for a value that is NULL.
pub(super) fn any_in_list(value: &Expr, comparison: &BinaryOperator, list: &Expr, edition: SqlEdition) -> Result<Expr> {
    // For a constant list without a NULL this folds to the plain test, which a table's statistics can decide.
    let definition = format!("(($1 {comparison} ANY($2)) OR (array_position($2, NULL) IS NOT NULL AND NULL))");
    let definition =
        if edition == SqlEdition::First { definition } else { format!("({definition} AND array_length($2) <> 0)") };
    Ok(substitute(parse(&definition)?, &[value, list]))
}
