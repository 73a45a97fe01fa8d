//! Tells whether a file is still being written.
//!
//! An object in S3 appears whole. HDFS says which files are open, and so does Linux, for a local disk. A Parquet file is
//! whole once it has its footer. Where none of these can tell, a text file counts as whole once it has been seen
//! to stop growing, at the end of a line.

use std::fs::{File, Metadata};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use firstlight_model::Failure;

use crate::objects::is_open_on_hdfs;
use crate::tables::Format;
use crate::tables::files::{FileEntry, Folder, unreadable};
use crate::tables::names::Suffix;

/// A file that has not been written to for this long will get no footer, and no last line break.
const ABANDONED_AFTER: Duration = Duration::from_secs(10 * 60);

/// How long a text file must have been unchanged, if nothing says whether it is open.
const QUIET_PERIOD: Duration = Duration::from_secs(1);

/// A node's clock and a file server's may differ, so a file is watched for all of that period unless it seems this old.
const WATCHED_AGE_MAX: Duration = Duration::from_secs(2 * 24 * 60 * 60);

const PARQUET_MAGIC: [u8; 4] = *b"PAR1";

/// What is taken for the sign of a writer, where nothing says whether a file is open.
pub(super) struct Signs {
    pub missing_footer: bool,
    pub missing_line_break: bool,
    /// A change within a quiet period from this time, which is after the file was listed.
    pub change_since: Instant,
}

/// Whether a writer has yet to finish the file.
pub(super) fn is_unfinished(folder: &Folder, entry: &FileEntry, signs: &Signs) -> Result<bool, Failure> {
    if let Some(address) = folder.address() {
        return Ok(address.has_folders() && is_open_on_hdfs(entry.fingerprint));
    }
    let path = folder.path_of(entry);
    let file = crate::secrets::open(&path).map_err(|error| unreadable(&path, &error))?;
    let metadata = || file.metadata().map_err(|error| unreadable(&path, &error));
    let has_magic_at = |offset| {
        let mut bytes = [0; 4];
        file.read_exact_at(&mut bytes, offset).is_ok() && bytes == PARQUET_MAGIC
    };
    if Suffix::of(&entry.path).format().map_or_else(|| has_magic_at(0), |format| format == Format::Parquet) {
        let has_footer = entry.size_bytes > 8 && has_magic_at(entry.size_bytes - 4);
        let is_recent = signs.missing_footer && age(&metadata()?) < ABANDONED_AFTER;
        return Ok(!has_footer && (is_recent || has_writer(&file) == Some(true)));
    }
    match has_writer(&file) {
        Some(true) => return Ok(true),
        // Its writer may have finished since the listing. A file that was listed as empty is never read, so check here.
        Some(false) => return folder.open(entry).map(|_| false),
        None => {}
    }
    let age = age(&metadata()?);
    if signs.missing_line_break && age < ABANDONED_AFTER && ends_within_a_record(folder, entry) {
        return Ok(true);
    }
    if age < WATCHED_AGE_MAX {
        std::thread::sleep(QUIET_PERIOD.saturating_sub(signs.change_since.elapsed()));
    }
    // NFS asks its server about a file only when that is opened.
    let now =
        crate::secrets::open(&path).and_then(|file| file.metadata()).map_err(|error| unreadable(&path, &error))?;
    Ok(folder.fingerprint_of(&now) != entry.fingerprint)
}

/// JSON that is cut short at a bracket does not parse, so it cannot be misread. In UTF-16 a zero may end a line break.
fn ends_within_a_record(folder: &Folder, entry: &FileEntry) -> bool {
    let endings: &[u8] = if Suffix::of(&entry.path).format() == Some(Format::JsonLines) { b"\n\0}]" } else { b"\n\0" };
    entry.size_bytes > 0 && lacks_ending(folder, entry, endings)
}

/// Whether the file is plain text that stops in the middle of a line, or before its first.
pub(super) fn ends_within_a_line(folder: &Folder, entry: &FileEntry) -> bool {
    lacks_ending(folder, entry, b"\n")
}

fn lacks_ending(folder: &Folder, entry: &FileEntry, endings: &[u8]) -> bool {
    let suffix = Suffix::of(&entry.path);
    let last_byte = || folder.open(entry).ok()?.read(entry.size_bytes.checked_sub(1)?, 1).ok()?.first().copied();
    suffix.format() != Some(Format::Parquet)
        && suffix.compression.is_none()
        && last_byte().is_none_or(|it| !endings.contains(&it))
}

/// How long ago the file was last written to. A time in the future counts by its distance too, so that none is young for ever.
fn age(file: &Metadata) -> Duration {
    file.modified().map_or(Duration::MAX, |time| time.elapsed().unwrap_or_else(|ahead| ahead.duration()))
}

/// Whether any process has the file open for writing, in which case Linux refuses a read lease. `None` if Linux will not
/// say, as of another user's file, or cannot, as of one on a network file system.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no safe call takes a lease")]
fn has_writer(file: &File) -> Option<bool> {
    use std::os::fd::AsRawFd;

    const F_SETSIG: libc::c_int = 10;
    const ZFS_SUPER_MAGIC: u32 = 0x2fc1_2fc1;
    let local_kinds = [
        libc::EXT4_SUPER_MAGIC as u32,
        libc::XFS_SUPER_MAGIC as u32,
        libc::BTRFS_SUPER_MAGIC as u32,
        libc::TMPFS_MAGIC as u32,
        libc::OVERLAYFS_SUPER_MAGIC as u32,
        ZFS_SUPER_MAGIC,
    ];
    let descriptor = file.as_raw_fd();
    // SAFETY: `file` keeps the descriptor open, `statfs` is plain data, and only `fstatfs` writes to memory: to `mount`.
    unsafe {
        let mut mount: libc::statfs = std::mem::zeroed();
        let is_local = libc::fstatfs(descriptor, &raw mut mount) == 0 && local_kinds.contains(&(mount.f_type as u32));
        // A writer that comes during the lease raises a signal here. The default, SIGIO, would end the process.
        if !is_local || libc::fcntl(descriptor, F_SETSIG, libc::SIGURG) != 0 {
            return None;
        }
        if libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_RDLCK) != 0 {
            return (std::io::Error::last_os_error().raw_os_error() == Some(libc::EAGAIN)).then_some(true);
        }
        libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_UNLCK);
    }
    Some(false)
}

#[cfg(not(target_os = "linux"))]
fn has_writer(_: &File) -> Option<bool> {
    None
}
