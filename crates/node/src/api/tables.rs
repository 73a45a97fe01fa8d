//! Tables, as a server sees them: adding, uploading, listing and dropping them, and how far their samples have got.

use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use firstlight_model::Failure;
use firstlight_model::api::{NewTable, SampleState, TableDefinition, TableSummary};
use firstlight_model::saved::{Edit, Found, RelationKind, SavedId, Session};
use firstlight_model::upload::{UPLOAD_BYTES_MAX, UPLOAD_TOO_LARGE, Upload};
use futures::future::try_join_all;
use tokio::time::timeout;

use crate::cluster::catalog::{AddAttempt, Catalog, Editor, Saved, normalised_name};
use crate::cluster::records::JobRecords;
use crate::jobs::job::coverage;
use crate::jobs::saving::{Saver, UploadedFile};
use crate::operations::view_columns::ViewColumns;
use crate::scheduler::Pool;
use crate::streams::continuous::refuse_name_in_use;

/// A listing over HTTP must answer while a store is away, so it waits only this long for its views to be planned.
const VIEWS_WAIT_MAX: Duration = Duration::from_secs(2);

/// The cluster's tables.
#[derive(Clone)]
pub struct CatalogApi {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) pool: Pool,
    pub(crate) view_columns: Arc<ViewColumns>,
}

impl CatalogApi {
    /// Indexes a table's files, and registers it under `name`. Its sample is built afterwards.
    pub async fn add_table(&self, name: &str, table: NewTable, attempt: &AddAttempt) -> Result<TableSummary, Failure> {
        let check_name = || async {
            self.catalog.check_name_to_add(name).await?;
            refuse_name_in_use(&self.records, name).await
        };
        self.catalog.check_path_to_add(&table.definition.path).await?;
        self.catalog.add(name, table, attempt, check_name).await
    }

    /// Saves a file as a table of `user`'s, in place of what they `found` under this name. A repeat with the same
    /// idempotency `key` changes nothing.
    pub async fn upload_table(
        &self,
        user: &str,
        session: &Session,
        (name, found): (&str, Found),
        key: Option<&[u8]>,
        upload: Upload,
    ) -> Result<TableSummary, Failure> {
        let name = normalised_name(name)?;
        let keyed = key.map(|key| (user.to_owned(), name.clone(), key.to_vec()));
        let decode = move || {
            let request = keyed.map(|keyed| digest_of(&(keyed, &upload)));
            let Upload { file_name, content, schema, csv, text } = upload;
            let reading = TableDefinition { schema, csv, text, ..Default::default() };
            let bytes = BASE64_STANDARD.decode(content).ok()?;
            Some(UploadedFile { file_name: stored_name(&file_name), bytes, reading, found, request })
        };
        let Ok(Some(file)) = tokio::task::spawn_blocking(decode).await else {
            return Err(Failure::Permanent("give `content` in base64".to_owned()));
        };
        if file.bytes.len() > UPLOAD_BYTES_MAX {
            return Err(Failure::Permanent(UPLOAD_TOO_LARGE.to_owned()));
        }
        let (editor, bytes) = (Editor { user, is_administrator: session.is_administrator }, file.bytes.len() as u64);
        let id = Box::pin(self.saver().upload(&self.pool, editor, &name, file)).await?;
        let saved = Saved { id, kind: RelationKind::Table, owner: user.to_owned(), bytes };
        match self.catalog.saved_summary(&name, &saved).await? {
            Some(table) => self.with_progress(table).await,
            // It was saved, and has been dropped and deleted since.
            None => Ok(TableSummary { name, id: Some(id.to_string()), bytes, ..TableSummary::default() }),
        }
    }

    /// Makes the edits of a session's transaction, all at once. After a transient failure they may have been made.
    pub async fn commit(&self, user: &str, session: &Session) -> Result<(), Failure> {
        let editor = Editor { user, is_administrator: session.is_administrator };
        self.saver().commit(editor, session.uncommitted.as_deref().unwrap_or_default()).await
    }

    /// Every table and view, with its columns.
    pub async fn list_tables(&self) -> Result<Vec<TableSummary>, Failure> {
        let (listed, _) = self.catalog.list_for("", &Session::default()).await?;
        let mut tables = listed.clone();
        _ = timeout(VIEWS_WAIT_MAX, self.view_columns.update("", &Session::default(), &mut tables, &listed)).await;
        try_join_all(tables.into_iter().map(|table| self.with_progress(table))).await
    }

