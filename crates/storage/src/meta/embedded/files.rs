//! A lock-free, linearizable key-value store in a folder: a process can freeze or die between any two system calls
//! without blocking any other.
//!
//! ```text
//! keys/GROUP/KEY/VERSION    the key's head: an empty file, and the only one in its folder
//! values/VERSION            what that version holds, durable before any head names it
//! ```
//!
//! Each write takes effect in one atomic call, which fails unless the key is as expected:
//!
//! - An update renames the head from the expected version to the new one.
//! - A deletion unlinks the head of the expected version.
//! - A creation renames a prepared folder onto the key's, which works only if that is missing or empty.
//!
//! Versions are random, so a head's name never comes back, and a writer that wakes from a long freeze simply fails.
//!
//! A change is visible a moment before it is durable. So a writer marks its value as durable with a timestamp (*stamps*
//! it), or removes the emptied folder, only after syncing. A reader that finds this step undone completes it for the
//! writer before reporting anything, as in the "helping" of lock-free algorithms.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use super::value_file::{ValueFile, in_turn};
use crate::durable::{create_folder, sync_folder};
use crate::meta::{Entry, Listing, Put, Version};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// The group of keys that have no slash. Its name cannot clash with an escaped segment.
const TOP_GROUP: &str = "@top";

pub(super) struct KeyFiles {
    root: PathBuf,
}

impl KeyFiles {
    pub(super) fn open(root: &Path) -> io::Result<Self> {
        for folder in ["keys", "values", "watches"] {
            create_folder(&root.join(folder))?;
        }
        // Another process may have made these a moment ago, and not yet have synced them.
        sync_folder(root)?;
        Ok(Self { root: root.to_owned() })
    }

    pub(super) fn root(&self) -> &Path {
        &self.root
    }

    pub(super) fn get(&self, key: &str) -> io::Result<Option<Entry>> {
        let folder = self.key_folder(key);
        loop {
            let Some(version) = head_of(&folder)? else {
                if sync_deletion(&folder)? {
                    return Ok(None);
                }
                continue;
            };
            let Some(file) = if_found(ValueFile::read(&self.value_path(version), version))? else {
                // If the head still names the version, its file is really lost. Otherwise a writer has just replaced
                // it.
                if head_path(&folder, version).try_exists()? {
                    return Err(io::Error::new(ErrorKind::InvalidData, "its value's file is missing"));
                }
                continue;
            };
            // The writer has not synced yet, so do that for it. Only a stamped value has a lease time to check.
            if !file.is_stamped() {
                sync_whole_path(&folder)?;
                self.stamp(version)?;
            } else if if_found(file.has_expired(&self.value_path(version), version))?.unwrap_or(true) {
                self.remove(&folder, version)?;
                continue;
            }
            return Ok(Some(Entry { value: file.value, version }));
        }
    }

    /// Compare-and-swap. A key written with a `ttl` is deleted by the first reader to find that it has expired.
    pub(super) fn put_if(
        &self,
        key: &str,
        expected: Option<Version>,
        value: &[u8],
        ttl: Option<Duration>,
    ) -> io::Result<Put> {
        let version = Version(rand::random());
        let path = self.value_path(version);
        // The value must be durable before a head can name it. The guard protects it from garbage collection until
        // then.
        let in_progress = ValueFile::create(&path, version, value, ttl)
            .and_then(|file| sync_folder(&self.root.join("values")).map(|()| file))
            .inspect_err(|_| discard(&path))?;
        let written = match expected {
            Some(expected) => self.update(key, expected, version)?,
            None => self.create(key, version)?,
        };
        if !written {
            discard(&path);
            return Ok(Put::Conflict);
        }
        if ttl.is_some() { self.stamp(version) } else { in_progress.stamp_without_ttl() }?;
        Ok(Put::Written(version))
    }

    pub(super) fn delete_if(&self, key: &str, expected: Version) -> io::Result<bool> {
        let deleted = self.remove(&self.key_folder(key), expected)?;
        if !deleted {
            self.sync_conflict(key)?;
        }
        Ok(deleted)
    }

    /// Restarts the ttl of `version`, and says whether `key` still holds it.
    pub(super) fn renew(&self, key: &str, version: Version) -> io::Result<bool> {
        self.stamp(version)?;
        head_path(&self.key_folder(key), version).try_exists()
    }

    pub(super) fn list(&self, prefix: &str) -> io::Result<Listing> {
        let keys = self.root.join("keys");
        let groups = if prefix.contains('/') { vec![group_of(prefix)] } else { names_in(&keys)? };
        let mut listing = Listing::new();
        for group in groups {
            for name in names_in(&keys.join(group))? {
                let key = percent_decode_str(&name).decode_utf8_lossy();
                if key.starts_with(prefix)
                    && let Some(entry) = self.get(&key)?
                {
                    listing.insert(key.into_owned(), entry);
                }
            }
        }
        Ok(listing)
    }

