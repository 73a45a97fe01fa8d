//! The compactions that are under way in a folder, from one version of its table to the next.
//!
//! Their files are known by their bytes, since a `chmod`, a rename or a restore changes a fingerprint and no row. The
//! [cover](super::cover) decides which of them the table takes.

use std::collections::{HashMap, HashSet};
use std::io::Read;

use firstlight_model::{Failure, stored};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::cover::{Cover, Presence, Relation};
use crate::tables::files::{FileEntry, Folder};
use crate::tables::inspection::in_parallel;
use crate::tables::partitions;

const READ_BYTES: usize = 256 << 10;
/// A smaller file may well be written twice on purpose, under two names.
const UNIQUE_BYTES_MIN: u64 = 4 << 10;

/// Files that hold the same rows, as an index stores them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    pub(super) inputs: Vec<FileEntry>,
    /// At least one.
    pub(super) outputs: Vec<FileEntry>,
    /// Whether there is one output, which has only some of the inputs' rows, and so cannot replace them.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    is_partial: bool,
    /// The digest of the bytes of each input, and then of each output. A file that went before it was read has none.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    digests: Vec<Option<u128>>,
}

impl Compaction {
    pub(super) fn whole(inputs: Vec<FileEntry>, outputs: Vec<FileEntry>) -> Compaction {
        Compaction { inputs, outputs, is_partial: false, digests: Vec::new() }
    }

    pub(super) fn partial(inputs: Vec<FileEntry>, output: FileEntry) -> Compaction {
        Compaction { is_partial: true, ..Compaction::whole(inputs, vec![output]) }
    }

    pub fn files(&self) -> impl Iterator<Item = &FileEntry> {
        self.inputs.iter().chain(&self.outputs)
    }

    /// A file that has grown is a compaction of its `former` self and of its new rows. An entry of no size stands for those.
    pub(super) fn growth(former: FileEntry, grown: FileEntry) -> Compaction {
        Compaction::whole(vec![former, FileEntry { size_bytes: 0, ..grown.clone() }], vec![grown])
    }
}

fn stands_for_new_rows(entry: &FileEntry) -> bool {
    entry.size_bytes == 0
}

/// The compactions, as they stand at one listing.
#[derive(Clone)]
pub struct Ledger<'a> {
    folder: &'a Folder,
    listed: HashSet<&'a FileEntry>,
    accepts_removals: bool,
    /// Whether format 5 stored the compactions, so that only their files' names and sizes are known.
    predates_digests: bool,
    /// The files, by their numbers in the cover, with their digests.
    files: Vec<(FileEntry, Option<u128>)>,
    /// Those numbers, also by the entries that the files had before they were touched.
    numbers: HashMap<FileEntry, usize>,
    cover: Cover,
}

