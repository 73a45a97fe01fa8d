//! Portals: statements with their parameters bound, which a client describes and executes. Cursors are portals too.
//!
//! Invariant: a portal's job starts before its session changes any table or setting, and the portal owns that job. So
//! whatever ends the portal ends the job: a cancel, an error, or the end of the transaction or of the connection.

use firstlight_model::api::Submission;
use firstlight_sql::{CatalogStatement, Description};
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use pgwire::messages::data::{FieldDescription, NoData, RowDescription};
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};
use tokio::time::{Instant, sleep_until};

use super::Session;
use crate::admission::holdings::Holding;
use crate::postgres::answer::{AnswerItem, JobAnswer, check_columns};
use crate::postgres::command::Command;
use crate::postgres::copy::CopyFormat;
use crate::postgres::error::{Error, Result, code};
use crate::postgres::rows::{PendingRows, RowWriter};
use crate::postgres::statement::{Bound, Statement, StatementKind};
use crate::postgres::types::{Field, Type, WireFormat};
use crate::postgres::wire::{EXEMPT_BYTES, too_much_held};
use crate::postgres::{catalog, margins};

pub(super) struct Portal {
    kind: StatementKind,
    copy: Option<CopyFormat>,
    pub(super) bound: Bound,
    /// The client's format codes for the result's columns.
    formats: Vec<i16>,
    pub(super) fields: Option<Vec<Field>>,
    /// The name of the prepared query that this was bound from, until it is first described or executed.
    pub(super) bound_from: Option<String>,
    /// Where the rows come from, once the portal has begun to produce them.
    source: Option<RowSource>,
    /// The part of its user's quota that those rows take, while the portal waits for its client.
    holding: Option<Holding>,
}

enum RowSource {
    Job(Box<JobAnswer>),
    Ready(PendingRows),
}

