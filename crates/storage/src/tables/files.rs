//! The only way to a table's files, on disk or in an object store: list them, open one, read a range of it.
//!
//! A file opens only if it is as it was listed. Failures are sorted here too, so nothing else looks at an I/O error.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use firstlight_model::Failure;
use object_store::ObjectMeta;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::names::{is_hidden, natural_order};
use super::remote::RemoteFile;
use crate::objects::{self, Address, DiskCache, Version, stamp_of};
use crate::output::{CLAIM, SUCCESS};

/// A file as it was listed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileEntry {
    /// Below the table's folder.
    pub path: String,
    pub size_bytes: u64,
    /// Its time of change; in a store, the digest of its tag.
    stamp: i128,
}

impl FileEntry {
    fn of_object(path: &str, object: &ObjectMeta) -> FileEntry {
        FileEntry { path: path.to_owned(), size_bytes: object.size, stamp: stamp_of(object) }
    }
}

/// The folder that a table's files are below: a full path, or a URL.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Folder(PathBuf);

impl Folder {
    /// The files at or below `path` that are not hidden, in natural order.
    pub fn list(path: &str) -> Result<(Folder, Vec<FileEntry>), Failure> {
        let (folder, mut files) = match Address::parse(path)? {
            Some(address) => objects::wait(Folder::list_in_store(address))?,
            None => Folder::list_on_disk(path)?,
        };
        files.par_sort_unstable_by(|a, b| natural_order(&a.path, &b.path));
        Ok((folder, files))
    }

    async fn list_in_store(root: Address) -> Result<(Folder, Vec<FileEntry>), Failure> {
        let (url, objects) = (root.to_string(), root.list().await?);
        if objects.is_empty() {
            let missing = || Failure::Permanent(format!("cannot list {url}: nothing is there: check the path"));
            let object = if root.key().is_root() { None } else { root.head().await? }.ok_or_else(missing)?;
            let (folder, name) = url.rsplit_once('/').ok_or_else(missing)?;
            return Ok((Folder(folder.into()), vec![FileEntry::of_object(name, &object)]));
        }
        let paths = || objects.iter().map(|object| root.path_to(object));
        let folders_with = |name| paths().filter_map(move |path| path.strip_suffix(name)).collect::<BTreeSet<_>>();
        if let Some(unfinished) = folders_with(CLAIM).difference(&folders_with(SUCCESS)).next() {
            return Err(Failure::Permanent(format!(
                "a job is still writing {url}/{unfinished}: wait for it to finish"
            )));
        }
        let shown = paths().zip(&objects).filter(|(path, _)| !path.split('/').any(is_hidden));
        Ok((Folder(url.into()), shown.map(|(path, object)| FileEntry::of_object(path, object)).collect()))
    }

    fn list_on_disk(path: &str) -> Result<(Folder, Vec<FileEntry>), Failure> {
        let root = Path::new(path);
        if !root.is_absolute() {
            return Err(Failure::Permanent(format!("the table's path {path:?} is not absolute: give it in full")));
        }
        let is_folder = fs::metadata(root).map_err(|error| unlistable(root, &error))?.is_dir();
        let folder = Folder(root.parent().filter(|_| !is_folder).unwrap_or(root).to_owned());

        let walk = WalkDir::new(root).follow_links(true).into_iter();
        let mut paths = Vec::new();
        for found in walk.filter_entry(|found| found.depth() == 0 || !is_hidden(&found.file_name().to_string_lossy())) {
            match found {
                Ok(found) if found.file_type().is_file() => paths.push(found.into_path()),
                Ok(_) => {}
                Err(error) => {
                    let path = error.path().unwrap_or(root).to_owned();
                    return Err(unlistable(&path, &error.into_io_error().unwrap_or(io::Error::other("links loop"))));
                }
            }
        }
        let files = paths.par_iter().map(|path| folder.entry(path)).collect::<Result<Vec<_>, _>>()?;
        Ok((folder, files))
    }

    fn entry(&self, path: &Path) -> Result<FileEntry, Failure> {
        let metadata = fs::metadata(path).map_err(|error| unlistable(path, &error))?;
        let Some(below) = path.strip_prefix(&self.0).ok().and_then(Path::to_str) else {
            return Err(Failure::Permanent(format!("the name of {} is not UTF-8: rename it", path.display())));
        };
        Ok(FileEntry { path: below.to_owned(), size_bytes: metadata.len(), stamp: modified_ns(&metadata) })
    }

    pub fn path_of(&self, entry: &FileEntry) -> PathBuf {
        self.0.join(&entry.path)
    }

    pub fn is_remote(&self) -> bool {
        self.0.is_relative() && self.0.to_string_lossy().contains("://")
    }

    /// Opens a file, unless it has changed since it was listed. A store is not asked until the file is read.
    pub fn open(&self, entry: &FileEntry) -> Result<OpenFile, Failure> {
        self.open_cached(entry, None)
    }

    pub fn open_cached(&self, entry: &FileEntry, cache: Option<&Arc<DiskCache>>) -> Result<OpenFile, Failure> {
        let (path, &FileEntry { size_bytes, stamp, .. }) = (self.path_of(entry), entry);
        let source = match Address::parse(&path.to_string_lossy())? {
            Some(address) => {
                Source::Store(RemoteFile::new(Version::new(address, size_bytes, stamp, cache.cloned()), size_bytes))
            }
            None => Source::Disk(crate::secrets::open(&path).map_err(|error| unreadable(&path, &error))?),
        };
        let identity = FileIdentity { path, size_bytes, stamp };
        let file = OpenFile(Arc::new(Opened { source, identity, read_failure: OnceLock::new() }));
        if file.remote().is_none() {
            file.check_unchanged()?;
        }
        Ok(file)
    }
}

