//! A statement with its values: its columns, and its rows.
//!
//! Invariant: only executing a portal starts a job, and the job belongs to it. So whatever ends the portal ends the
//! job: a cancel, an error, the end of its transaction, or of the connection.

use bytes::BytesMut;
use firstlight_model::api::Submission;
use pgwire::messages::data::{DataRow, FieldDescription, NoData, RowDescription};
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};
use tokio::time::{Instant, sleep_until};

use super::answer::{Answer, Piece, check_types};
use super::catalog;
use super::command::Command;
use super::error::{Error, Result, code};
use super::rows::Rows;
use super::session::Session;
use super::statement::{Bound, Kind, Statement};
use super::types::{Field, Format, Type};
use super::values::{Value, put_value};

pub(super) struct Portal {
    kind: Kind,
    pub(super) bound: Bound,
    formats: Vec<i16>,
    pub(super) fields: Option<Vec<Field>>,
    /// Its answer, once it has been asked for.
    source: Option<Source>,
}

enum Source {
    Job(Box<Answer>),
    Ready(Rows),
}

impl Session<'_> {
    pub(super) async fn put_description(&mut self, portal: &mut Portal) -> Result<()> {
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
    pub(super) async fn fields_of(&mut self, portal: &mut Portal) -> Result<Vec<Field>> {
        self.check_standing(&portal.kind)?;
        if let Some(fields) = &portal.fields {
            return Ok(fields.clone());
        }
        let fields = match &portal.kind {
            Kind::Empty | Kind::Declare(..) => Vec::new(),
            Kind::Command(Command::Fetch(name, _)) => {
                self.portals.get(name).and_then(|cursor| cursor.fields.clone()).unwrap_or_default()
            }
            Kind::Command(command) => super::session_commands::fields_of(command),
            Kind::Explain => vec![Field { name: "QUERY PLAN".to_owned(), of: Type::TEXT }],
            Kind::Catalog => {
                let (fields, rows) = self.ask_catalog(&portal.bound).await?;
                portal.source = Some(Source::Ready(rows));
                fields
            }
            Kind::Query => {
                let columns = self.server.runner.jobs.columns(&self.caller.user, portal.bound.sql.clone());
                let columns = self.unless_stopped(columns).await.map_err(|error| portal.bound.locate(error))?;
                columns.into_iter().map(Field::from).collect()
            }
        };
        Ok(portal.fields.insert(fields).clone())
    }

    pub(super) async fn execute(&mut self, portal: &mut Portal, rows_max: Option<u64>) -> Result<()> {
        self.fields_of(portal).await?;
        let tag = match portal.kind.clone() {
            Kind::Empty => {
                self.wire.put(EmptyQueryResponse::new());
                return Ok(());
            }
            Kind::Declare(name, kind) => {
                let mut cursor = Portal {
                    kind: *kind,
                    bound: portal.bound.clone(),
                    formats: Vec::new(),
                    fields: None,
                    source: None,
                };
                self.fields_of(&mut cursor).await?;
                self.keep_portal(name, cursor)?;
                "DECLARE CURSOR".to_owned()
            }
            Kind::Command(Command::Fetch(name, rows_max)) => {
                let (name, mut cursor) = self.take_portal(Some(name))?;
                let promised: Vec<Type> = portal.fields.iter().flatten().map(|field| field.of).collect();
                check_types(cursor.fields.iter().flatten().map(|field| field.of), &promised)?;
                cursor.formats = portal.formats.clone();
                let count = self.put_rows(&mut cursor, rows_max).await?;
                self.portals.insert(name, cursor);
                format!("FETCH {count}")
            }
            Kind::Command(command) => {
                let (tag, rows) = self.obey(&command)?;
                portal.source = Some(Source::Ready(rows.into()));
                self.put_rows(portal, None).await?;
                tag.to_owned()
            }
            Kind::Query | Kind::Catalog | Kind::Explain => match self.put_rows(portal, rows_max).await? {
                count if Some(count) == rows_max => {
                    self.wire.put(PortalSuspended::new());
                    return Ok(());
                }
                count => format!("SELECT {count}"),
            },
        };
        self.wire.put(CommandComplete::new(tag));
        Ok(())
    }

    /// Sends a portal's next rows, and says how many there were.
    async fn put_rows(&mut self, portal: &mut Portal, rows_max: Option<u64>) -> Result<u64> {
        let types: Vec<Type> = self.fields_of(portal).await?.iter().map(|field| field.of).collect();
        let formats = Format::each(&portal.formats, types.len())?;
        let source = match portal.source.take() {
            Some(source) => source,
            None => self.open(portal, &types).await.map_err(|error| portal.bound.locate(error))?,
        };
        let (source, mut count) = (portal.source.insert(source), 0);
        while Some(count) != rows_max {
            let piece = match source {
                Source::Ready(rows) => rows.next_row()?.map(Piece::Row),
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
                None => break,
            }
        }
        Ok(count)
    }

    async fn open(&mut self, portal: &Portal, types: &[Type]) -> Result<Source> {
        let runner = &self.server.runner;
        let user = &self.caller.user;
        let sql = portal.bound.sql.clone();
        let rows = match portal.kind {
            Kind::Query => {
                let answer =
                    Answer::start(runner.clone(), user.clone(), sql, self.settings.until_error(), types.into());
                return Ok(Source::Job(Box::new(self.unless_stopped(answer).await?)));
            }
            Kind::Catalog => {
                let (fields, rows) = self.ask_catalog(&portal.bound).await?;
                check_types(fields.iter().map(|field| field.of), types).map(|()| rows)?
            }
            Kind::Explain => {
                let submission = Submission { sql: Some(sql), ..Submission::default() };
                let text = self.unless_stopped(runner.jobs.explain(user, submission)).await?;
                Vec::from_iter(text.lines().map(|line| vec![line.into()])).into()
            }
            Kind::Empty | Kind::Declare(..) | Kind::Command(_) => Rows::default(),
        };
        Ok(Source::Ready(rows))
    }

    async fn put_row(&mut self, values: &[Value], types: &[Type], formats: &[Format]) -> Result<()> {
        let mut row = BytesMut::with_capacity(16 * values.len());
        for ((value, of), format) in values.iter().zip(types).zip(formats) {
            put_value(&mut row, value, *of, *format)?;
        }
        self.wire.put(DataRow::new(row, values.len() as i16));
        if self.wire.is_full() { self.wire.flush().await } else { Ok(()) }
    }

    async fn ask_catalog(&mut self, bound: &Bound) -> Result<(Vec<Field>, Rows)> {
        let (server, user, session) = (self.server, &self.caller.user, self.number);
        let settings = self.settings.all();
        let asking = async {
            let tables = server.catalog.list_tables().await?;
            let world = catalog::World { tables, user: user.clone(), session, settings };
            let permit = server.catalog_turns.clone().acquire_owned().await;
            let sql = bound.sql.clone();
            // The query blocks, and plans with as deep a stack as any other, so it runs on a compute thread. It takes
            // the permit along, because it goes on even if the session stops waiting for it.
            let answer = move || {
                let _permit = permit;
                catalog::answer(&sql, &world)
            };
            server.compute.run_statement(user, &bound.sql, answer).await?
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
    pub(super) fn new(statement: &Statement, literals: &[String], formats: Vec<i16>) -> Result<Portal> {
        Ok(Portal {
            kind: statement.kind.clone(),
            bound: statement.bind(literals)?,
            formats,
            fields: None,
            source: None,
        })
    }
}
