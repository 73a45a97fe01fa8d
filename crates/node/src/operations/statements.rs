//! Turns a statement about the catalog into a query, and the change that the query's job makes when it finishes.
//!
//! So every statement is an ordinary job, and shares its idempotency keys, failover, cancelling and listing. `SHOW TABLES`
//! becomes a query of constants, `DROP` one that only reports it, and `CREATE TABLE` one with an output.
//!
//! The checks here only refuse a statement early. The ones that count are made again with the change itself.

use std::sync::Arc;

use firstlight_model::api::TableSummary;
use firstlight_model::saved::{
    CatalogChange, ColumnMeanings, Draft, Edit, IfTaken, RelationKind, SavedId, Session, View,
};
use firstlight_model::{Failure, Options, abridge};
use firstlight_sql::{self as sql, CatalogStatement, InnerQuery, WindowCall};

use crate::cluster::catalog::{Catalog, Directory, Editor, Saved, normalised_name, over_quota, refuse_temporary_reads};
use crate::cluster::records::JobRecords;
use crate::jobs::analysis;
use crate::jobs::saving::Saver;
use crate::scheduler::{Pool, Priority};

/// A view's query and columns are part of the plan of the job that makes it, and are cached by every node that lists it.
const VIEW_BYTES_MAX: usize = 128 << 10;

/// How many edits one transaction may make, and how many temporary relations one session may have.
const SESSION_EDITS_MAX: usize = 256;

/// One file of a new table may take this many times its even share of the quota.
const SKEW_MAX: u64 = 16;

/// A statement, as a job runs it.
pub(super) struct Translation {
    pub(super) sql: String,
    pub(super) change: Option<CatalogChange>,
    /// See [`firstlight_model::Plan::explanation`].
    pub(super) explanation: Option<String>,
}

impl Translation {
    /// A query that has the columns of the job's answer.
    pub(super) fn into_described(self) -> String {
        if self.explanation.is_some() { listing([analysis::COLUMN], []).sql } else { self.sql }
    }
}

/// What a statement asks about the query within it.
pub(super) trait QueryPlanner {
    /// The text of `EXPLAIN`.
    async fn explain_query(
        &self,
        user: &str,
        session: &Session,
        sql: String,
        options: Options,
    ) -> Result<String, Failure>;
    /// The columns of a batch query's answer.
    async fn describe_query(&self, user: &str, session: &Session, sql: String) -> Result<sql::Description, Failure>;
    /// What a table that is saved from a query must remember of its columns.
    async fn column_meanings(&self, user: &str, session: &Session, sql: String) -> Result<ColumnMeanings, Failure>;
    /// The tables and views that a query names, and its `TUMBLE` or `HOP` call.
    async fn sources(&self, user: &str, sql: String) -> Result<(Vec<String>, Option<WindowCall>), Failure>;
}

/// Translates the statements of one session.
pub(super) struct Translator<'a, P> {
    pub(super) planner: &'a P,
    pub(super) catalog: &'a Arc<Catalog>,
    pub(super) records: &'a JobRecords,
    pub(super) pool: &'a Pool,
    pub(super) user: &'a str,
    pub(super) session: &'a Session,
}

