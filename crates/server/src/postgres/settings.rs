//! A session's settings, and its transaction.
//!
//! Invariant: a setting lasts exactly as long as it would in PostgreSQL. An `until_error` that outlived its `SET LOCAL`
//! would give estimates to the next user of a pooled connection.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::{Fraction, Options, TimeZone};

use super::command::Modes;
use super::error::{Error, Result, code};
use super::supported_settings;
use crate::auth::Caller;

const UNTIL_ERROR: &str = "firstlight.until_error";
const REUSE: &str = "firstlight.reuse";
const INTERVALS: &str = "firstlight.intervals";
/// An engine of SQLAlchemy gives no name, but begins with this. Superset, which uses it, charts only its own columns.
const SQLALCHEMY_PROBE: &str = "select pg_catalog.version()";
const TIME_ZONE: &str = "timezone";
const STATEMENT_TIMEOUT: &str = "statement_timeout";
const ISOLATION: &str = "transaction_isolation";
const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
const READ_ONLY: &str = "transaction_read_only";
const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";

/// The settings that clients are sent as `ParameterStatus` when they connect. These never change.
const REPORTED: [(&str, &str); 9] = [
    ("server_version", "16.0"),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("is_superuser", "off"),
    ("in_hot_standby", "off"),
];

const DEFAULTS: [(&str, &str); 17] = [
    // Off by default: see `Options::until_error` in crates/model/src/plan.rs.
    (UNTIL_ERROR, "off"),
    // Off by default: see `Grant::intervals` in crates/model/src/access.rs.
    (INTERVALS, "off"),
    (REUSE, "on"),
    (STATEMENT_TIMEOUT, "0"),
    (TIME_ZONE, "UTC"),
    ("application_name", ""),
    ("default_table_access_method", "heap"),
    (DEFAULT_ISOLATION, "read committed"),
    ("extra_float_digits", "1"),
    ("jit", "off"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("search_path", "public"),
    ("server_version_num", "160000"),
    (ISOLATION, "read committed"),
    (READ_ONLY, "off"),
    (DEFAULT_READ_ONLY, "off"),
];

const SETTINGS_BYTES_MAX: usize = 16 << 10;
const SAVEPOINT_NAME_BYTES_MAX: usize = 256;
const SAVEPOINTS_MAX: usize = 64;

/// Where a session is in its transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TransactionState {
    /// Outside any transaction block.
    Idle,
    /// Inside a transaction block.
    Open,
    /// Inside a transaction block that has had an error, and must be rolled back.
    Failed,
}

/// The settings of one session.
#[derive(Clone)]
pub(crate) struct SessionSettings {
    /// What `RESET` goes back to.
    initial: BTreeMap<String, String>,
    current: Overrides,
    /// The overrides as the last transaction left them. The statements of one message are an implicit transaction.
    committed: Overrides,
    /// The overrides as they were at `BEGIN`, and then at each named savepoint. Empty outside a transaction.
    savepoints: Vec<(String, Overrides)>,
    has_failed: bool,
    /// The token's `until_error`, unless the client has asked for its own when connecting.
    token_error: Option<String>,
    /// Whether the client is known to drop notices, and columns that it did not ask for.
    drops_marks: bool,
}

/// What a savepoint restores: what `SET` and `SET LOCAL` have changed, and how far the transaction's edits had got.
#[derive(Clone, Default)]
struct Overrides {
    session: BTreeMap<String, String>,
    local: BTreeMap<String, String>,
    edit_count: usize,
}

