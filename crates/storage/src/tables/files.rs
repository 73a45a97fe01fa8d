//! Opens a table's files, on disk or in an object store, and reads ranges of them. All reads go through here.
//!
//! Invariant: a file opens only if it is unchanged since it was listed. I/O errors are also classified here, as
//! transient or permanent, so that no decoder has to interpret one.

use std::fmt::Display;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use firstlight_model::profile::Tally;
use firstlight_model::{Failure, stored};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::file_list::{CheckedPages, FileList, ListedFile};
use super::logged::{LogSchema, LoggedFile};
use super::remote::RemoteFile;
use crate::objects::{Address, DiskCache, ObjectVersion};
use crate::shared::check_mounted_above;

/// A file as it was listed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileEntry {
    /// The path relative to the table's folder. A log may also name a file elsewhere, in full.
    pub path: String,
    pub size_bytes: u64,
    /// Changes whenever the file's contents do: see [`Folder::fingerprint_of`]. In an object store, it is a hash of the
    /// ETag.
    pub(super) fingerprint: i128,
    /// What a transaction log says of the file. Such a file is immutable, and its fingerprint comes from the log.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub(super) logged: Option<Arc<LoggedFile>>,
}

/// The root folder of a table's files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Folder {
    /// A full path, or a URL.
    pub(super) path: PathBuf,
    pub(super) is_managed: bool,
    /// The table's columns, if a transaction log sets them.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub(super) log_schema: Option<Arc<LogSchema>>,
    /// The files and their checksums, if they are a saved table's.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub(super) file_list: Option<Arc<FileList>>,
}

impl Folder {
    /// A user's plain folder.
    pub(super) fn at(path: impl Into<PathBuf>) -> Folder {
        Folder { path: path.into(), ..Folder::default() }
    }

    /// Whether Firstlight wrote the files itself, as it does a stream's. Such files are immutable, and their names are
    /// never reused.
    pub fn is_managed(&self) -> bool {
        self.is_managed
    }

    /// Whether its files are known by their names, sizes and checksums, so that a copy of one is as good.
    fn has_checksums(&self) -> bool {
        self.is_managed || self.file_list.is_some()
    }

    fn listed(&self, entry: &FileEntry) -> Option<&Arc<ListedFile>> {
        self.file_list.as_ref().map(|list| &list.files[&entry.path])
    }

    /// Hashes the metadata that reveals a change to a file.
    ///
    /// A program can set the modification time back, as `cp -p` and `rsync -t` do, but not the ctime. The inode tells
    /// apart two files that were created in one clock tick and then swapped by renaming their folders.
    ///
    /// A managed file is never overwritten and cannot be added again, so a `chown`, or a restore from a backup, must not
    /// invalidate it. It is known by its name and size, and its checksums show any damage.
    pub(super) fn fingerprint_of(&self, file: &Metadata) -> i128 {
        let parts = [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec(), file.ino() as i64];
        let parts = parts.map(i64::to_le_bytes);
        xxh3_64(parts[..if self.is_managed { 2 } else { parts.len() }].as_flattened()).into()
    }

    pub fn path_of(&self, entry: &FileEntry) -> PathBuf {
        self.join(&entry.path)
    }

    pub(super) fn join(&self, path: &str) -> PathBuf {
        if path.contains("://") { path.into() } else { self.path.join(path) }
    }

    pub fn is_remote(&self) -> bool {
        self.path.is_relative() && self.path.to_string_lossy().contains("://")
    }

    /// Where the folder is, if that is in an object store.
    pub(super) fn address(&self) -> Option<Address> {
        self.is_remote().then(|| Address::parse(&self.path.to_string_lossy()).ok()?)?
    }

    /// Opens a file, or fails if it has changed since it was listed. An object store is not contacted until the first
    /// read.
    pub fn open(&self, entry: &FileEntry) -> Result<OpenFile, Failure> {
        self.open_cached(entry, None)
    }

