//! One client's statements, simple and prepared.
//!
//! Invariant: only executing a statement starts a job, and the job belongs to its portal. So whatever ends the portal
//! ends the job: a cancel, an error, the end of its transaction, or of the connection.

use std::collections::HashMap;

use bytes::BytesMut;
use firstlight_postgres::{
    Bound, Error, Field, Format, Kind, Result, Settings, Standing, Statement, Type, catalog, code, literal, put_value,
};
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::data::{DataRow, FieldDescription, NoData, ParameterDescription, RowDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Parse, ParseComplete, PortalSuspended, TARGET_TYPE_BYTE_STATEMENT as STATEMENT,
};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::Server;
use super::answer::{Answer, Piece, check_types};
use super::wire::Wire;
use crate::access::Caller;
use crate::submit;

/// A session's prepared statements, and its portals, may each hold this much SQL.
const HELD_BYTES_MAX: usize = 4 << 20;
/// What each counts for besides.
const ENTRY_BYTES: usize = 1 << 10;

pub(super) struct Session<'a> {
    server: &'a Server,
    pub(super) wire: &'a mut Wire,
    caller: &'a Caller,
    number: i32,
    pub(super) settings: Settings,
    pub(super) statements: HashMap<String, Prepared>,
    pub(super) portals: HashMap<String, Portal>,
    cancelled: watch::Receiver<()>,
    /// When the statement that is being executed has had its time.
    deadline: Option<Instant>,
}

pub(super) struct Prepared {
    statement: Statement,
    bytes: usize,
    parameters: Vec<Type>,
    /// Its columns, once the client has been told them.
    fields: Option<Vec<Field>>,
}

/// A statement with its values.
pub(super) struct Portal {
    kind: Kind,
    bound: Bound,
    formats: Vec<i16>,
    fields: Option<Vec<Field>>,
    /// Its answer, once it has been asked for.
    source: Option<Source>,
}

enum Source {
    Job(Box<Answer>),
    Ready(std::vec::IntoIter<Vec<Value>>),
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
                // After an error, everything is passed over until the client is back in step.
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
            Request::Query(query) => self.run_simple(&query.query).await?,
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

