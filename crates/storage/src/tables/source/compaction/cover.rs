//! Chooses among files that share rows, so that each row counts once. Files are numbers here, and nothing is read.
//!
//! The choice starts from files that hold no row twice, and changes only by swapping one side of a compaction for the other,
//! or by dropping a file that is gone. Neither can make a row count twice.
//!
//! Invariant: a choice is accepted only if it *covers* every file that is there, which means that it has all its rows.

use std::collections::HashSet;

/// Histories of compactions are chains and trees, which the search hardly branches on. This stops it on any other.
const STEPS_MAX: usize = 10_000;

/// A compaction.
#[derive(Clone)]
pub(super) struct Relation {
    pub inputs: Vec<usize>,
    pub outputs: Vec<usize>,
    /// Whether the outputs have only some of the inputs' rows.
    pub is_partial: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Presence {
    There,
    Gone,
    /// Gone, but the table keeps it, and fails the queries that need it.
    Lost,
}

/// Some files, how they are related, and which of them are taken.
#[derive(Clone, Default)]
pub(super) struct Cover {
    pub relations: Vec<Relation>,
    pub presence: Vec<Presence>,
    pub is_taken: Vec<bool>,
}

/// A step of the search.
#[derive(Clone)]
struct Choice {
    /// How often each file counts. Between two swaps, that may be less than never or more than once.
    counts: Vec<i32>,
    swapped: Vec<usize>,
}

impl Relation {
    pub(super) fn files(&self) -> impl Iterator<Item = usize> {
        self.inputs.iter().chain(&self.outputs).copied()
    }

    /// Each side that has all the rows of the other, with that other.
    fn directions(&self) -> impl Iterator<Item = (&Vec<usize>, &Vec<usize>)> {
        [(&self.inputs, &self.outputs), (&self.outputs, &self.inputs)]
            .into_iter()
            .take(2 - usize::from(self.is_partial))
    }
}

impl Cover {
    /// Adds a relation whose outputs are left out. Where its inputs include all those of an earlier compaction, that one's
    /// outputs stand for them. So a history is a chain, which can be forgotten from its start.
    pub(super) fn add(&mut self, mut new: Relation) {
        new.outputs.iter().for_each(|&file| self.is_taken[file] = false);
        self.relations.retain(|earlier| !earlier.is_partial || !new.outputs.contains(&earlier.outputs[0]));
        let mut inputs = HashSet::<usize>::from_iter(new.inputs);
        for earlier in self.relations.iter().filter(|earlier| !earlier.is_partial) {
            let is_apart = earlier.outputs.iter().all(|file| !inputs.contains(file) && !new.outputs.contains(file));
            if is_apart && earlier.inputs.iter().all(|file| inputs.contains(file)) {
                earlier.inputs.iter().for_each(|file| _ = inputs.remove(file));
                inputs.extend(&earlier.outputs);
            }
        }
        new.inputs = Vec::from_iter(inputs);
        new.inputs.sort_unstable();
        self.relations.push(new);
    }

    /// Replaces or drops the taken files that are gone. Fails with a file that can be neither taken nor left out.
    pub(super) fn settle(&mut self) -> Result<(), usize> {
        let parts = Vec::from_iter(self.parts());
        for (files, relations) in self.groups() {
            self.settle_group(&files, &relations, &parts)?;
        }
        for (is_taken, &presence) in self.is_taken.iter_mut().zip(&self.presence) {
            *is_taken &= presence != Presence::Gone;
        }
        // A part counts by itself once the table has none of the files that it was drawn from.
        loop {
            let is_covered = self.covered_by_taken();
            let is_bare = |file: usize| self.presence[file] == Presence::There && !is_covered[file];
            let is_freed = |it: &Relation| {
                it.is_partial
                    && is_bare(it.outputs[0])
                    && it.inputs.iter().all(|&file| !is_covered[file] && !is_bare(file))
            };
            let Some(freed) = self.relations.iter().position(is_freed) else {
                return (0..is_covered.len()).find(|&file| is_bare(file)).map_or(Ok(()), Err);
            };
            self.is_taken[self.relations.remove(freed).outputs[0]] = true;
        }
    }

    pub(super) fn leaves_out(&self, file: usize) -> bool {
        self.presence[file] == Presence::There && !self.is_taken[file]
    }

    /// Marks the files whose rows are all in taken ones.
    pub(super) fn covered_by_taken(&self) -> Vec<bool> {
        self.covered(self.is_taken.clone(), &Vec::from_iter(0..self.relations.len()))
    }

    /// The files that are left out because others have their rows and more.
    pub(super) fn parts(&self) -> impl Iterator<Item = usize> {
        self.relations.iter().filter(|relation| relation.is_partial).map(|relation| relation.outputs[0])
    }

