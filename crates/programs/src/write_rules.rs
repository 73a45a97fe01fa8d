//! Where a job's commands may not write, as the mounts that its [namespaces](super::namespaces) need.
//!
//! Invariant: the innermost rule around a path decides, and of two rules for one path, the read-only one. So allowing
//! output around a table does not open the table.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The files and folders that a job's commands may only read. One that this machine lacks, such as a URL, is ignored.
#[derive(Clone, Debug, Default)]
pub struct WriteRules {
    /// Tables, the shared store and streams' logs.
    pub read_only: Vec<PathBuf>,
    /// Folders that stay writable even if they lie inside those.
    pub writable: Vec<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Access {
    ReadOnly,
    Writable,
}

impl Access {
    pub(super) fn mount_option(self) -> &'static str {
        match self {
            Access::ReadOnly => "ro",
            Access::Writable => "rw",
        }
    }
}

impl WriteRules {
    /// The paths to mount over themselves, the outer ones first.
    pub(super) fn mounts(&self) -> io::Result<Vec<(PathBuf, Access)>> {
        let writable = self.writable.iter().map(|path| (path, Access::Writable));
        let rules = writable.chain(self.read_only.iter().map(|path| (path, Access::ReadOnly)));
        let rules = rules.filter_map(|(path, access)| Some((path.canonicalize().ok()?, access))).collect();
        Ok(mounts_for(&rules, mount_points(&fs::read("/proc/self/mounts")?)))
    }
}

fn mounts_for(
    rules: &BTreeMap<PathBuf, Access>,
    mount_points: impl Iterator<Item = PathBuf>,
) -> Vec<(PathBuf, Access)> {
    let access_to = |path: &Path| path.ancestors().find_map(|it| rules.get(it).copied()).unwrap_or(Access::Writable);
    let changes = rules.keys().filter(|path| access_to(path) != path.parent().map_or(Access::Writable, access_to));
    // A read-only mount does not cover the file systems that are mounted inside it.
    let inner = mount_points.filter(|path| access_to(path) == Access::ReadOnly);
    let mounts = changes.cloned().chain(inner).map(|path| (path.clone(), access_to(&path)));
    Vec::from_iter(BTreeMap::from_iter(mounts))
}

/// The second field of each line of the kernel's table of mounts, in which a backslash starts three octal digits.
fn mount_points(table: &[u8]) -> impl Iterator<Item = PathBuf> {
    table.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut pieces = line.split(|&byte| byte == b' ').nth(1)?.split(|&byte| byte == b'\\');
        let mut path = pieces.next()?.to_vec();
        for piece in pieces {
            let (digits, rest) = piece.split_at_checked(3)?;
            path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
            path.extend(rest);
        }
        Some(OsString::from_vec(path).into())
    })
}

#[cfg(test)]
mod tests {
    use super::Access::{ReadOnly, Writable};
    use super::*;

    #[test]
    fn a_mount_is_made_where_access_changes_and_for_each_file_system_in_a_table() {
        let owned = |(path, access): (&str, Access)| (PathBuf::from(path), access);
        let rules = [("/d", Writable), ("/d/t", ReadOnly), ("/d/t/2026", ReadOnly), ("/d/t/out", Writable)];
        let table = b"a / ext4 rw 0 0\nb /d/t/old\\040disk nfs rw 0 0\nc /d/t/out/disk nfs rw 0 0\n";
        assert_eq!(
            mounts_for(&rules.map(owned).into(), mount_points(table)),
            [("/d/t", ReadOnly), ("/d/t/old disk", ReadOnly), ("/d/t/out", Writable)].map(owned)
        );
    }
}
