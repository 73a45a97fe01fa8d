//! Views and tables that users save, and the changes that statements make to them.
//!
//! A saved relation is immutable, and has a random id. It begins as a *draft*, which has no name, and an [`Edit`] then names it.
//! A transaction is its session's list of the edits that are still to be made.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::stored;

/// Where saved relations are in the shared store.
pub const SAVED: &str = "saved";

/// Identifies a saved relation, whatever its name. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SavedId(pub u64);

impl SavedId {
    /// The folder of a table's files, as a key in the shared store.
    pub fn rows_key(self) -> String {
        format!("{SAVED}/{self}/rows")
    }
}

impl fmt::Display for SavedId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Whether a relation has rows of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelationKind {
    /// It has.
    Table,
    /// It stands for a query.
    View,
}

impl fmt::Display for RelationKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == RelationKind::Table { "table" } else { "view" })
    }
}

/// A view's definition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Its query.
    pub sql: String,
    /// The tables and views that the query names. They are looked up again by every query that reads the view.
    pub reads: Vec<String>,
    /// The names and types of the columns that it had when it was made.
    pub columns: Vec<(String, String)>,
}

/// What to do if the name for a new relation is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfTaken {
    /// Fail.
    Refuse,
    /// `OR REPLACE`.
    Replace,
    /// `IF NOT EXISTS`.
    Keep,
}

/// What a statement found under the name that it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    /// It did not look, or was planned before format 6.
    #[default]
    Unknown,
    /// The name was free.
    Nothing,
    /// This relation had the name.
    Relation(SavedId),
}

impl Found {
    /// Whether the statement may change a name that `now` has.
    pub fn admits(self, now: Found) -> bool {
        self == Found::Unknown || self == now
    }
}

/// One change to the names of saved relations. Names are in lower case. It touches only the relation that was `found`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it all")]
pub enum Edit {
    /// Gives a draft a name.
    Name {
        name: String,
        id: SavedId,
        if_taken: IfTaken,
        #[serde(deserialize_with = "stored::since::<6, _, _>")]
        found: Found,
    },
    /// `DROP`.
    Drop {
        name: String,
        kind: RelationKind,
        may_be_missing: bool,
        #[serde(deserialize_with = "stored::since::<6, _, _>")]
        found: Found,
    },
    /// `ALTER ... RENAME TO`.
    Rename {
        name: String,
        new_name: String,
        #[serde(deserialize_with = "stored::since::<6, _, _>")]
        found: Found,
    },
    /// Drops a draft.
    Discard(SavedId),
}

impl Edit {
    /// What its statement found under the name that it changes.
    pub fn found(&self) -> Found {
        match *self {
            Edit::Name { found, .. } | Edit::Drop { found, .. } | Edit::Rename { found, .. } => found,
            Edit::Discard(id) => Found::Relation(id),
        }
    }

    /// The name that this edit takes, if it takes one.
    pub fn new_name(&self) -> Option<&str> {
        match self {
            Edit::Name { name, .. } | Edit::Rename { new_name: name, .. } => Some(name),
            Edit::Drop { .. } | Edit::Discard(_) => None,
        }
    }
}

/// What a job makes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Draft {
    /// A view.
    View(View),
    /// A table of the job's output.
    Table {
        /// The job fails as soon as one of its files is larger, rather than once it has written them all.
        part_bytes_max: u64,
        /// What its columns' types leave unsaid.
        #[serde(deserialize_with = "stored::since::<7, _, _>")]
        meanings: ColumnMeanings,
    },
}

/// The meaning of each column that has one, by its name.
pub type ColumnMeanings = BTreeMap<String, ColumnMeaning>;

/// What the planner knew of a saved column from the query that made it, and cannot tell from its type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnMeaning {
    /// The text in it that is JSON, each as a path through structs. The column's own path is empty.
    pub json_paths: Vec<Vec<String>>,
    /// Whether its `DECIMAL(38,0)` is a `HUGEINT`.
    pub is_hugeint: bool,
    /// Whether it stems from a cast to `DECIMAL`, or from a constant with a fraction.
    pub is_written_decimal: bool,
    /// Whether its times stem from a stream or a text file, where an offset moved a time to UTC.
    pub has_moved_times: bool,
    /// Whether others of those times stem from a Parquet file.
    pub has_stored_times_too: bool,
}

/// What a job does to the catalog. It takes effect once, when the job finishes, and before any client is told so.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChange {
    /// The relation that the job makes.
    pub draft: Option<(SavedId, Draft)>,
    /// The edits, which are all made or none.
    pub edits: Vec<Edit>,
    /// Whether they may touch other users' relations.
    pub is_administrator: bool,
    /// Edits that the job leaves to its session's transaction.
    pub uncommitted: Vec<Edit>,
    /// The temporary relations that its session then has, or no longer has.
    pub temporary: Vec<(String, Option<SavedId>)>,
    /// Says what was done, as in "Created view late".
    pub report: String,
}

impl CatalogChange {
    /// The name of an `IF NOT EXISTS`, which gives way if another statement takes that while its job runs.
    pub fn yielding_name(&self) -> Option<&str> {
        match &self.edits[..] {
            [Edit::Name { name, if_taken: IfTaken::Keep, .. }] => Some(name),
            _ => None,
        }
    }
}

/// The session in which a statement runs.
#[derive(Clone, Debug, Default)]
pub struct Session {
    /// Whether its user may replace and drop other users' relations.
    pub is_administrator: bool,
    /// The drafts that it reads as its temporary relations. `None` if it ends with its one statement.
    pub temporary: Option<BTreeMap<String, SavedId>>,
    /// The edits of its transaction, if one is open. No other session sees them.
    pub uncommitted: Option<Vec<Edit>>,
    /// The names that its temporary views read as `public.NAME`, which no temporary relation may therefore hide.
    pub public_reads: Vec<String>,
}

impl Session {
    /// The draft that has this temporary name.
    pub fn temporary(&self, name: &str) -> Option<SavedId> {
        self.temporary.as_ref()?.get(name).copied()
    }

    /// Whether this relation is one that the session's open transaction has made.
    pub fn has_uncommitted(&self, relation: SavedId) -> bool {
        self.uncommitted.iter().flatten().any(|edit| matches!(edit, Edit::Name { id, .. } if *id == relation))
    }

    /// Whether names mean in this session what they mean in any other.
    pub fn sees_only_committed(&self) -> bool {
        self.temporary.iter().flatten().next().is_none() && self.uncommitted.iter().flatten().next().is_none()
    }
}

/// What a listing says of a saved relation.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SavedSummary {
    /// The user who made it, and who may replace or drop it.
    pub owner: String,
    /// Its query, if it is a view.
    pub view: Option<String>,
}
