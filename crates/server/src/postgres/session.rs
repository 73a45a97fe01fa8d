//! One client's messages: simple queries, and the steps of prepared ones.
//!
//! Invariant: after an error nothing is done until the client is back in step. No portal outlives its transaction.

use std::collections::HashMap;

use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::data::ParameterDescription;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Parse, ParseComplete, TARGET_TYPE_BYTE_STATEMENT as STATEMENT,
};
use pgwire::messages::response::{ReadyForQuery, TransactionStatus};
use tokio::sync::watch;
use tokio::time::Instant;

use super::Server;
use super::error::{Error, Result, code};
use super::parameters::literal;
use super::portal::Portal;
use super::settings::{Settings, Standing};
use super::statement::{Kind, Statement};
use super::types::{Field, Format, Type};
use super::wire::Wire;
use crate::auth::Caller;

/// A longer text is split on a compute thread, so as not to hold up the network's.
const SHORT_TEXT_BYTES: usize = 16 << 10;

/// A session's prepared statements, and its portals, may each hold this much SQL.
const HELD_BYTES_MAX: usize = 4 << 20;
/// What each counts for besides.
const ENTRY_BYTES: usize = 1 << 10;

pub(super) struct Session<'a> {
    pub(super) server: &'a Server,
    pub(super) wire: &'a mut Wire,
    pub(super) caller: &'a Caller,
    pub(super) number: i32,
    pub(super) settings: Settings,
    pub(super) statements: HashMap<String, Prepared>,
    pub(super) portals: HashMap<String, Portal>,
    pub(super) cancelled: watch::Receiver<()>,
    /// When the statement that is being executed has had its time.
    pub(super) deadline: Option<Instant>,
}

pub(super) struct Prepared {
    statement: Statement,
    bytes: usize,
    parameters: Vec<Type>,
    /// Its columns, once the client has been told them.
    fields: Option<Vec<Field>>,
}

