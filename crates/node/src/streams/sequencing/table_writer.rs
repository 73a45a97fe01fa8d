//! Drives one partition's [`TableWriter`], and deletes what the table makes redundant: the log behind it, files that
//! were compacted or have expired, and old decisions.
//!
//! Invariant: the log is trimmed only up to the table's last checkpoint, so every decided chunk is always in the log
//! or in the table, even if the metadata store is lost. A heartbeat comes between the two, so no backup of the metadata
//! store is accepted whose manifest needs what was trimmed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::Head;
use firstlight_storage::streams::{Replay, Salvage, TableWriter};
use futures::FutureExt;

use super::partition::OwnedPartition;

/// How often new rows are committed, and so how soon they can be queried in the table.
const COMMIT_PERIOD: Duration = Duration::from_secs(2);

/// In a backlog, freshness matters less than file size. A file gets this long to fill, so that it needs no compaction.
const BACKLOG_COMMIT_PERIOD: Duration = Duration::from_secs(10);

const GC_PERIOD: Duration = Duration::from_secs(10);
const POLL_PERIOD: Duration = Duration::from_millis(250);

/// Takes over the table's manifest, and writes the partition's chunks until the partition is released or a step fails.
pub(super) fn run(owned: &OwnedPartition) -> Result<(), Failure> {
    let OwnedPartition { node, stream, partition, .. } = owned;
    let now = || owned.wait(node.cluster_clock.now());
    // Claim the manifest only once this node holds the head. Otherwise a stalled owner would keep fencing the table
    // writer of its standby. A resumption, too, must have the manifest to itself.
    let is_ours = |head: &Head| head.sequencer == node.membership.id() && head.revision >= stream.revision();
    let head = loop {
        match owned.wait(stream.head(*partition))? {
            Some((head, _)) if is_ours(&head) => break head,
            _ => std::thread::sleep(POLL_PERIOD),
        }
    };
    stream.check_knows(head.revision)?;
    let mut writer = TableWriter::claim(stream.clone(), *partition, now()?)?;
    // A loss that is accepted later fails this writer before it replaces a checkpoint, and its successor acts on it.
    let accepted_losses = owned.wait(node.rollback_detector.count_accepted_losses())?;
    writer.accept_losses(accepted_losses, now()?)?;
    writer.remake_lost_parts(now()?)?;
    if let Some(resumption) = &head.resumption {
        writer.resume(resumption, now()?)?;
    }
    let started = Instant::now();
    writer.expire(now()?, started.elapsed())?;
    let (mut progress, mut replay) = (stream.watch(*partition), Replay::default());
    let mut committed = Instant::now();
    let mut collected_at = Instant::now();
    let mut period = COMMIT_PERIOD;
    let trimmed = Arc::new(AtomicU64::new(0));
    loop {
        let next = writer.position().seq;
        let advanced = tokio::time::timeout(POLL_PERIOD, progress.wait_for(|progress| progress.position.seq > next));
        let decisions = owned.wait(async {
            if advanced.await.is_ok() { stream.decisions(*partition, next..u64::MAX).await } else { Ok(Vec::new()) }
        });
        let decisions = match decisions {
            Err(failure @ Failure::Permanent(_)) => {
                report_data_loss(owned, next, &failure);
                return salvage(owned, &mut writer).and(Err(failure));
            }
            decisions => decisions?,
        };
        if decisions.is_empty() {
            period = COMMIT_PERIOD;
        }
        let is_at_end = decisions.first().is_none_or(|first| first.from.offset != writer.position().offset);
        if is_at_end && progress.borrow().halted.is_some() {
            salvage(owned, &mut writer)?;
        }
        for decision in decisions {
            let rows = match stream.rows(*partition, &decision, &mut replay) {
                Err(failure @ Failure::Permanent(_)) => {
                    report_data_loss(owned, decision.from.seq, &failure);
                    return salvage(owned, &mut writer).and(Err(failure));
                }
                rows => rows?,
            };
            writer.add(&decision, &rows)?;
            owned.chunks_written.send_replace(decision.to.seq);
            period = if rows.is_full { BACKLOG_COMMIT_PERIOD } else { COMMIT_PERIOD };
            if writer.is_full() {
                break;
            }
        }

        let is_gc_due = collected_at.elapsed() > GC_PERIOD;
        // Chunks without rows still advance the position, but committing only that is not urgent.
        let is_due = if writer.has_rows() { committed.elapsed() > period } else { is_gc_due };
        if writer.is_full() || (is_due && writer.position() != writer.committed()) {
            writer.commit(now()?)?;
            committed = Instant::now();
        }
        if is_gc_due {
            collected_at = Instant::now();
            let (now, uptime) = (now()?, started.elapsed());
            writer.expire(now, uptime)?;
            let checkpoint = writer.checkpoint()?;
            if writer.has_garbage(now) {
                writer.collect_garbage(now, &owned.wait(node.pinned_parts(stream.id()))?)?;
            }
            let (node, stream, partition) = (node.clone(), stream.clone(), *partition);
            let trimmed = trimmed.clone();
            // Trim in the background, so that an unreachable broker does not hold up the table.
            node.lifecycle.clone().spawn(async move {
                let trimming = async {
                    if trimmed.load(Ordering::Relaxed) < checkpoint.offset {
                        stream.trim_to(partition, &checkpoint).await?;
                        trimmed.fetch_max(checkpoint.offset, Ordering::Relaxed);
                    }
                    Ok(())
                };
                let deleting = async {
                    node.rollback_detector.wait_until_marked().await?;
                    trimming.await.and(stream.forget(partition, checkpoint.first_needed, now).await)
                };
                if let Err(failure) = deleting.await {
                    tracing::warn!(stream = stream.name(), partition, %failure, "cannot trim; will try again");
                }
            });
        }
    }
}

