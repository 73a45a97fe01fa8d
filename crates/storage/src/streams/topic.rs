//! Where a stream starts in an existing topic, and whether its topic is still the one that it has been reading.

use std::time::Duration;

use firstlight_model::stream::{Decision, Head, PARTITIONS_MAX, PartitionStart, TopicStart, micros};
use firstlight_model::{Failure, NodeId, Since};
use futures::future::try_join_all;

use super::Stream;
use super::log::{Description, RESUME_ADVICE, Topic};
use super::remnant::Remains;
use crate::objects;

const INSPECTION_TIMEOUT: Duration = Duration::from_millis(700);

/// How a stream's topic differs from the one that the stream knows.
pub enum TopicChange {
    /// The topic has this many partitions now, which the stream must follow.
    Grown(u32),
    /// The stream must stop, for this reason.
    Fatal(String),
}

impl Stream {
    /// Where each partition of a new stream starts, if it reads an existing topic.
    pub(super) async fn find_starts(&self) -> Result<Vec<Option<PartitionStart>>, Failure> {
        let Some(topic) = &self.definition().topic else { return Ok(Vec::new()) };
        let (from, partitions) = (self.definition().from, self.partitions());
        // The ends come first, so that no message which is written meanwhile is passed over.
        let bounds = try_join_all((0..partitions).map(|partition| self.log(partition).bounds())).await?;
        let offsets_at = |time| self.log_store.backend().offsets_at(topic, partitions, time);
        let offsets = match from {
            TopicStart::Earliest | TopicStart::Since(Since::Start) => bounds.iter().map(|it| Some(it.0)).collect(),
            TopicStart::Latest => vec![None; bounds.len()],
            TopicStart::Since(Since::Time(time)) => offsets_at(time.timestamp_micros()).await?,
            TopicStart::Since(Since::Ago(span)) => offsets_at(self.entry.created.saturating_sub(micros(span))).await?,
        };
        let start = |(offset, (_, end)): (Option<u64>, (u64, u64))| {
            Some(PartitionStart { offset: offset.unwrap_or(end), history_end: end, added_at: None })
        };
        Ok(offsets.into_iter().zip(bounds).map(start).collect())
    }

    /// The head of a partition that has had no sequencer.
    pub async fn first_head(&self, partition: u32, sequencer: NodeId) -> Result<Head, Failure> {
        if self.entry.start_of(partition).is_none() && self.definition().topic.is_some() {
            return Ok(Head::start(sequencer, self.log(partition).bounds().await?.0));
        }
        Ok(self.entry.first_head(partition, sequencer))
    }

    /// The offset before which a partition's messages are older than the stream, if that is known.
    pub fn history_end(&self, partition: u32) -> Option<u64> {
        self.entry.start_of(partition).map(|start| start.history_end)
    }

    /// The ways in which the log's settings could lose records. An external topic's settings may change, so Kafka is
    /// asked again, with a short timeout.
    pub async fn warnings(&self) -> Vec<String> {
        let Some(topic) = &self.definition().topic else {
            // A restore from before a stream was dropped brings it back without its topic.
            let name = Topic::of(&self.entry).name;
            let gone = tokio::time::timeout(INSPECTION_TIMEOUT, self.log_store.backend().why_missing(&name));
            let gone = gone.await.ok().flatten();
            return self.entry.warnings.iter().cloned().chain(gone).collect();
        };
        match tokio::time::timeout(INSPECTION_TIMEOUT, self.log_store.backend().inspect(topic)).await {
            Ok(Ok(found)) => found.warnings.into_iter().chain(self.why_unreadable(found.description)).collect(),
            Ok(Err(Failure::Permanent(missing))) => vec![missing],
            _ => self.entry.warnings.clone(),
        }
    }

    /// How the topic has changed, if it has.
    pub async fn check_topic(&self) -> Result<Option<TopicChange>, Failure> {
        let (is_external, now) = (self.definition().topic.is_some(), self.describe_topic().await?);
        let grown = (is_external && now.partitions > self.partitions()).then_some(TopicChange::Grown(now.partitions));
        Ok(self.why_unreadable(now).map(TopicChange::Fatal).or(grown))
    }

