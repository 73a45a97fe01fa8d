//! Asks a node how busy it is. Nodes do not publish their load, so it costs nothing while nobody is watching.

use std::time::Duration;

use firstlight_model::progress::{Held, Load};
use firstlight_model::{JobId, NodeId};
use firstlight_transport::Exchange;
use tokio::time::timeout;

use crate::cluster::wire::{PeerRequest, decode, encode};

/// A frozen node must not hold up the listing that would show it.
const REPLY_TIMEOUT: Duration = Duration::from_millis(700);

/// For calls that concern a node, and no job.
pub(crate) const NO_JOB: JobId = JobId(0);

/// A node's load, and the memory and disk that it holds for `job`. `None` if it does not reply in time.
pub(crate) async fn ask(exchange: &Exchange, node: NodeId, job: JobId) -> Option<(Load, Held)> {
    let mut call = exchange.call(node, job, encode(&PeerRequest::Load));
    decode(&timeout(REPLY_TIMEOUT, call.recv()).await.ok()?.ok()??).ok()
}
