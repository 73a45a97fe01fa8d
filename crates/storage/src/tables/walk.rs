//! Lists the files below a folder on a disk, while writers may be changing it.
//!
//! One pass is not atomic: it misses a file that is moved from a folder which it has yet to read into one which it has read.
//! So each further pass reads again the folders that have changed since, and a pass that finds none ends the listing. What
//! it holds is then the tree as it was at one moment.
//!
//! A tree may never be that still. Its listing is believed once no file has gone missing for many passes.

use std::collections::{HashMap, HashSet};
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use firstlight_model::Failure;
use rayon::prelude::*;

use super::files::{FileEntry, Folder, unlistable};
use super::globs::Glob;
use super::inspection::in_parallel;
use super::names::{is_hidden, is_known_not_to_be_data};
use super::transactional;

/// The coarsest resolution of file timestamps on Linux.
pub(super) const FILE_CLOCK_TICK: Duration = Duration::from_millis(10);

/// A file that so many passes have not found was deleted, and is not on its way to another name.
const CALM_PASSES: usize = 64;
const PASSES_MAX: usize = 512;
/// Large folders that keep changing get only this long, and so many passes at least.
const PATIENCE: Duration = Duration::from_secs(1);
const PASSES_MIN: usize = 3;

/// Whether a listing looks at its files one by one, or on the caller's pool of threads.
#[derive(Clone, Copy)]
pub(super) enum Threads {
    One,
    Pool,
}

/// A folder's inode and ctime. Adding, removing or renaming anything in it changes them.
type Stamp = (u64, SystemTime);

/// One folder, as a pass read it.
#[derive(Default)]
struct Directory {
    /// From before the read. `None` if it was so recent that another change might leave it the same.
    stamp: Option<Stamp>,
    folders: Vec<PathBuf>,
    files: Vec<ListedFile>,
}

struct ListedFile {
    entry: FileEntry,
    inode: u64,
    modified: Option<SystemTime>,
}

/// The paths and inodes of a folder's files, before they are looked at.
type Names = Vec<(PathBuf, u64)>;

struct Walk<'a> {
    root: &'a Folder,
    glob: &'a Glob,
    threads: Threads,
    directories: HashMap<PathBuf, Directory>,
    has_links: bool,
    /// By inode, the files that have gone missing, and in which pass.
    missing: HashMap<u64, (ListedFile, usize)>,
    /// The same for the files that went between the read of their folder and the look at them.
    glimpsed: HashMap<u64, usize>,
    saw_move: bool,
}

/// The visible files below `root` that `glob` takes, in no order. Fails on any sign of a transactional table format.
pub(super) fn files_below(root: &Folder, glob: &Glob, threads: Threads) -> Result<Vec<FileEntry>, Failure> {
    let path = &root.path;
    // Opening a file is checked too, but even the names in a protected folder are not for a job to list.
    path.canonicalize().and_then(|path| crate::secrets::check(&path)).map_err(|error| unlistable(path, &error))?;
    transactional::check_above(path)?;
    let (directories, missing, glimpsed) = Default::default();
    let mut walk = Walk { root, glob, threads, directories, has_links: false, missing, glimpsed, saw_move: false };
    walk.settle()?;
    let files = walk.directories.into_values().flat_map(|it| it.files).map(|file| file.entry).collect();
    if walk.has_links { without_duplicates(root, files) } else { Ok(files) }
}

