//! A session's statements that change the catalog, its transaction of them, and its temporary views and tables.
//!
//! Invariant: no other session sees a transaction's changes until `COMMIT`, which makes them all at once or fails. The
//! drafts of a transaction that is rolled back, and of a session that ends, are discarded.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use firstlight_model::saved::{self, Edit, SavedId};

use super::Session;
use crate::postgres::answer::{AnswerItem, JobAnswer, JobRunner};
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
            ..self.caller.session()
        }
    }

    /// Runs jobs in this session.
    pub(super) fn runner(&self) -> JobRunner {
        let runner = &self.backend.runner;
        JobRunner { jobs: runner.jobs.in_session(self.catalog_session()), ..runner.clone() }
    }

    /// Runs a `CREATE`, a `DROP` or an `ALTER`, and returns its command tag. That is `tag`, unless it wrote rows.
    pub(super) async fn run_change(&mut self, bound: &Bound, mut tag: String) -> Result<String> {
        if self.settings.is_read_only() {
            let why = format!("cannot run {} in a read-only transaction", tag.trim_end());
            return Err(Error::new(code::READ_ONLY_SQL_TRANSACTION, why));
        }
        self.caller.confirm().await?;
        let options = self.settings.job_options();
        let start = JobAnswer::start(self.runner(), self.caller.user.clone(), bound.clone(), options, Vec::new());
        let mut answer = self.unless_cancelled(start).await?;
        while let Some(item) = self.unless_cancelled(answer.next(usize::MAX)).await? {
            match item {
                AnswerItem::Notice(notice) => {
                    self.wire.report("NOTICE", Error::new(code::SUCCESSFUL_COMPLETION, notice))
                }
                AnswerItem::Rows(report) => {
                    if let Some(rows) = report.column_by_name("rows").and_then(|it| it.as_primitive_opt::<Int64Type>())
                    {
                        tag = format!("SELECT {}", rows.value(0));
                    }
                }
            }
        }
        let Some(change) = answer.catalog_change() else { return Ok(tag) };
        self.uncommitted.extend(change.uncommitted.iter().cloned());
        self.settings.set_edit_count(self.uncommitted.len());
        for (name, id) in &change.temporary {
            match id {
                Some(id) => self.temporary.insert(name.clone(), *id),
                None => self.temporary.remove(name),
            };
        }
        Ok(tag)
    }

    /// Ends the transaction, and says whether it was committed.
    pub(super) async fn end_transaction(&mut self, commit: bool) -> Result<bool> {
        let mut committed = Ok(());
        if commit && self.settings.transaction_state() != TransactionState::Failed && !self.uncommitted.is_empty() {
            if let Err(unconfirmed) = self.caller.confirm().await {
                return Box::pin(self.end_transaction(false)).await.and(Err(unconfirmed.into()));
            }
            committed = self.backend.catalog.commit(&self.caller.user, &self.catalog_session()).await;
            self.uncommitted.retain(|_| committed.is_err());
        }
        self.roll_back_edits_to(0);
        self.settings.set_edit_count(0);
        let is_committed = self.settings.end(commit && committed.is_ok());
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