    /// Forgets each relation with a side that is all gone, unless another relation needs that side.
    pub(super) fn forget_finished(&mut self) {
        loop {
            let (relations_of, count) = (self.relations_by_file(), self.relations.len());
            let is_over = |side: &[usize]| {
                side.iter().all(|&file| self.presence[file] == Presence::Gone && relations_of[file].len() == 1)
            };
            let is_needed = |it: &Relation| !is_over(&it.inputs) && !is_over(&it.outputs);
            let leaves_any_out = (0..self.presence.len()).any(|file| self.leaves_out(file));
            self.relations.retain(|relation| leaves_any_out && is_needed(relation));
            if self.relations.len() == count {
                return;
            }
        }
    }

    fn relations_by_file(&self) -> Vec<Vec<usize>> {
        let mut relations_of = vec![Vec::new(); self.presence.len()];
        for (number, relation) in self.relations.iter().enumerate() {
            relation.files().for_each(|file| relations_of[file].push(number));
        }
        relations_of
    }

    /// The files and the relations of each connected component. Partial relations connect nothing.
    fn groups(&self) -> Vec<(Vec<usize>, Vec<usize>)> {
        let (mut relations_of, mut groups) = (self.relations_by_file(), Vec::new());
        let mut is_seen = Vec::from_iter(self.relations.iter().map(|relation| relation.is_partial));
        for first in 0..self.relations.len() {
            let (mut files, mut relations, mut pending) = (Vec::new(), Vec::new(), vec![first]);
            while let Some(relation) = pending.pop() {
                if std::mem::replace(&mut is_seen[relation], true) {
                    continue;
                }
                relations.push(relation);
                for file in self.relations[relation].files() {
                    files.extend((!relations_of[file].is_empty()).then_some(file));
                    pending.append(&mut relations_of[file]);
                }
            }
            relations.sort_unstable();
            groups.extend((!relations.is_empty()).then_some((files, relations)));
        }
        groups
    }

    /// A depth-first search. Each step mends one file's count, by a swap or else by dropping the file.
    fn settle_group(&mut self, files: &[usize], relations: &[usize], parts: &[usize]) -> Result<(), usize> {
        let is_gone = |file: usize| self.presence[file] == Presence::Gone;
        if !files.iter().any(|&file| self.is_taken[file] && is_gone(file)) {
            return Ok(());
        }
        let present = Vec::from_iter(files.iter().copied().filter(|&file| self.presence[file] == Presence::There));
        let mut pending =
            vec![Choice { counts: self.is_taken.iter().map(|&it| it.into()).collect(), swapped: Vec::new() }];
        let mut relations_of = self.relations_by_file();
        relations_of.iter_mut().for_each(|numbers| numbers.retain(|&number| !self.relations[number].is_partial));
        for _ in 0..STEPS_MAX {
            let Some(mut choice) = pending.pop() else { break };
            let is_wrong = |file: usize| !(0..=i32::from(!is_gone(file))).contains(&choice.counts[file]);
            let unused = |file: usize| relations_of[file].iter().filter(|it| !choice.swapped.contains(it));
            let can_be_dropped = |file: usize| is_gone(file) && choice.counts[file] == 1;
            if files.iter().any(|&file| is_wrong(file) && !can_be_dropped(file) && unused(file).next().is_none()) {
                continue;
            }
            let Some(&file) = files.iter().find(|&&file| is_wrong(file) && unused(file).next().is_some()) else {
                let is_taken = |file: usize| choice.counts[file] == 1 && !is_gone(file);
                let is_covered = self.covered((0..self.presence.len()).map(is_taken).collect(), relations);
                // Parts are judged afterwards, when all their sources have been settled.
                if present.iter().all(|file| is_covered[*file] || parts.contains(file)) {
                    files.iter().for_each(|&file| self.is_taken[file] = is_taken(file));
                    return Ok(());
                }
                continue;
            };
            let mut swaps = Vec::from_iter(unused(file).map(|&relation| self.swap(&choice, relation, file)));
            // The last is tried first: the latest of the swaps that take no file which is gone.
            swaps.sort_by_key(|swap| {
                files.iter().all(|&file| !is_gone(file) || swap.counts[file] <= choice.counts[file])
            });
            if can_be_dropped(file) {
                // Its neighbours offer the same swaps, which need not be tried for each of them.
                let alike = files.iter().filter(|&&it| can_be_dropped(it) && relations_of[it] == relations_of[file]);
                Vec::from_iter(alike).into_iter().for_each(|&it| choice.counts[it] = 0);
                pending.push(choice);
            }
            pending.extend(swaps);
        }
        Err(present.iter().copied().find(|&file| !self.is_taken[file]).unwrap_or(files[0]))
    }

