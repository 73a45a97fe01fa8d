//! Ties background tasks to the life of their node, so that stopping the node stops them all.

use firstlight_model::vital;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// Spawns the node's background tasks, and tells them when the node is draining or stopping. Clones share one state.
#[derive(Clone)]
pub(crate) struct Lifecycle {
    runtime: Handle,
    /// Cancelled once an operator has asked for a drain, which cancels `draining` too.
    pub(crate) drain_request: CancellationToken,
    /// Cancelled once the node has been asked to leave the cluster. It keeps serving while it hands its work over.
    pub(crate) draining: CancellationToken,
    /// Cancelled when the node stops, which drops every task that [`Lifecycle::spawn`] started.
    pub(crate) stopping: CancellationToken,
}

impl Lifecycle {
    /// A lifecycle whose tasks run on the current tokio runtime.
    pub(crate) fn on_current_runtime() -> Lifecycle {
        let drain_request = CancellationToken::new();
        let draining = drain_request.child_token();
        Lifecycle { runtime: Handle::current(), drain_request, draining, stopping: CancellationToken::new() }
    }

    /// Runs `task` on the network runtime until it ends or the node stops. Compute threads may call this too.
    ///
    /// A panic ends only the task, so this is for work whose loss somebody notices, such as one client's request.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.stopping.clone().run_until_cancelled_owned(task));
    }

    /// Like [`Lifecycle::spawn`], for a task that the node cannot do without. A panic in it ends the process.
    pub(crate) fn spawn_vital(&self, what: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn(vital::task(what, task));
    }
}
