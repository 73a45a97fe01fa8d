//! Differences that a test can plant in a second attempt, to show that the digests catch them.
//!
//! Like a [pause point](super::pause_points), one is named in a comment of the query, and only a node that was started for
//! tests obeys it.

use firstlight_compute::Page;
use firstlight_model::{Plan, Work};

use super::pause_points::IS_ENABLED;

/// A chunk that is mapped again loses a row.
pub(super) const IN_CHUNKS: &str = "/* plant in-chunks */";
/// A stage that is run by a reducer that has moved loses a row of each page.
pub(super) const IN_STAGES: &str = "/* plant in-stages */";

pub(super) fn is_in(plan: &Plan, comment: &str) -> bool {
    *IS_ENABLED && matches!(&plan.work, Work::Sql(sql) if sql.contains(comment))
}

pub(super) fn without_a_row(page: &Page) -> Page {
    Page::new(page.batch().slice(0, page.rows().saturating_sub(1)))
}
