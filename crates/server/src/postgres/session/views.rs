//! A session's temporary views. A tool such as Ibis makes one to look up a query's columns in the catalog, and drops it.
//!
//! Invariant: only the columns are kept, so a query that names a view is refused. It never reads a table of that name.

use std::collections::BTreeMap;

use crate::postgres::catalog::Relation;
use crate::postgres::error::{Error, Result, code};
use crate::postgres::types::Field;

/// What the names and columns of all a session's views may take.
const HELD_BYTES_MAX: usize = 128 << 10;

#[derive(Default)]
pub(super) struct TemporaryViews(BTreeMap<String, Vec<Field>>);

impl TemporaryViews {
    pub(super) fn create(&mut self, name: String, fields: Vec<Field>) -> Result<()> {
        let bytes_of = |name: &String| name.len() + size_of::<Field>();
        let views = self.0.iter().chain([(&name, &fields)]);
        let names = views.flat_map(|(name, fields)| fields.iter().map(|field| &field.name).chain([name]));
        if names.map(bytes_of).sum::<usize>() > HELD_BYTES_MAX {
            return Err(Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, "this session has too many views; drop some"));
        }
        self.0.insert(name, fields);
        Ok(())
    }

    pub(super) fn drop_view(&mut self, name: &str, may_be_missing: bool) -> Result<()> {
        let unknown = || Error::new(code::UNDEFINED_TABLE, format!("this session has no view named {name}"));
        (self.0.remove(name).is_some() || may_be_missing).then_some(()).ok_or_else(unknown)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Refuses a query that reads these tables, if one is a view. Their names are in lower case.
    pub(super) fn check_unread(&self, tables: &[String]) -> Result<()> {
        let Some(name) = self.0.keys().find(|name| tables.contains(&name.to_lowercase())) else { return Ok(()) };
        let why = format!("reading a view is not supported, so {name} can only be described; put its query in a WITH");
        Err(Error::new(code::FEATURE_NOT_SUPPORTED, why))
    }

    pub(super) fn relations(&self) -> impl Iterator<Item = Relation> {
        self.0.clone().into_iter().map(|(name, fields)| Relation { name, fields, rows: None, bytes: 0, is_view: true })
    }
}
