//! One client's session: the simple query protocol, and the extended one's Parse, Bind, Describe and Execute.
//!
//! Invariant: after an error, messages are skipped until the client's next Sync. No portal outlives its transaction.

mod changes;
mod commands;
mod inference;
mod portal;
mod snapshot;

use std::collections::{BTreeMap, HashMap};

use firstlight_model::saved::{Edit, SavedId};
use firstlight_node::api::{CatalogApi, ComputeApi};
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::data::ParameterDescription;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Parse, ParseComplete, TARGET_TYPE_BYTE_STATEMENT as STATEMENT,
};
use pgwire::messages::response::{ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use tokio::sync::watch;
use tokio::time::Instant;

use self::inference::Inference;
use self::portal::Portal;
use self::snapshot::Snapshot;
use crate::admission::holdings::Holding;
use crate::admission::places::Places;
use crate::auth::Caller;
use crate::postgres::answer::JobRunner;
use crate::postgres::error::{Error, Result, code};
use crate::postgres::parameters::literal;
use crate::postgres::settings::{SessionSettings, TransactionState};
use crate::postgres::statement::{Statement, StatementKind};
use crate::postgres::types::{Field, Type, WireFormat};
use crate::postgres::wire::{EXEMPT_BYTES, Wire, too_much_held};

/// A longer text is tokenized on a compute thread, so as not to stall the network runtime.
const SHORT_TEXT_BYTES: usize = 16 << 10;

/// How much SQL a session may hold in prepared statements, and again in portals.
const HELD_BYTES_MAX: usize = 4 << 20;
/// The overhead that is counted for each statement or portal, so that empty ones are limited too.
const ENTRY_BYTES: usize = 1 << 10;

/// The parts of the node that sessions run their statements on.
pub(super) struct Backend {
    pub(super) runner: JobRunner,
    pub(super) catalog: CatalogApi,
    pub(super) compute: ComputeApi,
    /// Catalog queries are not jobs, so `--max-jobs` does not limit them. This does.
    pub(super) catalog_permits: Places,
}

/// The state of one client that has logged in.
pub(super) struct Session<'a> {
    backend: &'a Backend,
    wire: &'a mut Wire,
    caller: &'a Caller,
    /// The session's process id, as `pg_backend_pid()` gives it.
    number: i32,
    settings: SessionSettings,
    /// The time zone that the client was last told of.
    reported_zone: String,
    /// The drafts that are this session's temporary views and tables.
    temporary: BTreeMap<String, SavedId>,
    /// The names that each temporary view reads as `public.NAME`.
    public_reads: BTreeMap<String, Vec<String>>,
    /// What the open transaction will do to the catalog.
    uncommitted: Vec<Edit>,
    /// Whether it is running a message of several statements. Even with no `BEGIN`, those are one transaction.
    is_in_script: bool,
    /// Whether a change is under way that may take effect even if the session ends now.
    pub(super) is_changing: bool,
    statements: HashMap<String, Prepared>,
    portals: HashMap<String, Portal>,
    /// What the open transaction has seen, if it is `REPEATABLE READ`.
    snapshot: Option<Snapshot>,
    /// The statements' and the portals' part of what all this user's sessions hold.
    holding: Holding,
    /// Changes when a `CancelRequest` for this session arrives.
    cancelled: watch::Receiver<()>,
    /// When the running statement reaches its `statement_timeout`.
    deadline: Option<Instant>,
}

/// A statement that the client has prepared with Parse.
struct Prepared {
    statement: Statement,
    bytes: usize,
    parameters: Vec<Type>,
    /// The indexes of the parameters whose types can be inferred only once the others have values.
    undecided: Vec<usize>,
    /// The statement's columns, once the client has been told them. Every later execution must match.
    fields: Option<Vec<Field>>,
    /// The columns of its portal that was last described. JDBC keeps those, and stops asking.
    portal_fields: Option<Vec<Field>>,
}

