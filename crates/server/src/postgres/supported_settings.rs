//! Which settings a client may ask for, apart from those that Firstlight acts on.
//!
//! Invariant: a setting is accepted only if the session then answers as PostgreSQL would with it. Either it already has
//! that value, or it has no bearing on answers. Any other is refused.

use firstlight_model::TimeZone;

use super::error::{Error, Result, code};

/// Settings that cannot change an answer: they tune PostgreSQL's own planner, executor, log or locks. A name that ends
/// in `_` is a prefix.
const HARMLESS: [&str; 22] = [
    "application_name",
    "check_function_bodies",
    "client_min_messages",
    "cursor_tuple_fraction",
    "default_transaction_deferrable",
    "effective_cache_size",
    "enable_",
    "escape_string_warning",
    "idle_in_transaction_session_timeout",
    "idle_session_timeout",
    "jit",
    "jit_",
    "lc_messages",
    "lock_timeout",
    "log_",
    "max_parallel_workers_per_gather",
    "plan_cache_mode",
    "random_page_cost",
    "row_security",
    "synchronous_commit",
    "tcp_",
    "work_mem",
];

const UTC: [&str; 7] = ["utc", "uct", "universal", "zulu", "gmt", "greenwich", "z"];

/// Refuses a setting that would be ignored though it changes answers. `name` is in lower case.
pub(crate) fn check(name: &str, value: &str) -> Result<()> {
    let lowered = value.to_lowercase();
    let asked = lowered.trim();
    let mut words = asked.split([',', ' ']).map(|word| word.trim_matches('"')).filter(|word| !word.is_empty());
    let (is_met, fixed) = match name {
        "timezone" => (is_utc(asked) || value.parse::<TimeZone>().is_ok(), "UTC, or a name such as Asia/Tokyo"),
        // With SQL_ASCII, PostgreSQL converts nothing either.
        "client_encoding" => (["utf8", "unicode", "sqlascii"].contains(&&*asked.replace(['-', '_', '\''], "")), "UTF8"),
        "datestyle" => (words.all(|word| ["iso", "mdy", "us"].contains(&word)), "ISO, MDY"),
        // In PostgreSQL too, these two are the same level.
        "transaction_isolation" | "default_transaction_isolation" => {
            (["read committed", "read uncommitted"].contains(&asked), "read committed")
        }
        "intervalstyle" => (asked == "postgres", "postgres"),
        "bytea_output" => (asked == "hex", "hex"),
        // Below 1, PostgreSQL rounds the floats that it sends.
        "extra_float_digits" => (["1", "2", "3"].contains(&asked), "above 0"),
        "search_path" => (words.any(|schema| schema == "public"), "public"),
        "standard_conforming_strings" | "array_nulls" => (switch(asked) == Some(true), "on"),
        "transform_null_equals" => (switch(asked) == Some(false), "off"),
        // As in PostgreSQL, an application may keep values of its own under names with a dot.
        _ if name.contains('.') || is_harmless(name) => return Ok(()),
        _ => return Err(Error::new(code::FEATURE_NOT_SUPPORTED, format!("the setting {name} is not supported"))),
    };
    if is_met {
        return Ok(());
    }
    let why = format!("cannot set {name} to '{value}': in Firstlight it is always {fixed}");
    Err(Error::new(code::FEATURE_NOT_SUPPORTED, why))
}

/// The value of a setting that is on or off.
pub(crate) fn switch(value: &str) -> Option<bool> {
    match &*value.to_lowercase() {
        "on" | "true" | "yes" | "1" => Some(true),
        "off" | "false" | "no" | "0" => Some(false),
        _ => None,
    }
}

fn is_harmless(name: &str) -> bool {
    HARMLESS.iter().any(|&known| name == known || (known.ends_with('_') && name.starts_with(known)))
}

/// Whether `zone` is one of UTC's names, an offset of zero, or both, as in `Etc/GMT+0`.
pub(crate) fn is_utc(zone: &str) -> bool {
    let zone = zone.trim().to_lowercase();
    let zone = zone.strip_prefix("etc/").unwrap_or(&zone);
    let name = zone.trim_end_matches(['+', '-', '0', ':']);
    UTC.contains(&name) || (name.is_empty() && zone.contains('0'))
}
