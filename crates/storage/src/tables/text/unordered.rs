//! The inferred text columns that must not be ordered by their letters, since their values may be amounts or times.

use serde::{Deserialize, Serialize};

use crate::tables::Table;
use crate::tables::column_names::same_name;

/// One such column, or one such place in nested JSON.
#[derive(Serialize, Deserialize)]
pub struct UnorderedText {
    /// The column's name, and then those of any members. The items of a list have none.
    pub(super) path: Vec<String>,
    /// Why it is text, as a clause.
    pub why: String,
    /// Whether inference saw none of its values, so that they may be of any type.
    pub is_unseen: bool,
}

impl Table {
    /// Whether any of its text must not be ordered.
    pub fn has_unordered_text(&self) -> bool {
        !self.index.layout.refresh_info.unordered_text.is_empty()
    }

    /// Why a column must not be ordered, or the place in it that these `members` lead to.
    pub fn unordered_text(&self, column: usize, members: &[String]) -> Option<&UnorderedText> {
        let path = || [self.schema().field(column).name()].into_iter().chain(members);
        let mut all = self.index.layout.refresh_info.unordered_text.iter();
        all.find(|it| it.path.len() == 1 + members.len() && it.path.iter().zip(path()).all(|(a, b)| same_name(a, b)))
    }
}
