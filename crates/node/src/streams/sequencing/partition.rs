//! One partition on this node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_storage::streams::Stream;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::Sequencing;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
const COMPLAINT_PERIOD: Duration = Duration::from_secs(10);

/// This node's turn at one partition: what its two threads share.
pub(super) struct Post {
    pub(super) node: Arc<Sequencing>,
    pub(super) stream: Arc<Stream>,
    pub(super) partition: u32,
    runtime: Handle,
    over: CancellationToken,
    /// Whether it only stands in for the node that the partition falls to. It then gives way at the first failure.
    is_standby: bool,
    /// How many chunks the table writer has taken.
    pub(super) taken: watch::Sender<u64>,
    /// Set by the table writer, if the log has lost what was decided.
    pub(super) loss: Mutex<Option<String>>,
}

impl Post {
    pub(super) fn new(
        node: &Arc<Sequencing>,
        stream: &Arc<Stream>,
        partition: u32,
        over: CancellationToken,
        is_standby: bool,
    ) -> Arc<Post> {
        Arc::new(Post {
            node: node.clone(),
            stream: stream.clone(),
            partition,
            runtime: Handle::current(),
            over,
            is_standby,
            taken: watch::Sender::new(0),
            loss: Mutex::default(),
        })
    }

    /// Runs `work` on a thread of its own, and starts it again from what is stored whenever it fails.
    pub(super) fn run(self: &Arc<Self>, role: &'static str, work: fn(&Post) -> Result<(), Failure>) {
        let post = self.clone();
        let started = std::thread::Builder::new().name(role.to_owned()).spawn(move || {
            let _runtime = post.runtime.enter();
            let mut complained: Option<Instant> = None;
            while let Err(failure) = work(&post)
                && !post.over.is_cancelled()
            {
                if post.is_standby {
                    return post.over.cancel();
                }
                if complained.is_none_or(|complained| complained.elapsed() > COMPLAINT_PERIOD) {
                    complained = Some(Instant::now());
                    tracing::warn!(stream = post.stream.name(), post.partition, %failure, "the {role} starts again");
                }
                std::thread::sleep(RETRY_PAUSE);
            }
        });
        if let Err(error) = started {
            tracing::error!(stream = self.stream.name(), self.partition, %error, "cannot start the {role}");
        }
    }

    /// Waits for something on the runtime, unless the turn ends first.
    pub(super) fn wait<T>(&self, work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        let outcome = self.runtime.block_on(self.over.run_until_cancelled(work));
        outcome.unwrap_or_else(|| Err(Failure::Transient("the partition has moved".to_owned())))
    }
}

impl Drop for Post {
    fn drop(&mut self) {
        self.node.metrics.streams.lay_down(self.stream.name(), self.partition);
    }
}
