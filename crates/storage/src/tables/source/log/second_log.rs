//! Handles a root that has both a Delta log and an Iceberg log, as a migration in place or a mirror leaves it.
//!
//! Invariant: such a root is read only if the logs give the same rows, or Delta's says that the other is its mirror.
//! The newer log is not always the owner's, since a mirror is written after its source.

use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;

use super::{Commit, LogSource, delta, digest, iceberg, places, refusal};
use crate::tables::files::FileEntry;
use crate::tables::logged::LogFormat;
use crate::tables::source::SourceState;
use crate::tables::transactional::is_iceberg_metadata;

/// The log that a table is not read by.
pub(super) struct SecondLog {
    source: LogSource,
    /// A digest of its listing.
    listed: u128,
}

impl SecondLog {
    /// There is none for a table that names a catalog, a metadata file or a snapshot, since that chooses its log.
    pub fn beside(first: &LogSource) -> Result<Option<SecondLog>, Failure> {
        let root = &first.definition.path;
        let is_commit = |name: &str| name.ends_with(".json");
        let (format, mut files) = match first.format {
            _ if first.definition.snapshot.is_some() || iceberg::is_named_directly(root) => return Ok(None),
            LogFormat::Delta if iceberg::is_root(root)? => {
                (LogFormat::Iceberg, places::list(&places::join(root, iceberg::LOG_FOLDER), is_iceberg_metadata)?)
            }
            LogFormat::Iceberg if places::has_any(root, delta::LOG_FOLDER, is_commit)? => {
                (LogFormat::Delta, places::list(&places::join(root, delta::LOG_FOLDER), is_commit)?)
            }
            _ => return Ok(None),
        };
        files.sort_unstable();
        // This log can only confirm the first, so a commit that failed cannot be read from it.
        let definition = TableDefinition { newest_metadata: true, ..first.definition.clone() };
        let source = LogSource { format, definition };
        Ok((!files.is_empty()).then(|| SecondLog { source, listed: digest(&files) }))
    }

    /// The state of the whole root, given that of its first log.
    pub fn state_with(&self, first: SourceState) -> SourceState {
        SourceState(digest(&(first, self.listed)))
    }

    /// Fails unless this log has just the files and the deleted rows of the `first`.
    pub fn check_agrees(&self, first: &[FileEntry]) -> Result<(), Failure> {
        let Commit { root, files, deletes, .. } = self.source.read()?;
        let own = root.entries(files, &*deletes, None)?;
        let is_same = |(a, b): (&FileEntry, &FileEntry)| {
            a.path == b.path && a.logged.as_ref().map(|it| &it.deleted) == b.logged.as_ref().map(|it| &it.deleted)
        };
        if own.len() == first.len() && own.iter().zip(first).all(is_same) {
            return Ok(());
        }
        Err(refusal(
            &root.place,
            "it has both a Delta Lake log and an Iceberg log, and they disagree. Move away the one that is no longer \
             written (`_delta_log` or `metadata`), or choose one: Iceberg's by iceberg://NAMESPACE.TABLE or the path of a \
             metadata file, or a version of Delta's by --snapshot",
        ))
    }
}
