//! Finds a table's files, on disk or in an object store, and later checks that they are still as they were found.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use firstlight_model::Failure;
use object_store::ObjectMeta;
use rayon::prelude::*;
use walkdir::WalkDir;

use super::files::{FileEntry, Folder, changed, unlistable, unreadable};
use super::names::{is_hidden, natural_order};
use super::transactional;
use crate::objects::{self, Address, Version, stamp_of};
use crate::output::{CLAIM, SUCCESS};

/// Linux stamps files by a clock that ticks at least this often.
const FILE_CLOCK_TICK: Duration = Duration::from_millis(10);

type Listed = (Folder, Vec<FileEntry>);

impl Folder {
    /// The files at or below a user's `path` that are not hidden, in natural order.
    pub fn list(path: &str) -> Result<Listed, Failure> {
        let (folder, mut files) = match Address::parse(path)? {
            Some(address) => objects::wait(list_in_store(address))?,
            None => list_on_disk(Path::new(path))?,
        };
        files.par_sort_unstable_by(|a, b| natural_order(&a.path, &b.path));
        Ok((folder, files))
    }

    /// The one file at `path`, which Firstlight wrote itself.
    pub fn list_managed(path: &str) -> Result<Listed, Failure> {
        match Address::parse(path)? {
            Some(address) => objects::wait(one_object(address, true)),
            None => one_file(Path::new(path), true),
        }
    }

    /// Fails if any of `files` has changed or gone since it was listed. It blocks.
    pub fn check(&self, files: &[FileEntry]) -> Result<(), Failure> {
        let Some(root) = Address::parse(&self.path.to_string_lossy())? else {
            return files.iter().try_for_each(|file| {
                let path = self.path_of(file);
                let now = fs::metadata(&path).map_err(|error| unreadable(&path, &error))?;
                let is_unchanged = (now.len(), self.stamp_of(&now)) == (file.size_bytes, file.stamp);
                if is_unchanged { Ok(()) } else { Err(changed(&path)) }
            });
        };
        // A listing gives a thousand ETags for one request. But a table of one file may lie among any number of others.
        let (folder, lone) = (root.clone(), if let [file] = files { Some(root.join(&file.path)?) } else { None });
        let objects = objects::wait(async move {
            match lone {
                Some(object) => object.head().await.map(Vec::from_iter),
                None => folder.list().await,
            }
        })?;
        let by_path: HashMap<_, _> = objects.iter().map(|object| (root.path_to(object), object)).collect();
        files.iter().try_for_each(|file| {
            let version = Version::new(root.join(&file.path)?, file.size_bytes, file.stamp, None);
            version.compare(by_path.get(file.path.as_str()).copied())
        })
    }

    fn entry(&self, path: &Path) -> Result<FileEntry, Failure> {
        let metadata = fs::metadata(path).map_err(|error| unlistable(path, &error))?;
        let Some(below) = path.strip_prefix(&self.path).ok().and_then(Path::to_str) else {
            return Err(Failure::Permanent(format!("the name of {} is not UTF-8: rename it", path.display())));
        };
        Ok(FileEntry { path: below.to_owned(), size_bytes: metadata.len(), stamp: self.stamp_of(&metadata) })
    }
}

async fn list_in_store(root: Address) -> Result<Listed, Failure> {
    let (url, objects) = (root.to_string(), root.list().await?);
    if objects.is_empty() {
        return one_object(root, false).await;
    }
    let paths = || objects.iter().map(|object| root.path_to(object));
    let folders_with = |name| paths().filter_map(move |path| path.strip_suffix(name)).collect::<BTreeSet<_>>();
    if let Some(unfinished) = folders_with(CLAIM).difference(&folders_with(SUCCESS)).next() {
        return Err(Failure::Permanent(format!("a job is still writing {url}/{unfinished}: wait for it to finish")));
    }
    paths().try_for_each(|path| transactional::check_path(&url, up_to_first_hidden_name(path)))?;
    transactional::check_above_in_store(&root).await?;
    let shown = paths().zip(&objects).filter(|(path, _)| !path.split('/').any(is_hidden));
    let files = shown.map(|(path, object)| entry_of_object(path, object)).collect();
    Ok((Folder { path: url.into(), is_managed: false }, files))
}

/// What lies inside a hidden folder is no part of the table, whatever it is.
fn up_to_first_hidden_name(path: &str) -> &str {
    let mut length = 0;
    for name in path.split_inclusive('/') {
        length += name.len();
        if is_hidden(name) {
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
    Ok((Folder { path: folder.into(), is_managed }, vec![entry_of_object(name, &object)]))
}

fn entry_of_object(path: &str, object: &ObjectMeta) -> FileEntry {
    FileEntry { path: path.to_owned(), size_bytes: object.size, stamp: stamp_of(object) }
}

fn list_on_disk(root: &Path) -> Result<Listed, Failure> {
    if !root.is_absolute() {
        return Err(Failure::Permanent(format!("the table's path {root:?} is not absolute: give it in full")));
    }
    let listed = if fs::metadata(root).map_err(|error| unlistable(root, &error))?.is_dir() {
        let folder = Folder { path: root.to_owned(), is_managed: false };
        let files = walk(root)?.par_iter().map(|path| folder.entry(path)).collect::<Result<_, _>>()?;
        (folder, files)
    } else {
        one_file(root, false)?
    };
    // A second write within the tick of the first leaves the stamp as it was. Nothing is read until that tick is over.
    std::thread::sleep(FILE_CLOCK_TICK);
    Ok(listed)
}

fn one_file(path: &Path, is_managed: bool) -> Result<Listed, Failure> {
    let folder = Folder { path: path.parent().unwrap_or(path).to_owned(), is_managed };
    let file = folder.entry(path)?;
    Ok((folder, vec![file]))
}

fn walk(root: &Path) -> Result<Vec<PathBuf>, Failure> {
    transactional::check_above(root)?;
    let (mut walk, mut paths) = (WalkDir::new(root).min_depth(1).follow_links(true).into_iter(), Vec::new());
    while let Some(found) = walk.next() {
        let found = found.map_err(|error| {
            let path = error.path().unwrap_or(root).to_owned();
            unlistable(&path, &error.into_io_error().unwrap_or(io::Error::other("links loop")))
        })?;
        let below = found.path().strip_prefix(root).unwrap_or(found.path());
        transactional::check_path(&root.to_string_lossy(), &below.to_string_lossy())?;
        match (is_hidden(&found.file_name().to_string_lossy()), found.file_type()) {
            (true, kind) if kind.is_dir() => walk.skip_current_dir(),
            (false, kind) if kind.is_dir() && found.path_is_symlink() => transactional::check_above(found.path())?,
            (false, kind) if kind.is_file() => paths.push(found.into_path()),
            _ => {}
        }
    }
    Ok(paths)
}
