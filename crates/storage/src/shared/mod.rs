//! The shared store: table indexes, results and checkpoints, which every node can read.
//!
//! An object appears whole or not at all, is durable before its write returns, and is checked as it is read: damage
//! gives an error, never other bytes. Every failure but a bad key or location is [retryable](Failure::is_retryable),
//! since what is kept here can be computed again.
//!
//! Keys are paths such as `jobs/0123/result`. A prefix is a whole number of segments, and no key may be a prefix of
//! another.

mod frames;
#[cfg(test)]
mod tests;
mod trust;

use std::fmt::Display;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_model::Failure;
use futures::{StreamExt, TryStreamExt};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetResult, ObjectStore, ObjectStoreExt};
use tokio::io::AsyncWriteExt;
use url::Url;
use walkdir::WalkDir;

pub use frames::{FrameReader, FrameWriter};
use trust::Trust;
pub use trust::Witness;
pub(crate) use trust::check_mounted_above;

use crate::disk_turns::DiskTurns;
use crate::objects::{Address, found, refusal_or_outage};

const FOLDER_WRITES_AT_ONCE: usize = 32;

/// A handle on the shared store. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct SharedStore {
    objects: Arc<dyn ObjectStore>,
    root: Location,
    /// A folder's path as `objects` has it, with the symbolic links resolved that it had when the store was opened.
    true_folder: Option<PathBuf>,
    trust: Trust,
    /// `None` for an object store, which has a gate.
    folder_writes: Option<DiskTurns>,
}

#[derive(Clone, Debug)]
enum Location {
    Folder(PathBuf),
    Store(Address),
}

impl SharedStore {
    /// Opens the store at a folder's path, which is created if need be, or at a `file://`, `s3://` or `hdfs://` URL.
    pub fn open(location: &str) -> Result<Self, Failure> {
        let unusable =
            |why: &dyn Display| Failure::Permanent(format!("cannot keep the shared store at {location}: {why}"));
        let folder = if location.starts_with("file://") {
            let folder = Url::parse(location).ok().and_then(|url| url.to_file_path().ok());
            folder.ok_or_else(|| unusable(&"give a folder's full path"))?
        } else if let Some(address) = Address::parse(location)? {
            let objects = Arc::new(PrefixStore::new(address.store().clone(), address.key().clone()));
            return Ok(Self {
                objects,
                root: Location::Store(address),
                true_folder: None,
                trust: Trust::default(),
                folder_writes: None,
            });
        } else {
            location.into()
        };
        crate::durable::create_folder(&folder).map_err(|error| unusable(&error))?;
        let true_folder = folder.canonicalize().map_err(|error| unusable(&error))?;
        let files = LocalFileSystem::new_with_prefix(&true_folder).map_err(|error| unusable(&error))?;
        Ok(Self {
            objects: Arc::new(files.with_fsync(true)),
            root: Location::Folder(folder),
            true_folder: Some(true_folder),
            folder_writes: Some(DiskTurns::new(FOLDER_WRITES_AT_ONCE)),
            trust: Trust::default(),
        })
    }

    /// The part of this store that is below `prefix`, as a store of its own.
    pub fn below(&self, prefix: &str) -> Result<Self, Failure> {
        let root = match &self.root {
            Location::Folder(folder) => Location::Folder(folder.join(prefix)),
            Location::Store(address) => Location::Store(address.join(prefix)?),
        };
        Ok(Self {
            objects: Arc::new(PrefixStore::new(self.objects.clone(), path_of(prefix)?)),
            root,
            true_folder: self.true_folder.as_ref().map(|folder| folder.join(prefix)),
            folder_writes: self.folder_writes.clone(),
            trust: Trust::default(),
        })
    }

    /// Where the store is, unless it is a folder.
    pub fn address(&self) -> Option<&Address> {
        match &self.root {
            Location::Folder(_) => None,
            Location::Store(address) => Some(address),
        }
    }

    /// The store's folder, unless it is in an object store.
    pub fn folder(&self) -> Option<&std::path::Path> {
        self.true_folder.as_deref()
    }

    /// Runs `work` that only saves time, and abandons it if the store turns out to be away.
    pub async fn unless_away<T>(&self, work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        match self.address() {
            Some(address) => address.unless_away(work).await,
            None => work.await,
        }
    }

    /// Fails if an object store denies this node access, or has no such bucket. A store that is only unreachable
    /// passes.
    pub async fn check_access(&self) -> Result<(), Failure> {
        const WAIT: Duration = Duration::from_secs(5);
        let Location::Store(address) = &self.root else { return Ok(()) };
        match tokio::time::timeout(WAIT, address.join("nothing")?.list()).await {
            Ok(Err(refusal @ Failure::Permanent(_))) => Err(refusal),
            _ => Ok(()),
        }
    }

