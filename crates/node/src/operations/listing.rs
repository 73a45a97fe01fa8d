//! Lists jobs, a page at a time: the running ones, those that ended lately, and as much of the archive as the page needs.
//!
//! A job only ever moves on, from the first of those to the last. They are read in that order, so one that moves
//! meanwhile is seen twice rather than not at all.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use firstlight_model::Failure;
use firstlight_model::access::Viewer;
use firstlight_model::api::{JobPage, JobSummary};

use crate::cluster::membership::Members;
use crate::jobs::job::short_summary;
use crate::jobs::output;
use crate::jobs::saving::Saver;

/// The jobs of one `page` that `viewer` may see, the oldest first.
pub(crate) async fn list(
    saver: Saver<'_>,
    members: &Members,
    page: &JobPage,
    viewer: Viewer<'_>,
) -> Result<Vec<JobSummary>, Failure> {
    let records = saver.records;
    let mut current = if page.before.is_none() { records.current_jobs().await? } else { Vec::new() };
    let recent = records.ended_jobs().await?;
    current.retain(|(job, ..)| !recent.contains_key(job));
    let mut ended = Newest { page, viewer, jobs: BTreeMap::new() };
    recent.values().for_each(|stored| ended.offer(&stored.value.summary));

    let mut batches = records.archive_batches().await?;
    batches.retain(|batch| page.before.is_none_or(|before| batch.value.first_submitted < before));
    batches.sort_by_key(|batch| Reverse(batch.value.last_submitted));
    for batch in batches {
        if !ended.has_room_for(batch.value.last_submitted) {
            break;
        }
        match records.lines_of(&batch.value).await {
            Ok(lines) => lines.iter().for_each(|line| ended.offer(line)),
            // What is running must be seen while the shared store is away. Asking for the next page gives the error.
            Err(_) if page.limit.is_some() && page.before.is_none() => {
                ended.jobs.retain(|&(submitted, _), _| submitted > batch.value.last_submitted);
                break;
            }
            Err(failure) => return Err(failure),
        }
    }

    let summaries = current.iter().map(async |(job, plan, state)| {
        let mut summary = short_summary(*job, plan, state, members);
        if output::show_effect(saver, *job, plan, state, &mut summary).await.is_err() {
            "running".clone_into(&mut summary.state);
        }
        summary
    });
    let summaries = futures::future::join_all(Vec::from_iter(summaries)).await;
    let (running, just_ended): (Vec<_>, Vec<_>) = summaries.into_iter().partition(|job| job.state == "running");
    just_ended.iter().for_each(|job| ended.offer(job));
    for job in running.into_iter().filter(|job| matches(page, viewer, job)) {
        ended.jobs.entry((job.submitted, job.job.clone())).or_insert(job);
    }
    Ok(ended.jobs.into_values().collect())
}

/// The newest of the ended jobs that belong on a page.
struct Newest<'a> {
    page: &'a JobPage,
    viewer: Viewer<'a>,
    jobs: BTreeMap<(DateTime<Utc>, String), JobSummary>,
}

impl Newest<'_> {
    fn has_room_for(&self, submitted: DateTime<Utc>) -> bool {
        self.page.limit.is_none_or(|limit| self.jobs.len() < limit)
            || self.jobs.first_key_value().is_some_and(|(&(oldest, _), _)| oldest <= submitted)
    }

    fn offer(&mut self, job: &JobSummary) {
        let is_in_range = self.page.before.is_none_or(|before| job.submitted < before);
        if is_in_range && self.has_room_for(job.submitted) && matches(self.page, self.viewer, job) {
            self.jobs.insert((job.submitted, job.job.clone()), job.clone());
            if self.page.limit.is_some_and(|limit| self.jobs.len() > limit) {
                self.jobs.pop_first();
            }
        }
    }
}

fn matches(page: &JobPage, viewer: Viewer<'_>, job: &JobSummary) -> bool {
    let mut texts = [&job.job, &job.user, &job.sql].into_iter().chain(&job.name);
    viewer.may_see_job(&job.user, job.private)
        && page
            .matching
            .as_deref()
            .map(str::to_lowercase)
            .is_none_or(|part| texts.any(|it| it.to_lowercase().contains(&part)))
}