impl SessionSettings {
    /// The defaults, overridden by the token's settings, and then by the startup message's parameters or its `options`.
    pub(crate) fn new(caller: &Caller, asked: &BTreeMap<String, String>) -> Result<SessionSettings> {
        let initial = DEFAULTS.iter().chain(&REPORTED).map(|(name, value)| (name.to_lowercase(), (*value).to_owned()));
        let mut settings = SessionSettings {
            initial: initial.collect(),
            current: Overrides::default(),
            committed: Overrides::default(),
            savepoints: Vec::new(),
            has_failed: false,
            token_error: caller.until_error.map(String::from),
            drops_marks: false,
        };
        settings.initial.extend(settings.token_error.clone().map(|error| (UNTIL_ERROR.to_owned(), error)));
        settings.initial.extend(caller.intervals.then(|| (INTERVALS.to_owned(), "on".to_owned())));
        let options = asked.get("options").into_iter().flat_map(|options| options.split_whitespace());
        let options = options.filter_map(|it| it.trim_start_matches("-c").trim_start_matches("--").split_once('='));
        // Only the last value of each counts, so that `options` can overrule the time zone that JDBC always sends.
        let asked = asked.iter().map(|(name, value)| (&**name, &**value)).chain(options);
        let asked: BTreeMap<_, _> = asked.map(|(name, value)| (name.to_lowercase().replace('-', "_"), value)).collect();
        settings.token_error.take_if(|_| asked.contains_key(UNTIL_ERROR));
        for (name, value) in asked {
            if !["user", "database", "options"].contains(&&*name) {
                settings.set(&name, Some(value), false)?;
            }
        }
        // As in PostgreSQL, `RESET` goes back to what the startup message asked for.
        settings.initial.append(&mut settings.current.session);
        Ok(settings)
    }

    /// What a client is told when it connects.
    pub(crate) fn reported(&self) -> impl Iterator<Item = (&str, &str)> {
        let asked = ["application_name", DEFAULT_READ_ONLY].map(|name| self.get(name).map(|value| (name, value)));
        REPORTED.into_iter().chain(asked.into_iter().flatten())
    }

    /// The value of a setting, by its name in lower case.
    pub(crate) fn get(&self, name: &str) -> Result<&str> {
        if name == ISOLATION {
            return Ok(self.isolation());
        }
        let value =
            [&self.current.local, &self.current.session, &self.initial].into_iter().find_map(|layer| layer.get(name));
        let unknown = || Error::new(code::UNDEFINED_OBJECT, format!("there is no setting {name}; SHOW ALL lists them"));
        value.map(String::as_str).ok_or_else(unknown)
    }

    /// Every setting.
    pub(crate) fn all(&self) -> BTreeMap<String, String> {
        let isolation = (ISOLATION.to_owned(), self.isolation().to_owned());
        [&self.initial, &self.current.session, &self.current.local]
            .into_iter()
            .flat_map(Clone::clone)
            .chain([isolation])
            .collect()
    }

    /// Sets a setting, or resets it if `asked` is `None`.
    pub(crate) fn set(&mut self, name: &str, asked: Option<&str>, is_local: bool) -> Result<()> {
        let value = asked.or(self.initial.get(name).map(String::as_str)).unwrap_or_default().to_owned();
        let invalid = |why| Error::new(code::INVALID_PARAMETER_VALUE, format!("cannot set {name}: {why}"));
        match name {
            UNTIL_ERROR => drop(fraction(&value).map_err(invalid)?),
            INTERVALS | REUSE | READ_ONLY | DEFAULT_READ_ONLY => {
                supported_settings::switch(&value).ok_or_else(|| invalid("it is on or off".into()))?;
            }
            STATEMENT_TIMEOUT => drop(duration(&value).map_err(invalid)?),
            _ if name.starts_with("firstlight.") => {
                return Err(invalid(format!("there are only {UNTIL_ERROR}, {INTERVALS} and {REUSE}")));
            }
            _ => asked.map_or(Ok(()), |value| supported_settings::check(name, value))?,
        }
        let value = match name {
            TIME_ZONE if supported_settings::is_utc(&value) => "UTC".to_owned(),
            TIME_ZONE => value.parse::<TimeZone>().map_or(value, String::from),
            ISOLATION | DEFAULT_ISOLATION => value.trim().to_lowercase(),
            _ => value,
        };
        // The check above lets these be set only to what they already are, so there is nothing to store.
        if REPORTED.iter().any(|(fixed, _)| fixed.eq_ignore_ascii_case(name)) {
            return Ok(());
        }
        let held: usize = self.all().iter().map(|(name, value)| name.len() + value.len()).sum();
        if held + name.len() + value.len() > SETTINGS_BYTES_MAX {
            return Err(Error::new(
                code::CONFIGURATION_LIMIT_EXCEEDED,
                "this session has too many settings; RESET ALL",
            ));
        }
        self.current.local.remove(name);
        let layer = if is_local || name == ISOLATION { &mut self.current.local } else { &mut self.current.session };
        layer.insert(name.to_owned(), value);
        Ok(())
    }

