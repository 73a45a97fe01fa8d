//! The columns that a table's files have between them, matched by name.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::Field;

use super::evidence::Evidence;
use crate::tables::column_names::folded;
use crate::tables::dialect::Notation;

/// What has been seen of each column, in order of first appearance.
#[derive(Default)]
pub struct InferredColumns {
    /// One for each spelling of a name.
    columns: Vec<(String, Evidence)>,
    positions: HashMap<String, usize>,
    /// The position of each folded name's first spelling.
    first_spellings: HashMap<String, usize>,
    /// The folded names whose spellings have occurred together, and so are separate columns.
    kept_apart: HashSet<String>,
}

impl InferredColumns {
    pub fn column(&mut self, name: &str) -> &mut Evidence {
        let position = self.positions.get(name).copied().unwrap_or_else(|| {
            self.positions.insert(name.to_owned(), self.columns.len());
            self.first_spellings.entry(folded(name)).or_insert(self.columns.len());
            self.columns.push((name.to_owned(), Evidence::default()));
            self.columns.len() - 1
        });
        &mut self.columns[position].1
    }

    pub fn len(&self) -> usize {
        self.columns.len()
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    /// Whether some names differ only in case.
    pub fn has_variants(&self) -> bool {
        self.first_spellings.len() < self.columns.len()
    }

    /// Notes the names of one header or one JSON record.
    pub fn occur_together(&mut self, names: &[String]) {
        let mut seen = HashMap::new();
        for name in names {
            if seen.insert(folded(name), name).is_some_and(|other| other != name) {
                self.kept_apart.insert(folded(name));
            }
        }
    }

    /// The table's name for a column.
    pub fn spelling<'a>(&'a self, name: &'a str) -> &'a str {
        let folded = folded(name);
        let first = self.first_spellings.get(&folded).filter(|_| !self.kept_apart.contains(&folded));
        first.map_or(name, |&position| &self.columns[position].0)
    }

    pub fn merge(&mut self, other: &InferredColumns) {
        for (name, guess) in &other.columns {
            self.column(name).merge(guess);
        }
        self.kept_apart.extend(other.kept_apart.iter().cloned());
    }

    /// Records that all of this was seen in the file at this position.
    pub fn set_file(&mut self, file: usize) {
        self.columns.iter_mut().for_each(|(_, evidence)| evidence.set_file(file));
    }

    /// The table's columns, each with what was seen under all its spellings.
    pub fn unified(&self) -> Vec<(String, Evidence)> {
        let mut unified = InferredColumns::default();
        self.columns.iter().for_each(|(name, evidence)| unified.column(self.spelling(name)).merge(evidence));
        unified.columns
    }

    /// The table's columns, if their values have only SQL's own forms.
    pub fn fields(&self) -> Vec<Field> {
        let any = Notation::default();
        self.unified().into_iter().map(|(name, it)| Field::new(name, it.data_type(any, any), true)).collect()
    }
}
