//! Lists a table's files, on disk or in an object store.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, Metadata};
use std::path::Path;

use firstlight_model::Failure;
use object_store::ObjectMeta;
use rayon::prelude::*;

use super::files::{FileEntry, Folder, unlistable};
use super::globs::Glob;
use super::names::{is_hidden, natural_order};
use super::walk::{FILE_CLOCK_TICK, Threads, files_below};
use super::{stamps, transactional};
use crate::objects::{self, Address, fingerprint_of};
use crate::output::{CLAIM, SUCCESS};

/// A store returns at most so many names for one request.
const PAGE_OBJECTS: usize = 1000;

/// A listing that still loses names after so many is of a long deletion. Waiting for its end would keep new files out.
const STORE_LISTINGS_MAX: usize = 4;

type Listed = (Folder, Vec<FileEntry>);

impl Folder {
    /// The files at or below a user's `path`, which may be a glob, that are not hidden, in natural order.
    pub fn list(path: &str) -> Result<Listed, Failure> {
        let (root, glob) = Glob::split(path)?;
        let (folder, mut files) = match Address::parse(&root)? {
            Some(address) => objects::wait(list_in_store(address, glob))?,
            None => {
                let listed = list_on_disk(Path::new(&root), &glob, Threads::Pool)?;
                // A second write in the same clock tick as the first would leave the fingerprint unchanged. Wait out
                // the tick, so that any write after the first read is detected.
                std::thread::sleep(FILE_CLOCK_TICK);
                listed
            }
        };
        files.par_sort_unstable_by(|a, b| natural_order(&a.path, &b.path));
        Ok((folder, files))
    }

    /// The same files in no order, with the fewest requests and threads, for a table that has few.
    pub async fn list_few(path: String) -> Result<Vec<FileEntry>, Failure> {
        let (root, glob) = Glob::split(&path)?;
        let listed = match Address::parse(&root)? {
            Some(root) => {
                objects::start(async move {
                    files_among(&root, &glob, settled(&root, root.has_folders(), || root.list_flat()).await?).await
                })
                .await
            }
            None => objects::blocking(move || list_on_disk(Path::new(&root), &glob, Threads::One)).await,
        };
        listed.map(|(_, files)| files)
    }

    /// Lists the single file at `path`, which Firstlight wrote itself.
    pub fn list_managed(path: &str) -> Result<Listed, Failure> {
        match Address::parse(path)? {
            Some(address) => objects::wait(one_object(address, true)),
            None => one_file(Path::new(path), true),
        }
    }

    pub(super) fn entry(&self, path: &Path, metadata: &Metadata) -> Result<FileEntry, Failure> {
        if !metadata.is_file() {
            return Err(Failure::Permanent(format!(
                "{} is a pipe or a device, and input must be read more than once: save it as a file first",
                path.display()
            )));
        }
        let Some(below) = path.strip_prefix(&self.path).ok().and_then(Path::to_str) else {
            return Err(Failure::Permanent(format!("the name of {} is not UTF-8: rename it", path.display())));
        };
        Ok(FileEntry {
            path: below.to_owned(),
            size_bytes: metadata.len(),
            fingerprint: self.fingerprint_of(metadata),
            logged: None,
        })
    }
}

async fn list_in_store(root: Address, glob: Glob) -> Result<Listed, Failure> {
    let objects = settled(&root, true, || root.list()).await?;
    let is_folder = !objects.is_empty();
    let listed = files_among(&root, &glob, objects).await?;
    if is_folder {
        transactional::check_above_in_store(&root).await?;
    }
    Ok(listed)
}

/// The objects below `root`, by a `list` that takes a request for each page, and perhaps one for each folder.
///
/// A listing of several requests misses a file that is moved from a later one into an earlier one. The listing before it
/// had that file, so one is believed if it has all the names of the one before.
async fn settled<Listing: Future<Output = Result<Vec<ObjectMeta>, Failure>>>(
    root: &Address,
    is_by_folder: bool,
    list: impl Fn() -> Listing,
) -> Result<Vec<ObjectMeta>, Failure> {
    let mut objects = list().await?;
    if objects.len() < PAGE_OBJECTS && !(is_by_folder && objects.iter().any(|it| root.path_to(it).contains('/'))) {
        return Ok(objects);
    }
    for _ in 1..STORE_LISTINGS_MAX {
        let earlier = std::mem::replace(&mut objects, list().await?);
        let names = HashSet::<_>::from_iter(objects.iter().map(|it| root.path_to(it)));
        let is_accounted_for = |path: &str| names.contains(path) || path.split_inclusive('/').any(is_hidden_in_key);
        if earlier.iter().all(|it| is_accounted_for(root.path_to(it))) {
            break;
        }
    }
    Ok(objects)
}

