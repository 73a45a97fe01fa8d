//! The paths on this machine that hold the cluster's secrets, which no job may read or write.
//!
//! Invariant: the check uses the path that the kernel reports for a file that is already open. So no symbolic link,
//! `..`, or swap between check and use can lead a job there.
//!
//! The list is global to the process, as the secrets are, so that no table can be opened without it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;

/// Always protected, because it exposes every process's environment and memory.
const PROCESSES: &str = "/proc";

static PROTECTED: RwLock<Vec<PathBuf>> = RwLock::new(Vec::new());

/// Denies jobs access to a file, or to everything below a folder, for as long as this process runs.
pub fn protect(protected: &Path) -> io::Result<()> {
    let protected = protected.canonicalize()?;
    PROTECTED.write().push(protected);
    Ok(())
}

/// The protected paths.
pub fn protected_paths() -> Vec<PathBuf> {
    PROTECTED.read().clone()
}

/// Opens a file for a job to read.
pub(crate) fn open(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    check(&fs::read_link(format!("{PROCESSES}/self/fd/{}", file.as_raw_fd()))?)?;
    Ok(file)
}

/// Fails if `path`, which must be canonical, is protected.
pub(crate) fn check(path: &Path) -> io::Result<()> {
    if path.starts_with(PROCESSES) || PROTECTED.read().iter().any(|protected| path.starts_with(protected)) {
        return Err(io::Error::new(
            ErrorKind::PermissionDenied,
            "it leads to the cluster's secrets, which no job may touch",
        ));
    }
    Ok(())
}
