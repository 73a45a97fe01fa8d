//! Makes the changes that jobs, transactions and uploads ask of the directory of saved views and tables.
//!
//! Invariant: a job's change is made once, however many nodes try, and whenever they wake. Its outcome is written with it,
//! and stays in the directory until the job's end is recorded. A node looks for both after it has read the directory, and
//! writes only if that has not changed since.

use std::sync::Arc;

use firstlight_compute::budget;
use firstlight_model::api::TableDefinition;
use firstlight_model::saved::{CatalogChange, Draft, Edit, Found, IfTaken, RelationKind, SavedId};
use firstlight_model::{Failure, JobId, Plan};
use firstlight_storage::tables::Table;

use crate::cluster::catalog::{Catalog, Directory, Editor, Outcome, Saved, Verdict};
use crate::cluster::quarantine::Statement;
use crate::cluster::records::JobRecords;
use crate::jobs::report;
use crate::scheduler::{Pool, Priority};
use crate::streams::continuous::refuse_name_in_use;

/// This many outcomes are kept even of jobs that are over, since only here can a late client learn why one was refused.
const OUTCOMES_KEPT: usize = 128;

/// The two stores that a change concerns.
#[derive(Clone, Copy)]
pub(crate) struct Saver<'a> {
    pub(crate) catalog: &'a Arc<Catalog>,
    pub(crate) records: &'a JobRecords,
}

/// A file that is to become a table.
pub(crate) struct UploadedFile {
    /// The name that it is stored under.
    pub(crate) file_name: String,
    pub(crate) bytes: Vec<u8>,
    pub(crate) reading: TableDefinition,
    /// What its sender found under the table's name.
    pub(crate) found: Found,
    /// A digest that every attempt at this upload has, if it has an idempotency key.
    pub(crate) request: Option<u64>,
}

