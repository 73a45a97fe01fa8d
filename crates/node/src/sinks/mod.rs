//! Runs the sinks that are placed on this node.
//!
//! A sink reads published windows from the shared store, as any client does, and its job knows nothing of it. So a sink
//! that is down delays only itself.
//!
//! Invariant: placement affects only speed. While views of the members differ, two nodes may run one sink, and
//! [`SinkStep`](firstlight_protocol::SinkStep) allows for that.
//!
//! | Module | Role |
//! | --- | --- |
//! | `placement` | chooses the node that sends, and those that stand by |
//! | `source` | finds the job that has a sink's next windows, and reads them |
//! | `messages` | turns a window into JSON |
//! | `sender` | carries out one sink's steps |

mod messages;
mod placement;
mod sender;
mod source;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::NodeId;
use firstlight_storage::sinks::SinkRecords;
use tokio_util::sync::DropGuard;

pub(crate) use self::placement::Line;
use self::sender::Sender;
use self::source::Sources;
pub(crate) use self::source::last_published;
use crate::jobs::job::Jobs;
use crate::metrics::Metrics;
use crate::operations::follow::Followers;

const WATCH_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// What sinks need of a node.
pub(crate) struct Sinks {
    pub(crate) records: SinkRecords,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) followers: Followers,
    pub(crate) metrics: Arc<Metrics>,
}

impl Sinks {
    /// Starts and stops sinks as they and the members change.
    pub(crate) async fn run(self: Arc<Self>) {
        let Followers { membership, lifecycle, .. } = &self.followers;
        let mut listings = loop {
            match self.records.watch().await {
                Ok(listings) => break listings,
                Err(_) => tokio::time::sleep(WATCH_RETRY_PAUSE).await,
            }
        };
        let (mut members, mut running) = (membership.changes(), HashMap::<(u64, NodeId), DropGuard>::new());
        loop {
            let (view, listing) = (members.borrow_and_update().clone(), listings.borrow_and_update().clone());
            let sinks = SinkRecords::in_listing(&listing).unwrap_or_else(|failure| {
                tracing::error!(%failure, "this node cannot run the cluster's sinks");
                Vec::new()
            });
            // A sender starts again when another node comes first in line, and so finds out whose turn it is.
            let lines = sinks.into_iter().map(|sink| (Line::of(&sink, &view), sink));
            let own = lines.filter(|(line, _)| line.contains(membership.id()));
            let own: HashMap<_, _> = own.map(|(line, sink)| ((sink.id, line.first()), sink)).collect();
            running.retain(|key, _| own.contains_key(key));
            for (key, sink) in own {
                running.entry(key).or_insert_with(|| {
                    let sources = Sources { jobs: self.jobs.clone(), followers: self.followers.clone() };
                    let sender = Sender::new(sink, self.records.clone(), sources, self.metrics.clone());
                    let released = lifecycle.stopping.child_token();
                    let sending = released.clone().run_until_cancelled_owned(sender.run());
                    lifecycle.spawn_vital("a sink", async move { _ = sending.await });
                    released.drop_guard()
                });
            }
            tokio::select! {
                Ok(()) = members.changed() => {}
                Ok(()) = listings.changed() => {}
                else => return,
            }
        }
    }
}