/// If the partition has halted, moves whatever its log still holds to the table, until the partition is released. The
/// log is not trimmed from then on. Returns at once if there is nothing to salvage from: a resumption reads on in an
/// existing topic, and a topic that was made again holds other records.
fn salvage(owned: &OwnedPartition, writer: &mut TableWriter) -> Result<(), Failure> {
    let OwnedPartition { node, stream, partition, .. } = owned;
    if stream.definition().topic.is_some() {
        return Ok(());
    }
    let Some((head, _)) = owned.wait(stream.head(*partition))?.filter(|(head, _)| head.halted.is_some()) else {
        return Ok(());
    };
    if owned.wait(stream.check_topic())?.is_some() {
        return Ok(());
    }
    // A missing file must not hold up the salvage. The earlier checkpoint stays good, since nothing is deleted from here on.
    if writer.first_lost_part() == Ok(None) {
        writer.checkpoint()?;
    }
    let mut salvage = Salvage::start(stream.clone(), *partition, &head, writer)?;
    loop {
        let now = owned.wait(node.cluster_clock.now())?;
        let next = salvage.next(now)?;
        if let Some((rows, reached)) = &next {
            writer.add_salvaged(rows, *reached)?;
        }
        if (next.is_none() || writer.is_full()) && writer.position() != writer.committed() {
            writer.commit(now)?;
        }
        if next.is_none() {
            owned.wait(tokio::time::sleep(COMMIT_PERIOD).map(Ok))?;
        }
    }
}

/// Asks the sequencer to halt the partition if a chunk is gone from the log, unless another writer has already put it
/// in the table.
fn report_data_loss(owned: &OwnedPartition, seq: u64, failure: &Failure) {
    if let Failure::Permanent(why) = failure
        && owned
            .wait(owned.stream.table_positions())
            .is_ok_and(|in_table| in_table[owned.partition as usize].seq <= seq)
    {
        *owned.data_loss.lock() = Some(why.clone());
    }
}