impl<P: QueryPlanner> Translator<'_, P> {
    /// `options` are those of the job, and are changed to suit the statement.
    pub(super) async fn translate(&self, text: String, options: &mut Options) -> Result<Translation, Failure> {
        let statement = self.pool.run(Priority::Quick, async move { CatalogStatement::parse(&text) }).await?;
        // A session's setting for estimates comes with all its statements.
        let explained = Options { until_error: options.until_error.take(), ..options.clone() };
        let (change, query) = match statement {
            CatalogStatement::Explain(sql) => {
                *options = Options::default();
                let text = self.planner.explain_query(self.user, self.session, sql, explained).await?;
                return Ok(listing([analysis::COLUMN], text.trim_end().lines().map(|line| [Some(line.to_owned())])));
            }
            CatalogStatement::Describe(sql) => {
                let columns = self.describe(sql).await?.columns.into_iter();
                return Ok(listing(["column_name", "column_type"], columns.map(|it| [it.name, it.sql_type].map(Some))));
            }
            CatalogStatement::ShowTables { only_views } => return self.show_tables(only_views).await,
            CatalogStatement::ShowView(name) => return self.show_view(&name).await,
            _ if options.output.is_some() || options.name.is_some() || options.since.is_some() || options.receipt => {
                return Err(Failure::Permanent("this statement takes no output, name, since or receipt".to_owned()));
            }
            CatalogStatement::Analyze(sql) => {
                options.until_error = explained.until_error;
                let text = self.planner.explain_query(self.user, self.session, sql.clone(), explained).await?;
                let explanation = Some(abridge(text, analysis::EXPLANATION_BYTES_MAX));
                return Ok(Translation { sql, change: None, explanation });
            }
            CatalogStatement::Create { kind, name, if_taken, is_temporary, query } => {
                let creation = Creation { kind, name: normalised_name(&name)?, if_taken, is_temporary };
                Box::pin(self.create(creation, query)).await?
            }
            CatalogStatement::Drop { kind, names, may_be_missing } => {
                (self.drop(kind, names, may_be_missing).await?, None)
            }
            CatalogStatement::Rename { name, new_name, may_be_missing } => {
                (self.rename(name, normalised_name(&new_name)?, may_be_missing).await?, None)
            }
        };
        let change = self.in_session(change)?;
        if let Some((id, Draft::Table { .. })) = &change.draft {
            (options.output, options.blocking) = (Some(self.catalog.saved_folder(*id)), true);
            options.output_format = Options::default().output_format;
        }
        let sql = query.unwrap_or_else(|| format!("SELECT {} AS result", literal(Some(&change.report))));
        Ok(Translation { sql, change: Some(change), explanation: None })
    }

    /// The change, and for a table the query whose rows it gets.
    async fn create(&self, creation: Creation, query: InnerQuery) -> Result<(CatalogChange, Option<String>), Failure> {
        let Creation { kind, name, if_taken, is_temporary } = creation;
        let (catalog, id) = (self.catalog, SavedId(rand::random()));
        let mut directory = self.directory().await?;
        let mut change = CatalogChange { report: format!("Created {kind} {name}"), ..CatalogChange::default() };
        let is_taken = match is_temporary {
            true => self.session.temporary(&name).is_some(),
            false => directory.named.contains_key(&name) || catalog.is_added_or_stream(&name).await?,
        };
        match (is_taken, if_taken) {
            (true, IfTaken::Keep) => return Ok((unchanged(format!("{name} already exists")), None)),
            (true, IfTaken::Refuse) if is_temporary => return Err(refusal(format!("{name} already exists"))),
            _ if is_temporary && self.session.temporary.is_none() => {
                return Err(refusal("Not supported: TEMPORARY, but in a session on the PostgreSQL port; leave it out"));
            }
            _ if is_temporary && self.session.public_reads.contains(&name) => {
                return Err(refusal(format!(
                    "Not supported: a temporary view reads public.{name}, which this would hide; choose another name"
                )));
            }
            _ if is_temporary => {
                change.edits.extend(self.session.temporary(&name).map(Edit::Discard));
                change.temporary.push((name.clone(), Some(id)));
            }
            _ => change.edits.push(Edit::Name { name: name.clone(), id, if_taken, found: directory.found(&name) }),
        }
        // What is replaced makes room, unless it stays until a transaction is committed.
        let committed_bytes = catalog.directory().await?.1.bytes_of(self.user);
        self.check(&mut directory, Some(Saved { id, kind, owner: self.user.to_owned(), bytes: 0 }), &change).await?;
        let used_bytes =
            if self.session.uncommitted.is_some() { committed_bytes } else { directory.bytes_of(self.user) };

        // An error is reported for the text as it was typed, in which it has its place.
        let mut columns = self.describe(query.in_place.clone()).await?.columns;
        let has_column_names = query.in_place.trim_start() != query.sql;
        if has_column_names {
            columns = self.describe(query.sql.clone()).await?.columns;
        }
        if kind == RelationKind::Table {
            let part_bytes_max = catalog.saved_bytes_max.checked_sub(used_bytes).filter(|&room| room > 0);
            let part_bytes_max =
                part_bytes_max.ok_or_else(|| refusal(over_quota(self.user, catalog.saved_bytes_max)))?;
            let meanings = self.planner.column_meanings(self.user, self.session, query.sql.clone()).await?;
            return Ok((
                CatalogChange { draft: Some((id, Draft::Table { part_bytes_max, meanings })), ..change },
                Some(query.sql),
            ));
        }
        let columns = columns.into_iter().map(|column| (column.name, column.sql_type)).collect();
        let view = View { reads: self.planner.sources(self.user, query.sql.clone()).await?.0, sql: query.sql, columns };
        self.check_view(&name, &view, is_temporary).await?;
        Ok((CatalogChange { draft: Some((id, Draft::View(view))), ..change }, None))
    }

    async fn check_view(&self, name: &str, view: &View, is_temporary: bool) -> Result<(), Failure> {
        let column_bytes = view.columns.iter().map(|(name, sql_type)| name.len() + sql_type.len());
        if view.sql.len() + column_bytes.sum::<usize>() > VIEW_BYTES_MAX {
            return Err(refusal(
                "The view is too large: its query and its columns' names may take 128 KiB. Split it up",
            ));
        }
        if !is_temporary {
            refuse_temporary_reads(name, view, self.session)?;
        }
        let resolved = self.catalog.resolve(&view.reads, self.user, self.session).await?;
        if resolved.names.iter().chain(resolved.views.iter().map(|(read, _)| read)).any(|read| read == name) {
            return Err(refusal(format!("The view {name} would read itself; choose another name")));
        }
        Ok(())
    }

    async fn drop(
        &self,
        kind: RelationKind,
        names: Vec<String>,
        may_be_missing: bool,
    ) -> Result<CatalogChange, Failure> {
        let (mut directory, mut change) = (self.directory().await?, CatalogChange::default());
        let mut dropped = Vec::new();
        for name in names {
            if let Some(id) = self.session.temporary(&name) {
                if let Some((saved, _)) = directory.drafts.get(&id) {
                    saved.check_change(self.editor(), &name, Some(kind)).map_err(refusal)?;
                }
                change.edits.push(Edit::Discard(id));
                change.temporary.push((name.clone(), None));
            } else if !self.is_saved(&directory, &name).await? && may_be_missing {
                continue;
            } else {
                change.edits.push(Edit::Drop {
                    name: name.clone(),
                    kind,
                    may_be_missing,
                    found: directory.found(&name),
                });
            }
            dropped.push(name);
        }
        self.check(&mut directory, None, &change).await?;
        Ok(match dropped.is_empty() {
            true => unchanged(format!("There is no such {kind}")),
            false => CatalogChange { report: format!("Dropped {kind} {}", dropped.join(", ")), ..change },
        })
    }

    async fn rename(&self, name: String, new_name: String, may_be_missing: bool) -> Result<CatalogChange, Failure> {
        let mut directory = self.directory().await?;
        if self.session.temporary(&name).is_some() {
            return Err(refusal("Not supported: renaming a temporary view or table"));
        }
        if !self.is_saved(&directory, &name).await? && may_be_missing {
            return Ok(unchanged("There is no such table or view".to_owned()));
        }
        let (report, found) = (format!("Renamed {name} to {new_name}"), directory.found(&name));
        let change =
            CatalogChange { edits: vec![Edit::Rename { name, new_name, found }], report, ..CatalogChange::default() };
        self.check(&mut directory, None, &change).await.map(|()| change)
    }

    /// Fails if the name is that of an added table or a stream, which no statement may change.
    async fn is_saved(&self, directory: &Directory, name: &str) -> Result<bool, Failure> {
        let is_saved = directory.named.contains_key(name);
        if !is_saved && self.catalog.is_added_or_stream(name).await? {
            return Err(refusal(format!(
                "Permission denied: {name} was not saved by a user. An administrator can drop it with `firstlight table \
                 drop` or `firstlight stream drop`"
            )));
        }
        Ok(is_saved)
    }

    /// Leaves to an open transaction the edits that others would see.
    fn in_session(&self, mut change: CatalogChange) -> Result<CatalogChange, Failure> {
        let Session { is_administrator, temporary, uncommitted, .. } = self.session;
        if uncommitted.is_some() {
            change.uncommitted = change.edits.extract_if(.., |edit| !matches!(edit, Edit::Discard(_))).collect();
        }
        for edit in &mut change.uncommitted {
            // The transaction goes on as if the relation were its own, so its commit cannot give way to another.
            if let Edit::Name { if_taken: if_taken @ IfTaken::Keep, .. } = edit {
                *if_taken = IfTaken::Refuse;
            }
        }
        let added = change.temporary.iter().filter(|(_, id)| id.is_some()).count() + change.uncommitted.len();
        if added > 0
            && added + temporary.iter().flatten().count() + uncommitted.iter().flatten().count() > SESSION_EDITS_MAX
        {
            let why = format!("A session may have {SESSION_EDITS_MAX} temporary relations and uncommitted changes");
            return Err(refusal(why));
        }
        Ok(CatalogChange { is_administrator: *is_administrator, ..change })
    }

    async fn show_tables(&self, only_views: bool) -> Result<Translation, Failure> {
        let (mut tables, temporary) = self.catalog.list_for(self.user, self.session).await?;
        tables.extend(temporary);
        tables.sort_by(|one, other| one.name.cmp(&other.name));
        let row = |TableSummary { name, saved, .. }| {
            let is_view = saved.as_ref().is_some_and(|saved| saved.view.is_some());
            let kind = if is_view { RelationKind::View } else { RelationKind::Table };
            (is_view || !only_views).then(|| [Some(name), Some(kind.to_string()), saved.map(|saved| saved.owner)])
        };
        Ok(listing(["name", "kind", "owner"], tables.into_iter().filter_map(row)))
    }

    async fn show_view(&self, name: &str) -> Result<Translation, Failure> {
        let directory = self.directory().await?;
        let saved = directory.temporary(self.session, name).map_err(refusal)?.or(directory.named.get(name));
        let saved = saved.filter(|saved| saved.kind == RelationKind::View);
        let id = saved.ok_or_else(|| refusal(format!("There is no view named {name}; SHOW VIEWS lists them")))?.id;
        Ok(listing(["sql"], [[Some(format!("CREATE VIEW {name} AS {}", self.catalog.view(id).await?.sql))]]))
    }

    async fn check(
        &self,
        directory: &mut Directory,
        draft: Option<Saved>,
        change: &CatalogChange,
    ) -> Result<(), Failure> {
        let saver = Saver { catalog: self.catalog, records: self.records };
        saver.try_change(directory, self.editor(), draft, &change.edits).await?.map_err(refusal)
    }

    async fn describe(&self, sql: String) -> Result<sql::Description, Failure> {
        self.planner.describe_query(self.user, self.session, sql).await
    }

    async fn directory(&self) -> Result<Directory, Failure> {
        self.catalog.directory_seen_by(self.user, self.session).await
    }

    fn editor(&self) -> Editor<'_> {
        Editor { user: self.user, is_administrator: self.session.is_administrator }
    }
}