    /// Swaps the sides of a relation, in the direction that brings the count of `file` nearer to zero.
    fn swap(&self, choice: &Choice, relation: usize, file: usize) -> Choice {
        let (Relation { inputs, outputs, .. }, mut choice) = (&self.relations[relation], choice.clone());
        let gain = if inputs.contains(&file) == (choice.counts[file] > 0) { 1 } else { -1 };
        inputs.iter().for_each(|&input| choice.counts[input] -= gain);
        outputs.iter().for_each(|&output| choice.counts[output] += gain);
        choice.swapped.push(relation);
        choice
    }

    /// Marks every further file whose rows these `relations` show to be in the marked ones.
    fn covered(&self, mut is_covered: Vec<bool>, relations: &[usize]) -> Vec<bool> {
        loop {
            let mut has_grown = false;
            for (from, to) in relations.iter().flat_map(|&relation| self.relations[relation].directions()) {
                if from.iter().all(|&file| is_covered[file]) {
                    to.iter().for_each(|&file| has_grown |= !std::mem::replace(&mut is_covered[file], true));
                }
            }
            if !has_grown {
                return is_covered;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;

    /// A folder whose files' rows are sets of bits.
    #[derive(Default)]
    struct Model {
        cover: Cover,
        rows: Vec<u128>,
    }

    impl Model {
        fn write(&mut self, rows: u128) -> usize {
            self.rows.push(rows);
            self.cover.presence.push(Presence::There);
            self.cover.is_taken.push(true);
            self.rows.len() - 1
        }

        fn files(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<usize> {
            (0..self.rows.len()).filter(|&file| is_wanted(file)).collect()
        }

        fn there(&self) -> Vec<usize> {
            self.files(|file| self.cover.presence[file] == Presence::There)
        }

        fn rows_of(&self, files: &[usize]) -> u128 {
            files.iter().fold(0, |rows, &file| rows | self.rows[file])
        }

        /// Writes a file with these rows, if they are just those of several taken files.
        fn merge(&mut self, rows: u128) -> Option<usize> {
            let inputs = self.files(|file| self.cover.is_taken[file] && self.rows[file] & rows != 0);
            let output = (inputs.len() > 1 && self.rows_of(&inputs) == rows).then(|| self.write(rows))?;
            self.cover.add(Relation { inputs, outputs: vec![output], is_partial: false });
            Some(output)
        }

        /// Returns whether the choice was settled, in which case it must have each row once.
        fn delete(&mut self, files: &[usize]) -> bool {
            files.iter().for_each(|&file| self.cover.presence[file] = Presence::Gone);
            if self.cover.settle().is_err() {
                return false;
            }
            self.cover.forget_finished();
            let (taken, there) = (self.files(|file| self.cover.is_taken[file]), self.there());
            assert!(taken.iter().all(|file| there.contains(file)));
            assert_eq!(self.rows_of(&taken), self.rows_of(&there));
            assert_eq!(
                taken.iter().map(|&it| self.rows[it].count_ones()).sum::<u32>(),
                self.rows_of(&taken).count_ones()
            );
            true
        }
    }

    #[test]
    fn each_row_counts_once_and_only_files_that_overlap_in_part_are_refused() {
        for seed in 0..5000 {
            let (mut model, mut has_overlap) = (Model::default(), false);
            for step in 0..40 {
                let (draw, there) = (mix(seed, step), model.there());
                let some = |one_in| {
                    Vec::from_iter(there.iter().copied().filter(|&it| mix(draw, it as u64).is_multiple_of(one_in)))
                };
                match draw % 5 {
                    0 | 1 => _ = model.write(1 << step),
                    2 | 3 => {
                        let rows = model.rows_of(&some(2));
                        let overlaps = model.rows.iter().any(|&other| ![0, rows, other].contains(&(rows & other)));
                        if (seed % 2 == 0 || !overlaps) && model.merge(rows).is_some() {
                            has_overlap |= overlaps;
                        }
                    }
                    _ if model.delete(&some(4)) => {}
                    _ => {
                        assert!(has_overlap, "seed {seed}, step {step}");
                        break;
                    }
                }
            }
        }
    }

    #[test]
    fn a_compactor_that_is_always_behind_with_its_deletions_leaves_a_short_history() {
        let mut model = Model::default();
        let (mut merged, mut doomed) = (model.write(1), Vec::new());
        for round in 1..120 {
            let inputs = [merged, model.write(1 << round)];
            merged = model.merge(model.rows_of(&inputs)).unwrap();
            doomed.push(inputs);
            assert!(round < 5 || model.delete(&doomed.remove(0)));
            assert!(model.cover.relations.len() <= 5);
        }
    }
}
