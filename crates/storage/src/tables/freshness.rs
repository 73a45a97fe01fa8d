//! Checks that none of a table's files has changed since it was indexed.
//!
//! A read checks only its own file. But a query skips files on the strength of their statistics, and does not contact
//! the store for cached blocks, so it could miss a change. Each job's coordinator therefore runs this check once,
//! concurrently with the scan.

use std::sync::Arc;
use std::time::Instant;

use firstlight_model::Failure;

use super::Table;
use super::files::Folder;
use crate::objects::{self, Address};

impl Table {
    /// Fails, naming the file, if one was changed or deleted before this call. Added files are ignored.
    ///
    /// Concurrent calls are coalesced: one check runs at a time, and it satisfies every call made before it began. A
    /// burst of jobs therefore costs two checks.
    pub async fn check_files(self: Arc<Self>) -> Result<(), Failure> {
        if self.index.layout.folder.is_managed() || self.index.layout.files.is_empty() {
            return Ok(());
        }
        let asked = Instant::now();
        let mut last_check_began = self.last_check_began.clone().lock_owned().await;
        if last_check_began.is_some_and(|began| began > asked) {
            return Ok(());
        }
        let began = Instant::now();
        if let Some(root) = Address::parse(&self.index.layout.folder.path.to_string_lossy())? {
            objects::start(async move { Folder::check_in_store(&root, &self.index.layout.files).await }).await?;
            *last_check_began = Some(began);
            return Ok(());
        }
        // The closure owns the lock, because it runs to its end even if this job is cancelled.
        objects::blocking(move || {
            self.index.layout.folder.check_on_disk(&self.index.layout.files)?;
            *last_check_began = Some(began);
            Ok(())
        })
        .await
    }
}
