//! Reads the small files of a log, on a disk or in an object store. A *place* is a full path or a URL. Every call blocks.

use std::fs;
use std::io::{ErrorKind, Read};
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_model::Failure;
use object_store::ObjectStoreExt;

use super::refusal;
use crate::objects::{self, Address, found};
use crate::tables::files::{FileEntry, Folder, unlistable, unreadable};
use crate::tables::transactional;

/// The whole of a file.
pub(super) fn read(place: &str) -> Result<Bytes, Failure> {
    let Some(address) = Address::parse(place)? else {
        let (path, mut bytes) = (Path::new(place), Vec::new());
        let read = crate::secrets::open(path).and_then(|mut file| file.read_to_end(&mut bytes));
        return read.map(|_| bytes.into()).map_err(|error| unreadable(path, &error));
    };
    objects::wait(async move {
        let attempt = || async {
            let bytes = async { address.store().get(address.key()).await?.bytes().await };
            found(bytes.await).map_err(|error| address.failure("read", error))
        };
        address.read_request(0, attempt).await?.ok_or_else(|| Failure::file_gone(&address))
    })
}

/// A part of the file that a log at `root` knows by this `path`.
pub(super) fn read_range(root: &str, path: &str, range: Range<u64>) -> Result<Bytes, Failure> {
    let place = join(root, path);
    let entry = look_up(&place)?.ok_or_else(|| Failure::file_gone(&place))?;
    let file = Folder::at(root).open(&entry)?;
    file.read(range.start, range.end.saturating_sub(range.start) as usize).map_err(|error| file.failure(error))
}

/// A file's size and fingerprint, if it exists.
pub(super) fn look_up(place: &str) -> Result<Option<FileEntry>, Failure> {
    let facts = match Address::parse(place)? {
        Some(address) => {
            objects::wait(async move { address.head().await })?.map(|it| (it.size, objects::fingerprint_of(&it)))
        }
        None => match fs::metadata(place) {
            Ok(file) => Some((file.len(), Folder::default().fingerprint_of(&file))),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => return Err(unreadable(Path::new(place), &error)),
        },
    };
    Ok(facts.map(|(size_bytes, fingerprint)| FileEntry {
        path: place.to_owned(),
        size_bytes,
        fingerprint,
        logged: None,
    }))
}

/// The files in a folder whose names are wanted, and when each was written.
pub(super) fn list(folder: &str, is_wanted: fn(&str) -> bool) -> Result<Vec<(String, DateTime<Utc>)>, Failure> {
    if let Some(address) = Address::parse(folder)? {
        return objects::wait(async move {
            let objects = address.list_flat().await?;
            let named = objects.iter().map(|object| (address.path_to(object).to_owned(), object.last_modified));
            Ok(named.filter(|(name, _)| is_wanted(name)).collect())
        });
    }
    let entries = fs::read_dir(folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let describe = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok().filter(|name| is_wanted(name))?;
        Some((name, entry.metadata().and_then(|file| file.modified()).map(Into::into).unwrap_or_default()))
    };
    Ok(entries.map_err(|error| unlistable(Path::new(folder), &error))?.into_iter().filter_map(describe).collect())
}

/// Whether `root` has a `folder` with such an entry.
pub(super) fn has_any(root: &str, folder: &'static str, is_entry: fn(&str) -> bool) -> Result<bool, Failure> {
    let Some(root) = Address::parse(root)? else {
        return transactional::has_entry_on_disk(&Path::new(root).join(folder), is_entry);
    };
    objects::wait(async move {
        // HDFS refuses to look below a file.
        let is_file = root.has_folders() && root.head().await?.is_some();
        Ok(!is_file && transactional::has_entry_in_store(&root.join(folder)?, is_entry).await?)
    })
}

/// A URI that has no escapes, as a place.
pub(super) fn of_uri(uri: &str) -> String {
    match (uri.strip_prefix("file:"), uri.split_once("://")) {
        (Some(path), _) => format!("/{}", path.trim_matches('/')),
        (None, Some(("s3a" | "s3n", key))) => format!("s3://{}", key.trim_end_matches('/')),
        _ => uri.trim_end_matches('/').to_owned(),
    }
}

/// The path by which an index knows the file at `uri`, which a log at `root` names. The log may have been moved there
/// from `written_root`, with the files below that.
pub(super) fn path_of(uri: &str, written_root: &str, root: &str) -> Result<String, Failure> {
    let place = of_uri(uri);
    match place.strip_prefix(written_root).and_then(|below| below.strip_prefix('/')) {
        Some(below) => Ok(below.trim_start_matches('/').to_owned()),
        // Whoever can write to a bucket must not thereby read the nodes' disks.
        None if place.contains("://") != root.contains("://") => {
            Err(refusal(root, format!("its log names {uri}, which is in another kind of store")))
        }
        None => Ok(place),
    }
}

/// The reverse of [`path_of`].
pub(super) fn join(root: &str, path: &str) -> String {
    Folder::at(root).join(path).to_string_lossy().into_owned()
}
