//! What a query of a stream's table may need beyond its rows: the hidden column, and a warning if the stream has halted.

use firstlight_model::{Failure, Plan};
use firstlight_sql::Tables;
use firstlight_storage::streams::{StreamTable, TableSnapshot};

use super::Catalog;

impl Catalog {
    /// Replaces each stream's table by a version that has the column of unknown keys. The sample lacks that column, so
    /// such a version has none.
    pub(crate) async fn add_unknown_keys(&self, tables: &mut Tables) -> Result<(), Failure> {
        for (name, table) in tables {
            // A temporary table may hide the stream.
            if table.file_list().is_none()
                && let Some((stream, StreamTable::Records)) = self.of_stream(name).await?
            {
                *table =
                    self.store_index(self.streams.table(&stream.snapshot_with_unknown_keys().await?).await?).await?;
            }
        }
        Ok(())
    }

    /// A warning for each of `tables` whose stream has halted.
    pub(super) async fn halt_warnings(&self, plan: &Plan) -> Result<Vec<String>, Failure> {
        let mut warnings = Vec::new();
        for pin in plan.tables().filter(|pin| !plan.freshness.contains_key(&pin.name)) {
            let (name, table) = (&pin.name, self.files_of(&pin.name, pin.version).await?);
            let Some(snapshot) = TableSnapshot::from_bytes(&table.recipe().unwrap_or_default())? else { continue };
            let heads = match self.streams.get(snapshot.stream()).await {
                Err(Failure::Permanent(_dropped)) => continue,
                stream => stream?.heads().await?,
            };
            if let Some(why) = heads.into_iter().find_map(|head| head?.halted) {
                warnings.push(format!("This answer may be incomplete, since the stream of {name} has stopped: {why}."));
            }
        }
        Ok(warnings)
    }
}