/// The head of a `CREATE`.
struct Creation {
    kind: RelationKind,
    name: String,
    if_taken: IfTaken,
    is_temporary: bool,
}

/// Holds each file of a new table to its share of the quota, now that the job's number of files is known.
pub(super) fn share_quota(change: &mut CatalogChange, quota: u64, reducers: u32) {
    if let Some((_, Draft::Table { part_bytes_max, .. })) = &mut change.draft {
        *part_bytes_max = (quota.saturating_mul(SKEW_MAX) / u64::from(reducers.max(1))).min(*part_bytes_max);
    }
}

fn unchanged(why: String) -> CatalogChange {
    CatalogChange { report: format!("{why}, so nothing was changed"), ..CatalogChange::default() }
}

/// A query whose answer is these rows of text, in this order.
fn listing<const N: usize>(names: [&str; N], rows: impl IntoIterator<Item = [Option<String>; N]>) -> Translation {
    // The first row gives the columns their type, even if there is no other.
    let rows = [names.map(|_| Some(String::new()))].into_iter().chain(rows).enumerate();
    let rows = rows.map(|(place, row)| format!("({place}, {})", row.map(|it| literal(it.as_deref())).join(", ")));
    let (rows, names) = (Vec::from_iter(rows).join(", "), names.map(|name| format!("\"{name}\"")).join(", "));
    let sql = format!("SELECT {names} FROM (VALUES {rows}) AS listing(place, {names}) WHERE place > 0 ORDER BY place");
    Translation { sql, change: None, explanation: None }
}

fn literal(text: Option<&str>) -> String {
    text.map_or("NULL".to_owned(), |text| format!("'{}'", text.replace('\'', "''")))
}

fn refusal(why: impl Into<String>) -> Failure {
    Failure::Permanent(why.into())
}