    pub fn open_cached(&self, entry: &FileEntry, cache: Option<&Arc<DiskCache>>) -> Result<OpenFile, Failure> {
        let path = self.path_of(entry);
        let FileEntry { size_bytes, fingerprint, .. } = *entry;
        let is_immutable = self.has_checksums() || entry.logged.is_some();
        let identity = FileIdentity { path, size_bytes, fingerprint };
        // The upper half is a stamp of HDFS, which a copy does not keep.
        let fingerprint = if self.has_checksums() { (fingerprint as u64).into() } else { fingerprint };
        let source = match Address::parse(&identity.path.to_string_lossy())? {
            Some(address) => FileSource::Store(RemoteFile::new(
                ObjectVersion::new(address, size_bytes, fingerprint, cache.cloned())
                    .immutable(is_immutable)
                    .saved(self.file_list.is_some()),
                size_bytes,
                self.listed(entry).map_or(1, |listed| listed.page_bytes),
            )),
            None => FileSource::Disk(self.open_local(&identity)?.into(), self.clone()),
        };
        Ok(self.file_from(entry, source, identity))
    }

    fn open_local(&self, listed: &FileIdentity) -> Result<File, Failure> {
        let mut opened = crate::secrets::open(&listed.path);
        if opened.is_err() && self.file_list.is_some() {
            // The store may also have come back just now.
            check_mounted_above(&self.path)?;
            opened = crate::secrets::open(&listed.path);
        }
        let file = opened.map_err(|error| match error.kind() {
            ErrorKind::NotFound if self.has_checksums() => missing(&listed.path, &error),
            _ => unreadable(&listed.path, &error),
        })?;
        self.compare(listed, &file.metadata().map_err(|error| unreadable(&listed.path, &error))?)?;
        Ok(file)
    }

    /// A local file that is opened only if it is read, for a block whose columns are cached. That takes one system call
    /// in place of five. `None` unless the file is as it was listed, and [`Folder::open`] then says why.
    pub(super) fn unopened(&self, entry: &FileEntry) -> Option<OpenFile> {
        let path = Some(self.path_of(entry)).filter(|path| path.is_absolute())?;
        let now = path.metadata().ok()?;
        let identity = FileIdentity { path, size_bytes: entry.size_bytes, fingerprint: entry.fingerprint };
        self.compare(&identity, &now).ok()?;
        Some(self.file_from(entry, FileSource::Disk(OnceLock::new(), self.clone()), identity))
    }

    fn file_from(&self, entry: &FileEntry, source: FileSource, identity: FileIdentity) -> OpenFile {
        let (has_checksums, log_schema) = (self.has_checksums(), self.log_schema.clone());
        let pages = self.listed(entry).cloned().map(CheckedPages::new);
        OpenFile(Arc::new(Opened { source, identity, has_checksums, pages, log_schema, read_failure: OnceLock::new() }))
    }

    /// Fails unless a file that is `now` like this is the one that was `listed`.
    fn compare(&self, listed: &FileIdentity, now: &Metadata) -> Result<(), Failure> {
        match (now.len() == listed.size_bytes, self.has_checksums()) {
            (true, true) => Ok(()),
            (true, false) if self.log_schema.is_some() || self.fingerprint_of(now) == listed.fingerprint => Ok(()),
            (false, true) => Err(damaged(&listed.path, "its size has changed")),
            _ => Err(Failure::source_changed(listed.path.display())),
        }
    }
}

/// Identifies one version of a file's contents, whichever table the file is in.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileIdentity {
    pub path: PathBuf,
    size_bytes: u64,
    fingerprint: i128,
}

/// An open file. Clones share one descriptor, which is closed when the last is dropped.
#[derive(Clone)]
pub struct OpenFile(Arc<Opened>);

struct Opened {
    source: FileSource,
    identity: FileIdentity,
    has_checksums: bool,
    /// Checks every read of a saved table's file.
    pages: Option<CheckedPages>,
    log_schema: Option<Arc<LogSchema>>,
    /// The first read error. Decoders flatten I/O errors into their own messages, so [`OpenFile::failure`] finds the
    /// cause here.
    read_failure: OnceLock<Failure>,
}

