//! Drives one partition's [`TableWriter`], and lets go of what the table makes needless: the log behind it, files that
//! were merged, and old decisions.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::Decision;
use firstlight_storage::streams::{Replay, TableWriter};

use super::partition::Post;

/// How soon fresh records can be queried.
const COMMIT_PERIOD: Duration = Duration::from_secs(2);

/// In a backlog nothing is fresh, so a file may take this long to fill, and is then never written again.
const BACKLOG_COMMIT_PERIOD: Duration = Duration::from_secs(10);

const TIDY_PERIOD: Duration = Duration::from_secs(10);
const LOOK_PERIOD: Duration = Duration::from_millis(250);

/// Takes the manifest over, and writes the partition's chunks until this node's turn is over.
pub(super) fn run(post: &Post) -> Result<(), Failure> {
    let Post { node, stream, partition, .. } = post;
    let now = || post.wait(node.cluster_clock.now());
    // The manifest follows the head, or a sequencer that stands in could not keep it.
    while post.wait(stream.head(*partition))?.is_none_or(|(head, _)| head.sequencer != node.membership.id()) {
        std::thread::sleep(LOOK_PERIOD);
    }
    let mut writer = TableWriter::claim(stream.clone(), *partition, now()?)?;
    let (mut progress, mut replay) = (stream.watch(*partition), Replay::default());
    let (mut committed, mut tidied, mut period) = (Instant::now(), Instant::now(), COMMIT_PERIOD);
    let mut trimmed = 0;
    loop {
        let next = writer.position().seq;
        let news = tokio::time::timeout(LOOK_PERIOD, progress.wait_for(|progress| progress.position.seq > next));
        let decisions = post.wait(async {
            if news.await.is_ok() { stream.decisions(*partition, next..u64::MAX).await } else { Ok(Vec::new()) }
        })?;
        if decisions.is_empty() {
            period = COMMIT_PERIOD;
        }
        for decision in decisions {
            let rows = stream.rows(*partition, &decision, &mut replay).inspect_err(|why| note(post, &decision, why))?;
            writer.add(&decision, &rows)?;
            post.taken.send_replace(decision.to.seq);
            period = if rows.is_full { BACKLOG_COMMIT_PERIOD } else { COMMIT_PERIOD };
            if writer.is_full() {
                break;
            }
        }

        let is_tidy_due = tidied.elapsed() > TIDY_PERIOD;
        let is_due = if writer.has_rows() { committed.elapsed() > period } else { is_tidy_due };
        if writer.is_full() || (is_due && writer.position() != writer.committed()) {
            writer.commit(now()?)?;
            committed = Instant::now();
        }
        if is_tidy_due {
            tidied = Instant::now();
            let now = now()?;
            if writer.has_garbage(now) {
                writer.collect_garbage(now, &post.wait(node.pinned_parts(stream.id()))?)?;
            }
            let tabled = writer.committed();
            let (node, stream, partition) = (node.clone(), stream.clone(), *partition);
            let is_longer = std::mem::replace(&mut trimmed, tabled.offset) < tabled.offset;
            // This can wait on a broker that is away, and the table should not.
            node.lifecycle.spawn(async move {
                let trimming =
                    async { if is_longer { stream.log(partition).trim(tabled.offset).await } else { Ok(()) } };
                if let Err(failure) = trimming.await.and(stream.forget(partition, tabled.seq, now).await) {
                    tracing::warn!(stream = stream.name(), partition, %failure, "cannot trim; will try again");
                }
            });
        }
    }
}

/// Has the sequencer stop the partition if a chunk is neither in the log nor, by another's hand, in the table.
fn note(post: &Post, decision: &Decision, failure: &Failure) {
    if let Failure::Permanent(why) = failure
        && post
            .wait(post.stream.table_positions())
            .is_ok_and(|tabled| tabled[post.partition as usize].seq <= decision.from.seq)
    {
        *post.loss.lock() = Some(why.clone());
    }
}