impl Session<'_> {
    /// Buffers the portal's `RowDescription`, or `NoData`.
    pub(super) async fn put_description(&mut self, portal: &mut Portal) -> Result<()> {
        let fields = self.fields_of(portal).await?;
        if fields.is_empty() || portal.copy.is_some() {
            self.wire.put(NoData::new());
            return Ok(());
        }
        let described =
            WireFormat::each(&portal.formats, fields.len())?.into_iter().zip(fields).map(|(format, field)| {
                let Field { name, pg_type, .. } = field;
                FieldDescription::new(
                    name.replace('\0', " "),
                    0,
                    0,
                    pg_type.oid(),
                    pg_type.bytes(),
                    pg_type.modifier,
                    format as i16,
                )
            });
        self.wire.put(RowDescription::new(described.collect()));
        Ok(())
    }

    /// A portal's columns, found without starting a job.
    pub(super) async fn fields_of(&mut self, portal: &mut Portal) -> Result<Vec<Field>> {
        self.check_transaction_state(&portal.kind)?;
        if portal.source.is_none() {
            self.refuse_hidden_names(&portal.bound)?;
        }
        if let Some(fields) = &portal.fields {
            return Ok(fields.clone());
        }
        let fields = match &portal.kind {
            StatementKind::Empty | StatementKind::Declare(..) | StatementKind::Change(_) => Vec::new(),
            StatementKind::Command(Command::Fetch(name, _)) => {
                self.portals.get(name).and_then(|cursor| cursor.fields.clone()).unwrap_or_default()
            }
            StatementKind::Command(command) => super::commands::fields_of(command),
            StatementKind::Explain => vec![Field::new("QUERY PLAN", Type::TEXT)],
            StatementKind::Catalog => {
                // A catalog query is run to learn its columns, and its rows are kept for when the portal is executed.
                let (fields, rows) = self.query_catalog(&portal.bound).await?;
                portal.source = Some(RowSource::Ready(rows));
                fields
            }
            StatementKind::Query => {
                let Description { columns, is_aggregated, .. } = self.describe_query(&portal.bound).await?;
                let mut fields = columns.into_iter().map(Field::from).collect();
                if self.settings.wants_intervals() {
                    margins::add_fields(&mut fields, &is_aggregated);
                }
                fields
            }
        };
        Ok(portal.fields.insert(fields).clone())
    }

    /// Runs a portal. After `rows_max` rows it is suspended, and the next Execute resumes it.
    pub(super) async fn execute(&mut self, portal: &mut Portal, rows_max: Option<u64>) -> Result<()> {
        self.fields_of(portal).await?;
        if may_change_answers(&portal.kind) {
            self.start_waiting_portals().await?;
        }
        let tag = match portal.kind.clone() {
            StatementKind::Empty => {
                self.wire.put(EmptyQueryResponse::new());
                return Ok(());
            }
            StatementKind::Declare(name, kind) => {
                let mut cursor = Portal {
                    kind: *kind,
                    copy: None,
                    bound: portal.bound.clone(),
                    formats: Vec::new(),
                    fields: None,
                    bound_from: None,
                    source: None,
                    holding: None,
                };
                self.fields_of(&mut cursor).await?;
                self.keep_portal(name.clone(), cursor)?;
                self.start(name).await?;
                "DECLARE CURSOR".to_owned()
            }
            StatementKind::Command(Command::Fetch(name, rows_max)) => {
                let (name, mut cursor) = self.take_portal(Some(name))?;
                check_columns(
                    cursor.fields.as_deref().unwrap_or_default(),
                    portal.fields.as_deref().unwrap_or_default(),
                    &cursor.bound.values,
                )?;
                cursor.formats = portal.formats.clone();
                let count = self.put_rows(&mut cursor, rows_max).await?;
                self.suspend(name, cursor)?;
                format!("FETCH {count}")
            }
            StatementKind::Command(command) => {
                let (tag, rows) = self.run_command(&command).await?;
                portal.source = Some(RowSource::Ready(rows));
                self.put_rows(portal, None).await?;
                tag.to_owned()
            }
            StatementKind::Change(tag) => {
                self.run_change(&portal.bound, tag).await.map_err(|error| portal.bound.locate(error))?
            }
            StatementKind::Query | StatementKind::Catalog if portal.copy.is_some() => {
                let count = self.put_rows(portal, None).await?;
                self.wire.put(CopyDone::new());
                format!("COPY {count}")
            }
            StatementKind::Query | StatementKind::Catalog | StatementKind::Explain => {
                match self.put_rows(portal, rows_max).await? {
                    count if Some(count) == rows_max => {
                        self.wire.put(PortalSuspended::new());
                        return Ok(());
                    }
                    count => format!("SELECT {count}"),
                }
            }
        };
        self.wire.put(CommandComplete::new(tag));
        Ok(())
    }

    /// Fixes the rows of the portal with this name, by starting its job.
    async fn start(&mut self, name: String) -> Result<()> {
        let (name, mut portal) = self.take_portal(Some(name))?;
        let fields = self.fields_of(&mut portal).await?;
        if portal.source.is_none() {
            portal.source = Some(self.open(&portal, fields).await.map_err(|error| portal.bound.locate(error))?);
        }
        self.suspend(name, portal)
    }

    /// Starts the named queries that have been bound and not yet executed.
    async fn start_waiting_portals(&mut self) -> Result<()> {
        let waiting = self.portals.iter().filter(|(_, it)| it.kind == StatementKind::Query && it.source.is_none());
        let names: Vec<String> = waiting.map(|(name, _)| name.clone()).filter(|name| !name.is_empty()).collect();
        for name in names {
            self.start(name).await?;
        }
        Ok(())
    }

    /// Puts a portal back to wait for its client, and charges its user for the rows that it holds. A job's rows that do not
    /// fit are dropped, since they can be read again: those of the session's other portals first.
    pub(super) fn suspend(&mut self, name: String, mut portal: Portal) -> Result<()> {
        let (quotas, user) = (&self.backend.runner.quotas, &self.caller.user);
        match &portal.source {
            Some(RowSource::Job(answer)) => {
                let holding = portal.holding.get_or_insert_with(|| quotas.read_ahead.open(user));
                let mut others = self.portals.values_mut();
                while !holding.resize(answer.read_ahead_bytes()) {
                    let Some(other) = others.next() else {
                        portal.drop_read_ahead();
                        break;
                    };
                    other.drop_read_ahead();
                }
            }
            Some(RowSource::Ready(rows)) => {
                let holding = portal.holding.get_or_insert_with(|| quotas.sessions.open(user));
                // The unnamed portal is one to a session, so a few rows are free there, as a few statements are.
                let exempt_bytes = if name.is_empty() { EXEMPT_BYTES } else { 0 };
                holding.resize(rows.bytes().saturating_sub(exempt_bytes)).then_some(()).ok_or_else(too_much_held)?;
            }
            None => {}
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    /// Sends up to `rows_max` of a portal's next rows, and returns how many there were.
    async fn put_rows(&mut self, portal: &mut Portal, rows_max: Option<u64>) -> Result<u64> {
        let fields = self.fields_of(portal).await?;
        let mut writer = RowWriter::new(fields.clone(), &portal.formats, portal.copy.clone())?;
        let mut copy_start = portal.copy.as_ref().map(|copy| {
            let format = copy.wire_format();
            CopyOutResponse::new(format as i8, fields.len() as i16, vec![format as i16; fields.len()])
        });
        let source = match portal.source.take() {
            Some(source) => source,
            None => self.open(portal, fields).await.map_err(|error| portal.bound.locate(error))?,
        };
        let (source, mut count) = (portal.source.insert(source), 0);
        while let wanted @ 1.. = rows_max.map_or(usize::MAX, |rows_max| (rows_max - count) as usize) {
            let item = match source {
                RowSource::Ready(rows) => rows.next_slice(wanted)?.map(AnswerItem::Rows),
                RowSource::Job(answer) => {
                    self.unless_cancelled(answer.next(wanted)).await.map_err(|it| portal.bound.locate(it))?
                }
            };
            // A copy begins only once the job has an answer, so that a job's failure is an ordinary error.
            if let Some(response) = copy_start.take() {
                self.wire.put(response);
                writer.put_header(self.wire.outbox())?;
            }
            match item {
                Some(AnswerItem::Notice(notice)) => {
                    self.wire.report("NOTICE", Error::new(code::SUCCESSFUL_COMPLETION, notice))
                }
                Some(AnswerItem::Rows(rows)) => {
                    writer.put_rows(self.wire.outbox(), &rows)?;
                    count += rows.num_rows() as u64;
                }
                None => break,
            }
            if self.wire.is_full() {
                self.wire.flush().await?;
            }
        }
        writer.put_trailer(self.wire.outbox())?;
        Ok(count)
    }

    /// Starts to produce a portal's rows, which must have the columns that were `described`.
    async fn open(&mut self, portal: &Portal, described: Vec<Field>) -> Result<RowSource> {
        let runner = self.runner();
        let user = &self.caller.user;
        let rows = match portal.kind {
            StatementKind::Query => {
                refuse_change(&portal.bound.sql)?;
                self.caller.confirm().await?;
                let (bound, options) = (portal.bound.clone(), self.settings.job_options());
                let answer = JobAnswer::start(runner, user.clone(), bound, options, described);
                return Ok(RowSource::Job(Box::new(self.unless_cancelled(answer).await?)));
            }
            StatementKind::Catalog => {
                let (fields, rows) = self.query_catalog(&portal.bound).await?;
                check_columns(&fields, &described, &portal.bound.values).map(|()| rows)?
            }
            StatementKind::Explain => {
                let options = self.settings.job_options();
                let submission = Submission { sql: Some(portal.bound.sql.clone()), options, ..Submission::default() };
                let text = self.unless_cancelled(runner.jobs.explain(user, submission)).await?;
                PendingRows::of_texts([text.lines().map(String::from).collect()])
            }
            _ => PendingRows::default(),
        };
        Ok(RowSource::Ready(rows))
    }

    /// Plans a query, to learn about its answer.
    async fn describe_query(&mut self, bound: &Bound) -> Result<Description> {
        let jobs = self.runner().jobs;
        let describing = jobs.describe(&self.caller.user, bound.sql.clone());
        self.unless_cancelled(describing).await.map_err(|error| bound.locate(error))
    }

    async fn query_catalog(&mut self, bound: &Bound) -> Result<(Vec<Field>, PendingRows)> {
        let (backend, user, session) = (self.backend, &self.caller.user, self.number);
        let (settings, catalog_session) = (self.settings.all(), self.catalog_session());
        let asking = async {
            let (lasting, temporary) = backend.catalog.list_in_session(user, &catalog_session).await?;
            let temporary = temporary.into_iter().map(|it| catalog::Relation { is_temporary: true, ..it.into() });
            let relations = lasting.into_iter().map(catalog::Relation::from).chain(temporary).collect();
            let snapshot = catalog::CatalogSnapshot { relations, user: user.clone(), session, settings };
            let permit = backend.catalog_permits.enter(user).await;
            let sql = bound.sql.clone();
            // The query blocks, and plans with as deep a stack as any other, so it runs on a compute thread. It takes
            // the permit along, because it goes on even if the session stops waiting for it.
            let answer = move || {
                let _permit = permit;
                catalog::answer(&sql, &snapshot)
            };
            backend.compute.run_statement(user, &bound.sql, answer).await?
        };
        self.unless_cancelled(asking).await.map_err(|error| bound.locate(error))
    }

    /// Awaits `work`, unless the client cancels or hangs up, or `statement_timeout` passes.
    pub(super) async fn unless_cancelled<T>(
        &mut self,
        work: impl Future<Output = Result<T, impl Into<Error>>>,
    ) -> Result<T> {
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
    fn drop_read_ahead(&mut self) {
        if let Some(RowSource::Job(answer)) = &mut self.source {
            answer.drop_read_ahead();
            self.holding = None;
        }
    }

    /// What the portal holds of its client's messages.
    pub(super) fn bytes(&self) -> usize {
        self.bound.sql.len() + self.bound_from.as_ref().map_or(0, String::len) + size_of_val(&self.formats[..])
    }

    pub(super) fn new(statement: &Statement, literals: &[String], formats: Vec<i16>) -> Result<Portal> {
        Ok(Portal {
            kind: statement.kind.clone(),
            copy: statement.copy.clone(),
            bound: statement.bind(literals)?,
            formats,
            fields: None,
            bound_from: None,
            source: None,
            holding: None,
        })
    }
}

/// Whether a statement can change what a query of the same transaction would give.
fn may_change_answers(kind: &StatementKind) -> bool {
    use Command::{DiscardTemporary, ResetAll, RollbackTo, Set};
    matches!(
        kind,
        StatementKind::Change(_) | StatementKind::Command(Set { .. } | ResetAll | RollbackTo(_) | DiscardTemporary)
    )
}

/// The engine skips more before a statement than PostgreSQL does, such as a no-break space. A change that ran as a query
/// would escape its transaction.
fn refuse_change(sql: &str) -> Result<()> {
    use CatalogStatement::{Create, Drop, Rename};
    match CatalogStatement::may_be(sql).then(|| CatalogStatement::parse(sql)) {
        Some(Ok(Create { .. } | Drop { .. } | Rename { .. })) => {
            let why = "Syntax error: remove what is before the statement's first word, such as a no-break space";
            Err(Error::new(code::SYNTAX_ERROR, why))
        }
        _ => Ok(()),
    }
}
