//! A session's statements that change the catalog, its transaction of them, and its temporary views and tables.
//!
//! Invariant: no other session sees a transaction's changes until `COMMIT`, which makes them all at once or fails. The
//! drafts of a transaction that is rolled back, and of a session that ends, are discarded.

use firstlight_model::api::Submission;
use firstlight_model::saved::{self, CatalogChange, Draft, Edit, SavedId};
use tokio_util::sync::CancellationToken;

use super::Session;
use crate::postgres::answer::JobRunner;
use crate::postgres::change::{ChangeRun, Made};
use crate::postgres::error::{Error, Result, code};
use crate::postgres::settings::TransactionState;
use crate::postgres::statement::Bound;

impl Session<'_> {
    /// What the node must know of this session to look up a statement's names.
    pub(super) fn catalog_session(&self) -> saved::Session {
        let is_open = self.is_in_script || self.settings.transaction_state() != TransactionState::Idle;
        saved::Session {
            temporary: Some(self.temporary.clone()),
            uncommitted: is_open.then(|| self.uncommitted.clone()),
            public_reads: self.public_reads.values().flatten().cloned().collect(),
            ..self.caller.session()
        }
    }

    /// Runs jobs in this session.
    pub(super) fn runner(&self) -> JobRunner {
        let runner = &self.backend.runner;
        JobRunner { jobs: runner.jobs.in_session(self.catalog_session()), ..runner.clone() }
    }

    /// Runs a `CREATE`, a `DROP` or an `ALTER`, and returns its command tag. That is `tag`, unless it wrote rows.
    pub(super) async fn run_change(&mut self, bound: &Bound, tag: String) -> Result<String> {
        if self.settings.is_read_only() {
            let why = format!("cannot run {} in a read-only transaction", tag.trim_end());
            return Err(Error::new(code::READ_ONLY_SQL_TRANSACTION, why));
        }
        if self.needs_snapshot() {
            let why =
                format!("Not supported: {} in a REPEATABLE READ transaction; ask for READ COMMITTED", tag.trim_end());
            return Err(Error::new(code::FEATURE_NOT_SUPPORTED, why));
        }
        self.caller.confirm().await?;
        let submission =
            Submission { sql: Some(bound.sql.clone()), options: self.settings.job_options(), ..Submission::default() };
        let unwanted = CancellationToken::new();
        let wanted = unwanted.clone().drop_guard();
        self.is_changing = self.catalog_session().uncommitted.is_none();
        let mut running =
            Box::pin(ChangeRun { runner: self.runner(), user: self.caller.user.clone(), submission, unwanted }.start());
        let (outcome, cancel) = match self.unless_cancelled(async { Ok::<_, Error>((&mut running).await) }).await {
            Ok(outcome) => (outcome, None),
            Err(cancel) => {
                drop(wanted);
                (running.await, Some(cancel))
            }
        };
        self.is_changing = false;
        let Made { change, notices, rows } = match outcome {
            Ok(made) => made,
            Err(error) => {
                return Err(cancel.filter(|_| error.code != code::TRANSACTION_RESOLUTION_UNKNOWN).unwrap_or(error));
            }
        };
        self.take_in(&change, bound);
        // A cancel that came too late for the job still fails its transaction, if that undoes all of the statement.
        let is_revocable = change.edits.is_empty() && change.temporary.is_empty();
        if let Some(cancel) = cancel.filter(|_| is_revocable) {
            return Err(cancel);
        }
        for notice in notices {
            self.wire.report("NOTICE", Error::new(code::SUCCESSFUL_COMPLETION, notice));
        }
        Ok(rows.map_or(tag, |rows| format!("SELECT {rows}")))
    }

    /// Notes what a statement has left to the transaction, and has done to the temporary relations.
    fn take_in(&mut self, change: &CatalogChange, bound: &Bound) {
        self.uncommitted.extend(change.uncommitted.iter().cloned());
        self.settings.set_edit_count(self.uncommitted.len());
        for (name, id) in &change.temporary {
            match id {
                Some(id) => self.temporary.insert(name.clone(), *id),
                None => self.temporary.remove(name),
            };
            match &change.draft {
                Some((_, Draft::View(view))) => {
                    let reads = view.reads.iter().filter(|read| bound.public_names.contains(read));
                    self.public_reads.insert(name.clone(), reads.cloned().collect())
                }
                _ => self.public_reads.remove(name),
            };
        }
    }

    /// A name means one relation in a statement, so `public.` cannot reach past a temporary one.
    pub(super) fn refuse_hidden_names(&self, bound: &Bound) -> Result<()> {
        let Some(name) = bound.public_names.iter().find(|name| self.temporary.contains_key(*name)) else {
            return Ok(());
        };
        let why =
            format!("Not supported: public.{name}, while {name} is a temporary name in this session; drop that first");
        Err(Error::new(code::FEATURE_NOT_SUPPORTED, why))
    }

    /// Ends the transaction, and says whether it was committed.
    pub(super) async fn end_transaction(&mut self, commit: bool) -> Result<bool> {
        let mut committed = Ok(());
        if commit && self.settings.transaction_state() != TransactionState::Failed && !self.uncommitted.is_empty() {
            if let Err(unconfirmed) = self.caller.confirm().await {
                return Box::pin(self.end_transaction(false)).await.and(Err(unconfirmed.into()));
            }
            self.is_changing = true;
            committed = self.backend.catalog.commit(&self.caller.user, &self.catalog_session()).await;
            self.is_changing = false;
            self.uncommitted.retain(|_| committed.is_err());
        }
        self.roll_back_edits_to(0);
        self.settings.set_edit_count(0);
        let is_committed = self.settings.end(commit && committed.is_ok());
        self.end_reads(is_committed);
        committed.map(|()| is_committed).map_err(|failure| match failure.is_retryable() {
            true => Error::new(code::TRANSACTION_RESOLUTION_UNKNOWN, format!("the commit may have failed: {failure}")),
            false => failure.into(),
        })
    }

    /// Undoes all but the first `count` of the transaction's edits.
    pub(super) fn roll_back_edits_to(&mut self, count: usize) {
        let undone = self.uncommitted.split_off(count.min(self.uncommitted.len()));
        self.discard(
            undone.into_iter().filter_map(|edit| if let Edit::Name { id, .. } = edit { Some(id) } else { None }),
        );
    }

    pub(super) fn drop_temporary_relations(&mut self) {
        self.public_reads.clear();
        let temporary = std::mem::take(&mut self.temporary);
        self.discard(temporary.into_values());
    }

    /// If this fails, the drafts expire within a day.
    fn discard(&self, drafts: impl Iterator<Item = SavedId>) {
        let edits = Vec::from_iter(drafts.map(Edit::Discard));
        if !edits.is_empty() {
            let (catalog, user) = (self.backend.catalog.clone(), self.caller.user.clone());
            let session = saved::Session { uncommitted: Some(edits), ..saved::Session::default() };
            self.backend.runner.tasks.spawn(async move { _ = catalog.commit(&user, &session).await });
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.roll_back_edits_to(0);
        self.drop_temporary_relations();
    }
}