impl<'a> Session<'a> {
    pub(super) fn new(
        server: &'a Server,
        wire: &'a mut Wire,
        caller: &'a Caller,
        number: i32,
        settings: Settings,
        cancelled: watch::Receiver<()>,
    ) -> Session<'a> {
        let (statements, portals) = (HashMap::new(), HashMap::new());
        Session { server, wire, caller, number, settings, statements, portals, cancelled, deadline: None }
    }

    /// Serves the client until it leaves. An error ends the connection.
    pub(super) async fn run(mut self) -> Result<()> {
        loop {
            self.put_ready();
            self.wire.flush().await?;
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
                let (is_simple, is_flush) =
                    (matches!(request, Request::Query(_)), matches!(request, Request::Flush(_)));
                if let Err(error) = self.handle(request).await {
                    self.wire.report("ERROR", error);
                    self.settings.fail();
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

    fn put_ready(&mut self) {
        let status = match self.settings.standing() {
            Standing::Open => TransactionStatus::Transaction,
            Standing::Failed => TransactionStatus::Error,
            Standing::Idle => {
                self.portals.clear();
                TransactionStatus::Idle
            }
        };
        self.wire.put(ReadyForQuery::new(status));
    }

    async fn handle(&mut self, request: Request) -> Result<()> {
        self.start_the_clock();
        match request {
            Request::Query(query) => self.run_simple(query.query).await?,
            Request::Parse(parse) => self.prepare(parse).await?,
            Request::Bind(bind) => self.bind(bind)?,
            Request::Describe(it) if it.target_type == STATEMENT => self.describe(it.name.unwrap_or_default()).await?,
            Request::Describe(describe) => {
                let (name, mut portal) = self.take_portal(describe.name)?;
                self.put_description(&mut portal).await?;
                self.portals.insert(name, portal);
            }
            Request::Execute(execute) => {
                let (name, mut portal) = self.take_portal(execute.name)?;
                self.execute(&mut portal, u64::try_from(execute.max_rows).ok().filter(|&rows| rows > 0)).await?;
                self.portals.insert(name, portal);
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

    fn start_the_clock(&mut self) {
        self.deadline = self.settings.statement_timeout().and_then(|limit| Instant::now().checked_add(limit));
    }

    async fn split(&self, text: String) -> Result<Vec<Statement>> {
        if text.len() <= SHORT_TEXT_BYTES {
            return Statement::split(&text);
        }
        self.server.compute.run(move || Statement::split(&text)).await?
    }

    async fn run_simple(&mut self, text: String) -> Result<()> {
        for statement in self.split(text).await? {
            self.start_the_clock();
            let mut portal = Portal::new(&statement, &[], Vec::new())?;
            if !self.fields_of(&mut portal).await?.is_empty() {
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
        let (name, bytes) = (parse.name.unwrap_or_default(), parse.query.len());
        self.statements.remove(&name);
        check_room("prepared statements", self.statements.values().map(|it| it.bytes).chain([bytes]))?;
        let Ok([statement]) = <[_; 1]>::try_from(self.split(parse.query).await?) else {
            return Err(Error::new(code::SYNTAX_ERROR, "only one statement can be prepared at a time"));
        };
        let given = |index: usize| parse.type_oids.get(index).and_then(|&oid| Type::with_oid(oid));
        let mut parameters = statement.default_types();
        parameters.resize(parameters.len().max(parse.type_oids.len()), Type::TEXT);
        let mut planned = HashMap::new();
        if statement.kind != Kind::Catalog && (0..parameters.len()).any(|index| given(index).is_none()) {
            // If the query is at fault, that is said once it has its values.
            let sql = statement.bind(&[])?.sql;
            planned = self.server.runner.jobs.parameter_types(&self.caller.user, sql).await.unwrap_or_default();
        }
        for (index, of) in parameters.iter_mut().enumerate() {
            let planned = planned.get(&format!("${}", index + 1)).map(|sql_type| Type::of(sql_type));
            *of = given(index).or(planned).unwrap_or(*of);
        }
        self.statements.insert(name, Prepared { statement, bytes, parameters, fields: None });
        self.wire.put(ParseComplete::new());
        Ok(())
    }

    fn bind(&mut self, bind: Bind) -> Result<()> {
        let Prepared { statement, parameters, fields, .. } = self.prepared(&bind.statement_name.unwrap_or_default())?;
        if bind.parameters.len() != parameters.len() {
            let why = format!("{} values came for {} parameters", bind.parameters.len(), parameters.len());
            return Err(Error::new(code::PROTOCOL_VIOLATION, why));
        }
        let values = bind.parameters.iter().zip(Format::each(&bind.parameter_format_codes, parameters.len())?);
        let literals = values.zip(parameters).map(|((value, format), of)| literal(value.as_deref(), *of, format));
        let mut portal =
            Portal::new(statement, &literals.collect::<Result<Vec<_>>>()?, bind.result_column_format_codes)?;
        portal.fields = fields.clone();
        self.keep_portal(bind.portal_name.unwrap_or_default(), portal)?;
        self.wire.put(BindComplete::new());
        Ok(())
    }

    /// A statement's columns are those that it has when every parameter is NULL.
    async fn describe(&mut self, name: String) -> Result<()> {
        let Prepared { statement, parameters, .. } = self.prepared(&name)?;
        let nulls = parameters.iter().map(|&of| literal(None, of, Format::Text)).collect::<Result<Vec<_>>>()?;
        let (mut portal, oids) =
            (Portal::new(statement, &nulls, Vec::new())?, parameters.iter().map(|of| of.oid()).collect());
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

    pub(super) fn keep_portal(&mut self, name: String, portal: Portal) -> Result<()> {
        self.portals.remove(&name);
        check_room("portals", self.portals.values().chain([&portal]).map(|it| it.bound.sql.len()))?;
        self.portals.insert(name, portal);
        Ok(())
    }

    /// A portal that fails is not put back.
    pub(super) fn take_portal(&mut self, name: Option<String>) -> Result<(String, Portal)> {
        let name = name.unwrap_or_default();
        let unknown = || Error::new(code::INVALID_CURSOR_NAME, format!("portal {name:?} does not exist"));
        self.portals.remove_entry(&name).ok_or_else(unknown)
    }
}

fn check_room(things: &str, sizes: impl Iterator<Item = usize>) -> Result<()> {
    let fits = sizes.map(|bytes| bytes + ENTRY_BYTES).sum::<usize>() <= HELD_BYTES_MAX;
    let full =
        || Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, format!("this session has too many {things}; close some"));
    fits.then_some(()).ok_or_else(full)
}
