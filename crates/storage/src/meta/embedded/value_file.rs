//! The file that holds one version of a key: a timestamp, a checksum, a ttl and the value. Only the timestamp changes.
//!
//! The timestamp is zero until the version is known to be durable. From then on a lease's is the time of its last renewal, by
//! [`uptime_ms`]. A wrong one can cost only a lease or a needless sync, so it is neither checksummed nor synced.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::meta::Version;

const UNSTAMPED: u64 = 0;
const NO_TTL: u64 = u64::MAX;
const HEADER_BYTES: usize = 24;

/// Runs a call that adds a name to the folder of values, or removes one. The kernel takes those in turn anyway, but its
/// waiters spin, which took a tenth of a node's CPU in a rush. These sleep.
pub(super) fn in_turn<T>(call: impl FnOnce() -> T) -> T {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    call()
}

pub(super) struct ValueFile {
    stamp_ms: u64,
    ttl_ms: u64,
    pub(super) value: Bytes,
}

/// A writer's shared lock on its value file.
pub(super) struct WriterLock(File);

impl WriterLock {
    /// Like [`ValueFile::stamp`], for a value with no ttl, in one system call in place of eight. Any time will do for it.
    pub(super) fn stamp_without_ttl(&self) -> io::Result<()> {
        self.0.write_all_at(&1_u64.to_le_bytes(), 0)
    }
}

impl Drop for WriterLock {
    fn drop(&mut self) {
        // Closing is not enough to unlock: a child that another thread is forking briefly holds a copy of the
        // descriptor.
        let _ = self.0.unlock();
    }
}

impl ValueFile {
    /// Writes and syncs a new, unstamped file. The returned guard locks it against [`ValueFile::lock_if_abandoned`].
    pub(super) fn create(path: &Path, version: Version, value: &[u8], ttl: Option<Duration>) -> io::Result<WriterLock> {
        let ttl_ms = ttl.map_or(NO_TTL, |ttl| ttl.as_millis() as u64);
        let checked = [&ttl_ms.to_le_bytes(), value].concat();
        let mut contents = Vec::with_capacity(HEADER_BYTES + value.len());
        contents.put_u64_le(UNSTAMPED);
        contents.put_u64_le(xxh3_64_with_seed(&checked, version.0));
        contents.put_slice(&checked);
        let mut file = in_turn(|| File::create_new(path))?;
        file.lock_shared()?;
        file.write_all(&contents)?;
        file.sync_data().map(|()| WriterLock(file))
    }

    /// Locks a file if its writer has finished or died. An empty file is skipped, since its writer may be about to lock
    /// it.
    pub(super) fn lock_if_abandoned(path: &Path) -> Option<File> {
        File::open(path).ok().filter(|file| file.metadata().is_ok_and(|it| it.len() > 0) && file.try_lock().is_ok())
    }

    pub(super) fn read(path: &Path, version: Version) -> io::Result<Self> {
        let damaged = || io::Error::new(ErrorKind::InvalidData, format!("{} fails its checksum", path.display()));
        let mut contents = Bytes::from(fs::read(path)?);
        if contents.len() < HEADER_BYTES {
            return Err(damaged());
        }
        let (stamp_ms, checksum) = (contents.get_u64_le(), contents.get_u64_le());
        if checksum != xxh3_64_with_seed(&contents, version.0) {
            return Err(damaged());
        }
        Ok(Self { stamp_ms, ttl_ms: contents.get_u64_le(), value: contents })
    }

    pub(super) fn stamp(path: &Path) -> io::Result<()> {
        File::options().write(true).open(path)?.write_all(&uptime_ms()?.to_le_bytes())
    }

    pub(super) fn is_stamped(&self) -> bool {
        self.stamp_ms != UNSTAMPED
    }

    /// Whether the ttl has passed. A timestamp far in the future is from before the last reboot, and has expired too.
    pub(super) fn has_expired(&self, path: &Path, version: Version) -> io::Result<bool> {
        let seems_expired = self.ttl_ms != NO_TTL && uptime_ms()?.abs_diff(self.stamp_ms) > self.ttl_ms;
        // This process may have been paused since it read the file, while the lease's holder went on renewing.
        Ok(seems_expired && Self::read(path, version)?.stamp_ms == self.stamp_ms)
    }
}

/// The time since boot. It is the same for all of the machine's processes, and unaffected when the date is set.
pub(super) fn uptime_ms() -> io::Result<u64> {
    let text = fs::read_to_string("/proc/uptime").ok();
    let seconds: Option<f64> = text.and_then(|text| text.split(' ').next()?.parse().ok());
    let seconds = seconds.ok_or_else(|| io::Error::other("cannot read the time from /proc/uptime"))?;
    Ok((seconds * 1000.0) as u64)
}
