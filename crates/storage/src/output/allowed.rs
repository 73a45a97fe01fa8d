//! Restricts where jobs may write their output.
//!
//! Invariant: an admitted path is absolute, has no `..` or symbolic link, and lies strictly below an allowed folder.
//! Nothing exists there yet, and no folder above it is a finished output, whose readers would pick up the new files
//! too.

use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};

use firstlight_model::Failure;

use super::SUCCESS;
use crate::durable::create_folder;
use crate::objects::Address;

/// Linux opens no longer path. The checks visit every folder above a target, so their time grows faster than its length.
const PATH_BYTES_MAX: usize = 4096;

/// The folders that `--allow-output` names. Some may be URLs in object stores.
#[derive(Clone, Debug)]
pub struct AllowedOutputs {
    places: Vec<PathBuf>,
    reserved: Vec<PathBuf>,
}

impl AllowedOutputs {
    /// Resolves the allowed folders, creating local ones that are missing.
    pub fn open(folders: &[PathBuf]) -> Result<AllowedOutputs, Failure> {
        let open = |folder: &PathBuf| {
            if Address::parse(&folder.to_string_lossy())?.is_some() {
                return Ok(folder.clone());
            }
            let opened = create_folder(folder).and_then(|()| folder.canonicalize());
            opened
                .map_err(|error| Failure::Permanent(format!("cannot use --allow-output {}: {error}", folder.display())))
        };
        folders.iter().map(open).collect::<Result<_, _>>().map(|places| AllowedOutputs { places, reserved: Vec::new() })
    }

    /// Notes the local `folders` in which the node keeps its own files.
    pub fn reserving(self, folders: impl IntoIterator<Item = PathBuf>) -> AllowedOutputs {
        let reserved = folders.into_iter().filter_map(|folder| resolve(&std::path::absolute(folder).ok()?).ok());
        AllowedOutputs { reserved: reserved.collect(), ..self }
    }

    /// Whether an admitted `target` is in one of those.
    pub fn is_reserved(&self, target: &str) -> bool {
        self.reserved.iter().any(|folder| Path::new(target).starts_with(folder))
    }

    /// The canonical path of `target`, if a job may create it. Blocks while it queries an object store.
    pub fn admit(&self, target: &str) -> Result<String, Failure> {
        if target.len() > PATH_BYTES_MAX {
            return Err(Failure::Permanent(format!(
                "an output's path may have {PATH_BYTES_MAX} bytes: give a shorter one"
            )));
        }
        let refusal = |why: &str| Failure::Permanent(format!("cannot write to {target}: {why}"));
        let elsewhere = || {
            let places: Vec<_> = self.places.iter().map(|place| place.to_string_lossy()).collect();
            refusal(&match places.is_empty() {
                true => "this cluster lets jobs write nowhere; start it with --allow-output DIR".to_owned(),
                false => format!("--allow-output lets jobs write only below {}", places.join(" and ")),
            })
        };
        // Parsing an address creates a client for its store, which is never freed. So unknown stores are rejected
        // first.
        let store_of = |place: &str| Some(place.split_once("://")?.1.split('/').next()?.to_owned());
        let is_known =
            |store: String| self.places.iter().any(|place| store_of(&place.to_string_lossy()).as_ref() == Some(&store));
        if !target.starts_with('/') && store_of(target).is_some_and(|store| !is_known(store)) {
            return Err(elsewhere());
        }
        if let Some(address) = Address::parse(target)? {
            let places = self.places.iter().filter_map(|place| Address::parse(place.to_str()?).ok()?);
            let around = places.filter(|place| address.is_below(place));
            let outermost = around.min_by_key(|place| place.key().as_ref().len()).ok_or_else(elsewhere)?;
            if address.key().parts().skip(outermost.key().parts().count()).any(|name| name.as_ref() == SUCCESS) {
                return Err(named_like_the_marker(target));
            }
            if let Some(finished) = super::objects::finished_output_around(&address, &outermost)? {
                return Err(inside(target, finished));
            }
            if address.has_folders() {
                check_on_hdfs(&address)?;
            }
            return super::objects::check_vacant(&address).map(|()| address.to_string());
        }
        let path = Path::new(target);
        if !path.is_absolute() || path.components().any(|component| component == Component::ParentDir) {
            return Err(refusal("give a folder's full path, with no `..` in it"));
        }
        let is_allowed = |folder: &&Path| self.places.iter().any(|place| folder.starts_with(place));
        if is_allowed(&path)
            && let Some(failure) = resolve(path).err().and_then(|error| passing(path, &error))
        {
            return Err(failure);
        }
        // Every path outside gets the same refusal, which so tells nothing of the node's files.
        let nearest = path.ancestors().find_map(|folder| resolve(folder).ok());
        nearest.as_deref().filter(is_allowed).ok_or_else(elsewhere)?;
        let resolved =
            resolve(path).map_err(|error| passing(path, &error).unwrap_or_else(|| refusal(&error.to_string())))?;
        crate::secrets::check(&resolved).map_err(|error| refusal(&error.to_string()))?;
        if !is_allowed(&resolved.as_path()) {
            return Err(elsewhere());
        }
        if resolved.ancestors().take_while(is_allowed).any(|folder| folder.ends_with(SUCCESS)) {
            return Err(named_like_the_marker(target));
        }
        check_vacant(&resolved)?;
        for folder in resolved.ancestors().take_while(is_allowed) {
            match folder.join(SUCCESS).metadata() {
                Ok(marker) if marker.is_file() => return Err(inside(target, folder.display())),
                looked => looked.err().and_then(|error| passing(folder, &error)).map_or(Ok(()), Err)?,
            }
        }
        resolved.into_os_string().into_string().map_err(|_| refusal("its true path is not UTF-8"))
    }

