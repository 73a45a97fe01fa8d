//! `firstlight demo`: the main job, from nothing to its exact answer, leaving nothing behind.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use console::style;
use firstlight_client::Client;
use firstlight_model::Options;

use crate::cluster::{self, Folder, Shared};
use crate::generate::{Dataset, Share};
use crate::output::{self, Live, counted, seconds};
use crate::query::{self, OnInterrupt};
use crate::signals::{INTERRUPTED, Signals};
use crate::{catalog, machine};

const NODES: u32 = 4;

/// A few seconds of generating, on any machine.
const ROWS_PER_CORE: u64 = 6_000_000;
const ROWS: std::ops::RangeInclusive<u64> = 12_000_000..=120_000_000;

/// The temporary folder may be in memory. At 15 bytes a row, this keeps the data to a small part of it.
const MEMORY_BYTES_PER_ROW: u64 = 100;

const REFRESH: Duration = Duration::from_millis(50);

const QUERY: &str = "\
SELECT depot,
       count(*) AS n,
       avg(CASE WHEN scan_time > promised_time THEN 1 ELSE 0 END) AS late_rate
FROM scans WHERE event = 'delivered'
GROUP BY depot ORDER BY depot";

/// Runs the demo on `rows` scans, or on as many as suit the machine.
pub async fn run(rows: Option<u64>) -> Result<ExitCode> {
    let signals = Signals::listen()?;
    let prepared = signals.unless_interrupted(prepare(rows, &signals)).await;
    let Some(client) = prepared.filter(|_| !signals.is_interrupted()).transpose()? else {
        return Ok(INTERRUPTED.into());
    };
    step(3, "Asking how often each depot delivers late:\n")?;
    output::print(QUERY.lines().map(|line| style(line).cyan().to_string()).chain([String::new()]))?;
    let events = client.submit(QUERY, Options { every: REFRESH, ..Options::default() });
    let mut view = Live::new(query::STOP_HINT).with_history();
    let code = query::follow(events, &mut view, &signals, OnInterrupt::Cancel(&client)).await?;
    drop(signals);
    output::print([
        "",
        "The nodes and the data are gone again. To ask your own questions:",
        "  firstlight generate --rows 100000000 --out data",
        "  firstlight sql --table scans=data/scans \"SELECT avg(charge) FROM scans\"",
    ])?;
    Ok(code)
}

async fn prepare(rows: Option<u64>, signals: &Signals) -> Result<Client> {
    let scratch = signals.temporary_folder()?;
    let suited = (u64::from(machine::cores()) * ROWS_PER_CORE).clamp(*ROWS.start(), *ROWS.end());
    let affordable = (machine::memory_for_nodes()?.as_u64() / MEMORY_BYTES_PER_ROW).next_multiple_of(1_000_000);
    let dataset =
        Dataset { rows: rows.unwrap_or(suited.min(affordable)), out: scratch.join("data"), seed: 1, share: Share::ALL };
    let began = Instant::now();
    dataset.write_with_progress(signals)?;
    let scans = counted(dataset.rows, "shipment scan");
    step(1, &format!("Generated a month of logs, {scans}, in {}.", seconds(began.elapsed())))?;

    let began = Instant::now();
    let folder = Folder::create(&scratch.join("cluster"))?;
    let doomed = folder.clone();
    signals.at_exit(move || doomed.end_nodes().map_or_else(|error| output::note(format!("{error:#}")), drop));
    let settings = Shared { threads: Some(1), ..Shared::default() };
    let client = cluster::up(&folder, Some(NODES), settings).await?.manifest.client()?;
    let table = catalog::definition(&dataset.out.join("scans").to_string_lossy(), None, false)?;
    client.add_table("scans", &table).await?;
    step(2, &format!("Started {NODES} nodes, with one core each, in {}.", seconds(began.elapsed())))?;
    Ok(client)
}

fn step(number: u32, text: &str) -> Result<()> {
    output::print([format!("{} {text}", style(format!("{number}.")).bold())])
}
