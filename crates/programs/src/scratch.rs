//! The folders in which commands run, and the job's files in them. A node's disk may lose any of that at any time.
//!
//! A command need not fail when a file goes: in `grep -f words | cut`, only `cut`'s status counts. So the engine looks at
//! the folder after each task, and that decides whether the task's outcome counts.
//!
//! Invariant: nothing here is ever mended in place. So what is intact after a task was there throughout it.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::host::Files;

const FOLDER_PREFIX: &str = "task-firstlight-";
/// A process's working folder, within its [`TaskFolder`].
const WORK: &str = "work";
/// An empty file beside that. A command's own temporary files are unknown to the engine, but what deletes them deletes this.
const CANARY: &str = "canary";

/// One job's part of a node's scratch folder.
pub(super) struct Scratch {
    root: PathBuf,
    files: Files,
    /// The latest copy of the job's files, once a task has needed them.
    unpacked: Mutex<Option<Arc<Unpacked>>>,
}

/// One copy of a job's files, which many tasks link to.
struct Unpacked {
    folder: TempDir,
    /// Each file's name and bytes, and its metadata once they were written.
    files: Vec<(String, Bytes, Metadata)>,
}

/// The folder of one process. Dropping it removes it.
pub(super) struct TaskFolder {
    folder: TempDir,
    unpacked: Arc<Unpacked>,
    /// The time of the working folder when the process started.
    prepared_at: SystemTime,
}

/// What has become of a [`TaskFolder`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Condition {
    Intact,
    /// Only the working folder has gone, or a link in it. The command may have done that itself.
    Cleared,
    /// The command made files of its own, and then did not find some file. A cleaner may have taken just that one.
    Incomplete,
    /// Nothing has gone, but one of the job's files has other bytes.
    Changed,
    Lost,
}

impl Scratch {
    pub(super) fn new(root: PathBuf, files: Files) -> Scratch {
        Scratch { root, files, unpacked: Mutex::default() }
    }

    pub(super) fn task_folder(&self) -> io::Result<TaskFolder> {
        let mut task =
            TaskFolder { unpacked: self.unpacked()?, folder: self.new_folder()?, prepared_at: SystemTime::now() };
        File::create(task.folder.path().join(CANARY))?;
        fs::create_dir(task.path())?;
        for name in self.files.keys() {
            symlink(task.unpacked.folder.path().join(name), task.path().join(name))?;
        }
        // File times are coarse, so the folder's is set back, for any change to show.
        File::open(task.path())?.set_modified(task.prepared_at - Duration::from_secs(2))?;
        task.prepared_at = fs::metadata(task.path())?.modified()?;
        Ok(task)
    }

    fn unpacked(&self) -> io::Result<Arc<Unpacked>> {
        let mut latest = self.unpacked.lock();
        if let Some(unpacked) = latest.as_ref().filter(|unpacked| unpacked.is_intact()) {
            return Ok(unpacked.clone());
        }
        let (folder, mut files) = (self.new_folder()?, Vec::new());
        for (name, bytes) in &self.files {
            let mut file = File::options().write(true).create_new(true).mode(0o555).open(folder.path().join(name))?;
            file.write_all(bytes)?;
            files.push((name.clone(), bytes.clone(), file.metadata()?));
        }
        Ok(latest.insert(Arc::new(Unpacked { folder, files })).clone())
    }

    fn new_folder(&self) -> io::Result<TempDir> {
        fs::create_dir_all(&self.root)?;
        tempfile::Builder::new().prefix(FOLDER_PREFIX).tempdir_in(&self.root)
    }
}

impl Unpacked {
    fn has_every_file(&self) -> bool {
        self.files.iter().all(|(name, ..)| self.folder.path().join(name).exists())
    }

    fn is_intact(&self) -> bool {
        let stamp = |it: &Metadata| (it.ino(), it.len(), it.ctime(), it.ctime_nsec());
        self.files.iter().all(|(name, bytes, written)| {
            let path = self.folder.path().join(name);
            // A command's `chmod +x` changes the stamp too, so then the bytes decide.
            let has_its_bytes = || fs::read(&path).is_ok_and(|found| found == *bytes);
            fs::metadata(&path)
                .is_ok_and(|now| stamp(&now) == stamp(written) || now.len() == written.len() && has_its_bytes())
        })
    }
}

impl TaskFolder {
    /// The process's working folder, which starts with nothing but a link to each of the job's files.
    pub(super) fn path(&self) -> PathBuf {
        self.folder.path().join(WORK)
    }

    /// Whether anything has been created or deleted in the working folder.
    pub(super) fn has_been_used(&self) -> bool {
        fs::metadata(self.path()).and_then(|it| it.modified()).ok() != Some(self.prepared_at)
    }

    /// Whether the folder's disk lacks room for one more block.
    pub(super) fn is_full(&self) -> bool {
        let written = tempfile::tempfile_in(self.folder.path()).and_then(|mut probe| probe.write_all(&[1; 4096]));
        written.is_err_and(|error| matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
    }

    pub(super) fn condition(&self) -> Condition {
        let work = self.path();
        let has_links = work.is_dir() && self.unpacked.files.iter().all(|(name, ..)| work.join(name).is_symlink());
        let has_canary = self.folder.path().join(CANARY).exists();
        match has_canary && self.unpacked.is_intact() {
            true if has_links => Condition::Intact,
            true => Condition::Cleared,
            false if has_canary && self.unpacked.has_every_file() => Condition::Changed,
            false => Condition::Lost,
        }
    }
}

/// Removes the folders that tasks have left in `scratch`. Anything else there may be a user's own.
pub fn remove_task_folders(scratch: &Path) -> io::Result<()> {
    let mut outcome = Ok(());
    for entry in fs::read_dir(scratch)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(FOLDER_PREFIX) {
            outcome = outcome.and(fs::remove_dir_all(entry.path()));
        }
    }
    outcome
}
