//! Tells the readers of a continuous query that it still has a meaning which a later release has corrected.

use std::time::Duration;

use firstlight_model::profile::WorkPhase;
use firstlight_model::{Continuous, Failure, SqlEdition, Work};
use firstlight_sql as sql;

use super::job::Job;
use super::loader::ProgramLoader;
use crate::scheduler::Priority;

/// Published windows are served whatever has become of the job's inputs, so the check waits no longer for those.
const CHECK_TIME_MAX: Duration = Duration::from_secs(3);

impl ProgramLoader {
    /// The warning for a continuous query that would now be planned otherwise, or that cannot be checked.
    pub(crate) async fn outdated_meaning(&self, job: &Job) -> Option<String> {
        let (Work::Sql(text), Some(continuous)) = (&job.plan.work, &job.plan.continuous) else { return None };
        if job.plan.planner.edition == SqlEdition::LATEST {
            return None;
        }
        let keeps = match tokio::time::timeout(CHECK_TIME_MAX, self.is_outdated(job, text, continuous)).await {
            Ok(Ok(false)) => return None,
            Ok(Ok(true)) => "keeps",
            _ => "may keep",
        };
        Some(format!(
            "This query {keeps} a meaning of its SQL that a later release has corrected, so its windows may be wrong. \
             The changelog lists the corrections. To get them, cancel the query and submit it again."
        ))
    }

    async fn is_outdated(&self, job: &Job, text: &str, continuous: &Continuous) -> Result<bool, Failure> {
        let mut tables = self.pinned_tables(job).await?;
        let stream = self.streams.get(continuous.stream).await?.as_of(continuous.revision).await?;
        sql::add_stream(&mut tables, &continuous.name, stream.schema_for(text), stream.time_column())?;
        let (text, plan) = (text.to_owned(), job.plan.clone());
        let check = move || sql::has_outdated_meaning(&text, &plan, &tables);
        self.pool.run_task(Priority::Quick, self.account(job, WorkPhase::Load), check).await
    }
}
