//! The names of tables, which they share with streams, continuous queries and saved relations.
//!
//! Invariant: each of the first three writes its own key before it looks for a rival's, so of two that race for a name, at
//! least one sees the other. A saved relation looks only before it writes. If it loses a race, the table or stream hides it.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::saved::SavedId;
use firstlight_storage::streams::{Stream, StreamTable};

use super::{Catalog, PREFIX};

pub(crate) const REJECTED_SUFFIX: &str = "_rejected";
const PRIVATE_PREFIX: &str = "_saved_";
const NAME_BYTES_MAX: usize = 63;

impl Catalog {
    /// Whether a table has this name. If none has, one that is being made will see what the caller has written.
    pub(crate) async fn is_taken(&self, name: &str) -> Result<bool, Failure> {
        Ok(self.is_added_or_saved(name).await? || self.forestall_stream(name).await?)
    }

    /// Whether an added table or a stream's table has this name.
    pub(crate) async fn is_added_or_stream(&self, name: &str) -> Result<bool, Failure> {
        Ok(is_plain(name) && (self.is_added(name).await? || self.of_stream(name).await?.is_some()))
    }

    /// Refuses a name for a saved relation if an added table or a stream has it.
    pub(crate) async fn check_name_to_save(&self, name: &str) -> Result<(), Failure> {
        if saved_id_in(name).is_some() || self.is_added(name).await? || self.forestall_stream(name).await? {
            return Err(Failure::Permanent(format!("The table {name} already exists: choose another name")));
        }
        Ok(())
    }

    /// Refuses a name for an added table if a saved relation has it.
    pub(crate) async fn check_name_to_add(&self, name: &str) -> Result<(), Failure> {
        let name = name.to_lowercase();
        let why = match self.directory().await?.1.named.get(&name) {
            Some(saved) => format!("{name} is {}'s {}: drop it first, or choose another name", saved.owner, saved.kind),
            None if saved_id_in(&name).is_some() => {
                format!("{name} is reserved for a saved table: choose another name")
            }
            None => return Ok(()),
        };
        Err(Failure::Permanent(why))
    }

    async fn is_added(&self, name: &str) -> Result<bool, Failure> {
        Ok(self.meta.get(&format!("{PREFIX}{name}")).await?.is_some())
    }

    async fn is_added_or_saved(&self, name: &str) -> Result<bool, Failure> {
        Ok(self.is_added(name).await? || self.directory().await?.1.named.contains_key(name))
    }

    /// Refuses a name for a stream if a table or a view has either of the names `NAME` and `NAME_rejected`.
    pub(crate) async fn check_name_for_stream(&self, name: &str) -> Result<(), Failure> {
        let name = normalised_name(name)?;
        for table in [name.clone(), normalised_name(&format!("{name}{REJECTED_SUFFIX}"))?] {
            if name.ends_with(REJECTED_SUFFIX) || self.is_added_or_saved(&table).await? {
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

/// The name under which a saved table is an added one.
pub(super) fn private_name(id: SavedId) -> String {
    format!("{PRIVATE_PREFIX}{id}")
}

/// The id in a [`private_name`].
pub(super) fn saved_id_in(name: &str) -> Option<SavedId> {
    let id = u64::from_str_radix(name.strip_prefix(PRIVATE_PREFIX)?, 16).ok().map(SavedId)?;
    (private_name(id) == name).then_some(id)
}

/// The lower-case form under which a name is stored, or an error if it cannot name a table.
pub(crate) fn normalised_name(name: &str) -> Result<String, Failure> {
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
