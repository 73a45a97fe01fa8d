//! The metrics of ingest and sequencing on this node. Summing them over the nodes gives the cluster's rates.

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
    lags: [Family<Labels<2>, Gauge>; 3],
}

/// One partition's gauges of lag. They are removed with this, since they would look stuck once another node runs it.
pub(crate) struct PartitionLag<'a> {
    metrics: &'a StreamMetrics,
    labels: Labels<2>,
}

impl PartitionLag<'_> {
    pub(crate) fn set_halted(&self, is_halted: bool) {
        self.metrics.lags[0].get_or_create(&self.labels).set(is_halted.into());
    }

    pub(crate) fn set_seconds(&self, seconds: i64) {
        self.metrics.lags[1].get_or_create(&self.labels).set(seconds.max(0));
    }

    pub(crate) fn set_messages(&self, messages: u64) {
        self.metrics.lags[2].get_or_create(&self.labels).set(messages as i64);
    }
}

impl Drop for PartitionLag<'_> {
    fn drop(&mut self) {
        self.metrics.lags.iter().for_each(|family| _ = family.remove(&self.labels));
    }
}

impl StreamMetrics {
    /// Counts the records of a batch that this node acknowledged, rejected ones included.
    pub(crate) fn count_ingested(&self, stream: &str, batch: &Ingested) {
        self.ingested.get_or_create(&[("stream", stream.into())]).inc_by(batch.accepted + batch.rejected.len() as u64);
    }

    /// Counts the records that one decision added, and updates the partition's watermark.
    pub(crate) fn count(&self, stream: &str, partition: u32, Decision { from, to, duplicates, .. }: &Decision) {
        let counts = |counts: RecordCounts| [counts.on_time, counts.late, counts.future, counts.rejected];
        let timings = ["on_time", "late", "future", "rejected"].into_iter();
        for ((timing, before), after) in timings.zip(counts(from.counts)).zip(counts(to.counts)) {
            self.decided.get_or_create(&[("stream", stream.into()), ("timing", timing.into())]).inc_by(after - before);
        }
        self.duplicates.get_or_create(&[("stream", stream.into())]).inc_by(duplicates.len() as u64);
        if to.watermark > MIN_TIME {
            self.watermarks.get_or_create(&of_partition(stream, partition)).set(to.watermark / 1_000_000);
        }
    }

    /// Removes a partition's watermark gauge, which would look stuck here once another node runs the partition.
    pub(crate) fn remove_partition(&self, stream: &str, partition: u32) {
        self.watermarks.remove(&of_partition(stream, partition));
    }

    pub(crate) fn lag_of(&self, stream: &str, partition: u32) -> PartitionLag<'_> {
        PartitionLag { metrics: self, labels: of_partition(stream, partition) }
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("stream");
        registry.register("overloads", "Batches that were refused for lack of room", self.overloads.clone());
        registry.register("ingested_records", "Records acknowledged here, resends included", self.ingested.clone());
        registry.register("duplicate_batches", "Resent batches that were left out", self.duplicates.clone());
        registry.register("records", "Records decided here, by what became of them", self.decided.clone());
        registry.register("watermark_seconds", "Watermarks of the partitions sequenced here", self.watermarks.clone());
        let described = [
            ("halted", "Whether a partition that is placed here has stopped"),
            ("lag_seconds", "How long ago such a partition had read all that its log held"),
            ("lag_messages", "The messages in such a partition's log that have yet to be decided"),
        ];
        for ((name, help), family) in described.into_iter().zip(&self.lags) {
            // An alert can be checked against a node that has no partition, which shows a zero with empty labels.
            family.get_or_create(&[("stream", String::new()), ("partition", String::new())]).set(0);
            registry.register(name, help, family.clone());
        }
    }
}

fn of_partition(stream: &str, partition: u32) -> Labels<2> {
    [("stream", stream.into()), ("partition", partition.to_string())]
}