impl Saver<'_> {
    /// What became of a finished job's change, if that has been decided.
    pub(crate) async fn verdict(self, job: JobId, plan: &Plan) -> Result<Option<Verdict>, Failure> {
        self.verdict_in(&self.catalog.directory().await?.1, job, plan).await
    }

    /// Makes a finished job's change, unless that has been decided already. Its output must be in place.
    pub(crate) async fn commit_job(self, job: JobId, plan: &Plan, change: &CatalogChange) -> Result<Verdict, Failure> {
        let editor = Editor { user: &plan.user, is_administrator: change.is_administrator };
        let draft = match self.store_draft(&plan.user, change).await {
            Err(Failure::Permanent(why)) => Err(why),
            draft => Ok(draft?),
        };
        loop {
            let (version, mut directory) = self.catalog.directory().await?;
            if let Some(verdict) = self.verdict_in(&directory, job, plan).await? {
                return Ok(verdict);
            }
            let is_taken = change.yielding_name().is_some_and(|name| directory.named.contains_key(name));
            let before = Vec::from_iter(directory.relations().chain(draft.iter().flatten()).cloned());
            let verdict = match draft.clone() {
                Ok(draft) => self.try_change(&mut directory, editor, draft, &change.edits).await?,
                Err(why) => Err(why),
            };
            let outcome = Outcome { job, nonce: plan.nonce, has_yielded: is_taken && verdict.is_ok(), verdict };
            directory.outcomes.push_back(outcome.clone());
            while directory.outcomes.len() > OUTCOMES_KEPT && self.is_over(directory.outcomes[0].job).await? {
                directory.outcomes.pop_front();
            }
            if self.catalog.swap_directory(version, &directory).await? {
                if let (Err(_), Some((id, _))) = (&outcome.verdict, &change.draft) {
                    // The garbage collector would do this too, but a user at their quota could fill the store meanwhile.
                    _ = self.catalog.delete_saved(*id).await;
                } else {
                    _ = self.dispose_of(directory.lacking(before)).await;
                }
                return self.verdict_of(&outcome).await;
            }
        }
    }

    /// Makes edits that no job carries. After a transient failure, they may or may not have been made.
    pub(crate) async fn commit(self, editor: Editor<'_>, edits: &[Edit]) -> Result<(), Failure> {
        self.commit_once(editor, None, edits, None).await.map(drop)
    }

    /// The same, with a new `draft`. If an earlier attempt at the same `request` has been committed, this changes nothing,
    /// and returns that one's relation.
    async fn commit_once(
        self,
        editor: Editor<'_>,
        draft: Option<Saved>,
        edits: &[Edit],
        request: Option<u64>,
    ) -> Result<Option<SavedId>, Failure> {
        loop {
            let (version, mut directory) = self.catalog.directory().await?;
            if let Some((request, draft)) = request.zip(draft.as_ref()) {
                if let Some(earlier) = directory.uploaded_by(request) {
                    return Ok(Some(earlier));
                }
                directory.note_upload(request, draft.id);
            }
            let before = Vec::from_iter(directory.relations().cloned());
            self.try_change(&mut directory, editor, draft.clone(), edits).await?.map_err(Failure::Permanent)?;
            if self.catalog.swap_directory(version, &directory).await? {
                self.catalog.copy_names().await;
                _ = self.dispose_of(directory.lacking(before)).await;
                return Ok(None);
            }
        }
    }

    /// Makes a table of one file, in place of any that the editor has under this name, if all of it can be read. Returns
    /// the table's id.
    pub(crate) async fn upload(
        self,
        pool: &Pool,
        editor: Editor<'_>,
        name: &str,
        file: UploadedFile,
    ) -> Result<SavedId, Failure> {
        let (UploadedFile { file_name, bytes, reading, found, request }, id) = (file, SavedId(rand::random()));
        let draft = Saved { id, kind: RelationKind::Table, owner: editor.user.to_owned(), bytes: bytes.len() as u64 };
        let edits = [Edit::Name { name: name.to_owned(), id, if_taken: IfTaken::Replace, found }];
        let mut trial = self.catalog.directory().await?.1;
        if let Some(earlier) = request.and_then(|request| trial.uploaded_by(request)) {
            return Ok(earlier);
        }
        let replaces = trial.found(name) != Found::Nothing;
        self.try_change(&mut trial, editor, Some(draft.clone()), &edits).await?.map_err(Failure::Permanent)?;

        self.catalog.store_saved_file(id, &file_name, bytes).await?;
        let save = async {
            if self.catalog.index_saved(id, reading).await?.bytes != draft.bytes {
                return Err(Failure::Permanent(
                    "the file's name says that it is not data: end it with .parquet, .csv, .tsv or .jsonl".to_owned(),
                ));
            }
            let table = self.catalog.saved_files(id).await?;
            let statement = Statement::new(editor.user, &format!("the upload of {name}"));
            let account = statement.account(pool, None);
            let rows = pool.run_reading(Priority::Quick, account, true, move || read_through(&table)).await?;
            if rows == 0 && replaces {
                return Err(Failure::Permanent(format!(
                    "the file has no rows, so it does not replace {name}; to empty that table, drop it first"
                )));
            }
            self.commit_once(editor, Some(draft), &edits, request).await
        };
        let outcome = save.await;
        if let Err(Failure::Permanent(_)) | Ok(Some(_)) = outcome
            && outcome != Ok(Some(id))
        {
            _ = self.catalog.delete_saved(id).await;
        }
        let folder = self.catalog.saved_folder(id);
        outcome.map(|earlier| earlier.unwrap_or(id)).map_err(|failure| {
            failure.reworded(|why| why.replace(&format!("{folder}/"), "").replace(&folder, "the file"))
        })
    }

    /// Changes this copy of the directory, unless an edit takes a name that something outside it has.
    pub(crate) async fn try_change(
        self,
        directory: &mut Directory,
        editor: Editor<'_>,
        draft: Option<Saved>,
        edits: &[Edit],
    ) -> Result<Verdict, Failure> {
        for name in edits.iter().filter_map(Edit::new_name) {
            let check = async {
                self.catalog.check_name_to_save(name).await?;
                refuse_name_in_use(self.records, name).await
            };
            match check.await {
                Err(Failure::Permanent(why)) => return Ok(Err(why)),
                checked => checked?,
            }
        }
        let is_table = draft.as_ref().is_some_and(|draft| draft.kind == RelationKind::Table);
        if is_table && !Box::pin(self.catalog.trim_dropped(editor.user, self.records.running_plans())).await? {
            return Ok(Err(format!(
                "There is no room to save this: running jobs still read more than the quota of tables that {} has dropped \
                 or replaced. Wait for those jobs, or cancel them",
                editor.user
            )));
        }
        let verdict = directory.change(editor, draft, edits, self.catalog.saved_bytes_max);
        if verdict.is_ok() && edits.iter().any(|edit| matches!(edit, Edit::Drop { .. } | Edit::Rename { .. })) {
            Box::pin(self.catalog.check_names_can_be_copied()).await?;
        }
        Ok(verdict)
    }

    /// Keeps within their owners' quotas the relations that a change has just `dropped`. If this fails, the garbage
    /// collector still deletes them.
    async fn dispose_of(self, dropped: Vec<Saved>) -> Result<(), Failure> {
        for saved in dropped.iter().filter(|saved| saved.kind == RelationKind::Table) {
            self.catalog.note_dropped(saved).await?;
            Box::pin(self.catalog.trim_dropped(&saved.owner, self.records.running_plans())).await?;
        }
        Ok(())
    }

    async fn store_draft(self, user: &str, change: &CatalogChange) -> Result<Option<Saved>, Failure> {
        let Some((id, draft)) = &change.draft else { return Ok(None) };
        let (kind, bytes) = match draft {
            Draft::View(view) => (RelationKind::View, self.catalog.store_view(*id, view).await.map(|()| 0)?),
            Draft::Table { meanings, .. } => {
                self.catalog.store_meanings(*id, meanings).await?;
                (RelationKind::Table, Box::pin(self.catalog.index_saved(*id, TableDefinition::default())).await?.bytes)
            }
        };
        Ok(Some(Saved { id: *id, kind, owner: user.to_owned(), bytes }))
    }

    async fn verdict_in(self, directory: &Directory, job: JobId, plan: &Plan) -> Result<Option<Verdict>, Failure> {
        if let Some(outcome) = directory.outcomes.iter().find(|it| (it.job, it.nonce) == (job, plan.nonce)) {
            return self.verdict_of(outcome).await.map(Some);
        }
        Ok(match self.records.ended_job(job).await? {
            Some(ended) if ended.summary.state == "finished" => Some(Ok(())),
            Some(_) => Some(Err(format!("job {job} could not make its change; run the statement again"))),
            None if self.is_collected(job).await? => Some(Err(format!("job {job} has been collected"))),
            None => None,
        })
    }

    /// The directory forgets an outcome soon after its job's end, so whoever learns of it first corrects the job's report.
    async fn verdict_of(self, outcome: &Outcome) -> Result<Verdict, Failure> {
        if outcome.has_yielded {
            report::note_yielded(self.records.store(), outcome.job, outcome.nonce).await?;
        }
        Ok(outcome.verdict.clone())
    }

    async fn is_over(self, job: JobId) -> Result<bool, Failure> {
        Ok(self.records.ended_job(job).await?.is_some() || self.is_collected(job).await?)
    }

    /// A job loses its plan before the record of its end, so ask this after looking for that.
    async fn is_collected(self, job: JobId) -> Result<bool, Failure> {
        Ok(self.records.plan_without_text(job).await?.is_none())
    }
}

/// Decodes every value. Indexing looks at too little of a file to find a bad record or page, which would fail all queries.
fn read_through(table: &Table) -> Result<usize, Failure> {
    let (columns, mut rows) = (Vec::from_iter(0..table.schema().fields().len()), 0);
    for block in 0..table.block_count() {
        for batch in table.batches(block, &columns)? {
            rows += batch?.num_rows();
            budget::check()?;
        }
    }
    Ok(rows)
}