enum FileSource {
    Disk(OnceLock<File>, Folder),
    Store(RemoteFile),
}

impl OpenFile {
    pub fn remote(&self) -> Option<&RemoteFile> {
        match &self.0.source {
            FileSource::Disk(..) => None,
            FileSource::Store(remote) => Some(remote),
        }
    }

    pub(super) fn log_schema(&self) -> Option<&LogSchema> {
        self.0.log_schema.as_deref()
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

    /// Fails if a local file has changed since it was listed. A remote file needs no check here, because the ETag of
    /// every response is compared as it arrives.
    pub fn check_unchanged(&self) -> Result<(), Failure> {
        let (FileSource::Disk(file, folder), listed) = (&self.0.source, self.identity()) else { return Ok(()) };
        // Nothing has been read of a file that was never opened.
        let Some(file) = file.get() else { return Ok(()) };
        folder.compare(listed, &file.metadata().map_err(|error| unreadable(&listed.path, &error))?)
    }

    /// Reads exactly `length` bytes. A corrupt file may name any range, so the range is checked before allocating.
    pub fn read(&self, start: u64, length: usize) -> io::Result<Bytes> {
        if start.saturating_add(length as u64) > self.size_bytes() {
            return Err(io::Error::other("it points past its own end"));
        }
        let wanted = start..start + length as u64;
        match &self.0.pages {
            Some(pages) => Ok(self.read_checked(pages, wanted)?.slice(..length)),
            None => self.read_unchecked(wanted),
        }
    }

    /// Reads at least `wanted`.
    fn read_checked(&self, pages: &CheckedPages, wanted: Range<u64>) -> io::Result<Bytes> {
        let mismatch = || self.0.remember(damaged(&self.identity().path, "it does not match its checksums"));
        let mut read = pages.read(wanted.clone(), |pages| self.read_unchecked(pages))?;
        if let (None, Some(remote)) = (&read, self.remote()) {
            read = pages.read(wanted, |pages| remote.read_again(pages)).map_err(|it| self.0.remember(it))?;
        }
        read.ok_or_else(mismatch)
    }

    fn read_unchecked(&self, mut wanted: Range<u64>) -> io::Result<Bytes> {
        let length = (wanted.end - wanted.start) as usize;
        if let Some(remote) = self.remote() {
            return Ok(remote.read(wanted).map_err(|it| self.0.remember(it))?.slice(..length));
        }
        let mut bytes = vec![0; length];
        UncheckedStream { file: self, range: &mut wanted }.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }

    /// An unbuffered reader of `range`.
    pub fn stream(&self, range: Range<u64>) -> FileStream {
        FileStream { file: self.clone(), range }
    }

    /// Explains why the file could not be decoded. It is reported as corrupt only if it has not changed and every read
    /// of it succeeded.
    pub fn failure(&self, symptom: impl Display) -> Failure {
        let cause = self.check_unchanged().err().or_else(|| self.0.read_failure.get().cloned());
        cause.unwrap_or_else(|| {
            self.remote().inspect(|remote| remote.evict());
            if self.0.has_checksums {
                return damaged(&self.identity().path, symptom);
            }
            let path = self.path();
            Failure::Permanent(format!("{path} is corrupt ({symptom}): replace or remove it"))
        })
    }
}

impl Opened {
    fn remember(&self, failure: Failure) -> io::Error {
        io::Error::other(self.read_failure.get_or_init(|| failure).clone())
    }
}

/// A reader of one range of an open file.
pub struct FileStream {
    file: OpenFile,
    range: Range<u64>,
}

impl Read for FileStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let FileStream { file, range } = self;
        let Some(pages) = &file.0.pages else { return UncheckedStream { file, range }.read(buffer) };
        let length = range.end.min(file.size_bytes()).saturating_sub(range.start).min(buffer.len() as u64) as usize;
        if length == 0 {
            return Ok(0);
        }
        let read = (&file.read_checked(pages, range.start..range.start + 1)?[..]).read(&mut buffer[..length])?;
        range.start += read as u64;
        Ok(read)
    }
}

