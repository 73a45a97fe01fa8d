//! `firstlight jobs`, `log` and `cancel`.

use anyhow::Result;
use chrono::Local;
use firstlight_model::api::JobSummary;

use crate::connect::Remote;
use crate::output::{self, Cell, Screen, Table, percent};

/// Lists the jobs, with the newest last, where the eye is.
pub async fn list(remote: &Remote) -> Result<()> {
    let mut jobs = remote.client()?.jobs().await?;
    jobs.sort_by_key(|job| job.submitted);
    let names = ["job", "state", "read", "submitted", "user", "coordinator", "query"];
    let table = Table::new(names, jobs.iter().map(row).collect());
    let width = if console::user_attended() { Screen::stdout().room().1 } else { usize::MAX };
    output::print(table.lines().map(|line| console::truncate_str(&line, width, "…").into_owned()))
}

fn row(job: &JobSummary) -> Vec<Cell> {
    let submitted = job.submitted.with_timezone(&Local);
    let time_format = if submitted.date_naive() == Local::now().date_naive() { "%T" } else { "%F %T" };
    let code = job.sql.lines().filter(|line| !line.trim_start().starts_with("--")).flat_map(str::split_whitespace);
    vec![
        Cell::text(&job.job),
        Cell::text(&job.state),
        Cell::Number(percent(job.coverage)),
        Cell::text(submitted.format(time_format).to_string()),
        Cell::text(&job.user),
        Cell::text(job.coordinator.as_deref().unwrap_or("-")),
        Cell::text(code.collect::<Vec<_>>().join(" ")).clipped(200),
    ]
}

/// Prints a job's log.
pub async fn log(job: &str, remote: &Remote) -> Result<()> {
    output::print(remote.client()?.log(job).await?.lines())
}

/// Stops a job, if it still runs. The node replies once it has ended.
pub async fn cancel(job: &str, remote: &Remote) -> Result<()> {
    remote.client()?.cancel(job).await?;
    output::print([format!("Job {job} has ended. For its last answer: firstlight watch {job}")])
}
