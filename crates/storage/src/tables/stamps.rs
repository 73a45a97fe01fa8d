//! Tells apart the versions of an HDFS file that have the same size and time, as `hdfs dfs -put -f -p` can leave them.
//!
//! HDFS has no ETags. So the upper half of such a file's fingerprint is its stamp, which the NameNode gives.

use std::collections::BTreeMap;

use firstlight_model::Failure;
use futures::{StreamExt, TryStreamExt, stream};

use super::files::FileEntry;
use crate::objects::{Address, Stamp, with_stamp};

const FOLDERS_AT_ONCE: usize = 32;

/// The stamp of a file that has gone since it was listed. That is no failure yet: it may be a temporary one.
const GONE: Stamp = Stamp::MAX;

/// Adds its stamp to the fingerprint of each file below `root`, if that is on HDFS.
pub(super) async fn add(root: &Address, files: &mut [FileEntry]) -> Result<(), Failure> {
    if root.has_folders() {
        let stamps = current(root, files).await?;
        files.iter_mut().zip(stamps).for_each(|(file, stamp)| file.fingerprint = with_stamp(file.fingerprint, stamp));
    }
    Ok(())
}

/// The stamp that each of these files has now.
async fn current(root: &Address, files: &[FileEntry]) -> Result<Vec<Stamp>, Failure> {
    // A table that is one file may share its folder with any number of others, so that file is listed by itself.
    let places = Vec::from_iter(files.iter().map(|file| match files {
        [_] => (file.path.clone(), ""),
        _ => file.path.rsplit_once('/').map_or((String::new(), &*file.path), |(folder, name)| (folder.into(), name)),
    }));
    let mut folders = BTreeMap::new();
    for (folder, _) in &places {
        folders.insert(folder.clone(), root.join(folder)?);
    }
    let listings = stream::iter(folders)
        .map(|(folder, address)| async move { Ok::<_, Failure>((folder, address.stamps().await?)) });
    let listings: BTreeMap<_, _> = listings.buffer_unordered(FOLDERS_AT_ONCE).try_collect().await?;
    Ok(places.iter().map(|(folder, name)| listings[folder].get(*name).copied().unwrap_or(GONE)).collect())
}