impl<'a> Ledger<'a> {
    /// `indexed` has the files of the version that stored the `known` compactions.
    pub fn new(
        folder: &'a Folder,
        listed: &'a [FileEntry],
        known: &[Compaction],
        indexed: &HashSet<&FileEntry>,
        accepts_removals: bool,
    ) -> Ledger<'a> {
        let (files, numbers, cover) = Default::default();
        let predates_digests = known.iter().any(|compaction| compaction.digests.is_empty());
        let mut ledger = Ledger {
            folder,
            listed: listed.iter().collect(),
            accepts_removals,
            predates_digests,
            files,
            numbers,
            cover,
        };
        for compaction in known {
            let relation = ledger.relation(compaction, |file| indexed.contains(file));
            ledger.cover.relations.push(relation);
        }
        ledger
    }

    /// Finds those of the `new` files that have the bytes of a compaction's file.
    pub fn recognise(&mut self, new: &[&FileEntry]) -> Result<(), Failure> {
        let mut by_size = HashMap::<_, Vec<usize>>::new();
        for (number, (file, _)) in self.files.iter().enumerate() {
            by_size.entry((file.size_bytes, partitions::folder_of(&file.path))).or_default().push(number);
        }
        let outputs = HashSet::<_>::from_iter(self.cover.relations.iter().flat_map(|relation| &relation.outputs));
        let matches = in_parallel(new, |&file| {
            let Some(alike) = by_size.get(&(file.size_bytes, partitions::folder_of(&file.path))) else {
                return Ok(Vec::new());
            };
            let digest = digest_of(self.folder, file, file.size_bytes)?;
            let is_same = |&number: &usize| {
                let (known, known_digest) = &self.files[number];
                let is_missed = self.cover.is_taken[number] && self.cover.presence[number] != Presence::There;
                let may_be_renamed = is_missed || file.size_bytes >= UNIQUE_BYTES_MIN || outputs.contains(&number);
                match known_digest {
                    Some(known_digest) => *known_digest == digest && (known.path == file.path || may_be_renamed),
                    None => known.path == file.path && (is_missed || self.predates_digests),
                }
            };
            Ok(Vec::from_iter(alike.iter().copied().filter(is_same)))
        })?;
        // Files that kept their names come first, so that no link or copy of one is taken for it.
        for must_keep_name in [true, false] {
            for (&file, same) in new.iter().zip(&matches) {
                let is_former_self = |&&number: &&usize| {
                    self.cover.presence[number] != Presence::There
                        && (!must_keep_name || self.files[number].0.path == file.path)
                };
                match (same.iter().find(is_former_self), same.first()) {
                    _ if self.knows(file) => {}
                    (Some(&number), _) => {
                        self.files[number].0 = file.clone();
                        self.numbers.insert(file.clone(), number);
                        self.cover.presence[number] = Presence::There;
                    }
                    // In an object store, a rename starts as a copy.
                    (None, Some(&original)) if !must_keep_name => {
                        self.add(&Compaction::whole(vec![self.files[original].0.clone()], vec![file.clone()]));
                    }
                    _ => {}
                }
            }
        }
        // Any table takes in a file that has been overwritten, so that one is not lost.
        let new_paths = HashSet::<_>::from_iter(new.iter().map(|file| &file.path));
        for ((file, _), presence) in self.files.iter().zip(&mut self.cover.presence) {
            if *presence == Presence::Lost && new_paths.contains(&file.path) {
                *presence = Presence::Gone;
            }
        }
        Ok(())
    }

    /// The longest of a compaction's files that had the name of a new `file`, and whose bytes that starts with. A small
    /// one counts only if it is the `latest` that the table had under that name.
    pub(super) fn former_self(
        &self,
        file: &FileEntry,
        latest: Option<&FileEntry>,
    ) -> Result<Option<FileEntry>, Failure> {
        let may_be = |it: &FileEntry| it.size_bytes >= UNIQUE_BYTES_MIN || Some(it) == latest;
        let namesakes = self.files.iter().filter(|(it, _)| it.path == file.path && it.size_bytes < file.size_bytes);
        let mut namesakes = Vec::from_iter(namesakes.filter(|(it, digest)| digest.is_some() && may_be(it)));
        namesakes.sort_by_key(|(it, _)| it.size_bytes);
        for (former, digest) in namesakes.into_iter().rev() {
            if Some(digest_of(self.folder, file, former.size_bytes)?) == *digest {
                return Ok(Some(former.clone()));
            }
        }
        Ok(None)
    }

    /// A choice of files to compare new ones with. It never fails, since a new file may be just what completes it.
    pub fn draft(&self) -> Ledger<'a> {
        let mut draft = self.clone();
        _ = draft.cover.replace_gone();
        draft
    }

    /// Adds the compactions that were `found` with the [draft](Ledger::draft).
    pub fn extend(&mut self, found: &[Compaction]) {
        found.iter().filter(|it| !it.is_partial).for_each(|it| self.add(it));
        // A part may be a file that a swap takes, so it is left out after them. `settle` reports any failure.
        _ = self.cover.replace_gone();
        found.iter().filter(|it| it.is_partial).for_each(|it| self.add(it));
    }

    /// Adds a compaction, and leaves out its outputs.
    fn add(&mut self, compaction: &Compaction) {
        if let Some(number) = self.grown_again(compaction) {
            self.files[number] = (compaction.outputs[0].clone(), None);
            self.numbers.insert(compaction.outputs[0].clone(), number);
            self.cover.presence[number] = Presence::There;
        } else {
            let relation = self.relation(compaction, |_| true);
            self.cover.add(relation);
        }
    }

    /// The file of which `compaction` is a [growth](Compaction::growth), if it is known only from an earlier one. A log
    /// must not lengthen the history with each line.
    fn grown_again(&self, compaction: &Compaction) -> Option<usize> {
        let former = *self.numbers.get(&compaction.inputs[0])?;
        let is_its_growth = |it: &Relation| {
            it.outputs == [former] && it.inputs.iter().any(|&input| stands_for_new_rows(&self.files[input].0))
        };
        let mut relations = self.cover.relations.iter().filter(|it| it.files().any(|file| file == former));
        (compaction.inputs.iter().any(stands_for_new_rows) && relations.all(is_its_growth)).then_some(former)
    }

    /// Chooses the files to take. The deletion of a compaction's first input is its commit.
    pub fn settle(&mut self) -> Result<(), Failure> {
        self.cover.settle().map_err(|file| self.overlap(&self.files[file].0))
    }

    /// Guesses a choice where none could be settled, and returns the files that it has added without proof.
    pub fn guess(&mut self) -> Vec<FileEntry> {
        self.cover.take_uncovered().into_iter().map(|file| self.files[file].0.clone()).collect()
    }

    pub(super) fn entries(&self) -> impl Iterator<Item = &FileEntry> {
        self.files.iter().map(|(entry, _)| entry)
    }

    pub fn knows(&self, file: &FileEntry) -> bool {
        self.numbers.contains_key(file)
    }

    /// Whether the table has the rows of a file that is not listed, in other files or under another entry.
    pub fn replaced(&self) -> impl Fn(&FileEntry) -> bool {
        let is_covered = self.cover.covered_by_taken();
        move |file| {
            let is_held = |&number: &usize| is_covered[number] && self.cover.presence[number] != Presence::Lost;
            self.numbers.get(file).is_some_and(is_held) && !self.listed.contains(file)
        }
    }

    /// The listed files whose rows the table has in others.
    pub fn left_out(&self) -> impl Iterator<Item = &FileEntry> {
        self.those_left_out(0..self.files.len())
    }

    /// Those of them that may yet prove to be some of a compaction's outputs.
    pub fn parts(&self) -> impl Iterator<Item = &FileEntry> {
        self.those_left_out(self.cover.parts())
    }

    /// What the next version must know. This reads the files that have no digest yet.
    pub fn unfinished_compactions(&mut self) -> Result<Vec<Compaction>, Failure> {
        let mut cover = self.cover.clone();
        cover.forget_finished();
        let is_unread = |&file: &usize| cover.presence[file] == Presence::There && self.files[file].1.is_none();
        let mut unread = Vec::from_iter(cover.relations.iter().flat_map(Relation::files).filter(is_unread));
        unread.sort_unstable();
        unread.dedup();
        let digest = |&file: &usize| digest_of(self.folder, &self.files[file].0, self.files[file].0.size_bytes);
        for (digest, file) in in_parallel(&unread, digest)?.into_iter().zip(unread) {
            self.files[file].1 = Some(digest);
        }
        let entries = |side: &[usize]| side.iter().map(|&file| self.files[file].0.clone()).collect();
        let stored = cover.relations.iter().map(|relation| Compaction {
            inputs: entries(&relation.inputs),
            outputs: entries(&relation.outputs),
            is_partial: relation.is_partial,
            digests: relation.files().map(|file| self.files[file].1).collect(),
        });
        Ok(stored.collect())
    }

    fn those_left_out(&self, files: impl Iterator<Item = usize>) -> impl Iterator<Item = &FileEntry> {
        files.filter(|&file| self.cover.leaves_out(file)).map(|file| &self.files[file].0)
    }

    /// Numbers a compaction's files. `is_taken` is asked of those that had no number.
    fn relation(&mut self, compaction: &Compaction, is_taken: impl Fn(&FileEntry) -> bool) -> Relation {
        let mut digests = compaction.digests.iter().copied();
        let mut number = |file: &FileEntry| {
            let digest = digests.next().flatten();
            *self.numbers.entry(file.clone()).or_insert_with(|| {
                self.cover.is_taken.push(is_taken(file));
                self.cover.presence.push(match self.listed.contains(file) {
                    true => Presence::There,
                    false if is_taken(file) && !self.accepts_removals && !stands_for_new_rows(file) => Presence::Lost,
                    false => Presence::Gone,
                });
                self.files.push((file.clone(), digest));
                self.files.len() - 1
            })
        };
        let [inputs, outputs] =
            [&compaction.inputs, &compaction.outputs].map(|side| side.iter().map(&mut number).collect());
        Relation { inputs, outputs, is_partial: compaction.is_partial }
    }

    pub(super) fn overlap(&self, file: &FileEntry) -> Failure {
        Failure::Permanent(format!(
            "{} has some rows that other files have too, and some that they may lack, as in the middle of a compaction: \
             let that finish, or remove one side of it. To count every file, add the table again with --overlaps append",
            self.folder.path_of(file).display()
        ))
    }
}

/// The digest of a file's first so many `bytes`.
fn digest_of(folder: &Folder, entry: &FileEntry, bytes: u64) -> Result<u128, Failure> {
    let file = folder.open(entry)?;
    let (mut stream, mut buffer, mut hasher) = (file.stream(0..bytes), vec![0; READ_BYTES], Xxh3::new());
    loop {
        match stream.read(&mut buffer).map_err(|error| file.failure(error))? {
            0 => return file.check_unchanged().map(|()| hasher.digest128()),
            read => hasher.update(&buffer[..read]),
        }
    }
}
