//! Errors as PostgreSQL's clients get them: a SQLSTATE to act on, and a position to point at.

use firstlight_model::Failure;

/// The SQLSTATEs that are used, under PostgreSQL's names.
#[allow(missing_docs, reason = "the names say it all")]
pub mod code {
    pub const SUCCESSFUL_COMPLETION: &str = "00000";
    pub const WARNING: &str = "01000";
    pub const PROTOCOL_VIOLATION: &str = "08P01";
    pub const FEATURE_NOT_SUPPORTED: &str = "0A000";
    pub const DATA_EXCEPTION: &str = "22000";
    pub const NUMERIC_VALUE_OUT_OF_RANGE: &str = "22003";
    pub const DIVISION_BY_ZERO: &str = "22012";
    pub const INVALID_PARAMETER_VALUE: &str = "22023";
    pub const INVALID_TEXT_REPRESENTATION: &str = "22P02";
    pub const READ_ONLY_SQL_TRANSACTION: &str = "25006";
    pub const IN_FAILED_SQL_TRANSACTION: &str = "25P02";
    pub const INVALID_SQL_STATEMENT_NAME: &str = "26000";
    pub const INVALID_AUTHORIZATION_SPECIFICATION: &str = "28000";
    pub const INVALID_PASSWORD: &str = "28P01";
    pub const INVALID_CURSOR_NAME: &str = "34000";
    pub const INVALID_SAVEPOINT_SPECIFICATION: &str = "3B001";
    pub const SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION: &str = "42000";
    pub const INSUFFICIENT_PRIVILEGE: &str = "42501";
    pub const SYNTAX_ERROR: &str = "42601";
    pub const AMBIGUOUS_COLUMN: &str = "42702";
    pub const UNDEFINED_COLUMN: &str = "42703";
    pub const UNDEFINED_OBJECT: &str = "42704";
    pub const GROUPING_ERROR: &str = "42803";
    pub const UNDEFINED_FUNCTION: &str = "42883";
    pub const UNDEFINED_TABLE: &str = "42P01";
    pub const UNDEFINED_PARAMETER: &str = "42P02";
    pub const CONFIGURATION_LIMIT_EXCEEDED: &str = "53400";
    pub const QUERY_CANCELED: &str = "57014";
    pub const CANNOT_CONNECT_NOW: &str = "57P03";
    pub const INTERNAL_ERROR: &str = "XX000";
}

/// The engine's failures are only words, since they are stored and sent as such. The first of these that fits counts.
const CODES_BY_WORDS: [(&str, &str); 17] = [
    ("syntax error", code::SYNTAX_ERROR),
    ("there is no table named", code::UNDEFINED_TABLE),
    ("no field named", code::UNDEFINED_COLUMN),
    ("ambiguous reference", code::AMBIGUOUS_COLUMN),
    ("invalid function", code::UNDEFINED_FUNCTION),
    ("no function matches", code::UNDEFINED_FUNCTION),
    ("must be in group by", code::GROUPING_ERROR),
    ("tables are read-only", code::READ_ONLY_SQL_TRANSACTION),
    ("not supported", code::FEATURE_NOT_SUPPORTED),
    ("divide by zero", code::DIVISION_BY_ZERO),
    ("division by zero", code::DIVISION_BY_ZERO),
    ("overflow", code::NUMERIC_VALUE_OUT_OF_RANGE),
    ("out of range", code::NUMERIC_VALUE_OUT_OF_RANGE),
    ("does not fit", code::NUMERIC_VALUE_OUT_OF_RANGE),
    ("cannot cast string", code::INVALID_TEXT_REPRESENTATION),
    ("error parsing", code::INVALID_TEXT_REPRESENTATION),
    ("placeholder", code::UNDEFINED_PARAMETER),
];

/// A result whose error a client can be sent.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error, or a notice, which has the same shape.
#[derive(Debug)]
pub struct Error {
    /// One of [`code`].
    pub code: &'static str,
    /// What happened, and what to do next.
    pub message: String,
    /// Where in the client's text, in characters from one.
    pub position: Option<usize>,
}

impl Error {
    /// One with no position.
    pub fn new(code: &'static str, message: impl Into<String>) -> Error {
        Error { code, message: message.into(), position: None }
    }

    /// The engine's message, with the code that fits it, or else `otherwise`.
    pub fn from_words(message: String, otherwise: &'static str) -> Error {
        let words = message.lines().next().unwrap_or_default().to_lowercase();
        let found = CODES_BY_WORDS.iter().find(|(telling, _)| words.contains(telling));
        Error::new(found.map_or(otherwise, |(_, code)| code), message)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::Permanent(message) => Error::from_words(message, code::SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION),
            Failure::Transient(message) => Error::new(code::CANNOT_CONNECT_NOW, message),
        }
    }
}
