//! Errors as PostgreSQL's clients get them: a SQLSTATE to act on, and a position to point at.

use axum::http::StatusCode;
use firstlight_model::Failure;

use crate::auth::Unconfirmed;
use crate::refusal::Refused;

/// PostgreSQL's own message for a prepared statement that drivers must prepare again.
pub(super) const COLUMNS_CHANGED: &str = "cached plan must not change result type";

/// The SQLSTATEs that are used, under PostgreSQL's names.
pub(crate) mod code {
    pub(crate) const SUCCESSFUL_COMPLETION: &str = "00000";
    pub(crate) const WARNING: &str = "01000";
    pub(crate) const TRANSACTION_RESOLUTION_UNKNOWN: &str = "08007";
    pub(crate) const PROTOCOL_VIOLATION: &str = "08P01";
    pub(crate) const FEATURE_NOT_SUPPORTED: &str = "0A000";
    pub(crate) const DATA_EXCEPTION: &str = "22000";
    pub(crate) const NUMERIC_VALUE_OUT_OF_RANGE: &str = "22003";
    pub(crate) const DIVISION_BY_ZERO: &str = "22012";
    pub(crate) const INVALID_PARAMETER_VALUE: &str = "22023";
    pub(crate) const INVALID_TEXT_REPRESENTATION: &str = "22P02";
    pub(crate) const READ_ONLY_SQL_TRANSACTION: &str = "25006";
    pub(crate) const IN_FAILED_SQL_TRANSACTION: &str = "25P02";
    pub(crate) const INVALID_SQL_STATEMENT_NAME: &str = "26000";
    pub(crate) const INVALID_AUTHORIZATION_SPECIFICATION: &str = "28000";
    pub(crate) const INVALID_PASSWORD: &str = "28P01";
    pub(crate) const INVALID_CURSOR_NAME: &str = "34000";
    pub(crate) const INVALID_SAVEPOINT_SPECIFICATION: &str = "3B001";
    pub(crate) const SERIALIZATION_FAILURE: &str = "40001";
    pub(crate) const SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION: &str = "42000";
    pub(crate) const INSUFFICIENT_PRIVILEGE: &str = "42501";
    pub(crate) const SYNTAX_ERROR: &str = "42601";
    pub(crate) const AMBIGUOUS_COLUMN: &str = "42702";
    pub(crate) const UNDEFINED_COLUMN: &str = "42703";
    pub(crate) const UNDEFINED_OBJECT: &str = "42704";
    pub(crate) const GROUPING_ERROR: &str = "42803";
    pub(crate) const UNDEFINED_FUNCTION: &str = "42883";
    pub(crate) const UNDEFINED_TABLE: &str = "42P01";
    pub(crate) const UNDEFINED_PARAMETER: &str = "42P02";
    pub(crate) const DUPLICATE_TABLE: &str = "42P07";
    pub(crate) const DISK_FULL: &str = "53100";
    pub(crate) const CONFIGURATION_LIMIT_EXCEEDED: &str = "53400";
    pub(crate) const QUERY_CANCELED: &str = "57014";
    pub(crate) const CANNOT_CONNECT_NOW: &str = "57P03";
    pub(crate) const INTERNAL_ERROR: &str = "XX000";
}

/// The engine's failures are plain messages, since they are stored and sent as such, so their SQLSTATE is inferred from
/// a phrase in them. The first match wins.
const CODES_BY_PHRASE: [(&str, &str); 21] = [
    ("syntax error", code::SYNTAX_ERROR),
    ("there is no table named", code::UNDEFINED_TABLE),
    ("already exists", code::DUPLICATE_TABLE),
    ("another session has changed ", code::SERIALIZATION_FAILURE),
    ("permission denied: ", code::INSUFFICIENT_PRIVILEGE),
    ("no room to save", code::DISK_FULL),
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
pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// An error, or a notice, which has the same shape.
#[derive(Debug)]
pub(crate) struct Error {
    /// One of [`code`].
    pub(crate) code: &'static str,
    /// What happened, and what to do next.
    pub(crate) message: String,
    /// The position in the client's text, in characters from one.
    pub(crate) position: Option<usize>,
}

impl Error {
    /// An error with no position.
    pub(crate) fn new(code: &'static str, message: impl Into<String>) -> Error {
        Error { code, message: message.into(), position: None }
    }

    /// An error with one of the engine's messages, and the SQLSTATE that fits it, or else `otherwise`.
    pub(crate) fn from_message(message: String, otherwise: &'static str) -> Error {
        // Later lines quote the query, which could contain any phrase.
        let words = message.lines().next().unwrap_or_default().to_lowercase();
        let found = CODES_BY_PHRASE.iter().find(|(phrase, _)| words.contains(phrase));
        Error::new(found.map_or(otherwise, |(_, code)| code), message)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::Permanent(message) => Error::from_message(message, code::SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION),
            Failure::Transient(message) | Failure::Outage(message) | Failure::Damaged(message) => {
                Error::new(code::CANNOT_CONNECT_NOW, message)
            }
        }
    }
}

impl From<Refused> for Error {
    fn from(Refused { status, message, .. }: Refused) -> Self {
        match status {
            StatusCode::FORBIDDEN => Self::new(code::INSUFFICIENT_PRIVILEGE, message),
            StatusCode::TOO_MANY_REQUESTS => Self::new(code::CONFIGURATION_LIMIT_EXCEEDED, message),
            StatusCode::SERVICE_UNAVAILABLE => Failure::Transient(message).into(),
            _ => Failure::Permanent(message).into(),
        }
    }
}

impl From<Unconfirmed> for Error {
    fn from(unconfirmed: Unconfirmed) -> Self {
        match unconfirmed {
            Unconfirmed::Revoked => Self::new(code::INVALID_PASSWORD, "the token was revoked"),
            Unconfirmed::Unreachable(failure) => failure.into(),
        }
    }
}
