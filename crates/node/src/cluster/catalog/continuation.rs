//! Checks the stream that is to continue a table.

use firstlight_model::Failure;
use firstlight_model::api::Continuation;
use firstlight_storage::streams::StreamTable;
use firstlight_storage::tables::Table;

use super::{Catalog, normalised_name};

impl Catalog {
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