    /// `RESET ALL`. A transaction keeps its isolation level, and stays read-only if it is.
    pub(crate) fn reset_all(&mut self) {
        let kept = Modes {
            is_read_only: self.is_read_only().then_some(true),
            isolation: self.current.local.remove(ISOLATION),
        };
        self.current = Overrides { edit_count: self.current.edit_count, ..Overrides::default() };
        self.set_modes(&kept);
    }

    /// Sets these modes for the rest of the transaction.
    pub(crate) fn set_modes(&mut self, modes: &Modes) {
        let value = modes.is_read_only.map(|is_on| if is_on { "on" } else { "off" });
        self.current.local.extend(value.map(|value| (READ_ONLY.to_owned(), value.to_owned())));
        self.current.local.extend(modes.isolation.clone().map(|level| (ISOLATION.to_owned(), level)));
    }

    /// Sets them for later transactions.
    pub(crate) fn set_default_modes(&mut self, modes: &Modes) -> Result<()> {
        if let Some(is_on) = modes.is_read_only {
            self.set(DEFAULT_READ_ONLY, Some(if is_on { "on" } else { "off" }), false)?;
        }
        modes.isolation.as_deref().map_or(Ok(()), |level| self.set(DEFAULT_ISOLATION, Some(level), false))
    }

    /// The level that the transaction has asked for, or else the default as it was when the transaction began.
    fn isolation(&self) -> &str {
        let asked = self.current.local.get(ISOLATION).or(self.committed.session.get(DEFAULT_ISOLATION));
        asked.unwrap_or(&self.initial[DEFAULT_ISOLATION])
    }

    /// Whether the level is `REPEATABLE READ`.
    pub(crate) fn repeats_reads(&self) -> bool {
        self.isolation() == "repeatable read"
    }

    /// Whether the session has asked that its statements change nothing.
    pub(crate) fn is_read_only(&self) -> bool {
        let is_on = |name| self.get(name).is_ok_and(|value| supported_settings::switch(value) == Some(true));
        // A transaction that began read-only stays so, whatever it does to the default.
        let first_default = self.committed.session.get(DEFAULT_READ_ONLY).or(self.initial.get(DEFAULT_READ_ONLY));
        let began_so = first_default.is_some_and(|value| supported_settings::switch(value) == Some(true));
        is_on(READ_ONLY) || !self.current.local.contains_key(READ_ONLY) && (began_so || is_on(DEFAULT_READ_ONLY))
    }

    /// How many of the transaction's edits to the catalog stand.
    pub(crate) fn edit_count(&self) -> usize {
        self.current.edit_count
    }

    pub(crate) fn set_edit_count(&mut self, count: usize) {
        self.current.edit_count = count;
    }

    /// How tight an estimate must be to serve as the answer, if one may. A client that has only its token's setting
    /// has not asked for estimates, and may well ignore their notice. So it gets them only if their rows are marked too.
    pub(crate) fn until_error(&self) -> Option<Fraction> {
        let value = self.get(UNTIL_ERROR).ok()?;
        let is_marked = self.wants_intervals() && !self.drops_marks;
        fraction(value).ok()?.filter(|_| is_marked || self.token_error.as_deref() != Some(value))
    }

    /// Learns what it can of the client from the text of one of its statements.
    pub(crate) fn note_statement(&mut self, sql: &str) {
        self.drops_marks |= sql == SQLALCHEMY_PROBE;
    }

    /// Whether answers have their intervals and coverage as further columns.
    pub(crate) fn wants_intervals(&self) -> bool {
        self.get(INTERVALS).is_ok_and(|value| supported_settings::switch(value) == Some(true))
    }