    /// The tables and views that a session sees, and apart from them its temporary ones. Each has the columns that a query
    /// would now find.
    pub async fn list_in_session(
        &self,
        user: &str,
        session: &Session,
    ) -> Result<(Vec<TableSummary>, Vec<TableSummary>), Failure> {
        Box::pin(self.catalog.check_small_tables()).await?;
        let (mut lasting, mut temporary) = self.catalog.list_for(user, session).await?;
        let visible = [&lasting[..], &temporary].concat();
        let (shared, without_temporary) = (&visible[..lasting.len()], Session { temporary: None, ..session.clone() });
        self.view_columns.update(user, &without_temporary, &mut lasting, shared).await;
        self.view_columns.update(user, session, &mut temporary, &visible).await;
        Ok((lasting, temporary))
    }

    /// One table, if there is one of this name.
    pub async fn table(&self, name: &str) -> Result<Option<TableSummary>, Failure> {
        let Some(mut table) = self.catalog.summary(name).await? else { return Ok(None) };
        let one = std::slice::from_mut(&mut table);
        _ = timeout(VIEWS_WAIT_MAX, self.view_columns.update("", &Session::default(), one, &[])).await;
        self.with_progress(table).await.map(Some)
    }

    /// Like [`CatalogApi::table`], but first has the table take in what its source has now. The state of its
    /// sample is `building` until that covers it all.
    pub async fn update_sample(&self, name: &str) -> Result<Option<TableSummary>, Failure> {
        Box::pin(self.catalog.repair_saved(name)).await?;
        self.catalog.catch_up(name).await?;
        self.catalog.want_sample(name).await?;
        self.table(name).await
    }

    /// The id of the view, the saved table or the added table that has this name.
    pub async fn id_of(&self, name: &str) -> Result<Option<u64>, Failure> {
        self.catalog.id_of(name).await
    }

    /// The id and the owner of the saved view or table that has this `id`, or else, if none is given, this name.
    pub async fn find_saved(&self, name: &str, id: Option<u64>) -> Result<Option<(SavedId, String)>, Failure> {
        let mut named = self.catalog.directory().await?.1.named;
        let saved = match id {
            Some(id) => named.into_values().find(|saved| saved.id == SavedId(id)),
            None => named.remove(&name.to_lowercase()),
        };
        Ok(saved.map(|saved| (saved.id, saved.owner)))
    }

    /// Drops a saved view or table, unless it has been dropped or replaced already. Fails if it has another name.
    pub async fn drop_saved(&self, name: &str, id: SavedId) -> Result<(), Failure> {
        let find =
            async || Ok::<_, Failure>(self.catalog.directory().await?.1.named.into_values().find(|it| it.id == id));
        let Some(Saved { kind, owner, .. }) = find().await? else { return Ok(()) };
        let edit = Edit::Drop { name: name.to_lowercase(), kind, may_be_missing: true, found: Found::Relation(id) };
        match self.saver().commit(Editor { user: &owner, is_administrator: false }, &[edit]).await {
            Err(Failure::Permanent(_)) if find().await?.is_none() => Ok(()),
            dropped => dropped,
        }
    }

    /// Forgets an added table, unless it has another `id` than the one given, and says whether it did. Its own files stay,
    /// and running jobs go on reading them.
    pub async fn drop_table(&self, name: &str, id: Option<u64>) -> Result<bool, Failure> {
        self.catalog.remove(name, id).await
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

fn digest_of(request: &impl serde::Serialize) -> u64 {
    let (mut hasher, mut digest) = (blake3::Hasher::new(), [0; size_of::<u64>()]);
    serde_json::to_writer(&mut hasher, request).expect("plain data always serialises");
    hasher.finalize_xof().fill(&mut digest);
    u64::from_le_bytes(digest)
}

/// A safe name for an uploaded file, which keeps the endings that give its format and its compression.
fn stored_name(file_name: &str) -> String {
    let is_ending = |part: &&str| (1..=8).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_alphanumeric());
    let after_stem = file_name.split_once('.').map_or(file_name, |(_, rest)| rest);
    let endings = Vec::from_iter(after_stem.rsplit('.').take(2).take_while(is_ending));
    endings.into_iter().rfold("upload".to_owned(), |name, ending| format!("{name}.{ending}"))
}
