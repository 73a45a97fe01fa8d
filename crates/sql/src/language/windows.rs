//! Parses `TUMBLE` and `HOP`. Each is replaced by a plain table, [`WINDOWED`], that stands for the records of one
//! window.

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Spanned, TableAlias, TableFactor,
};
use firstlight_model::Windowing;

use crate::error::{Error, Result};

/// The name of the table that stands for a window. No real table can have this name.
pub const WINDOWED: &str = "a window";

const USAGE: &str = "Write TUMBLE(stream, time_column, INTERVAL '1 minute'), or HOP(stream, time_column, slide, size) with two intervals";

/// The arguments of a continuous query's `TUMBLE` or `HOP`.
#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    /// The stream, in lower case.
    pub stream: String,
    /// The event-time column, in lower case.
    pub time: String,
    /// The windows' size and slide.
    pub windowing: Windowing,
}

/// Whether a table function is `TUMBLE` or `HOP`. No other is allowed.
pub(super) fn is_window_function(name: &ObjectName) -> bool {
    ["tumble", "hop"].contains(&&*name.to_string().to_lowercase())
}

/// If `factor` is a `TUMBLE` or `HOP` call, replaces it with the [`WINDOWED`] table and returns its arguments.
pub(super) fn replace(factor: &mut TableFactor) -> Result<Option<WindowCall>> {
    let TableFactor::Table { name, args: call @ Some(_), alias, .. } = factor else { return Ok(None) };
    let function = name.to_string().to_lowercase();
    let refusal = |why: &str| Error::refusal_at(name.span(), why);
    let arguments: Option<Vec<&Expr>> = call.iter().flat_map(|call| &call.args).map(plain).collect();
    let (stream, time, slide, size) = match (function.as_str(), arguments.as_deref()) {
        ("tumble", Some(&[stream, time, size])) => (stream, time, size, size),
        ("hop", Some(&[stream, time, slide, size])) => (stream, time, slide, size),
        _ => return Err(refusal(USAGE)),
    };
    let (stream, time) = name_in(stream).zip(name_in(time)).ok_or_else(|| refusal(USAGE))?;
    let windowing = Windowing::new(micros(slide)?, micros(size)?).map_err(|why| refusal(&why))?;

    let table = ObjectName::from(vec![Ident::with_quote_and_span('"', name.span(), WINDOWED)]);
    // The stream's name becomes the alias, so that the query can still qualify columns with it.
    alias.get_or_insert_with(|| TableAlias {
        explicit: true,
        name: Ident::new(&stream),
        columns: Vec::new(),
        at: None,
    });
    *name = table;
    *call = None;
    Ok(Some(WindowCall { stream, time, windowing }))
}

fn plain(argument: &FunctionArg) -> Option<&Expr> {
    match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    }
}

/// A name, bare or in the standard's `DESCRIPTOR(...)`.
fn name_in(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(name.value.to_lowercase()),
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("descriptor") => match &call.args {
            FunctionArguments::List(list) if list.args.len() == 1 => name_in(plain(&list.args[0])?),
            _ => None,
        },
        _ => None,
    }
}

fn micros(expr: &Expr) -> Result<i64> {
    let Expr::Interval(interval) = expr else { return Err(Error::refusal_at(expr.span(), USAGE)) };
    let unit = interval.leading_field.as_ref().map(ToString::to_string).unwrap_or_default();
    let text = format!("{} {unit}", interval.value.to_string().trim_matches('\''));
    match parse_interval_month_day_nano(text.trim()) {
        Ok(length) if length.months == 0 => {
            Ok(i64::from(length.days).saturating_mul(86_400_000_000).saturating_add(length.nanoseconds / 1000))
        }
        _ => Err(Error::refusal_at(expr.span(), "Give a fixed length, in days or less, like INTERVAL '1 minute'")),
    }
}