impl Walk<'_> {
    /// Makes passes until what they have found can be believed.
    fn settle(&mut self) -> Result<(), Failure> {
        let began = Instant::now();
        for pass in 1..=PASSES_MAX {
            if !self.read_changes(pass)? || self.is_calm(pass, CALM_PASSES) {
                return Ok(());
            }
            if pass >= PASSES_MIN && began.elapsed() > PATIENCE {
                if self.is_calm(pass, pass / 2) {
                    return Ok(());
                }
                break;
            }
        }
        if self.saw_move {
            let path = self.root.path.display();
            return Err(Failure::Transient(format!("cannot list {path}: its files keep being moved")));
        }
        // A long deletion is under way. Waiting for its end would keep new files out.
        Ok(())
    }

    /// Whether so many `passes` have lost no file, and none is listed under both its old and its new name.
    fn is_calm(&self, pass: usize, passes: usize) -> bool {
        let mut by_inode = HashMap::new();
        // Links to one file have one fingerprint, which a rename changes.
        let was_renamed = |one: &ListedFile, other: &ListedFile| {
            one.modified == other.modified && one.entry.fingerprint != other.entry.fingerprint
                || [one, other].iter().any(|file| has_vanished(&self.root.path_of(&file.entry)))
        };
        let mut files = self.directories.values().flat_map(|directory| &directory.files);
        pass >= passes
            && self
                .missing
                .values()
                .map(|(_, since)| since)
                .chain(self.glimpsed.values())
                .all(|since| since + passes <= pass)
            && !files.any(|file| by_inode.insert(file.inode, file).is_some_and(|twin| was_renamed(twin, file)))
    }

    /// Reads the folders that are new or have changed, and returns whether there were any.
    fn read_changes(&mut self, pass: usize) -> Result<bool, Failure> {
        let mut outdated = std::mem::take(&mut self.directories);
        let (mut pending, mut read, mut has_changed) = (vec![self.root.path.clone()], Vec::new(), false);
        while let Some(path) = pending.pop() {
            let stamp = fs::metadata(&path).ok().and_then(|metadata| stamp_of(&metadata));
            let is_unchanged = stamp.is_some() && outdated.get(&path).is_some_and(|known| known.stamp == stamp);
            has_changed |= !is_unchanged;
            let directory = match is_unchanged.then(|| outdated.remove(&path)).flatten() {
                Some(known) => known,
                None => match self.read_names(&path) {
                    Ok((folders, files)) => {
                        read.push((path.clone(), files));
                        Directory { stamp, folders, files: Vec::new() }
                    }
                    Err(_) if path != self.root.path && has_vanished(&path) => continue,
                    Err(failure) => return Err(failure),
                },
            };
            pending.extend_from_slice(&directory.folders);
            self.directories.insert(path, directory);
        }

        let former_files = outdated.into_values().flat_map(|directory| directory.files);
        let former_files = former_files.filter(|file| !is_known_not_to_be_data(&file.entry.path));
        self.missing.extend(former_files.map(|file| (file.inode, (file, pass))));
        for (files, (path, names)) in self.look_at(&read)?.into_iter().zip(read) {
            if files.len() < names.len() {
                self.note_glimpses(&names, &files, pass);
            }
            for file in &files {
                if let Some((former, _)) = self.missing.remove(&file.inode) {
                    // A new file may have been given the inode of a deleted one.
                    self.saw_move |= former.modified == file.modified && former.entry.path != file.entry.path;
                }
            }
            self.directories.entry(path).or_default().files = files;
        }
        Ok(has_changed)
    }

    fn note_glimpses(&mut self, names: &Names, found: &[ListedFile], pass: usize) {
        let found = HashSet::<_>::from_iter(found.iter().map(|file| self.root.path_of(&file.entry)));
        for (path, inode) in names {
            if !found.contains(path) && !is_known_not_to_be_data(&path.to_string_lossy()) {
                self.saw_move |= self.glimpsed.insert(*inode, pass).is_some();
            }
        }
    }

    /// The paths of the folders to enter in one `folder`, and of the files to take.
    fn read_names(&mut self, folder: &Path) -> Result<(Vec<PathBuf>, Names), Failure> {
        let (root, mut folders, mut files) = (&self.root.path, Vec::new(), Vec::new());
        for found in fs::read_dir(folder).map_err(|error| unlistable(folder, &error))? {
            let found = found.map_err(|error| unlistable(folder, &error))?;
            let path = found.path();
            let kind = found.file_type().and_then(|kind| match kind.is_symlink() {
                true => Ok((true, leads_to_folder(root, &path)?)),
                false => Ok((false, kind.is_dir())),
            });
            let (is_link, is_folder) = match kind {
                Err(_) if has_vanished(&path) => continue,
                kind => kind.map_err(|error| unlistable(&path, &error))?,
            };
            let below = path.strip_prefix(root).unwrap_or(&path);
            transactional::check_path(&root.to_string_lossy(), &below.to_string_lossy())?;
            self.has_links |= is_link;
            if is_hidden(&found.file_name().to_string_lossy(), is_folder) {
                continue;
            }
            if is_folder && self.glob.enters(below) {
                if is_link {
                    transactional::check_above(&path)?;
                }
                folders.push(path);
            } else if !is_folder && self.glob.takes(below) {
                files.push((path, found.ino()));
            }
        }
        Ok((folders, files))
    }

    /// The files of each folder that was `read`, but for those that have gone since.
    fn look_at(&self, read: &[(PathBuf, Names)]) -> Result<Vec<Vec<ListedFile>>, Failure> {
        let root = self.root;
        let look = |(path, _): &(PathBuf, u64)| match fs::metadata(path) {
            Ok(metadata) => {
                let (inode, modified) = (metadata.ino(), metadata.modified().ok());
                Some(root.entry(path, &metadata).map(|entry| ListedFile { entry, inode, modified }))
            }
            // A file may be moved away and back, so only a link that leads nowhere is an error.
            Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => None,
            Err(_) if has_vanished(path) => None,
            Err(error) => Some(Err(unlistable(path, &error))),
        };
        match self.threads {
            Threads::One => read.iter().map(|(_, paths)| paths.iter().filter_map(look).collect()).collect(),
            Threads::Pool => in_parallel(read, |(_, paths)| paths.par_iter().filter_map(look).collect()),
        }
    }
}

