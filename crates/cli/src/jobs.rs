//! `firstlight jobs`, `progress`, `log` and `cancel`.

use anyhow::Result;
use bytesize::ByteSize;
use chrono::Local;
use firstlight_model::api::JobSummary;
use firstlight_model::progress::{NodeProgress, Progress, VerdictSummary};

use crate::connect::Remote;
use crate::output::{self, Cell, Screen, Table, counted, percent};

/// Lists the jobs with the newest last, nearest to the prompt.
pub async fn list(limit: usize, remote: &Remote) -> Result<()> {
    let jobs = remote.client()?.jobs(limit).await?;
    if limit > 0 && jobs.iter().filter(|job| job.state != "running").count() == limit {
        eprintln!("These are the newest {limit} of the ended jobs. For more, raise --limit.");
    }
    let names = ["job", "state", "read", "submitted", "user", "coordinator", "query"];
    let table = Table::new(names, jobs.iter().map(row).collect());
    let width = if console::user_attended() { Screen::stdout().room().1 } else { usize::MAX };
    output::print(table.lines().map(|line| console::truncate_str(&line, width, "…").into_owned()))
}

fn row(job: &JobSummary) -> Vec<Cell> {
    let submitted = job.submitted.with_timezone(&Local);
    let time_format = if submitted.date_naive() == Local::now().date_naive() { "%T" } else { "%F %T" };
    let code = job.sql.lines().filter(|line| !line.trim_start().starts_with("--")).flat_map(str::split_whitespace);
    let name = job.name.as_ref().map(|name| format!("{name}:"));
    vec![
        Cell::text(&job.job),
        Cell::text(&job.state),
        Cell::Number(job.windows.map_or_else(|| percent(job.coverage), |windows| counted(windows, "window"))),
        Cell::text(submitted.format(time_format).to_string()),
        Cell::text(&job.user),
        Cell::text(job.coordinator.as_deref().unwrap_or("-")),
        Cell::text(name.as_deref().into_iter().chain(code).collect::<Vec<_>>().join(" ")).clipped(200),
    ]
}

/// Prints how far a job has got, each node's part in it, and where its time has gone.
pub async fn progress(job: &str, remote: &Remote) -> Result<()> {
    let Progress { summary, error, warnings, takeovers, stats, maps, reducers, nodes, verdicts, profile, .. } =
        remote.client()?.progress(job).await?;
    let maps_done = maps.iter().filter(|map| map.committed == map.chunks).count();
    // A continuous job's input is unbounded, so it has a count of windows instead of a percentage.
    let (extent, of_maps) = match (summary.windows, counted(maps.len() as u64, "map")) {
        (Some(windows), all) => (format!("{} published", counted(windows, "window")), all),
        (None, all) => (format!("{} read", percent(summary.coverage)), format!("{maps_done} of {all} done")),
    };
    output::print([
        format!("Job {job} of {}: {}, {extent}.", summary.user, summary.state),
        format!("{of_maps}; {}.", counted(reducers.len() as u64, "reducer")),
        format!(
            "Recoveries: {}, {} moved, {} mapped again.",
            counted(takeovers.into(), "takeover"),
            counted(stats.partitions_rebuilt, "partition"),
            counted(stats.chunks_rerun, "chunk")
        ),
    ])?;
    output::print(verdicts.iter().map(|VerdictSummary { node, reason, message, remedy, seq }| {
        format!("  At cut {seq}, {node}: {}, because {message} ({reason}).", remedy.replace('_', " "))
    }))?;
    output::print(warnings.into_iter().map(|warning| format!("Warning: {}", output::escaped(warning))))?;
    output::print(error.map(output::escaped).into_iter().chain([String::new()]))?;
    let size = |bytes: Option<u64>| bytes.map_or("-".into(), |bytes| ByteSize(bytes).to_string());
    let row = |NodeProgress { node, chunks_left, shuffle_bytes, held }: &NodeProgress| {
        let figures = [
            maps.iter().filter(|map| map.node.as_ref() == Some(node)).count().to_string(),
            chunks_left.to_string(),
            reducers.iter().filter(|reducer| reducer.node == *node).count().to_string(),
            size(Some(*shuffle_bytes)),
            size(held.map(|held| held.memory_bytes)),
            size(held.map(|held| held.spilled_bytes)),
        ];
        [Cell::text(node)].into_iter().chain(figures.map(Cell::Number)).collect()
    };
    let names = ["node", "maps", "chunks left", "reducers", "sent", "held", "spilled"];
    output::print(Table::new(names, nodes.iter().map(row).collect()).lines())?;
    output::print(profile.iter().flat_map(|profile| [String::new()].into_iter().chain(profile.lines())))
}

/// Prints a job's log.
pub async fn log(job: &str, remote: &Remote) -> Result<()> {
    let log = remote.client()?.log(job).await?;
    output::print(if console::user_attended() { output::escaped(log.replace("\r\n", "\n")) } else { log }.lines())
}

/// Stops a job if it is still running. The node replies once the job has ended.
pub async fn cancel(job: &str, remote: &Remote) -> Result<()> {
    remote.client()?.cancel(job).await?;
    output::print([format!("Job {job} has ended. For its last answer: firstlight watch {job}")])
}
