//! The crate's error type, and how an error is worded and located for the person who wrote the query.

use arrow::error::ArrowError;
use datafusion::common::{DataFusionError, Diagnostic, Location, Span};
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer;
use firstlight_model::Failure;

pub(super) type Result<T, E = Error> = std::result::Result<T, E>;

/// One type for DataFusion's errors, Arrow's and the engine's, so that `?` works on all three.
#[derive(Debug)]
pub(super) enum Error {
    /// An error from DataFusion, Arrow or the parser: the query or its data is at fault.
    Query(DataFusionError),
    /// A failure that is already worded for the user, and is passed on unchanged.
    Engine(Failure),
}

impl Error {
    /// A permanent error that explains why a query will not be run.
    pub(super) fn refusal(why: impl Into<String>) -> Error {
        Error::Engine(Failure::Permanent(why.into()))
    }

    /// A refusal that points at one span of the query's text.
    pub(super) fn refusal_at(place: tokenizer::Span, why: impl Into<String>) -> Error {
        let why = why.into();
        let diagnostic = Diagnostic::new_error(&why, Span::try_from_sqlparser_span(place));
        Error::Query(DataFusionError::Plan(why).with_diagnostic(diagnostic))
    }

    /// Gives an error that has no location the span that `find` returns. `find` is costly, so it runs only if needed.
    pub(super) fn or_at(self, find: impl FnOnce() -> Option<tokenizer::Span>) -> Error {
        let placeless = match &self {
            Error::Engine(Failure::Permanent(why)) => Some(why.clone()),
            // No other failure is the text's fault.
            Error::Engine(_) => None,
            Error::Query(error) => {
                let first = error.iter().next().unwrap_or(error);
                first.diagnostic().is_none_or(|diagnostic| diagnostic.span.is_none()).then(|| cause(first))
            }
        };
        placeless.and_then(|why| Some(Error::refusal_at(find()?, why))).unwrap_or(self)
    }

    /// Converts to a [`Failure`], quoting the offending line of `sql` if the location is known.
    pub(super) fn pointing_into(self, sql: &str) -> Failure {
        let error = match self {
            Error::Engine(failure) => return failure,
            Error::Query(error) => error,
        };
        // DataFusion may collect several errors. Only the first is reported.
        let first = error.iter().next().unwrap_or(&error);
        let mut message = cause(first);
        let place = first.diagnostic().and_then(|diagnostic| diagnostic.span).or_else(|| parser_place(&message, sql));
        if let Some(quotation) = place.and_then(|place| quote(sql, place)) {
            message = format!("{message}\n\n{quotation}");
        }
        for help in first.diagnostic().iter().flat_map(|diagnostic| &diagnostic.helps) {
            message = format!("{message}\nHint: {}", help.message);
        }
        Failure::Permanent(message)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        error.pointing_into("")
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        Error::Engine(failure)
    }
}

impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Error {
        match error.find_root() {
            // One of our own failures, back from a trip through DataFusion. It must stay transient if it was.
            DataFusionError::External(inner) if let Some(failure) = inner.downcast_ref::<Failure>() => {
                Error::Engine(failure.clone())
            }
            _ => Error::Query(error),
        }
    }
}

/// Wraps our error so that it survives DataFusion's tree traversals, and can be unwrapped afterwards.
impl From<Error> for DataFusionError {
    fn from(error: Error) -> DataFusionError {
        match error {
            Error::Query(error) => error,
            Error::Engine(failure) => DataFusionError::External(Box::new(failure)),
        }
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Error {
        Error::Query(error.into())
    }
}

impl From<ParserError> for Error {
    fn from(error: ParserError) -> Error {
        Error::Query(error.into())
    }
}

/// The root of an error, without the names of the planner's passes and settings, which a user cannot act on.
fn cause(error: &DataFusionError) -> String {
    match error.find_root() {
        DataFusionError::SQL(parser, _) => match &**parser {
            ParserError::ParserError(why) | ParserError::TokenizerError(why) => format!("Syntax error: {why}"),
            ParserError::RecursionLimitExceeded => "The query is nested too deeply; simplify it".to_owned(),
        },
        // Some of these end with the parser's tree, where the place in the text says more.
        DataFusionError::NotImplemented(what) if ["Span(", "Ident {"].iter().any(|it| what.contains(it)) => {
            "Not supported: this form of expression. See docs/sql.md for what runs".to_owned()
        }
        DataFusionError::NotImplemented(what)
            if let Some((_, call)) = what.split_once("`retract_batch` is not implemented: ") =>
        {
            let name = call.split('(').next().unwrap_or(call);
            format!(
                "Not supported: {name}() over a frame whose start moves. Start it at UNBOUNDED PRECEDING, or apply a list function to list(x) OVER (...)"
            )
        }
        DataFusionError::NotImplemented(what) => format!("Not supported: {what}"),
        root => {
            let message = root.message();
            // DataFusion wraps our functions' coercion errors in a list of candidate signatures, which only distracts.
            let ours = message.split_once("coercion failed with: Error during planning: ");
            let ours = ours.and_then(|(_, reason)| reason.split_once(". No function matches"));
            // It blames a wildcard for any column that a `GROUP BY` lacks.
            ours.map_or(&*message, |(reason, _)| reason).trim().replace("While expanding wildcard, ", "")
        }
    }
}

/// Recovers a syntax error's location from its message, which is the only place where the parser reports it.
fn parser_place(message: &str, sql: &str) -> Option<Span> {
    let start = if message.ends_with("found: EOF") {
        let (line, text) = (1..).zip(sql.trim_end().lines()).last()?;
        Location { line, column: text.chars().count() as u64 + 1 }
    } else {
        let (line, column) = message.rsplit_once(" at Line: ")?.1.split_once(", Column: ")?;
        Location { line: line.parse().ok()?, column: column.parse().ok()? }
    };
    Some(Span::new(start, start))
}

/// Quotes the first line of `place`, with carets under the span, as PostgreSQL does.
fn quote(sql: &str, place: Span) -> Option<String> {
    let text = sql.lines().nth((place.start.line as usize).checked_sub(1)?)?.replace('\t', " ");
    let indent = (place.start.column as usize).checked_sub(1)?;
    let end = if place.end.line == place.start.line { place.end.column as usize } else { text.chars().count() + 1 };
    let carets = "^".repeat(end.saturating_sub(indent + 1).max(1));
    let margin = format!("LINE {}: ", place.start.line);
    Some(format!("{margin}{text}\n{}{carets}", " ".repeat(margin.len() + indent)))
}
