//! The shared store: table indexes, results and checkpoints, which every node can read.
//!
//! An object appears whole or not at all, is durable before its write returns, and is checked as it is read: damage
//! gives an error, never other bytes. Every failure but a bad key or location is [`Failure::Transient`], since what is
//! kept here can be computed again.
//!
//! Keys are paths such as `jobs/0123/result`. A prefix is a whole number of segments, and no key may be a prefix of
//! another.

mod frames;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::Failure;
use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use url::Url;

pub use frames::{FrameReader, FrameWriter};

/// A handle on the shared store. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct SharedStore {
    objects: Arc<dyn ObjectStore>,
    folder: PathBuf,
}

impl SharedStore {
    /// Opens the store at a folder's path or `file://` URL, and creates the folder if need be.
    pub fn open(location: &str) -> Result<Self, Failure> {
        let unusable =
            |why: &dyn Display| Failure::Permanent(format!("cannot keep the shared store at {location}: {why}"));
        let folder = if location.contains("://") {
            let url = Url::parse(location).ok().filter(|url| url.scheme() == "file");
            url.and_then(|url| url.to_file_path().ok()).ok_or_else(|| unusable(&"give a folder, or a file:// URL"))?
        } else {
            location.into()
        };
        crate::durable::create_folder(&folder).map_err(|error| unusable(&error))?;
        let files = LocalFileSystem::new_with_prefix(&folder).map_err(|error| unusable(&error))?;
        Ok(Self { objects: Arc::new(files.with_fsync(true)), folder })
    }

    /// Stores `value` as an object of one frame, in place of whatever `key` held.
    pub async fn put(&self, key: &str, value: Bytes) -> Result<(), Failure> {
        let mut writer = self.writer(key)?;
        writer.write(value).await?;
        writer.finish().await
    }

    /// Reads a whole object. If it has several frames, they are joined.
    pub async fn get(&self, key: &str) -> Result<Option<Bytes>, Failure> {
        let Some(mut reader) = self.reader(key).await? else { return Ok(None) };
        let mut frames = Vec::new();
        while let Some(frame) = reader.next().await? {
            frames.push(frame);
        }
        Ok(if frames.len() == 1 { frames.pop() } else { Some(frames.concat().into()) })
    }

    /// Starts an object that is too large to hold in memory. Nothing is visible until [`FrameWriter::finish`].
    pub fn writer(&self, key: &str) -> Result<FrameWriter, Failure> {
        Ok(FrameWriter::new(self.objects.clone(), path_of(key)?))
    }

    /// Opens an object, to read its frames one by one.
    pub async fn reader(&self, key: &str) -> Result<Option<FrameReader>, Failure> {
        match self.objects.get(&path_of(key)?).await {
            Ok(object) => Ok(Some(FrameReader::new(object))),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(failed("read", key, error)),
        }
    }

    /// The whole keys of the objects at any depth below `prefix`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>, Failure> {
        let keys = self.objects.list(Some(&path_of(prefix)?)).map_ok(|object| object.location.to_string());
        let mut keys: Vec<String> = keys.try_collect().await.map_err(|error| failed("list", prefix, error))?;
        keys.sort_unstable();
        Ok(keys)
    }

    /// The segments that come next after `prefix` in longer keys. Some may have only unfinished objects below them.
    pub async fn branches(&self, prefix: &str) -> Result<Vec<String>, Failure> {
        let listed = self.objects.list_with_delimiter(Some(&path_of(prefix)?)).await;
        let branches = listed.map_err(|error| failed("list", prefix, error))?.common_prefixes;
        Ok(branches.iter().filter_map(|branch| branch.filename().map(str::to_owned)).collect())
    }

    /// Deletes an object, if it exists. A power cut may bring it back.
    pub async fn delete(&self, key: &str) -> Result<(), Failure> {
        match self.objects.delete(&path_of(key)?).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(failed("delete", key, error)),
        }
    }

    /// Deletes every object below `prefix`.
    pub async fn delete_prefix(&self, prefix: &str) -> Result<(), Failure> {
        const DELETES_AT_ONCE: usize = 16;
        futures::stream::iter(self.list(prefix).await?)
            .map(Ok)
            .try_for_each_concurrent(DELETES_AT_ONCE, |key| async move { self.delete(&key).await })
            .await?;
        // A file system also has folders, and the pieces that killed writers left. Neither is an object, so failing to
        // remove them only wastes space.
        let _ = tokio::fs::remove_dir_all(self.folder.join(path_of(prefix)?.as_ref())).await;
        Ok(())
    }
}

fn path_of(key: &str) -> Result<Path, Failure> {
    Path::parse(key).map_err(|error| Failure::Permanent(format!("{key:?} cannot name a stored object: {error}")))
}

fn failed(verb: &str, key: impl Display, error: impl Display) -> Failure {
    Failure::Transient(format!("cannot {verb} {key} in the shared store: {error}; check its disk and permissions"))
}
