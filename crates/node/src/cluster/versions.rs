//! Keeps different builds, and different formats of stored records, apart.
//!
//! Invariant: all the chunks of an answer are made by one build. A rerun must give the very same bytes, and any change to the
//! code or its libraries could break that unseen, so no two builds are taken to be compatible. A node does not start
//! beside another build, sees only its own build as members, and fails a batch job that another build planned.
//!
//! What is stored outlives builds, and has versions: indexes and stored objects each carry their own, and all other
//! records share [`FORMAT`].

use std::time::Duration;

use anyhow::{bail, ensure};
use firstlight_storage::meta::MetaStore;
use firstlight_storage::retry::retry_transient;
use tokio::time::{Instant, sleep};

use crate::cluster::membership;
use crate::cluster::wire::{decode, encode};

/// A digest of the sources, the libraries' versions, the compiler and the kind of machine.
pub const BUILD: &str = env!("FIRSTLIGHT_BUILD");

/// Raise this in any release that changes the shape of a stored record, such as a plan, a job state or a catalog's
/// entry.
const FORMAT: u32 = 4;
const FORMAT_KEY: &str = "format";

const POLL_PERIOD: Duration = Duration::from_millis(200);

/// Fails if the cluster's records are in another format, or a member runs another build. Call it before any other use
/// of the stores.
pub(crate) async fn check(meta: &MetaStore, lease_time: Duration) -> anyhow::Result<()> {
    let stored: u32 = loop {
        match retry_transient(|| meta.get(FORMAT_KEY)).await? {
            Some(entry) => break decode(&entry.value)?,
            None => drop(retry_transient(|| meta.put_if(FORMAT_KEY, None, encode(&FORMAT))).await?),
        }
    };
    ensure!(
        stored == FORMAT,
        "this cluster's records are in format {stored}, and this release reads format {FORMAT}; \
         run the release that wrote them, or start a new cluster with another store"
    );

    // A node that was killed a moment ago still holds its lease.
    let deadline = Instant::now() + 2 * lease_time;
    while let Some((build, name)) = retry_transient(|| membership::member_of_another_build(meta, BUILD)).await? {
        if Instant::now() > deadline {
            bail!(
                "node {name} runs build {build}, and this is build {BUILD}: different builds cannot share a job. \
                 Run one binary everywhere; to upgrade, stop every node first"
            );
        }
        sleep(POLL_PERIOD).await;
    }
    Ok(())
}

/// Why a job cannot go on here, if it was planned by another build.
pub(crate) fn build_mismatch(planned_by: &str) -> Option<String> {
    (planned_by != BUILD).then(|| {
        format!("the job was begun by build {planned_by}, and the cluster now runs build {BUILD}; submit it again")
    })
}
