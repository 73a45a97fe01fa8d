//! Asks one member to check a large table out of turn, so that all the nodes' jobs share its listings.
//!
//! The request is a call, and not a write: every node watches the tables' entries, and every exact answer makes a request.
//!
//! Invariant: a request is answered only by a check that began after it was made. Any node may check, so the choice of one
//! affects only speed.

use std::sync::Arc;

use firstlight_model::{Failure, JobId, NodeId};
use firstlight_transport::{Call, Exchange};

use super::{Catalog, CatalogEntry};
use crate::cluster::membership::{Members, Membership};
use crate::cluster::wire::{ACKNOWLEDGEMENT, PeerRequest, encode};

/// A node checks the table itself once this many members have failed to.
const CHECKERS: usize = 2;

impl Catalog {
    /// A table's entry, after a check that began during this call.
    pub(super) async fn request_check(self: &Arc<Self>, name: &str) -> Result<Option<CatalogEntry>, Failure> {
        if let Some((membership, exchange)) = self.relay.cluster() {
            for checker in checkers(&membership.members()) {
                if has_checked(checker, name, membership, exchange).await {
                    return self.entry(name).await;
                }
            }
        }
        self.refresh(name, true).await
    }

    /// Checks a table for another node. If that fails, the call does.
    pub(crate) async fn serve_check(self: Arc<Self>, name: String, call: Call) {
        if self.refresh(&name, true).await.is_ok() {
            call.reply(ACKNOWLEDGEMENT).await;
        }
    }
}

fn checkers(members: &Members) -> Vec<NodeId> {
    members.iter().filter(|member| !member.is_leaving).take(CHECKERS).map(|member| member.id).collect()
}

async fn has_checked(checker: NodeId, name: &str, membership: &Membership, exchange: &Exchange) -> bool {
    let mut call = exchange.call(checker, JobId(0), encode(&PeerRequest::CheckTable { name: name.to_owned() }));
    // A node that alone cannot reach the store is still heard, and its check would hang. But it says that it is leaving.
    let mut members = membership.changes();
    let has_left = async { drop(members.wait_for(|members| !checkers(members).contains(&checker)).await) };
    tokio::select! {
        reply = call.recv() => matches!(reply, Ok(Some(_))),
        () = has_left => false,
    }
}