    /// The topic as it is now. A stream's own is not asked for if nothing would tell it from another.
    pub(super) async fn describe_topic(&self) -> Result<Description, Failure> {
        if self.entry.topic_id.is_none() && self.definition().topic.is_none() {
            return Ok(Description { id: None, partitions: self.partitions() });
        }
        self.log_store.backend().describe(&Topic::of(&self.entry).name).await
    }

    fn why_unreadable(&self, now: Description) -> Option<String> {
        self.replaced(now).or_else(|| self.outgrown(now))
    }

    pub(super) fn replaced(&self, now: Description) -> Option<String> {
        self.entry.topic_id.zip(now.id).filter(|(before, now)| before != now).map(|_| {
            format!(
                "the topic {} was deleted and created again, and what had not been read of it is lost. {RESUME_ADVICE}",
                Topic::of(&self.entry).name
            )
        })
    }

    pub(super) fn outgrown(&self, Description { partitions, .. }: Description) -> Option<String> {
        self.definition().topic.as_ref().filter(|_| partitions > PARTITIONS_MAX).map(|topic| {
            format!(
                "the topic {topic} has grown to {partitions} partitions, and a stream can read only {PARTITIONS_MAX}. The \
                 stream has stopped rather than close windows that lack records: its table can still be queried"
            )
        })
    }

    /// Why the stream must stop, if its existing topic no longer holds what was read from it. A topic that was cut short
    /// and has grown again has the same id and offsets, so only its contents tell. The first of `ranges` that has not
    /// expired is compared. It blocks.
    pub fn check_not_rewritten(&self, partition: u32, mut ranges: Vec<Decision>) -> Result<Option<String>, Failure> {
        ranges.retain(|range| range.from.offset < range.to.offset && range.loss.is_none());
        if ranges.is_empty() {
            return Ok(None);
        }
        let bounds = || {
            let log = self.log(partition).clone();
            objects::wait(async move { log.bounds().await })
        };
        let (first, end) = bounds()?;
        // Whatever is left of a range without records must still have none.
        for empty in ranges.iter_mut().filter(|range| range.from.counts == range.to.counts) {
            empty.from.offset = empty.from.offset.max(first);
        }
        // If all have expired, nothing can be compared. If the log is still short, its reader will say so.
        let is_held = |range: &Decision, (first, end)| {
            (first..range.to.offset).contains(&range.from.offset) && range.to.offset <= end
        };
        let Some(last) = ranges.iter().find(|range| is_held(range, (first, end))) else { return Ok(None) };
        let decided = self.as_decided(last)?;
        let replayed = decided.read_range(partition, &mut *self.log(partition).reader(last.from.offset)?, last);
        let (why, held) = match replayed {
            Ok(mut builder) => {
                if builder.replay(last)?.is_some() {
                    return Ok(None);
                }
                (self.rewritten(last), Some(builder))
            }
            Err(Failure::Permanent(why)) => (why, None),
            Err(failure) => return Err(failure),
        };
        // Compaction changes old offsets too, and skips nothing new.
        let (logs, topic) = (self.log_store.clone(), Topic::of(&self.entry).name);
        let may_be_compacted = objects::wait(async move { logs.backend().inspect(&topic).await })?.may_be_compacted();
        match held.map_or(Ok(Remains::Unknown), |held| decided.remains(partition, last, held)) {
            Ok(Remains::Remnant) => Ok(None),
            Ok(Remains::Unknown) | Err(_) if may_be_compacted => Ok(None),
            Ok(Remains::Unknown) if self.was_compacted_away(partition, last, first)? => Ok(None),
            Err(failure) => Err(failure),
            Ok(_) => Ok(is_held(last, bounds()?).then(|| format!("{why}. {RESUME_ADVICE}"))),
        }
    }
}
