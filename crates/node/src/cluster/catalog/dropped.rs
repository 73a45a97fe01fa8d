//! The saved tables that were dropped or replaced, and are still stored.
//!
//! The garbage collector leaves them for an hour, in case a query is being planned on one. A user who drops more than their
//! quota in that time has the oldest deleted early.
//!
//! Invariant: a table is noted here only after it has left the directory, to which it never returns.

use std::collections::HashSet;

use chrono::{DateTime, Utc};
use firstlight_model::saved::SavedId;
use firstlight_model::stored::{decode, encode};
use firstlight_model::{Failure, Plan};

use super::names::private_name;
use super::{Catalog, Saved, sample_folder};

const DROPPED: &str = "saved/dropped/";

impl Catalog {
    /// Notes a table that has left the directory. One that goes unnoted is only left to the garbage collector.
    pub(crate) async fn note_dropped(&self, saved: &Saved) -> Result<(), Failure> {
        self.meta.put_if(&format!("{DROPPED}{}", saved.id), None, encode(&(Utc::now(), saved))).await.map(drop)
    }

    /// The tables that are noted, the earliest first.
    pub(super) async fn dropped(&self) -> Result<Vec<Saved>, Failure> {
        let notes = self.meta.list(DROPPED).await?;
        let notes = notes.values().map(|note| decode::<(DateTime<Utc>, Saved)>(&note.value));
        let mut notes = notes.collect::<Result<Vec<_>, _>>()?;
        notes.sort_by_key(|&(at, _)| at);
        Ok(notes.into_iter().map(|(_, saved)| saved).collect())
    }

    pub(super) async fn forget_dropped(&self, id: SavedId) -> Result<(), Failure> {
        let key = format!("{DROPPED}{id}");
        let Some(note) = self.meta.get(&key).await? else { return Ok(()) };
        self.meta.delete_if(&key, note.version).await.map(drop)
    }

    /// Deletes a user's dropped tables, with their samples, until the rest are within the quota, and says whether they are.
    /// Those that the `running` jobs read are spared.
    pub(crate) async fn trim_dropped(
        &self,
        user: &str,
        running: impl Future<Output = Result<Vec<Plan>, Failure>>,
    ) -> Result<bool, Failure> {
        let dropped = Vec::from_iter(self.dropped().await?.into_iter().filter(|saved| saved.owner == user));
        let mut bytes: u64 = dropped.iter().map(|saved| saved.bytes).sum();
        if bytes <= self.saved_bytes_max {
            return Ok(true);
        }
        let (running, samples) = tokio::try_join!(running, self.sampled_tables())?;
        // Nobody wants the sample that is being built of a dropped table.
        let queries = running.iter().filter(|plan| !plan.work.is_upkeep());
        let read = HashSet::<_>::from_iter(queries.flat_map(Plan::tables).map(|table| table.version));
        for saved in dropped {
            let name = private_name(saved.id);
            if self.entry(&name).await?.is_some_and(|entry| read.contains(&entry.version)) {
                continue;
            }
            self.delete_saved(saved.id).await?;
            let own_samples = samples.iter().filter(|sampled| sampled.name == name);
            for segment in Vec::from_iter(own_samples.flat_map(|sampled| sampled.sample.segments())) {
                self.store.delete_prefix(&sample_folder(segment.build)).await?;
            }
            bytes -= saved.bytes;
            if bytes <= self.saved_bytes_max {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
