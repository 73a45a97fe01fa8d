//! Finds the hard links among a folder's files.
//!
//! No name of such a file is more its own than another, and links also stand in for copies. So every name counts that a
//! table is first added with, and a name that a file gains later does not.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

use crate::tables::files::{FileEntry, Folder};
use crate::tables::names::is_known_not_to_be_data;
use crate::tables::{Table, partitions};

pub(super) struct Links<'a> {
    /// The listed files, without the links that do not count.
    pub kept: Cow<'a, [FileEntry]>,
    pub warning: Option<String>,
}

impl<'a> Links<'a> {
    pub fn among(folder: &Folder, listed: &'a [FileEntry], previous: Option<&Table>) -> Links<'a> {
        // On a disk, a fingerprint covers the inode. In another partition, the same bytes are other rows.
        let mut names = HashMap::<_, Vec<_>>::new();
        let may_be_link = |it: &&FileEntry| it.size_bytes > 0 && !is_known_not_to_be_data(&it.path);
        for file in if folder.is_remote() { &[] } else { listed }.iter().filter(may_be_link) {
            names.entry((file.fingerprint, partitions::folder_of(&file.path))).or_default().push(file.path.as_str());
        }
        let mut linked = Vec::from_iter(names.into_values().filter(|names| names.len() > 1));
        linked.sort_unstable();
        let Some(first) = linked.first() else { return Links { kept: listed.into(), warning: None } };

        let known = previous.map(|it| HashSet::<_>::from_iter(it.index.layout.files.iter().map(|it| it.path.as_str())));
        let is_new = |name: &&str| known.as_ref().is_some_and(|known| !known.contains(name));
        let extra = linked.iter().flat_map(|it| it.iter().copied().filter(is_new).skip(it.iter().all(is_new).into()));
        let warning = match extra.clone().next() {
            Some(name) => format!(
                "{name} is left out, as a hard link to another of the table's files. To count both, add the table again \
                 with --reset."
            ),
            None => format!("{} and {} are hard links to one file, and its rows count for each.", first[0], first[1]),
        };
        let extra = HashSet::<_>::from_iter(extra);
        let kept = listed.iter().filter(|file| !extra.contains(file.path.as_str())).cloned().collect();
        Links { kept, warning: Some(warning) }
    }
}
