//! A node can keep its lease and still be unable to sequence: it may be cut off from the brokers, or its disk may hang.
//! So the next node watches each partition, and stands in once its head stops moving. It gives way as soon as it is fenced.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::stream::Head;
use firstlight_storage::streams::Stream;
use tokio_util::sync::DropGuard;

use super::Sequencing;

/// A sequencer that can read its log stores a decision or a heartbeat at least every second and a half.
const STALL: Duration = Duration::from_secs(4);

impl Sequencing {
    pub(super) fn stand_by(self: &Arc<Self>, stream: &Arc<Stream>, partition: u32) -> DropGuard {
        let (node, stream, over) = (self.clone(), stream.clone(), self.lifecycle.stopping.child_token());
        let guard = over.clone().drop_guard();
        self.lifecycle.spawn(async move {
            while let Some(is_stalled) = over.run_until_cancelled(is_stalled(&stream, partition)).await {
                if is_stalled == Ok(true) {
                    tracing::info!(stream = stream.name(), partition, "standing in for a sequencer that has stalled");
                    let turn = over.child_token();
                    node.take_up(&stream, partition, turn.clone(), true);
                    turn.cancelled().await;
                }
            }
        });
        guard
    }
}

/// Whether the head stands still for a while, though the log can be reached from here.
async fn is_stalled(stream: &Stream, partition: u32) -> Result<bool, Failure> {
    // Not its version: a sequencer that keeps failing rewrites the head each time that it starts again.
    let progress = |head: &Head| (head.position, head.caught_up);
    let before = stream.head(partition).await;
    tokio::time::sleep(STALL).await;
    let before = before?.map(|(head, _)| progress(&head));
    let head = stream.head(partition).await?.map(|(head, _)| head);
    if head.as_ref().map(progress) != before || head.is_some_and(|head| head.halted.is_some()) {
        return Ok(false);
    }
    stream.log(partition).bounds().await.map(|_| true)
}
