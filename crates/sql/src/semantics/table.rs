//! Catalog tables as the leaves of a logical plan.

use std::any::Any;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::logical_expr::{LogicalPlan, TableSource};
use firstlight_storage::tables::Table;

/// Tables by their lower-case names in the catalog.
pub type Tables = BTreeMap<String, Arc<Table>>;

/// A table, as a leaf of a logical plan.
pub(crate) struct CatalogTable {
    pub name: String,
    pub table: Arc<Table>,
    /// The table's schema, with its names in lower case.
    pub schema: SchemaRef,
}

impl CatalogTable {
    pub(crate) fn new(name: &str, table: &Arc<Table>) -> CatalogTable {
        let fields = table.schema().fields();
        let names = distinct_names(fields.iter().map(|field| field.name().to_lowercase()));
        let fields =
            names.into_iter().zip(fields).map(|(name, field)| Field::new(name, field.data_type().clone(), true));
        CatalogTable {
            name: name.to_owned(),
            table: table.clone(),
            schema: Arc::new(Schema::new(fields.collect::<Vec<_>>())),
        }
    }

    /// The table that `plan` reads, if it is a scan.
    pub(crate) fn of(plan: &LogicalPlan) -> Option<&CatalogTable> {
        let LogicalPlan::TableScan(scan) = plan else { return None };
        (&*scan.source as &dyn Any).downcast_ref()
    }
}

impl TableSource for CatalogTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// Renames repeats as DuckDB does in JSON: `a`, `a:1`, `a:2`.
pub(crate) fn distinct_names(names: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut taken = HashSet::new();
    let distinct = |name: String| {
        let mut candidate = name.clone();
        let mut repeats = 0;
        while !taken.insert(candidate.clone()) {
            repeats += 1;
            candidate = format!("{name}:{repeats}");
        }
        candidate
    };
    names.into_iter().map(distinct).collect()
}
