//! The places on this machine that hold the cluster's secrets. No job may read or write there.
//!
//! Invariant: what is checked is where a file *is*, as the kernel reports it once the file is open. So no link, `..` or
//! swap of one for the other after a check can lead a job there.
//!
//! The list belongs to the process, as the secrets do, so that there is no way to open a table without it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;

/// It shows every process's environment and memory.
const PROCESSES: &str = "/proc";

static PLACES: RwLock<Vec<PathBuf>> = RwLock::new(Vec::new());

/// Keeps jobs away from a file, or from all that is below a folder, for as long as this process runs.
pub fn protect(place: &Path) -> io::Result<()> {
    let place = place.canonicalize()?;
    PLACES.write().push(place);
    Ok(())
}

/// The places that are protected.
pub fn protected_paths() -> Vec<PathBuf> {
    PLACES.read().clone()
}

/// Opens a file for a job to read.
pub(crate) fn open(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    check(&fs::read_link(format!("{PROCESSES}/self/fd/{}", file.as_raw_fd()))?)?;
    Ok(file)
}

/// `path` must have no links in it.
pub(crate) fn check(path: &Path) -> io::Result<()> {
    if path.starts_with(PROCESSES) || PLACES.read().iter().any(|place| path.starts_with(place)) {
        return Err(io::Error::new(
            ErrorKind::PermissionDenied,
            "it leads to the cluster's secrets, which no job may touch",
        ));
    }
    Ok(())
}
