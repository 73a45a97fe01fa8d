//! Spill files: records that a process writes to its own disk to free memory, and reads back in any order.
//!
//! Invariant: [`SpillFile::read`] returns exactly the bytes that were appended, or an error. Each record's checksum is
//! kept in memory, in its [`Extent`], so a flipped bit, a truncated file and a misdirected write are all detected.
//!
//! Nothing is synced, since no spill outlives its process. No file is held open either: a node may have more spills
//! than it may have descriptors, and opening one costs little beside a record's worth of I/O.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::private::{create_with_folders, make_private};

const EXTENSION: &str = "spill";

/// A folder in which one process spills.
#[derive(Debug)]
pub struct SpillFolder {
    path: PathBuf,
    next_file: AtomicU64,
}

impl SpillFolder {
    /// Creates the folder if need be, and deletes the spills that a dead process left in it.
    pub fn open(path: &Path) -> io::Result<SpillFolder> {
        fs::create_dir_all(path)?;
        make_private(path)?;
        for entry in fs::read_dir(path)? {
            let file = entry?.path();
            let is_numbered = file.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok()).is_some();
            if is_numbered && file.extension().is_some_and(|extension| extension == EXTENSION) {
                fs::remove_file(file)?;
            }
        }
        Ok(SpillFolder { path: path.to_owned(), next_file: AtomicU64::new(0) })
    }

    /// The folder's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Names a new file. The disk is not touched until the first append.
    pub fn new_file(&self) -> SpillFile {
        let name = format!("{}.{EXTENSION}", self.next_file.fetch_add(1, Relaxed));
        SpillFile { path: self.path.join(name), end: AtomicU64::new(0) }
    }
}

/// A file of records, deleted when dropped. Many threads may append and read at once.
#[derive(Debug)]
pub struct SpillFile {
    path: PathBuf,
    end: AtomicU64,
}

/// A record's position in its file, and its checksum.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl SpillFile {
    /// The file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Writes a record. A failure leaves the other records as they were.
    pub fn append(&self, record: &[u8]) -> io::Result<Extent> {
        // Reserving the range first lets threads write concurrently without a lock.
        let offset = self.end.fetch_add(record.len() as u64, Relaxed);
        let file = create_with_folders(File::options().write(true).create(true).truncate(false), &self.path)?;
        file.write_all_at(record, offset)?;
        Ok(Extent { offset, bytes: record.len(), checksum: xxh3_64(record) })
    }

    /// Reads a record back.
    pub fn read(&self, extent: Extent) -> io::Result<Bytes> {
        let mut record = vec![0; extent.bytes];
        File::open(&self.path)?.read_exact_at(&mut record, extent.offset)?;
        if xxh3_64(&record) != extent.checksum {
            let what = format!("the record at byte {} does not match its checksum", extent.offset);
            return Err(io::Error::new(io::ErrorKind::InvalidData, what));
        }
        Ok(record.into())
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(path = %self.path.display(), %error, "could not delete a spill; a restart will");
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_is_reported_for_just_the_records_that_it_touches() {
        let dir = tempfile::tempdir().unwrap();
        let file = SpillFolder::open(dir.path()).unwrap().new_file();
        let [first, second, third] = ["first", "second", "third"].map(|text| file.append(text.as_bytes()).unwrap());

        fs::write(file.path(), "firstsecOndthi").unwrap();

        assert_eq!(file.read(first).unwrap(), "first");
        assert_eq!(file.read(second).unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(file.read(third).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    #[test]
    fn no_spill_outlives_its_owner_and_nothing_else_is_deleted() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("7.spill"), "of a dead process").unwrap();
        fs::write(dir.path().join("notes.txt"), "not ours").unwrap();

        let file = SpillFolder::open(dir.path()).unwrap().new_file();
        file.append(b"record").unwrap();
        drop(file);

        let left: Vec<_> = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        assert_eq!(left, ["notes.txt"]);
    }
}
