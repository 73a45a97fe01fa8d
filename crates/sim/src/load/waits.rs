//! What the clients of a loaded cluster saw.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use firstlight_protocol::Reason;

/// The waits in one run, each list sorted. A wait that had not ended counts up to the end of the run.
#[derive(Debug, Default)]
pub struct Waits {
    /// From a submit to a usable estimate.
    pub usable: Vec<Duration>,
    /// From the submit of a lookup to its answer.
    pub lookups: Vec<Duration>,
    /// From the submit of an aggregate to its exact answer.
    pub exact: Vec<Duration>,
    /// From one answer to the next, for all but the heavy jobs.
    pub refreshes: Vec<Duration>,
    /// The same for the heavy jobs.
    pub heavy_refreshes: Vec<Duration>,
    /// How many aggregates reached their exact answers while questions were still arriving.
    pub exact_finished: u32,
    /// How many heavy jobs ended.
    pub heavy_finished: u32,
    /// How many messages the nodes sent.
    pub messages: u64,
    /// How many blocks the virtual machines fetched, to map them in another's place.
    pub fetches: u64,
    /// How often jobs took or repeated a node's work, by their reason.
    pub verdicts: BTreeMap<Reason, u32>,
    /// The ticks, over all nodes, at which a job with small state was queued.
    pub ticks_while_queued: u64,
    /// Those of them at which the node was idle.
    pub idle_ticks_while_queued: u64,
}

impl Waits {
    /// The nearest-rank percentile of `sorted`.
    pub fn percentile(sorted: &[Duration], percent: usize) -> Duration {
        sorted.get((sorted.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
    }

    pub(super) fn sorted(mut self) -> Waits {
        for waits in
            [&mut self.usable, &mut self.lookups, &mut self.exact, &mut self.refreshes, &mut self.heavy_refreshes]
        {
            waits.sort_unstable();
        }
        self
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Waits {
            usable,
            lookups,
            exact,
            refreshes,
            heavy_refreshes,
            exact_finished,
            heavy_finished,
            messages,
            fetches,
            ..
        } = self;
        let names = ["usable", "lookup", "exact", "refresh", "heavy's"];
        for (name, waits) in names.into_iter().zip([usable, lookups, exact, refreshes, heavy_refreshes]) {
            let [median, p99, longest] = [50, 99, 100].map(|it| Waits::percentile(waits, it).as_secs_f64());
            writeln!(
                f,
                "{name:8}{:6} waits: median {median:.2} s, p99 {p99:.2} s, longest {longest:.2} s",
                waits.len()
            )?;
        }
        writeln!(
            f,
            "finished: {exact_finished} exact, {heavy_finished} heavy; {messages} messages; {fetches} fetches"
        )?;
        let (idle, ticks) = (self.idle_ticks_while_queued, self.ticks_while_queued);
        writeln!(f, "idle while a light job was queued: {idle} of {ticks} ticks; verdicts: {:?}", self.verdicts)
    }
}