/// A table's files, given the `objects` below its `root`.
async fn files_among(root: &Address, glob: &Glob, objects: Vec<ObjectMeta>) -> Result<Listed, Failure> {
    // Nothing below the prefix means that the address names one object, or nothing.
    let (folder, mut files) = if objects.is_empty() && glob.takes_all() {
        one_object(root.clone(), false).await?
    } else {
        visible_objects(root, glob, &objects)?
    };
    stamps::add(&folder.address().unwrap_or(root.clone()), &mut files).await?;
    Ok((folder, files))
}

fn visible_objects(root: &Address, glob: &Glob, objects: &[ObjectMeta]) -> Result<Listed, Failure> {
    let url = root.to_string();
    let is_reached = |object: &&ObjectMeta| {
        Path::new(up_to_first_hidden_name(root.path_to(object))).parent().is_none_or(|it| glob.enters(it))
    };
    let objects = Vec::from_iter(objects.iter().filter(is_reached));
    let paths = || objects.iter().map(|object| root.path_to(object));
    let folders_with = |name| paths().filter_map(move |path| path.strip_suffix(name)).collect::<BTreeSet<_>>();
    // An object store has no atomic rename, so a job's output is visible before it is complete.
    if let Some(unfinished) = folders_with(CLAIM).difference(&folders_with(SUCCESS)).next() {
        return Err(Failure::Permanent(format!("a job is still writing {url}/{unfinished}: wait for it to finish")));
    }
    paths().try_for_each(|path| transactional::check_path(&url, up_to_first_hidden_name(path)))?;
    let shown = paths()
        .zip(&objects)
        .filter(|(path, _)| !path.split_inclusive('/').any(is_hidden_in_key) && glob.takes(Path::new(path)));
    let files = shown.map(|(path, object)| entry_of_object(path, object)).collect();
    Ok((Folder::at(url), files))
}

/// Whether one name of a key is hidden. That of a folder comes with its slash.
fn is_hidden_in_key(name: &str) -> bool {
    is_hidden(name, name.ends_with('/'))
}

/// Truncates `path` after its first hidden component. Nothing inside a hidden folder is part of the table.
fn up_to_first_hidden_name(path: &str) -> &str {
    let mut length = 0;
    for name in path.split_inclusive('/') {
        length += name.len();
        if is_hidden_in_key(name) {
            break;
        }
    }
    &path[..length]
}

async fn one_object(address: Address, is_managed: bool) -> Result<Listed, Failure> {
    let url = address.to_string();
    let missing = || Failure::Permanent(format!("cannot list {url}: nothing is there: check the path"));
    let object = if address.key().is_root() { None } else { address.head().await? }.ok_or_else(missing)?;
    let (folder, name) = url.rsplit_once('/').ok_or_else(missing)?;
    Ok((Folder { is_managed, ..Folder::at(folder) }, vec![entry_of_object(name, &object)]))
}

fn entry_of_object(path: &str, object: &ObjectMeta) -> FileEntry {
    FileEntry { path: path.to_owned(), size_bytes: object.size, fingerprint: fingerprint_of(object), logged: None }
}

fn list_on_disk(root: &Path, glob: &Glob, threads: Threads) -> Result<Listed, Failure> {
    if !root.is_absolute() {
        return Err(Failure::Permanent(format!("the table's path {root:?} is not absolute: give it in full")));
    }
    if !fs::metadata(root).map_err(|error| unlistable(root, &error))?.is_dir() {
        return one_file(root, false);
    }
    let folder = Folder::at(root);
    let files = files_below(&folder, glob, threads)?;
    Ok((folder, files))
}

fn one_file(path: &Path, is_managed: bool) -> Result<Listed, Failure> {
    let folder = Folder { is_managed, ..Folder::at(path.parent().unwrap_or(path)) };
    let file = folder.entry(path, &fs::metadata(path).map_err(|error| unlistable(path, &error))?)?;
    Ok((folder, vec![file]))
}
