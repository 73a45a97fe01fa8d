//! The demo's stream: scans that arrive now, a few of them late, and a continuous query over them.

use std::time::Duration;

use anyhow::Result;
use chrono::{TimeDelta, Utc};
use firstlight_client::Client;
use firstlight_model::Options;
use firstlight_model::stream::StreamDefinition;
use futures::TryStreamExt;
use serde_json::json;

const STREAM: &str = "live_scans";
const LATENESS: Duration = Duration::from_secs(1);
const BATCH_PERIOD: Duration = Duration::from_millis(200);
const LATE_SHARE: f64 = 0.002;

/// Each service, with its typical number of scans per batch.
const SERVICES: [(&str, f64); 3] = [("ground", 125.0), ("express", 50.0), ("overnight", 25.0)];

const QUERY: &str = "\
SELECT window_start, service, count(*) AS scans, sum(charge) AS charged
FROM TUMBLE(live_scans, scan_time, INTERVAL '2 seconds')
GROUP BY window_start, service ORDER BY service";

/// Creates the stream, and starts the query, which outlives this call.
pub async fn start(client: &Client) -> Result<()> {
    let schema = "scan_time TIMESTAMP, service VARCHAR, charge DECIMAL(12,2)".into();
    let definition =
        StreamDefinition { partitions: Some(1), ..StreamDefinition::new(schema, "scan_time".into(), LATENESS) };
    client.create_stream(STREAM, &definition).await?;
    client.submit(QUERY, Options { name: Some("by_service".into()), ..Options::default() }).try_next().await?;
    Ok(())
}

/// Sends about a thousand scans a second.
pub async fn send_for_ever(client: &Client) -> Result<()> {
    let mut ticks = tokio::time::interval(BATCH_PERIOD);
    loop {
        ticks.tick().await;
        client.send_records(STREAM, batch().into_bytes()).await?;
    }
}

/// One batch of scans. Each service's rate follows a sine wave with its own period, so that the windows differ.
fn batch() -> String {
    let now = Utc::now();
    let scans = SERVICES.into_iter().flat_map(|(service, usual)| {
        let wave = (now.timestamp_millis() as f64 / 1000.0 / usual.sqrt()).sin();
        (0..(usual * (0.9 + 0.3 * wave + 0.2 * rand::random::<f64>())) as u32).map(move |_| {
            let age = TimeDelta::seconds(if rand::random_bool(LATE_SHARE) { 30 } else { 0 });
            let charge = format!("{:.2}", rand::random_range(100.0..1000.0) / usual);
            format!("{}\n", json!({"scan_time": now - age, "service": service, "charge": charge}))
        })
    });
    scans.collect()
}
