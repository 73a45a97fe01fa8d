//! The spellings of a table's path.

use std::path::{Component, Path, PathBuf};

use super::globs::root_of;

/// The same full `path` with no `..` in it. As for the kernel, one that follows a link leads to the parent of its target.
pub fn without_parent_steps(path: &Path) -> PathBuf {
    if !path.components().any(|step| step == Component::ParentDir) {
        return path.to_owned();
    }
    let mut plain = PathBuf::new();
    for step in path.components() {
        if step != Component::ParentDir {
            plain.push(step);
            continue;
        }
        if plain.is_symlink() {
            plain = plain.canonicalize().unwrap_or(plain);
        }
        plain.pop();
    }
    plain
}

/// Whether two tables' paths, which may be URLs or globs, name the same files. It may block on a disk.
pub fn is_same_place(one: &str, other: &str) -> bool {
    let resolve = |path: &str| {
        let root = root_of(path);
        let real_root = without_parent_steps(Path::new(root)).canonicalize().ok().filter(|_| path.starts_with('/'))?;
        Some((real_root, PathBuf::from(&path[root.len()..])))
    };
    one.trim_end_matches('/') == other.trim_end_matches('/')
        || resolve(one).is_some_and(|it| Some(it) == resolve(other))
}