fn stamp_of(folder: &Metadata) -> Option<Stamp> {
    let changed = UNIX_EPOCH + Duration::new(folder.ctime().max(0) as u64, folder.ctime_nsec() as u32);
    let age = changed.elapsed().unwrap_or_else(|ahead| ahead.duration());
    (age > FILE_CLOCK_TICK).then_some((folder.ino(), changed))
}

/// Whether nothing is at `path` any more, not even a link that leads nowhere.
fn has_vanished(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Whether a `link` leads to a folder. Fails if that is one through which the link was reached from `root`.
fn leads_to_folder(root: &Path, link: &Path) -> io::Result<bool> {
    let target = fs::metadata(link)?;
    let is_target =
        |path: &Path| fs::metadata(path).is_ok_and(|it| (it.dev(), it.ino()) == (target.dev(), target.ino()));
    if target.is_dir() && link.ancestors().skip(1).take_while(|path| path.starts_with(root)).any(is_target) {
        return Err(io::Error::other("links loop"));
    }
    Ok(target.is_dir())
}

/// Leaves out the paths that lead through a link to a file which is also listed under its own name.
fn without_duplicates(root: &Folder, mut files: Vec<FileEntry>) -> Result<Vec<FileEntry>, Failure> {
    let resolve = |path: &Path| path.canonicalize().map_err(|error| unlistable(path, &error));
    files.sort_unstable_by(|a, b| Path::new(&a.path).cmp(Path::new(&b.path)));
    let (true_root, targets) = (resolve(&root.path)?, in_parallel(&files, |file| resolve(&root.path_of(file)))?);
    let is_direct = |file: &FileEntry, target: &Path| target.strip_prefix(&true_root) == Ok(Path::new(&file.path));
    let direct = files.iter().zip(&targets).filter(|(file, target)| is_direct(file, target));
    let direct: HashSet<_> = direct.map(|(_, target)| target).collect();
    let (mut kept, mut linked) = (Vec::new(), HashMap::new());
    for (file, target) in files.iter().zip(&targets) {
        if direct.contains(target) {
            kept.extend(is_direct(file, target).then(|| file.clone()));
        } else if let Some(other) = linked.insert(target, file) {
            // Their folders may set different partition values, so neither link can be preferred.
            return Err(Failure::Permanent(format!(
                "{} and {} lead to the same file, whose records would count twice: remove one link, or start its name \
                 with an underscore",
                root.path_of(other).display(),
                root.path_of(file).display()
            )));
        } else {
            kept.push(file.clone());
        }
    }
    Ok(kept)
}
