//! What the metadata store holds for [`system.jobs`](crate::jobs::history).

use firstlight_model::profile::Usage;
use firstlight_model::stored::encode;
use firstlight_model::{Failure, Plan, abridge};
use firstlight_protocol::{Ending, JobState};
use firstlight_storage::meta::{Put, Version};
use serde::{Deserialize, Serialize};

use super::jobs::{JobRecords, Stored};

const MANIFEST: &str = "history/manifest";

const ERROR_BYTES_MAX: usize = 512;
const TABLES_MAX: usize = 32;

/// What a job's row has beyond its line in listings.
#[derive(Serialize, Deserialize)]
pub(crate) struct JobCosts {
    pub(crate) tables: Vec<String>,
    pub(crate) error: Option<String>,
    pub(crate) elapsed_us: u64,
    pub(crate) first_estimate_us: Option<u64>,
    pub(crate) usable_us: Option<u64>,
    pub(crate) node_count: u32,
    pub(crate) peak_memory_bytes: u64,
    pub(crate) total: Usage,
}

impl JobCosts {
    pub(crate) fn of(plan: &Plan, ended: &JobState) -> JobCosts {
        let profile = ended.profile.as_ref().map(|stored| stored.profile.clone()).unwrap_or_default();
        let stream = plan.continuous.iter().map(|continuous| &continuous.name);
        let tables = plan.tables().map(|table| &table.name).filter(|name| *name != firstlight_sql::WINDOWED);
        let tables = std::collections::BTreeSet::from_iter(tables.chain(stream).filter(|name| !name.is_empty()));
        JobCosts {
            tables: tables.into_iter().take(TABLES_MAX).cloned().collect(),
            error: match &ended.ending {
                // A program's error may quote files that are in no table, and so is not for analysts.
                Some(Ending::Failed(why)) if !plan.work.is_user_code() => Some(abridge(why.clone(), ERROR_BYTES_MAX)),
                _ => None,
            },
            elapsed_us: profile.elapsed_us,
            first_estimate_us: profile.first_estimate_us,
            usable_us: profile.usable_us,
            node_count: profile.node_count,
            peak_memory_bytes: profile.peak_memory_bytes,
            total: profile.total,
        }
    }
}

impl JobRecords {
    /// The key of the current manifest in the shared store.
    pub(crate) async fn history_manifest(&self) -> Result<Option<Stored<String>>, Failure> {
        self.get(MANIFEST).await
    }

    /// Makes the manifest at `key` the current one, and says whether the last was still at version `previous`.
    pub(crate) async fn replace_history_manifest(&self, previous: Option<Version>, key: &str) -> Result<bool, Failure> {
        Ok(self.meta.put_if(MANIFEST, previous, encode(&key)).await? != Put::Conflict)
    }
}
