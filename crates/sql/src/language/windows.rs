//! Parses `TUMBLE` and `HOP`. Each is replaced by a plain table, [`WINDOWED`], that stands for the records of one
//! window.

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Spanned, TableAlias, TableFactor, Value,
};
use firstlight_model::Windowing;

use super::snippets::plain_argument;
use crate::error::{Error, Result};

/// The name of the table that stands for a window. No real table can have this name.
pub const WINDOWED: &str = "a window";

/// The columns that a window's records have beyond the stream's.
pub(crate) const BOUNDS: [&str; 2] = ["window_start", "window_end"];

const USAGE: &str = "Write TUMBLE(stream, time_column, INTERVAL '1 minute'), or HOP(stream, time_column, slide, size) with two intervals. \
     One more interval is an offset, and then may come time_zone => 'Europe/Berlin' and empty_windows => true";

const NO_SESSIONS: &str = "Not supported: session windows. A stream has TUMBLE and HOP; to find sessions, query its table, \
     and compare each record's time with lag() of it";
const NO_CUMULATE: &str =
    "Not supported: CUMULATE. Use TUMBLE, with a running sum: sum(count(*)) OVER (ORDER BY window_start)";

/// The arguments of a continuous query's `TUMBLE` or `HOP`.
#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    /// The stream, in lower case.
    pub stream: String,
    /// The event-time column, in lower case.
    pub time: String,
    /// The windows' size and slide.
    pub windowing: Windowing,
    /// Whether the call says what is to become of empty windows.
    pub mentions_empty_windows: bool,
}

/// Whether a table function is `TUMBLE` or `HOP`. No other is allowed.
pub(super) fn is_window_function(name: &ObjectName) -> bool {
    ["tumble", "hop"].contains(&&*name.to_string().to_lowercase())
}

/// Refuses a call of one of the kinds of window that other engines have.
pub(super) fn refuse_other_kinds(name: &ObjectName) -> Result<()> {
    match &*name.to_string().to_lowercase() {
        "session" | "session_window" => Err(Error::refusal_at(name.span(), NO_SESSIONS)),
        "cumulate" => Err(Error::refusal_at(name.span(), NO_CUMULATE)),
        _ => Ok(()),
    }
}

/// If `factor` is a `TUMBLE` or `HOP` call, replaces it with the [`WINDOWED`] table and returns its arguments.
pub(super) fn replace(factor: &mut TableFactor) -> Result<Option<WindowCall>> {
    let TableFactor::Table { name, args: call @ Some(_), alias, .. } = factor else { return Ok(None) };
    let function = name.to_string().to_lowercase();
    let refusal = |why: &str| Error::refusal_at(name.span(), why);
    let arguments = Vec::from_iter(call.iter().flat_map(|call| &call.args));
    let positional = Vec::from_iter(arguments.iter().copied().map_while(plain_argument));
    let (stream, time, slide, size, offset) = match (function.as_str(), &positional[..]) {
        ("tumble", &[stream, time, size, ref offset @ ..]) if offset.len() < 2 => {
            (stream, time, size, size, offset.first().copied())
        }
        ("hop", &[stream, time, slide, size, ref offset @ ..]) if offset.len() < 2 => {
            (stream, time, slide, size, offset.first().copied())
        }
        _ => return Err(refusal(USAGE)),
    };
    let (mut time_zone, mut keeps_empty) = (None, None);
    for argument in &arguments[positional.len()..] {
        let (option, value) = named(argument).ok_or_else(|| refusal(USAGE))?;
        let literal = if let Expr::Value(literal) = value { &literal.value } else { &Value::Null };
        match (option.as_str(), literal) {
            ("time_zone", Value::SingleQuotedString(zone)) if time_zone.is_none() => time_zone = Some(zone.clone()),
            ("empty_windows", &Value::Boolean(wanted)) if keeps_empty.is_none() => keeps_empty = Some(wanted),
            _ => return Err(refusal(USAGE)),
        }
    }
    let (stream, time) = name_in(stream).zip(name_in(time)).ok_or_else(|| refusal(USAGE))?;
    let offset = offset.map_or(Ok(0), micros)?;
    let windowing = Windowing::new(micros(slide)?, micros(size)?).and_then(|it| it.aligned(offset, time_zone));
    let mut windowing = windowing.map_err(|why| refusal(&why))?;
    windowing.keeps_empty = keeps_empty == Some(true);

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
    Ok(Some(WindowCall { stream, time, windowing, mentions_empty_windows: keeps_empty.is_some() }))
}

/// An argument that is given by name, with that name in lower case.
fn named(argument: &FunctionArg) -> Option<(String, &Expr)> {
    match argument {
        FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. }
        | FunctionArg::ExprNamed { name: Expr::Identifier(name), arg: FunctionArgExpr::Expr(value), .. } => {
            Some((name.value.to_lowercase(), value))
        }
        _ => None,
    }
}

/// A name, bare or in the standard's `DESCRIPTOR(...)`.
fn name_in(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(name.value.to_lowercase()),
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("descriptor") => match &call.args {
            FunctionArguments::List(list) if list.args.len() == 1 => name_in(plain_argument(&list.args[0])?),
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
