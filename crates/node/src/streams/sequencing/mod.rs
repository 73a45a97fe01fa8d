//! Runs the sequencer and the table writer of each stream partition that is placed on this node.
//!
//! Every node computes the same placement from the membership. While their views differ, two nodes may run the same
//! partition.
//!
//! Invariant: placement affects only speed. The partition's head and its table's manifest are written conditionally, so
//! only one sequencer and one table writer can make progress at a time.

mod garbage;
mod lag;
mod partition;
mod sequencer;
mod standby;
mod survey;
mod table_writer;
mod takeover;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::stream::{Revision, StreamId};
use firstlight_storage::meta::Snapshot;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::streams::{Stream, Streams};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::partition::OwnedPartition;
use super::relay::Relays;
use crate::cluster::catalog::Catalog;
use crate::cluster::clock::ClusterClock;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::JobRecords;
use crate::cluster::rollback::RollbackDetector;
use crate::metrics::Metrics;

/// Runs the stream partitions that are placed on this node, and stands by for those of the previous node.
pub(crate) struct Sequencing {
    pub(crate) membership: Membership,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) relays: Relays,
    pub(crate) cluster_clock: ClusterClock,
    pub(crate) rollback_detector: RollbackDetector,
    /// How long a partition's head may stand still before its standby takes over.
    pub(crate) stall_timeout: Duration,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) lifecycle: Lifecycle,
}

impl Sequencing {
    /// Starts and stops partitions as the streams and the members change.
    pub(crate) async fn run(self: Arc<Self>, mut listings: watch::Receiver<Snapshot>) {
        let mut members = self.membership.changes();
        // Keyed by stream, revision, partition and whether this node is its standby. Dropping a guard stops that work.
        let mut running = HashMap::<(StreamId, Revision, u32, bool), DropGuard>::new();
        loop {
            let (nodes, listing) =
                (members.borrow_and_update().ids_of_all_builds(), listings.borrow_and_update().clone());
            let streams = self.streams.in_listing(&listing).unwrap_or_else(|failure| {
                tracing::error!(%failure, "this node cannot sequence the cluster's streams");
                Vec::new()
            });
            let mut previous = std::mem::take(&mut running);
            for stream in streams {
                for (partition, node) in (0..).zip(stream.id().place(stream.partitions(), &nodes)) {
                    // The next node in the ring is the partition's standby.
                    let next = nodes.iter().cycle().skip_while(|&&other| other != node).nth(1);
                    if node == self.membership.id() || next == Some(&self.membership.id()) {
                        let is_standby = node != self.membership.id();
                        let start = || match is_standby {
                            true => self.stand_by(&stream, partition),
                            false => self.own(&stream, partition),
                        };
                        let key = (stream.id(), stream.revision(), partition, is_standby);
                        running.insert(key, previous.remove(&key).unwrap_or_else(start));
                    }
                }
            }
            // Stops whatever is no longer placed here.
            drop(previous);
            tokio::select! {
                Ok(()) = members.changed() => {}
                Ok(()) = listings.changed() => {
                    if let Err(failure) = retry_transient(|| self.streams.close_dropped()).await {
                        tracing::warn!(%failure, "cannot tell which streams have been dropped");
                    }
                }
                else => return,
            }
        }
    }

    /// Runs a partition as its owner, until the guard is dropped.
    fn own(self: &Arc<Self>, stream: &Arc<Stream>, partition: u32) -> DropGuard {
        let released = self.lifecycle.stopping.child_token();
        self.start_threads(stream, partition, released.clone(), false);
        let (node, stream, until) = (self.clone(), stream.clone(), released.clone());
        self.lifecycle.spawn(async move { _ = until.run_until_cancelled(node.report_lag(&stream, partition)).await });
        released.drop_guard()
    }

    /// Starts a partition's sequencer and table writer, which run until `released` is cancelled.
    fn start_threads(
        self: &Arc<Self>,
        stream: &Arc<Stream>,
        partition: u32,
        released: CancellationToken,
        is_standby: bool,
    ) {
        let owned = OwnedPartition::new(self, stream, partition, released, is_standby);
        owned.run("sequencer", sequencer::run);
        owned.run("table writer", table_writer::run);
    }
}
