//! The keys of a stream's records that are not among its columns. Their values are kept, and their names reported.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The column that keeps the members of a record that no declared column takes, as a JSON object.
pub const UNKNOWN_KEYS_COLUMN: &str = "_unknown_keys";

/// In a column's metadata, marks it as one that `SELECT *` leaves out.
pub const HIDDEN_COLUMN: &str = "hidden";

/// Whether a query's text has the name of [`UNKNOWN_KEYS_COLUMN`].
pub fn may_read_unknown_keys(sql: &str) -> bool {
    sql.to_lowercase().contains(UNKNOWN_KEYS_COLUMN)
}

/// The names of some JSON keys that no column takes. There are few enough to show in a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnknownKeys(BTreeSet<String>);

impl UnknownKeys {
    const NAMES_MAX: usize = 20;
    const NAME_BYTES_MAX: usize = 100;

    /// Adds a name, if there is room. A long one is cut short.
    pub fn note(&mut self, name: &str) {
        let name = &name[..name.floor_char_boundary(Self::NAME_BYTES_MAX)];
        if self.0.len() < Self::NAMES_MAX && !self.0.contains(name) {
            self.0.insert(name.to_owned());
        }
    }

    /// Adds the names of `other`, and returns whether any was new.
    pub fn merge(&mut self, other: &UnknownKeys) -> bool {
        let before = self.0.len();
        other.0.iter().for_each(|name| self.note(name));
        self.0.len() > before
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What to tell a user of the stream that has had these keys.
    pub fn warning(&self) -> String {
        let names = Vec::from_iter(self.0.iter().map(|name| format!("{name:?}"))).join(", ");
        format!(
            "records have keys that are not among its columns: {names}. They are kept in the column \
             {UNKNOWN_KEYS_COLUMN}, which SELECT * leaves out"
        )
    }
}
