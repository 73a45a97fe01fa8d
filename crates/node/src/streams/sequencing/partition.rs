//! The state that a partition's sequencer and table writer share, and the supervision of their threads.
//!
//! Invariant: neither thread keeps state that matters across a failure. Each restarts from the stored head or manifest.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::{Failure, vital};
use firstlight_storage::streams::{ReaderBackoff, Stream};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::Sequencing;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Limits how often a thread that keeps failing is logged.
const WARNING_PERIOD: Duration = Duration::from_secs(10);

/// A stream partition, for as long as this node runs it.
pub(super) struct OwnedPartition {
    pub(super) node: Arc<Sequencing>,
    pub(super) stream: Arc<Stream>,
    pub(super) partition: u32,
    runtime: Handle,
    /// Cancelled when this node must stop running the partition.
    released: CancellationToken,
    /// Whether this node only stands in for the partition's owner. If so, it stops at the first failure.
    is_standby: bool,
    /// How many chunks the table writer has consumed. The sequencer waits on this for backpressure.
    pub(super) chunks_written: watch::Sender<u64>,
    /// Set by the table writer if the log has lost a decided chunk. The sequencer then halts the partition.
    pub(super) data_loss: Mutex<Option<String>>,
    /// Outlasts the sequencer, which a standby may fence in the middle of a long fetch.
    pub(super) reader_backoff: ReaderBackoff,
}

impl OwnedPartition {
    pub(super) fn new(
        node: &Arc<Sequencing>,
        stream: &Arc<Stream>,
        partition: u32,
        released: CancellationToken,
        is_standby: bool,
    ) -> Arc<OwnedPartition> {
        Arc::new(OwnedPartition {
            node: node.clone(),
            stream: stream.clone(),
            partition,
            runtime: Handle::current(),
            released,
            is_standby,
            chunks_written: watch::Sender::new(0),
            data_loss: Mutex::default(),
            reader_backoff: ReaderBackoff::default(),
        })
    }

    /// Runs `work` on a dedicated thread, restarting it whenever it fails or panics.
    pub(super) fn run(self: &Arc<Self>, role: &'static str, work: fn(&OwnedPartition) -> Result<(), Failure>) {
        let owned = self.clone();
        let started = std::thread::Builder::new().name(role.to_owned()).spawn(move || {
            let _runtime = owned.runtime.enter();
            let mut warned_at: Option<Instant> = None;
            let crashed = |_| Err(Failure::Transient("it crashed; this is a bug, please report it".to_owned()));
            while let Err(failure) = catch_unwind(AssertUnwindSafe(|| work(&owned))).unwrap_or_else(crashed)
                && !owned.released.is_cancelled()
            {
                // The failure is probably a fenced write, because the owner is back. Retrying would contend with it.
                if owned.is_standby {
                    return owned.released.cancel();
                }
                if warned_at.is_none_or(|warned_at| warned_at.elapsed() > WARNING_PERIOD) {
                    warned_at = Some(Instant::now());
                    tracing::warn!(stream = owned.stream.name(), owned.partition, %failure, "restarting the {role}");
                }
                std::thread::sleep(RETRY_PAUSE);
            }
        });
        if let Err(error) = started {
            vital::abort(&format!("the {role} of the stream {} cannot start ({error})", self.stream.name()));
        }
    }

    /// Blocks on `work`, or fails as soon as the partition is released.
    pub(super) fn wait<T>(&self, work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        let outcome = self.runtime.block_on(self.released.run_until_cancelled(work));
        outcome.unwrap_or_else(|| Err(Failure::Transient("the partition has moved".to_owned())))
    }
}

impl Drop for OwnedPartition {
    fn drop(&mut self) {
        self.node.metrics.streams.remove_partition(self.stream.name(), self.partition);
    }
}
