//! Parses `TUMBLE`, `HOP`, `CUMULATE` and `SESSION`, and the call that stands for `EMIT FINAL`. Each is replaced by a plain
//! table, [`WINDOWED`], that stands for the rows of one window.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Spanned, TableAlias, TableFactor, Value,
};
use firstlight_model::{Failure, Windowing};
use firstlight_storage::tables::Table;

use super::snippets::plain_argument;
use crate::error::{Error, Result};

/// The name of the table that stands for a window. No real table can have this name.
pub const WINDOWED: &str = "a window";

/// The columns that a window's records have beyond the stream's.
pub(crate) const BOUNDS: [&str; 2] = ["window_start", "window_end"];

/// The window functions that users write.
pub(super) const FUNCTIONS: [&str; 4] = ["TUMBLE", "HOP", "CUMULATE", "SESSION"];

/// The function that a query which ends in `EMIT FINAL` is wrapped in.
pub(super) const EMIT_FINAL: &str = "\"EMIT FINAL\"";

/// The step of `EMIT FINAL` and `SESSION`, until the planner has chosen one.
const STEP_MICROS: i64 = 1_000_000;

const USAGE: &str = "Write TUMBLE(stream, time_column, INTERVAL '1 minute'), or HOP(stream, time_column, slide, size) or \
     CUMULATE(stream, time_column, step, size) with two intervals. \
     One more interval is an offset, and then may come time_zone => 'Europe/Berlin' and empty_windows => true";

const SESSION_USAGE: &str = "Write SESSION(stream, time_column, INTERVAL '30 minutes', partition_by => column, cut_every => \
     INTERVAL '1 day'), and perhaps every => INTERVAL '1 minute'. Several columns go in brackets";

const ENDLESS_SESSIONS: &str = "Without cut_every, session windows could last for ever, and so could their state. Add \
     cut_every => INTERVAL '1 day', which ends each session at the next multiple of that, and partition_by => column";

/// The arguments of a continuous query's window function.
#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    /// The stream, view or `WITH` query, in lower case.
    pub stream: String,
    /// The event-time column, in lower case. `EMIT FINAL` has none.
    pub time: String,
    /// The windows' size and slide, as they are written.
    pub windowing: Windowing,
    /// Whether the call says what is to become of empty windows.
    pub mentions_empty_windows: bool,
    /// Whether the name may stand for a query, rather than for the stream itself.
    pub has_source: bool,
    pub(crate) kind: CallKind,
    /// Whether the planner is to choose how often rows are published.
    pub(crate) leaves_step_open: bool,
}

/// What decides the window that a row is published in.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum CallKind {
    /// The row's time.
    Windows,
    /// The time at which the row can no longer change.
    Final,
    /// The end of the row's session.
    Sessions(SessionCall),
}

/// The arguments of `SESSION`. Times are in microseconds.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SessionCall {
    /// A pause of this length ends a session.
    pub gap: i64,
    /// So does each multiple of this since 1970.
    pub cut_every: i64,
    pub keys: Vec<String>,
}

impl WindowCall {
    /// Why the query cannot run, if its name leads to no stream.
    pub fn no_stream(&self) -> String {
        if self.kind == CallKind::Final {
            return "EMIT FINAL follows a stream, and this query reads none; see `firstlight stream list`".to_owned();
        }
        WindowCall::no_stream_named(&self.stream)
    }

    /// The same for any name.
    pub fn no_stream_named(name: &str) -> String {
        format!(
            "There is no stream named {name}; see `firstlight stream list`. To cut a table by time, group by time_bucket()"
        )
    }

    /// The columns that the call itself reads.
    pub(super) fn columns(&self) -> impl Iterator<Item = &String> {
        let keys = if let CallKind::Sessions(sessions) = &self.kind { &sessions.keys[..] } else { &[] };
        keys.iter().chain([&self.time])
    }
}

/// An empty table with the columns of `owner` and the [`BOUNDS`].
pub(super) fn with_bounds(owner: &str, columns: &Schema) -> Result<Arc<Table>, Failure> {
    if let Some(field) = columns.fields().iter().find(|field| BOUNDS.contains(&&*field.name().to_lowercase())) {
        return Err(Failure::Permanent(format!("{owner} has a column {}, which windows need", field.name())));
    }
    let bounds = BOUNDS.map(|name| Arc::new(Field::new(name, DataType::Timestamp(TimeUnit::Microsecond, None), true)));
    Table::without_rows(Schema::new(columns.fields().iter().cloned().chain(bounds).collect::<Vec<_>>())).map(Arc::new)
}

/// Whether a table function is a window function. No other is allowed.
pub(super) fn is_window_function(name: &ObjectName) -> bool {
    let name = name.to_string().to_uppercase();
    FUNCTIONS.contains(&&*name) || name == EMIT_FINAL
}

/// Refuses another engine's spelling of sessions.
pub(super) fn refuse_other_kinds(name: &ObjectName) -> Result<()> {
    match &*name.to_string().to_lowercase() {
        "session" | "session_window" => {
            Err(Error::refusal_at(name.span(), format!("Here session windows go in FROM. {SESSION_USAGE}")))
        }
        _ => Ok(()),
    }
}

