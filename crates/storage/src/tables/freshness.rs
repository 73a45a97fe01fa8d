//! Checks that none of a table's files has changed since it was indexed, and finds the files that have arrived since.
//!
//! A read checks only its own file. But a query skips files on the strength of their statistics, and does not contact
//! the store for cached blocks, so it could miss a change. Each job's coordinator therefore runs this check once,
//! concurrently with the scan.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use firstlight_model::Failure;

use super::files::Folder;
use super::names::{is_hidden, is_known_not_to_be_data};
use super::{Format, Table, listing, stamps};
use crate::objects::{self, Address};

/// A check that passed.
pub(super) struct PassedCheck {
    began: Instant,
    new_files: Option<String>,
}

impl Table {
    /// Fails, naming the file, if one was changed or deleted before this call. If the table's folder has gained files,
    /// returns a phrase that describes them.
    ///
    /// Concurrent calls are coalesced: one check runs at a time, and it satisfies every call made before it began. A
    /// burst of jobs therefore costs two checks.
    pub async fn check_files(self: Arc<Self>) -> Result<Option<String>, Failure> {
        if self.index.layout.folder.is_managed() || self.definition().path.is_empty() {
            return Ok(None);
        }
        let asked = Instant::now();
        let mut last_check = self.last_check.clone().lock_owned().await;
        if let Some(passed) = last_check.as_ref().filter(|passed| passed.began > asked) {
            return Ok(passed.new_files.clone());
        }
        let began = Instant::now();
        if let Some(root) = Address::parse(&self.index.layout.folder.path.to_string_lossy())? {
            let new_files = objects::start(async move { self.check_in_store(root).await }).await?;
            return Ok(last_check.insert(PassedCheck { began, new_files }).new_files.clone());
        }
        // The closure owns the lock, because it runs to its end even if this job is cancelled.
        objects::blocking(move || {
            let new_files = self.check_on_disk()?;
            Ok(last_check.insert(PassedCheck { began, new_files }).new_files.clone())
        })
        .await
    }

    async fn check_in_store(&self, root: Address) -> Result<Option<String>, Failure> {
        let files = &self.index.layout.files;
        let is_folder = Address::parse(&self.definition().path)?.is_some_and(|it| it.to_string() == root.to_string());
        // One listing request returns a thousand ETags. But a table that is one file may share its folder with any
        // number of other objects, so it gets a HEAD request.
        let objects = match files.first() {
            _ if is_folder => root.list().await?,
            Some(file) => Vec::from_iter(root.join(&file.path)?.head().await?),
            None => Vec::new(),
        };
        Folder::check_in_store(&root, files, &objects)?;
        stamps::check(&root, files).await?;
        let unindexed = self.unindexed(objects.iter().filter(|it| it.size > 0).map(|it| root.path_to(it)));
        Ok(self.describe(unindexed))
    }

    fn check_on_disk(&self) -> Result<Option<String>, Failure> {
        let folder = &self.index.layout.folder;
        folder.check_on_disk(&self.index.layout.files)?;
        // Lines are indexed for one job, at its submit.
        if self.index.layout.format == Format::Lines || Path::new(&self.definition().path) != folder.path {
            return Ok(None);
        }
        // What prevents a listing now, such as a folder that may not be read, leaves the indexed files as good as ever.
        let paths = match listing::walk(&folder.path) {
            Ok(paths) => paths,
            Err(failure) => return Ok(Some(format!("any new files in {} ({failure})", folder.path.display()))),
        };
        let below: Vec<_> =
            paths.iter().filter_map(|path| Some(path.strip_prefix(&folder.path).ok()?.to_string_lossy())).collect();
        let mut unindexed = self.unindexed(below.iter().map(|path| &**path));
        unindexed.retain(|path| folder.path.join(path).metadata().is_ok_and(|file| file.len() > 0));
        Ok(self.describe(unindexed))
    }

    /// Those of these paths below the table's folder that may hold records, and that the index lacks.
    fn unindexed<'a>(&self, paths: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
        let indexed: HashSet<&str> = self.index.layout.files.iter().map(|file| file.path.as_str()).collect();
        let may_be_data = |path: &str| !path.split('/').any(is_hidden) && !is_known_not_to_be_data(path);
        paths.filter(|path| !indexed.contains(path) && may_be_data(path)).collect()
    }

    fn describe(&self, new_files: Vec<&str>) -> Option<String> {
        let first = self.index.layout.folder.path.join(new_files.iter().min()?);
        Some(match new_files.len() {
            1 => format!("{}, which is newer than its table", first.display()),
            count => format!("{count} files that are newer than their table, such as {}", first.display()),
        })
    }
}
