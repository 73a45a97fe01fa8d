//! Keeps different builds, and different formats of stored records, apart.
//!
//! Invariant: all the chunks of an answer are made by one build. A rerun must give the very same bytes, and any change to the
//! code or its libraries could break that unseen, so no two builds are taken to be compatible. Builds of one stored
//! format may share a cluster, but never a job: nodes exchange nothing with another build, a batch job stays with the build
//! that planned it, and a continuous job that changes build maps its unpublished windows again.
//!
//! Invariant: no record is of a later format than the key `format` says, so a build that could not read one never starts.
//! Each record also names [its own format](firstlight_model::stored).

use std::time::Duration;

use anyhow::bail;
use firstlight_model::Failure;
use firstlight_model::stored::{FORMAT, OLDEST_FORMAT};
use firstlight_protocol::{Ending, JobState};
use firstlight_storage::meta::{MetaStore, Put, Version};
use tokio::time::{Instant, sleep};

use crate::cluster::membership;
use crate::cluster::starting::retry_step;

/// A digest of the sources, the libraries' versions, the compiler and the kind of machine.
pub const BUILD: &str = env!("FIRSTLIGHT_BUILD");

const FORMAT_KEY: &str = "format";

const POLL_PERIOD: Duration = Duration::from_millis(200);

/// The value of [`FORMAT_KEY`]: these two bytes with no header, so that every release can read the first.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ClusterFormat {
    /// The latest format that any node has been allowed to write.
    written: u8,
    /// The [migrations](super::migrations) up to this format are complete.
    pub(super) migrated: u8,
}

impl ClusterFormat {
    /// `None` in a new cluster. Fails if this build cannot read the cluster's records.
    pub(super) async fn read(meta: &MetaStore) -> Result<Option<(ClusterFormat, Version)>, Failure> {
        let Some(entry) = meta.get(FORMAT_KEY).await? else { return Ok(None) };
        let format = match entry.value[..] {
            [OLDEST_FORMAT] => ClusterFormat { written: OLDEST_FORMAT, migrated: OLDEST_FORMAT },
            [written @ OLDEST_FORMAT..=FORMAT, migrated] => ClusterFormat { written, migrated },
            _ => {
                return Err(Failure::Permanent(format!(
                    "this cluster's records are in format {}, and this release reads formats {OLDEST_FORMAT} to {FORMAT}; \
                     run the release that wrote them, or start a new cluster with another store",
                    entry.value.first().unwrap_or(&0)
                )));
            }
        };
        Ok(Some((format, entry.version)))
    }

    /// Raises each stored number that is below these. A new cluster starts in this build's format.
    pub(super) async fn raise(meta: &MetaStore, written: u8, migrated: u8) -> Result<(), Failure> {
        loop {
            let (stored, version) = ClusterFormat::read(meta).await?.unzip();
            let raised = stored.map_or(ClusterFormat { written: FORMAT, migrated: FORMAT }, |stored| ClusterFormat {
                written: stored.written.max(written),
                migrated: stored.migrated.max(migrated),
            });
            let value = vec![raised.written, raised.migrated];
            if stored == Some(raised) || meta.put_if(FORMAT_KEY, version, value.into()).await? != Put::Conflict {
                return Ok(());
            }
        }
    }
}

/// Closes the cluster to releases of earlier formats, for good. Call it before this node writes any record.
pub(crate) async fn adopt_format(meta: &MetaStore) -> Result<(), Failure> {
    retry_step(meta, || ClusterFormat::raise(meta, FORMAT, OLDEST_FORMAT)).await
}

/// Fails if this build cannot read the cluster's records, or a member writes another format. Call it before any other use
/// of the stores. It changes nothing in a cluster that exists.
pub(crate) async fn check(meta: &MetaStore, lease_time: Duration) -> anyhow::Result<()> {
    retry_step(meta, || ClusterFormat::raise(meta, OLDEST_FORMAT, OLDEST_FORMAT)).await?;

    // A node that was killed a moment ago still holds its lease.
    let deadline = Instant::now() + 2 * lease_time;
    while let Some((build, name)) = retry_step(meta, || membership::member_of_another_format(meta)).await? {
        if Instant::now() > deadline {
            bail!(
                "node {name} runs build {build}, which does not write stored format {FORMAT} as this one does, so the two \
                 cannot share a cluster. To upgrade, stop every node first"
            );
        }
        sleep(POLL_PERIOD).await;
    }
    Ok(())
}

const OUTLIVED_BUILD: &str = "the job was begun by build ";

/// Why a batch job has failed, once the build that planned it has no node left.
pub(crate) fn outlived_build(planned_by: &str) -> String {
    format!("{OUTLIVED_BUILD}{planned_by}, and the cluster now runs build {BUILD}; submit it again")
}

/// Whether a job's failure, which its state keeps only as text, is that one.
pub(crate) fn is_outlived_build(failure: &Failure) -> bool {
    matches!(failure, Failure::Permanent(why) if why.starts_with(OUTLIVED_BUILD))
}

/// Whether a job has ended with that failure.
pub(crate) fn has_outlived_build(job_state: &JobState) -> bool {
    matches!(&job_state.ending, Some(Ending::Failed(why)) if why.starts_with(OUTLIVED_BUILD))
}