/// Names a file's contents, whichever table it is in.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileIdentity {
    path: PathBuf,
    size_bytes: u64,
    stamp: i128,
}

/// One descriptor, shared by its clones and closed with the last.
#[derive(Clone)]
pub struct OpenFile(Arc<Opened>);

struct Opened {
    source: Source,
    identity: FileIdentity,
    /// Decoders turn I/O errors into text of their own, so the cause is kept here for [`OpenFile::failure`].
    read_failure: OnceLock<Failure>,
}

enum Source {
    Disk(File),
    Store(RemoteFile),
}

impl OpenFile {
    pub fn remote(&self) -> Option<&RemoteFile> {
        match &self.0.source {
            Source::Disk(_) => None,
            Source::Store(remote) => Some(remote),
        }
    }

    pub fn identity(&self) -> &FileIdentity {
        &self.0.identity
    }

    pub fn path(&self) -> impl Display {
        self.identity().path.display()
    }

    pub fn size_bytes(&self) -> u64 {
        self.identity().size_bytes
    }

    pub fn check_unchanged(&self) -> Result<(), Failure> {
        let listed = self.identity();
        let file = match &self.0.source {
            Source::Disk(file) => file,
            Source::Store(remote) => return remote.version.check(),
        };
        let now = file.metadata().map_err(|error| unreadable(&listed.path, &error))?;
        if (now.len(), modified_ns(&now)) == (listed.size_bytes, listed.stamp) {
            return Ok(());
        }
        let path = self.path();
        Err(Failure::Permanent(format!("{path} has changed since its table was added: run {ADD_AGAIN}")))
    }

    /// Exactly these bytes. A corrupt file may ask for any range, so it is checked before memory is taken.
    pub fn read(&self, start: u64, length: usize) -> io::Result<Bytes> {
        if start.saturating_add(length as u64) > self.size_bytes() {
            return Err(io::Error::other("it points past its own end"));
        }
        if let Some(remote) = self.remote() {
            return Ok(remote.read(start..start + length as u64).map_err(|it| self.0.remember(it))?.slice(..length));
        }
        let mut bytes = vec![0; length];
        self.stream(start..self.size_bytes()).read_exact(&mut bytes)?;
        Ok(bytes.into())
    }

    /// These bytes, unbuffered.
    pub fn stream(&self, range: Range<u64>) -> FileStream {
        FileStream { file: self.clone(), range }
    }

    /// Why the file could not be decoded. It is called corrupt only if it was read without fault, and has not changed.
    pub fn failure(&self, symptom: impl Display) -> Failure {
        let cause = self.check_unchanged().err().or_else(|| self.0.read_failure.get().cloned());
        cause.unwrap_or_else(|| {
            let path = self.path();
            Failure::Permanent(format!("{path} is corrupt ({symptom}): replace or remove it, and run {ADD_AGAIN}"))
        })
    }
}

impl Opened {
    fn remember(&self, failure: Failure) -> io::Error {
        io::Error::other(self.read_failure.get_or_init(|| failure).clone())
    }
}

/// A range of an open file.
pub struct FileStream {
    file: OpenFile,
    range: Range<u64>,
}

impl Read for FileStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let opened = &self.file.0;
        let length = self.range.end.saturating_sub(self.range.start).min(buffer.len() as u64) as usize;
        let file = match &opened.source {
            Source::Disk(file) => file,
            Source::Store(_) if length == 0 || self.range.start >= opened.identity.size_bytes => return Ok(0),
            Source::Store(remote) => {
                let bytes = remote.read(self.range.start..self.range.start + 1).map_err(|it| opened.remember(it))?;
                let read = (&bytes[..]).read(&mut buffer[..length])?;
                self.range.start += read as u64;
                return Ok(read);
            }
        };
        loop {
            match file.read_at(&mut buffer[..length], self.range.start) {
                Ok(read) => {
                    self.range.start += read as u64;
                    return Ok(read);
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => {
                    opened.read_failure.get_or_init(|| unreadable(&opened.identity.path, &error));
                    return Err(error);
                }
            }
        }
    }
}

const ADD_AGAIN: &str = "`firstlight table add` again";

fn modified_ns(metadata: &Metadata) -> i128 {
    i128::from(metadata.mtime()) * 1_000_000_000 + i128::from(metadata.mtime_nsec())
}

/// Whether the fault is the file's. Any other, such as a lack of descriptors or a bad disk, is this node's.
fn would_recur(error: &io::Error) -> bool {
    use ErrorKind::*;
    error.raw_os_error().is_none()
        || matches!(error.kind(), NotFound | NotADirectory | IsADirectory | PermissionDenied | InvalidFilename)
}

fn unlistable(path: &Path, error: &io::Error) -> Failure {
    let message = format!("cannot list {}: {error}", path.display());
    if would_recur(error) {
        Failure::Permanent(format!("{message}: check the path"))
    } else {
        Failure::Transient(message)
    }
}

fn unreadable(path: &Path, error: &io::Error) -> Failure {
    let message = format!("cannot read {}: {error}", path.display());
    if would_recur(error) {
        Failure::Permanent(format!("{message}: restore it, or run {ADD_AGAIN}"))
    } else {
        Failure::Transient(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_faults_of_the_file_itself_are_permanent() {
        let (enoent, eio, enomem, eacces, emfile) = (2, 5, 12, 13, 24);
        for (code, permanent) in [(enoent, true), (eacces, true), (eio, false), (enomem, false), (emfile, false)] {
            let failure = unreadable(Path::new("/t/a.csv"), &io::Error::from_raw_os_error(code));
            assert_eq!(matches!(failure, Failure::Permanent(_)), permanent, "{failure}");
        }
    }
}
