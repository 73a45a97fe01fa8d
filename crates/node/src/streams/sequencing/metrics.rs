//! What this node has done for streams. Summed over the nodes, these are a cluster's rates.

use firstlight_model::stream::{Decision, Ingested, MIN_TIME, RecordCounts};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

#[derive(Default)]
pub(crate) struct StreamMetrics {
    pub(crate) overloads: Counter,
    ingested: Family<Labels<1>, Counter>,
    duplicates: Family<Labels<1>, Counter>,
    decided: Family<Labels<2>, Counter>,
    watermarks: Family<Labels<2>, Gauge>,
}

impl StreamMetrics {
    pub(crate) fn count_ingested(&self, stream: &str, batch: &Ingested) {
        self.ingested.get_or_create(&[("stream", stream.into())]).inc_by(batch.accepted + batch.rejected.len() as u64);
    }

    pub(super) fn count(&self, stream: &str, partition: u32, Decision { from, to, duplicates, .. }: &Decision) {
        let counts = |tally: RecordCounts| [tally.on_time, tally.late, tally.future, tally.rejected];
        let fates = ["on_time", "late", "future", "rejected"].into_iter();
        for ((fate, before), after) in fates.zip(counts(from.counts)).zip(counts(to.counts)) {
            self.decided.get_or_create(&[("stream", stream.into()), ("timing", fate.into())]).inc_by(after - before);
        }
        self.duplicates.get_or_create(&[("stream", stream.into())]).inc_by(duplicates.len() as u64);
        if to.watermark > MIN_TIME {
            self.watermarks.get_or_create(&of_partition(stream, partition)).set(to.watermark / 1_000_000);
        }
    }

    /// A watermark that another node now moves would seem stuck here.
    pub(super) fn lay_down(&self, stream: &str, partition: u32) {
        self.watermarks.remove(&of_partition(stream, partition));
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("stream");
        registry.register("overloads", "Batches that were refused for lack of room", self.overloads.clone());
        registry.register("ingested_records", "Records acknowledged here, resends included", self.ingested.clone());
        registry.register("duplicate_batches", "Resent batches that were left out", self.duplicates.clone());
        registry.register("records", "Records decided here, by what became of them", self.decided.clone());
        registry.register("watermark_seconds", "Watermarks of the partitions sequenced here", self.watermarks.clone());
    }
}

fn of_partition(stream: &str, partition: u32) -> Labels<2> {
    [("stream", stream.into()), ("partition", partition.to_string())]
}
