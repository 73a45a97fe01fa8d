//! When a failed build of a sample is tried again.
//!
//! A build cannot tell whether the cause of its failure will pass, and may read a whole table before it meets it again.
//! So every failed build is repeated, with exponential backoff.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::cluster::catalog::{BuildStatus, SampledTable};

const FIRST_PAUSE: Duration = Duration::from_secs(15);
const PAUSE_GROWTH: u32 = 4;
const PAUSE_MAX: Duration = Duration::from_secs(4 * 60 * 60);
/// A stream's build reads only new rows, which every query reads in full until then.
const STREAM_PAUSE_MAX: Duration = Duration::from_secs(10 * 60);

/// By table and id, the backoff of each sample whose builds have failed since it was last ready.
#[derive(Default)]
pub(super) struct BuildRetries(HashMap<(String, Option<String>), Backoff>);

struct Backoff {
    pause: Duration,
    /// When the latest build was found to have failed. `None` while another is under way.
    failed_at: Option<Instant>,
}

impl BuildRetries {
    /// Those of all the `tables` whose builds should be tried again now.
    pub(super) fn take_due<'a>(&mut self, tables: &'a [SampledTable]) -> Vec<&'a SampledTable> {
        let (mut earlier, mut due) = (std::mem::take(&mut self.0), Vec::new());
        for table in tables {
            let name = (table.name.clone(), table.id.clone());
            let backoff = match (&table.sample.status, earlier.remove(&name)) {
                (BuildStatus::Ready, _) | (BuildStatus::Building { .. }, None) => continue,
                (BuildStatus::Building { .. }, Some(backoff)) => Backoff { failed_at: None, ..backoff },
                (BuildStatus::Failed(_), None) => Backoff { pause: FIRST_PAUSE, failed_at: Some(Instant::now()) },
                (BuildStatus::Failed(_), Some(Backoff { pause, failed_at: Some(at) })) if at.elapsed() >= pause => {
                    due.push(table);
                    let pause_max = if table.stream.is_some() { STREAM_PAUSE_MAX } else { PAUSE_MAX };
                    Backoff { pause: pause_max.min(pause * PAUSE_GROWTH), failed_at: None }
                }
                (BuildStatus::Failed(_), Some(Backoff { pause, failed_at })) => {
                    Backoff { pause, failed_at: Some(failed_at.unwrap_or_else(Instant::now)) }
                }
            };
            self.0.insert(name, backoff);
        }
        due
    }
}
