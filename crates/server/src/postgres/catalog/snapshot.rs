//! What the catalog is made from.

use std::collections::BTreeMap;

use firstlight_model::api::TableSummary;

use crate::postgres::types::Field;

/// All that a query of the catalog can see.
pub(crate) struct CatalogSnapshot {
    /// The cluster's tables and views, and then the session's temporary ones.
    pub(crate) relations: Vec<Relation>,
    /// Whose token the session has.
    pub user: String,
    /// The session's process id.
    pub(crate) session: i32,
    /// The session's settings.
    pub(crate) settings: BTreeMap<String, String>,
}

/// A table or a view.
pub(crate) struct Relation {
    pub(crate) name: String,
    pub(crate) fields: Vec<Field>,
    pub(crate) rows: Option<u64>,
    pub(crate) bytes: u64,
    /// Its query, if it is a view.
    pub(crate) view: Option<String>,
    pub(crate) is_temporary: bool,
}

impl From<TableSummary> for Relation {
    fn from(TableSummary { name, columns, rows, bytes, saved, .. }: TableSummary) -> Relation {
        let fields = columns.into_iter().map(Field::from).collect();
        Relation { name, fields, rows, bytes, view: saved.and_then(|saved| saved.view), is_temporary: false }
    }
}

impl Relation {
    pub(super) fn oid(&self) -> i64 {
        // A temporary relation may have another's name.
        oid_of(&self.name) ^ i64::from(self.is_temporary)
    }
}

/// A table's OID, which is a hash of its name. It must not change as other tables come and go, since tools look it up
/// in one query and use it in the next.
pub(super) fn oid_of(table: &str) -> i64 {
    let hash = table.bytes().fold(0, |hash, byte| firstlight_model::mix(hash, byte.into()));
    (1 << 30 | hash >> 34) as i64
}
