//! Tables, as a server sees them: adding, uploading, listing and dropping them, and how far their samples have got.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use firstlight_model::Failure;
use firstlight_model::api::{NewTable, SampleState, TableDefinition, TableSummary};
use firstlight_model::saved::{Edit, Session};
use firstlight_model::upload::{UPLOAD_BYTES_MAX, UPLOAD_TOO_LARGE, Upload};
use futures::future::try_join_all;

use crate::cluster::catalog::{AddAttempt, Catalog, Editor, normalised_name};
use crate::cluster::records::JobRecords;
use crate::jobs::job::coverage;
use crate::jobs::saving::Saver;
use crate::scheduler::Pool;
use crate::streams::continuous::refuse_name_in_use;

/// The cluster's tables.
#[derive(Clone)]
pub struct CatalogApi {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) pool: Pool,
}

impl CatalogApi {
    /// Indexes a table's files, and registers it under `name`. Its sample is built afterwards.
    pub async fn add_table(&self, name: &str, table: NewTable, attempt: &AddAttempt) -> Result<TableSummary, Failure> {
        let check_name = || async {
            self.catalog.check_name_to_add(name).await?;
            refuse_name_in_use(&self.records, name).await
        };
        self.catalog.add(name, table, attempt, check_name).await
    }

    /// Saves a file as a table of `user`'s, in place of any that they have under this name.
    pub async fn upload_table(
        &self,
        user: &str,
        session: &Session,
        name: &str,
        Upload { file_name, content, schema, csv, text }: Upload,
    ) -> Result<TableSummary, Failure> {
        let name = normalised_name(name)?;
        let decoded = tokio::task::spawn_blocking(move || BASE64_STANDARD.decode(content)).await;
        let Ok(Ok(bytes)) = decoded else { return Err(Failure::Permanent("give `content` in base64".to_owned())) };
        if bytes.len() > UPLOAD_BYTES_MAX {
            return Err(Failure::Permanent(UPLOAD_TOO_LARGE.to_owned()));
        }
        let (file, reading) =
            ((stored_name(&file_name), bytes), TableDefinition { schema, csv, text, ..Default::default() });
        let editor = Editor { user, is_administrator: session.is_administrator };
        Box::pin(self.saver().upload(&self.pool, editor, &name, file, reading)).await?;
        self.table(&name)
            .await?
            .ok_or_else(|| Failure::Permanent(format!("{name} was dropped as soon as it was saved")))
    }

    /// Makes the edits of a session's transaction, all at once. After a transient failure they may have been made.
    pub async fn commit(&self, user: &str, session: &Session) -> Result<(), Failure> {
        let editor = Editor { user, is_administrator: session.is_administrator };
        self.saver().commit(editor, None, session.uncommitted.as_deref().unwrap_or_default()).await
    }

    /// Every table and view, with its columns.
    pub async fn list_tables(&self) -> Result<Vec<TableSummary>, Failure> {
        let (tables, _) = self.catalog.list_for("", &Session::default()).await?;
        try_join_all(tables.into_iter().map(|table| self.with_progress(table))).await
    }

    /// The tables and views that a session sees, and apart from them its temporary ones.
    pub async fn list_in_session(
        &self,
        user: &str,
        session: &Session,
    ) -> Result<(Vec<TableSummary>, Vec<TableSummary>), Failure> {
        self.catalog.list_for(user, session).await
    }

    /// One table, if there is one of this name.
    pub async fn table(&self, name: &str) -> Result<Option<TableSummary>, Failure> {
        match self.catalog.summary(name).await? {
            Some(table) => self.with_progress(table).await.map(Some),
            None => Ok(None),
        }
    }

    /// Like [`CatalogApi::table`], but first has the table take in what its source has now. The state of its
    /// sample is `building` until that covers it all.
    pub async fn update_sample(&self, name: &str) -> Result<Option<TableSummary>, Failure> {
        self.catalog.catch_up(&self.catalog.added_name(name).await?).await?;
        self.catalog.want_sample(name).await?;
        self.table(name).await
    }

    /// The owner of the saved view or table of this name, if there is one.
    pub async fn owner_of(&self, name: &str) -> Result<Option<String>, Failure> {
        Ok(self.catalog.directory().await?.1.named.remove(&name.to_lowercase()).map(|saved| saved.owner))
    }

    /// Drops the saved view or table of this name, and says whether `owner` had one.
    pub async fn drop_saved(&self, owner: &str, name: &str) -> Result<bool, Failure> {
        let name = name.to_lowercase();
        let Some(saved) = self.catalog.directory().await?.1.named.remove(&name) else { return Ok(false) };
        let edit = Edit::Drop { name, kind: saved.kind, may_be_missing: true };
        self.saver().commit(Editor { user: owner, is_administrator: false }, None, &[edit]).await.map(|()| true)
    }

    /// Forgets an added table, and says whether there was one. Its own files stay, and running jobs go on reading them.
    pub async fn drop_table(&self, name: &str) -> Result<bool, Failure> {
        self.catalog.remove(name).await
    }

    fn saver(&self) -> Saver<'_> {
        Saver { catalog: &self.catalog, records: &self.records }
    }

    async fn with_progress(&self, mut table: TableSummary) -> Result<TableSummary, Failure> {
        if let Some(sample) = table.sample.as_mut().filter(|sample| sample.state == SampleState::Building)
            && let Ok(job) = sample.job.parse()
        {
            let (plan, job_state) = tokio::try_join!(self.records.plan(job), self.records.job_state(job))?;
            sample.progress = Some(plan.zip(job_state).map_or(0.0, |(plan, it)| coverage(&plan, &it.value.commit)));
        }
        Ok(table)
    }
}

/// A safe name for an uploaded file, which keeps the endings that give its format and its compression.
fn stored_name(file_name: &str) -> String {
    let is_ending = |part: &&str| (1..=8).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_alphanumeric());
    let after_stem = file_name.split_once('.').map_or(file_name, |(_, rest)| rest);
    let endings = Vec::from_iter(after_stem.rsplit('.').take(2).take_while(is_ending));
    endings.into_iter().rfold("upload".to_owned(), |name, ending| format!("{name}.{ending}"))
}
