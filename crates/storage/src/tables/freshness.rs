//! Checks that all of a table's files are still as its index has them.
//!
//! A read checks only its own file, and a query reads no file that the index's statistics rule out, or asks no store for
//! what is cached. So each job also has this done once, by its coordinator, beside its scan.

use std::sync::Arc;
use std::time::Instant;

use firstlight_model::Failure;

use super::Table;
use crate::objects;

impl Table {
    /// Fails, naming the file, if one had changed or gone before this call. Files that have been added do not matter.
    ///
    /// One check runs at a time, and serves all who asked before it began, so a rush of jobs costs two checks.
    pub async fn check_files(self: Arc<Self>) -> Result<(), Failure> {
        if self.index.layout.folder.is_managed() || self.index.layout.files.is_empty() {
            return Ok(());
        }
        let asked = Instant::now();
        let mut last_check_began = self.last_check_began.clone().lock_owned().await;
        if last_check_began.is_some_and(|began| began > asked) {
            return Ok(());
        }
        // The lock goes with the work, which carries on even if this job is cancelled.
        objects::blocking(move || {
            let (began, layout) = (Instant::now(), &self.index.layout);
            layout.folder.check(&layout.files)?;
            *last_check_began = Some(began);
            Ok(())
        })
        .await
    }
}
