//! Refuses a query in a time zone that would read one column as instants from some files, and as local times from others.

use crate::Request;
use crate::bad_records::scans_in;
use crate::error::{Error, Result};
use crate::language::Query;

/// The table takes one kind for the other, which is right only in UTC.
pub(crate) fn check(request: &Request, query: &Query) -> Result<()> {
    let Some(zone) = request.options.time_zone.filter(|zone| !zone.is_utc()) else { return Ok(()) };
    for path in scans_in(&query.plan) {
        if let Some(conflict) = path.table.mixed_zones_in(&path.columns, || path.blocks_to_read()) {
            return Err(Error::refusal(format!(
                "Cannot read {} in the time zone {}: {conflict}. Choose its type with --schema, or run the query in UTC",
                path.name,
                zone.name()
            )));
        }
    }
    Ok(())
}