/// A reader of the bytes as they are stored.
struct UncheckedStream<'a> {
    file: &'a OpenFile,
    range: &'a mut Range<u64>,
}

impl Read for UncheckedStream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let opened = &self.file.0;
        let length = self.range.end.saturating_sub(self.range.start).min(buffer.len() as u64) as usize;
        let file = match &opened.source {
            FileSource::Disk(file, folder) => match file.get() {
                Some(file) => file,
                None => {
                    let late = folder.open_local(&opened.identity).map_err(|it| opened.remember(it))?;
                    file.get_or_init(|| late)
                }
            },
            FileSource::Store(_) if length == 0 || self.range.start >= opened.identity.size_bytes => return Ok(0),
            FileSource::Store(remote) => {
                // Asking for one byte returns all that is buffered from there on.
                let bytes = remote.read(self.range.start..self.range.start + 1).map_err(|it| opened.remember(it))?;
                let read = (&bytes[..]).read(&mut buffer[..length])?;
                self.range.start += read as u64;
                return Ok(read);
            }
        };
        loop {
            match file.read_at(&mut buffer[..length], self.range.start) {
                Ok(read) => {
                    Tally::add(|tally| tally.usage.disk_bytes += read as u64);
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

/// The failure of a managed file, which no user can add again.
fn damaged(path: &Path, symptom: impl Display) -> Failure {
    Failure::Permanent(format!(
        "{} is corrupt ({symptom}): restore it from a backup. If it is below windows/, delete it, and it is made again",
        path.display()
    ))
}

/// The same, for one that is not there.
fn missing(path: &Path, error: &io::Error) -> Failure {
    Failure::Permanent(format!(
        "cannot read {}: {error}: check that --store is mounted, and run the job again. If the file is gone, restore it \
         from a backup",
        path.display()
    ))
}

/// Whether the error is about the file itself, and so would recur on any node. Others, such as a lack of descriptors or
/// a bad disk, are local to this node.
fn would_recur(error: &io::Error) -> bool {
    use ErrorKind::*;
    /// Links that loop. Its `ErrorKind` is not stable yet.
    const ELOOP: i32 = 40;
    matches!(error.raw_os_error(), None | Some(ELOOP))
        || matches!(error.kind(), NotFound | NotADirectory | IsADirectory | PermissionDenied | InvalidFilename)
}

pub(super) fn unlistable(path: &Path, error: &io::Error) -> Failure {
    let message = format!("cannot list {}: {error}", path.display());
    if would_recur(error) {
        Failure::Permanent(format!("{message}: check the path"))
    } else {
        Failure::Transient(message)
    }
}

pub(super) fn unreadable(path: &Path, error: &io::Error) -> Failure {
    let message = format!("cannot read {}: {error}", path.display());
    if error.kind() == ErrorKind::NotFound {
        Failure::file_gone(path.display())
    } else if would_recur(error) {
        Failure::Permanent(format!("{message}: make it readable, or remove it"))
    } else {
        Failure::Transient(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_faults_of_the_file_itself_are_permanent() {
        const ENOENT: i32 = 2;
        const EIO: i32 = 5;
        const ENOMEM: i32 = 12;
        const EACCES: i32 = 13;
        const EMFILE: i32 = 24;
        const ELOOP: i32 = 40;
        for (code, permanent) in
            [(ENOENT, true), (ELOOP, true), (EACCES, true), (EIO, false), (ENOMEM, false), (EMFILE, false)]
        {
            let failure = unreadable(Path::new("/t/a.csv"), &io::Error::from_raw_os_error(code));
            assert_eq!(matches!(failure, Failure::Permanent(_)), permanent, "{failure}");
        }
    }
}
