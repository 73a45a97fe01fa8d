//! Runs the sequencer and the table writer of each partition that falls to this node.
//!
//! Every node works out the same places from the members. While two disagree, both may try: the conditional writes of
//! the head and the manifest let only one get on at a time, so the places decide only speed.

mod garbage;
mod metrics;
mod partition;
mod sequencer;
mod standby;
mod table_writer;

use std::collections::HashMap;
use std::sync::Arc;

use firstlight_model::stream::StreamId;
use firstlight_storage::meta::Snapshot;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::streams::{Stream, Streams};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

pub(crate) use self::metrics::StreamMetrics;
use self::partition::Post;
use crate::cluster::catalog::Catalog;
use crate::cluster::clock::ClusterClock;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::Records;
use crate::metrics::Metrics;

/// Runs the stream partitions that are placed on this node, and stands by for those of the previous node.
pub(crate) struct Sequencing {
    pub(crate) membership: Membership,
    pub(crate) records: Arc<Records>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) cluster_clock: ClusterClock,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) lifecycle: Lifecycle,
}

impl Sequencing {
    /// Takes up and lays down partitions, as streams and members come and go.
    pub(crate) async fn run(self: Arc<Self>, mut listings: watch::Receiver<Snapshot>) {
        let (mut members, mut posts) = (self.membership.changes(), HashMap::<(StreamId, u32, bool), DropGuard>::new());
        loop {
            let (nodes, listing) = (members.borrow_and_update().ids(), listings.borrow_and_update().clone());
            let streams = self.streams.in_listing(&listing).unwrap_or_else(|failure| {
                tracing::error!(%failure, "this node cannot sequence the cluster's streams");
                Vec::new()
            });
            let mut held = std::mem::take(&mut posts);
            for stream in streams {
                for (partition, node) in (0..).zip(stream.id().place(stream.partitions(), &nodes)) {
                    let next = nodes.iter().cycle().skip_while(|&&other| other != node).nth(1);
                    if node == self.membership.id() || next == Some(&self.membership.id()) {
                        let is_standby = node != self.membership.id();
                        let start = || match is_standby {
                            true => self.stand_by(&stream, partition),
                            false => self.hold(&stream, partition),
                        };
                        let key = (stream.id(), partition, is_standby);
                        posts.insert(key, held.remove(&key).unwrap_or_else(start));
                    }
                }
            }
            drop(held);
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

    fn hold(self: &Arc<Self>, stream: &Arc<Stream>, partition: u32) -> DropGuard {
        let over = self.lifecycle.stopping.child_token();
        self.take_up(stream, partition, over.clone(), false);
        over.drop_guard()
    }

    fn take_up(self: &Arc<Self>, stream: &Arc<Stream>, partition: u32, over: CancellationToken, is_standby: bool) {
        let post = Post::new(self, stream, partition, over, is_standby);
        post.run("sequencer", sequencer::run);
        post.run("table writer", table_writer::run);
    }
}
