//! Recognises a compaction whose start no check saw: it was under way when the table was added, or has lost an input.

use std::collections::{BTreeMap, HashMap, HashSet};

use firstlight_model::Failure;

use super::origins::TRACED_ROWS_MAX;
use super::{Compaction, DISTINCT_ROWS_MIN, IndexedFile, Search, row_hashes, unless_corrupt};
use crate::tables::inspection::in_parallel;
use crate::tables::partitions::folder_of;

/// A first version has the starts of at most so many files compared, in its last partitions.
const COMPARED_FILES_MAX: usize = 64;

impl Search<'_> {
    /// The older files whose rows are all in one of the `appended` ones, if that could also hold a file which has just gone.
    pub(super) fn beside_gone_inputs(&self, appended: &[&IndexedFile]) -> Result<Vec<Compaction>, Failure> {
        let paths = HashSet::<_>::from_iter(self.readable.keys().map(|entry| &entry.path));
        let gone = Vec::from_iter(self.files.iter().filter(|it| !paths.contains(&it.entry.path)));
        let Some(previous) = self.previous.filter(|_| !gone.is_empty()) else { return Ok(Vec::new()) };
        let mut found = Vec::new();
        for &output in appended {
            let is_beside = |file: &&IndexedFile| file.entry.path.starts_with(folder_of(&output.entry.path));
            let mut gone = Vec::from_iter(gone.iter().copied().filter(is_beside).filter(|it| it.size < output.size));
            self.keep_within_bounds(&mut gone, previous, std::slice::from_ref(output));
            let Some(room) = gone.iter().map(|it| output.size - it.size).max() else { continue };
            let mut left = Vec::from_iter(self.older().filter(is_beside).filter(|it| it.size <= room));
            self.keep_within_bounds(&mut left, previous, std::slice::from_ref(output));
            if self.rows_in(left.iter().map(|it| it.size).sum()) <= TRACED_ROWS_MAX {
                found.extend(self.absorbed(&Vec::from_iter(left.into_iter().cloned()), &[output])?);
            }
        }
        Ok(found)
    }

    /// The compactions among some `files` of a first version. Nothing says which are the newer, so a file is traced to the
    /// others if its start shares a row with that of a smaller one.
    pub(super) fn among_first_files(&self, files: &[&IndexedFile]) -> Result<Vec<Compaction>, Failure> {
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        files.iter().for_each(|&file| by_partition.entry(folder_of(&file.entry.path)).or_default().push(file.clone()));
        let (mut found, mut budget) = (Vec::new(), COMPARED_FILES_MAX);
        for (partition, files) in by_partition.into_iter().rev().filter(|(_, files)| files.len() > 2) {
            let mut compared = Vec::from_iter(&files);
            compared.sort_by_key(|file| std::cmp::Reverse(file.size));
            compared.truncate(budget);
            if compared
                .first()
                .is_none_or(|it| it.size < DISTINCT_ROWS_MIN as u64 || files.iter().all(|other| other.size == it.size))
            {
                continue;
            }
            budget -= compared.len();
            let outputs = unless_corrupt(self.sharing_starts(&compared))?;
            let outputs = Vec::from_iter(outputs.into_iter().map(|place| compared[place].clone()));
            let new = outputs.iter().map(|file| file.entry).collect();
            let search = Search { previous: None, table: self.table, files, readable: self.readable.clone(), new };
            found.extend(unless_corrupt(search.trace(partition, &outputs))?);
        }
        Ok(found)
    }

    /// The positions of those of the `files` whose first batch shares a row with that of a smaller one. The largest come first.
    fn sharing_starts(&self, files: &[&IndexedFile]) -> Result<Vec<usize>, Failure> {
        let columns = self.stored_columns(files[0]);
        let starts = in_parallel(files, |file| row_hashes(self.table, file.blocks.start, &columns, 1))?;
        let sizes = files.iter().zip(&starts).flat_map(|(file, rows)| rows.iter().map(|row| (row, file.size)));
        let smallest = HashMap::<_, _>::from_iter(sizes);
        Ok((0..files.len()).filter(|&at| starts[at].iter().any(|row| smallest[row] < files[at].size)).collect())
    }
}
