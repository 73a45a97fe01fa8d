//! The names of tables, which they share with streams and continuous queries.
//!
//! Invariant: each of the three writes its own key before it looks for a rival's, so of two that race for a name, at
//! least one sees the other.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_storage::streams::{Stream, StreamTable};

use super::{Catalog, PREFIX};

pub(crate) const REJECTED_SUFFIX: &str = "_rejected";
const NAME_BYTES_MAX: usize = 63;

impl Catalog {
    /// Whether a table has this name. If none has, one that is being made will see what the caller has written.
    pub(crate) async fn is_taken(&self, name: &str) -> Result<bool, Failure> {
        Ok(self.meta.get(&format!("{PREFIX}{name}")).await?.is_some() || self.forestall_stream(name).await?)
    }

    /// Refuses a name for a stream if an added table has either of the names `NAME` and `NAME_rejected`.
    pub(crate) async fn check_name_for_stream(&self, name: &str) -> Result<(), Failure> {
        let name = normalised_name(name)?;
        for table in [name.clone(), normalised_name(&format!("{name}{REJECTED_SUFFIX}"))?] {
            if name.ends_with(REJECTED_SUFFIX) || self.meta.get(&format!("{PREFIX}{table}")).await?.is_some() {
                return Err(Failure::Permanent(format!("the name {table} is taken by a table: choose another")));
            }
        }
        Ok(())
    }

    /// Whether a stream has a table of this name. If none has, any creation that is under way must check its name again.
    pub(super) async fn forestall_stream(&self, table: &str) -> Result<bool, Failure> {
        Ok(self.streams.revoke_reservation(table.strip_suffix(REJECTED_SUFFIX).unwrap_or(table)).await?.is_some())
    }

    /// The stream whose records, or rejected lines, this table holds.
    pub(crate) async fn of_stream(&self, table: &str) -> Result<Option<(Arc<Stream>, StreamTable)>, Failure> {
        let (name, side) = table
            .strip_suffix(REJECTED_SUFFIX)
            .map_or((table, StreamTable::Records), |name| (name, StreamTable::Rejected));
        Ok(self.streams.named(name).await?.map(|stream| (stream, side)))
    }
}

/// The lower-case form under which a name is stored, or an error if it cannot name a table.
pub(super) fn normalised_name(name: &str) -> Result<String, Failure> {
    let rule = format!("up to {NAME_BYTES_MAX} letters, digits and underscores, not starting with a digit");
    let refusal = || Failure::Permanent(format!("{name:?} cannot name a table: use {rule}"));
    is_plain(name).then(|| name.to_lowercase()).ok_or_else(refusal)
}

/// Whether `name` is an SQL identifier that needs no quotes, and so is also safe in a key.
pub(crate) fn is_plain(name: &str) -> bool {
    let starts_well = name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_');
    starts_well
        && name.len() <= NAME_BYTES_MAX
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_')
}