impl<'a> Session<'a> {
    pub(super) fn new(
        backend: &'a Backend,
        wire: &'a mut Wire,
        caller: &'a Caller,
        number: i32,
        settings: SessionSettings,
        cancelled: watch::Receiver<()>,
    ) -> Session<'a> {
        let (reported_zone, temporary, uncommitted, statements, portals) = Default::default();
        let holding = backend.runner.quotas.sessions.open(&caller.user);
        Session {
            backend,
            wire,
            caller,
            number,
            settings,
            reported_zone,
            temporary,
            public_reads: BTreeMap::new(),
            uncommitted,
            is_in_script: false,
            is_changing: false,
            statements,
            portals,
            snapshot: None,
            holding,
            cancelled,
            deadline: None,
        }
    }

    /// Serves the client until it leaves. An error ends the connection.
    pub(super) async fn run(&mut self) -> Result<()> {
        loop {
            self.put_ready();
            self.wire.flush().await?;
            // One round of this loop serves a simple query, or a pipeline of extended messages up to its Sync.
            let (mut is_first, mut has_failed) = (true, false);
            loop {
                let request = match self.wire.next().await? {
                    None | Some(Request::Terminate(_)) => return Ok(()),
                    Some(Request::Sync(_)) => break,
                    Some(request) => request,
                };
                if std::mem::take(&mut is_first) {
                    // A cancel that came too late for one statement must not hit the next.
                    self.cancelled.mark_unchanged();
                }
                if has_failed {
                    continue;
                }
                let is_simple = matches!(request, Request::Query(_));
                let is_flush = matches!(request, Request::Flush(_));
                if let Err(error) = self.handle(request).await {
                    self.wire.report("ERROR", error);
                    self.settings.fail();
                    if self.settings.transaction_state() == TransactionState::Idle {
                        self.end_reads(false);
                    }
                    has_failed = true;
                }
                if is_simple {
                    break;
                }
                if is_flush || has_failed || self.wire.is_full() {
                    self.wire.flush().await?;
                }
            }
        }
    }

    /// Buffers `ReadyForQuery`. Outside a transaction block this commits the implicit one, and ends its portals.
    fn put_ready(&mut self) {
        let status = match self.settings.transaction_state() {
            TransactionState::Open => TransactionStatus::Transaction,
            TransactionState::Failed => TransactionStatus::Error,
            TransactionState::Idle => {
                self.settings.end(true);
                self.end_reads(true);
                TransactionStatus::Idle
            }
        };
        if self.reported_zone != self.settings.time_zone() {
            self.reported_zone = self.settings.time_zone().to_owned();
            self.wire.put(ParameterStatus::new("TimeZone".to_owned(), self.reported_zone.clone()));
        }
        // This only refunds what has been closed.
        _ = self.charge_with(0);
        self.wire.put(ReadyForQuery::new(status));
    }

    async fn handle(&mut self, request: Request) -> Result<()> {
        self.restart_statement_timeout();
        match request {
            Request::Query(query) => self.run_simple(query.query).await?,
            Request::Parse(parse) => self.prepare(parse).await?,
            Request::Bind(bind) => self.bind(bind).await?,
            Request::Describe(it) if it.target_type == STATEMENT => self.describe(it.name.unwrap_or_default()).await?,
            Request::Describe(describe) => {
                let (name, mut portal) = self.take_portal(describe.name)?;
                self.put_description(&mut portal).await?;
                if let Some(prepared) = portal.bound_from.take().and_then(|name| self.statements.get_mut(&name)) {
                    prepared.portal_fields = portal.fields.clone();
                }
                self.suspend(name, portal)?;
            }
            Request::Execute(execute) => {
                let (name, mut portal) = self.take_portal(execute.name)?;
                if let Some(prepared) = portal.bound_from.take().and_then(|name| self.statements.get(&name)) {
                    portal.fields = portal.fields.or_else(|| prepared.portal_fields.clone());
                }
                self.execute(&mut portal, u64::try_from(execute.max_rows).ok().filter(|&rows| rows > 0)).await?;
                self.suspend(name, portal)?;
            }
            Request::Close(close) => {
                match (close.target_type, close.name.unwrap_or_default()) {
                    (STATEMENT, name) => drop(self.statements.remove(&name)),
                    (_, name) => drop(self.portals.remove(&name)),
                }
                self.wire.put(CloseComplete::new());
            }
            _ => {}
        }
        Ok(())
    }

    fn restart_statement_timeout(&mut self) {
        self.deadline = self.settings.statement_timeout().and_then(|limit| Instant::now().checked_add(limit));
    }

    async fn split(&mut self, text: String) -> Result<Vec<Statement>> {
        self.settings.note_statement(&text);
        if text.len() <= SHORT_TEXT_BYTES {
            return Statement::split(&text);
        }
        self.backend.compute.run(move || Statement::split(&text)).await?
    }

    async fn run_simple(&mut self, text: String) -> Result<()> {
        let statements = self.split(text).await?;
        self.is_in_script = statements.len() > 1;
        let mut outcome = self.run_each(statements).await;
        if self.settings.transaction_state() == TransactionState::Idle && !self.uncommitted.is_empty() {
            let ended = self.end_transaction(outcome.is_ok()).await;
            outcome = outcome.and(ended.map(drop));
        }
        self.is_in_script = false;
        outcome
    }

    async fn run_each(&mut self, statements: Vec<Statement>) -> Result<()> {
        for statement in statements {
            self.restart_statement_timeout();
            let mut portal = Portal::new(&statement, &[], Vec::new())?;
            if !self.fields_of(&mut portal).await?.is_empty() && statement.copy.is_none() {
                self.put_description(&mut portal).await?;
            }
            self.execute(&mut portal, None).await?;
            if self.wire.is_full() {
                self.wire.flush().await?;
            }
        }
        Ok(())
    }

    async fn prepare(&mut self, parse: Parse) -> Result<()> {
        let name = parse.name.unwrap_or_default();
        self.statements.remove(&name);
        let text_bytes = name.len() + parse.query.len();
        let Ok([statement]) = <[_; 1]>::try_from(self.split(parse.query).await?) else {
            return Err(Error::new(code::SYNTAX_ERROR, "only one statement can be prepared at a time"));
        };
        // A parameter has the type that the client gave, or else the one that the planner infers, or else the default.
        let given = |index: usize| parse.type_oids.get(index).and_then(|&oid| Type::with_oid(oid));
        let mut parameters = statement.default_types();
        parameters.resize(parameters.len().max(parse.type_oids.len()), Type::TEXT);
        let bytes = text_bytes + size_of_val(&parameters[..]);
        check_capacity("prepared statements", self.statements.values().map(|it| it.bytes).chain([bytes]))?;
        self.charge_with(bytes)?;
        for (index, pg_type) in parameters.iter_mut().enumerate() {
            *pg_type = given(index).unwrap_or(*pg_type);
        }
        let untyped = Vec::from_iter((0..parameters.len()).filter(|&index| given(index).is_none()));
        let undecided = self.inference(&statement).without_values(&mut parameters, untyped).await?;
        let prepared = Prepared { statement, bytes, parameters, undecided, fields: None, portal_fields: None };
        self.statements.insert(name, prepared);
        self.wire.put(ParseComplete::new());
        Ok(())
    }

    fn inference<'b>(&self, statement: &'b Statement) -> Inference<'b> {
        Inference { statement, jobs: self.runner().jobs, user: self.caller.user.clone() }
    }

    async fn bind(&mut self, bind: Bind) -> Result<()> {
        let name = bind.statement_name.unwrap_or_default();
        let Prepared { statement, parameters, undecided, fields, .. } = self.prepared(&name)?;
        if bind.parameters.len() != parameters.len() {
            let why = format!("{} values came for {} parameters", bind.parameters.len(), parameters.len());
            return Err(Error::new(code::PROTOCOL_VIOLATION, why));
        }
        let values = Vec::from_iter(
            bind.parameters
                .iter()
                .map(Option::as_deref)
                .zip(WireFormat::each(&bind.parameter_format_codes, parameters.len())?),
        );
        let literals = self.inference(statement).literals(&values, parameters, undecided).await?;
        let mut portal = Portal::new(statement, &literals, bind.result_column_format_codes)?;
        portal.fields = fields.clone();
        portal.bound_from = (statement.kind == StatementKind::Query).then_some(name);
        self.keep_portal(bind.portal_name.unwrap_or_default(), portal)?;
        self.wire.put(BindComplete::new());
        Ok(())
    }

    /// Describes a prepared statement. Its columns are found by planning it with NULL for every parameter.
    async fn describe(&mut self, name: String) -> Result<()> {
        let Prepared { statement, parameters, .. } = self.prepared(&name)?;
        let nulls =
            parameters.iter().map(|&pg_type| literal(None, pg_type, WireFormat::Text)).collect::<Result<Vec<_>>>()?;
        let mut portal = Portal::new(statement, &nulls, Vec::new())?;
        let oids = parameters.iter().map(|pg_type| pg_type.oid()).collect();
        self.fields_of(&mut portal).await?;
        self.wire.put(ParameterDescription::new(oids));
        self.put_description(&mut portal).await?;
        self.statements.entry(name).and_modify(|prepared| prepared.fields = portal.fields);
        Ok(())
    }

    fn prepared(&self, name: &str) -> Result<&Prepared> {
        let unknown =
            || Error::new(code::INVALID_SQL_STATEMENT_NAME, format!("prepared statement {name:?} does not exist"));
        self.statements.get(name).ok_or_else(unknown)
    }

    fn keep_portal(&mut self, name: String, portal: Portal) -> Result<()> {
        self.portals.remove(&name);
        let portals = self.portals.iter().chain([(&name, &portal)]);
        check_capacity("portals", portals.map(|(name, portal)| name.len() + portal.bytes()))?;
        self.charge_with(name.len() + portal.bytes())?;
        self.suspend(name, portal)
    }

    /// Charges the user for this session's statements and portals, and for `more_bytes`. A few short ones are free.
    fn charge_with(&mut self, more_bytes: usize) -> Result<()> {
        let portals = self.portals.iter().map(|(name, portal)| name.len() + portal.bytes());
        let held = self.statements.values().map(|it| it.bytes).chain(portals).map(|bytes| bytes + ENTRY_BYTES);
        let bytes = (held.sum::<usize>() + more_bytes).saturating_sub(EXEMPT_BYTES);
        self.holding.resize(bytes).then_some(()).ok_or_else(too_much_held)
    }

    /// Removes a portal, to work on it. The caller puts it back only on success, so an error drops it and cancels its
    /// job.
    fn take_portal(&mut self, name: Option<String>) -> Result<(String, Portal)> {
        let name = name.unwrap_or_default();
        let unknown = || Error::new(code::INVALID_CURSOR_NAME, format!("portal {name:?} does not exist"));
        self.portals.remove_entry(&name).ok_or_else(unknown)
    }
}

fn check_capacity(things: &str, sizes: impl Iterator<Item = usize>) -> Result<()> {
    let fits = sizes.map(|bytes| bytes + ENTRY_BYTES).sum::<usize>() <= HELD_BYTES_MAX;
    let full =
        || Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, format!("this session has too many {things}; close some"));
    fits.then_some(()).ok_or_else(full)
}
