//! The only way to a table's files: list them, open one, read a range of it.
//!
//! A file opens only if it is as it was listed. Failures are sorted here too, so nothing else looks at an I/O error.

use std::fmt::Display;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use firstlight_model::Failure;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::names::{is_hidden, natural_order};

/// A file as it was listed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileEntry {
    /// Below the table's folder.
    pub path: String,
    pub size_bytes: u64,
    modified_ns: i128,
}

/// The folder that a table's files are below.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Folder(PathBuf);

impl Folder {
    /// The files at or below `path` that are not hidden, in natural order.
    pub fn list(path: &str) -> Result<(Folder, Vec<FileEntry>), Failure> {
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
        let mut files = paths.par_iter().map(|path| folder.entry(path)).collect::<Result<Vec<_>, _>>()?;
        files.par_sort_unstable_by(|a, b| natural_order(&a.path, &b.path));
        Ok((folder, files))
    }

    fn entry(&self, path: &Path) -> Result<FileEntry, Failure> {
        let metadata = fs::metadata(path).map_err(|error| unlistable(path, &error))?;
        let Some(below) = path.strip_prefix(&self.0).ok().and_then(Path::to_str) else {
            return Err(Failure::Permanent(format!("the name of {} is not UTF-8: rename it", path.display())));
        };
        Ok(FileEntry { path: below.to_owned(), size_bytes: metadata.len(), modified_ns: modified_ns(&metadata) })
    }

    pub fn path_of(&self, entry: &FileEntry) -> PathBuf {
        self.0.join(&entry.path)
    }

    /// Opens a file, unless it has changed since it was listed.
    pub fn open(&self, entry: &FileEntry) -> Result<OpenFile, Failure> {
        let path = self.path_of(entry);
        let file = File::open(&path).map_err(|error| unreadable(&path, &error))?;
        let identity = FileIdentity { path, size_bytes: entry.size_bytes, modified_ns: entry.modified_ns };
        let file = OpenFile(Arc::new(Opened { file, identity, read_failure: OnceLock::new() }));
        file.check_unchanged()?;
        Ok(file)
    }
}

/// Names a file's contents, whichever table it is in.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileIdentity {
    path: PathBuf,
    size_bytes: u64,
    modified_ns: i128,
}

/// One descriptor, shared by its clones and closed with the last.
#[derive(Clone)]
pub struct OpenFile(Arc<Opened>);

struct Opened {
    file: File,
    identity: FileIdentity,
    /// Decoders turn I/O errors into text of their own, so the cause is kept here for [`OpenFile::failure`].
    read_failure: OnceLock<Failure>,
}

impl OpenFile {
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
        let now = self.0.file.metadata().map_err(|error| unreadable(&listed.path, &error))?;
        if (now.len(), modified_ns(&now)) == (listed.size_bytes, listed.modified_ns) {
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

/// A range of an open file.
pub struct FileStream {
    file: OpenFile,
    range: Range<u64>,
}

impl Read for FileStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let opened = &self.file.0;
        let length = self.range.end.saturating_sub(self.range.start).min(buffer.len() as u64) as usize;
        loop {
            match opened.file.read_at(&mut buffer[..length], self.range.start) {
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
