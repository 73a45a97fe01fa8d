//! Runs the sequencer and the table writer of each partition that falls to this node.
//!
//! Every node works out the same places from the members. While two disagree, both may try: the conditional writes of
//! the head and the manifest let only one get on at a time, so the places decide only speed.

mod conflicts;
mod deciding;
mod metrics;
mod standby;
mod status;
mod sweeping;
mod tabling;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::StreamId;
use firstlight_storage::meta::Snapshot;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::streams::Stream;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

pub(crate) use self::conflicts::{is_conflict, tell_conflict};
pub(crate) use self::metrics::StreamMetrics;
pub(crate) use self::status::status_of;
pub(crate) use self::sweeping::sweep;
use crate::node::Context;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
const COMPLAINT_PERIOD: Duration = Duration::from_secs(10);

/// This node's turn at one partition: what its two threads share.
struct Post {
    context: Arc<Context>,
    stream: Arc<Stream>,
    partition: u32,
    runtime: Handle,
    over: CancellationToken,
    /// Whether it only stands in for the node that the partition falls to. It then gives way at the first failure.
    is_standby: bool,
    /// How many chunks the table writer has taken.
    taken: watch::Sender<u64>,
    /// Set by the table writer, if the log has lost what was decided.
    loss: Mutex<Option<String>>,
}

impl Post {
    /// Runs `work` on a thread of its own, and starts it again from what is stored whenever it fails.
    fn run(self: &Arc<Self>, role: &'static str, work: fn(&Post) -> Result<(), Failure>) {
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
    fn wait<T>(&self, work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        let outcome = self.runtime.block_on(self.over.run_until_cancelled(work));
        outcome.unwrap_or_else(|| Err(Failure::Transient("the partition has moved".to_owned())))
    }
}

impl Drop for Post {
    fn drop(&mut self) {
        self.context.metrics.streams.lay_down(self.stream.name(), self.partition);
    }
}

/// Takes up and lays down partitions, as streams and members come and go.
pub(crate) async fn take_turns(context: Arc<Context>, mut listings: watch::Receiver<Snapshot>) {
    let (mut members, mut posts) = (context.membership.changes(), HashMap::<(StreamId, u32, bool), DropGuard>::new());
    loop {
        let (nodes, listing) = (members.borrow_and_update().ids(), listings.borrow_and_update().clone());
        let streams = context.streams.in_listing(&listing).unwrap_or_else(|failure| {
            tracing::error!(%failure, "this node cannot sequence the cluster's streams");
            Vec::new()
        });
        let mut held = std::mem::take(&mut posts);
        for stream in streams {
            for (partition, node) in (0..).zip(stream.id().place(stream.partitions(), &nodes)) {
                let next = nodes.iter().cycle().skip_while(|&&other| other != node).nth(1);
                if node == context.id || next == Some(&context.id) {
                    let is_standby = node != context.id;
                    let start = || if is_standby { standby::stand_by } else { hold }(&context, &stream, partition);
                    let key = (stream.id(), partition, is_standby);
                    posts.insert(key, held.remove(&key).unwrap_or_else(start));
                }
            }
        }
        drop(held);
        tokio::select! {
            Ok(()) = members.changed() => {}
            Ok(()) = listings.changed() => {
                if let Err(failure) = retry_transient(|| context.streams.close_dropped()).await {
                    tracing::warn!(%failure, "cannot tell which streams have been dropped");
                }
            }
            else => return,
        }
    }
}

fn hold(context: &Arc<Context>, stream: &Arc<Stream>, partition: u32) -> DropGuard {
    let over = context.lifecycle.stopping.child_token();
    take_up(context, stream, partition, over.clone(), false);
    over.drop_guard()
}

fn take_up(context: &Arc<Context>, stream: &Arc<Stream>, partition: u32, over: CancellationToken, is_standby: bool) {
    let post = Arc::new(Post {
        context: context.clone(),
        stream: stream.clone(),
        partition,
        runtime: Handle::current(),
        over,
        is_standby,
        taken: watch::Sender::new(0),
        loss: Mutex::default(),
    });
    post.run("sequencer", deciding::decide);
    post.run("table writer", tabling::write);
}
