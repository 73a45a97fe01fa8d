//! Checks the stream that is to continue a table.

use firstlight_model::Failure;
use firstlight_model::api::{Continuation, TableDefinition, TableSummary};
use firstlight_storage::streams::StreamTable;
use firstlight_storage::tables::{Table, parse_nested_schema};

use super::{Catalog, normalised_name};

impl Catalog {
    /// Fails if a table that `stream` continues could not be read once the stream has the `added` columns too.
    pub(crate) async fn check_continued_with(&self, stream: &str, added: &str) -> Result<(), Failure> {
        let added = Table::without_rows(parse_nested_schema(added)?)?;
        for TableSummary { name, .. } in self.added_tables().await? {
            let Some(entry) = self.entry(&name).await? else { continue };
            let is_continued = |it: &TableDefinition| it.continuation.as_ref().is_some_and(|it| it.stream == stream);
            if entry.source.definition.as_ref().is_some_and(is_continued) {
                self.files_of(&name, entry.version).await?.check_continued_by(&added)?;
            }
        }
        Ok(())
    }

    /// Fills in what the stream decides of a continuation, and returns the stream's table.
    pub(super) async fn complete(&self, continuation: &mut Continuation) -> Result<Table, Failure> {
        continuation.stream = normalised_name(&continuation.stream)?;
        let Some((stream, StreamTable::Records)) = self.of_stream(&continuation.stream).await? else {
            let why = format!("there is no stream named {}; see `firstlight stream list`", continuation.stream);
            return Err(Failure::Permanent(why));
        };
        continuation.time = Some(stream.definition().time.clone());
        self.stream_table(&stream, StreamTable::Records).await
    }
}