    /// Whether an admitted `target` would add files to the `table` at this path without the operator's leave. That is
    /// given by allowing the table's own folder, one inside it, or the whole file system. A target that is the table's whole
    /// folder adds to nothing: it was admitted, so it is vacant, and the job makes the table anew.
    pub fn intrudes_on(&self, target: &str, table: &str) -> bool {
        let canonical = |path: &Path| match Address::parse(&path.to_string_lossy()) {
            Ok(Some(address)) => Some(PathBuf::from(address.to_string())),
            _ => path.canonicalize().ok(),
        };
        let target = Path::new(target);
        let is_around = |table: &PathBuf| target.starts_with(table) && target != table;
        let Some(table) = canonical(Path::new(crate::tables::root_of(table))).filter(is_around) else { return false };
        let mut places =
            self.places.iter().filter_map(|place| canonical(place)).filter(|place| target.starts_with(place));
        !places.any(|place| place.starts_with(&table) || place == Path::new("/"))
    }
}

/// Resolves the symbolic links in as much of `path` as exists. A dangling link is an error.
pub(super) fn resolve(path: &Path) -> io::Result<PathBuf> {
    match (path.symlink_metadata(), path.parent(), path.file_name()) {
        (Err(error), Some(parent), Some(name)) if error.kind() == ErrorKind::NotFound => {
            Ok(resolve(parent)?.join(name))
        }
        (Err(error), ..) => Err(error),
        _ => path.canonicalize(),
    }
}

pub(super) fn check_vacant(target: &Path) -> Result<(), Failure> {
    match target.symlink_metadata() {
        Ok(_) => Err(super::objects::occupied(target.display())),
        Err(error) => passing(target, &error).map_or(Ok(()), Err),
    }
}

/// The failure for an error that comes of the file system's health, and says nothing of the path.
fn passing(target: &Path, error: &io::Error) -> Option<Failure> {
    const EIO: i32 = 5;
    let is_passing = matches!(error.kind(), ErrorKind::StaleNetworkFileHandle | ErrorKind::TimedOut)
        || error.raw_os_error() == Some(EIO);
    is_passing.then(|| Failure::Transient(format!("cannot look at {}: {error}; check its disk", target.display())))
}

fn named_like_the_marker(target: &str) -> Failure {
    Failure::Permanent(format!(
        "cannot write to {target}: the name {SUCCESS} would mark the folder above it as a finished output; choose another"
    ))
}

fn inside(target: &str, finished: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!(
        "cannot write to {target}: it is inside {finished}, which its {SUCCESS} file marks as another job's finished \
         output, and would change that job's answer; name a folder outside it"
    ))
}

/// Fails if HDFS would refuse the last rename, which comes only after the job's commit.
fn check_on_hdfs(target: &Address) -> Result<(), Failure> {
    const NAME_BYTES_MAX: usize = 255;
    if target.key().parts().any(|name| name.as_ref().contains(':') || name.as_ref().len() > NAME_BYTES_MAX) {
        return Err(Failure::Permanent(format!(
            "cannot write the output {target}: give it a name with no colon and at most {NAME_BYTES_MAX} bytes, as HDFS needs"
        )));
    }
    let (Some(parent), key) = (target.folders_above().last(), target.key().clone()) else { return Ok(()) };
    // Only its parent's listing shows a folder that has no files. A parent may be missing, or be closed to listing.
    let is_folder = crate::objects::wait(async move {
        let level = parent.store().list_with_delimiter(Some(parent.key())).await;
        Ok(level.is_ok_and(|level| level.common_prefixes.contains(&key)))
    });
    if is_folder? { Err(super::objects::occupied(target)) } else { Ok(()) }
}