    /// The options of the jobs that the session submits.
    pub(crate) fn job_options(&self) -> Options {
        let time_zone = self.time_zone().parse::<TimeZone>().ok().filter(|zone| !zone.is_utc());
        let reuse = self.get(REUSE).is_ok_and(|value| supported_settings::switch(value) == Some(true));
        Options { until_error: self.until_error(), time_zone, reuse, ..Options::default() }
    }

    /// The session's time zone. All of UTC's names are given as `UTC`.
    pub(crate) fn time_zone(&self) -> &str {
        self.get(TIME_ZONE).unwrap_or("UTC")
    }

    /// How long a statement may take, if there is a limit.
    pub(crate) fn statement_timeout(&self) -> Option<Duration> {
        duration(self.get(STATEMENT_TIMEOUT).ok()?).ok().filter(|limit| !limit.is_zero())
    }

    /// Where the session is in its transaction.
    pub(crate) fn transaction_state(&self) -> TransactionState {
        match (self.savepoints.is_empty(), self.has_failed) {
            (true, _) => TransactionState::Idle,
            (false, false) => TransactionState::Open,
            (false, true) => TransactionState::Failed,
        }
    }

    /// Notes that a statement has failed.
    pub(crate) fn fail(&mut self) {
        self.has_failed = !self.savepoints.is_empty();
        if !self.has_failed {
            self.end(false);
        }
    }

    /// Opens a transaction, unless one is open.
    pub(crate) fn begin(&mut self) {
        if self.savepoints.is_empty() {
            self.savepoints.push((String::new(), self.committed.clone()));
        }
    }

    /// Ends the transaction, and returns whether it was committed. A failed one is rolled back even on `COMMIT`.
    pub(crate) fn end(&mut self, commit: bool) -> bool {
        let is_committed = !std::mem::take(&mut self.has_failed) && commit;
        self.savepoints.clear();
        self.current.local.clear();
        match is_committed {
            true => self.committed = self.current.clone(),
            false => self.current = self.committed.clone(),
        }
        is_committed
    }

    /// `SAVEPOINT`.
    pub(crate) fn save(&mut self, name: &str) -> Result<()> {
        if self.savepoints.is_empty() {
            return Err(Error::new(code::INVALID_SAVEPOINT_SPECIFICATION, "a savepoint needs a transaction"));
        }
        if name.len() > SAVEPOINT_NAME_BYTES_MAX {
            return Err(Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, "the savepoint's name is too long"));
        }
        // Some drivers make a savepoint before each statement and release none, so the oldest is forgotten.
        if self.savepoints.len() > SAVEPOINTS_MAX {
            self.savepoints.remove(1);
        }
        self.savepoints.push((name.to_owned(), self.current.clone()));
        Ok(())
    }

    /// `RELEASE`.
    pub(crate) fn release(&mut self, name: &str) -> Result<()> {
        self.savepoints.truncate(self.index_of(name)?);
        Ok(())
    }

    /// `ROLLBACK TO`.
    pub(crate) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let index = self.index_of(name)?;
        self.savepoints.truncate(index + 1);
        self.current = self.savepoints[index].1.clone();
        self.has_failed = false;
        Ok(())
    }

    fn index_of(&self, name: &str) -> Result<usize> {
        let index = self.savepoints.iter().rposition(|(mark, _)| mark == name).filter(|&index| index > 0);
        index.ok_or_else(|| Error::new(code::INVALID_SAVEPOINT_SPECIFICATION, format!("there is no savepoint {name}")))
    }
}

fn fraction(text: &str) -> Result<Option<Fraction>, String> {
    if ["", "0", "off"].contains(&text) { Ok(None) } else { text.parse().map(Some) }
}

/// Parses a timeout. As in PostgreSQL, a bare number is in milliseconds.
fn duration(text: &str) -> Result<Duration, String> {
    text.parse().map(Duration::from_millis).or_else(|_| humantime::parse_duration(text)).map_err(|why| why.to_string())
}