    /// Stores `value` as an object of one frame, in place of whatever `key` held.
    pub async fn put(&self, key: &str, value: Bytes) -> Result<(), Failure> {
        let mut writer = self.writer(key)?;
        writer.write(value).await?;
        writer.finish().await
    }

    /// Stores `bytes` without frames, for a format such as Parquet that is read from [`SharedStore::location_of`].
    pub async fn put_file(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        let (objects, path) = (self.objects.clone(), path_of(key)?);
        self.commit(key, async move { objects.put(&path, bytes.into()).await.map(drop).map_err(io::Error::from) }).await
    }

    /// Copies an object of any size, byte for byte, from the same key in `source`, unless it is here already.
    pub async fn copy_from(&self, source: &SharedStore, key: &str) -> Result<(), Failure> {
        if self.size_if_present(key).await?.is_some() {
            return Ok(());
        }
        // S3 serves no range of an empty object.
        if source.size_if_present(key).await? == Some(0) {
            return self.put_file(key, Bytes::new()).await;
        }
        // An object store may list the marker of a folder, which cannot be read.
        let Some(object) = source.open_object(key).await? else { return Ok(()) };
        let (mut pieces, mut sink) = (object.into_stream(), BufWriter::new(self.objects.clone(), path_of(key)?));
        while let Some(piece) = pieces.try_next().await.map_err(|error| failed("read", key, error))? {
            sink.put(piece).await.map_err(|error| failed("write", key, error))?;
        }
        self.commit(key, async move { sink.shutdown().await }).await
    }

    /// Whether there is such an object. A part of the store that is closed to this node has none.
    pub async fn holds_unless_closed(&self, key: &str) -> Result<bool, Failure> {
        match found(self.objects.head(&path_of(key)?).await).map_err(|error| failed("look for", key, error)) {
            Err(Failure::Transient(_refusal)) => Ok(false),
            object => Ok(object?.is_some()),
        }
    }

    /// The time by the store's own clock, which it gives to an empty object written at `key`. It may be rounded down to
    /// a second.
    pub async fn time_of_write(&self, key: &str) -> Result<DateTime<Utc>, Failure> {
        self.put_file(key, Bytes::new()).await?;
        let written = self.objects.head(&path_of(key)?).await.map_err(|error| failed("read", key, error))?;
        Ok(written.last_modified)
    }

    /// How many bytes an object takes, or zero if there is none.
    pub async fn size_of(&self, key: &str) -> Result<u64, Failure> {
        Ok(self.size_if_present(key).await?.unwrap_or(0))
    }

    /// How many bytes an object takes, if there is one.
    pub(crate) async fn size_if_present(&self, key: &str) -> Result<Option<u64>, Failure> {
        self.unless_absent(|| self.look_for(key)).await
    }

    /// The same, by the word of whatever store answers.
    async fn look_for(&self, key: &str) -> Result<Option<u64>, Failure> {
        let object = found(self.objects.head(&path_of(key)?).await).map_err(|error| failed("read", key, error))?;
        Ok(object.map(|object| object.size))
    }

    /// Where an object is, as a table's path would name it.
    pub fn location_of(&self, key: &str) -> String {
        match &self.root {
            Location::Folder(folder) => {
                std::path::absolute(folder).unwrap_or(folder.clone()).join(key).display().to_string()
            }
            Location::Store(address) => format!("{}/{key}", address.to_string().trim_end_matches('/')),
        }
    }

