//! The chain of migrations: what must be done once to a cluster that an earlier format wrote.
//!
//! A record needs none, since it is [converted as it is read](firstlight_model::stored). A migration is for work that takes
//! as long as the data is large, so the cluster serves meanwhile.
//!
//! Invariant: a migration is recorded as complete only after all its work is durable. It may be killed at any point, or
//! run on two nodes at once, so it must be safe to repeat, and must never replace the only copy of anything.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::stored::FORMAT;
use firstlight_storage::meta::MetaStore;
use firstlight_storage::streams::Streams;
use tokio::time::sleep;

use super::catalog::Catalog;
use super::membership::Membership;
use super::versions::ClusterFormat;

const POLL_PERIOD: Duration = Duration::from_secs(1);

/// The pause after a failure doubles up to this, since each attempt looks at all the data again.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(60 * 60);

/// The handles that migrations use.
pub(crate) struct Migrations {
    pub(crate) meta: MetaStore,
    pub(crate) streams: Arc<Streams>,
    pub(crate) catalog: Arc<Catalog>,
}

impl Migrations {
    /// Does what `format` needs of a cluster that has been migrated to the one before.
    async fn migrate_to(&self, format: u8) -> Result<(), Failure> {
        match format {
            5 => self.streams.seal_old_files().await,
            6 => self.catalog.seal_saved_tables().await,
            _ => Ok(()),
        }
    }

    /// Runs the migrations that are due, once this node is the first member, until all are complete.
    pub(crate) async fn run(self, membership: Membership) {
        let mut pause = POLL_PERIOD;
        loop {
            if membership.is_first_member() {
                let Err(failure) = self.run_due().await else { return };
                tracing::warn!(%failure, "cannot finish the upgrade; will try again");
                pause = RETRY_PAUSE_MAX.min(2 * pause);
            }
            sleep(pause).await;
        }
    }

    async fn run_due(&self) -> Result<(), Failure> {
        let migrated = ClusterFormat::read(&self.meta).await?.map_or(FORMAT, |(stored, _)| stored.migrated);
        for format in migrated + 1..=FORMAT {
            self.migrate_to(format).await?;
            ClusterFormat::raise(&self.meta, FORMAT, format).await?;
            tracing::info!("the upgrade to format {format} is complete");
        }
        Ok(())
    }
}
