//! Tables, as a server sees them: adding, listing and dropping them, and how far their samples have got.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::api::{NewTable, SampleState, TableSummary};
use futures::future::try_join_all;

use crate::cluster::catalog::{AddAttempt, Catalog};
use crate::cluster::records::JobRecords;
use crate::jobs::job::coverage;
use crate::streams::continuous::refuse_name_in_use;

/// The cluster's tables.
#[derive(Clone)]
pub struct CatalogApi {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) records: Arc<JobRecords>,
}

impl CatalogApi {
    /// Indexes a table's files, and registers it under `name`. Its sample is built afterwards.
    pub async fn add_table(&self, name: &str, table: NewTable, attempt: &AddAttempt) -> Result<TableSummary, Failure> {
        self.catalog.add(name, table, attempt, || refuse_name_in_use(&self.records, name)).await
    }

    /// Every table, with its columns.
    pub async fn list_tables(&self) -> Result<Vec<TableSummary>, Failure> {
        try_join_all(self.catalog.list().await?.into_iter().map(|table| self.with_progress(table))).await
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
        self.catalog.catch_up(name).await?;
        self.catalog.want_sample(name).await?;
        self.table(name).await
    }

    /// Forgets a table, and says whether there was one. Its own files stay, and running jobs go on reading them.
    pub async fn drop_table(&self, name: &str) -> Result<bool, Failure> {
        self.catalog.remove(name).await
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