    /// Where this node reads an object. Unlike [`SharedStore::location_of`], it holds while a symbolic link to the store
    /// is away, but may mean nothing to another node.
    pub(crate) fn true_location_of(&self, key: &str) -> String {
        self.folder().map_or_else(|| self.location_of(key), |folder| folder.join(key).display().to_string())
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

    /// Reads all of an object that has no frames. One that is absent is empty.
    pub async fn get_file(&self, key: &str) -> Result<Bytes, Failure> {
        // S3 serves no range of an empty object.
        let object =
            if self.size_of(key).await? == 0 { None } else { self.unless_absent(|| self.open_object(key)).await? };
        let Some(object) = object else { return Ok(Bytes::new()) };
        object.bytes().await.map_err(|error| failed("read", key, error))
    }

    /// Starts an object that is too large to hold in memory. Nothing is visible until [`FrameWriter::finish`].
    pub fn writer(&self, key: &str) -> Result<FrameWriter, Failure> {
        Ok(FrameWriter::new(self.clone(), path_of(key)?))
    }

    /// Opens an object, to read its frames one by one.
    pub async fn reader(&self, key: &str) -> Result<Option<FrameReader>, Failure> {
        Ok(self.unless_absent(|| self.open_object(key)).await?.map(FrameReader::new))
    }

    async fn open_object(&self, key: &str) -> Result<Option<GetResult>, Failure> {
        let path = path_of(key)?;
        match &self.root {
            Location::Folder(_) => found(self.objects.get(&path).await).map_err(|error| failed("read", key, error)),
            Location::Store(address) => match address.join(key)?.read_whole().await {
                Err(failure) => Err(address.diagnose(failed("read", key, failure)).await),
                opened => opened,
            },
        }
    }

    /// The full keys of the objects at any depth below `prefix`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>, Failure> {
        let path = path_of(prefix)?;
        let mut keys = match self.true_folder.clone() {
            Some(root) => {
                let listed = tokio::task::spawn_blocking(move || keys_in_folder(&root, &path)).await;
                listed.map_err(io::Error::other).flatten().map_err(|error| failed("list", prefix, error))?
            }
            None => {
                let keys = self.objects.list(Some(&path)).map_ok(|object| object.location.to_string());
                keys.try_collect().await.map_err(|error| failed("list", prefix, error))?
            }
        };
        keys.sort_unstable();
        self.confirm_listing(keys.is_empty()).await.map(|()| keys)
    }

    /// The names of the folders directly below `prefix`. Some may hold only unfinished objects.
    pub async fn list_prefixes(&self, prefix: &str) -> Result<Vec<String>, Failure> {
        let listed = self.objects.list_with_delimiter(Some(&path_of(prefix)?)).await;
        let folders = listed.map_err(|error| failed("list", prefix, error))?.common_prefixes;
        Ok(folders.iter().filter_map(|folder| folder.filename().map(str::to_owned)).collect())
    }

    /// Deletes an object, if it exists. A power cut may bring it back.
    pub async fn delete(&self, key: &str) -> Result<(), Failure> {
        match self.objects.delete(&path_of(key)?).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(failed("delete", key, error)),
        }
    }

    /// Removes the folder that a file system keeps for `prefix`, if it is empty. A write there at that moment may fail.
    pub async fn prune(&self, prefix: &str) {
        if let (Location::Folder(folder), Ok(path)) = (&self.root, path_of(prefix)) {
            let _ = tokio::fs::remove_dir(folder.join(path.as_ref())).await;
        }
    }

    /// Deletes every object below `prefix`.
    pub async fn delete_prefix(&self, prefix: &str) -> Result<(), Failure> {
        const DELETES_AT_ONCE: usize = 16;
        let folder = match &self.root {
            Location::Folder(folder) => folder,
            Location::Store(address) => {
                return address.join(prefix)?.clear().await.map_err(|it| failed("delete", prefix, it));
            }
        };
        futures::stream::iter(self.list(prefix).await?)
            .map(Ok)
            .try_for_each_concurrent(DELETES_AT_ONCE, |key| async move { self.delete(&key).await })
            .await?;
        // A file system also has folders, and temporary files from killed writers. Neither is an object, so failing to
        // remove them only wastes space.
        let _ = tokio::fs::remove_dir_all(folder.join(path_of(prefix)?.as_ref())).await;
        Ok(())
    }
}

/// The objects below `prefix`. [`LocalFileSystem`]'s own listing leaves out a file whose `stat` fails, for any reason,
/// and its object would then pass for lost.
fn keys_in_folder(root: &std::path::Path, prefix: &Path) -> io::Result<Vec<String>> {
    let mut keys = Vec::new();
    for found in WalkDir::new(root.join(prefix.as_ref())).min_depth(1).follow_links(true) {
        match found.map_err(io::Error::from) {
            Ok(found) if found.file_type().is_file() && !is_unfinished(&found.file_name().to_string_lossy()) => {
                keys.extend(found.path().strip_prefix(root).map(|key| key.to_string_lossy().into_owned()));
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(keys)
}

/// Whether this is the name that [`LocalFileSystem`] gives a file while it writes it, such as `result#1`.
fn is_unfinished(name: &str) -> bool {
    name.split_once('#').is_some_and(|(_, number)| !number.is_empty() && number.bytes().all(|it| it.is_ascii_digit()))
}

fn path_of(key: &str) -> Result<Path, Failure> {
    Path::parse(key).map_err(|error| Failure::Permanent(format!("{key:?} cannot name a stored object: {error}")))
}

fn failed(verb: &str, key: impl Display, error: impl std::error::Error + 'static) -> Failure {
    let message = format!(
        "cannot {verb} {key} in the shared store: {error}; check that it is up, has room, and lets this node in"
    );
    // A read may fail for ever because of that one object, which is then made again.
    if verb == "read" { Failure::Transient(message) } else { refusal_or_outage(message, &error) }
}