/// If `factor` is a call of a window function, replaces it with the [`WINDOWED`] table and returns its arguments.
pub(super) fn replace(factor: &mut TableFactor) -> Result<Option<WindowCall>> {
    let TableFactor::Table { name, args: written @ Some(_), alias, .. } = factor else { return Ok(None) };
    let all = Vec::from_iter(written.iter().flat_map(|call| &call.args));
    let positional = Vec::from_iter(all.iter().copied().map_while(plain_argument));
    let options = BTreeMap::from_iter(all[positional.len()..].iter().copied().filter_map(named));
    let function = name.to_string().to_uppercase();
    let usage = if function == "SESSION" { SESSION_USAGE } else { USAGE };
    let is_read_whole = positional.len() + options.len() == all.len();
    let mut arguments = Arguments { name, usage, positional, options };
    let call = match function.as_str() {
        EMIT_FINAL => arguments.of_final()?,
        "SESSION" => arguments.of_sessions()?,
        _ => arguments.of_windows(&function)?,
    };
    if !is_read_whole || !arguments.options.is_empty() {
        return Err(arguments.refusal(usage));
    }

    // The stream's name becomes the alias, so that the query can still qualify columns with it.
    alias.get_or_insert_with(|| TableAlias {
        explicit: true,
        name: Ident::new(&call.stream),
        columns: Vec::new(),
        at: None,
    });
    *name = ObjectName::from(vec![Ident::with_quote_and_span('"', name.span(), WINDOWED)]);
    *written = None;
    Ok(Some(call))
}

/// A call's arguments. Each of its `options` is removed as it is read.
struct Arguments<'a> {
    name: &'a ObjectName,
    usage: &'static str,
    positional: Vec<&'a Expr>,
    options: BTreeMap<String, &'a Expr>,
}

impl Arguments<'_> {
    fn refusal(&self, why: &str) -> Error {
        Error::refusal_at(self.name.span(), why)
    }

    fn name(&self, expr: &Expr) -> Result<String> {
        name_in(expr).ok_or_else(|| self.refusal(self.usage))
    }

    fn of_windows(&mut self, function: &str) -> Result<WindowCall> {
        let (stream, time, slide, size, offset) = match (function, &self.positional[..]) {
            ("TUMBLE", &[stream, time, size, ref offset @ ..]) if offset.len() < 2 => {
                (stream, time, size, size, offset.first().copied())
            }
            ("HOP" | "CUMULATE", &[stream, time, slide, size, ref offset @ ..]) if offset.len() < 2 => {
                (stream, time, slide, size, offset.first().copied())
            }
            _ => return Err(self.refusal(USAGE)),
        };
        let mut literal = |option: &str| {
            self.options.remove(option).map(|value| if let Expr::Value(it) = value { &it.value } else { &Value::Null })
        };
        let (time_zone, keeps_empty) = (literal("time_zone"), literal("empty_windows"));
        let time_zone = match time_zone {
            None => None,
            Some(Value::SingleQuotedString(zone)) => Some(zone.clone()),
            Some(_) => return Err(self.refusal(USAGE)),
        };
        let keeps_empty = match keeps_empty {
            None => None,
            Some(&Value::Boolean(wanted)) => Some(wanted),
            Some(_) => return Err(self.refusal(USAGE)),
        };
        let (stream, time, offset) = (self.name(stream)?, self.name(time)?, offset.map_or(Ok(0), micros)?);
        let new = if function == "CUMULATE" { Windowing::cumulating } else { Windowing::new };
        let windowing = new(micros(slide)?, micros(size)?).and_then(|it| it.aligned(offset, time_zone));
        let mut windowing = windowing.map_err(|why| self.refusal(&why))?;
        windowing.keeps_empty = keeps_empty == Some(true);
        Ok(WindowCall {
            stream,
            time,
            windowing,
            mentions_empty_windows: keeps_empty.is_some(),
            has_source: false,
            kind: CallKind::Windows,
            leaves_step_open: false,
        })
    }

    fn of_final(&self) -> Result<WindowCall> {
        match self.positional[..] {
            [query] => self.in_steps(self.name(query)?, String::new(), None, CallKind::Final),
            [query, step] => self.in_steps(self.name(query)?, String::new(), Some(step), CallKind::Final),
            _ => Err(self.refusal("End the query with EMIT FINAL, or EMIT FINAL EVERY INTERVAL '1 minute'")),
        }
    }

    fn of_sessions(&mut self) -> Result<WindowCall> {
        let [stream, time, gap] = self.positional[..] else { return Err(self.refusal(SESSION_USAGE)) };
        let cut_every = micros(self.options.remove("cut_every").ok_or_else(|| self.refusal(ENDLESS_SESSIONS))?)?;
        let keys = match self.options.remove("partition_by").ok_or_else(|| self.refusal(SESSION_USAGE))? {
            Expr::Tuple(keys) => keys.iter().map(|key| self.name(key)).collect::<Result<_>>()?,
            key => vec![self.name(key)?],
        };
        let (gap, step) = (micros(gap)?, self.options.remove("every"));
        if gap <= 0 || cut_every < gap {
            return Err(self.refusal("The gap of a session must be above zero, and at most its cut_every"));
        }
        let kind = CallKind::Sessions(SessionCall { gap, cut_every, keys });
        self.in_steps(self.name(stream)?, self.name(time)?, step, kind)
    }

    fn in_steps(&self, stream: String, time: String, step: Option<&Expr>, kind: CallKind) -> Result<WindowCall> {
        let length = step.map_or(Ok(STEP_MICROS), micros)?;
        Ok(WindowCall {
            stream,
            time,
            windowing: Windowing::new(length, length).map_err(|why| self.refusal(&why))?,
            mentions_empty_windows: true,
            has_source: false,
            kind,
            leaves_step_open: step.is_none(),
        })
    }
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
        Expr::Nested(inner) => name_in(inner),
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