    async fn run_simple(&mut self, text: &str) -> Result<()> {
        for statement in Statement::split(text)? {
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
        let Ok([statement]) = <[_; 1]>::try_from(Statement::split(&parse.query)?) else {
            return Err(Error::new(code::SYNTAX_ERROR, "only one statement can be prepared at a time"));
        };
        let given = |index: usize| parse.type_oids.get(index).and_then(|&oid| Type::with_oid(oid));
        let mut parameters = statement.default_types();
        parameters.resize(parameters.len().max(parse.type_oids.len()), Type::TEXT);
        let mut planned = HashMap::new();
        if statement.kind == Kind::Query && (0..parameters.len()).any(|index| given(index).is_none()) {
            // If the query is at fault, that is said once it has its values.
            let (context, sql) = (&self.server.context, statement.bind(&[])?.sql);
            planned = submit::parameter_types(context, &self.caller.user, sql).await.unwrap_or_default();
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
        let portal = Portal::new(statement, &literals.collect::<Result<Vec<_>>>()?, bind.result_column_format_codes)?;
        let (name, portal) = (bind.portal_name.unwrap_or_default(), Portal { fields: fields.clone(), ..portal });
        self.portals.remove(&name);
        check_room("portals", self.portals.values().chain([&portal]).map(|it| it.bound.sql.len()))?;
        self.portals.insert(name, portal);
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

    /// A portal that fails is not put back.
    fn take_portal(&mut self, name: Option<String>) -> Result<(String, Portal)> {
        let name = name.unwrap_or_default();
        let unknown = || Error::new(code::INVALID_CURSOR_NAME, format!("portal {name:?} does not exist"));
        self.portals.remove_entry(&name).ok_or_else(unknown)
    }

    async fn put_description(&mut self, portal: &mut Portal) -> Result<()> {
        let fields = self.fields_of(portal).await?;
        if fields.is_empty() {
            self.wire.put(NoData::new());
            return Ok(());
        }
        let described = Format::each(&portal.formats, fields.len())?.into_iter().zip(fields).map(|(format, field)| {
            let Field { name, of } = field;
            FieldDescription::new(name.replace('\0', " "), 0, 0, of.oid(), of.bytes(), of.modifier, format as i16)
        });
        self.wire.put(RowDescription::new(described.collect()));
        Ok(())
    }

    /// A portal's columns, found without starting a job.
    async fn fields_of(&mut self, portal: &mut Portal) -> Result<Vec<Field>> {
        self.check_standing(&portal.kind)?;
        if let Some(fields) = &portal.fields {
            return Ok(fields.clone());
        }
        let fields = match &portal.kind {
            Kind::Empty => Vec::new(),
            Kind::Command(command) => super::commands::fields_of(command),
            Kind::Explain => vec![Field { name: "QUERY PLAN".to_owned(), of: Type::TEXT }],
            Kind::Catalog => {
                let (fields, rows) = self.ask_catalog(&portal.bound).await?;
                portal.source = Some(Source::Ready(rows.into_iter()));
                fields
            }
            Kind::Query => {
                let columns = submit::columns(&self.server.context, &self.caller.user, portal.bound.sql.clone());
                let columns = self.unless_stopped(columns).await.map_err(|error| portal.bound.locate(error))?;
                columns.into_iter().map(Field::from).collect()
            }
        };
        Ok(portal.fields.insert(fields).clone())
    }

    async fn execute(&mut self, portal: &mut Portal, rows_max: Option<u64>) -> Result<()> {
        let types: Vec<Type> = self.fields_of(portal).await?.iter().map(|field| field.of).collect();
        let formats = Format::each(&portal.formats, types.len())?;
        let (server, caller, sql, mut tag) = (self.server, self.caller, portal.bound.sql.clone(), None);
        let source = match (portal.source.take(), &portal.kind) {
            (Some(source), _) => source,
            (None, Kind::Empty) => {
                self.wire.put(EmptyQueryResponse::new());
                return Ok(());
            }
            (None, Kind::Command(command)) => {
                let (done, rows) = self.obey(command)?;
                tag = Some(done.to_owned());
                Source::Ready(rows.into_iter())
            }
            (None, Kind::Catalog) => {
                let (fields, rows) = self.ask_catalog(&portal.bound).await?;
                check_types(fields.iter().map(|field| field.of), &types)?;
                Source::Ready(rows.into_iter())
            }
            (None, Kind::Explain) => {
                let submission = firstlight_model::api::Submission { sql: Some(sql), ..Default::default() };
                let text = self.unless_stopped(submit::explain(&server.context, &caller.user, submission)).await;
                let text = text.map_err(|error| portal.bound.locate(error))?;
                Source::Ready(text.lines().map(|line| vec![line.into()]).collect::<Vec<_>>().into_iter())
            }
            (None, Kind::Query) => {
                let until_error = self.settings.until_error();
                let answer = Answer::start(server.context.clone(), caller.clone(), sql, until_error, types.clone());
                Source::Job(Box::new(self.unless_stopped(answer).await.map_err(|error| portal.bound.locate(error))?))
            }
        };

        let (source, mut count) = (portal.source.insert(source), 0);
        while Some(count) != rows_max || tag.is_some() {
            let piece = match source {
                Source::Ready(rows) => rows.next().map(Piece::Row),
                Source::Job(answer) => {
                    self.unless_stopped(answer.next()).await.map_err(|it| portal.bound.locate(it))?
                }
            };
            match piece {
                Some(Piece::Notice(notice)) => {
                    self.wire.report("NOTICE", Error::new(code::SUCCESSFUL_COMPLETION, notice))
                }
                Some(Piece::Row(values)) => {
                    self.put_row(&values, &types, &formats).await?;
                    count += 1;
                }
                None => {
                    self.wire.put(CommandComplete::new(tag.unwrap_or_else(|| format!("SELECT {count}"))));
                    return Ok(());
                }
            }
        }
        self.wire.put(PortalSuspended::new());
        Ok(())
    }

    async fn put_row(&mut self, values: &[Value], types: &[Type], formats: &[Format]) -> Result<()> {
        let mut row = BytesMut::with_capacity(16 * values.len());
        for ((value, of), format) in values.iter().zip(types).zip(formats) {
            put_value(&mut row, value, *of, *format)?;
        }
        self.wire.put(DataRow::new(row, values.len() as i16));
        if self.wire.is_full() { self.wire.flush().await } else { Ok(()) }
    }

    async fn ask_catalog(&mut self, bound: &Bound) -> Result<(Vec<Field>, Vec<Vec<Value>>)> {
        let (server, sql) = (self.server, bound.sql.clone());
        let (user, session, settings) = (self.caller.user.clone(), self.number, self.settings.all());
        let asking = async {
            let world = catalog::World { tables: server.context.catalog.list().await?, user, session, settings };
            let turn = server.catalog_turns.clone().acquire_owned().await;
            let answer = tokio::task::spawn_blocking(move || (catalog::answer(&sql, &world), turn).0).await;
            answer.map_err(|error| Error::new(code::INTERNAL_ERROR, error.to_string()))?
        };
        self.unless_stopped(asking).await.map_err(|error| bound.locate(error))
    }

    async fn unless_stopped<T>(&mut self, work: impl Future<Output = Result<T, impl Into<Error>>>) -> Result<T> {
        let deadline = self.deadline;
        let why = tokio::select! {
            biased;
            Ok(()) = self.cancelled.changed() => "user request",
            () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => "statement timeout",
            outcome = work => return outcome.map_err(Into::into),
            () = self.wire.hung_up() => "a closed connection",
        };
        Err(Error::new(code::QUERY_CANCELED, format!("canceling statement due to {why}")))
    }
}

impl Portal {
    fn new(statement: &Statement, literals: &[String], formats: Vec<i16>) -> Result<Portal> {
        Ok(Portal {
            kind: statement.kind.clone(),
            bound: statement.bind(literals)?,
            formats,
            fields: None,
            source: None,
        })
    }
}

fn check_room(things: &str, sizes: impl Iterator<Item = usize>) -> Result<()> {
    let fits = sizes.map(|bytes| bytes + ENTRY_BYTES).sum::<usize>() <= HELD_BYTES_MAX;
    let full =
        || Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, format!("this session has too many {things}; close some"));
    fits.then_some(()).ok_or_else(full)
}
