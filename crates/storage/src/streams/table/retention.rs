//! Deletes what a stream's tables have kept for longer than its retention. A gap takes the place of the first parts, so
//! later rows keep their numbers.
//!
//! Invariant: a part leaves its table only once all its rows are older than the retention, by the time at which they were
//! stored, and its files are deleted only once no running job reads them.

use std::collections::HashSet;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::stream::{MIN_TIME, Micros, micros};
use futures::{StreamExt, TryStreamExt};

use super::manifest::{TablePart, close, numbered};
use super::{Manifest, StreamTable, is_file};
use crate::streams::Stream;
use crate::tables::DETACHED_SEAL_SUFFIX;

/// A part spans at most this share of the retention, which is how much longer than that a row may be kept.
const SPAN_ONE_IN: Micros = 8;

const DELETES_AT_ONCE: usize = 32;

/// The time before which a part's first rows must not have been stored, if it is to be merged `now`.
pub(super) fn mergeable_since(retention: Option<Duration>, now: Micros) -> Micros {
    retention.map_or(MIN_TIME, |retention| now.saturating_sub(micros(retention) / SPAN_ONE_IN))
}

/// Keeps the files whose first rows were stored before `time` out of later merges of files.
pub(super) fn close_old(parts: &mut [TablePart], time: Micros) {
    let old = parts.iter().rposition(|part| part.is_older_than(time)).map_or(0, |last| last + 1);
    close(&mut parts[..old]);
}

/// The number of the row after the first parts that were wholly stored before `horizon`, if there are any.
pub(super) fn expired_rows(parts: &[TablePart], horizon: Micros) -> Option<u64> {
    let is_old = |part: &TablePart| part.is_gap() || part.stored.is_some_and(|(_, last)| last < horizon);
    let old = numbered(parts).take_while(|(_, part)| is_old(part));
    old.filter(|(_, part)| !part.is_gap()).last().map(|(rows, _)| rows.end)
}

/// Replaces the parts that lie wholly before the row `end` by one gap, and returns their names.
pub(super) fn remove_before(parts: &mut Vec<TablePart>, end: u64) -> Vec<String> {
    let count = numbered(parts).take_while(|(rows, part)| rows.end <= end || part.is_gap()).count();
    let rows = parts[..count].iter().map(|part| part.rows).sum();
    let removed = parts.splice(..count, (rows > 0).then(|| TablePart::gap(rows)));
    removed.filter(|part| !part.is_gap()).map(|part| part.name).collect()
}

impl Stream {
    /// Deletes the files of the parts that expired before `time`, and strikes those from `manifest`. A part stays whole
    /// if any of its files is in one of the `pinned` parts.
    pub(super) async fn delete_expired(
        &self,
        partition: u32,
        manifest: &mut Manifest,
        time: Micros,
        pinned: &HashSet<String>,
    ) -> Result<(), Failure> {
        if manifest.expired.iter().all(|&(.., since)| since >= time) {
            return Ok(());
        }
        let mut in_use = HashSet::new();
        for kind in StreamTable::BOTH {
            let (folder, own) = (kind.key(self.id(), ""), format!("{partition}-"));
            let is_listed = |name: &str| manifest.parts[kind as usize].iter().any(|part| part.name == name);
            for name in pinned.iter().filter_map(|key| key.strip_prefix(&folder)) {
                if name.starts_with(&own) && !is_listed(name) {
                    in_use.extend(self.files_of_part(kind, name).await?);
                }
            }
        }
        let mut kept = Vec::new();
        for (kind, name, since) in manifest.expired.clone() {
            let files = if since < time { Some(self.files_of_expired(kind, &name).await?) } else { None };
            match files.filter(|files| files.iter().all(|key| !in_use.contains(key))) {
                Some(files) => self.delete_files(files).await?,
                None => kept.push((kind, name, since)),
            }
        }
        manifest.expired = kept;
        Ok(())
    }

    /// An index that is damaged cannot name its files, which are then left behind.
    async fn files_of_expired(&self, kind: StreamTable, name: &str) -> Result<Vec<String>, Failure> {
        match self.files_of_part(kind, name).await {
            Err(Failure::Permanent(why) | Failure::Damaged(why)) if !is_file(name) => {
                tracing::error!(stream = self.name(), why, "some expired files cannot be deleted");
                Ok(Vec::new())
            }
            files => files,
        }
    }

    /// The index that lists them is kept, since an ended job's version of the table must still load.
    async fn delete_files(&self, keys: Vec<String>) -> Result<(), Failure> {
        let delete = async |key: String| {
            self.stores.store.delete(&format!("{key}{DETACHED_SEAL_SUFFIX}")).await?;
            self.stores.cache.parts.remove(&key);
            self.stores.store.delete(&key).await
        };
        futures::stream::iter(keys).map(Ok).try_for_each_concurrent(DELETES_AT_ONCE, delete).await
    }
}

#[cfg(test)]
mod tests {
    use super::super::manifest::{FULL_BYTES, Merge, merged, next_merge};
    use super::*;

    #[test]
    fn a_row_is_kept_for_the_retention_and_little_longer_in_a_short_manifest() {
        const SECOND: Micros = 1_000_000;
        for (retention_s, bytes) in
            [(60, 1000), (3600, 20 << 20), (86_400, 1000), (86_400, 1 << 20), (400_000, 40 << 20)]
        {
            let (retention, mut parts) = (Duration::from_secs(retention_s), Vec::new());
            for row in 0..300_000 {
                // A row's number is also the time at which it was stored.
                let now = row * 2 * SECOND;
                parts.push(TablePart { stored: Some((now, now)), ..TablePart::file("file".to_owned(), 1, bytes) });
                let since = mergeable_since(Some(retention), now);
                close_old(&mut parts, since);
                while let Some(Merge::Files(range) | Merge::Indexes(range)) = next_merge(&parts, FULL_BYTES, since) {
                    let part = merged(&parts[range.clone()], "merged".to_owned(), FULL_BYTES);
                    parts.splice(range, [part]);
                }
                if let Some(end) = expired_rows(&parts, now - micros(retention)) {
                    assert!(!remove_before(&mut parts, end).is_empty());
                }
                let gone = parts.first().filter(|part| part.is_gap()).map_or(0, |gap| gap.rows) as Micros;
                let oldest_age = now - gone * 2 * SECOND;
                assert!(gone == 0 || oldest_age + 2 * SECOND > micros(retention), "a row has gone early");
                assert!(oldest_age <= micros(retention) * 9 / 8, "a row has stayed too long");
                assert_eq!(parts.iter().map(|part| part.rows).sum::<u64>(), row as u64 + 1);
                assert!(parts.len() < 120, "{} parts", parts.len());
            }
        }
    }
}
