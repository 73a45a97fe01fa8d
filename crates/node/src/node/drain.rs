//! Leaving a cluster without holding up its jobs.
//!
//! Invariant: draining only saves time. If the node is killed at any step, or gives up waiting, it has merely crashed.
//!
//! It takes no more submits, checkpoints its reducers, and then says that it is leaving. Coordinators move its roles at
//! once, and it stays to serve its kept runs until they have no more use for it.

use std::time::Duration;

use firstlight_storage::meta::Lease;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::node::Context;

/// These add up to less than the 90 s that systemd allows.
const SAVING_MAX: Duration = Duration::from_secs(30);
const RELIEF_MAX: Duration = Duration::from_secs(45);

const POLL: Duration = Duration::from_millis(20);

/// Returns once the node may stop, with the notice that it gave, if it did.
pub(crate) async fn drain(context: &Context) -> Option<Lease> {
    context.lifecycle.draining.cancel();
    if is_deserted(context) {
        return None;
    }
    tracing::info!("draining");
    let saving = join_all(context.workers.all().into_iter().map(|working| working.checkpoint_reduce_tasks()));
    if timeout(SAVING_MAX, saving).await.is_err() {
        tracing::warn!("some reducers were not saved in time; they will be rebuilt");
    }
    let notice = context.membership.give_notice().await;
    let notice = notice.inspect_err(|failure| tracing::warn!(%failure, "cannot hand jobs over")).ok()?;
    let relief = async {
        join_all(context.workers.all().into_iter().map(|working| working.wait_for_handover())).await;
        // A job may have begun meanwhile, before its coordinator saw the notice.
        while context.coordinators.count() > 0 || context.workers.all().iter().any(|working| working.has_roles()) {
            sleep(POLL).await;
        }
    };
    let desertion = async {
        while !is_deserted(context) {
            sleep(POLL).await;
        }
    };
    tokio::select! {
        () = relief => tracing::info!("drained"),
        () = desertion => tracing::info!("no node is left to take over"),
        () = sleep(RELIEF_MAX) => tracing::warn!("some jobs were not handed over in time; they will recover"),
    }
    Some(notice)
}

fn is_deserted(context: &Context) -> bool {
    context.membership.members().iter().all(|member| member.id == context.id || member.is_leaving)
}