    /// Deletes the unreferenced values that dead writers left. A writer that is only frozen still has its value locked.
    pub(super) fn collect_garbage(&self) -> io::Result<()> {
        let mut unnamed: HashSet<String> = names_in(&self.root.join("values"))?.into_iter().collect();
        for group in names_in(&self.root.join("keys"))?.iter().map(|group| self.root.join("keys").join(group)) {
            for key in names_in(&group)? {
                head_of(&group.join(key))?.map(|version| unnamed.remove(&name_of(version)));
            }
        }
        let versions = unnamed.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()).map(Version);
        let locked: Vec<_> =
            versions.filter_map(|it| Some((it, ValueFile::lock_if_abandoned(&self.value_path(it))?))).collect();
        if locked.is_empty() {
            return Ok(());
        }
        // With the files locked, no head can start to refer to them. But one may have since the first scan, so list
        // again. Listing also makes the heads durable.
        let named: HashSet<Version> = self.list("")?.values().map(|entry| entry.version).collect();
        locked.iter().filter(|(it, _)| !named.contains(it)).for_each(|(it, _)| discard(&self.value_path(*it)));
        Ok(())
    }

    /// The file through which the watchers of `prefix` share what they saw.
    pub(super) fn digest_path(&self, prefix: &str) -> PathBuf {
        self.root.join("watches").join(format!("{}.notice", escape(prefix)))
    }

    fn update(&self, key: &str, expected: Version, version: Version) -> io::Result<bool> {
        let folder = self.key_folder(key);
        if if_found(fs::rename(head_path(&folder, expected), head_path(&folder, version)))?.is_none() {
            self.sync_conflict(key)?;
            return Ok(false);
        }
        // The folder is gone if the key has already been deleted again.
        if_found(sync_folder(&folder))?;
        discard(&self.value_path(expected));
        Ok(true)
    }

    fn create(&self, key: &str, version: Version) -> io::Result<bool> {
        let folder = self.key_folder(key);
        fs::create_dir_all(self.root.join("keys").join(group_of(key)))?;
        let prepared = in_turn(|| tempfile::tempdir_in(self.root.join("values")))?;
        File::create(head_path(prepared.path(), version))?;
        loop {
            match in_turn(|| fs::rename(prepared.path(), &folder)) {
                Ok(()) => break,
                Err(error) if !is_occupied(&error) => return Err(error),
                Err(_) if self.get(key)?.is_some() => return Ok(false),
                // The key that was in the way has expired or been deleted.
                Err(_) => {}
            }
        }
        let _moved = prepared.keep();
        sync_whole_path(&folder)?;
        Ok(true)
    }

    fn remove(&self, folder: &Path, version: Version) -> io::Result<bool> {
        if if_found(fs::remove_file(head_path(folder, version)))?.is_none() {
            return Ok(false);
        }
        if !sync_deletion(folder)? {
            // The key has been created again, in a new folder, so it is that folder which must be durable.
            sync_whole_path(folder)?;
        }
        discard(&self.value_path(version));
        Ok(true)
    }

    /// Reporting a conflict reveals another's write, so that write must be made durable first. Reading the key does so.
    fn sync_conflict(&self, key: &str) -> io::Result<()> {
        self.get(key).map(drop)
    }

    /// Marks a version as durable, and restarts its ttl. A value that has been replaced meanwhile is ignored.
    fn stamp(&self, version: Version) -> io::Result<()> {
        if_found(ValueFile::stamp(&self.value_path(version))).map(drop)
    }

    fn key_folder(&self, key: &str) -> PathBuf {
        self.root.join("keys").join(group_of(key)).join(escape(key))
    }

    fn value_path(&self, version: Version) -> PathBuf {
        self.root.join("values").join(name_of(version))
    }
}

/// Makes a key's absence durable. Returns false if the key turns out to exist.
fn sync_deletion(folder: &Path) -> io::Result<bool> {
    if if_found(sync_folder(folder))?.is_none() {
        return Ok(true);
    }
    match if_found(fs::remove_dir(folder)) {
        Ok(_) => Ok(true),
        Err(error) if is_occupied(&error) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Syncs a key's folder, its group, and the folder of groups.
fn sync_whole_path(folder: &Path) -> io::Result<()> {
    folder.ancestors().take(3).try_for_each(|folder| if_found(sync_folder(folder)).map(drop))
}

/// Keys are grouped by their first segment, so that listing the nodes does not walk past every job.
fn group_of(key: &str) -> String {
    key.find('/').map_or_else(|| TOP_GROUP.to_owned(), |slash| escape(&key[..=slash]))
}

fn escape(text: &str) -> String {
    utf8_percent_encode(text, ESCAPED).to_string()
}

fn name_of(version: Version) -> String {
    format!("{:016x}", version.0)
}

fn head_path(folder: &Path, version: Version) -> PathBuf {
    folder.join(name_of(version))
}

fn head_of(folder: &Path) -> io::Result<Option<Version>> {
    let Some(head) = if_found(fs::read_dir(folder))?.and_then(|mut names| names.next()) else { return Ok(None) };
    let name = head?.file_name();
    let version = name.to_str().and_then(|name| u64::from_str_radix(name, 16).ok());
    let stray = || io::Error::new(ErrorKind::InvalidData, format!("its folder holds the stray file {name:?}"));
    version.map(|version| Some(Version(version))).ok_or_else(stray)
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let entries = if_found(fs::read_dir(folder))?.into_iter().flatten();
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// Deletes a value that no head refers to. A failure only wastes space.
fn discard(path: &Path) {
    // While the file is open, removing its name does not wait for its blocks to be freed.
    let _open = File::open(path);
    let _ = in_turn(|| fs::remove_file(path));
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// POSIX allows either error for a folder that is not empty.
fn is_occupied(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists)
}
