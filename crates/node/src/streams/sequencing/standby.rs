//! Stands in for a partition's sequencer when it stalls.
//!
//! A node can keep its lease and yet be unable to sequence, if it is cut off from the brokers or its disk hangs. So the
//! next node watches each partition, and takes over if the head stops advancing. It steps back as soon as it is fenced.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::stream::Head;
use firstlight_storage::streams::Stream;
use tokio_util::sync::DropGuard;

use super::Sequencing;

const STALL_TIMEOUT_MAX: Duration = Duration::from_secs(300);

impl Sequencing {
    /// Watches a partition, and runs it whenever its sequencer stalls, until the guard is dropped.
    pub(super) fn stand_by(self: &Arc<Self>, stream: &Arc<Stream>, partition: u32) -> DropGuard {
        let (node, stream, released) = (self.clone(), stream.clone(), self.lifecycle.stopping.child_token());
        let guard = released.clone().drop_guard();
        self.lifecycle.spawn_vital("a sequencer's standby", async move {
            let mut timeout = node.stall_timeout;
            while let Some(is_stalled) = released.run_until_cancelled(is_stalled(&stream, partition, timeout)).await {
                // If one fetch takes longer than the timeout, the two sequencers must not fence each other for ever.
                timeout = if is_stalled == Ok(true) { STALL_TIMEOUT_MAX.min(2 * timeout) } else { node.stall_timeout };
                if is_stalled == Ok(true) {
                    tracing::info!(stream = stream.name(), partition, "standing in for a sequencer that has stalled");
                    let stand_in = released.child_token();
                    node.start_threads(&stream, partition, stand_in.clone(), true);
                    stand_in.cancelled().await;
                }
            }
        });
        guard
    }
}

/// Whether the head has not advanced for `timeout`, although this node can reach the log.
async fn is_stalled(stream: &Stream, partition: u32, timeout: Duration) -> Result<bool, Failure> {
    // Compare positions rather than versions: a sequencer in a crash loop rewrites the head at every restart.
    let progress = |head: &Head| (head.position, head.caught_up, head.topic_history.as_ref().map(|it| it.surveyed));
    let before = stream.head(partition).await;
    tokio::time::sleep(timeout).await;
    let before = before?.map(|(head, _)| progress(&head));
    let head = stream.head(partition).await?.map(|(head, _)| head);
    if head.as_ref().map(progress) != before || head.is_some_and(|head| head.halted.is_some()) {
        return Ok(false);
    }
    // If the log is unreachable from here too, standing in would not help.
    stream.log(partition).bounds().await.map(|_| true)
}
