//! Tells the readers of a continuous query that a table which it joins is no longer as it was at the submit.

use std::time::Duration;

use firstlight_model::saved::Session;
use firstlight_model::{Failure, PinnedTable, Plan};
use futures::future::join_all;

use super::loader::ProgramLoader;

/// A job's status is served whatever has become of its tables, so the check waits no longer for those.
const CHECK_TIME_MAX: Duration = Duration::from_secs(3);

impl ProgramLoader {
    /// A warning for each joined table that has changed, or that cannot be checked.
    pub(crate) async fn changed_tables(&self, plan: &Plan) -> Vec<String> {
        // The windows of an ended query, which have no freshness, never change.
        let joined =
            plan.whole.iter().filter(|pin| plan.continuous.is_some() && plan.freshness.contains_key(&pin.name));
        let warning = async |pin: &PinnedTable| {
            let fate = match tokio::time::timeout(CHECK_TIME_MAX, self.is_current(pin, &plan.user)).await {
                Ok(Ok(true)) => return None,
                Ok(Ok(false)) => "has changed or gone",
                _ => "could not be checked, and may have changed",
            };
            Some(format!(
                "The table {} {fate} since this query was submitted. Its windows still join the rows of that time. To \
                 join the table as it is now, cancel the query and submit it again.",
                pin.name
            ))
        };
        join_all(Vec::from_iter(joined.map(warning))).await.into_iter().flatten().collect()
    }

    async fn is_current(&self, pin: &PinnedTable, user: &str) -> Result<bool, Failure> {
        let (names, session) = (std::slice::from_ref(&pin.name), Session::default());
        let tables = Box::pin(self.catalog.resolve(names, user, &session)).await?.latest.tables;
        Ok(tables.get(&pin.name).is_some_and(|table| table.pin(&pin.name).version == pin.version))
    }
}
