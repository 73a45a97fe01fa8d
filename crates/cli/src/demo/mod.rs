//! `firstlight demo`: generates data, starts a cluster, runs a query to its exact answer, and cleans up.

mod live;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use console::style;
use firstlight_client::Client;
use firstlight_model::Options;
use firstlight_model::api::{NewTable, SampleOptions};

use crate::cluster::{self, ClusterFolder};
use crate::generate::{Dataset, Layout, Shard};
use crate::manifest::{ClusterManifest, ClusterSettings};
use crate::output::{self, Live, counted, seconds};
use crate::query::{self, OnInterrupt};
use crate::signals::{INTERRUPTED, Signals};
use crate::{catalog, machine};

const NODES: u32 = 4;

/// Scales the data with the cores, so that generating it takes a few seconds on any machine.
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

/// Runs the demo on `rows` scans, or on as many as suit the machine. With `stay`, keeps running until Ctrl-C.
pub async fn run(rows: Option<u64>, stay: bool) -> Result<ExitCode> {
    let signals = Signals::listen()?;
    let prepared = signals.unless_interrupted(prepare(rows, &signals)).await;
    let Some(manifest) = prepared.filter(|_| !signals.is_interrupted()).transpose()? else {
        return Ok(INTERRUPTED.into());
    };
    let client = manifest.client()?;
    step(3, "Asking how often each depot delivers late:\n")?;
    output::print(QUERY.lines().map(|line| style(line).cyan().to_string()).chain([String::new()]))?;
    let events = client.submit(QUERY, Options { every: REFRESH, ..Options::default() });
    let mut view = Live::new(query::STOP_HINT).with_history();
    let code = query::follow(events, &mut view, &signals, OnInterrupt::Cancel(&client)).await?;
    if stay {
        signals.unless_interrupted(go_live(&client, &manifest)).await.transpose()?;
    }
    // This runs the clean-ups, which must happen before the message below says that they have.
    drop(signals);
    output::print([
        "",
        "The nodes and the data are gone again. To keep them, and watch answers converge in a browser:",
        "  make demo STAY=1        (or: firstlight demo --stay)",
        "To ask your own questions in a terminal:",
        "  firstlight generate --rows 100000000 --out data",
        "  firstlight sql --table scans=data/scans \"SELECT avg(charge) FROM scans\"",
    ])?;
    Ok(code)
}

async fn prepare(rows: Option<u64>, signals: &Signals) -> Result<ClusterManifest> {
    let scratch = signals.temporary_folder()?;
    let suited = (u64::from(machine::cores()) * ROWS_PER_CORE).clamp(*ROWS.start(), *ROWS.end());
    let affordable = (machine::memory_for_nodes()?.as_u64() / MEMORY_BYTES_PER_ROW).next_multiple_of(1_000_000);
    let dataset = Dataset {
        rows: rows.unwrap_or(suited.min(affordable)),
        out: scratch.join("data"),
        seed: 1,
        layout: Layout::InOrder,
        share: Shard::ALL,
    };
    let began = Instant::now();
    dataset.write_with_progress(signals)?;
    let scans = counted(dataset.rows, "shipment scan");
    step(1, &format!("Generated a month of logs, {scans}, in {}.", seconds(began.elapsed())))?;

    let began = Instant::now();
    let folder = ClusterFolder::create(&scratch.join("cluster"))?;
    let to_clean_up = folder.clone();
    signals.at_exit(move || to_clean_up.end_nodes().map_or_else(|error| output::note(format!("{error:#}")), drop));
    let settings = ClusterSettings { threads: Some(1), ..ClusterSettings::default() };
    let manifest = cluster::up(&folder, Some(NODES), settings).await?.manifest;
    let client = manifest.client()?;
    for name in ["scans", "depots"] {
        let definition =
            catalog::definition(&dataset.out.join(name).to_string_lossy(), None, false, Default::default())?;
        // The demo's query needs no sample of an id, and building two would treble the wait for it.
        let sampling = SampleOptions { sample_ids: Some(0), ..SampleOptions::default() };
        client.add_table(name, &NewTable { definition, sampling, ..NewTable::default() }).await?;
    }
    catalog::wait_for_sample(&client, "scans").await?;
    let took = seconds(began.elapsed());
    step(2, &format!("Started {NODES} nodes, with one core each, and sampled the scans, in {took}."))?;
    output::print([format!("   Each serves the web page: {}", sign_in_link(&manifest))])?;
    Ok(manifest)
}

async fn go_live(client: &Client, manifest: &ClusterManifest) -> Result<()> {
    live::start(client).await?;
    output::print([""])?;
    step(4, "Scans are now arriving in a stream, and a continuous query counts them. Open the page:\n")?;
    output::print([&format!("   {}", sign_in_link(manifest)), "", "Ctrl-C stops the nodes, and deletes the data."])?;
    live::send_for_ever(client).await
}

/// A link that signs in to the web page. The token is in the fragment, which browsers never send to a server, and which
/// the page removes from its address at once.
fn sign_in_link(manifest: &ClusterManifest) -> String {
    style(format!("{}/#token={}", manifest.nodes[0].url, manifest.token)).underlined().to_string()
}

fn step(number: u32, text: &str) -> Result<()> {
    output::print([format!("{} {text}", style(format!("{number}.")).bold())])
}
